//! What a node does with finalized blocks.

mod agreement;
mod certifier;
mod executor;
mod key_generation;
mod membership;
mod resharing;
mod snapshots;
mod threshold;
mod transcript;

pub use executor::run_executor;
pub use membership::receive_approvals;
pub use snapshots::Snapshot;
#[cfg(feature = "fuzzing")]
pub use {key_generation::Contribution, resharing::ResharingMessage};
