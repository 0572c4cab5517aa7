//! The offline verification of re-audit verdicts.

use curlew_messages::certificate::{FinalVerdict, ReauditCertificate};
use curlew_messages::{AuditorId, NodeId};

use super::*;

#[test]
fn certificate_proves_exactly_its_claims() {
    let mut simulation = start_with_new_policy(Config::new(20, 8));
    simulation.set_post_filter(remove_endorsement);
    assert_reaudit_is_exact(&mut simulation, Rule::CounterpartyLimit, PAYMENT_COUNT);
    let limit_votes = simulation.create_reaudit_certificate(1).unwrap().proof.votes;
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
    let genesis = simulation.fixture().network.genesis();
    let json = serde_json::to_string(&simulation.create_reaudit_certificate(1).unwrap()).unwrap();
    let certificate: ReauditCertificate = serde_json::from_str(&json).unwrap();
    let claims = certificate.verify(genesis).unwrap();
    assert_eq!(
        (
            claims.position,
            &*claims.member,
            claims.rule,
            claims.policy_version,
            claims.verdict,
            claims.signers.len()
        ),
        (1, "m01", Rule::Sanctions, 2, FinalVerdict::Fail, 7)
    );

    let assert_invalid = |expected: &str, change: &dyn Fn(&mut ReauditCertificate)| {
        let mut changed = certificate.clone();
        change(&mut changed);
        let error = changed.verify(genesis).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    };
    assert_invalid("claims differ", &|changed| changed.claims.verdict = FinalVerdict::Pass);
    assert_invalid("claims differ", &|changed| changed.claims.policy_version = 3);
    assert_invalid("claims differ", &|changed| changed.claims.rule = Rule::CounterpartyLimit);
    assert_invalid("not shown to have", &|changed| changed.claims.position = 1000);
    assert_invalid("signatures of 6 firms", &|changed| {
        changed.proof.votes[6] = changed.proof.votes[0].clone()
    });
    assert_invalid("is invalid", &|changed| changed.proof.votes = limit_votes.clone());
    assert_invalid("not on the committee", &|changed| changed.proof.votes[0].auditor.0 = 999);
    assert_invalid("does not cover", &|changed| changed.proof.recording.header.height += 1);
    assert_invalid("version is 2", &|changed| changed.version = 2);
    let other_network = Simulation::new(Config::new(21, 8));
    assert!(certificate.verify(other_network.fixture().network.genesis()).is_err());
}

#[test]
fn certificate_from_a_summary_has_the_signatures_of_four_holders() {
    let mut simulation = start_with_new_policy(Config::new(22, 12));
    // Three firms do not sign, unless one of them has to post the summary.
    simulation.set_post_filter(|post| {
        if let (AuditorId(0..3), PostBody::Reaudit(ReauditPost::Endorsement(endorsement))) =
            (post.auditor, &mut post.body)
        {
            endorsement.take_if(|it| it.summary.is_none());
        }
        true
    });
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
    let (network, rows) = (&simulation.fixture().network, simulation.list_rows());
    for position in 1..=PAYMENT_COUNT as u64 {
        let json = serde_json::to_string(&simulation.create_reaudit_certificate(position)).unwrap();
        let certificate: ReauditCertificate = serde_json::from_str(&json).unwrap();
        let signers = &certificate.verify(network.genesis()).unwrap().signers;
        let holders = rows[&position].iter().map(|row| network.get_name(NodeId::Auditor(row.0)));
        assert!(certificate.proof.votes.is_empty() && signers.len() < 11);
        assert!(holders.filter(|holder| signers.contains(holder)).count() >= 4);
    }

    let certificate = simulation.create_reaudit_certificate(1).unwrap();
    let claims = &certificate.claims;
    assert_eq!((&*claims.member, claims.verdict), ("m01", FinalVerdict::Fail));
    let assert_invalid = |expected: &str, change: &dyn Fn(&mut ReauditCertificate)| {
        let mut changed = certificate.clone();
        change(&mut changed);
        let error = changed.verify(network.genesis()).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    };
    assert_invalid("claims differ", &|changed| changed.claims.verdict = FinalVerdict::Pass);
    assert_invalid("claims differ", &|changed| changed.claims.member = "m02".into());
    assert_invalid("not shown to have", &|changed| {
        (changed.claims.member, changed.proof.senders) =
            ("m02".into(), vec![1; PAYMENT_COUNT].into())
    });
    for position in [0, PAYMENT_COUNT as u64 + 1, u64::MAX] {
        assert_invalid("not shown to have", &|changed| changed.claims.position = position);
    }
}

#[test]
fn summary_needs_the_signatures_of_seven_firms_in_a_small_network() {
    let mut simulation = start_with_new_policy(Config::new(23, 7));
    simulation.set_post_filter(|post| {
        if let (AuditorId(0..2), PostBody::Reaudit(ReauditPost::Endorsement(endorsement))) =
            (post.auditor, &mut post.body)
        {
            endorsement.take_if(|it| it.summary.is_none());
        }
        true
    });
    assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
    assert_eq!(simulation.create_reaudit_certificate(1).unwrap().claims.signers.len(), 7);
}
