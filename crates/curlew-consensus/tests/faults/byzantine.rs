//! Nodes that deviate from the protocol.

use std::collections::BTreeSet;
use std::time::Duration;

use curlew_consensus::{MAX_ELAPSED_MS, Misbehavior};
use libtest_mimic::Trial;

use crate::support::cluster::Cluster;
use crate::support::node::Command;
use crate::{list_trials, start_all};

pub fn list_trials() -> Vec<Trial> {
    list_trials![
        equivocating_leaders_do_not_fork_the_ledger,
        entry_submitted_once_passes_censoring_leaders,
        wrong_and_withheld_shares_do_not_stop_the_beacon,
        proposer_cannot_advance_ledger_time,
        voters_reject_the_blocks_of_a_proposer_beyond_its_quota,
        client_that_sends_each_node_other_entries_stops_delaying_blocks,
    ]
}

/// Starts 7 nodes, of which the last two misbehave.
fn start_byzantine_cluster(misbehaviors: [Misbehavior; 2]) -> Cluster {
    let mut cluster = Cluster::new(7);
    cluster.specifications[5].misbehavior = Some(misbehaviors[0]);
    cluster.specifications[6].misbehavior = Some(misbehaviors[1]);
    start_all(cluster)
}

fn equivocating_leaders_do_not_fork_the_ledger() {
    let mut cluster = start_byzantine_cluster([Misbehavior::Equivocate; 2]);
    (0..5).for_each(|index| cluster.commit_entries(index, 6));
    cluster.assert_complete_history(0..5);
    assert!(
        (0..5).any(|index| cluster.get_metric(index, "curlew_consensus_equivocations_total") > 0)
    );
}

fn entry_submitted_once_passes_censoring_leaders() {
    let mut cluster = start_byzantine_cluster([Misbehavior::Censor; 2]);
    // Entries submitted to a censor reach honest leaders too.
    (0..7).for_each(|index| cluster.commit_entries(index, 3));
    let proposers: BTreeSet<_> = cluster.history.iter().map(|block| block.proposer).collect();
    assert!(proposers.contains(&5) || proposers.contains(&6));
    assert!(cluster.history.iter().all(|block| block.proposer < 5 || block.entry_ids.is_empty()));
}

fn wrong_and_withheld_shares_do_not_stop_the_beacon() {
    let mut cluster = Cluster::new(7);
    // Shares are interpolated in the order of node indexes.
    cluster.specifications[0].misbehavior = Some(Misbehavior::CorruptShares);
    cluster.specifications[1].misbehavior = Some(Misbehavior::WithholdShares);
    let mut cluster = start_all(cluster);
    cluster.wait_until("an honest node has used a wrong share", |cluster| {
        cluster.commit_entries(2, 5);
        (2..7).any(|index| cluster.get_metric(index, "curlew_consensus_invalid_shares_total") > 0)
    });
    cluster.assert_complete_history(2..7);
}

fn proposer_cannot_advance_ledger_time() {
    let mut cluster = start_byzantine_cluster([Misbehavior::InflateTime; 2]);
    let started_at = std::time::Instant::now();
    let first_index = cluster.read_history(0, 1) + 2;
    cluster.commit_entries(0, 25);
    let blocks = &cluster.history[first_index..];
    let ledger_ms: u32 = blocks.iter().map(|block| block.elapsed_ms).sum();
    // On a slow machine such a block can be accepted, but only after 750 ms have really passed.
    let limit_ms = started_at.elapsed().as_millis() as u32 * 4 / 3 + MAX_ELAPSED_MS;
    assert!(ledger_ms <= limit_ms, "ledger time is {ledger_ms} ms, expected at most {limit_ms}");
}

fn client_that_sends_each_node_other_entries_stops_delaying_blocks() {
    let mut cluster = Cluster::new(4);
    cluster.specifications.iter_mut().for_each(|it| it.added_delay = Duration::from_millis(6));
    let mut cluster = start_all(cluster);
    let commit_unshared_entries = |cluster: &mut Cluster| {
        let ids = [0, 1, 2, 3].map(|index| {
            let id = cluster.allocate_entry_id();
            assert!(cluster.call::<bool>(index, Command::SubmitAsBroadcast { id }));
            id
        });
        ids.into_iter().for_each(|id| (0..4).for_each(|index| cluster.wait_for_entry(index, id)));
    };
    let sum_metric = |cluster: &mut Cluster, name| -> u64 {
        (0..4).map(|index| cluster.get_metric(index, name)).sum()
    };
    cluster.wait_until("every leader has identified the client", |cluster| {
        commit_unshared_entries(cluster);
        sum_metric(cluster, "curlew_consensus_unreferenced_clients") == 4
    });
    let expected = sum_metric(&mut cluster, "curlew_consensus_delayed_proposals_total");
    (0..5).for_each(|_| commit_unshared_entries(&mut cluster));
    assert!(expected >= 8);
    assert_eq!(sum_metric(&mut cluster, "curlew_consensus_delayed_proposals_total"), expected);
}

fn voters_reject_the_blocks_of_a_proposer_beyond_its_quota() {
    const BURST_BYTES: usize = 64 << 10;
    // Node 3 ignores the quota of the others, so only it proposes the large entry.
    let mut cluster = Cluster::new(4);
    (0..3).for_each(|index| {
        cluster.specifications[index].quota_burst_bytes = Some(BURST_BYTES as u64)
    });
    let mut cluster = start_all(cluster);
    let id = cluster.allocate_entry_id();
    assert!(cluster.call::<bool>(3, Command::Submit { id, byte_count: BURST_BYTES + 1 }));
    cluster.commit_entries(0, 20);
    assert!(cluster.history.iter().all(|block| !block.entry_ids.contains(&id)));
}
