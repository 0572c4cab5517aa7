//! Checks verdicts against each other, the plaintext evaluation and their certificates.

use std::collections::BTreeSet;

use curlew_messages::certificate::Claims;
use curlew_rules::Outcome;

use crate::facts::{Facts, Observation};
use crate::{PROMISED_COMMITTEE_SIZE, PROMISED_HOLDER_COUNT, PROMISED_THRESHOLD, Promise, Report};

pub(crate) fn check_agreement(facts: &Facts<'_>, report: &mut Report) {
    report.transaction_count = facts.observations.len();
    for (position, observations) in &facts.observations {
        let decided = || observations.iter().filter(|seen| seen.outcome.is_some());
        let reference = decided().next().unwrap_or(&observations[0]);
        let conflict = observations.iter().find(|seen| {
            (seen.member, seen.policy_version) != (reference.member, reference.policy_version)
                || seen.outcome.is_some_and(|outcome| Some(outcome) != reference.outcome)
        });
        if let Some(conflict) = conflict {
            let description = format!("position {position} is {reference:?} and {conflict:?}");
            report.add_violation(Promise::NoConflict, description);
        }
        let is_regression = |earlier: &Observation<'_>, later: &Observation<'_>| {
            earlier.gateway == later.gateway && earlier.time.precedes(later.time)
        };
        let mut pending = observations.iter().filter(|seen| seen.outcome.is_none());
        if let Some(later) = pending.find(|later| decided().any(|seen| is_regression(seen, later)))
        {
            let description = format!("position {position} has a verdict, and later is {later:?}");
            report.add_violation(Promise::NoRegression, description);
        }
    }
}

pub(crate) fn check_outcomes(facts: &Facts<'_>, report: &mut Report) {
    for (&(member, payment_id), history) in &facts.payments {
        let Some((_, position)) = history.list_positions().next() else { continue };
        let mut observations = facts.observations.get(&position).into_iter().flatten();
        let Some((version, outcome)) =
            observations.find_map(|seen| Some((seen.policy_version, seen.outcome?)))
        else {
            continue;
        };
        let evaluations = history.submissions.iter().filter_map(|(_, record)| {
            facts.policies.get(&version)?.evaluate(&record.to_payment(&facts.members).ok()?).ok()
        });
        let mut expected: Vec<_> = evaluations.collect();
        // A cheating member can spoil its own transaction, but can never make a rule pass.
        expected.extend(facts.is_byzantine(member).then_some(Outcome::IllFormed));
        report.evaluated_count += 1;
        if !expected.contains(&outcome) {
            let description = format!(
                "payment {member}/{payment_id} at position {position} is {outcome:?} under policy \
                 version {version}, expected one of {expected:?}"
            );
            report.add_violation(Promise::CorrectVerdicts, description);
        }
    }
}

pub(crate) fn check_certificates(facts: &Facts<'_>, report: &mut Report) {
    report.certificate_count = facts.certificates.len();
    for &(gateway, position, certificate) in &facts.certificates {
        let Claims { committee, acknowledgement_count, .. } = certificate.claims();
        // An auditor without an admission record counts as a firm of its own.
        let find_firm = |name| facts.auditors.iter().find(|it| it.name == name).map(|it| it.firm);
        let firms = committee.iter().map(|name| find_firm(name.as_str()).ok_or(name));
        let firm_count = BTreeSet::from_iter(firms).len();
        let reason = match certificate.verify(facts.genesis) {
            _ if firm_count < PROMISED_COMMITTEE_SIZE => {
                format!("its committee has {firm_count} firms")
            }
            _ if *acknowledgement_count < PROMISED_HOLDER_COUNT => {
                format!("it has {acknowledgement_count} acknowledgements")
            }
            Ok(claims) if claims.signers.len() < PROMISED_THRESHOLD => {
                format!("it has {} signers", claims.signers.len())
            }
            Ok(claims) if claims.position == position => continue,
            Ok(claims) => format!("it is for position {}", claims.position),
            Err(error) => error.to_string(),
        };
        let description = format!("certificate of position {position} from {gateway}: {reason}");
        report.add_violation(Promise::ValidCertificates, description);
    }
}
