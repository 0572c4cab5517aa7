//! Exact truncation by the method of [`crate::comparison`], with one column of shares for each bit.

use curlew_crypto::Element;

use super::king::Masks;
use super::{Column, WideLane};
use crate::Exchange;
use crate::comparison::{MASK_BIT_COUNT, MAX_MAGNITUDE_BIT_COUNT, Masked, OFFSET, Relation};

/// The most values that are truncated at once. It bounds a message to about 3 MB, and the memory
/// to about 60 MB.
pub const MAX_PASS_LENGTH: usize = 1 << 14;

impl<E: Exchange> WideLane<'_, E> {
    /// Returns unchecked shares of floor(value / 2^`bit_count`) for each of `values`, which are in
    /// [-2^59, 2^59). Other values are as well hidden, and give meaningless results. `values` may be
    /// unchecked results of this lane.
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
        let Masks { bits: columns, pair_products } =
            self.generate_masks(count, bit_count / 2).await;
        self.verify().await;

        let (pairs, unpaired) = columns[..bit_count].as_chunks::<2>();
        let mut masked = compose_columns(&columns);
        masked.iter_mut().zip(values).for_each(|(mask, &value)| *mask += value + OFFSET);
        let masked = Vec::from_iter(self.open_shares(masked).await.into_iter().map(Masked));
        let wraps = Column::from_iter(
            (masked.iter().zip(columns[MASK_BIT_COUNT - 1].iter()))
                .map(|(masked, &top_bit)| masked.get_wrap(top_bit)),
        );

        // The low parts borrow if c_low < r_low + wrap, so the wrap is the borrow into digit 0.
        let zeros = vec![Element::ZERO; count];
        let digits = (pairs.iter().zip(&pair_products))
            .map(|([lows, highs], products)| [&lows[..], highs, products])
            .chain(unpaired.iter().map(|lows| [&lows[..], &zeros, &zeros]));
        let compare_digit = |(digit_index, [lows, highs, products]): (usize, [&[Element]; 3])| {
            let (is_greater, is_equal): (Vec<_>, Vec<_>) = (0..count)
                .map(|index| {
                    let public_digit = masked[index].get_low_part(bit_count) >> (2 * digit_index);
                    let digit = [lows[index], highs[index], products[index]];
                    let relation = Relation::compare_digit(Element::ONE, digit, public_digit % 4);
                    (relation.is_greater, relation.is_equal)
                })
                .unzip();
            Relation { is_greater: is_greater.into(), is_equal: is_equal.into() }
        };
        let lowest = Relation { is_greater: wraps.clone(), is_equal: Column::default() };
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
}

/// Returns the numbers whose bits are the `columns`, from the lowest.
fn compose_columns(columns: &[Column]) -> Vec<Element> {
    let mut numbers = vec![Element::ZERO; columns[0].len()];
    for bits in columns.iter().rev() {
        numbers
            .iter_mut()
            .zip(bits.iter())
            .for_each(|(number, &bit)| *number = *number + *number + bit);
    }
    numbers
}
