//! Disputes and suspicion, and liars that turn them against honest auditors.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use curlew_crypto::{Element, Extension};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::ReshareEvent;
use curlew_sim::Config;

use super::support::*;
use crate::support::{TIMEOUT_MS, crash_auditors};

const LIAR: AuditorId = AuditorId(2);

#[test]
fn retry_avoids_a_dealer_in_dispute() {
    let (mut network, victim) = (Network::start(0, 40), AuditorId(5));
    crash_auditors(&mut network.simulation, &[AuditorId(7)]);
    let dealt_count = Rc::new(Cell::new(0));
    let counter = dealt_count.clone();
    network.edit_messages(move |message| {
        if (message.sender, message.round) == (LIAR, DEALING_ROUND) {
            counter.update(|count| count + message.streams[NEW_SEAT_SHARES].len());
            message.streams[OLD_SEAT_SHARES].retain(|_| message.recipient != victim);
        }
        true
    });
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    assert_eq!(network.simulation.get_status().suspects, [(LIAR, false), (victim, false)]);
    assert!(dealt_count.take() > 0 && network.list_commits()[0].positions.len() < 40);
    assert!(network.wait_for_campaigns(TIMEOUT_MS));
    assert_eq!(dealt_count.get(), 0);
}

#[test]
fn dealer_in_dispute_with_four_firms_is_evicted() {
    for (opponent_count, is_evicted) in [(3, false), (4, true)] {
        let mut network = Network::start(1, 40);
        network.edit_messages(move |message| {
            if (message.sender, message.round) == (LIAR, DEALING_ROUND)
                && message.recipient.0 >= 12 - opponent_count
            {
                message.streams[OLD_SEAT_SHARES].clear();
            }
            true
        });
        network.start_refresh();
        network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
        assert!(network.simulation.get_status().suspects.contains(&(LIAR, is_evicted)));
    }
}

#[test]
fn liar_that_makes_all_other_holders_suspects_does_not_deal_forever() {
    let mut max_suspect_count = 0;
    for seed in 0..12 {
        let config = Config { auditor_counts: vec![2; 12], ..create_config(seed) };
        let mut network = Network::from_config(config, 1);
        let (mut holders, mut liar, mut job_indices) =
            (network.list_holders(), None, BTreeMap::new());
        network.edit_messages(move |message| {
            // The liar is the first auditor that deals.
            if message.round != DEALING_ROUND
                || message.streams[NEW_SEAT_SHARES].is_empty()
                    && message.streams[OLD_SEAT_SHARES].is_empty()
                || *liar.get_or_insert(message.sender) != message.sender
            {
                return true;
            }
            holders.retain(|&holder| holder != message.sender);
            let job_count = job_indices.len();
            let job_index = *job_indices.entry(message.job).or_insert(job_count);
            // The new values fit no cubic, so the row fails and no new holder stands out.
            let error = Extension::from(Element::new(u64::from(message.recipient.0 + 1).pow(5)));
            for (_, entry) in &mut message.streams[NEW_SEAT_SHARES] {
                shift_element(entry, 1, error);
            }
            // One holder is the outlier, and a wrong blinding for another prevents the dispute.
            for (_, entry) in &mut message.streams[OLD_SEAT_SHARES] {
                let element_count = entry.len() / 16;
                if message.recipient == holders[job_index % 6] {
                    shift_element(entry, element_count, error);
                } else if message.recipient == holders[(job_index + 1) % 6] && element_count > 1 {
                    shift_element(entry, 1, error);
                }
            }
            true
        });
        network.start_refresh();
        assert!(network.wait_for_campaigns(TIMEOUT_MS), "seed {seed}");
        network.assert_unchanged(7, &[]);
        max_suspect_count = max_suspect_count.max(network.simulation.get_status().suspects.len());
    }
    assert!(max_suspect_count >= 3, "the liar never had the dealers to itself");
}

#[test]
fn one_restart_does_not_evict_an_auditor() {
    let (mut network, restarted) = (Network::start(2, 16), AuditorId(3));
    // The auditor stops after its freeze, so both its values and its acknowledgement are missing.
    network.edit_messages(move |it| (it.sender, it.round) != (restarted, CHECK_ROUND));
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::Challenged { .. }));
    let crash = crash_auditors(&mut network.simulation, &[restarted]);
    network.simulation.end_fault(crash);
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    assert!(network.simulation.get_status().suspects.contains(&(restarted, false)));
}

#[test]
fn two_liars_that_get_an_honest_holder_evicted_change_no_record() {
    for seed in 0..3 {
        let mut network = Network::start(seed, 1);
        let holders = network.list_holders();
        let crash = crash_auditors(&mut network.simulation, &holders[6..]);
        // Seats 4 and 5 add (x - 1)(x - 2)(x - 3), which leaves seat 6 as the only outlier.
        for (liar, error) in [(holders[3], 6), (holders[4], 24)] {
            let error = Extension::from(Element::new(error));
            network.simulation.get_vault(liar).edit_row(1, |row| row.record[0] += error);
        }
        network.start_refresh();
        network.wait_for_failed_tag();
        assert!(network.simulation.get_status().suspects.contains(&(holders[5], true)));
        assert!(network.wait_for_campaigns(60_000), "seed {seed}");
        network.simulation.end_fault(crash);
        network.simulation.run_for(20_000);
        network.assert_unchanged(7, &[]);
    }
}

#[test]
fn new_holder_whose_own_value_is_the_outlier_stores_nothing() {
    let config = Config { auditor_counts: vec![1; 7], ..create_config(3) };
    let (mut network, victim) = (Network::from_config(config, 1), AuditorId(0));
    network.edit_messages(move |message| {
        if (message.recipient, message.round) == (victim, DEALING_ROUND) {
            for (_, entry) in &mut message.streams[NEW_SEAT_SHARES] {
                shift_element(entry, 2, Extension::ONE);
            }
        }
        true
    });
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    network.simulation.run_for(200);
    assert_eq!(network.list_commits()[0].missing, [(victim, [1].into_iter().collect())]);
    network.assert_unchanged(6, &[]);
}

#[test]
fn dealings_that_are_late_everywhere_make_no_suspects() {
    let mut network = Network::start(4, 60);
    network.edit_messages(|message| {
        let is_late = message.sender.0 == (message.recipient.0 + 1) % 12;
        !(is_late && message.round == DEALING_ROUND)
    });
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    assert!(network.list_commits()[0].positions.len() < 30);
    assert_eq!(network.simulation.get_status().suspects, []);
}
