//! Repairs from 5 holders wait while a liar has a seat in every possible committee, and mark no row.

use curlew_messages::NodeId;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::{AuditorId, FirmId, GENESIS_VERSION};
use curlew_messages::maintenance::reshare::{ReshareEvent, ResharePost};
use curlew_messages::maintenance::{
    MaintenanceEvent, Motion, PositionSet, Post, PostBody, Schedule,
};
use curlew_sim::{Config, DiskState, Fault};

use super::collusion::{SUBSHARE_ROUND, forge_shares_without_keys};
use super::disks::restart_auditors;
use super::support::*;
use crate::support::{crash_auditors, disable_relays};

const LIAR: AuditorId = AuditorId(2);
const LOST: [AuditorId; 2] = [AuditorId(0), AuditorId(1)];

fn start_network(auditor_counts: Vec<usize>) -> Network {
    Network::from_config(Config { auditor_counts, ..create_config(0) }, 1)
}

fn abort_tag_checks(network: &mut Network, liar: AuditorId) {
    network.simulation.set_fragment_filter(move |sender, _, fragment| {
        sender != liar || fragment.round <= SUBSHARE_ROUND
    });
}

/// Makes `liar` alter its messages of the tag check, which then aborts without a timeout.
fn tamper_with_tag_checks(network: &mut Network, liar: AuditorId) {
    network.simulation.set_fragment_filter(move |sender, _, fragment| {
        if sender == liar && fragment.round == SUBSHARE_ROUND + 1 {
            let mut bytes = fragment.bytes.to_vec();
            let index = bytes.len().saturating_sub(16);
            bytes.get_mut(index).into_iter().for_each(|byte| *byte ^= 1);
            fragment.bytes = bytes.into();
        }
        true
    });
}

#[track_caller]
fn assert_repaired(network: &Network) {
    assert_holder_count(network, 7);
}

#[track_caller]
fn assert_holder_count(network: &Network, expected_count: usize) {
    let rows = &network.simulation.list_rows()[&1];
    assert!(rows.iter().all(|(_, row)| !row.info.is_unverified), "the row is unverified");
    assert_eq!(rows.len(), expected_count);
}

/// Two holders lose their disks. The row waits for 12 minutes while `start_lying` makes a third lie,
/// and moves unchanged once an eighth firm runs.
fn check_repair_with_eighth_firm(start_lying: impl FnOnce(&mut Network, AuditorId)) {
    let mut network = start_network(vec![1; 8]);
    let holders = network.list_holders();
    let auditors = network.simulation.fixture().network.auditors();
    let others = Vec::from_iter(auditors.filter(|id| !holders.contains(id)));
    let crash = crash_auditors(&mut network.simulation, &others);
    start_lying(&mut network, holders[2]);
    restart_auditors(&mut network.simulation, &holders[..2], DiskState::Empty, 720_000);
    assert_holder_count(&network, 5);
    network.simulation.end_fault(crash);
    assert!(network.wait_for_campaigns(900_000));
    assert_repaired(&network);
    network.assert_unchanged(7, &[]);
}

#[test]
fn row_with_five_holders_is_repaired_among_seven_firms() {
    let mut network = start_network(vec![1; 7]);
    restart_auditors(&mut network.simulation, &LOST, DiskState::Empty, 120_000);
    assert_repaired(&network);
}

#[test]
fn liar_that_aborts_tag_checks_blocks_a_repair_only_until_an_eighth_firm_runs() {
    check_repair_with_eighth_firm(abort_tag_checks);
}

/// The replay of its blocks depends on this rule.
#[test]
fn protocol_version_3_moves_a_row_as_unverified_after_aborts() {
    let config = Config { auditor_counts: vec![1; 7], genesis_version: 3, ..create_config(0) };
    let mut network = Network::from_config(config, 1);
    abort_tag_checks(&mut network, LIAR);
    // Only auditors of that version send this post.
    let positions = PositionSet::from_ascending(&[1]);
    restart_auditors(&mut network.simulation, &LOST, DiskState::Empty, 0);
    for _ in 0..10 {
        if network.list_commits().iter().any(|commit| commit.unverified == positions) {
            return;
        }
        network.wait_for_event(|it| matches!(it, ReshareEvent::TagCheckStarted { .. }));
        let events = network
            .simulation
            .blocks()
            .iter()
            .flat_map(|it| it.certified.result.list_maintenance_events());
        let job = events.filter_map(MaintenanceEvent::get_job).last().unwrap();
        for auditor in (3..7).map(AuditorId) {
            let body = PostBody::Reshare(ResharePost::NoFurtherHolder(positions.clone()));
            let entry = network.simulation.fixture().sign_entry(EntryBody::Post(Post {
                auditor,
                job,
                body,
            }));
            network.simulation.add_entry(entry);
        }
        let commit_count = network.list_commits().len();
        while network.list_commits().len() == commit_count {
            network.simulation.run_for(100);
        }
    }
    panic!("the row has not moved");
}

#[test]
fn liar_that_acknowledges_nothing_blocks_a_repair_only_until_an_eighth_firm_runs() {
    check_repair_with_eighth_firm(|network, _| {
        let liar = network.list_holders()[0];
        network
            .simulation
            .set_post_filter(move |post| post.auditor != liar || !is_acknowledgement(post));
    });
}

#[test]
fn aborts_mark_no_row_if_another_auditor_can_take_the_seat_of_the_liar() {
    for auditor_counts in [vec![1; 8], vec![2; 7]] {
        let mut network = start_network(auditor_counts);
        network.refresh();
        let holders = network.list_holders();
        abort_tag_checks(&mut network, holders[2]);
        restart_auditors(&mut network.simulation, &holders[..2], DiskState::Empty, 120_000);
        assert!(network.list_commits().iter().any(|commit| commit.positions.is_empty()));
        assert_repaired(&network);
    }
}

/// Two holders lose their disks and a third tampers with the tag checks, while the auditors without a share are
/// down for `outage_ms`.
fn repair_row_during_outage(auditor_counts: Vec<usize>, outage_ms: u64) -> Network {
    let mut network = start_network(auditor_counts);
    let holders = network.list_holders();
    tamper_with_tag_checks(&mut network, holders[2]);
    let auditors = network.simulation.fixture().network.auditors();
    let others = Vec::from_iter(auditors.filter(|id| !holders.contains(id)));
    let crash = crash_auditors(&mut network.simulation, &others);
    restart_auditors(&mut network.simulation, &holders[..2], DiskState::Empty, outage_ms);
    assert!(network.list_commits().iter().any(|commit| commit.positions.is_empty()));
    network.simulation.end_fault(crash);
    network
}

#[test]
fn aborts_mark_no_row_while_an_auditor_that_can_take_the_seat_of_the_liar_restarts() {
    for (auditor_counts, outage_ms) in
        [(vec![1; 8], 15_000), (vec![1; 8], 480_000), (vec![2; 7], 15_000)]
    {
        let mut network = repair_row_during_outage(auditor_counts, outage_ms);
        assert!(network.wait_for_campaigns(900_000));
        assert_repaired(&network);
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn tampering_liar_blocks_a_repair_only_until_an_eighth_firm_runs() {
    check_repair_with_eighth_firm(tamper_with_tag_checks);
}

#[test]
fn aborts_that_end_within_a_minute_mark_no_row() {
    let mut network = repair_row_during_outage(vec![1; 7], 45_000);
    network.simulation.set_fragment_filter(|_, _, _| true);
    assert!(network.wait_for_campaigns(120_000));
    assert_repaired(&network);
}

/// While one of 7 firms is down, no attempt has a plan, and so none aborts.
#[test]
fn downtime_between_aborts_among_seven_firms_marks_no_row() {
    let mut network = repair_row_during_outage(vec![1; 7], 5000);
    let crash = crash_auditors(&mut network.simulation, &[AuditorId(6)]);
    network.simulation.run_for(70_000);
    network.simulation.end_fault(crash);
    let commit_count = network.list_commits().len();
    for _ in 0..120 {
        if network.list_commits().len() == commit_count {
            network.simulation.run_for(1000);
        }
    }
    assert!(network.list_commits().len() > commit_count, "no attempt followed the downtime");
    network.simulation.run_for(30_000);
    network.simulation.set_fragment_filter(|_, _, _| true);
    assert!(network.wait_for_campaigns(120_000));
    assert_repaired(&network);
}

/// Two of 7 honest auditors lose their disks, and `faults` abort the repair for `duration_ms`. No relay works.
fn repair_row_during_faults(faults: Vec<Fault>, duration_ms: u64) -> Network {
    let mut network = start_network(vec![1; 7]);
    disable_relays(&mut network.simulation);
    let faults = Vec::from_iter(faults.into_iter().map(|it| network.simulation.begin_fault(it)));
    restart_auditors(&mut network.simulation, &LOST, DiskState::Empty, duration_ms);
    assert!(network.list_commits().iter().any(|commit| commit.positions.is_empty()));
    faults.into_iter().for_each(|fault| network.simulation.end_fault(fault));
    assert!(network.wait_for_campaigns(120_000));
    network.assert_unchanged(7, &[]);
    network
}

fn create_broken_link() -> Vec<Fault> {
    let [first, second] = LOST.map(|id| vec![NodeId::Auditor(id)]);
    vec![
        Fault::OneWayPartition(first.clone(), second.clone()),
        Fault::OneWayPartition(second, first),
    ]
}

/// The firm's claims are ordered, and its messages to the other auditors are dropped.
#[test]
fn one_way_partition_of_a_firm_among_seven_marks_no_row() {
    let list_nodes =
        |index: u8| [NodeId::Ledger(FirmId(index)), NodeId::Auditor(AuditorId(index.into()))];
    let partition =
        Fault::OneWayPartition(list_nodes(0).into(), (1..7).flat_map(list_nodes).collect());
    assert_repaired(&repair_row_during_faults(vec![partition], 15_000));
}

#[test]
fn broken_link_among_seven_firms_marks_no_row() {
    assert_repaired(&repair_row_during_faults(create_broken_link(), 480_000));
}

#[test]
fn link_broken_for_twelve_minutes_among_seven_firms_marks_no_row() {
    assert_repaired(&repair_row_during_faults(create_broken_link(), 720_000));
}

#[test]
fn liar_among_seven_firms_marks_no_row() {
    assert_holder_count(&repair_row_during_outage(vec![1; 7], 720_000), 5);
}

#[test]
fn repeated_crashes_of_a_new_holder_among_seven_firms_mark_no_row() {
    let mut network = start_network(vec![1; 7]);
    restart_auditors(&mut network.simulation, &LOST, DiskState::Empty, 0);
    for _ in 0..6 {
        network.wait_for_event(|it| matches!(it, ReshareEvent::TagCheckStarted { .. }));
        let crash = crash_auditors(&mut network.simulation, &LOST[..1]);
        network.simulation.run_for(30_000);
        network.simulation.end_fault(crash);
    }
    assert!(network.wait_for_campaigns(120_000));
    assert_repaired(&network);
}

#[test]
fn lying_firm_with_two_auditors_among_seven_marks_no_row() {
    let mut network = start_network(vec![1, 1, 2, 1, 1, 1, 1]);
    network.simulation.set_fragment_filter(|sender, _, fragment| {
        !(2..4).contains(&sender.0) || fragment.round <= SUBSHARE_ROUND
    });
    restart_auditors(&mut network.simulation, &LOST, DiskState::Empty, 10_000);
    assert!(!network.wait_for_campaigns(900_000));
    assert_holder_count(&network, 5);
    network.simulation.set_fragment_filter(|_, _, _| true);
    assert!(network.wait_for_campaigns(120_000));
    assert_repaired(&network);
    network.assert_unchanged(7, &[]);
}

#[test]
fn two_liars_that_abort_tag_checks_change_no_row_whose_other_holders_are_only_down() {
    let mut network = start_network(vec![1; 9]);
    let holders = network.list_holders();
    forge_shares_without_keys(&network.simulation, &holders[..2], holders[6], |it| &mut it.record);
    abort_tag_checks(&mut network, holders[0]);
    // The forged cubic passes through the shares of the 3 honest holders with the lowest ids.
    let crashed = [*holders[2..6].iter().max().unwrap(), holders[6]];
    let crash = crash_auditors(&mut network.simulation, &crashed);
    network.start_refresh();
    assert!(!network.wait_for_campaigns(200_000));
    network.simulation.end_fault(crash);
    network.assert_unchanged(7, &holders[..2]);
}

#[test]
fn holder_with_wrong_shares_blocks_a_repair_only_until_an_eighth_firm_runs() {
    check_repair_with_eighth_firm(|network, liar| {
        network.corrupt_shares(liar, 0);
        abort_tag_checks(network, liar);
    });
}

#[test]
fn holder_that_withholds_posts_blocks_a_repair_only_until_an_eighth_firm_runs() {
    check_repair_with_eighth_firm(|network, liar| {
        network.simulation.set_post_filter(move |post| {
            post.auditor != liar || matches!(post.body, PostBody::Reshare(ResharePost::Claim(_)))
        });
    });
}

#[test]
fn aborts_mark_no_row_however_long_a_checkpoint_waits_for_it() {
    for (genesis_version, is_marked) in [(GENESIS_VERSION, false), (3, true)] {
        let config = Config { auditor_counts: vec![1; 7], genesis_version, ..create_config(0) };
        let mut network = Network::from_config(config, 1);
        abort_tag_checks(&mut network, LIAR);
        restart_auditors(&mut network.simulation, &[0, 1, 3].map(AuditorId), DiskState::Empty, 0);
        network.simulation.approve_motion(&Motion::SetSchedule(Schedule::default()));
        network.simulation.run_for(1_200_000);
        let has_mark = network.list_commits().iter().any(|commit| !commit.unverified.is_empty());
        assert_eq!(has_mark, is_marked, "genesis_version = {genesis_version}");
    }
}
