//! Certificates and advices, as a verifier with nothing but the genesis sees them.

use std::sync::Arc;
use std::thread;

use curlew_api::Wait;
use curlew_beacon::KeyAttestation;
use curlew_proof::{CompiledPolicy, OPENING_LENGTH, Opening};
use curlew_protocol::block::Event;
use curlew_protocol::byzantine::MemberBehaviour;
use curlew_protocol::gateway::SessionId;
use curlew_protocol::{Certificate, CertificateError};
use curlew_rules::{Currency, Payment, SettlementDate};
use curlew_sim::{Config, Simulation};
use serde_json::Value;

use crate::support::*;

/// Returns the certificate of one transaction of a batch of 3, from another member's gateway.
fn create_certificate() -> (Simulation, Certificate) {
    let mut simulation = start_simulation(Config::new(0, 12));
    let payments = simulation.submit_payments(MEMBER, 3, 0);
    let position = wait_for_state(&mut simulation, payments[1], Wait::Verdict).get_position();
    simulation.run_for(1000);
    let certificate = simulation.request_certificate(OTHER_MEMBER, position.unwrap()).unwrap();
    assert!(certificate.verify(simulation.fixture().network.genesis()).is_ok());
    (simulation, certificate)
}

#[test]
fn three_signatures_are_too_few_even_if_one_is_repeated() {
    let (simulation, mut certificate) = create_certificate();
    let genesis = simulation.fixture().network.genesis();
    certificate.proof.votes.truncate(3);
    certificate.claims.signers.truncate(3);
    assert!(matches!(certificate.verify(genesis), Err(CertificateError::TooFewSignatures(3))));
    certificate.proof.votes.push(certificate.proof.votes[0].clone());
    assert!(matches!(certificate.verify(genesis), Err(CertificateError::DuplicateSigner(_))));
}

#[test]
fn valid_signature_from_outside_the_committee_does_not_count() {
    let (simulation, mut certificate) = create_certificate();
    let network = &simulation.fixture().network;
    let holders = simulation.batches()[&1].list_holders(1);
    let outsider = network.auditors().find(|auditor| !holders.contains(auditor)).unwrap();
    let (_, signed) = sign_vote(&simulation, network, outsider, certificate.proof.votes[3].vote);
    assert!(signed.verify(network).is_ok());
    certificate.proof.votes[3] = signed;
    let error = certificate.verify(network.genesis()).unwrap_err();
    assert!(matches!(error, CertificateError::SignerOutsideCommittee(id) if id == outsider));
}

#[test]
fn beacon_key_with_an_attestation_that_proves_nothing_is_rejected() {
    let (simulation, certificate) = create_certificate();
    let network = &simulation.fixture().network;
    let first = certificate.proof.beacon_key.attestations[0].clone();
    for signer in [
        first.signer,
        network.genesis().firms[11].ledger_key,
        network.genesis().members[0].public_key,
    ] {
        let mut padded = certificate.proof.beacon_key.clone();
        padded.attestations.push(KeyAttestation { signer, ..first.clone() });
        assert!(network.verify_beacon_key(&padded).is_err());
    }
}

/// Returns the JSON pointer of every leaf of `value` with a changed leaf of the same type.
fn list_alterations(value: &Value, pointer: &str) -> Vec<(String, Value)> {
    let descend = |key: &str, child| list_alterations(child, &format!("{pointer}/{key}"));
    let altered = match value {
        Value::Object(fields) => {
            return fields.iter().flat_map(|(key, it)| descend(key, it)).collect();
        }
        Value::Array(items) if !items.is_empty() => {
            return (0..)
                .zip(items)
                .flat_map(|(index, it)| descend(&index.to_string(), it))
                .collect();
        }
        Value::Array(_) => vec![0].into(),
        Value::Number(number) => (number.as_u64().unwrap() + 1).into(),
        Value::String(text) => match text.as_str() {
            "pass" => "fail".into(),
            "fail" => "pass".into(),
            "EUR" => "USD".into(),
            "Two" => "Six".into(),
            "Six" | "Twelve" => "Two".into(),
            _ => format!("{}{}", &text[..text.len() - 1], if text.ends_with('1') { 2 } else { 1 })
                .into(),
        },
        Value::Bool(_) | Value::Null => panic!("{pointer} has an unexpected type"),
    };
    vec![(pointer.to_owned(), altered)]
}

#[test]
fn every_altered_leaf_invalidates_the_certificate() {
    let (simulation, certificate) = create_certificate();
    let genesis = simulation.fixture().network.genesis();
    let document = serde_json::to_value(certificate).unwrap();
    let is_valid = |document| {
        serde_json::from_value::<Certificate>(document).is_ok_and(|it| it.verify(genesis).is_ok())
    };
    let alterations = list_alterations(&document, "");
    assert!(alterations.len() > 100);
    // Another thread has no memoized beacon signatures, so it computes the pairings.
    thread::scope(|scope| {
        scope.spawn(|| {
            assert!(is_valid(document.clone()));
            for (pointer, leaf) in alterations {
                let mut altered = document.clone();
                *altered.pointer_mut(&pointer).unwrap() = leaf;
                assert!(!is_valid(altered), "{pointer}");
            }
        });
    });
}

/// Returns whether a payment and an opening open the commitment of the accepted `payment`, with that
/// payment and its true opening.
fn prepare_advice(
    simulation: &mut Simulation,
    payment: usize,
) -> (impl Fn(&Payment, &Opening) -> bool + use<>, Payment, Opening) {
    let position = wait_for_state(simulation, payment, Wait::Verdict).get_position().unwrap();
    let inclusion = simulation.request_certificate(MEMBER, position).unwrap().proof.inclusion;
    let policy = CompiledPolicy::new(Arc::new(simulation.policies()[0].clone()));
    let (batch, tagged) = (&simulation.batches()[&position].batch, simulation.get_payment(payment));
    let keystore = simulation.fixture().get_keystore(GATEWAY);
    let session = list_events(simulation).find_map(|event| match *event {
        Event::SessionOpened(opened)
            if (opened.member, opened.session) == (MEMBER, batch.session) =>
        {
            Some(SessionId { number: opened.session, nonce: opened.nonce })
        }
        _ => None,
    });
    let (network, sequence) = (&simulation.fixture().network, batch.parts[0].sequence);
    let opening =
        tagged.create_opening(network, &*keystore, &policy, session.unwrap(), sequence).unwrap();
    let is_opened =
        move |payment: &_, opening: &_| inclusion.is_opened_by(&policy, payment, opening);
    (is_opened, tagged.payment.clone(), opening)
}

#[test]
fn advice_opens_only_the_committed_payment() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let index = submit_payment(&mut simulation, MEMBER);
    let (is_opened, payment, opening) = prepare_advice(&mut simulation, index);
    assert!(is_opened(&payment, &opening));
    for index in (0..OPENING_LENGTH).step_by(32) {
        let mut bytes = opening.to_bytes();
        bytes[index] ^= 1;
        assert!(!is_opened(&payment, &Opening::from_bytes(&bytes).unwrap()), "byte {index}");
    }
    let alterations: [fn(&mut Payment); 6] = [
        |payment| payment.amount -= 1,
        |payment| payment.member = OTHER_MEMBER,
        |payment| payment.counterparty.0 = (payment.counterparty.0 + 1) % 3,
        |payment| payment.currency = Currency(*b"USD"),
        |payment| payment.settlement_date = SettlementDate(1),
        |payment| payment.screening_keys.swap(0, 1),
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut altered = payment.clone();
        alter(&mut altered);
        assert!(!is_opened(&altered, &opening), "alteration {index}");
    }
}

#[test]
fn advice_fails_if_one_share_is_off_the_cubic() {
    let faulty_members = [(MEMBER, MemberBehaviour::InconsistentShares)].into();
    let mut simulation = start_simulation(Config { faulty_members, ..Config::new(0, 7) });
    let index = simulation.submit_payments(MEMBER, 1, usize::MAX)[0];
    let is_accepted = |it: &Simulation| it.get_state(index).unwrap().get_position().is_some();
    assert!(simulation.run_until(TIMEOUT_MS, is_accepted));
    let (is_opened, payment, opening) = prepare_advice(&mut simulation, index);
    assert!(!is_opened(&payment, &opening));
}
