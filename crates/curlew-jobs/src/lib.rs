//! An auditor's work on the shares that it has stored: resharing, checkpoints and re-audits.
//!
//! The [`JobRunner`] applies the ledger's maintenance events to a [`vault::Vault`] and runs one task for
//! each job. A task is an `async fn` that only the job runner polls, so a protocol of many rounds
//! reads from top to bottom and still touches no socket and no clock.

mod auditor_set;
mod census;
mod chain;
mod checkpoint;
mod cubic;
mod endorser;
mod exchange;
mod interruptions;
mod job;
mod job_runner;
mod mailbox;
mod pacing;
mod reaudit;
mod reshare;
mod send_window;
mod totals_tags;
mod vault_report;

use curlew_auditor::JobRunnerOutput;
use curlew_store::vault;
pub use job_runner::JobRunner;
