//! A verdict that is served on the witnesses' vote receipts is as final as one on the ledger.

use std::ops::Range;

use curlew_api::{PaymentState, Wait};
use curlew_crypto::Digest;
use curlew_gateway::{Rejection, Request, Response};
use curlew_messages::maintenance::{AuditorChange, Departure, Motion};
use curlew_messages::message::Message;
use curlew_messages::report::Vote;
use curlew_messages::roster::{RosterChange, RosterChanges};
use curlew_messages::{AuditorId, FirmId, NodeId, Outcomes, codec};
use curlew_rules::Outcome;
use curlew_sim::{AcceptanceFaults, Config, DiskState, Fault, FaultId, FeedBehaviour, Simulation};

use crate::support::*;
use crate::witnesses::order_and_stall;

fn list_witnesses(firms: Range<u8>) -> Vec<NodeId> {
    firms.map(FirmId).map(NodeId::Ledger).collect()
}

fn restart_nodes(simulation: &mut Simulation, nodes: Vec<NodeId>, disk_state: DiskState) {
    let crash = simulation.begin_fault(Fault::Crash(nodes, disk_state));
    simulation.end_fault(crash);
}

fn is_recorded(simulation: &Simulation) -> bool {
    simulation.batches()[&1].verdicts.get(0).is_some()
}

fn has_verdict(simulation: &Simulation, payment: usize) -> bool {
    simulation.get_state(payment).is_some_and(|state| state.get_outcome().is_some())
}

/// Returns the index and the state of the payment at position 1, and the fault that keeps its votes from the
/// ledger. No holder has stored them.
fn serve_on_receipts(simulation: &mut Simulation) -> (usize, PaymentState, FaultId) {
    let loss = simulation.begin_fault(Fault::VoteLoss);
    let payment = submit_payment(simulation, MEMBER);
    assert!(simulation.run_until(1000, |it| has_verdict(it, payment)) && !is_recorded(simulation));
    (payment, simulation.get_state(payment).unwrap(), loss)
}

/// Leaves the witnesses as the only nodes that can submit the votes.
fn crash_gateway_and_auditors(simulation: &mut Simulation) {
    let auditors = simulation.network().auditors().map(NodeId::Auditor).collect();
    simulation.begin_fault(Fault::Crash(auditors, DiskState::Current));
    simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
}

#[track_caller]
fn assert_recorded(mut simulation: Simulation, loss: FaultId, served: PaymentState) {
    simulation.end_fault(loss);
    assert!(simulation.run_until(5000, is_recorded));
    assert_eq!(simulation.batches()[&1].verdicts.get(0), served.get_outcome());
    assert_clean(simulation);
}

fn request_epoch(simulation: &mut Simulation) {
    let [ledger_address, consensus_address] = ["host:1", "host:2"].map(String::from);
    let change =
        RosterChange::MoveLedgerNode { firm: FirmId(0), ledger_address, consensus_address };
    simulation.approve_motion(&Motion::ChangeRoster(RosterChanges(vec![change])));
    assert!(simulation.run_until(5000, |it| it.network().is_epoch_pending()));
}

fn has_new_epoch(simulation: &Simulation) -> bool {
    simulation.network().ledger_epoch() > 0
}

/// Has `auditor` report `vote` to every ledger node.
fn report_vote(simulation: &mut Simulation, auditor: AuditorId, vote: Vote) {
    let (entry, _) = sign_vote(simulation, simulation.network(), auditor, vote);
    for node in list_ledger_nodes(simulation) {
        simulation.send_frame(NodeId::Auditor(auditor), node, Message::Entry(&entry).to_frame());
    }
}

#[test]
fn verdict_is_served_with_nine_receipts_and_not_with_eight() {
    for (silent_count, expected) in [(3, true), (4, false)] {
        let mut simulation = start_simulation(Config::new(0, 12));
        let silent = list_witnesses(0..silent_count);
        simulation.set_frame_filter(move |sender, _, frame| {
            !(silent.contains(&sender)
                && matches!(codec::decode(frame), Ok(Message::VotesStored(..))))
        });
        let (payment, _) = order_and_stall(&mut simulation, 1);
        assert_eq!(simulation.run_until(1500, |it| has_verdict(it, payment)), expected);
        assert_clean(simulation);
    }
}

#[test]
fn verdict_is_served_on_receipts_without_a_flush() {
    let mut simulation = start_simulation(Config::new(0, 7));
    simulation.set_flush_stall(GATEWAY, true);
    let (payment, _) = order_and_stall(&mut simulation, 1);
    assert!(simulation.run_until(700, |it| has_verdict(it, payment)));
    assert_clean(simulation);
}

/// Returns what `gateway` answers to a lookup and to a repetition of `payment`; `None` is 503.
fn request_states(
    simulation: &mut Simulation,
    gateway: NodeId,
    payment: usize,
) -> [Option<PaymentState>; 2] {
    let tagged = simulation.get_payment(payment).clone();
    [Request::FindPayment(tagged.id_tag), Request::SubmitPayments(vec![tagged])].map(|request| {
        match simulation.execute_request(gateway, request) {
            Ok(Response::Found(Some(state))) => Some(state),
            Ok(Response::Admitted(admission)) => Some(admission.states[0]),
            Err(Rejection::NotReady(_)) => None,
            other => panic!("{other:?}"),
        }
    })
}

#[test]
fn receipted_verdict_returns_with_the_ledger_nodes_after_a_power_loss_in_a_stall() {
    let disk_states = [DiskState::Current, DiskState::Current, DiskState::Old, DiskState::Empty];
    for ((seed, disk_state), replica_count) in
        (0..).zip(disk_states).flat_map(|case| [(case, 1), (case, 3)])
    {
        println!("seed = {seed}, replica_count = {replica_count}");
        let config = Config { replica_count, ..Config::new(seed, 7) };
        let (replicas, mut simulation) = (config.list_replicas(MEMBER), start_simulation(config));
        simulation.run_for(5000);
        let (payment, _) = order_and_stall(&mut simulation, 1);
        assert!(simulation.run_until(1000, |it| has_verdict(it, payment)));
        let expected = simulation.get_state(payment);
        let outage = simulation.begin_fault(Fault::Crash(list_witnesses(0..7), DiskState::Current));
        let auditors = simulation.network().auditors().map(NodeId::Auditor).collect();
        restart_nodes(&mut simulation, auditors, DiskState::Current);
        restart_nodes(&mut simulation, replicas.clone(), disk_state);
        simulation.run_for(20_000);
        for &replica in &replicas {
            for actual in request_states(&mut simulation, replica, payment) {
                assert!(actual.is_none() || actual == expected && disk_state != DiskState::Empty);
            }
        }
        simulation.end_fault(outage);
        simulation.run_for(20_000);
        for replica in replicas {
            assert_eq!(request_states(&mut simulation, replica, payment), [expected; 2]);
            simulation.prefer_replica(Some(replica));
            assert!(simulation.request_certificate(MEMBER, 1).is_some());
        }
        assert!(!is_recorded(&simulation));
        simulation.end_all_faults();
        simulation.run_for(10_000);
        assert_eq!(simulation.batches().len(), 1);
        assert_clean(simulation);
    }
}

#[test]
fn gateway_that_restarts_at_once_in_a_stall_has_the_verdict_and_its_certificate() {
    for seed in 0..8 {
        let mut simulation = start_simulation(Config::new(seed, 7));
        let (payment, _) = order_and_stall(&mut simulation, 1);
        assert!(simulation.run_until(1000, |it| has_verdict(it, payment)));
        let expected = simulation.get_state(payment).unwrap().get_outcome();
        restart_nodes(&mut simulation, vec![GATEWAY], DiskState::Current);
        simulation.run_for(15_000);
        let certificate = simulation.request_certificate(MEMBER, 1).expect("no certificate");
        let claims = certificate.verify(simulation.network().genesis()).unwrap();
        assert_eq!(Some(claims.get_outcome()), expected, "seed {seed}");
        assert_clean(simulation);
    }
}

#[test]
fn no_replica_calls_a_verdict_pending_after_it_was_served_inside_or_after_the_window() {
    for answer_delay_ms in (600..3600).step_by(300) {
        let config = Config { replica_count: 3, ..Config::new(0, 7) };
        let (replicas, mut simulation) = (config.list_replicas(MEMBER), start_simulation(config));
        simulation.run_for(5000);
        simulation.begin_fault(Fault::VoteLoss);
        simulation.set_frame_delay(move |_, _, frame| match codec::decode(frame) {
            Ok(Message::Answers(_) | Message::EncryptedAnswers(_)) => answer_delay_ms,
            _ => 0,
        });
        let payment = submit_payment(&mut simulation, MEMBER);
        wait_for_state(&mut simulation, payment, Wait::Verdict);
        for replica in replicas {
            simulation.prefer_replica(Some(replica));
            let page = simulation.request_listing(MEMBER, 1).unwrap();
            let is_pending = page.transactions.iter().any(|it| it.is_pending());
            assert!(!is_pending, "{replica:?}, answer_delay_ms {answer_delay_ms}");
        }
        assert_clean(simulation);
    }
}

#[test]
fn one_witness_returns_the_votes_that_all_holders_and_eight_witnesses_deny() {
    let faulty_ledger_nodes =
        (9..12).map(|it| (FirmId(it), FeedBehaviour::InflatedHeight)).collect();
    let mut simulation = start_simulation(Config { faulty_ledger_nodes, ..Config::new(0, 12) });
    // Three honest nodes see no vote, three lie, and five lose their logs or are unreachable.
    let uninformed = list_witnesses(6..9);
    simulation.set_frame_filter(move |_, recipient, frame| {
        !(uninformed.contains(&recipient)
            && decode_entry(frame).is_some_and(|it| it.is_witnessed() && !it.is_evidence()))
    });
    let (payment, served, loss) = serve_on_receipts(&mut simulation);
    restart_nodes(&mut simulation, vec![GATEWAY], DiskState::Empty);
    restart_nodes(&mut simulation, list_witnesses(0..2), DiskState::Empty);
    let uninformed = list_witnesses(6..9);
    let informed = list_witnesses(2..6);
    // The holders' own votes would also give the verdict.
    let set_filter = |simulation: &mut Simulation, silent: Vec<NodeId>| {
        let uninformed = uninformed.clone();
        simulation.set_frame_filter(move |sender, recipient, frame| match codec::decode(frame) {
            Ok(Message::StoredVotes(_)) => !silent.contains(&sender),
            Ok(Message::Entry(_)) if matches!(sender, NodeId::Auditor(_)) => {
                !uninformed.contains(&recipient) && !list_witnesses(0..2).contains(&recipient)
            }
            Ok(Message::HeldBatches { batches, .. }) => {
                batches.iter().all(|it| it.own_vote.is_none())
            }
            _ => true,
        });
    };
    let look_up_state = |simulation: &mut Simulation| {
        let request = Request::FindPayment(simulation.get_payment(payment).id_tag);
        simulation.execute_request(GATEWAY, request).ok()
    };
    set_filter(&mut simulation, informed.clone());
    for _ in 0..50 {
        simulation.run_for(200);
        assert_eq!(request_states(&mut simulation, GATEWAY, payment), [None; 2]);
    }
    set_filter(&mut simulation, informed[1..].to_vec());
    simulation.run_for(5000);
    assert_eq!(look_up_state(&mut simulation), Some(Response::Found(Some(served))));
    assert_recorded(simulation, loss, served);
}

#[test]
fn witnesses_have_the_verdict_recorded_although_its_signers_are_retired() {
    let mut simulation = start_simulation(Config::new(0, 11));
    let (_, served, loss) = serve_on_receipts(&mut simulation);
    crash_gateway_and_auditors(&mut simulation);
    let leavers = simulation.batches()[&1].committees[0].auditors()[..4].to_vec();
    let (leaver, departure) = (NodeId::Auditor(leavers[0]), Departure::Loss { is_forced: true });
    let change = AuditorChange { joiners: Vec::new(), leavers, departure };
    simulation.approve_motion(&Motion::ChangeAuditors(change));
    assert!(simulation.run_until(5000, |it| !it.network().is_current(leaver)));
    assert_recorded(simulation, loss, served);
}

/// A block that has exhausted its result budget ignores votes like the mempools here.
#[test]
fn witnesses_submit_the_votes_until_the_ledger_has_the_verdict_also_after_a_restart() {
    for is_restarted in [false, true] {
        let mut simulation = start_simulation(Config::new(0, 7));
        let (_, served, loss) = serve_on_receipts(&mut simulation);
        crash_gateway_and_auditors(&mut simulation);
        if is_restarted {
            restart_nodes(&mut simulation, list_witnesses(0..7), DiskState::Current);
        }
        simulation.run_for(7000);
        assert_recorded(simulation, loss, served);
    }
}

#[test]
fn epoch_waits_until_the_ledger_has_the_verdicts_that_its_witnesses_confirmed() {
    let faulty_ledger_nodes =
        (9..12).map(|it| (FirmId(it), FeedBehaviour::InflatedHeight)).collect();
    let mut simulation = start_simulation(Config { faulty_ledger_nodes, ..Config::new(0, 12) });
    let (.., loss) = serve_on_receipts(&mut simulation);
    request_epoch(&mut simulation);
    assert!(!simulation.run_until(15_000, has_new_epoch));
    simulation.end_fault(loss);
    assert!(simulation.run_until(TIMEOUT_MS, has_new_epoch) && is_recorded(&simulation));
    assert_clean(simulation);
}

#[test]
fn transaction_without_votes_delays_no_epoch() {
    let mut simulation = start_simulation(Config::new(0, 7));
    accept_without_verdict(&mut simulation);
    for expected in 1..=2 {
        let [ledger_address, consensus_address] = [1, 2].map(|it| format!("host-{expected}:{it}"));
        let change =
            RosterChange::MoveLedgerNode { firm: FirmId(0), ledger_address, consensus_address };
        simulation.approve_motion(&Motion::ChangeRoster(RosterChanges(vec![change])));
        assert!(simulation.run_until(15_000, |it| it.network().ledger_epoch() == expected));
    }
    assert!(!is_recorded(&simulation));
    assert_clean(simulation);
}

#[test]
fn witness_that_has_seen_the_request_for_an_epoch_sends_no_receipt() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let (payment, _) = accept_without_verdict(&mut simulation);
    request_epoch(&mut simulation);
    // No seal is ordered, so only each witness's own state stops its receipts.
    simulation.begin_fault(Fault::LedgerStall);
    simulation.run_for(500);
    let frames = capture_frames(&mut simulation, true, |it| matches!(it, Message::VotesStored(..)));
    wait_for_state(&mut simulation, payment, Wait::Verdict);
    assert!(frames.borrow().iter().all(|(sender, ..)| matches!(sender, NodeId::Auditor(_))));
    assert_clean(simulation);
}

#[test]
fn witness_stores_at_most_eight_votes_of_a_holder_on_a_batch() {
    let (liar, payment_count) = (AuditorId(0), 64);
    let mut config = Config::new(0, 7);
    config.faulty_auditors.insert(liar, curlew_messages::byzantine::AuditorBehaviour::WrongVotes);
    let mut simulation = start_simulation(config);
    simulation.begin_fault(Fault::VoteLoss);
    drop_answers(&mut simulation);
    let payment = simulation.submit_payments(MEMBER, payment_count, 0)[0];
    wait_for_state(&mut simulation, payment, Wait::Accepted);
    assert_eq!(simulation.batches()[&1].get_accepted().len(), payment_count);
    for index in 0..payment_count {
        let mut outcomes = Outcomes::default();
        outcomes.insert(index, Outcome::PASS);
        let vote = Vote { outcomes, ..create_vote(&simulation.batches()[&1], Outcome::PASS) };
        report_vote(&mut simulation, liar, vote);
    }
    simulation.run_for(100);
    let frames = capture_frames(&mut simulation, true, |it| matches!(it, Message::StoredVotes(_)));
    wait_for_state(&mut simulation, payment, Wait::Verdict);
    let query = Message::GetStoredVotes(vec![1]).to_frame();
    simulation.send_frame(GATEWAY, NodeId::Ledger(FirmId(0)), query);
    simulation.run_for(100);
    let frame = frames.take().remove(0).2;
    let Ok(Message::StoredVotes(batches)) = codec::decode(&frame) else { unreachable!() };
    let vote_count = batches[0].1.iter().filter(|signed| signed.auditor == liar).count();
    assert!((1..=8).contains(&vote_count), "{vote_count} votes");
    assert_clean(simulation);
}

#[test]
fn votes_on_different_proof_roots_get_no_receipt() {
    for (root_byte, expected) in [(Some(7), false), (None, true)] {
        let mut simulation = start_simulation(Config::new(0, 7));
        simulation.begin_fault(Fault::VoteLoss);
        accept_without_verdict(&mut simulation);
        let frames = capture_frames(&mut simulation, false, |message| {
            matches!(message, Message::Answers(_) | Message::VotesStored(..))
        });
        let vote = create_vote(&simulation.batches()[&1], Outcome::PASS);
        let proof_root = root_byte.map_or(vote.proof_root, |byte| Digest([byte; 32]));
        report_vote(&mut simulation, AuditorId(3), Vote { proof_root, ..vote });
        (0..3).for_each(|id| report_vote(&mut simulation, AuditorId(id), vote));
        simulation.run_for(500);
        assert_eq!(frames.borrow().iter().any(|&(_, recipient, _)| recipient == GATEWAY), expected);
    }
}

#[test]
fn witness_that_executes_blocks_again_answers_for_no_batch_whose_votes_it_may_have_deleted() {
    let acceptance_faults =
        Some(AcceptanceFaults { has_double_signers: false, withholds_seals: false });
    let mut simulation = start_simulation(Config { acceptance_faults, ..Config::new(0, 7) });
    for _ in 0..2 {
        complete_payment(&mut simulation, MEMBER);
        simulation.run_for(1000);
    }
    restart_nodes(&mut simulation, list_witnesses(0..7), DiskState::Current);
    let frames = capture_frames(&mut simulation, true, |it| matches!(it, Message::StoredVotes(_)));
    for _ in 0..500 {
        for witness in list_witnesses(0..7) {
            simulation.send_frame(GATEWAY, witness, Message::GetStoredVotes(vec![1]).to_frame());
        }
        simulation.run_for(10);
    }
    let expected = Message::StoredVotes(Vec::new()).to_frame();
    assert!(!frames.borrow().is_empty() && frames.borrow().iter().all(|it| it.2 == expected));
    assert_clean(simulation);
}

#[test]
fn listing_of_another_member_ends_before_a_verdict_that_may_just_have_been_served() {
    let mut simulation = start_simulation(Config::new(0, 7));
    simulation.run_for(5000);
    let (_, served, loss) = serve_on_receipts(&mut simulation);
    simulation.run_for(1000);
    assert_eq!(count_accepted(&simulation), 1);
    assert_eq!(simulation.request_listing(OTHER_MEMBER, 1).unwrap().next, 1);
    assert_eq!(
        simulation.get_gateway(OTHER_MEMBER).unwrap().get_last_undecided_position(),
        Some(1)
    );
    simulation.run_for(2000);
    assert!(simulation.request_listing(OTHER_MEMBER, 1).unwrap().transactions[0].is_pending());
    assert_eq!(simulation.get_gateway(OTHER_MEMBER).unwrap().get_last_undecided_position(), None);
    assert_recorded(simulation, loss, served);
}
