//! Waits until the index has the holders of transactions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use curlew_http::BackendError;
use curlew_indexer::holder_reports::CLOSING_TIMEOUT;

use super::backend::Backend;
use super::index_wait::IndexWait;

/// Counts the transactions by their holders outside `unavailable_auditors`. It also returns the duration
/// of the count itself, without the waits for the ledger.
pub(super) async fn count_holders(
    backend: &Backend,
    unavailable_auditors: &[String],
) -> Result<(BTreeMap<u8, u64>, Duration), BackendError> {
    let are_closed = wait_until_closed(backend, 0..u64::MAX).await?;
    let network = backend.driver.get_network();
    let lost = unavailable_auditors.iter().map(|name| {
        let auditor = network.find_auditor(name);
        auditor.ok_or_else(|| BackendError::UnknownAuditor(name.clone()))
    });
    let lost = lost.collect::<Result<BTreeSet<_>, _>>()?;
    backend.read_holder_counts(network, lost, !are_closed).await
}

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
