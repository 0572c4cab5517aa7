//! Follows the ages of payments, and keeps the stale dates for the overview and the metrics.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use curlew_api::StaleDay;
use curlew_http::RecencyQuery;
use curlew_indexer::staleness::list_stale_days;
use curlew_indexer::{LedgerEnd, PaymentAges, PositionLog};
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::registry::Registry;
use tokio::time::{Instant, sleep};
use tracing::debug;

use super::backend::Backend;
use crate::monitoring::Sample;
use crate::process::wait_for_tick;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// A long backlog is slow to scan, so the scans get one part in this many of the time.
const SCAN_INTERVAL_FACTOR: u32 = 10;
/// A scan that has waited for a ledger node is repeated after this time.
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct Staleness {
    started_at: Instant,
    positions: Arc<Mutex<PositionLog>>,
    days: StaleDays,
}

/// The result of the latest scan.
#[derive(Clone, Debug, Default)]
struct StaleDays(Arc<Mutex<Vec<StaleDay>>>);

impl Collector for StaleDays {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let group_count = self.0.lock().iter().map(|day| day.group_count).sum();
        let help = "Groups of all members whose daily_exposure reads stale";
        Sample::gauge("stale_exposure_groups", help, group_count).encode(&mut encoder)
    }
}

impl Staleness {
    pub(super) fn register(registry: &mut Registry) -> Self {
        let days = StaleDays::default();
        registry.sub_registry_with_prefix("curlew").register_collector(Box::new(days.clone()));
        Self { started_at: Instant::now(), positions: Arc::default(), days }
    }

    /// Returns the ages of all positions now. `is_current` says whether the caller has a proof of recency.
    pub(super) fn get_ages(&self, is_current: bool) -> PaymentAges {
        let ages = PaymentAges::from_wall_clock(SystemTime::now(), is_current);
        self.positions.lock().refine_ages(self.now_ms(), ages)
    }

    pub(super) fn list_days(&self) -> Vec<StaleDay> {
        self.days.0.lock().clone()
    }

    fn now_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }
}

/// Records the ledger's end, and whether a quorum of ledger nodes confirms it.
pub(super) async fn observe_positions(backend: Backend) {
    loop {
        let query_ms = backend.staleness.now_ms();
        let is_current = backend.prove_recency(RecencyQuery::Periodic).await.is_ok();
        let next_position = backend.driver.get_read_view().next_position;
        let version = backend.call_driver(|driver| {
            Ok(driver.gateway.get_loaded_policy().map_or(0, |it| it.id.version))
        });
        if let Ok(policy_version) = version.await {
            let end = LedgerEnd { next_position, policy_version };
            let time_ms = if is_current { query_ms } else { backend.staleness.now_ms() };
            backend.staleness.positions.lock().record_position(time_ms, end, is_current);
        }
        wait_for_tick(UPDATE_INTERVAL / 2).await;
    }
}

/// Keeps the stale dates current, also without blocks.
pub(super) async fn scan_days(backend: Backend) {
    loop {
        let (ages, started_at) = (backend.staleness.get_ages(false), Instant::now());
        match backend.read_prefix(move |index, _| list_stale_days(index, ages)).await {
            Ok(Some(days)) => *backend.staleness.days.0.lock() = days,
            Ok(None) => {}
            Err(error) => debug!(%error, "cannot list the stale dates"),
        }
        let interval = started_at.elapsed() * SCAN_INTERVAL_FACTOR;
        sleep(interval.min(MAX_SCAN_INTERVAL).saturating_sub(UPDATE_INTERVAL)).await;
        wait_for_tick(UPDATE_INTERVAL).await;
    }
}
