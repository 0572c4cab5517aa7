//! A holder that lacks answers asks the other holders for them.

use curlew_api::Wait;
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_sim::{Config, Fault, Simulation};

use crate::support::*;

fn is_answer_traffic(message: &Message<'_>) -> bool {
    matches!(message, Message::Answers(_) | Message::GetAnswers(_))
}

/// Returns whether `holder` replies when `requester` asks for its answer at `position`.
fn is_answered(
    simulation: &mut Simulation,
    requester: AuditorId,
    holder: AuditorId,
    position: u64,
) -> bool {
    let traffic = capture_frames(simulation, false, |it| matches!(it, Message::Answers(_)));
    let request = Message::GetAnswers(vec![(position, [0].into_iter().collect())]);
    let [requester, holder] = [requester, holder].map(NodeId::Auditor);
    simulation.send_frame(requester, holder, request.to_frame());
    simulation.run_for(50);
    traffic.borrow().iter().any(|&(from, to, _)| (from, to) == (holder, requester))
}

#[test]
fn holders_with_the_outcome_send_each_other_nothing_while_the_ledger_is_stalled() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let payment = submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 1));
    simulation.begin_fault(Fault::LedgerStall);
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    simulation.run_for(500);
    let traffic = capture_frames(&mut simulation, true, is_answer_traffic);
    simulation.run_for(10_000);
    assert_eq!(traffic.borrow().len(), 0);
    assert_clean(simulation);
}

#[test]
fn only_a_holder_gets_an_answer() {
    let mut simulation = start_simulation(Config::new(0, 8));
    let (_, position) = accept_without_verdict(&mut simulation);
    simulation.begin_fault(Fault::LedgerStall);
    let holders = simulation.list_storing_auditors(position, 0);
    let mut auditors = simulation.fixture().network.auditors();
    let other = auditors.find(|auditor| !holders.contains(auditor)).unwrap();
    assert!(!is_answered(&mut simulation, other, holders[0], position));
    assert!(is_answered(&mut simulation, holders[1], holders[0], position));
}

#[test]
fn holder_gets_no_answer_before_the_acceptance() {
    let mut simulation = start_simulation(Config::new(0, 7));
    drop_receipts(&mut simulation);
    submit_payment(&mut simulation, MEMBER);
    let position = 1;
    assert!(simulation.run_until(TIMEOUT_MS, |it| !it.batches().is_empty()));
    simulation.begin_fault(Fault::LedgerStall);
    simulation.run_for(500);
    assert_eq!(simulation.list_storing_auditors(position, 0).len(), 7);
    assert!(!is_answered(&mut simulation, AuditorId(1), AuditorId(0), position));
}

#[test]
fn every_holder_evaluates_without_a_request_when_two_send_no_answers() {
    // Even the slowest answer arrives before the block that settles its batch.
    let config = Config { max_link_delay_ms: 1, block_interval_ms: 200, ..Config::new(0, 7) };
    let mut simulation = start_simulation(config);
    simulation.set_frame_filter(|sender, _, frame| match codec::decode(frame) {
        Ok(Message::GetAnswers(_)) => false,
        Ok(Message::Answers(_) | Message::EncryptedAnswers(_)) => {
            !matches!(sender, NodeId::Auditor(AuditorId(0 | 1)))
        }
        _ => true,
    });
    // The two have other seats in each committee.
    for payment in simulation.submit_payments(MEMBER, 100, 0) {
        assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    }
    simulation.run_for(500);
    for auditor in simulation.fixture().network.auditors() {
        assert_eq!(simulation.get_auditor(auditor).unwrap().statistics().evaluated_count, 100);
    }
    assert_clean(simulation);
}
