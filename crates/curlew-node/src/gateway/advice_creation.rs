//! Creates the advices of the member's own payments.
//!
//! A member requests them by receiver, so ledger nodes are asked only for whole anonymity sets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::Digest;
use curlew_crypto::merkle::MerkleTree;
use curlew_gateway::TaggedPayment;
use curlew_http::{AdviceProof, BackendError, ItemResults, NewPayment};
use curlew_indexer::index::{BatchRecord, Index, PaymentRow};
use curlew_indexer::subjects::Subject;
use curlew_ledger_client::PartRequest;
use curlew_messages::certificate::advice::AdvisedTransaction;
use curlew_messages::message::Message;
use curlew_messages::segment::Floor;
use curlew_messages::{IndexSet, ProtocolVersion};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::Instant;

use super::advices::{ADVICE_TIMEOUT, wait_for_verdicts};
use super::backend::{Backend, create_unavailable_error};
use super::certificates::{RECORDING_TIMEOUT, get_certificate};
use super::index_wait::IndexWait;
use super::signed_references::{select_references, sign_references};

/// The most batches or certificates that one request works on at once.
const FETCH_CONCURRENCY: usize = 4;
/// A request starts no further certificate after this long, so that it ends within the API's timeout.
const CERTIFICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a request waits for a background import to reach its payments.
const IMPORT_TIMEOUT: Duration = Duration::from_secs(4);

/// The leaves of a batch, and their verified tree.
type BatchTree = (Vec<Digest>, MerkleTree);

/// A payment of the request that has its verdicts.
struct AuditedPayment {
    /// The index in the request.
    index: usize,
    tagged: TaggedPayment,
    row: PaymentRow,
    batch: Arc<BatchRecord>,
}

pub(super) async fn create_advices(
    backend: &Backend,
    payments: Vec<NewPayment>,
    is_compact: bool,
) -> ItemResults<AdviceProof> {
    let deadline = Instant::now() + CERTIFICATION_TIMEOUT;
    let network = backend.driver.get_network();
    let references = Vec::from_iter(payments.iter().map(|new| select_references(&network, new)));
    let payments = Vec::from_iter(payments.into_iter().map(|new| backend.tag_payment(new)));
    let rows = find_rows(backend, &payments).await?;
    let batches =
        wait_for_verdicts(backend, rows.iter().flatten().map(|row| row.position).collect()).await?;
    if is_compact {
        wait_for_recordings(backend, batches.keys().copied().collect()).await?;
    }
    let floor = backend.read_index(Index::get_coverage).await?.get_floor();
    // Before member version 5, no certificate shows a void within its window. A compact advice states no finality.
    let lacks_void_events = network.member_version() < ProtocolVersion::V5;
    let omits_certificate = |AuditedPayment { row, batch, .. }: &AuditedPayment| {
        (is_compact || lacks_void_events && batch.needs_void_event(row.position))
            && has_leaves(batch, floor)
    };
    let (mut results, mut compact, mut certified) = (Vec::new(), Vec::new(), Vec::new());
    for (index, (tagged, row)) in payments.into_iter().zip(rows).enumerate() {
        match row.and_then(|row| {
            Ok(AuditedPayment { index, tagged, row, batch: batches[&row.position].clone()?.0 })
        }) {
            Ok(payment) if omits_certificate(&payment) => compact.push(payment),
            Ok(payment) => certified.push(payment),
            Err(error) => results.push((index, Err(error))),
        }
    }
    let mut trees = fetch_trees(backend, &compact, floor).await?.unwrap_or_default();
    let mut by_batch = BTreeMap::<_, Vec<_>>::new();
    compact
        .into_iter()
        .for_each(|it| by_batch.entry(it.batch.first_position).or_default().push(it));
    let by_batch = Vec::from_iter(by_batch.into_iter().map(|(first_position, payments)| {
        create_compact_proofs(backend, trees.remove(&first_position), payments)
    }));
    let by_batch: Vec<_> = stream::iter(by_batch).buffered(FETCH_CONCURRENCY).try_collect().await?;
    for (payment, proof) in by_batch.into_iter().flatten() {
        match proof {
            Some(proof) => results.push((payment.index, Ok(proof))),
            None => certified.push(payment),
        }
    }
    let proofs = Vec::from_iter(certified.iter().map(|it| create_certified_proof(backend, it)));
    let proofs = collect_until(deadline, proofs).await;
    results.extend(certified.iter().map(|payment| payment.index).zip(proofs));
    results.sort_by_key(|&(index, _)| index);
    let first_key = backend.keys.first.clone();
    let sign_proof = move |(index, mut result): (usize, Result<AdviceProof, BackendError>)| {
        if let (Some(references), Ok(proof)) = (references[index], &mut result) {
            sign_references(&network, &*first_key, references, proof);
        }
        result
    };
    curlew_http::RequestWork::default().map_items(results, sign_proof).await
}

/// Waits until the ledger has recorded the verdicts of `positions`, which a receiver needs for a compact advice.
/// In a stall it returns after [`RECORDING_TIMEOUT`].
async fn wait_for_recordings(backend: &Backend, positions: Arc<[u64]>) -> Result<(), BackendError> {
    let mut wait = IndexWait::start(&backend.driver.change_time, RECORDING_TIMEOUT);
    loop {
        let positions = positions.clone();
        let is_unrecorded = backend.call_driver(move |driver| {
            Ok(positions.iter().any(|&it| driver.gateway.is_unrecorded(it)))
        });
        if !is_unrecorded.await? || !wait.wait_for_change().await {
            return Ok(());
        }
    }
}

/// Returns the outputs of `futures`. After `deadline` it starts only the first, so that every repetition of
/// a request makes progress.
async fn collect_until<T>(
    deadline: Instant,
    futures: Vec<impl Future<Output = Result<T, BackendError>>>,
) -> Vec<Result<T, BackendError>> {
    let futures =
        Vec::from_iter(futures.into_iter().enumerate().map(|(index, future)| async move {
            if index > 0 && Instant::now() >= deadline {
                return Err(create_unavailable_error(
                    "the request had no time left for this payment's certificate; send it again",
                ));
            }
            future.await
        }));
    stream::iter(futures).buffered(FETCH_CONCURRENCY).collect().await
}

/// Returns the row of the accepted attempt of each of `payments`.
async fn find_rows(backend: &Backend, payments: &[TaggedPayment]) -> ItemResults<PaymentRow> {
    let id_tags = Vec::from_iter(payments.iter().map(|payment| payment.id_tag));
    // A query would show the ledger nodes which payments share a request, and so a receiver.
    backend.wait_for_import(id_tags.iter().copied().map(Subject), IMPORT_TIMEOUT).await?;
    let states = backend.find_payments(id_tags.clone()).await?.into_iter();
    let positions =
        Vec::from_iter(states.map(|state| state?.get_position().ok_or(BackendError::NotAccepted)));
    // The payments of the member's other processes reach the index after their blocks.
    let mut wait = IndexWait::start(&backend.driver.change_time, ADVICE_TIMEOUT);
    loop {
        let id_tags = id_tags.clone();
        let rows: Vec<_> = backend
            .read_index(|index| {
                id_tags.into_iter().map(|it| index.get_resolved_payment(it)).collect()
            })
            .await?;
        let mut is_complete = true;
        let results = Vec::from_iter(rows.into_iter().zip(&positions).zip(payments).map(
            |((row, position), payment)| {
                let row = match position {
                    // Other content is a conflict, whatever the verdicts are.
                    Err(BackendError::VerdictUnavailable) => row,
                    Err(error) => return Err(error.clone()),
                    Ok(position) => row.filter(|row| row.position == *position),
                };
                is_complete &= row.is_some();
                let row = row.ok_or_else(|| {
                    create_unavailable_error("the gateway's index lacks the payment so far")
                })?;
                let content_key = payment.find_content_key(&backend.keys, row.content_tag);
                content_key.ok_or_else(|| explain_conflict(backend, payment, &row))?;
                position.clone().map(|_| row)
            },
        ));
        if is_complete || !wait.wait_for_change().await {
            return Ok(results);
        }
    }
}

/// Returns why no key of the gateway gives `payment` the content tag of `row`.
pub(super) fn explain_conflict(
    backend: &Backend,
    payment: &TaggedPayment,
    row: &PaymentRow,
) -> BackendError {
    match backend.keys.find_session_key(&backend.driver.get_network(), backend.member, row.session)
    {
        Ok(None) if row.settlement_date == payment.payment.settlement_date => BackendError::LostKey,
        _ => BackendError::Conflict,
    }
}

/// Whether ledger nodes have the leaves of `batch`, and the index has their root.
fn has_leaves(batch: &BatchRecord, floor: Floor) -> bool {
    batch.has_evidence_blocks(floor) && batch.commitment_root.is_some()
}

/// Returns the leaves and the tree of each batch of `payments` by its first position, unless no ledger node
/// supplies them. It requests every batch of their anonymity sets.
async fn fetch_trees(
    backend: &Backend,
    payments: &[AuditedPayment],
    floor: Floor,
) -> Result<Option<BTreeMap<u64, BatchTree>>, BackendError> {
    if payments.is_empty() {
        return Ok(None);
    }
    let (mut heights, mut set) = (BTreeMap::new(), Vec::new());
    for position in BTreeSet::from_iter(payments.iter().map(|it| it.row.position)) {
        if set.binary_search(&position).is_ok() {
            continue;
        }
        let batches;
        (set, batches) = backend.read_anonymity_set(position).await?;
        let is_in_set = |batch: &&BatchRecord| {
            let index = set.partition_point(|&it| it < batch.first_position);
            set.get(index).is_some_and(|it| batch.positions().contains(it))
        };
        let batches = batches.iter().filter(is_in_set).filter(|it| has_leaves(it, floor));
        heights.extend(batches.map(|batch| (batch.first_position, batch.heights[0])));
    }
    let roots = BTreeMap::from_iter(
        payments.iter().map(|it| (it.batch.first_position, it.batch.commitment_root)),
    );
    let is_needed = Vec::from_iter(heights.keys().map(|batch| roots.contains_key(batch)));
    // Every reply has all leaves of the batch.
    let create_request =
        |(batch, height)| PartRequest::BatchEvidence(batch, IndexSet::from_iter([0]), vec![height]);
    let requests = Vec::from_iter(heights.into_iter().map(create_request));
    let verify = |replies: Vec<Message<'_>>| {
        let build_tree = |(reply, (&batch, &root))| {
            let Message::BatchEvidence { evidence, .. } = reply else { return None };
            let leaves = evidence?.list_leaves();
            let tree = MerkleTree::new(leaves.clone());
            (Some(tree.root()) == root).then_some((batch, (leaves, tree)))
        };
        let trees =
            replies.into_iter().zip(&roots).map(build_tree).collect::<Option<BTreeMap<_, _>>>();
        trees.filter(|trees| trees.len() == roots.len())
    };
    Ok(backend
        .segments
        .sets
        .fetch_selected_parts(&requests, |index| is_needed[index], verify)
        .await)
}

/// Returns the `payments` of one batch with their proofs. It has none without the batch's `tree`, or if a
/// payment is of release 0.1.0.
async fn create_compact_proofs(
    backend: &Backend,
    tree: Option<BatchTree>,
    payments: Vec<AuditedPayment>,
) -> Result<Vec<(AuditedPayment, Option<AdviceProof>)>, BackendError> {
    let policy = backend.policies.load_policy(payments[0].batch.policy_version).await?;
    let (network, keys) = (backend.driver.get_network(), backend.keys.clone());
    let create_proof = move |AuditedPayment { tagged, row, batch, .. }: &AuditedPayment| {
        let ((leaves, tree), index) =
            (tree.as_ref()?, (row.position - batch.first_position) as usize);
        let opening = tagged.open_leaf(&network, &keys, &policy, row, leaves[index])?;
        let digests = [leaves[index]].into_iter().chain(tree.prove([index]));
        let inclusion = digests.flat_map(|Digest(bytes)| bytes).collect();
        Some(AdviceProof {
            position: row.position,
            opening: opening.to_bytes(),
            certificate: None,
            inclusion,
            reference_signature: None,
        })
    };
    let attach_proof = move |payment| {
        let proof = create_proof(&payment);
        (payment, proof)
    };
    curlew_http::RequestWork::default().map_items(payments, attach_proof).await
}

async fn create_certified_proof(
    backend: &Backend,
    AuditedPayment { tagged, row, .. }: &AuditedPayment,
) -> Result<AdviceProof, BackendError> {
    let position = row.position;
    let certificate = get_certificate(backend, position, ADVICE_TIMEOUT).await?;
    // Once the verdict has left the receiver's index, only the certificate shows that it is recorded.
    if certificate.claims().provisional {
        return Err(BackendError::VerdictPending);
    }
    let policy = backend.policies.load_policy(certificate.claims().policy_version).await?;
    let (_, terms, commitment) = certificate.get_commitment();
    // The screening keys follow the member version at the position, which the genesis does not have.
    let network = backend.driver.get_network();
    let opening = (tagged.create_opening(
        &network,
        &backend.keys,
        &policy,
        row,
        terms.size_class,
        commitment,
    ))
    .ok_or(BackendError::Conflict)?;
    let transaction = AdvisedTransaction::from_certificate(&certificate);
    transaction.open_payment(&network, &policy, &tagged.payment, &opening).map_err(|error| {
        BackendError::Mismatch(format!("{error} under any key that the gateway has"))
    })?;
    let certificate = Some(serde_json::json!(certificate));
    Ok(AdviceProof {
        position,
        opening: opening.to_bytes(),
        certificate,
        inclusion: Vec::new(),
        reference_signature: None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_certificates_give_a_prefix_of_results_within_the_timeout() {
        let start = Instant::now();
        for expected_count in [4 * FETCH_CONCURRENCY, 1] {
            let create_proof = |_| async {
                tokio::time::sleep(CERTIFICATION_TIMEOUT / 4).await;
                Ok(())
            };
            let proofs = (0..100).map(create_proof).collect();
            let results = collect_until(start + CERTIFICATION_TIMEOUT, proofs).await;
            let (created, deferred) = results.split_at(expected_count);
            assert!(created.iter().all(Result::is_ok));
            assert!(deferred.iter().all(|it| matches!(it, Err(BackendError::Unavailable(_)))));
        }
    }
}
