//! What a gateway may answer from its index.
//!
//! Another process of the member may have served more than this index holds: the ledger's results since
//! the last flush, and verdicts that the ledger lacks. No disk shows whether it did, so a process calls the
//! verdict of a payment that it did not deal pending only after it has
//! [asked the holders](crate::verdict_durability).

use curlew_api::{Page, PaymentState};
use curlew_follower::recency::Recency;
use curlew_rules::MemberId;

use super::Reader;

/// Why the gateway gives no answer that is not final.
pub const INCOMPLETE_INDEX_REASON: &str = "the gateway is rebuilding its index";
/// Why the gateway does not call a verdict pending.
pub const UNRECORDED_VERDICT_REASON: &str = "an earlier or another gateway process may have served a verdict that the ledger lacks; the gateway waits for the payment's holders";

/// How far a gateway has caught up with the ledger and with its member's other processes. It limits the answers
/// from a later read of the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadView {
    /// `None` while the index may lack what the ledger recorded before the start.
    bounds: Option<VerdictBounds>,
    /// The latest proof that the index has every final block.
    pub recency: Option<Recency>,
    /// The first position after the last block in the index.
    pub next_position: u64,
}

/// Where a complete index may lack a verdict that a gateway process has served.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct VerdictBounds {
    /// The gateway's member.
    member: MemberId,
    /// The first position that was ordered after this process's session opened. It is `None` if the member has
    /// further processes, which may have served any verdict.
    first_position: Option<u64>,
    /// No process has served a missing verdict below this position.
    verified_position: u64,
    /// Below this position, a listing no longer waits for the holders.
    timeout_position: u64,
    /// Another member's transaction from this position on may have a verdict that was served on vote receipts.
    recent_position: u64,
}

impl ReadView {
    /// Whether the index has all that the ledger recorded before the start.
    pub fn has_complete_index(self) -> bool {
        self.bounds.is_some()
    }

    /// Whether the index is complete, and the member has further processes.
    pub fn is_replicated(self) -> bool {
        self.get_replica_verified_position().is_some()
    }

    /// For a [replica](Self::is_replicated), returns the position from which it calls no verdict pending.
    pub(crate) fn get_replica_verified_position(self) -> Option<u64> {
        self.bounds.filter(|it| it.first_position.is_none()).map(|it| it.verified_position)
    }

    /// Returns a view in which a [replica](Self::is_replicated) calls no verdict pending.
    pub fn to_unverified(mut self) -> Self {
        if let Some(bounds @ VerdictBounds { first_position: None, .. }) = &mut self.bounds {
            (bounds.verified_position, bounds.timeout_position, bounds.recent_position) = (0, 0, 0);
        }
        self
    }

    /// Fails with the reason unless the gateway may state that the ledger lacks something.
    pub fn check_absence(self) -> Result<(), &'static str> {
        self.get_bounds().map(drop)
    }

    fn get_bounds(self) -> Result<VerdictBounds, &'static str> {
        self.bounds.ok_or(INCOMPLETE_INDEX_REASON)
    }

    /// Fails with the reason unless the gateway may state that the verdict of the transaction of
    /// `sender` at `position` is pending.
    pub fn check_pending_verdict(
        self,
        sender: MemberId,
        position: u64,
    ) -> Result<(), &'static str> {
        let VerdictBounds { member, first_position, verified_position, .. } = self.get_bounds()?;
        let may_be_served = position >= verified_position
            && first_position.is_none_or(|first| sender == member && position < first);
        if may_be_served { Err(UNRECORDED_VERDICT_REASON) } else { Ok(()) }
    }

    /// Whether `sender` is another member, whose gateway may just have served the verdict at `position`.
    pub(crate) fn is_recent(self, sender: MemberId, position: u64) -> bool {
        self.bounds.is_some_and(|it| sender != it.member && position >= it.recent_position)
    }

    /// Returns what to serve for an own payment in `state`, or the reason why nothing is served.
    pub fn filter_state(self, state: PaymentState) -> Result<PaymentState, &'static str> {
        match state {
            PaymentState::Accepted { outcome: Some(_), .. } | PaymentState::WrittenOff { .. } => {}
            PaymentState::Accepted { position, .. } => {
                self.check_pending_verdict(self.get_bounds()?.member, position)?
            }
            _ => self.check_absence()?,
        }
        Ok(state)
    }

    /// Cuts `page`, which starts at position `from` and was read after `self`, before the first entry
    /// that the gateway may not serve. Fails with the reason if it then covers no position. With an
    /// incomplete index, it marks the re-audit verdicts as incomplete. Such an entry below
    /// `timeout_position` is listed as unknown instead, so that it hides no later one. The page also ends
    /// before another member's pending entry from `recent_position` on.
    pub fn truncate_page(self, mut page: Page, from: u64) -> Result<Page, &'static str> {
        let mut result = self.check_absence();
        for listed in &mut page.transactions {
            listed.reaudits.incomplete |= !self.has_complete_index();
            if listed.is_pending()
                && let Err(reason) = self.check_pending_verdict(listed.member, listed.position)
            {
                if let Some(VerdictBounds { member, timeout_position, .. }) = self.bounds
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
        let is_error = page.next <= from && !self.is_replicated();
        if is_error { result.map(|()| page) } else { Ok(page) }
    }
}

impl Reader<'_> {
    /// Returns the view without [`ReadView::recency`], which no read of the state machine needs.
    pub(crate) fn get_read_view(&self) -> ReadView {
        let Self { ledger, durability, .. } = self;
        let bounds = ledger.has_complete_index().then(|| VerdictBounds {
            member: ledger.member,
            first_position: (!ledger.is_replicated()).then_some(ledger.ownership.first_position),
            verified_position: durability.get_verified_position(),
            timeout_position: durability.get_timeout_position(),
            recent_position: durability.get_recent_position(),
        });
        ReadView { bounds, recency: None, next_position: ledger.next_position() }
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
        let complete = |member, first_position| ReadView {
            bounds: Some(VerdictBounds {
                member: MemberId(member),
                first_position: Some(first_position),
                verified_position: 0,
                timeout_position: 0,
                recent_position: 5,
            }),
            ..ReadView::default()
        };
        let page = create_page(&transactions, 5);
        for view in [ReadView::default(), complete(0, 4)] {
            let actual = view.truncate_page(page.clone(), 1);
            let mut expected = transactions[0];
            expected.reaudits.incomplete = view == ReadView::default();
            assert_eq!(actual, Ok(create_page(&[expected], 3)));
            assert!(view.truncate_page(create_page(&transactions[1..], 5), 3).is_err());
        }
        assert!(ReadView::default().truncate_page(create_page(&[], 5), 5).is_err());
        for view in [complete(0, 3), complete(1, 4)] {
            assert_eq!(view.truncate_page(page.clone(), 1), Ok(page.clone()));
            assert!(view.truncate_page(create_page(&[], 5), 5).is_ok());
        }
    }
}
