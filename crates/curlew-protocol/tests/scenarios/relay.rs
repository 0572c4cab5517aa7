//! Answers and votes that pass through the relay of their firm.

use std::collections::BTreeSet;

use curlew_api::Wait;
use curlew_protocol::byzantine::AuditorBehaviour;
use curlew_protocol::message::Message;
use curlew_protocol::{AuditorId, NodeId, codec};
use curlew_sim::{Config, Fault, Simulation};

use crate::support::*;

/// Returns 7 firms of 3 auditors.
fn create_config() -> Config {
    Config { auditor_counts: vec![3; 7], ..Config::new(0, 7) }
}

/// Submits enough payments of two members for every auditor to use the relay.
fn submit_payments(simulation: &mut Simulation) -> Vec<usize> {
    [MEMBER, OTHER_MEMBER].map(|member| simulation.submit_payments(member, 30, 0)).concat()
}

fn wait_for_verdicts(simulation: &mut Simulation, payments: Vec<usize>) {
    for payment in payments {
        assert!(wait_for_state(simulation, payment, Wait::Verdict).get_outcome().is_some());
    }
}

/// Drops the messages that match `is_dropped`, and stalls the ledger once all payments are accepted.
fn assert_verdicts_without_ledger(config: Config, is_dropped: fn(&Message<'_>) -> bool) {
    let mut simulation = start_simulation(config);
    let dropped = capture_frames(&mut simulation, false, is_dropped);
    let payments = submit_payments(&mut simulation);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 60));
    simulation.begin_fault(Fault::LedgerStall);
    wait_for_verdicts(&mut simulation, payments);
    assert!(!dropped.borrow().is_empty());
    assert_clean(simulation);
}

#[test]
fn one_auditor_of_each_firm_sends_its_answers() {
    let mut simulation = start_simulation(Config { max_link_delay_ms: 1, ..create_config() });
    let answers = capture_frames(&mut simulation, true, |it| matches!(it, Message::Answers(_)));
    let payments = submit_payments(&mut simulation);
    wait_for_verdicts(&mut simulation, payments);
    let senders: BTreeSet<_> = answers.borrow().iter().map(|&(sender, ..)| sender).collect();
    assert_eq!(senders.len(), 7);
    assert_clean(simulation);
}

#[test]
fn holders_finish_without_the_ledger_when_every_relay_drops_their_messages() {
    assert_verdicts_without_ledger(create_config(), |message| {
        matches!(message, Message::RelayAnswers(_) | Message::RelayVotes(_))
    });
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
fn auditor_relays_nothing_for_another_firm() {
    let mut simulation = start_simulation(create_config());
    let relayed =
        capture_frames(&mut simulation, true, |it| matches!(it, Message::RelayAnswers(_)));
    let payments = submit_payments(&mut simulation);
    wait_for_verdicts(&mut simulation, payments);
    simulation.run_for(1000);
    let frame = relayed.borrow()[0].2.clone();
    let answers = capture_frames(&mut simulation, true, |it| matches!(it, Message::Answers(_)));
    let [relay, same_firm, other_firm] = [0, 1, 3].map(|index| NodeId::Auditor(AuditorId(index)));
    for (sender, is_relayed) in [(other_firm, false), (same_firm, true)] {
        simulation.send_frame(sender, relay, frame.clone());
        simulation.run_for(200);
        assert_eq!(!answers.borrow().is_empty(), is_relayed);
    }
}

/// Returns 7 firms that are large enough to receive answers through their relays.
fn create_large_config() -> Config {
    Config { auditor_counts: vec![9; 7], max_link_delay_ms: 1, ..Config::new(0, 7) }
}

#[test]
fn large_firms_exchange_answers_between_their_relays() {
    let mut simulation = start_simulation(create_large_config());
    let answers = capture_frames(&mut simulation, true, |message| {
        matches!(message, Message::Answers(_) | Message::InboundAnswers(_))
    });
    let payments = submit_payments(&mut simulation);
    wait_for_verdicts(&mut simulation, payments);
    let links: BTreeSet<_> = answers.borrow().iter().map(|&(from, to, _)| (from, to)).collect();
    assert_eq!(links.len(), 7 * 6);
    assert_clean(simulation);
}

#[test]
fn holders_finish_without_the_ledger_when_every_relay_drops_inbound_answers() {
    assert_verdicts_without_ledger(create_large_config(), |message| {
        matches!(message, Message::InboundAnswers(_))
    });
}

#[test]
fn forwarded_answers_count_only_from_the_own_firm_and_accuse_nobody() {
    let mut simulation = start_simulation(create_large_config());
    let forwarded =
        capture_frames(&mut simulation, false, |it| matches!(it, Message::ForwardedAnswers(_)));
    submit_payments(&mut simulation);
    assert!(simulation.run_until(TIMEOUT_MS, |_| !forwarded.borrow().is_empty()));
    let (relay, holder, frame) = forwarded.borrow()[0].clone();
    let NodeId::Auditor(id) = holder else { unreachable!() };
    let Ok(Message::ForwardedAnswers(mut answers)) = codec::decode(&frame) else { unreachable!() };
    answers.iter_mut().for_each(|(_, answer)| answer.bytes[0] ^= 1);
    let altered = Message::ForwardedAnswers(answers).to_frame();
    let other_firm = NodeId::Auditor(AuditorId((id.0 + 9) % 63));
    deliver_all_frames(&mut simulation);
    for (sender, frame, is_counted) in
        [(other_firm, &frame, false), (relay, &altered, false), (relay, &frame, true)]
    {
        simulation.send_frame(sender, holder, frame.clone());
        simulation.run_for(20);
        let statistics = simulation.get_auditor(id).unwrap().statistics();
        assert_eq!(statistics.evaluated_count > 0, is_counted);
        assert!(statistics.invalid_answer_counts.is_empty());
    }
}
