//! Rows of words that are all multiplied by the same weights, in one pass over their memory.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};

use super::GROUP_WORD_COUNT;
use crate::{Element, Extension};

/// The longest row, whose products fit in the unreduced sums of every form.
const MAX_ROW_LENGTH: usize = 4096;
/// How many groups ahead a pass loads. Other work evicts the rows between two passes, and the processor's own
/// prefetching stops at each page.
#[cfg(target_arch = "x86_64")]
pub(super) const PREFETCH_DISTANCE: usize = 64;

/// The words of one cache line.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub(super) struct WordGroup([Element; GROUP_WORD_COUNT]);

/// Each row is padded with zeros to whole cache lines, so a pass needs no masked load. From cold caches,
/// those take 4 times as long on AMD processors.
#[derive(Default)]
pub struct WordRows {
    groups: Vec<WordGroup>,
    /// The indices of each row's words, without the padding.
    rows: Vec<Range<usize>>,
}

impl WordRows {
    /// Appends a row of `words`.
    ///
    /// # Panics
    /// If there are more than 4,096.
    pub fn push_row(&mut self, words: &[Element]) {
        assert!(words.len() <= MAX_ROW_LENGTH, "row has {} words", words.len());
        let start = self.groups.len() * GROUP_WORD_COUNT;
        let row = start..start + words.len();
        self.groups.resize(row.end.div_ceil(GROUP_WORD_COUNT), WordGroup::zeroed());
        bytemuck::cast_slice_mut(&mut self.groups)[row.clone()].copy_from_slice(words);
        self.rows.push(row);
    }

    /// Returns the words of the row with `index`.
    #[inline]
    pub fn get_row(&self, index: usize) -> &[Element] {
        &bytemuck::cast_slice(&self.groups)[self.rows[index].clone()]
    }

    /// Returns the [`dot_words`](super::dot_words) of each row and `weights`.
    ///
    /// # Panics
    /// If `weights` is shorter than a row.
    pub fn dot_rows(&self, weights: &[Extension]) -> Vec<Extension> {
        let longest = self.rows.iter().map(Range::len).max().unwrap_or(0);
        let mut weights = weights[..longest].to_vec();
        weights.resize(longest.next_multiple_of(GROUP_WORD_COUNT), Extension::ZERO);
        super::dot_rows(&self.groups, &self.rows, &weights)
    }
}

/// Returns the indices of the groups that hold the words of `row`.
#[inline(always)]
pub(super) fn get_group_range(row: &Range<usize>) -> Range<usize> {
    row.start / GROUP_WORD_COUNT..row.end.div_ceil(GROUP_WORD_COUNT)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::vector::portable;
    use crate::{MODULUS, expand_key};

    #[test]
    fn every_form_gives_the_scalar_sum_of_each_row() {
        let mut random_words = vec![Element::ZERO; 3 * MAX_ROW_LENGTH];
        expand_key(&[1; 32].into(), &mut random_words);
        let extreme_words = [(1 << 52) - 1, MODULUS - (1 << 43), MODULUS - 1]
            .map(|word| vec![Element::new(word); random_words.len()]);
        for words in extreme_words.into_iter().chain([random_words]) {
            let (words, weights) = words.split_at(MAX_ROW_LENGTH);
            let (weights, mut rows) = (Extension::from_words(weights), WordRows::default());
            let expected = [0, 1, 7, 8, 0, 9, 135, MAX_ROW_LENGTH, 3].map(|length| {
                let row = &words[words.len() - length..];
                rows.push_row(row);
                assert_eq!(rows.get_row(rows.rows.len() - 1), row);
                row.iter().zip(weights).map(|(&word, &weight)| weight * word).sum::<Extension>()
            });
            assert_eq!(rows.dot_rows(weights), expected);
            assert_eq!(portable::dot_rows(&rows.groups, &rows.rows, weights), expected);
            #[cfg(target_arch = "x86_64")]
            if let Some(avx2) = crate::vector::avx2::Avx2::detect() {
                assert_eq!(avx2.dot_rows(&rows.groups, &rows.rows, weights), expected);
            }
        }
    }
}
