//! Holders read each other's encrypted answers only once a quorum has receipted the whole batch.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use curlew_api::Wait;
use curlew_messages::answer_key::{KeyDeposit, KeyShare};
use curlew_messages::block::Event;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_rules::MemberId;
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::support::*;
use crate::witnesses::order_and_stall;

fn count_evaluations(simulation: &Simulation) -> u64 {
    let auditors = simulation.network().auditors().filter_map(|id| simulation.get_auditor(id));
    auditors.map(|auditor| auditor.statistics().evaluated_count).sum()
}

#[test]
fn nine_releases_give_the_verdict_without_a_plain_answer_and_eight_give_no_outcome() {
    for (witness_count, expected_count) in [(9, 7), (8, 0)] {
        let mut simulation =
            start_simulation(Config { max_link_delay_ms: 1, ..Config::new(0, 12) });
        simulation.set_frame_filter(move |sender, _, frame| match codec::decode(frame) {
            Ok(Message::KeyReleases(_)) => sender < NodeId::Ledger(FirmId(witness_count)),
            message => !matches!(message, Ok(Message::Answers(_))),
        });
        let (payment, _) = order_and_stall(&mut simulation, 1);
        simulation.run_for(500);
        assert_eq!(count_evaluations(&simulation), expected_count);
        // In a stall, only 4 matching votes show the gateway the acceptance.
        assert_eq!(count_known_acceptances(&simulation, GATEWAY), u64::from(expected_count > 0));
        simulation.run_for(2500);
        let outcome = simulation.get_state(payment).unwrap().get_outcome();
        assert_eq!(outcome.is_some(), expected_count > 0);
        deliver_all_frames(&mut simulation);
        assert_clean(simulation);
    }
}

#[test]
fn receipt_for_a_part_of_a_batch_releases_no_key() {
    let mut simulation = start_simulation(Config::new(0, 12));
    order_and_stall(&mut simulation, 250);
    let absent = simulation.batches()[&1].list_holders(0).into_iter().take(2);
    simulation.begin_fault(Fault::Isolation(absent.map(NodeId::Auditor).collect()));
    let frames = capture_frames(&mut simulation, true, |message| {
        matches!(message, Message::Receipts(_) | Message::KeyReleases(_))
    });
    simulation.run_for(5000);
    let frames = frames.take();
    assert!(!frames.is_empty());
    assert!(frames.iter().all(|it| matches!(codec::decode(&it.2), Ok(Message::Receipts(_)))));
    assert_clean(simulation);
}

#[test]
fn unaccepted_batch_withholds_only_its_own_keys() {
    let config = Config {
        member_count: 2,
        max_link_delay_ms: 1,
        block_interval_ms: 200,
        ..Config::new(0, 7)
    };
    let mut simulation = start_simulation(config);
    simulation.run_for(3000);
    simulation.set_frame_filter(|sender, recipient, frame| match codec::decode(frame) {
        Ok(Message::Deal(_)) => sender != GATEWAY || recipient >= NodeId::Auditor(AuditorId(2)),
        message => !matches!(message, Ok(Message::Answers(_))),
    });
    let [_, payment] = [MEMBER, MemberId(1)].map(|member| submit_payment(&mut simulation, member));
    let has_verdict =
        |it: &Simulation| it.get_state(payment).is_some_and(|it| it.get_outcome().is_some());
    assert!(simulation.run_until(1500, has_verdict));
    let heights = BTreeSet::from_iter(simulation.batches().values().map(|it| it.height));
    assert_eq!(
        (simulation.batches().len(), heights.len(), count_evaluations(&simulation)),
        (2, 1, 7)
    );
    deliver_all_frames(&mut simulation);
    assert_clean(simulation);
}

#[test]
fn wait_for_receipts_does_not_count_as_evaluation() {
    let config = Config {
        member_count: 2,
        max_link_delay_ms: 1,
        block_interval_ms: 200,
        ..Config::new(0, 7)
    };
    let mut simulation = start_simulation(config);
    simulation.run_for(3000);
    let held = capture_frames(&mut simulation, false, |it| {
        matches!(it, Message::Receipts(_) | Message::KeyReleases(_))
    });
    for member in [MEMBER, MemberId(1)] {
        submit_payment(&mut simulation, member);
    }
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches().len() == 2));
    let stall = simulation.begin_fault(Fault::LedgerStall);
    simulation.run_for(300);
    deliver_all_frames(&mut simulation);
    // The second batch gets too few receipts, but enough that the answers of the first wait for it.
    let mut releases = Vec::new();
    for (witness, holder, frame) in held.take() {
        let Ok(Message::Receipts(mut receipts)) = codec::decode(&frame) else {
            releases.push((witness, holder, frame));
            continue;
        };
        receipts.retain(|&(batch, _)| batch == 1 || witness < NodeId::Ledger(FirmId(4)));
        simulation.send_frame(witness, holder, Message::Receipts(receipts).to_frame());
    }
    // The keys complete the evaluations during that wait, which causes the votes.
    releases.into_iter().for_each(|(from, to, frame)| simulation.send_frame(from, to, frame));
    simulation.run_for(100);
    for auditor in simulation.network().auditors() {
        let stage_times = &simulation.get_auditor(auditor).unwrap().statistics().stage_times;
        let sums_ms = BTreeMap::from_iter(stage_times.iter().map(|(name, it)| (name, it.sum_ms)));
        assert!(
            sums_ms["audit_acceptance"] > 100 && sums_ms["audit_evaluation"] < 30,
            "{sums_ms:?}"
        );
    }
    simulation.end_fault(stall);
    assert_clean(simulation);
}

#[test]
fn deposit_of_another_node_or_for_another_submission_is_not_released() {
    let mut simulation = start_simulation(Config { member_count: 2, ..Config::new(0, 7) });
    let held = capture_frames(&mut simulation, false, |message| {
        matches!(message, Message::Deal(_) | Message::KeyDeposit(_))
    });
    order_and_stall(&mut simulation, 1);
    simulation.run_for(200);
    let holder = NodeId::Auditor(simulation.batches()[&1].list_holders(0)[0]);
    let releases =
        capture_frames(&mut simulation, false, |it| matches!(it, Message::KeyReleases(_)));
    for (gateway, recipient, frame) in held.take() {
        let Ok(Message::KeyDeposit(deposit @ KeyDeposit { session, sequence, .. })) =
            codec::decode(&frame)
        else {
            simulation.send_frame(gateway, recipient, frame);
            continue;
        };
        for (sender, deposit) in [
            (holder, deposit),
            (NodeId::Gateway(MemberId(1)), deposit),
            (gateway, KeyDeposit { sequence: sequence + 1, ..deposit }),
            (gateway, KeyDeposit { session: session + 1, ..deposit }),
        ] {
            simulation.send_frame(sender, recipient, Message::KeyDeposit(deposit).to_frame());
        }
    }
    simulation.run_for(500);
    assert_eq!((count_evaluations(&simulation), releases.borrow().len()), (7, 0));
    assert_clean(simulation);
}

#[test]
fn retry_after_a_refusal_has_other_keys_and_releases_none_of_the_refused_attempt() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let (keys, releases) = (Rc::new(RefCell::new(Vec::new())), Rc::new(RefCell::new(Vec::new())));
    let (dealt_keys, released_batches) = (keys.clone(), releases.clone());
    simulation.set_frame_filter(move |_, recipient, frame| match codec::decode(frame) {
        Ok(Message::Deal(deal)) => {
            dealt_keys
                .borrow_mut()
                .push(((deal.batch, recipient), codec::encode(&deal.answer_key)));
            deal.batch > 1 || recipient >= NodeId::Auditor(AuditorId(2))
        }
        Ok(Message::KeyDeposit(KeyDeposit { sequence, share, .. })) => {
            dealt_keys.borrow_mut().push(((sequence, recipient), share.0.to_vec()));
            true
        }
        Ok(Message::KeyReleases(releases)) => {
            released_batches.borrow_mut().extend(releases.iter().map(|&(batch, _)| batch));
            true
        }
        _ => true,
    });
    complete_payment(&mut simulation, MEMBER);
    // Each of 2 attempts has 7 holders' keys and 7 witnesses' shares.
    let keys = BTreeMap::from_iter(keys.take());
    assert_eq!((keys.len(), BTreeSet::from_iter(keys.values()).len()), (28, 28));
    assert_eq!(BTreeSet::from_iter(releases.take()), [2].into());
    assert_clean(simulation);
}

#[test]
fn each_submission_of_a_burst_is_in_one_batch_whose_key_suffices() {
    for genesis_version in [2, Config::new(0, 7).genesis_version] {
        let config = Config { genesis_version, max_link_delay_ms: 1, ..Config::new(0, 7) };
        let mut simulation = start_simulation(config);
        simulation.open_window(GATEWAY);
        let plain = capture_frames(&mut simulation, true, |it| matches!(it, Message::Answers(_)));
        let stall = simulation.begin_fault(Fault::LedgerStall);
        let mut payments = Vec::new();
        for _ in 0..7 {
            payments.extend(simulation.submit_payments(MEMBER, 100, 0));
            simulation.run_for(50);
        }
        simulation.end_fault(stall);
        for payment in payments {
            wait_for_state(&mut simulation, payment, Wait::Verdict);
        }
        let events = simulation.blocks().iter().flat_map(|block| &block.certified.result.events);
        let batches = Vec::from_iter(events.filter_map(|event| match event {
            Event::Ordered(batch) => Some(batch),
            _ => None,
        }));
        assert!(batches.len() > 1 && batches.iter().any(|batch| batch.parts.len() > 1));
        let sequences =
            Vec::from_iter(batches.iter().flat_map(|it| &it.parts).map(|it| it.sequence));
        assert_eq!(BTreeSet::from_iter(&sequences).len(), sequences.len());
        assert_eq!(plain.borrow().len(), 0, "genesis_version {genesis_version}");
        assert_clean(simulation);
    }
}

#[test]
fn flood_of_deposits_evicts_only_those_of_its_own_process() {
    for (sender, has_release) in [(NodeId::Gateway(OTHER_MEMBER), true), (GATEWAY, false)] {
        let mut simulation = start_simulation(Config { member_count: 2, ..Config::new(0, 7) });
        let held = capture_frames(&mut simulation, false, |it| matches!(it, Message::Deal(_)));
        order_and_stall(&mut simulation, 1);
        for firm in simulation.network().clone().firms() {
            for sequence in 0..256 {
                let deposit = KeyDeposit { session: u64::MAX, sequence, share: KeyShare([0; 16]) };
                let frame = Message::KeyDeposit(deposit).to_frame();
                simulation.send_frame(sender, NodeId::Ledger(firm), frame);
            }
        }
        simulation.run_for(200);
        let releases =
            capture_frames(&mut simulation, true, |it| matches!(it, Message::KeyReleases(_)));
        held.take()
            .into_iter()
            .for_each(|(from, to, frame)| simulation.send_frame(from, to, frame));
        simulation.run_for(500);
        assert_eq!(
            (count_evaluations(&simulation), !releases.borrow().is_empty()),
            (7, has_release)
        );
        assert_clean(simulation);
    }
}

#[test]
fn transaction_that_is_refused_after_three_releases_is_not_evaluated() {
    let mut simulation = start_simulation(Config::new(0, 12));
    let is_evidence = |frame: &_| decode_entry(frame).is_some_and(|it| it.is_evidence());
    simulation.set_frame_filter(move |_, recipient, frame| {
        recipient < NodeId::Ledger(FirmId(3)) || !is_evidence(frame)
    });
    let (_, stall) = order_and_stall(&mut simulation, 1);
    simulation.run_for(500);
    let witnesses = (0..3).map(|firm| NodeId::Ledger(FirmId(firm))).collect();
    simulation.begin_fault(Fault::Crash(witnesses, DiskState::Empty));
    simulation.clear_mempool();
    simulation.end_fault(stall);
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.batches()[&1].is_closed));
    assert!(simulation.batches()[&1].get_accepted().is_empty());
    deliver_all_frames(&mut simulation);
    assert_clean(simulation);
}

#[test]
fn false_key_shares_blame_no_holder_and_leave_the_verdict_to_plain_answers() {
    let mut simulation = start_simulation(Config::new(0, 12));
    let held = capture_frames(&mut simulation, false, |message| {
        matches!(message, Message::Receipts(_) | Message::KeyReleases(_))
    });
    let (payment, _) = order_and_stall(&mut simulation, 1);
    simulation.run_for(300);
    capture_frames(&mut simulation, false, |message| matches!(message, Message::GetAnswers(_)));
    for (witness, holder, mut frame) in held.take() {
        if let Ok(Message::KeyReleases(mut releases)) = codec::decode(&frame) {
            releases.iter_mut().for_each(|(_, share)| share.0[0] ^= 1);
            frame = Message::KeyReleases(releases).to_frame();
        }
        simulation.send_frame(witness, holder, frame);
    }
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    for id in simulation.network().auditors() {
        assert!(simulation.get_auditor(id).unwrap().statistics().invalid_answer_counts.is_empty());
    }
    assert_clean(simulation);
}

#[test]
fn holders_that_have_decrypted_the_outcome_send_no_plain_answer() {
    let mut simulation = start_simulation(Config { max_link_delay_ms: 1, ..Config::new(0, 12) });
    let frames = capture_frames(&mut simulation, true, |it| matches!(it, Message::Answers(_)));
    complete_payment(&mut simulation, MEMBER);
    simulation.run_for(2000);
    assert_eq!((count_evaluations(&simulation), frames.borrow().len()), (7, 0));
    assert_clean(simulation);
}

#[test]
fn plain_answer_of_a_holder_without_keys_makes_the_others_send_theirs() {
    for keyless_count in 1..=7 {
        let mut simulation = start_simulation(Config::new(0, 7));
        simulation.set_frame_filter(move |_, recipient, frame| match codec::decode(frame) {
            Ok(Message::KeyReleases(_)) => recipient >= NodeId::Auditor(AuditorId(keyless_count)),
            message => !matches!(message, Ok(Message::GetAnswers(_))),
        });
        order_and_stall(&mut simulation, 1);
        simulation.run_for(500);
        assert_eq!(count_evaluations(&simulation), 7, "keyless_count {keyless_count}");
        assert_clean(simulation);
    }
}
