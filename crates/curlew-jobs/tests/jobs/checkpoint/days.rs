//! Statements, and the closing of dates.

use curlew_api::{PaymentState, RefusalReason};
use curlew_messages::block::Event;
use curlew_messages::codec;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::day::{Group, TimeAttestation, WallTime};
use curlew_messages::message::Message;
use curlew_rules::{BalanceStatement, Currency, MemberId, SettlementDate};
use curlew_sim::Config;

use super::harness::*;

pub fn get_date(offset: u16) -> SettlementDate {
    SettlementDate(DATE.0 + offset)
}

pub fn get_group(member: u8, offset: u16) -> Group {
    Group { member: MemberId(member), date: get_date(offset), ..GROUP }
}

pub fn list_conservations(harness: &mut Harness, date: SettlementDate) -> Vec<bool> {
    harness.close_day(date).values().map(|verdict| verdict.conservation.unwrap()).collect()
}

/// Submits a payment of `group`, and returns why it is refused.
pub fn find_refusal(harness: &mut Harness, group: Group) -> Option<RefusalReason> {
    let index = harness.submit_payment(group, 1, 1);
    let get_state = move |harness: &Harness| harness.simulation.get_state(index);
    harness.wait_until(|harness| get_state(harness).is_some_and(|it| it != PaymentState::Pending));
    get_state(harness).unwrap().get_refusal_reason()
}

#[test]
fn missing_statement_fails_whether_or_not_the_member_received_anything() {
    let mut harness = Harness::start(create_config(1, 7));
    harness.pay([(GROUP, 1, 500)]);
    let francs = Group { currency: Currency(*b"CHF"), ..GROUP };
    harness.state_balances(&[GROUP, francs].map(|group| harness.create_statement(group, 0)));
    let verdicts = harness.close_day(DATE);
    let outcomes: Vec<_> =
        verdicts.values().map(|it| (it.group, it.conservation.unwrap())).collect();
    let expected =
        [(francs, true), (GROUP, true), (get_group(1, 0), false), (get_group(2, 0), false)];
    assert_eq!(outcomes, expected);
}

#[test]
fn opening_balance_must_equal_the_closing_balance_that_the_totals_carry() {
    let mut harness = Harness::start(create_config(2, 7));
    harness.pay([(GROUP, 1, 500), (get_group(2, 3), 0, 70)]);
    harness.state_balances(&[0, 1].map(|id| harness.create_statement(get_group(id, 0), -100)));
    assert_eq!(list_conservations(&mut harness, DATE), [true, true, false]);
    // The statements' own flows are gone by the time of the next close.
    (0..2).for_each(|_| drop(harness.run_checkpoint()));
    let openings = [(0, -600), (1, 401), (2, 9)];
    harness.state_balances(
        &openings.map(|(id, opening)| harness.create_statement(get_group(id, 3), opening)),
    );
    assert_eq!(list_conservations(&mut harness, get_date(3)), [true, false, true]);
}

#[test]
fn highest_revision_counts_across_checkpoints() {
    let mut harness = Harness::start(create_config(3, 7));
    harness.pay([(GROUP, 1, 500)]);
    let right = [0, 1].map(|id| harness.create_statement(get_group(id, 0), 0));
    let wrong = right.map(|statement| BalanceStatement { opening_balance: 1, ..statement });
    harness.state_balances(&[right[0], wrong[1]]);
    harness.run_checkpoint();
    harness.state_balances(&[wrong[0], right[1]]);
    assert_eq!(list_conservations(&mut harness, DATE), [false, true, false]);
}

#[test]
fn close_waits_for_pending_transactions_and_refuses_later_ones() {
    let mut harness = Harness::start(create_config(4, 7));
    harness.pay([(GROUP, 1, DAILY_LIMIT)]);
    // Without answers, an accepted payment gets no verdict.
    harness.simulation.set_frame_filter(|_, _, frame| {
        !matches!(codec::decode(frame), Ok(Message::Answers(_) | Message::EncryptedAnswers(_)))
    });
    let pending = harness.submit_payment(GROUP, 1, 1);
    harness.run_for(500);
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.run_for(5000);
    assert!(harness.list_attempts().is_empty());
    assert_eq!(harness.simulation.get_status().checkpoints.closing_dates, [DATE]);
    assert_eq!(find_refusal(&mut harness, GROUP), Some(RefusalReason::DayCutOff));
    harness.simulation.set_frame_filter(|_, _, _| true);
    harness.wait_for_settlement(&[pending]);
    assert!(!harness.wait_for_close(DATE)[&GROUP].exposure);

    let refusals = [0, 1].map(|offset| find_refusal(&mut harness, get_group(0, offset)));
    assert_eq!(refusals, [Some(RefusalReason::DayClosed), None]);
    let checkpoint_count = harness.reports.len();
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.run_for(3000);
    assert_eq!(harness.reports.len(), checkpoint_count, "final verdicts are computed once");
    let mut results = harness.simulation.blocks().iter().map(|block| &block.certified.result);
    assert!(results.all(|result| result.header.suspended.is_empty()
        && !result.events.iter().any(|event| matches!(event, Event::FalseVote { .. }))));
}

#[test]
fn date_that_an_earlier_release_left_open_closes_after_a_later_one() {
    let mut harness = Harness::start(Config { genesis_version: 2, ..create_config(5, 7) });
    let state_balance = |harness: &mut Harness, offset, opening_balance| {
        harness.state_balances(&[harness.create_statement(get_group(0, offset), opening_balance)]);
    };
    state_balance(&mut harness, 0, 10);
    assert_eq!(list_conservations(&mut harness, DATE), [true]);
    state_balance(&mut harness, 2, 10);
    assert_eq!(list_conservations(&mut harness, get_date(2)), [true]);
    harness.pay([(get_group(0, 1), 1, 4)]);
    harness.simulation.activate_latest_version();
    state_balance(&mut harness, 1, 10);
    assert_eq!(list_conservations(&mut harness, get_date(1)), [true, false, false]);
}

#[test]
fn cut_off_needs_a_quorum_and_closes_all_earlier_dates() {
    let mut config = create_config(6, 7);
    config.schedule.day_cut_off_minutes = Some(1800);
    let cut_off = WallTime::from_date(get_date(3), 1800);
    assert_eq!(config.schedule.find_cut_off_date(WallTime(cut_off.0 - 1)), Some(get_date(2)));
    assert_eq!(config.schedule.find_cut_off_date(cut_off), Some(get_date(3)));
    let mut harness = Harness::start(config);
    harness.pay([(get_group(0, 1), 1, 4), (GROUP, 1, 4), (get_group(0, 4), 1, 4)]);
    let attest = |harness: &mut Harness, firm, time| {
        let body = EntryBody::ClockReading(TimeAttestation { firm: FirmId(firm), time }.into());
        let entry = harness.simulation.fixture().sign_entry(body);
        harness.simulation.add_entry(entry);
    };
    (0..4).for_each(|firm| attest(&mut harness, firm, WallTime(u64::MAX)));
    harness.run_for(2000);
    assert!(harness.list_attempts().is_empty());
    attest(&mut harness, 4, cut_off);
    harness.wait_for_close(get_date(3));
    assert!(harness.reports.iter().filter_map(|it| it.closed_date).eq([0, 1, 3].map(get_date)));
    let refusals = [2, 4].map(|offset| find_refusal(&mut harness, get_group(0, offset)));
    assert_eq!(refusals, [Some(RefusalReason::DayClosed), None]);
}
