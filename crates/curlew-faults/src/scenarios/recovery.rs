//! Scenarios in which one node fails and returns.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::ensure;
use curlew_crypto::COMMITTEE_SIZE;
use curlew_devnet::cluster::{Node, Role};
use curlew_history::Fault;
use tokio::time::sleep;

use super::BASELINE_DURATION;
use crate::disk::{SmallVolume, clear_directory, copy_directory, corrupt_files, tear_files};
use crate::records::{RecordReader, RecordSummary};
use crate::testbed::{
    Testbed, is_running, read_counter, read_last_log_line, wait_for_increase, wait_for_readiness,
    wait_until,
};

/// Longer than the time after which peers close a silent connection.
const PAUSE_DURATION: Duration = Duration::from_secs(7);
/// The longest time that a disk is kept full. Preallocated files can outlast it.
const FULL_DISK_DURATION: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug)]
pub enum NodeFault {
    Kill,
    Pause,
    TornFiles,
    /// With the number of files.
    CorruptFiles(usize),
    OldDisk,
    EmptyDisk,
    FullDisk,
}

impl NodeFault {
    pub const ALL: [(&str, Self); 8] = [
        ("kill", Self::Kill),
        ("pause", Self::Pause),
        ("torn-files", Self::TornFiles),
        ("corrupt-largest-file", Self::CorruptFiles(1)),
        ("corrupt-all-files", Self::CorruptFiles(usize::MAX)),
        ("old-disk", Self::OldDisk),
        ("empty-disk", Self::EmptyDisk),
        ("full-disk", Self::FullDisk),
    ];
}

pub async fn run_recovery(
    testbed: &mut Testbed,
    index: usize,
    role: Role,
    fault: NodeFault,
) -> anyhow::Result<()> {
    // The first gateway is the busiest, and is one of the recorder's readers. The auditors are of
    // one firm, so that no transaction loses two holders.
    let auditors = testbed.list_auditors([0]);
    let nodes = &[match role {
        Role::Auditor => auditors[index % auditors.len()].clone(),
        _ => testbed.list_nodes(role).remove(0),
    }];
    let directory = &nodes[0].data_directory();
    match fault {
        NodeFault::Kill => {
            testbed.kill_nodes(nodes).await?;
            testbed.expect_service(BASELINE_DURATION).await?;
        }
        NodeFault::Pause => {
            testbed.pause_nodes(nodes)?;
            testbed.expect_service(PAUSE_DURATION).await?;
            testbed.resume_nodes(nodes)?;
        }
        NodeFault::TornFiles => corrupt_disk(testbed, nodes, || tear_files(directory)).await?,
        NodeFault::CorruptFiles(count) => {
            corrupt_disk(testbed, nodes, || corrupt_files(directory, count)).await?;
        }
        NodeFault::OldDisk => {
            let backup = tempfile::tempdir_in(&nodes[0].directory)?;
            testbed.kill_nodes(nodes).await?;
            copy_directory(directory, backup.path())?;
            testbed.restart_nodes(nodes).await?;
            testbed.expect_service(BASELINE_DURATION).await?;
            corrupt_disk(testbed, nodes, || {
                clear_directory(directory)?;
                copy_directory(backup.path(), directory)
            })
            .await?;
        }
        NodeFault::EmptyDisk => testbed.destroy_nodes(nodes).await?,
        NodeFault::FullDisk => fill_disk(testbed, nodes).await?,
    }
    testbed.begin_phase("  until ready");
    testbed.restart_nodes(nodes).await?;
    expect_participation(testbed, nodes).await
}

async fn corrupt_disk<T>(
    testbed: &mut Testbed,
    nodes: &[Node],
    corruption: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<()> {
    testbed.kill_nodes(nodes).await?;
    testbed.open_outages(nodes, Fault::DiskLoss);
    corruption().map(drop)
}

/// Keeps the disk of the one node in `nodes` full until it exits, starts it once like that, and
/// then provides space. A node that survives is not restarted.
async fn fill_disk(testbed: &mut Testbed, nodes: &[Node]) -> anyhow::Result<()> {
    let node = &nodes[0];
    testbed.kill_nodes(nodes).await?;
    testbed.volumes.push(SmallVolume::mount(&node.data_directory())?);
    testbed.restart_nodes(nodes).await?;
    testbed.begin_phase("  disk full");
    testbed.open_outages(nodes, Fault::Crash);
    let (volume, start) = (testbed.volumes.last().expect("it was mounted"), Instant::now());
    while is_running(node)? && start.elapsed() < FULL_DISK_DURATION {
        volume.fill()?;
        sleep(Duration::from_millis(20)).await;
    }
    let note = if is_running(node)? {
        format!("{} still runs after {FULL_DISK_DURATION:?} with a full disk", node.name)
    } else {
        let note = format!("{} exits with a full disk: {}", node.name, read_last_log_line(node));
        // A supervisor would do this. The start may fail, but must not corrupt the data.
        volume.fill()?;
        drop(tokio::time::timeout(BASELINE_DURATION, testbed.cluster.start_nodes(nodes)).await);
        note
    };
    testbed.expect_service(BASELINE_DURATION).await?;
    volume.enlarge()?;
    testbed.notes.push(note);
    Ok(())
}

/// Shows that the one node in `nodes` does its work, which readiness only claims.
async fn expect_participation(testbed: &mut Testbed, nodes: &[Node]) -> anyhow::Result<()> {
    const VERIFIED_SHARES: &str = "curlew_verified_shares_total";
    match nodes[0].role {
        Role::Auditor => {
            testbed.begin_phase("  holding new shares");
            let payments = testbed.recorder.list_all_payments();
            let earlier_positions =
                payments.iter().filter_map(|it| it.state.get_position()).collect();
            let initial_count = read_counter(nodes, VERIFIED_SHARES).await?;
            testbed.expect_service(BASELINE_DURATION).await?;
            wait_for_increase(nodes, VERIFIED_SHARES, initial_count).await?;
            testbed.begin_phase("  until repaired");
            wait_until(async || check_repair(testbed, &earlier_positions)).await
        }
        Role::Ledger => {
            testbed.begin_phase("  needed for the quorum");
            let others = &testbed.list_nodes(Role::Ledger)[1..=testbed.fault_tolerance];
            testbed.kill_nodes(others).await?;
            testbed.expect_service(BASELINE_DURATION).await?;
            testbed.restart_nodes(others).await
        }
        Role::Gateway => {
            testbed.begin_phase("  serving old and new payments");
            testbed.expect_service(BASELINE_DURATION).await?;
            testbed.recorder.read_back(Some(0)).await;
            wait_for_readiness(nodes).await
        }
    }
}

/// Checks that each of `positions` is on 7 disks, and that no disk has an older generation of it.
fn check_repair(testbed: &Testbed, positions: &BTreeSet<u64>) -> anyhow::Result<()> {
    let mut summary = RecordSummary::default();
    RecordReader::new(&testbed.cluster, &[])?.read_records(|record| {
        positions.contains(&record.info.position).then(|| summary.add_record(&record));
        Ok(())
    })?;
    let is_complete = summary.holder_counts.get(&COMMITTEE_SIZE) == Some(&(positions.len() as u64));
    ensure!(is_complete && summary.is_clean(), "of {} payments: {summary}", positions.len());
    Ok(())
}
