//! The gateway's view of the holders, compared with the auditors' vaults.

use std::collections::BTreeSet;

use curlew_indexer::holders::{HolderHistogram, HolderReader, Holders};
use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_messages::maintenance::{Motion, Schedule};
use curlew_rules::MemberId;
use curlew_sim::{DiskState, Fault, Simulation};

use super::support::*;
use crate::support::TIMEOUT_MS;

/// Checks every payment and the histogram, without the `unavailable` auditors, and returns the latter.
#[track_caller]
pub fn assert_index_matches_vaults(
    simulation: &Simulation,
    unavailable: &[AuditorId],
) -> HolderHistogram {
    let (index, network) = (simulation.get_index(MemberId(1)), &simulation.fixture().network);
    let mut reader =
        HolderReader::new(&index, network, &BTreeSet::from_iter(unavailable.iter().copied()))
            .unwrap();
    let mut expected_histogram = HolderHistogram::default();
    for (position, rows) in simulation.list_rows() {
        let info = rows.iter().map(|(_, row)| row.info).max_by_key(|info| info.generation).unwrap();
        let has_row =
            |auditor: &AuditorId| rows.iter().any(|(id, row)| id == auditor && row.info == info);
        let seats = info.committee.seats().map(|(_, auditor)| auditor);
        let live: Vec<_> = seats.filter(|id| has_row(id) && !unavailable.contains(id)).collect();
        expected_histogram[live.len()] += 1;
        let expected =
            Holders { generation: info.generation, live, is_unverified: info.is_unverified };
        assert_eq!(reader.get_holders(position).unwrap(), Some(expected), "position {position}");
    }
    assert_eq!(reader.count_holders(0..u64::MAX, 0, 1).unwrap(), expected_histogram);
    expected_histogram
}

/// Restarts `auditors` with empty disks, and runs until the ledger knows.
fn empty_disks(simulation: &mut Simulation, auditors: &[AuditorId]) {
    let nodes = auditors.iter().copied().map(NodeId::Auditor).collect();
    let crash = simulation.begin_fault(Fault::Crash(nodes, DiskState::Empty));
    simulation.end_fault(crash);
    simulation.run_for(3000);
}

#[test]
fn holders_follow_a_commit_that_lacks_a_seat_and_its_repair() {
    let mut network = Network::start(0, 40);
    assert_index_matches_vaults(&network.simulation, &[AuditorId(1), AuditorId(2)]);
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::Challenged { .. }));
    network.simulation.set_post_filter(|post| post.auditor != AuditorId(3));
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    network.simulation.run_for(200);
    assert!(assert_index_matches_vaults(&network.simulation, &[])[6] > 0);
    assert_index_matches_vaults(&network.simulation, &[AuditorId(3), AuditorId(7)]);
    network.simulation.run_for(20_000);
    assert_eq!(assert_index_matches_vaults(&network.simulation, &[])[7], 40);
}

#[test]
fn lost_disk_counts_until_it_is_repaired() {
    let mut network = Network::start(1, 40);
    network.simulation.set_post_filter(|_| false);
    empty_disks(&mut network.simulation, &[AuditorId(2)]);
    assert!(assert_index_matches_vaults(&network.simulation, &[])[6] > 0);
    network.simulation.set_post_filter(|_| true);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    assert_eq!(assert_index_matches_vaults(&network.simulation, &[])[7], 40);
}

#[test]
fn unverified_mark_outlasts_later_resharing() {
    let mut network = Network::from_config(create_ill_formed_config(3), 1);
    let holders = network.list_holders();
    empty_disks(&mut network.simulation, &holders[..3]);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    network.refresh();
    assert_index_matches_vaults(&network.simulation, &[]);
    assert!(network.simulation.list_rows()[&1].iter().any(|(_, row)| row.info.is_unverified));
}

#[test]
fn expired_payments_are_not_counted() {
    let mut network = Network::from_config(curlew_sim::Config::new(2, 12), 10);
    let schedule = Schedule { retention_ms: Some(60_000), ..Schedule::default() };
    network.simulation.approve_motion(&Motion::SetSchedule(schedule));
    for _ in 0..6 {
        network.simulation.run_for(30_000);
        network.simulation.submit_payments(MemberId(0), 1, 0);
    }
    network.simulation.run_for(5000);
    let (index, roster) =
        (network.simulation.get_index(MemberId(1)), &network.simulation.fixture().network);
    let mut reader = HolderReader::new(&index, roster, &BTreeSet::new()).unwrap();
    let retained_count = network.simulation.list_rows().range(..100).count() as u64;
    assert!((1..6).contains(&retained_count), "{retained_count} payments are retained");
    assert_eq!(reader.count_holders(0..u64::MAX, 0, 1).unwrap()[7], retained_count);
    assert_eq!(reader.get_holders(1).unwrap(), None);
}
