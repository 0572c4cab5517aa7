//! Verifies advices.
//!
//! A transaction's sender is public, so any other member that asks about its position is its
//! receiver. Verification therefore reads only the advice and what the gateway holds in any case.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_api::{AdviceVerificationQuery, LatestReaudits, ListedTransaction, PaymentState};
use curlew_beacon::BeaconKeyCertificate;
use curlew_crypto::{Digest, Keystore, merkle};
use curlew_gateway::{FinalAdvice, Presentation, Request, Response};
use curlew_http::{
    AdviceProof, BackendError, GatewayBackend, ItemResults, PresentedAdvice, RecencyQuery,
    RequestWork, VerifiedAdvice,
};
use curlew_indexer::index::{BatchRecord, Index};
use curlew_indexer::listing::add_reaudits;
use curlew_messages::certificate::TransactionCertificate;
use curlew_messages::certificate::advice::{AdviceError, AdvisedTransaction};
use curlew_messages::maintenance::reaudit::KeyEncodingStart;
use curlew_messages::{Network, ProtocolVersion};
use curlew_proof::{CompiledPolicy, Opening};
use curlew_rules::{Currency, Finality, MemberId, Outcome, Payment, PaymentRecord, SanctionsMatch};
use tokio::time::{Instant, timeout_at};

use super::advice_log::derive_key_tag;
use super::backend::{Backend, create_unavailable_error};
use super::backfill::{wait_for_batches, wait_for_finalities};
use super::original_rows::{Original, OriginalDetails, OriginalId};
use super::sealed_transactions::{LoggedTransactions, find_transactions, seal_transaction};
use super::signed_references::verify_references;

/// How long a request waits for the verdict, the policy or the commitment that it needs.
pub(super) const ADVICE_TIMEOUT: Duration = Duration::from_secs(8);

/// By position, the batch and the verdict of a payment.
type IndexedVerdicts = BTreeMap<u64, Result<(Arc<BatchRecord>, Outcome), BackendError>>;

/// An advice whose certificate, if it has one, is verified.
struct ReceivedAdvice {
    record: PaymentRecord,
    payment: Payment,
    proof: AdviceProof,
    certificate: Option<TransactionCertificate>,
}

impl ReceivedAdvice {
    fn get_claimed_finality(&self) -> Option<Finality> {
        Some(self.certificate.as_ref()?.claims().finality.unwrap_or_default())
    }

    /// Whether only the gateway's own record of the batch can complete the advice.
    fn needs_batch(&self) -> bool {
        !self.proof.inclusion.is_empty() || self.get_claimed_finality() == Some(Finality::Voidable)
    }
}

/// An advice with what the ledger ordered at its position, and the verdict that it recorded.
struct LocatedAdvice {
    advice: ReceivedAdvice,
    transaction: AdvisedTransaction,
    outcome: Outcome,
    finality: Finality,
}

/// An advice that opens its transaction, whose verdict is right.
struct ValidAdvice {
    transaction: AdvisedTransaction,
    outcome: Outcome,
    finality: Finality,
    /// The hash of the `payment_id`, if the opening binds that.
    id_digest: Option<Digest>,
    currency: Currency,
    amount: u64,
    /// See [`PaymentRecord::hash_main_parties`].
    party_digest: Digest,
    /// See [`PaymentRecord::hash_transaction_id`].
    transaction_digest: Option<Digest>,
    sanctions_match: Option<SanctionsMatch>,
}

impl ValidAdvice {
    /// Returns what the advice log keeps. That states no finality, so that its size shows no voidable sender.
    fn seal_rows(
        &self,
        key: &dyn Keystore,
        member_version: ProtocolVersion,
    ) -> Option<FinalAdvice> {
        let &Self { transaction, outcome, finality, id_digest, currency, .. } = self;
        // A process of release 0.4.0 takes every row for a final payment, and opens none with details.
        let is_revised = member_version >= ProtocolVersion::V5;
        let seal_original = |digest| {
            let id = OriginalId(transaction.member, digest);
            let details = is_revised.then(|| OriginalDetails {
                currency,
                masked_amount: id.mask_amount(key, self.party_digest, self.amount),
                transaction_key: OriginalDetails::derive_transaction_key(self.transaction_digest),
            });
            id.seal_original(key, Original { position: transaction.position, outcome, details })
        };
        (is_revised || finality == Finality::Final).then(|| FinalAdvice {
            transaction: seal_transaction(key, (transaction, outcome)),
            alias: id_digest.map(seal_original),
        })
    }
}

/// What the gateway has of the advices that are older than its index, by position.
struct ExpiredAdvices {
    /// Those of the compact advices that were accepted.
    transactions: LoggedTransactions,
    /// Those of `transactions`, and of the advices from the void window.
    finalities: BTreeMap<u64, Finality>,
}

impl ExpiredAdvices {
    async fn read(backend: &Backend, advices: Vec<&ReceivedAdvice>) -> Result<Self, BackendError> {
        let (full, compact): (Vec<_>, Vec<_>) =
            advices.into_iter().partition(|it| it.certificate.is_some());
        let get_position = |advice: &ReceivedAdvice| advice.proof.position;
        let transactions =
            find_transactions(backend, compact.into_iter().map(get_position).collect()).await?;
        let positions =
            full.into_iter().map(get_position).chain(transactions.keys().copied()).collect();
        Ok(Self { finalities: wait_for_finalities(backend, positions).await?, transactions })
    }
}

pub(super) async fn verify_advices(
    backend: &Backend,
    advices: Vec<PresentedAdvice>,
    AdviceVerificationQuery { idempotency_key, allow_unbound_id }: AdviceVerificationQuery,
) -> ItemResults<VerifiedAdvice> {
    let query_id = backend.select_query(RecencyQuery::Periodic).await?;
    let (network, beacon_key) = backend.get_beacon_key().await?;
    let certificate_network = network.clone();
    let receive_advice = move |PresentedAdvice { record, payment, mut proof }| {
        let verify = |document| {
            verify_certificate(&certificate_network, &beacon_key, proof.position, document)
        };
        let certificate = proof.certificate.take().map(verify).transpose().map_err(|reason| {
            BackendError::Mismatch(format!("the advice's certificate is invalid: {reason}"))
        })?;
        Ok(ReceivedAdvice { record, payment, proof, certificate })
    };
    let mut work = RequestWork::default();
    let advices: Vec<Result<_, BackendError>> = work.map_items(advices, receive_advice).await?;
    let incomplete = advices.iter().flatten().filter(|advice| advice.needs_batch());
    let incomplete = Vec::from_iter(incomplete.map(|advice| advice.proof.position));
    let look_up = || {
        repeat_until_stable(
            || async { Ok(backend.read_index(Index::get_coverage).await?.get_first_position()) },
            || async {
                let first_position = wait_for_batches(backend, &incomplete).await?;
                let is_expired =
                    |it: &&ReceivedAdvice| it.needs_batch() && it.proof.position < first_position;
                let expired = advices.iter().flatten().filter(is_expired).collect();
                let positions = advices.iter().flatten().map(|advice| advice.proof.position);
                let unexpired = positions.filter(|&it| it >= first_position).collect();
                Ok((
                    ExpiredAdvices::read(backend, expired).await?,
                    wait_for_verdicts(backend, unexpired).await?,
                ))
            },
        )
    };
    let (mut expired, mut indexed) = look_up().await?;
    // The ledger may have had a void, or the end of the window, before this request.
    let is_voidable = |(&position, result): (&u64, &Result<(Arc<BatchRecord>, _), _>)| {
        result
            .as_ref()
            .is_ok_and(|it| it.0.get_state(position).get_finality() == Some(Finality::Voidable))
    };
    if indexed.iter().any(is_voidable) && backend.wait_for_query(query_id).await.is_ok() {
        (expired, indexed) = look_up().await?;
    }
    let (mut results, mut by_policy) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
    for (index, advice) in advices.into_iter().enumerate() {
        match async { locate_advice(backend, advice?, &indexed, &expired).await }.await {
            Ok(it) => by_policy.entry(it.transaction.policy_version).or_default().push((index, it)),
            // Each further item could wait as long for the same cause.
            Err(error @ BackendError::Unavailable(_)) => return Err(error),
            Err(error) => results.push((index, Err(error))),
        }
    }
    for (version, located) in by_policy {
        let policy = backend.policies.load_policy(version).await?;
        let network = network.clone();
        let check = move |(index, advice)| {
            (index, check_advice(&network, &policy, advice, allow_unbound_id))
        };
        results.extend(work.map_items(located, check).await?);
    }
    drop(work);
    results.sort_by_key(|&(index, _)| index);
    let valid = results.iter().filter_map(|(_, result)| result.as_ref().ok());
    let transactions = BTreeMap::from_iter(valid.map(|it| {
        (it.transaction.position, it.seal_rows(&*backend.keys.first, network.member_version()))
    }));
    let positions = Vec::from_iter(transactions.keys().copied());
    let read_recent_reaudits = async {
        let is_recent = positions.is_empty() || backend.wait_for_query(query_id).await.is_ok();
        // An error must not cost an accepted advice its receipt.
        read_reaudits(backend, positions, is_recent).await.unwrap_or_default()
    };
    let (reaudits, presentations) = tokio::join!(
        read_recent_reaudits,
        accept_positions(backend, transactions, idempotency_key),
    );
    let mut presentations = presentations?;
    let describe_result = |(_, result): (_, Result<ValidAdvice, BackendError>)| {
        let ValidAdvice { transaction, outcome, finality, id_digest, sanctions_match, .. } =
            result?;
        let binds_id = id_digest.is_some();
        let AdvisedTransaction { position, policy_version, .. } = transaction;
        let presentation = presentations.get_mut(&position).expect("each valid advice has one");
        // A second advice for one position is a replay, within a request too.
        let is_new = std::mem::take(presentation.as_mut().map_err(|error| error.clone())?);
        let unknown = LatestReaudits { incomplete: true, ..Default::default() };
        let reaudits = reaudits.get(&position).copied().unwrap_or(unknown);
        Ok(VerifiedAdvice {
            is_new,
            policy_version,
            outcome,
            finality,
            reaudits,
            binds_id,
            sanctions_match,
        })
    };
    Ok(results.into_iter().map(describe_result).collect())
}

/// Returns the latest re-audit verdicts of the ascending `positions` from the gateway's own index. They
/// are marked incomplete unless that `is_recent`.
pub(super) async fn read_reaudits(
    backend: &Backend,
    positions: Vec<u64>,
    is_recent: bool,
) -> Result<BTreeMap<u64, LatestReaudits>, BackendError> {
    let encoding_start = KeyEncodingStart::from_network(&backend.driver.get_network());
    if positions.is_empty() {
        return Ok(BTreeMap::new());
    }
    let read = move |index: &Index| {
        let first_position = index.get_first_reaudit_position()?;
        // Only the positions select re-audit verdicts.
        let create_entry = |position| ListedTransaction::new(position, MemberId(0), 0, None);
        let listed =
            add_reaudits(index, encoding_start, positions.into_iter().map(create_entry).collect())?;
        let mark = |it: ListedTransaction| {
            let incomplete = !is_recent || it.position < first_position;
            (it.position, LatestReaudits { incomplete, ..it.reaudits })
        };
        Ok(listed.into_iter().map(mark).collect())
    };
    backend.read_index(read).await
}

/// Repeats `look_up` until the index's first position is equal before and after it. An import or pruning
/// moves that position, and an absence below it is no denial.
async fn repeat_until_stable<T, Read, Lookup>(
    read_first_position: impl Fn() -> Read,
    look_up: impl Fn() -> Lookup,
) -> Result<T, BackendError>
where
    Read: Future<Output = Result<u64, BackendError>>,
    Lookup: Future<Output = Result<T, BackendError>>,
{
    loop {
        let (first_position, result) = (read_first_position().await?, look_up().await?);
        if read_first_position().await? == first_position {
            return Ok(result);
        }
    }
}

/// Records `transactions` as accepted, and returns whether each is new or has the same `idempotency_key`.
async fn accept_positions(
    backend: &Backend,
    transactions: BTreeMap<u64, Option<FinalAdvice>>,
    idempotency_key: Option<String>,
) -> Result<BTreeMap<u64, Result<bool, BackendError>>, BackendError> {
    let first_key = &*backend.keys.first;
    let create_request = |(&position, &transaction): (_, &Option<_>)| Request::AcceptAdvice {
        position,
        key_tag: idempotency_key.as_ref().map(|key| derive_key_tag(first_key, key, position)),
        transaction,
    };
    let requests = transactions.iter().map(create_request).collect();
    let convert = |_: &mut _, it| if let Response::Advice(it) = it { Some(it) } else { None };
    let results = backend.execute_requests(requests, convert).await;
    // With a key, the client can repeat the whole request, at another process too. Without one, it must
    // learn which advices are accepted.
    if let Some(error) =
        results.iter().find_map(|it| it.as_ref().err()).filter(|_| idempotency_key.is_some())
    {
        return Err(error.clone());
    }
    let results = results.into_iter().map(|result| match result? {
        Presentation::First | Presentation::Retried => Ok(true),
        Presentation::Repeated => Ok(false),
        _ => Err(BackendError::AdviceLogIncomplete),
    });
    Ok(transactions.into_keys().zip(results).collect())
}

async fn locate_advice(
    backend: &Backend,
    advice: ReceivedAdvice,
    indexed: &IndexedVerdicts,
    expired: &ExpiredAdvices,
) -> Result<LocatedAdvice, BackendError> {
    let AdviceProof { position, ref inclusion, .. } = advice.proof;
    let is_recorded = advice.certificate.as_ref().is_some_and(|it| !it.claims().provisional);
    let indexed = match indexed.get(&position).cloned().transpose() {
        Err(BackendError::VerdictPending | BackendError::NotAccepted) if is_recorded => {
            return Err(create_unavailable_error(
                "the gateway lacks the block of the advice's certificate so far",
            ));
        }
        result => result?,
    };
    let indexed_finality = indexed.as_ref().and_then(|it| it.0.get_state(position).get_finality());
    let finality = indexed_finality.or(expired.finalities.get(&position).copied());
    // The copy of commitments gives the transactions of final payments only.
    let finality = finality.or(advice.get_claimed_finality()).unwrap_or(Finality::Final);
    let (transaction, outcome) = match (&advice.certificate, indexed) {
        // The verdict in the gateway's own copy of the ledger is final even if the certificate is not.
        (Some(certificate), Some((_, outcome))) => {
            (AdvisedTransaction::from_certificate(certificate), outcome)
        }
        (Some(certificate), None) if !certificate.claims().provisional => {
            (AdvisedTransaction::from_certificate(certificate), certificate.claims().get_outcome())
        }
        _ if inclusion.is_empty() => backend.commitments.read_transaction(position).await?,
        (_, Some((batch, outcome))) if batch.commitment_root.is_some() => {
            let transaction = verify_inclusion(&batch, position, inclusion).ok_or_else(|| {
                BackendError::Mismatch(format!("inclusion: is no proof of position {position}"))
            });
            (transaction?, outcome)
        }
        _ => *expired.transactions.get(&position).ok_or_else(|| {
            BackendError::Mismatch(format!(
                "the advice has version 3, expected 2: position {position} is older than the gateway's \
                 index, so ask the sender for an advice with a certificate, and present it under the \
                 same idempotency_key"
            ))
        })?,
    };
    Ok(LocatedAdvice { advice, transaction, outcome, finality })
}

/// Returns the transaction at `position` of `batch`, if `inclusion` is its leaf and the proof of it.
fn verify_inclusion(
    batch: &BatchRecord,
    position: u64,
    inclusion: &[u8],
) -> Option<AdvisedTransaction> {
    let ([leaf, siblings @ ..], []) = inclusion.as_chunks() else { return None };
    let (leaf, siblings) = (Digest(*leaf), Vec::from_iter(siblings.iter().copied().map(Digest)));
    let index = (position - batch.first_position) as usize;
    let BatchRecord { member, policy_version, .. } = *batch;
    (merkle::compute_root(batch.size, vec![(index, leaf)], &siblings)? == batch.commitment_root?)
        .then_some(AdvisedTransaction { position, member, policy_version, leaf })
}

fn check_advice(
    network: &Network,
    policy: &CompiledPolicy,
    LocatedAdvice { advice, transaction, outcome, finality }: LocatedAdvice,
    allow_unbound_id: bool,
) -> Result<ValidAdvice, BackendError> {
    let describe_mismatch = |error: AdviceError| BackendError::Mismatch(error.to_string());
    let opening = Opening::from_bytes(&advice.proof.opening)
        .filter(|_| verify_references(network, &advice.payment, &advice.proof))
        .ok_or_else(|| describe_mismatch(AdviceError::NotOpened(transaction.position)))?;
    let payment = (transaction.open_payment(network, policy, &advice.payment, &opening))
        .map_err(describe_mismatch)?;
    (transaction.check_verdict(policy, &payment, outcome))
        .map_err(|error| BackendError::VerdictMismatch(error.to_string()))?;
    // A program that credits a payment on a receipt must get none for a voided one.
    if finality == Finality::Voided {
        return Err(BackendError::Voided);
    }
    let id_digest = advice.payment.id_digest.filter(|_| opening.binds_payment_id());
    let sanctions_match = SanctionsMatch::select_mark(Some(outcome), || {
        advice.record.classify_match(policy.policy())
    });
    let currency = payment.currency;
    (id_digest.is_some() || allow_unbound_id)
        .then_some(ValidAdvice {
            transaction,
            outcome,
            finality,
            id_digest,
            currency,
            amount: payment.amount,
            party_digest: advice.record.hash_main_parties(),
            transaction_digest: advice.record.hash_transaction_id(),
            sanctions_match,
        })
        .ok_or(BackendError::UnboundAdvice)
}

fn verify_certificate(
    network: &Network,
    beacon_key: &BeaconKeyCertificate,
    position: u64,
    document: serde_json::Value,
) -> Result<TransactionCertificate, String> {
    // The parser's message could repeat a value of the request.
    let certificate: TransactionCertificate = serde_json::from_value(document)
        .map_err(|_| "it is not the certificate of a transaction".to_owned())?;
    // Retired ledger keys of the genesis can attest another beacon key.
    if certificate.beacon_key().key != beacon_key.key {
        return Err("its beacon key is not the ledger's".to_owned());
    }
    let actual = certificate.verify(network.genesis()).map_err(|it| it.to_string())?.position;
    if actual != position {
        return Err(format!("its position is {actual}, expected {position}"));
    }
    Ok(certificate)
}

/// Returns the verdicts of `positions` once the index has all of them, or after [`ADVICE_TIMEOUT`].
pub(super) async fn wait_for_verdicts(
    backend: &Backend,
    mut positions: BTreeSet<u64>,
) -> Result<IndexedVerdicts, BackendError> {
    let (mut changes, deadline) = (backend.watch_changes(), Instant::now() + ADVICE_TIMEOUT);
    let query_id = backend.select_query(RecencyQuery::Periodic).await?;
    let mut verdicts = IndexedVerdicts::new();
    loop {
        let recency = backend.get_recency(query_id);
        let (view, readiness) = (backend.driver.get_read_view(), backend.get_policy().map(drop));
        let get_verdict = move |position, batch: Option<Arc<BatchRecord>>| {
            let batch = batch.filter(|batch| !batch.is_statement(position));
            match batch.map(|batch| (batch.get_state(position), batch)) {
                Some((PaymentState::Accepted { outcome: Some(outcome), .. }, batch)) => {
                    Ok((batch, outcome))
                }
                Some((PaymentState::WrittenOff { .. }, _)) => Err(BackendError::WrittenOff),
                Some((PaymentState::Accepted { .. }, batch)) => {
                    let result = view.check_pending_verdict(batch.member, position);
                    result.map_err(create_unavailable_error).and(Err(BackendError::VerdictPending))
                }
                // The sender's gateway reports an acceptance before the ledger records it.
                Some((PaymentState::Pending, _)) => {
                    readiness.clone().and(Err(BackendError::VerdictPending))
                }
                _ => Err(BackendError::NotAccepted),
            }
        };
        let read_verdicts = move |index: &Index| {
            let mut batch = None::<Arc<BatchRecord>>;
            for position in positions {
                if batch.as_ref().is_none_or(|batch| !batch.positions().contains(&position)) {
                    batch = index.get_batch(position)?.map(Arc::new);
                }
                verdicts.insert(position, get_verdict(position, batch.clone()));
            }
            Ok(verdicts)
        };
        verdicts = backend.read_index(read_verdicts).await?;
        positions = (verdicts.iter())
            .filter(|(_, it)| match it {
                Err(BackendError::NotAccepted) => recency.is_err(),
                // `Unavailable`: another process of the member may have served the verdict before its block.
                _ => matches!(it, Err(BackendError::VerdictPending | BackendError::Unavailable(_))),
            })
            .map(|(&position, _)| position)
            .collect();
        if positions.is_empty()
            || Instant::now() >= deadline
            || !matches!(timeout_at(deadline, changes.changed()).await, Ok(Ok(())))
        {
            for result in verdicts.values_mut() {
                if let (Err(BackendError::NotAccepted | BackendError::VerdictPending), Err(cause)) =
                    (&result, &recency)
                {
                    *result = Err(cause.clone());
                }
            }
            return Ok(verdicts);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn rows_of_a_voidable_payment_are_those_of_a_final_one_once_every_process_reads_them_so() {
        let key = curlew_crypto::SoftwareKeystore::from_seed(&[1; 32].into());
        let seal = |finality, member_version| {
            let (member, leaf) = (MemberId(1), Digest([2; 32]));
            let advice = ValidAdvice {
                transaction: AdvisedTransaction { position: 7, member, policy_version: 1, leaf },
                outcome: Outcome::PASS,
                finality,
                id_digest: Some(Digest([3; 32])),
                currency: "EUR".parse().unwrap(),
                amount: 900,
                party_digest: Digest([4; 32]),
                transaction_digest: None,
                sanctions_match: None,
            };
            advice.seal_rows(&key, member_version)
        };
        let expected = seal(Finality::Final, ProtocolVersion::V5).unwrap();
        assert_eq!(seal(Finality::Voidable, ProtocolVersion::V5), Some(expected));
        assert_eq!(seal(Finality::Voidable, ProtocolVersion::V4), None);
        assert_eq!(
            seal(Finality::Final, ProtocolVersion::V4).unwrap().transaction,
            expected.transaction
        );
    }

    #[tokio::test]
    async fn lookup_that_an_import_overtakes_is_repeated() {
        let first_position = Cell::new(0);
        let look_up = || async { Ok(first_position.replace(300)) };
        let actual = repeat_until_stable(|| async { Ok(first_position.get()) }, look_up).await;
        assert_eq!(actual.ok(), Some(300));
    }
}
