//! No penalty or skip takes away what a quorum of ledger nodes and 7 working firms can do.

use std::collections::BTreeSet;
use std::ops::Range;

use curlew_auditor::LASTING_SUSPENSION_REASON;
use curlew_messages::NodeId;
use curlew_messages::block::Event;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::lateness::SlowNodes;
use curlew_messages::liveness::{Condition, Findings, LivenessReport};
use curlew_messages::message::Message;
use curlew_rules::MemberId;
use curlew_sim::{Config, DiskState, Fault, Simulation};

use crate::ledger::Chain;
use crate::support::*;

/// Drops the reports of the auditors `ids`, whose heartbeats go on.
fn drop_acknowledgements(simulation: &mut Simulation, ids: Range<u16>) {
    simulation.set_frame_filter(move |sender, _, frame| {
        !matches!(sender, NodeId::Auditor(id) if ids.contains(&id.0))
            || !matches!(
                decode_entry(frame),
                Some(EntryBody::Report(_) | EntryBody::SubstituteReport(_))
            )
    });
}

/// Runs until the auditors `ids` have all begun a penalty of 40 s or more, and then lets them work.
fn penalize_auditors(simulation: &mut Simulation, ids: Range<u16>) {
    drop_acknowledgements(simulation, ids.clone());
    let expected = Vec::from_iter(ids.map(AuditorId));
    let has_penalties = |simulation: &Simulation| get_suspended(simulation) == expected;
    for _ in 0..3 {
        assert!(simulation.run_until(TIMEOUT_MS, |it| get_suspended(it).is_empty()));
        let is_penalized = (0..100).any(|_| {
            (0..3).for_each(|member| drop(simulation.submit_payments(MemberId(member), 4, 10)));
            simulation.run_until(300, has_penalties)
        });
        assert!(is_penalized, "suspended: {:?}", get_suspended(simulation));
        simulation.run_for(4000);
    }
    deliver_all_frames(simulation);
    simulation.run_for(4000);
    assert!(has_penalties(simulation));
}

fn stop_firms(simulation: &mut Simulation, firms: Range<u8>) {
    let nodes = firms.flat_map(|firm| simulation.list_firm_nodes(FirmId(firm))).collect();
    simulation.begin_fault(Fault::Crash(nodes, DiskState::Current));
}

/// Returns whether payments of all members get verdicts within 20 s, which is before any penalty ends.
fn has_timely_verdicts(simulation: &mut Simulation, resubmission_count: usize) -> bool {
    let submit = |member| simulation.submit_payments(MemberId(member), 8, resubmission_count);
    let payments = Vec::from_iter((0..3).flat_map(submit));
    simulation.run_until(20_000, |simulation| {
        let mut states = payments.iter().map(|&payment| simulation.get_state(payment));
        states.all(|state| state.is_some_and(|state| state.get_outcome().is_some()))
    })
}

/// Returns each number of firms with a number of failed ones that leaves 7 and a quorum.
fn list_firm_counts() -> impl Iterator<Item = (usize, u8)> {
    (8..=13).map(|count| (count, (count - 7).min((count - 1) / 3) as u8))
}

fn start_with_penalties(firm_count: usize) -> Simulation {
    let mut simulation = start_simulation(Config::new(0, firm_count));
    let count = firm_count as u16;
    penalize_auditors(&mut simulation, (count - 3).max(7)..count);
    simulation
}

#[test]
fn penalized_auditors_take_the_seats_of_stopped_ones() {
    for (firm_count, failed_count) in list_firm_counts() {
        let mut simulation = start_with_penalties(firm_count);
        stop_firms(&mut simulation, 0..failed_count);
        simulation.run_for(2000);
        assert!(has_timely_verdicts(&mut simulation, 0), "{firm_count} firms");
        assert_clean(simulation);
    }
}

#[test]
fn penalized_auditors_take_the_seats_of_ones_that_withhold_acknowledgements() {
    for (firm_count, failed_count) in list_firm_counts() {
        let mut simulation = start_with_penalties(firm_count);
        drop_acknowledgements(&mut simulation, 0..failed_count.min(3).into());
        assert!(has_timely_verdicts(&mut simulation, 10), "{firm_count} firms");
        deliver_all_frames(&mut simulation);
        assert_clean(simulation);
    }
}

#[test]
fn lagging_auditors_take_the_seats_of_unreachable_ones() {
    for (unreachable_count, expected) in [(2, &[0, 1, 9, 10, 11][..]), (4, &[0, 1, 2, 3])] {
        let mut chain = Chain::with_sessions();
        let unreachable = (0..unreachable_count).map(|id| (AuditorId(id), Condition::Unreachable));
        let lagging = (9..12).map(|id| (AuditorId(id), Condition::Lagging));
        let findings =
            Findings { auditor_count: 12, conditions: unreachable.chain(lagging).collect() };
        let reports = Vec::from_iter((0..12).map(FirmId).map(|firm| {
            let report = LivenessReport { firm, height: chain.height, findings: findings.clone() };
            chain.fixture.sign_entry(EntryBody::Liveness(report))
        }));
        let suspended = chain.execute_block(50, &reports).header.suspended;
        assert_eq!(Vec::from_iter(suspended.iter().map(|it| it.0)), expected);
    }
}

#[test]
fn batch_expires_while_leaders_are_skipped_and_others_are_stopped() {
    for firm_count in 7..=13u8 {
        let mut simulation = start_simulation(Config::new(0, firm_count.into()));
        let faulty_count = (firm_count - 1) / 3;
        // No leader is skipped after more than `f` failed views, so working ones lie between these.
        let leaders = BTreeSet::from_iter((0..faulty_count).map(|index| FirmId(2 * index)));
        let (height, findings) = (
            simulation.blocks().len() as u64,
            SlowNodes { leaders: leaders.clone(), ..SlowNodes::default() },
        );
        for firm in (0..firm_count).map(FirmId) {
            let report = LivenessReport { firm, height, findings: findings.clone() };
            simulation.add_entry(simulation.fixture().sign_entry(EntryBody::Lateness(report)));
        }
        assert!(simulation.run_until(2000, |it| it.list_skipped_leaders() == leaders));
        stop_firms(&mut simulation, 2 * faulty_count..3 * faulty_count);
        capture_frames(&mut simulation, false, |it| matches!(it, Message::Deal(_)));
        submit_payment(&mut simulation, MEMBER);
        // The skips last for 10 s.
        let is_closed =
            |it: &Simulation| list_events(it).any(|it| matches!(it, Event::Closed { .. }));
        assert!(simulation.run_until(8000, is_closed), "{firm_count} firms");
        deliver_all_frames(&mut simulation);
        assert_clean(simulation);
    }
}

#[test]
fn auditor_is_not_ready_during_its_penalty() {
    let mut simulation = start_with_penalties(8);
    simulation.run_for(6000);
    assert_eq!(simulation.check_auditor_readiness(AuditorId(7)), Err(LASTING_SUSPENSION_REASON));
    assert!(simulation.run_until(TIMEOUT_MS, |it| it.is_auditor_ready(AuditorId(7))));
    assert_eq!(get_suspended(&simulation), []);
}
