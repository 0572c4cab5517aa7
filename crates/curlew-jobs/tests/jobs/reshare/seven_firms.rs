//! Repairs from 5 holders while a liar has a seat in every possible committee.

use curlew_messages::NodeId;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::PostBody;
use curlew_messages::maintenance::reshare::{ReshareEvent, ResharePost};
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
fn assert_repaired(network: &Network, is_unverified: bool) {
    let rows = &network.simulation.list_rows()[&1];
    assert_eq!(rows.len(), 7, "the row is not repaired");
    assert_eq!(rows[0].1.info.is_unverified, is_unverified, "wrong is_unverified");
}

#[test]
fn row_with_five_holders_is_repaired_among_seven_firms() {
    let mut network = start_network(vec![1; 7]);
    restart_auditors(&mut network.simulation, &LOST, DiskState::Empty, 120_000);
    assert_repaired(&network, false);
}

#[test]
fn liar_among_seven_firms_blocks_no_repair_from_five_holders() {
    let mut network = start_network(vec![1; 7]);
    abort_tag_checks(&mut network, LIAR);
    restart_auditors(&mut network.simulation, &LOST, DiskState::Empty, 120_000);
    assert_repaired(&network, true);
    network.assert_unchanged(7, &[]);
}

#[test]
fn liar_among_seven_firms_that_acknowledges_nothing_blocks_no_repair_from_five_holders() {
    let mut network = start_network(vec![1; 7]);
    network.simulation.set_post_filter(|post| post.auditor != LOST[0] || !is_acknowledgement(post));
    restart_auditors(&mut network.simulation, &LOST, DiskState::Empty, 120_000);
    network.assert_unchanged(6, &[]);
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
        assert_repaired(&network, false);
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
        assert_repaired(&network, false);
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn liar_blocks_no_repair_from_five_holders_while_the_eighth_firm_stays_down() {
    let network = repair_row_during_outage(vec![1; 8], 720_000);
    assert_repaired(&network, true);
    network.assert_unchanged(7, &[]);
}

#[test]
fn tampering_liar_among_seven_firms_blocks_no_repair_from_five_holders() {
    let network = repair_row_during_outage(vec![1; 7], 120_000);
    assert_repaired(&network, true);
    network.assert_unchanged(7, &[]);
}

#[test]
fn aborts_that_end_within_a_minute_mark_no_row() {
    let mut network = repair_row_during_outage(vec![1; 7], 45_000);
    network.simulation.set_fragment_filter(|_, _, _| true);
    assert!(network.wait_for_campaigns(120_000));
    assert_repaired(&network, false);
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
    assert_repaired(&network, false);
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
    assert_repaired(&repair_row_during_faults(vec![partition], 15_000), false);
}

#[test]
fn broken_link_among_seven_firms_marks_no_row() {
    assert_repaired(&repair_row_during_faults(create_broken_link(), 480_000), false);
}

#[test]
#[should_panic(expected = "wrong is_unverified")]
fn known_issue_link_broken_for_twelve_minutes_among_seven_firms_marks_no_row() {
    assert_repaired(&repair_row_during_faults(create_broken_link(), 720_000), false);
}

#[test]
#[should_panic(expected = "wrong is_unverified")]
fn known_issue_liar_among_seven_firms_marks_no_row() {
    assert_repaired(&repair_row_during_outage(vec![1; 7], 120_000), false);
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
    assert_repaired(&network, false);
}

#[test]
fn lying_firm_with_two_auditors_blocks_no_repair_from_five_holders() {
    let mut network = start_network(vec![1, 1, 2, 1, 1, 1, 1]);
    network.simulation.set_fragment_filter(|sender, _, fragment| {
        !(2..4).contains(&sender.0) || fragment.round <= SUBSHARE_ROUND
    });
    restart_auditors(&mut network.simulation, &LOST, DiskState::Empty, 10_000);
    assert!(network.wait_for_campaigns(900_000));
    assert_repaired(&network, true);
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
#[should_panic(expected = "the row is not repaired")]
fn known_issue_holder_with_wrong_shares_among_seven_firms_blocks_no_repair() {
    let mut network = start_network(vec![1; 7]);
    network.corrupt_shares(LIAR, 0);
    abort_tag_checks(&mut network, LIAR);
    restart_auditors(&mut network.simulation, &LOST, DiskState::Empty, 120_000);
    assert_repaired(&network, true);
}

#[test]
#[should_panic(expected = "the row is not repaired")]
fn known_issue_holder_that_withholds_posts_among_seven_firms_blocks_no_repair() {
    let mut network = start_network(vec![1; 7]);
    network.simulation.set_post_filter(|post| {
        post.auditor != LIAR || matches!(post.body, PostBody::Reshare(ResharePost::Claim(_)))
    });
    restart_auditors(&mut network.simulation, &LOST, DiskState::Empty, 240_000);
    assert!(network.simulation.list_rows()[&1].len() >= 6, "the row is not repaired");
}
