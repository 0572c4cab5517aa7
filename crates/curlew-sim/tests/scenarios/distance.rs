//! Load across links with delay, a bandwidth limit and packet loss.

use curlew_messages::NodeId;
use curlew_messages::genesis::FirmId;
use curlew_sim::{Config, DiskState, Fault, LinkConditions, Load, Simulation};

use crate::support::*;

const DELAY_MS: u64 = 50;
const LOAD: Load = Load { rate: 50.0, warm_up_ms: 1000, duration_ms: 3000 };

fn start_with_distance(loss_ratio: f64) -> Simulation {
    let link_conditions =
        LinkConditions { delay_ms: DELAY_MS, megabits_per_second: Some(10.0), loss_ratio };
    start_simulation(Config { link_conditions, ..Config::new(0, 10) })
}

#[test]
fn every_payment_gets_its_verdict_despite_distance_loss_and_absent_leaders() {
    let mut simulation = start_with_distance(0.01);
    let nodes = [3, 4, 8].map(|index| NodeId::Ledger(FirmId(index)));
    simulation.begin_fault(Fault::Crash(nodes.to_vec(), DiskState::Current));
    let report = simulation.measure_latency(LOAD);
    assert_eq!(report.missing_count, 0);
    // The submission, three steps of Simplex, the beacon, the deal, an answer and a vote.
    assert!(report.latencies_ms[0] >= 8 * DELAY_MS);
    assert_clean(simulation);
}

#[test]
fn leader_far_beyond_the_quorum_is_skipped() {
    let mut simulation = start_with_distance(0.0);
    let expected_interval_ms = simulation.measure_latency(LOAD).block_interval_ms;
    let conditions = LinkConditions { delay_ms: 2000, ..LinkConditions::default() };
    for peer in (0..9).map(|index| NodeId::Ledger(FirmId(index))) {
        simulation.set_link_conditions(NodeId::Ledger(FirmId(9)), peer, conditions);
        simulation.set_link_conditions(peer, NodeId::Ledger(FirmId(9)), conditions);
    }
    let report = simulation.measure_latency(LOAD);
    assert_eq!(report.missing_count, 0);
    // Its view costs one delay for the votes. A leader timeout would add more than two.
    let excess_ms = 9.0 * (report.block_interval_ms - expected_interval_ms);
    assert!(excess_ms < 3.0 * DELAY_MS as f64, "{excess_ms} ms for each round of leaders");
}
