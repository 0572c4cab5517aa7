//! Messages that no correct node sends.

use std::collections::BTreeSet;

use curlew_api::Wait;
use curlew_crypto::Digest;
use curlew_messages::byzantine::{AuditorBehaviour, MemberBehaviour};
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::Message;
use curlew_messages::report::{Acknowledgement, Report, Vote};
use curlew_messages::{MAX_BATCH_SIZE, NodeId, Outcomes, codec};
use curlew_rules::Outcome;
use curlew_sim::{Config, Fault, FeedBehaviour};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::*;

const FAULTY_AUDITOR: AuditorId = AuditorId(5);

fn create_hostile_config() -> Config {
    Config {
        faulty_auditors: [(FAULTY_AUDITOR, AuditorBehaviour::EquivocatingVotes)].into(),
        faulty_members: [(OTHER_MEMBER, MemberBehaviour::TwoProofRoots)].into(),
        faulty_ledger_nodes: [(FirmId(1), FeedBehaviour::Forged)].into(),
        ..Config::new(0, 7).with_substitute_firm()
    }
}

#[test]
fn mutated_frames_of_byzantine_peers_do_no_harm() {
    let mut simulation = start_simulation(create_hostile_config());
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let captured = capture_frames(&mut simulation, true, |_| true);
    let mut payments = Vec::new();
    for _ in 0..300 {
        if random.random_ratio(1, 10) {
            payments.extend(simulation.submit_payments(MEMBER, 2, 0));
            simulation.submit_payments(OTHER_MEMBER, 2, 0);
        }
        simulation.run_for(10);
        // Each copy is of a frame in transit, so it meets the state that the original is meant for.
        let frames = captured.take();
        for (sender, recipient, frame) in frames.choose_multiple(&mut random, 100).cloned() {
            let sender = match sender {
                _ if matches!(recipient, NodeId::Ledger(_))
                    || recipient == NodeId::Auditor(FAULTY_AUDITOR) =>
                {
                    continue;
                }
                NodeId::Auditor(_) => NodeId::Auditor(FAULTY_AUDITOR),
                NodeId::Gateway(_) => NodeId::Gateway(OTHER_MEMBER),
                _ => NodeId::Ledger(FirmId(1)),
            };
            for prefix_length in [4, 16, frame.len()] {
                let mut bytes = frame.to_vec();
                bytes[random.random_range(0..prefix_length.min(frame.len()))] = random.random();
                simulation.send_frame(sender, recipient, bytes.into());
            }
        }
        captured.take();
    }
    for payment in payments {
        assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    }
    assert_clean(simulation);
}

#[test]
fn signed_reports_with_values_out_of_range_do_no_harm() {
    let mut simulation = start_simulation(create_hostile_config());
    let mut outcomes = Outcomes::default();
    (0..MAX_BATCH_SIZE).for_each(|index| outcomes.insert(index, Outcome::IllFormed));
    let payments = simulation.submit_payments(MEMBER, 3, 0);
    for height in (0..40).chain([u64::MAX]) {
        let acceptance = simulation.batches().get(&1).and_then(|batch| batch.acceptance);
        let proof_root = acceptance.map_or(Digest([height as u8; 32]), |it| it.proof_root);
        let (batches, indices) = ([0, 1, 2, 4, u64::MAX], outcomes.indices());
        let report = Report {
            auditor: FAULTY_AUDITOR,
            height,
            disk_counter: Default::default(),
            acknowledgements: batches
                .map(|batch| Acknowledgement { batch, proof_root, indices })
                .into(),
            votes: batches
                .map(|batch| Vote { batch, proof_root, policy_version: 1, outcomes })
                .into(),
        };
        let keystore = simulation.fixture().get_keystore(NodeId::Auditor(FAULTY_AUDITOR));
        let entry =
            EntryBody::Report(report.clone()).sign(&simulation.fixture().network, &*keystore);
        let votes = Message::Votes(report.detach_votes(entry.signature).collect());
        simulation.send_frame(NodeId::Auditor(FAULTY_AUDITOR), GATEWAY, votes.to_frame());
        simulation.add_entry(simulation.fixture().sign_entry(entry.body));
        simulation.run_for(20);
    }
    for payment in payments {
        assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
    }
    assert_clean(simulation);
}

#[test]
fn auditor_verifies_relays_only_from_the_dealer_and_until_one_is_forged() {
    let mut simulation = start_simulation(Config::new(0, 7));
    capture_frames(&mut simulation, false, |message| {
        matches!(message, Message::Receipts(_) | Message::KeyReleases(_))
    });
    let payment = submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| count_accepted(simulation) == 1));
    let relays =
        capture_frames(&mut simulation, false, |message| matches!(message, Message::Acceptance(_)));
    let auditors = simulation.fixture().network.auditors().map(NodeId::Auditor).collect();
    simulation.begin_fault(Fault::OneWayPartition(list_ledger_nodes(&simulation), auditors));
    assert!(simulation.run_until(TIMEOUT_MS, |_| !relays.borrow().is_empty()));
    let relay = relays.borrow()[0].2.clone();
    let Ok(Message::Acceptance(mut forged)) = codec::decode(&relay) else { unreachable!() };
    forged.header.height += 1;
    let forged = Message::Acceptance(forged).to_frame();
    // An auditor answers exactly when it has verified the relay.
    let answers =
        capture_frames(&mut simulation, true, |message| matches!(message, Message::Answers(_)));
    let other_gateway = NodeId::Gateway(OTHER_MEMBER);
    for (sender, auditor, frame) in [
        (other_gateway, 0, &relay),
        (GATEWAY, 1, &forged),
        (GATEWAY, 1, &relay),
        (other_gateway, 2, &forged),
        (GATEWAY, 2, &relay),
    ] {
        simulation.send_frame(sender, NodeId::Auditor(AuditorId(auditor)), frame.clone());
        simulation.run_for(100);
    }
    let senders: BTreeSet<_> = answers.borrow().iter().map(|&(sender, ..)| sender).collect();
    assert_eq!(senders, [NodeId::Auditor(AuditorId(2))].into());
    assert!(wait_for_state(&mut simulation, payment, Wait::Verdict).get_outcome().is_some());
}

#[test]
fn forged_votes_do_not_displace_the_valid_ones_that_arrive_with_them() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let votes = capture_frames(&mut simulation, false, |it| matches!(it, Message::Votes(_)));
    let payment = submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| !simulation.batches().is_empty()));
    // Otherwise the ledger can settle the batch before the last holders vote.
    simulation.begin_fault(Fault::LedgerStall);
    assert!(simulation.run_until(TIMEOUT_MS, |_| votes.borrow().len() == 7));
    deliver_all_frames(&mut simulation);
    for (index, (sender, _, frame)) in votes.take().into_iter().enumerate() {
        let Ok(Message::Votes(mut votes)) = codec::decode(&frame) else { unreachable!() };
        votes[0].signature.0[40] ^= u8::from(index < 3);
        simulation.send_frame(sender, GATEWAY, Message::Votes(votes).to_frame());
    }
    // The holders repeat their votes only after 600 ms.
    simulation.run_for(200);
    // In a stall, only 4 matching votes show the gateway the acceptance.
    assert_eq!(count_known_acceptances(&simulation, GATEWAY), 1);
    capture_frames(&mut simulation, false, |it| matches!(it, Message::Votes(_)));
    simulation.run_for(2500);
    assert!(simulation.get_state(payment).unwrap().satisfies(Wait::Verdict));
    assert!(simulation.request_certificate(MEMBER, 1).is_some());
    assert_clean(simulation);
}
