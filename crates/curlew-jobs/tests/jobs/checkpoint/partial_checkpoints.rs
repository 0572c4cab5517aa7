//! A payment that cannot be folded delays the daily verdicts of its own group only.

use curlew_api::Verdict::{self, Fail, Pass, Stale};
use curlew_crypto::Extension;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::Schedule;
use curlew_messages::maintenance::day::Group;
use curlew_rules::MemberId;
use curlew_sim::Config;

use super::harness::*;
use crate::support::{crash_auditors, sweep_seeds};

fn get_group(member: u8) -> Group {
    Group { member: MemberId(member), ..GROUP }
}

fn read_exposures(harness: &Harness) -> Vec<Verdict> {
    let rows = harness.simulation.read_day_report(MemberId(1), DATE).verdicts;
    rows.iter().map(|row| row.daily_exposure).collect()
}

/// Returns a network in which three groups have passed at their limits, and the holders of a later
/// payment with which [`GROUP`] exceeds its own. That payment's first holder has changed its share.
fn start_with_changed_share(seed: u64) -> (Harness, Vec<AuditorId>) {
    let mut harness =
        Harness::start(Config { schedule: Schedule::default(), ..create_config(seed, 12) });
    harness.pay([(GROUP, 1, DAILY_LIMIT), (get_group(1), 0, DAILY_LIMIT), (get_group(2), 0, 1)]);
    harness.wait_until(|it| it.reports.len() == 2);
    let position = harness.pay([(GROUP, 1, 1)])[0];
    let holders = Vec::from_iter(harness.simulation.list_rows()[&position].iter().map(|it| it.0));
    harness.simulation.get_vault(holders[0]).edit_row(position, |it| it.flow[1] += Extension::ONE);
    (harness, holders)
}

/// Crashes the holders of that payment but `running_count`. Other members' verdicts must not wait for it.
fn assert_other_senders_are_not_delayed(seed: u64, running_count: usize) {
    let (mut harness, holders) = start_with_changed_share(seed);
    let outage = crash_auditors(&mut harness.simulation, &holders[running_count..]);
    let start_ms = harness.simulation.now_ms();
    harness.pay([(get_group(1), 0, 1), (get_group(2), 0, 1)]);
    harness.wait_until(|it| read_exposures(it)[1] == Fail);
    let breach_delay_ms = harness.simulation.now_ms() - start_ms;
    assert!(breach_delay_ms < 60_000, "breach_delay_ms is {breach_delay_ms}");
    harness.run_for(70_000);
    assert_eq!(read_exposures(&harness), [Stale, Fail, Pass]);

    harness.pay([(get_group(2), 0, DAILY_LIMIT)]);
    assert!(harness.run_until(60_000, |it| read_exposures(it) == [Stale, Fail, Fail]));
    let first_index = harness.reports.len();
    harness.simulation.end_fault(outage);
    harness.wait_until(|it| read_exposures(it) == [Fail; 3]);
    // No later verdict returns to an earlier range, in which its group passed.
    let mut verdicts = harness.reports[first_index..].iter().flat_map(|it| &it.verdicts);
    assert!(verdicts.all(|it| !it.exposure && !it.unverified.is_set()));
    assert!(harness.reports.iter().zip(1..).all(|(report, number)| report.checkpoint == number));
    assert!(harness.close_day(DATE).values().all(|it| !it.unverified.is_set()));
}

#[test]
fn liar_among_four_running_holders_delays_no_other_sender() {
    sweep_seeds(&[0, 1, 2, 3], |seed| assert_other_senders_are_not_delayed(seed, 4));
}

#[test]
fn payment_with_three_running_holders_delays_no_other_sender() {
    sweep_seeds(&[0, 1, 2, 3], |seed| assert_other_senders_are_not_delayed(seed, 3));
}

#[test]
fn blocked_checkpoint_gives_no_pass_after_a_breach_of_a_later_policy() {
    let (mut harness, holders) = start_with_changed_share(0);
    harness.pay([(get_group(2), 0, 1)]);
    let outage = crash_auditors(&mut harness.simulation, &holders[4..]);
    harness.run_for(30_000);
    harness.set_policy(create_policy(harness.count_members(), &[EUR], 1));
    harness.wait_until(|it| read_exposures(it)[2] == Fail);
    let first_index = harness.reports.len();
    harness.simulation.end_fault(outage);
    harness.wait_until(|it| read_exposures(it) == [Fail; 3]);
    assert!(
        harness.reports[first_index..].iter().flat_map(|it| &it.verdicts).all(|it| !it.exposure)
    );
}
