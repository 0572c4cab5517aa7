//! Crashes, power loss, and disks that are empty, old or corrupt.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use curlew_consensus::Misbehavior;
use libtest_mimic::Trial;

use crate::support::cluster::{Cluster, Fault, OBSERVATION_TIME};
use crate::support::disk::LoopDisk;
use crate::{create_snapshotting_cluster, list_trials, start_all};

pub fn list_trials() -> Vec<Trial> {
    list_trials![
        certified_blocks_survive_repeated_kills_of_every_node,
        empty_disk_catches_up_from_a_snapshot_and_backfills,
        empty_disk_replays_no_history_unless_a_quorum_lacks_snapshots,
        earlier_release_is_not_replayed_unless_a_quorum_lacks_later_snapshots,
        lost_disk_never_votes_in_a_view_that_it_may_have_voted_in,
        old_disk_is_detected_after_every_node_restarts,
        leader_that_loses_its_vote_to_notarize_proposes_no_second_block,
        archive_of_an_earlier_release_is_skipped_with_a_snapshot_from_peers,
        torn_and_corrupt_files_are_repaired,
        corrupt_run_that_nobody_reads_is_repaired_as_one_gap,
        data_directory_of_another_node_is_refused,
        ; ignored:
        certified_blocks_survive_power_loss_of_every_node,
        node_replays_all_but_recent_blocks_without_peers_after_power_loss,
    ]
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn open_for_writing(path: &Path) -> File {
    File::options().write(true).open(path).unwrap()
}

fn certified_blocks_survive_repeated_kills_of_every_node() {
    let mut cluster = start_all(create_snapshotting_cluster());
    for round in 0..4 {
        cluster.commit_entries(round, 3 + round);
        cluster.submit_entry(round);
        std::thread::sleep(Duration::from_millis(7 * round as u64));
        cluster.read_history(round, 1);
        cluster.kill(0..4);
        // A power loss also discards the index entries that are not synced yet.
        for index in 0..4 {
            let directory = cluster.get_data_directory(index);
            let names = list_files(&directory.join("snapshots"));
            let heights =
                names.iter().filter_map(|path| path.file_name()?.to_str()?.parse::<u64>().ok());
            let length = heights.max().map_or(0, |height| (height + 1) * 16);
            open_for_writing(&directory.join("archive/index")).set_len(length).unwrap();
        }
        cluster.start(0..4);
        cluster.assert_complete_history(0..4);
    }
    cluster.commit_entries(0, 2);
    cluster.assert_no_equivocation();
}

fn empty_disk_catches_up_from_a_snapshot_and_backfills() {
    let mut cluster = create_snapshotting_cluster();
    // With node 1 down as well, no signature forms without the share of node 3.
    cluster.specifications[2].misbehavior = Some(Misbehavior::WithholdShares);
    let mut cluster = start_all(cluster);
    cluster.commit_entries(0, 30);
    cluster.begin_fault(3, Fault::DiskLoss);
    cluster.start([3]);
    cluster.wait_until_ready([3]);
    assert!(cluster.get_metric(3, "curlew_consensus_installed_snapshots_total") >= 1);
    cluster.assert_complete_history([3]);
    cluster.kill([1]);
    cluster.commit_entries(0, 3);
    cluster.assert_no_equivocation();
}

/// Node 2 reports no snapshot to node 3, as a Byzantine node could, and node 1 is slow.
fn empty_disk_replays_no_history_unless_a_quorum_lacks_snapshots() {
    let mut cluster = start_all(create_snapshotting_cluster());
    cluster.commit_entries(0, 30);
    cluster.wait_until_ready(0..4);
    cluster.begin_fault(1, Fault::Pause);
    (2..4).for_each(|index| cluster.begin_fault(index, Fault::DiskLoss));
    cluster.start(2..4);
    std::thread::sleep(OBSERVATION_TIME);
    assert_eq!(cluster.get_status(3).height, 0);
    cluster.end_fault(1, Fault::Pause);
    // Two nodes abstain, so no later block starts the backfill below a snapshot of the last one.
    cluster.wait_until("node 3 has caught up", |it| {
        it.get_status(3).height >= it.history.len() as u64
    });
    assert!(cluster.get_metric(3, "curlew_consensus_installed_snapshots_total") >= 1);
}

/// Node 2 reports no snapshot to node 3, as a Byzantine node could, and node 1 is slow.
fn earlier_release_is_not_replayed_unless_a_quorum_lacks_later_snapshots() {
    let mut cluster = create_snapshotting_cluster();
    cluster.specifications.iter_mut().for_each(|it| it.has_earlier_rules = true);
    let mut cluster = start_all(cluster);
    cluster.commit_entries(3, 30);
    // An upgrade restarts every node from such a snapshot.
    cluster.kill(0..4);
    cluster.start(0..4);
    cluster.wait_until_ready(0..4);
    cluster.commit_entries(3, 2);
    cluster.kill([3]);
    cluster.commit_entries(0, 2);
    let unexecuted_height = cluster.get_status(0).height;
    cluster.commit_entries(0, 30);
    cluster.begin_fault(1, Fault::Pause);
    cluster.begin_fault(2, Fault::DiskLoss);
    cluster.start(2..4);
    std::thread::sleep(OBSERVATION_TIME);
    assert!(cluster.get_status(3).height < unexecuted_height, "node 3 has replayed blocks");
    cluster.end_fault(1, Fault::Pause);
    cluster.wait_until("node 3 has caught up", |it| {
        it.get_status(3).height >= it.history.len() as u64
    });
}

fn lost_disk_never_votes_in_a_view_that_it_may_have_voted_in() {
    let mut cluster = start_all(Cluster::new(4));
    cluster.assert_wiped_node_abstains();
}

fn old_disk_is_detected_after_every_node_restarts() {
    let mut cluster = start_all(Cluster::new(4));
    let directory = cluster.get_data_directory(3);
    cluster.kill([3]);
    let backup: Vec<_> =
        list_files(&directory).into_iter().map(|p| (fs::read(&p).unwrap(), p)).collect();
    cluster.start([3]);
    cluster.wait_until_ready([3]);
    cluster.kill([2]);
    cluster.commit_entries(0, 3);
    let (votes_path, now) =
        (cluster.get_data_directory(0).join("peer-votes"), std::time::SystemTime::now());
    cluster.wait_until("node 0 has saved the votes", |_| {
        list_files(&votes_path)
            .iter()
            .all(|path| path.metadata().unwrap().modified().unwrap() > now)
    });
    cluster.kill(0..4);
    list_files(&directory).into_iter().for_each(|path| fs::remove_file(path).unwrap());
    backup.into_iter().for_each(|(content, path)| fs::write(path, content).unwrap());
    cluster.start([0, 1, 3]);
    cluster.assert_node_abstains_until_quorum_returns();
}

/// A kill can miss the time between the leader's vote and its next sync, so the test repeats until one hits it.
fn leader_that_loses_its_vote_to_notarize_proposes_no_second_block() {
    let mut cluster = start_all(Cluster::new(4));
    let read_journal = |cluster: &Cluster, index| {
        let paths = list_files(&cluster.get_data_directory(index).join("journal"));
        BTreeSet::from_iter(paths.into_iter().map(|path| fs::read(path).unwrap()))
    };
    // Leaders rotate in the order of their consensus keys.
    let mut leaders = [0, 1, 2, 3];
    leaders.sort_by_key(|&index| cluster.specifications[index].to_peer().consensus_key);
    for _ in 0..50 {
        cluster.commit_entries(0, 2);
        cluster.wait_until_ready(0..4);
        let last = cluster.history.last().unwrap().clone();
        while leaders[3] != usize::from(last.proposer) {
            leaders.rotate_left(1);
        }
        let [leader, observer, absent @ ..] = leaders;
        cluster.kill(absent);
        let journal = read_journal(&cluster, leader);
        cluster.submit_entry(leader);
        // The observer stores a proposal once it has the leader's vote.
        let deadline = Instant::now() + OBSERVATION_TIME;
        let mut has_vote = false;
        while !has_vote && Instant::now() < deadline {
            has_vote = cluster.get_status(observer).stored_height == Some(last.height + 1);
        }
        cluster.kill([leader]);
        let is_vote_lost = has_vote
            && cluster.get_status(observer).height == last.height
            && read_journal(&cluster, leader) == journal;
        cluster.start([leader, absent[0]]);
        if !is_vote_lost {
            cluster.start([absent[1]]);
            cluster.wait_until_ready(0..4);
            continue;
        }
        // The ledger needs both restarted nodes.
        cluster.commit_entries(observer, 2);
        cluster.assert_no_equivocation();
        assert!(!cluster.read_log(leader).contains("the disk lacks a vote"));
        return;
    }
    panic!("no kill preceded the leader's next sync");
}

fn archive_of_an_earlier_release_is_skipped_with_a_snapshot_from_peers() {
    let mut cluster = start_all(create_snapshotting_cluster());
    cluster.commit_entries(3, 12);
    cluster.kill([3]);
    fs::remove_dir_all(cluster.get_data_directory(3).join("snapshots")).unwrap();
    cluster.specifications[3].first_replayable_height = 5;
    cluster.start([3]);
    cluster.wait_until_ready([3]);
    cluster.commit_entries(3, 2);
    cluster.assert_complete_history([3]);
}

fn torn_and_corrupt_files_are_repaired() {
    let mut cluster = start_all(create_snapshotting_cluster());
    let corrupts: [fn(&File, u64); 3] = [
        |file, length| file.set_len(length.saturating_sub(5)).unwrap(),
        |file, length| file.set_len(length / 2).unwrap(),
        |file, length| file.write_all_at(&[0xa5; 9], length / 3).unwrap(),
    ];
    for (index, corruption) in corrupts.into_iter().enumerate() {
        cluster.commit_entries(3, 10);
        cluster.kill([index]);
        for path in list_files(&cluster.get_data_directory(index)) {
            // A changed identity file is refused on purpose.
            if !path.ends_with("identity") {
                corruption(&open_for_writing(&path), path.metadata().unwrap().len());
            }
        }
        cluster.start([index]);
        cluster.wait_until_ready([index]);
        cluster.assert_complete_history([index]);
    }
    cluster.kill([3]);
    cluster.commit_entries(0, 3);
    cluster.assert_no_equivocation();
}

fn corrupt_run_that_nobody_reads_is_repaired_as_one_gap() {
    let mut cluster = create_snapshotting_cluster();
    cluster.specifications.iter_mut().for_each(|node| node.min_block_interval_ms = 1);
    let mut cluster = start_all(cluster);
    // The run needs several responses.
    cluster.entry_bytes = 200_000;
    cluster.commit_entries(0, 100);
    cluster.assert_complete_history([0]);
    cluster.kill([0]);
    let log_length = cluster.read_log(0).len();
    let path = cluster.get_data_directory(0).join("archive/000000000001");
    let length = path.metadata().unwrap().len();
    open_for_writing(&path).write_all_at(&vec![0xa5; length as usize / 2], length / 8).unwrap();

    cluster.start([0]);
    let count_log_lines =
        |cluster: &Cluster, text| cluster.read_log(0)[log_length..].matches(text).count();
    cluster.wait_until("the scrub has found and repaired a record", |cluster| {
        count_log_lines(cluster, "record is corrupt") > 0
            && count_log_lines(cluster, "fetching archive records") > 0
            && cluster.get_status(0).is_archive_complete
    });
    cluster.kill(1..4);
    assert!(cluster.history.len() <= cluster.read_history(0, 1));
}

fn data_directory_of_another_node_is_refused() {
    let mut cluster = Cluster::new(2);
    cluster.specifications[1].data_directory = cluster.get_data_directory(0);
    cluster.start([0]);
    assert!(!cluster.get_status(0).is_voting);
    cluster.start([1]);
    cluster.wait_until("the lock is reported", |c| {
        c.read_log(1).contains("another process is using it")
    });
    cluster.kill(0..2);
    cluster.start([1]);
    cluster.wait_until("the identity is reported", |c| c.read_log(1).contains("identity is"));
}

/// Runs with `--ignored`, as root.
fn certified_blocks_survive_power_loss_of_every_node() {
    let mut cluster = create_snapshotting_cluster();
    let disks = cluster.attach_loop_disks(4);
    let mut cluster = start_all(cluster);
    for round in 0..20 {
        cluster.commit_entries(round % 4, 1 + round % 5);
        // The delay moves the power loss through the phases of the next view.
        cluster.submit_entry(round % 4);
        std::thread::sleep(Duration::from_millis(round as u64));
        cluster.read_history(round % 4, 1);
        cluster.kill(0..4);
        disks.iter().for_each(LoopDisk::lose_power);
        // A quorum alone must recover, whichever node is missing.
        let quorum: Vec<_> = (0..4).filter(|&index| index != round / 5).collect();
        cluster.start(quorum.clone());
        cluster.assert_complete_history(quorum);
        cluster.start([round / 5]);
        cluster.wait_until_ready(0..4);
    }
    cluster.assert_complete_history(0..4);
    cluster.assert_no_equivocation();
    assert!((0..4).all(|index| !cluster.read_log(index).contains("the disk lacks a vote")));
}

/// Runs with `--ignored`, as root.
fn node_replays_all_but_recent_blocks_without_peers_after_power_loss() {
    let mut cluster = Cluster::new(4);
    let disk = cluster.attach_loop_disks(1).remove(0);
    let mut cluster = start_all(cluster);
    cluster.commit_entries(0, 150);
    cluster.kill(0..4);
    disk.lose_power();
    cluster.start([0]);
    let minimum_height = cluster.history.len() as u64 - 64;
    cluster.wait_until("node 0 has replayed its archive", |cluster| {
        cluster.get_status(0).height >= minimum_height
    });
}
