//! A step of the attested time of over a day cuts off no date until it is confirmed.

use curlew_api::DayStatus::{self, Closed, Open, OutsideWindow};
use curlew_api::RefusalReason;
use curlew_messages::FirmId;
use curlew_messages::maintenance::day::{Group, WallTime};
use curlew_messages::maintenance::{DayWindows, Motion};
use curlew_rules::{MemberId, SettlementDate};
use curlew_sim::Config;

use super::harness::*;
use crate::support::{assert_motion_changes_nothing, decide_motion};

const DAY_MINUTES: u32 = 24 * 60;

fn get_date(day_offset: i16) -> SettlementDate {
    SettlementDate(DATE.0.strict_add_signed(day_offset))
}

fn get_group(day_offset: i16) -> Group {
    Group { date: get_date(day_offset), ..GROUP }
}

fn create_clock_config(day_cut_off_minutes: Option<u32>) -> Config {
    let day_windows = DayWindows { statement_window_ms: 5000, ..DayWindows::default() };
    let mut config = Config { day_windows: Some(day_windows), ..create_config(1, 10) };
    config.schedule.day_cut_off_minutes = day_cut_off_minutes;
    config
}

/// Returns a network with a payment on the attested date [`DATE`].
fn start_with_payment(config: Config) -> Harness {
    let mut harness = Harness::start(config);
    set_clocks(&mut harness, 0);
    harness.pay([(GROUP, 1, 1)]);
    harness
}

fn set_clocks(harness: &mut Harness, day_offset: i16) {
    harness.simulation.attest_time(WallTime::from_date(get_date(day_offset), 12 * 60));
    harness.run_for(10_000);
}

fn get_status(harness: &Harness, day_offset: i16) -> DayStatus {
    harness.simulation.get_day_status(MemberId(0), get_date(day_offset))
}

fn has_step(harness: &Harness) -> bool {
    harness.simulation.get_status().days.clock_step.is_some()
}

#[test]
fn payments_of_today_go_on_during_and_after_a_wrong_time() {
    for day_cut_off_minutes in [None, Some(DAY_MINUTES)] {
        let mut harness = start_with_payment(create_clock_config(day_cut_off_minutes));
        for day_offset in [2, 15, 400, -2, -400] {
            for day_offset in [day_offset, 0] {
                set_clocks(&mut harness, day_offset);
                assert_eq!((get_status(&harness, 0), has_step(&harness)), (Open, day_offset != 0));
                harness.pay([(GROUP, 1, 1)]);
            }
        }
        assert_eq!([30, 31].map(|it| get_status(&harness, it)), [Open, OutsideWindow]);
    }
}

#[test]
fn step_expires_no_share() {
    let mut config = create_clock_config(None);
    config.schedule.retention_ms = Some(3_600_000);
    config.schedule.checkpoint_interval_ms = 2000;
    let mut harness = start_with_payment(config);
    set_clocks(&mut harness, 400);
    decide_motion(&mut harness.simulation, &Motion::ConfirmDate(get_date(400))).unwrap();
    harness.wait_for_close(DATE);
    harness.run_for(10_000);
    assert!(harness.simulation.get_status().positions.contains(&1));
}

#[test]
fn payments_for_the_dates_of_a_wrong_time_hold_back_no_close() {
    let mut harness = start_with_payment(create_clock_config(None));
    for day_offset in [400, -400] {
        set_clocks(&mut harness, day_offset);
        assert_eq!(get_status(&harness, day_offset / 2), OutsideWindow);
        harness.pay([(get_group(day_offset), 1, 1)]);
        set_clocks(&mut harness, 0);
    }
    assert!(harness.close_day(DATE)[&GROUP].exposure);
    harness.pay([(get_group(1), 1, 1)]);
    assert!(harness.close_day(get_date(1))[&get_group(1)].exposure);
}

#[test]
fn network_takes_payments_and_closes_at_once_after_a_long_stop() {
    let mut harness = start_with_payment(create_clock_config(None));
    set_clocks(&mut harness, 60);
    harness.pay([(get_group(60), 1, 1)]);
    let step = harness.simulation.get_status().days.clock_step.unwrap();
    assert_eq!(step.remaining_ms.div_ceil(24 * 3_600_000), 7);
    harness.close_day(DATE);
    assert!(harness.close_day(get_date(60))[&get_group(60)].exposure);
}

#[test]
fn firms_confirm_only_the_date_that_the_clocks_show() {
    let mut harness = start_with_payment(create_clock_config(Some(DAY_MINUTES)));
    assert_motion_changes_nothing(&mut harness.simulation, &Motion::ConfirmDate(DATE));
    set_clocks(&mut harness, 3);
    let refusal = decide_motion(&mut harness.simulation, &Motion::ConfirmDate(get_date(2)));
    assert!(refusal.unwrap_err().contains("show 2027-01-11"));
    assert_eq!(get_status(&harness, 0), Open);
    decide_motion(&mut harness.simulation, &Motion::ConfirmDate(get_date(3))).unwrap();
    harness.wait_until(|it| get_status(it, 2) == Closed);
    assert_eq!([0, 3].map(|it| get_status(&harness, it)), [Closed, Open]);
}

#[test]
fn step_confirms_itself_after_its_excess_over_a_day_unless_another_follows() {
    let mut harness = start_with_payment(create_clock_config(Some(DAY_MINUTES)));
    let time = WallTime::from_date(get_date(1), 12 * 60 + 2);
    harness.simulation.attest_time(time);
    harness.run_for(60_000);
    set_clocks(&mut harness, 400);
    harness.run_for(120_000);
    assert_eq!(get_status(&harness, 0), Open);
    harness.simulation.attest_time(WallTime(time.0 + 190));
    harness.run_for(90_000);
    assert_eq!(get_status(&harness, 0), Open);
    harness.wait_for_close(DATE);
    assert!(!has_step(&harness));
}

#[test]
fn steps_of_under_a_day_add_up() {
    // With the second size, the step that their sum starts has a short wait, which the later ones lengthen.
    for step_seconds in [23 * 3600, 12 * 3600 + 45] {
        let mut harness = start_with_payment(create_clock_config(None));
        let start = WallTime::from_date(DATE, 12 * 60);
        for count in 1..=32 {
            harness.simulation.attest_time(WallTime(start.0 + count * step_seconds));
            harness.run_for(5000);
            assert_eq!(has_step(&harness), count > 1, "step {count} of {step_seconds} s");
        }
        set_clocks(&mut harness, 0);
        assert_eq!((get_status(&harness, 0), has_step(&harness)), (Open, false));
        harness.pay([(GROUP, 1, 1)]);
    }
}

#[test]
fn sum_of_the_steps_falls_with_ledger_time() {
    let mut harness = start_with_payment(create_clock_config(None));
    let start = WallTime::from_date(DATE, 12 * 60);
    for elapsed_seconds in [100, 100 + 150 + 24 * 3600 - 20] {
        harness.simulation.attest_time(WallTime(start.0 + elapsed_seconds));
        harness.run_for(2000);
        assert!(!has_step(&harness));
        harness.run_for(148_000);
    }
}

#[test]
fn three_firms_start_no_step() {
    let mut harness = start_with_payment(create_clock_config(Some(DAY_MINUTES)));
    for time in [0, u64::MAX].map(WallTime) {
        for firm in (0..3).map(FirmId) {
            harness.simulation.add_entry(harness.simulation.create_clock_reading(firm, time));
        }
        harness.run_for(3000);
        assert_eq!((get_status(&harness, 0), has_step(&harness)), (Open, false));
    }
}

#[test]
fn first_reading_after_the_upgrade_can_be_a_step() {
    let config = Config { genesis_version: 3, ..create_clock_config(Some(DAY_MINUTES)) };
    let mut harness = start_with_payment(config);
    harness.simulation.activate_latest_version();
    set_clocks(&mut harness, 400);
    set_clocks(&mut harness, 0);
    assert_eq!((get_status(&harness, 0), has_step(&harness)), (Open, false));
    set_clocks(&mut harness, 1);
    harness.wait_for_close(DATE);
}

#[test]
fn network_that_an_earlier_version_has_left_ahead_takes_payments_again() {
    let mut harness =
        start_with_payment(Config { genesis_version: 3, ..create_clock_config(None) });
    set_clocks(&mut harness, 400);
    set_clocks(&mut harness, 1);
    assert_eq!(get_status(&harness, 1), OutsideWindow);
    harness.simulation.activate_latest_version();
    harness.run_for(2000);
    harness.pay([(get_group(1), 1, 1)]);
    decide_motion(&mut harness.simulation, &Motion::ConfirmDate(get_date(1))).unwrap();
    harness.run_for(2000);
    assert_eq!([1, 400].map(|it| get_status(&harness, it)), [Open, OutsideWindow]);
}

#[test]
#[should_panic(expected = "the groups of the wrong time fill the limit")]
fn known_issue_groups_of_a_wrong_time_leave_their_member_its_limit() {
    // With this many members, each has 64 groups.
    let mut harness = start_with_payment(Config { member_count: 160, ..create_clock_config(None) });
    for (day_offset, group_count) in [(400, 31), (800, 31), (1200, 1)] {
        set_clocks(&mut harness, day_offset);
        harness.pay((0..group_count).map(|index| (get_group(day_offset + index), 1, 1)));
    }
    set_clocks(&mut harness, 0);
    let index = harness.submit_payment(get_group(1), 1, 1);
    harness.run_for(2000);
    let reason = harness.simulation.get_state(index).and_then(|state| state.get_refusal_reason());
    assert!(
        reason != Some(RefusalReason::GroupLimit),
        "the groups of the wrong time fill the limit"
    );
}
