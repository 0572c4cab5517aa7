//! Re-audits finish because their rows move to committees without the Byzantine auditors.

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::PostBody;
use curlew_messages::maintenance::reaudit::ReauditPost;
use curlew_sim::JobBehaviour::{self, TamperedFragments, WithheldFragments};
use curlew_sim::JobLiar;

use super::*;
use crate::reshare::collusion::SUBSHARE_ROUND;
use crate::support::{crash_auditors, erase_disks, sweep_seeds};

/// Each of `byzantine` is an auditor's index, its behaviour and the probability of a deviation. The
/// links have so much jitter that honest auditors miss deadlines after they have waited for one.
fn assert_reaudit_finishes(
    seed: u64,
    auditor_counts: &[usize],
    byzantine: [(u16, JobBehaviour, f64); 2],
) {
    let job_liars = byzantine.map(|(index, behaviour, probability)| {
        (AuditorId(index), JobLiar { behaviour, probability })
    });
    let mut simulation = start_with_new_policy(Config {
        auditor_counts: auditor_counts.to_vec(),
        job_liars: job_liars.into(),
        max_link_delay_ms: 60,
        ..Config::new(seed, auditor_counts.len())
    });
    assert_reaudit_is_exact(&mut simulation, Rule::CounterpartyLimit, PAYMENT_COUNT);
}

#[test]
fn reaudit_excludes_two_auditors_that_withhold_some_messages() {
    sweep_seeds(&[0], |seed| {
        let byzantine = [(9, WithheldFragments, 0.05), (10, WithheldFragments, 0.3)];
        assert_reaudit_finishes(seed, &[1, 2, 1, 1, 1, 2, 1, 1, 1, 2, 1], byzantine);
    });
}

#[test]
fn reaudit_excludes_two_withholding_firms_when_only_two_are_spare() {
    sweep_seeds(&[0], |seed| {
        let byzantine = [(5, WithheldFragments, 1.0), (6, WithheldFragments, 0.05)];
        assert_reaudit_finishes(seed, &[1, 1, 1, 2, 1, 1, 1, 2, 1], byzantine);
    });
}

#[test]
fn reaudit_excludes_a_withholding_auditor_although_another_makes_honest_ones_suspects() {
    sweep_seeds(&[0, 3], |seed| {
        let byzantine = [(0, WithheldFragments, 0.05), (1, TamperedFragments, 0.3)];
        assert_reaudit_finishes(seed, &[2, 1, 1, 1, 1, 2, 1, 2], byzantine);
    });
}

#[test]
fn reaudit_excludes_auditors_that_deny_their_rows() {
    sweep_seeds(&[0, 1], |seed| {
        let mut simulation = start_with_new_policy(Config::new(seed, 9));
        simulation.set_post_filter(|post| {
            if let (AuditorId(3 | 7), PostBody::Reaudit(ReauditPost::Claim(claim))) =
                (post.auditor, &mut post.body)
            {
                claim.positions = Default::default();
            }
            remove_endorsement(post)
        });
        assert_reaudit_is_exact(&mut simulation, Rule::Sanctions, PAYMENT_COUNT);
    });
}

/// The auditor without a seat in the last job whose tag checks completed.
const SPARE_AUDITOR: AuditorId = AuditorId(7);

/// Returns a network of 8 firms whose last tag check aborted while [`SPARE_AUDITOR`] had a seat. The rows
/// of that job have since moved from 6 holders, which needs no tag check.
fn start_after_aborted_tag_check(seed: u64) -> Simulation {
    let mut simulation = start_with_new_policy(Config::new(seed, 8));
    for (crashed, is_aborted) in [(SPARE_AUDITOR, false), (AuditorId(6), true)] {
        simulation.set_fragment_filter(move |sender, _, fragment| {
            !is_aborted || sender != AuditorId(2) || fragment.round <= SUBSHARE_ROUND
        });
        let crash = crash_auditors(&mut simulation, &[crashed]);
        erase_disks(&mut simulation, &[AuditorId(1)]);
        simulation.run_for(20_000);
        assert_eq!(has_seven_holders_per_row(&simulation), !is_aborted);
        simulation.end_fault(crash);
        assert!(run_until(&mut simulation, TIMEOUT_MS, has_seven_holders_per_row));
        simulation.run_for(20_000);
    }
    simulation.set_fragment_filter(|_, _, _| true);
    simulation
}

fn has_seven_holders_per_row(simulation: &Simulation) -> bool {
    simulation.list_rows().values().all(|rows| rows.len() >= 7)
}

#[test]
fn reaudit_excludes_a_liar_after_an_aborted_tag_check() {
    sweep_seeds(&[0], |seed| {
        let mut simulation = start_after_aborted_tag_check(seed);
        simulation.set_fragment_filter(|sender, _, fragment| {
            sender != AuditorId(0) || fragment.round <= SUBSHARE_ROUND
        });
        assert_reaudit_is_exact(&mut simulation, Rule::CounterpartyLimit, PAYMENT_COUNT);
    });
}

#[test]
fn exclusion_after_an_aborted_tag_check_expires() {
    let mut simulation = start_after_aborted_tag_check(0);
    for (delay_ms, is_seat_expected) in [(0, false), (600_000, true)] {
        simulation.run_for(delay_ms);
        decide_motion(&mut simulation, &Motion::Refresh).unwrap();
        simulation.run_for(20_000);
        let has_seat = simulation.list_rows().values().flatten().any(|it| it.0 == SPARE_AUDITOR);
        assert_eq!(has_seat, is_seat_expected, "after {delay_ms} ms");
    }
}
