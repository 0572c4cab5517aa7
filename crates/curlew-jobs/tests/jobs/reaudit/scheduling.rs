//! Re-audits that cannot progress, beside others and until they are cancelled.

use curlew_indexer::job_summaries::summarize_reaudit;
use curlew_messages::codec;
use curlew_messages::maintenance::Schedule;
use curlew_messages::message::Message;
use curlew_rules::MemberId;

use super::*;
use crate::support::{assert_motion_changes_nothing, crash_auditors};

/// Returns a simulation with 3 payments under the first policy, which no auditor can fetch, and 3 under
/// the second.
fn start_without_first_policy() -> Simulation {
    let mut simulation = start_with_payments(Config::new(0, 7), 3);
    list_party(&mut simulation, "FIRST");
    simulation.run_for(1000);
    simulation.submit_payments(MemberId(0), 3, 3);
    simulation.run_for(2000);
    simulation.set_frame_filter(|_, _, frame| {
        !matches!(codec::decode(frame), Ok(Message::GetPolicy { version: 1 }))
    });
    simulation
}

fn list_party(simulation: &mut Simulation, name: &str) -> RuleVersion {
    let limit_rows = create_limits(simulation, |_| 1);
    put_policy_in_force(simulation, limit_rows, vec![ScreeningKey::from_identifier(name)]);
    get_latest_version(simulation, Rule::Sanctions)
}

#[test]
fn stalled_requests_starve_no_other_and_a_cancellation_makes_room() {
    let mut simulation = start_without_first_policy();
    let mut stalled = Vec::new();
    for index in 0..16 {
        stalled.push(list_party(&mut simulation, &format!("PARTY{index}")));
        request_reaudit(&mut simulation, stalled[index], 1..4).unwrap();
    }
    let rule_version = list_party(&mut simulation, "LAST");
    assert!(
        request_reaudit(&mut simulation, rule_version, 4..7).unwrap_err().contains("unfinished")
    );
    decide_motion(&mut simulation, &Motion::CancelReaudit(stalled[15])).unwrap();
    request_reaudit(&mut simulation, rule_version, 4..7).unwrap();
    // A stalled job ends after 30 s.
    assert!(
        run_until(&mut simulation, 40_000, |it| it.list_reaudit_verdicts(rule_version).len() == 3)
    );
}

#[test]
fn cancelled_reaudit_keeps_its_verdicts_and_resumes_without_repeating_one() {
    let mut simulation = start_without_first_policy();
    let rule_version = list_party(&mut simulation, "SECOND");
    request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
    simulation.run_for(3000);
    let cancellation = Motion::CancelReaudit(rule_version);
    decide_motion(&mut simulation, &cancellation).unwrap();
    assert_motion_changes_nothing(&mut simulation, &cancellation);
    simulation.set_frame_filter(|_, _, _| true);
    simulation.run_for(40_000);
    let summary = summarize_reaudit(&simulation.get_status().reaudits[0]);
    assert_eq!((summary.verdict_count, summary.pending_count, summary.cancelled_count), (3, 0, 3));

    request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
    assert_eq!(wait_until_finished(&mut simulation).count_cancelled(), 0);
    assert_eq!(
        simulation.list_reaudit_verdicts(rule_version),
        evaluate_plaintext(&simulation, 6, rule_version)
    );
}

/// Lets the retention period of the first 3 payments end while their re-audit cannot progress.
fn start_beyond_retention() -> (Simulation, RuleVersion) {
    let mut simulation = start_without_first_policy();
    let rule_version = list_party(&mut simulation, "SECOND");
    request_reaudit(&mut simulation, rule_version, 1..4).unwrap();
    let schedule = Schedule {
        checkpoint_interval_ms: 2000,
        retention_ms: Some(20_000),
        ..Schedule::default()
    };
    decide_motion(&mut simulation, &Motion::SetSchedule(schedule)).unwrap();
    // A flow is needed until the second checkpoint after it.
    for _ in 0..10 {
        simulation.submit_payments(MemberId(0), 1, 3);
        simulation.run_for(4000);
    }
    (simulation, rule_version)
}

#[test]
fn shares_expire_only_after_their_pending_reaudit() {
    let (mut simulation, _) = start_beyond_retention();
    simulation.set_frame_filter(|_, _, _| true);
    assert_eq!(wait_until_finished(&mut simulation).verdict_count, 3);
    assert!(run_until(&mut simulation, TIMEOUT_MS, |it| it.get_status().positions.start >= 4));
}

#[test]
fn resumed_reaudit_counts_the_positions_that_expired_while_it_was_cancelled() {
    let (mut simulation, rule_version) = start_beyond_retention();
    decide_motion(&mut simulation, &Motion::CancelReaudit(rule_version)).unwrap();
    assert!(run_until(&mut simulation, TIMEOUT_MS, |it| it.get_status().positions.start >= 4));
    simulation.set_frame_filter(|_, _, _| true);
    let end = simulation.get_status().positions.end;
    request_reaudit(&mut simulation, rule_version, end - 1..end).unwrap();
    let status = wait_until_finished(&mut simulation);
    assert_eq!((status.verdict_count, status.stranded_count), (1, 3));
}

#[test]
fn repair_for_a_checkpoint_preempts_the_retry_of_a_reaudit() {
    let mut simulation = start_with_new_policy(Config::new(0, 12));
    // The summary fails at once, and the retry would hold its lock for 45 s.
    simulation.set_post_filter(|post| {
        remove_endorsement(post)
            && !matches!(post.body, PostBody::Reaudit(ReauditPost::Vote { .. }))
    });
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
    simulation.run_for(3000);
    let stopped = Vec::from_iter(simulation.list_rows()[&1][..2].iter().map(|row| row.0));
    crash_auditors(&mut simulation, &stopped);
    let is_folded = |it: &Simulation| it.get_status().checkpoints.end_position > 1;
    assert!(!is_folded(&simulation) && run_until(&mut simulation, 25_000, is_folded));
}

#[test]
fn repair_for_a_checkpoint_preempts_a_slow_reaudit_job() {
    let mut simulation = start_with_new_policy(Config::new(0, 12));
    simulation.set_post_filter(|post| {
        !matches!(post.body, PostBody::Reaudit(ReauditPost::Endorsement(_)))
    });
    let rule_version = get_latest_version(&simulation, Rule::Sanctions);
    request_reaudit(&mut simulation, rule_version, ALL_POSITIONS).unwrap();
    let stopped = Vec::from_iter(simulation.list_rows()[&1][..2].iter().map(|row| row.0));
    crash_auditors(&mut simulation, &stopped);
    // The job of the re-audit would hold its lock for 45 s.
    let is_folded = |it: &Simulation| it.get_status().checkpoints.end_position > 1;
    assert!(run_until(&mut simulation, 25_000, is_folded));
    simulation.set_post_filter(|_| true);
    wait_until_finished(&mut simulation);
    let expected = evaluate_plaintext(&simulation, PAYMENT_COUNT, rule_version);
    assert_eq!(simulation.list_reaudit_verdicts(rule_version), expected);
}
