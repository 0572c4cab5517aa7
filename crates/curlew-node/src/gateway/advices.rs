//! Creates and verifies advices.
//!
//! A transaction's sender is public, so any other member that asks about its position is its
//! receiver. Verification therefore reads only the advice and what the gateway holds in any case.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use curlew_api::PaymentState;
use curlew_gateway::{AdviceCommand, Presentation, Request, Response};
use curlew_http::{AdviceProof, BackendError, GatewayBackend, NewPayment, VerifiedAdvice};
use curlew_indexer::index::Index;
use curlew_messages::certificate::TransactionCertificate;
use curlew_messages::certificate::advice::{AdviceError, AdvisedTransaction};
use curlew_proof::Opening;
use curlew_rules::{Outcome, Payment};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use super::advice_log::AdviceLog;
use super::backend::{Backend, create_unavailable_error, run_blocking};
use super::certificates::get_certificate;
use super::driver::{Driver, DriverHandle};
use super::index_wait::IndexWait;

/// How long a request waits for the verdict, the policy or the commitment that it needs.
pub(super) const ADVICE_TIMEOUT: Duration = Duration::from_secs(8);
const MAX_COMMANDS_PER_SYNC: usize = 4096;

pub(super) async fn create_advice(
    backend: &Backend,
    payment: NewPayment,
) -> Result<AdviceProof, BackendError> {
    let state = backend.get_payment(payment.payment_id.clone()).await?;
    let position =
        state.ok_or(BackendError::NotFound)?.get_position().ok_or(BackendError::NotAccepted)?;
    let tagged = backend.tag_payment(payment);
    // The payments of the member's other processes reach the index after their blocks.
    let mut wait = IndexWait::start(&backend.driver.change_time, ADVICE_TIMEOUT);
    let row = loop {
        match backend.read_index(move |index| index.get_payment(tagged.id_tag)).await? {
            Some(row) if row.position == position => break row,
            _ if wait.wait_for_change().await => {}
            _ => {
                return Err(create_unavailable_error(
                    "the gateway's index lacks the payment so far",
                ));
            }
        }
    };
    (tagged.find_content_key(&backend.keys, row.content_tag))
        .ok_or(BackendError::Conflict { index: 0 })?;
    wait_for_verdict(backend, position).await?;
    let certificate = get_certificate(backend, position).await?;
    // Once the verdict has left the receiver's index, only the certificate shows that it is recorded.
    if certificate.claims().provisional {
        return Err(BackendError::VerdictPending);
    }
    let policy = backend.policies.load_policy(certificate.claims().policy_version).await?;
    let (.., commitment) = certificate.get_commitment();
    let opening = (tagged.create_opening(
        &backend.identity.network,
        &backend.keys,
        &policy,
        &row,
        commitment,
    ))
    .ok_or(BackendError::Conflict { index: 0 })?;
    let transaction = AdvisedTransaction::from_certificate(&certificate);
    transaction.check_opening(&policy, &tagged.payment, &opening).map_err(|error| {
        BackendError::Mismatch(format!("{error} under any key that the gateway has"))
    })?;
    let certificate = Some(serde_json::json!(certificate));
    Ok(AdviceProof { position, opening: opening.to_bytes(), certificate })
}

pub(super) async fn verify_advice(
    backend: &Backend,
    payment: Payment,
    AdviceProof { position, opening, certificate }: AdviceProof,
) -> Result<VerifiedAdvice, BackendError> {
    let certified = match certificate {
        Some(certificate) => Some(verify_certificate(backend, position, certificate).await?),
        None => None,
    };
    let (transaction, outcome) = find_transaction(backend, position, certified).await?;
    let policy = backend.policies.load_policy(transaction.policy_version).await?;
    (Opening::from_bytes(&opening).ok_or(AdviceError::NotOpened(position)))
        .and_then(|opening| transaction.check_opening(&policy, &payment, &opening))
        .map_err(|error| BackendError::Mismatch(error.to_string()))?;
    (transaction.check_verdict(&policy, &payment, outcome))
        .map_err(|error| BackendError::VerdictMismatch(error.to_string()))?;
    let convert = |_: &mut _, it| if let Response::Advice(it) = it { Some(it) } else { None };
    let presentation = backend.execute_request(Request::AcceptAdvice { position }, convert).await?;
    if presentation == Presentation::Unknown {
        return Err(BackendError::AdviceLogIncomplete);
    }
    Ok(VerifiedAdvice {
        is_new: presentation == Presentation::First,
        policy_version: transaction.policy_version,
        outcome,
    })
}

/// Applies `commands` to `log` in order, with one sync for all that are waiting.
pub(super) async fn write_advice_log(
    log: Arc<AdviceLog>,
    mut commands: mpsc::UnboundedReceiver<AdviceCommand>,
    driver: DriverHandle,
) -> io::Result<()> {
    log.wait_until_verified().await;
    loop {
        let (log, mut waiting) = (log.clone(), Vec::new());
        if commands.recv_many(&mut waiting, MAX_COMMANDS_PER_SYNC).await == 0 {
            return Ok(());
        }
        let grants = tokio::task::spawn_blocking(move || log.apply_commands(&waiting)).await??;
        let handle_grants = move |Driver { gateway, .. }: &mut Driver| {
            for (position, presentation) in grants {
                gateway.handle_advice_grant(position, presentation);
            }
            Ok(())
        };
        driver.send_call(Box::new(handle_grants)).await;
    }
}

/// Returns what the ledger ordered at `position`, and the verdict that it recorded.
async fn find_transaction(
    backend: &Backend,
    position: u64,
    certificate: Option<TransactionCertificate>,
) -> Result<(AdvisedTransaction, Outcome), BackendError> {
    let is_indexed =
        position >= backend.read_index(Index::get_coverage).await?.get_first_position();
    // The verdict in the gateway's own copy of the ledger is final even if the certificate is not.
    let indexed = if is_indexed { Some(wait_for_verdict(backend, position).await?) } else { None };
    let final_claims = certificate.as_ref().map(|it| it.claims()).filter(|it| !it.provisional);
    match (&certificate, indexed.or(final_claims.map(|claims| claims.get_outcome()))) {
        (Some(certificate), Some(outcome)) => {
            Ok((AdvisedTransaction::from_certificate(certificate), outcome))
        }
        _ => backend.commitments.read_transaction(position).await,
    }
}

async fn verify_certificate(
    backend: &Backend,
    position: u64,
    document: serde_json::Value,
) -> Result<TransactionCertificate, BackendError> {
    let (network, beacon_key) = backend.get_beacon_key().await?;
    let verify = move || {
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
    };
    run_blocking(move || Ok(verify())).await?.map_err(|reason| {
        BackendError::Mismatch(format!("the advice's certificate is invalid: {reason}"))
    })
}

/// Returns the verdict of `position` once the index has them.
async fn wait_for_verdict(backend: &Backend, position: u64) -> Result<Outcome, BackendError> {
    let (mut changes, deadline) = (backend.watch_changes(), Instant::now() + ADVICE_TIMEOUT);
    let read_batch = || backend.read_index(move |index| index.get_batch(position));
    loop {
        let batch = read_batch().await?;
        let is_undecided =
            batch.is_some_and(|batch| batch.get_state(position) == PaymentState::Pending);
        let error = match backend.find_accepted(position, read_batch()).await? {
            Some((batch, index)) => match batch.verdicts.get(index) {
                Some(outcome) => return Ok(outcome),
                None if batch.written_off.contains(index) => return Err(BackendError::WrittenOff),
                None => BackendError::VerdictPending,
            },
            // The sender's gateway reports an acceptance before the ledger records it.
            None if is_undecided => BackendError::VerdictPending,
            None => BackendError::NotAccepted,
        };
        let change = timeout_at(deadline, changes.changed()).await;
        if !matches!(change, Ok(Ok(()))) || Instant::now() >= deadline {
            return Err(error);
        }
    }
}
