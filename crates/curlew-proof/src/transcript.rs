//! The Fiat-Shamir transcript of one proof, and its leaf. The policy and the size class fix the
//! length of each input.

use arrayvec::ArrayVec;
use curlew_crypto::{BlockHasher, COMMITTEE_SIZE, Digest, Extension, HashDomain, THRESHOLD};
use curlew_rules::MAX_SCREENING_KEY_COUNT;

use crate::answer::ShortHash;
use crate::challenge::RowChallenges;
use crate::layout::{CLAIMED_DIGIT_COUNT, ROUND_COUNT};
use crate::query::{ProofChallenges, Query};

const MAX_QUERY_BYTES: usize =
    Query::get_element_count(MAX_SCREENING_KEY_COUNT) * size_of::<Extension>();

/// Holds the largest query with two digests, the answer hashes and the position.
type Input = ArrayVec<u8, { MAX_QUERY_BYTES + 256 }>;

fn append(input: &mut Input, bytes: &[u8]) {
    input.try_extend_from_slice(bytes).expect("the capacity is that of the largest class");
}

fn append_elements(input: &mut Input, elements: &[Extension]) {
    elements.iter().for_each(|element| append(input, &element.to_bytes()));
}

/// A hash of the block, the commitment, the position and the messages so far.
pub(crate) struct Transcript(BlockHasher);

impl Transcript {
    /// Returns the state that all transcripts of the block with `seed` start from.
    pub fn start_block(seed: &Digest) -> BlockHasher {
        static DOMAIN: HashDomain = HashDomain::new("proof/transcript");
        DOMAIN.create_hasher().absorb(&seed.0)
    }

    pub fn new(challenges: &RowChallenges, commitment: &Digest, position: u64) -> Self {
        Self(challenges.hasher.absorb_parts([&commitment.0, &position.to_le_bytes()]))
    }

    /// Appends `messages` and returns the challenge that follows them.
    #[inline]
    pub fn send(&mut self, messages: &[Extension]) -> Extension {
        Extension::from_digest(&self.append(messages))
    }

    /// Appends all masked `messages` and returns their challenges.
    pub fn replay(&mut self, messages: &[Extension]) -> ProofChallenges {
        let (messages, line) = messages.split_at(messages.len() - CLAIMED_DIGIT_COUNT);
        let (quotient_values, rounds) = messages.split_at(messages.len() - 2 * ROUND_COUNT);
        ProofChallenges {
            lookup_scale: self.send(quotient_values),
            point: std::array::from_fn(|round| self.send(&rounds[2 * round..][..2])),
            mask_weight: self.send(line),
        }
    }

    /// Appends `elements` and returns the digest of the transcript.
    #[inline]
    pub fn append(&mut self, elements: &[Extension]) -> Digest {
        for elements in elements.chunks(4) {
            let mut block = [[0; size_of::<Extension>()]; 4];
            block.iter_mut().zip(elements).for_each(|(bytes, element)| *bytes = element.to_bytes());
            self.0 = self.0.absorb(block.as_flattened());
        }
        self.0.digest()
    }
}

/// A hash of everything that all 7 seats must agree on. Seats 1 to 3 do not check the query, so
/// this is what makes them use the one that the other seats have checked.
pub(crate) struct LeafHasher(BlockHasher);

impl LeafHasher {
    pub fn new(
        commitment: &Digest,
        position: u64,
        query: &Query,
        answer_hashes: &[ShortHash; COMMITTEE_SIZE],
    ) -> Self {
        static DOMAIN: HashDomain = HashDomain::new("proof/leaf");
        let mut input = Input::new();
        append(&mut input, &commitment.0);
        append(&mut input, &query.digest.0);
        append_elements(&mut input, &query.to_elements());
        append(&mut input, answer_hashes.as_flattened());
        append(&mut input, &position.to_le_bytes());
        Self(DOMAIN.create_hasher().absorb(&input))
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
