//! Reads the whole archive in the background, so that corruption is found while peers can repair it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use commonware_utils::sys_rng;
use curlew_disk::{Disk, SystemDisk};
use rand_core::Rng as _;

use crate::ConsensusError;
use crate::node::Node;
use crate::storage::run_blocking;

const STEP_DURATION: Duration = Duration::from_millis(10);
/// The idle time after a step, as a multiple of its duration: a pass uses 5% of one thread.
const IDLE_FACTOR: u32 = 19;
const PASS_INTERVAL: Duration = Duration::from_mins(10);

pub async fn run_scrub(node: Arc<Node>) -> Result<(), ConsensusError> {
    loop {
        node.completeness.wait_until_resumed().await;
        let directory = node.config.data_directory.clone();
        let evict_files = move || {
            SystemDisk.evict_cached_files(&directory);
            Ok(())
        };
        run_blocking(evict_files).await?;
        let end_height = node.chain.get_executed_height() + 1;
        // With a random start, a node that restarts before a pass ends still covers every height.
        let first_height = node.get_first_height().min(end_height);
        let start_height = first_height + sys_rng().next_u64() % (end_height - first_height + 1);
        for mut heights in [start_height..end_height, first_height..start_height] {
            while !heights.is_empty() {
                let (node, started_at) = (node.clone(), Instant::now());
                let step = run_blocking(move || {
                    for height in heights.by_ref() {
                        node.read_record(height)?;
                        if started_at.elapsed() >= STEP_DURATION {
                            break;
                        }
                    }
                    Ok(heights)
                });
                heights = step.await?;
                tokio::time::sleep(started_at.elapsed() * IDLE_FACTOR).await;
            }
        }
        tokio::time::sleep(PASS_INTERVAL).await;
    }
}
