//! Slow auditors leave the draw and slow leaders the schedule, and neither flaps or can be framed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use curlew_ledger::Ledger;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::lateness::{SlowNodes, get_margin_ms};
use curlew_messages::liveness::LivenessReport;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use curlew_rules::MemberId;
use curlew_sim::{
    Config, DiskState, Fault, Fixture, LinkConditions, Load, PausePattern, Simulation,
};

use crate::ledger::Chain;
use crate::liveness::create_reports;
use crate::support::*;

const SLOW_FIRM: FirmId = FirmId(4);
/// With one auditor in each firm.
const SLOW_AUDITOR: AuditorId = AuditorId(4);

/// Returns 12 firms and 6 members with a round trip of 30 ms, and with little random delay.
fn create_config(auditors_per_firm: usize) -> Config {
    Config {
        auditor_counts: vec![auditors_per_firm; 12],
        member_count: 6,
        link_conditions: LinkConditions { delay_ms: 15, ..LinkConditions::default() },
        max_link_delay_ms: 0,
        max_work_delay_ms: 1,
        ledger_work_delay_ms: 1,
        block_interval_ms: 40,
        ..Config::new(0, 12)
    }
}

/// Has each member submit a payment every 50 ms, until `condition` holds or `timeout_ms` has passed.
fn load_until(
    simulation: &mut Simulation,
    timeout_ms: u64,
    condition: impl Fn(&Simulation) -> bool,
) -> bool {
    (0..timeout_ms / 50).any(|_| {
        (0..6).for_each(|member| _ = submit_payment(simulation, MemberId(member)));
        simulation.run_until(50, &condition)
    })
}

fn has_exclusion(simulation: &Simulation) -> bool {
    !get_suspended(simulation).is_empty() || !simulation.list_skipped_leaders().is_empty()
}

/// Returns the reports in which `firms` find the `auditors` and the `leaders` slow.
fn create_slow_reports(
    chain: &Chain,
    firms: Range<u8>,
    auditors: &[u16],
    leaders: &[u8],
) -> Vec<Bytes> {
    let findings = SlowNodes {
        auditors: auditors.iter().copied().map(AuditorId).collect(),
        leaders: leaders.iter().copied().map(FirmId).collect(),
    };
    let create = |firm| LivenessReport { firm, height: chain.height, findings: findings.clone() };
    firms.map(|firm| chain.fixture.sign_entry(EntryBody::Lateness(create(FirmId(firm))))).collect()
}

#[test]
fn seven_reports_start_an_exclusion_whose_penalty_doubles() {
    let mut chain = Chain::with_sessions();
    for expected_seconds in [10, 20] {
        let reports = create_slow_reports(&chain, 0..6, &[4], &[4]);
        assert_eq!(chain.execute_block(50, &reports).header.suspended, []);
        assert!(chain.ledger.list_skipped_leaders().is_empty());
        let reports = create_slow_reports(&chain, 6..7, &[4], &[4]);
        assert_eq!(chain.execute_block(50, &reports).header.suspended, [SLOW_AUDITOR]);
        let mut reports = create_slow_reports(&chain, 0..7, &[], &[]);
        for second in 1..=expected_seconds {
            let suspended =
                chain.execute_block(1000, &std::mem::take(&mut reports)).header.suspended;
            let is_skipped = chain.ledger.list_skipped_leaders().contains(&SLOW_FIRM);
            assert_eq!([suspended == [SLOW_AUDITOR], is_skipped], [second < expected_seconds; 2]);
        }
    }
}

#[test]
fn ten_firms_stay_eligible_and_at_most_three_leaders_are_skipped() {
    let mut chain = Chain::with_sessions();
    let reports = create_slow_reports(&chain, 0..12, &[9], &[9]);
    chain.execute_block(50, &reports);
    let reports = create_slow_reports(&chain, 0..12, &[1, 2, 3, 9], &[1, 2, 3, 9]);
    assert_eq!(chain.execute_block(50, &reports).header.suspended, [1, 9].map(AuditorId));
    assert_eq!(chain.ledger.list_skipped_leaders(), [1, 2, 9].map(FirmId).into());
    for (unreachable, expected) in [(&[5][..], &[1, 5][..]), (&[5, 6, 7], &[5, 6, 7])] {
        let unreachable = Vec::from_iter(unreachable.iter().copied().map(AuditorId));
        let reports = create_reports(&chain, 0..12, &unreachable);
        let suspended = chain.execute_block(50, &reports).header.suspended;
        assert_eq!(Vec::from_iter(suspended.iter().map(|it| it.0)), expected);
    }
}

#[test]
fn slow_auditors_count_toward_the_limit_of_the_members_evidence() {
    let fixture = Fixture::new(&create_config(2));
    let mut chain = Chain { ledger: Ledger::new(fixture.network.clone()), fixture, height: 0 };
    chain.execute_block(50, &[]);
    for (slow, expected) in [(&[20][..], &[20][..]), (&[0, 2, 4, 6, 8, 10, 20], &[0, 2, 20])] {
        let reports = create_slow_reports(&chain, 0..12, slow, &[]);
        let suspended = chain.execute_block(50, &reports).header.suspended;
        assert_eq!(Vec::from_iter(suspended.iter().map(|it| it.0)), expected);
    }
}

#[test]
fn throttled_firm_is_excluded_until_it_recovers() {
    let mut simulation = start_simulation(create_config(2));
    let nodes = simulation.list_firm_nodes(SLOW_FIRM);
    simulation.schedule_pauses(&nodes, PausePattern::THROTTLED, 0, 25_000);
    let is_excluded = |it: &Simulation| {
        get_suspended(it) == [8, 9].map(AuditorId)
            && it.list_skipped_leaders() == [SLOW_FIRM].into()
    };
    assert!(load_until(&mut simulation, 6000, is_excluded));
    // The penalty ends meanwhile.
    assert!(!simulation.run_until(16_000, |it| !is_excluded(it)));
    let height = simulation.blocks().len();
    load_until(&mut simulation, 1000, |_| false);
    // A skipped view costs one delay, and none waits for the slow leader.
    assert!(simulation.blocks().len() - height >= 23);
    assert!(simulation.run_until(20_000, |it| !has_exclusion(it)));
    assert!(!load_until(&mut simulation, 2000, has_exclusion));
    assert_clean(simulation);
}

#[test]
fn throttled_firm_is_excluded_although_only_one_member_sends() {
    let mut simulation = start_simulation(create_config(2));
    let nodes = simulation.list_firm_nodes(SLOW_FIRM);
    simulation.schedule_pauses(&nodes, PausePattern::THROTTLED, 0, 8000);
    let is_excluded = (0..8000 / 50).any(|_| {
        submit_payment(&mut simulation, MEMBER);
        simulation.run_until(50, |it| get_suspended(it) == [8, 9].map(AuditorId))
    });
    assert!(is_excluded, "{:?}", get_suspended(&simulation));
    assert_clean(simulation);
}

#[test]
fn one_member_cannot_frame_an_auditor_on_a_busy_host() {
    let mut simulation = start_simulation(create_config(1));
    let nodes = simulation.list_firm_nodes(SLOW_FIRM);
    simulation.schedule_pauses(&nodes, PausePattern::create_busy(5, 200), 0, 10_000);
    simulation.set_frame_delay(|sender, recipient, frame| match codec::decode(frame) {
        Ok(Message::Deal(_)) if (sender, recipient) == (GATEWAY, NodeId::Auditor(SLOW_AUDITOR)) => {
            100
        }
        _ => 0,
    });
    assert!(!load_until(&mut simulation, 10_000, has_exclusion));
}

/// Runs for the default `--duration` of `curlew diagnose`, and applies its criterion to the heartbeats: an auditor
/// is slow if its mean timer delay exceeds the median auditor's by more than the margin.
fn diagnose_slow_auditors(simulation: &mut Simulation) -> Vec<NodeId> {
    let heartbeats = capture_frames(simulation, true, |it| matches!(it, Message::Heartbeat { .. }));
    simulation.run_for(3000);
    let mut delays_ms = BTreeMap::<_, Vec<u64>>::new();
    for (sender, _, frame) in heartbeats.take() {
        let Ok(Message::Heartbeat { delays, .. }) = codec::decode(&frame) else { unreachable!() };
        delays_ms.entry(sender).or_default().push(delays.timer_ms.into());
    }
    let compute_mean = |values: &Vec<u64>| values.iter().sum::<u64>() / values.len() as u64;
    let mut means_ms = Vec::from_iter(delays_ms.values().map(compute_mean));
    let median_ms = *means_ms.select_nth_unstable((delays_ms.len() - 1) / 2).1;
    delays_ms.retain(|_, it| compute_mean(it) > median_ms + get_margin_ms(median_ms));
    delays_ms.into_keys().collect()
}

/// Returns the first seed's configuration in which `SLOW_AUDITOR` has no clock drift. Simulated clocks drift by
/// up to 10%, which would move its heartbeats through the throttle's period.
fn find_config_without_drift() -> Config {
    let has_no_drift = |config: &Config| {
        let mut simulation = Simulation::new(config.clone());
        simulation.run_for(100);
        simulation.get_local_time(NodeId::Auditor(SLOW_AUDITOR)) == simulation.now_ms()
    };
    let mut configs = (0..1000).map(|seed| Config { seed, ..create_config(1) });
    configs.find(has_no_drift).expect("the clock of SLOW_AUDITOR drifts with every seed")
}

/// Throttles `SLOW_FIRM` on an idle network from `phase_ms` on, and returns whether one of 4 consecutive
/// diagnoses names its auditor.
fn is_throttled_auditor_diagnosed(config: &Config, phase_ms: u64) -> bool {
    let mut simulation = start_simulation(config.clone());
    simulation.run_for(phase_ms);
    assert_eq!(diagnose_slow_auditors(&mut simulation), [], "phase_ms {phase_ms}");
    let nodes = simulation.list_firm_nodes(SLOW_FIRM);
    simulation.schedule_pauses(&nodes, PausePattern::THROTTLED, 0, 12_000);
    let slow_auditors =
        BTreeSet::from_iter((0..4).flat_map(|_| diagnose_slow_auditors(&mut simulation)));
    assert!(slow_auditors.iter().all(|&it| it == NodeId::Auditor(SLOW_AUDITOR)));
    assert_clean(simulation);
    !slow_auditors.is_empty()
}

fn list_throttle_phases_ms() -> impl Iterator<Item = u64> {
    (0..100).step_by(10)
}

#[test]
fn throttled_auditor_on_an_idle_network_is_found_slow_at_every_phase() {
    let config = find_config_without_drift();
    let is_missed = |&phase_ms: &u64| !is_throttled_auditor_diagnosed(&config, phase_ms);
    let phases_ms = Vec::from_iter(list_throttle_phases_ms().filter(is_missed));
    assert!(phases_ms.is_empty(), "no diagnosis names the auditor at phases_ms {phases_ms:?}");
}

#[test]
fn auditor_with_a_slow_disk_returns_only_when_its_commits_are_timely() {
    let mut simulation = start_simulation(create_config(2));
    let run_with_stalls = |simulation: &mut Simulation, duration_ms: u64, has_load: bool| {
        for _ in 0..duration_ms / 10 {
            simulation
                .stall_disk(SLOW_AUDITOR, if simulation.now_ms() % 300 < 290 { 15 } else { 0 });
            if has_load && simulation.now_ms() % 50 < 10 {
                (0..6).for_each(|member| _ = submit_payment(simulation, MemberId(member)));
            }
            simulation.run_for(10);
        }
    };
    run_with_stalls(&mut simulation, 5000, true);
    assert!(get_suspended(&simulation).contains(&SLOW_AUDITOR));
    run_with_stalls(&mut simulation, 15_000, false);
    assert_eq!(get_suspended(&simulation), [SLOW_AUDITOR]);
    assert!(simulation.is_auditor_ready(SLOW_AUDITOR));
    assert!(simulation.run_until(4000, |it| !has_exclusion(it)));
    assert_clean(simulation);
}

#[test]
fn restarted_auditor_becomes_ready_although_it_is_suspended_as_slow() {
    let mut simulation = start_simulation(create_config(2));
    let run_with_stalls = |simulation: &mut Simulation, duration_ms: u64| {
        for _ in 0..duration_ms / 50 {
            simulation
                .stall_disk(SLOW_AUDITOR, if simulation.now_ms() % 300 < 250 { 55 } else { 0 });
            load_until(simulation, 50, |_| false);
        }
        assert_eq!(get_suspended(simulation), [SLOW_AUDITOR]);
        simulation.is_auditor_ready(SLOW_AUDITOR)
    };
    assert!(run_with_stalls(&mut simulation, 7000));
    let crash = crash_auditor(&mut simulation, SLOW_AUDITOR);
    simulation.end_fault(crash);
    assert!(!run_with_stalls(&mut simulation, 3000));
    assert!(run_with_stalls(&mut simulation, 4000));
    assert_clean(simulation);
}

#[test]
fn a_third_of_the_members_cannot_frame_a_firm() {
    for (hostile_count, is_suspended) in [(2, false), (3, true)] {
        let mut simulation = start_simulation(create_config(1));
        simulation.set_frame_delay(move |sender, recipient, frame| {
            let is_hostile =
                sender.as_replica().is_some_and(|(member, _)| member.0 < hostile_count);
            let is_deal = matches!(codec::decode(frame), Ok(Message::Deal(_)));
            if is_hostile && is_deal && recipient == NodeId::Auditor(SLOW_AUDITOR) {
                100
            } else {
                0
            }
        });
        assert_eq!(load_until(&mut simulation, 5000, has_exclusion), is_suspended);
    }
}

#[test]
fn hosts_that_are_all_busy_exclude_nobody() {
    for pattern in [PausePattern::create_busy(5, 200), PausePattern::create_busy(30, 50)] {
        let mut simulation = start_simulation(create_config(1));
        for firm in 0..12 {
            simulation.schedule_pauses(
                &simulation.list_firm_nodes(FirmId(firm)),
                pattern,
                firm.into(),
                10_000,
            );
        }
        assert!(!load_until(&mut simulation, 10_000, has_exclusion), "{pattern:?}");
        assert_clean(simulation);
    }
}

#[test]
fn substitutes_that_never_precede_the_holder_cease() {
    let mut simulation = start_simulation(create_config(1));
    // In each block, another holder is 40 ms late.
    simulation.set_frame_delay(move |_, recipient, frame| match codec::decode(frame) {
        Ok(Message::Deal(deal))
            if recipient == NodeId::Auditor(AuditorId(deal.height as u16 % 12)) =>
        {
            40
        }
        _ => 0,
    });
    let report =
        simulation.measure_latency(Load { rate: 200.0, warm_up_ms: 1000, duration_ms: 3000 });
    assert!(report.substituted_fraction < 0.025, "{}", report.substituted_fraction);
}

#[test]
fn p99_stays_under_a_second_when_three_firms_stop_together() {
    let mut simulation = start_simulation(create_config(3));
    let load = Load { rate: 200.0, warm_up_ms: 2200, duration_ms: 1000 };
    let report = simulation.measure_latency_with_faults(load, 2000, |simulation| {
        for node in [1, 5, 8].map(|firm| simulation.list_firm_nodes(FirmId(firm))).concat() {
            simulation.begin_fault(Fault::Pause(node));
        }
    });
    assert_eq!(report.missing_count, 0);
    assert!(report.timeline_p99_ms.iter().all(|&it| it < 1000), "{:?}", report.timeline_p99_ms);
}

#[test]
fn firm_that_falls_silent_under_load_is_suspended_whatever_the_phase_of_its_heartbeats() {
    for load_ms in [1000, 1100, 1200] {
        let mut simulation = start_simulation(create_config(3));
        load_until(&mut simulation, load_ms, |_| false);
        for auditor in 12..15 {
            simulation.begin_fault(Fault::Pause(NodeId::Auditor(AuditorId(auditor))));
        }
        // Its heartbeats alone take up to 500 ms, and the reports 100 ms more.
        assert!(load_until(&mut simulation, 450, |it| get_suspended(it).len() == 3), "{load_ms}");
    }
}

#[test]
fn leader_whose_connections_close_is_skipped_without_a_timeout() {
    let mut simulation = start_simulation(create_config(1));
    load_until(&mut simulation, 1000, |_| false);
    // One of these leads within the next 4 views.
    let crashed = [1, 5, 9].map(|index| NodeId::Ledger(FirmId(index)));
    simulation.begin_fault(Fault::Crash(crashed.into(), DiskState::Current));
    let height = simulation.blocks().len();
    load_until(&mut simulation, 500, |_| false);
    // A leader timeout takes as long as 4 blocks.
    let block_count = simulation.blocks().len() - height;
    assert!(block_count >= 10, "{block_count} blocks");
    assert_clean(simulation);
}

#[test]
fn seats_of_a_disconnected_holder_go_to_a_substitute_without_a_notice() {
    let mut simulation = start_simulation(create_config(1));
    simulation.run_for(3000);
    let notices = capture_frames(&mut simulation, false, |it| matches!(it, Message::LateSeats(..)));
    let payments = simulation.submit_payments(MEMBER, 20, 0);
    // The block is proposed by then, so the holder is in its draw.
    simulation.run_for(40);
    simulation.begin_fault(Fault::Crash(vec![NodeId::Auditor(SLOW_AUDITOR)], DiskState::Current));
    let has_verdict = |it: &Simulation, payment| {
        it.get_state(payment).is_some_and(|it| it.get_outcome().is_some())
    };
    assert!(
        simulation.run_until(1000, |it| payments.iter().all(|&payment| has_verdict(it, payment)))
    );
    assert!(notices.borrow().is_empty());
    assert!(
        (0..20).any(|index| simulation.batches()[&1].list_holders(index).contains(&SLOW_AUDITOR))
    );
    assert_clean(simulation);
}

#[test]
fn ledger_nodes_report_a_slow_firm_from_version_4_on() {
    let is_report = |bytes: &[u8]| {
        matches!(codec::decode(bytes), Ok(Entry { body: EntryBody::Lateness(_), .. }))
    };
    for (genesis_version, expected) in [(3, false), (4, true)] {
        let mut simulation = start_simulation(Config { genesis_version, ..create_config(2) });
        let nodes = simulation.list_firm_nodes(SLOW_FIRM);
        simulation.schedule_pauses(&nodes, PausePattern::THROTTLED, 0, 25_000);
        load_until(&mut simulation, 6000, has_exclusion);
        let mut entries = simulation.blocks().iter().flat_map(|block| &block.entries);
        assert_eq!(entries.any(|it| is_report(it)), expected, "{genesis_version}");
    }
}
