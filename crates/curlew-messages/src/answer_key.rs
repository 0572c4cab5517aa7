//! The keys that let holders exchange their answers while the witnesses decide the acceptance.
//!
//! The dealer chooses one key for a batch, gives each witness a Shamir share of it, and each holder a hash of it.
//! A holder sends its answers with its acknowledgements, encrypted under its hash. A witness releases its share
//! when it has receipted every transaction of the batch. The threshold is the quorum of receipts, so nobody reads
//! an answer before the acceptance is certain. See journal/encrypted-answers.md.

use curlew_crypto::{Element, Extension, Hasher, Secret, expand_key};
use serde::{Deserialize, Serialize};

use crate::AuditorId;
use crate::answer::Answer;
use crate::witness::get_witness_quorum;

/// One witness's share of a [`BatchKey`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeyShare(pub [u8; 16]);

/// What a gateway entrusts to one witness with a submission. A batch has the key of its first submission.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeyDeposit {
    /// The submission's session.
    pub session: u64,
    /// Its sequence number.
    pub sequence: u64,
    /// The share.
    pub share: KeyShare,
}

/// The key from which all [`AnswerKey`]s of a batch are derived.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BatchKey(Extension);

impl BatchKey {
    /// Derives the key from `seed`.
    pub fn derive(seed: &Secret) -> Self {
        Self(derive_coefficients(seed, 1)[0])
    }

    /// Returns the shares of the key of `seed` for `witness_count` witnesses, by index.
    pub fn derive_shares(seed: &Secret, witness_count: usize) -> impl Iterator<Item = KeyShare> {
        let coefficients = derive_coefficients(seed, get_witness_quorum(witness_count.max(1)));
        (0..witness_count).map(get_point).map(move |point| {
            let terms = coefficients.iter().rev();
            KeyShare(terms.fold(Extension::ZERO, |sum, &term| sum * point + term).to_bytes())
        })
    }

    /// Returns the key of the answers of `holder` for `batch`, which reveals no other holder's.
    pub fn derive_answer_key(self, batch: u64, holder: AuditorId) -> AnswerKey {
        let hasher = Hasher::new("answer/holder-key").chain(self.0.to_bytes());
        let digest = hasher.chain(batch.to_le_bytes()).chain(holder.0.to_le_bytes()).finish();
        AnswerKey(std::array::from_fn(|index| digest.0[index]))
    }
}

/// Returns the first `count` coefficients of the sharing polynomial of `seed`.
fn derive_coefficients(seed: &Secret, count: usize) -> Vec<Extension> {
    let mut coefficients = vec![Extension::ZERO; count];
    expand_key(seed, Extension::as_words_mut(&mut coefficients));
    coefficients
}

/// The key of one holder's answers to one batch.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnswerKey([u8; 16]);

impl AnswerKey {
    /// Encrypts or decrypts `answer`. The proof authenticates the plaintext.
    pub fn apply_keystream(self, mut answer: Answer) -> Answer {
        let hasher = Hasher::new("answer/keystream").chain(self.0);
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
    pub fn combine_shares(&mut self, shares: &[(usize, KeyShare)]) -> Option<BatchKey> {
        let witness_indices = shares.iter().map(|&(index, _)| index);
        if !witness_indices.clone().eq(self.witness_indices.iter().copied()) {
            self.witness_indices = witness_indices.collect();
            self.weights = compute_weights(&self.witness_indices);
        }
        let terms = (shares.iter().zip(&self.weights))
            .map(|((_, share), &weight)| Some(Extension::from_bytes(share.0)? * weight));
        terms.sum::<Option<Extension>>().map(BatchKey)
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
        let seed = Secret::from([7; 32]);
        let (key, shares) =
            (BatchKey::derive(&seed), Vec::from_iter(BatchKey::derive_shares(&seed, 12)));
        let mut interpolator = KeyInterpolator::default();
        for indices in (0..12).combinations(8).chain((0..12).combinations(9)) {
            let selected: Vec<_> =
                indices.into_iter().map(|index| (index, shares[index])).collect();
            assert_eq!(interpolator.combine_shares(&selected) == Some(key), selected.len() == 9);
        }
    }

    #[test]
    fn each_holder_of_each_batch_has_its_own_keystream() {
        let batch_keys = [1, 2].map(|byte| BatchKey::derive(&Secret::from([byte; 32])));
        let encrypt_zeros = |(key, holder): (BatchKey, u16)| {
            let answer = Answer { position: 1, bytes: [0; _] };
            key.derive_answer_key(1, AuditorId(holder)).apply_keystream(answer).bytes
        };
        assert!(batch_keys.into_iter().cartesian_product(0..300).map(encrypt_zeros).all_unique());
    }
}
