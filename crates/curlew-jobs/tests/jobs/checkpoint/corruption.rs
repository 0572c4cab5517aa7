//! Honest auditors whose shares of a checkpoint's inputs are corrupt.

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::Motion;
use curlew_rules::SettlementDate;
use curlew_sim::Config;

use super::harness::*;
use crate::support::sweep_seeds;

/// Returns a network in which the checkpoint of a breach has locked its inputs, and each of `auditors` has
/// then lost its shares of the first `row_count` payments.
fn corrupt_locked_inputs(config: Config, auditors: &[u16], row_count: u64) -> Harness {
    let mut harness = Harness::start(config);
    let start = harness.pay_total(DAILY_LIMIT + 1).into_iter().min().unwrap();
    harness.simulation.approve_motion(&Motion::CloseDay(SettlementDate(0)));
    harness.wait_until(|it| !it.list_attempts().is_empty());
    for &auditor in auditors {
        harness.simulation.corrupt_rows(AuditorId(auditor), start..start + row_count);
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
#[should_panic(expected = "the seeds [0, 1, 2] fail")]
fn known_issue_repeated_checkpoint_aborts_delay_no_breach() {
    sweep_seeds(&[0, 1, 2], |seed| {
        let mut harness = corrupt_locked_inputs(create_config(seed, 11), &[9, 10], 24);
        assert_breach_is_reported(&mut harness, 1);
    });
}
