//! Segments: what the ledger keeps of its blocks once they are pruned.
//!
//! A segment is a deterministic function of the previous segment and of consecutive blocks. Each
//! ledger node builds it apart from execution, stores it and reports its header. The ledger certifies
//! the header that a quorum has reported, and the latest certified header authenticates all history.

mod batch;
mod endorsement;

use curlew_crypto::Digest;
use serde::{Deserialize, Serialize};

pub use self::batch::{BatchResult, OrderingBlock, SettledBatch, hash_accumulator_leaf};
pub use self::endorsement::{EndorsedVerdict, Endorsement, EndorsementRequest};
use crate::{FirmId, codec};

/// How many segments a ledger node builds and reports ahead of the certified ones.
pub const MAX_UNCERTIFIED_COUNT: u64 = 16;
/// The most blocks that one segment covers. A reader applies about so many after the latest segment.
pub const MAX_SEGMENT_BLOCK_COUNT: u64 = 1024;

/// The location and the digest of an immutable byte string in a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BlobId {
    /// The index of the segment.
    pub segment: u64,
    /// The index of the blob in the segment.
    pub index: u32,
    /// The digest of the uncompressed content.
    pub digest: Digest,
}

/// The start of the history that still needs blocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Floor {
    /// The first block that is kept.
    pub height: u64,
    /// Every batch below this position is settled, and is in a segment.
    pub position: u64,
}

/// The digests of one segment, and of all history up to its last block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SegmentHeader {
    /// Counts from 0.
    pub index: u64,
    /// The digest of the previous segment's header.
    pub previous: Option<Digest>,
    /// The last block that the segment covers.
    pub last_height: u64,
    /// The first position after that block.
    pub next_position: u64,
    /// The highest floor that this segment permits. It precedes unsettled batches and running re-audits.
    pub max_floor: Floor,
    /// The digest of the digests of the segment's blobs.
    pub content_digest: Digest,
    /// The root of the search tree over the blobs of this segment and of all earlier ones.
    pub tree_root: BlobId,
    /// The Merkle root over [`hash_accumulator_leaf`] of this segment and of all earlier ones.
    pub accumulator_root: Digest,
}

impl SegmentHeader {
    /// Returns the digest that the next header names.
    pub fn compute_digest(&self) -> Digest {
        codec::hash("segment/header", self)
    }
}

/// States that a ledger node has built a segment and stored it durably.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentReport {
    /// The firm of the ledger node.
    pub firm: FirmId,
    /// The segment.
    pub header: SegmentHeader,
}

/// A segment that a quorum of ledger nodes has stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertifiedSegment {
    /// The segment.
    pub header: SegmentHeader,
    /// The floor in force. Ledger nodes serve no block below it.
    pub floor: Floor,
}

/// A change of the ledger's segments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum SegmentEvent {
    /// This block is the last of its segment, because the block retention is shorter than a segment.
    Ended,
    /// The next segment is certified.
    Certified(Box<CertifiedSegment>),
}
