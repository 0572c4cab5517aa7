//! The interface between the HTTP API and the gateway's protocol core.

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_api::{
    AdviceVerificationQuery, DayReport, ExposurePage, Finality, LatestReaudits, ListingFilter,
    Overview, Page, PaymentState, PolicyVersion, ReauditCertificateQuery, ReauditPage, ReauditRule,
    ReauditSummary, Revision, Status, TimeRange, TransactionHolders,
};
use curlew_rules::{
    Account, BalanceStatement, MemberId, MemberTotals, Outcome, Payment, PaymentError,
    PaymentRecord, Policy, SanctionsMatch, SentTotals, SettlementDate,
};
use tokio::sync::watch;

use crate::Submission;

/// A validated payment of this gateway's member.
#[derive(Clone)]
pub struct NewPayment {
    /// The content tag of an earlier release does not cover these.
    pub address_lines: Vec<String>,
    /// The idempotency key.
    pub payment_id: String,
    /// The content.
    pub payment: Payment,
    /// For a return, the id of the counterparty's payment.
    pub original_payment_id: Option<String>,
    /// For a return, what else it states about that payment.
    pub original_traits: curlew_rules::OriginalTraits,
    /// Why it cannot be a new payment. It may still repeat an earlier one.
    pub error: Option<BackendError>,
}

/// The latest attempt under a payment id, which is not refused.
#[derive(Clone, Copy)]
pub struct KnownAttempt {
    /// That of its payment.
    pub settlement_date: SettlementDate,
    /// Whether its position may precede release 0.3.0, whose content tags first covered the references of a message.
    pub lacks_references: bool,
    /// Whether its position precedes release 0.4.0, whose content tags first covered every identifier in an address.
    pub lacks_address_words: bool,
}

/// Why a return cannot be a new payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReturnFault {
    /// The original may be voidable or voided, or no payment at all.
    #[error(
        "names no payment from the counterparty that this member has verified as final; verify the \
         advice of that payment until its finality is final, and again if that was before release 0.4.0"
    )]
    UnknownOriginal,
    /// Like [`Self::UnknownOriginal`], or the original's id does not follow from its UETR.
    #[error(
        "names no payment from the counterparty that this member has verified as final; verify the \
         advice of that payment until its finality is final. If that advice has a payment_id without \
         the UETR, as up to release 0.3.0, expected that id, as OrgnlEndToEndId without OrgnlUETR and \
         OrgnlMsgId, or as original_payment_id in the output of `curlew validate --output csv`"
    )]
    UnknownUetr,
    /// The return would probably fail too, and two failures would name the original's receiver.
    #[error("names a payment that has failed a rule, in its first audit or its latest re-audit")]
    FailedOriginal,
    /// A re-audit would fail the original too, and two failures would name the original's receiver.
    #[error(
        "the return fails a rule under the policy in force, as its original would in a re-audit"
    )]
    FailingReturn,
    /// The daily totals are by currency, so the return would not offset its original.
    #[error("names a payment in another currency, expected the return's")]
    OtherCurrency,
    /// The receiver would pay back more than it has got.
    #[error("names a payment with a lower amount, expected at least the return's")]
    AmountExceeded,
    /// The references of a pacs.004 can fit several payments.
    #[error(
        "the return has neither an OrgnlUETR nor the OrgnlTxId of one verified advice, and the original's \
         message may have several transactions with its EndToEndId; expected the payment_id in the original's advice, as OrgnlEndToEndId without \
         OrgnlMsgId, or as original_payment_id in the output of `curlew validate --output csv`"
    )]
    AmbiguousOriginal,
}

/// The parts of an advice that tie its payment to the ledger.
pub struct AdviceProof {
    /// The position of the transaction.
    pub position: u64,
    /// The opening of its commitment.
    pub opening: Vec<u8>,
    /// Its certificate; only an advice of version 2 has one.
    pub certificate: Option<serde_json::Value>,
    /// Its leaf and the Merkle proof of that leaf; empty unless the advice is compact.
    pub inclusion: Vec<u8>,
    /// The sender's signature on the position and the payment's `message_references`, which the commitment does
    /// not bind. An advice with references has it at the end of its `opening`.
    pub reference_signature: Option<[u8; 64]>,
}

/// An advice for a payment that this gateway's member receives.
pub struct PresentedAdvice {
    /// The payment as the advice has it.
    pub record: PaymentRecord,
    /// The content of `record`.
    pub payment: Payment,
    /// What ties it to the ledger.
    pub proof: AdviceProof,
}

/// The result of a valid advice.
pub struct VerifiedAdvice {
    /// Whether this is the first valid presentation of the position, or a retry of that one.
    pub is_new: bool,
    /// The policy that the transaction was audited under.
    pub policy_version: u64,
    /// Its verdicts.
    pub outcome: Outcome,
    /// The mark of `outcome`.
    pub sanctions_match: Option<SanctionsMatch>,
    /// Never [`Finality::Voided`].
    pub finality: Finality,
    /// Its latest re-audit verdicts.
    pub reaudits: LatestReaudits,
    /// Whether the opening binds the `payment_id`.
    pub binds_id: bool,
}

/// The reason for which the backend declines a call. Its text is sent to the client, and contains
/// no amount or party.
#[derive(Clone, Debug, thiserror::Error)]
pub enum BackendError {
    /// The payment is invalid as a new one (422).
    #[error(transparent)]
    InvalidPayment(#[from] PaymentError),
    /// The payment reuses an identifier with other content (409).
    #[error("payment_id was already submitted with other content")]
    Conflict,
    /// The payment has the id and the date of one that the gateway cannot compare it with (409).
    #[error(
        "payment_id was already submitted under a lost key, so the gateway cannot tell this payment from \
         other content; look up that payment_id, since another one may pay twice"
    )]
    LostKey,
    /// An earlier release derived this other id from the payment's message, and it is in use (409).
    #[error(
        "an earlier release may have submitted this transaction as {0:?}; look up that payment_id, or \
         compare the message with `curlew submit`"
    )]
    FormerId(String),
    /// A void names only the id of a UETR, and an earlier release may have accepted that UETR under another id (409).
    #[error(
        "no payment has or will get this payment_id, but a release before 0.4.0 may have accepted its UETR \
         under the id of its message; void the whole payment as `curlew validate` prints it, or its file"
    )]
    UnresolvedUetr,
    /// The payment is a return of one that cannot be returned (422).
    #[error("original_payment_id: {0}")]
    InvalidReturn(#[from] ReturnFault),
    /// The statement at `index` has used up its revisions (422).
    #[error("the statement has been corrected {} times, which is the maximum", u16::MAX)]
    RevisionLimit {
        /// The index in the request.
        index: usize,
    },
    /// The statement at `index` would replace a revision that is later than its request (409).
    #[error("other balances may have been submitted for this currency and date after as_of")]
    OutdatedStatement {
        /// Whether none is known to have been.
        is_ambiguous: bool,
        /// The index in the request.
        index: usize,
    },
    /// The gateway has no capacity for the request (429).
    #[error("too many payments or requests are pending")]
    Overloaded,
    /// The gateway is not ready, or the nodes that it needs are unreachable (503).
    #[error("{0}")]
    Unavailable(String),
    /// The payment is accepted, but the gateway cannot state its verdicts (503).
    #[error(
        "the payment is accepted, but an earlier or another gateway process may have served a \
         verdict that the ledger lacks; the gateway waits for the payment's holders"
    )]
    VerdictUnavailable,
    /// A query names an auditor that the roster lacks (400).
    #[error("no auditor is named {0}")]
    UnknownAuditor(String),
    /// The payment is unknown, or no accepted transaction has the position (404).
    #[error("no such payment or accepted transaction exists")]
    NotFound,
    /// The payment or transaction is pending or refused (409).
    #[error("the ledger has not accepted the transaction")]
    NotAccepted,
    /// The transaction is accepted but has no verdict yet (409).
    #[error("fewer than 4 auditors have signed the verdict so far")]
    VerdictPending,
    /// The transaction is accepted but never gets a verdict (409).
    #[error("the transaction lost its holders and was written off without a verdict")]
    WrittenOff,
    /// The payment of a valid advice is voided (409).
    #[error("the advice is valid, but its payment is voided and is in no total; do not credit it")]
    Voided,
    /// The date is not cut off, or its checkpoints are running.
    #[error("the totals of {0} are not fixed yet; that follows the day's cut-off")]
    TotalsNotFixed(SettlementDate),
    /// The auditors hold no totals of the date.
    #[error(
        "the auditors hold no totals of {0}: it had no payments or is too old, or they were written off"
    )]
    TotalsNotHeld(SettlementDate),
    /// The date is closed, so it has no headroom (404).
    #[error("the day {0} is closed; read its totals instead")]
    SentTotalsNotHeld(SettlementDate),
    /// The date takes no payment, so it has no headroom (404).
    #[error("the day {0} is outside the date window, and takes no payment")]
    DateOutsideWindow(SettlementDate),
    /// An advice does not open the commitment at its position (422).
    #[error("{0}")]
    Mismatch(String),
    /// The opening of an advice does not bind its `payment_id`, and the request does not allow that (422).
    #[error(
        "the opening has the format of release 0.2.0 or earlier, which binds no payment_id; confirm \
         the id with the sender, and verify the advice with allow_unbound_id (--allow-unbound-id)"
    )]
    UnboundAdvice,
    /// The verdict of an advice's transaction is not that of its payment (422).
    #[error("{0}")]
    VerdictMismatch(String),
    /// The gateway cannot tell whether a valid advice is a replay (409).
    #[error(
        "the advice is valid, but the gateway has lost its log of the advices that it accepted at \
         that time; restore it with `curlew gateway restore-advices`"
    )]
    AdviceLogIncomplete,
    /// The gateway failed (500).
    #[error("{0}")]
    Internal(String),
}

impl From<tokio::task::JoinError> for BackendError {
    fn from(error: tokio::task::JoinError) -> Self {
        match error.is_cancelled() {
            true => Self::Unavailable("the gateway is stopping".to_owned()),
            false => Self::Internal("a task of the gateway has panicked".to_owned()),
        }
    }
}

/// Which query of the ledger nodes a check of recency waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecencyQuery {
    /// One that starts for this check. It shows the ledger nodes when the member reads, but not what.
    Immediate,
    /// The next one that starts in any case, so that the check sends nothing.
    Periodic,
}

/// The result of each item of a request in order, or the error of the whole request.
pub type ItemResults<T> = Result<Vec<Result<T, BackendError>>, BackendError>;

/// The operations behind the gateway API. Implementations can use `async fn`. A future is dropped
/// when its client disconnects or its request times out.
pub trait GatewayBackend: Send + Sync + 'static {
    /// Returns the version and content of the policy in force, or `Unavailable` with the reason
    /// for which the gateway is not ready. It is called for every submission and for `/ready`.
    fn get_policy(&self) -> Result<(u64, Arc<Policy>), BackendError>;

    /// Returns the encoding of the screening keys that a new transaction gets.
    fn get_key_encoding(&self) -> curlew_rules::KeyEncoding;

    /// Returns the genesis document of the network.
    fn get_genesis(&self) -> serde_json::Value;

    /// Returns a channel that changes when [`Self::list_transactions`] may have changed.
    fn watch_changes(&self) -> watch::Receiver<u64>;

    /// Waits until the gateway has every block that is final now, or fails with `Unavailable`.
    ///
    /// Only after it are the member directory, [`Self::get_policy`], [`Self::get_status`],
    /// [`Self::get_overview`], [`Self::get_payments`] and [`Self::list_transactions`] complete. The other
    /// reads check it themselves, unless their result is final.
    fn check_recency(
        &self,
        query: RecencyQuery,
    ) -> impl Future<Output = Result<(), BackendError>> + Send;

    /// Whether another gateway process of the member can decide a payment that is pending at this one.
    fn has_replicas(&self) -> bool {
        false
    }

    /// Whether this is the member's only gateway process, and has every void that an earlier one has confirmed.
    fn is_sole_process(&self) -> bool {
        !self.has_replicas()
    }

    /// During an overload, returns by how much the delay of the gateway's queue exceeds its target. Unless
    /// that is zero, a submission of payments gets 429 before its body is read.
    fn get_excess_delay(&self) -> Option<std::time::Duration>;

    /// Waits for a short time if the process has just started and admits no payment yet.
    fn wait_for_startup(&self) -> impl Future<Output = ()> + Send {
        async {}
    }

    /// Makes the first states of later submissions at least those that any of the member's gateway
    /// processes has reported. It precedes a submission whose response shows pending payments.
    fn synchronize_states(&self) -> impl Future<Output = Result<(), BackendError>> + Send {
        async { Ok(()) }
    }

    /// Whether the ledger may have payments of a release before 0.4.0.
    fn has_earlier_payments(&self) -> bool {
        false
    }

    /// Returns the attempt of each of `payment_ids` in the gateway's index. Ledger nodes see the call if the gateway is
    /// still importing its earlier payments.
    fn find_attempts(
        &self,
        payment_ids: &[&str],
    ) -> impl Future<Output = Result<Vec<Option<KnownAttempt>>, BackendError>> + Send {
        std::future::ready(Ok(vec![None; payment_ids.len()]))
    }

    /// Returns the index and the error of each of `payments` that cannot be new, because of a payment that it
    /// refers to: `InvalidReturn` or `Unavailable`. No message leaves the member.
    fn check_references(
        &self,
        payments: &[NewPayment],
    ) -> impl Future<Output = Result<Vec<(usize, BackendError)>, BackendError>> + Send;

    /// Queues the new ones of `payments` (1 to 4,096). A payment whose identifier and content are
    /// known, from this call or an earlier one, is the same payment. One that was refused below the
    /// position `as_of` gets a new attempt. A conflict, and a payment with a [`NewPayment::error`] that
    /// repeats no earlier one, get a [rejection](PaymentState::is_rejection) as their state.
    ///
    /// Fails with `Overloaded`, after which none is queued, or with `Unavailable`.
    fn submit_payments(
        &self,
        payments: Vec<NewPayment>,
        as_of: Option<u64>,
    ) -> impl Future<Output = Result<Submission, BackendError>> + Send;

    /// Queues all of `statements`, which differ in currency or date, or none. Returns the revision
    /// of each, and the progress of their transactions, four for each statement.
    ///
    /// Fails with `OutdatedStatement`, `RevisionLimit`, `Overloaded` or `Unavailable`.
    fn submit_statements(
        &self,
        statements: Vec<BalanceStatement>,
        as_of: u64,
    ) -> impl Future<Output = Result<(Vec<Revision>, Submission), BackendError>> + Send;

    /// Returns the state and the latest re-audit verdicts of each of this member's `payment_ids`.
    ///
    /// An item fails with `NotFound`, `Unavailable` or `VerdictUnavailable`.
    fn get_payments(
        &self,
        payment_ids: &[String],
    ) -> impl Future<Output = ItemResults<(PaymentState, LatestReaudits)>> + Send;

    /// Returns whether the id of each of `payments` is in use, and queues none. An item fails with `Conflict` if
    /// its id has other content, or with `Unavailable` or `Overloaded`. An id may be unknown to a gateway that is behind.
    fn compare_payments(
        &self,
        payments: Vec<NewPayment>,
    ) -> impl Future<Output = ItemResults<bool>> + Send;

    /// Advances the void of each of this member's `payment_ids` by one step, and returns its state. Until that
    /// is voided or final, the call must be repeated. The verdicts in a state may be outdated.
    fn void_payments(
        &self,
        payment_ids: &[String],
    ) -> impl Future<Output = Result<Vec<PaymentState>, BackendError>> + Send;

    /// Lists up to `limit` (1 to 10,000) accepted transactions that `filter` selects from position
    /// `from`, and stops before the first position whose acceptance is undecided.
    fn list_transactions(
        &self,
        from: u64,
        limit: usize,
        filter: ListingFilter,
    ) -> impl Future<Output = Result<Page, BackendError>> + Send;

    /// Returns every version of the policy, oldest first.
    fn list_policy_versions(
        &self,
    ) -> impl Future<Output = Result<Vec<PolicyVersion>, BackendError>> + Send;

    /// Returns the verdict certificate of the transaction at `position`, and whether it says `voidable` although
    /// the gateway may lack the latest block.
    ///
    /// Fails with `NotFound`, `VerdictPending`, `WrittenOff` or `Unavailable`.
    fn get_certificate(
        &self,
        position: u64,
    ) -> impl Future<Output = Result<(serde_json::Value, bool), BackendError>> + Send;

    /// Returns the report of `date`, for all members or for `member`.
    fn get_day_report(
        &self,
        date: SettlementDate,
        member: Option<MemberId>,
    ) -> impl Future<Output = Result<DayReport, BackendError>> + Send;

    /// Returns the version and content of the policy whose daily limits hold for `date`.
    fn get_daily_policy(
        &self,
        date: SettlementDate,
    ) -> impl Future<Output = Result<(u64, Arc<Policy>), BackendError>> + Send;

    /// Returns what the member has sent on the open `date`, without a request to any other node.
    fn get_sent_totals(
        &self,
        date: SettlementDate,
    ) -> impl Future<Output = Result<SentTotals, BackendError>> + Send;

    /// Returns the member's own totals of `date`, without a request to any other node.
    fn get_totals(
        &self,
        date: SettlementDate,
    ) -> impl Future<Output = Result<MemberTotals, BackendError>> + Send;

    /// Compares each of `statements` with those that the member has filed.
    fn compare_opening_balances(
        &self,
        statements: Vec<BalanceStatement>,
    ) -> impl Future<Output = Result<Vec<curlew_rules::FiledComparison>, BackendError>> + Send {
        std::future::ready(Ok(vec![Default::default(); statements.len()]))
    }

    /// Lists the intraday verdicts of `date`, starting at the checkpoint `from`.
    fn list_exposure_verdicts(
        &self,
        date: SettlementDate,
        member: Option<MemberId>,
        from: u64,
    ) -> impl Future<Output = Result<ExposurePage, BackendError>> + Send;

    /// Returns the certificate of the verdicts that `account` got for `date` at `checkpoint`, by
    /// default the latest, or `None` if there are none.
    fn get_daily_certificate(
        &self,
        date: SettlementDate,
        account: Account,
        checkpoint: Option<u64>,
    ) -> impl Future<Output = Result<Option<serde_json::Value>, BackendError>> + Send;

    /// Returns every re-audit, by rule and ascending policy version.
    fn list_reaudits(
        &self,
    ) -> impl Future<Output = Result<Vec<ReauditSummary>, BackendError>> + Send;

    /// Lists the verdicts of a re-audit from the position `from` on, or returns `None` if the
    /// re-audit is unknown.
    fn list_reaudit_verdicts(
        &self,
        rule: ReauditRule,
        policy_version: u64,
        member: Option<MemberId>,
        from: u64,
    ) -> impl Future<Output = Result<Option<ReauditPage>, BackendError>> + Send;

    /// Returns the certificate of a re-audit verdict, or `None` if there is no such verdict.
    fn get_reaudit_certificate(
        &self,
        query: ReauditCertificateQuery,
    ) -> impl Future<Output = Result<Option<serde_json::Value>, BackendError>> + Send;

    /// Returns what the advice of each accepted payment adds to it.
    ///
    /// An item fails with `NotFound`, `NotAccepted`, `VerdictPending`, `WrittenOff`, `Conflict` or `Unavailable`.
    fn create_advices(
        &self,
        payments: Vec<NewPayment>,
        is_compact: bool,
    ) -> impl Future<Output = ItemResults<AdviceProof>> + Send;

    /// Checks that each payment, whose counterparty is this member, is the transaction that its proof
    /// names, and that its verdicts are right. No other party learns a position.
    ///
    /// An item fails with `Mismatch`, `VerdictMismatch`, `NotAccepted`, `VerdictPending`, `WrittenOff`,
    /// `Voided`, `UnboundAdvice`, `AdviceLogIncomplete`, `Overloaded` or `Unavailable`.
    fn verify_advices(
        &self,
        advices: Vec<PresentedAdvice>,
        query: AdviceVerificationQuery,
    ) -> impl Future<Output = ItemResults<VerifiedAdvice>> + Send;

    /// Returns the gateway's view of the network.
    fn get_status(&self) -> impl Future<Output = Result<Status, BackendError>> + Send;

    /// Returns what the web page shows, with the activity of `range`.
    fn get_overview(
        &self,
        range: TimeRange,
    ) -> impl Future<Output = Result<Overview, BackendError>> + Send;

    /// Counts accepted transactions by their number of holders outside `unavailable_auditors`.
    fn count_holders(
        &self,
        unavailable_auditors: Vec<String>,
    ) -> impl Future<Output = Result<BTreeMap<u8, u64>, BackendError>> + Send;

    /// Returns the holders of the accepted transaction at `position`.
    fn get_holders(
        &self,
        position: u64,
    ) -> impl Future<Output = Result<TransactionHolders, BackendError>> + Send;
}
