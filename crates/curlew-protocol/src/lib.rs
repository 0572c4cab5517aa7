//! The Curlew protocol: its messages, the committee draw, certificates, and the state machines of
//! the ledger, the auditor and the gateway.
//!
//! Nothing here performs I/O or reads a clock. `handle_*` methods take input and the time, and
//! `poll_*` methods return output, so the same code runs in the processes and in the simulator.

pub mod announcement;
mod answer_list;
pub mod auditor;
pub mod block;
#[cfg(feature = "byzantine")]
pub mod byzantine;
pub mod certificate;
pub mod codec;
pub mod confirmation;
pub mod custody;
mod draw;
pub mod entry;
pub mod evidence;
pub mod follower;
pub mod gateway;
pub mod genesis;
mod index_set;
pub mod ledger;
pub mod message;
mod network;
mod pacing;
pub mod policy_upload;
pub mod report;
pub mod roster;
mod roster_tracker;
pub mod stages;
pub mod substitution;

pub use certificate::{Certificate, CertificateError};
pub use draw::{Assignment, Committee, Draw, LaneDraws};
pub use genesis::{AuditorId, FirmId, Genesis};
pub use index_set::{IndexSet, MAX_BATCH_SIZE, Outcomes};
pub use network::{Network, NodeId};

/// The number of holders whose acknowledgements an accepted transaction needs.
pub const ACCEPTANCE_QUORUM: usize = 6;
