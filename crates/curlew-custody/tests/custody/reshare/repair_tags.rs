//! Resharing from exactly 4 holders, where only the repair tags can show a lie.

use curlew_custody::vault::{Change, TagState, VECTOR_TRAILER_LENGTH, Vault};
use curlew_protocol::AuditorId;
use curlew_protocol::byzantine::MemberBehaviour;
use curlew_protocol::custody::PostBody;
use curlew_protocol::custody::reshare::{CampaignStatus, ReshareEvent, ResharePost};
use curlew_rules::MemberId;
use curlew_sim::Config;

use super::support::*;
use crate::support::{TIMEOUT_MS, crash_auditors};

/// Returns a network of one payment that has lost 3 holders, with the 4 others.
fn start_with_four_holders(seed: u64) -> (Network, Vec<AuditorId>) {
    let mut network = Network::start(seed, 1);
    let holders = network.list_holders();
    network.lose_auditors(&holders[..3]);
    (network, holders[3..].to_vec())
}

fn get_repair(network: &Network) -> CampaignStatus {
    network.simulation.get_status().campaigns.remove(0)
}

fn get_tag_state(network: &Network, auditor: AuditorId) -> TagState {
    network.simulation.get_vault(auditor).list_all_rows()[0].info.tag_state
}

#[test]
fn honest_four_holders_pass_the_tag_check_once() {
    let (mut network, _) = start_with_four_holders(0);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    let repair = get_repair(&network);
    assert_eq!((repair.moved_count, repair.unverified_count, repair.failed_tag_count), (1, 0, 0));
    network.assert_unchanged(7, &[]);
    let rows = &network.simulation.list_rows()[&1];
    let moved = rows
        .iter()
        .filter(|(_, row)| row.info.tag_state == TagState::Spent && !row.info.is_unverified);
    assert_eq!(moved.count(), 7);
}

#[test]
fn liar_among_four_holders_is_detected_and_the_record_stays() {
    let (mut network, holders) = start_with_four_holders(1);
    network.corrupt_shares(holders[2], 0);
    assert!(!network.wait_for_campaigns(20_000));
    let repair = get_repair(&network);
    assert_eq!((repair.moved_count, repair.failed_tag_count, repair.exception_count), (0, 1, 1));
    assert_eq!(get_tag_state(&network, holders[0]), TagState::Failed);
    assert!(network.list_commits().iter().all(|commit| commit.positions.is_empty()));
}

#[test]
fn liar_among_four_holders_cannot_spoil_an_authenticator() {
    let (mut network, holders) = start_with_four_holders(1);
    let index = network.simulation.list_rows()[&1][0].1.record.len() - VECTOR_TRAILER_LENGTH;
    network.corrupt_shares(holders[2], index);
    assert!(!network.wait_for_campaigns(10_000));
    assert_eq!(get_repair(&network).failed_tag_count, 1);
}

#[test]
fn shifted_repair_key_is_not_used() {
    let (mut network, holders) = start_with_four_holders(2);
    let key_index = network.simulation.list_rows()[&1][0].1.record.len() - 2;
    network.corrupt_shares(holders[0], key_index);
    let messages = network.capture_messages();
    network.wait_for_campaigns(20_000);
    assert_eq!(get_repair(&network).failed_tag_count, 1);
    let messages = messages.borrow();
    let openings: Vec<_> =
        messages.iter().filter(|it| it.round == TAG_ROUND).flat_map(|it| &it.streams[0]).collect();
    assert!(!openings.is_empty() && openings.iter().all(|(_, entry)| entry.is_empty()));
}

#[test]
fn row_whose_key_is_spent_moves_as_unverified_and_its_old_shares_are_kept() {
    let (mut network, holders) = start_with_four_holders(3);
    network.edit_messages(|message| message.round != TAG_ROUND);
    network.wait_for_event(|event| matches!(event, ReshareEvent::KeysSpent { .. }));
    network.simulation.run_for(200);
    assert_eq!(get_tag_state(&network, holders[0]), TagState::Spent);
    let generation = network.simulation.list_rows()[&1][0].1.info.generation;

    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    assert_eq!(get_repair(&network).unverified_count, 1);
    let rows = &network.simulation.list_rows()[&1];
    assert_eq!(rows.iter().filter(|(_, row)| row.info.is_unverified).count(), 7);
    for holder in holders {
        let stored = network.simulation.get_vault(holder).list_all_rows();
        assert!(stored.iter().any(|row| row.info.generation == generation));
    }
}

#[test]
fn liar_among_five_holders_changes_nothing() {
    for seed in 0..4 {
        let mut network = Network::start(seed, 1);
        let holders = network.list_holders();
        crash_auditors(&mut network.simulation, &holders[..2]);
        network.corrupt_shares(holders[4], 0);
        network.start_refresh();
        network.wait_for_campaigns(15_000);
        network.assert_unchanged(7, &holders[4..5]);
    }
}

#[test]
fn keys_are_not_spent_while_other_holders_are_only_away() {
    let mut network = Network::start(4, 1);
    let holders = network.list_holders();
    let crash = crash_auditors(&mut network.simulation, &holders[..3]);
    network.start_refresh();
    assert!(!network.wait_for_campaigns(20_000));
    assert_eq!(get_tag_state(&network, holders[6]), TagState::Unspent);
    network.simulation.end_fault(crash);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    network.assert_unchanged(7, &[]);
}

#[test]
fn liar_cannot_move_value_between_an_element_and_its_tag() {
    let (mut network, holders) = start_with_four_holders(5);
    let tag_index = network.simulation.list_rows()[&1][0].1.record.len() - 1;
    network.corrupt_shares(holders[0], 0);
    network.corrupt_shares(holders[0], tag_index);
    assert!(!network.wait_for_campaigns(10_000));
    assert_eq!(get_repair(&network).failed_tag_count, 1);
}

#[test]
fn keys_are_not_opened_before_the_ledger_marks_them_spent() {
    let (mut network, holders) = start_with_four_holders(6);
    let messages = network.capture_messages();
    network.simulation.set_post_filter(|post| !is_acknowledgement(post));
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    assert_eq!(messages.borrow().iter().map(|message| message.round).max(), Some(CHECK_ROUND));
    assert_eq!(get_tag_state(&network, holders[0]), TagState::Unspent);
}

#[test]
fn three_firms_cannot_spend_keys_or_keep_an_old_generation() {
    for are_tagged in [false, true] {
        let mut network = Network::start(7, 4);
        let height = network.simulation.blocks().len() as u64;
        network.simulation.set_post_filter(move |post| {
            if let PostBody::Reshare(ResharePost::Stored(stored)) = &mut post.body
                && post.auditor.0 < 3
            {
                *if are_tagged { &mut stored.tagged } else { &mut stored.unverified } =
                    (1..=4).collect();
            }
            true
        });
        assert_eq!(network.refresh().unverified_count, 0);
        network.assert_erased_before(height);
        let mut rows = network.simulation.list_rows().into_values().flatten();
        assert!(rows.all(|(_, row)| row.info.tag_state == TagState::Unspent));
    }
}

#[test]
fn ill_formed_transaction_moves_from_four_holders_whatever_its_tags() {
    let faulty_members = [(MemberId(0), MemberBehaviour::FalseOutcome)].into();
    let mut network = Network::from_config(Config { faulty_members, ..create_config(0) }, 1);
    let holders = network.list_holders();
    // A cheating member deals a tag that does not match, on a valid cubic.
    holders.iter().for_each(|&holder| network.corrupt_shares(holder, 0));
    network.lose_auditors(&holders[..3]);
    assert!(network.wait_for_campaigns(20_000));
    let repair = get_repair(&network);
    assert_eq!((repair.moved_count, repair.unverified_count, repair.failed_tag_count), (1, 1, 1));
}

#[test]
fn holder_that_claims_nothing_does_not_keep_a_row_with_four_holders() {
    let mut network = Network::start(2, 1);
    let holders = network.list_holders();
    // The ledger has no record of this loss.
    network.simulation.get_vault(holders[2]).apply(0, &[Change::Erase(1..2)]).unwrap();
    network.lose_auditors(&holders[..2]);
    assert!(network.wait_for_campaigns(20_000));
    network.assert_unchanged(7, &[]);
}
