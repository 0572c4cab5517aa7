//! A leaver is retired once it reports that its rows have moved, expired or been written off, and no earlier.

use std::collections::BTreeSet;

use curlew_indexer::job_summaries::summarize_campaign;
use curlew_messages::NodeId;
use curlew_messages::genesis::GENESIS_VERSION;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::reshare::{CampaignStatus, Purpose};
use curlew_messages::maintenance::{
    Departure, LostTransaction, MaintenanceEvent, Motion, PostBody, RetirementWait, Schedule,
    TOTALS_START, VaultReport,
};
use curlew_rules::MemberId;
use curlew_sim::{Config, DiskState, Simulation};
use curlew_store::vault::{Change, Vault};

use super::disks::restart_auditors;
use crate::support::{
    TIMEOUT_MS, crash_auditors, decide_motion, erase_disks, run_until, start_with_payments,
    submit_refused_payments,
};

const PAYMENT_COUNT: u64 = 5;
const LEAVER: AuditorId = AuditorId(0);
const LOST: [AuditorId; 4] = [AuditorId(1), AuditorId(2), AuditorId(3), AuditorId(4)];
const NO_CHECKPOINTS_MS: u64 = u64::MAX / 2;

/// Returns 7 firms of one auditor, each of which holds every row, and a replacement for [`LEAVER`].
fn create_config(genesis_version: u32) -> Config {
    let schedule = Schedule { checkpoint_interval_ms: NO_CHECKPOINTS_MS, ..Schedule::default() };
    let spare_auditor_firms = vec![FirmId(0)];
    Config { schedule, spare_auditor_firms, genesis_version, ..Config::new(0, 7) }
}

fn is_retired(simulation: &Simulation) -> bool {
    !simulation.network().is_current(NodeId::Auditor(LEAVER))
}

/// Returns the latest drain of [`LEAVER`].
fn find_drain(simulation: &Simulation) -> Option<CampaignStatus> {
    let is_selected =
        |it: &CampaignStatus| matches!(&it.purpose, Purpose::Drain(ids) if ids.contains(&LEAVER));
    simulation.get_status().campaigns.into_iter().find(is_selected)
}

fn get_wait(simulation: &Simulation, leaver: AuditorId) -> Option<RetirementWait> {
    simulation.get_status().leavers.into_iter().find(|it| it.0 == leaver).map(|it| it.1)
}

/// Waits until the ledger knows that [`LEAVER`] holds `expected_count` rows after its drain.
#[track_caller]
fn wait_for_stranded_count(simulation: &mut Simulation, expected_count: u64) {
    let has_count = |it: &Simulation| match it.network().protocol().retires_on_vault_report {
        true => {
            matches!(get_wait(it, LEAVER), Some(RetirementWait::Rows(rows)) if rows.count == expected_count)
        }
        false => find_drain(it)
            .is_some_and(|it| it.end_time_ms.is_some() && it.stranded_count == expected_count),
    };
    assert!(run_until(simulation, TIMEOUT_MS, has_count), "{:?}", get_wait(simulation, LEAVER));
}

fn drop_vault_reports(simulation: &mut Simulation) {
    simulation.set_post_filter(|post| !matches!(post.body, PostBody::VaultReport(_)));
}

#[track_caller]
fn assert_leaver_stays(simulation: &mut Simulation) {
    assert!(!run_until(simulation, 60_000, is_retired));
}

#[track_caller]
fn wait_for_retirement(simulation: &mut Simulation) {
    assert!(run_until(simulation, TIMEOUT_MS, is_retired), "{:?}", get_wait(simulation, LEAVER));
}

/// Backs up and erases the disks of [`LOST`], and replaces [`LEAVER`]. Its drain strands every row.
fn strand_leaver(simulation: &mut Simulation) {
    LOST.iter().for_each(|&auditor| simulation.back_up_disk(auditor));
    erase_disks(simulation, &LOST);
    simulation.run_for(5000);
    let row_count = simulation.get_vault(LEAVER).list_all_rows().len() as u64;
    simulation.change_auditors(1, &[LEAVER], Departure::Drain);
    wait_for_stranded_count(simulation, row_count);
    assert!(!run_until(simulation, 10_000, is_retired));
}

fn start_with_stranded_leaver(genesis_version: u32) -> Simulation {
    let config = create_config(genesis_version);
    let mut simulation = start_with_payments(config, PAYMENT_COUNT as usize);
    strand_leaver(&mut simulation);
    simulation
}

fn write_off(simulation: &mut Simulation, position: u64) {
    let is_lost = |it: &Simulation| it.get_status().blockage.lost.contains(&position);
    assert!(run_until(simulation, TIMEOUT_MS, is_lost));
    write_off_positions(simulation, &[position]);
}

fn write_off_positions(simulation: &mut Simulation, positions: &[u64]) {
    let describe_transaction = |&position: &u64| {
        let (first_position, batch) = simulation.batches().range(..=position).next_back().unwrap();
        let terms = batch.records[(position - first_position) as usize].terms;
        LostTransaction { position, member: batch.batch.member, terms }
    };
    let transactions = positions.iter().map(describe_transaction).collect();
    decide_motion(simulation, &Motion::WriteOff(transactions)).unwrap();
}

fn start_checkpoints(simulation: &mut Simulation) {
    let schedule = Schedule { checkpoint_interval_ms: 2000, ..Schedule::default() };
    decide_motion(simulation, &Motion::SetSchedule(schedule)).unwrap();
}

#[test]
fn leaver_is_retired_after_returned_disks_have_repaired_its_stranded_rows() {
    for genesis_version in [GENESIS_VERSION, 3] {
        let simulation = &mut start_with_stranded_leaver(genesis_version);
        restart_auditors(simulation, &LOST, DiskState::Old, 0);
        wait_for_retirement(simulation);
        assert_eq!(simulation.get_status().leavers, []);
        let rows = simulation.list_rows();
        assert_eq!(rows.len() as u64, PAYMENT_COUNT);
        assert!(rows.values().all(|rows| rows.iter().map(|(id, _)| id.0).eq(1..=7)));
    }
}

#[test]
fn leaver_stays_without_a_further_drain_while_one_row_is_stranded() {
    let mut simulation =
        start_with_payments(create_config(GENESIS_VERSION), PAYMENT_COUNT as usize);
    for auditor in LOST {
        let vault = simulation.get_vault(auditor);
        vault.apply(vault.get_height(), &[Change::Erase(3..4)]).unwrap();
    }
    let simulation = &mut simulation;
    strand_leaver(simulation);
    let drain = find_drain(simulation).unwrap().id;
    restart_auditors(simulation, &LOST, DiskState::Old, 0);
    wait_for_stranded_count(simulation, 1);
    simulation.submit_payments(MemberId(0), 3, 3);
    decide_motion(simulation, &Motion::Refresh).unwrap();
    assert_leaver_stays(simulation);
    crash_auditors(simulation, &[LEAVER]);
    assert_leaver_stays(simulation);
    assert_eq!(find_drain(simulation).unwrap().id, drain);
}

#[test]
fn leaver_is_retired_after_the_last_write_off_of_its_stranded_rows() {
    for genesis_version in [GENESIS_VERSION, 3] {
        let simulation = &mut start_with_stranded_leaver(genesis_version);
        start_checkpoints(simulation);
        (1..PAYMENT_COUNT).for_each(|position| write_off(simulation, position));
        wait_for_stranded_count(simulation, 1);
        assert_leaver_stays(simulation);
        write_off(simulation, PAYMENT_COUNT);
        wait_for_retirement(simulation);
    }
}

#[test]
fn written_off_rows_keep_no_later_leaver() {
    for genesis_version in [GENESIS_VERSION, 2] {
        let simulation = &mut start_with_payments(create_config(genesis_version), 1);
        erase_disks(simulation, &LOST);
        start_checkpoints(simulation);
        write_off(simulation, 1);
        if genesis_version == 2 {
            simulation.activate_latest_version();
        }
        simulation.change_auditors(1, &[LEAVER], Departure::Drain);
        wait_for_retirement(simulation);
    }
}

#[test]
fn leaver_is_retired_after_its_stranded_payments_and_totals_are_erased() {
    let simulation =
        &mut start_with_payments(create_config(GENESIS_VERSION), PAYMENT_COUNT as usize);
    start_checkpoints(simulation);
    // Flows are dropped once two checkpoints cover them.
    for _ in 0..3 {
        simulation.submit_payments(MemberId(0), 1, 3);
        simulation.run_for(8000);
    }
    let lost_end = simulation.get_status().positions.end;
    strand_leaver(simulation);
    simulation.submit_payments(MemberId(0), 1, 3);
    let has_lost_totals = |it: &Simulation| !it.get_status().blockage.lost.is_empty();
    assert!(run_until(simulation, TIMEOUT_MS, has_lost_totals));
    decide_motion(simulation, &Motion::WriteOffTotals(1, Vec::new())).unwrap();
    for _ in 0..3 {
        simulation.submit_payments(MemberId(0), 1, 3);
        simulation.run_for(8000);
    }
    wait_for_stranded_count(simulation, lost_end - 1);
    assert_leaver_stays(simulation);
    let schedule = Schedule { retention_ms: Some(1000), ..simulation.get_status().schedule };
    decide_motion(simulation, &Motion::SetSchedule(schedule)).unwrap();
    wait_for_retirement(simulation);
    assert!(simulation.get_status().positions.start >= lost_end);
}

#[test]
fn leaver_that_was_stranded_before_the_upgrade_reports_without_a_further_drain() {
    for genesis_version in [2, 3] {
        let simulation = &mut start_with_stranded_leaver(genesis_version);
        simulation.activate_latest_version();
        assert_leaver_stays(simulation);
        wait_for_stranded_count(simulation, PAYMENT_COUNT);
        let drain = find_drain(simulation);
        assert_leaver_stays(simulation);
        assert_eq!(find_drain(simulation), drain);
        restart_auditors(simulation, &LOST, DiskState::Old, 0);
        wait_for_retirement(simulation);
    }
}

#[test]
fn absent_leaver_is_retired_only_after_its_return_or_its_declared_loss() {
    for returns in [true, false] {
        let simulation = &mut start_with_payments(create_config(GENESIS_VERSION), 1);
        let crash = crash_auditors(simulation, &[LEAVER]);
        simulation.change_auditors(1, &[LEAVER], Departure::Drain);
        assert_leaver_stays(simulation);
        assert!(
            simulation.list_rows()[&1].iter().any(|(id, _)| id.0 == 7),
            "the row has not moved"
        );
        assert_eq!(get_wait(simulation, LEAVER), Some(RetirementWait::Report));
        match returns {
            true => simulation.end_fault(crash),
            false => simulation.change_auditors(0, &[LEAVER], Departure::Loss { is_forced: false }),
        }
        wait_for_retirement(simulation);
    }
}

#[test]
fn leaver_whose_lost_disk_is_fully_repaired_is_retired() {
    let simulation = &mut start_with_payments(create_config(GENESIS_VERSION), 1);
    erase_disks(simulation, &[LEAVER]);
    simulation.change_auditors(1, &[LEAVER], Departure::Drain);
    wait_for_retirement(simulation);
}

fn start_fourteen_firms() -> Simulation {
    let schedule = Schedule { checkpoint_interval_ms: NO_CHECKPOINTS_MS, ..Schedule::default() };
    start_with_payments(Config { schedule, ..Config::new(0, 14) }, 12)
}

/// Erases the disks of [`LEAVER`] and 3 others, and waits for their repair. No row has all 4 among its
/// holders, but the ledger does not know the committees.
fn repair_four_losses(simulation: &mut Simulation) {
    let rows = simulation.list_rows();
    let is_repairable = |lost: &[AuditorId; 4]| {
        let holds = |position, id: &AuditorId| rows[position].iter().any(|it| it.0 == *id);
        lost.iter().all(|id| rows.keys().any(|position| holds(position, id)))
            && !rows.keys().any(|position| lost.iter().all(|id| holds(position, id)))
    };
    let mut sets = (2..13).flat_map(|third| (1..third).map(move |second| [0, second, third, 13]));
    let lost = sets.find_map(|ids| Some(ids.map(AuditorId)).filter(is_repairable)).unwrap();
    erase_disks(simulation, &lost);
    simulation.run_for(120_000);
    assert!(simulation.list_rows().values().map(Vec::len).eq(rows.keys().map(|_| 7)));
}

#[test]
fn leaver_that_lost_its_disk_among_other_losses_retires_unattended() {
    let simulation = &mut start_fourteen_firms();
    repair_four_losses(simulation);
    simulation.change_auditors(0, &[LEAVER], Departure::Drain);
    wait_for_retirement(simulation);
}

/// `auditor remove --wait` fails as soon as the status asks for the lost disk.
#[test]
fn check_of_a_repair_excuses_refused_positions_and_covers_the_totals() {
    let simulation = &mut start_fourteen_firms();
    submit_refused_payments(simulation);
    repair_four_losses(simulation);
    start_checkpoints(simulation);
    simulation.run_for(20_000);
    let height = simulation.blocks().len();
    simulation.change_auditors(0, &[LEAVER], Departure::Drain);
    assert!(run_until(simulation, TIMEOUT_MS, |it| {
        assert_ne!(get_wait(it, LEAVER), Some(RetirementWait::LostDisk));
        is_retired(it)
    }));
    let blocks = simulation.blocks()[height..].iter();
    let mut events = blocks.flat_map(|it| it.certified.result.list_maintenance_events());
    assert!(events.any(
        |it| matches!(it, MaintenanceEvent::Census(_, census) if census.range.start >= TOTALS_START)
    ));
}

#[test]
fn check_of_a_repair_waits_until_each_row_shows_six_holders() {
    let simulation = &mut start_fourteen_firms();
    repair_four_losses(simulation);
    let holders = simulation.list_rows().remove(&12).unwrap().into_iter().map(|it| it.0);
    // The drain moves a row of the leaver, but replaces no other holder.
    let silent = Vec::from_iter(holders.filter(|&id| id != LEAVER).take(2));
    simulation.set_post_filter(move |post| {
        !(matches!(post.body, PostBody::Census(_)) && silent.contains(&post.auditor))
    });
    simulation.change_auditors(0, &[LEAVER], Departure::Drain);
    assert_leaver_stays(simulation);
    assert_eq!(get_wait(simulation, LEAVER), Some(RetirementWait::LostDisk));
    simulation.set_post_filter(|_| true);
    wait_for_retirement(simulation);
}

#[test]
fn lost_report_is_requested_again_at_growing_intervals() {
    let simulation = &mut start_with_payments(create_config(GENESIS_VERSION), 1);
    drop_vault_reports(simulation);
    simulation.change_auditors(1, &[LEAVER], Departure::Drain);
    assert!(!run_until(simulation, 100_000, is_retired));
    let events =
        simulation.blocks().iter().flat_map(|it| it.certified.result.list_maintenance_events());
    assert_eq!(events.filter(|it| matches!(it, MaintenanceEvent::VaultQueried(..))).count(), 4);
    simulation.set_post_filter(|_| true);
    wait_for_retirement(simulation);
}

#[test]
fn leaver_is_retired_after_more_write_offs_than_one_report_lists() {
    let payment_count = VaultReport::MAX_POSITION_COUNT + 10;
    let simulation = &mut start_with_payments(create_config(GENESIS_VERSION), payment_count);
    strand_leaver(simulation);
    start_checkpoints(simulation);
    let mut positions = BTreeSet::from_iter(1..payment_count as u64);
    while !positions.is_empty() {
        let list_lost = |it: &Simulation| {
            Vec::from_iter(
                it.get_status().blockage.lost.into_iter().filter(|it| positions.contains(it)),
            )
        };
        assert!(run_until(simulation, TIMEOUT_MS, |it| !list_lost(it).is_empty()));
        let lost = list_lost(simulation);
        write_off_positions(simulation, &lost);
        positions.retain(|it| !lost.contains(it));
    }
    wait_for_stranded_count(simulation, 1);
    assert_leaver_stays(simulation);
    write_off(simulation, payment_count as u64);
    wait_for_retirement(simulation);
}

#[test]
fn leaver_that_is_absent_at_the_upgrade_stays() {
    let simulation = &mut start_with_stranded_leaver(2);
    let earlier_drain = find_drain(simulation).unwrap();
    let crash = crash_auditors(simulation, &[LEAVER]);
    simulation.run_for(10_000);
    simulation.activate_latest_version();
    assert_leaver_stays(simulation);
    assert_eq!(find_drain(simulation), Some(earlier_drain));
    simulation.end_fault(crash);
    restart_auditors(simulation, &LOST, DiskState::Old, 0);
    wait_for_retirement(simulation);
}

#[test]
fn retirement_after_the_upgrade_waits_for_the_report_of_the_leaver() {
    let simulation = &mut start_with_payments(create_config(2), 1);
    // The row keeps 2 holders, so an absent leaver cannot be its fourth.
    let vault = simulation.get_vault(AuditorId(5));
    vault.apply(vault.get_height(), &[Change::Erase(1..2)]).unwrap();
    strand_leaver(simulation);
    drop_vault_reports(simulation);
    simulation.activate_latest_version();
    assert_leaver_stays(simulation);
    assert_eq!(get_wait(simulation, LEAVER), Some(RetirementWait::Report));
    simulation.set_post_filter(|_| true);
    wait_for_stranded_count(simulation, 1);
}

#[test]
fn stranded_row_keeps_only_the_leaver_that_holds_it() {
    let config = Config { schedule: create_config(GENESIS_VERSION).schedule, ..Config::new(0, 12) };
    let simulation = &mut start_with_payments(config, 1);
    let holders = Vec::from_iter(simulation.list_rows()[&1].iter().map(|&(id, _)| id));
    let other = simulation.network().auditors().find(|id| !holders.contains(id)).unwrap();
    erase_disks(simulation, &holders[3..]);
    simulation.run_for(5000);
    simulation.change_auditors(0, &[holders[0], other], Departure::Drain);
    assert!(run_until(simulation, TIMEOUT_MS, |it| !it
        .network()
        .is_current(NodeId::Auditor(other))));
    let has_retired = |it: &Simulation| !it.network().is_current(NodeId::Auditor(holders[0]));
    assert!(!run_until(simulation, 30_000, has_retired));
    simulation.change_auditors(0, &holders[..1], Departure::Loss { is_forced: true });
    assert!(run_until(simulation, TIMEOUT_MS, has_retired));
}

#[test]
fn leaver_with_more_stranded_rows_than_one_report_lists_is_retired_after_their_repair() {
    for genesis_version in [GENESIS_VERSION, 3] {
        let simulation = &mut start_with_payments(create_config(genesis_version), 1100);
        for auditor in LOST {
            let vault = simulation.get_vault(auditor);
            vault.apply(vault.get_height(), &[Change::Erase(1..2)]).unwrap();
        }
        strand_leaver(simulation);
        restart_auditors(simulation, &LOST, DiskState::Old, 0);
        wait_for_stranded_count(simulation, 1);
        assert_leaver_stays(simulation);
        start_checkpoints(simulation);
        write_off(simulation, 1);
        wait_for_retirement(simulation);
    }
}

#[test]
fn absent_leaver_is_not_retired_while_it_may_hold_a_stranded_row() {
    for holds_row in [true, false] {
        let config =
            Config { schedule: create_config(GENESIS_VERSION).schedule, ..Config::new(0, 12) };
        let simulation = &mut start_with_payments(config, 1);
        let holders = Vec::from_iter(simulation.list_rows()[&1].iter().map(|&(id, _)| id));
        let other = simulation.network().auditors().find(|id| !holders.contains(id)).unwrap();
        let leaver = if holds_row { holders[0] } else { other };
        // The row keeps 2 holders, so the leaver cannot be its fourth.
        erase_disks(simulation, &holders[2..]);
        simulation.run_for(5000);
        let crash = crash_auditors(simulation, &[leaver]);
        simulation.change_auditors(0, &[leaver], Departure::Drain);
        let has_retired = |it: &Simulation| !it.network().is_current(NodeId::Auditor(leaver));
        assert!(!run_until(simulation, 60_000, has_retired));
        simulation.end_fault(crash);
        let is_retired = run_until(simulation, TIMEOUT_MS, has_retired);
        assert_eq!(is_retired, !holds_row, "{:?}", simulation.get_status().campaigns);
    }
}

#[test]
fn rows_of_totals_keep_a_leaver_but_count_as_no_transactions() {
    let simulation =
        &mut start_with_payments(create_config(GENESIS_VERSION), PAYMENT_COUNT as usize);
    start_checkpoints(simulation);
    simulation.run_for(20_000);
    let totals_count = simulation.list_rows().range(TOTALS_START..).count() as u64;
    assert!(totals_count > 0);
    let get_counts = |simulation: &Simulation, campaign: CampaignStatus| {
        let summary = summarize_campaign(&campaign, simulation.network(), 0);
        (summary.moved_transactions, summary.stranded_transactions)
    };
    decide_motion(simulation, &Motion::Refresh).unwrap();
    simulation.run_for(20_000);
    let refresh = simulation.get_status().campaigns.remove(0);
    assert_eq!(refresh.moved_count, PAYMENT_COUNT + totals_count);
    assert_eq!(get_counts(simulation, refresh), (PAYMENT_COUNT, 0));

    strand_leaver(simulation);
    assert_eq!(get_counts(simulation, find_drain(simulation).unwrap()), (0, PAYMENT_COUNT));
    let schedule = Schedule { retention_ms: Some(2000), ..simulation.get_status().schedule };
    decide_motion(simulation, &Motion::SetSchedule(schedule)).unwrap();
    wait_for_stranded_count(simulation, totals_count);
    let wait = get_wait(simulation, LEAVER);
    assert!(
        matches!(wait, Some(RetirementWait::Rows(rows)) if rows.first_position >= TOTALS_START)
    );
    assert_leaver_stays(simulation);
    restart_auditors(simulation, &LOST, DiskState::Old, 0);
    wait_for_retirement(simulation);
}

/// The ledger records the leaver's loss only after it has asked for the report.
#[test]
fn retirement_waits_for_a_leaver_that_starts_without_its_disk() {
    let simulation = &mut start_with_payments(create_config(2), 1);
    simulation.back_up_disk(LEAVER);
    strand_leaver(simulation);
    drop_vault_reports(simulation);
    simulation.activate_latest_version();
    simulation.run_for(1000);
    assert_eq!(get_wait(simulation, LEAVER), Some(RetirementWait::Report));
    erase_disks(simulation, &[LEAVER]);
    simulation.set_post_filter(|_| true);
    assert_leaver_stays(simulation);
    assert_eq!(get_wait(simulation, LEAVER), Some(RetirementWait::LostDisk));
    restart_auditors(simulation, &[&[LEAVER], &LOST[..2]].concat(), DiskState::Old, 0);
    wait_for_retirement(simulation);
    assert!(simulation.list_rows()[&1].iter().map(|(id, _)| id.0).eq(1..=7));
}

#[test]
fn first_drain_waits_for_a_leaver_that_starts_without_its_disk() {
    let simulation = &mut start_with_payments(create_config(GENESIS_VERSION), 1);
    simulation.back_up_disk(LEAVER);
    erase_disks(simulation, &[&[LEAVER], &LOST[..]].concat());
    simulation.run_for(5000);
    simulation.change_auditors(1, &[LEAVER], Departure::Drain);
    assert!(!run_until(simulation, 60_000, is_retired), "the leaver is retired");
}

/// No auditor claims the row, so the repairs count none as stranded.
#[test]
fn leaver_stays_after_every_holder_has_started_without_its_disk() {
    let simulation = &mut start_with_payments(create_config(GENESIS_VERSION), 1);
    erase_disks(simulation, &Vec::from_iter((0..7).map(AuditorId)));
    simulation.run_for(60_000);
    simulation.change_auditors(1, &[LEAVER], Departure::Drain);
    assert_leaver_stays(simulation);
    assert_eq!(get_wait(simulation, LEAVER), Some(RetirementWait::LostDisk));
    simulation.change_auditors(0, &[LEAVER], Departure::Loss { is_forced: false });
    wait_for_retirement(simulation);
}

#[test]
fn absent_leaver_is_not_retired_while_it_is_the_only_holder_of_a_row() {
    let config = Config { schedule: create_config(GENESIS_VERSION).schedule, ..Config::new(0, 12) };
    let simulation = &mut start_with_payments(config, 1);
    let holders = Vec::from_iter(simulation.list_rows()[&1].iter().map(|&(id, _)| id));
    erase_disks(simulation, &holders[1..]);
    simulation.run_for(5000);
    crash_auditors(simulation, &holders[..1]);
    simulation.change_auditors(0, &holders[..1], Departure::Drain);
    let has_retired = |it: &Simulation| !it.network().is_current(NodeId::Auditor(holders[0]));
    assert!(!run_until(simulation, 300_000, has_retired), "the only holder is retired");
}

/// Drains [`LEAVER`] and `other_leavers` with more stranded rows than one report lists, which then expire.
fn expire_unlisted_rows(other_leavers: &[AuditorId]) {
    let config = Config {
        spare_auditor_firms: vec![FirmId(0), FirmId(1)],
        ..create_config(GENESIS_VERSION)
    };
    let simulation = &mut start_with_payments(config, 1100);
    let run_checkpoints = |simulation: &mut Simulation| {
        for _ in 0..3 {
            simulation.submit_payments(MemberId(0), 1, 3);
            simulation.run_for(8000);
        }
    };
    start_checkpoints(simulation);
    run_checkpoints(simulation);
    let lost_end = simulation.get_status().positions.end;
    erase_disks(simulation, &LOST);
    simulation.run_for(5000);
    simulation.change_auditors(2, &[&[LEAVER], other_leavers].concat(), Departure::Drain);
    assert_leaver_stays(simulation);
    simulation.submit_payments(MemberId(0), 1, 3);
    assert!(run_until(simulation, TIMEOUT_MS, |it| !it.get_status().blockage.lost.is_empty()));
    decide_motion(simulation, &Motion::WriteOffTotals(1, Vec::new())).unwrap();
    run_checkpoints(simulation);
    let schedule = Schedule { retention_ms: Some(1000), ..simulation.get_status().schedule };
    decide_motion(simulation, &Motion::SetSchedule(schedule)).unwrap();
    assert!(run_until(simulation, TIMEOUT_MS, |it| it.get_status().positions.start >= lost_end));
    assert!(run_until(simulation, TIMEOUT_MS, is_retired), "the leaver is not retired");
}

#[test]
fn leaver_is_retired_after_its_unlisted_rows_expire() {
    expire_unlisted_rows(&[]);
}

#[test]
fn leavers_with_a_lost_disk_are_retired_after_their_unlisted_rows_expire() {
    expire_unlisted_rows(&LOST[..1]);
}
