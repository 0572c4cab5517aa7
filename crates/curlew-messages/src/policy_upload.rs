//! Locates the upload of a past policy among the entries of archived blocks.
//!
//! A policy comes into force only after one firm's chunks have added up to its digest. Those are
//! consecutive among that firm's chunks for the policy, but a Byzantine firm may have sent others
//! before and after them. The search goes back from the block that put the policy in force, and
//! proposes every run of chunks that the ledger could have taken for a complete upload.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::entry::{Entry, EntryBody, PolicyChunk, PolicyProposal};
use crate::ids::PolicyId;
use crate::{FirmId, Network, codec};

/// Where the ledger holds a chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkLocation {
    /// The block.
    pub height: u64,
    /// The index among its entries.
    pub entry_index: usize,
}

/// One firm's chunks, from the oldest that the search has seen up to some last one.
struct Run {
    /// What the last chunk states.
    chunk_count: u16,
    /// By chunk index. As on the ledger, a later chunk replaces an earlier one.
    locations: BTreeMap<u16, ChunkLocation>,
}

/// The search for one policy. Its memory does not depend on the number of blocks or entries.
pub struct UploadSearch {
    policy: PolicyId,
    /// In ledger order of their last chunks.
    runs: BTreeMap<FirmId, Vec<Run>>,
}

impl UploadSearch {
    /// Starts a search at the first block whose header names `policy`.
    pub fn new(policy: PolicyId) -> Self {
        Self { policy, runs: BTreeMap::new() }
    }

    /// Whether `entry` claims to be a chunk of the policy. A block without any may be skipped.
    pub fn is_relevant(&self, entry: &[u8]) -> bool {
        decode_chunk(entry).is_some_and(|(policy, _)| policy == self.policy)
    }

    /// Takes the next older block, and returns further candidates for the policy's chunks. The
    /// caller checks their digest. `network` has the roster of the block before `height`.
    pub fn prepend_block(
        &mut self,
        network: &Network,
        height: u64,
        entries: &[Bytes],
    ) -> Vec<Vec<ChunkLocation>> {
        let mut candidates = Vec::new();
        let bodies = Entry::authenticate_all(network, entries);
        for (entry_index, body) in bodies.into_iter().enumerate().rev() {
            if let Some(EntryBody::PolicyProposal(proposal)) = body
                && proposal.policy == self.policy
                && let Some(chunk) = proposal.chunk.filter(PolicyChunk::is_within_limits)
            {
                let runs = self.runs.entry(proposal.firm).or_default();
                runs.insert(0, Run { chunk_count: chunk.chunk_count, locations: BTreeMap::new() });
                for run in runs.iter_mut().filter(|it| !it.locations.contains_key(&chunk.index)) {
                    run.locations.insert(chunk.index, ChunkLocation { height, entry_index });
                    if run.locations.len() >= run.chunk_count.into() {
                        candidates.push(run.locations.values().copied().collect());
                    }
                }
                // Of two runs with the same indexes and count, the shorter always completes first.
                let mut shapes = BTreeSet::new();
                runs.retain(|run| shapes.insert((run.locations.len(), run.chunk_count)));
            }
        }
        candidates
    }
}

/// Returns the chunk in `entry` and the policy that it names. The signature is not checked.
pub fn decode_chunk(entry: &[u8]) -> Option<(PolicyId, PolicyChunk)> {
    match codec::decode::<Entry>(entry).ok()?.body {
        EntryBody::PolicyProposal(PolicyProposal { policy, chunk, .. }) => Some((policy, chunk?)),
        _ => None,
    }
}
