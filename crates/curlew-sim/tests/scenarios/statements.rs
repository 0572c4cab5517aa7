//! A balance statement takes the main path, and a correction always gets a higher revision.

use curlew_api::{PaymentState, PaymentStatus, RefusalReason, Wait};
use curlew_gateway::{Rejection, Request, Response};
use curlew_messages::codec;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::maintenance::Motion;
use curlew_messages::message::Message;
use curlew_rules::{
    BalanceStatement, Currency, MAX_BALANCE, Outcome, SettlementDate, TransactionKind,
};
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::idempotency::{drop_deals, get_next_position};
use crate::support::*;

/// The policy has no limits in its currency.
pub fn create_statement(closing_balance: i128) -> BalanceStatement {
    let (currency, settlement_date) = (Currency(*b"ISK"), SettlementDate(20_000));
    BalanceStatement {
        member: MEMBER,
        currency,
        settlement_date,
        opening_balance: 0,
        closing_balance,
    }
}

/// Starts a network that takes the statements of [`create_statement`].
fn start_filing() -> Simulation {
    let mut simulation = start_simulation(Config::new(0, 7));
    simulation.fix_totals(create_statement(0).settlement_date);
    simulation
}

/// Returns the revision of the statement once it is accepted.
fn complete_statement(simulation: &mut Simulation, closing_balance: i128) -> u16 {
    for _ in 0..TIMEOUT_MS / 100 {
        let result = simulation.submit_statement(&create_statement(closing_balance));
        match result.filter(|result| result.status == PaymentStatus::Accepted) {
            Some(result) => return result.revision,
            None => simulation.run_for(100),
        }
    }
    panic!("the statement was not accepted within the timeout");
}

#[test]
fn verdicts_of_a_statement_do_not_depend_on_its_balances() {
    let mut simulation = start_filing();
    for balance in [-MAX_BALANCE, 0, MAX_BALANCE] {
        complete_statement(&mut simulation, balance);
    }
    simulation.run_for(5000);
    let verdicts = simulation.batches().values().flat_map(|truth| truth.verdicts.iter());
    assert_eq!(Vec::from_iter(verdicts.map(|(_, outcome)| outcome)), [Outcome::PASS; 12]);
    assert_eq!(simulation.request_listing(OTHER_MEMBER, 0).unwrap().transactions, []);
    assert!(simulation.request_certificate(MEMBER, 1).is_none());
    assert_clean(simulation);
}

#[test]
fn correction_after_a_crash_skips_a_revision_that_was_never_ordered() {
    let mut simulation = start_filing();
    capture_frames(&mut simulation, false, |message| {
        let Message::Entry(entry) = message else { return false };
        matches!(codec::decode(entry), Ok(Entry { body: EntryBody::Submission(submission), .. })
            if matches!(submission.records[0].terms.kind, TransactionKind::Statement { revision: 0, .. }))
    });
    assert_eq!(simulation.submit_statement(&create_statement(1)).unwrap().revision, 0);
    simulation.run_for(100);
    assert_eq!(complete_statement(&mut simulation, 2), 1);
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    simulation.end_fault(crash);
    deliver_all_frames(&mut simulation);
    assert_eq!([2, 1].map(|balance| complete_statement(&mut simulation, balance)), [1, 2]);
    // The gateway has a verdict before a block records the acceptance.
    simulation.run_for(1000);
    assert_eq!(count_accepted(&simulation), 8);
    assert_clean(simulation);
}

#[test]
fn transactions_that_the_close_overtakes_are_refused_without_a_retry() {
    let mut simulation = start_filing();
    capture_frames(&mut simulation, false, |message| {
        matches!(message, Message::Entry(entry)
            if matches!(codec::decode(entry), Ok(Entry { body: EntryBody::Submission(_), .. })))
    });
    let payment = submit_payment(&mut simulation, MEMBER);
    let settlement_date = simulation.get_payment(payment).payment.settlement_date;
    let statement = create_statement(1);
    assert_eq!(simulation.submit_statement(&statement).unwrap().status, PaymentStatus::Pending);
    for date in [settlement_date, statement.settlement_date] {
        simulation.approve_motion(&Motion::CloseDay(date));
    }
    simulation.run_for(1000);
    deliver_all_frames(&mut simulation);
    assert_eq!(
        wait_for_state(&mut simulation, payment, Wait::Verdict),
        PaymentState::Refused(RefusalReason::DayClosed)
    );
    simulation.run_for(5000);
    let result = simulation.submit_statement(&statement).unwrap();
    assert_eq!(result.reason, Some(RefusalReason::DayClosed));
    let ordered_count: usize = simulation.batches().values().map(|truth| truth.records.len()).sum();
    assert_eq!((ordered_count, count_accepted(&simulation)), (5, 0));
    assert_clean(simulation);
}

/// Returns the statement's revision, and the one that has replaced it.
fn admit_statement(
    simulation: &mut Simulation,
    closing_balance: i128,
    as_of: Option<u64>,
) -> Result<(u16, Option<u16>), Rejection> {
    let request = Request::SubmitStatements(vec![create_statement(closing_balance)], as_of);
    match simulation.execute_request(GATEWAY, request)? {
        Response::Admitted(it) => Ok((it.revisions[0].number, it.revisions[0].replaced_by)),
        other => panic!("{other:?}"),
    }
}

#[test]
fn delayed_statement_does_not_replace_its_correction() {
    let mut simulation = start_filing();
    let as_of = Some(get_next_position(&simulation));
    assert_eq!([1, 2].map(|balance| complete_statement(&mut simulation, balance)), [0, 1]);
    for as_of in [None, as_of] {
        assert_eq!(admit_statement(&mut simulation, 1, as_of), Ok((0, Some(1))));
    }
    assert_eq!(admit_statement(&mut simulation, 3, as_of), Err(Rejection::OutdatedStatement(0)));

    let as_of = Some(get_next_position(&simulation));
    assert_eq!([1, 2].map(|balance| complete_statement(&mut simulation, balance)), [2, 3]);
    assert_eq!(admit_statement(&mut simulation, 1, as_of), Ok((2, Some(3))));
    simulation.run_for(1000);
    assert_eq!(count_accepted(&simulation), 16);
    assert_clean(simulation);
}

#[test]
fn delayed_statement_does_not_replace_balances_that_were_repeated_after_it() {
    let mut simulation = start_filing();
    complete_statement(&mut simulation, 1);
    let as_of = Some(get_next_position(&simulation));
    complete_payment(&mut simulation, MEMBER);
    assert_eq!(complete_statement(&mut simulation, 1), 0);
    assert_eq!(admit_statement(&mut simulation, 2, as_of), Err(Rejection::OutdatedStatement(0)));
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    simulation.end_fault(crash);
    simulation.run_for(3000);
    assert_eq!(admit_statement(&mut simulation, 2, as_of), Err(Rejection::OutdatedStatement(0)));
    assert_eq!(complete_statement(&mut simulation, 2), 1);
    assert_clean(simulation);
}

#[test]
#[should_panic(expected = "the delayed statement became a revision")]
fn known_issue_delayed_statement_with_the_as_of_of_a_later_repetition_is_outdated() {
    let mut simulation = start_filing();
    complete_statement(&mut simulation, 1);
    let as_of = Some(get_next_position(&simulation));
    complete_statement(&mut simulation, 1);
    let result = admit_statement(&mut simulation, 2, as_of);
    assert!(result.is_err(), "the delayed statement became a revision");
}

#[test]
#[should_panic(expected = "the delayed statement became a revision")]
fn known_issue_delayed_first_copy_of_a_statement_without_as_of_is_outdated() {
    let mut simulation = start_filing();
    // The member has sent the balance 1 before this correction.
    complete_statement(&mut simulation, 2);
    let result = admit_statement(&mut simulation, 1, None);
    assert!(result.is_err(), "the delayed statement became a revision");
}

#[test]
fn refused_correction_leaves_the_accepted_statement_its_revision() {
    let mut simulation = start_filing();
    assert_eq!(complete_statement(&mut simulation, 1), 0);
    drop_deals(&mut simulation);
    assert_eq!(admit_statement(&mut simulation, 2, None), Ok((1, None)));
    simulation.run_for(15_000);
    let request = Request::SubmitStatements(vec![create_statement(2)], None);
    let Ok(Response::Admitted(repetition)) = simulation.execute_request(GATEWAY, request) else {
        panic!("the repetition of the correction is rejected");
    };
    assert_eq!(repetition.states, [PaymentState::Refused(RefusalReason::TooFewAuditors); 4]);
    let result = simulation.submit_statement(&create_statement(1)).unwrap();
    assert_eq!(
        (result.revision, result.replaced_by, result.status),
        (0, None, PaymentStatus::Accepted)
    );
    assert_clean(simulation);
}

#[test]
#[should_panic(expected = "a copy of a refused request was accepted")]
fn known_issue_refusal_without_an_attempt_outlasts_its_reason() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let result = simulation.submit_statement(&create_statement(1)).unwrap();
    assert_eq!(result.reason, Some(RefusalReason::TotalsNotFixed));
    simulation.fix_totals(result.settlement_date);
    admit_statement(&mut simulation, 1, None).unwrap();
    simulation.run_for(2000);
    assert_eq!(count_accepted(&simulation), 0, "a copy of a refused request was accepted");
}
