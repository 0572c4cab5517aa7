//! The keys that let holders exchange their answers while the witnesses decide the acceptance.
//!
//! A holder sends its answers with its acknowledgements, encrypted under one key for each batch, and
//! gives each witness a Shamir share of the key. A witness releases its share when it has receipted
//! every transaction of that batch. The threshold is the quorum of receipts, so nobody reads an
//! answer before the acceptance is certain. See journal/encrypted-answers.md.

use curlew_crypto::bounded::deserialize_bounded;
use curlew_crypto::{Digest, Element, Extension, Hasher, Secret, expand_key};
use serde::{Deserialize, Serialize};

use crate::AuditorId;
use crate::answer::Answer;
use crate::ids::MAX_FIRM_COUNT;
use crate::witness::get_witness_quorum;

/// One witness's share of an [`AnswerKey`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeyShare(pub [u8; 16]);

/// What a holder entrusts to one witness.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyDeposit {
    /// The batch whose answers the key encrypts.
    pub batch: u64,
    /// The root that the witness must have receipted for it.
    pub proof_root: Digest,
    /// The share.
    pub share: KeyShare,
}

/// The shares that a witness releases for one batch.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyRelease {
    /// The batch.
    pub batch: u64,
    /// Each share with the holder whose key it belongs to.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_FIRM_COUNT, _, _>")]
    pub shares: Vec<(AuditorId, KeyShare)>,
}

/// The key of one holder's answers to one batch.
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

    /// Encrypts or decrypts `answer`. The proof authenticates the plaintext.
    pub fn apply_keystream(self, mut answer: Answer) -> Answer {
        let hasher = Hasher::new("answer/keystream").chain(self.0.to_bytes());
        let keystream = hasher.chain(answer.position.to_le_bytes()).finish();
        answer.bytes = std::array::from_fn(|index| answer.bytes[index] ^ keystream.0[index]);
        answer
    }
}

/// Interpolates keys. It keeps the weights of the latest witnesses, which are usually the same for a whole lane.
#[derive(Default)]
pub struct KeyInterpolator {
    witness_indices: Vec<usize>,
    weights: Vec<Element>,
}

impl KeyInterpolator {
    /// Interpolates `shares`, each paired with the distinct index of its witness. The key is right
    /// only if they are a quorum and none is false.
    pub fn combine_shares(&mut self, shares: &[(usize, KeyShare)]) -> Option<AnswerKey> {
        let witness_indices = shares.iter().map(|&(index, _)| index);
        if !witness_indices.clone().eq(self.witness_indices.iter().copied()) {
            self.witness_indices = witness_indices.collect();
            self.weights = compute_weights(&self.witness_indices);
        }
        let terms = (shares.iter().zip(&self.weights))
            .map(|((_, share), &weight)| Some(Extension::from_bytes(share.0)? * weight));
        terms.sum::<Option<Extension>>().map(AnswerKey)
    }
}

/// Returns the Lagrange weights at 0: for x, the product of all points, over x times its distances to the others.
fn compute_weights(witness_indices: &[usize]) -> Vec<Element> {
    let points = Vec::from_iter(witness_indices.iter().copied().map(get_point));
    let compute_divisor = |&point: &Element| -> Element {
        points.iter().map(|&other| if other == point { point } else { other - point }).product()
    };
    let mut weights: Vec<_> = points.iter().map(compute_divisor).collect();
    Element::invert_all(&mut weights);
    let product: Element = points.iter().copied().product();
    weights.into_iter().map(|weight| weight * product).collect()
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
        let mut interpolator = KeyInterpolator::default();
        for indices in (0..12).combinations(8).chain((0..12).combinations(9)) {
            let selected: Vec<_> =
                indices.into_iter().map(|index| (index, shares[index])).collect();
            assert_eq!(interpolator.combine_shares(&selected) == Some(key), selected.len() == 9);
        }
    }
}
