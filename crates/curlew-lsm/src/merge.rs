//! The merge of sorted sources, and the choice of the runs to merge.

use std::io;
use std::ops::RangeInclusive;

use crate::Entry;

/// The least number of a merge's inputs is drawn from this range. Merges double in size from there, so
/// stores that receive the same rows start their large merges at different times. Merging fewer runs
/// would sync a file for almost every flush.
pub(crate) const MIN_INPUT_COUNTS: RangeInclusive<usize> = 4..=7;

/// Returns the entries of `sources` in ascending order. Of equal keys, that of the last source wins.
pub(crate) fn merge_entries(
    sources: impl Iterator<Item = impl Iterator<Item = io::Result<Entry>>>,
) -> impl Iterator<Item = io::Result<Entry>> {
    let mut sources: Vec<_> = sources.map(Iterator::peekable).collect();
    std::iter::from_fn(move || {
        // An error has the key `None`, which sorts first.
        let heads = sources.iter_mut().enumerate().rev().filter_map(|(index, source)| {
            Some((source.peek()?.as_ref().ok().map(|(key, _)| key), index))
        });
        let (_, index) = heads.min_by_key(|&(key, _)| key)?;
        let entry = sources[index].next()?;
        match &entry {
            Ok((key, _)) => {
                for source in &mut sources[..index] {
                    source.next_if(|older| older.as_ref().is_ok_and(|older| older.0 == key));
                }
            }
            Err(_) => sources.clear(),
        }
        Some(entry)
    })
}

/// Returns the index from which to merge adjacent runs with `byte_counts`, oldest first: that of the
/// first run that is no larger than all later ones together. The run count then stays logarithmic,
/// and so does the number of times that an entry is rewritten.
pub(crate) fn find_merge_start(byte_counts: &[u64], min_input_count: usize) -> Option<usize> {
    let last_start = byte_counts.len().checked_sub(min_input_count)?;
    (0..=last_start).find(|&index| byte_counts[index] <= byte_counts[index + 1..].iter().sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn run_count_and_write_amplification_are_logarithmic() {
        const FLUSH_COUNT: u64 = 1 << 20;
        let (mut byte_counts, mut merged_bytes) = (Vec::new(), 0);
        for _ in 0..FLUSH_COUNT {
            byte_counts.push(1);
            while let Some(start) = find_merge_start(&byte_counts, *MIN_INPUT_COUNTS.start()) {
                let byte_count = byte_counts.drain(start..).sum();
                byte_counts.push(byte_count);
                merged_bytes += byte_count;
            }
            assert!(byte_counts.len() <= 21, "{byte_counts:?}");
        }
        assert!(merged_bytes <= 10 * FLUSH_COUNT, "{merged_bytes}");
    }
}
