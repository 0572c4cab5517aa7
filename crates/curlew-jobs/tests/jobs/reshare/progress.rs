//! Rows move without an operator, although a liar avoids its eviction or an honest auditor is evicted.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{Element, Extension};
use curlew_messages::NodeId;
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{ReshareEvent, ResharePost};
use curlew_messages::maintenance::{DiskFinding, DiskReport, MaintenanceEvent, PostBody};
use curlew_rules::MemberId;
use curlew_sim::{Config, DiskState, Fault};
use curlew_store::vault::{Change, Vault};

use super::support::*;
use crate::support::{TIMEOUT_MS, crash_auditors};

/// Returns a network of one payment with `absent_count` holders down, and its other holders.
fn start_without_holders(seed: u64, absent_count: usize) -> (Network, Vec<AuditorId>) {
    let mut network = Network::start(seed, 1);
    let mut holders = network.list_holders();
    crash_auditors(&mut network.simulation, &holders.split_off(7 - absent_count));
    (network, holders)
}

#[track_caller]
fn assert_refreshed(network: &mut Network, liars: &[AuditorId]) {
    let refresh = network.refresh();
    assert_eq!((refresh.moved_count, refresh.unverified_count), (1, 0));
    network.assert_unchanged(6, liars);
}

#[test]
fn holder_that_withholds_its_value_from_two_new_holders_stalls_no_row() {
    for (seed, holder_count) in (0..6).zip([5, 6].into_iter().cycle()) {
        let mut network = Network::start(seed, 1);
        let holders = network.list_holders();
        let (liar, mut victims) = (holders[0], BTreeMap::<_, BTreeSet<_>>::new());
        network.edit_messages(move |message| {
            let victims = victims.entry(message.job).or_default();
            if (message.sender, message.round) == (liar, CHECK_ROUND) && victims.len() < 2 {
                victims.insert(message.recipient);
                message.streams[OLD_VALUES].clear();
            }
            true
        });
        network.lose_auditors(&holders[holder_count..]);
        assert!(network.wait_for_campaigns(TIMEOUT_MS), "seed {seed}");
        assert_eq!(network.list_commits().last().unwrap().unverified.len(), 0);
        network.assert_unchanged(6, &[]);
        assert!(network.list_commits().iter().any(|commit| !commit.positions.is_empty()));
    }
}

#[test]
fn holder_that_disputes_only_three_dealers_stalls_no_row() {
    for seed in 0..3 {
        let (mut network, holders) = start_without_holders(seed, 1);
        let liar = holders[0];
        let opponents = holders[1..4].to_vec();
        // Dropping an opponent's mask makes the liar complain about it. Any 4 dealers but the liar
        // include an opponent, and as a dealer it spoils the row.
        network.edit_messages(move |message| {
            if message.round == DEALING_ROUND && message.sender == liar {
                let entries = message.streams[NEW_SEAT_SHARES].iter_mut();
                entries.for_each(|(_, entry)| shift_element(entry, 2, Extension::ONE));
            } else if message.round == DEALING_ROUND && message.recipient == liar {
                message.streams[OLD_SEAT_SHARES].retain(|_| !opponents.contains(&message.sender));
            }
            true
        });
        assert_refreshed(&mut network, &[]);
        let suspects = network.simulation.get_status().suspects;
        assert!(suspects.iter().all(|&(_, is_evicted)| !is_evicted), "seed {seed}");
    }
}

#[test]
fn two_wrong_shares_among_seven_are_both_named() {
    for seed in 0..3 {
        let (mut network, holders) = start_without_holders(seed, 0);
        let mut liars = vec![holders[1], holders[5]];
        for (&liar, error) in liars.iter().zip([1, 1 << 40]) {
            let error = Extension::from(Element::new(error));
            network.simulation.get_vault(liar).edit_row(1, |row| row.record[0] += error);
        }
        assert_refreshed(&mut network, &liars);
        liars.sort_unstable();
        let expected = Vec::from_iter(liars.into_iter().map(|liar| (liar, true)));
        assert_eq!(network.simulation.get_status().suspects, expected, "seed {seed}");
    }
}

#[test]
fn omission_of_an_honest_holder_lets_two_liars_change_no_record() {
    let (mut network, holders) = start_without_holders(0, 1);
    // Seats 4 and 5 add (x - 1)(x - 2)(x - 3), and only they accuse seat 6, in every attempt.
    let (liars, victim) = ([holders[3], holders[4]], holders[5]);
    for (liar, error) in liars.into_iter().zip([6, 24]) {
        let error = Extension::from(Element::new(error));
        network.simulation.get_vault(liar).edit_row(1, |row| row.record[0] += error);
    }
    network.simulation.set_post_filter(move |post| {
        if let PostBody::Reshare(
            ResharePost::Stored(stored) | ResharePost::StoredWithInconsistency(stored, _),
        ) = &mut post.body
        {
            stored.blame = Default::default();
            stored.blame.accused.extend(liars.contains(&post.auditor).then_some(victim));
        }
        true
    });
    network.start_refresh();
    network.wait_for_failed_tag();
    assert!(network.wait_for_campaigns(60_000));
    assert_eq!(network.simulation.get_status().suspects, []);
    network.assert_unchanged(7, &[]);
}

/// Has `auditor` miss the freeze of every job until it is evicted.
fn evict_auditor(network: &mut Network, auditor: AuditorId) {
    network.simulation.set_post_filter(move |post| {
        post.auditor != auditor || post.body != PostBody::Reshare(ResharePost::Frozen)
    });
    while !network.simulation.get_status().suspects.contains(&(auditor, true)) {
        network.start_refresh();
        network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    }
    network.simulation.set_post_filter(|_| true);
}

#[test]
fn eviction_from_a_network_of_seven_firms_stops_no_job() {
    let config = Config { schedule: create_config(11).schedule, ..Config::new(11, 7) };
    let mut network = Network::from_config(config, 2);
    evict_auditor(&mut network, AuditorId(0));
    network.wait_for_campaigns(TIMEOUT_MS);
    let count_jobs = |network: &Network| {
        let events = network.simulation.list_maintenance_events();
        events.filter(|event| matches!(event, MaintenanceEvent::JobEnded(_))).count()
    };
    network.simulation.run_for(20_000);
    let job_count = count_jobs(&network);
    assert_eq!(network.refresh().moved_count, 2);
    assert_eq!(count_jobs(&network), job_count + 1);
    network.assert_unchanged(7, &[]);
}

#[test]
fn evicted_auditor_takes_part_when_a_row_needs_it() {
    let mut network = Network::start(1, 1);
    let holders = network.list_holders();
    // Without dealings, the row stays with these holders while one of them is evicted.
    network.edit_messages(|message| message.round != DEALING_ROUND);
    evict_auditor(&mut network, holders[0]);
    network.lose_auditors(&holders[4..]);
    network.edit_messages(|_| true);
    assert!(network.wait_for_campaigns(60_000));
    network.assert_unchanged(7, &[]);
}

#[test]
fn auditor_that_reported_corruption_is_not_accused_by_another_campaign() {
    let (mut network, corrupt) = (Network::start(2, 40), AuditorId(4));
    network.simulation.get_vault(corrupt).apply(0, &[Change::Erase(20..41)]).unwrap();
    network.start_refresh();
    let (height, finding) =
        (network.simulation.blocks().len() as u64, DiskFinding::Corruption(20..41));
    let report = DiskReport { auditor: corrupt, height, nonce: u64::MAX, finding };
    let entry = network.simulation.fixture().sign_entry(EntryBody::DiskReport(report));
    network.simulation.add_entry(entry);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    assert_eq!(network.list_commits()[0].positions.len(), 40);
    assert_eq!(network.simulation.get_status().suspects, []);
    network.assert_unchanged(7, &[]);
}

#[test]
fn false_claims_of_two_firms_are_no_stranded_rows() {
    let mut network = Network::start(3, 30);
    network.simulation.set_post_filter(|post| {
        if let PostBody::Reshare(ResharePost::Claim(claim)) = &mut post.body
            && post.auditor.0 < 2
        {
            *claim = claim.iter().chain(1..31).collect();
        }
        true
    });
    network.lose_auditors(&[AuditorId(5)]);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    let repair = network.simulation.get_status().campaigns.pop().unwrap();
    assert!((1..30).contains(&repair.moved_count) && repair.stranded_count == 0, "{repair:?}");
}

#[test]
fn false_claims_are_no_stranded_rows_after_losses_in_several_firms() {
    for (liar_count, lost) in [(2, &[5, 6][..]), (1, &[5, 6, 7])] {
        let mut network = Network::start(3, 30);
        crate::support::submit_refused_payments(&mut network.simulation);
        let end = network.simulation.blocks().last().unwrap().certified.result.header.next_position;
        network.simulation.set_post_filter(move |post| {
            if let PostBody::Reshare(ResharePost::Claim(claim)) = &mut post.body
                && post.auditor.0 < liar_count
            {
                *claim = (1..end).collect();
            }
            true
        });
        network.lose_auditors(&Vec::from_iter(lost.iter().copied().map(AuditorId)));
        network.simulation.run_for(1000);
        assert!(network.wait_for_campaigns(TIMEOUT_MS));
        let campaigns = network.simulation.get_status().campaigns;
        assert!(campaigns.iter().any(|campaign| campaign.moved_count > 0), "{campaigns:?}");
        assert!(campaigns.iter().all(|campaign| campaign.stranded_count == 0), "{campaigns:?}");
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn row_with_one_holder_left_is_stranded() {
    let config = Config { auditor_counts: vec![2; 8], ..create_config(4) };
    let mut network = Network::from_config(config, 1);
    let holders = network.list_holders();
    network.lose_auditors(&holders[1..]);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    assert_eq!(network.simulation.get_status().campaigns[0].stranded_count, 1);
}

#[test]
fn rows_that_cannot_move_starve_no_other_repair() {
    let config = Config { auditor_counts: vec![2; 10], block_interval_ms: 25, ..create_config(5) };
    let mut network = Network::from_config(config, 0);
    // Each payment has a block of its own, so that the committees are independent.
    for _ in 0..100 {
        network.simulation.submit_payments(MemberId(0), 1, 3);
        network.simulation.run_for(100);
    }
    network.simulation.run_for(2000);
    assert_eq!(network.simulation.list_rows().len(), 100);
    let lost = [2, 4, 6, 8, 10, 12, 14, 16].map(AuditorId);
    // A holder that sends nothing makes every job wait, and stops the rows of which it is one of 4.
    network.edit_messages(|message| message.sender != AuditorId(0));
    for auditor in lost {
        let crash = Fault::Crash(vec![NodeId::Auditor(auditor)], DiskState::Empty);
        let crash = network.simulation.begin_fault(crash);
        network.simulation.end_fault(crash);
    }
    let count_movable = |network: &Network| {
        let rows = network.simulation.list_rows().into_values().filter(|rows| rows.len() < 7);
        let honest_counts =
            rows.map(|rows| rows.iter().filter(|row| row.0 != AuditorId(0)).count());
        honest_counts.filter(|&count| (5..7).contains(&count)).count()
    };
    assert!(count_movable(&network) > 0);
    network.simulation.run_for(3000);
    assert!(!network.wait_for_campaigns(TIMEOUT_MS));
    assert_eq!(count_movable(&network), 0);
    assert!(network.list_commits().iter().all(|commit| commit.failed_tags.is_empty()));
}
