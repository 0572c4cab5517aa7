//! Assembles the overview that the web page shows.

use std::time::{Duration, Instant};

use curlew_api::{CustodySnapshot, FailedDay, FirmHealth, HolderSnapshot, Overview, TimeRange};
use curlew_http::{BackendError, GatewayBackend};
use curlew_indexer::overview::{
    MaintenanceReport, list_failed_days, list_firms, read_violations, summarize_maintenance,
};
use tracing::warn;

use super::backend::Backend;
use super::background_cache::BackgroundCache;
use super::driver::Driver;

/// A holder count reads every transaction, so it gets one part in this many of the time.
const HOLDER_INTERVAL_FACTOR: u32 = 50;
/// The same after an auditor has left or returned.
const CHANGED_HOLDER_INTERVAL_FACTOR: u32 = 4;
/// The same for the failed daily rules.
const DAY_INTERVAL_FACTOR: u32 = 20;
/// A ledger node that is further behind the gateway is not shown as the source of a status.
const MAX_STATUS_LAG_BLOCKS: u64 = 20;

/// The parts of the overview that are not in the gateway's memory.
#[derive(Clone, Default)]
pub(super) struct OverviewCaches {
    holders: BackgroundCache<HolderSnapshot>,
    maintenance: BackgroundCache<MaintenanceReport>,
    failed_days: BackgroundCache<Vec<FailedDay>>,
}

pub(super) async fn get_overview(
    backend: &Backend,
    range: TimeRange,
) -> Result<Overview, BackendError> {
    let status = backend.get_status().await?;
    let not_ready_reason = backend.get_policy().err().map(|error| error.to_string());
    let overview = backend.call_driver(move |Driver { gateway, endpoint, clock, .. }| {
        let overview = Overview {
            status,
            not_ready_reason,
            ledger_quorum: gateway.network().firm_quorum(),
            is_current: gateway.is_current(clock.now_ms()),
            next_position: gateway.next_position(),
            totals: gateway.summary().totals,
            activity: gateway.activity().get_series(range),
            recent_intervals: gateway.activity().list_recent_intervals(),
            firms: list_firms(
                gateway.network(),
                gateway.summary(),
                gateway.suspended_auditors(),
                |node| endpoint.is_connected(node),
            ),
            ..Overview::default()
        };
        Ok((overview, gateway.network().clone(), gateway.summary().clone()))
    });
    let (overview, network, summary) = overview.await?;
    let (violations, reaudit_failures) =
        backend.read_history(move |index, _| read_violations(index, &network, &summary)).await?;
    Ok(Overview {
        violations,
        reaudit_failures,
        stale_days: backend.staleness.list_days(),
        failed_days: get_failed_days(backend),
        holders: get_holders(backend, &overview.firms),
        custody: get_maintenance(backend, overview.status.ledger_height),
        ..overview
    })
}

fn get_holders(backend: &Backend, firms: &[FirmHealth]) -> Option<HolderSnapshot> {
    backend.driver.get_read_view().check_absence().ok()?;
    let auditors = firms.iter().flat_map(|firm| &firm.auditors);
    let unavailable_auditors: Vec<_> = auditors
        .filter(|node| !node.is_connected || node.is_suspended)
        .map(|node| node.name.clone())
        .collect();
    let cache = &backend.overview_caches.holders;
    let snapshot = cache.get_value().map(|(value, age_ms)| HolderSnapshot { age_ms, ..value });
    let is_current =
        snapshot.as_ref().is_some_and(|last| last.unavailable_auditors == unavailable_auditors);
    let factor = if is_current { HOLDER_INTERVAL_FACTOR } else { CHANGED_HOLDER_INTERVAL_FACTOR };
    let backend = backend.clone();
    cache.refresh_if_due(factor, async move {
        let counts = super::holders::count_holders(&backend, &unavailable_auditors).await;
        let (transactions_by_live_holder_count, work_duration) =
            counts.inspect_err(|error| warn!(%error, "cannot count holders")).ok()?;
        let snapshot =
            HolderSnapshot { transactions_by_live_holder_count, unavailable_auditors, age_ms: 0 };
        Some((snapshot, work_duration))
    });
    snapshot
}

fn get_failed_days(backend: &Backend) -> Option<Vec<FailedDay>> {
    let (cache, backend) = (&backend.overview_caches.failed_days, backend.clone());
    cache.refresh_if_due(DAY_INTERVAL_FACTOR, async move {
        let days = backend.read_prefix(|index, _| {
            let started_at = Instant::now();
            Ok((list_failed_days(index)?, started_at.elapsed()))
        });
        days.await.inspect_err(|error| warn!(%error, "cannot list the failed daily rules")).ok()?
    });
    cache.get_value().map(|(days, _)| days)
}

fn get_maintenance(backend: &Backend, height: u64) -> Option<CustodySnapshot> {
    let (cache, backend) = (&backend.overview_caches.maintenance, backend.clone());
    let last_change = *backend.driver.change_time.borrow();
    cache.refresh_if_due(1, async move {
        let min_height = height.saturating_sub(MAX_STATUS_LAG_BLOCKS);
        let (node, status) = backend.ledger.fetch_status(min_height).await?;
        let block_age =
            if status.height <= height { last_change.elapsed() } else { Duration::ZERO };
        let snapshot = summarize_maintenance(&backend.driver.get_network(), node, &status);
        let previous = backend.overview_caches.maintenance.get_value().map(|(report, _)| report);
        let report = MaintenanceReport::new(snapshot, Instant::now(), block_age, previous.as_ref());
        Some((report, Duration::ZERO))
    });
    cache.get_value().map(|(report, _)| report.to_snapshot(Instant::now()))
}
