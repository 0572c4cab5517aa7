//! The rolling upgrade to the latest protocol version, which the feature `next-protocol` raises.

#[allow(dead_code)]
#[path = "scenarios/support.rs"]
mod support;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use curlew_api::Wait;
use curlew_ledger::{BlockInput, Ledger};
use curlew_messages::activation::{Activation, ReleaseAttestation};
use curlew_messages::block::{Event, SkippableEvent};
use curlew_messages::entry::EntryBody;
use curlew_messages::maintenance::reaudit::Rule;
use curlew_messages::maintenance::{
    ApprovalOutcome, ApprovalRequest, MaintenanceEvent, Motion, Proposal,
};
use curlew_messages::roster::{RosterChange, RosterChanges};
use curlew_messages::upgrade::ProtocolChange::{self, Activate, Prepare, Require, RequireForced};
use curlew_messages::{FirmId, NodeId, ProtocolVersion};
use curlew_rules::{PaymentRecord, SizeClass};
use curlew_sim::{Config, DiskState, Fault, Simulation};

use self::support::{
    MEMBER, TIMEOUT_MS, assert_clean, complete_payment, start_simulation, wait_for_state,
};

const PREVIOUS: u8 = NEXT - 1;
const NEXT: u8 = ProtocolVersion::LATEST as u8;
const ACTIVATE: ProtocolChange = Activate { version: NEXT, is_forced: false };
const FORCE: ProtocolChange = Activate { version: NEXT, is_forced: true };

fn start_previous_version(seed: u64) -> Simulation {
    start_simulation(Config { genesis_version: PREVIOUS.into(), ..Config::new(seed, 12) })
}

/// Returns the ledger's reason if it refuses `motion`.
fn decide_motion(simulation: &mut Simulation, motion: &Motion) -> Result<(), String> {
    let height = simulation.blocks().len() as u64;
    let get_decision = |it: &Simulation| {
        let mut decisions = it.get_status().decisions.into_iter();
        decisions.find(|it| it.height > height && it.motion == motion.compute_digest())
    };
    simulation.approve_motion(motion);
    assert!(simulation.run_until(TIMEOUT_MS, |it| get_decision(it).is_some()), "{motion:?}");
    get_decision(simulation).unwrap().result.map(drop)
}

fn change_protocol(simulation: &mut Simulation, change: ProtocolChange) {
    assert_eq!(decide_motion(simulation, &Motion::ChangeProtocol(change)), Ok(()), "{change:?}");
}

fn sign_attestations(simulation: &Simulation, count: u8) -> Vec<ReleaseAttestation> {
    let sign = |firm| {
        let keystore = simulation.fixture().get_keystore(NodeId::Ledger(firm));
        ReleaseAttestation::sign(simulation.network(), NEXT, firm, &*keystore)
    };
    (0..count).map(FirmId).map(sign).collect()
}

/// Returns whether `attestations` start the next version.
fn submit_activation(simulation: &mut Simulation, attestations: Vec<ReleaseAttestation>) -> bool {
    let body = EntryBody::Activation(NEXT, Activation { firm: FirmId(0), attestations });
    simulation.add_entry(simulation.fixture().sign_entry(body));
    simulation.run_until(3000, |it| it.network().versions().protocol_version == NEXT)
}

fn attest_version(simulation: &mut Simulation, count: u8) -> bool {
    submit_activation(simulation, sign_attestations(simulation, count))
}

fn has_state_digest(events: &[Event]) -> bool {
    events.iter().any(|it| matches!(it.decode_skippable(), Some(SkippableEvent::StateDigest(_))))
}

/// An advice opens a transaction only with the keys of its position, whenever the payment was admitted.
#[test]
fn payment_has_the_screening_keys_of_the_member_version_at_its_position() {
    let simulation = &mut start_simulation(Config { genesis_version: 4, ..Config::new(0, 12) });
    change_protocol(simulation, Prepare(5));
    change_protocol(simulation, Activate { version: 5, is_forced: false });
    let attestations = Vec::from_iter(simulation.network().firms().map(|firm| {
        let keystore = simulation.fixture().get_keystore(NodeId::Ledger(firm));
        ReleaseAttestation::sign(simulation.network(), 5, firm, &*keystore)
    }));
    let body = EntryBody::Activation(5, Activation { firm: FirmId(0), attestations });
    simulation.add_entry(simulation.fixture().sign_entry(body));
    assert!(simulation.run_until(3000, |it| it.network().versions().protocol_version == 5));

    let names = simulation.fixture().members.names().to_vec();
    let payments = Vec::from_iter((0..100).map(|index| {
        if index == 20 {
            simulation.approve_motion(&Motion::ChangeProtocol(RequireForced(5)));
        }
        simulation.run_for(20);
        simulation.submit_record(PaymentRecord {
            payment_id: format!("keys-{index}"),
            member: names[0].clone(),
            counterparty: names[1].clone(),
            debtor: "DEBTOR".into(),
            // Only the keys of version 5 include these 12 numbers.
            creditor: String::from_iter((0..12).map(|number| format!("N/77070838{number:02}/"))),
            amount: "12345.67".into(),
            currency: "EUR".into(),
            settlement_date: curlew_sim::FIRST_DATE.to_string(),
            ..PaymentRecord::default()
        })
    }));
    let mut versions = BTreeSet::new();
    simulation.run_for(5000);
    for payment in payments {
        let position = wait_for_state(simulation, payment, Wait::Verdict).get_position().unwrap();
        let certificate = simulation.request_certificate(MEMBER, position).unwrap();
        let version = simulation.network().get_member_version_at(position);
        let has_numbers = certificate.proof.inclusion.terms.size_class > SizeClass::Twelve;
        assert_eq!(has_numbers, version == ProtocolVersion::V5, "position {position}");
        versions.insert(version);
    }
    assert_eq!(versions.len(), 2);
}

#[test]
fn version_starts_only_with_the_motions_and_enough_attestations() {
    for (activation, required_count) in [(ACTIVATE, 11), (FORCE, 9)] {
        let simulation = &mut start_previous_version(0);
        assert!(!attest_version(simulation, 12), "no motion");
        assert!(decide_motion(simulation, &Motion::ChangeProtocol(activation)).is_err());
        change_protocol(simulation, Prepare(NEXT));
        assert!(!attest_version(simulation, 12), "only prepared");
        change_protocol(simulation, activation);
        let mut repeated = sign_attestations(simulation, required_count - 1);
        repeated.extend_from_within(..1);
        assert!(!submit_activation(simulation, repeated), "{activation:?}");
        assert!(attest_version(simulation, required_count), "{activation:?}");
        assert!(has_state_digest(&simulation.blocks().last().unwrap().certified.result.events));
        assert_eq!(simulation.network().versions().member_version, PREVIOUS);
    }
}

#[test]
fn release_takes_part_in_the_start_of_a_version_that_it_lacks() {
    let (mut owned, version) = (start_simulation(Config::new(0, 12)), NEXT + 1);
    let simulation = &mut owned;
    change_protocol(simulation, Prepare(version));
    change_protocol(simulation, Activate { version, is_forced: false });
    let attestations = Vec::from_iter(simulation.network().firms().map(|firm| {
        let keystore = simulation.fixture().get_keystore(NodeId::Ledger(firm));
        ReleaseAttestation::sign(simulation.network(), version, firm, &*keystore)
    }));
    let body = EntryBody::Activation(version, Activation { firm: FirmId(0), attestations });
    simulation.add_entry(simulation.fixture().sign_entry(body));
    assert!(simulation.run_until(3000, |it| it.network().versions().protocol_version == version));
    assert!(has_state_digest(&simulation.blocks().last().unwrap().certified.result.events));
    assert!(complete_payment(simulation, MEMBER).get_outcome().is_some());
    assert_clean(owned);
}

#[test]
fn attestations_from_before_a_withdrawal_start_nothing() {
    let simulation = &mut start_previous_version(0);
    change_protocol(simulation, Prepare(NEXT));
    change_protocol(simulation, ACTIVATE);
    let stale = sign_attestations(simulation, 12);
    change_protocol(simulation, Prepare(NEXT));
    change_protocol(simulation, FORCE);
    assert!(!submit_activation(simulation, stale));
    assert!(attest_version(simulation, 12));
}

/// Submits the approvals of `change` by `firms`, and returns the outcomes of the receipts that `then` leads to.
fn list_outcomes(
    simulation: &mut Simulation,
    firms: std::ops::Range<u8>,
    change: ProtocolChange,
    then: impl FnOnce(&mut Simulation),
) -> Vec<ApprovalOutcome> {
    let (height, proposal) =
        (simulation.blocks().len() as u64, Proposal::Motion(Motion::ChangeProtocol(change)));
    for firm in firms.map(FirmId) {
        let request = ApprovalRequest {
            run_id: Some(height),
            ..ApprovalRequest::new(firm, height, proposal.clone())
        };
        simulation.add_entry(simulation.fixture().sign_entry(EntryBody::ApprovalRequest(request)));
    }
    simulation.run_for(1000);
    let height = simulation.blocks().len();
    then(simulation);
    simulation.run_for(3000);
    let results = simulation.blocks()[height..].iter().map(|it| &it.certified.result);
    Vec::from_iter(results.flat_map(|it| it.list_maintenance_events()).filter_map(|it| match it {
        MaintenanceEvent::ApprovalReceipt(receipt) => Some(receipt.outcome.clone()),
        _ => None,
    }))
}

#[test]
fn withdrawal_that_the_activation_overtakes_is_voided() {
    let simulation = &mut start_previous_version(0);
    change_protocol(simulation, Prepare(NEXT));
    change_protocol(simulation, ACTIVATE);
    let outcomes =
        list_outcomes(simulation, 0..4, Prepare(NEXT), |it| assert!(attest_version(it, 12)));
    assert!(matches!(outcomes[..], [ApprovalOutcome::Voided(_), _, _, _]), "{outcomes:?}");
    assert!(outcomes.iter().all(|it| *it == outcomes[0]), "{outcomes:?}");
}

#[test]
fn forced_requirement_completes_no_unforced_approvals() {
    let simulation = &mut start_previous_version(0);
    change_protocol(simulation, Prepare(NEXT));
    change_protocol(simulation, ACTIVATE);
    assert!(attest_version(simulation, 12));
    list_outcomes(simulation, 0..8, Require(NEXT), |_| {});
    list_outcomes(simulation, 8..9, RequireForced(NEXT), |_| {});
    assert_eq!(simulation.network().versions().member_version, PREVIOUS);
    change_protocol(simulation, RequireForced(NEXT));
    assert_eq!(simulation.network().versions().member_version, NEXT);
}

#[test]
fn withdrawal_after_the_start_of_the_version_is_refused() {
    let simulation = &mut start_previous_version(0);
    change_protocol(simulation, Prepare(NEXT));
    change_protocol(simulation, ACTIVATE);
    assert!(attest_version(simulation, 12));
    let reason = decide_motion(simulation, &Motion::ChangeProtocol(Prepare(NEXT))).unwrap_err();
    assert!(reason.contains("do not roll back"), "{reason}");
}

#[test]
fn ledger_node_attests_only_while_few_firms_have_lagging_auditors() {
    let simulation = &mut start_previous_version(0);
    let keystore = simulation.fixture().get_keystore(NodeId::Ledger(FirmId(0)));
    for (change, expected) in [
        (Prepare(NEXT), [false; 4]),
        (ACTIVATE, [true, true, false, false]),
        (FORCE, [true, true, true, false]),
    ] {
        change_protocol(simulation, change);
        let network = simulation.network();
        let actual = [0, 1, 2, 3].map(|lagging_count| {
            // The first lagging firm is down, and the others run the previous release.
            let versions = BTreeMap::from_iter(network.auditors().filter_map(|auditor| {
                let index = network.get_firm(auditor)?.0;
                let version = if index < lagging_count { PREVIOUS } else { NEXT };
                (index > 0 || version == NEXT).then_some((NodeId::Auditor(auditor), version))
            }));
            let signer = (FirmId(0), &*keystore as _);
            ReleaseAttestation::sign_if_ready(network, NEXT, signer, &versions).is_some()
        });
        assert_eq!(actual, expected, "{change:?}");
    }
}

#[test]
fn roster_motion_cannot_change_a_version() {
    let simulation = &mut start_previous_version(0);
    for change in [
        RosterChange::ChangeProtocol { change: Prepare(NEXT), first_position: 0 },
        RosterChange::StartProtocolVersion { version: NEXT, first_position: 0 },
    ] {
        let motion = Motion::ChangeRoster(RosterChanges(vec![change]));
        assert!(decide_motion(simulation, &motion).is_err(), "{motion:?}");
    }
}

#[test]
fn results_cover_the_state_only_while_an_upgrade_is_prepared() {
    for is_prepared in [false, true] {
        let simulation = &mut start_previous_version(0);
        if is_prepared {
            change_protocol(simulation, Prepare(NEXT));
        }
        let mut ledgers = [(); 2].map(|()| {
            let mut ledger = Ledger::new(simulation.network().clone());
            ledger.restore_snapshot(&simulation.ledger().to_snapshot()).unwrap();
            ledger
        });
        let first_height = simulation.blocks().len() as u64 + 1;
        let differing = (first_height..first_height + 128).filter(|&height| {
            // The second ledger records a further proposer, which no event shows.
            let proposers = [0, if height == first_height { 1000 } else { 0 }];
            let [first, second] = [0, 1].map(|index| {
                let block =
                    BlockInput { height, proposer: proposers[index], elapsed_ms: 1, entries: &[] };
                let result = ledgers[index].execute(block);
                ledgers[index].apply_beacon(simulation.network().id());
                result
            });
            assert_eq!(has_state_digest(&first.events), is_prepared && height % 64 == 0);
            first.compute_digest() != second.compute_digest()
        });
        assert_eq!(differing.count(), if is_prepared { 2 } else { 0 });
    }
}

/// The simulator's second replica restarts from snapshots, and must get each state digest.
#[test]
fn payments_jobs_and_restarts_continue_through_every_step() {
    for seed in 0..3 {
        let mut simulation = start_previous_version(seed);
        for step in [Some(Prepare(NEXT)), Some(ACTIVATE), None, Some(Require(NEXT))] {
            simulation.submit_payments(MEMBER, 20, 3);
            simulation.approve_motion(&Motion::Refresh);
            match step {
                Some(change) => change_protocol(&mut simulation, change),
                None => assert!(attest_version(&mut simulation, 11)),
            }
            let auditor = simulation.network().auditors().nth(seed as usize).unwrap();
            for node in
                [NodeId::Auditor(auditor), NodeId::Ledger(FirmId(1)), NodeId::Gateway(MEMBER)]
            {
                let fault = simulation.begin_fault(Fault::Crash(vec![node], DiskState::Current));
                simulation.end_fault(fault);
            }
            let height = simulation.blocks().len();
            while simulation.blocks().len() < height + 64 {
                assert!(complete_payment(&mut simulation, MEMBER).get_outcome().is_some());
            }
        }
        let list_results = || simulation.blocks().iter().map(|it| &it.certified.result);
        assert!(list_results().filter(|it| has_state_digest(&it.events)).count() >= 3);
        #[cfg(feature = "next-protocol")]
        {
            let first_position = simulation.network().get_first_position(NEXT.try_into().unwrap());
            for result in list_results() {
                let is_count = |it: &Event| {
                    matches!(it.decode_skippable(), Some(SkippableEvent::BatchCount(_)))
                };
                let orders_new_position = Some(result.header.next_position) > first_position
                    && result.events.iter().any(|it| matches!(it, Event::Ordered(_)));
                assert_eq!(result.events.iter().any(is_count), orders_new_position);
            }
        }
        assert_clean(simulation);
    }
}

#[test]
fn requirement_starts_a_policy_version_that_keeps_the_reaudits() {
    const ROUNDS_PER_CIRCUIT: u32 = 64;
    /// They screen the keys since a payment's first verdict, or all keys.
    const CIRCUITS_WITHOUT_BASELINE: [u32; 2] = [2, 3];

    let mut simulation = start_previous_version(0);
    let position = complete_payment(&mut simulation, MEMBER).get_position().unwrap();
    simulation.change_policy();
    simulation.run_for(3000);
    let (policy, _) = simulation.ledger().policy().unwrap();
    change_protocol(&mut simulation, Prepare(NEXT));
    change_protocol(&mut simulation, ACTIVATE);
    assert!(attest_version(&mut simulation, 11));
    let circuits = Rc::new(RefCell::new(BTreeSet::new()));
    let recorded = circuits.clone();
    simulation.set_fragment_filter(move |_, _, fragment| {
        recorded.borrow_mut().insert(fragment.round / ROUNDS_PER_CIRCUIT);
        true
    });
    let finish_reaudits = |simulation: &mut Simulation, count: usize| {
        assert!(simulation.run_until(TIMEOUT_MS, |it| {
            it.get_status().reaudits.iter().filter(|it| it.verdict_count == 1).count() == count
        }));
        circuits.take().iter().any(|circuit| CIRCUITS_WITHOUT_BASELINE.contains(circuit))
    };
    // This one runs while the policy version changes, and is the baseline of the next.
    simulation.request_reaudit(Rule::Sanctions, position..position + 1);
    change_protocol(&mut simulation, Require(NEXT));
    assert!(finish_reaudits(&mut simulation, 1));
    let (actual, _) = simulation.ledger().policy().unwrap();
    assert_eq!((actual.version, actual.digest), (policy.version + 1, policy.digest));
    simulation.request_reaudit(Rule::Sanctions, position..position + 1);
    assert!(!finish_reaudits(&mut simulation, 2));
    assert_clean(simulation);
}

#[test]
fn random_faults_during_an_upgrade_keep_every_invariant() {
    for seed in 0..8 {
        assert_eq!(curlew_sim::run_upgraded_seed(seed).violations, [], "seed {seed}");
    }
}
