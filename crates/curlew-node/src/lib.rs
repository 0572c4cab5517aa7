//! The ledger, auditor and gateway processes: they connect the sans-IO node of each role
//! to consensus, sockets, disks and clocks. Each `run_*` function blocks until SIGTERM or SIGINT.

mod advice_counters;
mod auditor;
mod behaviour;
mod compat;
pub mod config;
mod data_directory;
mod directory_history;
pub mod distance;
mod gateway;
mod ledger;
mod links;
pub mod membership;
mod monitoring;
mod node_user;
mod policy_store;
mod process;

pub use auditor::run_auditor;
pub use curlew_auditor::LASTING_SUSPENSION_REASON;
pub use curlew_consensus::derive_consensus_key;
pub use data_directory::DataDirectory;
pub use gateway::{AcceptedAdvice, restore_advices, run_gateway};
pub use ledger::run_ledger;
pub use monitoring::serve_startup_probes;
