//! A holder's check of the values that the dealer claims for its shares.
//!
//! The values are affine in a share's words, so a combination of shares whose weights sum to 1 has the
//! same combination of their values. The dealer does not know the weights, and a false value passes each
//! of the two combinations with a probability of at most 2^-61.

use curlew_crypto::vector::Combination;
use curlew_crypto::{Element, Extension};

use crate::bundle::VALUE_WORD_COUNT;
use crate::layout::Layout;
use crate::query::AnswerWeights;
use crate::{BUNDLE_SIZE, HolderChallenge};

/// The combinations of a holder's shares of one bundle whose circuits are of one class.
pub(crate) struct ValueCheck {
    /// A share's words, in which the messages have replaced their masks, and then its values.
    row: Vec<Element>,
    /// Each combination with the weight of each share. A single share stays in `row` and needs none.
    combinations: Vec<(Combination, [Element; BUNDLE_SIZE])>,
    remaining_count: usize,
}

impl ValueCheck {
    /// Prepares for `share_count` shares, which is at least 1.
    pub fn new(challenge: &HolderChallenge, layout: &Layout, share_count: usize) -> Self {
        let row = vec![Element::ZERO; layout.word_count() + VALUE_WORD_COUNT];
        let combinations = challenge.share_weights.into_iter().filter(|_| share_count > 1);
        let combinations = combinations.map(|mut weights| {
            weights[0] = Element::ONE - weights[1..share_count].iter().copied().sum();
            weights[..share_count].reverse();
            (Combination::new(row.len()), weights)
        });
        Self { combinations: combinations.collect(), row, remaining_count: share_count }
    }

    /// Adds the share whose words and values `read_share` writes, and returns that function's result.
    pub fn add_share<T>(
        &mut self,
        read_share: impl FnOnce(&mut [Element], &mut [Element]) -> T,
    ) -> T {
        let word_count = self.row.len() - VALUE_WORD_COUNT;
        let (words, values) = self.row.split_at_mut(word_count);
        let result = read_share(words, values);
        self.remaining_count -= 1;
        for (combination, weights) in &mut self.combinations {
            combination.add_term(&self.row, weights[self.remaining_count]);
        }
        result
    }

    /// Whether each share has the values of its words.
    pub fn has_true_values(self, weights: &mut AnswerWeights) -> bool {
        let Self { mut row, combinations, remaining_count } = self;
        assert_eq!(remaining_count, 0, "shares are missing");
        let mut is_true = |row: &[Element]| {
            let (words, values) = row.split_at(row.len() - VALUE_WORD_COUNT);
            weights.compute_values(words) == Extension::from_words(values)
        };
        if combinations.is_empty() {
            return is_true(&row);
        }
        combinations.iter().all(|(combination, _)| {
            combination.write_sum(&mut row);
            is_true(&row)
        })
    }
}
