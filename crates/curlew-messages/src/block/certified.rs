//! Block results and single events with the beacon signature that certifies them.

use std::sync::OnceLock;

use bytes::Bytes;
use curlew_beacon::{BeaconSignature, BeaconVerifier};
use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::{Digest, merkle};
use serde::{Deserialize, Serialize};

use super::{BlockResult, Event, Header, hash_result};
use crate::codec::Stored;
use crate::maintenance::reaudit::Recording;
use crate::segment::{CertifiedSegment, SegmentEvent};

/// The most bytes of several results that are decoded before a signature check. A decoded result can be
/// over 100 times as large.
const MAX_UNVERIFIED_BYTES: usize = 1 << 20;

/// A block result or an event that the ledger did not certify.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the ledger's signature does not cover this content at height {height}")]
pub struct UncertifiedError {
    /// The claimed height.
    pub height: u64,
}

/// A block result with its beacon signature.
#[derive(Debug)]
pub struct CertifiedBlock {
    /// The result.
    pub result: BlockResult,
    signature: BeaconSignature,
    /// A follower needs it only for a proof, or for a block that too few ledger nodes confirm.
    event_tree: OnceLock<MerkleTree>,
}

impl CertifiedBlock {
    /// Pairs `result` with `signature` without verifying it.
    pub fn new(result: BlockResult, signature: BeaconSignature) -> Self {
        Self { event_tree: OnceLock::new(), result, signature }
    }

    fn get_event_tree(&self) -> &MerkleTree {
        self.event_tree.get_or_init(|| self.result.build_event_tree())
    }

    /// Checks the signature.
    pub fn verify(&self, verifier: &BeaconVerifier) -> Result<(), UncertifiedError> {
        verify_result(
            verifier,
            &self.result.header,
            Some(self.get_event_tree().root()),
            &self.signature,
        )
    }

    /// The block's random beacon.
    pub fn beacon(&self) -> Digest {
        self.signature.to_beacon()
    }

    /// Returns the event at `event_index` with what it needs to be verified alone.
    pub fn prove_event(&self, event_index: usize) -> CertifiedEvent {
        CertifiedEvent {
            header: self.result.header.clone(),
            event: self.result.events[event_index].clone(),
            event_index,
            event_count: self.result.events.len(),
            siblings: self.get_event_tree().prove([event_index]),
            signature: self.signature,
        }
    }
}

/// The stored form of a block result with its beacon signature.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedResult {
    /// The stored form of the [`BlockResult`].
    pub result: Bytes,
    /// The signature.
    pub signature: BeaconSignature,
}

impl Stored<'_> for SignedResult {
    const FORMAT_VERSION: u8 = 1;
}

impl SignedResult {
    /// Returns the blocks if all decode and are certified. It takes one pairing for each MiB or result,
    /// whichever is larger.
    pub fn verify_all(
        mut results: &[Self],
        verifier: &BeaconVerifier,
    ) -> Option<Vec<CertifiedBlock>> {
        let mut blocks = Vec::new();
        while !results.is_empty() {
            let mut byte_count = 0;
            let fitting = results.iter().take_while(|signed| {
                byte_count += signed.result.len();
                byte_count <= MAX_UNVERIFIED_BYTES
            });
            let batch = results.split_off(..fitting.count().max(1))?;
            blocks.extend(Self::verify_batch(batch, verifier)?);
        }
        Some(blocks)
    }

    fn verify_batch(results: &[Self], verifier: &BeaconVerifier) -> Option<Vec<CertifiedBlock>> {
        let blocks: Vec<_> = results.iter().map(Self::decode).collect::<Option<_>>()?;
        let claims = blocks.iter().map(|block| {
            let header = &block.result.header;
            (header.height, hash_result(header, block.get_event_tree().root()), block.signature)
        });
        let has_first_key = blocks.iter().all(|block| block.result.header.beacon_key_index == 0);
        (has_first_key && verifier.verify_all(&Vec::from_iter(claims))).then_some(blocks)
    }

    fn decode(&self) -> Option<CertifiedBlock> {
        Some(CertifiedBlock::new(BlockResult::from_stored(&self.result).ok()?, self.signature))
    }

    /// Returns the block if it decodes and is certified.
    pub fn verify(&self, verifier: &BeaconVerifier) -> Option<CertifiedBlock> {
        self.decode().filter(|block| block.verify(verifier).is_ok())
    }

    /// Returns the longest prefix of `results` that is certified and leaves out no block with a
    /// maintenance event after `after_height`.
    pub fn verify_chain(
        results: &[Self],
        verifier: &BeaconVerifier,
        mut after_height: u64,
    ) -> Vec<CertifiedBlock> {
        let verify_next = |signed: &Self| {
            let block = signed.verify(verifier)?;
            let Header { height, previous_maintenance_height, .. } = block.result.header;
            let is_next = (previous_maintenance_height..height).contains(&after_height);
            after_height = height;
            is_next.then_some(block)
        };
        results.iter().map_while(verify_next).collect()
    }
}

/// One event of a certified block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertifiedEvent {
    /// The block's header.
    pub header: Header,
    /// The event.
    pub event: Event,
    /// The index of the event in the block.
    pub event_index: usize,
    /// The number of events in the block.
    pub event_count: usize,
    /// The Merkle proof of the event.
    pub siblings: Vec<Digest>,
    /// The block's beacon signature, which ledger nodes produce only after finalization.
    pub signature: BeaconSignature,
}

impl CertifiedEvent {
    /// Checks that the event is in a finalized block.
    pub fn verify(&self, verifier: &BeaconVerifier) -> Result<(), UncertifiedError> {
        let leaves = vec![(self.event_index, self.event.compute_leaf())];
        let event_root = merkle::compute_root(self.event_count, leaves, &self.siblings);
        verify_result(verifier, &self.header, event_root, &self.signature)
    }
}

fn verify_result(
    verifier: &BeaconVerifier,
    header: &Header,
    event_root: Option<Digest>,
    signature: &BeaconSignature,
) -> Result<(), UncertifiedError> {
    event_root
        .filter(|_| header.beacon_key_index == 0)
        .and_then(|root| verifier.verify(header.height, &hash_result(header, root), signature).ok())
        .ok_or(UncertifiedError { height: header.height })
}

impl Stored<'_> for CertifiedEvent {
    const FORMAT_VERSION: u8 = 1;
}

impl CertifiedSegment {
    /// Returns the segment that `event` certifies, if it certifies one.
    pub fn from_event(event: &Event) -> Option<&Self> {
        let Event::Segment(SegmentEvent::Certified(segment)) = event else { return None };
        Some(segment)
    }

    /// Like [`Self::from_event`], if the ledger has signed the event.
    pub fn verify(certified: &CertifiedEvent, verifier: &BeaconVerifier) -> Option<Self> {
        Self::from_event(&certified.event).filter(|_| certified.verify(verifier).is_ok()).copied()
    }
}

impl<'a> Recording<'a> {
    /// Returns the verdicts that `block` records, with the indices of their events.
    pub fn list_in_block(block: &'a CertifiedBlock) -> impl Iterator<Item = (usize, Self)> {
        let events = block.result.events.iter().enumerate();
        events.filter_map(|(index, event)| Some((index, Self::from_event(event)?)))
    }

    /// Returns the verdicts that `event` records, if it records any.
    pub fn from_event(event: &'a Event) -> Option<Self> {
        Self::from_maintenance_event(event.as_maintenance()?)
    }
}
