//! Steps that the tests of all jobs share.

use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{
    ApprovalOutcome, ApprovalRequest, MaintenanceEvent, Motion, Proposal,
};
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_rules::MemberId;
use curlew_sim::{Config, DiskState, Fault, FaultId, Simulation};

/// Longer than any single timeout of a job, many times over.
pub const TIMEOUT_MS: u64 = 300_000;

/// Returns a simulation in which `payment_count` payments are settled and on their holders' disks.
pub fn start_with_payments(config: Config, payment_count: usize) -> Simulation {
    let mut simulation = Simulation::new(config);
    simulation.run_for(1500);
    simulation.submit_payments(MemberId(0), payment_count, 3);
    let is_settled = |simulation: &Simulation| {
        let settled = simulation.batches().values().filter(|batch| batch.is_settled);
        settled.map(|batch| batch.get_accepted().len()).sum::<usize>() == payment_count
    };
    assert!(simulation.run_until(TIMEOUT_MS, is_settled));
    simulation.run_for(300);
    simulation
}

/// Runs in steps until `condition` holds, and returns whether it does within `timeout_ms`.
pub fn run_until(
    simulation: &mut Simulation,
    timeout_ms: u64,
    condition: impl Fn(&Simulation) -> bool,
) -> bool {
    let end_ms = simulation.now_ms() + timeout_ms;
    while !condition(simulation) && simulation.now_ms() < end_ms {
        simulation.run_for(25);
    }
    condition(simulation)
}

/// Has a quorum approve `motion`, and returns the ledger's decision.
pub fn decide_motion(simulation: &mut Simulation, motion: &Motion) -> Result<(), String> {
    let height = simulation.get_status().height;
    simulation.approve_motion(motion);
    let find_decision = |simulation: &Simulation| {
        let mut decisions = simulation.get_status().decisions.into_iter();
        decisions
            .find(|decision| decision.height > height && decision.motion == motion.compute_digest())
    };
    assert!(run_until(simulation, TIMEOUT_MS, |simulation| find_decision(simulation).is_some()));
    find_decision(simulation).unwrap().result.map(drop)
}

/// Has a quorum approve `motion`, and checks that the ledger answers each firm that it changes nothing.
#[track_caller]
pub fn assert_motion_changes_nothing(simulation: &mut Simulation, motion: &Motion) {
    let (network, before) = (simulation.network().clone(), simulation.get_status());
    for firm in network.firms().take(network.firm_quorum()) {
        let request = ApprovalRequest::new(firm, before.height, Proposal::Motion(motion.clone()));
        let request = ApprovalRequest { run_id: Some(before.height), ..request };
        simulation.add_entry(simulation.fixture().sign_entry(EntryBody::ApprovalRequest(request)));
    }
    let is_answer = |event: &&MaintenanceEvent| {
        matches!(event, MaintenanceEvent::ApprovalReceipt(receipt)
            if receipt.run_id == before.height
                && matches!(receipt.outcome, ApprovalOutcome::Unchanged { .. }))
    };
    assert!(run_until(simulation, TIMEOUT_MS, |simulation| {
        simulation.list_maintenance_events().filter(is_answer).count() == network.firm_quorum()
    }));
    assert_eq!(simulation.get_status().decisions, before.decisions);
}

pub fn crash_auditors(simulation: &mut Simulation, auditors: &[AuditorId]) -> FaultId {
    let nodes = auditors.iter().copied().map(NodeId::Auditor).collect();
    simulation.begin_fault(Fault::Crash(nodes, DiskState::Current))
}

/// Submits 4 payments that are refused in their first attempt, so that some positions have no row.
pub fn submit_refused_payments(simulation: &mut Simulation) {
    simulation
        .set_frame_filter(|_, _, frame| !matches!(codec::decode(frame), Ok(Message::Deal(_))));
    simulation.submit_payments(MemberId(0), 4, 3);
    assert!(run_until(simulation, TIMEOUT_MS, |simulation| {
        simulation.batches().values().any(|it| it.is_settled && it.get_accepted().is_empty())
    }));
    simulation.set_frame_filter(|_, _, _| true);
    simulation.run_for(20_000);
}

/// Drops all frames between the two auditors of each of `links`.
pub fn break_links(simulation: &mut Simulation, links: &[[AuditorId; 2]]) {
    for link in links {
        let [first, second] = link.map(|auditor| vec![NodeId::Auditor(auditor)]);
        simulation.begin_fault(Fault::OneWayPartition(first.clone(), second.clone()));
        simulation.begin_fault(Fault::OneWayPartition(second, first));
    }
}

/// Drops every packet for a relay, as if the ends of a broken link had no common peer.
pub fn disable_relays(simulation: &mut Simulation) {
    simulation
        .set_frame_filter(|_, _, frame| !matches!(codec::decode(frame), Ok(Message::Relay(_))));
}

/// Restarts `auditors` with empty disks.
pub fn erase_disks(simulation: &mut Simulation, auditors: &[AuditorId]) {
    let nodes = auditors.iter().copied().map(NodeId::Auditor).collect();
    let crash = simulation.begin_fault(Fault::Crash(nodes, DiskState::Empty));
    simulation.end_fault(crash);
}

/// Returns the greatest value below 2^`bit_count` that `is_within` accepts, given that it accepts
/// exactly the values up to some bound. It is never called with 0.
pub fn search_bound(bit_count: u32, mut is_within: impl FnMut(u64) -> bool) -> u64 {
    let candidates = (0..bit_count).rev().map(|bit| 1u64 << bit);
    candidates.fold(0, |bound, step| if is_within(bound + step) { bound + step } else { bound })
}

/// Runs `test` with `seeds` and with those below `CURLEW_SEED_COUNT`, and names every seed that fails.
pub fn sweep_seeds(seeds: &[u64], test: fn(u64)) {
    let seed_count = std::env::var("CURLEW_SEED_COUNT").map_or(0, |text| text.parse().unwrap());
    let has_failed = |&seed: &u64| std::panic::catch_unwind(|| test(seed)).is_err();
    let failed: Vec<_> = seeds.iter().copied().chain(0..seed_count).filter(has_failed).collect();
    assert!(failed.is_empty(), "the seeds {failed:?} fail");
}
