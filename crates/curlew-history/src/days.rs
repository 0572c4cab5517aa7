//! Checks daily verdicts against the plaintext evaluation of the accepted payments and statements,
//! and that they are final and timely.

use std::collections::{BTreeMap, BTreeSet};

use curlew_api::{DayReport, DayStatus};
use curlew_messages::maintenance::day::Group;
use curlew_rules::{DailyEvaluator, Payment, PaymentRecord, Policy};

use crate::checkpoints::{Checkpoint, merge_checkpoints};
use crate::facts::{AcceptedPayments, Facts, Interval};
use crate::{Event, Fault, PROMISED_COMMITTEE_SIZE, Promise, Report, VERDICT_TIMEOUT_MS};

/// How long after its end a fault still excuses a late daily verdict.
const RECOVERY_MS: u64 = 60_000;

pub(crate) fn check_daily_verdicts(
    facts: &Facts<'_>,
    payments: &AcceptedPayments,
    report: &mut Report,
) {
    let mut evaluator = DailyEvaluator::default();
    for (record, revision) in &facts.accepted_statements {
        let statement = record.to_statement(&facts.members);
        let parts = statement.iter().flat_map(|statement| statement.to_transactions(*revision));
        parts.for_each(|part| evaluator.add_transaction(&part));
    }
    let (mut unfolded, mut closed_dates) = (payments.iter().peekable(), BTreeSet::new());
    for (number, checkpoint) in merge_checkpoints(facts, report) {
        while let Some((_, payment)) = unfolded.next_if(|&(&it, _)| it <= checkpoint.last_position)
        {
            let Some(payment) = payment else { continue };
            evaluator.add_transaction(payment);
            // A party has verdicts on the payment's date, even if it is removed before the close.
            for member in [payment.member, payment.counterparty] {
                evaluator.add_leaver(payment.settlement_date, member);
            }
        }
        if let Some(group) = checkpoint.verdicts.keys().find(|it| closed_dates.contains(&it.date)) {
            let description = format!("checkpoint {number} judges {group:?} after its day close");
            report.add_violation(Promise::NoConflict, description);
        }
        closed_dates.extend(checkpoint.closed_date);
        let mut errors = match facts.policies.get(&checkpoint.policy_version) {
            Some(policy) => list_errors(facts, &checkpoint, policy, &mut evaluator),
            None => vec![format!("names unknown policy version {}", checkpoint.policy_version)],
        };
        let is_left_out = |(_, payment): &(_, &Option<Payment>)| {
            payment.as_ref().is_some_and(|it| Some(it.settlement_date) == checkpoint.closed_date)
        };
        let late = checkpoint.closed_date.and_then(|_| unfolded.clone().find(is_left_out));
        errors.extend(late.map(|(position, _)| format!("closes the date of position {position}")));
        report.daily_verdict_count += checkpoint.verdicts.len();
        for error in errors {
            report.add_violation(
                Promise::CorrectDailyVerdicts,
                format!("checkpoint {number} {error}"),
            );
        }
    }
}

/// Compares `checkpoint` with `evaluator`, which has its payments, and closes its date there.
fn list_errors(
    facts: &Facts<'_>,
    checkpoint: &Checkpoint,
    policy: &Policy,
    evaluator: &mut DailyEvaluator,
) -> Vec<String> {
    let closed_date = checkpoint.closed_date;
    // A history does not show which dates had unsettled transactions when a member was removed.
    checkpoint.verdicts.keys().for_each(|group| evaluator.add_leaver(group.date, group.member));
    let finals = closed_date.map(|date| evaluator.close_day(policy, date)).unwrap_or_default();
    let mut errors = Vec::new();
    for (&Group { date, currency, member }, verdict) in &checkpoint.verdicts {
        let expected = match Some(date) == closed_date {
            true => finals.get(&(member, currency)).map(|it| {
                let is_unverified = verdict.unverified.is_set();
                (it.exposure, Some(it.select_conservation(verdict.conservation, is_unverified)))
            }),
            false => Some((evaluator.evaluate_exposure(policy, date, (member, currency)), None)),
        };
        // A cheating member can fail its own rules, but can never make one pass.
        let is_own_fault = verdict.unauthenticated.is_set()
            && !verdict.exposure
            && verdict.conservation != Some(true)
            && facts.is_byzantine(&facts.members.names()[usize::from(member.0)]);
        if expected != Some((verdict.exposure, verdict.conservation))
            && !is_own_fault
            && facts.is_guaranteed(verdict.unverified.is_set())
        {
            errors.push(format!("has {verdict:?}, expected {expected:?}"));
        }
    }
    for groups in &checkpoint.final_lists {
        let listed: BTreeSet<_> = groups.iter().map(|it| (it.member, it.currency)).collect();
        let missing = finals.keys().filter(|account| !listed.contains(account));
        errors.extend(missing.map(|account| format!("has no verdict for {account:?}")));
    }
    errors
}

/// Checks that no payment is accepted whose date was cut off when it was first submitted.
pub(crate) fn check_late_submissions(facts: &Facts<'_>, report: &mut Report) {
    let mut closing_times = BTreeMap::new();
    for &(time, event) in &facts.maintenance_events {
        let date = match event {
            Event::DayClose(date) => *date,
            Event::DayReport { report, .. } if report.status > DayStatus::Open => {
                report.settlement_date
            }
            _ => continue,
        };
        let closing_ms = closing_times.entry(date).or_insert(time.end_ms);
        *closing_ms = time.end_ms.min(*closing_ms);
    }
    for (&(member, payment_id), history) in &facts.payments {
        let is_late = |(time, record): &(Interval, &PaymentRecord)| {
            // Parsing a payment derives its screening keys, which is slow.
            if closing_times.values().all(|&closing_ms| closing_ms >= time.start_ms) {
                return false;
            }
            let date = record.to_payment(&facts.members).map(|payment| payment.settlement_date);
            let closing_ms = date.ok().and_then(|date| closing_times.get(&date));
            closing_ms.is_some_and(|&closing_ms| closing_ms < time.start_ms)
        };
        if let Some((_, position)) = history.list_positions().next()
            && !history.submissions.is_empty()
            && history.submissions.iter().all(is_late)
        {
            let description = format!(
                "payment {member}/{payment_id} is submitted after its date's cut-off, and is accepted \
                 at position {position}"
            );
            report.add_violation(Promise::LatePaymentsRefused, description);
        }
    }
}

/// Checks that each day report covers the payments that were due when it was requested.
pub(crate) fn check_exposure_deadlines(
    facts: &Facts<'_>,
    payments: &AcceptedPayments,
    report: &mut Report,
) {
    // A longer interval than the default extends the promise by as much.
    let interval_ms = facts.genesis.parameters.schedule.checkpoint_interval_ms;
    let timeout_ms = VERDICT_TIMEOUT_MS.max(interval_ms.saturating_add(VERDICT_TIMEOUT_MS / 2));
    // A checkpoint takes a position once all up to it have their verdicts.
    let decided = facts.observations.iter().scan(0, |latest_ms, (&position, observations)| {
        let verdicts = observations.iter().filter(|seen| seen.outcome.is_some());
        *latest_ms = verdicts.map(|seen| seen.time.end_ms).min()?.max(*latest_ms);
        Some((position, *latest_ms))
    });
    let decided: Vec<_> = decided.collect();
    for &(time, event) in &facts.maintenance_events {
        let Event::DayReport { gateway, report: day_report } = event else { continue };
        let Some(start_ms) = time.start_ms.checked_sub(timeout_ms) else { continue };
        // The jobs that a fault interrupts must time out, and its repairs go before a checkpoint.
        let window =
            Interval { start_ms: start_ms.saturating_sub(RECOVERY_MS), end_ms: time.end_ms };
        if !must_make_checkpoints(facts, gateway, window) {
            continue;
        }
        let due = decided.iter().take_while(|&&(_, decided_ms)| decided_ms < start_ms);
        let due =
            due.filter_map(|&(position, _)| Some((position, payments.get(&position)?.as_ref()?)));
        if let Some(position) = find_uncovered_position(facts, day_report, due) {
            let description = format!(
                "position {position} has its verdict before {start_ms} ms, but the report of \
                 {gateway} at {} ms does not cover it",
                time.start_ms
            );
            report.add_violation(Promise::TimelyExposure, description);
        }
    }
}

fn find_uncovered_position<'a>(
    facts: &Facts<'_>,
    report: &DayReport,
    mut payments: impl Iterator<Item = (u64, &'a Payment)>,
) -> Option<u64> {
    let rows = report.verdicts.iter();
    let last_positions: BTreeMap<_, _> = rows
        .map(|row| ((facts.members.get_id(&row.member), row.currency), row.last_position))
        .collect();
    let (position, _) = payments.find(|(position, payment)| {
        payment.settlement_date == report.settlement_date
            && last_positions.get(&(Some(payment.member), payment.currency)) < Some(position)
    })?;
    Some(position)
}

/// Whether the ledger and `gateway` worked throughout `window`, and the auditors of all firms but
/// one that the network can spare, which may also lie. A lost disk counts from its start on.
fn must_make_checkpoints(facts: &Facts<'_>, gateway: &str, window: Interval) -> bool {
    let mut faulty = BTreeSet::new();
    for &(time, fault) in &facts.faults {
        match fault {
            Fault::LedgerStall if time.overlaps(window) => return false,
            Fault::Unreachable(node) | Fault::Crash(node) if time.overlaps(window) => {
                faulty.insert(node.as_str());
            }
            Fault::DiskLoss(node) if !window.precedes(time) => {
                faulty.insert(node.as_str());
            }
            _ => {}
        }
    }
    let spare_count = facts.count_firms(|_| true).saturating_sub(PROMISED_COMMITTEE_SIZE).min(1);
    let is_faulty = |name: &str| faulty.contains(name) || facts.is_byzantine(name);
    !faulty.contains(gateway) && facts.count_firms(is_faulty) <= spare_count
}
