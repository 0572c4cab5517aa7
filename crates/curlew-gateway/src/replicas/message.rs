//! The messages between the gateway processes of one member.
//!
//! They carry payments in plaintext, so they travel only on links that both ends authenticate with
//! the member's key. This is the only encoding of a [`Payment`] that can be decoded.

use std::ops::Range;

use curlew_api::{PaymentState, RefusalReason, Revision};
use curlew_crypto::Digest;
use curlew_messages::entry::Tag;
use curlew_messages::evidence::Evidence;
use curlew_messages::shards::ShardSet;
use curlew_rules::{
    BalanceStatement, Currency, Finality, KeyEncoding, MemberId, Outcome, Payment, PaymentKeys,
    SettlementDate, SizeClass, TransactionKind,
};
use serde::{Deserialize, Serialize};

use super::failover::Heartbeat;
use crate::admission::Rejection;
use crate::advice_log::{AdviceResult, FinalAdvice};
use crate::tags::TaggedPayment;

/// The most bytes of payments in one message, apart from its last payment. The transport takes 32 MiB, but
/// heartbeats wait behind a frame.
pub(super) const MAX_PAYMENT_BYTES: usize = 4 << 20;

/// A decoded frame from another of the member's gateway processes.
pub struct ReplicaFrame(pub(super) ReplicaMessage);

impl ReplicaFrame {
    /// Returns `None` if `frame` is malformed.
    pub fn decode(frame: &[u8]) -> Option<Self> {
        curlew_messages::codec::decode_frame(frame).map(Self)
    }

    /// Whether the frame is a heartbeat, which may be handled before earlier frames.
    pub fn is_heartbeat(&self) -> bool {
        matches!(self.0, ReplicaMessage::Heartbeat(_))
    }

    /// Returns the id tags that handling the frame looks up in the index.
    pub fn list_id_tags(&self) -> Vec<Tag> {
        match &self.0 {
            ReplicaMessage::Call { call: Call::Submit(payments), .. } => {
                payments.iter().map(|it| it.0.id_tag).collect()
            }
            ReplicaMessage::Resume(payments) => {
                payments.iter().map(|(it, _)| it.0.id_tag).collect()
            }
            ReplicaMessage::Call { call: Call::FindPayment(id_tag), .. } => vec![*id_tag],
            ReplicaMessage::Call { call: Call::Void(id_tags), .. } => id_tags.clone(),
            _ => Vec::new(),
        }
    }
}

/// The *coordinator* of a request is the process that received it from the client. A *round* is one
/// of its attempts to have the request executed.
#[derive(Serialize, Deserialize)]
pub(super) enum ReplicaMessage {
    Heartbeat(Heartbeat),
    /// The recipient defers `call` unless it has applied the block at `min_height`.
    Call {
        round: u64,
        min_height: u64,
        /// Whether `min_height` is from a read barrier that started after the request.
        is_synchronized: bool,
        call: Call,
    },
    Reply {
        round: u64,
        result: Result<Reply, Denial>,
    },
    /// Revokes the round's grant.
    Abort {
        round: u64,
    },
    /// Makes the round's grant irrevocable.
    Confirm {
        round: u64,
    },
    /// Payments that an earlier owner admitted, each with that session. Unlike a submission, it restarts
    /// none whose refusal a client may have seen.
    Resume(Vec<(WirePayment, u64)>),
    /// From an owner to a coordinator.
    Updates(Vec<(Tag, Progress)>),
    /// Release 0.4.0 does not decode it.
    Notice(Notice),
}

/// What a process tells all others.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Notice {
    /// The positions of [retriable](super::reported_refusals) attempts.
    RetriablePositions(Vec<Range<u64>>),
    /// The sender's `session` has lost `shards`, in which the process has reported no refusal since it gained them.
    SilentTenure { session: u64, shards: ShardSet },
    /// By how many milliseconds the delay of the sender's queue exceeds its target; sent at each tick of an overload.
    Overload(u64),
}

impl ReplicaMessage {
    /// Gives each payment the screening keys that release 0.4.0 decodes.
    pub(super) fn remove_latest_keys(&mut self) {
        let convert_payment = |it: &mut WirePayment| it.0 = it.0.to_encoding(KeyEncoding::V4);
        match self {
            Self::Call { call: Call::Submit(payments), .. } => {
                payments.iter_mut().for_each(convert_payment)
            }
            Self::Resume(payments) => {
                payments.iter_mut().map(|it| &mut it.0).for_each(convert_payment)
            }
            _ => {}
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Call {
    Submit(Vec<WirePayment>),
    /// With `as_of`.
    SubmitStatements(Vec<WireStatement>, u64),
    FindPayment(Tag),
    GrantAdvice {
        position: u64,
        key_tag: Option<Tag>,
        transaction: Option<FinalAdvice>,
    },
    FindAdvice(u64),
    /// Asks for the parts of the certificate of a position, if the recipient has dealt it and serves its verdict.
    FindEvidence(u64),
    Void(Vec<Tag>),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    Admitted { revisions: Vec<Revision>, states: Vec<WireState>, session: u64 },
    Found(Option<WireState>),
    Advice(AdviceResult),
    Evidence(Option<Box<Evidence>>),
    Voided(Vec<WireState>),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Denial {
    /// The coordinator tries again.
    Deferred,
    /// Another process may have served a later state of a payment or statement. The
    /// coordinator tries again after a read barrier.
    Unsynchronized,
    RevisionLimit(usize),
    OutdatedStatement(usize),
    AmbiguousStatement(usize),
    Overloaded,
}

impl From<Rejection> for Denial {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::NotReady(_) | Rejection::PositionPending => Self::Deferred,
            Rejection::RevisionLimit(index) => Self::RevisionLimit(index),
            Rejection::OutdatedStatement(index) => Self::OutdatedStatement(index),
            Rejection::AmbiguousStatement(index) => Self::AmbiguousStatement(index),
            Rejection::Overloaded => Self::Overloaded,
        }
    }
}

/// What became of a payment at its owner.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Progress {
    State(#[serde(with = "StateLayout")] PaymentState),
    /// The sender does not pursue the payment, so the coordinator resumes it later.
    Returned,
    /// The payment cannot be resumed, for example because other content has taken its id since a
    /// takeover. Its client must submit it again.
    Conflict,
    /// This session has resumed the payment, which is pending. Release 0.4.0 does not decode it.
    Resumed(u64),
}

#[derive(Serialize, Deserialize)]
pub(super) struct WirePayment(#[serde(with = "TaggedPaymentLayout")] pub TaggedPayment);

impl WirePayment {
    /// Returns a copy of `payment`, and the length of its encoding.
    pub(super) fn copy_and_measure(payment: &TaggedPayment) -> (Self, usize) {
        let copy = Self(payment.clone());
        let byte_count = curlew_messages::codec::compute_length(&copy);
        (copy, byte_count)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct WireStatement(#[serde(with = "StatementLayout")] pub BalanceStatement);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct WireState(#[serde(with = "StateLayout")] pub PaymentState);

#[derive(Serialize, Deserialize)]
#[serde(remote = "TaggedPayment")]
struct TaggedPaymentLayout {
    id_tag: Tag,
    content_tag: Tag,
    base_content_tag: Tag,
    #[serde(with = "PaymentLayout")]
    payment: Payment,
    as_of: u64,
    is_repetition_only: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Payment")]
struct PaymentLayout {
    kind: TransactionKind,
    member: MemberId,
    counterparty: MemberId,
    amount: u64,
    currency: Currency,
    settlement_date: SettlementDate,
    #[serde(
        serialize_with = "PaymentKeys::serialize_keys",
        deserialize_with = "PaymentKeys::deserialize_keys"
    )]
    screening_keys: PaymentKeys,
    id_digest: Option<Digest>,
    size_class: SizeClass,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "BalanceStatement")]
struct StatementLayout {
    member: MemberId,
    currency: Currency,
    settlement_date: SettlementDate,
    opening_balance: i128,
    closing_balance: i128,
}

/// The JSON form of a state omits fields, which postcard cannot decode.
#[derive(Serialize, Deserialize)]
#[serde(remote = "PaymentState")]
enum StateLayout {
    Pending,
    Refused(RefusalReason),
    Accepted { position: u64, policy_version: u64, outcome: Option<Outcome>, finality: Finality },
    WrittenOff { position: u64, policy_version: u64, finality: Finality },
    VerdictUnknown { position: u64, policy_version: u64, finality: Finality },
}
