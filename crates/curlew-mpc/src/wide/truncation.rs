//! Exact truncation by the method of [`crate::comparison`], with one column of shares for each bit.

use curlew_crypto::Element;

use super::WideLane;
use crate::Exchange;
use crate::comparison::{MASK_BIT_COUNT, MAX_MAGNITUDE_BIT_COUNT, Masked, OFFSET, Relation};
use crate::mesh::take_words;

/// The most values that are truncated at once. It bounds a message to about 2 MB, and the memory
/// to about 60 MB.
const MAX_PASS_LENGTH: usize = 1 << 14;

/// A round of about this many products costs little more than an empty one.
const ROUND_PRODUCT_COUNT: usize = 1 << 14;

/// How one range of the bits of each mask relates to that of its masked value.
type Relations = Relation<Vec<Element>>;

impl<E: Exchange> WideLane<'_, E> {
    /// Returns checked shares of floor(value / 2^`bit_count`) for each of `values`, which are in
    /// [-2^59, 2^59). Other values are as well hidden, and give meaningless results.
    ///
    /// # Panics
    /// If `bit_count` is not in 1..=59.
    pub async fn truncate(&mut self, values: &[Element], bit_count: usize) -> Vec<Element> {
        assert!((1..=MAX_MAGNITUDE_BIT_COUNT).contains(&bit_count), "bit_count is {bit_count}");
        let mut quotients = Vec::with_capacity(values.len());
        for values in values.chunks(MAX_PASS_LENGTH) {
            quotients.extend(self.truncate_pass(values, bit_count).await);
        }
        quotients
    }

    async fn truncate_pass(&mut self, values: &[Element], bit_count: usize) -> Vec<Element> {
        let count = values.len();
        let bits = self.generate_bits(MASK_BIT_COUNT * count).await;
        let (pair_bits, other_bits) = bits.split_at(bit_count / 2 * 2 * count);
        let (lows, highs) = pair_bits.split_at(pair_bits.len() / 2);
        let products = self.multiply_at_kings(lows, highs).await;
        self.verify(&[[&bits, &bits, &bits], [lows, highs, &products]]).await;

        // Column j has bit j of every mask.
        let pairs = lows.chunks(count).zip(highs.chunks(count)).flat_map(<[_; 2]>::from);
        let columns = Vec::from_iter(pairs.chain(other_bits.chunks(count)));
        let (pairs, unpaired) = columns[..bit_count].as_chunks::<2>();
        let mut masked = compose_columns(&columns);
        masked.iter_mut().zip(values).for_each(|(mask, &value)| *mask += value + OFFSET);
        let masked = Vec::from_iter(self.open_shares(masked).await.into_iter().map(Masked));
        let wraps = Vec::from_iter(
            (masked.iter().zip(columns[MASK_BIT_COUNT - 1]))
                .map(|(masked, &top_bit)| masked.get_wrap(top_bit)),
        );

        // The low parts borrow if c_low < r_low + wrap, so the wrap is the borrow into digit 0.
        let zeros = vec![Element::ZERO; count];
        let digits = (pairs.iter().zip(products.chunks(count)))
            .map(|(&[lows, highs], products)| [lows, highs, products])
            .chain(unpaired.iter().map(|&lows| [lows, &zeros, &zeros]));
        let compare_digit = |(digit_index, [lows, highs, products]): (usize, [&[Element]; 3])| {
            let (is_greater, is_equal) = (0..count)
                .map(|index| {
                    let public_digit = masked[index].get_low_part(bit_count) >> (2 * digit_index);
                    let digit = [lows[index], highs[index], products[index]];
                    let relation = Relation::compare_digit(Element::ONE, digit, public_digit % 4);
                    (relation.is_greater, relation.is_equal)
                })
                .unzip();
            Relations { is_greater, is_equal }
        };
        let lowest = Relations { is_greater: wraps.clone(), is_equal: Vec::new() };
        let ranges = [lowest].into_iter().chain(digits.enumerate().map(compare_digit));
        let borrows = self.merge_ranges(ranges.collect()).await;

        let high_masks = compose_columns(&columns[bit_count..]);
        let wrap_weight = Masked::get_wrap_weight(bit_count);
        let compute_quotient = |index: usize| {
            masked[index].get_high_part(bit_count) + wraps[index] * wrap_weight
                - high_masks[index]
                - borrows[index]
        };
        (0..count).map(compute_quotient).collect()
    }

    /// Returns checked shares of whether each secret number is greater, given its `ranges` from the
    /// lowest. That one has no `is_equal`, so merging it takes 1 product, and any other pair 2.
    ///
    /// Many numbers therefore merge only their lowest pair in a round, and few merge all, as a tree.
    async fn merge_ranges(&mut self, mut ranges: Vec<Relations>) -> Vec<Element> {
        let count = ranges[0].is_greater.len();
        let mut rounds = Vec::new();
        while ranges.len() > 1 {
            let pair_count = (ROUND_PRODUCT_COUNT / (2 * count)).clamp(1, ranges.len() / 2);
            let pairs = Vec::from_iter(ranges.drain(..2 * pair_count));
            let (mut left, mut right) = (Vec::new(), Vec::new());
            for [low, high] in pairs.as_chunks().0 {
                left.extend(high.is_equal.iter().chain(&high.is_equal[..low.is_equal.len()]));
                right.extend(low.is_greater.iter().chain(&low.is_equal));
            }
            let products = self.multiply(&left, &right).await;
            let mut cursor = products.as_slice();
            let merged = pairs.as_chunks().0.iter().map(|[low, high]| {
                let terms = high.is_greater.iter().zip(take_words(&mut cursor, count));
                let is_greater =
                    terms.map(|(&high_term, &low_term)| high_term + low_term).collect();
                Relations {
                    is_greater,
                    is_equal: take_words(&mut cursor, low.is_equal.len()).into(),
                }
            });
            ranges.splice(..0, merged);
            rounds.push([left, right, products]);
        }
        let triples = rounds.iter().map(|round| round.each_ref().map(Vec::as_slice));
        self.verify(&Vec::from_iter(triples)).await;
        ranges.swap_remove(0).is_greater
    }
}

/// Returns the numbers whose bits are the `columns`, from the lowest.
fn compose_columns(columns: &[&[Element]]) -> Vec<Element> {
    let mut numbers = vec![Element::ZERO; columns[0].len()];
    for &bits in columns.iter().rev() {
        numbers.iter_mut().zip(bits).for_each(|(number, &bit)| *number = *number + *number + bit);
    }
    numbers
}
