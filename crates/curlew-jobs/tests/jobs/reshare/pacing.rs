//! While payments arrive, campaigns move at the schedule's rate, unless their rows are at risk.

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{Motion, Setting};
use curlew_rules::MemberId;
use curlew_sim::Config;

use super::support::*;
use crate::support::decide_motion;

const ROW_COUNT: usize = 400;
/// The rows of the smallest paced job: 1,280 shares for each of 12 auditors, of 52 times the length of a record.
const JOB_ROW_COUNT: usize = 1280 * 12 / 7 / 52;

/// Returns a network whose paced jobs start 2 s apart.
fn start_paced_network() -> Network {
    let config = Config { member_count: 255, ..create_config(0) };
    let mut network = Network::from_config(config, ROW_COUNT);
    let motion = Motion::ChangeSchedule(vec![Setting::MoveRate(Some(640))]);
    decide_motion(&mut network.simulation, &motion).unwrap();
    submit_payments(&mut network, 1);
    network
}

/// Submits one payment a second.
fn submit_payments(network: &mut Network, count: usize) {
    for _ in 0..count {
        network.simulation.submit_payments(MemberId(0), 1, 0);
        network.simulation.run_for(1000);
    }
}

fn list_job_sizes(network: &Network) -> Vec<usize> {
    network.list_commits().iter().map(|commit| commit.positions.len()).collect()
}

#[test]
fn refresh_has_small_jobs_at_the_move_rate_until_the_payments_stop() {
    let mut network = start_paced_network();
    network.start_refresh();
    submit_payments(&mut network, 7);
    assert_eq!(list_job_sizes(&network), [JOB_ROW_COUNT; 4]);
    assert!(network.wait_for_campaigns(7000));
    assert!(list_job_sizes(&network).last() > Some(&JOB_ROW_COUNT));
}

#[test]
fn rows_with_five_holders_move_at_once_and_those_with_six_at_the_move_rate() {
    let (mut network, lost) = (start_paced_network(), [AuditorId(0), AuditorId(1)]);
    let count_rows = |network: &Network, lost_count| {
        let rows = network.simulation.list_rows().into_values();
        rows.filter(|rows| rows.iter().filter(|it| lost.contains(&it.0)).count() == lost_count)
            .count()
    };
    let urgent_count = count_rows(&network, 2);
    assert!(urgent_count > 2 * JOB_ROW_COUNT && count_rows(&network, 1) > 4 * JOB_ROW_COUNT);
    network.lose_auditors(&lost);
    submit_payments(&mut network, 4);
    let moved_count: usize = list_job_sizes(&network).iter().sum();
    assert!(
        (urgent_count..urgent_count + 4 * JOB_ROW_COUNT).contains(&moved_count),
        "{moved_count}"
    );
    assert!(network.wait_for_campaigns(20_000));
}
