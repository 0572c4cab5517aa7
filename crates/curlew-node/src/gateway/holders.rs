//! Waits until the index has the holders of transactions.

use std::ops::Range;

use curlew_http::BackendError;
use curlew_indexer::holder_reports::CLOSING_TIMEOUT;

use super::backend::Backend;
use super::index_wait::IndexWait;

/// Waits for the batches at `positions` that are ordered so far, and returns whether all are closed.
pub(super) async fn wait_until_closed(
    backend: &Backend,
    mut positions: Range<u64>,
) -> Result<bool, BackendError> {
    let mut wait = IndexWait::start(&backend.driver.change_time, CLOSING_TIMEOUT);
    loop {
        let call = backend.call_driver(|driver| Ok(driver.gateway.find_open_positions(positions)));
        match call.await? {
            None => return Ok(true),
            Some(open_positions) => positions = open_positions,
        }
        if !wait.wait_for_change().await {
            return Ok(false);
        }
    }
}
