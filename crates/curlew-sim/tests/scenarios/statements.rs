//! A balance statement takes the main path, and a correction always gets a higher revision.

use curlew_api::{PaymentState, PaymentStatus, RefusalReason, StatementResult, Wait};
use curlew_gateway::{Admission, Rejection, Request, Response, TaggedPayment};
use curlew_messages::codec;
use curlew_messages::entry::{Entry, EntryBody, Tag};
use curlew_messages::maintenance::Motion;
use curlew_messages::message::Message;
use curlew_rules::{BalanceStatement, Currency, MAX_BALANCE, Outcome, SettlementDate};
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::idempotency::{
    create_record, drop_deals, erase_gateway, get_next_position, tag_payment,
};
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
pub fn complete_statement(simulation: &mut Simulation, closing_balance: i128) -> u16 {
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
    // Release 0.2.0 queued revision 1 beside revision 0, so the ledger could order only the former.
    let template = tag_payment(&simulation, &create_record(&simulation, "a"));
    let (network, keys) = (simulation.network().id(), simulation.fixture().get_member_keys(MEMBER));
    let derive_tag =
        |purpose, input: &[u8]| Tag::from_secret(&keys.first.derive_secret(purpose, input));
    let parts = create_statement(2).to_transactions(1).map(|payment| {
        let id = codec::encode(&(network, payment.currency, payment.settlement_date, payment.kind));
        let id_tag = derive_tag("gateway/statement-tag", &id);
        let content = [&id_tag.0[..], &payment.to_canonical_bytes()].concat();
        let content_tag = derive_tag("gateway/content-tag", &content);
        TaggedPayment { id_tag, content_tag, payment, ..template.clone() }
    });
    simulation.execute_request(GATEWAY, Request::SubmitPayments(parts.into())).unwrap();
    simulation.run_for(2000);
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    simulation.end_fault(crash);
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

fn execute_statement(
    simulation: &mut Simulation,
    closing_balance: i128,
    as_of: u64,
) -> Result<Admission, Rejection> {
    match simulation.execute_statement(GATEWAY, &create_statement(closing_balance), as_of)? {
        Response::Admitted(admission) => Ok(admission),
        other => panic!("{other:?}"),
    }
}

/// Returns the statement's revision, and the one that has replaced it.
fn admit_statement(
    simulation: &mut Simulation,
    closing_balance: i128,
    as_of: u64,
) -> Result<(u16, Option<u16>), Rejection> {
    let revision = execute_statement(simulation, closing_balance, as_of)?.revisions[0];
    Ok((revision.number, revision.replaced_by))
}

#[test]
fn delayed_statement_does_not_replace_its_correction() {
    let mut simulation = start_filing();
    let as_of = get_next_position(&simulation);
    assert_eq!([1, 2].map(|balance| complete_statement(&mut simulation, balance)), [0, 1]);
    assert_eq!(admit_statement(&mut simulation, 1, as_of), Ok((0, Some(1))));
    assert_eq!(admit_statement(&mut simulation, 3, as_of), Err(Rejection::OutdatedStatement(0)));

    let as_of = get_next_position(&simulation);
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
    let as_of = get_next_position(&simulation);
    complete_payment(&mut simulation, MEMBER);
    assert_eq!(complete_statement(&mut simulation, 1), 0);
    assert_eq!(admit_statement(&mut simulation, 2, as_of), Err(Rejection::OutdatedStatement(0)));
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Empty));
    simulation.end_fault(crash);
    simulation.run_for(3000);
    assert_eq!(admit_statement(&mut simulation, 2, as_of), Err(Rejection::AmbiguousStatement(0)));
    assert_eq!(complete_statement(&mut simulation, 2), 1);
    assert_clean(simulation);
}

#[test]
fn delayed_statement_with_the_as_of_of_a_later_repetition_is_outdated() {
    for is_erased in [false, true] {
        let mut simulation = start_filing();
        complete_statement(&mut simulation, 1);
        let as_of = get_next_position(&simulation);
        assert_eq!(admit_statement(&mut simulation, 1, as_of), Ok((0, None)));
        if is_erased {
            erase_gateway(&mut simulation);
        }
        simulation.run_for(1000);
        assert_eq!(get_next_position(&simulation), as_of, "the ledger shows a repetition");
        assert_eq!(
            admit_statement(&mut simulation, 2, as_of),
            Err(Rejection::AmbiguousStatement(0))
        );
        simulation.run_for(1000);
        let as_of = get_next_position(&simulation);
        assert_eq!(admit_statement(&mut simulation, 2, as_of), Ok((1, None)));
        assert_eq!(complete_statement(&mut simulation, 2), 1);
        assert_clean(simulation);
    }
}

#[test]
fn first_copy_of_a_statement_that_precedes_its_correction_is_outdated() {
    let mut simulation = start_filing();
    let as_of = get_next_position(&simulation);
    assert_eq!(admit_statement(&mut simulation, 2, as_of), Ok((0, None)));
    // The correction is first queued, and then accepted.
    for _ in 0..2 {
        let result = admit_statement(&mut simulation, 1, as_of);
        assert_eq!(result, Err(Rejection::OutdatedStatement(0)));
        simulation.run_for(2000);
    }
}

#[test]
fn refused_correction_leaves_the_accepted_statement_its_revision() {
    let mut simulation = start_filing();
    assert_eq!(complete_statement(&mut simulation, 1), 0);
    complete_payment(&mut simulation, MEMBER);
    drop_deals(&mut simulation);
    let as_of = get_next_position(&simulation);
    assert_eq!(admit_statement(&mut simulation, 2, as_of), Ok((1, None)));
    simulation.run_for(15_000);
    let repetition = execute_statement(&mut simulation, 2, as_of).unwrap();
    assert_eq!(repetition.states, [PaymentState::Refused(RefusalReason::TooFewAuditors); 4]);
    let result = simulation.submit_statement(&create_statement(1)).unwrap();
    assert_eq!(
        (result.revision, result.replaced_by, result.status),
        (0, None, PaymentStatus::Accepted)
    );
    assert_clean(simulation);
}

#[test]
fn refusal_of_an_early_statement_outlasts_its_reason() {
    let mut simulation = start_simulation(Config::new(0, 7));
    let BalanceStatement { currency, settlement_date: date, .. } = create_statement(1);
    let submit_copy = |simulation: &mut Simulation| {
        let Admission { revisions, states, .. } = execute_statement(simulation, 1, 1).unwrap();
        StatementResult::new(currency, date, revisions[0], &states)
    };
    let result = submit_copy(&mut simulation);
    assert_eq!(result.reason, Some(RefusalReason::TotalsNotFixed));
    // An open batch would hold up every listing.
    assert!(simulation.run_until(1000, |it| it.batches().values().all(|it| it.is_closed)));
    simulation.fix_totals(date);
    erase_gateway(&mut simulation);
    assert_eq!(submit_copy(&mut simulation), result);
    simulation.run_for(2000);
    assert_eq!(count_accepted(&simulation), 0);
    let as_of = get_next_position(&simulation);
    assert_eq!(admit_statement(&mut simulation, 1, as_of), Ok((0, None)));
    simulation.run_for(2000);
    assert_eq!(count_accepted(&simulation), 4);
}

#[test]
fn retry_of_an_interrupted_correction_replaces_no_later_statement() {
    let mut simulation = start_simulation(Config { replica_count: 3, ..Config::new(0, 7) });
    simulation.run_for(5000);
    simulation.fix_totals(create_statement(0).settlement_date);
    assert_eq!(complete_statement(&mut simulation, 1), 0);
    complete_payment(&mut simulation, MEMBER);
    drop_deals(&mut simulation);
    let as_of = get_next_position(&simulation);
    assert_eq!(admit_statement(&mut simulation, 2, as_of), Ok((1, None)));
    simulation.run_for(500);
    let crash = simulation.begin_fault(Fault::Crash(vec![GATEWAY], DiskState::Current));
    simulation.run_for(10_000);
    deliver_all_frames(&mut simulation);
    simulation.end_fault(crash);
    simulation.run_for(10_000);
    assert_eq!(count_accepted(&simulation), 1 + 4);
    // Revision 0 would not do, because the retry below completes revision 1.
    assert_eq!(complete_statement(&mut simulation, 1), 2);
    assert_eq!(admit_statement(&mut simulation, 2, as_of), Ok((1, Some(2))));
    simulation.run_for(2000);
    assert_eq!(count_accepted(&simulation), 1 + 12);
    assert_clean(simulation);
}

#[test]
fn copy_of_an_early_statement_is_not_filed_and_replaces_no_correction() {
    for has_correction in [false, true] {
        let mut simulation = start_simulation(Config::new(0, 7));
        let as_of = get_next_position(&simulation);
        admit_statement(&mut simulation, 1, as_of).unwrap();
        simulation.fix_totals(create_statement(1).settlement_date);
        if has_correction {
            complete_statement(&mut simulation, 2);
        }
        let _ = admit_statement(&mut simulation, 1, as_of);
        simulation.run_for(2000);
        assert_eq!(count_accepted(&simulation), 4 * usize::from(has_correction));
        assert_eq!(complete_statement(&mut simulation, 1), u16::from(has_correction));
    }
}
