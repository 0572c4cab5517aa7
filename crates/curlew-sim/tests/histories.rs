//! Edits of a clean history, which show that the checks without a planted bug can fail.

use std::sync::LazyLock;

use curlew_api::{AdviceReceipt, DayStatus, PaymentState, ProblemKind, Transaction, Verdicts};
use curlew_history::Promise::{self, *};
use curlew_history::{AdvicePresentation, Event, Fault, Record, check_history};
use curlew_messages::certificate::Claims;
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

/// Returns the descriptions of the violations of `promise`, once `events` have followed the history in order.
fn check_with_events(promise: Promise, events: impl IntoIterator<Item = Event>) -> Vec<String> {
    let mut records = HISTORY.clone();
    let end_ms = records.iter().map(|record| record.start_ms).max().unwrap();
    for (event, time_ms) in events.into_iter().zip((end_ms + 10..).step_by(10)) {
        records.push(Record { start_ms: time_ms, end_ms: time_ms, event });
    }
    let violations = check_history(&records).unwrap().violations.into_iter();
    violations.filter(|it| it.promise == promise).map(|it| it.description).collect()
}

/// Returns the first listed transaction that has a verdict.
fn find_transaction() -> Transaction {
    let mut listed = HISTORY.iter().flat_map(|record| match &record.event {
        Event::Listing { page, .. } => &page.transactions[..],
        _ => &[],
    });
    listed.find(|it| it.verdicts.to_outcome().is_some()).unwrap().clone()
}

fn create_receipt() -> AdviceReceipt {
    let Transaction { position, member, policy_version, verdicts, finality, .. } =
        find_transaction();
    let (reaudits, unbound_id) = Default::default();
    AdviceReceipt { position, member, policy_version, verdicts, finality, reaudits, unbound_id }
}

fn create_presentation(key: &str, result: Option<Result<AdviceReceipt, ProblemKind>>) -> Event {
    let (gateway, position) = ("receiver".into(), find_transaction().position);
    let idempotency_key = key.into();
    Event::AdvicePresentation(AdvicePresentation { gateway, position, idempotency_key, result })
}

#[test]
fn advice_without_exactly_one_accepted_key_is_detected() {
    let (receipt, replay) = (&Some(Ok(create_receipt())), &Some(Err(ProblemKind::AdviceReplayed)));
    let mismatch = &Some(Err(ProblemKind::AdviceMismatch));
    for (results, expected) in [
        (&[("a", receipt), ("b", replay), ("a", receipt)][..], None),
        (&[("a", &None), ("b", replay)], None),
        (&[("a", receipt), ("b", receipt)], Some("receipts for the keys a and b")),
        (&[("a", receipt), ("a", replay)], Some("whose retry is a replay")),
        (&[("a", &None), ("b", replay), ("a", replay)], Some("a replay under every key")),
        (&[("a", mismatch)], Some("gets AdviceMismatch")),
    ] {
        let events = results.iter().map(|&(key, result)| create_presentation(key, result.clone()));
        let violations = check_with_events(AdviceAcceptedOnce, events);
        assert_eq!(violations.len(), usize::from(expected.is_some()), "{results:?}");
        assert!(expected.is_none_or(|text| violations[0].contains(text)), "{violations:?}");
    }
}

#[test]
fn receipt_that_contradicts_a_listing_is_detected() {
    for increment in [0, 1] {
        let mut receipt = create_receipt();
        receipt.policy_version += increment;
        let events = [create_presentation("a", Some(Ok(receipt)))];
        assert_eq!(check_with_events(NoConflict, events).len() as u64, increment);
    }
}

#[test]
fn cursor_that_passes_an_undelivered_verdict_is_detected() {
    let (gateway, transaction) = (|| "reader".to_owned(), find_transaction());
    let (start, end) = (transaction.position, transaction.position + 1);
    let progress = &Event::StreamProgress { gateway: gateway(), positions: start..end };
    let reversal = &Event::StreamProgress { gateway: gateway(), positions: end..start };
    let pending = Transaction { verdicts: Verdicts::UNKNOWN, ..transaction.clone() };
    let pending = &Event::Transaction { gateway: gateway(), transaction: pending };
    let verdict = &Event::Transaction { gateway: gateway(), transaction };
    for (events, expected_count) in [
        (&[pending, verdict, progress][..], 0),
        (&[progress], 1),
        (&[pending, progress, verdict], 1),
        (&[verdict, progress, reversal], 1),
    ] {
        let violations = check_with_events(CompleteListings, events.iter().copied().cloned());
        assert_eq!(violations.len(), expected_count, "{violations:?}");
    }
}

#[test]
fn two_payments_at_one_position_are_detected() {
    let copies = HISTORY.iter().filter_map(|record| match record.event.clone() {
        Event::State { member, payment_id, state } => {
            Some(Event::State { member, payment_id: payment_id + "-copy", state })
        }
        _ => None,
    });
    assert!(
        check_with_events(AcceptedOnce, copies).iter().any(|it| it.contains("has the payments"))
    );
}

#[test]
fn wrong_terms_in_a_listing_are_detected() {
    let edits: [fn(&mut Transaction); 2] = [
        |it| it.currency = Some("NOK".parse().unwrap()),
        |it| it.settlement_date = Some("2001-02-03".parse().unwrap()),
    ];
    for edit in edits {
        assert_detected(CorrectTerms, |record| {
            if let Event::Listing { page, .. } = &mut record.event {
                page.transactions.iter_mut().for_each(edit);
            }
        });
    }
}

#[test]
fn certificate_with_too_few_firms_or_holders_is_detected() {
    let edits: [(fn(&mut Claims), _); 2] = [
        (|it| it.committee[0] = it.committee[1].clone(), "its committee has 6 firms"),
        (|it| it.acknowledgement_count = 5, "it has 5 acknowledgements"),
    ];
    let is_certificate = |event: &&Event| matches!(event, Event::Certificate { .. });
    for (edit, expected) in edits {
        let mut event = HISTORY.iter().map(|it| &it.event).find(is_certificate).unwrap().clone();
        if let Event::Certificate { certificate, .. } = &mut event {
            let mut document = serde_json::to_value(&*certificate).unwrap();
            let mut claims = certificate.claims().clone();
            edit(&mut claims);
            document["claims"] = serde_json::to_value(claims).unwrap();
            *certificate = serde_json::from_value(document).unwrap();
        }
        assert!(check_with_events(ValidCertificates, [event])[0].ends_with(expected));
    }
}
