//! Acknowledgements of disks that the ledger records as lost before the acceptance.

use curlew_api::Wait;
use curlew_crypto::Digest;
use curlew_indexer::holder_reports::count_holders;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::message::Message;
use curlew_messages::witness::ReceiptReport;
use curlew_messages::{NodeId, codec};
use curlew_sim::{Config, DiskState, Fault, FaultId, Simulation};

use self::SixthAcknowledgement::{AfterLosses, BeforeLosses};
use crate::support::*;

/// Restarts `nodes` with empty disks, and runs until the ledger has recorded that.
fn lose_disks(simulation: &mut Simulation, nodes: &[NodeId]) {
    let crash = simulation.begin_fault(Fault::Crash(nodes.to_vec(), DiskState::Empty));
    simulation.end_fault(crash);
    assert!(simulation.run_until(TIMEOUT_MS, |it| {
        it.list_maintenance_events().filter_map(MaintenanceEvent::get_loss).count() == nodes.len()
    }));
}

#[test]
fn lost_disks_do_not_count_toward_an_acceptance_or_a_receipt() {
    // The first 5 holders acknowledge in time, and `late_count` more after the losses.
    for (lost_count, late_count, expected) in [(3, 1, 0), (1, 1, 0), (2, 2, 0), (1, 2, 1)] {
        let mut simulation = start_simulation(Config::new(0, 7).with_substitute_firm());
        simulation.run_for(1500);
        let auditors = Vec::from_iter(simulation.network().auditors().map(NodeId::Auditor));
        let pauses = [5, 6].map(|index| simulation.begin_fault(Fault::Pause(auditors[index])));
        let payment = submit_payment(&mut simulation, MEMBER);
        simulation.run_for(200);
        let lost = &auditors[..lost_count];
        simulation.begin_fault(Fault::OneWayPartition(vec![GATEWAY], lost.to_vec()));
        lose_disks(&mut simulation, lost);
        assert!(!simulation.batches()[&1].is_closed);
        pauses[..late_count].iter().for_each(|&pause| simulation.end_fault(pause));
        // The false report of one ledger node does not precede the seals of the others.
        while !simulation.batches()[&1].is_closed {
            let report = ReceiptReport {
                firm: FirmId(0),
                batch: 1,
                indices: (0..1).collect(),
                proof_root: Digest([0; 32]),
            };
            simulation.add_entry(simulation.fixture().sign_entry(EntryBody::ReceiptReport(report)));
            simulation.run_for(20);
        }
        let actual = simulation.batches()[&1].get_accepted().len();
        assert_eq!(actual, expected, "lost_count {lost_count}, late_count {late_count}");
        simulation.end_all_faults();
        assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
        assert_eq!(simulation.get_status().abandoned_draw_counts[0], 0);
        assert_clean(simulation);
    }
}

#[test]
fn transaction_with_receipts_from_before_the_losses_is_accepted() {
    let mut simulation = start_simulation(Config::new(0, 7).with_substitute_firm());
    simulation.run_for(1500);
    let auditors = Vec::from_iter(simulation.network().auditors().map(NodeId::Auditor));
    complete_payment(&mut simulation, MEMBER);
    simulation.run_for(500);
    let payment = submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches().contains_key(&2)));
    let stall = simulation.begin_fault(Fault::LedgerStall);
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    // From here on, only the witnesses' logs have the acknowledgements.
    simulation.set_frame_filter(|_, _, frame| {
        !decode_entry(frame).is_some_and(|entry| entry.is_evidence())
            && !matches!(codec::decode(frame), Ok(Message::Deal(_)))
    });
    simulation.run_for(300);
    simulation.clear_mempool();
    simulation.end_fault(stall);
    lose_disks(&mut simulation, &auditors[..2]);
    assert_eq!(count_accepted(&simulation), 1);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches()[&2].is_closed));
    assert!(simulation.batches()[&2].get_accepted().contains(0));
    assert_clean(simulation);
}

#[test]
fn accepted_payment_of_an_open_batch_counts_with_its_fewest_possible_holders() {
    let mut simulation = start_simulation(Config::new(0, 7).with_substitute_firm());
    simulation.run_for(1500);
    let auditors = Vec::from_iter(simulation.network().auditors().map(NodeId::Auditor));
    simulation.begin_fault(Fault::OneWayPartition(vec![GATEWAY], vec![auditors[6]]));
    submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |it| count_accepted(it) == 1));
    lose_disks(&mut simulation, &auditors[..1]);
    simulation.run_for(100);
    assert!(!simulation.batches()[&1].is_closed);
    let (index, network) = (simulation.get_index(MEMBER), simulation.network());
    let actual = count_holders(&index, None, network, &Default::default(), true).unwrap();
    assert_eq!(actual, [(5, 1)].into());
}

/// When the sixth holder acknowledges, relative to the ledger's record of the losses.
#[derive(Clone, Copy, PartialEq)]
enum SixthAcknowledgement {
    BeforeLosses,
    AfterLosses,
}

/// A batch of two transactions with 6 acknowledgements, some of them from lost disks. The ledger nodes of
/// firms 0 to 2 are down, so the batch has no quorum of seals. A test adds their reports.
struct UnsealedBatch {
    simulation: Simulation,
    crashes: [FaultId; 3],
    proof_root: Digest,
}

impl UnsealedBatch {
    fn create_with_losses(lost_count: usize, sixth: SixthAcknowledgement) -> Self {
        let mut simulation = start_simulation(Config::new(0, 7).with_substitute_firm());
        simulation.run_for(1500);
        let crashes = [0, 1, 2].map(|firm| {
            let nodes = vec![NodeId::Ledger(FirmId(firm))];
            simulation.begin_fault(Fault::Crash(nodes, DiskState::Current))
        });
        simulation.run_for(3000);
        let auditors = Vec::from_iter(simulation.network().auditors().map(NodeId::Auditor));
        let pauses = [5, 6].map(|index| simulation.begin_fault(Fault::Pause(auditors[index])));
        let frames = capture_frames(&mut simulation, true, |it| matches!(it, Message::Entry(_)));
        simulation.submit_payments(MEMBER, 2, 0);
        simulation.run_for(200);
        let delayed_reports = capture_frames(&mut simulation, false, |message| {
            let Message::Entry(entry) = message else { return false };
            codec::decode::<Entry>(entry).is_ok_and(|entry| entry.body.is_evidence())
        });
        if sixth == BeforeLosses {
            simulation.end_fault(pauses[0]);
            simulation.run_for(200);
        }
        let lost = &auditors[..lost_count];
        simulation.begin_fault(Fault::OneWayPartition(vec![GATEWAY], lost.to_vec()));
        lose_disks(&mut simulation, lost);
        simulation.run_for(100);
        deliver_all_frames(&mut simulation);
        for (sender, recipient, frame) in delayed_reports.take() {
            simulation.send_frame(sender, recipient, frame);
        }
        simulation.end_fault(pauses[0]);
        simulation.run_for(7500);
        let acknowledgement =
            frames.borrow().iter().find_map(|(.., frame)| match decode_entry(frame)? {
                EntryBody::Report(report) => report.acknowledgements.first().cloned(),
                _ => None,
            });
        let acknowledgement = acknowledgement.unwrap();
        assert_eq!(acknowledgement.indices.len(), 2);
        Self { simulation, crashes, proof_root: acknowledgement.proof_root }
    }

    /// Adds the report of a receipt for `index`, which `firm` gave before it saw the losses. Returns whether the
    /// batch is then closed, and its accepted indices.
    fn add_report(&mut self, firm: u8, index: usize) -> (bool, Vec<usize>) {
        let (firm, indices) = (FirmId(firm), [index].into_iter().collect());
        let report = ReceiptReport { firm, batch: 1, indices, proof_root: self.proof_root };
        let simulation = &mut self.simulation;
        simulation.add_entry(simulation.fixture().sign_entry(EntryBody::ReceiptReport(report)));
        simulation.run_for(3000);
        let batch = &simulation.batches()[&1];
        (batch.is_closed, batch.get_accepted().iter().collect())
    }
}

#[test]
fn one_receipt_does_not_restore_lost_acknowledgements_without_a_quorum_of_seals() {
    let mut batch = UnsealedBatch::create_with_losses(3, BeforeLosses);
    assert_eq!(batch.add_report(0, 0), (false, vec![]), "lost acknowledgements counted");
    batch.simulation.end_fault(batch.crashes[1]);
    assert_eq!(batch.add_report(0, 0), (true, vec![]));
}

#[test]
fn receipts_that_rule_out_a_quorum_of_seals_restore_lost_acknowledgements() {
    let mut batch = UnsealedBatch::create_with_losses(3, BeforeLosses);
    let actual = [0, 1, 2].map(|firm| batch.add_report(firm, 0));
    assert_eq!(actual, [(false, vec![]), (false, vec![]), (true, vec![0])]);
}

#[test]
fn receipt_report_seals_the_other_transactions() {
    let mut batch = UnsealedBatch::create_with_losses(3, BeforeLosses);
    assert_eq!(batch.add_report(0, 0), (false, vec![]));
    assert_eq!(batch.add_report(1, 1), (true, vec![]));
}

#[test]
fn absent_witnesses_delay_no_transaction_that_can_be_repaired() {
    assert!(UnsealedBatch::create_with_losses(2, BeforeLosses).add_report(0, 0).0);
}

#[test]
fn no_receipt_accepts_a_transaction_that_never_had_six_holders() {
    for lost_count in 1..=3 {
        let mut batch = UnsealedBatch::create_with_losses(lost_count, AfterLosses);
        assert_eq!(batch.add_report(0, 0), (false, vec![]), "lost acknowledgements counted");
        batch.simulation.run_for(30_000);
        for firm in 0..3 {
            assert_eq!(batch.add_report(firm, 0), (false, vec![]), "lost acknowledgements counted");
        }
        batch.simulation.end_fault(batch.crashes[1]);
        assert_eq!(batch.add_report(0, 0), (true, vec![]));
    }
}
