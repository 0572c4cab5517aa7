//! Spreads the pure computations of a large block over the processors.

use curlew_crypto::parallel::map_in_parallel;

/// The fewest transactions that repay the wake-up of another thread.
const MIN_TRANSACTIONS_PER_THREAD: usize = 2048;

/// Applies `function` to each of `items`, in parallel if their `transaction_count` is large.
pub(crate) fn map_items<T: Sync, U: Send>(
    items: &[T],
    transaction_count: usize,
    function: impl Fn(&T) -> U + Send + Sync,
) -> Vec<U> {
    let chunk_length = (items.len() * MIN_TRANSACTIONS_PER_THREAD) / transaction_count.max(1);
    map_in_parallel(items.iter().collect(), chunk_length.max(1), function)
}
