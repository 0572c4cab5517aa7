//! Lanes: the transactions of a block share one auditor of each firm.

use std::collections::BTreeSet;

use curlew_api::Wait;
use curlew_messages::byzantine::AuditorBehaviour;
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_sim::{Config, Fault, Simulation};

use crate::support::*;

/// Returns 7 firms of 3 auditors.
fn create_config() -> Config {
    Config { auditor_counts: vec![3; 7], ..Config::new(0, 7) }
}

/// Submits payments of two members.
fn submit_payments(simulation: &mut Simulation) -> Vec<usize> {
    [MEMBER, OTHER_MEMBER].map(|member| simulation.submit_payments(member, 30, 0)).concat()
}

fn wait_for_verdicts(simulation: &mut Simulation, payments: Vec<usize>) {
    for payment in payments {
        assert!(wait_for_state(simulation, payment, Wait::Verdict).get_outcome().is_some());
    }
}

#[test]
fn wrong_answers_are_counted_against_the_liar_and_not_against_its_firm() {
    let liar = AuditorId(4);
    let faulty_auditors = [(liar, AuditorBehaviour::WrongAnswers)].into();
    let mut simulation = start_simulation(Config { faulty_auditors, ..create_config() });
    for round in 0..9 {
        let payments = submit_payments(&mut simulation);
        wait_for_verdicts(&mut simulation, payments);
        simulation.run_for(50 * round);
    }
    let accused: BTreeSet<_> = (simulation.fixture().network.auditors())
        .flat_map(|id| {
            simulation.get_auditor(id).unwrap().statistics().invalid_answer_counts.keys()
        })
        .collect();
    assert_eq!(accused, [&liar].into());
    assert_clean(simulation);
}

#[test]
fn block_involves_one_auditor_of_each_firm_however_large_the_firms_are() {
    let mut simulation =
        start_simulation(Config { auditor_counts: vec![9; 7], ..Config::new(0, 7) });
    let traffic = capture_frames(&mut simulation, true, |message| {
        matches!(message, Message::Deal(_) | Message::EncryptedAnswers(_) | Message::Answers(_))
    });
    let stall = simulation.begin_fault(Fault::LedgerStall);
    let payments = submit_payments(&mut simulation);
    simulation.run_for(300);
    simulation.end_fault(stall);
    wait_for_verdicts(&mut simulation, payments);
    let links: BTreeSet<_> = traffic.borrow().iter().map(|&(from, to, _)| (from, to)).collect();
    assert_eq!(links.len(), 2 * 7 + 7 * 6);
    assert_clean(simulation);
}

#[test]
fn large_block_spreads_over_several_lanes() {
    let mut simulation = start_simulation(create_config());
    simulation.open_window(GATEWAY);
    let stall = simulation.begin_fault(Fault::LedgerStall);
    simulation.submit_payments(MEMBER, 3000, 0);
    simulation.run_for(2000);
    simulation.end_fault(stall);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 3000));
    let heights: BTreeSet<_> = simulation.batches().values().map(|truth| truth.height).collect();
    let committees = simulation.batches().values().flat_map(|truth| &truth.committees);
    let holders: BTreeSet<_> = committees.flat_map(|committee| committee.auditors()).collect();
    assert_eq!((heights.len(), holders.len()), (1, 2 * 7));
    simulation.run_for(1000);
    for position in [1, 3000] {
        assert!(simulation.request_certificate(OTHER_MEMBER, position).is_some());
    }
}
