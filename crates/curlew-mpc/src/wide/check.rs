//! The check of many multiplications with logarithmic traffic, after Boneh et al. (CRYPTO 2019) and
//! Goyal, Song and Zhu (CRYPTO 2020).
//!
//! Random coefficients turn the multiplications into one claim `<x, y> = z`. Each level cuts both
//! vectors into k blocks, the coefficients of `f(t) = sum(x_i * t^i)` and `g(t) = sum(y_i * t^-i)`.
//! The constant term of `h = <f, g>` is z, and the seats compute the other coefficients. For a coin
//! r, the next claim is `<f(r), g(r)> = h(r)`. If a claim is false, so is the next one, unless r is
//! one of 2k - 1 elements of the extension field.

use curlew_crypto::vector::{add_scaled, dot};
use curlew_crypto::{Element, Extension, Hasher};

use super::{LANE, WideLane};
use crate::dealing::{SEED_WORD_COUNT, derive_seed, expand_seed};
use crate::{Abort, Exchange, Field, Lanes};

/// A level takes about k times its length in multiplications, and 3 rounds. Its k is this budget
/// divided by its length, within the two bounds.
const LEVEL_MULTIPLICATION_COUNT: usize = 1 << 20;
const MIN_BLOCK_COUNT: usize = 4;
const MAX_BLOCK_COUNT: usize = 64;

/// The number of coefficients that are expanded at a time.
const COEFFICIENT_CHUNK_LENGTH: usize = 1 << 12;

/// Shares for which each `left[j] * right[j]` should equal `products[j]`, in this order.
pub(super) type Triples<'a> = [&'a [Element]; 3];

impl<E: Exchange> WideLane<'_, E> {
    /// Aborts the lane unless all `triples` are right. A wrong one passes with probability 2^-60.
    /// It takes 7 rounds, 2 after announcements, and 3 for each level; 1 million products have 5.
    pub(super) async fn verify(&mut self, triples: &[Triples<'_>]) {
        self.compare_announcements().await;
        // Random multiplications fill the last element of both vectors, so the operands of the last
        // claim are uniform.
        let count: usize = triples.iter().map(|[left, ..]| left.len()).sum();
        let mask_count = Extension::WORD_COUNT + count % Extension::WORD_COUNT;
        let random = self.generate_random(SEED_WORD_COUNT + 2 * mask_count).await;
        let (coins, masks) = random.split_at(SEED_WORD_COUNT);
        let (left_masks, right_masks) = masks.split_at(mask_count);
        let mask_products = self.multiply(left_masks, right_masks).await;
        let coins = self.open_shares(coins.to_vec()).await;

        let triples = [triples, &[[left_masks, right_masks, &mask_products]]].concat();
        let (mut left, real) = apply_coefficients(&triples, &coins);
        let mut right = Vec::from_iter(triples.iter().map(|&[_, right, _]| right)).concat();
        let mut left = Extension::from_words_mut(&mut left);
        let mut right = Extension::from_words_mut(&mut right);
        // With one operand conjugated, the real word of the inner product is that of the words.
        right.iter_mut().for_each(|element| element.imaginary = -element.imaginary);
        let (imaginary, _) = self.reduce_degree(vec![dot(left, right).imaginary], 0).await;
        let mut product = Extension::new(real, imaginary[0]);
        while left.len() > 1 {
            let length;
            (length, product) = self.compress_claim(left, right, product).await;
            (left, right) = (&mut left[..length], &mut right[..length]);
        }
        let claim = Extension::as_words(&[left[0], right[0], product]).to_vec();
        let claim = self.open_shares(claim).await;
        if !matches!(*Extension::from_words(&claim), [left, right, product] if left * right == product)
        {
            self.session.mesh.lanes[LANE].record_abort(Abort::FailedCheck);
        }
    }

    /// Aborts the lane unless all seats have the same announcements. With different factors for one
    /// root, a king could otherwise make a valid bit that it knows.
    async fn compare_announcements(&mut self) {
        let Some(digest) = self.announcements.take().map(Hasher::finish) else { return };
        let words = digest.0.as_chunks().0.iter().map(|&bytes| u64::from_le_bytes(bytes));
        let words = Lanes::from_single(words.map(Element::new).collect());
        let copies = self.session.broadcast(&words).await.values;
        if copies.items().iter().any(|copies| copies.iter().any(|&copy| copy != copies[0])) {
            self.session.mesh.lanes[LANE].record_abort(Abort::InconsistentAnnouncement);
        }
    }

    /// Runs one level on the claim `<left, right> = product`. Returns the length of the next claim's
    /// operands, which replace the start of `left` and `right`, and its product.
    async fn compress_claim(
        &mut self,
        left: &mut [Extension],
        right: &mut [Extension],
        product: Extension,
    ) -> (usize, Extension) {
        let max_block_count =
            (LEVEL_MULTIPLICATION_COUNT / left.len()).clamp(MIN_BLOCK_COUNT, MAX_BLOCK_COUNT);
        let length = left.len().div_ceil(max_block_count);
        let middle = left.len().div_ceil(length) - 1;
        let mut coefficients = vec![Extension::ZERO; 2 * middle + 1];
        for (left_index, left) in left.chunks(length).enumerate() {
            for (right_index, right) in right.chunks(length).enumerate() {
                if left_index != right_index {
                    coefficients[middle + left_index - right_index] +=
                        dot(&left[..left.len().min(right.len())], right);
                }
            }
        }
        coefficients.remove(middle);
        let words = Extension::as_words(&coefficients).to_vec();
        let (words, coin) = self.reduce_degree(words, Extension::WORD_COUNT).await;
        let coin = Extension::from_words(&self.open_shares(coin).await)[0];
        let mut coefficients = Extension::from_words(&words).to_vec();
        coefficients.insert(middle, product);

        let inverse = coin.invert();
        fold_blocks(left, length, coin);
        fold_blocks(right, length, inverse);
        let first_weight = inverse.powers().nth(middle).expect("the powers do not end");
        let weights = coin.powers().map(|power| power * first_weight);
        (length, coefficients.iter().zip(weights).map(|(&term, weight)| term * weight).sum())
    }
}

/// Scales each of `triples` by a coefficient that `coins` expand to. Returns the left operands and
/// the sum of the products.
fn apply_coefficients(triples: &[Triples<'_>], coins: &[Element]) -> (Vec<Element>, Element) {
    let seed = derive_seed(coins);
    let mut scaled = Vec::with_capacity(triples.iter().map(|[left, ..]| left.len()).sum());
    let mut sum = Element::ZERO;
    let chunks = triples.iter().flat_map(|[left, _, products]| {
        left.chunks(COEFFICIENT_CHUNK_LENGTH).zip(products.chunks(COEFFICIENT_CHUNK_LENGTH))
    });
    for (index, (left, products)) in (0..).zip(chunks) {
        let coefficients = expand_seed(&seed, index, left.len());
        let scale = |(&word, &coefficient): (&Element, &Element)| word * coefficient;
        scaled.extend(left.iter().zip(&coefficients).map(scale));
        sum += products.iter().zip(&coefficients).map(scale).sum();
    }
    (scaled, sum)
}

/// Replaces the first block of `length` `elements` by the sum of `block_i * factor^i`.
fn fold_blocks(elements: &mut [Extension], length: usize, factor: Extension) {
    let (sums, blocks) = elements.split_at_mut(length);
    for (block, power) in blocks.chunks(length).zip(factor.powers().skip(1)) {
        add_scaled(&mut sums[..block.len()], block, power);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use curlew_crypto::packing;
    use curlew_crypto::sharing::extrapolate;

    use super::*;
    use crate::testing::{Messages, run_committee, share_secrets};

    /// Checks the squares of `values`, of which some are wrong by `errors`.
    fn run_check(
        seed: u64,
        values: &[Element],
        errors: &[(usize, Element)],
        intercept: impl FnMut(usize, &mut Messages),
    ) -> Vec<Option<Abort>> {
        let mut squares = Vec::from_iter(values.iter().map(|&value| value * value));
        errors.iter().for_each(|&(index, error)| squares[index] += error);
        let (values, squares) = (share_secrets(values, 0), share_secrets(&squares, 1));
        run_committee(
            seed,
            async |seat, session| {
                let triples = [&values[seat][..], &values[seat], &squares[seat]];
                WideLane::new(session).verify(&[triples]).await;
                session.get_abort(LANE)
            },
            intercept,
        )
    }

    /// Returns the `count` values that the round with `messages` opens.
    fn reconstruct_opened(messages: &Messages, count: usize) -> Vec<Element> {
        let shares = [3, 2, 1, 0].map(|sender| {
            // A status word precedes the shares.
            let mut words = vec![Element::ZERO; 1 + count];
            packing::unpack(&messages[&(sender, 6)], &mut words).unwrap();
            words
        });
        let mut values = vec![Element::ZERO; count];
        extrapolate(shares.each_ref().map(|words| &words[1..]), &mut values);
        values
    }

    #[test]
    fn check_passes_exactly_if_every_product_is_right() {
        // The lengths give 1 to 3 levels, with whole and partial last blocks.
        for length in [1, 2, 3, 125, 126, 127, 128, 129, 8_193] {
            let values = Vec::from_iter((0..length as u64).map(|index| Element::new(index + 2)));
            assert_eq!(run_check(0, &values, &[], |_, _| ()), [None; 7], "length {length}");
            for index in [0, length / 2, length - 1] {
                let aborts = run_check(0, &values, &[(index, Element::ONE)], |_, _| ());
                assert_eq!(aborts, [Some(Abort::FailedCheck); 7], "index {index} of {length}");
            }
        }
    }

    #[test]
    fn errors_that_sum_to_zero_fail_the_check() {
        for index in [1, 2, COEFFICIENT_CHUNK_LENGTH] {
            let errors = [(0, Element::ONE), (index, -Element::ONE)];
            let aborts = run_check(0, &[Element::ONE; 5_000], &errors, |_, _| ());
            assert_eq!(aborts, [Some(Abort::FailedCheck); 7], "index {index}");
        }
    }

    #[test]
    fn errors_that_cancel_under_the_coefficients_of_another_session_fail_the_check() {
        const COIN_ROUND: usize = 5;
        let (ones, mut coins) = ([Element::ONE; 2], Vec::new());
        run_check(0, &ones, &[], |round, messages| {
            if round == COIN_ROUND {
                coins = reconstruct_opened(messages, SEED_WORD_COUNT);
            }
        });
        let (coefficients, _) = apply_coefficients(&[[&ones[..]; 3]], &coins);
        let errors = [(0, coefficients[1]), (1, -coefficients[0])];
        assert_eq!(run_check(0, &ones, &errors, |_, _| ()), [None; 7]);
        assert_eq!(run_check(1, &ones, &errors, |_, _| ()), [Some(Abort::FailedCheck); 7]);
    }

    #[test]
    fn each_level_of_each_session_has_another_coin() {
        let draw_coins = async |_, session: &mut _| {
            let (mut lane, mut coins) = (WideLane::new(session), Vec::new());
            for _ in 0..2 {
                // A constant is its own share, and these operands fold to the coin.
                let [mut left, mut right] = [[Extension::ZERO, Extension::ONE]; 2];
                lane.compress_claim(&mut left, &mut right, Extension::ONE).await;
                coins.push(left[0].to_bytes());
            }
            coins
        };
        let coins = [0, 1].map(|seed| run_committee(seed, draw_coins, |_, _| ()).concat());
        assert_eq!(BTreeSet::from_iter(coins.concat()).len(), 4);
    }

    #[test]
    fn last_claim_does_not_reveal_that_all_operands_are_zero() {
        for length in [1, 2] {
            let mut messages = Messages::new();
            run_check(0, &vec![Element::ZERO; length], &[], |_, round| messages = round.clone());
            let operands = &reconstruct_opened(&messages, 6)[..4];
            assert!(!operands.contains(&Element::ZERO), "length {length}");
        }
    }
}
