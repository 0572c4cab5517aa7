//! Empties and prunes the disks of a running cluster.

use std::fs;
use std::path::PathBuf;

use curlew::cluster::monitoring::{fetch_metrics, sum_metric};
use curlew::cluster::{Node, Role};

use super::{TestCluster, wait_until};

/// The settlement date of the payments of [`prune_blocks`].
pub const FILLER_DATE: &str = "2027-01-08";
const FILLER_ROUND_SIZE: usize = 150;

pub fn list_nodes(cluster: &TestCluster, role: Role) -> Vec<Node> {
    cluster.open_cluster().nodes().iter().filter(|node| node.role == role).cloned().collect()
}

pub fn read_metric(node: &Node, name: &str) -> Option<u64> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let metrics = runtime.block_on(fetch_metrics(node.read_monitoring_address().unwrap())).ok()?;
    sum_metric(&metrics, name).map(|value| value as u64)
}

pub fn wait_for_complete_history(node: &Node) {
    wait_until(&format!("{} reports complete history", node.name), || {
        read_metric(node, "curlew_consensus_archive_complete").filter(|&value| value == 1)
    });
}

pub fn renew_disk(cluster: &TestCluster, node: &Node) {
    cluster.run_command(&format!("cluster stop {}", node.name)).expect_success();
    fs::remove_dir_all(node.data_directory()).unwrap();
    cluster.run_command(&format!("cluster start {} --disk-lost", node.name)).expect_success();
}

/// Sets a short block retention, and submits payments of m01 until every ledger node has deleted each
/// file of its archive that exists now. Returns the number of those payments.
pub fn prune_blocks(cluster: &TestCluster) -> usize {
    let list_files = |node: &Node| {
        let entries = fs::read_dir(node.data_directory().join("consensus/archive")).unwrap();
        entries.map(|entry| entry.unwrap().path()).filter(|path| !path.ends_with("index"))
    };
    let files: Vec<PathBuf> =
        list_nodes(cluster, Role::Ledger).iter().flat_map(list_files).collect();
    cluster.run_command("schedule set --block-retention 4s").expect_success();
    let mut payment_count = 0;
    while files.iter().any(|path| path.exists()) {
        assert!(payment_count < 200 * FILLER_ROUND_SIZE, "the ledger nodes delete no block");
        let create_row = |index| format!("filler{index},m01,m02,D9,C9,0.01,EUR,{FILLER_DATE}");
        let rows = Vec::from_iter((payment_count..).take(FILLER_ROUND_SIZE).map(create_row));
        cluster.write_payments("filler.csv", &rows);
        cluster.run_command("submit filler.csv --wait --rate 50").expect_success();
        payment_count += FILLER_ROUND_SIZE;
    }
    payment_count
}

/// Gives each ledger node and then each gateway an empty disk.
pub fn renew_ledger_and_gateway_disks(cluster: &TestCluster) {
    for node in list_nodes(cluster, Role::Ledger) {
        renew_disk(cluster, &node);
        wait_for_complete_history(&node);
    }
    list_nodes(cluster, Role::Gateway).iter().for_each(|node| renew_disk(cluster, node));
}
