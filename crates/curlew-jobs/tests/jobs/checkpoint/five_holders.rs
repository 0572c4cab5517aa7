//! One liar among the 4 or 5 running holders, or two among 6, of payments that no checkpoint has folded.

use curlew_crypto::Extension;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::Motion;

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

#[test]
#[should_panic(expected = "the day does not close")]
fn known_issue_member_and_liar_among_five_holders_stop_no_close() {
    let (mut harness, holders) = start_with_breach(0, 1);
    let simulation = &mut harness.simulation;
    forge_shares(simulation, 1, &holders[..1], holders[6], |row| &mut row.flow);
    crash_auditors(simulation, &holders[5..]);
    simulation.approve_motion(&Motion::CloseDay(DATE));
    let is_closed =
        run_until(simulation, 120_000, |it| it.get_status().checkpoints.open_dates.is_empty());
    assert!(is_closed, "the day does not close");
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
