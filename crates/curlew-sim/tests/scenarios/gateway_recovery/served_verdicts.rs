//! A verdict that a gateway has served is final, also if the ledger lacked it at that time.

use std::collections::BTreeSet;

use curlew_api::{PaymentState, Verdicts, Wait};
use curlew_gateway::{Request, Response};
use curlew_history::{Event, Promise};
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::maintenance::{AuditorChange, Departure, Motion};
use curlew_messages::message::Message;
use curlew_messages::report::SignedVote;
use curlew_messages::{AuditorId, NodeId, codec};
use curlew_rules::Outcome;
use curlew_sim::{Config, DiskState, Fault, FaultId, Invariant, Simulation};

use crate::support::*;

fn list_auditors(ids: std::ops::Range<u16>) -> Vec<NodeId> {
    ids.map(AuditorId).map(NodeId::Auditor).collect()
}

fn restart_nodes(simulation: &mut Simulation, nodes: Vec<NodeId>, disk_state: DiskState) {
    let crash = simulation.begin_fault(Fault::Crash(nodes, disk_state));
    simulation.end_fault(crash);
}

fn is_vote_entry(frame: &bytes::Bytes, includes_relayed_votes: bool) -> bool {
    match decode_entry(frame) {
        Some(EntryBody::Report(report)) => !report.votes.is_empty(),
        Some(EntryBody::RelayedVote(_)) => includes_relayed_votes,
        _ => false,
    }
}

/// Drops the holders' own reports of votes, and also all other votes for ledger nodes if `drops_relayed_votes`.
fn drop_vote_entries(simulation: &mut Simulation, drops_relayed_votes: bool) {
    simulation.set_frame_filter(move |_, recipient, frame| {
        match (recipient, codec::decode(frame)) {
            (NodeId::Ledger(_), Ok(Message::StoreVotes(..))) => !drops_relayed_votes,
            _ => !is_vote_entry(frame, drops_relayed_votes),
        }
    });
}

fn is_recorded(simulation: &Simulation) -> bool {
    !simulation.batches()[&1].verdicts.indices().is_empty()
}

/// Returns the index and the state of the payment at position 1, whose verdict the ledger lacks.
fn serve_unrecorded_verdict(simulation: &mut Simulation) -> (usize, PaymentState) {
    drop_vote_entries(simulation, true);
    let payment = submit_payment(simulation, MEMBER);
    let served = wait_for_state(simulation, payment, Wait::Verdict);
    assert!(served.get_outcome().is_some() && !is_recorded(simulation));
    (payment, served)
}

/// Returns `None` if `gateway` gives no answer.
fn look_up_state(
    simulation: &mut Simulation,
    gateway: NodeId,
    payment: usize,
) -> Option<PaymentState> {
    let request = Request::FindPayment(simulation.get_payment(payment).id_tag);
    match simulation.execute_request(gateway, request).ok()? {
        Response::Found(Some(state)) => Some(state),
        other => panic!("{other:?}"),
    }
}

fn disconnect_auditors_from_ledger(simulation: &mut Simulation) -> [FaultId; 2] {
    let (auditors, nodes) = (list_auditors(0..7), list_ledger_nodes(simulation));
    [(auditors.clone(), nodes.clone()), (nodes, auditors)].map(|(senders, recipients)| {
        simulation.begin_fault(Fault::OneWayPartition(senders, recipients))
    })
}

#[track_caller]
fn assert_final(mut simulation: Simulation, payment: usize, served: PaymentState) {
    assert_eq!(look_up_state(&mut simulation, GATEWAY, payment), Some(served));
    for member in [MEMBER, OTHER_MEMBER] {
        let page = simulation.request_listing(member, 1).unwrap();
        assert_eq!(page.transactions[0].verdicts, served.get_verdicts());
        let certificate = simulation.request_certificate(member, 1).unwrap();
        assert!(!certificate.verify(simulation.network().genesis()).unwrap().provisional);
    }
    assert_clean(simulation);
}

#[test]
fn verdict_whose_votes_reach_only_the_gateway_is_served_after_every_restart() {
    let mut simulation = start_simulation(Config::new(0, 7));
    drop_vote_entries(&mut simulation, false);
    let payment = submit_payment(&mut simulation, MEMBER);
    let served = wait_for_state(&mut simulation, payment, Wait::Verdict);
    simulation.begin_fault(Fault::Crash(list_auditors(0..7), DiskState::Current));
    for disk_state in [DiskState::Current, DiskState::Old, DiskState::Empty] {
        restart_nodes(&mut simulation, vec![GATEWAY], disk_state);
        simulation.run_for(2000);
        assert_eq!(look_up_state(&mut simulation, GATEWAY, payment), Some(served));
    }
    assert_final(simulation, payment, served);
}

#[test]
fn one_surviving_holder_has_the_ledger_record_a_served_verdict() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let (payment, served) = serve_unrecorded_verdict(&mut simulation);
    simulation.run_for(100);
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    simulation.begin_fault(Fault::Crash(list_auditors(1..7), DiskState::Current));
    restart_nodes(&mut simulation, list_auditors(0..1), DiskState::Current);
    simulation.run_for(500);
    deliver_all_frames(&mut simulation);
    assert!(simulation.run_until(5000, is_recorded));
    simulation.end_fault(crash);
    simulation.run_for(2000);
    assert_final(simulation, payment, served);
}

#[test]
fn restarted_gateway_withholds_a_served_verdict_until_a_holder_returns_its_votes() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let (payment, served) = serve_unrecorded_verdict(&mut simulation);
    let crash = simulation.begin_fault(Fault::Crash(list_auditors(0..7), DiskState::Current));
    restart_nodes(&mut simulation, vec![GATEWAY], DiskState::Empty);
    // It would get `unknown`, which the history's checker counts as a regression.
    simulation.cancel_resubmission(payment);
    disconnect_auditors_from_ledger(&mut simulation);
    simulation.run_for(40_000);
    deliver_all_frames(&mut simulation);
    assert!(simulation.is_gateway_ready(MEMBER));
    assert_eq!(look_up_state(&mut simulation, GATEWAY, payment), None);
    assert_eq!(simulation.request_listing(MEMBER, 1), None);
    assert!(simulation.request_listing(MEMBER, 2).is_some());
    assert!(simulation.request_listing(OTHER_MEMBER, 1).unwrap().transactions[0].is_pending());
    simulation.end_fault(crash);
    simulation.run_for(5000);
    assert_final(simulation, payment, served);
}

#[test]
fn verdict_that_the_ledger_lacks_is_served_only_after_four_holders_have_stored_its_votes() {
    for (storing_count, expected) in [(3, false), (4, true)] {
        let mut simulation = start_simulation(Config::new(0, 7));
        let storing = list_auditors(0..storing_count);
        simulation.set_frame_filter(move |sender, recipient, frame| {
            !is_vote_receipt(sender, frame)
                && (!matches!(codec::decode(frame), Ok(Message::StoreVotes(..)))
                    || storing.contains(&recipient))
        });
        let (payment, _) = crate::witnesses::order_and_stall(&mut simulation, 1);
        simulation.run_for(10_000);
        assert_eq!(simulation.get_state(payment).unwrap().get_outcome().is_some(), expected);
        assert_clean(simulation);
    }
}

#[test]
fn restarted_gateway_calls_a_verdict_pending_once_four_holders_lack_its_votes() {
    for (absent_count, has_answer) in [(3, true), (4, false)] {
        let mut simulation = start_simulation(Config::new(0, 7));
        let (payment, _) = accept_without_verdict(&mut simulation);
        let expected = simulation.get_state(payment).filter(|_| has_answer);
        simulation.begin_fault(Fault::Crash(list_auditors(0..absent_count), DiskState::Current));
        restart_nodes(&mut simulation, vec![GATEWAY], DiskState::Current);
        simulation.run_for(3000);
        assert_eq!(look_up_state(&mut simulation, GATEWAY, payment), expected);
        assert_clean(simulation);
    }
}

#[test]
fn payment_with_four_unreachable_holders_hides_no_later_entry() {
    for replica_count in [1, 3] {
        let mut simulation = start_simulation(Config { replica_count, ..Config::new(0, 7) });
        accept_without_verdict(&mut simulation);
        capture_frames(&mut simulation, false, |message| {
            matches!(message, Message::Answers(answers) | Message::EncryptedAnswers(answers)
            if answers.iter().any(|answer| answer.position == 1))
        });
        complete_payment(&mut simulation, OTHER_MEMBER);
        simulation.begin_fault(Fault::Crash(list_auditors(0..4), DiskState::Current));
        restart_nodes(&mut simulation, vec![GATEWAY], DiskState::Current);
        simulation.run_for(40_000);
        let mut count_entries =
            |member| simulation.request_listing(member, 1).map(|it| it.transactions.len());
        assert_eq!(count_entries(OTHER_MEMBER), Some(2));
        assert_eq!(count_entries(MEMBER), Some(2), "replica_count {replica_count}");
        assert_eq!(
            simulation.request_listing(MEMBER, 1).unwrap().transactions[0].verdicts,
            Verdicts::UNKNOWN
        );
        assert_clean(simulation);
    }
}

/// Ends `outage` after a loss of power, from which no auditor returns, and the gateway with `disk_state`.
fn resume_without_auditors(simulation: &mut Simulation, outage: FaultId, disk_state: DiskState) {
    simulation.begin_fault(Fault::Crash(list_auditors(0..7), DiskState::Current));
    restart_nodes(simulation, vec![GATEWAY], disk_state);
    simulation.end_fault(outage);
    deliver_all_frames(simulation);
    simulation.run_for(40_000);
}

#[test]
fn one_ledger_node_has_a_served_verdict_recorded_without_its_holders_and_its_gateway() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let (payment, _) = accept_without_verdict(&mut simulation);
    let nodes = list_ledger_nodes(&simulation);
    let outage = simulation.begin_fault(Fault::Crash(nodes[1..].to_vec(), DiskState::Current));
    let stall = simulation.begin_fault(Fault::LedgerStall);
    // The simulated mempool would outlast the restart.
    capture_frames(&mut simulation, false, |message| matches!(message, Message::Entry(_)));
    let served = wait_for_state(&mut simulation, payment, Wait::Verdict);
    assert!(!is_recorded(&simulation));
    restart_nodes(&mut simulation, nodes[..1].to_vec(), DiskState::Current);
    simulation.end_fault(stall);
    resume_without_auditors(&mut simulation, outage, DiskState::Empty);
    assert_final(simulation, payment, served);
}

/// Returns the index and the state of the payment at position 1, which is served while every ledger node is
/// down. A later payment exists. The ledger and the gateway then return, the latter with `disk_state`.
fn serve_without_ledger_nodes(disk_state: DiskState) -> (Simulation, usize, PaymentState) {
    let mut simulation = start_simulation(Config::new(0, 7));
    let (payment, _) = accept_without_verdict(&mut simulation);
    accept_without_verdict(&mut simulation);
    let outage = Fault::Crash(list_ledger_nodes(&simulation), DiskState::Current);
    let outage = simulation.begin_fault(outage);
    drop_vote_entries(&mut simulation, true);
    let served = wait_for_state(&mut simulation, payment, Wait::Verdict);
    assert!(!is_recorded(&simulation));
    resume_without_auditors(&mut simulation, outage, disk_state);
    (simulation, payment, served)
}

#[test]
fn gateway_disk_has_a_served_verdict_recorded_without_its_holders() {
    let (simulation, payment, served) = serve_without_ledger_nodes(DiskState::Current);
    assert_final(simulation, payment, served);
}

#[test]
fn served_verdict_is_unknown_only_while_every_disk_with_its_votes_is_unreachable() {
    let (mut simulation, payment, served) = serve_without_ledger_nodes(DiskState::Empty);
    let actual = simulation.request_listing(MEMBER, 1).unwrap().transactions[0].verdicts;
    assert_eq!(actual, Verdicts::UNKNOWN);
    assert_eq!(look_up_state(&mut simulation, GATEWAY, payment), None);
    simulation.end_all_faults();
    simulation.run_for(10_000);
    assert_eq!(look_up_state(&mut simulation, GATEWAY, payment), Some(served));
    let actual = simulation.request_listing(MEMBER, 1).unwrap().transactions[0].verdicts;
    assert_eq!(actual, served.get_verdicts());

    // The history's checker counts `unknown` as a regression. No answer after the verdict is `pending`.
    let result = simulation.finish();
    let regression = Invariant::History(Promise::NoRegression);
    assert!(
        result.violations.iter().all(|it| it.invariant == regression),
        "{:?}",
        result.violations
    );
    let answers = result.history.iter().filter_map(|record| match &record.event {
        Event::State { state: Some(state), .. } if state.get_position() == Some(1) => {
            Some(state.get_verdicts())
        }
        Event::Listing { gateway, page, .. } if gateway == "m01" => {
            page.transactions.iter().find(|it| it.position == 1).map(|it| it.verdicts)
        }
        _ => None,
    });
    let mut answers = Vec::from_iter(answers.skip_while(|it| it.to_outcome().is_none()));
    answers.dedup();
    assert_eq!(answers, [actual, Verdicts::UNKNOWN, actual]);
}

#[test]
fn served_verdict_is_listed_although_no_holder_has_reached_the_ledger_with_its_votes() {
    let mut simulation = start_simulation(Config::new(0, 7));
    simulation.set_frame_filter(|_, _, frame| !is_vote_entry(frame, true));
    let served = complete_payment(&mut simulation, MEMBER);
    complete_payment(&mut simulation, OTHER_MEMBER);
    simulation.begin_fault(Fault::Crash(list_auditors(0..7), DiskState::Current));
    restart_nodes(&mut simulation, vec![GATEWAY], DiskState::Empty);
    simulation.run_for(40_000);
    let actual = simulation.request_listing(MEMBER, 1).unwrap().transactions[0].verdicts;
    assert_eq!(actual, served.get_verdicts(), "the listing lacks the served verdict");
}

#[test]
fn served_verdict_is_recorded_although_its_signers_are_retired() {
    let mut simulation = start_simulation(Config::new(0, 11));
    let (payment, served) = serve_unrecorded_verdict(&mut simulation);
    // Any 4 holders include a signer, and the other 3 cannot compute the verdict again.
    let leavers =
        Vec::from_iter(simulation.batches()[&1].committees[0].auditors().into_iter().take(4));
    let departure = Departure::Loss { is_forced: true };
    let leaver = NodeId::Auditor(leavers[0]);
    simulation.approve_motion(&Motion::ChangeAuditors(AuditorChange {
        joiners: Vec::new(),
        leavers,
        departure,
    }));
    simulation.run_for(2000);
    assert!(!simulation.network().is_current(leaver) && !is_recorded(&simulation));
    restart_nodes(&mut simulation, vec![GATEWAY], DiskState::Empty);
    deliver_all_frames(&mut simulation);
    assert!(simulation.run_until(TIMEOUT_MS, is_recorded));
    simulation.run_for(2000);
    assert_final(simulation, payment, served);
}

#[test]
fn no_replica_calls_a_verdict_pending_after_another_has_served_it_without_the_ledger() {
    let config = Config { replica_count: 3, ..Config::new(0, 7) };
    let (replicas, mut simulation) = (config.list_replicas(MEMBER), start_simulation(config));
    simulation.run_for(5000);
    let count_pending_listings = |simulation: &mut Simulation| {
        let lists_pending = |&&replica: &&NodeId| {
            simulation.prefer_replica(Some(replica));
            let page = simulation.request_listing(MEMBER, 1);
            page.is_some_and(|page| page.transactions.iter().any(|it| it.is_pending()))
        };
        replicas.iter().filter(lists_pending).count()
    };
    let (payment, _) = accept_without_verdict(&mut simulation);
    simulation.begin_fault(Fault::LedgerStall);
    simulation.run_for(2000);
    assert_eq!(count_pending_listings(&mut simulation), 3);
    deliver_all_frames(&mut simulation);
    wait_for_state(&mut simulation, payment, Wait::Verdict);
    assert_eq!(count_pending_listings(&mut simulation), 0);
    assert_clean(simulation);
}

#[test]
fn forged_votes_are_neither_stored_nor_recorded() {
    let mut simulation = start_simulation(Config::new(0, 7));
    accept_without_verdict(&mut simulation);
    let frames = capture_frames(&mut simulation, false, |message| {
        matches!(message, Message::Answers(_) | Message::VotesStored(..))
    });
    let vote = create_vote(&simulation.batches()[&1], Outcome::IllFormed);
    let (_, genuine) = sign_vote(&simulation, simulation.network(), AuditorId(0), vote);
    let votes =
        Vec::from_iter((1..5).map(|id| SignedVote { auditor: AuditorId(id), ..genuine.clone() }));
    for signed in &votes {
        simulation.add_entry(codec::encode(&Entry::from(signed.clone())).into());
    }
    for recipient in [NodeId::Auditor(AuditorId(6)), list_ledger_nodes(&simulation)[0]] {
        simulation.send_frame(GATEWAY, recipient, Message::StoreVotes(1, votes.clone()).to_frame());
    }
    simulation.run_for(2000);
    assert!(frames.borrow().iter().all(|&(_, recipient, _)| recipient != GATEWAY));
    assert!(!is_recorded(&simulation));
    assert_clean(simulation);
}

#[test]
fn holders_that_restart_without_the_ledger_give_the_verdict() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let (payment, _) = accept_without_verdict(&mut simulation);
    simulation.begin_fault(Fault::Crash(list_ledger_nodes(&simulation), DiskState::Current));
    restart_nodes(&mut simulation, list_auditors(0..7), DiskState::Current);
    deliver_all_frames(&mut simulation);
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    assert_clean(simulation);
}

/// The ledger nodes keep a relayed vote until it is ordered, so repetitions would only add to an overload.
#[test]
fn node_repeats_a_relayed_vote_rarely_while_the_ledger_stalls() {
    let mut simulation = start_simulation(Config::new(0, 12));
    drop_vote_entries(&mut simulation, true);
    simulation.submit_payments(MEMBER, 100, 0);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 100));
    let stall = simulation.begin_fault(Fault::LedgerStall);
    let frames = capture_frames(&mut simulation, true, |message| {
        let Message::Entry(entry) = message else { return false };
        matches!(codec::decode::<Entry>(entry).unwrap().body, EntryBody::RelayedVote(_))
    });
    simulation.run_for(20_000);
    let frames = frames.take();
    let votes = BTreeSet::from_iter(frames.iter().map(|it| (it.0, &it.2)));
    // Each round goes to 4 ledger nodes.
    assert!(!votes.is_empty() && frames.len() <= 4 * 10 * votes.len());
    simulation.end_fault(stall);
    assert!(simulation.run_until(TIMEOUT_MS, is_recorded));
    assert_clean(simulation);
}
