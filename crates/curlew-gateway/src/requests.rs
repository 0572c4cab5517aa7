//! The requests of the member's systems. A sole gateway answers them from its own state, and one of
//! several [coordinates](crate::replicas) them.

use curlew_api::PaymentState;
use curlew_messages::certificate::Certificate;
use curlew_messages::entry::Tag;
use curlew_rules::BalanceStatement;

use crate::admission::{Admission, Rejection};
use crate::advice_log::{FinalAdvice, Presentation, SealedTransaction};
use crate::reads::view::UNRECORDED_VERDICT_REASON;
use crate::tags::TaggedPayment;

/// Identifies a request within one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub(crate) u64);

/// The input of [`Gateway::start_request`](crate::Gateway::start_request).
pub enum Request {
    /// Admits each payment, unless it is invalid or a conflict. A payment that is already known keeps its state, except
    /// that one refused below its [`TaggedPayment::as_of`] starts again. Any other is refused at once if its
    /// date does not admit it.
    SubmitPayments(Vec<TaggedPayment>),
    /// Admits all of the statements, which differ in currency or date, or none. The number is the
    /// request's `as_of`.
    SubmitStatements(Vec<BalanceStatement>, u64),
    /// Looks up the payment with this id tag.
    FindPayment(Tag),
    /// Advances the voids of the payments with these id tags. Repeat it until each is voided or final.
    VoidPayments(Vec<Tag>),
    /// Makes the states in later admissions at least those that any of the member's processes has
    /// reported so far. Without it, an admission can have an outdated [`PaymentState::Pending`].
    Synchronize,
    /// Records that the member accepts the advice of a transaction.
    AcceptAdvice {
        /// The transaction.
        position: u64,
        /// Depends on the position and on the idempotency key of the request, if it has one.
        key_tag: Option<Tag>,
        /// What [`Self::FindAdvice`] returns afterwards.
        transaction: Option<FinalAdvice>,
    },
    /// Looks up the transaction of an accepted advice by its position, or the row of an alias.
    FindAdvice(u64),
    /// Asks the member's processes for the certificate of a position. The one that dealt it has it before
    /// the ledger does.
    FindCertificate(u64),
}

impl Request {
    /// The number of pending payments that the request counts as.
    pub(crate) fn count_items(&self) -> usize {
        match self {
            Self::SubmitPayments(payments) => payments.len(),
            Self::SubmitStatements(statements, _) => statements.len(),
            _ => 1,
        }
    }
}

/// The result of a [`Request`].
#[derive(Debug, PartialEq, Eq)]
pub enum Response {
    /// Of a submission. Later states come as [`ClientOutput::Updates`].
    Admitted(Admission),
    /// Of [`Request::FindPayment`].
    Found(Option<PaymentState>),
    /// Of [`Request::VoidPayments`]. The verdicts in these states may be outdated.
    Voided(Vec<PaymentState>),
    /// Of [`Request::Synchronize`].
    Synchronized,
    /// Of [`Request::AcceptAdvice`].
    Advice(Presentation),
    /// Of [`Request::FindAdvice`].
    FoundAdvice(Option<SealedTransaction>),
    /// Of [`Request::FindCertificate`].
    FoundCertificate(Option<Box<Certificate>>),
}

impl Response {
    /// A lookup has one payment, so it fails instead of reporting unknown verdicts.
    pub(crate) fn from_lookup(state: Option<PaymentState>) -> Result<Self, Rejection> {
        match state {
            Some(PaymentState::VerdictUnknown { .. }) => {
                Err(Rejection::NotReady(UNRECORDED_VERDICT_REASON))
            }
            state => Ok(Self::Found(state)),
        }
    }
}

/// What the gateway tells the member's systems.
#[derive(Debug)]
pub enum ClientOutput {
    /// A request has ended.
    Response(RequestId, Result<Response, Rejection>),
    /// The new states of admitted payments, by id tag.
    Updates(Vec<(Tag, PaymentState)>),
    /// The clients that wait for the payments with these id tags must submit them again.
    Interrupted(Vec<Tag>),
}
