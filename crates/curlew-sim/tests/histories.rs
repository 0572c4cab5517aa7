//! Edits of a clean history, which show that each check of days, re-audits and repairs can fail.

use std::sync::LazyLock;

use curlew_api::{DayStatus, PaymentState};
use curlew_history::Promise::{self, *};
use curlew_history::{Event, Fault, Record, check_history};
use curlew_sim::run_seed;

/// This seed has a day close, a re-audit and a finished repair.
static HISTORY: LazyLock<Vec<Record>> = LazyLock::new(|| {
    let result = run_seed(0, None);
    assert_eq!(result.violations, []);
    result.history
});

/// Asserts that `edit`, applied to every record, breaks `expected`.
#[track_caller]
fn assert_detected(expected: Promise, edit: impl Fn(&mut Record)) {
    assert_detected_in(HISTORY.clone(), expected, edit);
}

#[track_caller]
fn assert_detected_in(mut records: Vec<Record>, expected: Promise, edit: impl Fn(&mut Record)) {
    records.iter_mut().for_each(edit);
    let violations = check_history(&records).unwrap().violations;
    assert!(violations.iter().any(|found| found.promise == expected), "{violations:?}");
}

fn get_first_auditor_name() -> String {
    let mut names = HISTORY.iter().filter_map(|record| match &record.event {
        Event::Genesis(genesis) => Some(genesis.auditors[0].name.clone()),
        _ => None,
    });
    names.next().unwrap()
}

#[test]
fn wrong_reaudit_verdict_is_detected() {
    let invert = |record: &mut Record| {
        if let Event::Reaudit { verdicts, .. } = &mut record.event {
            verdicts.iter_mut().for_each(|verdict| verdict.passes = !verdict.passes);
        }
    };
    assert_detected(CorrectReaudits, invert);
    // The certificate still has the true verdict.
    assert_detected(NoConflict, invert);
}

#[test]
fn missing_reaudit_verdict_is_detected() {
    assert_detected(CorrectReaudits, |record| {
        if let Event::Reaudit { verdicts, .. } = &mut record.event {
            verdicts.pop();
        }
    });
}

#[test]
fn altered_reaudit_certificate_is_detected() {
    assert_detected(ValidCertificates, |record| {
        if let Event::ReauditCertificate(certificate) = &mut record.event {
            certificate.proof.votes.pop();
        }
    });
}

#[test]
fn day_report_that_contradicts_a_certificate_is_detected() {
    assert_detected(NoConflict, |record| {
        if let Event::DayReport { report, .. } = &mut record.event {
            report.verdicts.iter_mut().for_each(|row| row.unverified = true);
        }
    });
}

#[test]
fn incomplete_final_report_is_detected() {
    // A run can end before any client has read the report of a closed date.
    let is_final_report = |record: &Record| {
        matches!(&record.event, Event::DayReport { report, .. }
            if report.status == DayStatus::Closed && report.verdicts.len() > 1)
    };
    let mut results = (0..20).map(|seed| run_seed(seed, None));
    let result = results.find(|result| result.history.iter().any(is_final_report)).unwrap();
    assert_eq!(result.violations, []);
    assert_detected_in(result.history, CorrectDailyVerdicts, |record| match &mut record.event {
        Event::DayReport { report, .. } if report.status == DayStatus::Closed => {
            report.verdicts.truncate(1);
        }
        _ => {}
    });
}

#[test]
fn late_exposure_verdict_is_detected() {
    assert_detected(TimelyExposure, |record| match &mut record.event {
        Event::DayReport { report, .. } => {
            report.verdicts.clear();
            (record.start_ms, record.end_ms) = (1_000_000, 1_000_000);
        }
        // No fault excuses the empty report.
        Event::Fault(fault) => *fault = Fault::Crash(String::new()),
        _ => {}
    });
}

#[test]
fn one_liar_excuses_no_late_exposure_verdict() {
    let liar = get_first_auditor_name();
    assert_detected(TimelyExposure, |record| match &mut record.event {
        Event::DayReport { report, .. } => {
            report.verdicts.clear();
            (record.start_ms, record.end_ms) = (1_000_000, 1_000_000);
        }
        Event::Fault(fault) => *fault = Fault::Byzantine(liar.clone()),
        _ => {}
    });
}

#[test]
fn liar_excuses_no_wrong_unverified_verdict_of_an_unchanged_record() {
    let liar = get_first_auditor_name();
    assert_detected(CorrectReaudits, |record| match &mut record.event {
        Event::Reaudit { verdicts, .. } => {
            verdicts.iter_mut().for_each(|it| (it.passes, it.is_unverified) = (!it.passes, true));
        }
        Event::Fault(fault) => *fault = Fault::Byzantine(liar.clone()),
        _ => {}
    });
}

#[test]
fn payment_accepted_after_its_day_close_is_detected() {
    assert_detected(LatePaymentsRefused, |record| {
        if let Event::DayClose(_) = record.event {
            (record.start_ms, record.end_ms) = (0, 0);
        }
    });
}

#[test]
fn transaction_without_seven_holders_is_detected() {
    assert_detected(RestoredHolders, |record| {
        if let Event::HoldersAfterRepair(counts) = &mut record.event {
            counts.transactions_by_live_holder_count.insert(6, 1);
        }
    });
}

#[test]
fn no_restart_excuses_the_loss_of_a_served_verdict() {
    let find_verdict = |record: &Record| match record.event.clone() {
        Event::State {
            member,
            payment_id,
            state:
                Some(PaymentState::Accepted { position, policy_version, outcome: Some(_), finality }),
        } => {
            let state = Some(PaymentState::WrittenOff { position, policy_version, finality });
            let restart = Event::Fault(Fault::Crash(member.clone()));
            Some([record.event.clone(), restart, Event::State { member, payment_id, state }])
        }
        _ => None,
    };
    let [served, restart, lost] = &HISTORY.iter().find_map(find_verdict).unwrap();
    let end_ms = HISTORY.iter().map(|record| record.end_ms).max().unwrap();
    for (events, is_violation) in [
        ([served, restart, served], false),
        ([served, restart, lost], true),
        ([restart, served, lost], true),
    ] {
        let mut records = HISTORY.clone();
        for (event, time_ms) in events.into_iter().zip((end_ms + 10..).step_by(10)) {
            records.push(Record { start_ms: time_ms, end_ms: time_ms, event: event.clone() });
        }
        let violations = check_history(&records).unwrap().violations;
        assert_eq!(violations.iter().any(|found| found.promise == NoRegression), is_violation);
    }
}
