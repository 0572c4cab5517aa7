//! Requests between ledger nodes for what one of them lacks.

mod backfill;
mod blocks;
mod client;
mod completeness;
mod probe;
mod scrub;
mod server;
mod snapshot;

pub use backfill::run_backfill;
pub use blocks::obtain_block;
use bytes::Bytes;
pub use client::{Client, receive_responses};
pub use completeness::Completeness;
use curlew_beacon::BeaconSignature;
use curlew_crypto::Digest;
pub use probe::{Reports, run_probe};
pub use scrub::run_scrub;
use serde::{Deserialize, Serialize};
pub use server::serve_requests;
pub use snapshot::download_snapshot;

use crate::MAX_BLOCK_ENTRIES;
use crate::codec::deserialize_bounded;
use crate::handover::Handover;
use crate::ordering::{EntrySelection, PeerStatus};
use crate::storage::{Record, SnapshotInfo};

/// The most requests that backfill has in flight.
const MAX_HISTORY_REQUESTS: usize = 6;
const MAX_RESPONSE_ITEMS: usize = 128;
/// How much a node asks for in one request.
const TARGET_RESPONSE_BYTES: usize = 1 << 20;
/// History takes no further record at this size, so a range near the target is seldom cut short.
pub const FULL_RESPONSE_BYTES: usize = 3 * TARGET_RESPONSE_BYTES;

#[derive(Serialize, Deserialize)]
pub struct Envelope<T> {
    id: u64,
    body: T,
}

/// Heights count key generation blocks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Status,
    /// The entries of a proposal that the sender lacks.
    Entries(EntrySelection),
    /// Reports that the sender's vote had to wait for those entries.
    RecordDelay(EntrySelection),
    /// A block and its ancestors down to `lowest_height`. Without `height`, only a recent block is
    /// found.
    Ancestors {
        digest: Digest,
        height: Option<u64>,
        lowest_height: u64,
    },
    /// Executed blocks with their commits, from `height` down to `lowest_height`.
    History {
        height: u64,
        lowest_height: u64,
    },
    /// The signatures of consecutive blocks from `height` up.
    Signatures {
        height: u64,
    },
    Snapshots,
    SnapshotChunk {
        height: u64,
        offset: u64,
    },
    /// The executed height, and the latest handover if its epoch is above `epoch`.
    Progress {
        epoch: u64,
    },
    /// For [`Config::serve_peer`](crate::Config::serve_peer).
    Application(Bytes),
}

/// A list can be shorter than requested, or empty.
#[derive(Serialize, Deserialize)]
pub enum Response {
    Status(PeerStatus),
    Entries(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_BLOCK_ENTRIES, _, _>")] Vec<Bytes>,
    ),
    Recorded,
    Records(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_RESPONSE_ITEMS, _, _>")] Vec<Record>,
    ),
    Signatures(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_RESPONSE_ITEMS, _, _>")]
        Vec<BeaconSignature>,
    ),
    Snapshots(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_RESPONSE_ITEMS, _, _>")]
        Vec<SnapshotInfo>,
    ),
    SnapshotChunk(Bytes),
    Progress {
        height: u64,
        handover: Option<Box<Handover>>,
    },
    Application(Bytes),
}
