//! Requests between ledger nodes for what one of them lacks.

mod backfill;
mod blocks;
mod history;
mod probe;
mod scrub;
mod server;
mod snapshot;

pub use backfill::run_backfill;
pub use blocks::{obtain_block, prefetch_ancestors};
pub use probe::run_probe;
pub use scrub::run_scrub;
pub use server::serve_requests;
pub use snapshot::download_snapshot;

/// The most requests that a download of history has in flight.
const MAX_HISTORY_REQUESTS: usize = 6;
