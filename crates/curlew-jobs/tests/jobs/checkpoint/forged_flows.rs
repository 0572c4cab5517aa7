//! A member that gives the key of its group to lying holders of an unfolded payment.

use curlew_api::StatementCheck;
use curlew_crypto::Extension;
use curlew_messages::maintenance::checkpoint::{DailyRule, DailyVerdict, RuleMarks};
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::{MaintenanceEvent, Motion};
use curlew_rules::MemberId;
use curlew_sim::Simulation;

use super::harness::*;
use crate::reshare::collusion::forge_shares;
use crate::support::{crash_auditors, run_until};

#[test]
fn breach_that_its_member_and_two_liars_remove_from_a_flow_gets_no_unmarked_pass() {
    let mut harness = Harness::start(create_config(0, 12));
    let position = harness.pay([(GROUP, 1, DAILY_LIMIT + 1)])[0];
    let simulation = &mut harness.simulation;
    let holders = Vec::from_iter(simulation.list_rows()[&position].iter().map(|row| row.0));
    forge_shares(simulation, position, &holders[4..6], holders[6], |row| &mut row.flow);
    crash_auditors(simulation, &holders[6..]);

    // The harness would reject a wrong verdict even with a mark, so this reads the ledger's events.
    simulation.approve_motion(&Motion::CloseDay(DATE));
    let is_closed = |it: &Simulation| it.get_status().checkpoints.open_dates.is_empty();
    assert!(run_until(simulation, 60_000, is_closed));
    let verdicts = simulation.list_maintenance_events().flat_map(|event| match event {
        MaintenanceEvent::Checkpointed(completion) => &completion.report.verdicts[..],
        _ => &[],
    });
    let marks = Vec::from_iter(verdicts.map(|it| (it.group == GROUP, it.unverified.is_set())));
    assert!(marks.iter().all(|(is_sender, is_marked)| is_sender == is_marked), "{marks:?}");
    assert!(marks.contains(&(true, true)) && marks.contains(&(false, false)), "{marks:?}");
}

/// Has [`GROUP`] and `liar_count` liars change a payment to member 1 while `crashed_count` of its honest
/// holders are down. Members 1 and 2 file true statements. Returns their final verdicts.
fn close_with_changed_payment(liar_count: usize, crashed_count: usize) -> [DailyVerdict; 2] {
    check_and_file_statements(liar_count, crashed_count).0
}

/// Like [`close_with_changed_payment`], and also returns whether each statement matched its member's totals
/// before it was filed, if the gateway had those.
fn check_and_file_statements(
    liar_count: usize,
    crashed_count: usize,
) -> ([DailyVerdict; 2], [Option<bool>; 2]) {
    let mut harness = Harness::start(create_config(0, 12));
    let position = harness.pay([(GROUP, 1, 1000)])[0];
    let groups = [1, 2].map(|member| Group { member: MemberId(member), ..GROUP });
    let statements = groups.map(|group| harness.create_statement(group, 0));
    let simulation = &mut harness.simulation;
    let holders = Vec::from_iter(simulation.list_rows()[&position].iter().map(|row| row.0));
    forge_shares(simulation, position, &holders[3..][..liar_count], holders[6], |row| {
        &mut row.flow
    });
    crash_auditors(simulation, &holders[7 - crashed_count..]);
    simulation.approve_motion(&Motion::CutOffDay(DATE));
    assert!(run_until(simulation, 60_000, |it| it.has_fixed_totals(DATE)));
    simulation.run_for(1000);
    let matches = statements.each_ref().map(|statement| {
        let totals = simulation.get_totals(statement.member, DATE).ok()?;
        Some(StatementCheck::new(statement, &totals).matches_totals)
    });
    statements.iter().for_each(|statement| _ = simulation.submit_statement(statement));
    simulation.run_for(3000);
    simulation.approve_motion(&Motion::CloseDay(DATE));
    assert!(run_until(simulation, 60_000, |it| it.get_status().checkpoints.open_dates.is_empty()));
    let report = simulation.list_maintenance_events().find_map(|event| match event {
        MaintenanceEvent::Checkpointed(it) if it.report.closed_date.is_some() => Some(&it.report),
        _ => None,
    });
    let find_verdict =
        |group| *report.unwrap().verdicts.iter().find(|it| it.group == group).unwrap();
    (groups.map(find_verdict), matches)
}

#[test]
fn true_statement_that_a_marked_payment_fails_is_marked_too() {
    let [receiver, other] =
        close_with_changed_payment(2, 1).map(|it| (it.conservation, it.unverified));
    assert_eq!(receiver, (Some(false), RuleMarks::Only(DailyRule::Conservation)));
    assert_eq!(other, (Some(true), RuleMarks::None));
}

#[track_caller]
fn assert_no_unmarked_failure(liar_count: usize, crashed_count: usize) {
    let [receiver, other] = close_with_changed_payment(liar_count, crashed_count);
    assert_eq!((other.conservation, other.unverified), (Some(true), RuleMarks::None));
    assert!(
        receiver.conservation == Some(true) || receiver.unverified.is_set(),
        "a true statement fails without a mark"
    );
}

#[test]
fn change_with_three_honest_holders_fails_no_statement_without_a_mark() {
    assert_no_unmarked_failure(2, 2);
    assert_no_unmarked_failure(1, 3);
}

#[test]
fn move_from_five_honest_holders_marks_no_true_statement() {
    let verdicts = close_with_changed_payment(0, 2).map(|it| (it.conservation, it.unverified));
    assert_eq!(verdicts, [(Some(true), RuleMarks::None); 2]);
}

#[test]
fn wrong_statements_get_the_same_mark_whether_or_not_their_member_is_the_receiver() {
    for (crashed_count, expected) in
        [(1, RuleMarks::None), (2, RuleMarks::Only(DailyRule::Conservation))]
    {
        let mut harness = Harness::start(create_config(0, 12));
        let position = harness.pay([(GROUP, 1, 1000)])[0];
        let rows = &harness.simulation.list_rows()[&position];
        let crashed = Vec::from_iter(rows[..crashed_count].iter().map(|row| row.0));
        crash_auditors(&mut harness.simulation, &crashed);
        let groups = [1, 2].map(|member| Group { member: MemberId(member), ..GROUP });
        let mut statements = groups.map(|group| harness.create_statement(group, 0));
        statements.iter_mut().for_each(|statement| statement.closing_balance += 1);
        harness.state_balances(&statements);
        let verdicts = harness.close_day(DATE);
        let actual = groups.map(|it| (verdicts[&it].conservation, verdicts[&it].unverified));
        assert_eq!(actual, [(Some(false), expected); 2]);
    }
}

#[test]
fn two_liars_with_wrong_shares_mark_no_wrong_statement() {
    for seed in 0..4 {
        let mut harness = Harness::start(create_config(seed, 12));
        harness.pay_total(1000);
        for liar in harness.simulation.network().auditors().take(2) {
            let vault = harness.simulation.get_vault(liar);
            for row in vault.list_all_rows() {
                vault.edit_row(row.info.position, |row| row.flow[1] += Extension::ONE);
            }
        }
        let receiver = Group { member: MemberId(1), ..GROUP };
        let mut statement = harness.create_statement(receiver, 0);
        statement.closing_balance += 1;
        harness.state_balances(&[statement]);
        let verdict = harness.close_day(DATE)[&receiver];
        let actual = (verdict.conservation, verdict.unverified);
        assert_eq!(actual, (Some(false), RuleMarks::None), "seed {seed}");
    }
}

/// This is beyond the bound of 2 lying firms: the 3 honest shares equal those of an honest payment.
#[test]
fn member_and_three_lying_firms_fail_only_a_receiver_whose_totals_show_it_first() {
    let (verdicts, matches) = check_and_file_statements(3, 1);
    assert_eq!(matches, [Some(false), Some(true)]);
    let actual = verdicts.map(|it| (it.conservation, it.unverified));
    assert_eq!(actual, [(Some(false), RuleMarks::None), (Some(true), RuleMarks::None)]);
}
