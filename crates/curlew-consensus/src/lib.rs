//! Replicates a deterministic state machine among ledger nodes, of which fewer than a third may be
//! Byzantine, and certifies each block's result with a threshold signature that is also its beacon.
//!
//! | module | job |
//! | --- | --- |
//! | `ordering` | drives `curlew-ordering` and commonware's Simplex |
//! | `execution` | key generation and resharing, the state machine's thread and the beacon |
//! | `sync` | requests between nodes for blocks, signatures and snapshots |
//! | `node` | the state that the tasks of those three share |
//! | `network`, `messages` | the connections between nodes, and what they carry |
//! | `storage` | the archive and the snapshots on disk |
//!
//! `docs/internals/consensus.md` describes the protocol.

mod block;
#[cfg(feature = "byzantine")]
mod byzantine;
mod chain;
mod codec;
mod committee;
mod config;
mod connections;
mod context;
mod error;
mod execution;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod handle;
mod handover;
mod inspection;
mod messages;
mod network;
mod node;
mod ordering;
mod peer;
mod startup;
mod state_machine;
mod storage;
mod sync;

pub use block::{MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ELAPSED_MS, MAX_ENTRY_BYTES};
pub use config::Config;
#[cfg(feature = "byzantine")]
pub use config::Misbehavior;
pub use curlew_ordering::{EntrySource, SubmitError};
pub use error::ConsensusError;
pub use handle::{CertifiedResult, Handle, Status};
pub use inspection::{StoredBlock, StoredOutcome, StoredState};
pub use node::Dispute;
pub use peer::{MAX_NODE_COUNT, Peer, derive_consensus_key, validate_peers};
pub use startup::run;
pub use state_machine::{
    Execution, MAX_RESULT_BYTES, OrderedBlock, RestoreError, SigningRule, StateMachine,
};
