//! Checks that a receiver accepts each valid advice under exactly one idempotency key.

use std::collections::BTreeSet;

use curlew_api::ProblemKind;

use crate::facts::{Facts, Interval};
use crate::{AdvicePresentation, Promise, Report};

type Presentations<'a> = [(Interval, &'a AdvicePresentation)];

pub(crate) fn check_advices(facts: &Facts<'_>, report: &mut Report) {
    report.advice_count = facts.presentations.len();
    for (position, presentations) in &facts.presentations {
        if let Some(conflict) = find_conflict(presentations) {
            let description = format!("the advice of position {position} {conflict}");
            report.add_violation(Promise::AdviceAcceptedOnce, description);
        }
    }
}

fn find_conflict(presentations: &Presentations<'_>) -> Option<String> {
    let list_problems = || {
        presentations.iter().filter_map(|&(time, it)| {
            Some((time, &it.idempotency_key, *it.result.as_ref()?.as_ref().err()?))
        })
    };
    let is_mismatch =
        |kind| matches!(kind, ProblemKind::AdviceMismatch | ProblemKind::VerdictMismatch);
    if let Some((time, _, kind)) = list_problems().find(|&(.., kind)| is_mismatch(kind)) {
        return Some(format!("is valid, but gets {kind:?} at {} ms", time.end_ms));
    }
    let mut replays = list_problems().filter(|&(.., kind)| kind == ProblemKind::AdviceReplayed);
    let receipts = presentations.iter().filter(|(_, it)| matches!(it.result, Some(Ok(_))));
    let Some(&(first_time, first)) = receipts.clone().min_by_key(|(time, _)| time.end_ms) else {
        let replayed_keys = BTreeSet::from_iter(replays.map(|(_, key, _)| key));
        let is_lost =
            presentations.iter().all(|(_, it)| replayed_keys.contains(&it.idempotency_key));
        return is_lost.then(|| "has no receipt, but is a replay under every key".into());
    };
    let key = &first.idempotency_key;
    if let Some((_, other)) = receipts.clone().find(|(_, it)| it.idempotency_key != *key) {
        return Some(format!("has receipts for the keys {key} and {}", other.idempotency_key));
    }
    let (time, ..) = replays.find(|&(time, other, _)| other == key && first_time.precedes(time))?;
    Some(format!("has a receipt for the key {key}, whose retry is a replay at {} ms", time.end_ms))
}
