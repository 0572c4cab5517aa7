//! Compares a payment with those of earlier releases, and marks the results that their data leaves open.
//!
//! Up to release 0.2.0, a content tag covers no address line, but the commitment has the screening keys of each.
//! Neither has the references or the field of a party. Up to 0.3.0, no id tag follows from a UETR.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use curlew_crypto::Digest;
use curlew_gateway::TaggedPayment;
use curlew_http::{BackendError, GatewayBackend, KnownAttempt, NewPayment, Submission};
use curlew_indexer::index::{BatchRecord, Index, PaymentRow};
use curlew_indexer::subjects::Subject;
use curlew_messages::ProtocolVersion;
use curlew_messages::maintenance::day::Group;
use curlew_rules::{Outcome, Payment, Policy, derive_party_keys, is_uetr_id};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, timeout_at};

use crate::gateway::backend::{Backend, create_unavailable_error, run_blocking};

/// The most batches whose commitments one request fetches at once.
const FETCH_CONCURRENCY: usize = 8;

/// How long a request waits for commitments that only repetitions without address lines need.
const OPTIONAL_FETCH_TIMEOUT: Duration = Duration::from_secs(10);

/// The same for a gateway that is not ready, and so may reach no ledger node.
const OUTAGE_FETCH_TIMEOUT: Duration = Duration::from_secs(1);

/// A payment of the request that matches the content tag of an earlier release.
struct Repetition {
    /// The index in the request.
    index: usize,
    tagged: TaggedPayment,
    row: PaymentRow,
}

/// The repetitions of the accepted payments of one batch.
type BatchRepetitions = (BatchRecord, Vec<Repetition>);

/// Returns the indices of the `payments` that an earlier release may have accepted under the id of another
/// message: they have a UETR, and the member has earlier payments of their date and currency.
pub(in crate::gateway) async fn find_possible_resends(
    backend: &Backend,
    payments: &[NewPayment],
) -> Result<Vec<usize>, BackendError> {
    let first_position = backend.driver.get_network().get_first_position(ProtocolVersion::V4);
    if first_position == Some(0) {
        return Ok(Vec::new());
    }
    let mut indices_by_group = BTreeMap::<_, Vec<_>>::new();
    for (index, new) in payments.iter().enumerate().filter(|(_, it)| is_uetr_id(&it.payment_id)) {
        let Payment { member, currency, settlement_date: date, .. } = new.payment;
        indices_by_group.entry(Group { date, currency, member }).or_default().push(index);
    }
    if indices_by_group.is_empty() {
        return Ok(Vec::new());
    }
    let select_indices = move |index: &Index| {
        let mut indices = Vec::new();
        for (group, group_indices) in indices_by_group {
            if index.may_have_group_before(group, first_position.unwrap_or(u64::MAX))? {
                indices.extend(group_indices);
            }
        }
        Ok(indices)
    };
    backend.read_index(select_indices).await
}

/// See [`GatewayBackend::find_attempts`].
pub(in crate::gateway) async fn find_attempts(
    backend: &Backend,
    payment_ids: &[&str],
) -> Result<Vec<Option<KnownAttempt>>, BackendError> {
    let network = backend.driver.get_network();
    let derive_tag = |id: &&str| curlew_gateway::derive_id_tag(&network, &backend.keys, id);
    let id_tags = Vec::from_iter(payment_ids.iter().map(derive_tag));
    backend.resolve_subjects(id_tags.iter().copied().map(Subject)).await?;
    let first_position = network.get_first_position(ProtocolVersion::V4);
    let read_attempts = move |index: &Index| {
        index.prefetch_payments(&id_tags)?;
        let read_attempt = |id_tag| {
            let Some(row) = index.get_payment(id_tag)? else { return Ok(None) };
            let state = index.get_batch(row.position)?.map(|it| it.get_state(row.position));
            Ok(state.and_then(|it| it.get_refusal_reason()).is_none().then(|| KnownAttempt {
                settlement_date: row.settlement_date,
                lacks_references: network.may_precede_upgrade(row.position),
                lacks_address_words: first_position.is_none_or(|first| row.position < first),
            }))
        };
        id_tags.into_iter().map(read_attempt).collect()
    };
    backend.read_index(read_attempts).await
}

/// Marks the `possible_resends` of `submission`, and its repetitions of payments of releases up to 0.2.0.
pub(in crate::gateway) fn mark_results(
    backend: &Backend,
    mut submission: Submission,
    possible_resends: Vec<usize>,
) -> Submission {
    let network = backend.driver.get_network();
    let repetitions = (submission.states.iter().enumerate()).filter(|(_, state)| {
        state.get_position().is_some_and(|it| network.may_precede_upgrade(it))
    });
    let marked_indices =
        BTreeSet::from_iter(repetitions.map(|(index, _)| index).chain(possible_resends));
    submission.marked_indices = marked_indices;
    submission
}

/// Returns the indices of the `payments` that have other address lines than the transaction with their id.
pub(in crate::gateway) async fn find_address_conflicts(
    backend: &Backend,
    payments: &[NewPayment],
) -> Result<BTreeSet<usize>, BackendError> {
    if !backend.driver.get_network().may_precede_upgrade(1) {
        return Ok(BTreeSet::new());
    }
    let batches = find_repetitions(backend, payments).await?;
    let deadline = Instant::now()
        + backend.get_policy().map_or(OUTAGE_FETCH_TIMEOUT, |_| OPTIONAL_FETCH_TIMEOUT);
    let comparisons = Vec::from_iter(
        batches.into_iter().map(|it| find_conflicts(backend, payments, it, deadline)),
    );
    let conflicts: Vec<_> =
        stream::iter(comparisons).buffered(FETCH_CONCURRENCY).try_collect().await?;
    Ok(conflicts.into_iter().flatten().collect())
}

/// Returns the batches in ledger order, so that each policy is loaded once.
async fn find_repetitions(
    backend: &Backend,
    payments: &[NewPayment],
) -> Result<Vec<BatchRepetitions>, BackendError> {
    let (network, keys) = (backend.driver.get_network(), &backend.keys);
    let derive_tag =
        |new: &NewPayment| curlew_gateway::derive_id_tag(&network, keys, &new.payment_id);
    let id_tags = Vec::from_iter(payments.iter().map(derive_tag));
    let rows: Vec<_> = backend
        .read_index(move |index| {
            index.prefetch_payments(&id_tags)?;
            id_tags.into_iter().map(|id_tag| index.get_payment(id_tag)).collect()
        })
        .await?;
    let repetitions = Vec::from_iter(rows.into_iter().enumerate().filter_map(|(index, row)| {
        let row: PaymentRow = row.filter(|row| network.may_precede_upgrade(row.position))?;
        let tagged = backend.tag_payment(payments[index].clone());
        (row.content_tag != tagged.content_tag
            && tagged.find_content_key(keys, row.content_tag).is_some())
        .then_some(Repetition { index, tagged, row })
    }));
    if repetitions.is_empty() {
        return Ok(Vec::new());
    }
    backend.read_index(move |index| group_by_batch(index, repetitions)).await
}

fn group_by_batch(
    index: &Index,
    repetitions: Vec<Repetition>,
) -> io::Result<Vec<BatchRepetitions>> {
    let mut batches = BTreeMap::new();
    for repetition in repetitions {
        let position = repetition.row.position;
        if let Some(batch) = index.get_batch(position)?
            && batch.get_state(position).get_refusal_reason().is_none()
        {
            batches.entry(batch.first_position).or_insert((batch, Vec::new())).1.push(repetition);
        }
    }
    Ok(batches.into_values().collect())
}

/// Returns the indices of the `repetitions` that are other payments.
async fn find_conflicts(
    backend: &Backend,
    payments: &[NewPayment],
    (batch, mut repetitions): BatchRepetitions,
    deadline: Instant,
) -> Result<Vec<usize>, BackendError> {
    let has_lines = repetitions.iter().any(|it| !payments[it.index].address_lines.is_empty());
    let loading = async {
        let policy = backend.policies.load_policy(batch.policy_version).await?;
        let leaves = match policy.policy().has_variant_keys() {
            true => Some(fetch_leaves(backend, &batch).await?),
            false => None,
        };
        Ok::<_, BackendError>((policy, leaves))
    };
    let (policy, leaves) = match has_lines {
        true => loading.await?,
        // Every party of these repetitions was screened, so an outage must not withhold their results.
        false => match timeout_at(deadline, loading).await {
            Ok(Ok(loaded)) => loaded,
            _ => return Ok(Vec::new()),
        },
    };
    // A true repetition opens no commitment if its group began under a lost key.
    let is_conclusive = leaves.is_some() && backend.keys.lost.is_empty();
    if let Some(leaves) = leaves {
        let (network, keys) = (backend.driver.get_network(), backend.keys.clone());
        let (policy, first_position) = (policy.clone(), batch.first_position);
        repetitions = run_blocking(move || {
            repetitions.retain(|Repetition { tagged, row, .. }| {
                let leaf = leaves[(row.position - first_position) as usize];
                tagged.open_leaf(&network, &keys, &policy, row, leaf).is_none()
            });
            Ok(repetitions)
        })
        .await?;
    }
    let current = backend.call_driver(|driver| {
        Ok(driver.gateway.get_loaded_policy().map(|it| it.compiled.policy().clone()))
    });
    let current = current.await?.unwrap_or_else(|| policy.policy().clone());
    let conflicts = repetitions.iter().filter(|it| {
        let outcome = batch.get_state(it.row.position).get_outcome();
        let may_pass = matches!(outcome, None | Some(Outcome::WellFormed { sanctions: true, .. }));
        is_conclusive
            || (may_pass && has_listed_line(&payments[it.index], [policy.policy(), &current]))
    });
    Ok(conflicts.map(|it| it.index).collect())
}

/// Whether one of `policies` lists a key that only the address lines of `new` have.
fn has_listed_line(new: &NewPayment, policies: [&Policy; 2]) -> bool {
    let exact_keys = new.payment.screening_keys.exact_keys();
    let mut keys = new.address_lines.iter().flat_map(|line| derive_party_keys(line));
    keys.any(|key| !exact_keys.contains(&key) && policies.iter().any(|it| it.is_listed(key)))
}

/// Returns the leaves of the member's own `batch`, from its block or else from its segment.
async fn fetch_leaves(backend: &Backend, batch: &BatchRecord) -> Result<Vec<Digest>, BackendError> {
    if batch.has_evidence_blocks(backend.read_index(Index::get_coverage).await?.get_floor()) {
        let verifier = backend.get_beacon_verifier().await?.into();
        let request =
            backend.ledger.fetch_leaves(verifier, batch.first_position, &batch.heights[..1]);
        if let Some(leaves) = request.await.filter(|leaves| leaves.len() >= batch.size) {
            return Ok(leaves);
        }
    }
    let positions = batch.positions();
    let leaves = backend.read_history(move |_, history| {
        let chunk = history.map_or(Ok(None), |it| it.read_commitments(positions.start))?;
        Ok(chunk.map(|(_, rows)| positions.clone().map(|it| rows.compute_leaf(it)).collect()))
    });
    leaves.await?.ok_or_else(|| {
        create_unavailable_error("no ledger node supplied the commitment of an earlier release")
    })
}
