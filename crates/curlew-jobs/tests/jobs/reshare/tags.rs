//! Resharing from exactly 4 holders, where only the authenticators' tags can show a lie.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use curlew_crypto::{Element, Extension};
use curlew_messages::codec;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{CampaignStatus, ReshareEvent, ResharePost};
use curlew_messages::maintenance::{MaintenanceEvent, PostBody};
use curlew_messages::message::Message;
use curlew_sim::Config;
use curlew_store::vault::{Change, Vault};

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

#[test]
fn row_moves_from_four_honest_holders_any_number_of_times() {
    let config = Config { auditor_counts: vec![2; 12], ..create_config(0) };
    let mut network = Network::from_config(config, 1);
    for _ in 0..3 {
        let lost = network.list_holders().split_off(4);
        for &auditor in &lost {
            network.simulation.get_vault(auditor).apply(0, &[Change::Erase(1..2)]).unwrap();
        }
        let height = network.simulation.blocks().len() as u64;
        network.lose_auditors(&lost);
        network.simulation.run_for(2000);
        assert!(network.wait_for_campaigns(TIMEOUT_MS));
        network.assert_unchanged(7, &[]);
        network.assert_erased_before(height);
    }
    let commits = network.list_commits();
    assert!(commits.iter().all(|it| it.unverified.is_empty() && it.failed_tags.is_empty()));
}

#[test]
fn liar_among_four_holders_is_detected_in_any_word_and_the_row_stays() {
    let row = Network::start(1, 1).simulation.list_rows()[&1][0].1.clone();
    for index in 0..2 * (row.record.len() + row.flow.len()) {
        let (mut network, holders) = start_with_four_holders(1);
        network.simulation.get_vault(holders[index % 4]).edit_row(1, |row| {
            let vectors = [&mut row.record, &mut row.flow].into_iter();
            *vectors.flat_map(|it| Extension::as_words_mut(it)).nth(index).unwrap() += Element::ONE;
        });
        assert!(!network.wait_for_campaigns(if index == 0 { 20_000 } else { 4000 }));
        let repair = get_repair(&network);
        let counts = (repair.moved_count, repair.failed_tag_count, repair.exception_count);
        assert_eq!(counts, (0, 1, 1), "word {index}");
        assert!(network.list_commits().iter().all(|commit| commit.positions.is_empty()));
    }
}

#[test]
fn liar_cannot_move_value_between_an_element_and_its_authenticator() {
    let (mut network, holders) = start_with_four_holders(5);
    let authenticator_index = network.simulation.list_rows()[&1][0].1.record.len() - 1;
    network.corrupt_shares(holders[0], 0);
    network.corrupt_shares(holders[0], authenticator_index);
    assert!(!network.wait_for_campaigns(10_000));
    assert_eq!(get_repair(&network).failed_tag_count, 1);
}

#[test]
fn row_whose_check_aborts_stays_and_is_checked_again() {
    let (mut network, _) = start_with_four_holders(3);
    network.simulation.set_fragment_filter(|_, _, fragment| fragment.round != CHECK_ROUND + 9);
    assert!(!network.wait_for_campaigns(20_000));
    assert_eq!(get_repair(&network).moved_count, 0);
    network.simulation.set_fragment_filter(|_, _, _| true);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    let repair = get_repair(&network);
    assert_eq!((repair.moved_count, repair.unverified_count, repair.failed_tag_count), (1, 0, 0));
    network.assert_unchanged(7, &[]);
}

#[test]
fn new_holder_that_aborts_every_check_stalls_no_row() {
    for seed in 0..4 {
        let (mut network, holders) = start_with_four_holders(seed);
        let liar = Rc::new(Cell::new(None));
        let selected = liar.clone();
        network.simulation.set_fragment_filter(move |sender, _, fragment| {
            if fragment.round == CHECK_ROUND + 5 && !holders.contains(&sender) {
                selected.set(selected.get().or(Some(sender)));
                if selected.get() == Some(sender) {
                    fragment.bytes = vec![0; fragment.bytes.len()].into();
                }
            }
            true
        });
        assert!(network.wait_for_campaigns(60_000), "seed {seed}");
        assert_eq!(get_repair(&network).unverified_count, 0);
        assert!(!network.list_holders().contains(&liar.get().unwrap()), "seed {seed}");
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn new_holder_that_withholds_one_message_of_the_check_stalls_no_row() {
    for seed in 0..6 {
        let (mut network, holders) = start_with_four_holders(seed);
        let (mut liar, mut last_job) = (None, None);
        network.simulation.set_fragment_filter(move |sender, _, fragment| {
            fragment.round != CHECK_ROUND + 5
                || holders.contains(&sender)
                || sender != *liar.get_or_insert(sender)
                || last_job.replace(fragment.job) == Some(fragment.job)
        });
        assert!(network.wait_for_campaigns(TIMEOUT_MS));
        assert!(network.list_commits()[0].positions.is_empty(), "seed {seed}");
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn liar_that_aborts_checks_loses_its_seat_although_honest_holders_lack_rows() {
    // With 8 firms, each job leaves out a random one of the 7 that can be the liar.
    const EXPECTED_FAILURE_COUNT: usize = 7;
    let mut failure_counts = Vec::new();
    for seed in 0..4 {
        let config = Config { auditor_counts: vec![2, 2, 2, 2, 1, 1, 1, 1], ..create_config(seed) };
        let mut network = Network::from_config(config, 40);
        let liar = AuditorId(8 + seed as u16);
        network.simulation.set_fragment_filter(move |sender, _, fragment| {
            if (sender, fragment.round) == (liar, CHECK_ROUND + 5) {
                fragment.bytes = vec![0; fragment.bytes.len()].into();
            }
            true
        });
        // In each job one honest holder lacks every second row, as after a wrong dealing.
        let mut victims = BTreeMap::new();
        network.simulation.set_post_filter(move |post| {
            if let PostBody::Reshare(
                ResharePost::Stored(stored) | ResharePost::StoredWithInconsistency(stored, _),
            ) = &mut post.body
                && post.auditor != liar
                && !stored.tagged.is_empty()
                && *victims.entry(post.job).or_insert(post.auditor) == post.auditor
            {
                stored.failed = (1..=40).step_by(2).collect();
            }
            true
        });
        let mut replaceable = network.list_holders();
        replaceable.retain(|auditor| auditor.0 < 8);
        network.lose_auditors(&replaceable[..3]);
        network.wait_for_campaigns(60_000);
        let failure_count =
            network.list_commits().iter().position(|it| it.excluded.contains(&liar));
        failure_counts.push(failure_count.expect("the liar loses its seat within 60 s"));
        network.simulation.set_post_filter(|_| true);
        assert!(network.wait_for_campaigns(300_000), "seed {seed}");
        network.assert_unchanged(6, &[]);
    }
    let mean_count = failure_counts.iter().sum::<usize>() / failure_counts.len();
    assert!(
        (1..2 * EXPECTED_FAILURE_COUNT).contains(&mean_count),
        "failure_counts is {failure_counts:?}"
    );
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
fn row_does_not_move_from_four_holders_while_others_are_only_away() {
    let mut network = Network::start(4, 1);
    let holders = network.list_holders();
    let crash = crash_auditors(&mut network.simulation, &holders[..3]);
    network.start_refresh();
    assert!(!network.wait_for_campaigns(20_000));
    assert_eq!(network.get_refresh().unwrap().moved_count, 0);
    network.simulation.end_fault(crash);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    network.assert_unchanged(7, &[]);
}

#[test]
fn three_firms_cannot_demand_a_check_or_keep_an_old_generation() {
    for are_tagged in [false, true] {
        let mut network = Network::start(7, 4);
        let height = network.simulation.blocks().len() as u64;
        network.simulation.set_post_filter(move |post| {
            if let PostBody::Reshare(
                ResharePost::Stored(stored) | ResharePost::StoredWithInconsistency(stored, _),
            ) = &mut post.body
                && post.auditor.0 < 3
            {
                *if are_tagged { &mut stored.tagged } else { &mut stored.unverified } =
                    (1..=4).collect();
            }
            true
        });
        assert_eq!(network.refresh().unverified_count, 0);
        network.assert_erased_before(height);
        assert!(!network.simulation.list_maintenance_events().any(|event| {
            matches!(event, MaintenanceEvent::Reshare(_, ReshareEvent::TagCheckStarted { .. }))
        }));
    }
}

#[test]
fn ill_formed_transaction_moves_as_unverified_and_its_old_shares_are_kept_until_a_refresh() {
    let mut network = Network::from_config(create_ill_formed_config(0), 1);
    let holders = network.list_holders();
    let generation = network.simulation.list_rows()[&1][0].1.info.generation;
    network.lose_auditors(&holders[..3]);
    assert!(network.wait_for_campaigns(20_000));
    let repair = get_repair(&network);
    assert_eq!((repair.moved_count, repair.unverified_count, repair.failed_tag_count), (1, 1, 1));
    let rows = &network.simulation.list_rows()[&1];
    assert_eq!(rows.iter().filter(|(_, row)| row.info.is_unverified).count(), 7);
    for &holder in &holders[3..] {
        let stored = network.simulation.get_vault(holder).list_all_rows();
        assert!(stored.iter().any(|row| row.info.generation == generation));
    }
    network.refresh();
    for &holder in &holders[3..] {
        let stored = network.simulation.get_vault(holder).list_all_rows();
        assert!(stored.iter().all(|row| row.info.generation > generation), "{holder:?}");
    }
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

#[test]
fn row_moves_from_four_holders_over_links_of_500_ms() {
    let (mut network, _) = start_with_four_holders(0);
    network.simulation.set_frame_delay(|_, _, frame| {
        500 * u64::from(matches!(codec::decode(frame), Ok(Message::JobFragment(_))))
    });
    assert!(network.wait_for_campaigns(60_000));
    let repair = get_repair(&network);
    assert_eq!((repair.moved_count, repair.unverified_count), (1, 0));
    network.assert_unchanged(7, &[]);
}
