//! Repairs from 5 holders while a liar has a seat in every possible committee.

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::PostBody;
use curlew_messages::maintenance::reshare::ResharePost;
use curlew_sim::{Config, DiskState};

use super::collusion::{SUBSHARE_ROUND, forge_shares_without_keys};
use super::disks::restart_auditors;
use super::support::*;
use crate::support::crash_auditors;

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

#[track_caller]
fn assert_repaired(network: &Network, is_unverified: bool) {
    let rows = &network.simulation.list_rows()[&1];
    assert_eq!(rows.len(), 7, "the row is not repaired");
    assert_eq!(rows[0].1.info.is_unverified, is_unverified);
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
