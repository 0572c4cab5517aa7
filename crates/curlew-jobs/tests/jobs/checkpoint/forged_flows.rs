//! A member that gives the key of its group to lying holders of an unfolded payment.

use curlew_messages::maintenance::{MaintenanceEvent, Motion};
use curlew_sim::Simulation;

use super::harness::*;
use crate::reshare::collusion::forge_shares;
use crate::support::{crash_auditors, run_until};

#[test]
fn breach_that_its_member_and_two_liars_remove_from_a_flow_gets_no_unmarked_pass() {
    let mut harness = Harness::start(create_config(0, 12));
    let position = harness.pay([(GROUP, 1, DAILY_LIMIT + 1)])[0];
    let simulation = &mut harness.simulation;
    let holders = Vec::from_iter(simulation.list_rows()[&position].iter().map(|row| row.0));
    forge_shares(simulation, position, &holders[4..6], holders[6], |row| &mut row.flow);
    crash_auditors(simulation, &holders[6..]);

    // The harness would reject a wrong verdict even with a mark, so this reads the ledger's events.
    simulation.approve_motion(&Motion::CloseDay(DATE));
    let is_closed = |it: &Simulation| it.get_status().checkpoints.open_dates.is_empty();
    assert!(run_until(simulation, 60_000, is_closed));
    let verdicts = simulation.list_maintenance_events().flat_map(|event| match event {
        MaintenanceEvent::Checkpointed(completion) => &completion.report.verdicts[..],
        _ => &[],
    });
    let marks = Vec::from_iter(verdicts.map(|it| (it.group == GROUP, it.unverified.is_set())));
    assert!(marks.iter().all(|(is_sender, is_marked)| is_sender == is_marked), "{marks:?}");
    assert!(marks.contains(&(true, true)) && marks.contains(&(false, false)), "{marks:?}");
}
