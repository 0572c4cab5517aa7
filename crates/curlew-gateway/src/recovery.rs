//! What a gateway may answer after a start.
//!
//! An earlier process may have served more than this disk holds: the ledger's results since the last
//! flush, and verdicts that it counted from votes that the ledger lacks. No disk shows whether it did,
//! so only the session that ordered a payment calls its verdict pending. A later one gives no answer
//! while the ledger is likely to record the verdict, and then calls it unknown.

use std::collections::VecDeque;

use curlew_api::{Page, PaymentState};
use curlew_messages::block::CertifiedBlock;
use curlew_rules::MemberId;

use crate::{Gateway, GatewayError, TICK_INTERVAL_MS};

/// Why the gateway gives no answer that is not final.
pub const INCOMPLETE_INDEX_REASON: &str = "the gateway is rebuilding its index";
/// Why the gateway does not call a verdict pending.
pub const UNRECORDED_VERDICT_REASON: &str = "the gateway has restarted, and waits for the ledger to record the verdict of an earlier payment";
/// Holders resend their votes until the ledger has them, so a verdict that it lacks after this long
/// has fewer than 4 reachable holders. It must not hide later verdicts for the 60 s within which
/// those are promised. The timeout only decides between an error and an unknown verdict.
const RECORDING_TIMEOUT_MS: u64 = 30_000;
const RECORDING_TICK_COUNT: usize = (RECORDING_TIMEOUT_MS / TICK_INTERVAL_MS) as usize;
/// Ledger nodes finalize a block at slightly different times, so a backlog this short is no lag.
const MAX_CURRENT_BACKLOG_COUNT: u64 = 4;

/// The wait for the ledger to record the verdicts that an earlier process may have counted.
#[derive(Default)]
pub(crate) struct RecordingWait {
    /// The first position after the block that opened this process's session.
    first_position: u64,
    /// The first position after the latest block.
    next_position: u64,
    /// The `next_position` at each counted tick of the last [`RECORDING_TIMEOUT_MS`], latest first.
    tick_positions: VecDeque<u64>,
}

/// How far a gateway has caught up with its earlier processes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Recovery {
    /// The index may lack what the ledger recorded before the start.
    #[default]
    IncompleteIndex,
    /// The index lacks at most verdicts of `member` below `first_position`.
    CompleteIndex {
        /// The gateway's member.
        member: MemberId,
        /// The first position that was ordered after this process's session opened.
        first_position: u64,
        /// Whether those verdicts are reported as unknown, instead of failing the request.
        has_timed_out: bool,
    },
    /// The index is complete, but another process of `member` may have served any verdict.
    Replicated {
        /// The gateway's member.
        member: MemberId,
        /// The missing verdicts below this position are reported as unknown.
        timed_out_position: u64,
    },
}

impl Recovery {
    /// Fails with the reason unless the gateway may state that the ledger lacks something.
    pub fn check_absence(self) -> Result<(), &'static str> {
        if self == Self::IncompleteIndex { Err(INCOMPLETE_INDEX_REASON) } else { Ok(()) }
    }

    /// Fails with the reason unless the gateway may state that the verdict of the transaction of
    /// `sender` at `position` is pending.
    pub fn check_pending_verdict(
        self,
        sender: MemberId,
        position: u64,
    ) -> Result<(), &'static str> {
        match self {
            Self::CompleteIndex { member, first_position, .. }
                if sender == member && position < first_position =>
            {
                Err(UNRECORDED_VERDICT_REASON)
            }
            _ => self.check_absence(),
        }
    }

    /// Returns what to serve for an own payment in `state`, or the reason why nothing is served.
    pub fn filter_state(self, state: PaymentState) -> Result<PaymentState, &'static str> {
        match (state, self) {
            (
                PaymentState::Accepted { outcome: Some(_), .. } | PaymentState::WrittenOff { .. },
                _,
            ) => Ok(state),
            (
                PaymentState::Accepted { position, policy_version, .. },
                Self::CompleteIndex { member, .. } | Self::Replicated { member, .. },
            ) if self.is_verdict_unknown(member, position)? => {
                Ok(PaymentState::VerdictUnknown { position, policy_version })
            }
            _ => self.check_absence().map(|()| state),
        }
    }

    /// Cuts `page`, which starts at position `from` and was read after `self`, before the first entry
    /// that the gateway may not serve. Fails with the reason if it then covers no position. It marks
    /// unknown verdicts and, with an incomplete index, incomplete re-audit verdicts.
    pub fn truncate_page(self, mut page: Page, from: u64) -> Result<Page, &'static str> {
        let mut result = self.check_absence();
        for listed in &mut page.transactions {
            listed.reaudits.incomplete |= self == Self::IncompleteIndex;
            if !listed.is_pending() {
                continue;
            }
            match self.is_verdict_unknown(listed.member, listed.position) {
                Ok(is_unknown) => listed.is_verdict_unknown = is_unknown,
                Err(reason) => {
                    (page.next, result) = (listed.position, Err(reason));
                    break;
                }
            }
        }
        let served_count = page.transactions.partition_point(|it| it.position < page.next);
        page.transactions.truncate(served_count);
        // For a replica that is routine, like an undecided position.
        let is_error = page.next <= from && !matches!(self, Self::Replicated { .. });
        if is_error { result.map(|()| page) } else { Ok(page) }
    }

    /// Returns whether a verdict that the index lacks is unknown rather than pending, or the reason
    /// why the gateway states neither.
    fn is_verdict_unknown(self, sender: MemberId, position: u64) -> Result<bool, &'static str> {
        match (self.check_pending_verdict(sender, position), self) {
            (Err(_), Self::CompleteIndex { has_timed_out: true, .. }) => Ok(true),
            (_, Self::Replicated { timed_out_position, .. }) => {
                (position < timed_out_position).then_some(true).ok_or(UNRECORDED_VERDICT_REASON)
            }
            (result, _) => result.map(|()| false),
        }
    }
}

impl Gateway {
    /// Returns the limits on the answers from the index. They only ever loosen.
    pub fn get_recovery(&self) -> Recovery {
        let Some(wait) = self.recording_wait.as_ref().filter(|_| self.has_complete_index()) else {
            return Recovery::IncompleteIndex;
        };
        let (member, first_position) = (self.member, wait.first_position);
        let timed_out_position = wait.tick_positions.get(RECORDING_TICK_COUNT - 1).copied();
        if self.is_replicated() {
            return Recovery::Replicated {
                member,
                timed_out_position: timed_out_position.unwrap_or(0),
            };
        }
        Recovery::CompleteIndex {
            member,
            first_position,
            has_timed_out: timed_out_position.is_some(),
        }
    }

    /// Whether the gateway receives blocks as the ledger finalizes them.
    pub fn is_current(&self, now_ms: u64) -> bool {
        matches!(self.session, super::Session::Open(_))
            && self.follower.is_synchronized(now_ms)
            && self.follower.count_outstanding_blocks() <= MAX_CURRENT_BACKLOG_COUNT
    }

    /// Counts one tick if the ledger runs. Neither its stall nor a pause of the process counts.
    pub(crate) fn advance_recording_wait(&mut self, now_ms: u64) {
        if let Some(wait) = &mut self.recording_wait
            && self.follower.is_synchronized(now_ms)
        {
            wait.tick_positions.truncate(RECORDING_TICK_COUNT - 1);
            wait.tick_positions.push_front(wait.next_position);
        }
    }

    /// Applies the blocks that have arrived. While the index's disk is behind, they wait in the
    /// follower's bounded queue.
    pub(crate) fn apply_blocks(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        while !self.index_writer.index().is_buffer_full()
            && !self.is_awaiting_records()
            && !self.catch_up.is_importing()
            && let Some(followed) = self.follower.poll_block()
        {
            let block = followed.block.clone();
            if block.result.header.height == self.height() {
                self.verify_cursor(&block)?;
                continue;
            }
            self.apply_block(now_ms, followed)?;
            if let super::Session::Open(_) = self.session {
                let first_position = block.result.header.next_position;
                let wait = RecordingWait { first_position, ..RecordingWait::default() };
                self.recording_wait.get_or_insert(wait).next_position = first_position;
            }
        }
        Ok(())
    }

    /// Checks that the index was built from this ledger, whose beacon depends on the result of
    /// `block`. The store guarantees that the other rows are those that the cursor was written
    /// with.
    fn verify_cursor(&self, block: &CertifiedBlock) -> Result<(), GatewayError> {
        let is_equal = self.index_writer.cursor.beacon == Some(block.beacon());
        if is_equal { Ok(()) } else { Err(GatewayError::ForeignIndex { height: self.height() }) }
    }
}

#[cfg(test)]
mod tests {
    use curlew_api::ListedTransaction;
    use curlew_rules::Outcome;

    use super::*;

    #[test]
    fn page_ends_before_the_first_pending_verdict_that_may_have_been_served() {
        let transactions = [(1, true), (3, false), (4, true)].map(|(position, has_verdict)| {
            let outcome = has_verdict.then_some(Outcome::PASS);
            ListedTransaction::new(position, MemberId(0), 1, outcome)
        });
        let create_page = |listed: &[_], next| Page {
            transactions: listed.to_vec(),
            next,
            reaudit_verdict_count: 0,
        };
        let complete = |member, first_position| Recovery::CompleteIndex {
            member: MemberId(member),
            first_position,
            has_timed_out: false,
        };
        let page = create_page(&transactions, 5);
        for recovery in [Recovery::IncompleteIndex, complete(0, 4)] {
            let actual = recovery.truncate_page(page.clone(), 1);
            let mut expected = transactions[0];
            expected.reaudits.incomplete = recovery == Recovery::IncompleteIndex;
            assert_eq!(actual, Ok(create_page(&[expected], 3)));
            assert!(recovery.truncate_page(create_page(&transactions[1..], 5), 3).is_err());
        }
        assert!(Recovery::IncompleteIndex.truncate_page(create_page(&[], 5), 5).is_err());
        for recovery in [complete(0, 3), complete(1, 4)] {
            assert_eq!(recovery.truncate_page(page.clone(), 1), Ok(page.clone()));
            assert!(recovery.truncate_page(create_page(&[], 5), 5).is_ok());
        }
    }
}
