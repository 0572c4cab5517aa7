//! Repairs of a checkpoint's other inputs while its first row cannot move.

use curlew_messages::genesis::AuditorId;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_rules::MemberId;
use curlew_sim::{Config, Simulation};

use super::support::*;
use crate::support::{TIMEOUT_MS, erase_disks, run_until, sweep_seeds};

const CHECKPOINT_INTERVAL_MS: u64 = 30_000;

/// Returns a network whose first row has lost `lost_count` holders and has one wrong share, and the first of
/// the lost holders.
fn block_checkpoints(seed: u64, lost_count: usize) -> (Simulation, AuditorId) {
    let mut config = Config::new(seed, 9);
    config.schedule.checkpoint_interval_ms = CHECKPOINT_INTERVAL_MS;
    let mut network = Network::from_config(config, 1);
    let holders = network.list_holders();
    network.corrupt_shares(holders[6], 0);
    erase_disks(&mut network.simulation, &holders[..lost_count]);
    // The first checkpoint also covers the payments of the next 5 s.
    let simulation = &mut network.simulation;
    assert!(run_until(simulation, TIMEOUT_MS, |it| {
        it.get_status().time_ms + 5000 >= CHECKPOINT_INTERVAL_MS
    }));
    (network.simulation, holders[0])
}

/// Submits a payment, and returns the position and the holders of the latest row.
fn submit_payment(simulation: &mut Simulation) -> (u64, Vec<AuditorId>) {
    simulation.submit_payments(MemberId(0), 1, 3);
    simulation.run_for(500);
    let (position, rows) = simulation.list_rows().pop_last().unwrap();
    (position, rows.into_iter().map(|(holder, _)| holder).collect())
}

/// Returns the position of a new row that has 6 holders, among them `holder`.
fn create_row_with_missing_seat(simulation: &mut Simulation, holder: AuditorId) -> u64 {
    let position = (0..20).find_map(|_| {
        let mut skipped = None;
        simulation.set_frame_filter(move |_, recipient, frame| {
            !matches!(codec::decode(frame), Ok(Message::Deal(_)))
                || recipient == NodeId::Auditor(holder)
                || recipient != *skipped.get_or_insert(recipient)
        });
        let (position, holders) = submit_payment(simulation);
        (holders.len() == 6 && holders.contains(&holder)).then_some(position)
    });
    position.unwrap()
}

/// Asserts that the row at `position` has 7 holders within `timeout_s`, while the checkpoint is still blocked.
#[track_caller]
fn assert_row_is_repaired(simulation: &mut Simulation, position: u64, timeout_s: u64) {
    let is_repaired = |_: &u64| {
        simulation.run_for(1000);
        simulation.list_rows()[&position].len() == 7
    };
    let duration_s = (1..400).find(is_repaired);
    assert!(duration_s.is_some_and(|it| it <= timeout_s), "duration_s is {duration_s:?}");
    let status = simulation.get_status().checkpoints;
    assert!(status.checkpoint_count == 0 && status.attempt_count > 0, "{status:?}");
}

/// Asserts that a missing seat is repaired although each job takes longer than the interval of the censuses.
fn assert_slow_retry_finishes(seed: u64, lost_count: usize) {
    let (mut simulation, holder) = block_checkpoints(seed, lost_count);
    simulation.set_fragment_filter(|_, _, _| false);
    let position = create_row_with_missing_seat(&mut simulation, holder);
    simulation.run_for(100_000);
    assert_eq!(simulation.list_rows()[&position].len(), 6);
    simulation.set_fragment_filter(|_, _, _| true);
    simulation.set_frame_delay(|_, _, frame| match codec::decode(frame) {
        Ok(Message::JobFragment(fragment)) if fragment.round == DEALING_ROUND => 12_000,
        _ => 0,
    });
    assert_row_is_repaired(&mut simulation, position, 300);
}

#[test]
fn checkpoint_that_awaits_a_write_off_stops_preempting_the_repair_of_a_missing_seat() {
    sweep_seeds(&[0], |seed| assert_slow_retry_finishes(seed, 4));
}

#[test]
fn checkpoint_whose_repair_times_out_stops_preempting_the_repair_of_a_missing_seat() {
    sweep_seeds(&[0], |seed| assert_slow_retry_finishes(seed, 3));
}

#[test]
fn missing_seat_is_repaired_despite_a_withholding_holder_and_a_blocked_checkpoint() {
    sweep_seeds(&[0, 1, 2, 3], |seed| {
        let (mut simulation, liar) = block_checkpoints(seed, 3);
        simulation.set_fragment_filter(move |sender, _, _| sender != liar);
        let position = create_row_with_missing_seat(&mut simulation, liar);
        assert_row_is_repaired(&mut simulation, position, 300);
    });
}

#[test]
fn failing_requests_of_a_checkpoint_starve_no_other_repair() {
    sweep_seeds(&[0], |seed| {
        let (mut simulation, _) = block_checkpoints(seed, 3);
        let (position, holders) = submit_payment(&mut simulation);
        // A census is then due after each tag check of the first row, and outlasts the request's retry delay.
        simulation
            .set_frame_delay(|sender, _, _| 600 * u64::from(matches!(sender, NodeId::Auditor(_))));
        simulation.run_for(100_000);
        simulation.corrupt_rows(holders[0], position..position + 1);
        assert_row_is_repaired(&mut simulation, position, 90);
    });
}
