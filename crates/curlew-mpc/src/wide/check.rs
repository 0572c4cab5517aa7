//! The check of many multiplications with logarithmic traffic, after Boneh et al. (CRYPTO 2019) and
//! Goyal, Song and Zhu (CRYPTO 2020).
//!
//! Random coefficients turn the multiplications into one claim `<x, y> = z`. Each level cuts both
//! vectors into k blocks, the coefficients of `f(t) = sum(x_i * t^i)` and `g(t) = sum(y_i * t^-i)`.
//! The constant term of `h = <f, g>` is z, and the seats compute the other coefficients. For a coin
//! r, the next claim is `<f(r), g(r)> = h(r)`. If a claim is false, so is the next one, unless r is
//! one of 2k - 1 elements of the extension field.

use std::sync::Arc;

use curlew_crypto::vector::{add_scaled, dot};
use curlew_crypto::{Element, Extension, Secret};

use super::{Column, InnerProduct, LANE, WideLane};
use crate::dealing::expand_seed;
use crate::{Abort, Exchange, Field};

/// A level takes about k times its length in multiplications, and 2 rounds. Its k is this budget
/// divided by its length, within the two bounds.
const LEVEL_MULTIPLICATION_COUNT: usize = 1 << 20;
const MIN_BLOCK_COUNT: usize = 4;
const MAX_BLOCK_COUNT: usize = 64;

/// Random multiplications fill the last element of both vectors, and the word before it if their length
/// is odd. The operands of the last claim are therefore uniform.
pub(super) const MAX_MASK_COUNT: usize = Extension::WORD_COUNT + 1;

impl<E: Exchange> WideLane<'_, E> {
    /// Aborts the lane unless all unchecked products are right. A wrong one passes with probability 2^-60.
    /// It takes 2 rounds, and 2 for each level; 1 million products have 5.
    pub(super) async fn verify(&mut self) {
        let seed = self.generate_coin().await;
        let mut claim = Claim::default();
        claim.add_products(&std::mem::take(&mut self.unchecked), &seed, 1);
        let mask_count = Extension::WORD_COUNT + claim.left.len() % Extension::WORD_COUNT;
        let masks = self.check_masks.pop().expect("each preprocessing has masks for 2 checks");
        let [left, right, result] = masks.map(|words| Column::from(&words[..mask_count]));
        claim.add_products(&[InnerProduct { terms: vec![[left, right]], result }], &seed, 0);

        let mut left = Extension::from_words_mut(&mut claim.left);
        let mut right = Extension::from_words_mut(&mut claim.right);
        // With one operand conjugated, the real word of the inner product is that of the words.
        right.iter_mut().for_each(|element| element.imaginary = -element.imaginary);
        let mut product = Extension::from(claim.sum);
        let mut imaginary = Some(dot(left, right).imaginary);
        while left.len() > 1 || imaginary.is_some() {
            let length;
            (length, product) = self.compress_claim(left, right, product, imaginary.take()).await;
            (left, right) = (&mut left[..length], &mut right[..length]);
        }
        let claim = Extension::as_words(&[left[0], right[0], product]).to_vec();
        let claim = self.open_shares(claim).await;
        if !matches!(*Extension::from_words(&claim), [left, right, product] if left * right == product)
        {
            self.session.mesh.lanes[LANE].record_abort(Abort::FailedCheck);
        }
    }

    /// Runs one level on the claim `<left, right> = product`. In the first level, the imaginary word of
    /// `product` is still the degree-6 share `imaginary`. Returns the length of the next claim's operands,
    /// which replace the start of `left` and `right`, and its product.
    async fn compress_claim(
        &mut self,
        left: &mut [Extension],
        right: &mut [Extension],
        mut product: Extension,
        imaginary: Option<Element>,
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
        let words = [Extension::as_words(&coefficients), imaginary.as_slice()].concat();
        let mut words = self.reduce_degree(words).await;
        if imaginary.is_some() {
            product.imaginary = words.pop().expect("it follows the coefficients");
        }
        let coin = expand_seed(&self.generate_coin().await, 0, Extension::WORD_COUNT);
        let coin = Extension::from_words(&coin)[0];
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

/// Shares for which `<left, right>` should equal `sum`.
#[derive(Default)]
struct Claim {
    left: Vec<Element>,
    right: Vec<Element>,
    sum: Element,
}

impl Claim {
    /// Appends `products`, with a coefficient for each word of a result. Those of product i are the
    /// sequence `first_sequence + i` of `seed`. Terms with the same right column share their words.
    fn add_products(&mut self, products: &[InnerProduct], seed: &Secret, first_sequence: u64) {
        let mut starts: Vec<(&Column, usize)> = Vec::new();
        let mut length = self.left.len();
        for [_, right] in products.iter().flat_map(|product| &product.terms) {
            if find_start(&starts, right).is_none() {
                starts.push((right, length));
                length += right.len();
            }
        }
        self.left.reserve_exact(length + MAX_MASK_COUNT - self.left.len());
        self.right.reserve_exact(length + MAX_MASK_COUNT - self.right.len());
        self.left.resize(length, Element::ZERO);
        starts.iter().for_each(|(right, _)| self.right.extend_from_slice(right));
        for (sequence, InnerProduct { terms, result }) in (first_sequence..).zip(products) {
            let coefficients = expand_seed(seed, sequence, result.len());
            let scale = |(&word, &coefficient): (&Element, &Element)| word * coefficient;
            self.sum += result.iter().zip(&coefficients).map(scale).sum();
            for [left, right] in terms {
                let sums = &mut self.left[find_start(&starts, right).expect("listed above")..];
                let scaled = left.iter().zip(&coefficients).map(scale);
                sums.iter_mut().zip(scaled).for_each(|(sum, word)| *sum += word);
            }
        }
    }
}

fn find_start(starts: &[(&Column, usize)], column: &Column) -> Option<usize> {
    starts.iter().find(|(other, _)| Arc::ptr_eq(other, column)).map(|&(_, start)| start)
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
    use crate::dealing::derive_seed;
    use crate::testing::{COMMITTEE, Messages, run_committee, share_secrets};

    /// The most values of a column in [`run_check`].
    const COLUMN_LENGTH: usize = 1 << 12;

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
                let mut lane = WideLane::new(session, 0);
                lane.generate_masks(1, 0).await;
                let columns = values[seat].chunks(COLUMN_LENGTH).map(Column::from);
                let results = squares[seat].chunks(COLUMN_LENGTH).map(Column::from);
                lane.unchecked = Vec::from_iter(columns.zip(results).map(|(column, result)| {
                    InnerProduct { terms: vec![[column.clone(), column]], result }
                }));
                lane.verify().await;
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
        for index in [1, 2, COLUMN_LENGTH] {
            let errors = [(0, Element::ONE), (index, -Element::ONE)];
            let aborts = run_check(0, &[Element::ONE; 5_000], &errors, |_, _| ());
            assert_eq!(aborts, [Some(Abort::FailedCheck); 7], "index {index}");
        }
    }

    #[test]
    fn errors_that_cancel_under_the_coefficients_of_another_session_fail_the_check() {
        const COIN_ROUND: usize = 5;
        let (ones, mut links) = ([Element::ONE; 2], Vec::new());
        run_check(0, &ones, &[], |round, messages| {
            for sender in COMMITTEE.into_iter().filter(|_| round == COIN_ROUND) {
                // A status word, the link and the digest of the announcements.
                let mut words = [Element::ZERO; 9];
                packing::unpack(&messages[&(sender, (sender + 1) % 7)], &mut words).unwrap();
                links.extend_from_slice(&words[1..5]);
            }
        });
        let coefficients = expand_seed(&derive_seed(&links), 1, 2);
        let errors = [(0, coefficients[1]), (1, -coefficients[0])];
        assert_eq!(run_check(0, &ones, &errors, |_, _| ()), [None; 7]);
        assert_eq!(run_check(1, &ones, &errors, |_, _| ()), [Some(Abort::FailedCheck); 7]);
    }

    #[test]
    fn each_level_of_each_session_has_another_coin() {
        let draw_coins = async |_, session: &mut _| {
            let (mut lane, mut coins) = (WideLane::new(session, 0), Vec::new());
            lane.generate_masks(1, 0).await;
            for _ in 0..2 {
                // A constant is its own share, and these operands fold to the coin.
                let [mut left, mut right] = [[Extension::ZERO, Extension::ONE]; 2];
                lane.compress_claim(&mut left, &mut right, Extension::ONE, None).await;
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
