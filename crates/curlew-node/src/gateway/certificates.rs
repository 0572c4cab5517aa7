//! Assembles the certificate of a transaction from the gateway's memory or from the ledger.

use std::time::Duration;

use curlew_api::{PaymentState, Wait};
use curlew_gateway::AssemblyError;
use curlew_http::{BackendError, RecencyQuery};
use curlew_indexer::index::Index;
use curlew_messages::certificate::TransactionCertificate;

use super::backend::{Backend, NO_LEDGER_REASON, create_unavailable_error};
use super::index_wait::IndexWait;

/// How long a request for a certificate waits for the ledger to record a verdict that the holders have signed.
pub(super) const RECORDING_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the final certificate of `position`. It returns a provisional one only if this process
/// has the holders' votes, and the ledger has not recorded them within `recording_timeout`.
pub(super) async fn get_certificate(
    backend: &Backend,
    position: u64,
    recording_timeout: Duration,
) -> Result<TransactionCertificate, BackendError> {
    // The client may have the position from a gateway that is ahead of this one.
    if backend.find_batch(position).await?.is_none() {
        backend.prove_recency(RecencyQuery::Immediate).await?;
    }
    let mut wait = IndexWait::start(&backend.driver.change_time, recording_timeout);
    loop {
        // The sender's gateway has a verdict before the ledger, and so before this one.
        let batch = backend.find_batch(position).await?;
        let state = batch.map(|batch| batch.get_state(position));
        let is_open = state.is_some_and(|state| !state.satisfies(Wait::Verdict));
        if is_open && wait.wait_for_change().await {
            continue;
        }
        let assembler = backend.call_driver(move |it| Ok(it.gateway.create_assembler(position)));
        let assembler =
            assembler.await?.ok_or_else(|| create_unavailable_error(NO_LEDGER_REASON))?;
        let (batch, _) = backend
            .find_accepted(position, backend.find_batch(position))
            .await?
            .ok_or(match state {
                Some(PaymentState::Pending) => BackendError::VerdictPending,
                _ => BackendError::NotFound,
            })?;
        let is_unrecorded = assembler.check_verdict(&batch).is_ok() && assembler.is_unrecorded();
        if is_unrecorded && wait.wait_for_change().await {
            continue;
        }
        let network = backend.driver.get_network();
        let assembler = assembler.with_network(network.clone());
        let fetch = backend.ledger.fetch_certificate(
            &network,
            assembler.beacon_key(),
            (&batch, position),
            backend.read_index(Index::get_coverage).await?.get_floor(),
            |evidence| assembler.assemble_with(evidence),
        );
        return assembler.assemble_or_fetch(&batch, fetch).await.map_err(|error| match error {
            AssemblyError::WrittenOff => BackendError::WrittenOff,
            AssemblyError::VerdictPending => BackendError::VerdictPending,
            AssemblyError::MissingEvidence => BackendError::Unavailable(error.to_string()),
        });
    }
}
