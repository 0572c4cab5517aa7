//! A member crashes while 1% of the frames on every link take up to 20 times `max_link_delay_ms`.

use curlew_messages::maintenance::Motion;
use curlew_sim::Config;

use super::harness::*;
use crate::support::{crash_auditors, sweep_seeds};

/// Returns a network in which the computation of the first checkpoint has just started.
fn start_computation(seed: u64, max_link_delay_ms: u64) -> Harness {
    let mut config = Config { max_link_delay_ms, ..create_config(seed, 11) };
    config.schedule.checkpoint_interval_ms = 2000;
    let mut harness = Harness::start(config);
    harness.pay_total(DAILY_LIMIT);
    harness.wait_until(|it| it.list_attempts().iter().any(|it| it.challenge_beacon.is_some()));
    harness
}

fn assert_breach_is_timely(seed: u64, max_link_delay_ms: u64) {
    let mut harness = start_computation(seed, max_link_delay_ms);
    harness.pay_total(24);
    let start_ms = harness.simulation.now_ms();
    // The date keeps its policy, and so needs a checkpoint of its own.
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.run_for(1500);
    harness.simulation.change_policy();
    harness.run_for((start_ms + 7000).saturating_sub(harness.simulation.now_ms()));
    assert_breach_is_timely_after_crash(&mut harness, start_ms);
}

/// Crashes a member of the current committee. The breach of `start_ms` must show within 60 s.
fn assert_breach_is_timely_after_crash(harness: &mut Harness, start_ms: u64) {
    harness.wait_until(|it| !it.list_attempts().last().unwrap().list_members().is_empty());
    let members = harness.list_attempts().last().unwrap().list_members();
    crash_auditors(&mut harness.simulation, &members[..1]);
    harness.wait_until(|it| {
        let mut verdicts = it.reports.iter().flat_map(|report| &report.verdicts);
        verdicts.any(|verdict| verdict.group == GROUP && !verdict.exposure)
    });
    let breach_delay_ms = harness.simulation.now_ms() - start_ms;
    assert!(breach_delay_ms < 60_000, "breach_delay_ms is {breach_delay_ms}");
}

#[test]
fn breach_shows_within_sixty_seconds_despite_a_crash_a_cut_off_and_a_new_policy() {
    sweep_seeds(&[0, 1], |seed| assert_breach_is_timely(seed, 60));
}

#[test]
fn breach_shows_within_sixty_seconds_after_three_computations_with_long_outliers() {
    (0..200).for_each(|seed| assert_breach_is_timely(seed, 170));
}

/// Crashes a member `crash_delay_ms` after the challenge of the checkpoint that covers the breach.
fn assert_breach_is_timely_after_own_crash(seed: u64, crash_delay_ms: u64) {
    let mut harness = start_computation(seed, 150);
    harness.pay_total(24);
    let start_ms = harness.simulation.now_ms();
    harness.wait_until(|it| {
        let attempt = it.list_attempts().pop().unwrap();
        !it.reports.is_empty() && attempt.challenge_beacon.is_some() && attempt.totals.is_none()
    });
    harness.run_for(crash_delay_ms);
    assert_breach_is_timely_after_crash(&mut harness, start_ms);
}

#[test]
fn breach_shows_within_sixty_seconds_after_a_crash_in_its_own_checkpoint() {
    sweep_seeds(&Vec::from_iter(0..20), |seed| {
        assert_breach_is_timely_after_own_crash(seed, 12_000)
    });
}

#[test]
fn breach_shows_within_sixty_seconds_after_a_crash_at_any_time_of_its_own_computation() {
    sweep_seeds(&[1, 3, 5, 7], |seed| {
        assert_breach_is_timely_after_own_crash(seed, seed % 8 * 1000)
    });
}
