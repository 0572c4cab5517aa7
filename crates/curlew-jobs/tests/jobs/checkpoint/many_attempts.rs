//! Changes of the roster and a holder that falsifies one row fail many attempts at a checkpoint. An open date
//! then also waits for the checkpoints of a date that was cut off under the previous policy.

use curlew_crypto::Extension;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::day::Group;
use curlew_rules::{MemberId, SettlementDate};
use curlew_sim::{Config, FeedBehaviour};

use super::harness::*;
use crate::support::sweep_seeds;

const OPEN_GROUP: Group = Group { date: SettlementDate(DATE.0 + 2), ..GROUP };

fn start_harness(seed: u64) -> Harness {
    let lies = [FeedBehaviour::Forged, FeedBehaviour::Skipping, FeedBehaviour::Skipping];
    Harness::start(Config {
        auditor_counts: vec![1, 2, 1, 1, 2, 1, 1, 2, 1, 2],
        spare_member_count: 3,
        max_link_delay_ms: 60,
        max_work_delay_ms: 200,
        faulty_ledger_nodes: (4..).map(FirmId).zip(lies).collect(),
        ..create_config(seed, 10)
    })
}

/// Admits `member` during the computation of an attempt, which ends that attempt.
fn interrupt_attempt(harness: &mut Harness, member: MemberId) {
    harness.wait_until(|it| {
        let attempt = it.list_attempts().pop();
        attempt.is_some_and(|it| it.challenge_beacon.is_some() && it.totals.is_none())
    });
    let motion = harness.simulation.create_admission(member, None);
    harness.simulation.approve_motion(&motion);
    let attempt_count = harness.list_attempts().len();
    harness.wait_until(|it| it.list_attempts().len() > attempt_count);
}

#[test]
fn breach_shows_within_sixty_seconds_despite_a_falsified_row_new_members_and_an_earlier_policy() {
    sweep_seeds(&[0, 1, 2, 3, 4, 5, 6], |seed| {
        let mut harness = start_harness(seed);
        let position = harness.pay([(GROUP, 1, 1); 4])[0];
        // The runs of one wrong share have several suspects, which are left out in turn.
        let liar = harness.simulation.list_rows()[&position][seed as usize % 6].0;
        harness.simulation.get_vault(liar).edit_row(position, |row| row.flow[1] += Extension::ONE);
        harness.simulation.approve_motion(&Motion::CloseDay(SettlementDate(0)));
        harness.wait_until(|it| !it.list_attempts().is_empty());

        harness.pay([(GROUP, 1, 1), (OPEN_GROUP, 1, DAILY_LIMIT + 1)]);
        let start_ms = harness.simulation.now_ms();
        harness.simulation.approve_motion(&Motion::CloseDay(DATE));
        harness.run_for(1500);
        harness.set_policy(create_policy(harness.count_members(), &[EUR], DAILY_LIMIT - 1));
        (3..6).for_each(|member| interrupt_attempt(&mut harness, MemberId(member)));
        harness.wait_until(|it| {
            let mut verdicts = it.reports.iter().flat_map(|report| &report.verdicts);
            verdicts.any(|verdict| verdict.group == OPEN_GROUP && !verdict.exposure)
        });
        let breach_delay_ms = harness.simulation.now_ms() - start_ms;
        let failure_count = harness.list_failed_attempts().len();
        assert!(failure_count >= 4, "failure_count is {failure_count}");
        assert!(breach_delay_ms < 60_000, "breach_delay_ms is {breach_delay_ms}");
    });
}
