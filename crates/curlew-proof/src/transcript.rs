//! The Fiat-Shamir transcript of a bundle, and a proof's leaf. The policy and the size class fix the length of
//! each input.
//!
//! The messages are secret-shared, so each seat hashes its own shares of them (Boneh, Boyle, Corrigan-Gibbs,
//! Gilboa and Ishai 2019).

use curlew_crypto::{
    BlockHasher, COMMITTEE_SIZE, Digest, Extension, HashDomain, Secret, THRESHOLD, hash_records,
};
use curlew_rules::MAX_SCREENING_KEY_COUNT;

use crate::answer::{ShortHash, truncate_digest};
use crate::challenge::RowChallenges;
use crate::layout::{CLAIM_COUNT, DIGIT_COUNT, ROUND_COUNT, get_slot_round_count};
use crate::step_tree::StepTree;

/// A challenge follows the quotients' values, each round of both sumchecks, and the claims.
pub(crate) const fn get_step_count(key_count: usize) -> usize {
    1 + ROUND_COUNT + get_slot_round_count(key_count) + 1
}

pub(crate) const MIN_STEP_COUNT: usize = get_step_count(1);
pub(crate) const MAX_STEP_COUNT: usize = get_step_count(MAX_SCREENING_KEY_COUNT);

/// The hash of one node of the step tree at each step.
pub(crate) type StepHashes = [ShortHash; MAX_STEP_COUNT];

pub(crate) type Claims = [Extension; CLAIM_COUNT];

/// Returns the number of messages in each step of a proof with `key_count` keys. The step of the claims follows.
pub(crate) fn list_step_lengths(key_count: usize) -> impl Iterator<Item = usize> {
    let slot_rounds = std::iter::repeat_n(DIGIT_COUNT, get_slot_round_count(key_count));
    [key_count].into_iter().chain([2; ROUND_COUNT]).chain(slot_rounds)
}

/// Returns the state that [`hash_claims`] starts from in the block with `seed`.
pub(crate) fn start_claim_hash(seed: &Digest) -> BlockHasher {
    static DOMAIN: HashDomain = HashDomain::new("proof/claims");
    DOMAIN.create_hasher().absorb(&seed.0)
}

/// Returns the *digest* of a proof.
pub(crate) fn hash_claims(
    challenges: &RowChallenges,
    commitment: &Digest,
    position: u64,
    claims: &Claims,
) -> Digest {
    let hasher = challenges.claim_hasher.absorb_parts([&commitment.0, &position.to_le_bytes()]);
    hasher.absorb(claims.map(Extension::to_bytes).as_flattened()).digest()
}

/// Inputs of step hashes that have one length, and so are hashed together.
struct PendingSteps {
    length: usize,
    inputs: Vec<u8>,
    /// The node and the step of each input.
    targets: Vec<(usize, usize)>,
}

/// A hash of the block, the bundle's positions, its step count and the step hashes of all its proofs so far.
pub(crate) struct BundleTranscript<'a> {
    hasher: BlockHasher,
    seed: Digest,
    tree: &'a StepTree,
    pending: Vec<PendingSteps>,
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
        let (seed, inner_nodes) = (challenges.seed, tree.list_inner_nodes());
        let hasher = DOMAIN.create_hasher().absorb_parts([
            &seed.0,
            &first_position.to_le_bytes(),
            &[tree.size() as u8, step_count as u8],
        ]);
        let nodes = vec![StepHashes::default(); inner_nodes.end];
        Self { hasher, seed, tree, pending: Vec::new(), nodes, step_count, next_step: 0 }
    }

    pub fn step_count(&self) -> usize {
        self.step_count
    }

    /// Sets the hash at `step` of a seat's `node`, from its `shares` of that step's messages. Without the salt
    /// `seat_key`, 3 holders could confirm a guessed message against the hash of a fourth share.
    #[inline]
    pub fn add_shares(
        &mut self,
        node: usize,
        step: usize,
        seat_key: &Secret,
        shares: &[Extension],
    ) {
        let length = (size_of::<Secret>() + size_of_val(shares)).next_multiple_of(64);
        let index = self.pending.iter().position(|it| it.length == length).unwrap_or_else(|| {
            let capacity = self.tree.list_inner_nodes().start;
            let (inputs, targets) =
                (Vec::with_capacity(capacity * length), Vec::with_capacity(capacity));
            self.pending.push(PendingSteps { length, inputs, targets });
            self.pending.len() - 1
        });
        let PendingSteps { inputs, targets, .. } = &mut self.pending[index];
        targets.push((node, step));
        let start = inputs.len();
        inputs.resize(start + length, 0);
        let (salt, input) =
            inputs[start..].split_first_chunk_mut().expect("the length includes the key");
        *salt = *seat_key.expose();
        for (bytes, share) in input.as_chunks_mut().0.iter_mut().zip(shares) {
            *bytes = share.to_bytes();
        }
    }

    /// Sets the hashes of a seat's `node` from `step` on, in which its proof has sent the claims with `digest`.
    pub fn add_claims(&mut self, node: usize, step: usize, digest: Digest) {
        self.nodes[node][step..].fill(truncate_digest(digest));
    }

    /// Returns the challenge that follows the next step, whose shares or claims every seat has added.
    pub fn draw_challenge(&mut self) -> Extension {
        self.hash_pending_steps();
        for node in self.tree.list_inner_nodes() {
            self.tree.compute_node(node, self.next_step..self.next_step + 1, &mut self.nodes);
        }
        self.append_roots()
    }

    /// Computes the `computed` nodes from the others, and returns the challenges of all steps.
    pub fn draw_challenges(&mut self, computed: &[usize]) -> Vec<Extension> {
        self.hash_pending_steps();
        for &node in computed {
            self.tree.compute_node(node, 0..self.step_count, &mut self.nodes);
        }
        (0..self.step_count).map(|_| self.append_roots()).collect()
    }

    fn hash_pending_steps(&mut self) {
        for PendingSteps { length, inputs, targets } in &mut self.pending {
            for ((node, step), hash) in
                targets.drain(..).zip(hash_records(&self.seed, inputs, *length))
            {
                self.nodes[node][step] = truncate_digest(Digest(hash));
            }
            inputs.clear();
        }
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

/// A hash of everything that all 7 seats must agree on. Each of the seats 4 to 7 derives the digest, so this is
/// what gives them the same claims. The digest covers the position.
pub(crate) struct LeafHasher(BlockHasher);

impl LeafHasher {
    pub fn new(
        prefix: LeafPrefix,
        commitment: &Digest,
        digest: &Digest,
        answer_hashes: &[ShortHash; COMMITTEE_SIZE],
    ) -> Self {
        Self(prefix.0.absorb_parts([&commitment.0, &digest.0]).absorb(answer_hashes.as_flattened()))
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
