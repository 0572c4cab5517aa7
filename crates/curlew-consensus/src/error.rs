//! Errors of the public interface.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use crate::{MAX_RESULT_BYTES, RestoreError};

/// A failure that stops a ledger node.
#[derive(Debug, thiserror::Error)]
pub enum ConsensusError {
    /// A field of the configuration is invalid.
    #[error("invalid ledger configuration: {0}")]
    InvalidConfig(String),
    /// The listen address cannot be bound.
    #[error("cannot listen on {address}")]
    Listen {
        /// The configured address.
        address: SocketAddr,
        /// The operating system's error.
        source: io::Error,
    },
    /// The data directory cannot be used by this node.
    #[error("cannot use ledger data directory {path}")]
    DataDirectory {
        /// The configured directory.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// A read or write failed while the node was running.
    #[error("ledger storage failed")]
    Storage(#[from] io::Error),
    /// A snapshot with a valid hash was rejected.
    #[error("cannot restore the snapshot of block {height}")]
    Restore {
        /// The snapshot's height in the chain, which counts key generation blocks.
        height: u64,
        /// The decoder's or state machine's error.
        source: RestoreError,
    },
    /// Replaying a stored block gave another result than the certified one.
    #[error(
        "the result for height {height} differs from the certified result; the peers have no later \
         snapshot to continue from"
    )]
    NondeterministicResult {
        /// The application height.
        height: u64,
    },
    /// The state machine returned a result that no peer could fetch.
    #[error(
        "the result for height {height} has {byte_count} bytes, expected at most {MAX_RESULT_BYTES}"
    )]
    ResultTooLarge {
        /// The application height.
        height: u64,
        /// The result's length.
        byte_count: usize,
    },
    /// Two finalized blocks conflict, so a third or more of the nodes are faulty.
    #[error("a finalized block does not extend the executed block {height}")]
    ConflictingFinalization {
        /// The executed block's height in the chain.
        height: u64,
    },
    /// A task that must run for the node's lifetime has ended.
    #[error("the ledger's {0} task stopped")]
    TaskStopped(&'static str),
}
