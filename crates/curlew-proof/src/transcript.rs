//! The Fiat-Shamir transcripts of a bundle and of each of its proofs, and a proof's leaf. The policy
//! and the size class fix the length of each input.

use std::ops::Range;

use arrayvec::ArrayVec;
use curlew_crypto::{BlockHasher, COMMITTEE_SIZE, Digest, Extension, HashDomain, THRESHOLD};
use curlew_rules::MAX_SCREENING_KEY_COUNT;

use crate::answer::{ShortHash, truncate_digest};
use crate::challenge::RowChallenges;
use crate::layout::{CLAIMED_DIGIT_COUNT, ROUND_COUNT, get_claim_count};
use crate::query::{ProofChallenges, ProofSummary};

/// A challenge follows the quotients' values, each round, the final product and the claims.
pub(crate) const STEP_COUNT: usize = ROUND_COUNT + 3;

/// The hash of one proof after each step.
pub(crate) type StepHashes = [ShortHash; STEP_COUNT];

/// A hash of the block, the commitment, the position and the messages so far.
pub(crate) struct Transcript {
    hasher: BlockHasher,
    step_hashes: ArrayVec<ShortHash, STEP_COUNT>,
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
        let mut lengths = [2; STEP_COUNT];
        let [first, .., product, claims] = &mut lengths;
        (*first, *product, *claims) =
            (key_count - 1, CLAIMED_DIGIT_COUNT, get_claim_count(key_count));
        for length in lengths {
            self.append_step(messages.split_off(..length).expect("a whole proof"));
        }
    }

    pub fn get_step_hashes(&self) -> StepHashes {
        *self.step_hashes.as_array().expect("the proof is complete")
    }

    #[inline]
    pub fn digest(&self) -> Digest {
        self.hasher.digest()
    }
}

/// A hash of the block, the bundle's positions and the step hashes of all its proofs so far.
pub(crate) struct BundleTranscript(BlockHasher);

impl BundleTranscript {
    pub fn new(challenges: &RowChallenges, positions: &Range<u64>) -> Self {
        static DOMAIN: HashDomain = HashDomain::new("proof/bundle");
        Self(DOMAIN.create_hasher().absorb_parts([
            &challenges.hasher.digest().0,
            &positions.start.to_le_bytes(),
            &positions.end.to_le_bytes(),
        ]))
    }

    /// Appends each proof's hash of one step, and returns the challenge that follows that step.
    pub fn draw_challenge(&mut self, hashes: impl Iterator<Item = ShortHash>) -> Extension {
        self.0 = self.0.absorb(Vec::from_iter(hashes).as_flattened());
        Extension::from_digest(&self.0.digest())
    }

    /// Appends all steps of the `proofs`, and returns their challenges.
    pub fn draw_challenges(&mut self, proofs: &[StepHashes]) -> ProofChallenges {
        let [lookup_scale, point @ .., mask_weight, check_weight]: [_; STEP_COUNT] =
            std::array::from_fn(|step| self.draw_challenge(proofs.iter().map(|it| it[step])));
        ProofChallenges { lookup_scale, point, mask_weight, check_weight }
    }

    /// Returns the start of the leaves of the bundle's proofs.
    pub fn finish(self) -> LeafPrefix {
        static DOMAIN: HashDomain = HashDomain::new("proof/bundle-leaf");
        LeafPrefix(DOMAIN.create_hasher().absorb(&self.0.digest().0))
    }
}

/// A hash of a whole [`BundleTranscript`].
#[derive(Clone, Copy)]
pub(crate) struct LeafPrefix(BlockHasher);

/// A hash of everything that all 7 seats must agree on. Seats 1 to 3 do not check the summary, so
/// this is what makes them use the one that the other seats have derived.
pub(crate) struct LeafHasher(BlockHasher);

impl LeafHasher {
    pub fn new(
        prefix: LeafPrefix,
        commitment: &Digest,
        position: u64,
        summary: &ProofSummary,
        answer_hashes: &[ShortHash; COMMITTEE_SIZE],
    ) -> Self {
        let mut input =
            ArrayVec::<u8, { MAX_SCREENING_KEY_COUNT * size_of::<Extension>() + 256 }>::new();
        let mut append = |bytes: &[u8]| {
            input.try_extend_from_slice(bytes).expect("the capacity is that of the largest class");
        };
        append(&commitment.0);
        append(&summary.digest.0);
        summary.multipliers.iter().for_each(|element| append(&element.to_bytes()));
        append(answer_hashes.as_flattened());
        append(&position.to_le_bytes());
        Self(prefix.0.absorb(&input))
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
