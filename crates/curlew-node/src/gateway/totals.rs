//! The member's own totals, from the gateway's memory, and its previous closing balances.

use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::{TotalsError, compare_with_filed_statements};
use curlew_http::{BackendError, GatewayBackend, RecencyQuery};
use curlew_indexer::index::Index;
use curlew_rules::{
    BalanceStatement, DayStatus, FiledComparison, MemberTotals, Policy, SentTotals, SettlementDate,
};
use tokio::time::{Instant, timeout_at};

use super::backend::{Backend, create_unavailable_error};

/// How long a request waits for totals that the gateway is fetching, as it is after a cut-off or a start.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// Whether no later block changes the response for `result`. After a start, the totals can have a member
/// that the roster lacks.
fn is_final(backend: &Backend, result: &Result<MemberTotals, TotalsError>) -> bool {
    let member_count = backend.driver.get_network().member_count();
    match result {
        Ok(totals) => totals.currencies.values().all(|row| row.len() <= member_count),
        Err(error) => !matches!(error, TotalsError::NotFixed),
    }
}

pub(super) async fn get_totals(
    backend: &Backend,
    date: SettlementDate,
) -> Result<MemberTotals, BackendError> {
    let (deadline, mut changes) = (Instant::now() + FETCH_TIMEOUT, backend.driver.changes.clone());
    let mut recency = None;
    loop {
        changes.mark_unchanged();
        match backend.call_driver(move |driver| Ok(driver.gateway.get_totals(date))).await? {
            result if recency.is_none() && !is_final(backend, &result) => {
                recency = Some(backend.prove_recency(RecencyQuery::Periodic).await?);
            }
            Ok(totals) => return Ok(totals),
            Err(TotalsError::NotFixed) => return Err(BackendError::TotalsNotFixed(date)),
            Err(TotalsError::NotHeld) => return Err(BackendError::TotalsNotHeld(date)),
            Err(TotalsError::Fetching) if Instant::now() < deadline => {
                let _ = timeout_at(deadline, changes.changed()).await;
            }
            Err(TotalsError::Fetching) => {
                return Err(create_unavailable_error(&format!(
                    "the gateway is still fetching the totals of {date}; it needs the ledger and 4 of \
                     their holders"
                )));
            }
        }
    }
}

/// A date keeps the limits of its cut-off. The checkpoint that fixes its totals gives every sender a verdict under those.
pub(super) async fn get_daily_policy(
    backend: &Backend,
    date: SettlementDate,
) -> Result<(u64, Arc<Policy>), BackendError> {
    let (status, verdicts) = backend.read_index(move |index| index.get_day(date)).await?;
    match (status, verdicts.values().map(|it| it.policy_version).max()) {
        (DayStatus::OutsideWindow, None) => Err(BackendError::DateOutsideWindow(date)),
        (DayStatus::CutOff | DayStatus::TotalsFixed | DayStatus::Closing, Some(version)) => {
            Ok((version, backend.policies.load_policy(version).await?.policy().clone()))
        }
        _ => backend.get_policy(),
    }
}

pub(super) async fn get_sent_totals(
    backend: &Backend,
    date: SettlementDate,
) -> Result<SentTotals, BackendError> {
    let (deadline, mut changes) = (Instant::now() + FETCH_TIMEOUT, backend.driver.changes.clone());
    loop {
        changes.mark_unchanged();
        let message = match backend
            .call_driver(move |driver| Ok(driver.gateway.get_sent_totals(date)))
            .await?
        {
            Ok(totals) => return Ok(totals),
            Err(TotalsError::NotHeld) => return Err(BackendError::SentTotalsNotHeld(date)),
            Err(TotalsError::NotFixed) => {
                "the gateway has seen no checkpoint yet; one follows the network's next payment"
                    .to_owned()
            }
            Err(TotalsError::Fetching) => format!(
                "the gateway is still fetching the sent totals of {date}; it needs 4 of their holders"
            ),
        };
        if Instant::now() >= deadline {
            return Err(create_unavailable_error(&message));
        }
        let _ = timeout_at(deadline, changes.changed()).await;
    }
}

pub(super) async fn compare_opening_balances(
    backend: &Backend,
    statements: Vec<BalanceStatement>,
) -> Result<Vec<FiledComparison>, BackendError> {
    let (network, keys) = (backend.identity.network.clone(), backend.keys.clone());
    let compare_balances = move |index: &Index| {
        statements
            .iter()
            .map(|it| compare_with_filed_statements(index, &network, &keys, it))
            .collect()
    };
    backend.read_subjects(compare_balances).await
}
