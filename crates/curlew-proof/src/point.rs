//! Tables as multilinear polynomials, and their values at a sumcheck's point.
//!
//! A round pads a table with zeros to an even length, and pairs each entry of its first half with one of
//! its second half. A table whose length is a power of 2 is thus folded from the highest bit of the index.

use curlew_crypto::Extension;
use curlew_crypto::vector::{add_scaled, subtract};

/// A table whose second half holds the slopes of the lines through the pairs of entries.
pub(crate) struct Lines(Vec<Extension>);

impl Lines {
    /// Pairs the entries of `table`, each of which has `width` elements.
    #[inline]
    pub fn new(mut table: Vec<Extension>, width: usize) -> Self {
        let half = table.len().div_ceil(2 * width) * width;
        table.resize(2 * half, Extension::ZERO);
        let (offsets, slopes) = table.split_at_mut(half);
        subtract(slopes, offsets);
        Self(table)
    }

    /// Returns the offsets and the slopes.
    #[inline]
    pub fn split(&self) -> (&[Extension], &[Extension]) {
        self.0.split_at(self.0.len() / 2)
    }

    /// Removes the lines, and returns the table of their values at `coordinate`.
    #[inline]
    pub fn fold(&mut self, coordinate: Extension) -> Vec<Extension> {
        let mut table = std::mem::take(&mut self.0);
        let half = table.len() / 2;
        let (offsets, slopes) = table.split_at_mut(half);
        add_scaled(offsets, slopes, coordinate);
        table.truncate(half);
        table
    }
}

/// Returns the weights that evaluate a table of `length` entries at `point`, times `scale`.
///
/// # Panics
/// If `length` is 0, or exceeds 2 to the power of the number of coordinates.
pub(crate) fn list_point_weights(
    length: usize,
    point: &[Extension],
    scale: Extension,
) -> Vec<Extension> {
    assert!((1..=1 << point.len()).contains(&length), "table has {length} entries");
    let mut weights = vec![Extension::ZERO; length + 1];
    weights[0] = scale;
    for (round, &coordinate) in point.iter().enumerate().rev() {
        let (low, high) = weights.split_at_mut(length.div_ceil(2 << round));
        let high = &mut high[..low.len()];
        high.fill(Extension::ZERO);
        add_scaled(high, low, coordinate);
        subtract(low, high);
    }
    weights.truncate(length);
    weights
}

#[cfg(test)]
mod tests {
    use curlew_crypto::vector::dot;
    use curlew_crypto::{Secret, expand_key};

    use super::*;

    #[test]
    fn weights_give_the_value_of_the_folded_table_at_every_length() {
        let mut values = [Extension::ZERO; 70];
        expand_key(&Secret::from([1; 32]), Extension::as_words_mut(&mut values));
        let (point, table) = values.split_at(6);
        for length in 1..=table.len() {
            let table = &table[..length];
            let folded =
                point.iter().fold(table.to_vec(), |table, &at| Lines::new(table, 1).fold(at));
            assert_eq!(
                folded,
                [dot(table, &list_point_weights(length, point, Extension::ONE))],
                "{length} entries"
            );
        }
    }
}
