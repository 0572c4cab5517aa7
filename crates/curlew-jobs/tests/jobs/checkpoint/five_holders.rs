//! One liar among the 4 or 5 running holders, or two among more, of payments that no checkpoint has folded.

use curlew_crypto::Extension;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::{MaintenanceEvent, Motion};
use curlew_rules::MemberId;
use curlew_sim::Simulation;

use super::harness::*;
use crate::reshare::collusion::{forge_shares, forge_shares_without_keys};
use crate::support::{crash_auditors, run_until};

/// Has [`GROUP`] exceed its limit in `payment_count` payments. Returns the holders of the first.
fn start_with_breach(seed: u64, payment_count: u64) -> (Harness, Vec<AuditorId>) {
    let mut harness = Harness::start(create_config(seed, 12));
    harness.pay((0..payment_count).map(|it| (GROUP, 1, (DAILY_LIMIT + 1 + it) / payment_count)));
    let holders = harness.simulation.list_rows()[&1].iter().map(|row| row.0).collect();
    (harness, holders)
}

#[test]
fn liar_among_five_holders_stops_no_close_and_marks_no_verdict() {
    for (index, payment_count) in [1, 1, 1, 1, 1, 40, 40].into_iter().enumerate() {
        let (mut harness, holders) = start_with_breach(index as u64 / 5, payment_count);
        let vault = harness.simulation.get_vault(holders[index % 5]);
        for row in vault.list_all_rows() {
            vault.edit_row(row.info.position, |row| row.flow[1] += -Extension::ONE);
        }
        crash_auditors(&mut harness.simulation, &holders[5..]);
        harness.simulation.approve_motion(&Motion::CloseDay(DATE));
        assert!(harness.run_until(60_000, |it| !it.reports.is_empty()), "case {index}");
        let verdict = harness.wait_for_close(DATE)[&GROUP];
        assert!(!verdict.exposure && !verdict.unverified.is_set(), "case {index}: {verdict:?}");
    }
}

#[test]
fn two_liars_without_the_keys_among_six_holders_stop_no_close() {
    let (mut harness, holders) = start_with_breach(0, 1);
    forge_shares_without_keys(&harness.simulation, &holders[..2], holders[6], |row| &mut row.flow);
    crash_auditors(&mut harness.simulation, &holders[6..]);
    let verdict = harness.close_day(DATE)[&GROUP];
    assert!(!verdict.exposure && !verdict.unverified.is_set(), "{verdict:?}");
}

/// The member of [`GROUP`] and `liar_count` holders give its breach a second valid value while
/// `crashed_count` other holders are down. An honest member has a breach too.
fn close_with_forged_payment(seed: u64, liar_count: usize, crashed_count: usize) {
    let case = format!("seed {seed}, liar_count {liar_count}, crashed_count {crashed_count}");
    let (mut harness, mut holders) = start_with_breach(seed, 1);
    holders.rotate_left(seed as usize % 7);
    let [receiver, honest] = [1, 2].map(|member| Group { member: MemberId(member), ..GROUP });
    harness.pay([(honest, 0, DAILY_LIMIT + 1)]);
    let statements = [receiver, honest].map(|group| harness.create_statement(group, 0));
    let (simulation, liars) = (&mut harness.simulation, &holders[..liar_count]);
    forge_shares(simulation, 1, liars, holders[6], |row| &mut row.flow);
    let list_shares = |it: &Simulation| {
        Vec::from_iter(it.list_rows()[&1].iter().map(|(id, row)| (*id, row.record.clone())))
    };
    let shares = list_shares(simulation);
    crash_auditors(simulation, &holders[7 - crashed_count..]);

    // The harness would reject a wrong verdict even with a mark, so this reads the ledger's events.
    let find_verdict = |simulation: &Simulation, group| {
        let verdicts = simulation.list_maintenance_events().flat_map(|event| match event {
            MaintenanceEvent::Checkpointed(completion) => &completion.report.verdicts[..],
            _ => &[],
        });
        verdicts.rev().find(|verdict| verdict.group == group).copied()
    };
    simulation.approve_motion(&Motion::CutOffDay(DATE));
    // The checkpoint interval takes the other 15 s of the promised 60 s.
    let has_verdict = run_until(simulation, 45_000, |it| find_verdict(it, honest).is_some());
    assert!(has_verdict, "no checkpoint completes with {case}");
    assert!(run_until(simulation, 60_000, |it| it.has_fixed_totals(DATE)), "{case}");
    simulation.run_for(1000);
    statements.iter().for_each(|statement| _ = simulation.submit_statement(statement));
    simulation.run_for(3000);
    simulation.approve_motion(&Motion::CloseDay(DATE));
    let is_closed = |it: &Simulation| it.get_status().checkpoints.open_dates.is_empty();
    assert!(run_until(simulation, 60_000, is_closed), "the day does not close with {case}");

    let [sender, receiver, honest] =
        [GROUP, receiver, honest].map(|group| find_verdict(simulation, group).unwrap());
    assert!(sender.unverified.is_set(), "{case}: {sender:?}");
    assert!(receiver.conservation == Some(true) || receiver.unverified.is_set(), "{case}");
    let is_marked = honest.unverified.is_set() || honest.unauthenticated.is_set();
    assert_eq!((honest.exposure, honest.conservation, is_marked), (false, Some(true), false));
    if liar_count == 1 {
        assert!(!sender.exposure && sender.unauthenticated.is_set(), "{case}: {sender:?}");
        assert!(list_shares(simulation) == shares, "the shares have changed with {case}");
    }
}

#[test]
fn member_and_liar_among_five_holders_stop_no_close() {
    (0..5).for_each(|seed| close_with_forged_payment(seed, 1, 2));
}

#[test]
fn member_and_two_liars_among_six_or_seven_holders_stop_no_close() {
    (0..42).for_each(|seed| close_with_forged_payment(seed, 2, seed as usize % 2));
}

#[test]
fn holder_that_returns_within_ten_minutes_gives_an_unmarked_verdict_despite_a_liar_among_four() {
    let (mut harness, holders) = start_with_breach(0, 1);
    harness.simulation.get_vault(holders[0]).edit_row(1, |row| row.flow[1] += Extension::ONE);
    let crash = crash_auditors(&mut harness.simulation, &holders[4..]);
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.run_for(100_000);
    harness.simulation.end_fault(crash);
    assert!(harness.run_until(60_000, |it| !it.reports.is_empty()));
    let verdict = harness.wait_for_close(DATE)[&GROUP];
    assert!(!verdict.exposure && !verdict.unverified.is_set(), "{verdict:?}");
}

#[test]
#[should_panic(expected = "no daily verdict within 60 s with has_liar = true")]
fn known_issue_liar_among_four_running_holders_delays_no_daily_verdict() {
    for has_liar in [false, true] {
        let (mut harness, holders) = start_with_breach(0, 1);
        if has_liar {
            let vault = harness.simulation.get_vault(holders[0]);
            vault.edit_row(1, |row| row.flow[1] += Extension::ONE);
        }
        crash_auditors(&mut harness.simulation, &holders[4..]);
        harness.simulation.approve_motion(&Motion::CloseDay(DATE));
        let has_verdict = harness.run_until(60_000, |it| !it.reports.is_empty());
        assert!(has_verdict, "no daily verdict within 60 s with has_liar = {has_liar}");
    }
}
