//! Checkpoints while a liar has a seat in every possible committee.

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::Motion;
use curlew_sim::{Config, JobBehaviour, JobLiar};

use super::harness::*;

#[test]
#[should_panic(expected = "no checkpoint finishes with firm_count = 7")]
fn known_issue_liar_among_seven_firms_blocks_no_checkpoint() {
    let liar = JobLiar { behaviour: JobBehaviour::WithheldFragments, probability: 1.0 };
    for firm_count in [8, 7] {
        let job_liars = [(AuditorId(2), liar)].into();
        let mut harness = Harness::start(Config { job_liars, ..create_config(0, firm_count) });
        harness.pay_total(DAILY_LIMIT + 1);
        harness.simulation.approve_motion(&Motion::CloseDay(DATE));
        let has_report = harness.run_until(120_000, |it| !it.reports.is_empty());
        assert!(has_report, "no checkpoint finishes with firm_count = {firm_count}");
    }
}
