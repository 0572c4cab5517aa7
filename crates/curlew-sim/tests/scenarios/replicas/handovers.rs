//! Changes of owner end no payment before its last attempt, and no wait.

use std::cell::Cell;
use std::rc::Rc;

use curlew_messages::codec;
use curlew_messages::message::Message;

use super::*;
use crate::final_refusals::drop_submissions;
use crate::idempotency::drop_deals;
use crate::statements::create_statement;

/// Has the first attempt of a payment of the first process refused. The ledger orders no retry until
/// [`deliver_all_frames`].
fn queue_retry(simulation: &mut Simulation, coordinator: NodeId, prefix: &str) -> PaymentRecord {
    let record = create_payment(simulation, REPLICAS[0], prefix);
    drop_deals(simulation);
    submit_once(simulation, coordinator, &[&record]).unwrap();
    hold_retry(simulation);
    record
}

/// Waits for the first batch and its refusal, and drops all later submissions.
fn hold_retry(simulation: &mut Simulation) {
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches().len() == 1));
    simulation.set_frame_filter(|_, _, frame| {
        !matches!(codec::decode(frame), Ok(Message::Deal(_)))
            && decode_entry(frame).is_none_or(|it| !it.is_submission())
    });
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches()[&1].is_closed));
    simulation.run_for(300);
    drop_submissions(simulation);
}

#[track_caller]
fn assert_acceptance(simulation: &mut Simulation, coordinator: NodeId) {
    deliver_all_frames(simulation);
    simulation.run_for(5000);
    assert_eq!((count_accepted(simulation), simulation.count_interruptions(coordinator)), (1, 0));
}

#[test]
fn queued_retry_continues_after_a_handover_or_a_kill() {
    for (coordinator, is_killed) in [(0, false), (1, false), (1, true), (2, true)] {
        let mut simulation = start_replicas();
        queue_retry(&mut simulation, REPLICAS[coordinator], "a");
        match is_killed {
            true => _ = kill_replica(&mut simulation, REPLICAS[0]),
            false => simulation.drain_gateway(REPLICAS[0]),
        }
        simulation.run_for(1000);
        assert_acceptance(&mut simulation, REPLICAS[coordinator]);
    }
}

#[test]
fn queued_retry_continues_at_a_process_that_has_started_since_its_refusal() {
    let mut simulation = start_replicas_with(Config { replica_count: 2, ..Config::new(0, 7) });
    let crash = kill_replica(&mut simulation, REPLICAS[1]);
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_shards(it, GATEWAY) == 64));
    queue_retry(&mut simulation, GATEWAY, "a");
    simulation.end_fault(crash);
    wait_for_balance(&mut simulation, &REPLICAS[..2]);
    simulation.drain_gateway(GATEWAY);
    simulation.run_for(1000);
    assert_acceptance(&mut simulation, GATEWAY);
}

/// With the shorter intervals, the second owner loses the shard before the payment reaches it.
#[test]
fn queued_retry_continues_after_two_changes_of_owner() {
    for (prefix, interval_ms) in [("a", 2000), ("b", 2000), ("a", 0), ("b", 0), ("c", 100)] {
        for second in [1, 2] {
            let mut simulation = start_replicas();
            queue_retry(&mut simulation, REPLICAS[0], prefix);
            let has_delay = interval_ms < 1000;
            simulation.set_frame_delay(move |sender, recipient, _| {
                300 * u64::from(has_delay && (sender, recipient) == (GATEWAY, REPLICAS[second]))
            });
            simulation.drain_gateway(REPLICAS[0]);
            assert!(simulation.run_until(TIMEOUT_MS, |it| count_shards(it, REPLICAS[0]) == 0));
            simulation.run_for(interval_ms);
            simulation.drain_gateway(REPLICAS[second]);
            simulation.run_for(2000);
            assert_acceptance(&mut simulation, REPLICAS[0]);
        }
    }
}

#[test]
fn queued_retry_continues_although_its_owner_has_opened_another_session() {
    let mut simulation = start_replicas();
    queue_retry(&mut simulation, REPLICAS[1], "a");
    kill_replica(&mut simulation, REPLICAS[2]);
    simulation.run_for(2000);
    simulation.drain_gateway(REPLICAS[0]);
    simulation.run_for(1000);
    assert_acceptance(&mut simulation, REPLICAS[1]);
}

#[test]
fn queued_retry_ends_once_an_owner_between_has_reported_its_refusal() {
    let (mut simulation, [owner, coordinator, other]) = (start_replicas(), REPLICAS);
    let record = queue_retry(&mut simulation, coordinator, "a");
    let pause = simulation.begin_fault(Fault::Pause(coordinator));
    simulation.drain_gateway(owner);
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_shards(it, other) == 64));
    let result = look_up_record(&mut simulation, other, &record);
    assert!(
        matches!(result, Ok(Response::Found(Some(it))) if it.is_transient_refusal()),
        "{result:?}"
    );
    // The coordinator owns the shard before its payment reaches the other process.
    simulation.set_frame_filter(move |sender, recipient, frame| {
        (sender, recipient) != (coordinator, other)
            || curlew_gateway::ReplicaFrame::decode(frame).unwrap().list_id_tags().is_empty()
    });
    simulation.drain_gateway(other);
    simulation.end_fault(pause);
    simulation.run_for(10_000);
    assert_eq!((count_shards(&simulation, coordinator), count_accepted(&simulation)), (64, 0));
}

#[test]
fn queued_retry_of_a_statement_continues_after_a_handover() {
    let (mut simulation, statement) = (start_replicas(), create_statement(1));
    simulation.fix_totals(statement.settlement_date);
    drop_deals(&mut simulation);
    let as_of = simulation.get_replica(GATEWAY).unwrap().next_position();
    simulation.execute_statement(REPLICAS[1], &statement, as_of).unwrap();
    hold_retry(&mut simulation);
    simulation.drain_gateway(REPLICAS[0]);
    simulation.run_for(1000);
    deliver_all_frames(&mut simulation);
    simulation.run_for(5000);
    assert_eq!((count_accepted(&simulation), simulation.count_interruptions(REPLICAS[1])), (4, 0));
}

#[test]
fn repetitions_do_not_end_a_queued_retry_while_its_next_owner_lacks_records() {
    let mut simulation = start_replicas_with(Config { replica_count: 2, ..Config::new(0, 7) });
    // The second process gets the records of the first attempt 2 s after its refusal.
    let is_healed = Rc::new(Cell::new(false));
    let record = create_payment(&simulation, GATEWAY, "a");
    let is_delivered = is_healed.clone();
    simulation.set_frame_filter(move |_, _, frame| match codec::decode(frame) {
        Ok(Message::Entries { .. } | Message::Deal(_)) => is_delivered.get(),
        _ => true,
    });
    submit_once(&mut simulation, GATEWAY, &[&record]).unwrap();
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches().len() == 1));
    simulation.drain_gateway(GATEWAY);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches()[&1].is_closed));
    simulation.run_for(2000);
    is_healed.set(true);
    for _ in 0..400 {
        simulation.send_request(REPLICAS[1], create_submission(&simulation, &[&record]));
        simulation.run_for(5);
    }
    assert_acceptance(&mut simulation, GATEWAY);
}
