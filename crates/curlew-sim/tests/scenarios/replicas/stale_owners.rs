//! A process that is partitioned while another takes over its shards neither reports nor files old content.

use curlew_api::{Revision, Wait};
use curlew_gateway::{ReplicaFrame, TaggedPayment};
use curlew_messages::codec;
use curlew_messages::entry::Entry;
use curlew_messages::message::Message;
use curlew_messages::shards::Shard;

use super::*;
use crate::idempotency::drop_deals;
use crate::statements::create_statement;

fn read_next_position(simulation: &Simulation, replica: NodeId) -> u64 {
    simulation.get_replica(replica).unwrap().next_position()
}

/// Submits a statement at `replica` with a fresh `as_of`.
fn file_statement(
    simulation: &mut Simulation,
    replica: NodeId,
    closing_balance: i128,
) -> Result<Revision, Rejection> {
    let as_of = read_next_position(simulation, replica);
    match simulation.execute_statement(replica, &create_statement(closing_balance), as_of)? {
        Response::Admitted(admission) => Ok(admission.revisions[0]),
        other => panic!("{other:?}"),
    }
}

/// Has the closing balance 1 accepted as revision 0. Returns the owner of the statements and another process.
fn start_with_statement() -> (Simulation, [NodeId; 2]) {
    let (mut simulation, mut replicas) = (start_replicas(), REPLICAS);
    simulation.fix_totals(create_statement(1).settlement_date);
    replicas.sort_by_key(|&it| {
        !simulation.get_replica(it).unwrap().get_owned_shards().contains(Shard::STATEMENTS)
    });
    assert_eq!(file_statement(&mut simulation, replicas[0], 1), Ok(Revision::default()));
    simulation.run_for(2000);
    (simulation, [replicas[0], replicas[1]])
}

#[test]
fn returning_process_files_no_statement_that_a_repetition_has_replaced() {
    let (mut simulation, [owner, other]) = start_with_statement();
    crate::final_refusals::drop_submissions(&mut simulation);
    assert_eq!(file_statement(&mut simulation, owner, 2).unwrap().number, 1);
    simulation.begin_fault(Fault::Isolation(vec![owner]));
    deliver_all_frames(&mut simulation);
    simulation.run_for(4000);
    assert_eq!(file_statement(&mut simulation, other, 1), Ok(Revision::default()));
    simulation.end_all_faults();
    simulation.run_for(20_000);
    assert_eq!(count_accepted(&simulation), 4, "the replaced balances became a revision");
}

/// Isolates and pauses `owner` until the others have its shards, and returns the pause.
fn replace_owner(simulation: &mut Simulation, owner: NodeId) -> FaultId {
    simulation.begin_fault(Fault::Isolation(vec![owner]));
    let pause = simulation.begin_fault(Fault::Pause(owner));
    simulation.run_for(1500);
    pause
}

#[test]
fn former_owner_reports_no_replaced_revision_as_current() {
    let (mut simulation, [owner, other]) = start_with_statement();
    let pause = replace_owner(&mut simulation, owner);
    complete_payment(&mut simulation, OTHER_MEMBER);
    assert_eq!(file_statement(&mut simulation, other, 2).unwrap().number, 1);
    simulation.end_fault(pause);
    assert_ne!(file_statement(&mut simulation, owner, 1), Ok(Revision::default()));
}

#[test]
fn former_owner_reports_no_refusal_of_an_accepted_payment() {
    let (mut simulation, [other, owner, _]) = (start_replicas(), REPLICAS);
    let record = create_payment(&simulation, owner, "a");
    drop_deals(&mut simulation);
    let index = simulation.submit_record(record.clone());
    assert!(wait_for_state(&mut simulation, index, Wait::Accepted).is_transient_refusal());
    deliver_all_frames(&mut simulation);
    simulation.run_for(1000);
    let pause = replace_owner(&mut simulation, owner);
    let as_of = read_next_position(&simulation, other);
    let attempt = TaggedPayment { as_of, ..tag_payment(&simulation, &record) };
    simulation.execute_request(other, Request::SubmitPayments(vec![attempt])).unwrap();
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_accepted(it) == 1));
    simulation.end_fault(pause);
    let result = submit_once(&mut simulation, owner, &[&record]);
    assert!(matches!(result, Err(Rejection::NotReady(_))), "{result:?}");
}

/// Has a payment of the first process refused, and submits it again at the second. The first then fails before
/// the ledger has ordered the new attempt, so the next owner has only the refusal.
fn lose_new_attempt(simulation: &mut Simulation, record: &PaymentRecord) {
    let [owner, coordinator, _] = REPLICAS;
    drop_deals(simulation);
    submit_once(simulation, coordinator, &[record]).unwrap();
    simulation.run_for(12_000);
    capture_frames(simulation, false, |message| match message {
        Message::Entry(entry) => {
            codec::decode::<Entry>(entry).is_ok_and(|entry| entry.body.is_submission())
        }
        _ => false,
    });
    let as_of = read_next_position(simulation, coordinator);
    let attempt = TaggedPayment { as_of, ..tag_payment(simulation, record) };
    simulation.execute_request(coordinator, Request::SubmitPayments(vec![attempt])).unwrap();
    assert_eq!(simulation.count_interruptions(coordinator), 0);
    kill_replica(simulation, owner);
    deliver_all_frames(simulation);
}

#[test]
fn wait_for_a_resubmitted_payment_outlasts_a_takeover() {
    for prefix in ["a", "b", "c", "d"] {
        let mut simulation = start_replicas();
        let record = create_payment(&simulation, REPLICAS[0], prefix);
        lose_new_attempt(&mut simulation, &record);
        simulation.run_for(10_000);
        assert_eq!(simulation.count_interruptions(REPLICAS[1]), 0, "the wait has ended early");
        assert_eq!(count_accepted(&simulation), 1);
    }
}

/// Lets the third process answer `request` with the refusal while the coordinator is paused. With
/// `has_further_takeover`, a process that has reported nothing then owns the shard.
fn assert_refusal_stays_final(
    create_request: fn(TaggedPayment) -> Request,
    has_further_takeover: bool,
) {
    let (mut simulation, [_, coordinator, successor]) = (start_replicas(), REPLICAS);
    let record = create_payment(&simulation, REPLICAS[0], "a");
    lose_new_attempt(&mut simulation, &record);
    let pause = simulation.begin_fault(Fault::Pause(coordinator));
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_shards(it, successor) == 64));
    let request = create_request(tag_payment(&simulation, &record));
    let state = match simulation.execute_request(successor, request).unwrap() {
        Response::Found(state) => state.unwrap(),
        Response::Admitted(admission) => admission.states[0],
        other => panic!("{other:?}"),
    };
    assert!(state.is_transient_refusal(), "{state:?}");
    let crash = has_further_takeover.then(|| kill_replica(&mut simulation, successor));
    crash.into_iter().for_each(|crash| simulation.end_fault(crash));
    simulation.run_for(5000);
    simulation.end_fault(pause);
    simulation.run_for(10_000);
    assert_eq!(count_accepted(&simulation), 0);
    assert!(simulation.count_interruptions(coordinator) > 0);
}

#[test]
fn resubmitted_payment_is_not_resumed_after_the_next_owner_has_reported_its_refusal() {
    assert_refusal_stays_final(|it| Request::FindPayment(it.id_tag), false);
    assert_refusal_stays_final(|it| Request::SubmitPayments(vec![it]), false);
}

#[test]
fn resubmitted_payment_is_not_resumed_after_an_owner_between_has_reported_its_refusal() {
    assert_refusal_stays_final(|it| Request::FindPayment(it.id_tag), true);
}

/// The updates for the first submission reach the coordinator after it has answered a repetition from its index.
#[test]
fn delayed_update_does_not_follow_the_verdict_of_a_repetition() {
    let (mut simulation, [owner, coordinator, _]) = (start_replicas(), REPLICAS);
    let record = create_payment(&simulation, owner, "a");
    drop_answers(&mut simulation);
    simulation.prefer_replica(Some(coordinator));
    let index = simulation.submit_record(record);
    wait_for_state(&mut simulation, index, Wait::None);
    let updates = Frames::default();
    for delivers_answers in [false, true] {
        let updates = updates.clone();
        simulation.set_frame_filter(move |sender, recipient, frame| {
            let is_update = (sender, recipient) == (owner, coordinator)
                && !ReplicaFrame::decode(frame).unwrap().is_heartbeat();
            updates.borrow_mut().extend(is_update.then(|| (sender, recipient, frame.clone())));
            let is_answer = matches!(
                codec::decode(frame),
                Ok(Message::Answers(_) | Message::EncryptedAnswers(_))
            );
            !is_update && (delivers_answers || !is_answer)
        });
        simulation.run_for(5000);
    }
    simulation.resubmit_payment(index);
    assert!(simulation.get_state(index).unwrap().get_outcome().is_some());
    deliver_all_frames(&mut simulation);
    for (sender, recipient, frame) in updates.take() {
        simulation.send_frame(sender, recipient, frame);
    }
    assert_clean(simulation);
}

/// Has the first process hand its shards over during the first attempt of a payment, which is then refused.
fn hand_over_failing_attempt(simulation: &mut Simulation, coordinator: NodeId) -> PaymentRecord {
    let owner = REPLICAS[0];
    let record = create_payment(simulation, owner, "a");
    drop_deals(simulation);
    submit_once(simulation, coordinator, &[&record]).unwrap();
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches().len() == 1));
    simulation.drain_gateway(owner);
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_shards(it, owner) == 0));
    assert!(!simulation.batches()[&1].is_closed);
    record
}

#[test]
fn attempt_that_is_refused_after_a_handover_is_followed_by_another() {
    let mut simulation = start_replicas();
    hand_over_failing_attempt(&mut simulation, REPLICAS[1]);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches()[&1].is_closed));
    deliver_all_frames(&mut simulation);
    simulation.run_for(5000);
    assert_eq!((simulation.batches().len(), count_accepted(&simulation)), (2, 1));
}

/// Looks `record` up at every process but the first every 5 ms, until a payment is accepted or 10 s have passed.
fn poll_lookups(simulation: &mut Simulation, record: &PaymentRecord) {
    let (id_tag, end_ms) = (tag_payment(simulation, record).id_tag, simulation.now_ms() + 10_000);
    while count_accepted(simulation) == 0 && simulation.now_ms() < end_ms {
        REPLICAS[1..]
            .iter()
            .for_each(|&it| _ = simulation.send_request(it, Request::FindPayment(id_tag)));
        simulation.run_for(5);
    }
}

#[test]
fn lookups_during_a_handover_do_not_end_a_payment_after_one_attempt() {
    for coordinator in [REPLICAS[1], REPLICAS[2]] {
        let mut simulation = start_replicas();
        let record = hand_over_failing_attempt(&mut simulation, coordinator);
        deliver_all_frames(&mut simulation);
        poll_lookups(&mut simulation, &record);
        assert_eq!((simulation.batches().len(), count_accepted(&simulation)), (2, 1));
    }
}

#[test]
fn lookups_during_a_takeover_do_not_end_the_wait_for_a_resubmitted_payment() {
    for prefix in ["a", "b", "c", "d"] {
        let mut simulation = start_replicas();
        let record = create_payment(&simulation, REPLICAS[0], prefix);
        lose_new_attempt(&mut simulation, &record);
        poll_lookups(&mut simulation, &record);
        assert_eq!(
            (simulation.count_interruptions(REPLICAS[1]), count_accepted(&simulation)),
            (0, 1)
        );
    }
}

#[test]
fn refusal_after_a_handover_is_final_once_a_lookup_has_shown_it() {
    // The shard goes to the other process either at once, or through the coordinator.
    for [coordinator, other] in [[REPLICAS[1], REPLICAS[2]], [REPLICAS[2], REPLICAS[1]]] {
        let mut simulation = start_replicas();
        let record = hand_over_failing_attempt(&mut simulation, coordinator);
        let pause = simulation.begin_fault(Fault::Pause(coordinator));
        simulation.run_for(6000);
        deliver_all_frames(&mut simulation);
        let result = look_up_record(&mut simulation, other, &record);
        assert!(
            matches!(result, Ok(Response::Found(Some(it))) if it.is_transient_refusal()),
            "{result:?}"
        );
        simulation.end_fault(pause);
        simulation.run_for(10_000);
        assert_eq!(count_accepted(&simulation), 0);
    }
}

/// The owner has made its last attempt, and has shown the refusal to another client.
#[test]
fn refusal_before_a_handover_is_final() {
    let (mut simulation, [owner, coordinator, _]) = (start_replicas(), REPLICAS);
    let record = create_payment(&simulation, owner, "a");
    drop_deals(&mut simulation);
    submit_once(&mut simulation, coordinator, &[&record]).unwrap();
    simulation.set_frame_filter(move |sender, recipient, frame| match (sender, recipient) {
        pair if pair == (owner, coordinator) => ReplicaFrame::decode(frame).unwrap().is_heartbeat(),
        _ => !matches!(codec::decode(frame), Ok(Message::Deal(_))),
    });
    simulation.run_for(12_000);
    let result = look_up_record(&mut simulation, owner, &record);
    assert!(
        matches!(result, Ok(Response::Found(Some(it))) if it.is_transient_refusal()),
        "{result:?}"
    );
    deliver_all_frames(&mut simulation);
    simulation.drain_gateway(owner);
    simulation.run_for(10_000);
    assert_eq!(count_accepted(&simulation), 0);
}

#[test]
fn owner_that_lacks_the_addition_of_a_member_refuses_no_payment_to_it() {
    let config = Config { replica_count: 3, spare_member_count: 1, ..Config::new(0, 7) };
    let member_count = config.member_count;
    let mut simulation = start_replicas_with(config);
    let mut record = create_payment(&simulation, REPLICAS[1], "new");
    record.counterparty = simulation.fixture().members.names()[member_count].clone();
    let ledger_nodes = list_ledger_nodes(&simulation);
    let fault = simulation.begin_fault(Fault::OneWayPartition(ledger_nodes, vec![REPLICAS[1]]));
    let get_version =
        |it: &Simulation| it.get_replica(GATEWAY).unwrap().get_loaded_policy().unwrap().id.version;
    let version = get_version(&simulation);
    simulation.add_member(curlew_rules::MemberId(member_count as u8));
    assert!(simulation.run_until(TIMEOUT_MS, |it| get_version(it) > version));
    simulation.prefer_replica(Some(GATEWAY));
    let payment = simulation.submit_record(record);
    let state = wait_for_state(&mut simulation, payment, Wait::Verdict);
    assert!(state.get_outcome().is_some(), "the state is {state:?}");
    simulation.end_fault(fault);
    assert_clean(simulation);
}
