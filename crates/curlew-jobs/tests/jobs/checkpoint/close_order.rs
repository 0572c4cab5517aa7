//! Closes that are requested in another order than that of their dates.

use curlew_api::RefusalReason;
use curlew_messages::codec;
use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::day::WallTime;
use curlew_messages::message::Message;
use curlew_sim::Config;

use super::days::{find_refusal, get_date, get_group, list_conservations};
use super::harness::*;

/// Member 0 pays member 1 100 on each of 3 dates. Only member 2 states a false opening balance: on the
/// last date, it repeats its closing balance of the first although it has paid 7 on the second.
fn file_three_dates(config: Config) -> Harness {
    let mut harness = Harness::start(config);
    harness.pay((0..3).map(|offset| (get_group(0, offset), 1, 100)));
    harness.pay([(get_group(2, 1), 1, 7)]);
    for (offset, openings) in (0..).zip([[0, 0, 0], [-100, 100, 0], [-200, 207, 0]]) {
        let statements = (0..)
            .zip(openings)
            .map(|(member, opening)| harness.create_statement(get_group(member, offset), opening));
        harness.state_balances(&Vec::from_iter(statements));
    }
    harness
}

fn request_close(harness: &mut Harness, offset: u16) {
    harness.simulation.approve_motion(&Motion::CloseDay(get_date(offset)));
    harness.run_for(5000);
}

fn check_three_dates(harness: &mut Harness) {
    let actual = [0, 1, 2].map(|offset| list_conservations(harness, get_date(offset)));
    assert_eq!(actual, [[true; 3], [true; 3], [true, true, false]]);
}

#[test]
fn closes_in_any_order_give_the_verdicts_of_ascending_order() {
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let mut harness = file_three_dates(create_config(1, 7));
        order.into_iter().for_each(|offset| request_close(&mut harness, offset));
        harness.wait_for_close(get_date(2));
        assert!(harness.reports.iter().filter_map(|it| it.closed_date).eq([0, 1, 2].map(get_date)));
        check_three_dates(&mut harness);
    }
}

#[test]
fn waiting_close_names_its_earlier_dates_and_no_member_can_add_one() {
    let mut harness = Harness::start(create_config(1, 7));
    harness.pay([(get_group(0, 1), 1, 100), (get_group(0, 5), 1, 100)]);
    harness.state_balances(&[harness.create_statement(get_group(0, 2), 0)]);
    harness.fix_totals(get_date(3));
    request_close(&mut harness, 5);
    let [closed, cut_off] = [RefusalReason::DayClosed, RefusalReason::DayCutOff].map(Some);
    let refusals = [0, 1, 3, 4, 6].map(|offset| find_refusal(&mut harness, get_group(0, offset)));
    assert_eq!(refusals, [closed, cut_off, cut_off, closed, None]);
    let statement = harness.create_statement(get_group(0, 4), 0);
    assert_eq!(harness.simulation.submit_statement(&statement).unwrap().reason, closed);
    let days = harness.simulation.get_status().days;
    assert_eq!(days.list_blocking_dates(get_date(5)), [1, 2].map(get_date));
}

#[test]
fn scheduled_cut_off_closes_a_date_that_a_later_close_waits_for() {
    let mut config = create_config(1, 7);
    config.schedule.day_cut_off_minutes = Some(1440);
    let mut harness = file_three_dates(config);
    request_close(&mut harness, 2);
    let midnight = WallTime::from_date(get_date(2), 0);
    harness.simulation.attest_time(midnight);
    harness.wait_for_close(get_date(2));
    check_three_dates(&mut harness);
}

#[test]
fn close_that_is_pending_at_the_upgrade_waits_for_earlier_dates() {
    let mut harness = file_three_dates(Config { has_revised_rules: false, ..create_config(1, 7) });
    request_close(&mut harness, 0);
    // A payment without a verdict holds back the checkpoint of the close.
    harness.simulation.set_frame_filter(|_, _, frame| {
        !matches!(codec::decode(frame), Ok(Message::Answers(_) | Message::EncryptedAnswers(_)))
    });
    harness.submit_payment(get_group(0, 3), 1, 1);
    harness.run_for(500);
    request_close(&mut harness, 2);
    harness.simulation.activate_revised_rules();
    harness.simulation.set_frame_filter(|_, _, _| true);
    harness.run_for(60_000);
    check_three_dates(&mut harness);
}

#[test]
fn upgrade_closes_the_empty_dates_before_a_closed_one_unless_that_is_in_the_future() {
    let mut harness = Harness::start(Config { has_revised_rules: false, ..create_config(1, 7) });
    for offset in [1, 20] {
        harness.close_day(get_date(offset));
    }
    harness.simulation.activate_revised_rules();
    harness.simulation.attest_time(WallTime::from_date(get_date(1), 0));
    harness.run_for(2000);
    let refusals = [0, 2].map(|offset| find_refusal(&mut harness, get_group(0, offset)));
    assert_eq!(refusals, [Some(RefusalReason::DayClosed), None]);
}
