//! Exact truncation by the method of [`crate::comparison`], with the fewest multiplications instead
//! of the fewest rounds: the borrow ripples through digits of 2 bits.

use curlew_crypto::Element;

use super::WideLane;
use crate::Exchange;
use crate::comparison::{MASK_BIT_COUNT, MAX_MAGNITUDE_BIT_COUNT, Masked, OFFSET, Relation};

/// The most values that are truncated at once. It bounds a message to about 2 MB, and the memory
/// to about 60 MB.
const MAX_PASS_LENGTH: usize = 1 << 14;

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
        let (mut borrows, mut steps) = (wraps.clone(), Vec::new());
        for (digit_index, [lows, highs, products]) in digits.enumerate() {
            let (are_greater, are_equal): (Vec<_>, Vec<_>) = (0..count)
                .map(|index| {
                    let public_digit = masked[index].get_low_part(bit_count) >> (2 * digit_index);
                    let digit = [lows[index], highs[index], products[index]];
                    let relation = Relation::compare_digit(Element::ONE, digit, public_digit % 4);
                    (relation.is_greater, relation.is_equal)
                })
                .unzip();
            let passed = self.multiply(&are_equal, &borrows).await;
            let next_borrows = passed.iter().zip(are_greater).map(|(&passed, own)| passed + own);
            let next_borrows = next_borrows.collect();
            steps.push([are_equal, std::mem::replace(&mut borrows, next_borrows), passed]);
        }
        let triples = steps.iter().map(|step| step.each_ref().map(Vec::as_slice));
        self.verify(&Vec::from_iter(triples)).await;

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
fn compose_columns(columns: &[&[Element]]) -> Vec<Element> {
    let mut numbers = vec![Element::ZERO; columns[0].len()];
    for &bits in columns.iter().rev() {
        numbers.iter_mut().zip(bits).for_each(|(number, &bit)| *number = *number + *number + bit);
    }
    numbers
}
