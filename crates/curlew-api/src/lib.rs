//! The JSON documents, query parameters and limits of the gateway API, shared by the server
//! (`curlew-http`) and the client (`curlew-client`).

mod advice;
mod check;
mod custody;
mod day;
mod headroom;
pub mod json;
mod listing;
mod network;
mod overview;
mod payment;
mod problem;
mod reaudit;
mod response_barrier;
mod rule_verdicts;
mod statement;
mod totals;
mod verdict;
mod void;

use std::time::Duration;

pub use advice::{
    ADVICE_VERSION, Advice, AdviceQuery, AdviceReceipt, AdviceVerificationQuery,
    COMPACT_ADVICE_VERSION,
};
pub use check::{CheckQuery, PaymentCheck};
pub use curlew_rules::{
    DayStatus, Finality, PaymentRecord, ReauditRule, SanctionsMatch, StatementRecord,
};
pub use custody::{CampaignSummary, CheckpointSummary, CustodySnapshot};
pub use day::{
    DailyCertificateQuery, DailyMark, DailyVerdicts, DayQuery, DayReport, ExposurePage,
    ExposureQuery, FailedDay, StaleDay,
};
pub use headroom::{CounterpartyHeadroom, DayHeadroom};
pub use jiff::Timestamp;
pub use listing::{ListedTransaction, ListingFilter, Page};
pub use network::{
    HolderCounts, HolderQuery, MemberList, MemberQuery, PolicySummary, PolicyVersion, Status,
    TransactionHolders,
};
pub use overview::{
    ActivityInterval, ActivitySeries, FirmHealth, HolderSnapshot, MAX_VIEWER_TOKEN_SECONDS,
    NO_POLICY_REASON, NodeHealth, Overview, OverviewQuery, ReauditFailures, TimeRange,
    TransactionCounts, ViewerToken, ViewerTokenQuery,
};
pub use payment::{
    PaymentLookup, PaymentQuery, PaymentResult, PaymentSelector, PaymentState, PaymentStatus,
    PaymentUpdate, RefusalReason, SubmitQuery, Wait,
};
pub use problem::{ItemOutcome, Problem, ProblemKind};
pub use reaudit::{
    LatestReaudit, LatestReaudits, ReauditCertificateQuery, ReauditPage, ReauditQuery,
    ReauditSummary, ReauditVerdict,
};
pub use response_barrier::ResponseBarrier;
pub use rule_verdicts::{Verdict, Verdicts};
pub use statement::{Revision, StatementQuery, StatementResult};
pub use totals::{AuditedTotal, DayTotals, MarkedSender, StatementCheck};
pub use verdict::{Transaction, VerdictEvent, VerdictPage, VerdictQuery, VerdictStreamQuery};
pub use void::{VoidQuery, VoidResult};

/// The most payments in one request.
pub const MAX_PAYMENT_COUNT: usize = 4096;

/// The most balance statements in one request.
pub const MAX_STATEMENT_COUNT: usize = 1024;

/// The largest request body, in bytes.
pub const MAX_BODY_BYTES: usize = 16 << 20;

/// The longest time that a submission waits for its payments.
pub const MAX_WAIT: Duration = Duration::from_secs(600);

/// The most transactions in one page of verdicts.
pub const MAX_PAGE_LENGTH: usize = 10_000;

/// The longest time between two lines of a verdict stream.
pub const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// The media type of JSON documents.
pub const JSON: &str = "application/json";

/// The media type of ISO 20022 messages.
pub const XML: &str = "application/xml";

/// The most bytes in one transaction or header of an ISO 20022 message in a request.
pub const MAX_TRANSACTION_BYTES: usize = 256 << 10;

/// The media type of streams: one JSON document a line.
pub const NDJSON: &str = "application/x-ndjson";

/// The response header that marks an answer from a gateway which may lack the ledger's latest block.
pub const INCOMPLETE_HEADER: &str = "curlew-incomplete";

/// The header of the response to a submission in which a payment is refused without a new attempt. Its
/// value serves as [`SubmitQuery::as_of`].
pub const NEXT_POSITION_HEADER: &str = "curlew-next-position";

/// The header of a 429 that has the retry delay in milliseconds, which `Retry-After` rounds up to seconds.
pub const RETRY_AFTER_MS_HEADER: &str = "curlew-retry-after-ms";

/// The response header that names the version of an encoded policy.
pub const POLICY_VERSION_HEADER: &str = "curlew-policy-version";
