//! What a gateway may answer after a start.
//!
//! Another process of the member may have served more than this index holds: the ledger's results since
//! the last flush, and verdicts that the ledger lacks. No disk shows whether it did, so a process calls the
//! verdict of a payment that it did not deal pending only after it has
//! [asked the holders](crate::verdict_durability).

use curlew_api::{Page, PaymentState};
use curlew_rules::MemberId;

use super::Reader;

/// Why the gateway gives no answer that is not final.
pub const INCOMPLETE_INDEX_REASON: &str = "the gateway is rebuilding its index";
/// Why the gateway does not call a verdict pending.
pub const UNRECORDED_VERDICT_REASON: &str = "an earlier or another gateway process may have served a verdict that the ledger lacks; the gateway waits for the payment's holders";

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
        /// No earlier process has served a missing verdict below this position.
        verified_position: u64,
        /// Below this position, a listing no longer waits for the holders.
        timeout_position: u64,
        /// Another member's transaction from this position on may have a verdict that was served on vote receipts.
        recent_position: u64,
    },
    /// The index is complete, but another process of `member` may have served any verdict.
    Replicated {
        /// The gateway's member.
        member: MemberId,
        /// No process has served a verdict below this position that the ledger lacks.
        verified_position: u64,
        /// Below this position, a listing no longer waits for the holders.
        timeout_position: u64,
        /// Another member's transaction from this position on may have a verdict that was served on vote receipts.
        recent_position: u64,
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
            Self::CompleteIndex { member, first_position, verified_position, .. }
                if sender == member && (verified_position..first_position).contains(&position) =>
            {
                Err(UNRECORDED_VERDICT_REASON)
            }
            Self::Replicated { verified_position, .. } if position >= verified_position => {
                Err(UNRECORDED_VERDICT_REASON)
            }
            _ => self.check_absence(),
        }
    }

    /// Whether `sender` is another member, whose gateway may just have served the verdict at `position`.
    pub(crate) fn is_recent(self, sender: MemberId, position: u64) -> bool {
        matches!(self, Self::CompleteIndex { member, recent_position, .. } | Self::Replicated { member, recent_position, .. }
            if sender != member && position >= recent_position)
    }

    /// Returns what to serve for an own payment in `state`, or the reason why nothing is served.
    pub fn filter_state(self, state: PaymentState) -> Result<PaymentState, &'static str> {
        match (state, self) {
            (
                PaymentState::Accepted { outcome: Some(_), .. } | PaymentState::WrittenOff { .. },
                _,
            ) => Ok(state),
            (
                PaymentState::Accepted { position, .. },
                Self::CompleteIndex { member, .. } | Self::Replicated { member, .. },
            ) => self.check_pending_verdict(member, position).map(|()| state),
            _ => self.check_absence().map(|()| state),
        }
    }

    /// Cuts `page`, which starts at position `from` and was read after `self`, before the first entry
    /// that the gateway may not serve. Fails with the reason if it then covers no position. With an
    /// incomplete index, it marks the re-audit verdicts as incomplete. Such an entry below
    /// `timeout_position` is listed as unknown instead, so that it hides no later one. The page also ends
    /// before another member's pending entry from `recent_position` on.
    pub fn truncate_page(self, mut page: Page, from: u64) -> Result<Page, &'static str> {
        let mut result = self.check_absence();
        for listed in &mut page.transactions {
            listed.reaudits.incomplete |= self == Self::IncompleteIndex;
            if listed.is_pending()
                && let Err(reason) = self.check_pending_verdict(listed.member, listed.position)
            {
                if let Self::CompleteIndex { member, timeout_position, .. }
                | Self::Replicated { member, timeout_position, .. } = self
                    && listed.position < timeout_position
                {
                    listed.is_verdict_unknown = listed.member == member;
                    continue;
                }
                (page.next, result) = (listed.position, Err(reason));
                break;
            }
            if listed.is_pending() && self.is_recent(listed.member, listed.position) {
                page.next = listed.position;
                break;
            }
        }
        let served_count = page.transactions.partition_point(|it| it.position < page.next);
        page.transactions.truncate(served_count);
        // For a replica that is routine, like an undecided position.
        let is_error = page.next <= from && !matches!(self, Self::Replicated { .. });
        if is_error { result.map(|()| page) } else { Ok(page) }
    }
}

impl Reader<'_> {
    pub(crate) fn get_recovery(&self) -> Recovery {
        let (member, verified_position) =
            (self.ledger.member, self.durability.get_verified_position());
        let timeout_position = self.durability.get_timeout_position();
        let recent_position = self.durability.get_recent_position();
        if !self.ledger.has_complete_index() {
            Recovery::IncompleteIndex
        } else if self.ledger.is_replicated() {
            Recovery::Replicated { member, verified_position, timeout_position, recent_position }
        } else {
            let first_position = self.ledger.ownership.first_position;
            Recovery::CompleteIndex {
                member,
                first_position,
                verified_position,
                timeout_position,
                recent_position,
            }
        }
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
            verified_position: 0,
            timeout_position: 0,
            recent_position: 5,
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
