//! Checkpoints while a liar has a seat in every possible committee.

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::Motion;
use curlew_sim::{Config, JobBehaviour, JobLiar};

use super::harness::*;

#[test]
fn liar_blocks_a_checkpoint_only_without_seven_other_firms() {
    let liar = JobLiar { behaviour: JobBehaviour::WithheldFragments, probability: 1.0 };
    for firm_count in [8, 7] {
        let job_liars = [(AuditorId(2), liar)].into();
        let mut harness = Harness::start(Config { job_liars, ..create_config(0, firm_count) });
        harness.pay_total(DAILY_LIMIT + 1);
        harness.simulation.approve_motion(&Motion::CloseDay(DATE));
        let has_report = harness.run_until(120_000, |it| !it.reports.is_empty());
        assert_eq!(has_report, firm_count == 8, "firm_count = {firm_count}");
    }
}
