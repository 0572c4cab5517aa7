//! Assembles the certificate of a transaction from the gateway's memory or from the ledger.

use std::time::Duration;

use curlew_api::{PaymentState, Wait};
use curlew_http::{BackendError, GatewayBackend};
use curlew_indexer::index::Index;
use curlew_messages::certificate::TransactionCertificate;
use curlew_messages::evidence::Evidence;

use super::backend::{Backend, create_unavailable_error};
use super::index_wait::IndexWait;

/// How long a request waits for the ledger to record a verdict that the holders have signed.
const RECORDING_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the final certificate of `position`. It returns a provisional one only if this process
/// has the holders' votes, and the ledger has not recorded them within [`RECORDING_TIMEOUT`].
pub(super) async fn get_certificate(
    backend: &Backend,
    position: u64,
) -> Result<TransactionCertificate, BackendError> {
    // The client may have the position from another of the member's processes.
    if backend.find_batch(position).await?.is_none() {
        backend.synchronize_states().await?;
    }
    let mut wait = IndexWait::start(&backend.driver.change_time, RECORDING_TIMEOUT);
    loop {
        // The sender's gateway has a verdict before the ledger, and so before this one.
        let batch = backend.find_batch(position).await?;
        let state = batch.map(|batch| batch.get_state(position));
        let is_open = state.is_some_and(|state| !state.satisfies(Wait::Verdict));
        if is_open && wait.wait_for_change().await {
            continue;
        }
        let (local, beacon_key) = backend.collect_local_evidence(position).await?;
        let (batch, index) = backend
            .find_accepted(position, backend.find_batch(position))
            .await?
            .ok_or(match state {
            Some(PaymentState::Pending) => BackendError::VerdictPending,
            _ => BackendError::NotFound,
        })?;
        if batch.written_off.contains(index) {
            return Err(BackendError::WrittenOff);
        }
        // Votes in memory can be ahead of the index, and no later read may show less.
        batch.verdicts.get(index).ok_or(BackendError::VerdictPending)?;
        let is_unrecorded = local.inclusion.is_some() && local.recording.is_none();
        if is_unrecorded && wait.wait_for_change().await {
            continue;
        }
        let assemble = |mut evidence: Evidence| {
            evidence.merge(local.clone());
            // A ledger node that omits the recording must not make the certificate provisional.
            (evidence.assemble(&backend.driver.get_network(), &beacon_key, position))
                .filter(|certificate| is_unrecorded || !certificate.claims.provisional)
        };
        if let Some(certificate) = assemble(Evidence::default()) {
            return Ok(certificate.into());
        }
        let (network, floor) = (
            backend.driver.get_network(),
            backend.read_index(Index::get_coverage).await?.get_floor(),
        );
        let fetched = backend.ledger.fetch_certificate(
            &network,
            &beacon_key,
            (&batch, position),
            floor,
            assemble,
        );
        return (fetched.await)
            .ok_or_else(|| create_unavailable_error("no ledger node supplied the signatures"));
    }
}
