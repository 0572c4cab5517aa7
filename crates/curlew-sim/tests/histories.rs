//! Edits of a clean history, which show that the checks without a planted bug can fail.

use std::sync::LazyLock;

use curlew_api::{
    AdviceReceipt, AuditedTotal, DayStatus, DayTotals, Finality, HolderCounts, MarkedSender,
    PaymentState, ProblemKind, RefusalReason, Transaction, VerdictPage, Verdicts,
};
use curlew_history::Promise::{self, *};
use curlew_history::{AdvicePresentation, Event, Fault, Record, check_history};
use curlew_messages::certificate::Claims;
use curlew_rules::{Outcome, PaymentRecord};
use curlew_sim::run_seed;

const UNUSED_POSITION: u64 = 1 << 40;
const UNUSED_DATE: &str = "2001-02-03";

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
    let Transaction {
        position, member, policy_version, verdicts, finality, sanctions_match, ..
    } = find_transaction();
    let (reaudits, unbound_id) = Default::default();
    AdviceReceipt {
        position,
        member,
        policy_version,
        verdicts,
        finality,
        reaudits,
        unbound_id,
        sanctions_match,
    }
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

#[test]
fn changed_time_in_a_listing_is_detected() {
    for (later_time, expected_count) in [("2027-01-08T10:00:00Z", 0), ("2027-01-08T10:00:01Z", 1)] {
        let events = ["2027-01-08T10:00:00Z", later_time].map(|time| {
            let time = serde_json::from_value(time.into()).unwrap();
            let transaction = Transaction { position: UNUSED_POSITION, time, ..find_transaction() };
            let page = VerdictPage { transactions: vec![transaction], next: UNUSED_POSITION + 1 };
            Event::Listing { gateway: "reader".into(), from: UNUSED_POSITION, page }
        });
        assert_eq!(check_with_events(CorrectTerms, events).len(), expected_count);
    }
}

#[test]
fn holder_count_below_the_recorded_losses_is_detected() {
    let create_record = |start_ms, event| Record { start_ms, end_ms: start_ms, event };
    let genesis = HISTORY.iter().find(|it| matches!(it.event, Event::Genesis(_))).unwrap();
    for (holder_count, loss_ms, is_violation) in
        [(6, 30, false), (5, 30, true), (5, 10, false), (4, 10, true)]
    {
        let counts = HolderCounts { transactions_by_live_holder_count: [(holder_count, 1)].into() };
        let loss = create_record(loss_ms, Event::Fault(Fault::DiskLoss(get_first_auditor_name())));
        let records = [genesis.clone(), loss, create_record(20, Event::Holders(counts))];
        let violations = check_history(&records).unwrap().violations;
        assert_eq!(violations.iter().any(|it| it.promise == DurableHolders), is_violation);
    }
}

/// Returns the submission of a payment of 1 EUR from m01 to m02, on a date without another one.
fn create_submission() -> Event {
    Event::Submission(Box::new(PaymentRecord {
        payment_id: "added".into(),
        member: "m01".into(),
        counterparty: "m02".into(),
        debtor: "DEBTOR".into(),
        creditor: "CREDITOR".into(),
        amount: "1.00".into(),
        currency: "EUR".into(),
        settlement_date: UNUSED_DATE.into(),
        ..PaymentRecord::default()
    }))
}

/// Returns a state of the payment of [`create_submission`].
fn create_state(state: PaymentState) -> Event {
    Event::State { member: "m01".into(), payment_id: "added".into(), state: Some(state) }
}

fn create_acceptance(outcome: Outcome, finality: Finality) -> Event {
    let (position, outcome) = (UNUSED_POSITION, Some(outcome));
    create_state(PaymentState::Accepted { position, policy_version: 1, outcome, finality })
}

/// Returns the number of violations of `promise` in a history of only the genesis and `events`.
fn count_violations(promise: Promise, events: &[&Event]) -> usize {
    let genesis = HISTORY.iter().map(|it| &it.event).find(|it| matches!(it, Event::Genesis(_)));
    let events = genesis.iter().chain(events).zip(0..);
    let records = events.map(|(&event, time_ms)| Record {
        start_ms: time_ms,
        end_ms: time_ms,
        event: event.clone(),
    });
    let violations = check_history(&Vec::from_iter(records)).unwrap().violations;
    violations.iter().filter(|it| it.promise == promise).count()
}

#[test]
fn wrong_or_missing_total_is_detected() {
    let currency = "EUR".parse().unwrap();
    for (member, amounts, finality, is_written_off, expected_count) in [
        ("m01", Some(["1.00", "0.00"]), Finality::Final, false, 0),
        ("m02", Some(["0.00", "1.00"]), Finality::Final, false, 0),
        ("m01", Some(["0.00", "0.00"]), Finality::Voided, false, 0),
        ("m02", Some(["0.00", "0.00"]), Finality::Final, true, 0),
        ("m01", Some(["1.01", "0.00"]), Finality::Final, false, 1),
        ("m02", Some(["1.00", "0.00"]), Finality::Final, false, 1),
        ("m01", Some(["1.00", "0.00"]), Finality::Voided, false, 1),
        ("m02", None, Finality::Final, false, 1),
    ] {
        let counterparty = if member == "m01" { "m02" } else { "m01" }.into();
        let row = amounts.map(|[sent, received]| AuditedTotal {
            counterparty,
            currency,
            sent: sent.into(),
            received: received.into(),
        });
        let mark = is_written_off.then(|| MarkedSender { member: "m01".into(), currency });
        let totals = DayTotals {
            settlement_date: UNUSED_DATE.parse().unwrap(),
            totals: Vec::from_iter(row),
            unauthenticated: Vec::new(),
            written_off: Vec::from_iter(mark),
        };
        let totals = Event::DayTotals { member: member.into(), totals };
        let events = [&create_submission(), &create_acceptance(Outcome::PASS, finality), &totals];
        assert_eq!(
            count_violations(CorrectTotals, &events),
            expected_count,
            "{member} {amounts:?}"
        );
    }
}

#[test]
fn void_with_two_results_or_without_a_cause_is_detected() {
    let create_request = |payment_id: &str| Event::VoidRequest {
        member: "m01".into(),
        payment_id: payment_id.into(),
    };
    let (request, other_request) = (&create_request("added"), &create_request("other"));
    let [voidable, voided, finalized] = &[Finality::Voidable, Finality::Voided, Finality::Final]
        .map(|finality| create_acceptance(Outcome::PASS, finality));
    let fail = Outcome::WellFormed { counterparty_limit: true, sanctions: false };
    let voided_fail = &create_acceptance(fail, Finality::Voided);
    let ended = &create_state(PaymentState::Refused(RefusalReason::Voided));
    for (index, (events, expected_count)) in [
        (&[request, voidable, voided][..], 0),
        (&[request, voidable, finalized], 0),
        (&[request, ended], 0),
        (&[other_request, voided_fail], 0),
        (&[request, voided, finalized], 1),
        (&[request, ended, finalized], 1),
        (&[other_request, voided], 1),
        (&[other_request, ended], 1),
    ]
    .into_iter()
    .enumerate()
    {
        assert_eq!(count_violations(OneFinality, events), expected_count, "case {index}");
    }
}

#[test]
fn pending_entry_after_a_verdict_of_the_same_member_is_detected() {
    let verdict = &create_acceptance(Outcome::PASS, Finality::Final);
    let create_listing = |gateway: &str| {
        let (position, verdicts) = (UNUSED_POSITION, Verdicts::from(None));
        let transactions = vec![Transaction { position, verdicts, ..find_transaction() }];
        let page = VerdictPage { transactions, next: position + 1 };
        Event::Listing { gateway: gateway.into(), from: position, page }
    };
    // All processes of a member record under its name.
    let (own_listing, other_listing) = (&create_listing("m01"), &create_listing("m02"));
    for (events, expected_count) in
        [([own_listing, verdict], 0), ([verdict, other_listing], 0), ([verdict, own_listing], 1)]
    {
        assert_eq!(count_violations(NoRegression, &events), expected_count);
    }
}
