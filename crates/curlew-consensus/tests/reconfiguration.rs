//! Ledgers of real processes whose nodes change. Every block that a test reads is checked against
//! the key that the genesis nodes attested, and against what every other node has shown.

mod support;

use std::collections::BTreeSet;

use curlew_consensus::Misbehavior;
use rustix::process::Signal;
use support::cluster::{Cluster, Fault};
use support::disk::LoopDisk;

fn main() {
    support::node::run_if_node_process();
    let trials = list_trials![
        nodes_join_under_load_while_a_node_is_killed,
        nodes_that_sign_after_a_quorum_join_and_recover_likewise,
        absent_leaver_is_replaced_although_a_dealer_is_down,
        byzantine_dealers_stop_neither_this_change_nor_the_next,
        running_leaver_is_disconnected_and_not_needed,
        rotated_node_keeps_its_id_and_its_disk,
        node_joins_after_every_genesis_node_has_left,
        paused_stopped_and_wiped_nodes_cross_several_epochs,
        change_survives_kills_of_every_node,
        later_request_supersedes_one_that_cannot_finish,
        lost_disk_abstains_in_a_later_epoch,
        ; ignored:
        random_changes_and_faults_lose_no_entry,
        change_survives_power_loss_of_every_node
    ];
    support::run_trials(trials);
}

/// Returns a cluster of `node_count` nodes, of which the first `genesis_count` are running.
fn start_cluster(genesis_count: usize, node_count: usize) -> Cluster {
    start_genesis_nodes(Cluster::new(node_count), genesis_count)
}

fn start_genesis_nodes(mut cluster: Cluster, genesis_count: usize) -> Cluster {
    for node in &mut cluster.specifications {
        (node.genesis_count, node.snapshot_interval_blocks) = (genesis_count, 16);
    }
    cluster.start_genesis_nodes();
    cluster
}

/// Submits entries to `origin` without waiting for them until it has certified a block of `epoch`,
/// and then checks that none is lost.
fn wait_for_epoch(cluster: &mut Cluster, origin: usize, epoch: u64) {
    let mut ids = Vec::new();
    cluster.wait_until(&format!("node {origin} certifies a block of epoch {epoch}"), |cluster| {
        ids.push(cluster.submit_entry(origin));
        cluster.read_history(origin, cluster.history.len() as u64);
        cluster.history.last().unwrap().epoch == epoch
    });
    ids.into_iter().for_each(|id| cluster.wait_for_entry(origin, id));
}

fn change_nodes(cluster: &mut Cluster, origin: usize, indexes: &[usize]) {
    let epoch = cluster.history.last().unwrap().epoch + 1;
    cluster.request_nodes(origin, indexes);
    wait_for_epoch(cluster, origin, epoch);
}

/// Commits entries until each of `expected_ids`, and no other node, has proposed a block.
fn assert_proposers(cluster: &mut Cluster, origin: usize, expected_ids: &[u16]) {
    let expected_ids = BTreeSet::from_iter(expected_ids.iter().copied());
    // A node that was just killed may have proposed a block that precedes this entry.
    cluster.commit_entries(origin, 1);
    let first_index = cluster.history.len();
    cluster.wait_until(&format!("{expected_ids:?} have proposed"), |cluster| {
        cluster.commit_entries(origin, 1);
        let proposers = cluster.history[first_index..].iter().map(|block| block.proposer);
        proposers.collect::<BTreeSet<_>>() == expected_ids
    });
}

fn nodes_join_under_load_while_a_node_is_killed() {
    add_three_nodes(start_cluster(4, 7));
}

/// Their handovers wait for announcements too, and their snapshots for the next certificate.
fn nodes_that_sign_after_a_quorum_join_and_recover_likewise() {
    let mut cluster = Cluster::new(7);
    cluster.specifications.iter_mut().for_each(|node| node.signs_after_quorum = true);
    let mut cluster = start_genesis_nodes(cluster, 4);
    cluster.commit_entries(0, 10);
    add_three_nodes(cluster);
}

fn add_three_nodes(mut cluster: Cluster) {
    cluster.commit_entries(0, 20);
    cluster.start(4..7);
    let id = cluster.request_nodes(0, &[0, 1, 2, 3, 4, 5, 6]);
    cluster.wait_for_entry(0, id);
    cluster.kill([1]);
    wait_for_epoch(&mut cluster, 0, 1);
    cluster.wait_until_ready(4..7);
    assert!(cluster.get_metric(4, "curlew_consensus_installed_snapshots_total") >= 1);
    // The ledger now tolerates two faults, and a signature needs the share of a new node.
    cluster.kill([2]);
    assert_proposers(&mut cluster, 6, &[0, 3, 4, 5, 6]);
    cluster.start([1, 2]);
    cluster.wait_until_ready([1, 2]);
    cluster.assert_complete_history(0..7);
    cluster.assert_no_equivocation();
}

fn absent_leaver_is_replaced_although_a_dealer_is_down() {
    let mut cluster = start_cluster(7, 8);
    cluster.kill([5, 6]);
    cluster.start([7]);
    change_nodes(&mut cluster, 0, &[7, 0, 1, 2, 3, 4, 5]);
    cluster.wait_until_ready([7]);
    cluster.specifications[5].misbehavior = Some(Misbehavior::CorruptShares);
    cluster.start([5]);
    assert_proposers(&mut cluster, 7, &[0, 1, 2, 3, 4, 5, 7]);
    cluster.assert_complete_history([0, 7]);
}

fn byzantine_dealers_stop_neither_this_change_nor_the_next() {
    let mut cluster = Cluster::new(7);
    for index in [0, 3] {
        cluster.specifications[index].misbehavior = Some(Misbehavior::CorruptDealings);
    }
    let mut cluster = start_genesis_nodes(cluster, 7);
    let all = [0, 1, 2, 3, 4, 5, 6];
    (0..3).for_each(|_| change_nodes(&mut cluster, 1, &all));
    // Honest nodes alone must hold enough shares to sign and to deal.
    cluster.kill([0, 3]);
    change_nodes(&mut cluster, 1, &[1, 2, 4, 5]);
    cluster.assert_complete_history([1, 2, 4, 5]);
}

fn running_leaver_is_disconnected_and_not_needed() {
    let mut cluster = start_cluster(5, 5);
    change_nodes(&mut cluster, 1, &[1, 2, 3, 4]);
    // Three nodes were no quorum of five.
    cluster.kill([4]);
    cluster.wait_until("the leaver has lost its peers", |c| c.get_status(0).is_behind);
    let status = cluster.get_status(0);
    assert!(!status.is_voting);
    cluster.commit_entries(1, 5);
    assert_eq!(cluster.get_status(0).height, status.height);
    cluster.assert_complete_history(1..4);
}

fn rotated_node_keeps_its_id_and_its_disk() {
    let mut cluster = start_cluster(4, 5);
    cluster.commit_entries(0, 5);
    // Node 4 is node 3 with other keys.
    let mut rotated = cluster.specifications[3].clone();
    (rotated.index, rotated.previous_index) = (4, Some(3));
    cluster.specifications[4] = rotated;
    change_nodes(&mut cluster, 0, &[0, 1, 2, 4]);
    assert_proposers(&mut cluster, 0, &[0, 1, 2]);
    cluster.kill([3]);
    cluster.start([4]);
    cluster.wait_until_ready([4]);
    assert_proposers(&mut cluster, 0, &[0, 1, 2, 3]);
    cluster.kill([0]);
    cluster.commit_entries(4, 3);
    cluster.assert_complete_history([1, 2, 4]);
    cluster.start([3]);
    cluster.wait_until("the old key is refused", |c| c.read_log(3).contains("another process"));
}

fn node_joins_after_every_genesis_node_has_left() {
    let mut cluster = start_cluster(4, 9);
    cluster.commit_entries(0, 20);
    cluster.start(4..8);
    cluster.request_nodes(0, &[4, 5, 6, 7]);
    cluster.wait_until_ready(4..8);
    wait_for_epoch(&mut cluster, 4, 1);
    cluster.kill(0..4);
    cluster.specifications[8].bootstrap_peers = vec![cluster.specifications[5].to_peer()];
    cluster.start([8]);
    change_nodes(&mut cluster, 4, &[4, 5, 6, 8]);
    cluster.wait_until_ready([8]);
    cluster.kill([4, 7]);
    cluster.commit_entries(8, 3);
    cluster.assert_complete_history([5, 6, 8]);
}

fn paused_stopped_and_wiped_nodes_cross_several_epochs() {
    let mut cluster = start_cluster(7, 7);
    let all = [0, 1, 2, 3, 4, 5, 6];
    cluster.send_signal(5, Signal::STOP);
    cluster.kill([6]);
    for indexes in [all, [6, 5, 4, 3, 2, 1, 0], all] {
        change_nodes(&mut cluster, 0, &indexes);
    }
    cluster.send_signal(5, Signal::CONT);
    cluster.start([6]);
    cluster.wait_until_ready([5, 6]);
    cluster.kill([3, 4]);
    cluster.wipe_disk(4);
    cluster.commit_entries(5, 3);
    cluster.start([4]);
    cluster.wait_until_ready([4]);
    cluster.kill([2]);
    change_nodes(&mut cluster, 4, &all);
    cluster.assert_complete_history([0, 1, 4, 5, 6]);
    cluster.assert_no_equivocation();
}

fn change_survives_kills_of_every_node() {
    let mut cluster = start_cluster(4, 5);
    cluster.start([4]);
    for (epoch, indexes) in (1..).zip([&[0, 1, 2, 3, 4][..], &[0, 2, 3, 4], &[0, 1, 2, 3]]) {
        let id = cluster.request_nodes(0, indexes);
        cluster.wait_for_entry(0, id);
        // Each change is interrupted at a later step.
        cluster.commit_entries(0, 2 * (epoch as usize - 1));
        cluster.kill(0..5);
        cluster.start(0..5);
        wait_for_epoch(&mut cluster, 0, epoch);
        cluster.wait_until_ready(indexes.iter().copied());
    }
    cluster.kill(0..5);
    cluster.start(0..4);
    cluster.commit_entries(1, 3);
    cluster.assert_complete_history(0..4);
    cluster.assert_no_equivocation();
}

/// Runs with `--ignored`, as root.
fn change_survives_power_loss_of_every_node() {
    let mut cluster = Cluster::new(5);
    let disks = cluster.attach_loop_disks(5);
    let mut cluster = start_genesis_nodes(cluster, 4);
    cluster.start([4]);
    for epoch in 1..=12 {
        let indexes = [0, 1, 2, 3 + epoch as usize % 2];
        let id = cluster.request_nodes(0, &indexes);
        cluster.wait_for_entry(0, id);
        // Each change loses power at another step, the later ones after the handover.
        cluster.commit_entries(0, epoch as usize % 8);
        cluster.kill(0..5);
        disks.iter().for_each(LoopDisk::lose_power);
        cluster.start(0..5);
        wait_for_epoch(&mut cluster, 0, epoch);
        cluster.wait_until_ready(indexes);
    }
    cluster.assert_complete_history(0..4);
    cluster.assert_no_equivocation();
}

fn later_request_supersedes_one_that_cannot_finish() {
    let mut cluster = start_cluster(4, 7);
    // Nodes 4 to 6 never start, and a list that repeats a node is invalid.
    for indexes in [&[0, 1, 2, 3, 4, 5, 6][..], &[0, 1, 2, 2]] {
        cluster.request_nodes(0, indexes);
        cluster.commit_entries(0, 20);
        assert_eq!(cluster.get_status(0).epoch, 0);
    }
    // The snapshot of a restarted node holds the unfinished change.
    cluster.kill([1]);
    cluster.start([1]);
    change_nodes(&mut cluster, 0, &[0, 1, 2]);
    assert_proposers(&mut cluster, 0, &[0, 1, 2]);
}

fn lost_disk_abstains_in_a_later_epoch() {
    let mut cluster = start_cluster(4, 4);
    change_nodes(&mut cluster, 0, &[3, 2, 1, 0]);
    cluster.wait_until_ready(0..4);
    cluster.assert_wiped_node_abstains();
}

/// Runs with `--ignored`. Each round replaces one of 7 nodes while another one fails.
fn random_changes_and_faults_lose_no_entry() {
    let mut cluster = start_cluster(7, 8);
    cluster.start([7]);
    let mut outsider = 7;
    for round in 1..=30 {
        let random = curlew_crypto::Digest::compute("test/changes", [round]).0.map(usize::from);
        outsider = 1 + (outsider + random[0] % 6) % 7;
        let victim = 1 + random[1] % 7;
        let indexes: Vec<_> = (0..8).filter(|&index| index != outsider).collect();
        let id = cluster.request_nodes(0, &indexes);
        cluster.wait_for_entry(0, id);
        cluster.commit_entries(0, random[2] % 6);
        let fault = Fault::from_random(random[3]);
        cluster.begin_fault(victim, fault);
        wait_for_epoch(&mut cluster, 0, round.into());
        cluster.end_fault(victim, fault);
        cluster.wait_until_ready(indexes);
    }
    cluster.assert_complete_history((0..8).filter(|&index| index != outsider));
    cluster.assert_no_equivocation();
}
