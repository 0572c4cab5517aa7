//! Decides what a request does with each of its payments or statements, and queues the new ones.

pub(crate) mod comparison;
pub(crate) mod payments;
mod positions;
mod statements;
mod voids;

use curlew_api::{PaymentState, Revision};
use curlew_messages::entry::Tag;

use crate::keys::MemberKeys;
use crate::ledger::LedgerView;
use crate::reads::Reader;
use crate::submission::Submissions;
use crate::verdict_durability::VerdictDurability;

/// The payments or statements of one request after their admission.
#[derive(Debug, PartialEq, Eq)]
pub struct Admission {
    /// The revision of each statement.
    pub revisions: Vec<Revision>,
    /// The id tags of the transactions: one for each payment, and four for each statement.
    pub id_tags: Vec<Tag>,
    /// The states of the transactions. A [rejection](PaymentState::is_rejection) is that of one item, and
    /// not of its id.
    pub states: Vec<PaymentState>,
}

/// The reason that a whole request fails.
#[derive(Debug, PartialEq, Eq)]
pub enum Rejection {
    /// The gateway is not ready, for this reason.
    NotReady(&'static str),
    /// The request has a result once the ledger has assigned a further position, which is imminent.
    PositionPending,
    /// The statement at this index would replace a revision that is later than its request.
    OutdatedStatement(usize),
    /// The statement at this index follows every revision, but may precede a repetition of the current one.
    AmbiguousStatement(usize),
    /// The statement at this index has been corrected too often.
    RevisionLimit(usize),
    /// The request would exceed [`MAX_PENDING_COUNT`](crate::MAX_PENDING_COUNT), or the
    /// [queue's delay](crate::Gateway::get_excess_delay_ms) exceeds its target.
    Overloaded,
}

/// A [`Reader`] that can also queue payments.
pub(crate) struct Admitter<'a> {
    pub(crate) keys: &'a MemberKeys,
    pub(crate) ledger: &'a LedgerView,
    pub(crate) submissions: &'a mut Submissions,
    pub(crate) durability: &'a VerdictDurability,
}

impl Admitter<'_> {
    fn reader(&self) -> Reader<'_> {
        let Self { keys, ledger, submissions, durability } = self;
        Reader { keys, ledger, submissions, durability }
    }
}
