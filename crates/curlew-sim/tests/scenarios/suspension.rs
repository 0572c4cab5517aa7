//! Which auditors the ledger leaves out of new draws.

use curlew_api::Wait;
use curlew_gateway::byzantine::FaultyMember;
use curlew_messages::NodeId;
use curlew_messages::block::Event;
use curlew_messages::byzantine::{AuditorBehaviour, Behaviour};
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_rules::MemberId;
use curlew_sim::{Config, Fault, Simulation};

use crate::support::*;

/// Has each of the 3 members submit `round_count` times, 300 ms apart.
fn run_workload(simulation: &mut Simulation, round_count: usize) {
    for member in (0..3).map(MemberId).cycle().take(3 * round_count) {
        simulation.submit_payments(member, 3, 0);
        simulation.run_for(100);
    }
}

fn is_drawn_from(simulation: &Simulation, height: usize, auditor: AuditorId) -> bool {
    let later = simulation.batches().values().filter(|batch| batch.height > height as u64);
    later.flat_map(|batch| &batch.committees).any(|drawn| drawn.find_seat(auditor).is_some())
}

#[test]
fn silent_auditor_leaves_the_draw_and_returns() {
    let (mut simulation, auditor) = (start_simulation(Config::new(0, 9)), AuditorId(4));
    let crash = crash_auditor(&mut simulation, auditor);
    run_workload(&mut simulation, 5);
    assert_eq!(get_suspended(&simulation), [auditor]);
    let height = simulation.blocks().len();
    run_workload(&mut simulation, 3);
    assert!(!is_drawn_from(&simulation, height, auditor));
    simulation.end_fault(crash);
    assert!(simulation.run_until(5000, |simulation| get_suspended(simulation).is_empty()));
    run_workload(&mut simulation, 3);
    assert!(is_drawn_from(&simulation, height, auditor));
    assert_clean(simulation);
}

/// Gateways dial with a backoff, so they can reach a restarted auditor later than the ledger nodes hear it.
#[test]
fn restart_under_load_gets_no_penalty_from_version_4_on() {
    for (genesis_version, is_penalized) in [(3, true), (4, false)] {
        let config = Config { genesis_version, ..Config::new(0, 10) };
        let (mut simulation, auditor) = (start_simulation(config), AuditorId(4));
        let crash = crash_auditor(&mut simulation, auditor);
        run_workload(&mut simulation, 4);
        simulation.set_frame_filter(move |sender, recipient, _| {
            sender.as_replica().is_none() || recipient != NodeId::Auditor(auditor)
        });
        simulation.end_fault(crash);
        assert!(simulation.run_until(5000, |it| get_suspended(it).is_empty()));
        run_workload(&mut simulation, 3);
        simulation.run_for(4000);
        assert_eq!(get_suspended(&simulation) == [auditor], is_penalized, "{genesis_version}");
        simulation.set_frame_filter(|_, _, _| true);
        assert_clean(simulation);
    }
}

#[test]
fn frequent_restarts_do_not_excuse_withheld_acknowledgements() {
    let auditor = AuditorId(2);
    let faulty_auditors = [(auditor, AuditorBehaviour::WithheldAcknowledgements)].into();
    let mut simulation = start_simulation(Config { faulty_auditors, ..Config::new(0, 9) });
    for _ in 0..4 {
        let crash = crash_auditor(&mut simulation, auditor);
        run_workload(&mut simulation, 2);
        simulation.end_fault(crash);
        run_workload(&mut simulation, 7);
    }
    assert_eq!(get_suspended(&simulation), [auditor]);
    assert_clean(simulation);
}

#[test]
fn liar_is_suspended_although_it_reports() {
    for behaviour in [AuditorBehaviour::WithheldAcknowledgements, AuditorBehaviour::WrongVotes] {
        let faulty_auditors = [(AuditorId(2), behaviour)].into();
        let mut simulation = start_simulation(Config { faulty_auditors, ..Config::new(0, 9) });
        run_workload(&mut simulation, 15);
        assert_eq!(get_suspended(&simulation), [AuditorId(2)], "{behaviour:?}");
        assert_clean(simulation);
    }
}

#[test]
fn no_single_member_gets_an_auditor_suspended() {
    for (name, behaviour) in Behaviour::ALL {
        let Behaviour::Member(behaviour) = behaviour else { continue };
        let faulty_members = [(MEMBER, behaviour)].into();
        let mut simulation = start_simulation(Config { faulty_members, ..Config::new(0, 8) });
        run_workload(&mut simulation, 3);
        // No other member's batch closes in between to clear the auditor's record.
        for _ in 0..20 {
            simulation.submit_payments(MEMBER, 2, 0);
            simulation.run_for(400);
        }
        assert!(is_drawn_from(&simulation, 0, FaultyMember::TARGET));
        let mut headers = simulation.blocks().iter().map(|block| &block.certified.result.header);
        assert!(headers.all(|header| header.suspended.is_empty()), "{name}");
        assert_clean(simulation);
    }
}

/// Stops `auditor` without closing its connections, so that it is still drawn at first.
fn pause_auditor(simulation: &mut Simulation, auditor: AuditorId) {
    simulation.begin_fault(Fault::Pause(NodeId::Auditor(auditor)));
}

fn count_refused(simulation: &Simulation) -> usize {
    let count_in_event = |event: &Event| match event {
        Event::Closed { batch, .. } => {
            let truth = &simulation.batches()[batch];
            truth.batch.size() - truth.get_accepted().len()
        }
        _ => 0,
    };
    list_events(simulation).map(count_in_event).sum()
}

#[test]
fn transaction_with_two_absent_holders_is_retried_long_before_the_deadline() {
    let faulty_auditors = [(AuditorId(2), AuditorBehaviour::WithheldAcknowledgements)].into();
    let mut simulation = start_simulation(Config { faulty_auditors, ..Config::new(0, 12) });
    pause_auditor(&mut simulation, AuditorId(5));
    let payments: Vec<_> =
        (0..3).flat_map(|member| simulation.submit_payments(MemberId(member), 20, 0)).collect();
    let has_verdicts = |simulation: &Simulation| {
        let mut states = payments.iter().map(|&payment| simulation.get_state(payment));
        states.all(|state| state.is_some_and(|state| state.get_outcome().is_some()))
    };
    assert!(simulation.run_until(1500, has_verdicts));
    assert!(count_refused(&simulation) > 0);
    assert_eq!(get_suspended(&simulation), [AuditorId(2), AuditorId(5)]);
    assert_clean(simulation);
}

/// Some of the firms' auditors are suspended as silent before a lane of theirs is overdue.
#[test]
fn loss_of_two_firms_leaves_no_transaction_waiting_for_the_deadline() {
    let refused_count = run_without_two_firms(pause_auditor);
    assert!(refused_count > 0);
    run_without_two_firms(|simulation, id| _ = crash_auditor(simulation, id));
}

/// Checks that every payment gets its verdict in time, and returns the number of refusals.
fn run_without_two_firms(fail_auditor: fn(&mut Simulation, AuditorId)) -> usize {
    let mut simulation =
        start_simulation(Config { auditor_counts: vec![5; 12], ..Config::new(0, 12) });
    for id in 0..10 {
        fail_auditor(&mut simulation, AuditorId(id));
    }
    let mut payments = Vec::new();
    for _ in 0..15 {
        payments.extend((0..3).flat_map(|id| simulation.submit_payments(MemberId(id), 10, 0)));
        simulation.run_for(100);
    }
    let has_verdicts = |simulation: &Simulation| {
        let mut states = payments.iter().map(|&payment| simulation.get_state(payment));
        states.all(|state| state.is_some_and(|state| state.get_outcome().is_some()))
    };
    assert!(simulation.run_until(1200, has_verdicts));
    let refused_count = count_refused(&simulation);
    assert_clean(simulation);
    refused_count
}

#[test]
fn single_member_cannot_shorten_the_deadline() {
    let mut simulation = start_simulation(Config::new(0, 12));
    let unserved = [2, 5].map(|index| NodeId::Auditor(AuditorId(index)));
    simulation.begin_fault(Fault::OneWayPartition(vec![GATEWAY], unserved.into()));
    simulation.submit_payments(MEMBER, 20, 0);
    simulation.submit_payments(OTHER_MEMBER, 20, 0);
    simulation.run_for(2900);
    assert_eq!(count_refused(&simulation), 0);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_refused(simulation) > 0));
    assert_eq!(get_suspended(&simulation), []);
    assert_clean(simulation);
}

#[test]
fn slowest_holders_of_late_deals_are_not_absent() {
    let mut simulation = start_simulation(Config::new(0, 12));
    let deals = capture_frames(&mut simulation, false, |it| matches!(it, Message::Deal(_)));
    (0..3).for_each(|member| drop(simulation.submit_payments(MemberId(member), 20, 0)));
    let slowest = [2, 5].map(|index| NodeId::Auditor(AuditorId(index)));
    for is_slow in [false, true] {
        simulation.run_for(800);
        deliver_all_frames(&mut simulation);
        for (sender, holder, frame) in deals.borrow().iter().cloned() {
            if slowest.contains(&holder) == is_slow {
                simulation.send_frame(sender, holder, frame);
            }
        }
    }
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 60));
    assert_eq!((count_refused(&simulation), get_suspended(&simulation)), (0, &[][..]));
    assert_clean(simulation);
}

#[test]
fn gateway_that_is_partitioned_from_three_firms_refuses_no_payment() {
    let mut simulation = start_simulation(Config::new(0, 12));
    let auditors = Vec::from_iter((0..3).map(AuditorId).map(NodeId::Auditor));
    simulation.begin_fault(Fault::OneWayPartition(auditors.clone(), vec![GATEWAY]));
    simulation.begin_fault(Fault::OneWayPartition(vec![GATEWAY], auditors));
    let mut payments = Vec::new();
    for _ in 0..10 {
        payments.extend(simulation.submit_payments(MEMBER, 5, 0));
        simulation.run_for(300);
    }
    payments
        .retain(|&it| wait_for_state(&mut simulation, it, Wait::Verdict).is_transient_refusal());
    assert_eq!(payments.len(), 0, "payments are refused although 9 firms are reachable");
    assert_clean(simulation);
}
