//! Closes that are requested in another order than that of their dates.

use curlew_api::RefusalReason;
use curlew_messages::codec;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::day::{Group, TimeAttestation, WallTime};
use curlew_messages::maintenance::{MaintenanceEvent, Motion};
use curlew_messages::message::Message;
use curlew_rules::MemberId;
use curlew_sim::{Config, Simulation};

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
    let mut harness = file_three_dates(Config { genesis_version: 2, ..create_config(1, 7) });
    request_close(&mut harness, 0);
    // A payment without a verdict holds back the checkpoint of the close.
    harness.simulation.set_frame_filter(|_, _, frame| {
        !matches!(codec::decode(frame), Ok(Message::Answers(_) | Message::EncryptedAnswers(_)))
    });
    harness.submit_payment(get_group(0, 3), 1, 1);
    harness.run_for(500);
    request_close(&mut harness, 2);
    harness.simulation.activate_latest_version();
    harness.simulation.set_frame_filter(|_, _, _| true);
    harness.run_for(60_000);
    check_three_dates(&mut harness);
}

#[test]
fn upgrade_closes_the_empty_dates_before_a_closed_one_unless_that_is_in_the_future() {
    let mut harness = Harness::start(Config { genesis_version: 2, ..create_config(1, 7) });
    for offset in [1, 20] {
        harness.close_day(get_date(offset));
    }
    harness.simulation.activate_latest_version();
    harness.simulation.attest_time(WallTime::from_date(get_date(1), 0));
    harness.run_for(2000);
    let refusals = [0, 2].map(|offset| find_refusal(&mut harness, get_group(0, offset)));
    assert_eq!(refusals, [Some(RefusalReason::DayClosed), None]);
}

/// Starts protocol version 3 on the attested date [`DATE`].
fn upgrade_network(harness: &mut Harness) {
    harness.simulation.activate_latest_version();
    attest_date(harness, 0);
}

fn attest_date(harness: &mut Harness, offset: u16) {
    harness.simulation.attest_time(WallTime::from_date(get_date(offset), 0));
    harness.run_for(2000);
}

#[test]
fn date_closed_in_advance_cuts_off_no_earlier_date_and_breaks_no_comparison() {
    // Release 0.2.0 could close tomorrow, and 0.1.0 any date.
    for closed_offset in [1, 3] {
        let mut config = Config { genesis_version: 2, ..create_config(1, 7) };
        config.day_windows.as_mut().unwrap().past_day_count = None;
        let mut harness = Harness::start(config);
        harness.close_day(get_date(closed_offset));
        upgrade_network(&mut harness);
        let [previous, next] = [closed_offset - 1, closed_offset + 1];
        for offset in 0..=next {
            attest_date(&mut harness, offset);
            assert_eq!(find_refusal(&mut harness, get_group(0, previous)), None, "offset {offset}");
        }
        harness.state_balances(&[harness.create_statement(get_group(2, next), 8)]);
        request_close(&mut harness, next);
        let refusal = find_refusal(&mut harness, get_group(0, previous));
        assert_eq!(refusal, Some(RefusalReason::DayCutOff));
        harness.state_balances(&[harness.create_statement(get_group(2, previous), 7)]);
        request_close(&mut harness, previous);
        let verdict = harness.wait_for_close(get_date(next))[&get_group(2, next)];
        assert_eq!((verdict.conservation, verdict.unverified.is_set()), (Some(false), false));
    }
}

/// Closes the date of `group` with a statement, and returns its conservation and whether that is marked.
fn close_with_balance(harness: &mut Harness, group: Group, opening_balance: i128) -> (bool, bool) {
    harness.state_balances(&[harness.create_statement(group, opening_balance)]);
    let verdict = harness.close_day(group.date)[&group];
    (verdict.conservation.unwrap(), verdict.unverified.is_set())
}

#[test]
fn balance_of_a_date_closed_in_advance_is_no_predecessor_after_an_earlier_close() {
    let mut harness = Harness::start(Config { genesis_version: 2, ..create_config(1, 7) });
    close_with_balance(&mut harness, get_group(1, 1), 0);
    upgrade_network(&mut harness);
    harness.pay([(get_group(0, 0), 1, 100)]);
    assert_eq!(close_with_balance(&mut harness, get_group(1, 0), 0), (true, false));
    attest_date(&mut harness, 3);
    // The plaintext evaluation would compare with the outdated balance.
    harness.evaluator = Default::default();
    assert_eq!(close_with_balance(&mut harness, get_group(1, 2), 100), (true, true));
    assert_eq!(close_with_balance(&mut harness, get_group(1, 3), 101), (false, false));
}

#[test]
fn balance_of_a_date_closed_in_advance_is_compared_if_the_earlier_dates_stay_empty() {
    let mut harness = Harness::start(Config { genesis_version: 2, ..create_config(1, 7) });
    close_with_balance(&mut harness, get_group(1, 1), 0);
    upgrade_network(&mut harness);
    attest_date(&mut harness, 2);
    assert_eq!(close_with_balance(&mut harness, get_group(1, 2), 100), (false, false));
}

#[test]
fn pending_close_of_a_future_date_is_not_compared_across_an_open_date() {
    let mut config = Config { genesis_version: 2, ..create_config(1, 7) };
    config.day_windows.as_mut().unwrap().statement_window_ms = 30_000;
    let mut harness = Harness::start(config);
    close_with_balance(&mut harness, get_group(1, 0), 0);
    harness.pay([(get_group(0, 1), 1, 100), (get_group(0, 2), 1, 100)]);
    harness.state_balances(&[harness.create_statement(get_group(1, 2), 100)]);
    request_close(&mut harness, 2);
    for firm in (0..7).map(FirmId) {
        let body =
            EntryBody::Time(TimeAttestation { firm, time: WallTime::from_date(get_date(1), 0) });
        harness.simulation.add_entry(harness.simulation.fixture().sign_entry(body));
    }
    harness.run_for(1000);
    harness.simulation.activate_latest_version();
    harness.run_for(2000);
    assert_eq!(find_refusal(&mut harness, get_group(0, 1)), None);
    let find_verdict = |simulation: &Simulation| {
        simulation.list_maintenance_events().find_map(|event| match event {
            MaintenanceEvent::Checkpointed(it) if it.report.closed_date == Some(get_date(2)) => {
                it.report.verdicts.iter().find(|it| it.group == get_group(1, 2)).copied()
            }
            _ => None,
        })
    };
    // The harness's plaintext evaluation would compare with the first date.
    harness.simulation.run_for(40_000);
    let verdict = find_verdict(&harness.simulation).unwrap();
    assert_eq!((verdict.conservation, verdict.unverified.is_set()), (Some(true), true));
}

#[test]
fn member_joins_before_a_date_closed_in_advance() {
    let config = Config { genesis_version: 2, spare_member_count: 1, ..create_config(1, 7) };
    let mut harness = Harness::start(config);
    harness.close_day(get_date(365));
    upgrade_network(&mut harness);
    harness.simulation.approve_motion(&harness.simulation.create_admission(MemberId(3), None));
    harness.run_for(5000);
    assert_eq!(find_refusal(&mut harness, get_group(3, 0)), None);
    assert_eq!(harness.close_day(DATE).len(), 4);
}
