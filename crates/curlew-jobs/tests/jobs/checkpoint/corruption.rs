//! Honest auditors whose shares of a checkpoint's inputs are corrupt.

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::Rule;
use curlew_messages::maintenance::{Motion, Schedule};
use curlew_rules::SettlementDate;
use curlew_sim::{Config, JobBehaviour, JobLiar};

use super::harness::*;
use crate::support::{crash_auditors, sweep_seeds};

/// Returns a network in which the checkpoint of a breach has locked its inputs, and each of `auditors` has
/// then lost its shares of all 24 payments.
fn corrupt_locked_inputs(config: Config, auditors: &[u16]) -> Harness {
    let mut harness = Harness::start(config);
    let start = harness.pay_total(DAILY_LIMIT + 1).into_iter().min().unwrap();
    harness.simulation.approve_motion(&Motion::CloseDay(SettlementDate(0)));
    harness.wait_until(|it| !it.list_attempts().is_empty());
    for &auditor in auditors {
        harness.simulation.corrupt_rows(AuditorId(auditor), start..start + 24);
    }
    harness
}

/// Waits for the first report, which must show the breach without a mark.
fn assert_breach_is_reported(harness: &mut Harness, max_failed_attempt_count: usize) {
    let start_ms = harness.simulation.now_ms();
    harness.wait_until(|it| !it.reports.is_empty());
    let verdict = harness.reports[0].verdicts.iter().find(|it| it.group == GROUP).unwrap();
    assert!(!verdict.exposure && !verdict.unverified.is_set());
    let (failed_attempt_count, duration_ms) =
        (harness.list_failed_attempts().len(), harness.simulation.now_ms() - start_ms);
    assert!(
        failed_attempt_count <= max_failed_attempt_count && duration_ms < 45_000,
        "failed_attempt_count is {failed_attempt_count}, and duration_ms is {duration_ms}"
    );
}

#[test]
fn corruption_at_two_auditors_fails_one_attempt() {
    sweep_seeds(&[0, 1, 2], |seed| {
        let mut harness = corrupt_locked_inputs(create_config(seed, 11), &[9, 10]);
        assert_breach_is_reported(&mut harness, 1);
    });
}

#[test]
fn corruption_at_two_auditors_delays_no_breach_on_slow_links_during_reaudits() {
    sweep_seeds(&[0, 1, 2], |seed| {
        let config = Config { max_link_delay_ms: 60, ..create_config(seed, 11) };
        let mut harness = corrupt_locked_inputs(config, &[9, 10]);
        harness.simulation.change_policy();
        harness.run_for(500);
        harness.simulation.request_reaudit(Rule::CounterpartyLimit, 1..25);
        assert_breach_is_reported(&mut harness, 3);
    });
}

#[test]
fn corruption_at_more_firms_than_can_be_excluded_delays_no_breach() {
    sweep_seeds(&[0, 1], |seed| {
        for (firm_count, auditors) in [(7, &[6][..]), (8, &[6, 7]), (12, &[9, 10, 11])] {
            let mut harness = corrupt_locked_inputs(create_config(seed, firm_count), auditors);
            assert_breach_is_reported(&mut harness, 2);
        }
    });
}

#[test]
fn corruption_at_two_auditors_delays_no_breach_with_a_third_down() {
    sweep_seeds(&[0, 1], |seed| {
        let mut harness = corrupt_locked_inputs(create_config(seed, 11), &[9, 10]);
        crash_auditors(&mut harness.simulation, &[AuditorId(3)]);
        assert_breach_is_reported(&mut harness, 2);
    });
}

#[test]
fn liar_that_reports_corruption_delays_no_breach() {
    sweep_seeds(&[0], |seed| {
        for behaviour in JobBehaviour::ALL {
            let job_liars = [(AuditorId(9), JobLiar { behaviour, probability: 0.3 })].into();
            let config = Config { job_liars, ..create_config(seed, 11) };
            let mut harness = corrupt_locked_inputs(config, &[9, 10]);
            assert_breach_is_reported(&mut harness, usize::MAX);
        }
    });
}

/// One auditor withholds all messages, and another has corrupt inputs.
fn assert_breach_is_timely_with_withholder(seed: u64, firm_count: usize) {
    let liar = JobLiar { behaviour: JobBehaviour::WithheldFragments, probability: 1.0 };
    let job_liars = [(AuditorId(6), liar)].into();
    let config = Config { job_liars, max_link_delay_ms: 60, ..create_config(seed, firm_count) };
    let mut harness = corrupt_locked_inputs(config, &[3]);
    let start_ms = harness.simulation.now_ms();
    harness.wait_until(|it| !it.reports.is_empty());
    let breach_delay_ms =
        Schedule::default().checkpoint_interval_ms + harness.simulation.now_ms() - start_ms;
    assert!(breach_delay_ms < 60_000, "breach_delay_ms is {breach_delay_ms}");
}

#[test]
fn breach_shows_within_sixty_seconds_despite_corruption_and_a_withholding_auditor() {
    sweep_seeds(&[0, 1, 2, 3, 4, 5, 6, 7], |seed| assert_breach_is_timely_with_withholder(seed, 8));
}

#[test]
fn breach_shows_within_sixty_seconds_despite_corruption_and_a_withholder_among_twelve_firms() {
    sweep_seeds(&[0, 1], |seed| assert_breach_is_timely_with_withholder(seed, 12));
}
