//! Two dates are cut off under earlier policies before a checkpoint covers their payments.

use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::checkpoint::DailyReport;
use curlew_messages::maintenance::day::Group;
use curlew_rules::SettlementDate;
use curlew_sim::Config;

use super::harness::*;

/// Returns the ms from the second date's payment to the report of its breach.
fn measure_breach_delay(seed: u64, changes_policy: bool) -> u64 {
    let mut config = Config { max_link_delay_ms: 80, ..create_config(seed, 8) };
    config.schedule.checkpoint_interval_ms = 2000;
    let mut harness = Harness::start(config);
    harness.pay([(GROUP, 1, 1)]);
    harness.wait_until(|it| it.list_attempts().iter().any(|it| it.challenge_beacon.is_some()));
    let next_group = Group { date: SettlementDate(DATE.0 + 1), ..GROUP };
    harness.pay([(GROUP, 1, 1), (next_group, 1, DAILY_LIMIT + 1)]);
    let start_ms = harness.simulation.now_ms();
    for date in [DATE, next_group.date] {
        harness.simulation.approve_motion(&Motion::CloseDay(date));
        harness.run_for(1500);
        if changes_policy {
            let daily_limit = DAILY_LIMIT - u64::from(date.0);
            harness.set_policy(create_policy(harness.count_members(), &[EUR], daily_limit));
        }
        harness.run_for(1500);
    }
    let has_breach = |report: &DailyReport| {
        report.verdicts.iter().any(|verdict| verdict.group == next_group && !verdict.exposure)
    };
    assert!(harness.run_until(300_000, |it| it.reports.iter().any(has_breach)));
    harness.simulation.now_ms() - start_ms
}

#[test]
fn breach_of_the_second_closing_date_shows_within_sixty_seconds_under_one_policy() {
    let breach_delay_ms = measure_breach_delay(0, false);
    assert!(breach_delay_ms < 60_000, "breach_delay_ms is {breach_delay_ms}");
}

#[test]
fn breach_of_the_second_closing_date_shows_within_sixty_seconds_after_policy_changes() {
    let breach_delay_ms = measure_breach_delay(0, true);
    assert!(breach_delay_ms < 60_000, "breach_delay_ms is {breach_delay_ms}");
}
