//! In a ledger stall, a verdict does not depend on the gateway process that dealt its transaction.

use curlew_api::{PaymentState, Wait};
use curlew_gateway::{Rejection, Request, Response};
use curlew_messages::message::Message;
use curlew_messages::verdict_votes::HeldBatch;
use curlew_messages::{AuditorId, NodeId, codec};
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::support::*;
use crate::witnesses::order_and_stall;

fn list_auditors(simulation: &Simulation) -> Vec<NodeId> {
    simulation.network().auditors().map(NodeId::Auditor).collect()
}

fn restart_nodes(simulation: &mut Simulation, nodes: Vec<NodeId>, disk_state: DiskState) {
    let crash = simulation.begin_fault(Fault::Crash(nodes, disk_state));
    simulation.end_fault(crash);
}

/// Returns the simulation and the member's 3 processes, which have divided the shards.
fn start_with_replicas() -> (Simulation, Vec<NodeId>) {
    let config = Config { replica_count: 3, ..Config::new(0, 7) };
    let (replicas, mut simulation) = (config.list_replicas(MEMBER), start_simulation(config));
    simulation.run_for(5000);
    (simulation, replicas)
}

/// Checks that `gateway` has the verdict of `payment`, at position 1, in a lookup, a repetition and a listing.
#[track_caller]
fn assert_served(simulation: &mut Simulation, gateway: NodeId, payment: usize) {
    let payment = simulation.get_payment(payment).clone();
    let found = simulation.execute_request(gateway, Request::FindPayment(payment.id_tag));
    let Ok(Response::Found(Some(state @ PaymentState::Accepted { outcome: Some(_), .. }))) = found
    else {
        panic!("{gateway:?} has no verdict: {found:?}")
    };
    let repeated = simulation.execute_request(gateway, Request::SubmitPayments(vec![payment]));
    assert!(
        matches!(&repeated, Ok(Response::Admitted(it)) if it.states == [state]),
        "{repeated:?}"
    );
    simulation.prefer_replica(Some(gateway));
    let page = simulation.request_listing(MEMBER, 1).unwrap();
    assert_eq!(page.transactions[0].verdicts, state.get_verdicts());
}

#[track_caller]
fn assert_provisional_certificate(simulation: &mut Simulation) {
    let certificate = simulation.request_certificate(MEMBER, 1).unwrap();
    assert!(certificate.verify(simulation.network().genesis()).unwrap().provisional);
}

#[test]
fn verdict_arrives_in_a_stall_after_a_restart_of_the_dealing_gateway() {
    for disk_state in [DiskState::Current, DiskState::Old, DiskState::Empty] {
        for is_restart_first in [false, true] {
            let mut simulation = start_simulation(Config::new(0, 7));
            let (payment, _) = accept_without_verdict(&mut simulation);
            restart_nodes(&mut simulation, vec![GATEWAY], disk_state);
            simulation.run_for(if is_restart_first { 5000 } else { 0 });
            simulation.begin_fault(Fault::LedgerStall);
            (0..3).for_each(|id| _ = crash_auditor(&mut simulation, AuditorId(id)));
            deliver_all_frames(&mut simulation);
            assert!(
                wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some()
            );
            assert_provisional_certificate(&mut simulation);
            restart_nodes(&mut simulation, vec![GATEWAY], disk_state);
            simulation.run_for(15_000);
            assert_served(&mut simulation, GATEWAY, payment);
            assert_provisional_certificate(&mut simulation);
            assert_clean(simulation);
        }
    }
}

/// Checks that a lookup and a repetition of `payment` get 503, and its verdict once the ledger nodes return.
#[track_caller]
fn assert_unavailable_until_recovery(mut simulation: Simulation, payment: usize) {
    let tagged = simulation.get_payment(payment).clone();
    for request in [Request::FindPayment(tagged.id_tag), Request::SubmitPayments(vec![tagged])] {
        let result = simulation.execute_request(GATEWAY, request);
        assert!(matches!(result, Err(Rejection::NotReady(_))), "{result:?}");
    }
    simulation.end_all_faults();
    simulation.run_for(20_000);
    assert_served(&mut simulation, GATEWAY, payment);
    assert_clean(simulation);
}

/// Restarts the auditors, and the gateway with `disk_state`, while every ledger node is down.
fn restart_without_ledger_nodes(disk_state: DiskState) -> (Simulation, usize) {
    let mut simulation = start_simulation(Config::new(0, 7));
    let (payment, _) = accept_without_verdict(&mut simulation);
    simulation.begin_fault(Fault::Crash(list_ledger_nodes(&simulation), DiskState::Current));
    simulation.run_for(700);
    let auditors = list_auditors(&simulation);
    restart_nodes(&mut simulation, auditors, DiskState::Current);
    restart_nodes(&mut simulation, vec![GATEWAY], disk_state);
    deliver_all_frames(&mut simulation);
    simulation.run_for(20_000);
    (simulation, payment)
}

#[test]
fn verdict_arrives_after_a_power_loss_from_which_no_ledger_node_returns() {
    let (mut simulation, payment) = restart_without_ledger_nodes(DiskState::Current);
    assert_served(&mut simulation, GATEWAY, payment);
    assert_clean(simulation);
}

#[test]
fn gateway_without_its_index_is_unavailable_until_the_ledger_nodes_return() {
    let (simulation, payment) = restart_without_ledger_nodes(DiskState::Empty);
    assert_unavailable_until_recovery(simulation, payment);
}

#[test]
fn verdict_arrives_after_a_power_loss_at_the_instant_of_the_reported_acceptance() {
    for (replica_count, is_accepted_by_ledger) in [(1, true), (1, false), (3, true), (3, false)] {
        println!(
            "replica_count = {replica_count}, is_accepted_by_ledger = {is_accepted_by_ledger}"
        );
        let config = Config { replica_count, ..Config::new(0, 7) };
        let (replicas, mut simulation) = (config.list_replicas(MEMBER), start_simulation(config));
        simulation.run_for(5000);
        let payment = if is_accepted_by_ledger {
            drop_answers(&mut simulation);
            submit_payment(&mut simulation, MEMBER)
        } else {
            drop_vote_receipts(&mut simulation);
            order_and_stall(&mut simulation, 1).0
        };
        wait_for_state(&mut simulation, payment, Wait::Accepted);
        simulation.begin_fault(Fault::Crash(list_ledger_nodes(&simulation), DiskState::Current));
        let nodes = [list_auditors(&simulation), replicas].concat();
        restart_nodes(&mut simulation, nodes, DiskState::Current);
        deliver_all_frames(&mut simulation);
        simulation.run_for(20_000);
        let dealer = simulation.batches()[&1].batch.get_gateway();
        assert_served(&mut simulation, dealer, payment);
        assert_clean(simulation);
    }
}

#[test]
fn unflushed_verdict_is_unavailable_until_the_ledger_nodes_return() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let payment = submit_payment(&mut simulation, MEMBER);
    wait_for_state(&mut simulation, payment, Wait::Verdict);
    simulation.run_for(500);
    simulation.begin_fault(Fault::Crash(list_ledger_nodes(&simulation), DiskState::Current));
    // Each crash loses a random suffix of the unflushed writes.
    (0..10).for_each(|_| restart_nodes(&mut simulation, vec![GATEWAY], DiskState::Current));
    simulation.run_for(20_000);
    assert_unavailable_until_recovery(simulation, payment);
}

#[test]
#[should_panic(expected = "has no verdict")]
fn known_issue_served_verdict_survives_a_power_loss_from_which_no_ledger_node_returns() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let payment = submit_payment(&mut simulation, MEMBER);
    wait_for_state(&mut simulation, payment, Wait::Verdict);
    simulation.begin_fault(Fault::Crash(list_ledger_nodes(&simulation), DiskState::Current));
    (0..10).for_each(|_| restart_nodes(&mut simulation, vec![GATEWAY], DiskState::Current));
    simulation.run_for(20_000);
    assert_served(&mut simulation, GATEWAY, payment);
}

#[test]
fn stalled_flush_delays_only_an_acceptance_without_a_verdict() {
    let mut simulation = start_simulation(Config::new(0, 7));
    simulation.set_flush_stall(GATEWAY, true);
    assert!(complete_payment(&mut simulation, MEMBER).get_outcome().is_some());
    drop_answers(&mut simulation);
    let payment = submit_payment(&mut simulation, MEMBER);
    let id_tag = simulation.get_payment(payment).id_tag;
    simulation.run_for(5000);
    simulation.resubmit_payment(payment);
    simulation.run_for(1000);
    assert_eq!(simulation.get_state(payment), Some(PaymentState::Pending));
    assert_eq!(simulation.look_up_payment(MEMBER, id_tag), Some(Some(PaymentState::Pending)));
    assert!(!simulation.get_gateway(MEMBER).unwrap().is_drained());
    simulation.set_flush_stall(GATEWAY, false);
    simulation.run_for(200);
    let state = simulation.get_state(payment).unwrap();
    assert_eq!((state.get_position(), state.get_outcome()), (Some(2), None));
    assert_eq!(simulation.look_up_payment(MEMBER, id_tag), Some(Some(state)));
    assert!(simulation.get_gateway(MEMBER).unwrap().is_drained());
    assert_clean(simulation);
}

#[test]
fn every_replica_serves_the_verdict_in_a_stall_with_or_without_the_dealing_one() {
    for is_dealer_down in [false, true] {
        let (mut simulation, mut replicas) = start_with_replicas();
        // Only the votes show this acceptance.
        let (payment, _) = order_and_stall(&mut simulation, 1);
        let dealer = simulation.batches()[&1].batch.get_gateway();
        assert!(simulation.run_until(TIMEOUT_MS, |it| count_known_acceptances(it, dealer) == 1));
        if is_dealer_down {
            simulation.begin_fault(Fault::Crash(vec![dealer], DiskState::Empty));
            replicas.retain(|&replica| replica != dealer);
        }
        simulation.run_for(20_000);
        for replica in replicas {
            assert_served(&mut simulation, replica, payment);
            assert_provisional_certificate(&mut simulation);
        }
        assert_clean(simulation);
    }
}

#[test]
fn dealing_replica_without_holders_denies_no_verdict_that_another_has_served() {
    for is_accepted_by_ledger in [false, true] {
        let (mut simulation, replicas) = start_with_replicas();
        let payment = if is_accepted_by_ledger {
            accept_without_verdict(&mut simulation).0
        } else {
            capture_frames(&mut simulation, false, |it| matches!(it, Message::Votes(_)));
            order_and_stall(&mut simulation, 1).0
        };
        simulation.begin_fault(Fault::LedgerStall);
        simulation.run_for(500);
        let dealer = simulation.batches()[&1].batch.get_gateway();
        simulation.begin_fault(Fault::OneWayPartition(list_auditors(&simulation), vec![dealer]));
        deliver_all_frames(&mut simulation);
        // The history checker compares these answers.
        for _ in 0..100 {
            for &replica in &replicas {
                simulation.prefer_replica(Some(replica));
                simulation.request_state(payment);
                simulation.request_listing(MEMBER, 1);
            }
            simulation.run_for(200);
        }
        for replica in replicas.into_iter().filter(|&replica| replica != dealer) {
            assert_served(&mut simulation, replica, payment);
        }
        let repetition = Request::SubmitPayments(vec![simulation.get_payment(payment).clone()]);
        assert!(simulation.execute_request(dealer, repetition).is_err());
        assert_clean(simulation);
    }
}

#[test]
fn replicas_that_all_run_call_a_verdict_pending_without_its_holders() {
    let (mut simulation, replicas) = start_with_replicas();
    let (payment, _) = accept_without_verdict(&mut simulation);
    (0..4).for_each(|id| _ = crash_auditor(&mut simulation, AuditorId(id)));
    simulation.run_for(10_000);
    let (id_tag, expected) =
        (simulation.get_payment(payment).id_tag, simulation.get_state(payment));
    for &replica in &replicas {
        let found = simulation.execute_request(replica, Request::FindPayment(id_tag));
        assert_eq!(found, Ok(Response::Found(expected)));
        simulation.prefer_replica(Some(replica));
        let page = simulation.request_listing(MEMBER, 1).unwrap();
        assert_eq!(Some(page.transactions[0].verdicts), expected.map(PaymentState::get_verdicts));
    }
    // The earlier process may have reached the holders.
    restart_nodes(&mut simulation, vec![replicas[1]], DiskState::Empty);
    simulation.run_for(5000);
    assert_eq!(simulation.look_up_payment(MEMBER, id_tag), None);
    assert_clean(simulation);
}

#[test]
fn holder_cannot_substitute_the_votes_of_another_batch() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let frames = capture_frames(&mut simulation, true, |it| matches!(it, Message::Votes(_)));
    complete_payment(&mut simulation, MEMBER);
    let votes = Vec::from_iter(frames.take().into_iter().flat_map(|(.., frame)| {
        let Ok(Message::Votes(votes)) = codec::decode(&frame) else { unreachable!() };
        votes
    }));
    let (payment, batch) = accept_without_verdict(&mut simulation);
    restart_nodes(&mut simulation, vec![GATEWAY], DiskState::Current);
    let (expected, own_vote) = (simulation.get_state(payment), None);
    let batches = vec![HeldBatch { batch, indices: (0..1).collect(), votes, own_vote }];
    let frame = Message::HeldBatches { request_ms: 0, height: 0, batches }.to_frame();
    for _ in 0..200 {
        simulation.send_frame(NodeId::Auditor(AuditorId(0)), GATEWAY, frame.clone());
        simulation.run_for(50);
    }
    let id_tag = simulation.get_payment(payment).id_tag;
    assert_eq!(simulation.look_up_payment(MEMBER, id_tag), Some(expected));
    assert_clean(simulation);
}
