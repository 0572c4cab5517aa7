//! Auditors that come back with an old or an empty disk, or report corruption.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use curlew_indexer::job_summaries::summarize_campaigns;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_messages::maintenance::{DiskCounter, DiskFinding, DiskReport, JobId, MaintenanceEvent};
use curlew_messages::report::Report;
use curlew_messages::{NodeId, codec};
use curlew_rules::MemberId;
use curlew_sim::{DiskState, Fault, FaultId, Simulation};
use curlew_store::vault::{Change, Vault};

use super::holders::assert_index_matches_vaults;
use super::support::*;
use crate::support::{TIMEOUT_MS, crash_auditors};

pub const AUDITOR: AuditorId = AuditorId(4);

pub fn restart_auditor(simulation: &mut Simulation, disk_state: DiskState, run_ms: u64) {
    restart_auditors(simulation, &[AUDITOR], disk_state, run_ms);
}

fn count_losses(simulation: &Simulation) -> usize {
    simulation
        .list_maintenance_events()
        .filter(|event| matches!(event, MaintenanceEvent::Lost(..)))
        .count()
}

fn list_recorded(simulation: &Simulation) -> Vec<DiskReport> {
    let reports = simulation.list_maintenance_events().filter_map(|event| match event {
        MaintenanceEvent::DiskRecorded(report) if report.auditor == AUDITOR => Some(report.clone()),
        _ => None,
    });
    reports.collect()
}

fn add_report(simulation: &mut Simulation, report: DiskReport) {
    simulation.add_entry(simulation.fixture().sign_entry(EntryBody::DiskReport(report)));
}

pub fn add_finding(simulation: &mut Simulation, finding: DiskFinding) {
    let height = simulation.blocks().len() as u64;
    add_report(simulation, DiskReport { auditor: AUDITOR, height, nonce: u64::MAX, finding });
}

pub fn add_payments(simulation: &mut Simulation) {
    simulation.submit_payments(MemberId(0), 20, 3);
    simulation.run_for(2000);
}

#[track_caller]
pub fn assert_repaired(network: &mut Network, positions: Range<u64>) {
    network.simulation.run_for(10_000);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    network.assert_unchanged(7, &[]);
    network.assert_erased_before(0);
    assert_index_matches_vaults(&network.simulation, &[]);
    let rows = network.simulation.list_rows();
    assert!(rows.keys().copied().eq(positions));
    assert!(rows.values().all(|rows| rows.len() == 7));
}

#[test]
fn empty_disk_is_a_loss_and_its_shares_are_repaired() {
    let mut network = Network::start(0, 30);
    restart_auditor(&mut network.simulation, DiskState::Empty, 0);
    assert_repaired(&mut network, 1..31);
    restart_auditor(&mut network.simulation, DiskState::Current, 5000);
    assert_eq!(count_losses(&network.simulation), 1);
}

#[test]
fn old_disk_is_a_loss_and_erases_the_generations_that_it_missed() {
    let mut network = Network::start(1, 30);
    network.simulation.back_up_disk(AUDITOR);
    let height = network.simulation.blocks().len() as u64;
    network.refresh();
    add_payments(&mut network.simulation);
    restart_auditor(&mut network.simulation, DiskState::Old, 0);
    assert_repaired(&mut network, 1..51);
    network.assert_erased_before(height);
    assert_eq!(count_losses(&network.simulation), 1);
}

#[test]
fn copy_from_before_a_loss_is_a_loss_although_its_count_is_higher() {
    let mut network = Network::start(2, 30);
    (0..5).for_each(|_| add_payments(&mut network.simulation));
    network.simulation.back_up_disk(AUDITOR);
    restart_auditor(&mut network.simulation, DiskState::Empty, 10_000);
    restart_auditor(&mut network.simulation, DiskState::Old, 0);
    assert_repaired(&mut network, 1..131);
    assert_eq!(count_losses(&network.simulation), 2);
}

#[test]
fn many_old_disks_keep_the_shares_that_they_have() {
    for has_all_auditors in [false, true] {
        let mut network = Network::start(3, 30);
        let simulation = &mut network.simulation;
        let auditors = match has_all_auditors {
            true => Vec::from_iter(simulation.network().auditors()),
            false => simulation.list_rows()[&1][..4].iter().map(|row| row.0).collect(),
        };
        auditors.iter().for_each(|&auditor| simulation.back_up_disk(auditor));
        let unaffected = list_rows_without(simulation, &auditors);
        add_payments(simulation);
        let height = simulation.blocks().len() as u64;
        let nodes = auditors.into_iter().map(NodeId::Auditor).collect();
        let crash = simulation.begin_fault(Fault::Crash(nodes, DiskState::Old));
        simulation.end_fault(crash);
        assert_rows_move(&mut network, (1..31).filter(|it| !unaffected.contains(it)), height);
        assert_rows_move(&mut network, unaffected.into_iter(), 0);
    }
}

/// Returns the positions of the rows that none of `auditors` holds. Their losses give those no reason to move.
fn list_rows_without(simulation: &mut Simulation, auditors: &[AuditorId]) -> Vec<u64> {
    let mut rows = simulation.list_rows();
    rows.retain(|_, rows| rows.iter().all(|(holder, _)| !auditors.contains(holder)));
    rows.into_keys().collect()
}

/// Asserts that the rows at `positions` get 7 correct shares of a generation above `height`.
fn assert_rows_move(network: &mut Network, positions: impl Iterator<Item = u64>, height: u64) {
    network.simulation.run_for(10_000);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    let rows = network.simulation.list_rows();
    for position in positions {
        let repaired = rows[&position].iter().filter(|(_, row)| row.info.generation > height);
        let shares = Vec::from_iter(repaired.map(to_share));
        assert_eq!(shares.len(), 7, "position {position} is stranded");
        assert_eq!(combine_shares(&shares), network.get_secret(position));
    }
}

#[test]
fn old_disk_keeps_its_shares_whichever_losses_precede_or_follow_it() {
    use DiskState::{Empty, Old};

    for restarts in [
        [(0..2, Old), (2..4, Empty)],
        [(0..1, Old), (1..4, Empty)],
        [(0..4, Empty), (0..4, Old)],
        [(0..4, Empty), (0..1, Old)],
    ] {
        let mut network = Network::start(3, 30);
        let simulation = &mut network.simulation;
        let auditors = Vec::from_iter(simulation.list_rows()[&1][..4].iter().map(|row| row.0));
        auditors.iter().for_each(|&auditor| simulation.back_up_disk(auditor));
        let unaffected = list_rows_without(simulation, &auditors);
        add_payments(simulation);
        let height = simulation.blocks().len() as u64;
        let nodes = Vec::from_iter(auditors.into_iter().map(NodeId::Auditor));
        let others = nodes[restarts[0].0.end..].to_vec();
        let mut outage = Some(simulation.begin_fault(Fault::Crash(others, Empty)));
        for (index, (range, disk_state)) in restarts.into_iter().enumerate() {
            let crash = simulation.begin_fault(Fault::Crash(nodes[range].to_vec(), disk_state));
            let faults = outage.take_if(|_| index == 1).into_iter().chain([crash]);
            faults.for_each(|fault| simulation.end_fault(fault));
            simulation.run_for(if index == 0 { 60_000 } else { 0 });
        }
        // A row that has moved to 4 of the disks that the second restart discards is truly lost.
        let mut rows = simulation.list_rows();
        rows.retain(|&position, rows| {
            let generations = || rows.iter().map(|(_, row)| row.info.generation);
            let latest = generations().max();
            let share_count = generations().filter(|&it| Some(it) == latest).count();
            position <= 30 && (latest <= Some(height) || share_count >= 4)
        });
        assert!(rows.contains_key(&1));
        let affected = rows.into_keys().filter(|position| !unaffected.contains(position));
        assert_rows_move(&mut network, affected, height);
        assert_rows_move(&mut network, unaffected.into_iter(), 0);
    }
}

pub fn restart_auditors(
    simulation: &mut Simulation,
    auditors: &[AuditorId],
    disk_state: DiskState,
    run_ms: u64,
) {
    let nodes = auditors.iter().copied().map(NodeId::Auditor).collect();
    let crash = simulation.begin_fault(Fault::Crash(nodes, disk_state));
    simulation.end_fault(crash);
    simulation.run_for(run_ms);
}

#[test]
fn intact_disks_that_return_repair_the_rows_that_two_old_copies_lack() {
    let mut network = Network::start(3, 30);
    let simulation = &mut network.simulation;
    let auditors = Vec::from_iter(simulation.list_rows()[&1][..4].iter().map(|row| row.0));
    for &auditor in &auditors[..2] {
        let vault = simulation.get_vault(auditor);
        vault.apply(vault.get_height(), &[Change::Erase(1..2)]).unwrap();
    }
    auditors.iter().for_each(|&auditor| simulation.back_up_disk(auditor));
    add_payments(simulation);
    let height = simulation.blocks().len() as u64;
    restart_auditors(simulation, &auditors[..2], DiskState::Old, 0);
    restart_auditors(simulation, &auditors[2..], DiskState::Empty, 60_000);
    restart_auditors(simulation, &auditors[2..], DiskState::Old, 0);
    assert_rows_move(&mut network, 1..2, height);
}

/// Runs a refresh up to the acknowledgement of [`AUDITOR`], which has a backup from before it, and
/// returns that entry. Neither the entry nor a later report has left the auditor, which is down.
/// The acknowledgement of `straggler` is withheld too.
pub fn crash_at_acknowledgement(
    network: &mut Network,
    straggler: Option<AuditorId>,
) -> (Bytes, FaultId) {
    let withheld = Rc::new(RefCell::new(None));
    let captured = withheld.clone();
    network.simulation.set_post_filter(move |post| {
        let is_first = post.job == JobId(1) && is_acknowledgement(post);
        if is_first && post.auditor == AUDITOR {
            captured.replace(Some(post.clone()));
        }
        !is_first || post.auditor != AUDITOR && Some(post.auditor) != straggler
    });
    network.simulation.back_up_disk(AUDITOR);
    network.start_refresh();
    let simulation = &mut network.simulation;
    assert!(simulation.run_until(TIMEOUT_MS, |_| withheld.borrow().is_some()));
    let crash =
        simulation.begin_fault(Fault::Crash(vec![NodeId::Auditor(AUDITOR)], DiskState::Old));
    let post = withheld.borrow().clone().unwrap();
    (simulation.fixture().sign_entry(EntryBody::Post(post)), crash)
}

#[test]
fn old_disk_right_after_an_acknowledgement_is_a_loss() {
    let mut network = Network::start(7, 30);
    let (acknowledgement, crash) = crash_at_acknowledgement(&mut network, None);
    network.simulation.add_entry(acknowledgement);
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    assert_eq!(network.list_commits()[0].missing, []);
    network.simulation.end_fault(crash);
    assert_repaired(&mut network, 1..31);
    assert_eq!(count_losses(&network.simulation), 1);
}

#[test]
fn acknowledgement_that_is_ordered_after_the_disk_check_does_not_count() {
    let mut network = Network::start(7, 30);
    // The straggler keeps the step open.
    let (acknowledgement, crash) = crash_at_acknowledgement(&mut network, Some(AuditorId(0)));
    network.simulation.end_fault(crash);
    assert!(network.simulation.run_until(TIMEOUT_MS, |it| list_recorded(it).len() == 2));
    assert!(network.list_commits().is_empty());
    network.simulation.add_entry(acknowledgement);
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    assert_repaired(&mut network, 1..31);
    assert_eq!(count_losses(&network.simulation), 0);
}

#[test]
fn report_that_is_ordered_after_the_disk_check_still_shows_an_old_disk() {
    let mut network = Network::start(9, 30);
    let simulation = &mut network.simulation;
    let height = simulation.blocks().len() as u64;
    restart_auditor(simulation, DiskState::Current, 2000);
    let DiskFinding::Start(start) = list_recorded(simulation).remove(1).finding else { panic!() };
    for (extra_count, expected) in [(0, 0), (1, 1), (2, 1)] {
        let disk_counter = DiskCounter { count: start.count + extra_count, ..start };
        let (acknowledgements, votes) = Default::default();
        let report = Report { auditor: AUDITOR, height, disk_counter, acknowledgements, votes };
        simulation.add_entry(simulation.fixture().sign_entry(EntryBody::Report(report)));
        simulation.run_for(2000);
        assert_eq!(count_losses(simulation), expected);
    }
    assert_repaired(&mut network, 1..31);
}

#[test]
fn power_loss_ends_the_running_job_at_once() {
    let mut network = Network::start(8, 30);
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::Planned(_)));
    let auditors = Vec::from_iter(network.simulation.network().auditors());
    let crash = crash_auditors(&mut network.simulation, &auditors);
    network.simulation.end_fault(crash);
    assert!(network.wait_for_campaigns(3000));
    network.assert_unchanged(7, &[]);
    assert_eq!(network.simulation.get_status().suspects, []);
}

#[test]
fn restarts_under_load_are_never_a_loss() {
    let mut network = Network::start(3, 1);
    // Most restarts come before the ledger has recorded the previous one.
    for index in 0..80 {
        network.simulation.submit_payments(MemberId(0), 5, 40);
        network.simulation.run_for(index * 7 % 150);
        let run_ms = index * 137 % 1500;
        restart_auditor(&mut network.simulation, DiskState::Current, run_ms);
        // The record takes 1.1 to 1.4 s, so the delays decide whether such a start has one.
        if run_ms > 900 {
            let simulation = &mut network.simulation;
            simulation.submit_payments(MemberId(0), 5, 40);
            restart_auditor(simulation, DiskState::Current, 0);
            let recorded_count = list_recorded(simulation).len();
            assert!(simulation.run_until(5000, |it| list_recorded(it).len() > recorded_count));
        }
        assert!(index != 39 || list_recorded(&network.simulation).len() > 10);
    }
    // The ledger checks the last start after a delay.
    network.simulation.run_for(10_000);
    let recorded_count = list_recorded(&network.simulation).len();
    assert!(recorded_count > 20, "{recorded_count} starts are recorded");
    assert_eq!(count_losses(&network.simulation), 0);
}

#[test]
fn no_share_is_acknowledged_under_the_counter_of_the_start() {
    let mut network = Network::start(10, 1);
    let simulation = &mut network.simulation;
    restart_auditor(simulation, DiskState::Current, 0);
    assert!(simulation.run_until(TIMEOUT_MS, |it| list_recorded(it).len() == 2));
    // The ledger delays the check of this second start, while payments go on.
    restart_auditor(simulation, DiskState::Current, 0);
    let height = simulation.blocks().len();
    simulation.run_for(200);
    add_payments(simulation);
    assert!(simulation.run_until(TIMEOUT_MS, |it| list_recorded(it).len() == 3));
    let DiskFinding::Start(start) = list_recorded(simulation).remove(2).finding else { panic!() };
    let entries = simulation.blocks()[height..].iter().flat_map(|block| &block.entries);
    let counters = entries.filter_map(|entry| match codec::decode(entry) {
        Ok(Entry { body: EntryBody::Report(report), .. }) if report.auditor == AUDITOR => {
            (!report.acknowledgements.is_empty()).then_some(report.disk_counter)
        }
        _ => None,
    });
    assert!(counters.min().unwrap() > start);
}

#[test]
fn replayed_start_has_no_effect() {
    let mut network = Network::start(4, 30);
    let first = list_recorded(&network.simulation).remove(0);
    assert_eq!(first.finding, DiskFinding::Start(DiskCounter::default()));
    add_report(&mut network.simulation, first);
    network.simulation.run_for(2000);
    assert_eq!(
        (list_recorded(&network.simulation).len(), count_losses(&network.simulation)),
        (1, 0)
    );
}

#[test]
fn reported_corruption_moves_only_the_rows_in_its_range() {
    let mut network = Network::start(5, 60);
    let vault = network.simulation.get_vault(AUDITOR);
    let positions = vault.list_all_rows().into_iter().map(|row| row.info.position);
    let corrupt: Vec<_> = positions.filter(|position| (20..40).contains(position)).collect();
    vault.apply(0, &[Change::Erase(20..40)]).unwrap();
    add_finding(&mut network.simulation, DiskFinding::Corruption(20..40));
    network.simulation.set_post_filter(|_| false);
    network.simulation.run_for(1000);
    assert_eq!(assert_index_matches_vaults(&network.simulation, &[])[6], corrupt.len() as u64);
    network.simulation.set_post_filter(|_| true);
    assert_repaired(&mut network, 1..61);
    let commits = network.list_commits();
    assert!(commits.iter().flat_map(|commit| commit.positions.iter()).eq(corrupt));
}

#[test]
fn liar_gets_few_repairs_started_and_one_campaign_of_each_kind() {
    let mut network = Network::start(6, 5);
    for index in 0..600 {
        let finding = match index % 3 {
            0 => DiskFinding::Start(DiskCounter { incarnation: u64::MAX - index, count: u64::MAX }),
            1 => DiskFinding::Corruption(0..u64::MAX),
            _ => DiskFinding::Corruption(u64::MAX - index..index),
        };
        add_finding(&mut network.simulation, finding);
        network.simulation.run_for(100);
        let campaigns = network.simulation.get_status().campaigns;
        assert!(campaigns.iter().filter(|campaign| campaign.end_time_ms.is_none()).count() <= 2);
    }
    assert_eq!(
        network
            .simulation
            .get_status()
            .campaigns
            .iter()
            .map(|it| it.start_time_ms)
            .collect::<BTreeSet<_>>()
            .len(),
        7
    );
    assert!(list_recorded(&network.simulation).len() <= 1 + 60_000 / 500);
    assert_repaired(&mut network, 1..6);
}

#[test]
fn nine_true_losses_within_a_minute_each_need_a_record() {
    let mut network = Network::start(6, 5);
    let simulation = &mut network.simulation;
    for loss_count in 1..=9 {
        add_payments(simulation);
        assert!(!simulation.get_vault(AUDITOR).list_all_rows().is_empty());
        restart_auditor(simulation, DiskState::Empty, 4000);
        assert_index_matches_vaults(simulation, &[]);
        assert_eq!(count_losses(simulation), loss_count);
    }
}

#[test]
fn repeated_loss_is_recorded_as_soon_as_the_first() {
    let mut network = Network::start(6, 5);
    let simulation = &mut network.simulation;
    for loss_count in 1..=7 {
        restart_auditor(simulation, DiskState::Empty, 5000);
        assert_eq!(count_losses(simulation), loss_count, "the latest loss is not recorded");
        assert_index_matches_vaults(simulation, &[]);
    }
    simulation.run_for(10_000);
    assert_repaired(&mut network, 1..6);
}

#[test]
fn repeated_corruption_is_recorded_before_its_repair_is_due() {
    let mut network = Network::start(5, 60);
    let simulation = &mut network.simulation;
    for start in (1..49).step_by(6) {
        simulation.get_vault(AUDITOR).apply(0, &[Change::Erase(start..start + 6)]).unwrap();
        add_finding(simulation, DiskFinding::Corruption(start..start + 6));
        simulation.run_for(1000);
        assert_index_matches_vaults(simulation, &[]);
    }
    assert_eq!(list_recorded(simulation).len(), 1 + 8);
    assert_repaired(&mut network, 1..61);
}

#[test]
fn deferred_repair_is_listed_as_an_unfinished_campaign() {
    let list_unfinished = |simulation: &Simulation| {
        let campaigns =
            summarize_campaigns(&simulation.get_status(), &simulation.fixture().network);
        let unfinished = campaigns.into_iter().filter(|it| !it.finished);
        Vec::from_iter(unfinished.map(|it| (it.id, it.purpose, it.percent)))
    };
    let mut network = Network::start(5, 20);
    let simulation = &mut network.simulation;
    // The interval between two repairs doubles to 32 s.
    for interval_ms in [1000, 1500, 2500, 4500, 8500, 16_500, 3000] {
        add_finding(simulation, DiskFinding::Corruption(1..21));
        simulation.run_for(interval_ms);
    }
    assert_eq!(list_unfinished(simulation), []);
    add_finding(simulation, DiskFinding::Corruption(1..21));
    simulation.run_for(1000);
    assert_eq!(list_unfinished(simulation), [(0, "damage".into(), 0)]);
    restart_auditor(simulation, DiskState::Empty, 5000);
    assert_eq!(list_unfinished(simulation), [(0, "loss".into(), 0), (0, "damage".into(), 0)]);
    simulation.run_for(30_000);
    assert_eq!(list_unfinished(simulation), []);
    assert_repaired(&mut network, 1..21);
}

/// Restarts 3 holders of row 1 from copies without it and a fourth with an empty disk, and runs for `run_ms`.
/// Returns the fourth, whose backup has the row if `has_fourth_share`.
fn strand_first_row(simulation: &mut Simulation, has_fourth_share: bool, run_ms: u64) -> AuditorId {
    let auditors = Vec::from_iter(simulation.list_rows()[&1][..4].iter().map(|row| row.0));
    for &auditor in &auditors[usize::from(has_fourth_share)..] {
        let vault = simulation.get_vault(auditor);
        vault.apply(vault.get_height(), &[Change::Erase(1..2)]).unwrap();
    }
    auditors.iter().for_each(|&auditor| simulation.back_up_disk(auditor));
    add_payments(simulation);
    restart_auditors(simulation, &auditors[..1], DiskState::Empty, 0);
    restart_auditors(simulation, &auditors[1..], DiskState::Old, run_ms);
    auditors[0]
}

#[test]
fn intact_disk_that_returns_repairs_the_row_that_three_old_copies_lack() {
    for run_ms in [1000, 2000, 4000, 60_000] {
        let mut network = Network::start(3, 30);
        let simulation = &mut network.simulation;
        let height = simulation.blocks().len() as u64;
        let auditor = strand_first_row(simulation, true, run_ms);
        restart_auditors(simulation, &[auditor], DiskState::Old, 30_000);
        assert_rows_move(&mut network, 1..2, height);
    }
}

#[test]
fn row_that_stays_stranded_after_a_disk_returns_starts_no_further_campaign() {
    let mut network = Network::start(3, 30);
    let simulation = &mut network.simulation;
    let auditor = strand_first_row(simulation, false, 60_000);
    restart_auditors(simulation, &[auditor], DiskState::Old, 60_000);
    let campaigns = simulation.get_status().campaigns;
    assert!(campaigns.iter().all(|it| it.end_time_ms.is_some()), "{campaigns:?}");
    assert!(campaigns[0].stranded_count > 0, "{campaigns:?}");
    simulation.run_for(300_000);
    assert_eq!(simulation.get_status().campaigns, campaigns);
}
