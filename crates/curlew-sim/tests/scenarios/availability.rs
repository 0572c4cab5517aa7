//! Acceptance and verdicts while holders or the ledger are unreachable.

use curlew_api::{PaymentState, RefusalReason, Wait};
use curlew_messages::NodeId;
use curlew_messages::block::Event;
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_sim::{Config, Fault, Simulation};

use crate::support::*;

#[test]
fn verdict_appears_with_exactly_four_holders() {
    for seed in 0..7 {
        let mut simulation = start_simulation(Config::new(seed, 12));
        let (payment, position) = accept_without_verdict(&mut simulation);
        let mut holders = simulation.batches()[&position].list_holders(0);
        holders.rotate_left(seed as usize);
        for auditor in simulation.fixture().network.auditors() {
            if !holders[..4].contains(&auditor) {
                crash_auditor(&mut simulation, auditor);
            }
        }
        deliver_all_frames(&mut simulation);
        assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
        assert_eq!(
            simulation.request_certificate(MEMBER, position).unwrap().claims.signers.len(),
            4
        );
        assert_clean(simulation);
    }
}

#[test]
fn pending_verdict_hides_no_later_one_and_appears_when_a_fourth_holder_returns() {
    let mut simulation = start_simulation(Config::new(0, 12));
    let (payment, position) = accept_without_verdict(&mut simulation);
    let holders = simulation.batches()[&position].list_holders(0);
    let crashes: Vec<_> =
        holders[3..].iter().map(|&id| crash_auditor(&mut simulation, id)).collect();
    deliver_all_frames(&mut simulation);
    let later = complete_payment(&mut simulation, OTHER_MEMBER).get_position().unwrap();
    simulation.run_for(2 * TIMEOUT_MS);
    for gateway in [MEMBER, OTHER_MEMBER] {
        let page = simulation.request_listing(gateway, 0).unwrap();
        let listed = page.transactions.iter().map(|it| (it.position, it.is_pending()));
        assert_eq!(listed.collect::<Vec<_>>(), [(position, true), (later, false)]);
        assert!(simulation.request_certificate(gateway, position).is_none());
    }
    simulation.end_fault(crashes[0]);
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    assert_clean(simulation);
}

#[test]
fn six_reachable_holders_accept() {
    let mut simulation = start_simulation(Config::new(0, 7).with_substitute_firm());
    crash_auditor(&mut simulation, AuditorId(3));
    let position = complete_payment(&mut simulation, MEMBER).get_position().unwrap();
    assert_eq!(
        simulation.request_certificate(MEMBER, position).unwrap().claims.acknowledgement_count,
        6
    );
    assert_clean(simulation);
}

#[test]
fn five_reachable_holders_refuse_erase_and_never_answer() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let unreachable = [0, 6].map(|index| NodeId::Auditor(AuditorId(index)));
    simulation.begin_fault(Fault::Isolation(unreachable.into()));
    let answers =
        capture_frames(&mut simulation, true, |message| matches!(message, Message::Answers(_)));
    let payment = submit_payment(&mut simulation, MEMBER);
    simulation.run_for(1000);
    assert_eq!(simulation.list_storing_auditors(1, 0).len(), 5);
    assert_eq!(
        wait_for_state(&mut simulation, payment, Wait::Verdict),
        PaymentState::Refused(RefusalReason::TooFewAuditors)
    );
    simulation.end_all_faults();
    simulation.run_for(TIMEOUT_MS);
    for &batch in simulation.batches().keys() {
        assert_eq!(simulation.list_storing_auditors(batch, 0), []);
    }
    assert_eq!((count_accepted(&simulation), answers.borrow().len()), (0, 0));
    assert!(!list_events(&simulation).any(|event| matches!(event, Event::Voted { .. })));
    assert_clean(simulation);
}

#[test]
fn verdict_and_certificate_are_served_while_the_ledger_is_stalled() {
    let mut simulation = start_simulation(Config::new(0, 12));
    drop_receipts(&mut simulation);
    let payment = submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 1));
    simulation.begin_fault(Fault::LedgerStall);
    assert_certified_without_ledger(simulation, payment);
}

#[test]
fn holders_vote_on_an_acceptance_that_only_the_gateway_saw() {
    let mut simulation = start_simulation(Config::new(0, 12));
    drop_receipts(&mut simulation);
    let payment = submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 1));
    let auditors = simulation.fixture().network.auditors().map(NodeId::Auditor).collect();
    simulation.begin_fault(Fault::OneWayPartition(list_ledger_nodes(&simulation), auditors));
    simulation.begin_fault(Fault::LedgerStall);
    assert_certified_without_ledger(simulation, payment);
}

fn assert_certified_without_ledger(mut simulation: Simulation, payment: usize) {
    let position = wait_for_state(&mut simulation, payment, Wait::Verdict).get_position().unwrap();
    assert!(simulation.batches()[&position].verdicts.indices().is_empty());
    let certificate = simulation.request_certificate(MEMBER, position).unwrap();
    assert!(certificate.verify(simulation.fixture().network.genesis()).unwrap().provisional);
    assert_clean(simulation);
}
