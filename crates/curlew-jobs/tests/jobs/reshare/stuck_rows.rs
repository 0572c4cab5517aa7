//! A row that cannot move holds up no other row, and no loss outlasts it.

use curlew_indexer::holder_reports::count_holders;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{
    Departure, DiskFinding, LostTransaction, MaintenanceEvent, Motion, RetirementWait, Schedule,
    Status,
};
use curlew_messages::{NodeId, codec};
use curlew_rules::MemberId;
use curlew_sim::{Config, DiskState, Simulation};

use super::disks::restart_auditors;
use super::support::create_config;
use crate::support::*;

const PAYMENT_COUNT: usize = 40;

/// Returns a simulation whose accepted payments have no verdict yet, and the holders of the first.
fn start_with_undecided_batch(config: Config) -> (Simulation, Vec<AuditorId>) {
    let mut simulation = start_with_payments(config, 0);
    simulation.set_frame_filter(|sender, recipient, _| {
        !matches!((sender, recipient), (NodeId::Auditor(_), NodeId::Auditor(_)))
    });
    simulation.submit_payments(MemberId(0), PAYMENT_COUNT, 0);
    simulation.run_for(2000);
    assert_eq!(list_positions(&simulation, false).len(), PAYMENT_COUNT);
    let batch = simulation.batches().values().max_by_key(|it| it.records.len()).unwrap();
    let holders = batch.list_holders(0);
    simulation.set_frame_filter(|_, _, _| true);
    (simulation, holders)
}

fn list_positions(simulation: &Simulation, has_verdict: bool) -> Vec<u64> {
    let positions = simulation.batches().iter().flat_map(|(&first, batch)| {
        let is_selected = |&index: &usize| batch.verdicts.get(index).is_some() == has_verdict;
        Vec::from_iter(batch.get_accepted().iter().filter(is_selected).map(|it| first + it as u64))
    });
    positions.collect()
}

/// Returns the payments with a verdict that lack 7 shares of their latest generation.
fn list_unrepaired(simulation: &Simulation) -> Vec<u64> {
    let rows = simulation.list_rows();
    let is_repaired = |position: &u64| {
        let generations = rows.get(position).into_iter().flatten().map(|it| it.1.info.generation);
        let latest = generations.clone().max();
        generations.filter(|&it| Some(it) == latest).count() == 7
    };
    list_positions(simulation, true).into_iter().filter(|it| !is_repaired(it)).collect()
}

#[track_caller]
fn wait_for_repair(simulation: &mut Simulation, label: &str) {
    simulation.run_for(10_000);
    run_until(simulation, 70_000, |it| list_unrepaired(it).is_empty());
    assert_eq!(list_unrepaired(simulation), [0; 0], "{label}");
}

fn are_campaigns_finished(simulation: &Simulation) -> bool {
    let status = simulation.get_status();
    status.deferred_repairs.is_empty() && status.campaigns.iter().all(|it| it.end_time_ms.is_some())
}

fn write_off(simulation: &mut Simulation, positions: &[u64]) -> Result<(), String> {
    let describe = |&position: &u64| {
        let (first_position, batch) = simulation.batches().range(..=position).next_back().unwrap();
        let terms = batch.records[(position - first_position) as usize].terms;
        LostTransaction { position, member: batch.batch.member, terms }
    };
    let motion = Motion::WriteOff(positions.iter().map(describe).collect());
    decide_motion(simulation, &motion)
}

#[test]
fn payments_without_a_verdict_hold_up_no_repair_of_their_batch() {
    // Among 7 firms, the same holders have every payment.
    for firm_count in 8..=13 {
        let config = Config { auditor_counts: vec![1; firm_count], ..create_config(0) };
        let (mut simulation, holders) = start_with_undecided_batch(config);
        let (simulation, label) = (&mut simulation, &format!("firm_count is {firm_count}"));
        erase_disks(simulation, &holders[..4]);
        wait_for_repair(simulation, label);
        let undecided = list_positions(simulation, false);
        assert!((1..PAYMENT_COUNT).contains(&undecided.len()), "{label}");

        restart_auditors(simulation, &holders[4..], DiskState::Current, 5000);
        erase_disks(simulation, &holders[6..]);
        wait_for_repair(simulation, label);

        let is_lost = |it: &Simulation| it.get_status().blockage.lost.iter().eq(&undecided);
        assert!(run_until(simulation, TIMEOUT_MS, is_lost), "{label}");
        write_off(simulation, &undecided).unwrap();
        assert!(run_until(simulation, TIMEOUT_MS, are_campaigns_finished), "{label}");
        // Each start compares the vault with the shares that the ledger has counted.
        restart_auditors(simulation, &holders, DiskState::Current, 5000);
        let is_corruption = |event: &MaintenanceEvent| {
            matches!(event, MaintenanceEvent::DiskRecorded(it)
                if matches!(it.finding, DiskFinding::Corruption(_)))
        };
        assert!(!simulation.list_maintenance_events().any(is_corruption), "{label}");
        assert!(simulation.list_rows().into_keys().eq(list_positions(simulation, true)), "{label}");
    }
}

#[test]
fn payment_is_repaired_if_its_verdict_follows_the_repair_of_its_batch() {
    let (mut simulation, holders) = start_with_undecided_batch(create_config(1));
    let outage = crash_auditors(&mut simulation, &holders[1..4]);
    erase_disks(&mut simulation, &holders[..1]);
    simulation.run_for(90_000);
    assert!(!list_positions(&simulation, false).is_empty());
    assert!(simulation.get_status().campaigns.iter().any(|it| it.moved_count > 0));
    simulation.end_fault(outage);
    wait_for_repair(&mut simulation, "the holders have returned");
    assert_eq!(list_positions(&simulation, true).len(), PAYMENT_COUNT);
    assert!(run_until(&mut simulation, TIMEOUT_MS, are_campaigns_finished));
    assert_eq!(simulation.finish().violations, []);
}

const SCHEDULE: Schedule = Schedule {
    checkpoint_interval_ms: 2000,
    refresh_interval_ms: None,
    retention_ms: None,
    day_cut_off_minutes: None,
};

/// Returns a simulation with stranded rows that no checkpoint needs, and a leaver whose empty disk had some.
fn start_with_stranded_rows(genesis_version: u32) -> (Simulation, AuditorId) {
    let config = Config { schedule: SCHEDULE, genesis_version, ..Config::new(0, 11) };
    let mut simulation = start_with_payments(config, PAYMENT_COUNT);
    // The second checkpoint drops the flows.
    simulation.run_for(10_000);
    simulation.submit_payments(MemberId(0), 1, 0);
    simulation.run_for(20_000);
    let holders = Vec::from_iter(simulation.list_rows()[&1][..4].iter().map(|row| row.0));
    erase_disks(&mut simulation, &holders);
    simulation.run_for(5000);
    simulation.change_auditors(0, &holders[..1], Departure::Drain);
    simulation.run_for(90_000);
    assert_eq!(simulation.get_status().leavers, [(holders[0], RetirementWait::LostDisk)]);
    (simulation, holders[0])
}

#[track_caller]
fn wait_for_retirement(simulation: &mut Simulation, leaver: AuditorId) {
    let is_retired = |it: &Simulation| !it.network().is_current(NodeId::Auditor(leaver));
    assert!(run_until(simulation, 60_000, is_retired), "{:?}", simulation.get_status().leavers);
}

#[test]
fn loss_ends_with_the_expiry_of_its_stranded_rows_also_after_an_upgrade() {
    for genesis_version in [curlew_messages::genesis::GENESIS_VERSION, 4] {
        let (mut simulation, leaver) = start_with_stranded_rows(genesis_version);
        let schedule = Schedule { retention_ms: Some(1000), ..SCHEDULE };
        decide_motion(&mut simulation, &Motion::SetSchedule(schedule)).unwrap();
        if genesis_version == 4 {
            for _ in 0..3 {
                simulation.run_for(5000);
                simulation.advance_upgrade();
            }
        }
        wait_for_retirement(&mut simulation, leaver);
    }
}

#[test]
fn loss_ends_with_the_write_off_of_stranded_rows_that_no_checkpoint_needs() {
    let (mut simulation, leaver) =
        start_with_stranded_rows(curlew_messages::genesis::GENESIS_VERSION);
    let stranded = list_unrepaired(&simulation);
    let status = simulation.get_status();
    assert!(status.stranded_positions.iter().eq(&stranded), "{stranded:?}");
    let message = codec::encode(&status.clone().pack_stranded_positions());
    let mut received: Status = codec::decode(&message).unwrap();
    received.unpack_stranded_positions();
    assert_eq!(received, status);
    let intact = (1..).find(|position| !stranded.contains(position)).unwrap();
    assert!(write_off(&mut simulation, &[intact]).unwrap_err().contains("is not lost"));
    write_off(&mut simulation, &stranded).unwrap();
    wait_for_retirement(&mut simulation, leaver);
    let status = simulation.get_status();
    assert!(status.stranded_positions.is_empty());
    assert!(status.campaigns.iter().all(|it| it.stranded_count == 0), "{:?}", status.campaigns);
    // The history checker compares the daily verdicts with those of all payments.
    assert_eq!(simulation.finish().violations, []);
}

#[test]
#[should_panic(expected = "written-off payments count as having too few holders")]
fn known_issue_write_off_ends_the_alert_for_too_few_holders() {
    let (mut simulation, _) = start_with_stranded_rows(curlew_messages::genesis::GENESIS_VERSION);
    let stranded = list_unrepaired(&simulation);
    write_off(&mut simulation, &stranded).unwrap();
    simulation.run_for(10_000);
    let (index, lost) = (simulation.get_index(MemberId(0)), Default::default());
    let counts = count_holders(&index, None, simulation.network(), &lost, false).unwrap();
    assert_eq!(
        counts.range(..4).count(),
        0,
        "written-off payments count as having too few holders"
    );
}
