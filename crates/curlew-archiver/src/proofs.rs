//! Builds the proofs of batches and of verdicts from segments.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use curlew_beacon::BeaconKeyCertificate;
use curlew_crypto::Digest;
use curlew_crypto::merkle::MerkleTree;
use curlew_messages::block::CertifiedEvent;
use curlew_messages::certificate::{BatchProof, SegmentProof};
use curlew_messages::roster::RosterChanges;
use curlew_messages::segment::{CertifiedSegment, EndorsementRequest, SettledBatch};
use curlew_messages::{AuditorId, Network};
use curlew_segments::{Commitments, History, Key};
use itertools::Itertools;
use parking_lot::Mutex;

use crate::SegmentStore;
use crate::accumulator::{Accumulator, read_chunks, read_subtrees};
use crate::votes::{EndorsementTrees, SegmentVotes};

/// A gateway asks for hundreds of proofs from one segment, in turns with the other gateways of this node.
const MAX_CACHED_SEGMENT_COUNT: usize = 4;

/// The batches of one segment under their Merkle tree.
struct LoadedSegment {
    index: u64,
    batches: Vec<SettledBatch>,
    /// By the last position of each chunk.
    commitments: BTreeMap<u64, Commitments>,
    commitment_roots: Vec<Digest>,
    tree: MerkleTree,
    /// The signatures and their grouping by signer, once a certificate has needed them.
    votes: Option<(SegmentVotes, BTreeMap<AuditorId, EndorsementRequest>)>,
    endorsement_trees: EndorsementTrees,
}

/// The segments of the latest proofs, the most recently used last. Its lock limits the work on proofs to one thread.
#[derive(Default)]
pub(crate) struct ProofCache(Mutex<Vec<LoadedSegment>>);

impl LoadedSegment {
    fn load(history: &History, index: u64) -> io::Result<Self> {
        let (chunks, mut commitment_roots) = (read_chunks(history, index)?, Vec::new());
        let mut chunk_commitments = BTreeMap::new();
        for batches in &chunks {
            let last_position = batches[batches.len() - 1].positions().end - 1;
            let commitments: Commitments =
                history.require_value(Key::Commitments(last_position))?;
            commitment_roots.extend(batches.iter().map(|it| commitments.build_tree(it).root()));
            chunk_commitments.insert(last_position, commitments);
        }
        let batches = chunks.concat();
        let leaves = batches.iter().zip(&commitment_roots).map(|(it, &root)| it.compute_leaf(root));
        Ok(Self {
            index,
            tree: MerkleTree::new(leaves.collect()),
            batches,
            commitments: chunk_commitments,
            commitment_roots,
            votes: None,
            endorsement_trees: EndorsementTrees::new(),
        })
    }

    fn find_batch_index(&self, position: u64) -> Option<usize> {
        let index = self.batches.partition_point(|batch| batch.positions().end <= position);
        self.batches.get(index)?.positions().contains(&position).then_some(index)
    }
}

impl SegmentStore {
    /// Returns the proofs under `certification` of the batches of `positions` that are in segments. It
    /// ends with the first batch of a second segment, which bounds its work.
    pub fn prove_batches(
        self: &Arc<Self>,
        certification: &CertifiedEvent,
        positions: &[u64],
    ) -> Vec<BatchProof> {
        let (mut cache, mut first_index) = (self.proofs.0.lock(), None);
        (positions.iter().filter_map(|&it| self.build_batch_proof(&mut cache, certification, it)))
            .take_while_inclusive(|it| {
                *first_index.get_or_insert(it.segment_index) == it.segment_index
            })
            .collect()
    }

    /// Returns the proof of the verdicts of `position` under `certification`, if a segment has them.
    pub fn prove_verdict(
        self: &Arc<Self>,
        certification: &CertifiedEvent,
        position: u64,
        network: &Network,
        beacon_key: BeaconKeyCertificate,
    ) -> Option<SegmentProof> {
        let mut cache = self.proofs.0.lock();
        let settlement = self.build_batch_proof(&mut cache, certification, position)?;
        let (segment, verdict) = (cache.last_mut()?, settlement.batch.get_verdict(position)?);
        if segment.votes.is_none() {
            let file = self.check_file(segment.index, None).ok()??;
            let votes = SegmentVotes::decompress(&file.votes).ok()?;
            let requests = votes.group_by_signer(&segment.batches, network).ok()?;
            segment.votes = Some((votes, requests));
        }
        let (votes, requests) = segment.votes.as_ref()?;
        let (_, commitments) = segment.commitments.range(position..).next()?;
        let (terms, commitment) = commitments.get_row(position);
        let index = (position - settlement.batch.first_position) as usize;
        let roster_version = certification.header.roster.version as usize;
        Some(SegmentProof {
            beacon_key,
            roster_changes: RosterChanges(network.roster_changes().get(..roster_version)?.to_vec()),
            terms,
            commitment,
            siblings: commitments.build_tree(&settlement.batch).prove([index]),
            signatures: votes.list_signatures(requests, &mut segment.endorsement_trees, verdict),
            settlement,
        })
    }

    fn open_history(self: &Arc<Self>, certification: &CertifiedEvent) -> Option<History> {
        let header = CertifiedSegment::from_event(&certification.event)?.header;
        Some(History { header, source: self.clone() })
    }

    fn build_batch_proof(
        self: &Arc<Self>,
        cache: &mut Vec<LoadedSegment>,
        certification: &CertifiedEvent,
        position: u64,
    ) -> Option<BatchProof> {
        let history = self.open_history(certification)?;
        let has_position = |it: &LoadedSegment| {
            it.index <= history.header.index && it.find_batch_index(position).is_some()
        };
        let segment = match cache.iter().position(has_position) {
            Some(cache_index) => cache.remove(cache_index),
            None => {
                LoadedSegment::load(&history, history.find_chunk(position).ok()??.segment).ok()?
            }
        };
        if cache.len() == MAX_CACHED_SEGMENT_COUNT {
            cache.remove(0);
        }
        cache.push(segment);
        let segment @ LoadedSegment { batches, commitment_roots, tree, .. } = cache.last()?;
        let (index, batch_index) = (segment.index, segment.find_batch_index(position)?);
        let read_subtrees = |index| read_subtrees(&history, index);
        let accumulator = Accumulator { leaf_count: history.header.index + 1, read_subtrees };
        Some(BatchProof {
            batch: batches[batch_index].clone(),
            commitment_root: commitment_roots[batch_index],
            batch_index,
            batch_count: batches.len(),
            batch_siblings: tree.prove([batch_index]),
            segment_index: index as usize,
            segment_siblings: accumulator.prove_leaf(index).ok()?,
            certification: certification.clone(),
        })
    }
}
