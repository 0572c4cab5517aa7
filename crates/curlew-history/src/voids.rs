//! Checks that each payment id ends as exactly one of refused, voided and final.

use curlew_api::{Finality, PaymentState, RefusalReason};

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
