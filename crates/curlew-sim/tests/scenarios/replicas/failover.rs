//! Takeovers and handovers of shards.

use curlew_api::Wait;
use curlew_messages::codec;
use curlew_messages::message::Message;
use curlew_messages::shards::ShardClaim;

use super::*;

fn has_verdict(simulation: &Simulation, payment: usize) -> bool {
    simulation.get_state(payment).is_some_and(|state| state.get_outcome().is_some())
}

/// Submits payments every 50 ms for `duration_ms`, and returns each with its time.
fn apply_load(simulation: &mut Simulation, duration_ms: u64) -> Vec<(usize, u64)> {
    let mut payments = Vec::new();
    for _ in 0..duration_ms / 50 {
        let now_ms = simulation.now_ms();
        payments
            .extend(simulation.submit_payments(MEMBER, 3, 0).into_iter().map(|it| (it, now_ms)));
        simulation.run_for(50);
    }
    payments
}

#[track_caller]
fn assert_verdicts_within(simulation: &mut Simulation, payments: &[(usize, u64)], timeout_ms: u64) {
    for &(payment, start_ms) in payments {
        let remaining_ms = (start_ms + timeout_ms).checked_sub(simulation.now_ms()).unwrap();
        let is_timely = simulation.run_until(remaining_ms, |it| has_verdict(it, payment));
        assert!(is_timely, "payment {payment} is {:?}", simulation.get_state(payment));
    }
}

#[test]
fn failure_of_a_process_delays_no_payment_by_3_seconds() {
    let ledger_nodes = list_ledger_nodes(&start_replicas());
    for fault in [
        Fault::Crash(vec![GATEWAY], DiskState::Current),
        Fault::Crash(vec![GATEWAY], DiskState::Empty),
        Fault::Pause(GATEWAY),
        Fault::Isolation(vec![GATEWAY]),
        Fault::OneWayPartition(ledger_nodes.clone(), vec![GATEWAY]),
        Fault::OneWayPartition(vec![GATEWAY], REPLICAS[1..].into()),
        Fault::OneWayPartition(REPLICAS[1..].into(), vec![GATEWAY]),
    ] {
        println!("{fault:?}");
        let mut simulation = start_replicas();
        let mut payments = apply_load(&mut simulation, 300);
        let fault = simulation.begin_fault(fault);
        payments.extend(apply_load(&mut simulation, 1500));
        assert_verdicts_within(&mut simulation, &payments, 3000);
        simulation.end_fault(fault);
        wait_for_balance(&mut simulation, &REPLICAS);
        assert_eq!(count_accepted(&simulation), payments.len());
        assert_clean(simulation);
    }
}

#[test]
fn payment_is_not_ordered_again_while_a_batch_of_any_earlier_owner_is_undecided() {
    let mut simulation = start_replicas();
    let record = create_payment(&simulation, REPLICAS[0], "a");
    // Without a quorum of seals, the batch stays open.
    let witnesses = list_ledger_nodes(&simulation)[..3].to_vec();
    simulation.begin_fault(Fault::Crash(witnesses, DiskState::Current));
    let deals = capture_frames(&mut simulation, false, |it| matches!(it, Message::Deal(_)));
    let third_isolation = simulation.begin_fault(Fault::Isolation(vec![REPLICAS[2]]));
    submit_once(&mut simulation, REPLICAS[0], &[&record]).unwrap();
    assert!(simulation.run_until(TIMEOUT_MS, |_| deals.borrow().len() >= 7));
    deliver_all_frames(&mut simulation);
    // The second process takes over and fails idle, and then the third takes over.
    kill_replica(&mut simulation, REPLICAS[0]);
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_shards(it, REPLICAS[1]) == 64));
    kill_replica(&mut simulation, REPLICAS[1]);
    simulation.end_fault(third_isolation);
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_shards(it, REPLICAS[2]) == 64));

    let payment = simulation.submit_record(record);
    // A payment that is in no open batch does not wait.
    assert!(complete_payment(&mut simulation, MEMBER).get_outcome().is_some());
    simulation.run_for(2000);
    assert!(!simulation.batches()[&1].is_closed);
    for (_, holder, frame) in deals.take() {
        simulation.send_frame(REPLICAS[2], holder, frame);
    }
    assert_eq!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_position(), Some(1));
    assert_clean(simulation);
}

#[test]
fn new_owner_admits_no_payment_until_it_has_the_records_before_its_claim() {
    let mut simulation = start_replicas();
    capture_frames(&mut simulation, false, |message| matches!(message, Message::Entries { .. }));
    let payment = simulation.submit_record(create_payment(&simulation, REPLICAS[0], "a"));
    let expected = wait_for_state(&mut simulation, payment, Wait::Verdict);
    kill_replica(&mut simulation, REPLICAS[0]);
    simulation.resubmit_payment(payment);
    simulation.run_for(3000);
    assert_eq!(count_shards(&simulation, REPLICAS[1]) + count_shards(&simulation, REPLICAS[2]), 64);
    deliver_all_frames(&mut simulation);
    simulation.run_for(3000);
    assert_eq!((simulation.batches().len(), simulation.get_state(payment)), (1, Some(expected)));
    assert_clean(simulation);
}

#[test]
fn processes_that_reach_only_the_ledger_fence_each_other_at_doubling_intervals() {
    let mut simulation = start_replicas_with(Config { replica_count: 2, ..Config::new(0, 7) });
    let list_claims = |it: &Simulation, start_index: usize| {
        Vec::from_iter(list_events(it).filter_map(|event| event.get_claim()).skip(start_index))
    };
    let is_fencing = |claim: &ShardClaim| !claim.failed_replicas.is_empty();
    let mut owner = None;
    for [sender, recipient] in [[0, 1], [1, 0]] {
        simulation
            .begin_fault(Fault::OneWayPartition(vec![REPLICAS[sender]], vec![REPLICAS[recipient]]));
    }
    let intervals_ms = [(); 8].map(|()| {
        let (start_ms, claim_count) = (simulation.now_ms(), list_claims(&simulation, 0).len());
        let payment = submit_payment(&mut simulation, MEMBER);
        while !list_claims(&simulation, claim_count).iter().any(is_fencing) {
            simulation.run_for(100);
        }
        let interval_ms = simulation.now_ms() - start_ms;
        assert!(has_verdict(&simulation, payment) || interval_ms < 3000);
        // Only one claim moves shards. The others are the fenced process's probes and the owner's answers.
        let [mut fencing_count, mut probe_count, mut answer_count] = [0; 3];
        for claim in list_claims(&simulation, claim_count) {
            if is_fencing(&claim) {
                assert_ne!(owner.replace(claim.get_replica()), Some(claim.get_replica()));
                fencing_count += 1;
            } else if owner == Some(claim.get_replica()) {
                answer_count += 1;
            } else {
                assert!(claim.shards.is_empty(), "{claim:?}");
                probe_count += 1;
            }
        }
        assert_eq!(fencing_count, 1);
        // A probe is due at the fencing, and 700 ms after each answer. The first may be in the previous interval.
        assert!(probe_count <= 1 + interval_ms / 700, "{probe_count} probes in {interval_ms} ms");
        assert!(answer_count <= 1 + probe_count, "{answer_count} answers to {probe_count} probes");
        interval_ms
    });
    for (actual_ms, expected_s) in intervals_ms[1..].iter().zip([4, 4, 8, 8, 16, 16, 32]) {
        // The processes' clocks drift.
        assert!(actual_ms.abs_diff(1000 * expected_s) < 150 * expected_s, "{intervals_ms:?}");
    }
    assert_clean(simulation);
}

#[test]
fn draining_process_finishes_its_ordered_batch_and_hands_over_its_queue() {
    let mut simulation = start_replicas();
    let [ordered, queued] = ["a", "b"].map(|prefix| create_payment(&simulation, GATEWAY, prefix));
    simulation.set_frame_delay(|sender, recipient, _| {
        1000 * u64::from(sender == GATEWAY && matches!(recipient, NodeId::Auditor(_)))
    });
    submit_once(&mut simulation, GATEWAY, &[&ordered]).unwrap();
    assert!(simulation.run_until(TIMEOUT_MS, |it| !it.batches().is_empty()));
    simulation
        .set_frame_filter(|sender, _, frame| sender != GATEWAY || decode_entry(frame).is_none());
    submit_once(&mut simulation, GATEWAY, &[&queued]).unwrap();
    simulation.drain_gateway(GATEWAY);
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_shards(it, GATEWAY) == 0));
    assert_eq!(count_accepted(&simulation), 0);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.get_replica(GATEWAY).unwrap().is_drained()));
    kill_replica(&mut simulation, GATEWAY);
    simulation.run_for(1000);
    assert_eq!((simulation.batches().len(), count_accepted(&simulation)), (2, 2));
}

#[test]
fn replica_without_a_quorum_of_ledger_nodes_is_ready_only_if_no_other_has_one() {
    let mut simulation = start_replicas();
    for (replica, expected) in REPLICAS.into_iter().zip([false, false, true]) {
        for node in &list_ledger_nodes(&simulation)[..3] {
            simulation.notify_disconnection(replica, *node);
        }
        simulation.run_for(3000);
        assert_eq!(simulation.is_replica_ready(GATEWAY), expected);
    }
}

#[test]
fn slow_ledger_node_delays_no_takeover_at_a_short_block_interval() {
    for delay_ms in [0, 550] {
        let config = Config { block_interval_ms: 10, max_link_delay_ms: 1, ..Config::new(0, 7) };
        let mut simulation = start_replicas_with(Config { replica_count: 3, ..config });
        // The second process gets its records just before it would ask another ledger node.
        let mut slow_node = None;
        simulation.set_frame_delay(move |sender, recipient, frame| {
            let is_delayed = recipient == REPLICAS[1]
                && matches!(codec::decode(frame), Ok(Message::Entries { .. }))
                && sender == *slow_node.get_or_insert(sender);
            delay_ms * u64::from(is_delayed)
        });
        for _ in 0..250 {
            simulation.submit_payments(MEMBER, 2, 0);
            simulation.run_for(10);
        }
        let records = Vec::from_iter(
            (0..8).map(|index| create_payment(&simulation, GATEWAY, &format!("a{index}-"))),
        );
        kill_replica(&mut simulation, GATEWAY);
        let payments = Vec::from_iter(records.into_iter().map(|it| simulation.submit_record(it)));
        let is_timely =
            simulation.run_until(3000, |it| payments.iter().all(|&index| has_verdict(it, index)));
        assert!(is_timely, "the takeover exceeds 3 s with delay_ms = {delay_ms}");
    }
}

#[test]
fn last_process_ends_its_waits_in_an_isolation_and_not_in_a_ledger_stall() {
    let mut simulation = start_replicas();
    simulation.begin_fault(Fault::LedgerStall);
    let record = create_payment(&simulation, GATEWAY, "a");
    submit_once(&mut simulation, GATEWAY, &[&record]).unwrap();
    simulation.begin_fault(Fault::Crash(REPLICAS[1..].into(), DiskState::Current));
    simulation.run_for(5000);
    assert_eq!(simulation.count_interruptions(GATEWAY), 0);
    simulation.begin_fault(Fault::Isolation(vec![GATEWAY]));
    simulation.run_for(1000);
    assert_eq!(simulation.count_interruptions(GATEWAY), 1);
}

#[test]
fn processes_that_are_isolated_together_end_their_waits_within_3_seconds() {
    // The other 5 ledger nodes are a quorum.
    for ledger_node_count in [0, 2] {
        let mut simulation = start_replicas();
        let nodes = [&REPLICAS[1..], &list_ledger_nodes(&simulation)[..ledger_node_count]].concat();
        simulation.begin_fault(Fault::Isolation(nodes));
        for &replica in &REPLICAS[1..] {
            let record = create_payment(&simulation, replica, "a");
            submit_once(&mut simulation, replica, &[&record]).unwrap();
        }
        let have_ended = |it: &Simulation| {
            (REPLICAS[1..].iter()).all(|&replica| {
                it.count_interruptions(replica) == 1 && !it.is_replica_ready(replica)
            })
        };
        assert!(simulation.run_until(3000, have_ended), "with {ledger_node_count} ledger nodes");
    }
}

#[test]
fn no_wait_ends_while_the_unreachable_ledger_nodes_are_no_quorum() {
    for running_count in [1, 2] {
        let mut simulation = start_replicas();
        simulation.begin_fault(Fault::LedgerStall);
        let record = create_payment(&simulation, GATEWAY, "a");
        submit_once(&mut simulation, GATEWAY, &[&record]).unwrap();
        let nodes = [&REPLICAS[running_count..], &list_ledger_nodes(&simulation)[..4]].concat();
        simulation.begin_fault(Fault::Crash(nodes, DiskState::Current));
        simulation.run_for(10_000);
        assert_eq!(simulation.count_interruptions(GATEWAY), 0);
        simulation.begin_fault(Fault::Isolation(REPLICAS[..running_count].into()));
        simulation.run_for(2000);
        assert_eq!(simulation.count_interruptions(GATEWAY), 1);
    }
}

#[test]
fn empty_page_of_an_isolated_process_counts_as_no_late_verdict_of_the_others() {
    let mut simulation = start_replicas();
    let isolation = simulation.begin_fault(Fault::Isolation(REPLICAS[1..].into()));
    let payment = submit_payment(&mut simulation, OTHER_MEMBER);
    let position = wait_for_state(&mut simulation, payment, Wait::Verdict).get_position().unwrap();
    simulation.run_for(61_000);
    let pages =
        Vec::from_iter((0..20).filter_map(|_| simulation.request_listing(MEMBER, position)));
    assert!(pages.iter().any(|page| page.next == position));
    simulation.end_fault(isolation);
    assert_clean(simulation);
}
