//! A gateway that crashes never gets a payment accepted twice.

use curlew_api::Wait;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_sim::{Config, DiskState, Fault, LinkConditions, Simulation};

use crate::support::*;

/// The client submits every payment without a verdict again.
fn restart_gateway(simulation: &mut Simulation) {
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    simulation.end_fault(crash);
}

fn assert_accepted_once(mut simulation: Simulation, payment: usize) {
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    simulation.run_for(10_000);
    assert_eq!(count_accepted(&simulation), 1);
    assert_clean(simulation);
}

#[test]
fn gateway_with_an_empty_disk_finds_its_payment_by_its_tag() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let (payment, _) = accept_without_verdict(&mut simulation);
    restart_gateway(&mut simulation);
    simulation.run_for(5000);
    deliver_all_frames(&mut simulation);
    assert_accepted_once(simulation, payment);
}

#[test]
fn gateway_resolves_its_undecided_batch_before_it_retries() {
    for is_refused in [false, true] {
        let mut simulation = start_simulation(Config::new(0, 7));
        // The two paused holders return only after the new session has opened.
        let pauses =
            [0, 1].map(|id| simulation.begin_fault(Fault::Pause(NodeId::Auditor(AuditorId(id)))));
        let payment = submit_payment(&mut simulation, MEMBER);
        simulation.run_for(300);
        assert_eq!(simulation.list_storing_auditors(1, 0).len(), 5);
        restart_gateway(&mut simulation);
        assert!(simulation.run_until(TIMEOUT_MS, |it| {
            let (gateway, is_closed) =
                (it.get_gateway(MEMBER).unwrap(), it.batches()[&1].is_closed);
            assert!(is_closed || !gateway.has_complete_index());
            !gateway.get_owned_shards().is_empty() && is_closed == is_refused
        }));
        pauses.into_iter().for_each(|pause| simulation.end_fault(pause));
        let actual = wait_for_state(&mut simulation, payment, Wait::Verdict).get_position();
        assert_eq!(actual, Some(if is_refused { 2 } else { 1 }));
        assert_accepted_once(simulation, payment);
    }
}

#[test]
fn submission_from_before_a_crash_is_never_ordered_after_it() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let is_submission = |message: &Message<'_>| {
        matches!(message, Message::Entry(entry)
            if matches!(codec::decode(entry), Ok(Entry { body: EntryBody::Submission(_), .. })))
    };
    // With one batch before it, the delayed submission's sequence number is new to the next session.
    complete_payment(&mut simulation, MEMBER);
    let delayed = capture_frames(&mut simulation, false, is_submission);
    let payment = submit_payment(&mut simulation, MEMBER);
    simulation.run_for(300);
    restart_gateway(&mut simulation);
    deliver_all_frames(&mut simulation);
    wait_for_state(&mut simulation, payment, Wait::Verdict);
    let (sender, recipient, frame) = delayed.borrow()[0].clone();
    simulation.send_frame(sender, recipient, frame);
    simulation.run_for(5000);
    assert_eq!(simulation.batches().len(), 2);
    assert_clean(simulation);
}

/// A ledger that is forged, or started again from its genesis, can repeat a session number. With
/// the same shares on two committees, 3 firms can hold more than 3 seats.
#[test]
fn repeated_session_number_does_not_repeat_the_shares() {
    let [first, second] = [false, true].map(|has_other_nonce| {
        let mut simulation = Simulation::new(Config::new(0, 7));
        let payment = submit_payment(&mut simulation, MEMBER);
        if has_other_nonce {
            simulation.run_for(1);
            restart_gateway(&mut simulation);
        }
        wait_for_state(&mut simulation, payment, Wait::Verdict);
        let truth = &simulation.batches()[&1];
        let (batch, record) = (&truth.batch, truth.records[0]);
        ((record.content_tag, batch.session, batch.parts[0].sequence), record.commitment)
    });
    assert_eq!(first.0, second.0);
    assert_ne!(first.1, second.1);
}

#[test]
fn accepted_payments_get_verdicts_after_every_node_loses_power() {
    for seed in 0..10 {
        let mut simulation =
            start_simulation(Config { max_work_delay_ms: 100, ..Config::new(seed, 9) });
        let payments = simulation.submit_payments(MEMBER, 10, 0);
        // The index has the acceptance before the client does.
        let find_position = |it: &curlew_sim::Simulation| {
            let index = it.get_index(MEMBER);
            let position = index.get_payment(it.get_payment(payments[0]).id_tag).unwrap()?.position;
            index.get_batch(position).unwrap()?.get_state(position).get_position()
        };
        assert!(simulation.run_until(TIMEOUT_MS, |it| find_position(it).is_some()));
        let position = find_position(&simulation);
        let nodes = simulation.list_nodes().collect();
        simulation.begin_fault(Fault::Crash(nodes, DiskState::Current));
        simulation.run_for(1000);
        simulation.end_all_faults();
        let state = wait_for_state(&mut simulation, payments[0], Wait::Verdict);
        assert_eq!(state.get_position(), position, "seed {seed}");
        assert_clean(simulation);
    }
}

#[test]
fn payments_of_a_killed_gateway_have_their_verdicts_within_2_s_of_its_start() {
    for seed in 0..8 {
        let link_conditions = LinkConditions { delay_ms: 15, ..LinkConditions::default() };
        let config = Config { link_conditions, max_link_delay_ms: 1, ..Config::new(seed, 12) };
        let mut simulation = start_simulation(config);
        simulation.run_for(5000);
        let payments = Vec::from_iter((0..30).map(|_| {
            simulation.run_for(10);
            submit_payment(&mut simulation, MEMBER)
        }));
        let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Current));
        simulation.end_fault(crash);
        let start_ms = simulation.now_ms();
        assert!(simulation.run_until(TIMEOUT_MS, |it| it.is_gateway_ready(MEMBER)));
        payments.iter().for_each(|&payment| simulation.resubmit_payment(payment));
        for &payment in &payments {
            let state = wait_for_state(&mut simulation, payment, Wait::Verdict);
            assert!(state.get_outcome().is_some(), "seed {seed}: {state:?}");
        }
        let duration_ms = simulation.now_ms() - start_ms;
        assert!(duration_ms <= 2000, "seed {seed}: {duration_ms} ms");
        assert!(simulation.batches().values().any(|it| it.get_accepted().is_empty()));
        simulation.run_for(5000);
        assert_eq!(count_accepted(&simulation), payments.len());
        assert_clean(simulation);
    }
}
