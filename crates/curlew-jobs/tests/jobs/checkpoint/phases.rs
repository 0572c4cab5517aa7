//! The steps from a date's cut-off to its close, and the window of dates.

use curlew_api::{DayStatus, PaymentState, RefusalReason};
use curlew_messages::genesis::GENESIS_VERSION;
use curlew_messages::maintenance::day::{Group, WallTime};
use curlew_messages::maintenance::{DayWindows, Motion, Setting};
use curlew_rules::{BalanceStatement, Currency, MemberId, SettlementDate};
use curlew_sim::Config;

use super::days::{find_refusal, get_date, get_group, list_conservations};
use super::harness::*;

const WINDOW_MS: u64 = 20_000;

/// Starts a network with the default date window, whose attested date is `today`.
fn start_on(today: SettlementDate) -> Harness {
    start_with_rules(today, GENESIS_VERSION)
}

fn start_with_rules(today: SettlementDate, genesis_version: u32) -> Harness {
    let day_windows = DayWindows { statement_window_ms: WINDOW_MS, ..DayWindows::default() };
    let mut harness = Harness::start(Config {
        day_windows: Some(day_windows),
        genesis_version,
        ..create_config(1, 7)
    });
    attest_date(&mut harness, today);
    harness
}

fn attest_date(harness: &mut Harness, today: SettlementDate) {
    harness.simulation.attest_time(WallTime::from_date(today, 0));
    harness.run_for(500);
}

fn get_status(harness: &Harness, date: SettlementDate) -> DayStatus {
    harness.simulation.get_day_status(MemberId(0), date)
}

fn create_statements(harness: &Harness, offset: u16, openings: [i128; 3]) -> [BalanceStatement; 3] {
    [0, 1, 2].map(|id| harness.create_statement(get_group(id, offset), openings[usize::from(id)]))
}

fn find_statement_refusal(
    harness: &mut Harness,
    statement: &BalanceStatement,
) -> Option<RefusalReason> {
    harness.simulation.submit_statement(statement).unwrap().reason
}

#[test]
fn report_and_revisions_do_not_name_the_receiver_of_a_late_payment() {
    let views = [1, 2].map(|receiver| {
        let mut harness = start_on(DATE);
        harness.pay([(GROUP, 1, 500), (GROUP, 2, 500)]);
        for statement in create_statements(&harness, 0, [0; 3]) {
            let reason = find_statement_refusal(&mut harness, &statement);
            assert_eq!(reason, Some(RefusalReason::TotalsNotFixed));
        }
        harness.pay([(GROUP, receiver, 1)]);
        harness.simulation.approve_motion(&Motion::CloseDay(DATE));
        harness.wait_until(|harness| harness.simulation.has_fixed_totals(DATE));
        assert_eq!(find_refusal(&mut harness, GROUP), Some(RefusalReason::DayCutOff));
        let statements = create_statements(&harness, 0, [0; 3]);
        harness.state_balances(&statements);
        let verdicts = harness.wait_for_close(DATE);
        assert!(verdicts.values().all(|verdict| verdict.conservation == Some(true)));
        (verdicts, statements.map(|it| harness.simulation.submit_statement(&it).unwrap()))
    });
    assert_eq!(views[0], views[1]);
}

#[test]
fn statement_window_starts_when_the_totals_are_fixed() {
    let mut harness = start_on(DATE);
    harness.pay([(GROUP, 1, 500)]);
    let statements = create_statements(&harness, 0, [0; 3]);
    harness.simulation.set_post_filter(|_| false);
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.run_for(WINDOW_MS + 5000);
    assert_eq!(get_status(&harness, DATE), DayStatus::CutOff);
    let reason = find_statement_refusal(&mut harness, &statements[0]);
    assert_eq!(reason, Some(RefusalReason::TotalsNotFixed));

    harness.simulation.set_post_filter(|_| true);
    harness.wait_until(|harness| harness.simulation.has_fixed_totals(DATE));
    let fixed_ms = harness.simulation.now_ms();
    // The sender and the receiver file. A close now would show that member 2 has received nothing.
    harness.state_balances(&statements[..2]);
    let status = harness.simulation.get_status().days.dates.remove(0);
    assert_eq!((status.phase, status.missing_statement_count), (DayStatus::TotalsFixed, Some(1)));
    harness.wait_until(|harness| get_status(harness, DATE) == DayStatus::Closing);
    assert!((harness.simulation.now_ms() - fixed_ms).abs_diff(WINDOW_MS) < 2000);
    assert_eq!(list_conservations(&mut harness, DATE), [true, true, false]);
    let reason = find_statement_refusal(&mut harness, &statements[2]);
    assert_eq!(reason, Some(RefusalReason::DayClosed));
}

#[test]
fn date_takes_statements_until_its_close_is_requested() {
    let mut harness = start_on(DATE);
    harness.pay([(GROUP, 1, 500)]);
    let statements = create_statements(&harness, 0, [0; 3]);
    harness.state_balances(&statements.map(|it| BalanceStatement { opening_balance: 1, ..it }));
    harness.run_for(WINDOW_MS + 5000);
    harness.state_balances(&statements);
    assert_eq!(list_conservations(&mut harness, DATE), [true; 3]);
}

#[test]
fn dates_close_in_ascending_order_as_soon_as_every_member_has_filed() {
    let mut harness = start_on(DATE);
    harness.pay([(GROUP, 1, 500), (get_group(0, 1), 1, 7)]);
    let start_ms = harness.simulation.now_ms();
    for date in [DATE, get_date(1)] {
        harness.simulation.approve_motion(&Motion::CloseDay(date));
    }
    // Member 2's opening balance differs from a closing balance that arrives later.
    harness.state_balances(&create_statements(&harness, 1, [-500, 500, 1]));
    harness.run_for(2000);
    harness.state_balances(&create_statements(&harness, 0, [0; 3]));
    assert_eq!(list_conservations(&mut harness, get_date(1)), [true, true, false]);
    assert!(harness.simulation.now_ms() - start_ms < WINDOW_MS, "in virtual time");
}

#[test]
fn date_keeps_the_daily_limits_of_its_cut_off() {
    let dollars = Group { currency: Currency(*b"USD"), ..GROUP };
    for has_fixed_totals in [false, true] {
        let mut harness = start_on(DATE);
        harness.set_policy(create_policy(3, &[EUR, dollars.currency], 100));
        harness.pay([(GROUP, 1, 101), (dollars, 1, 100), (get_group(0, 1), 1, 101)]);
        harness.simulation.approve_motion(&Motion::CutOffDay(DATE));
        harness.wait_until(|it| match has_fixed_totals {
            true => it.simulation.has_fixed_totals(DATE),
            false => get_status(it, DATE) != DayStatus::Open,
        });
        harness.set_policy(create_policy(3, &[EUR], 200));
        harness.pay([(get_group(1, 1), 0, 201)]);
        let verdicts = harness.close_day(DATE);
        assert_eq!([GROUP, dollars].map(|group| verdicts[&group].exposure), [false, true]);
        harness.run_for(5000);
        let find_exposure = |group| {
            let verdicts = harness.reports.iter().flat_map(|report| &report.verdicts);
            verdicts.rev().find(|verdict| verdict.group == group).unwrap().exposure
        };
        assert_eq!([0, 1].map(|member| find_exposure(get_group(member, 1))), [true, false]);
    }
}

#[test]
fn payments_are_barred_outside_the_date_window() {
    let mut harness = start_on(get_date(15));
    let outside = Some(RefusalReason::DateOutsideWindow);
    let list_refusals = |harness: &mut Harness| {
        [0, 1, 45, 46].map(|offset| find_refusal(harness, get_group(0, offset)))
    };
    assert_eq!(list_refusals(&mut harness), [outside, None, None, outside]);
    let settings = vec![Setting::PastDays(None), Setting::FutureDays(Some(29))];
    harness.simulation.approve_motion(&Motion::ChangeSchedule(settings));
    harness.run_for(500);
    assert_eq!(list_refusals(&mut harness), [None, None, outside, outside]);
}

#[test]
fn date_that_leaves_the_window_takes_statements_and_closes() {
    let mut harness = start_on(get_date(14));
    harness.pay([(GROUP, 1, 500), (get_group(0, 1), 1, 7)]);
    attest_date(&mut harness, get_date(15));
    harness.wait_until(|harness| harness.simulation.has_fixed_totals(DATE));
    harness.state_balances(&create_statements(&harness, 0, [0; 3]));
    assert_eq!(harness.wait_for_close(DATE)[&GROUP].conservation, Some(true));
    assert_eq!(get_status(&harness, get_date(1)), DayStatus::Open);
}

#[test]
fn date_before_the_first_window_keeps_its_totals_until_firms_close_it() {
    let mut harness = Harness::start(create_config(1, 7));
    harness.pay([(GROUP, 1, 500)]);
    attest_date(&mut harness, get_date(100));
    harness.run_for(5000);
    assert_eq!(get_status(&harness, DATE), DayStatus::OutsideWindow);
    harness.state_balances(&create_statements(&harness, 0, [0; 3]));
    assert_eq!(list_conservations(&mut harness, DATE), [true; 3]);
}

#[test]
fn no_date_after_tomorrow_is_cut_off() {
    let mut harness = start_on(DATE);
    for motion in [Motion::CutOffDay(get_date(2)), Motion::CloseDay(get_date(2))] {
        harness.simulation.approve_motion(&motion);
        harness.run_for(500);
        let refusal = harness.simulation.get_status().decisions.pop().unwrap().result.unwrap_err();
        assert_eq!(refusal, "the date is 2027-01-10, expected 2027-01-09 (tomorrow) or earlier");
    }
    assert_eq!(find_refusal(&mut harness, get_group(0, 2)), None);
    assert!(harness.close_day(get_date(1)).is_empty());
}

#[test]
fn later_closes_do_not_evict_the_closing_balance_that_an_open_date_needs() {
    // Only the rules of release 0.2.0 close a date before an earlier one.
    let mut harness = start_with_rules(get_date(6), 2);
    for offset in [0, 2, 3, 4, 5, 6] {
        harness.state_balances(&[harness.create_statement(get_group(0, offset), 10)]);
        assert_eq!(list_conservations(&mut harness, get_date(offset)), [true]);
    }
    harness.state_balances(&[harness.create_statement(get_group(0, 1), 1_000_000)]);
    harness.simulation.activate_latest_version();
    assert_eq!(list_conservations(&mut harness, get_date(1)), [false]);
}

#[test]
fn payment_beyond_the_group_limit_is_refused_once_with_that_reason() {
    // With this many members, each has 64 groups.
    let mut harness = Harness::start(Config { member_count: 160, ..create_config(1, 7) });
    harness.pay((0..64).map(|offset| (get_group(0, offset), 1, 1)));
    let index = harness.submit_payment(get_group(0, 64), 1, 1);
    harness.run_for(2000);
    let expected = PaymentState::Refused(RefusalReason::GroupLimit);
    assert_eq!(harness.simulation.get_state(index), Some(expected));
    let batches = harness.simulation.batches().values();
    assert_eq!(batches.map(|batch| batch.records.len()).sum::<usize>(), 65);
}
