//! The operations on a process's log of accepted advices, and their results.

use curlew_crypto::Digest;
use curlew_messages::entry::Tag;
use serde::{Deserialize, Serialize};

/// The least number of an [alias](FinalAdvice::alias), which is above every position.
pub const FIRST_ALIAS: u64 = 1 << 63;

/// Whether a position was accepted before. A request's result is one of the first four; the others come
/// only from the log of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presentation {
    /// It was not.
    First,
    /// It was, by a request with the same idempotency key.
    Retried,
    /// It was, by another request.
    Repeated,
    /// The log has lost acceptances, and this may be one of them.
    Unknown,
    /// The log has an [`AdviceMark::Unconfirmed`] with the same idempotency key.
    Unconfirmed,
    /// The log has an [`AdviceMark::Unconfirmed`] of another request.
    Contested,
    /// The log has an [`AdviceMark::Restored`], which may be of the same idempotency key.
    Restored,
    /// The log's disk does not respond.
    Unavailable,
    /// Like [`Self::Unknown`], from a process that was added since and so has lost no mark.
    Uninvolved,
}

/// What a log holds for a granted position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdviceMark {
    /// The request with this key tag may have failed, so that another one has accepted the position.
    Unconfirmed(Tag),
    /// The request with this key tag has accepted the position.
    Confirmed(Tag),
    /// A request with an unknown key has accepted the position.
    Restored,
}

/// Why a log may lack the mark of an accepted position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdviceGap {
    /// The position precedes the first start of the log's process, which has lost no mark.
    BeforeFirstStart,
    /// The log may have lost the mark, or has missed another majority since its first start.
    Loss,
}

impl Presentation {
    /// Returns the answer to a command with `key_tag` of a log with `mark`. `gap` is `None` if the log
    /// covers the position.
    pub fn from_log(
        mark: Option<AdviceMark>,
        key_tag: Option<Tag>,
        gap: Option<AdviceGap>,
    ) -> Self {
        match mark {
            Some(AdviceMark::Confirmed(tag)) if Some(tag) == key_tag => Self::Retried,
            // The lost writes may have revoked the mark, and granted the position again.
            Some(AdviceMark::Unconfirmed(_)) if gap.is_some() => Self::Unknown,
            Some(AdviceMark::Unconfirmed(tag)) if Some(tag) == key_tag => Self::Unconfirmed,
            Some(AdviceMark::Unconfirmed(_)) => Self::Contested,
            Some(AdviceMark::Restored) if key_tag.is_some() => Self::Restored,
            Some(_) => Self::Repeated,
            None => match gap {
                None => Self::First,
                Some(AdviceGap::BeforeFirstStart) => Self::Uninvolved,
                Some(AdviceGap::Loss) => Self::Unknown,
            },
        }
    }
}

/// What the ledger has of an accepted advice's transaction, encrypted under the member's key. With it, the
/// advice verifies again after the transaction has left the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedTransaction {
    /// The leaf under the batch's commitment root.
    pub leaf: Digest,
    /// The sender, the policy version and the verdict.
    pub metadata: [u8; 16],
}

/// What the log keeps of a valid advice. Before member version 5, only that of a final payment has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalAdvice {
    /// Like `alias`, it states what the ledger has, so it is stored whatever the presentation is.
    pub transaction: SealedTransaction,
    /// The row by which a return finds the payment. Its number follows from the sender and the `payment_id`,
    /// and is at least [`FIRST_ALIAS`].
    pub alias: Option<(u64, SealedTransaction)>,
}

/// An operation on the process's log of accepted advices. Those of positions must be applied in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdviceCommand {
    /// Stores the rows of the advice. If the result is [`Presentation::First`], it durably marks the position
    /// with the tag of an idempotency key.
    Grant(u64, Option<Tag>, Option<FinalAdvice>),
    /// Reads the transaction of the position, or the row of an [alias](FinalAdvice::alias).
    Find(u64),
    /// Records that the request of the position's mark has accepted it.
    Confirm(u64),
    /// Removes the mark of a position that was granted to a request that has failed.
    Revoke(u64),
}

/// The result of [`AdviceCommand::Grant`] or [`AdviceCommand::Find`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdviceResult {
    /// The position of the command.
    pub position: u64,
    /// What the log held before the command.
    pub presentation: Presentation,
    /// What [`AdviceCommand::Find`] has found.
    pub transaction: Option<SealedTransaction>,
}
