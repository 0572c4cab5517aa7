//! Assembles the certificate of a transaction from the gateway's memory or from the ledger.

use std::time::Duration;

use curlew_api::{Finality, PaymentState, Wait};
use curlew_gateway::{AssemblyError, CertificateAssembler, Request, Response};
use curlew_http::{BackendError, RecencyQuery};
use curlew_indexer::index::{BatchRecord, Index};
use curlew_ledger_client::{PartRequest, verify_segment_proof};
use curlew_messages::certificate::{Certificate, TransactionCertificate};
use curlew_messages::evidence::Evidence;
use curlew_messages::message::{EvidenceRequest, Message};
use curlew_messages::segment::Floor;
use curlew_messages::{IndexSet, ProtocolVersion};

use super::backend::{Backend, NO_LEDGER_REASON, create_unavailable_error};
use super::index_wait::IndexWait;

/// How long a request for a certificate waits for the ledger to record a verdict that the holders have signed.
pub(super) const RECORDING_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the final certificate of `position`. It returns a provisional one only if a process of
/// the member has the holders' votes, and the ledger has not recorded them within `recording_timeout`.
pub(super) async fn get_certificate(
    backend: &Backend,
    position: u64,
    recording_timeout: Duration,
) -> Result<TransactionCertificate, BackendError> {
    let view = backend.driver.get_read_view();
    let result = assemble_certificate(backend, position, recording_timeout).await;
    if !matches!(result, Err(BackendError::VerdictPending | BackendError::Unavailable(_))) {
        return result;
    }
    let batch = backend.find_batch(position).await?;
    let is_own_payment = batch.as_ref().is_none_or(|it| it.member == backend.member);
    if view.is_replicated()
        && is_own_payment
        && let Some(certificate) = fetch_replica_certificate(backend, position).await
        && !batch.is_some_and(|it| it.supersedes_finality(position, certificate.claims.finality))
    {
        return Ok((*certificate).into());
    }
    let Err(BackendError::VerdictPending) = result else { return result };
    // The verdict may be in a block that this process lacks.
    backend.prove_recency(RecencyQuery::Periodic).await?;
    let view = backend.driver.get_read_view();
    match assemble_certificate(backend, position, Duration::ZERO).await {
        // The verdict of another member's payment is served only from a block.
        Err(error @ BackendError::VerdictPending) if is_own_payment => {
            let check = view.check_pending_verdict(backend.member, position);
            check.map_err(create_unavailable_error).and(Err(error))
        }
        result => result,
    }
}

/// Like [`get_certificate`], and also returns whether it says `voidable` without a proof of recency.
pub(super) async fn get_current_certificate(
    backend: &Backend,
    position: u64,
) -> Result<(TransactionCertificate, bool), BackendError> {
    let query_id = backend.select_query(RecencyQuery::Periodic).await?;
    let certificate = get_certificate(backend, position, RECORDING_TIMEOUT).await?;
    let finality = certificate.claims().finality;
    if finality != Some(Finality::Voidable) {
        return Ok((certificate, false));
    }
    let is_incomplete = backend.wait_for_query(query_id).await.is_err();
    // The finality changes at most once, so a second certificate needs no proof.
    match backend.find_batch(position).await? {
        Some(batch) if batch.supersedes_finality(position, finality) => {
            Ok((get_certificate(backend, position, RECORDING_TIMEOUT).await?, false))
        }
        _ => Ok((certificate, is_incomplete)),
    }
}

/// Returns the certificate from the member's process that dealt `position`, if that serves its verdict.
async fn fetch_replica_certificate(backend: &Backend, position: u64) -> Option<Box<Certificate>> {
    let convert =
        |_: &mut _, it| if let Response::FoundCertificate(it) = it { Some(it) } else { None };
    backend.execute_request(Request::FindCertificate(position), convert).await.ok()?
}

async fn assemble_certificate(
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
        let assembler = assembler.with_network(backend.driver.get_network());
        let floor = backend.read_index(Index::get_coverage).await?.get_floor();
        let fetch = fetch_certificate(backend, &assembler, (&batch, position), floor);
        return assembler.assemble_or_fetch(&batch, fetch).await.map_err(|error| match error {
            AssemblyError::WrittenOff => BackendError::WrittenOff,
            AssemblyError::VerdictPending => BackendError::VerdictPending,
            AssemblyError::UnprovenVoid | AssemblyError::MissingEvidence => {
                BackendError::Unavailable(error.to_string())
            }
        });
    }
}

/// Returns the certificate of `position`, from the parts of its whole anonymity set. The requests for own
/// payments would otherwise show which of them have one receiver.
async fn fetch_certificate(
    backend: &Backend,
    assembler: &CertificateAssembler,
    (batch, position): (&BatchRecord, u64),
    floor: Floor,
) -> Option<TransactionCertificate> {
    let (set, batches) = backend.read_anonymity_set(position).await.ok()?;
    let (network, index) =
        (backend.driver.get_network(), (position - batch.first_position) as usize);
    let verify = |replies: Vec<Message<'_>>| {
        let mut collected = Evidence::default();
        for reply in replies {
            let Message::BatchEvidence { evidence, .. } = reply else {
                return verify_segment_proof(&network, assembler.beacon_key(), position, reply);
            };
            collected.merge(evidence?.select_transaction(batch.first_position, index));
        }
        assembler.assemble_with(batch, collected).map(Into::into)
    };
    let list_all = |floor| batches.iter().flat_map(|it| list_requests(it, &set, floor)).collect();
    let mut requests: Vec<_> = list_all(floor);
    // One request for each position would take at least 32 round trips.
    if network.member_version() >= ProtocolVersion::V4 {
        let mut positions = Vec::new();
        requests.retain(|request| {
            let &PartRequest::SegmentProof(position) = request else { return true };
            positions.push(position);
            false
        });
        requests.extend(PartRequest::group_segment_proofs(positions));
    }
    let certificate = backend.segments.sets.fetch_parts(&requests, position, verify).await;
    if certificate.is_some() || !batches.iter().any(|batch| batch.has_evidence_blocks(floor)) {
        return certificate;
    }
    // The ledger nodes may have pruned the blocks since. No segment has the latest positions, and a
    // request for several would fail as a whole.
    let requests: Vec<_> = list_all(Floor { height: u64::MAX, ..floor });
    backend.segments.sets.fetch_parts(&requests, position, verify).await
}

/// Returns the requests for the certificates of the ascending positions `set` that are in `batch`.
fn list_requests(batch: &BatchRecord, set: &[u64], floor: Floor) -> Vec<PartRequest> {
    let get_position = |index| batch.first_position + index as u64;
    let is_selected = |&index: &usize| set.binary_search(&get_position(index)).is_ok();
    let indices = IndexSet::from_iter(batch.verdicts.indices().iter().filter(is_selected));
    if indices.is_empty() || !batch.has_evidence_blocks(floor) {
        return indices.iter().map(get_position).map(PartRequest::SegmentProof).collect();
    }
    let parts = batch.heights.chunks(EvidenceRequest::MAX_HEIGHT_COUNT);
    parts
        .map(|part| PartRequest::BatchEvidence(batch.first_position, indices, part.into()))
        .collect()
}
