//! The Fiat-Shamir transcripts of a bundle and of each of its proofs, and a proof's leaf. The policy
//! and the size class fix the length of each input.

use arrayvec::ArrayVec;
use curlew_crypto::{BlockHasher, COMMITTEE_SIZE, Digest, Extension, HashDomain, THRESHOLD};
use curlew_rules::MAX_SCREENING_KEY_COUNT;

use crate::answer::{ShortHash, truncate_digest};
use crate::challenge::RowChallenges;
use crate::layout::{CLAIM_COUNT, DIGIT_COUNT, ROUND_COUNT, get_slot_round_count};
use crate::query::ProofSummary;
use crate::step_tree::StepTree;

/// A challenge follows the quotients' values, each round of both sumchecks, and the claims.
pub(crate) const fn get_step_count(key_count: usize) -> usize {
    1 + ROUND_COUNT + get_slot_round_count(key_count) + 1
}

pub(crate) const MIN_STEP_COUNT: usize = get_step_count(1);
pub(crate) const MAX_STEP_COUNT: usize = get_step_count(MAX_SCREENING_KEY_COUNT);

/// The hash of one proof after each step. A proof with fewer steps than its bundle repeats its last hash.
pub(crate) type StepHashes = [ShortHash; MAX_STEP_COUNT];

/// A hash of the block, the commitment, the position and the messages so far.
pub(crate) struct Transcript {
    hasher: BlockHasher,
    step_hashes: ArrayVec<ShortHash, MAX_STEP_COUNT>,
}

impl Transcript {
    /// Returns the state that all transcripts of the block with `seed` start from.
    pub fn start_block(seed: &Digest) -> BlockHasher {
        static DOMAIN: HashDomain = HashDomain::new("proof/transcript");
        DOMAIN.create_hasher().absorb(&seed.0)
    }

    pub fn new(challenges: &RowChallenges, commitment: &Digest, position: u64) -> Self {
        let hasher = challenges.hasher.absorb_parts([&commitment.0, &position.to_le_bytes()]);
        Self { hasher, step_hashes: ArrayVec::new() }
    }

    /// Appends the `elements` of one step and returns its hash.
    #[inline]
    pub fn append_step(&mut self, elements: &[Extension]) -> ShortHash {
        for elements in elements.chunks(4) {
            let mut block = [[0; size_of::<Extension>()]; 4];
            block.iter_mut().zip(elements).for_each(|(bytes, element)| *bytes = element.to_bytes());
            self.hasher = self.hasher.absorb(block.as_flattened());
        }
        let hash = truncate_digest(self.digest());
        self.step_hashes.push(hash);
        hash
    }

    /// Appends all masked `messages` of a proof with `key_count` keys, which end with the claims.
    pub fn append_steps(&mut self, key_count: usize, mut messages: &[Extension]) {
        let slot_rounds = std::iter::repeat_n(DIGIT_COUNT, get_slot_round_count(key_count));
        let rounds = [2; ROUND_COUNT].into_iter().chain(slot_rounds);
        for length in [key_count].into_iter().chain(rounds).chain([CLAIM_COUNT]) {
            self.append_step(messages.split_off(..length).expect("a whole proof"));
        }
    }

    pub fn get_step_hashes(&self) -> StepHashes {
        let last = truncate_digest(self.digest());
        std::array::from_fn(|step| self.step_hashes.get(step).copied().unwrap_or(last))
    }

    #[inline]
    pub fn digest(&self) -> Digest {
        self.hasher.digest()
    }
}

/// A hash of the block, the bundle's positions, its step count and the step hashes of all its proofs so far.
pub(crate) struct BundleTranscript<'a> {
    hasher: BlockHasher,
    tree: &'a StepTree,
    /// The hashes of each node of `tree`. A verifier has only some of them.
    pub nodes: Vec<StepHashes>,
    step_count: usize,
    next_step: usize,
}

impl<'a> BundleTranscript<'a> {
    pub fn new(
        challenges: &RowChallenges,
        tree: &'a StepTree,
        first_position: u64,
        step_count: usize,
    ) -> Self {
        static DOMAIN: HashDomain = HashDomain::new("proof/bundle");
        let inner_nodes = tree.list_inner_nodes();
        let hasher = DOMAIN.create_hasher().absorb_parts([
            &challenges.hasher.digest().0,
            &first_position.to_le_bytes(),
            &[inner_nodes.start as u8, step_count as u8],
        ]);
        let nodes = vec![StepHashes::default(); inner_nodes.end];
        Self { hasher, tree, nodes, step_count, next_step: 0 }
    }

    pub fn step_count(&self) -> usize {
        self.step_count
    }

    /// Appends each proof's hash of one step, and returns the challenge that follows that step.
    pub fn draw_challenge(&mut self, hashes: impl Iterator<Item = ShortHash>) -> Extension {
        let step = self.next_step;
        hashes.zip(&mut self.nodes).for_each(|(hash, node)| node[step] = hash);
        for node in self.tree.list_inner_nodes() {
            self.tree.compute_node(node, step..step + 1, &mut self.nodes);
        }
        self.append_roots()
    }

    /// Computes the `computed` nodes from the others, and returns the challenges of all steps.
    pub fn draw_challenges(&mut self, computed: &[usize]) -> Vec<Extension> {
        for &node in computed {
            self.tree.compute_node(node, 0..self.step_count, &mut self.nodes);
        }
        (0..self.step_count).map(|_| self.append_roots()).collect()
    }

    fn append_roots(&mut self) -> Extension {
        for roots in self.nodes[self.tree.list_roots()].chunks(4) {
            let mut block = [ShortHash::default(); 4];
            block.iter_mut().zip(roots).for_each(|(hash, root)| *hash = root[self.next_step]);
            self.hasher = self.hasher.absorb(block.as_flattened());
        }
        self.next_step += 1;
        Extension::from_digest(&self.hasher.digest())
    }

    /// Returns the start of the leaves of the bundle's proofs.
    pub fn get_leaf_prefix(&self) -> LeafPrefix {
        static DOMAIN: HashDomain = HashDomain::new("proof/bundle-leaf");
        LeafPrefix(DOMAIN.create_hasher().absorb(&self.hasher.digest().0))
    }
}

/// A hash of a whole [`BundleTranscript`].
#[derive(Clone, Copy)]
pub(crate) struct LeafPrefix(BlockHasher);

/// A hash of everything that all 7 seats must agree on. Seats 1 to 3 do not check the summary, so
/// this is what makes them use the one that the other seats have derived. The summary's digest covers the position.
pub(crate) struct LeafHasher(BlockHasher);

impl LeafHasher {
    pub fn new(
        prefix: LeafPrefix,
        commitment: &Digest,
        summary: &ProofSummary,
        answer_hashes: &[ShortHash; COMMITTEE_SIZE],
    ) -> Self {
        let hashes = answer_hashes.as_flattened().split_at(3 * size_of::<ShortHash>());
        let hasher = (prefix.0.absorb_parts([&commitment.0, &summary.digest.0]))
            .absorb_parts([&summary.multiplier.to_bytes(), hashes.0])
            .absorb(hashes.1);
        Self(hasher)
    }

    /// Returns mu, the weight of an answer in the check cubic.
    pub fn get_answer_weight(&self) -> Extension {
        Extension::from_digest(&self.0.digest())
    }

    /// Returns the proof leaf.
    pub fn finish(self, check_cubic: &[Extension; THRESHOLD]) -> Digest {
        self.0.absorb(check_cubic.map(Extension::to_bytes).as_flattened()).digest()
    }
}
