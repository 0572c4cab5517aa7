//! The write count of an advice log reaches the ledger nodes through a collector.

use std::fs;

use curlew::cluster::Role;
use curlew_messages::codec;
use curlew_messages::message::Message;

use crate::harness::disks::list_nodes;
use crate::harness::{Execution, TestCluster, wait_until};

/// Returns the counters that a gateway has sent to a collector, according to its `log`.
fn list_collected_counters(log: &str) -> Vec<[u8; 40]> {
    // The gateway may still be writing the last line.
    let lines = log.split_inclusive('\n').filter(|it| it.ends_with('\n') && it.contains("TRACE"));
    let parse_counter = |line: &str| {
        let frame = hex::decode(line.trim_end().rsplit(' ').next().unwrap()).unwrap();
        let Message::CollectCounter(request) = codec::decode(&frame).unwrap() else { return None };
        Some(request.counter.0)
    };
    lines.filter_map(parse_counter).collect()
}

#[test]
fn every_ledger_node_stores_a_counter_that_was_sent_only_to_a_collector() {
    let cluster = TestCluster::start(1);
    cluster.run_command("cluster stop m02").expect_success();
    let mut start = cluster.build_cluster_command("cluster start m02");
    Execution::from_command(start.env("CURLEW_LOG", "info,ledger_requests=trace")).expect_success();
    let mut remaining_nodes = list_nodes(&cluster, Role::Ledger);
    wait_until("each ledger node has stored a collected counter", || {
        let log = fs::read_to_string(cluster.get_path("cluster/nodes/m02/node.log")).unwrap();
        let counters = list_collected_counters(&log);
        remaining_nodes.retain(|node| {
            let slots = fs::read(node.data_directory().join("advice-counters")).unwrap();
            !slots.array_windows().any(|bytes| counters.contains(bytes))
        });
        remaining_nodes.is_empty().then_some(())
    });
}
