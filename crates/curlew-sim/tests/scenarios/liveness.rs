//! Suspension by the heartbeats that ledger nodes miss.

use std::ops::Range;

use bytes::Bytes;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::liveness::{Condition, Findings, LivenessReport};
use curlew_messages::{NodeId, codec};
use curlew_sim::{Config, Fault, Simulation};

use crate::ledger::Chain;
use crate::support::*;

const AUDITOR: AuditorId = AuditorId(4);

/// Returns the reports in which `firms` find the `unreachable` auditors at the chain's height.
pub fn create_reports(chain: &Chain, firms: Range<u8>, unreachable: &[AuditorId]) -> Vec<Bytes> {
    let conditions = unreachable.iter().map(|&auditor| (auditor, Condition::Unreachable)).collect();
    let findings = Findings {
        auditor_count: chain.ledger.network().auditor_records().len() as u16,
        conditions,
    };
    let create = |firm| LivenessReport { firm, height: chain.height, findings: findings.clone() };
    firms.map(|firm| chain.fixture.sign_entry(EntryBody::Liveness(create(FirmId(firm))))).collect()
}

fn list_auditors(ids: Range<u16>) -> Vec<NodeId> {
    ids.map(AuditorId).map(NodeId::Auditor).collect()
}

fn was_anyone_suspended(simulation: &Simulation) -> bool {
    simulation.blocks().iter().any(|block| !block.certified.result.header.suspended.is_empty())
}

#[test]
fn auditor_is_suspended_exactly_while_seven_of_twelve_nodes_report_it() {
    let mut chain = Chain::with_sessions();
    for (firms, unreachable, expected) in [
        (0..6, &[AUDITOR][..], &[][..]),
        (0..6, &[AUDITOR], &[]),
        (6..7, &[AUDITOR], &[AUDITOR]),
        (2..3, &[], &[]),
    ] {
        let reports = create_reports(&chain, firms, unreachable);
        assert_eq!(chain.execute_block(50, &reports).header.suspended, expected);
    }
}

#[test]
fn replayed_reports_suspend_nobody() {
    let mut chain = Chain::with_sessions();
    let earlier = create_reports(&chain, 0..12, &[AUDITOR]);
    chain.execute_block(50, &earlier);
    chain.execute_block(50, &create_reports(&chain, 0..12, &[]));
    assert_eq!(chain.execute_block(50, &earlier).header.suspended, []);
}

#[test]
fn auditor_that_six_nodes_hear_stays_in_the_draw() {
    for (unaware_count, is_suspended) in [(6, false), (7, true)] {
        let mut simulation = start_simulation(Config::new(0, 12));
        let unaware = list_ledger_nodes(&simulation)[..unaware_count].to_vec();
        simulation.begin_fault(Fault::OneWayPartition(list_auditors(4..5), unaware));
        simulation.run_for(5000);
        assert_eq!(was_anyone_suspended(&simulation), is_suspended);
    }
}

#[test]
fn three_failed_firms_leave_the_draw_before_any_payment() {
    let mut simulation = start_simulation(Config::new(0, 12));
    let partition = Fault::OneWayPartition(list_auditors(0..3), list_ledger_nodes(&simulation));
    simulation.begin_fault(partition);
    assert!(simulation.run_until(1100, |simulation| get_suspended(simulation).len() == 3));
    simulation.submit_payments(MEMBER, 20, 0);
    assert!(simulation.run_until(1000, |simulation| count_accepted(simulation) == 20));
    assert_eq!(simulation.get_gateway(MEMBER).unwrap().statistics().refused_count, 0);
    assert_clean(simulation);
}

/// One member's overdue batches make no holder absent, so only the closed connections show the failure.
#[test]
fn payment_of_two_killed_holders_is_retried_without_a_timeout() {
    let mut simulation = start_simulation(Config::new(0, 12));
    simulation.submit_payments(MEMBER, 20, 0);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| !simulation.batches().is_empty()));
    for id in [2, 5] {
        crash_auditor(&mut simulation, AuditorId(id));
    }
    assert!(simulation.run_until(200, |simulation| get_suspended(simulation).len() == 2));
    assert!(simulation.run_until(800, |simulation| count_accepted(simulation) == 20));
    assert_clean(simulation);
}

#[test]
fn auditor_that_sends_heartbeats_but_processes_no_block_is_suspended() {
    let mut simulation = start_simulation(Config::new(0, 9));
    let partition = Fault::OneWayPartition(list_ledger_nodes(&simulation), list_auditors(4..5));
    let partition = simulation.begin_fault(partition);
    assert!(simulation.run_until(3000, |simulation| get_suspended(simulation) == [AUDITOR]));
    simulation.end_fault(partition);
    assert!(simulation.run_until(3000, |simulation| get_suspended(simulation).is_empty()));
}

#[test]
fn missing_heartbeats_never_suspend_half_of_the_auditors() {
    let mut simulation = start_simulation(Config::new(0, 12));
    simulation.run_for(1000);
    simulation.begin_fault(Fault::Isolation(list_auditors(0..9)));
    simulation.run_for(5000);
    assert!(get_suspended(&simulation).len() < 6);
}

#[test]
fn healthy_auditors_add_no_entry_without_an_acknowledgement_or_a_vote() {
    let mut simulation =
        start_simulation(Config { auditor_counts: vec![3; 7], ..Config::new(0, 7) });
    (0..5).for_each(|_| _ = complete_payment(&mut simulation, MEMBER));
    simulation.run_for(3000);
    for entry in simulation.blocks().iter().flat_map(|block| &block.entries) {
        match codec::decode::<Entry>(entry).unwrap().body {
            body @ EntryBody::Report(_) => assert!(body.is_broadcast()),
            body => assert!(!matches!(body, EntryBody::Liveness(_)), "{body:?}"),
        }
    }
}

#[test]
fn failed_firm_leaves_the_draw_as_a_whole_and_one_failed_auditor_alone() {
    for (failed, timeout_ms) in [(0..5, 650), (0..1, 1100)] {
        let config = Config { auditor_counts: vec![5; 8], ..Config::new(0, 8) };
        let mut simulation = start_simulation(config);
        simulation.run_for(2000);
        let nodes = list_ledger_nodes(&simulation);
        simulation.begin_fault(Fault::OneWayPartition(list_auditors(failed.clone()), nodes));
        assert!(simulation.run_until(timeout_ms, was_anyone_suspended));
        assert_eq!(get_suspended(&simulation), Vec::from_iter(failed.map(AuditorId)));
    }
}

#[test]
fn auditors_leave_the_draw_while_their_disks_stall() {
    let mut simulation = start_simulation(Config::new(0, 12));
    simulation.run_for(1500);
    let stalled = [0, 1, 2, 3].map(AuditorId);
    stalled.into_iter().for_each(|auditor| simulation.stall_disk(auditor, 20_000));
    let payments = simulation.submit_payments(MEMBER, 100, 100);
    simulation.run_for(18_000);
    assert_eq!(get_suspended(&simulation), stalled);
    assert_eq!(count_accepted(&simulation), payments.len());
    simulation.run_for(4000);
    assert_eq!(get_suspended(&simulation), []);
    assert_clean(simulation);
}

#[test]
fn half_of_the_auditors_leave_the_draw_if_they_are_down_and_seven_firms_remain() {
    let large_firms = ([vec![3; 3], vec![1; 9]].concat(), list_auditors(0..9));
    let one_of_each_firm = (vec![2; 7], list_auditors(0..14).into_iter().step_by(2).collect());
    for (auditor_counts, failed) in [large_firms, one_of_each_firm] {
        let mut simulation = start_simulation(Config { auditor_counts, ..Config::new(0, 7) });
        simulation.run_for(1500);
        simulation.begin_fault(Fault::Isolation(failed.clone()));
        simulation.submit_payments(MEMBER, 20, 0);
        simulation.run_for(8000);
        assert!(get_suspended(&simulation).iter().copied().map(NodeId::Auditor).eq(failed));
        assert_eq!(count_accepted(&simulation), 20);
    }
}

/// The ledger stalls when the cut-off firms change, and its next block orders every payment that has waited.
#[test]
fn first_block_after_a_stall_leaves_out_the_firms_that_failed_during_it() {
    let mut simulation =
        start_simulation(Config { auditor_counts: vec![3; 12], ..Config::new(0, 12) });
    let isolation = simulation.begin_fault(Fault::Isolation(list_auditors(0..9)));
    simulation.run_for(5000);
    let stall = simulation.begin_fault(Fault::LedgerStall);
    simulation.end_fault(isolation);
    simulation.run_for(500);
    simulation.begin_fault(Fault::Isolation(list_auditors(9..18)));
    simulation.run_for(1000);
    let block_count = simulation.blocks().len();
    simulation.end_fault(stall);
    assert!(simulation.run_until(2000, |simulation| simulation.blocks().len() > block_count));
    assert_eq!(get_suspended(&simulation), Vec::from_iter((9..18).map(AuditorId)));
}

#[test]
fn failed_firms_leave_the_draw_while_three_others_catch_up() {
    let mut simulation =
        start_simulation(Config { auditor_counts: vec![3; 12], ..Config::new(0, 12) });
    let silence = simulation.begin_fault(Fault::Isolation(list_auditors(0..9)));
    simulation.run_for(5000);
    simulation.set_frame_filter(|_, recipient, _| !list_auditors(0..9).contains(&recipient));
    simulation.end_fault(silence);
    simulation.begin_fault(Fault::Isolation(list_auditors(9..18)));
    let is_suspended =
        |it: &Simulation| (9..18).all(|id| get_suspended(it).contains(&AuditorId(id)));
    assert!(simulation.run_until(1000, is_suspended));
}
