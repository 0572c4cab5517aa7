//! An asynchronous client for the Curlew gateway API. It runs on Tokio and multiplexes its
//! requests over one HTTP/2 connection to each of the member's gateway processes.
//!
//! ```no_run
//! use std::time::Duration;
//!
//! use curlew_client::api::{PaymentRecord, Wait};
//! use curlew_client::{Client, ClientConfig, ClientError};
//!
//! async fn audit_payments(payments: Vec<PaymentRecord>) -> Result<(), ClientError> {
//!     let client = Client::new(&ClientConfig::load("client.toml")?)?;
//!     for state in client.submit_payments(payments, Wait::Verdict, Duration::from_secs(60)).await? {
//!         println!("{:?} {:?}", state.get_status(), state.get_outcome());
//!     }
//!     Ok(())
//! }
//! ```

mod advices;
mod attempt;
mod client;
mod config;
mod days;
mod error;
mod failover;
mod fetch;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod lines;
mod liveness;
mod messages;
mod reaudits;
mod resolver;
mod retry;
mod statements;
mod submission;
mod transport;
mod unanswered_keys;
mod verdict_stream;
mod voids;

pub use client::Client;
pub use config::ClientConfig;
pub use curlew_api as api;
pub use error::ClientError;
