//! Measures how fast a node restores its archive from its peers.
//!
//! `cargo bench -p curlew-consensus --bench repair -- [ROUND_TRIP_MS]`

#[path = "../tests/support/mod.rs"]
mod support;

use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use support::cluster::{Cluster, Fault};
use support::proxy::Partition;

const ENTRY_BYTES: usize = 250_000;
const ENTRIES_PER_BLOCK: usize = 4;
const BLOCK_COUNT: usize = 150;

fn main() {
    support::node::run_if_node_process();
    let round_trip_ms = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(32);
    let mut cluster = Cluster::new(4);
    cluster.specifications.iter_mut().for_each(|node| node.snapshot_interval_blocks = 16);
    Partition::install_with_delay(&mut cluster, Duration::from_millis(round_trip_ms) / 2);
    cluster.start_genesis_nodes();
    cluster.entry_bytes = ENTRY_BYTES;
    for _ in 0..BLOCK_COUNT {
        let ids = [(); ENTRIES_PER_BLOCK].map(|()| cluster.submit_entry(0));
        cluster.wait_for_entry(0, ids[ENTRIES_PER_BLOCK - 1]);
    }
    cluster.assert_complete_history([3]);

    let path = cluster.get_data_directory(3).join("archive/000000000001");
    let file = std::fs::File::options().write(true).open(path).unwrap();
    let length = file.metadata().unwrap().len() / 8;
    file.write_all_at(&vec![0xa5; length as usize], length).unwrap();
    let started_at = Instant::now();
    cluster.assert_complete_history([3]);
    let (block_count, elapsed) = (cluster.history.len(), started_at.elapsed());
    println!("an eighth of {block_count} blocks corrupt: all read after {elapsed:.2?}");

    cluster.begin_fault(3, Fault::DiskLoss);
    cluster.start([3]);
    cluster.wait_until("a snapshot is installed", |cluster| cluster.get_status(3).height > 0);
    let started_at = Instant::now();
    cluster.wait_until("backfill ends", |cluster| cluster.get_status(3).is_archive_complete);
    let megabytes = (BLOCK_COUNT * ENTRIES_PER_BLOCK * ENTRY_BYTES) as f64 / 1e6;
    println!("empty disk: {:.0} MB/s", megabytes / started_at.elapsed().as_secs_f64());
}
