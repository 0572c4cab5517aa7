//! Finds the blocks with maintenance events, for an auditor that was away or an operator's report.

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_consensus::Handle;
use curlew_messages::block::{BlockResult, SignedResult};
use curlew_messages::codec::Stored;
use curlew_messages::message::MAX_BLOCK_COUNT;
use tokio::sync::Mutex;

/// A reply takes no further block once it has this many bytes.
const MAX_REPLY_BYTES: usize = 4 << 20;
/// The most links remembered; about 30 MB.
const MAX_LINK_COUNT: usize = 1 << 20;

/// Headers link backward and readers go forward, so each link that was followed is remembered.
#[derive(Clone, Default)]
pub(super) struct MaintenanceBlocks {
    /// For each known block with a maintenance event, the height of the previous one.
    links: Arc<Mutex<BTreeMap<u64, u64>>>,
}

pub(super) async fn read_result(consensus: &Handle, height: u64) -> Option<BlockResult> {
    BlockResult::from_stored(&consensus.get_result(height).await?.result).ok()
}

/// Returns the blocks at `heights`, up to the first that this node lacks or that a reply cannot take.
pub(super) async fn read_signed_results(
    consensus: &Handle,
    heights: impl IntoIterator<Item = u64>,
) -> Vec<SignedResult> {
    let (mut results, mut byte_count) = (Vec::new(), 0);
    for height in heights.into_iter().take(MAX_BLOCK_COUNT) {
        let Some(certified) = consensus.get_result(height).await else { break };
        byte_count += certified.result.len();
        results.push(SignedResult {
            result: certified.result.clone(),
            signature: certified.signature,
        });
        if byte_count >= MAX_REPLY_BYTES {
            break;
        }
    }
    results
}

impl MaintenanceBlocks {
    /// Returns the next blocks after `after_height`, or `None` while this node cannot locate them.
    pub(super) async fn read_blocks(
        &self,
        consensus: &Handle,
        after_height: u64,
    ) -> Option<Vec<SignedResult>> {
        let heights = self.list_heights(consensus, after_height).await?;
        Some(read_signed_results(consensus, heights).await)
    }

    async fn list_heights(&self, consensus: &Handle, after_height: u64) -> Option<Vec<u64>> {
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
            let latest_height = *consensus.watch_height().borrow();
            let mut height = read_result(consensus, latest_height).await?.get_maintenance_height();
            while height > after_height {
                let previous = match links.get(&height) {
                    Some(&previous) => previous,
                    None => {
                        read_result(consensus, height).await?.header.previous_maintenance_height
                    }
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
