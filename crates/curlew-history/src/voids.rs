//! Checks that each payment id ends as exactly one of refused, voided and final.

use curlew_api::{Finality, PaymentState, RefusalReason};
use curlew_rules::Outcome;

use crate::facts::Facts;
use crate::{Promise, Report};

pub(crate) fn check_finality(facts: &Facts<'_>, report: &mut Report) {
    for (position, finalities) in &facts.finalities {
        let is_voided = finalities.contains(&Finality::Voided);
        report.voided_count += usize::from(is_voided);
        if is_voided && finalities.contains(&Finality::Final) {
            let description = format!("position {position} is both voided and final");
            report.add_violation(Promise::OneFinality, description);
        }
    }
    for (&(member, payment_id), history) in &facts.payments {
        let states = history.states.iter().filter_map(|&(_, state)| state);
        let mut states = states.chain(history.void_results.iter().copied());
        if facts.is_byzantine(member)
            || !states.clone().any(|state| state == PaymentState::Refused(RefusalReason::Voided))
        {
            continue;
        }
        report.ended_id_count += 1;
        if let Some(position) = states.find_map(PaymentState::get_position) {
            let description = format!(
                "payment {member}/{payment_id} is refused as voided, and accepted at position {position}"
            );
            report.add_violation(Promise::OneFinality, description);
        }
    }
}

/// Checks that each voided id has a request or a `fail`, if the history records the requests.
pub(crate) fn check_causes(facts: &Facts<'_>, report: &mut Report) {
    if !facts.payments.values().any(|history| history.has_void_request) {
        return;
    }
    let is_voided_pass = |(_, position): (_, u64)| {
        let mut observations = facts.observations.get(&position).into_iter().flatten();
        facts.finalities.get(&position).is_some_and(|it| it.contains(&Finality::Voided))
            && observations.any(|seen| seen.outcome == Some(Outcome::PASS))
    };
    let ended = Some(PaymentState::Refused(RefusalReason::Voided));
    for (&(member, payment_id), history) in &facts.payments {
        let is_voided = history.list_positions().take(1).any(is_voided_pass)
            || history.states.iter().any(|&(_, state)| state == ended);
        if is_voided && !history.has_void_request && !facts.is_byzantine(member) {
            let description =
                format!("payment {member}/{payment_id} is voided without a request or a fail");
            report.add_violation(Promise::OneFinality, description);
        }
    }
}
