//! Draws refreshes, re-audits, losses and liars in jobs, and faults that interrupt the jobs.

use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::Rule;
use rand::Rng;
use rand::seq::IteratorRandom;

use crate::random_run::{Action, TimedActions, add_fault, choose, draw_fault};
use crate::{Config, DiskState, Fault, JobBehaviour, JobLiar, Simulation};

/// Gives up to 2 auditors a behaviour in jobs, and sometimes removes the other lying auditors.
pub(crate) fn add_job_liars(config: &mut Config, random: &mut impl Rng) {
    if random.random() {
        config.faulty_auditors.clear();
    }
    let auditor_count =
        config.auditor_counts.iter().sum::<usize>() + config.spare_auditor_firms.len();
    let liar_count = choose(&[0, 1, 1, 2], random);
    for auditor in (0..auditor_count as u16).map(AuditorId).choose_multiple(random, liar_count) {
        let behaviour = choose(&JobBehaviour::ALL, random);
        let probability = choose(&[0.05, 0.3, 1.0], random);
        config.job_liars.insert(auditor, JobLiar { behaviour, probability });
    }
    config.schedule.refresh_interval_ms = choose(&[None, None, None, Some(45_000)], random);
}

/// Adds actions that start jobs, and faults shortly after them.
pub(crate) fn add_jobs(
    simulation: &Simulation,
    schedule: &mut TimedActions,
    random: &mut impl Rng,
) {
    let config = &simulation.config;
    let job_ms = 12 * (config.block_interval_ms + config.max_link_delay_ms);
    let draw_auditor =
        |random: &mut _| AuditorId(Rng::random_range(random, 0..simulation.auditors.len() as u16));
    let mut time_ms: u64 = random.random_range(1000..6000);
    for _ in 0..random.random_range(2..7) {
        let max_gap_ms = choose(&[job_ms, 3000, 10_000], random);
        time_ms += random.random_range(0..max_gap_ms);
        let (start, length) = (random.random_range(0..20), random.random_range(1..30));
        match random.random_range(0..8) {
            0 | 1 => schedule.push((time_ms, Action::Refresh)),
            2..5 => {
                schedule.push((time_ms.saturating_sub(job_ms), Action::ChangePolicy));
                let range =
                    if random.random_ratio(1, 4) { start..start + length } else { 0..u64::MAX };
                schedule.push((time_ms, Action::Reaudit(choose(&Rule::ALL, random), range)));
            }
            5 => schedule
                .push((time_ms, Action::Corruption(draw_auditor(random), start..start + length))),
            _ => {
                let node_count = choose(&[1, 1, 2, 3], random);
                let nodes =
                    (0..node_count).map(|_| NodeId::Auditor(draw_auditor(random))).collect();
                let fault =
                    Fault::Crash(nodes, choose(&[DiskState::Old, DiskState::Empty], random));
                add_fault(schedule, time_ms.saturating_sub(500)..time_ms, fault);
            }
        }
        for _ in 0..choose(&[0, 1, 1, 2], random) {
            let node = NodeId::Auditor(draw_auditor(random));
            let fault = match random.random_range(0..6) {
                0 | 1 => Fault::Crash(vec![node], DiskState::Current),
                2 => Fault::Pause(node),
                3 => Fault::Crash(vec![node], DiskState::Old),
                _ => draw_fault(simulation, random),
            };
            let start_ms = time_ms + random.random_range(0..job_ms);
            let max_duration_ms = choose(&[50, 2000, 6000, 40_000], random);
            add_fault(
                schedule,
                start_ms..start_ms + random.random_range(1..max_duration_ms),
                fault,
            );
        }
    }
}
