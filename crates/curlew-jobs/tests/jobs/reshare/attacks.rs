//! Resharing with auditors that lie.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use curlew_crypto::Extension;
use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::PostBody;
use curlew_messages::maintenance::reshare::{ReshareEvent, ResharePost};
use curlew_messages::message::Message;

use super::support::*;
use crate::support::{TIMEOUT_MS, crash_auditors};

#[test]
fn no_random_value_is_dealt_twice() {
    let mut network = Network::start(0, 8);
    let messages = network.capture_messages();
    network.refresh();
    network.refresh();
    let (messages, mut seen) = (messages.borrow(), BTreeSet::new());
    for message in messages.iter().filter(|message| message.round == DEALING_ROUND) {
        let new_shares =
            message.streams[NEW_SEAT_SHARES].iter().map(|(_, entry)| &entry[FINGERPRINT_BYTES..]);
        let old_shares = message.streams[OLD_SEAT_SHARES].iter().map(|(_, entry)| &entry[..]);
        // That covers other rows, dealers and jobs, and the two sharings of one mask.
        assert!(
            new_shares
                .chain(old_shares)
                .flat_map(|shares| shares.chunks(16))
                .all(|share| seen.insert(share))
        );
    }
    assert!(seen.len() > 1000);
}

/// Makes `liar` apply `edit` to each of its entries in one stream.
fn lie_in_stream(
    network: &mut Network,
    liar: AuditorId,
    (round, stream): (u32, usize),
    edit: impl Fn(AuditorId, &mut Vec<u8>) + 'static,
) {
    network.edit_messages(move |message| {
        if (message.sender, message.round) == (liar, round) {
            message.streams[stream]
                .iter_mut()
                .for_each(|(_, entry)| edit(message.recipient, entry));
        }
        true
    });
}

#[test]
fn liar_in_any_role_changes_no_record_and_stops_no_refresh() {
    let streams = [
        (DEALING_ROUND, DESCRIPTIONS),
        (DEALING_ROUND, NEW_SEAT_SHARES),
        (DEALING_ROUND, OLD_SEAT_SHARES),
        (CHECK_ROUND, OLD_VALUES),
        (CHECK_ROUND, NEW_VALUES),
    ];
    let edits: [fn(AuditorId, &mut Vec<u8>); 3] = [
        |_, entry| entry.clear(),
        |_, entry| entry.iter_mut().rev().skip(15).take(1).for_each(|byte| *byte ^= 1),
        |recipient, entry| {
            entry
                .iter_mut()
                .rev()
                .skip(15)
                .take(usize::from(recipient.0 % 3 == 0))
                .for_each(|byte| *byte ^= 1)
        },
    ];
    let cases = streams.into_iter().flat_map(|stream| edits.map(|edit| (stream, edit)));
    for (seed, (stream, edit)) in (100..).zip(cases) {
        for absent in [&[][..], &[AuditorId(7)]] {
            let (mut network, liar) = (Network::start(seed, 16), AuditorId(2));
            crash_auditors(&mut network.simulation, absent);
            lie_in_stream(&mut network, liar, stream, edit);
            network.start_refresh();
            assert!(
                network.wait_for_campaigns(TIMEOUT_MS),
                "seed {seed}, absent {absent:?}: {:?}",
                network.simulation.get_status()
            );
            assert_eq!(network.get_refresh().unwrap().moved_count, 16);
            network.assert_unchanged(6, &[liar]);
            let suspects = network.simulation.get_status().suspects;
            assert!(
                suspects.iter().all(|&(auditor, is_evicted)| !is_evicted || auditor == liar),
                "seed {seed}: {suspects:?}"
            );
        }
    }
}

#[test]
fn two_holders_with_false_shares_change_no_record() {
    for seed in 0..4 {
        let (mut network, liars) = (Network::start(seed, 16), [AuditorId(1), AuditorId(8)]);
        liars.iter().for_each(|&liar| network.corrupt_shares(liar, 0));
        network.start_refresh();
        network.wait_for_campaigns(20_000);
        assert!(network.get_refresh().unwrap().moved_count > 0);
        network.assert_unchanged(6, &liars);
    }
}

#[test]
fn dealer_cannot_move_value_between_an_element_and_its_mask() {
    let mut network = Network::start(2, 16);
    lie_in_stream(&mut network, AuditorId(4), (DEALING_ROUND, NEW_SEAT_SHARES), |_, entry| {
        let element_count = (entry.len() - FINGERPRINT_BYTES) / 16;
        shift_element(entry, element_count, Extension::ONE);
        shift_element(entry, 1, -Extension::ONE);
    });
    network.refresh();
    network.assert_unchanged(6, &[AuditorId(4)]);
}

#[test]
fn dealing_that_arrives_after_the_challenge_is_not_used() {
    let mut network = Network::start(3, 16);
    let (dealer, delayed) = (AuditorId(6), Rc::new(RefCell::new(Vec::new())));
    let withheld = delayed.clone();
    network.simulation.set_fragment_filter(move |sender, recipient, fragment| {
        let is_delayed = (sender, fragment.round) == (dealer, DEALING_ROUND);
        withheld.borrow_mut().extend(is_delayed.then(|| (recipient, fragment.clone())));
        !is_delayed
    });
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::Challenged { .. }));
    for (recipient, fragment) in delayed.take() {
        let frame = Message::JobFragment(fragment).to_frame();
        network.simulation.send_frame(NodeId::Auditor(dealer), NodeId::Auditor(recipient), frame);
    }
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    assert!((1..16).contains(&network.list_commits()[0].positions.len()));
}

#[test]
fn auditor_whose_inputs_were_not_frozen_takes_no_part() {
    let mut network = Network::start(4, 16);
    let (late, messages) = (AuditorId(9), network.capture_messages());
    network.simulation.set_post_filter(move |post| {
        (post.auditor, &post.body) != (late, &PostBody::Reshare(ResharePost::Frozen))
    });
    network.start_refresh();
    network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
    let commit = &network.list_commits()[0];
    assert_eq!(commit.missing.iter().map(|(auditor, _)| *auditor).collect::<Vec<_>>(), [late]);
    let messages = messages.borrow();
    assert!(
        messages
            .iter()
            .all(|it| it.round != CHECK_ROUND || (it.sender != late && it.recipient != late))
    );
}

#[test]
fn four_values_of_more_participants_are_not_enough() {
    for seed in 0..6 {
        let mut network = Network::start(seed, 1);
        let holders = network.list_holders();
        network.corrupt_shares(holders[0], 0);
        // The liar's value and the other dealers' fit a cubic whose secret is the changed one.
        let mut dealers = BTreeSet::new();
        network.edit_messages(move |message| {
            if message.round == DEALING_ROUND && !message.streams[NEW_SEAT_SHARES].is_empty() {
                dealers.insert((message.job, message.sender));
            } else if message.round == CHECK_ROUND
                && !dealers.contains(&(message.job, message.sender))
            {
                message.streams[OLD_VALUES].clear();
            }
            true
        });
        network.start_refresh();
        network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
        assert!(network.list_commits()[0].positions.is_empty());
    }
}

#[test]
fn outlier_among_six_is_identified_and_not_tolerated() {
    let mut network = Network::start(5, 1);
    let holders = network.list_holders();
    crash_auditors(&mut network.simulation, &holders[..1]);
    lie_in_stream(&mut network, holders[1], (CHECK_ROUND, OLD_VALUES), |_, entry| {
        shift_first_element(entry)
    });
    network.refresh();
    assert!(network.list_commits()[0].positions.is_empty());
    assert_eq!(network.simulation.get_status().suspects, [(holders[1], true)]);
    network.assert_unchanged(7, &[]);
}

#[test]
fn dealer_cannot_get_an_honest_holder_evicted() {
    for seed in 0..3 {
        let mut network = Network::start(seed, 1);
        let holders = network.list_holders();
        let victim = holders[1];
        crash_auditors(&mut network.simulation, &holders[..1]);
        // Whichever 3 other holders lie, one of them deals in every attempt.
        let liars = holders[2..5].to_vec();
        network.edit_messages(move |message| {
            if message.round == DEALING_ROUND
                && message.recipient == victim
                && liars.contains(&message.sender)
            {
                let shift_mask = |entry: &mut Vec<u8>| shift_first_element(entry);
                message.streams[OLD_SEAT_SHARES]
                    .iter_mut()
                    .for_each(|(_, entry)| shift_mask(entry));
            }
            true
        });
        network.start_refresh();
        network.wait_for_campaigns(30_000);
        assert!(network.list_commits().len() > 3);
        assert!(network.simulation.get_status().suspects.contains(&(victim, false)));
    }
}

#[test]
fn three_firms_cannot_evict_an_auditor_or_make_rows_move() {
    let mut network = Network::start(6, 4);
    network.simulation.set_post_filter(|post| {
        match &mut post.body {
            PostBody::Reshare(ResharePost::Claim(claim)) if post.auditor.0 < 3 => {
                *claim = (1..100).collect()
            }
            PostBody::Reshare(
                ResharePost::Stored(stored) | ResharePost::StoredWithInconsistency(stored, _),
            ) if post.auditor.0 < 3 => stored.blame.accused.push(AuditorId(5)),
            _ => {}
        }
        true
    });
    assert_eq!(network.refresh().moved_count, 4);
    network.refresh();
    assert_eq!(network.simulation.get_status().suspects, []);
}

fn shift_first_element(entry: &mut [u8]) {
    shift_element(entry, entry.len() / 16, Extension::ONE);
}

#[test]
fn holder_from_which_a_dealing_is_withheld_still_takes_part() {
    let mut network = Network::start(7, 1);
    let holders = network.list_holders();
    let (liar, victim) = (holders[0], holders[1]);
    network.edit_messages(move |message| (message.sender, message.recipient) != (liar, victim));
    network.start_refresh();
    network.wait_for_event(|event| {
        let ReshareEvent::Challenged { participants } = event else { return false };
        assert!(participants.contains(&victim));
        true
    });
}

#[test]
fn row_does_not_move_when_two_of_its_holders_miss_the_freeze() {
    for seed in 0..12 {
        let mut network = Network::start(seed, 1);
        let late = network.list_holders()[..2].to_vec();
        network.simulation.set_post_filter(move |post| {
            !late.contains(&post.auditor) || post.body != PostBody::Reshare(ResharePost::Frozen)
        });
        network.start_refresh();
        network.wait_for_event(|event| matches!(event, ReshareEvent::Committed(_)));
        assert!(network.list_commits()[0].positions.is_empty(), "seed {seed}");
    }
}

#[test]
fn dealer_that_sends_no_dealing_is_the_only_suspect() {
    for seed in 0..3 {
        let (mut network, liar) = (Network::start(seed, 64), AuditorId(2));
        network.edit_messages(move |it| (it.sender, it.round) != (liar, DEALING_ROUND));
        network.refresh();
        assert_eq!(network.simulation.get_status().suspects, [(liar, false)], "seed {seed}");
        network.assert_unchanged(7, &[]);
    }
}
