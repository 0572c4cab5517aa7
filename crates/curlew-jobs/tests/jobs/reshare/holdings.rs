//! Auditors that lose some files and keep their counter, and acknowledgements of lost shares.

use std::ops::Range;

use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_messages::maintenance::{
    AuditorChange, Departure, DiskFinding, MaintenanceEvent, Motion,
};
use curlew_rules::MemberId;
use curlew_sim::{Config, DiskState, Fault, Simulation};

use super::disks::{
    AUDITOR, add_finding, add_payments, assert_repaired, crash_at_acknowledgement, restart_auditor,
};
use super::support::*;
use crate::support::{TIMEOUT_MS, crash_auditors, decide_motion};

fn list_losses(simulation: &Simulation) -> Vec<(AuditorId, Range<u64>)> {
    simulation.list_maintenance_events().filter_map(MaintenanceEvent::get_loss).collect()
}

/// Adds 20 accepted payments whose batches stay open until the frame filter is replaced.
fn add_open_batches(simulation: &mut Simulation) {
    simulation.set_frame_filter(|sender, recipient, _| {
        !matches!((sender, recipient), (NodeId::Auditor(_), NodeId::Auditor(_)))
    });
    add_payments(simulation);
}

fn settle_batches(simulation: &mut Simulation) {
    simulation.set_frame_filter(|_, _, _| true);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches().values().all(|it| it.is_settled)));
}

#[test]
fn missing_open_batch_is_reported_before_it_settles() {
    let mut network = Network::start(0, 30);
    let simulation = &mut network.simulation;
    add_open_batches(simulation);
    let crash = crash_auditors(simulation, &[AUDITOR]);
    simulation.erase_open_batches(AUDITOR);
    simulation.end_fault(crash);
    simulation.run_for(3000);
    restart_auditor(simulation, DiskState::Current, 3000);
    assert_eq!(list_losses(simulation), [(AUDITOR, 31..51)]);
    simulation.set_frame_filter(|_, _, _| true);
    assert_repaired(&mut network, 1..51);
    assert_eq!(list_losses(&network.simulation).len(), 1);
}

#[test]
fn missing_batch_that_settled_during_the_outage_is_repaired() {
    let mut network = Network::start(1, 30);
    network.refresh();
    let simulation = &mut network.simulation;
    add_open_batches(simulation);
    let crash = crash_auditors(simulation, &[AUDITOR]);
    settle_batches(simulation);
    simulation.erase_open_batches(AUDITOR);
    simulation.end_fault(crash);
    assert_repaired(&mut network, 1..51);
    assert_eq!(list_losses(&network.simulation), [(AUDITOR, 31..51)]);
}

#[test]
fn shares_that_are_recorded_as_lost_neither_hide_nor_cause_a_later_finding() {
    for loses_batch in [false, true] {
        let mut network = Network::start(8, 30);
        let simulation = &mut network.simulation;
        // No job ends, so no comparison precedes the restart.
        simulation.set_post_filter(|_| false);
        add_open_batches(simulation);
        add_finding(simulation, DiskFinding::Corruption(31..51));
        assert!(simulation.run_until(TIMEOUT_MS, |it| !list_losses(it).is_empty()));
        settle_batches(simulation);
        simulation.back_up_disk(AUDITOR);
        simulation.submit_payments(MemberId(0), 20, 0);
        simulation.run_for(500);
        let crash = crash_auditors(simulation, &[AUDITOR]);
        if loses_batch {
            simulation.restore_vault(AUDITOR);
            simulation.erase_open_batches(AUDITOR);
        }
        simulation.end_fault(crash);
        simulation.set_post_filter(|_| true);
        assert_repaired(&mut network, 1..71);
        assert_eq!(list_losses(&network.simulation).len(), 1 + usize::from(loses_batch));
    }
}

#[test]
fn old_vault_beside_the_current_counter_is_repaired_under_load() {
    let mut network = Network::start(2, 30);
    let simulation = &mut network.simulation;
    simulation.back_up_disk(AUDITOR);
    add_payments(simulation);
    let crash = crash_auditors(simulation, &[AUDITOR]);
    simulation.restore_vault(AUDITOR);
    simulation.submit_payments(MemberId(0), 200, 10);
    simulation.end_fault(crash);
    simulation.run_for(10_000);
    assert_repaired(&mut network, 1..251);
    assert_eq!(list_losses(&network.simulation).len(), 1);
}

#[test]
fn restarts_during_payments_and_refreshes_report_no_missing_share() {
    let mut network = Network::start(3, 10);
    for index in 0..40 {
        if index % 4 == 0 {
            network.start_refresh();
        }
        network.simulation.submit_payments(MemberId(0), 5, 40);
        network.simulation.run_for(index * 37 % 600);
        restart_auditor(&mut network.simulation, DiskState::Current, index * 137 % 1500);
    }
    network.simulation.run_for(10_000);
    assert!(network.list_commits().len() > 5);
    assert_eq!(list_losses(&network.simulation), []);
}

#[test]
fn upgraded_network_reports_only_the_shares_that_are_missing() {
    let config = Config { genesis_version: 2, ..create_config(6) };
    let mut network = Network::from_config(config, 30);
    add_open_batches(&mut network.simulation);
    network.start_refresh();
    network.simulation.activate_latest_version();
    network.simulation.set_frame_filter(|_, _, _| true);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    let simulation = &mut network.simulation;
    restart_auditor(simulation, DiskState::Current, 3000);
    assert_eq!(list_losses(simulation), []);

    simulation.back_up_disk(AUDITOR);
    add_payments(simulation);
    let crash = crash_auditors(simulation, &[AUDITOR]);
    simulation.restore_vault(AUDITOR);
    simulation.end_fault(crash);
    simulation.run_for(10_000);
    assert_eq!(list_losses(simulation), [(AUDITOR, 51..71)]);
}

#[test]
fn commit_does_not_count_an_acknowledgement_of_a_disk_that_was_lost_since() {
    let mut network = Network::start(7, 30);
    // The straggler keeps the step open.
    let (acknowledgement, crash) = crash_at_acknowledgement(&mut network, Some(AuditorId(0)));
    network.simulation.add_entry(acknowledgement);
    network.simulation.run_for(200);
    network.simulation.end_fault(crash);
    assert!(network.simulation.run_until(TIMEOUT_MS, |it| !list_losses(it).is_empty()));
    assert!(network.list_commits().is_empty());
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    network.simulation.set_post_filter(|_| false);
    network.simulation.run_for(500);
    network.assert_unchanged(6, &[]);
    network.simulation.set_post_filter(|_| true);
    assert_repaired(&mut network, 1..31);
}

#[track_caller]
fn assert_declaration_is_refused(simulation: &mut Simulation, leavers: &[u16]) {
    let leavers = leavers.iter().copied().map(AuditorId).collect();
    let departure = Departure::Loss { is_forced: false };
    let motion = Motion::ChangeAuditors(AuditorChange { joiners: Vec::new(), leavers, departure });
    assert!(decide_motion(simulation, &motion).unwrap_err().contains("could have 3 holders"));
}

#[test]
fn declaration_of_a_loss_counts_each_firm_with_unrepaired_corruption() {
    let simulation = &mut Network::start(4, 1).simulation;
    let corrupt = [4, 5].map(AuditorId);
    add_open_batches(simulation);
    let crash = crash_auditors(simulation, &corrupt);
    corrupt.into_iter().for_each(|auditor| simulation.erase_open_batches(auditor));
    simulation.end_fault(crash);
    assert!(simulation.run_until(TIMEOUT_MS, |it| list_losses(it).len() == 2));
    assert_declaration_is_refused(simulation, &[0, 1]);
}

#[test]
fn declaration_of_a_loss_counts_the_missing_seat_of_an_unclosed_batch() {
    let simulation = &mut Network::start(5, 1).simulation;
    let (gateway, auditor) = (NodeId::Gateway(MemberId(0)), NodeId::Auditor(AUDITOR));
    simulation.begin_fault(Fault::OneWayPartition(vec![gateway], vec![auditor]));
    simulation.submit_payments(MemberId(0), 20, 0);
    simulation.run_for(1000);
    assert_declaration_is_refused(simulation, &[0, 1, 2]);
}

#[test]
fn declaration_of_a_loss_counts_no_loss_whose_repair_has_ended_with_stranded_rows() {
    let mut network = Network::start(6, 20);
    let holders = network.list_holders();
    let nodes = holders[..4].iter().copied().map(NodeId::Auditor).collect();
    let crash = network.simulation.begin_fault(Fault::Crash(nodes, DiskState::Empty));
    network.simulation.end_fault(crash);
    network.simulation.run_for(5000);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    let simulation = &mut network.simulation;
    assert!(simulation.get_status().campaigns.iter().any(|it| it.stranded_count > 0));
    let (leavers, departure) = (vec![holders[4]], Departure::Loss { is_forced: false });
    let motion = Motion::ChangeAuditors(AuditorChange { joiners: Vec::new(), leavers, departure });
    assert_eq!(decide_motion(simulation, &motion), Ok(()));
}
