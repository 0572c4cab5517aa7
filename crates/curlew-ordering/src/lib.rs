//! What a ledger node decides around consensus: which entries wait, who leads, when a block is due,
//! what it holds, and how fast the timeouts run.
//!
//! It does no I/O and reads no clock. `curlew-consensus` drives a [`Scheduler`] with Simplex, and the
//! simulator drives one for each node with a model of Simplex's votes.

mod distances;
mod leader_monitor;
mod leaders;
mod mempool;
mod pacer;
mod quotas;
mod references;
mod scheduler;

use curlew_crypto::Digest;

pub use self::leaders::{LeaderSchedule, ViewTimeouts};
pub use self::mempool::{Entry, Mempool, SelectedEntry};
pub use self::pacer::Pacer;
pub use self::quotas::{QUOTA_BURST_BYTES, StorageQuotas};
pub use self::references::References;
pub use self::scheduler::{Actions, ELAPSED_TOLERANCE, Forward, Recipient, Scheduler};

/// The largest entry.
pub const MAX_ENTRY_BYTES: usize = 1 << 20;
/// The most bytes in the entries of one block, which is about 150,000 payments.
pub const MAX_BLOCK_BYTES: usize = 12 << 20;
/// The most bytes of entries and of references to entries in one proposal or forward.
pub const MAX_SENT_BYTES: usize = 4 << 20;
/// The most entries in one block.
pub const MAX_BLOCK_ENTRIES: usize = 8192;
/// The most time that one block accounts for, and the time between the blocks of an idle ledger.
pub const MAX_ELAPSED_MS: u32 = 1000;

/// How often a node measures the round trip to each other one. A multiple of 100 ms would lock to the period
/// of a CPU quota, and could find a throttled node timely in every probe.
pub const PROBE_INTERVAL_MS: u64 = 530;

/// Returns the digest by which blocks and mempools identify `entry`.
pub fn hash_entry(entry: &[u8]) -> Digest {
    Digest::compute("consensus/entry", entry)
}

/// The client that sent an entry, and how it did.
#[derive(Clone, Copy, Debug)]
pub struct EntrySource {
    /// Distinct for each client.
    pub client: u32,
    /// The most bytes of the client's entries that may wait at this node.
    pub max_waiting_bytes: usize,
    /// Whether the client sends the entry to every node. This node then forwards it only if several
    /// blocks have left it out.
    pub is_broadcast: bool,
    /// Whether a stall of the ledger discards the entry, so that its client has to send it again.
    pub expires_in_stall: bool,
}

/// The reason why an entry was not admitted to the mempool.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    /// The mempool is at its limit of bytes or entries; the entry can be submitted again later.
    #[error("the mempool is full")]
    MempoolFull,
    /// The client has exhausted its quota at this node; the entry can be submitted again later.
    #[error("the client has exhausted its storage quota")]
    QuotaExhausted,
    /// The entry fits in no block.
    #[error("entry has {byte_count} bytes, expected at most {MAX_ENTRY_BYTES}")]
    EntryTooLarge {
        /// The entry's length.
        byte_count: usize,
    },
}
