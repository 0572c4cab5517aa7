//! Scenarios in which stored transactions move to new committees.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, ensure};
use curlew_client::api::HolderCounts;
use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_devnet::cluster::{Node, Role};
use curlew_history::Event;
use curlew_messages::maintenance::{AuditorChange, Departure, Motion};
use curlew_messages::roster::MIN_AUDITING_FIRM_COUNT;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::recovery::{NodeFault, run_recovery};
use super::{BASELINE_DURATION, FAULT_DURATION};
use crate::disk::copy_directory;
use crate::operator::COMMAND_TIMEOUT;
use crate::records::{RecordReader, RecordSummary, StoredRecord};
use crate::stores::{list_accepted_payments, list_readable_positions};
use crate::testbed::{Testbed, wait_until, wait_until_timeout};

/// Round 0 is the dealing, and round 1 the check.
pub const LIES: [&str; 7] = [
    "wrong-shares",
    "tampered-round-0",
    "withheld-round-0",
    "tampered-round-1",
    "withheld-round-1",
    "false-posts",
    "withheld-posts",
];

/// The fewest pairs of processes that `random-kills` kills during jobs.
const MIN_KILL_COUNT: usize = 12;
const KILL_INTERVAL: Duration = Duration::from_millis(300);

type Records = BTreeMap<u64, StoredRecord>;

pub async fn run_destroyed_firm(testbed: &mut Testbed) -> anyhow::Result<()> {
    let (firm, other) = (testbed.list_auditors([1]), testbed.list_auditors([2]).remove(0));
    testbed.destroy_nodes(&firm).await?;
    testbed.destroy_nodes(std::slice::from_ref(&other)).await?;
    testbed.expect_service(FAULT_DURATION).await?;
    let counts: HolderCounts = testbed.command_line.run_command("holders").await?;
    let counts = counts.transactions_by_live_holder_count;
    ensure!(counts.get(&5) > Some(&0), "no transaction lost 2 holders: {counts:?}");
    testbed.notes.push(format!("holder counts after the loss: {counts:?}"));
    testbed.begin_phase("  repairing");
    let name = firm[0].firm.as_ref().context("an auditor has a firm")?;
    testbed.run_motion(&format!("firm declare-lost {name} --replace --wait")).await?;
    testbed.run_motion(&format!("auditor replace {} --lost --wait", other.name)).await?;
    expect_restoration(testbed).await.map(drop)
}

pub async fn run_corrupt_disks(testbed: &mut Testbed) -> anyhow::Result<()> {
    let faults = [NodeFault::EmptyDisk, NodeFault::OldDisk, NodeFault::CorruptFiles(usize::MAX)];
    for (index, fault) in faults.into_iter().enumerate() {
        testbed.begin_phase(format!("  {fault:?}"));
        run_recovery(testbed, index, Role::Auditor, fault).await?;
    }
    expect_restoration(testbed).await.map(drop)
}

pub async fn run_random_kills(testbed: &mut Testbed) -> anyhow::Result<()> {
    let before = expect_restoration(testbed).await?;
    let leaver = testbed.list_auditors([0]).remove(0);
    let (mut rng, mut kill_count) = (StdRng::seed_from_u64(0), 0);
    let mut arguments = format!("auditor replace {} --wait", leaver.name);
    let mut has_refreshed = false;
    while kill_count < MIN_KILL_COUNT || !has_refreshed {
        testbed.begin_phase(format!("  {arguments}"));
        has_refreshed = arguments.starts_with("refresh");
        let (command_line, mut command) = (testbed.command_line.clone(), JoinSet::new());
        command
            .spawn(async move { command_line.run_command::<serde_json::Value>(&arguments).await });
        // The leaver exits when it is retired, so it could not be restarted.
        let mut auditors = testbed.list_nodes(Role::Auditor);
        auditors.retain(|node| node.name != leaver.name);
        let candidates = [auditors, testbed.list_nodes(Role::Ledger)];
        loop {
            sleep(KILL_INTERVAL).await;
            if let Some(result) = command.try_join_next() {
                result??;
                break;
            }
            let victims = candidates.iter().filter_map(|nodes| nodes.choose(&mut rng).cloned());
            let victims: Vec<_> = victims.collect();
            testbed.kill_nodes(&victims).await?;
            testbed.restart_nodes(&victims).await?;
            kill_count += 1;
        }
        testbed.update_roster().await?;
        arguments = "refresh --wait".into();
    }
    testbed.notes.push(format!("{kill_count} auditors and as many ledger nodes were killed"));
    check_all_moved(&before, &expect_restoration(testbed).await?)
}

/// A refresh finishes while one auditor lies and another firm is down.
pub async fn run_liar(testbed: &mut Testbed, lie: &str) -> anyhow::Result<()> {
    let before = expect_restoration(testbed).await?;
    let (liar, absent) = (&testbed.list_auditors([0])[..1], &testbed.list_auditors([1]));
    testbed.begin_phase("  refreshing");
    testbed.kill_nodes(absent).await?;
    testbed.start_behaviour(liar, lie).await?;
    testbed.run_motion("refresh --wait").await?;
    ensure!(testbed.has_lied(liar), "{} had no occasion for {lie}", liar[0].name);
    let suspects = testbed.get_maintenance_status().await?.suspects;
    let liar_id = testbed.cluster.network().find_auditor(&liar[0].name);
    let is_framed = |&(auditor, is_evicted): &(_, bool)| is_evicted && Some(auditor) != liar_id;
    ensure!(!suspects.iter().any(is_framed), "an honest auditor is evicted: {suspects:?}");
    testbed.notes.push(format!("suspects, and whether they are evicted: {suspects:?}"));
    testbed.stop_behaviour(liar).await?;
    testbed.restart_nodes(absent).await?;
    check_all_moved(&before, &expect_restoration(testbed).await?)
}

/// Three firms are lost at once, and an auditor of a fourth reshares wrong shares.
pub async fn run_four_holders(testbed: &mut Testbed) -> anyhow::Result<()> {
    let firm_count = testbed.cluster.genesis().firms.len();
    ensure!(firm_count >= COMMITTEE_SIZE + 3, "firm count is {firm_count}, expected at least 10");
    testbed.recorder.pause_load().await?;
    let before = wait_for_restoration(testbed).await?;
    let (liar, lost) = (&testbed.list_auditors([0])[..1], testbed.list_auditors(1..4));
    let find_ids = |nodes: &[Node]| -> Vec<_> {
        nodes.iter().filter_map(|node| testbed.cluster.network().find_auditor(&node.name)).collect()
    };
    let (liar_id, leavers) = (find_ids(liar)[0], find_ids(&lost));
    let has_liar_among_four = |record: &&StoredRecord| {
        let committee = record.info.committee;
        let survivors = committee.seats().filter(|(_, auditor)| !leavers.contains(auditor));
        survivors.count() == THRESHOLD && committee.find_seat(liar_id).is_some()
    };
    let exposed: Vec<_> = before.values().filter(has_liar_among_four).collect();
    ensure!(!exposed.is_empty(), "no transaction has the liar among 4 holders");

    testbed.destroy_nodes(&lost).await?;
    testbed.start_behaviour(liar, "wrong-shares").await?;
    let departure = Departure::Loss { is_forced: firm_count - 3 < MIN_AUDITING_FIRM_COUNT };
    let change = AuditorChange { joiners: Vec::new(), leavers, departure };
    testbed.connect_operators().await?.approve_motion(Motion::ChangeAuditors(change)).await?;
    testbed.update_roster().await?;
    let failed_count = wait_until(async || {
        let campaigns = testbed.get_maintenance_status().await?.campaigns;
        let count: u64 = campaigns.iter().map(|campaign| campaign.failed_tag_count).sum();
        ensure!(count >= exposed.len() as u64, "{} lies, but {campaigns:?}", exposed.len());
        Ok(count)
    })
    .await?;
    // The campaign retries meanwhile.
    sleep(FAULT_DURATION).await;
    let after = wait_until(async || read_unchanged_records(testbed)).await?;
    for StoredRecord { info, .. } in &exposed {
        let generation = after[&info.position].info.generation;
        ensure!(generation == info.generation, "position {} moved despite the lie", info.position);
    }
    let count = exposed.len();
    testbed.notes.push(format!("{count} rows had the liar among 4; {failed_count} tags failed"));
    testbed.recorder.resume_load();
    testbed.expect_service(BASELINE_DURATION).await?;
    testbed.stop_behaviour(liar).await
}

pub async fn run_old_share(testbed: &mut Testbed) -> anyhow::Result<()> {
    testbed.recorder.pause_load().await?;
    wait_for_restoration(testbed).await?;
    let leaver = &testbed.list_auditors([0])[..1];
    let backup = tempfile::tempdir_in(&leaver[0].directory)?;
    let copy = Node { directory: backup.path().into(), ..leaver[0].clone() };
    testbed.pause_nodes(leaver)?;
    std::fs::copy(leaver[0].directory.join("node.key"), copy.directory.join("node.key"))?;
    copy_directory(&leaver[0].data_directory(), &copy.data_directory())?;
    testbed.resume_nodes(leaver)?;
    let id = testbed.cluster.network().find_auditor(&copy.name).context("the leaver is known")?;
    let combine_shares = async |testbed: &Testbed| {
        wait_until(async || RecordReader::new(&testbed.cluster, &[])?.combine_with_copy(id, &copy))
            .await
    };
    // This shows that the combination would find a share that is still valid.
    let (count, valid_count) = combine_shares(testbed).await?;
    ensure!(count > 0 && valid_count == count, "{valid_count} of {count} copied shares are valid");

    testbed.recorder.resume_load();
    testbed.run_motion(&format!("auditor replace {} --wait", copy.name)).await?;
    expect_restoration(testbed).await?;
    let (count, valid_count) = combine_shares(testbed).await?;
    ensure!(count > 0 && valid_count == 0, "{valid_count} of {count} old shares give the record");
    let kept: BTreeSet<_> = list_readable_positions(&leaver[0])?;
    ensure!(kept.is_empty(), "the leaver's disk still has {} shares", kept.len());
    testbed.notes.push(format!("none of {count} old shares gives its record with 3 current ones"));
    Ok(())
}

/// Pauses the load for [`wait_for_restoration`].
async fn expect_restoration(testbed: &mut Testbed) -> anyhow::Result<Records> {
    testbed.begin_phase("  until 7 holders");
    testbed.recorder.pause_load().await?;
    let records = wait_for_restoration(testbed).await?;
    testbed.recorder.resume_load();
    Ok(records)
}

/// Waits until `curlew holders` and the disks show 7 holders of every accepted payment, and no disk
/// has an older generation.
async fn wait_for_restoration(testbed: &mut Testbed) -> anyhow::Result<Records> {
    let start = std::time::Instant::now();
    let records = wait_until_timeout(COMMAND_TIMEOUT, async || {
        let start_ms = testbed.recorder.now_ms();
        let counts: HolderCounts = testbed.command_line.run_command("holders").await?;
        let by_count = &counts.transactions_by_live_holder_count;
        let is_restored = |(&holders, &n): (&u8, &u64)| holders == COMMITTEE_SIZE as u8 || n == 0;
        ensure!(by_count.iter().all(is_restored), "holder counts are {by_count:?}");
        let (records, mut summary) = (read_unchanged_records(testbed)?, RecordSummary::default());
        records.values().for_each(|record| summary.add_record(record));
        ensure!(summary.is_clean() && summary.holder_counts.keys().eq(&[COMMITTEE_SIZE]), summary);
        let reported_count: u64 = by_count.values().sum();
        ensure!(reported_count >= records.len() as u64, "{by_count:?} are reported; {summary}");
        testbed.recorder.add_record(start_ms, Event::HoldersAfterRepair(counts));
        Ok(records)
    })
    .await?;
    let (count, duration) = (records.len(), start.elapsed());
    testbed.notes.push(format!("{count} unchanged records had 7 holders after {duration:.1?}"));
    Ok(records)
}

/// Returns the stored record of every accepted payment, and fails unless each is that payment.
fn read_unchanged_records(testbed: &Testbed) -> anyhow::Result<Records> {
    let mut payments = list_accepted_payments(&testbed.cluster, &testbed.recorder.list_records())?;
    let mut records = Records::new();
    RecordReader::new(&testbed.cluster, &[])?.read_records(|record| {
        let position = record.info.position;
        if let Some(payment) = payments.remove(&position) {
            ensure!(record.matches_payment(&payment), "position {position} is not its payment");
            records.insert(position, record);
        }
        Ok(())
    })?;
    ensure!(payments.is_empty(), "{} accepted payments are in no vault", payments.len());
    Ok(records)
}

fn check_all_moved(before: &Records, after: &Records) -> anyhow::Result<()> {
    let has_stayed =
        |old: &&StoredRecord| after[&old.info.position].info.generation <= old.info.generation;
    let count = before.values().filter(has_stayed).count();
    ensure!(count == 0, "{count} of {} records kept their generation", before.len());
    Ok(())
}
