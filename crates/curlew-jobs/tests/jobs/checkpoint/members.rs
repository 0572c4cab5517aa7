//! Days on which members join and leave.

use curlew_api::{PaymentState, RefusalReason};
use curlew_crypto::Extension;
use curlew_messages::NodeId;
use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::day::{Group, WallTime};
use curlew_messages::roster::{RosterChange, RosterChanges, Status};
use curlew_rules::{MemberId, SettlementDate};
use curlew_sim::Config;

use super::harness::*;
use crate::support::decide_motion;

const LEAVER: MemberId = MemberId(2);
const JOINERS: [MemberId; 2] = [MemberId(3), MemberId(4)];
const NEXT_DATE: SettlementDate = SettlementDate(DATE.0 + 1);

fn start_harness(seed: u64) -> Harness {
    Harness::start(Config { spare_member_count: JOINERS.len(), ..create_config(seed, 8) })
}

/// Has `motion` pass, and waits until the gateways have the policy that follows from it.
fn change_members(harness: &mut Harness, motion: &Motion) {
    decide_motion(&mut harness.simulation, motion).unwrap();
    harness.run_for(3000);
}

fn set_today(harness: &mut Harness, today: SettlementDate) {
    harness.simulation.attest_time(WallTime::from_date(today, 0));
    harness.run_for(1000);
}

/// Starts on the day before [`DATE`], which is the last in the window, and so that of a leaver.
fn start_before_last_date(seed: u64) -> Harness {
    let mut config = Config { spare_member_count: JOINERS.len(), ..create_config(seed, 8) };
    config.day_windows.as_mut().unwrap().future_day_count = Some(1);
    let mut harness = Harness::start(config);
    set_today(&mut harness, SettlementDate(DATE.0 - 1));
    harness
}

fn add_member(harness: &mut Harness, member: MemberId) {
    change_members(harness, &harness.simulation.create_admission(member, Some(DATE)));
}

/// Files the true statements of `members`, closes `date`, and checks that exactly they have verdicts.
/// Returns whether each passes `daily_exposure`.
fn close_with_statements(harness: &mut Harness, date: SettlementDate, members: &[u8]) -> Vec<bool> {
    let groups = Vec::from_iter(members.iter().map(|&index| Group {
        date,
        member: MemberId(index),
        ..GROUP
    }));
    let create_statement = |&group: &Group| {
        let previous =
            harness.create_statement(Group { date: SettlementDate(date.0 - 1), ..group }, 0);
        harness.create_statement(group, previous.closing_balance)
    };
    let statements = Vec::from_iter(groups.iter().map(create_statement));
    harness.state_balances(&statements);
    let verdicts = harness.close_day(date);
    assert_eq!(Vec::from_iter(verdicts.keys().copied()), groups);
    assert!(verdicts.values().all(|verdict| verdict.conservation == Some(true)), "{verdicts:?}");
    verdicts.values().map(|verdict| verdict.exposure).collect()
}

fn assert_ineligible(harness: &mut Harness, group: Group, counterparty: MemberId) {
    let index = harness.submit_payment(group, counterparty.0, 1);
    let expected = PaymentState::Refused(RefusalReason::MemberNotEligible);
    assert_eq!(harness.simulation.get_state(index), Some(expected));
}

#[test]
fn members_join_on_a_date_that_has_payments_and_every_total_stays_authenticated() {
    let mut harness = start_harness(0);
    let idle_group = Group { member: MemberId(1), ..GROUP };
    harness.pay([(GROUP, 1, DAILY_LIMIT - 3), (GROUP, 2, 5), (idle_group, 2, 6)]);
    harness.run_checkpoint();
    // The group then has stored totals and unfolded flows of 3 widths.
    for joiner in JOINERS {
        harness.pay([(GROUP, 1, 1)]);
        add_member(&mut harness, joiner);
        let own_group = Group { member: joiner, ..GROUP };
        let amount = DAILY_LIMIT + u64::from(joiner == JOINERS[0]);
        harness.pay([(GROUP, joiner.0, 70), (GROUP, joiner.0, 7), (own_group, 1, amount)]);
    }
    harness.pay([(GROUP, 1, 1)]);
    decide_motion(&mut harness.simulation, &Motion::Refresh).unwrap();
    harness.run_for(3000);
    let exposures = close_with_statements(&mut harness, DATE, &[0, 1, 2, 3, 4]);
    assert_eq!(exposures, [true, true, true, false, true]);
    let totals = harness.simulation.get_totals(JOINERS[1], DATE).unwrap();
    assert_eq!(
        Vec::from_iter(totals.currencies[&EUR].iter().map(|it| it.received)),
        [77, 0, 0, 0, 0]
    );
}

#[test]
fn change_to_any_element_of_a_sum_of_two_widths_is_detected() {
    // The narrow flow has 3 entries and an authenticator, and the wide one 4 and an authenticator.
    for (flow_index, element_index) in [(0, 2), (0, 3), (1, 3), (1, 4)] {
        let mut harness = start_harness(1);
        let mut positions = harness.pay([(GROUP, 1, 5)]);
        add_member(&mut harness, JOINERS[0]);
        positions.extend(harness.pay([(GROUP, JOINERS[0].0, 5)]));
        for auditor in harness.simulation.network().auditors() {
            let vault = harness.simulation.get_vault(auditor);
            vault.edit_row(positions[flow_index], |row| row.flow[element_index] += Extension::ONE);
        }
        harness.unauthenticated_members.push(GROUP.member);
        assert!(harness.run_checkpoint().verdicts[0].unauthenticated.is_set());
    }
}

#[test]
fn joiner_takes_no_part_in_a_date_that_was_cut_off() {
    let (mut harness, joiner) = (start_harness(2), JOINERS[0]);
    harness.pay([(GROUP, 1, 5)]);
    harness.fix_totals(DATE);
    add_member(&mut harness, joiner);
    let record = harness.simulation.network().get_member_record(joiner).unwrap();
    assert_eq!(record.first_date, Some(NEXT_DATE));
    assert_ineligible(&mut harness, Group { date: SettlementDate(DATE.0 - 1), ..GROUP }, joiner);
    harness.pay([(Group { date: NEXT_DATE, ..GROUP }, joiner.0, 9)]);
    // The checkpoints then hold the member vectors of 3 and of 4 members.
    harness.fix_totals(NEXT_DATE);
    close_with_statements(&mut harness, DATE, &[0, 1, 2]);
    close_with_statements(&mut harness, NEXT_DATE, &[0, 1, 2, 3]);
}

#[test]
fn leaver_closes_its_open_dates_and_is_then_retired() {
    let (mut harness, leaver_group) =
        (start_before_last_date(3), Group { member: LEAVER, ..GROUP });
    harness.pay([(GROUP, LEAVER.0, 5), (leaver_group, 1, DAILY_LIMIT)]);
    change_members(&mut harness, &Motion::RemoveMember(LEAVER));
    set_today(&mut harness, DATE);
    assert_ineligible(&mut harness, Group { date: NEXT_DATE, ..GROUP }, LEAVER);
    assert_ineligible(&mut harness, leaver_group, MemberId(1));
    harness.pay([(GROUP, LEAVER.0, 3), (GROUP, 1, 4), (Group { date: NEXT_DATE, ..GROUP }, 1, 4)]);
    let get_status =
        |harness: &Harness| harness.simulation.network().get_status(NodeId::Gateway(LEAVER));
    assert_eq!(get_status(&harness), Some(Status::Leaving));
    assert_eq!(close_with_statements(&mut harness, DATE, &[0, 1, 2]), [true; 3]);
    harness.wait_until(|harness| get_status(harness) == Some(Status::Retired));
    add_member(&mut harness, JOINERS[0]);
    close_with_statements(&mut harness, NEXT_DATE, &[0, 1, 3]);
}

#[test]
fn leaver_takes_part_in_a_date_whose_first_payment_is_ordered_after_its_removal() {
    let mut harness = start_before_last_date(3);
    change_members(&mut harness, &Motion::RemoveMember(LEAVER));
    harness.run_for(20_000);
    harness.pay([(GROUP, 1, 4)]);
    close_with_statements(&mut harness, DATE, &[0, 1, 2]);
}

#[test]
fn leaver_without_a_statement_fails_and_holds_back_no_close() {
    let mut harness = start_before_last_date(3);
    change_members(&mut harness, &Motion::RemoveMember(LEAVER));
    harness.pay([(GROUP, LEAVER.0, 4)]);
    let verdicts = harness.close_day(DATE);
    assert_eq!(verdicts[&Group { member: LEAVER, ..GROUP }].conservation, Some(false));
    harness.wait_until(|it| !it.simulation.network().is_current(NodeId::Gateway(LEAVER)));
}

#[test]
fn ledger_refuses_a_reused_name_the_last_removal_and_direct_roster_changes() {
    let simulation = &mut start_before_last_date(4).simulation;
    let Motion::AddMember { mut member, first_date } =
        simulation.create_admission(JOINERS[0], None)
    else {
        unreachable!()
    };
    member.name = "M03".into();
    for index in [1, 2] {
        decide_motion(simulation, &Motion::RemoveMember(MemberId(index))).unwrap();
    }
    for (motion, expected) in [
        (Motion::AddMember { member, first_date }, "M03 has been used before"),
        (Motion::RemoveMember(MemberId(0)), "expected at least 1"),
        (Motion::RemoveMember(JOINERS[0]), "no member with index 3"),
        (
            Motion::ChangeRoster(RosterChanges(vec![RosterChange::RetireMember(LEAVER)])),
            "own motions",
        ),
        (
            Motion::ChangeRoster(RosterChanges(vec![RosterChange::DrainMember(LEAVER)])),
            "own motions",
        ),
        (
            Motion::ChangeRoster(RosterChanges(vec![RosterChange::DismissMember {
                member: MemberId(0),
                last_date: DATE,
            }])),
            "own motions",
        ),
    ] {
        let error = decide_motion(simulation, &motion).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn policy_of_a_date_has_the_member_that_joins_in_the_block_of_its_cut_off() {
    let mut harness = start_harness(1);
    harness.pay([(GROUP, 1, 5)]);
    harness.simulation.approve_motion(&harness.simulation.create_admission(JOINERS[0], Some(DATE)));
    harness.fix_totals(DATE);
    assert_eq!(harness.close_day(DATE).len(), 4);
    let report = harness.reports.iter().find(|report| report.closed_date == Some(DATE)).unwrap();
    let policy = &harness.simulation.policies()[report.policy_version as usize - 1];
    assert_eq!(policy.member_count(), 4);
}
