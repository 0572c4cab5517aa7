//! The gateway's HTTPS API and the monitoring server of every node.
//!
//! [`serve`] validates requests and passes them to a [`GatewayBackend`], which runs the protocol.
//! [`serve_monitoring`] serves health, readiness and metrics over plain HTTP.

mod backend;
mod body;
mod compat;
mod config;
mod connection;
mod credentials;
mod error;
mod firm_page;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod gateway;
mod messages;
mod metrics;
mod monitoring;
mod openapi;
mod overload;
mod parsing;
mod payment_work;
mod query;
mod quota;
mod recency;
mod revocation;
mod routes;
mod submission;
mod tls;
mod viewer_token;
mod web_page;
mod wire;
mod work;

pub use backend::{
    AdviceProof, BackendError, GatewayBackend, ItemResults, KnownAttempt, NewPayment,
    PresentedAdvice, RecencyQuery, ReturnFault, VerifiedAdvice,
};
pub use config::{ApiConfig, Limits};
pub use connection::Server;
pub use credentials::{generate_token, hash_token};
pub use curlew_api::{ListedTransaction, Page, PaymentState, Status};
pub use error::ServerError;
pub use firm_page::{PageBackend, serve_firm_page};
pub use gateway::serve;
pub use metrics::HttpMetrics;
pub use monitoring::serve_monitoring;
pub use submission::Submission;
pub use tls::{check_tls_identity, generate_tls_identity};
pub use viewer_token::ViewerSettings;
pub use work::{MAX_REQUEST_THREAD_COUNT, RequestWork};
