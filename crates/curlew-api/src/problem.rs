//! Error responses, as problem documents (RFC 9457).

use std::fmt;

use curlew_rules::Finality;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

// `$uri` is a `tt` because utoipa ignores a `rename` that arrives as a `literal` fragment.
macro_rules! problem_kinds {
    ($($name:ident = ($uri:tt, $status:literal, $title:literal),)*) => {
        /// The cause of an error. Its URI is the `type` of a problem document.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
        pub enum ProblemKind {
            $(#[doc = $title] #[serde(rename = $uri)] $name,)*
            /// Any other error, including the types that a later server version defines.
            #[serde(rename = "about:blank", other)]
            Other,
        }

        impl ProblemKind {
            fn get_status_and_title(self) -> (u16, &'static str) {
                match self {
                    $(Self::$name => ($status, $title),)*
                    Self::Other => (500, "Internal Server Error"),
                }
            }
        }
    };
}

problem_kinds! {
    MalformedRequest = ("/problems/malformed-request", 400, "The request is malformed"),
    Unauthorized = ("/problems/unauthorized", 401, "The bearer token is missing or unknown"),
    NotFound = ("/problems/not-found", 404, "The resource does not exist"),
    MethodNotAllowed = ("/problems/method-not-allowed", 405, "The method is not allowed"),
    RequestTimeout = ("/problems/request-timeout", 408, "The request body did not arrive in time"),
    PaymentConflict = ("/problems/payment-conflict", 409, "The payment_id has other content"),
    StatementOutdated = ("/problems/statement-outdated", 409, "A later revision of the statement exists"),
    NotAccepted = ("/problems/not-accepted", 409, "The transaction is not accepted"),
    VerdictPending = ("/problems/verdict-pending", 409, "The verdict is pending"),
    WrittenOff = ("/problems/written-off", 409, "The transaction is written off"),
    PaymentVoided = ("/problems/payment-voided", 409, "The payment is voided"),
    AdviceReplayed = ("/problems/advice-replayed", 409, "The advice was presented before"),
    AdviceLogIncomplete = ("/problems/advice-log-incomplete", 409, "The advice may be a replay"),
    DayClosed = ("/problems/day-closed", 409, "The settlement date is closed"),
    TotalsNotFixed = ("/problems/totals-not-fixed", 409, "The day's totals are not fixed"),
    TooLarge = ("/problems/too-large", 413, "The request is too large"),
    UnsupportedMediaType = ("/problems/unsupported-media-type", 415, "The body is not JSON"),
    InvalidPayment = ("/problems/invalid-payment", 422, "A payment is invalid"),
    InvalidStatement = ("/problems/invalid-statement", 422, "A balance statement is invalid"),
    AdviceMismatch = ("/problems/advice-mismatch", 422, "The advice does not match the ledger"),
    AdviceUnbound = ("/problems/advice-unbound", 422, "The advice does not bind its payment_id"),
    VerdictMismatch = ("/problems/verdict-mismatch", 422, "The verdict does not match the payment"),
    Overloaded = ("/problems/overloaded", 429, "The gateway is overloaded"),
    Unavailable = ("/problems/unavailable", 503, "The node cannot serve the request now"),
}

/// The body of every error response. It never contains an amount or a party.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// The cause, for programs.
    #[serde(rename = "type")]
    pub kind: ProblemKind,
    /// The HTTP status code.
    pub status: u16,
    /// A summary that is the same for every problem of this type.
    pub title: String,
    /// An explanation of this occurrence.
    pub detail: String,
    /// The index, from 0, of the payment or statement that caused the problem.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<usize>,
    /// The field or query parameter that caused the problem.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field: Option<String>,
    /// `voided` in the problem of a voided payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub finality: Option<Finality>,
}

impl Problem {
    /// The `field` of a [`ProblemKind::Unavailable`] that concerns only the verdicts of an accepted payment.
    pub const VERDICTS_FIELD: &str = "verdicts";

    /// The `field` of a conflict with a payment that the gateway has no key to compare.
    pub const LOST_KEYS_FIELD: &str = "lost_keys";

    /// Whether the payment is accepted, and only its verdicts are unavailable.
    pub fn is_verdict_unavailable(&self) -> bool {
        self.kind == ProblemKind::Unavailable && self.field.as_deref() == Some(Self::VERDICTS_FIELD)
    }

    /// The media type of problem documents.
    pub const MEDIA_TYPE: &str = "application/problem+json";

    /// Creates a problem with the status code and title of `kind`.
    pub fn new(kind: ProblemKind, detail: impl Into<String>) -> Self {
        let (status, title) = kind.get_status_and_title();
        let finality = (kind == ProblemKind::PaymentVoided).then_some(Finality::Voided);
        Self {
            kind,
            status,
            title: title.into(),
            detail: detail.into(),
            index: None,
            field: None,
            finality,
        }
    }

    /// Names the payment that caused the problem.
    #[must_use]
    pub fn with_index(self, index: usize) -> Self {
        Self { index: Some(index), ..self }
    }

    /// Names the field that caused the problem.
    #[must_use]
    pub fn with_field(self, field: impl Into<String>) -> Self {
        Self { field: Some(field.into()), ..self }
    }
}

/// The outcome of one item of an array in a request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ItemOutcome<T> {
    /// What a request with only this item returns.
    Result(T),
    /// Its error, which affects no other item.
    Problem(Problem),
}

impl<T> ItemOutcome<T> {
    /// Converts to the standard type.
    pub fn into_result(self) -> Result<T, Problem> {
        match self {
            Self::Result(value) => Ok(value),
            Self::Problem(problem) => Err(problem),
        }
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} (HTTP {}", self.detail, self.status)?;
        if let Some(index) = self.index {
            let subject =
                if self.kind == ProblemKind::InvalidStatement { "statement" } else { "payment" };
            write!(formatter, ", {subject} at index {index}")?;
        }
        formatter.write_str(")")
    }
}

impl std::error::Error for Problem {}
