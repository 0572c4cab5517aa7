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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parallel_map_keeps_the_order_for_any_chunk_length() {
        for (item_count, chunk_length) in [(0, 1), (1, 4), (7, 1), (7, 3), (512, 4)] {
            let outputs = map_in_parallel((0..item_count).collect(), chunk_length, |item| 2 * item);
            assert!(outputs.into_iter().eq((0..item_count).map(|item| 2 * item)));
        }
    }
}
