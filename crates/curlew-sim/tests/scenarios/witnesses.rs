//! Witnessed acceptance: a transaction with a quorum of receipts is never refused.

use std::collections::BTreeSet;
use std::ops::Range;

use curlew_api::{PaymentState, Wait};
use curlew_crypto::Digest;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::{AuditorChange, Departure, Motion};
use curlew_messages::message::Message;
use curlew_messages::report::{Acknowledgement, Report};
use curlew_messages::roster::{RosterChange, RosterChanges};
use curlew_messages::{NodeId, codec};
use curlew_sim::{Config, DiskState, Fault, FaultId, FeedBehaviour, Invariant, Simulation};

use crate::support::*;

fn list_firm_nodes(firms: Range<u8>) -> Vec<NodeId> {
    firms.map(|firm| NodeId::Ledger(FirmId(firm))).collect()
}

/// Submits `count` payments, and stalls the ledger once it has ordered them as batch 1.
pub fn order_and_stall(simulation: &mut Simulation, count: usize) -> (usize, FaultId) {
    let payment = simulation.submit_payments(MEMBER, count, 0)[0];
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| !simulation.batches().is_empty()));
    (payment, simulation.begin_fault(Fault::LedgerStall))
}

/// Returns a simulation with 3 lying ledger nodes, in which position 1 has a verdict from receipts, and
/// only the witnesses' logs hold its acknowledgements.
fn create_verdict_without_acknowledgements() -> (Simulation, FaultId) {
    let faulty_ledger_nodes =
        (9..12).map(|firm| (FirmId(firm), FeedBehaviour::InflatedHeight)).collect();
    let mut simulation = start_simulation(Config { faulty_ledger_nodes, ..Config::new(0, 12) });
    // Three honest nodes never see the evidence, so exactly 6 honest ones send receipts.
    let uninformed = list_firm_nodes(6..9);
    simulation.set_frame_filter(move |_, recipient, frame| {
        !(uninformed.contains(&recipient) && decode_entry(frame).is_some_and(|it| it.is_evidence()))
    });
    let (payment, stall) = order_and_stall(&mut simulation, 1);
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    simulation.run_for(300);
    simulation
        .set_frame_filter(|_, _, frame| !decode_entry(frame).is_some_and(|it| it.is_evidence()));
    simulation.run_for(300);
    simulation.clear_mempool();
    (simulation, stall)
}

#[track_caller]
fn assert_accepted_at_closing(mut simulation: Simulation, stall: FaultId) {
    simulation.end_fault(stall);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| simulation.batches()[&1].is_closed));
    assert!(simulation.batches()[&1].get_accepted().contains(0));
    assert_clean(simulation);
}

fn restart_ledger_nodes(simulation: &mut Simulation, firms: Range<u8>, disk_state: DiskState) {
    let crash = simulation.begin_fault(Fault::Crash(list_firm_nodes(firms), disk_state));
    simulation.end_fault(crash);
}

#[test]
fn verdict_and_provisional_certificate_need_no_block_after_the_ordering() {
    let mut simulation = start_simulation(Config::new(0, 12));
    let (payment, _) = order_and_stall(&mut simulation, 1);
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    assert_eq!(count_accepted(&simulation), 0);
    let certificate = simulation.request_certificate(MEMBER, 1).unwrap();
    assert!(certificate.verify(simulation.fixture().network.genesis()).unwrap().provisional);
    assert_clean(simulation);
}

#[test]
fn holders_answer_with_nine_receipts_and_not_with_eight() {
    for (silent_count, expected) in [(3, true), (4, false)] {
        let mut simulation = start_simulation(Config::new(0, 12));
        let (silent, answers) = (list_firm_nodes(0..silent_count), Frames::default());
        let captured = answers.clone();
        simulation.set_frame_filter(move |sender, recipient, frame| match codec::decode(frame) {
            Ok(Message::Receipts(_)) => !silent.contains(&sender),
            Ok(Message::KeyReleases(_)) => false,
            Ok(Message::Answers(_)) => {
                captured.borrow_mut().push((sender, recipient, frame.clone()));
                true
            }
            _ => true,
        });
        order_and_stall(&mut simulation, 1);
        simulation.run_for(5000);
        assert_eq!(!answers.borrow().is_empty(), expected);
        assert_clean(simulation);
    }
}

#[test]
fn receipted_transaction_is_accepted_after_a_power_loss_with_three_liars_and_two_lost_disks() {
    let (mut simulation, stall) = create_verdict_without_acknowledgements();
    restart_ledger_nodes(&mut simulation, 0..2, DiskState::Empty);
    restart_ledger_nodes(&mut simulation, 2..12, DiskState::Current);
    assert_accepted_at_closing(simulation, stall);
}

/// A third lost log exceeds `n - 2f - 1`: the 9 seals then come from the liars, the uninformed nodes and those 3.
#[test]
fn check_detects_a_refusal_after_three_lost_logs_beside_three_liars() {
    let (mut simulation, stall) = create_verdict_without_acknowledgements();
    restart_ledger_nodes(&mut simulation, 0..3, DiskState::Empty);
    simulation.begin_fault(Fault::Crash(list_firm_nodes(3..6), DiskState::Current));
    simulation.end_fault(stall);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| simulation.batches()[&1].is_closed));
    assert!(simulation.batches()[&1].get_accepted().is_empty());
    assert_eq!(simulation.finish().violations[0].invariant, Invariant::ConsistentVotes);
}

#[test]
fn log_loss_bound_keeps_only_the_logs_that_an_undecided_transaction_needs() {
    let list_empty_logs = |it: &Simulation| {
        Vec::from_iter((0..6).filter(|&firm| it.count_witness_records(FirmId(firm)) == 0))
    };
    let (mut simulation, stall) = create_verdict_without_acknowledgements();
    simulation.enforce_log_loss_bound();
    restart_ledger_nodes(&mut simulation, 0..3, DiskState::Empty);
    assert_eq!(list_empty_logs(&simulation), [0, 1]);
    simulation.begin_fault(Fault::Crash(list_firm_nodes(3..6), DiskState::Current));
    simulation.end_fault(stall);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| simulation.batches()[&1].is_closed));
    assert!(simulation.batches()[&1].get_accepted().contains(0));
    simulation.end_all_faults();
    restart_ledger_nodes(&mut simulation, 0..6, DiskState::Empty);
    assert_eq!(list_empty_logs(&simulation), [0, 1, 2, 3, 4, 5]);
    assert_clean(simulation);
}

#[test]
fn holder_that_has_another_root_ordered_first_does_not_void_the_evidence() {
    let (mut simulation, stall) = create_verdict_without_acknowledgements();
    for auditor in simulation.batches()[&1].list_holders(0).into_iter().take(3) {
        let other = Acknowledgement {
            batch: 1,
            proof_root: Digest([7; 32]),
            indices: [0].into_iter().collect(),
        };
        let (disk_counter, votes) = Default::default();
        let report =
            Report { auditor, height: 0, disk_counter, acknowledgements: vec![other], votes };
        simulation.add_entry(simulation.fixture().sign_entry(EntryBody::Report(report)));
    }
    assert_accepted_at_closing(simulation, stall);
}

#[test]
fn evidence_of_a_holder_counts_after_its_retirement() {
    let (mut simulation, stall) = create_verdict_without_acknowledgements();
    let holder = simulation.batches()[&1].list_holders(0)[0];
    let (leavers, departure) = (vec![holder], Departure::Loss { is_forced: false });
    simulation.approve_motion(&Motion::ChangeAuditors(AuditorChange {
        joiners: Vec::new(),
        leavers,
        departure,
    }));
    simulation.end_fault(stall);
    assert!(
        simulation.run_until(TIMEOUT_MS, |it| !it.network().is_current(NodeId::Auditor(holder)))
    );
    assert_eq!(count_accepted(&simulation), 0);
    assert_accepted_at_closing(simulation, stall);
}

#[test]
fn refusal_waits_for_the_ninth_seal_and_needs_no_disk() {
    let mut simulation = start_simulation(Config::new(0, 12));
    capture_frames(&mut simulation, false, |message| matches!(message, Message::Deal(_)));
    let (payment, stall) = order_and_stall(&mut simulation, 1);
    simulation.begin_fault(Fault::Crash(list_firm_nodes(0..3), DiskState::Current));
    let crash = simulation.begin_fault(Fault::Crash(list_firm_nodes(3..4), DiskState::Empty));
    simulation.end_fault(stall);
    simulation.run_for(20_000);
    assert!(!simulation.batches()[&1].is_closed);
    assert_eq!(simulation.get_state(payment), Some(PaymentState::Pending));
    simulation.end_fault(crash);
    assert!(simulation.run_until(5000, |simulation| simulation.batches()[&1].is_closed));
    assert_clean(simulation);
}

/// With 3 holders of one transaction unheard of, they and 3 liars could make the ledger choose another
/// root for the whole batch.
#[test]
fn batch_gets_receipts_only_while_no_other_root_can_be_chosen() {
    for (absent_count, expected) in [(2, true), (3, false)] {
        let mut simulation = start_simulation(Config::new(0, 12));
        order_and_stall(&mut simulation, 250);
        let absent = BTreeSet::from_iter(
            simulation.batches()[&1].list_holders(0).into_iter().take(absent_count),
        );
        let committees = &simulation.batches()[&1].committees;
        assert!(committees.iter().any(|it| it.auditors().iter().all(|id| !absent.contains(id))));
        absent.into_iter().for_each(|auditor| _ = crash_auditor(&mut simulation, auditor));
        let receipts =
            capture_frames(&mut simulation, true, |it| matches!(it, Message::Receipts(_)));
        simulation.run_for(5000);
        assert_eq!(!receipts.borrow().is_empty(), expected);
        assert_clean(simulation);
    }
}

#[test]
fn receipts_for_another_root_complete_no_quorum() {
    let mut simulation = start_simulation(Config::new(0, 12));
    let receipts = capture_frames(&mut simulation, false, |it| matches!(it, Message::Receipts(_)));
    order_and_stall(&mut simulation, 1);
    simulation.run_for(300);
    let answers = capture_frames(&mut simulation, true, |it| matches!(it, Message::Answers(_)));
    let (false_receipts, true_receipts): (Vec<_>, _) =
        receipts.take().into_iter().partition(|it| list_firm_nodes(0..4).contains(&it.0));
    for (witness, holder, frame) in false_receipts {
        let Ok(Message::Receipts(mut receipts)) = codec::decode(&frame) else { unreachable!() };
        receipts[0].1.proof_root = Digest([7; 32]);
        simulation.send_frame(witness, holder, Message::Receipts(receipts).to_frame());
    }
    simulation.run_for(200);
    assert_eq!(true_receipts.len(), 8 * 12);
    for (witness, holder, frame) in true_receipts {
        simulation.send_frame(witness, holder, frame);
    }
    simulation.run_for(1000);
    assert!(answers.borrow().is_empty());
    assert_clean(simulation);
}

#[test]
fn holders_ignore_receipts_for_a_batch_that_has_no_witnesses() {
    let faulty_ledger_nodes = [(FirmId(11), FeedBehaviour::InflatedHeight)].into();
    let mut simulation = start_simulation(Config { faulty_ledger_nodes, ..Config::new(0, 12) });
    let [ledger_address, consensus_address] = ["host:1", "host:2"].map(String::from);
    let change =
        RosterChange::MoveLedgerNode { firm: FirmId(0), ledger_address, consensus_address };
    simulation.approve_motion(&Motion::ChangeRoster(RosterChanges(vec![change])));
    let frames = capture_frames(&mut simulation, true, |message| {
        matches!(message, Message::Receipts(_) | Message::Answers(_))
    });
    order_and_stall(&mut simulation, 1);
    simulation.run_for(1000);
    assert!(simulation.network().is_epoch_pending());
    let senders = BTreeSet::from_iter(frames.take().into_iter().map(|(sender, ..)| sender));
    assert_eq!(senders, [NodeId::Ledger(FirmId(11))].into());
    assert_clean(simulation);
}

#[test]
fn votes_that_precede_the_acceptance_count_after_their_holders_have_lost_their_disks() {
    let mut simulation = start_simulation(Config::new(0, 12));
    simulation.begin_fault(Fault::EvidenceLoss(Vec::new()));
    let expected = complete_payment(&mut simulation, MEMBER).get_outcome().unwrap();
    simulation.run_for(300);
    assert_eq!(count_accepted(&simulation), 0);
    let holders = simulation.batches()[&1].list_holders(0).into_iter().map(NodeId::Auditor);
    simulation.begin_fault(Fault::Crash(holders.take(4).collect(), DiskState::Empty));
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 1));
    assert_eq!(simulation.batches()[&1].verdicts.get(0), Some(expected));
    assert_clean(simulation);
}

#[test]
fn resubmitted_payment_gets_its_verdict_after_a_restart_of_its_gateway_in_a_stall() {
    for is_restarted in [false, true] {
        let mut simulation = start_simulation(Config::new(0, 7));
        let (payment, _) = accept_without_verdict(&mut simulation);
        simulation.begin_fault(Fault::LedgerStall);
        if is_restarted {
            let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Current));
            simulation.end_fault(crash);
            simulation.resubmit_payment(payment);
        }
        deliver_all_frames(&mut simulation);
        let has_verdict = simulation.run_until(TIMEOUT_MS, |it| {
            it.get_state(payment).is_some_and(|state| state.get_outcome().is_some())
        });
        assert!(has_verdict, "no verdict with is_restarted = {is_restarted}");
    }
}

/// Returns whether batch 41 closes while `down_count` of 12 ledger nodes are down, if only one witness
/// has receipted it and 4 holders lose their disks before the ledger has their acknowledgements.
fn is_closed_after_single_receipt(seed: u64, down_count: u8) -> bool {
    let mut simulation = start_simulation(Config::new(seed, 12));
    // The ledger detects an empty disk only after it has recorded a write to that disk.
    simulation.submit_payments(MEMBER, 40, 0);
    simulation.run_for(5000);
    let uninformed = list_firm_nodes(1..12);
    simulation.set_frame_filter(move |_, recipient, frame| {
        !(uninformed.contains(&recipient) && decode_entry(frame).is_some_and(|it| it.is_evidence()))
    });
    simulation.submit_payments(MEMBER, 1, 0);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches().contains_key(&41)));
    let stall = simulation.begin_fault(Fault::LedgerStall);
    simulation.run_for(600);
    let holders = simulation.batches()[&41].list_holders(0).into_iter().map(NodeId::Auditor);
    let loss = simulation.begin_fault(Fault::Crash(holders.take(4).collect(), DiskState::Empty));
    simulation.run_for(300);
    simulation.clear_mempool();
    simulation.set_frame_filter(|_, _, _| true);
    simulation.end_fault(loss);
    simulation.run_for(1000);
    let nodes = list_firm_nodes(12 - down_count..12);
    let crash = simulation.begin_fault(Fault::Crash(nodes, DiskState::Current));
    simulation.end_fault(stall);
    let is_closed = simulation.run_until(40_000, |it| it.batches()[&41].is_closed);
    simulation.end_fault(crash);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches()[&41].is_closed));
    is_closed
}

#[test]
fn batch_with_one_receipt_for_lost_disks_closes_while_two_ledger_nodes_are_down() {
    assert!(is_closed_after_single_receipt(0, 2));
}

#[test]
fn batch_with_one_receipt_for_lost_disks_closes_while_three_ledger_nodes_are_down() {
    assert!(is_closed_after_single_receipt(0, 3), "batch 41 is not closed");
}
