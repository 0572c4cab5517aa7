//! The requests of the member's systems. A sole gateway answers them from its own state, and one of
//! several [coordinates](crate::replicas) them.

use curlew_api::{PaymentState, RequestPosition, Revision};
use curlew_messages::certificate::Certificate;
use curlew_messages::entry::Tag;
use curlew_rules::BalanceStatement;

use crate::reads::lookup::FOREIGN_SHARD_REASON;
use crate::reads::recovery::UNRECORDED_VERDICT_REASON;
use crate::{Gateway, GatewayError, Presentation, Rejection, SealedTransaction, TaggedPayment};

/// Identifies a request within one process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub(crate) u64);

/// The input of [`Gateway::start_request`].
pub enum Request {
    /// Admits all of the payments or none. A payment that is already known keeps its state, except
    /// that one refused below its [`TaggedPayment::as_of`] starts again. Any other is refused at once if its
    /// date does not admit it.
    SubmitPayments(Vec<TaggedPayment>),
    /// Admits all of the statements, which differ in currency or date, or none.
    SubmitStatements(Vec<BalanceStatement>, RequestPosition),
    /// Looks up the payment with this id tag.
    FindPayment(Tag),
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
        transaction: Option<SealedTransaction>,
    },
    /// Looks up the transaction of an accepted advice by its position.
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

/// The payments or statements of one request after their admission.
#[derive(Debug, PartialEq, Eq)]
pub struct Admission {
    /// The revision of each statement.
    pub revisions: Vec<Revision>,
    /// The id tags of the transactions: one for each payment, and four for each statement.
    pub id_tags: Vec<Tag>,
    /// The states of the transactions.
    pub states: Vec<PaymentState>,
}

/// The result of a [`Request`].
#[derive(Debug, PartialEq, Eq)]
pub enum Response {
    /// Of a submission. Later states come as [`ClientOutput::Updates`].
    Admitted(Admission),
    /// Of [`Request::FindPayment`].
    Found(Option<PaymentState>),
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

impl Gateway {
    /// Starts `request`. Its response comes from [`Self::poll_client_outputs`].
    pub fn start_request(
        &mut self,
        now_ms: u64,
        request: Request,
    ) -> Result<RequestId, GatewayError> {
        self.last_request_id.0 += 1;
        let (id, is_sole) = (self.last_request_id, !self.is_replicated());
        let result = match request {
            Request::SubmitPayments(payments) if is_sole => {
                self.submit_payments(now_ms, payments)?.map(Response::Admitted)
            }
            // A verdict is final, and its owner may have failed while no takeover can be ordered.
            Request::SubmitPayments(payments) if self.has_all_verdicts(&payments)? => self
                .check_repetitions(&payments, FOREIGN_SHARD_REASON)?
                .map(|checked| Response::Admitted(self.admit_payments(now_ms, payments, checked))),
            Request::SubmitStatements(statements, position) if is_sole => {
                self.submit_statements(now_ms, &statements, position)?.map(Response::Admitted)
            }
            Request::FindPayment(id_tag) if is_sole || self.has_verdict(id_tag)? => self
                .look_up_payment(id_tag)?
                .map_err(Rejection::NotReady)
                .and_then(Response::from_lookup),
            Request::Synchronize if is_sole => Ok(Response::Synchronized),
            request => {
                self.coordinate_request(now_ms, id, request);
                return Ok(id);
            }
        };
        self.client_outputs.push(ClientOutput::Response(id, result));
        Ok(id)
    }

    /// Removes and returns the outputs, which must be handled in order.
    pub fn poll_client_outputs(&mut self) -> Vec<ClientOutput> {
        std::mem::take(&mut self.client_outputs)
    }
}
