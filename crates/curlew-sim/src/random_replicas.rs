//! Adds takeovers, handovers and partitions among the first member's gateway processes to a schedule.

use curlew_rules::MemberId;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::random_run::{Action, TimedActions, add_fault, choose};
use crate::{Config, DiskState, Fault};

const LISTING_INTERVAL_MS: usize = 200;

pub(crate) fn add_replica_faults(
    config: &Config,
    schedule: &mut TimedActions,
    random: &mut impl Rng,
) {
    let member = MemberId(0);
    let mut replicas = config.list_replicas(member);
    let path_ms = 4 * (config.block_interval_ms + config.max_link_delay_ms);
    let mut time_ms = path_ms;
    for _ in 0..random.random_range(2..8) {
        time_ms += random.random_range(0..5000);
        let end_ms = time_ms + choose(&[100, 400, 1200, 2500, 7000], random);
        // Payments are in every stage when the shards move, and when they move back.
        for event_ms in [time_ms, time_ms, time_ms + 1000, end_ms + path_ms, end_ms + 2 * path_ms] {
            let (payment_count, resubmission_count) =
                (random.random_range(1..8), random.random_range(0..2));
            let submission = Action::Submit { member, payment_count, resubmission_count };
            schedule.push((event_ms - random.random_range(0..path_ms), submission));
        }
        replicas.shuffle(random);
        let (group, others) = replicas.split_at(random.random_range(1..replicas.len()));
        let disk_state = choose(&[DiskState::Current, DiskState::Old, DiskState::Empty], random);
        let outbound = Fault::OneWayPartition(group.into(), others.into());
        let faults = match random.random_range(0..6) {
            0 => vec![Fault::Crash(group.into(), disk_state)],
            1 => vec![Fault::Pause(group[0])],
            2 => vec![Fault::Isolation(group.into())],
            3 => vec![outbound],
            4 => vec![outbound, Fault::OneWayPartition(others.into(), group.into())],
            _ => {
                schedule.push((time_ms - random.random_range(1..path_ms), Action::Drain(group[0])));
                vec![Fault::Crash(vec![group[0]], disk_state)]
            }
        };
        faults.into_iter().for_each(|fault| add_fault(schedule, time_ms..end_ms, fault));
        schedule.push((end_ms, Action::LookUpPayments(member)));
        let listing_times_ms = (time_ms..end_ms + 2 * path_ms).step_by(LISTING_INTERVAL_MS);
        schedule.extend(listing_times_ms.map(|time_ms| (time_ms, Action::RequestListing(member))));
    }
}
