//! Lost positions that several motions write off, one after the other.

use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{Blockage, LostTransaction, Motion};
use curlew_sim::{DiskState, Fault};

use super::harness::*;
use crate::support::decide_motion;

#[test]
fn other_positions_stay_lost_after_a_write_off() {
    for (positions, delay_ms) in [([1, 2, 0], 0), ([0, 1, 2], 0), ([2, 0, 1], 25_000)] {
        let mut harness = Harness::start(create_config(0, 7));
        harness.pay([(GROUP, 1, 5)]);
        (0..2).for_each(|_| drop(harness.run_checkpoint()));
        let [first, second] = [6, 7].map(|amount| harness.pay([(GROUP, 1, amount)])[0]);
        let positions = positions.map(|index| [Blockage::TOTALS_POSITION, first, second][index]);
        let nodes = (0..4).map(AuditorId).map(NodeId::Auditor);
        let crash = harness.simulation.begin_fault(Fault::Crash(nodes.collect(), DiskState::Empty));
        harness.simulation.end_fault(crash);
        harness.simulation.approve_motion(&Motion::CloseDay(DATE));
        let count_lost = |harness: &Harness| harness.simulation.get_status().blockage.lost.len();
        harness.wait_until(|it| count_lost(it) == positions.len());
        for (index, position) in positions.into_iter().enumerate() {
            let has_changed =
                harness.run_until(delay_ms, |it| count_lost(it) != positions.len() - index);
            assert!(
                !has_changed,
                "lost positions changed before the write-off of {position} in {positions:?}"
            );
            let motion = match harness.simulation.batches().get(&position) {
                Some(batch) => {
                    let terms = batch.records[0].terms;
                    Motion::WriteOff(vec![LostTransaction {
                        position,
                        member: GROUP.member,
                        terms,
                    }])
                }
                None => Motion::WriteOffTotals(1, Vec::new()),
            };
            assert_eq!(decide_motion(&mut harness.simulation, &motion), Ok(()));
        }
        harness.wait_for_close(DATE);
        assert_eq!(harness.simulation.get_status().blockage, Blockage::default());
    }
}
