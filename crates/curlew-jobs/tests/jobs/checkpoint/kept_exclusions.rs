//! A dealer that has failed an attempt stays excluded from the later checkpoints.

use curlew_messages::codec;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::CheckpointPost;
use curlew_messages::maintenance::day::Group;
use curlew_messages::maintenance::{MaintenanceEvent, PostBody};
use curlew_messages::message::{JobFragment, Message};
use curlew_messages::void::VoidTerms;
use curlew_rules::MemberId;
use curlew_sim::Config;

use super::dealings::{POWER_ROUND, RUN_ROUND, SUM_ROUND};
use super::harness::*;
use super::progress::list_seeds;
use crate::support::crash_auditors;

const DEALER: AuditorId = AuditorId(4);
const VOIDABLE_GROUP: Group = Group { member: MemberId(2), ..GROUP };
/// The duration of each of the two scans of a first attempt.
const SCAN_DURATION_MS: u64 = 4300;
/// The delay of each message of the computation.
const ROUND_DELAY_MS: u64 = 100;
/// The delay of each post.
const POST_DELAY_MS: u64 = 700;
const EVIDENCE_LIFETIME_MS: u64 = 600_000;

/// Delays job messages and posts so that a checkpoint with a failed attempt takes about 22 s, as measured at
/// 20,000 payments/s. The ledger's pacing halves the scans of a second attempt.
fn delay_as_at_peak_load(harness: &mut Harness) {
    let attempts = harness.attempts.clone();
    harness.simulation.set_frame_delay(move |_, _, frame| match codec::decode(frame) {
        Ok(Message::JobFragment(JobFragment { job, round: SUM_ROUND | RUN_ROUND, .. })) => {
            let attempts = attempts.borrow();
            let failed = attempts.range(..job).rev().take_while(|(_, it)| it.totals.is_none());
            SCAN_DURATION_MS / (1 + failed.count() as u64)
        }
        Ok(Message::JobFragment(_)) => ROUND_DELAY_MS,
        Ok(Message::Entry(entry)) => match codec::decode(entry) {
            Ok(Entry { body: EntryBody::Post(_), .. }) => POST_DELAY_MS,
            _ => 0,
        },
        _ => 0,
    });
}

/// Changes a bit of the last element of `fragment`, as the lie `wrong-job-messages` does.
fn tamper_with_fragment(fragment: &mut JobFragment) -> bool {
    let mut bytes = fragment.bytes.to_vec();
    let index = bytes.len().saturating_sub(16);
    bytes.get_mut(index).into_iter().for_each(|byte| *byte ^= 1);
    fragment.bytes = bytes.into();
    true
}

fn start_at_peak_load(seed: u64) -> Harness {
    let terms = VoidTerms { void_if_failed: false, voidable: true };
    let void_terms = [(VOIDABLE_GROUP.member, terms)].into();
    let mut harness = Harness::start(Config { void_terms, ..Config::new(seed, 12) });
    delay_as_at_peak_load(&mut harness);
    harness
}

/// Pays once a second for 150 s. The payments of [`GROUP`] are final when accepted, but wait for the void windows
/// of the other member. A checkpoint must cover each within 60 s of its submission.
fn assert_checkpoints_are_timely(harness: &mut Harness) {
    let (mut payments, mut max_delay_ms) = (Vec::new(), 0);
    for _ in 0..150 {
        harness.submit_payment(VOIDABLE_GROUP, 1, 1);
        payments.push((harness.submit_payment(GROUP, 1, 1), harness.simulation.now_ms()));
        harness.run_for(1000);
        max_delay_ms = max_delay_ms.max(harness.simulation.now_ms() - payments[0].1);
        let end = harness.reports.last().map_or(0, |report| report.positions.end);
        payments.retain(|&(index, _)| harness.find_position(index).is_none_or(|it| it >= end));
    }
    assert!(max_delay_ms < 60_000, "max_delay_ms is {max_delay_ms}");
}

#[test]
fn breach_shows_within_sixty_seconds_at_peak_load_with_a_void_window_and_a_tampering_dealer() {
    for seed in list_seeds() {
        let mut harness = start_at_peak_load(seed);
        let simulation = &mut harness.simulation;
        simulation
            .set_fragment_filter(|sender, _, it| sender != DEALER || tamper_with_fragment(it));
        assert_checkpoints_are_timely(&mut harness);
        let attempts = harness.list_attempts();
        let mut later = attempts.iter().skip_while(|attempt| attempt.totals.is_none());
        assert!(later.all(|attempt| !attempt.is_participant(DEALER)), "seed {seed}");
    }
}

#[test]
fn breach_shows_within_sixty_seconds_at_peak_load_with_a_void_window_and_two_lies() {
    let mut harness = start_at_peak_load(0);
    let attempts = harness.attempts.clone();
    // The liar is silent on the first committee, and changes its dealings from the second checkpoint on.
    harness.simulation.set_fragment_filter(move |sender, _, fragment| {
        let attempts = attempts.borrow();
        let is_liar = attempts.values().next().is_some_and(|it| it.list_members()[0] == sender);
        match attempts.values().any(|attempt| attempt.totals.is_some()) {
            true => !is_liar || tamper_with_fragment(fragment),
            false => !is_liar || fragment.round != POWER_ROUND,
        }
    });
    assert_checkpoints_are_timely(&mut harness);
}

/// Runs a checkpoint in which the honest [`DEALER`] misses its first dealing, and one that still leaves it out.
fn start_with_kept_exclusion() -> Harness {
    let mut harness = Harness::start(create_config(0, 12));
    harness.pay_total(DAILY_LIMIT / 4);
    harness.simulation.set_post_filter(|post| {
        post.auditor != DEALER
            || !matches!(post.body, PostBody::Checkpoint(CheckpointPost::Dealt(_)))
    });
    harness.run_checkpoint();
    harness.simulation.set_post_filter(|_| true);
    assert_eq!(list_participation(&mut harness), [false]);
    harness
}

/// Runs a checkpoint, and returns for each of its attempts whether [`DEALER`] took part.
fn list_participation(harness: &mut Harness) -> Vec<bool> {
    let attempt_count = harness.list_attempts().len();
    harness.run_checkpoint();
    harness.list_attempts()[attempt_count..].iter().map(|it| it.is_participant(DEALER)).collect()
}

#[test]
fn kept_exclusion_expires_although_later_checkpoints_use_it() {
    let mut harness = start_with_kept_exclusion();
    harness.run_for(EVIDENCE_LIFETIME_MS - 60_000);
    assert_eq!(list_participation(&mut harness), [false]);
    harness.run_for(60_000);
    assert_eq!(list_participation(&mut harness), [true]);
}

#[test]
fn kept_exclusion_ends_instead_of_causing_a_repair() {
    let mut harness = start_with_kept_exclusion();
    harness.pay_total(DAILY_LIMIT / 4);
    let rows = harness.simulation.list_rows();
    let mut holders = rows.values().map(|it| Vec::from_iter(it.iter().map(|(id, _)| *id)));
    assert!(holders.any(|it| it.contains(&DEALER) && it.contains(&AuditorId(8))));
    crash_auditors(&mut harness.simulation, &[AuditorId(8)]);
    assert_eq!(list_participation(&mut harness), [false, true]);
    let mut events = harness.simulation.list_maintenance_events();
    assert!(!events.any(|it| matches!(it, MaintenanceEvent::Reshare(..))));
}

#[test]
fn kept_exclusion_outlasts_a_checkpoint_for_which_its_dealer_is_not_ready() {
    let mut harness = start_with_kept_exclusion();
    harness.simulation.set_post_filter(|post| post.auditor != DEALER);
    harness.run_checkpoint();
    harness.simulation.set_post_filter(|_| true);
    assert_eq!(list_participation(&mut harness), [false]);
}
