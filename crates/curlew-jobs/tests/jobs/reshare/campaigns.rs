//! The order and the size of jobs, and their interplay with pending verdicts and retention.

use curlew_messages::codec;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_messages::maintenance::{Departure, MaintenanceEvent, Motion, Schedule};
use curlew_messages::message::Message;
use curlew_rules::MemberId;
use curlew_sim::{Config, Simulation};

use super::support::*;
use crate::support::{TIMEOUT_MS, run_until};

#[test]
fn rows_with_the_fewest_holders_move_first() {
    let (mut network, lost) = (Network::start(0, 24), [AuditorId(0), AuditorId(1)]);
    let rows = network.simulation.list_rows();
    let list_positions = |lost_count| {
        let count_lost =
            |rows: &[(AuditorId, _)]| rows.iter().filter(|it| lost.contains(&it.0)).count();
        rows.iter().filter(|(_, rows)| count_lost(rows) == lost_count).map(|it| *it.0).collect()
    };
    network.lose_auditors(&lost);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    let moved: Vec<_> = network.list_commits().into_iter().map(|it| it.positions).collect();
    assert_eq!(moved, [list_positions(2), list_positions(1)]);
}

#[test]
fn rows_with_a_lost_and_a_corrupt_holder_move_before_those_with_one_of_them() {
    // With so many members, a job covers under 600 positions, and the repair of the loss begins with two.
    let config = Config { member_count: 255, ..create_config(2) };
    let (mut network, lost, corrupt) =
        (Network::from_config(config, 1600), AuditorId(0), AuditorId(1));
    let mut rows = network.simulation.list_rows();
    rows.retain(|_, rows| rows.iter().filter(|it| [lost, corrupt].contains(&it.0)).count() == 2);
    let expected = Vec::from_iter(rows.into_keys().filter(|&position| position > 1400));
    network.simulation.set_post_filter(|_| false);
    network.lose_auditors(&[lost]);
    network.simulation.corrupt_rows(corrupt, 1401..1601);
    assert!(network.simulation.run_until(TIMEOUT_MS, |it| it.get_status().campaigns.len() == 2));
    network.simulation.set_post_filter(|_| true);
    network.wait_for_event(
        |it| matches!(it, ReshareEvent::Committed(it) if it.positions.iter().any(|at| at > 1400)),
    );
    assert!(
        network.list_commits().iter().any(|it| it.positions.iter().eq(expected.iter().copied()))
    );
}

#[test]
fn batch_without_verdicts_stays_and_the_jobs_after_it_keep_their_size() {
    // With so many members, a job moves about 300 flows.
    const PAYMENT_COUNT: u64 = 400;
    let config = Config { member_count: 255, auditor_counts: vec![1; 7], ..create_config(1) };
    let mut network = Network::from_config(config, 0);
    network.simulation.set_frame_filter(|_, _, frame| {
        let Ok(Message::Answers(answers) | Message::EncryptedAnswers(answers)) =
            codec::decode(frame)
        else {
            return true;
        };
        answers.iter().all(|answer| answer.position != 1)
    });
    network.simulation.submit_payments(MemberId(0), 1, 0);
    network.simulation.run_for(1000);
    network.simulation.submit_payments(MemberId(1), PAYMENT_COUNT as usize, 0);
    network.simulation.run_for(31_000);
    assert!(!network.simulation.batches()[&1].is_settled);
    network.start_refresh();
    assert!(!network.wait_for_campaigns(3000));
    assert_eq!(network.get_refresh().unwrap().moved_count, PAYMENT_COUNT);
    for event in network.simulation.list_maintenance_events() {
        if let MaintenanceEvent::Reshare(_, ReshareEvent::Started(start)) = event {
            let range = &start.range;
            assert!(range.start > 1 && range.end - range.start < PAYMENT_COUNT, "{range:?}");
        }
    }
}

#[test]
fn commit_does_not_restore_an_expired_transaction() {
    let schedule = Schedule { checkpoint_interval_ms: 1000, ..Schedule::default() };
    let mut network = Network::from_config(Config { schedule, ..Config::new(2, 8) }, 3);
    network.simulation.run_for(5000);
    // The job stays open until this post times out.
    network.simulation.set_post_filter(|post| post.auditor.0 > 0 || !is_acknowledgement(post));
    network.start_refresh();
    let has_plan = |it: &Simulation| {
        let is_planned = |event: &MaintenanceEvent| matches!(event, MaintenanceEvent::Reshare(_, ReshareEvent::Planned(plan)) if plan.positions.len() == 3);
        it.list_maintenance_events().any(is_planned)
    };
    assert!(run_until(&mut network.simulation, TIMEOUT_MS, has_plan));
    let schedule = Schedule { retention_ms: Some(1000), ..schedule };
    network.simulation.approve_motion(&Motion::SetSchedule(schedule));
    network.simulation.run_for(20_000);
    assert!(network.list_commits().iter().any(|commit| commit.positions.len() == 3));
    assert_eq!(network.simulation.get_status().positions.start, 4);
    assert_eq!(network.simulation.list_rows().range(..4).count(), 0);
}

#[test]
fn change_of_the_roster_voids_a_job_and_erases_its_staged_rows() {
    let mut network = Network::start(3, 6);
    network.simulation.set_post_filter(|post| !is_acknowledgement(post));
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::Challenged { .. }));
    network.simulation.run_for(500);
    let count_stored = |it: &Simulation| {
        (0..12).map(|id| it.get_vault(AuditorId(id)).list_all_rows().len()).sum::<usize>()
    };
    assert_eq!(count_stored(&network.simulation), 2 * 6 * 7);
    network.simulation.set_post_filter(|_| false);
    network.simulation.change_auditors(0, &[AuditorId(0)], Departure::Drain);
    network.simulation.run_for(2000);
    assert!(network.list_commits().is_empty());
    assert_eq!(count_stored(&network.simulation), 6 * 7);
    network.assert_unchanged(7, &[]);
}

#[test]
fn five_acknowledgements_commit_nothing() {
    for (absent_count, expected_count) in [(1, 3), (2, 0)] {
        let config = Config { auditor_counts: vec![1; 7], ..create_config(4) };
        let mut network = Network::from_config(config, 3);
        network.simulation.set_post_filter(move |post| {
            post.auditor.0 >= absent_count || !is_acknowledgement(post)
        });
        network.start_refresh();
        network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
        assert_eq!(network.list_commits()[0].positions.len(), expected_count);
    }
}
