//! Preprocessing through kings, after Damgård and Nielsen (CRYPTO 2007). Each seat is the *king* of
//! a seventh of a vector: it reconstructs those values and announces them, so a value costs 12 words.
//!
//! A degree-6 sharing among 7 seats has no redundancy, so a king can announce anything. Only values
//! that are independent of all inputs are opened in this way, and the next check covers the results.

use std::{array, mem};

use curlew_crypto::{COMMITTEE_SIZE, Element, MODULUS};

use super::check::MAX_MASK_COUNT;
use super::coins::LINK_WORD_COUNT;
use super::{Column, InnerProduct, LANE, WideLane};
use crate::Exchange;
use crate::comparison::{INTERLEAVED_COUNT, MASK_BIT_COUNT, compute_inverse_roots};
use crate::dealing::REDUCTION_WEIGHTS;
use crate::mesh::take_words;

/// The checks that one preprocessing can be followed by: its own, and the last one of the lane.
const CHECK_COUNT: usize = 2;

/// Shares of secret uniform masks.
pub(super) struct Masks {
    /// Column j has bit j of every mask.
    pub bits: Vec<Column>,
    /// Column j has the products of the bits 2j and 2j + 1.
    pub pair_products: Vec<Column>,
}

impl<E: Exchange> WideLane<'_, E> {
    /// Returns `count` unchecked masks with the products of `pair_count` pairs of bits, in 3 rounds. Each
    /// bit is the sign of a random *root* whose square a king learns (Damgård et al., TCC 2006). A bit is
    /// valid if it equals its square. The same rounds provide all other randomness of the lane.
    pub(super) async fn generate_masks(&mut self, count: usize, pair_count: usize) -> Masks {
        let (root_count, operand_count) = (MASK_BIT_COUNT * count, CHECK_COUNT * MAX_MASK_COUNT);
        let product_count = pair_count * count + operand_count;
        let factor_count = mem::take(&mut self.missing_factor_count);
        let random_count = root_count + 2 * operand_count + product_count + factor_count;
        let random = self.session.dealer.deal_random(&mut self.session.mesh, random_count).await;
        let mut cursor = random.as_slice();
        let [roots, lefts, rights, pads] =
            [root_count, operand_count, operand_count, product_count]
                .map(|length| take_words(&mut cursor, length));
        self.factors.extend(cursor);

        let root_columns = Vec::from_iter(roots.chunks(count));
        let root_pairs = &root_columns.as_chunks().0[..pair_count];
        let mut masked = pads.to_vec();
        let mut remaining = masked.as_mut_slice();
        for &[lefts, rights] in root_pairs.iter().chain([&[lefts, rights]]) {
            let sums = remaining.split_off_mut(..lefts.len()).expect("product_count words");
            for (sum, (&left, &right)) in sums.iter_mut().zip(lefts.iter().zip(rights)) {
                *sum += left * right;
            }
        }
        let (factors, mut products) = self.open_at_kings(roots, &masked).await;
        products.iter_mut().zip(pads).for_each(|(product, &pad)| *product = *product - pad);
        let (root_products, mask_products) = products.split_at(pair_count * count);
        let operands = [lefts, rights, mask_products].map(|words| words.as_chunks().0);
        self.check_masks =
            (0..CHECK_COUNT).map(|index| operands.map(|operands| operands[index])).collect();

        let half = Element::new(MODULUS.div_ceil(2));
        let factors = Vec::from_iter(factors.chunks(count));
        let compute_bits = |(roots, factors): (&&[Element], &&[Element])| -> Column {
            roots.iter().zip(*factors).map(|(&root, &factor)| root * factor + half).collect()
        };
        let bits = Vec::from_iter(root_columns.iter().zip(&factors).map(compute_bits));
        // With `bit = root * factor + 1/2`, the product of two bits is linear in that of their roots.
        let compute_products = |(pair, root_products): (usize, &[Element])| -> Column {
            let (low, high, quarter) = (2 * pair, 2 * pair + 1, half * half);
            let compute_product = |index: usize| {
                root_products[index] * (factors[low][index] * factors[high][index])
                    + (bits[low][index] + bits[high][index]) * half
                    - quarter
            };
            (0..count).map(compute_product).collect()
        };
        let pair_products =
            Vec::from_iter(root_products.chunks(count).enumerate().map(compute_products));
        let squares = bits.iter().map(|bits| ([bits.clone(), bits.clone()], bits));
        let pairs = bits.as_chunks().0.iter().cloned().zip(&pair_products);
        self.unchecked.extend(
            (squares.chain(pairs))
                .map(|(pair, result)| InnerProduct { terms: vec![pair], result: result.clone() }),
        );
        Masks { bits, pair_products }
    }

    /// Opens the squares of `roots` and the degree-6 shares `masked` to their kings, in 2 rounds. Returns
    /// what they announce: half of each inverse root, and the values of `masked`. Each king also commits to
    /// its part of the next coins.
    async fn open_at_kings(
        &mut self,
        roots: &[Element],
        masked: &[Element],
    ) -> (Vec<Element>, Vec<Element>) {
        let (mesh, dealer) = (&mut self.session.mesh, &mut self.session.dealer);
        let lane = mesh.lanes[LANE];
        let weight = Element::new(REDUCTION_WEIGHTS[lane.own_seat_index]);
        let [root_slices, masked_slices] = [roots, masked].map(split_by_king);
        let terms: [Vec<Element>; COMMITTEE_SIZE] = array::from_fn(|king| {
            let squares = root_slices[king].iter().map(|&root| root * root);
            let shares = squares.chain(masked_slices[king].iter().copied());
            let mut terms = Vec::from_iter(shares.map(|share| share * weight));
            // The terms of a square alone would tell the king its root.
            dealer.add_zero_terms(&lane, &mut terms);
            terms
        });
        let counts = terms.each_ref().map(Vec::len);
        let own_counts = [counts[lane.own_seat_index]; COMMITTEE_SIZE];
        let [mut values, terms @ ..] = mesh.exchange_by_seat(terms, own_counts).await;
        for terms in terms {
            values.iter_mut().zip(terms).for_each(|(value, term)| *value += term);
        }

        let half = Element::new(MODULUS.div_ceil(2));
        let squares = &mut values[..root_slices[lane.own_seat_index].len()];
        for squares in squares.chunks_mut(INTERLEAVED_COUNT) {
            let inverse_roots = compute_inverse_roots(squares);
            squares.iter_mut().zip(inverse_roots).for_each(|(word, root)| *word = root * half);
        }
        values.extend(self.coins.start_chain(lane.own_seat_index, &dealer.generate_private_seed()));
        let counts = counts.map(|count| count + LINK_WORD_COUNT);
        let announced = mesh.exchange_by_seat(array::from_fn(|_| values.clone()), counts).await;
        self.coins.record_announcements(&announced);

        let mut results = (Vec::with_capacity(roots.len()), Vec::with_capacity(masked.len()));
        for (king, words) in announced.iter().enumerate() {
            let mut words = words.as_slice();
            results.0.extend_from_slice(take_words(&mut words, root_slices[king].len()));
            results.1.extend_from_slice(take_words(&mut words, masked_slices[king].len()));
        }
        results
    }
}

fn split_by_king(words: &[Element]) -> [&[Element]; COMMITTEE_SIZE] {
    let get_start = |king| words.len() * king / COMMITTEE_SIZE;
    array::from_fn(|king| &words[get_start(king)..get_start(king + 1)])
}
