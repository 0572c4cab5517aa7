//! Consecutive settled batches and their commitments, in columns that compress well.

use std::ops::Range;

use curlew_crypto::Digest;
use curlew_crypto::merkle::MerkleTree;
use curlew_messages::codec::Stored;
use curlew_messages::entry::hash_leaf;
use curlew_messages::segment::{BatchResult, OrderingBlock, SettledBatch};
use curlew_rules::{MemberId, PublicTerms};
use itertools::izip;
use serde::{Deserialize, Serialize};

/// The batches of a chunk start in one aligned range of so many positions.
const CHUNK_LENGTH: u64 = 4096;

/// A batch's result, or `None` for [`BatchResult::create_passed`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CompactResult(Option<Box<BatchResult>>);

impl CompactResult {
    pub(crate) fn new(result: &BatchResult, size: u16) -> Self {
        Self((*result != BatchResult::create_passed(size)).then(|| Box::new(result.clone())))
    }

    pub(crate) fn into_result(self, size: u16) -> BatchResult {
        self.0.map_or_else(|| BatchResult::create_passed(size), |result| *result)
    }
}

/// Settled batches without a gap between their positions.
#[derive(Serialize, Deserialize)]
pub struct BatchChunk {
    /// The index of the segment whose blocks settled the batches.
    pub segment: u64,
    first_position: u64,
    /// Each ordering block, with its number of batches.
    blocks: Vec<(usize, OrderingBlock)>,
    members: Vec<MemberId>,
    sizes: Vec<u16>,
    lanes: Vec<u64>,
    results: Vec<CompactResult>,
}

impl Stored<'_> for BatchChunk {
    const FORMAT_VERSION: u8 = 1;
}

impl BatchChunk {
    /// Splits `batches`, whose positions ascend, into the batches of each chunk.
    pub fn split_batches(batches: &[SettledBatch]) -> impl Iterator<Item = &[SettledBatch]> {
        batches.chunk_by(|left, right| {
            left.positions().end == right.first_position
                && left.first_position / CHUNK_LENGTH == right.first_position / CHUNK_LENGTH
        })
    }

    /// Encodes one item of [`Self::split_batches`].
    pub fn new(segment: u64, batches: &[SettledBatch]) -> Self {
        let by_block = batches.chunk_by(|left, right| left.block.height == right.block.height);
        Self {
            segment,
            first_position: batches[0].first_position,
            blocks: by_block.map(|batches| (batches.len(), batches[0].block.clone())).collect(),
            members: batches.iter().map(|batch| batch.member).collect(),
            sizes: batches.iter().map(|batch| batch.size).collect(),
            lanes: batches.iter().map(|batch| batch.lane).collect(),
            results: batches.iter().map(|it| CompactResult::new(&it.result, it.size)).collect(),
        }
    }

    /// The positions of the batches.
    pub fn positions(&self) -> Range<u64> {
        let length: u64 = self.sizes.iter().copied().map(u64::from).sum();
        self.first_position..self.first_position + length
    }

    /// Decodes the batches.
    pub fn into_batches(self) -> impl Iterator<Item = SettledBatch> {
        let mut next_position = self.first_position;
        let blocks = self.blocks.into_iter().flat_map(|(count, it)| std::iter::repeat_n(it, count));
        let columns = izip!(blocks, self.members, self.sizes, self.lanes, self.results);
        columns.map(move |(block, member, size, lane, result)| {
            let (first_position, result) = (next_position, result.into_result(size));
            next_position += u64::from(size);
            SettledBatch { first_position, size, member, block, lane, result }
        })
    }
}

/// The terms and the commitment of each position of a [`BatchChunk`].
#[derive(Serialize, Deserialize)]
pub struct Commitments {
    first_position: u64,
    terms: Vec<PublicTerms>,
    commitments: Vec<Digest>,
}

impl Stored<'_> for Commitments {
    const FORMAT_VERSION: u8 = 1;
}

impl Commitments {
    /// Collects the `rows` of the positions from `first_position` on.
    pub fn new(first_position: u64, rows: impl Iterator<Item = (PublicTerms, Digest)>) -> Self {
        let (terms, commitments) = rows.unzip();
        Self { first_position, terms, commitments }
    }

    /// Returns the terms and the commitment of `position`, which is in the chunk.
    pub fn get_row(&self, position: u64) -> (PublicTerms, Digest) {
        let index = (position - self.first_position) as usize;
        (self.terms[index], self.commitments[index])
    }

    /// Returns the leaf of `position`, which is in the chunk, under its batch's commitment root.
    pub fn compute_leaf(&self, position: u64) -> Digest {
        let (terms, commitment) = self.get_row(position);
        hash_leaf(terms, commitment)
    }

    /// Builds the tree under the commitment root of `batch`, which is in the chunk.
    pub fn build_tree(&self, batch: &SettledBatch) -> MerkleTree {
        MerkleTree::new(batch.positions().map(|position| self.compute_leaf(position)).collect())
    }
}
