//! The errors of the client.

use std::error::Error;
use std::fmt::Display;
use std::path::Path;
use std::time::Duration;

use curlew_api::{Problem, ProblemKind};

/// The reason for which a call failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The configuration, or a file that it names, is unusable.
    #[error("invalid client configuration: {0}")]
    Config(String),
    /// The gateway is unreachable, or the connection to it was lost.
    #[error("connection to the gateway failed: {0}")]
    Connection(String),
    /// The TLS handshake failed, for example because the certificate is not trusted.
    #[error("TLS handshake with the gateway failed: {0}")]
    Tls(String),
    /// The gateway responded with an error.
    #[error("{problem}")]
    Rejected {
        /// The problem document.
        problem: Box<Problem>,
        /// The value of the `Retry-After` header.
        retry_after: Option<Duration>,
    },
    /// The response does not follow the API.
    #[error("invalid response from the gateway: {0}")]
    InvalidResponse(String),
    /// The call did not finish within its timeout.
    #[error("timed out after {timeout:?}{}", .last_error.as_ref().map(|error| format!(": {error}")).unwrap_or_default())]
    Timeout {
        /// The timeout of the call.
        timeout: Duration,
        /// The failure of the last attempt, if the gateway has not responded since.
        last_error: Option<Box<ClientError>>,
    },
}

impl ClientError {
    /// Returns the problem document if the gateway responded with one.
    pub fn get_problem(&self) -> Option<&Problem> {
        match self {
            Self::Rejected { problem, .. } => Some(problem),
            _ => None,
        }
    }

    /// Whether the same request can succeed later without any change.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Connection(_) | Self::Timeout { .. } => true,
            Self::Rejected { problem, .. } => is_transient_status(problem.status),
            Self::Config(_) | Self::Tls(_) | Self::InvalidResponse(_) => false,
        }
    }

    pub(crate) fn from_file(path: &Path, error: impl Display) -> Self {
        Self::Config(format!("{}: {error}", path.display()))
    }

    pub(crate) fn from_response(error: impl Display) -> Self {
        Self::InvalidResponse(error.to_string())
    }

    /// The error of a call that cannot use an incomplete response.
    pub(crate) fn from_incomplete_response() -> Self {
        Problem::new(ProblemKind::Unavailable, "the gateway may lack the ledger's latest block")
            .into()
    }

    pub(crate) fn check_result_count(actual: usize, expected: usize) -> Result<(), Self> {
        let create_error =
            || Self::from_response(format!("result count is {actual}, expected {expected}"));
        (actual == expected).then_some(()).ok_or_else(create_error)
    }

    /// Classifies an error of the HTTP library by its root cause.
    pub(crate) fn from_transport(error: &(dyn Error + 'static)) -> Self {
        // `io::Error::source` skips the error that it wraps.
        let cause = match error.downcast_ref::<std::io::Error>().and_then(|error| error.get_ref()) {
            Some(wrapped) => Some(wrapped as &dyn Error),
            None => error.source(),
        };
        match cause {
            _ if let Some(error) = error.downcast_ref() => Self::Tls(describe_tls_error(error)),
            Some(cause) => Self::from_transport(cause),
            None => Self::Connection(error.to_string()),
        }
    }
}

impl From<Problem> for ClientError {
    fn from(problem: Problem) -> Self {
        Self::Rejected { problem: Box::new(problem), retry_after: None }
    }
}

/// Whether a request or an item with the HTTP `status` is repeated.
pub(crate) fn is_transient_status(status: u16) -> bool {
    matches!(status, 408 | 429 | 500 | 502..=504)
}

/// Adds the remedy to the errors that ordinary certificates and proxies cause.
fn describe_tls_error(error: &rustls::Error) -> String {
    use rustls::{AlertDescription, CertificateError, Error};
    match error {
        Error::InvalidCertificate(CertificateError::Other(cause))
            if cause.0.downcast_ref() == Some(&webpki::Error::CaUsedAsEndEntity) =>
        {
            "its certificate has CA:TRUE; issue one with `curlew init certificate`, or with \
             `basicConstraints=CA:FALSE`"
                .into()
        }
        Error::AlertReceived(AlertDescription::NoApplicationProtocol) => {
            "the server does not offer HTTP/2; enable it in the proxy".into()
        }
        error => error.to_string(),
    }
}
