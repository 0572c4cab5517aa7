//! Finds the blocks with maintenance events, for an auditor that was away or an operator's report.

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_messages::block::SignedResult;
use curlew_messages::message::MAX_BLOCK_COUNT;
use futures::lock::Mutex;

use super::replies::read_signed_results;
use super::{Archive, Host};

/// The most cached links; about 30 MB.
const MAX_LINK_COUNT: usize = 1 << 20;

/// Headers link backward and readers go forward, so each link that was followed is cached.
#[derive(Clone, Default)]
pub(super) struct MaintenanceBlocks {
    /// For each known block with a maintenance event, the height of the previous one.
    links: Arc<Mutex<BTreeMap<u64, u64>>>,
}

impl MaintenanceBlocks {
    /// Returns the next blocks after `after_height`, from segments if those have any.
    pub(super) async fn read_blocks<H: Host>(
        &self,
        host: &H,
        after_height: u64,
    ) -> Option<Vec<SignedResult>> {
        let segments = host.segments().clone();
        let covered_height =
            segments.get_served_segment().map_or(0, |(_, it)| it.header.last_height);
        let results =
            H::run_blocking(move || segments.read_maintenance_blocks(after_height)).await?;
        if !results.is_empty() {
            return Some(results);
        }
        let heights = self.list_heights(host, after_height.max(covered_height)).await?;
        self.links.lock().await.retain(|&height, _| height > covered_height);
        Some(read_signed_results(host, heights).await)
    }

    /// Returns the next heights after `after_height`, or `None` while `archive` lacks a header on the way.
    async fn list_heights(&self, archive: &impl Archive, after_height: u64) -> Option<Vec<u64>> {
        let mut links = self.links.lock().await;
        let list_known = |links: &BTreeMap<u64, u64>| -> Vec<u64> {
            let mut last = after_height;
            let later = links.range(after_height.saturating_add(1)..).take(MAX_BLOCK_COUNT);
            later
                .map_while(|(&height, &previous)| {
                    (previous <= std::mem::replace(&mut last, height)).then_some(height)
                })
                .collect()
        };
        if list_known(&links).is_empty() {
            let mut height =
                archive.read_result(archive.get_height()).await?.get_maintenance_height();
            while height > after_height {
                let previous = match links.get(&height) {
                    Some(&previous) => previous,
                    None => archive.read_result(height).await?.header.previous_maintenance_height,
                };
                if links.len() == MAX_LINK_COUNT {
                    links.pop_last();
                }
                links.insert(height, previous);
                height = previous;
            }
        }
        Some(list_known(&links))
    }
}
