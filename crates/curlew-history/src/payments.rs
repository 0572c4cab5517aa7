//! Checks the states of each payment of an honest member.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use curlew_api::PaymentState;
use curlew_rules::Payment;

use crate::facts::{Facts, PaymentHistory};
use crate::{Promise, Report};

pub(crate) fn check_states(facts: &Facts<'_>, report: &mut Report) {
    report.payment_count = facts.payments.len();
    for (&(member, payment_id), history) in &facts.payments {
        let is_refused =
            |&(_, state): &(_, Option<_>)| state.is_some_and(PaymentState::is_transient_refusal);
        report.refused_count += usize::from(history.states.iter().any(is_refused));
        let accepted = history.list_positions().min_by_key(|(time, _)| time.end_ms);
        let Some((accepted_at, position)) = accepted.filter(|_| !facts.is_byzantine(member)) else {
            continue;
        };
        let mut add_violation = |promise, conflict: String| {
            let (time_ms, payment) = (accepted_at.end_ms, format!("{member}/{payment_id}"));
            let description = format!(
                "payment {payment} is accepted at position {position} at {time_ms} ms, and {conflict}"
            );
            report.add_violation(promise, description);
        };
        if let Some((_, other)) = history.list_positions().find(|&(_, other)| other != position) {
            add_violation(Promise::AcceptedOnce, format!("also at position {other}"));
        }
        let regression = history.states.iter().find(|(time, state)| {
            accepted_at.precedes(*time) && state.and_then(PaymentState::get_position).is_none()
        });
        if let Some((time, state)) = regression {
            add_violation(Promise::NoRegression, format!("is {state:?} at {} ms", time.end_ms));
        }
        if let Some(time_ms) = find_final_refusal(history) {
            add_violation(Promise::RefusalIsFinal, format!("is refused at {time_ms} ms"));
        }
    }
}

/// Finds transactions that no payment accounts for. A gateway reports one position for a payment,
/// so a second acceptance, or the acceptance of a refused payment, shows only in listings.
pub(crate) fn check_unclaimed_transactions(facts: &Facts<'_>, report: &mut Report) {
    let mut claimed_positions = BTreeSet::new();
    let mut unresolved_counts = BTreeMap::<&str, usize>::new();
    for (&(member, _), history) in &facts.payments {
        claimed_positions.extend(history.list_positions().map(|(_, position)| position));
        let is_resolved =
            history.list_positions().next().is_some() || find_final_refusal(history).is_some();
        *unresolved_counts.entry(member).or_default() += usize::from(!is_resolved);
    }
    let mut unclaimed_by_member = BTreeMap::<&str, Vec<u64>>::new();
    for (position, observations) in &facts.observations {
        if !claimed_positions.contains(position) {
            unclaimed_by_member.entry(observations[0].member).or_default().push(*position);
        }
    }
    for (member, positions) in unclaimed_by_member {
        if let Some(&unresolved_count) = unresolved_counts.get(member)
            && positions.len() > unresolved_count
            && !facts.is_byzantine(member)
        {
            let description = format!(
                "member {member} has {} transactions of no known payment, from position {}, but \
                 only {unresolved_count} payments with an unknown result",
                positions.len(),
                positions[0]
            );
            report.add_violation(Promise::AcceptedOnce, description);
        }
    }
}

/// Checks that a position belongs to one payment, whose public terms its listings and certificates state.
pub(crate) fn check_positions(facts: &Facts<'_>, report: &mut Report) {
    let mut owners = BTreeMap::new();
    for (&(member, payment_id), history) in &facts.payments {
        let position = history.list_positions().next().filter(|_| !facts.is_byzantine(member));
        if let Some((_, position)) = position
            && let Some((other_id, _)) = owners.insert(position, (payment_id, history))
        {
            let description = format!(
                "position {position} has the payments {other_id} and {member}/{payment_id}"
            );
            report.add_violation(Promise::AcceptedOnce, description);
        }
    }
    let listed = facts.listings.iter().flat_map(|listing| &listing.page.transactions);
    let certified = facts.certificates.iter().map(|(.., certificate)| certificate.claims());
    let terms = (listed.map(|it| (it.position, it.currency, it.settlement_date)))
        .chain(certified.map(|it| (it.position, it.currency, it.settlement_date)));
    let mut checked = HashSet::new();
    for (position, currency, date) in terms.filter(|&terms| checked.insert(terms)) {
        let Some((payment_id, history)) = owners.get(&position) else { continue };
        let mut payments =
            history.submissions.iter().filter_map(|(_, it)| it.to_payment(&facts.members).ok());
        // A payment of release 0.1.0 may be listed without its terms.
        let has_terms = |payment: Payment| {
            currency.is_none_or(|it| it == payment.currency)
                && date.is_none_or(|it| it == payment.settlement_date)
        };
        if !history.submissions.is_empty() && !payments.any(has_terms) {
            let description = format!(
                "position {position} has the currency {currency:?} and the date {date:?}, unlike \
                 every submission of its payment {payment_id}"
            );
            report.add_violation(Promise::CorrectTerms, description);
        }
    }
}

/// Returns the time of a refusal that no submission can have followed.
fn find_final_refusal(history: &PaymentHistory<'_>) -> Option<u64> {
    let (time, _) = history.states.iter().find(|&&(refusal, state)| {
        let mut submissions = history.submissions.iter();
        state.is_some_and(PaymentState::is_transient_refusal)
            && submissions
                .all(|(sent, _)| sent.precedes(refusal) || sent.start_ms == refusal.start_ms)
    })?;
    Some(time.end_ms)
}
