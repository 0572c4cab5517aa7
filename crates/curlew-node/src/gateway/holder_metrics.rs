//! The metric of live holders. A count is slow, so a scrape returns the last one and requests the next.

use std::fmt;
use std::sync::Arc;

use curlew_api::TimeRange;
use curlew_crypto::COMMITTEE_SIZE;
use curlew_http::GatewayBackend;
use parking_lot::Mutex;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::registry::Registry;
use tokio::sync::Notify;

use super::backend::Backend;
use crate::monitoring::Sample;

#[derive(Clone, Debug, Default)]
pub(super) struct HolderMetrics {
    sample: Arc<Mutex<Option<Sample>>>,
    scrapes: Arc<Notify>,
}

impl Collector for HolderMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        self.scrapes.notify_one();
        self.sample.lock().iter().try_for_each(|sample| sample.encode(&mut encoder))
    }
}

impl HolderMetrics {
    pub(super) fn register(registry: &mut Registry) -> Self {
        let metrics = Self::default();
        registry.sub_registry_with_prefix("curlew").register_collector(Box::new(metrics.clone()));
        metrics
    }

    /// Reads the overview's cached count after each scrape.
    pub(super) async fn refresh_counts(self, backend: Backend) {
        loop {
            self.scrapes.notified().await;
            let overview = backend.get_overview(TimeRange::default()).await;
            let Some(holders) = overview.ok().and_then(|it| it.holders) else { continue };
            let counts = holders.transactions_by_live_holder_count;
            let values = (0..=COMMITTEE_SIZE as u8)
                .map(|key| (key.to_string(), counts.get(&key).copied().unwrap_or(0)));
            *self.sample.lock() = Some(Sample::gauge_by_label(
                "stored_transactions",
                "Retained payments of all members, by their holders that this gateway reaches",
                "live_holders",
                values,
            ));
        }
    }
}
