//! Certificates and advices, as a verifier with nothing but the genesis sees them.

use std::sync::Arc;
use std::thread;

use curlew_api::Wait;
use curlew_beacon::KeyAttestation;
use curlew_indexer::SessionId;
use curlew_indexer::index::PaymentRow;
use curlew_messages::block::SignedResult;
use curlew_messages::byzantine::MemberBehaviour;
use curlew_messages::certificate::advice::{AdviceError, AdvisedTransaction, BlockLeaves};
use curlew_messages::certificate::{Certificate, CertificateError};
use curlew_messages::codec::Stored;
use curlew_proof::{CompiledPolicy, OPENING_LENGTH, Opening};
use curlew_rules::{Currency, Outcome, Payment, SettlementDate};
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
fn keys_of_4_holders_cannot_forge_a_final_certificate_in_any_version() {
    let (simulation, genuine) = create_certificate();
    let (network, position) = (&simulation.fixture().network, genuine.claims.position);
    assert!(!genuine.claims.provisional);
    let mut forged = genuine.clone();
    for signed in &mut forged.proof.votes {
        let mut vote = signed.vote;
        vote.outcomes = Default::default();
        vote.outcomes.insert((position - vote.batch) as usize, Outcome::IllFormed);
        *signed = sign_vote(&simulation, network, signed.auditor, vote).1;
    }
    for recording in [genuine.proof.recording.unwrap(), genuine.proof.acceptance.unwrap()] {
        forged.proof.recording = Some(recording);
        let error = forged.proof.derive_claims(network, position).unwrap_err();
        assert!(matches!(error, CertificateError::NotRecorded(_)), "{error}");
    }

    forged.proof.recording = None;
    forged.claims = forged.proof.derive_claims(network, position).unwrap();
    assert_ne!(forged.claims.well_formed, genuine.claims.well_formed);
    for version in [1, 2] {
        let mut forged = Certificate { version, ..forged.clone() };
        assert!(forged.verify(network.genesis()).unwrap().provisional);
        forged.claims.provisional = false;
        assert!(matches!(forged.verify(network.genesis()), Err(CertificateError::ClaimsMismatch)));
    }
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
        Value::Bool(boolean) => (!boolean).into(),
        Value::Null => panic!("{pointer} has an unexpected type"),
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

/// What the receiver of an accepted payment has.
struct ReceivedAdvice {
    transaction: AdvisedTransaction,
    policy: CompiledPolicy,
    payment: Payment,
    opening: Opening,
}

impl ReceivedAdvice {
    fn is_opened_by(&self, payment: &Payment, opening: &Opening) -> bool {
        self.transaction.check_opening(&self.policy, payment, opening).is_ok()
    }
}

fn prepare_advice(simulation: &mut Simulation, payment: usize) -> ReceivedAdvice {
    let position = wait_for_state(simulation, payment, Wait::Verdict).get_position().unwrap();
    let certificate = simulation.request_certificate(MEMBER, position).unwrap();
    let transaction = AdvisedTransaction::from_certificate(&certificate.clone().into());
    let policy = CompiledPolicy::new(Arc::new(simulation.policies()[0].clone()));
    let (batch, tagged) = (&simulation.batches()[&position].batch, simulation.get_payment(payment));
    let keys = simulation.fixture().get_member_keys(MEMBER);
    let session = (list_events(simulation).filter_map(|event| Some(event.get_claim()?.opening)))
        .find(|opening| (opening.member, opening.session) == (MEMBER, batch.session))
        .map(|opening| SessionId { number: opening.session, nonce: opening.nonce });
    let (network, sequence) = (&simulation.fixture().network, batch.parts[0].sequence);
    let (content_tag, settlement_date) = (tagged.content_tag, tagged.payment.settlement_date);
    let row =
        PaymentRow { content_tag, position, settlement_date, session: session.unwrap(), sequence };
    let inclusion = &certificate.proof.inclusion;
    let (size_class, commitment) = (inclusion.terms.size_class, inclusion.commitment);
    let opening =
        tagged.create_opening(network, &keys, &policy, &row, size_class, commitment).unwrap();
    ReceivedAdvice { transaction, policy, payment: tagged.payment.clone(), opening }
}

#[test]
fn advice_opens_only_the_committed_payment() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let index = submit_payment(&mut simulation, MEMBER);
    let advice = prepare_advice(&mut simulation, index);
    let (payment, opening) = (advice.payment.clone(), advice.opening.clone());
    let is_opened = |payment: &_, opening: &_| advice.is_opened_by(payment, opening);
    assert!(is_opened(&payment, &opening));
    for index in (0..OPENING_LENGTH).step_by(32) {
        let mut bytes = opening.to_bytes();
        bytes[index] ^= 1;
        assert!(
            !Opening::from_bytes(&bytes).is_some_and(|it| is_opened(&payment, &it)),
            "byte {index}"
        );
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
    // Only the rules of version 3 accept it without an accomplice.
    let mut simulation =
        start_simulation(Config { faulty_members, genesis_version: 3, ..Config::new(0, 7) });
    let index = simulation.submit_payments(MEMBER, 1, usize::MAX)[0];
    let is_accepted = |it: &Simulation| it.get_state(index).unwrap().get_position().is_some();
    assert!(simulation.run_until(TIMEOUT_MS, is_accepted));
    let advice = prepare_advice(&mut simulation, index);
    assert!(!advice.is_opened_by(&advice.payment, &advice.opening));
}

#[test]
fn advice_is_valid_only_with_the_verdict_of_a_plaintext_evaluation() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let index = submit_payment(&mut simulation, MEMBER);
    let ReceivedAdvice { transaction, policy, payment, .. } =
        prepare_advice(&mut simulation, index);
    let (position, genuine) =
        (transaction.position, simulation.get_state(index).unwrap().get_outcome());
    let check = |verdict| transaction.check_verdict(&policy, &payment, verdict);
    assert_eq!(check(Outcome::IllFormed), Err(AdviceError::IllFormed(position)));
    for (counterparty_limit, sanctions) in
        [(true, true), (true, false), (false, true), (false, false)]
    {
        let verdict = Outcome::WellFormed { counterparty_limit, sanctions };
        let error = AdviceError::FalseVerdict { position, policy_version: 1 };
        assert_eq!(check(verdict), if Some(verdict) == genuine { Ok(()) } else { Err(error) });
    }
}

#[test]
fn leaves_of_a_block_verify_only_unaltered_and_at_their_positions() {
    let (simulation, certificate) = create_certificate();
    let verifier = simulation.network().verify_beacon_key(&certificate.proof.beacon_key).unwrap();
    let ordering = &certificate.proof.inclusion.ordering;
    let block = &simulation.blocks()[ordering.header.height as usize - 1];
    let result = block.certified.result.to_stored().into();
    let signed = SignedResult { result, signature: ordering.signature };
    let genuine = BlockLeaves::extract(signed, &block.entries).unwrap();
    let AdvisedTransaction { position, leaf, .. } =
        AdvisedTransaction::from_certificate(&certificate.clone().into());
    assert_eq!(genuine.verify(&verifier, position).unwrap()[0], leaf);
    assert_eq!(
        [0, ordering.header.next_position].map(|at| genuine.verify(&verifier, at)),
        [None; 2]
    );
    let alterations: [fn(&mut BlockLeaves); 4] = [
        |block| block.leaves.swap(0, 1),
        |block| block.leaves.truncate(2),
        |block| block.leaves.push(block.leaves[0]),
        |block| block.block.signature.0[9] ^= 1,
    ];
    for (index, alter) in alterations.into_iter().enumerate() {
        let mut altered = genuine.clone();
        alter(&mut altered);
        assert_eq!(altered.verify(&verifier, position), None, "alteration {index}");
    }
}
