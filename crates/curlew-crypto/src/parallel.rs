//! Divides CPU-bound work among threads. The result does not depend on their number.

mod pool;

use std::num::NonZeroUsize;
use std::sync::LazyLock;

use parking_lot::Mutex;

/// The environment variable with the most threads for one computation. The default is the number of
/// processors.
pub const THREAD_COUNT_VARIABLE: &str = "CURLEW_COMPUTE_THREADS";

static THREAD_COUNT: LazyLock<usize> = LazyLock::new(|| {
    let configured = std::env::var(THREAD_COUNT_VARIABLE).ok().and_then(|text| text.parse().ok());
    configured.or_else(|| std::thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get)
});

/// Maps `items` in order, on the calling thread and on idle threads of the process's pool. Each takes
/// `chunk_length` items at a time, which should be about a millisecond of work. With fewer than two whole
/// chunks, no other thread is woken.
pub fn map_in_parallel<T: Send, U: Send>(
    items: Vec<T>,
    chunk_length: usize,
    function: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    let item_count = items.len();
    if item_count < 2 * chunk_length || *THREAD_COUNT == 1 {
        return items.into_iter().map(function).collect();
    }
    let chunks = split_into_chunks(items, chunk_length);
    let mut results = Vec::from_iter(chunks.iter().map(|_| None));
    let queue = Mutex::new(chunks.into_iter().zip(&mut results));
    let helper_count = THREAD_COUNT.min(item_count / chunk_length) - 1;
    pool::run_with_helpers(helper_count, *THREAD_COUNT - 1, &|| {
        for (chunk, result) in std::iter::from_fn(|| queue.lock().next()) {
            *result = Some(Vec::from_iter(chunk.into_iter().map(&function)));
        }
    });
    let mut outputs = Vec::with_capacity(item_count);
    results.into_iter().for_each(|result| outputs.extend(result.expect("`function` panicked")));
    outputs
}

/// Returns at least one chunk.
fn split_into_chunks<T>(mut items: Vec<T>, chunk_length: usize) -> Vec<Vec<T>> {
    let starts = (chunk_length..items.len()).step_by(chunk_length);
    let mut chunks = Vec::from_iter(starts.rev().map(|start| items.split_off(start)));
    chunks.push(items);
    chunks.reverse();
    chunks
}

/// Returns at most `thread_count` chunks, of which all but the last have whole units.
fn split_into_units<T>(items: Vec<T>, unit_length: usize, thread_count: usize) -> Vec<Vec<T>> {
    let chunk_length = items.len().div_ceil(thread_count).max(1).next_multiple_of(unit_length);
    split_into_chunks(items, chunk_length)
}

/// Cuts `items` into at most one consecutive chunk for each thread, and maps those in order. The length
/// of every chunk but the last is a multiple of `unit_length`. Empty `items` give one empty chunk.
///
/// It suits work with a cost for each chunk. The caller must combine the results so that the boundaries
/// have no effect.
pub fn map_chunks_in_parallel<T: Send, U: Send>(
    items: Vec<T>,
    unit_length: usize,
    function: impl Fn(Vec<T>) -> U + Send + Sync,
) -> Vec<U> {
    map_in_parallel(split_into_units(items, unit_length, *THREAD_COUNT), 1, function)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_are_consecutive_whole_units_and_at_most_one_for_each_thread() {
        for (item_count, expected) in [(0, &[0][..]), (4, &[4]), (5, &[4, 1]), (17, &[8, 8, 1])] {
            let chunks = split_into_units((0..item_count).collect(), 4, 3);
            assert_eq!(Vec::from_iter(chunks.iter().map(Vec::len)), expected);
            assert!(chunks.concat().into_iter().eq(0..item_count));
        }
    }

    #[test]
    fn concurrent_and_nested_maps_of_borrowed_data_finish() {
        std::thread::scope(|scope| {
            for _ in 0..8 {
                scope.spawn(|| {
                    for round in 0..200 {
                        let terms = [round; 5];
                        let add_terms = |factor: usize| -> usize {
                            map_in_parallel(terms.iter().collect(), 1, |it| factor * it)
                                .iter()
                                .sum()
                        };
                        let expected = [5 * round, 10 * round, 15 * round];
                        assert_eq!(map_in_parallel(vec![1, 2, 3], 1, add_terms), expected);
                    }
                });
            }
        });
    }

    #[test]
    fn panic_on_any_item_reaches_the_caller() {
        for failing_item in 0..4 {
            let check_item = |item| assert_ne!(item, failing_item);
            let map_items = || map_in_parallel((0..4).collect(), 1, check_item);
            assert!(std::panic::catch_unwind(map_items).is_err());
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
