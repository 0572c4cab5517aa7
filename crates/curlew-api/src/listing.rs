//! A page of the listing as a gateway reads it from its index, before members get their names.

use curlew_rules::{MemberId, Outcome};

use crate::{LatestReaudits, Transaction, Verdicts};

/// An accepted transaction of any member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListedTransaction {
    /// The ledger position.
    pub position: u64,
    /// The sending member.
    pub member: MemberId,
    /// The policy version that the transaction is audited against.
    pub policy_version: u64,
    /// The verdicts, or `None` if they are pending or written off.
    pub outcome: Option<Outcome>,
    /// Whether the transaction was written off before it had verdicts.
    pub is_written_off: bool,
    /// Whether the pending verdicts are shown as [`Verdicts::UNKNOWN`].
    pub is_verdict_unknown: bool,
    /// The latest re-audit verdicts.
    pub reaudits: LatestReaudits,
}

impl ListedTransaction {
    /// Whether the verdicts are still to come.
    pub fn is_pending(&self) -> bool {
        self.outcome.is_none() && !self.is_written_off
    }

    /// Returns the transaction as the API shows it, with the name of its `member`.
    pub fn to_transaction(self, member: String) -> Transaction {
        let Self { position, policy_version, outcome, reaudits, .. } = self;
        let verdicts = match (self.is_written_off, self.is_verdict_unknown) {
            (true, _) => Verdicts::WRITTEN_OFF,
            (false, true) => Verdicts::UNKNOWN,
            (false, false) => outcome.into(),
        };
        Transaction { position, member, policy_version, verdicts, reaudits }
    }
}

/// Consecutive accepted transactions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// Every accepted transaction in `from..next`, by ascending position.
    pub transactions: Vec<ListedTransaction>,
    /// The first position that the page does not cover. It equals `from` exactly when the
    /// acceptance of `from` is undecided.
    pub next: u64,
    /// The number of verdicts of all re-audits, at any position. The page reflects at least these.
    pub reaudit_verdict_count: u64,
}
