//! The posts of a checkpoint are lost while the ledger nodes are down.

use curlew_messages::NodeId;
use curlew_messages::maintenance::Motion;
use curlew_sim::{DiskState, Fault};

use super::harness::*;

#[test]
fn attempt_outlasts_an_outage_of_all_ledger_nodes() {
    let mut harness = Harness::start(create_config(0, 8));
    harness.pay_total(DAILY_LIMIT);
    harness.simulation.approve_motion(&Motion::CutOffDay(DATE));
    harness.wait_until(|it| it.list_attempts().iter().any(|it| it.challenge_beacon.is_some()));
    // The members have the challenge, and have not voted.
    harness.run_for(50);
    let nodes = harness.simulation.network().firms().map(NodeId::Ledger).collect();
    let crash = harness.simulation.begin_fault(Fault::Crash(nodes, DiskState::Current));
    harness.run_for(70_000);
    assert!(harness.reports.is_empty());
    harness.simulation.end_fault(crash);
    assert!(
        harness.run_until(15_000, |it| it.simulation.has_fixed_totals(DATE)),
        "the totals are not fixed"
    );
}
