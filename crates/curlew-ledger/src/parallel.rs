//! Spreads the pure computations of a large block over the processors.

use rayon::prelude::*;

/// Below this many transactions, waking other threads costs more than it saves.
const MIN_PARALLEL_TRANSACTION_COUNT: usize = 4096;

/// Applies `function` to each of `items`, in parallel if their `transaction_count` is large.
pub(crate) fn map_items<T: Sync, U: Send>(
    items: &[T],
    transaction_count: usize,
    function: impl Fn(&T) -> U + Send + Sync,
) -> Vec<U> {
    match transaction_count < MIN_PARALLEL_TRANSACTION_COUNT {
        true => items.iter().map(function).collect(),
        false => items.par_iter().map(function).collect(),
    }
}
