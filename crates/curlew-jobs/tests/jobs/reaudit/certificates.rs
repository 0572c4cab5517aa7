//! The offline verification of re-audit verdicts.

use curlew_messages::certificate::FinalVerdict;
use curlew_messages::maintenance::reaudit::ReauditCertificate;

use super::*;

#[test]
fn certificate_proves_exactly_its_claims() {
    let mut simulation = start_with_new_policy(Config::new(20, 8));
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
