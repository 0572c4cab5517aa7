//! The keys that let holders exchange their answers while the witnesses decide the acceptance.
//!
//! A holder sends its answers with its acknowledgements, encrypted under one key for each lane, and
//! gives each witness a Shamir share of the key. A witness releases its share when it has receipted
//! every transaction of those batches. The threshold is the quorum of receipts, so nobody reads an
//! answer before the acceptance is certain. See journal/encrypted-answers.md.

use curlew_crypto::bounded::deserialize_bounded;
use curlew_crypto::{Digest, Element, Extension, Hasher, Secret, expand_key};
use serde::{Deserialize, Serialize};

use crate::codec;
use crate::genesis::AuditorId;
use crate::message::{Answer, MAX_REQUESTED_BATCH_COUNT};
use crate::witness::get_witness_quorum;

/// One witness's share of an [`AnswerKey`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeyShare(pub [u8; 16]);

/// What a holder entrusts to one witness.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyDeposit {
    /// The batches whose answers the key encrypts, in ascending order.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_REQUESTED_BATCH_COUNT, _, _>")]
    pub batches: Vec<u64>,
    /// The [digest](hash_proof_roots) of the roots that the witness must have receipted for them.
    pub roots_digest: Digest,
    /// The share.
    pub share: KeyShare,
}

/// Hashes the proof roots of a deposit's batches.
pub fn hash_proof_roots(proof_roots: &[Digest]) -> Digest {
    codec::hash("answer/roots", proof_roots)
}

/// A share that a witness releases.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyRelease {
    /// The owner of the key.
    pub holder: AuditorId,
    /// The first batch of the deposit, which identifies the key.
    pub first_batch: u64,
    /// Its last batch.
    pub last_batch: u64,
    /// The share.
    pub share: KeyShare,
}

/// The key of one holder's answers to some batches.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct AnswerKey(Extension);

impl AnswerKey {
    /// Derives a key from `seed`, with the shares of `witness_count` witnesses by index.
    pub fn derive_with_shares(seed: &Secret, witness_count: usize) -> (Self, Vec<KeyShare>) {
        let mut coefficients = vec![Extension::ZERO; get_witness_quorum(witness_count)];
        expand_key(seed, Extension::as_words_mut(&mut coefficients));
        let evaluate = |point: Element| {
            coefficients.iter().rev().fold(Extension::ZERO, |sum, &term| sum * point + term)
        };
        let shares =
            (0..witness_count).map(|index| KeyShare(evaluate(get_point(index)).to_bytes()));
        (Self(evaluate(Element::ZERO)), shares.collect())
    }

    /// Interpolates `shares`, each paired with the distinct index of its witness. The key is right
    /// only if they are a quorum and none is false.
    pub fn combine_shares(shares: &[(usize, KeyShare)]) -> Option<Self> {
        let points = Vec::from_iter(shares.iter().map(|&(index, _)| get_point(index)));
        // The weight of x is the product of all points, over x times its distances to the others.
        let compute_divisor = |&point: &Element| -> Element {
            points.iter().map(|&other| if other == point { point } else { other - point }).product()
        };
        let mut weights: Vec<_> = points.iter().map(compute_divisor).collect();
        Element::invert_all(&mut weights);
        let product: Element = points.iter().copied().product();
        let terms = (shares.iter().zip(weights))
            .map(|((_, share), weight)| Some(Extension::from_bytes(share.0)? * weight));
        Some(Self(terms.sum::<Option<Extension>>()? * product))
    }

    /// Encrypts or decrypts `answer`. The proof authenticates the plaintext.
    pub fn apply_keystream(self, mut answer: Answer) -> Answer {
        let hasher = Hasher::new("answer/keystream").chain(self.0.to_bytes());
        let keystream = hasher.chain(answer.position.to_le_bytes()).finish();
        answer.bytes = std::array::from_fn(|index| answer.bytes[index] ^ keystream.0[index]);
        answer
    }
}

fn get_point(witness_index: usize) -> Element {
    Element::new(witness_index as u64 + 1)
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn any_nine_of_twelve_shares_give_the_key_and_no_eight_do() {
        let (key, shares) = AnswerKey::derive_with_shares(&Secret::from([7; 32]), 12);
        for indices in (0..12).combinations(8).chain((0..12).combinations(9)) {
            let selected: Vec<_> =
                indices.into_iter().map(|index| (index, shares[index])).collect();
            assert_eq!(AnswerKey::combine_shares(&selected) == Some(key), selected.len() == 9);
        }
    }
}
