//! Cheating members, alone and with lying auditors.

use std::collections::{BTreeMap, BTreeSet};

use curlew_api::{PaymentState, RefusalReason, Wait};
use curlew_crypto::Digest;
use curlew_messages::byzantine::{AuditorBehaviour, Behaviour, MemberBehaviour};
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_messages::report::Vote;
use curlew_messages::{Network, NodeId, codec};
use curlew_rules::Outcome;
use curlew_sim::{Config, Invariant, PlantedBug, Simulation};

use crate::support::*;

fn start_with_cheater(seed: u64, behaviour: MemberBehaviour) -> Simulation {
    start_simulation(Config {
        faulty_members: [(MEMBER, behaviour)].into(),
        ..Config::new(seed, 7)
    })
}

#[test]
fn three_liars_and_a_cheating_member_produce_no_conflicting_or_false_verdict() {
    use AuditorBehaviour::*;
    for (seed, (name, behaviour)) in (0..).zip(Behaviour::ALL) {
        let Behaviour::Member(behaviour) = behaviour else { continue };
        for lie in [WrongAnswers, WrongVotes, EquivocatingVotes, DiscardedShares, SelectiveSilence]
        {
            let mut simulation = start_simulation(Config {
                faulty_auditors: [1, 3, 6].map(|index| (AuditorId(index), lie)).into(),
                faulty_members: [(MEMBER, behaviour)].into(),
                ..Config::new(seed, 7).with_substitute_firm()
            });
            for _ in 0..4 {
                simulation.submit_payments(MEMBER, 2, 0);
                let state = complete_payment(&mut simulation, OTHER_MEMBER);
                assert!(state.get_outcome().is_some(), "{name} with {lie:?}");
            }
            assert_eq!(simulation.finish().violations, [], "{name} with {lie:?}");
        }
    }
}

#[test]
fn false_outcome_is_ill_formed() {
    let mut simulation = start_with_cheater(0, MemberBehaviour::FalseOutcome);
    for _ in 0..12 {
        assert_eq!(
            complete_payment(&mut simulation, MEMBER).get_outcome(),
            Some(Outcome::IllFormed)
        );
    }
    assert_clean(simulation);
}

#[test]
fn member_cannot_pin_an_old_policy() {
    let mut simulation = start_with_cheater(0, MemberBehaviour::OldPolicy);
    assert!(complete_payment(&mut simulation, MEMBER).get_outcome().is_some());
    simulation.change_policy();
    simulation.run_for(1000);
    submit_payment(&mut simulation, MEMBER);
    simulation.run_for(20_000);
    // Sequence 1 claims version 2 and is refused. Its retry names version 1 and is never ordered.
    let sequences = simulation.batches().values().map(|truth| truth.batch.parts[0].sequence);
    assert_eq!(sequences.collect::<Vec<_>>(), [0, 1]);
    assert_eq!(count_accepted(&simulation), 1);
    assert_clean(simulation);
}

/// Returns a simulation whose cheater repeats refused payments without end, in batches that overlap.
fn start_with_persistent_cheater(planted_bug: Option<PlantedBug>) -> Simulation {
    start_with_repeated_payments(MemberBehaviour::OldChallenge, planted_bug)
}

fn start_with_repeated_payments(
    behaviour: MemberBehaviour,
    planted_bug: Option<PlantedBug>,
) -> Simulation {
    let faulty_members = [(MEMBER, behaviour)].into();
    let mut simulation =
        start_simulation(Config { faulty_members, planted_bug, ..Config::new(0, 7) });
    for _ in 0..4 {
        simulation.submit_payments(MEMBER, 1, usize::MAX);
        simulation.run_for(1000);
    }
    simulation
}

#[test]
fn cheater_that_always_has_an_open_batch_is_no_violation_of_quiescence() {
    let mut simulation = start_with_persistent_cheater(None);
    submit_payment(&mut simulation, OTHER_MEMBER);
    let result = simulation.finish();
    assert_eq!(result.violations, []);
    assert!(result.duration_ms > TIMEOUT_MS, "the cheater was idle before the timeout");
}

#[test]
fn persistent_cheater_hides_no_unsettled_batch_of_its_own() {
    let simulation = start_with_persistent_cheater(Some(PlantedBug::CorruptedAnswers));
    let expected = format!("at {} ms, batch 1 is not settled", simulation.now_ms() + 65_000);
    let violation = simulation.finish().violations.swap_remove(0);
    assert_eq!((violation.invariant, violation.description), (Invariant::Quiescence, expected));
}

#[test]
fn persistent_cheater_hides_no_settled_batch_on_a_disk() {
    let simulation = start_with_repeated_payments(
        MemberBehaviour::InconsistentShares,
        Some(PlantedBug::SkippedErasure),
    );
    let expected =
        format!("at {} ms, AuditorId(0) keeps a settled batch open", simulation.now_ms() + 65_000);
    assert_eq!(get_first_quiescence_violation(simulation), expected);
}

#[test]
fn persistent_cheater_hides_no_disk_that_stalls_past_the_timeout() {
    let mut simulation = start_with_persistent_cheater(None);
    // The stall ends within the 15 s for which the cheater would be paused.
    simulation.stall_disk(AuditorId(0), 70_000);
    let expected =
        format!("at {} ms, AuditorId(0) has an unsynced write", simulation.now_ms() + 65_000);
    assert_eq!(get_first_quiescence_violation(simulation), expected);
}

fn get_first_quiescence_violation(simulation: Simulation) -> String {
    let mut violations = simulation.finish().violations.into_iter();
    violations.find(|it| it.invariant == Invariant::Quiescence).unwrap().description
}

#[test]
fn proof_with_the_challenges_of_an_earlier_block_is_refused() {
    let mut simulation = start_with_cheater(0, MemberBehaviour::OldChallenge);
    assert!(complete_payment(&mut simulation, MEMBER).get_outcome().is_some());
    assert_eq!(
        complete_payment(&mut simulation, MEMBER),
        PaymentState::Refused(RefusalReason::TooFewAuditors)
    );
    assert_clean(simulation);
}

#[test]
fn every_attempt_has_a_fresh_commitment() {
    let mut simulation = start_simulation(Config::new(0, 7));
    capture_frames(&mut simulation, false, |message| matches!(message, Message::Deal(_)));
    assert_eq!(
        complete_payment(&mut simulation, MEMBER),
        PaymentState::Refused(RefusalReason::TooFewAuditors)
    );
    let records = simulation.batches().values().map(|batch| batch.records[0]);
    let commitments: BTreeSet<_> = records.map(|record| record.commitment.0).collect();
    assert_eq!((simulation.batches().len(), commitments.len()), (3, 3));
}

#[test]
fn holder_acknowledges_one_of_two_proofs_and_answers_only_under_the_accepted_one() {
    let faulty_members = [(MEMBER, MemberBehaviour::TwoProofRoots)].into();
    let mut simulation =
        start_simulation(Config { faulty_members, ..Config::new(0, 7).with_substitute_firm() });
    let entries =
        capture_frames(&mut simulation, true, |message| matches!(message, Message::Entry(_)));
    let mut outcomes = BTreeSet::new();
    // The beacon decides which proof a batch gets, if any.
    for count in 0..100 {
        if count >= 12 && outcomes.len() == 2 {
            break;
        }
        let outcome = complete_payment(&mut simulation, MEMBER).get_outcome();
        outcomes.extend(outcome.map(|outcome| outcome == Outcome::IllFormed));
    }
    assert_eq!(outcomes.len(), 2, "each of the two proofs must be accepted at some time");
    let mut roots = BTreeMap::new();
    for (_, _, frame) in entries.borrow().iter() {
        let Ok(Message::Entry(entry)) = codec::decode(frame) else { continue };
        let Ok(Entry { body: EntryBody::Report(report), .. }) = codec::decode(entry) else {
            continue;
        };
        for acknowledgement in report.acknowledgements {
            let first = roots.entry((report.auditor, acknowledgement.batch));
            assert_eq!(*first.or_insert(acknowledgement.proof_root), acknowledgement.proof_root);
        }
    }
    // A verdict does not wait for the seventh holder's deal.
    let is_closed = |simulation: &Simulation| simulation.batches().values().all(|it| it.is_closed);
    assert!(simulation.run_until(TIMEOUT_MS, is_closed));
    for auditor in simulation.fixture().network.auditors().take(7) {
        let statistics = simulation.get_auditor(auditor).unwrap().statistics();
        assert_eq!(statistics.verified_share_count, simulation.batches().len() as u64);
        assert_eq!(statistics.invalid_answer_counts, [].into(), "answers under the other root");
    }
    assert_clean(simulation);
}

#[test]
fn proof_path_for_another_tree_shape_is_rejected() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let deals =
        capture_frames(&mut simulation, false, |message| matches!(message, Message::Deal(_)));
    submit_payment(&mut simulation, MEMBER);
    assert!(simulation.run_until(TIMEOUT_MS, |_| deals.borrow().len() == 7));
    deliver_all_frames(&mut simulation);
    for (sender, recipient, frame) in deals.take() {
        let Ok(Message::Deal(mut deal)) = codec::decode(&frame) else { unreachable!() };
        // The batch has 1 transaction, so a sibling would be room for a second proof.
        deal.proof_siblings.push(Digest([7; 32]));
        simulation.send_frame(sender, recipient, Message::Deal(deal).to_frame());
    }
    assert!(simulation.run_until(TIMEOUT_MS, |simulation| simulation.batches()[&1].is_closed));
    assert!(simulation.batches()[&1].acceptance.is_none());
    for auditor in simulation.fixture().network.auditors() {
        let statistics = simulation.get_auditor(auditor).unwrap().statistics();
        assert_eq!(statistics.invalid_deal_counts[&MEMBER], 1);
    }
}

#[test]
fn votes_bind_network_position_proof_root_and_policy_version() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let other_batch = complete_payment(&mut simulation, MEMBER).get_position().unwrap();
    let (payment, position) = accept_without_verdict(&mut simulation);
    let network = simulation.fixture().network.clone();
    let mut genesis = network.genesis().clone();
    genesis.parameters.silence_timeout_ms += 1;
    let other_network = Network::new(genesis).unwrap();
    let vote = create_vote(&simulation.batches()[&position], Outcome::IllFormed);
    // Returns whether the ledger, the gateway and a certificate take 4 such votes as a verdict.
    let mut count_votes = |signed_network: &Network, vote: Vote| {
        let mut evidence = simulation.get_gateway(MEMBER).unwrap().collect_evidence(position);
        for auditor in (0..4).map(AuditorId) {
            let (entry, signed) = sign_vote(&simulation, signed_network, auditor, vote);
            simulation.add_entry(entry);
            let frame = Message::Votes(vec![signed.clone()]).to_frame();
            simulation.send_frame(NodeId::Auditor(auditor), GATEWAY, frame);
            evidence.votes.push(signed);
        }
        simulation.run_for(500);
        [
            simulation.batches()[&position].verdicts.get(0).is_some(),
            simulation.get_state(payment).unwrap().satisfies(Wait::Verdict),
            evidence
                .assemble(&network, &simulation.fixture().beacon.certificate(), position)
                .is_some(),
        ]
    };
    assert_eq!(count_votes(&other_network, vote), [false; 3]);
    assert_eq!(count_votes(&network, Vote { batch: other_batch, ..vote }), [false; 3]);
    assert_eq!(count_votes(&network, Vote { proof_root: Digest([7; 32]), ..vote }), [false; 3]);
    assert_eq!(count_votes(&network, Vote { policy_version: 2, ..vote }), [false; 3]);
    assert_eq!(count_votes(&network, vote), [true; 3]);
}
