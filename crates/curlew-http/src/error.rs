//! Start-up errors, and the conversion of request errors to problem documents.

use std::net::SocketAddr;
use std::path::PathBuf;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use curlew_api::{ItemOutcome, Problem, ProblemKind};
use curlew_rules::PaymentError;

use crate::BackendError;

pub(crate) const RETRY_AFTER_SECONDS: u32 = 1;

/// The reason for which a server cannot start.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    /// The address is in use or not local.
    #[error("cannot listen on {address}: {error}")]
    Listen {
        /// The configured address.
        address: SocketAddr,
        /// The cause.
        error: std::io::Error,
    },
    /// The certificate file or the key file is unreadable.
    #[error("cannot read PEM file {path}: {error}")]
    Pem {
        /// The file.
        path: PathBuf,
        /// The cause.
        error: rustls::pki_types::pem::Error,
    },
    /// The certificate and the key do not form a TLS identity.
    #[error("invalid TLS certificate or key: {0}")]
    Tls(#[from] rustls::Error),
    /// A certificate cannot be generated, for example because a host name is not ASCII.
    #[error("cannot generate a TLS certificate: {0}")]
    Generation(#[from] rcgen::Error),
    /// Plain HTTP would carry viewer tokens across a network.
    #[error("web_listen_address is {0}, expected a loopback address")]
    WebAddress(SocketAddr),
    /// The gateway's member is outside the directory.
    #[error("member index {0} is not in the member directory")]
    UnknownMember(u8),
}

/// An error response.
#[derive(Debug)]
pub(crate) struct ApiError(Box<Problem>);

impl ApiError {
    pub fn new(kind: ProblemKind, detail: impl Into<String>) -> Self {
        Problem::new(kind, detail).into()
    }

    pub fn get_kind(&self) -> ProblemKind {
        self.0.kind
    }

    /// Whether a later roster or policy could make the rejected payment valid.
    pub fn depends_on_ledger(&self) -> bool {
        self.0.kind == ProblemKind::InvalidPayment
            && matches!(
                self.0.field.as_deref(),
                Some("counterparty" | "currency" | "size_class" | "original_payment_id")
            )
    }

    /// See [`Problem::is_verdict_unavailable`].
    pub fn is_verdict_unavailable(&self) -> bool {
        self.0.is_verdict_unavailable()
    }

    /// Whether the status is 429.
    pub fn is_overload(&self) -> bool {
        self.0.kind == ProblemKind::Overloaded
    }

    /// Turns a 429, which states that nothing is queued, into a 503.
    pub fn hide_overload(self) -> Self {
        match self.0.kind {
            ProblemKind::Overloaded => Self::new(ProblemKind::Unavailable, self.0.detail),
            _ => self,
        }
    }

    /// Returns the problem of the item at `index` of an array.
    pub fn into_item_problem(self, index: usize) -> Box<Problem> {
        self.0.with_index(index).into()
    }
}

impl From<PaymentError> for ApiError {
    fn from(error: PaymentError) -> Self {
        Problem::new(ProblemKind::InvalidPayment, error.to_string())
            .with_field(error.field())
            .into()
    }
}

/// Converts the result of each item of a request to its document.
pub(crate) fn describe_outcomes<T>(
    results: impl IntoIterator<Item = Result<T, ApiError>>,
) -> Vec<ItemOutcome<T>> {
    let describe = |(index, result)| match result {
        Ok(value) => ItemOutcome::Result(value),
        Err(ApiError(problem)) => ItemOutcome::Problem(problem.with_index(index)),
    };
    results.into_iter().enumerate().map(describe).collect()
}

impl From<Problem> for ApiError {
    fn from(problem: Problem) -> Self {
        Self(Box::new(problem))
    }
}

impl From<BackendError> for ApiError {
    fn from(error: BackendError) -> Self {
        let describe = |kind| Problem::new(kind, error.to_string());
        Self::from(match error {
            BackendError::InvalidPayment(error) => return error.into(),
            BackendError::InvalidReturn(_) => {
                describe(ProblemKind::InvalidPayment).with_field("original_payment_id")
            }
            BackendError::Conflict | BackendError::FormerId(_) | BackendError::UnresolvedUetr => {
                describe(ProblemKind::PaymentConflict).with_field("payment_id")
            }
            BackendError::LostKey => {
                describe(ProblemKind::PaymentConflict).with_field(Problem::LOST_KEYS_FIELD)
            }
            BackendError::RevisionLimit { index } => {
                describe(ProblemKind::InvalidStatement).with_index(index)
            }
            BackendError::OutdatedStatement { index, is_ambiguous: true } => {
                describe(ProblemKind::StatementOutdated).with_index(index).with_field("as_of")
            }
            BackendError::OutdatedStatement { index, .. } => {
                describe(ProblemKind::StatementOutdated).with_index(index)
            }
            BackendError::Overloaded => describe(ProblemKind::Overloaded),
            BackendError::Unavailable(_) => describe(ProblemKind::Unavailable),
            BackendError::VerdictUnavailable => {
                describe(ProblemKind::Unavailable).with_field(Problem::VERDICTS_FIELD)
            }
            BackendError::UnknownAuditor(_) => {
                describe(ProblemKind::MalformedRequest).with_field("unavailable_auditors")
            }
            BackendError::TotalsNotFixed(_) => describe(ProblemKind::TotalsNotFixed),
            BackendError::NotFound
            | BackendError::TotalsNotHeld(_)
            | BackendError::DateOutsideWindow(_)
            | BackendError::SentTotalsNotHeld(_) => describe(ProblemKind::NotFound),
            BackendError::NotAccepted => describe(ProblemKind::NotAccepted),
            BackendError::VerdictPending => describe(ProblemKind::VerdictPending),
            BackendError::WrittenOff => describe(ProblemKind::WrittenOff),
            BackendError::Voided => describe(ProblemKind::PaymentVoided),
            BackendError::Mismatch(_) => describe(ProblemKind::AdviceMismatch),
            BackendError::UnboundAdvice => {
                describe(ProblemKind::AdviceUnbound).with_field("opening")
            }
            BackendError::VerdictMismatch(_) => describe(ProblemKind::VerdictMismatch),
            BackendError::AdviceLogIncomplete => describe(ProblemKind::AdviceLogIncomplete),
            BackendError::Internal(_) => {
                tracing::error!(%error, "request failed");
                describe(ProblemKind::Other)
            }
        })
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::new(ProblemKind::MalformedRequest, rejection.body_text())
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::new(ProblemKind::MalformedRequest, rejection.body_text())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.0.status).expect("problem statuses are valid");
        let mut response = (status, Json(&self.0)).into_response();
        let headers = response.headers_mut();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static(Problem::MEDIA_TYPE));
        match self.0.kind {
            ProblemKind::Unauthorized => {
                headers.insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
            }
            ProblemKind::Overloaded | ProblemKind::Unavailable | ProblemKind::VerdictPending => {
                headers.insert(RETRY_AFTER, RETRY_AFTER_SECONDS.into());
            }
            _ => {}
        }
        response
    }
}
