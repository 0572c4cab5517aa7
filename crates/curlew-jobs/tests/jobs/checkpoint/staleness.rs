//! A day report covers each payment of over 60 s, or its group reads `stale` or `fail`.

use std::time::{Duration, SystemTime};

use curlew_api::Verdict::{self, Fail, Pass, Stale};
use curlew_crypto::Extension;
use curlew_indexer::PaymentAges;
use curlew_indexer::staleness::list_stale_days;
use curlew_messages::NodeId;
use curlew_messages::maintenance::day::{Group, WallTime};
use curlew_messages::maintenance::{Motion, Schedule};
use curlew_rules::{MemberId, Policy, ScreeningKey, SettlementDate, SizeClass};
use curlew_sim::{Config, Fault};

use super::harness::*;
use crate::support::{TIMEOUT_MS, crash_auditors};

const READER: MemberId = MemberId(2);
const NEXT_DATE: SettlementDate = SettlementDate(DATE.0 + 1);

fn get_group(member: u8) -> Group {
    Group { member: MemberId(member), ..GROUP }
}

fn read_exposures(harness: &Harness, date: SettlementDate) -> Vec<Verdict> {
    let rows = harness.simulation.read_day_report(READER, date).verdicts;
    rows.iter().map(|row| row.daily_exposure).collect()
}

/// Calls `advance` until [`GROUP`] reads `fail`, and returns whether it has read `stale` before.
fn follow_breach(harness: &mut Harness, mut advance: impl FnMut(&mut Harness)) -> bool {
    let (end_ms, mut was_stale) = (harness.simulation.now_ms() + 4 * TIMEOUT_MS, false);
    while read_exposures(harness, DATE) != [Fail] {
        assert!(harness.simulation.now_ms() < end_ms, "the breach does not show");
        assert_eq!(harness.simulation.find_hidden_payment(), None);
        was_stale |= read_exposures(harness, DATE) == [Stale];
        advance(harness);
    }
    was_stale
}

/// Returns a network in which [`GROUP`] has a pass, and a breach that no checkpoint covers.
fn start_with_uncovered_breach() -> Harness {
    let mut harness = Harness::start(create_config(1, 10));
    harness.simulation.attest_time(WallTime::from_date(DATE, 0));
    harness.pay([(GROUP, 1, DAILY_LIMIT)]);
    harness.run_checkpoint();
    harness.pay([(GROUP, 1, 1)]);
    harness
}

#[test]
fn only_the_groups_with_an_overdue_payment_are_stale_and_no_fail_is() {
    let mut harness = Harness::start(Config { member_count: 4, ..create_config(1, 10) });
    harness.pay([(GROUP, 1, 1), (get_group(1), 0, DAILY_LIMIT + 1), (get_group(2), 0, 1)]);
    harness.run_checkpoint();
    let next_group = Group { date: NEXT_DATE, ..get_group(2) };
    harness.pay([(GROUP, 1, DAILY_LIMIT), (get_group(1), 0, 1), (get_group(3), 0, 1)]);
    harness.pay([(next_group, 0, 1)]);
    harness.run_for(50_000);
    assert_eq!(read_exposures(&harness, DATE), [Pass, Fail, Pass]);
    assert_eq!(read_exposures(&harness, NEXT_DATE), []);
    harness.pay([(get_group(2), 0, 1)]);
    harness.run_for(8000);
    assert_eq!(read_exposures(&harness, DATE), [Stale, Fail, Pass, Stale]);
    assert_eq!(read_exposures(&harness, NEXT_DATE), [Stale]);
    harness.run_checkpoint();
    assert_eq!(read_exposures(&harness, DATE), [Fail, Fail, Pass, Pass]);
    assert_eq!(read_exposures(&harness, NEXT_DATE), [Pass]);
}

#[test]
fn payment_becomes_overdue_while_ledger_time_stands_still() {
    let mut harness = start_with_uncovered_breach();
    let stall = harness.simulation.begin_fault(Fault::LedgerStall);
    harness.run_for(60_000);
    assert_eq!(read_exposures(&harness, DATE), [Stale]);
    harness.simulation.end_fault(stall);
    harness.run_for(3000);
    assert_eq!(read_exposures(&harness, DATE), [Stale]);
}

#[test]
fn gateway_that_is_cut_off_shows_no_pass_beside_a_payment_that_it_has_missed() {
    let mut harness = start_with_uncovered_breach();
    harness.pay([(get_group(1), 0, 1)]);
    harness.run_checkpoint();
    harness.simulation.begin_fault(Fault::Isolation(vec![NodeId::Gateway(READER)]));
    harness.pay([(get_group(1), 0, DAILY_LIMIT)]);
    harness.run_for(60_000);
    assert_eq!(read_exposures(&harness, DATE), [Fail, Stale]);
}

#[test]
fn reader_that_has_just_started_takes_the_age_from_its_wall_clock() {
    let harness = start_with_uncovered_breach();
    let ordering_time = harness.simulation.get_status().days.estimated_time.unwrap();
    for (offset_seconds, expected) in [(-3600, 1), (0, 0), (50, 0), (60, 1)] {
        let seconds = ordering_time.0.saturating_add_signed(offset_seconds);
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let ages = PaymentAges::from_wall_clock(now, true);
        let days = list_stale_days(&harness.simulation.get_index(READER), ages).unwrap();
        assert_eq!(days.len(), expected, "after {offset_seconds} s");
    }
}

#[test]
fn checkpoint_under_another_policy_covers_no_payment_of_a_date_that_it_skips() {
    let mut harness = start_with_uncovered_breach();
    let next_group = Group { date: NEXT_DATE, ..GROUP };
    harness.pay([(next_group, 1, DAILY_LIMIT)]);
    harness.run_checkpoint();
    harness.pay([(GROUP, 1, 1), (next_group, 1, 1)]);
    let auditors = Vec::from_iter(harness.simulation.network().auditors());
    let outage = crash_auditors(&mut harness.simulation, &auditors);
    harness.simulation.approve_motion(&Motion::CutOffDay(DATE));
    harness.run_for(2000);
    harness.set_policy(create_policy(harness.count_members(), &[EUR], DAILY_LIMIT - 1));
    harness.run_for(60_000);
    harness.simulation.end_fault(outage);
    let is_judged = |it: &Harness| read_exposures(it, NEXT_DATE) == [Fail];
    assert!(
        harness
            .run_until(TIMEOUT_MS, |it| is_judged(it) || read_exposures(it, NEXT_DATE) != [Stale])
    );
    assert!(is_judged(&harness));
}

#[test]
fn pass_is_stale_once_a_later_policy_is_overdue() {
    let mut harness = Harness::start(create_config(1, 10));
    harness.simulation.attest_time(WallTime::from_date(DATE, 0));
    harness.pay([(GROUP, 1, DAILY_LIMIT), (get_group(1), 0, 1)]);
    harness.run_checkpoint();
    harness.run_for(60_000);
    let auditors = Vec::from_iter(harness.simulation.network().auditors());
    let outage = crash_auditors(&mut harness.simulation, &auditors);
    harness.set_policy(create_policy(harness.count_members(), &[EUR], DAILY_LIMIT - 1));
    let adoption_time = harness.simulation.get_status().days.estimated_time.unwrap();
    for (offset_seconds, expected) in [(0, 0), (45, 0), (60, 1)] {
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(adoption_time.0 + offset_seconds);
        let ages = PaymentAges::from_wall_clock(now, true);
        let days = list_stale_days(&harness.simulation.get_index(READER), ages).unwrap();
        assert_eq!(days.len(), expected, "after {offset_seconds} s");
    }
    harness.run_for(45_000);
    assert_eq!(read_exposures(&harness, DATE), [Pass, Pass]);
    // The first policy that no checkpoint covers decides.
    harness.set_policy(create_policy(harness.count_members(), &[EUR], DAILY_LIMIT - 2));
    harness.run_for(15_000);
    assert_eq!(read_exposures(&harness, DATE), [Stale, Stale]);
    harness.simulation.end_fault(outage);
    harness.wait_until(|it| read_exposures(it, DATE) == [Fail, Pass]);
}

#[test]
fn new_sanctions_list_causes_no_verdict_and_no_stale_pass() {
    let mut harness = Harness::start(create_config(1, 10));
    harness.simulation.attest_time(WallTime::from_date(DATE, 0));
    harness.pay([(GROUP, 1, DAILY_LIMIT), (get_group(1), 0, 1)]);
    harness.run_checkpoint();
    let (member_count, first_index) = (harness.count_members(), harness.reports.len());
    let set_policy = |harness: &mut Harness, daily_limit, key: &str| {
        let rows = create_policy(member_count, &[EUR], daily_limit).limit_rows().to_vec();
        let keys = [ScreeningKey::from_identifier(key)];
        harness.set_policy(Policy::new(member_count, rows, keys, SizeClass::Two).unwrap());
    };
    let list_subjects = |harness: &Harness| {
        let verdicts = harness.reports[first_index..].iter().flat_map(|report| &report.verdicts);
        Vec::from_iter(verdicts.map(|verdict| verdict.group.member.0))
    };
    set_policy(&mut harness, DAILY_LIMIT, "LISTED-1");
    harness.run_for(70_000);
    assert_eq!(read_exposures(&harness, DATE), [Pass, Pass]);
    harness.pay([(get_group(1), 0, 1)]);
    set_policy(&mut harness, DAILY_LIMIT, "LISTED-2");
    harness.run_for(70_000);
    assert_eq!(list_subjects(&harness), [1]);

    // A list that follows other limits does not hide them.
    let auditors = Vec::from_iter(harness.simulation.network().auditors());
    let outage = crash_auditors(&mut harness.simulation, &auditors);
    set_policy(&mut harness, DAILY_LIMIT - 1, "LISTED-2");
    set_policy(&mut harness, DAILY_LIMIT - 1, "LISTED-3");
    harness.run_for(45_000);
    assert_eq!(read_exposures(&harness, DATE), [Pass, Pass]);
    harness.run_for(15_000);
    assert_eq!(read_exposures(&harness, DATE), [Stale, Stale]);
    harness.simulation.end_fault(outage);
    harness.wait_until(|it| read_exposures(it, DATE) == [Fail, Pass]);
}

/// Runs [`follow_breach`] while 11 auditors share one core.
fn follow_breach_on_one_core(time_slice_ms: u64) -> bool {
    let mut harness =
        Harness::start(Config { schedule: Schedule::default(), ..create_config(0, 11) });
    harness.pay_total(DAILY_LIMIT);
    harness.wait_until(|it| !it.list_attempts().is_empty());
    harness.pay([(GROUP, 1, 1)]);
    let auditors = Vec::from_iter(harness.simulation.network().auditors().map(NodeId::Auditor));
    let mut pauses =
        Vec::from_iter(auditors.iter().map(|&it| harness.simulation.begin_fault(Fault::Pause(it))));
    follow_breach(&mut harness, |harness| {
        for (pause, &auditor) in pauses.iter_mut().zip(&auditors) {
            harness.simulation.end_fault(*pause);
            harness.run_for(time_slice_ms);
            *pause = harness.simulation.begin_fault(Fault::Pause(auditor));
        }
    })
}

#[test]
fn breach_is_covered_or_stale_if_auditors_wait_a_second_for_a_core() {
    follow_breach_on_one_core(100);
}

#[test]
fn breach_is_stale_until_it_shows_if_auditors_wait_two_seconds_for_a_core() {
    assert!(follow_breach_on_one_core(200));
}

#[test]
fn breach_is_covered_or_stale_with_a_liar_among_four_running_holders() {
    let mut harness = Harness::start(create_config(0, 12));
    harness.pay([(GROUP, 1, DAILY_LIMIT + 1)]);
    let holders = Vec::from_iter(harness.simulation.list_rows()[&1].iter().map(|row| row.0));
    harness.simulation.get_vault(holders[0]).edit_row(1, |row| row.flow[1] += Extension::ONE);
    let outage = crash_auditors(&mut harness.simulation, &holders[4..]);
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    let end_ms = harness.simulation.now_ms() + 90_000;
    assert!(follow_breach(&mut harness, |harness| {
        harness.run_for(1000);
        if harness.simulation.now_ms() >= end_ms {
            harness.simulation.end_fault(outage);
        }
    }));
}
