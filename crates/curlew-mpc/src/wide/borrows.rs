//! Merges the relations of digits into that of whole numbers, in a binary tree with a level in each round.
//!
//! A merged range is greater if `high.is_greater + high.is_equal * low.is_greater`. Only the lower operand
//! must have degree 3, so a range that is merged as the higher one keeps its products as terms of a sum.

use std::ops::Range;

use curlew_crypto::Element;

use super::{Column, Terms, WideLane};
use crate::Exchange;
use crate::comparison::Relation;

/// Up to this many numbers are merged in a balanced tree, which takes 5 rounds and 41 reductions for 30
/// digits. More are merged in blocks of 1, 2, 3, ... digits, which takes 8 rounds and 30 reductions.
const MAX_BALANCED_COUNT: usize = 512;

/// The merge of the range that starts at the index `low` with the next one, which starts at `high`.
struct Merge {
    low: usize,
    high: usize,
    /// Whether the result is the root, or the lower operand of its own merge.
    is_reduced: bool,
}

impl<E: Exchange> WideLane<'_, E> {
    /// Returns unchecked shares of whether each secret number is greater, given its `ranges` from the
    /// lowest. The `is_equal` of that one is not read.
    pub(super) async fn merge_ranges(&mut self, mut ranges: Vec<Relation<Column>>) -> Column {
        let is_balanced = ranges[0].is_greater.len() <= MAX_BALANCED_COUNT;
        let mut rounds = Vec::new();
        plan_merges(0..ranges.len(), is_balanced, true, &mut rounds);
        // By range, the products that its `is_greater` still lacks.
        let mut pending_terms = vec![Terms::new(); ranges.len()];
        for merges in rounds {
            let mut sums = Vec::new();
            for &Merge { low, high, is_reduced } in &merges {
                let is_equal = &ranges[high].is_equal;
                let mut terms = std::mem::take(&mut pending_terms[high]);
                terms.push([ranges[low].is_greater.clone(), is_equal.clone()]);
                match is_reduced {
                    true => sums.push(terms),
                    false => pending_terms[low] = terms,
                }
                sums.extend(
                    (low > 0).then(|| vec![[ranges[low].is_equal.clone(), is_equal.clone()]]),
                );
            }
            let mut results = self.multiply(sums).await.into_iter();
            let mut take_result = || results.next().expect("each sum has a result");
            for Merge { low, high, is_reduced } in merges {
                let is_greater = &ranges[high].is_greater;
                ranges[low].is_greater = match is_reduced {
                    true => add_columns(is_greater, &take_result()),
                    false => is_greater.clone(),
                };
                if low > 0 {
                    ranges[low].is_equal = take_result();
                }
            }
        }
        ranges.swap_remove(0).is_greater
    }
}

/// Adds the merges of the ranges with the `indices` to `rounds`, and returns how many rounds they take.
fn plan_merges(
    indices: Range<usize>,
    is_balanced: bool,
    is_reduced: bool,
    rounds: &mut Vec<Vec<Merge>>,
) -> usize {
    let (low, length) = (indices.start, indices.len());
    let low_length = match (length, is_balanced, low) {
        (1, ..) => return 0,
        (_, true, _) => length.next_power_of_two() / 2,
        // The lowest range and the whole blocks of 1, 2, 3, ... digits that leave a last block.
        (_, false, 0) => {
            let lengths = (0..).map(|block_count| 1 + block_count * (block_count + 1) / 2);
            lengths.take_while(|&low_length| low_length < length).last().expect("length exceeds 1")
        }
        // A block grows downwards by one digit in each round.
        _ => 1,
    };
    let high = low + low_length;
    let round = plan_merges(low..high, is_balanced, true, rounds).max(plan_merges(
        high..indices.end,
        is_balanced,
        false,
        rounds,
    ));
    rounds.resize_with(rounds.len().max(round + 1), Vec::new);
    rounds[round].push(Merge { low, high, is_reduced });
    round + 1
}

fn add_columns(left: &[Element], right: &[Element]) -> Column {
    left.iter().zip(right).map(|(&left, &right)| left + right).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thirty_digits_take_the_documented_rounds_and_reductions() {
        for (is_balanced, expected) in [(true, (5, 41)), (false, (8, 30))] {
            let mut rounds = Vec::new();
            plan_merges(0..31, is_balanced, true, &mut rounds);
            let count_sums = |it: &Merge| usize::from(it.is_reduced) + usize::from(it.low > 0);
            assert_eq!((rounds.len(), rounds.iter().flatten().map(count_sums).sum()), expected);
        }
    }
}
