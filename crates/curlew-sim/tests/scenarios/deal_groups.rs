//! An auditor stores, acknowledges, answers and votes for the batches of one block together.

use std::collections::BTreeSet;

use curlew_api::Wait;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_rules::MemberId;
use curlew_sim::{Config, Simulation};

use crate::support::*;

const MEMBER_COUNT: u8 = 24;

fn start_with_many_members(config: Config) -> Simulation {
    let config = Config { member_count: MEMBER_COUNT.into(), block_interval_ms: 200, ..config };
    let mut simulation = start_simulation(config);
    // The auditors learn the block interval.
    for _ in 0..3 {
        complete_payment(&mut simulation, MEMBER);
    }
    // The seventh holder's acknowledgement can follow the verdict.
    assert!(
        simulation.run_until(TIMEOUT_MS, |it| it.batches().values().all(|batch| batch.is_closed))
    );
    simulation
}

fn submit_from_each_member(simulation: &mut Simulation) -> Vec<usize> {
    (0..MEMBER_COUNT).map(|member| submit_payment(simulation, MemberId(member))).collect()
}

fn count_acknowledgements(message: &Message<'_>) -> usize {
    let Message::Entry(entry) = message else { return 0 };
    match codec::decode(entry) {
        Ok(Entry { body: EntryBody::Report(report), .. }) => report.acknowledgements.len(),
        _ => 0,
    }
}

#[test]
fn first_report_acknowledges_most_deals_of_the_block() {
    // The deals arrive one after another. A random outlier could exceed the wait for a group.
    let config = Config { max_link_delay_ms: 0, max_work_delay_ms: 0, ..Config::new(0, 7) };
    let mut simulation = start_with_many_members(config);
    simulation.set_frame_delay(|sender, recipient, _| match (sender, recipient) {
        (NodeId::Gateway(member), NodeId::Auditor(_)) => u64::from(member.0 / 2),
        _ => 0,
    });
    let reports = capture_frames(&mut simulation, true, |it| count_acknowledgements(it) > 0);
    for payment in submit_from_each_member(&mut simulation) {
        wait_for_state(&mut simulation, payment, Wait::Accepted);
    }
    let mut senders = BTreeSet::new();
    for (_, _, frame) in reports.take().iter().filter(|(sender, ..)| senders.insert(*sender)) {
        let count = count_acknowledgements(&codec::decode(frame).unwrap());
        assert!(count > usize::from(MEMBER_COUNT / 2), "{count} acknowledgements");
    }
    assert_eq!(senders.len(), 7);
    assert_clean(simulation);
}

#[test]
fn deal_is_acknowledged_although_the_other_members_withhold_theirs() {
    let mut simulation = start_with_many_members(Config::new(0, 7));
    simulation.set_frame_filter(|sender, _, frame| {
        sender == GATEWAY || !matches!(codec::decode(frame), Ok(Message::Deal(_)))
    });
    let payment = submit_from_each_member(&mut simulation)[usize::from(MEMBER.0)];
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
}

#[test]
fn small_batches_share_their_answer_and_vote_messages() {
    const FIRM_COUNT: usize = 12;
    const BLOCK_COUNT: usize = 40;
    let member_count = MEMBER_COUNT.into();
    let config = Config { member_count, block_interval_ms: 200, ..Config::new(0, FIRM_COUNT) };
    let mut simulation = start_simulation(config);
    let frames = capture_frames(&mut simulation, true, |_| true);
    for _ in 0..BLOCK_COUNT {
        for payment in submit_from_each_member(&mut simulation) {
            wait_for_state(&mut simulation, payment, Wait::Verdict);
        }
    }
    let (mut answer_count, mut plain_count, mut vote_count) = (0, 0, 0);
    for (.., frame) in frames.take() {
        match (codec::decode(&frame), decode_entry(&frame)) {
            (Ok(Message::EncryptedAnswers(_)), _) => answer_count += 1,
            (Ok(Message::Answers(_)), _) => plain_count += 1,
            (_, Some(EntryBody::Report(report))) if !report.votes.is_empty() => vote_count += 1,
            _ => {}
        }
    }
    // Each round has about one message for each pair of firms.
    let count_rounds = |count: usize| count as f64 / (BLOCK_COUNT * FIRM_COUNT.pow(2)) as f64;
    assert!((0.5..2.2).contains(&count_rounds(answer_count)), "{answer_count} answer messages");
    assert!(count_rounds(plain_count) < 0.5, "{plain_count} messages with plain answers");
    assert!((0.5..4.0).contains(&count_rounds(vote_count)), "{vote_count} vote messages");
    assert_clean(simulation);
}
