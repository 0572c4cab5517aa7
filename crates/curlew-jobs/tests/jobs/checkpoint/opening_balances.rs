//! Only an account's first date passes without a comparison of its opening balance or a mark.

use curlew_api::DailyMark::{self, MissingStatement, OpeningNotCompared, Unverified};
use curlew_api::Verdict::{self, Fail, Pass};
use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::checkpoint::{DailyRule, RuleMarks};
use curlew_messages::maintenance::day::Group;
use curlew_rules::{DayStatus, MemberId, SettlementDate};
use curlew_sim::Config;

use super::harness::*;
use crate::support::crash_auditors;

fn get_group(day_offset: u16) -> Group {
    Group { date: SettlementDate(DATE.0 + day_offset), ..GROUP }
}

/// Has [`GROUP`]'s member pay 10 on a date, and file a statement if it has an `opening_balance`.
fn file_day(harness: &mut Harness, day_offset: u16, opening_balance: Option<i128>) {
    let group = get_group(day_offset);
    harness.pay([(group, 1, 10)]);
    let statement = opening_balance.map(|it| harness.create_statement(group, it));
    harness.state_balances(statement.as_slice());
}

fn read_conservation(harness: &mut Harness, day_offset: u16) -> (Verdict, Vec<DailyMark>) {
    let date = get_group(day_offset).date;
    harness.wait_until(|it| it.simulation.get_day_status(MemberId(2), date) == DayStatus::Closed);
    let row = harness.simulation.read_day_report(MemberId(2), date).verdicts.remove(0);
    (row.daily_conservation, row.daily_conservation_marks)
}

fn run_day(
    harness: &mut Harness,
    day_offset: u16,
    opening_balance: Option<i128>,
) -> (Verdict, Vec<DailyMark>) {
    file_day(harness, day_offset, opening_balance);
    harness.close_day(get_group(day_offset).date);
    read_conservation(harness, day_offset)
}

fn assert_certificate_is_marked(harness: &Harness, day_offset: u16) {
    let group = get_group(day_offset);
    let report = harness.reports.iter().find(|it| it.closed_date == Some(group.date)).unwrap();
    let certificate =
        harness.simulation.create_daily_certificate(report.checkpoint, group).unwrap();
    assert_eq!(certificate.claims.unverified, RuleMarks::Only(DailyRule::Conservation));
}

#[test]
fn statement_after_missing_ones_is_compared_and_is_the_next_predecessor() {
    let mut harness = Harness::start(create_config(1, 10));
    let days = [
        (Some(100), Pass, vec![]),
        (None, Fail, vec![MissingStatement]),
        (Some(1_000_080), Fail, vec![Unverified]),
        (Some(1_000_070), Pass, vec![]),
        (None, Fail, vec![MissingStatement]),
        (None, Fail, vec![MissingStatement]),
        (Some(1_000_040), Pass, vec![]),
        (Some(1_000_031), Fail, vec![]),
    ];
    for (day_offset, (opening_balance, verdict, marks)) in (0..).zip(days) {
        let actual = run_day(&mut harness, day_offset, opening_balance);
        assert_eq!(actual, (verdict, marks), "day_offset is {day_offset}");
    }
    assert_certificate_is_marked(&harness, 2);
}

#[test]
fn receiver_is_compared_with_its_inflows_of_the_missed_dates() {
    for (opening_balance, expected) in [(70, Pass), (60, Fail), (50, Fail)] {
        let mut harness = Harness::start(create_config(1, 10));
        let mut verdicts = Vec::new();
        for (day_offset, balance) in (0..).zip([Some(40), None, None, Some(opening_balance)]) {
            let receiver = Group { member: MemberId(1), ..get_group(day_offset) };
            harness.pay([(get_group(day_offset), 1, 10)]);
            let statement = balance.map(|it| harness.create_statement(receiver, it));
            harness.state_balances(statement.as_slice());
            verdicts.extend(harness.close_day(receiver.date)[&receiver].conservation);
        }
        assert_eq!(verdicts, [true, false, false, expected == Pass], "{opening_balance}");
    }
}

#[test]
fn statement_is_marked_if_a_missed_date_has_an_unverified_payment_of_its_member() {
    let mut harness = Harness::start(create_config(1, 10));
    run_day(&mut harness, 0, Some(100));
    let positions = harness.pay([(get_group(1), 1, 10)]);
    for auditor in harness.simulation.fixture().network.auditors() {
        let vault = harness.simulation.get_vault(auditor);
        vault.edit_row(positions[0], |row| row.info.is_unverified = true);
    }
    assert!(harness.close_day(get_group(1).date)[&get_group(1)].unverified.is_set());
    assert_eq!(run_day(&mut harness, 2, Some(90)), (Pass, vec![Unverified]));
}

#[test]
fn statement_is_marked_once_the_totals_of_a_missed_date_have_expired() {
    for (missed_count, expected) in [(32, Fail), (33, Pass)] {
        let mut harness = Harness::start(create_config(1, 10));
        run_day(&mut harness, 0, Some(100));
        (1..=missed_count).for_each(|day_offset| drop(run_day(&mut harness, day_offset, None)));
        assert_eq!(run_day(&mut harness, missed_count + 1, Some(5)), (expected, vec![Unverified]));
    }
}

#[test]
fn first_statement_is_marked_if_the_first_date_had_none() {
    let mut harness = Harness::start(create_config(1, 10));
    run_day(&mut harness, 0, None);
    assert_eq!(run_day(&mut harness, 1, Some(5)), (Pass, vec![Unverified]));
}

#[test]
fn dates_without_payments_do_not_clear_the_mark() {
    let mut harness = Harness::start(create_config(1, 10));
    run_day(&mut harness, 0, None);
    harness.close_day(get_group(1).date);
    assert_eq!(run_day(&mut harness, 3, Some(5)), (Pass, vec![Unverified]));
}

#[test]
fn dates_without_payments_do_not_skip_the_comparison() {
    let mut harness = Harness::start(create_config(1, 10));
    run_day(&mut harness, 0, Some(100));
    harness.close_day(get_group(1).date);
    assert_eq!(run_day(&mut harness, 3, Some(91)), (Fail, vec![]));
    run_day(&mut harness, 4, None);
    harness.close_day(get_group(5).date);
    assert_eq!(run_day(&mut harness, 7, Some(71)), (Pass, vec![]));
}

#[test]
fn skipped_comparison_is_marked_on_either_side_of_the_upgrade() {
    let mut harness = Harness::start(Config { genesis_version: 3, ..create_config(1, 10) });
    for (day_offset, opening_balance) in (0..).zip([Some(100), None, Some(7), Some(-3), None]) {
        run_day(&mut harness, day_offset, opening_balance);
    }
    harness.simulation.activate_latest_version();
    assert_eq!(run_day(&mut harness, 5, Some(7)), (Pass, vec![Unverified]));
    assert_certificate_is_marked(&harness, 5);
    let marks = [0, 2, 3].map(|day_offset| read_conservation(&mut harness, day_offset).1);
    assert_eq!(marks, [vec![], vec![OpeningNotCompared], vec![]]);
}

#[test]
fn close_that_was_planned_before_the_upgrade_is_marked() {
    let mut harness = Harness::start(Config { genesis_version: 3, ..create_config(1, 10) });
    run_day(&mut harness, 0, None);
    file_day(&mut harness, 1, Some(7));
    harness.wait_until(|it| it.simulation.batches().values().all(|batch| batch.is_settled));
    let auditors = Vec::from_iter(harness.simulation.network().auditors());
    let outage = crash_auditors(&mut harness.simulation, &auditors);
    harness.simulation.approve_motion(&Motion::CloseDay(get_group(1).date));
    harness.wait_until(|it| it.simulation.get_status().checkpoints.attempt_count > 0);
    harness.simulation.activate_latest_version();
    harness.wait_until(|it| it.simulation.get_status().checkpoints.attempt_count > 1);
    harness.simulation.end_fault(outage);
    assert_eq!(read_conservation(&mut harness, 1), (Pass, vec![Unverified]));
}

#[test]
fn false_opening_balance_after_a_missing_statement_fails() {
    let mut harness = Harness::start(create_config(1, 10));
    assert_eq!(run_day(&mut harness, 0, Some(100)), (Pass, vec![]));
    assert_eq!(run_day(&mut harness, 1, None), (Fail, vec![MissingStatement]));
    // The true opening balance is 80.
    let (verdict, _) = run_day(&mut harness, 2, Some(1_000_080));
    assert!(verdict != Pass, "the false opening balance passes");
}

#[test]
fn certificate_distinguishes_a_missing_statement_from_a_false_one() {
    let mut harness = Harness::start(create_config(1, 10));
    run_day(&mut harness, 0, Some(100));
    assert_eq!(run_day(&mut harness, 1, Some(5)), (Fail, vec![]));
    assert_eq!(run_day(&mut harness, 2, None), (Fail, vec![MissingStatement]));
    let [false_claims, missing_claims] = [1, 2].map(get_group).map(|group| {
        let report = harness.reports.iter().find(|it| it.closed_date == Some(group.date)).unwrap();
        let certificate = harness.simulation.create_daily_certificate(report.checkpoint, group);
        let mut claims = certificate.unwrap().claims;
        (claims.settlement_date, claims.checkpoint, claims.last_position) = (DATE, 0, 0);
        (claims.committee, claims.signers) = Default::default();
        claims
    });
    assert_ne!(false_claims, missing_claims, "the claims are equal");
}
