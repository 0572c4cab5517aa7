//! The keys that let holders exchange their answers while the witnesses decide the acceptance.
//!
//! A holder sends its answers to a batch with its acknowledgement, encrypted, and gives each witness a
//! Shamir share of the key. A witness releases its share when it has receipted the whole batch. The
//! threshold is the quorum of receipts, so nobody reads an answer before the acceptance is certain.
//! See journal/encrypted-answers.md.

use curlew_crypto::bounded::deserialize_bounded;
use curlew_crypto::{Digest, Element, Extension, Hasher, Secret, expand_key};
use serde::{Deserialize, Serialize};

use crate::genesis::{AuditorId, MAX_FIRM_COUNT};
use crate::message::Answer;
use crate::witness::get_witness_quorum;

/// One witness's share of an [`AnswerKey`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeyShare(pub [u8; 16]);

/// What a holder entrusts to one witness for one batch.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct KeyDeposit {
    /// The first position of the batch.
    pub batch: u64,
    /// The share is released only with a receipt for this root.
    pub proof_root: Digest,
    /// The share.
    pub share: KeyShare,
}

/// The shares that one witness releases for one batch.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyRelease {
    /// The first position of the batch.
    pub batch: u64,
    /// The share of each holder's key.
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

    /// Interpolates the key of each holder that all `releases` name. Each is paired with the distinct
    /// index of its witness. A key is right only if they are a quorum and none is false.
    pub fn combine_releases(releases: &[(usize, KeyRelease)]) -> Vec<(AuditorId, Self)> {
        let points = Vec::from_iter(releases.iter().map(|&(index, _)| get_point(index)));
        // The weight of x is the product of all points, over x times its distances to the others.
        let compute_divisor = |&point: &Element| -> Element {
            points.iter().map(|&other| if other == point { point } else { other - point }).product()
        };
        let mut weights: Vec<_> = points.iter().map(compute_divisor).collect();
        Element::invert_all(&mut weights);
        let product: Element = points.iter().copied().product();
        let interpolate = |&(holder, _): &(AuditorId, _)| {
            let terms = releases.iter().zip(&weights).map(|((_, release), &weight)| {
                let (_, share) = release.shares.iter().find(|(other, _)| *other == holder)?;
                Some(Extension::from_bytes(share.0)? * weight)
            });
            Some((holder, Self(terms.sum::<Option<Extension>>()? * product)))
        };
        releases
            .iter()
            .take(1)
            .flat_map(|(_, first)| &first.shares)
            .filter_map(interpolate)
            .collect()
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
        let release = |index: usize| {
            (index, KeyRelease { batch: 1, shares: vec![(AuditorId(3), shares[index])] })
        };
        for indices in (0..12).combinations(8).chain((0..12).combinations(9)) {
            let releases: Vec<_> = indices.into_iter().map(release).collect();
            let has_key = AnswerKey::combine_releases(&releases) == [(AuditorId(3), key)];
            assert_eq!(has_key, releases.len() == 9);
        }
    }
}
