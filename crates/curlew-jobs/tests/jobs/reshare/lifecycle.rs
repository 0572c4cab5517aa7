//! Resharing among honest auditors that crash, stay away or miss a share.

use curlew_crypto::Seat;
use curlew_messages::NodeId;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_messages::maintenance::{Approval, Motion, Schedule};
use curlew_rules::MemberId;
use curlew_sim::{Config, Fault, FeedBehaviour};

use super::support::*;
use crate::support::{TIMEOUT_MS, crash_auditors, run_until};

#[test]
fn refresh_replaces_every_share_and_keeps_every_record() {
    let mut network = Network::start(0, 40);
    let height = network.simulation.blocks().len() as u64;
    assert_eq!(network.refresh().moved_count, 40);
    network.assert_unchanged(7, &[]);
    network.assert_erased_before(height);
    assert_eq!(network.simulation.finish().violations, []);
}

#[test]
fn old_share_and_three_current_shares_do_not_give_the_record() {
    let mut network = Network::start(1, 1);
    let read_shares = |network: &Network| {
        network.simulation.list_rows()[&1].iter().map(to_share).collect::<Vec<_>>()
    };
    let old_shares = read_shares(&network);
    network.refresh();
    let new_shares = read_shares(&network);
    for old in old_shares {
        let others: Vec<_> =
            new_shares.iter().filter(|(seat, _)| *seat != old.0).cloned().collect();
        for current in others.windows(3) {
            let guess = combine_shares(&[current, std::slice::from_ref(&old)].concat());
            assert!(
                guess.iter().zip(network.get_secret(1)).all(|(guessed, actual)| guessed != actual)
            );
        }
    }
}

#[test]
fn auditor_that_was_away_erases_its_old_generation_despite_lying_ledger_nodes() {
    let faulty_ledger_nodes =
        [0, 1, 2].map(|index| (FirmId(index), FeedBehaviour::Skipping)).into();
    let mut network = Network::from_config(Config { faulty_ledger_nodes, ..create_config(2) }, 20);
    let height = network.simulation.blocks().len() as u64;
    let crash = crash_auditors(&mut network.simulation, &[AuditorId(0)]);
    network.refresh();
    network.refresh();
    // It is then far enough behind to skip blocks.
    network.simulation.run_for(150_000);
    network.simulation.end_fault(crash);
    network.simulation.run_for(20_000);
    network.assert_erased_before(height);
    network.assert_unchanged(7, &[]);
}

#[test]
fn missing_seventh_share_is_repaired() {
    let mut network = Network::start(3, 1);
    let cut = Fault::OneWayPartition(
        vec![NodeId::Gateway(MemberId(0))],
        vec![NodeId::Auditor(AuditorId(5))],
    );
    let partition = network.simulation.begin_fault(cut);
    network.simulation.submit_payments(MemberId(0), 20, 0);
    let count_incomplete = |it: &curlew_sim::Simulation| {
        it.list_rows().values().filter(|rows| rows.len() == 6).count()
    };
    assert!(run_until(&mut network.simulation, TIMEOUT_MS, |it| count_incomplete(it) > 0));
    network.simulation.end_fault(partition);
    network.simulation.run_for(15_000);
    let rows = network.simulation.list_rows();
    assert_eq!(rows.len(), 21);
    assert!(
        rows.values().all(
            |rows| rows.len() == 7 && rows[0].1.info.holders == Seat::ALL.into_iter().collect()
        )
    );
    assert_eq!(network.simulation.finish().violations, []);
}

#[test]
fn crash_of_any_participant_at_any_step_leaves_records_unchanged() {
    let steps: [fn(&ReshareEvent) -> bool; 4] = [
        |event| matches!(event, ReshareEvent::Started(_)),
        |event| matches!(event, ReshareEvent::Planned(_)),
        |event| matches!(event, ReshareEvent::Challenged { .. }),
        |event| matches!(event, ReshareEvent::Committed(_)),
    ];
    // With 12 payments, every auditor is an old holder, a dealer and a new holder of some.
    for (seed, (step, delay_ms)) in (10..)
        .zip(steps.into_iter().flat_map(|step| [0, 6, 12, 30].map(|delay_ms| (step, delay_ms))))
    {
        let mut network = Network::start(seed, 12);
        let height = network.simulation.blocks().len() as u64;
        network.simulation.approve_motion(&Motion::Refresh);
        network.wait_for_event(step);
        network.simulation.run_for(delay_ms);
        let crash = crash_auditors(&mut network.simulation, &[AuditorId(seed as u16 % 12)]);
        network.simulation.run_for(if seed % 3 == 0 { 20 } else { 8000 });
        network.assert_unchanged(4, &[]);
        network.simulation.end_fault(crash);
        network.simulation.run_for(30_000);
        assert!(network.wait_for_campaigns(TIMEOUT_MS), "seed {seed}");
        network.assert_unchanged(7, &[]);
        network.assert_erased_before(height);
    }
}

#[test]
fn restarted_dealer_does_not_resume_its_job() {
    let mut network = Network::start(4, 12);
    let (messages, dealer) = (network.capture_messages(), AuditorId(3));
    // The round stays open, so the job is still running when the dealer is back.
    network.simulation.set_post_filter(|post| {
        post.auditor.0 < 6 || !format!("{:?}", post.body).contains("Frozen")
    });
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::Planned(_)));
    network.simulation.run_for(200);
    let count_dealings =
        || messages.borrow().iter().filter(|message| message.sender == dealer).count();
    assert_eq!(count_dealings(), 11);
    let crash = crash_auditors(&mut network.simulation, &[dealer]);
    network.simulation.end_fault(crash);
    network.simulation.run_for(5000);
    assert_eq!(count_dealings(), 11);
}

#[test]
fn job_without_six_acknowledgements_is_voided_and_its_shares_are_erased() {
    let mut network = Network::start(5, 6);
    network.simulation.set_post_filter(|post| {
        post.auditor.0 < 5 || !format!("{:?}", post.body).contains("Stored")
    });
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    network.simulation.run_for(100);
    assert!(network.list_commits()[0].positions.is_empty());
    network.assert_erased_before(0);
    network.assert_unchanged(7, &[]);
}

#[test]
fn transaction_that_fails_stays_behind_and_blocks_no_other() {
    let mut network = Network::start(6, 10);
    network.edit_messages(|message| {
        message
            .streams
            .iter_mut()
            .for_each(|entries| entries.retain(|&(position, _)| position != 4));
        true
    });
    network.start_refresh();
    assert!(!network.wait_for_campaigns(10_000));
    let refresh = network.get_refresh().unwrap();
    assert_eq!((refresh.moved_count, refresh.exception_count), (9, 1));
    network.assert_unchanged(7, &[]);
    network.edit_messages(|_| true);
    assert!(network.wait_for_campaigns(3 * TIMEOUT_MS));
    assert_eq!(network.get_refresh().unwrap().moved_count, 10);
}

#[test]
fn refresh_runs_on_its_schedule() {
    let config = create_config(7);
    let schedule = Schedule { refresh_interval_ms: Some(20_000), ..config.schedule };
    let mut network = Network::from_config(Config { schedule, ..config }, 3);
    network.simulation.run_for(45_000);
    assert_eq!(network.list_commits().len(), 2);
    network.assert_unchanged(7, &[]);
}

#[test]
fn motion_needs_a_quorum_and_cannot_be_replayed() {
    let mut network = Network::start(8, 1);
    let height = network.simulation.blocks().len() as u64;
    let sign = |firm| {
        network.simulation.fixture().sign_entry(EntryBody::ApprovalRequest(
            Approval { firm, height, motion: Motion::Refresh }.into(),
        ))
    };
    let approvals: Vec<_> = (0..12).map(FirmId).map(sign).collect();
    let mut count_decisions = |approvals: &[bytes::Bytes]| {
        approvals.iter().for_each(|entry| network.simulation.add_entry(entry.clone()));
        network.simulation.run_for(2000);
        network.simulation.get_status().decisions.len()
    };
    assert_eq!(count_decisions(&approvals[..8]), 0);
    assert_eq!(count_decisions(&approvals[..8]), 0);
    assert_eq!(count_decisions(&approvals[8..9]), 1);
    assert_eq!(count_decisions(&approvals), 1);
}

#[test]
fn values_that_are_late_everywhere_evict_nobody() {
    let mut network = Network::start(9, 12);
    network.edit_messages(|message| message.round != CHECK_ROUND || message.sender.0 % 2 == 0);
    network.start_refresh();
    assert!(!network.wait_for_campaigns(100_000));
    assert!(network.list_commits().len() > 2);
    assert_eq!(network.simulation.get_status().suspects, []);
}

#[test]
fn shares_are_erased_after_the_retention_period_and_kept_without_one() {
    for (retention_ms, expected_count) in [(None, 3), (Some(20_000), 0)] {
        let schedule =
            Schedule { checkpoint_interval_ms: 2000, retention_ms, ..Schedule::default() };
        let mut network = Network::from_config(Config { schedule, ..Config::new(10, 7) }, 3);
        let count_stored = |it: &Network| it.simulation.list_rows().range(..4).count();
        // A flow is needed until the second checkpoint after it.
        for _ in 0..3 {
            network.simulation.run_for(4000);
            network.simulation.submit_payments(MemberId(0), 1, 3);
        }
        assert_eq!(count_stored(&network), 3);
        network.simulation.run_for(12_000);
        assert_eq!(count_stored(&network), expected_count);
    }
}
