//! Checks re-audit verdicts against each other, the plaintext evaluation and their certificates.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::certificate::{FinalVerdict, ReauditCertificate};
use curlew_messages::maintenance::reaudit::Rule;
use curlew_rules::{Payment, Policy};

use crate::facts::{AcceptedPayments, Facts};
use crate::{Event, PROMISED_COMMITTEE_SIZE, Promise, ReauditResult, Report};

pub(crate) fn check_reaudits(facts: &Facts<'_>, payments: &AcceptedPayments, report: &mut Report) {
    let mut results = Vec::new();
    for &(_, event) in &facts.maintenance_events {
        match *event {
            Event::Reaudit { rule, policy_version, ref complete_positions, ref verdicts } => {
                results.extend(verdicts.iter().map(|&verdict| (rule, policy_version, verdict)));
                let listed: BTreeSet<_> = verdicts.iter().map(|it| it.position).collect();
                let mut expected =
                    facts.observations.keys().filter(|it| complete_positions.contains(it));
                let subject = format!("{} under policy version {policy_version}", rule.name());
                if let Some(position) = expected.find(|it| !listed.contains(it)) {
                    let description = format!("{subject} has no verdict for position {position}");
                    report.add_violation(Promise::CorrectReaudits, description);
                }
                if listed.len() < verdicts.len() {
                    let description = format!("{subject} has two verdicts for one position");
                    report.add_violation(Promise::NoConflict, description);
                }
            }
            Event::ReauditCertificate(ref certificate) => {
                results.extend(verify_certificate(facts, certificate, report));
            }
            _ => {}
        }
    }
    let mut known = BTreeMap::new();
    for (rule, version, result) in results {
        let ReauditResult { position, passes, is_unverified } = result;
        let describe = |error: String| {
            format!("{} under policy version {version} is {result:?}, {error}", rule.name())
        };
        match known.insert((rule, version, position), result) {
            Some(other) if other == result => continue,
            Some(other) => {
                report.add_violation(Promise::NoConflict, describe(format!("and {other:?}")))
            }
            None => {}
        }
        let Some(payment) = payments.get(&position) else { continue };
        let policy = facts.policies.get(&version);
        let expected = policy.map(|policy| evaluate_rule(rule, policy, payment.as_ref()));
        report.reaudit_verdict_count += 1;
        if expected != Some(passes) && facts.is_guaranteed(is_unverified) {
            report.add_violation(
                Promise::CorrectReaudits,
                describe(format!("expected {expected:?}")),
            );
        }
    }
}

/// An ill-formed payment fails both rules, and one in a currency without limits fails the limit.
fn evaluate_rule(rule: Rule, policy: &Policy, payment: Option<&Payment>) -> bool {
    payment.is_some_and(|payment| match rule {
        Rule::Sanctions => !policy.has_listed_party(payment),
        Rule::CounterpartyLimit => {
            policy.get_payment_limit(payment).is_ok_and(|limit| payment.amount <= limit)
        }
    })
}

/// Returns the rule, the policy version and the verdict of a valid `certificate`.
fn verify_certificate(
    facts: &Facts<'_>,
    certificate: &ReauditCertificate,
    report: &mut Report,
) -> Option<(Rule, u64, ReauditResult)> {
    report.certificate_count += 1;
    let position = certificate.claims.position;
    let reason = match certificate.verify(facts.genesis) {
        Ok(claims) if claims.signers.len() >= PROMISED_COMMITTEE_SIZE => {
            let (passes, is_unverified) = (claims.verdict == FinalVerdict::Pass, claims.unverified);
            let result = ReauditResult { position, passes, is_unverified };
            return Some((claims.rule, claims.policy_version, result));
        }
        Ok(claims) => format!("it has {} signers", claims.signers.len()),
        Err(error) => error.to_string(),
    };
    let description = format!("re-audit certificate of position {position}: {reason}");
    report.add_violation(Promise::ValidCertificates, description);
    None
}
