//! Ledgers of real processes under faults. Every block that a test reads is checked against its
//! signature and against what every other node has shown for that height.

mod byzantine;
mod disks;
#[path = "../support/mod.rs"]
mod support;

use std::time::{Duration, SystemTime};

use curlew_consensus::MAX_ENTRY_BYTES;
use curlew_crypto::Digest;
use rustix::process::Signal;
use support::cluster::{Cluster, Fault, OBSERVATION_TIME};
use support::node::Command;
use support::proxy::Partition;

fn main() {
    support::node::run_if_node_process();
    let mut trials = list_trials![
        key_generation_finishes_without_f_nodes_which_later_vote,
        single_node_orders_entries,
        block_interval_follows_demand,
        largest_entries_fill_several_blocks,
        snapshot_is_installed_although_peers_connect_late,
        lagging_node_with_an_intact_disk_restores_the_quorum,
        paused_node_neither_stalls_the_ledger_nor_stays_behind,
        node_that_waits_for_a_pruned_signature_installs_a_snapshot,
        isolated_node_is_behind_until_it_has_caught_up,
        steps_of_the_wall_clock_do_not_stall_the_ledger,
        partition_without_a_quorum_certifies_nothing_until_it_heals,
        voters_that_miss_votes_get_the_certificates,
        healthy_nodes_send_few_certificates,
        ; ignored:
        random_faults_under_load_lose_no_entry
    ];
    trials.extend([disks::list_trials(), byzantine::list_trials()].into_iter().flatten());
    support::run_trials(trials);
}

/// Starts every node of `cluster` and certifies a first entry.
fn start_all(mut cluster: Cluster) -> Cluster {
    cluster.start_genesis_nodes();
    cluster
}

fn create_snapshotting_cluster() -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.specifications.iter_mut().for_each(|node| node.snapshot_interval_blocks = 8);
    cluster
}

fn key_generation_finishes_without_f_nodes_which_later_vote() {
    let mut cluster = Cluster::new(7);
    cluster.start(0..5);
    cluster.commit_entries(0, 3);
    cluster.start(5..7);
    cluster.wait_until_ready(5..7);
    cluster.kill(0..2);
    cluster.commit_entries(6, 5);
    cluster.assert_complete_history(2..7);
    assert_eq!(cluster.get_status(6).beacon_key, cluster.get_status(2).beacon_key);
    assert_eq!(cluster.get_metric(2, "curlew_consensus_invalid_shares_total"), 0);
}

fn single_node_orders_entries() {
    let mut cluster = start_all(Cluster::new(1));
    cluster.kill([0]);
    cluster.start([0]);
    cluster.commit_entries(0, 3);
    cluster.assert_complete_history([0]);
}

fn block_interval_follows_demand() {
    for (has_pending_deadline, expected_ms) in [(false, 1000..1001), (true, 200..1000)] {
        let mut cluster = Cluster::new(4);
        cluster
            .specifications
            .iter_mut()
            .for_each(|node| node.has_pending_deadline = has_pending_deadline);
        let mut cluster = start_all(cluster);
        cluster.wait_until(
            &format!("three consecutive blocks take {expected_ms:?} ms"),
            |cluster| {
                cluster.read_history(0, 1);
                cluster
                    .history
                    .windows(3)
                    .any(|blocks| blocks.iter().all(|b| expected_ms.contains(&b.elapsed_ms)))
            },
        );
    }
}

fn voters_that_miss_votes_get_the_certificates() {
    let mut cluster = Cluster::new(4);
    let partition = Partition::install(&mut cluster);
    let mut cluster = start_all(cluster);
    // Only node 2 then receives a quorum of votes, and it needs the others' votes to finalize.
    cluster.kill([3]);
    partition.cut_link([0, 1]);
    cluster.commit_entries(2, 3);
    cluster.assert_complete_history(0..3);
}

/// A node whose syncs take 40 ms votes after the certificates are due, and so is not healthy in this sense.
fn healthy_nodes_send_few_certificates() {
    let mut cluster = start_all(Cluster::with_memory_disks(4));
    let get_counts = |cluster: &mut Cluster| {
        ["curlew_consensus_sent_certificates_total", "curlew_consensus_height"]
            .map(|name| (0..4).map(|index| cluster.get_metric(index, name)).sum::<u64>())
    };
    // A broadcast of both certificates takes 6 for each node and block.
    cluster.wait_until("a node sends at most 3 certificates for each block", |cluster| {
        let before = get_counts(cluster);
        cluster.commit_entries(0, 4);
        let after = get_counts(cluster);
        after[0] - before[0] <= 3 * (after[1] - before[1])
    });
}

fn largest_entries_fill_several_blocks() {
    let mut cluster = start_all(Cluster::new(4));
    cluster.kill([3]);
    cluster.entry_bytes = MAX_ENTRY_BYTES;
    let ids: Vec<_> = (0..18).map(|count| cluster.submit_entry(count % 3)).collect();
    ids.into_iter().for_each(|id| cluster.wait_for_entry(0, id));
    assert!(cluster.history.iter().all(|block| block.entry_ids.len() <= 4));
    cluster.start([3]);
    cluster.assert_complete_history(0..4);
}

/// Runs with `--ignored`. Two of 7 nodes fail at a time, while nodes 0 and 1 take entries.
fn random_faults_under_load_lose_no_entry() {
    let mut cluster = Cluster::new(7);
    cluster.specifications.iter_mut().for_each(|node| node.snapshot_interval_blocks = 16);
    let mut cluster = start_all(cluster);
    for round in 0..60_u8 {
        let random = Digest::compute("test/faults", [round]).0.map(usize::from);
        let first_victim = random[0] % 5;
        let victims =
            [first_victim, (first_victim + 1 + random[1] % 4) % 5].map(|offset| 2 + offset);
        let faults = [random[2], random[3]].map(Fault::from_random);
        cluster.entry_bytes = [200, 15_000, 200_000][random[4] % 3];
        let mut ids = Vec::new();
        for step in 0..20 + random[5] / 2 {
            ids.push(cluster.submit_entry(step % 2));
            std::thread::sleep(Duration::from_millis(5));
            for (position, (victim, fault)) in victims.into_iter().zip(faults).enumerate() {
                if step == random[6 + position] % 20 {
                    cluster.begin_fault(victim, fault);
                }
            }
        }
        for (victim, fault) in victims.into_iter().zip(faults) {
            cluster.end_fault(victim, fault);
        }
        ids.into_iter().for_each(|id| cluster.wait_for_entry(0, id));
        cluster.wait_until_ready(victims);
    }
    cluster.assert_complete_history(0..7);
    cluster.assert_no_equivocation();
}

fn snapshot_is_installed_although_peers_connect_late() {
    let mut cluster = create_snapshotting_cluster();
    let partition = Partition::install(&mut cluster);
    cluster.start(0..3);
    cluster.commit_entries(0, 20);
    // One peer reveals the gap, but two must report a snapshot.
    partition.isolate(&[0, 3]);
    cluster.start([3]);
    cluster.get_status(3);
    std::thread::sleep(Duration::from_secs(1));
    partition.isolate(&[]);
    cluster.assert_complete_history([3]);
    assert!(cluster.get_metric(3, "curlew_consensus_installed_snapshots_total") >= 1);
}

fn lagging_node_with_an_intact_disk_restores_the_quorum() {
    let mut cluster = start_all(create_snapshotting_cluster());
    cluster.kill([3]);
    cluster.commit_entries(0, 20);
    cluster.kill([2]);
    cluster.start([3]);
    cluster.commit_entries(0, 3);
    cluster.assert_complete_history([0, 1, 3]);
    cluster.assert_no_equivocation();
}

fn paused_node_neither_stalls_the_ledger_nor_stays_behind() {
    let mut cluster = start_all(create_snapshotting_cluster());
    cluster.send_signal(3, Signal::STOP);
    cluster.commit_entries(0, 20);
    cluster.send_signal(3, Signal::CONT);
    cluster.send_signal(0, Signal::STOP);
    cluster.commit_entries(3, 5);
    cluster.send_signal(0, Signal::CONT);
    cluster.assert_complete_history(0..4);
}

/// Node 3 executes a block whose signature shares it has missed, and its peers prune it meanwhile.
fn node_that_waits_for_a_pruned_signature_installs_a_snapshot() {
    let mut cluster = Cluster::new(4);
    cluster.specifications.iter_mut().for_each(|node| node.snapshot_interval_blocks = 64);
    cluster.start(0..3);
    cluster.commit_entries(0, 3);
    cluster.specifications[3].blocked_height = 1;
    cluster.start([3]);
    cluster.wait_until("node 3 is blocked", |it| it.read_log(3).contains("execution is blocked"));
    let first_file =
        |it: &Cluster, index| it.get_data_directory(index).join("archive/000000000001");
    while (0..3).any(|index| first_file(&cluster, index).exists()) {
        (0..3).for_each(|index| cluster.call(index, Command::Prune));
        cluster.commit_entries(0, 10);
    }
    cluster.call::<()>(3, Command::UnblockExecution);
    cluster.wait_until_ready([3]);
}

fn isolated_node_is_behind_until_it_has_caught_up() {
    let mut cluster = Cluster::new(4);
    let partition = Partition::install(&mut cluster);
    let mut cluster = start_all(cluster);
    cluster.send_signal(3, Signal::STOP);
    partition.isolate(&[3]);
    cluster.commit_entries(0, 60);
    std::thread::sleep(OBSERVATION_TIME);
    cluster.send_signal(3, Signal::CONT);
    assert!(cluster.get_status(3).is_behind);
    partition.isolate(&[]);
    cluster.wait_until("node 3 is current", |cluster| !cluster.get_status(3).is_behind);
    assert!(cluster.get_status(3).height + 8 >= cluster.history.len() as u64);
}

fn steps_of_the_wall_clock_do_not_stall_the_ledger() {
    let mut cluster = start_all(Cluster::new(4));
    for hours in [-7_i64, 30, -24 * 365 * 20] {
        for index in 0..2 {
            let command = Command::SetWallClockOffset { seconds: hours * 3600 };
            let node_time: SystemTime = cluster.call(index, command);
            let skew = node_time.elapsed().unwrap_or_else(|error| error.duration());
            assert_eq!((skew.as_secs() + 1800) / 3600, hours.unsigned_abs());
        }
        cluster.commit_entries(0, 5);
    }
    cluster.kill([3]);
    cluster.start([3]);
    cluster.assert_complete_history(0..4);
}

fn partition_without_a_quorum_certifies_nothing_until_it_heals() {
    let mut cluster = Cluster::new(4);
    let partition = Partition::install(&mut cluster);
    let mut cluster = start_all(cluster);
    partition.isolate(&[0, 1]);
    let ids = [cluster.submit_entry(0), cluster.submit_entry(2)];
    std::thread::sleep(OBSERVATION_TIME);
    for index in 0..4 {
        cluster.read_history(index, 1);
    }
    assert!(cluster.history.iter().all(|block| ids.iter().all(|id| !block.entry_ids.contains(id))));
    partition.isolate(&[0]);
    cluster.wait_for_entry(2, ids[1]);
    cluster.commit_entries(1, 5);
    partition.isolate(&[]);
    cluster.wait_for_entry(0, ids[0]);
    cluster.assert_complete_history(0..4);
}
