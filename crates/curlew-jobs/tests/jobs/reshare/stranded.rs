//! Campaigns end, and stay on record, while a row is stranded.

use curlew_messages::NodeId;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::Purpose;
use curlew_messages::maintenance::{Departure, DiskFinding, DiskReport, RetirementWait};

use super::support::*;
use crate::support::{TIMEOUT_MS, crash_auditors, erase_disks, run_until};

/// Returns a network whose only payment has 3 holders, one of those, and the auditors without a seat.
fn start_with_stranded_row() -> (Network, AuditorId, Vec<AuditorId>) {
    let mut network = Network::start(0, 1);
    let holders = network.list_holders();
    erase_disks(&mut network.simulation, &holders[3..]);
    network.simulation.run_for(5000);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    let others = network.simulation.network().auditors().filter(|id| !holders.contains(id));
    (network, holders[0], others.collect())
}

#[test]
fn drain_waits_for_an_absent_auditor_only_if_the_leaver_holds_the_row() {
    for is_former_holder in [false, true] {
        let (mut network, holder, others) = start_with_stranded_row();
        let simulation = &mut network.simulation;
        let committee = simulation.list_rows()[&1][0].1.info.committee;
        let has_row = |id| !simulation.get_vault(id).list_all_rows().is_empty();
        let (_, former_holder) = committee.seats().find(|&(_, id)| !has_row(id)).unwrap();
        let other_leaver = if is_former_holder { former_holder } else { others[1] };
        crash_auditors(simulation, &others[..1]);
        for leaver in [holder, other_leaver] {
            simulation.change_auditors(0, &[leaver], Departure::Drain);
            simulation.run_for(1000);
        }
        // The drain of a former holder ends too, but its lost disk may have the stranded row.
        assert!(run_until(simulation, TIMEOUT_MS, |it| match is_former_holder {
            true => it.get_status().leavers.contains(&(other_leaver, RetirementWait::LostDisk)),
            false => !it.network().is_current(NodeId::Auditor(other_leaver)),
        }));
        let campaigns = simulation.get_status().campaigns;
        let [drain, other_drain] = [holder, other_leaver]
            .map(|id| campaigns.iter().find(|it| it.purpose == Purpose::Drain(vec![id])).unwrap());
        assert_eq!((drain.end_time_ms, drain.exception_count), (None, 1));
        assert!(other_drain.end_time_ms.is_some(), "is_former_holder = {is_former_holder}");
    }
}

#[test]
fn status_keeps_the_latest_refresh_and_a_stranded_drain_after_many_campaigns() {
    let (mut network, holder, others) = start_with_stranded_row();
    network.refresh();
    let refresh = network.refresh();
    network.simulation.change_auditors(0, &[holder], Departure::Drain);
    for &auditor in others.iter().cycle().take(35) {
        network.simulation.run_for(10_000);
        assert!(network.wait_for_campaigns(TIMEOUT_MS));
        let simulation = &mut network.simulation;
        let (height, finding) = (simulation.get_status().height, DiskFinding::Corruption(1..2));
        let report = DiskReport { auditor, height, nonce: 0, finding };
        simulation.add_entry(simulation.fixture().sign_entry(EntryBody::DiskReport(report)));
    }
    let campaigns = network.simulation.get_status().campaigns;
    let oldest = Vec::from_iter(campaigns[32..].iter().map(|it| it.purpose.clone()));
    assert_eq!(oldest, [Purpose::Drain(vec![holder]), Purpose::Refresh]);
    assert_eq!(network.get_refresh(), Some(refresh));
}
