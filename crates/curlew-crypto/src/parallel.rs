//! Divides CPU-bound work among threads. The result does not depend on their number.

use rayon::iter::{IndexedParallelIterator, IntoParallelIterator, ParallelIterator};

/// Maps `items` in order. Each thread takes at least `min_chunk_length` of them, which should be
/// several hundred microseconds of work; with fewer than two chunks, only the calling thread works.
///
/// The threads are those of the caller's rayon pool, or else of the global one. `RAYON_NUM_THREADS`
/// sets its size, and the default is the number of processors.
pub fn map_in_parallel<T: Send, U: Send>(
    items: Vec<T>,
    min_chunk_length: usize,
    function: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    if items.len() < 2 * min_chunk_length || rayon::current_num_threads() == 1 {
        return items.into_iter().map(function).collect();
    }
    items.into_par_iter().with_min_len(min_chunk_length).map(function).collect()
}

/// Cuts `items` into at most one consecutive chunk for each thread, and maps those in order. The length
/// of every chunk but the last is a multiple of `unit_length`. Empty `items` give one empty chunk.
///
/// It suits work with a cost for each chunk. The caller must combine the results so that the boundaries
/// have no effect.
pub fn map_chunks_in_parallel<T: Send, U: Send>(
    mut items: Vec<T>,
    unit_length: usize,
    function: impl Fn(Vec<T>) -> U + Send + Sync,
) -> Vec<U> {
    let thread_count = if items.len() > unit_length { rayon::current_num_threads() } else { 1 };
    let chunk_length = items.len().div_ceil(thread_count).max(1).next_multiple_of(unit_length);
    let starts = (chunk_length..items.len()).step_by(chunk_length);
    let mut chunks = Vec::from_iter(starts.rev().map(|start| items.split_off(start)));
    chunks.push(items);
    chunks.reverse();
    map_in_parallel(chunks, 1, function)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_are_consecutive_whole_units_and_at_most_one_for_each_thread() {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(3).build().unwrap();
        for (item_count, expected) in [(0, &[0][..]), (4, &[4]), (5, &[4, 1]), (17, &[8, 8, 1])] {
            let chunks =
                pool.install(|| map_chunks_in_parallel((0..item_count).collect(), 4, |it| it));
            assert_eq!(Vec::from_iter(chunks.iter().map(Vec::len)), expected);
            assert!(chunks.concat().into_iter().eq(0..item_count));
        }
    }

    #[test]
    fn parallel_map_keeps_the_order_for_any_chunk_length() {
        for (item_count, chunk_length) in [(0, 1), (1, 4), (7, 1), (7, 3), (512, 4)] {
            let outputs = map_in_parallel((0..item_count).collect(), chunk_length, |item| 2 * item);
            assert!(outputs.into_iter().eq((0..item_count).map(|item| 2 * item)));
        }
    }
}
