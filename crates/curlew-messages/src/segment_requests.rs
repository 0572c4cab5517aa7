//! The requests to a ledger node about its [segments](crate::segment), and their replies.

use bytes::Bytes;
use curlew_crypto::bounded::deserialize_bounded;
use serde::{Deserialize, Serialize};

use crate::block::CertifiedEvent;
use crate::certificate::{BatchProof, SegmentProof};
use crate::index_set::IndexSet;
use crate::segment::BlobId;
use crate::tag::Tag;

/// The most blobs in one request or reply.
pub const MAX_BLOB_COUNT: usize = 256;

/// The most subjects in one [`SubjectQuery`].
pub const MAX_SUBJECT_COUNT: usize = 1024;

/// The most heights in its reply.
pub const MAX_CHUNK_HEIGHT_COUNT: usize = 1 << 16;

/// The most batch proofs in one request or reply.
pub const MAX_BATCH_PROOF_COUNT: usize = 64;

/// The most proofs of verdicts in one reply.
pub const MAX_VERDICT_PROOF_COUNT: usize = 32;

/// A request to a ledger node about segments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SegmentRequest {
    /// Asks for the event that certified the latest segment.
    Latest,
    /// Asks for blobs.
    Blobs(#[serde(deserialize_with = "deserialize_bounded::<MAX_BLOB_COUNT, _, _>")] Vec<BlobId>),
    /// Asks for the batches that start at these positions.
    Batches(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_BATCH_PROOF_COUNT, _, _>")] Vec<u64>,
    ),
    /// Asks for the proof of the verdicts of a position.
    Proof(u64),
    /// Asks which chunks of the requesting member's log have some subjects. From member version 4 on.
    Subjects(SubjectQuery),
    /// Like [`Self::Proof`], for up to [`MAX_VERDICT_PROOF_COUNT`] offsets from a position. From member version 4 on.
    Proofs(u64, IndexSet),
}

/// Selects the chunks of one member's log that have a transaction of one of some subjects.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SubjectQuery {
    /// The last block of the segments to search.
    pub height: u64,
    /// The id tags of payments, and the subjects of statements.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_SUBJECT_COUNT, _, _>")]
    pub subjects: Vec<Tag>,
}

/// The unverified reply to the [`SegmentRequest`] of the same name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SegmentReply {
    /// `None` if the node knows no certified segment.
    Latest(Option<Box<CertifiedEvent>>),
    /// A prefix of the requested blobs, compressed.
    Blobs(#[serde(deserialize_with = "deserialize_bounded::<MAX_BLOB_COUNT, _, _>")] Vec<Bytes>),
    /// Those of the requested batches that the node's segments have.
    Batches(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_BATCH_PROOF_COUNT, _, _>")]
        Vec<BatchProof>,
    ),
    /// `None` if the node's segments have no verdict for the position.
    Proof(Option<Box<SegmentProof>>),
    /// The last heights of the segments with the selected chunks, ascending.
    Subjects(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_CHUNK_HEIGHT_COUNT, _, _>")] Vec<u64>,
    ),
    /// The node has not indexed the segments of a [`SubjectQuery`] yet.
    Unindexed,
    /// With their positions. It is empty if the node's segments lack one of the verdicts.
    Proofs(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_VERDICT_PROOF_COUNT, _, _>")]
        Vec<(u64, SegmentProof)>,
    ),
}
