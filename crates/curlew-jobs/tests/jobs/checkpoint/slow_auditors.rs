//! 11 auditors share one core, and each is descheduled while the others have their time slices.

use curlew_messages::NodeId;
use curlew_messages::maintenance::Schedule;
use curlew_sim::{Config, Fault};

use super::harness::*;
use crate::support::TIMEOUT_MS;

/// Exceeds the daily limit just after the start of a checkpoint. The breach must show within 60 s of
/// the payment's verdict.
fn assert_breach_is_timely(time_slice_ms: u64) {
    let config = Config { schedule: Schedule::default(), ..create_config(0, 11) };
    let mut harness = Harness::start(config);
    harness.pay_total(DAILY_LIMIT);
    harness.wait_until(|it| !it.list_attempts().is_empty());
    harness.pay([(GROUP, 1, 1)]);

    let start_ms = harness.simulation.now_ms();
    let auditors = Vec::from_iter(harness.simulation.network().auditors().map(NodeId::Auditor));
    let mut pauses =
        Vec::from_iter(auditors.iter().map(|&it| harness.simulation.begin_fault(Fault::Pause(it))));
    let has_breach = |it: &Harness| {
        let mut verdicts = it.reports.iter().flat_map(|report| &report.verdicts);
        verdicts.any(|verdict| verdict.group == GROUP && !verdict.exposure)
    };
    for index in (0..auditors.len()).cycle().take((TIMEOUT_MS / time_slice_ms) as usize) {
        harness.simulation.end_fault(pauses[index]);
        if harness.run_until(time_slice_ms, has_breach) {
            break;
        }
        pauses[index] = harness.simulation.begin_fault(Fault::Pause(auditors[index]));
    }
    let breach_delay_ms = harness.simulation.now_ms() - start_ms;
    assert!(breach_delay_ms < 60_000, "breach_delay_ms is {breach_delay_ms}");
}

#[test]
fn breach_shows_within_sixty_seconds_if_auditors_wait_300_ms_for_a_core() {
    assert_breach_is_timely(30);
}

#[test]
fn breach_shows_within_sixty_seconds_if_auditors_wait_a_second_for_a_core() {
    assert_breach_is_timely(100);
}

#[test]
#[should_panic(expected = "breach_delay_ms is")]
fn known_issue_breach_shows_within_sixty_seconds_if_auditors_wait_two_seconds_for_a_core() {
    assert_breach_is_timely(200);
}
