//! How long liars can delay a checkpoint, also through the repairs that it needs.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::checkpoint::{CheckpointPost, Failure};
use curlew_messages::maintenance::reshare::ResharePost;
use curlew_messages::maintenance::{Motion, PostBody};
use curlew_sim::{Config, JobBehaviour, JobLiar};

use super::dealings::POWER_ROUND;
use super::harness::*;
use super::liars::flip_bit;
use crate::support::crash_auditors;

const ABSENT: AuditorId = AuditorId(8);
const LIAR: AuditorId = AuditorId(4);
/// With 30 s between checkpoints, this shows a breach within 60 s.
pub const MAX_DURATION_MS: u64 = 30_000;

pub fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("CURLEW_SEED_COUNT").map_or(1, |text| text.parse().unwrap())
}

/// Returns the virtual time that a day close takes with [`ABSENT`] down.
fn time_close(harness: &mut Harness) -> u64 {
    harness.pay_total(DAILY_LIMIT + 1);
    crash_auditors(&mut harness.simulation, &[ABSENT]);
    harness.close_with_breach()
}

#[test]
fn liar_in_every_job_delays_no_breach_with_a_firm_down() {
    for behaviour in JobBehaviour::ALL {
        for probability in [0.05, 0.3, 1.0] {
            for seed in list_seeds() {
                let job_liars = [(LIAR, JobLiar { behaviour, probability })].into();
                let config = Config { job_liars, ..create_config(seed, 12) };
                let mut harness = Harness::start(config);
                let duration_ms = time_close(&mut harness);
                assert!(
                    duration_ms < MAX_DURATION_MS,
                    "{behaviour:?} at {probability}, seed {seed}: {duration_ms} ms"
                );
            }
        }
    }
}

#[test]
fn liar_that_withholds_from_two_auditors_in_each_round_delays_no_breach() {
    for seed in list_seeds() {
        let mut harness = Harness::start(create_config(seed, 12));
        let mut victims = BTreeMap::<_, BTreeSet<_>>::new();
        harness.simulation.set_fragment_filter(move |sender, recipient, fragment| {
            let victims = victims.entry((fragment.job, fragment.round)).or_default();
            sender != LIAR
                || recipient == ABSENT
                || victims.len() == 2
                || !victims.insert(recipient)
        });
        let duration_ms = time_close(&mut harness);
        assert!(duration_ms < MAX_DURATION_MS, "seed {seed}: {duration_ms} ms");
    }
}

/// Makes `liars` send empty dealings, in checkpoints only.
fn spoil_dealings(harness: &mut Harness, liars: &'static [AuditorId]) {
    let attempts = harness.attempts.clone();
    harness.simulation.set_fragment_filter(move |sender, _, fragment| {
        if liars.contains(&sender) && attempts.borrow().contains_key(&fragment.job) {
            fragment.bytes.clear();
        }
        true
    });
}

/// Makes [`LIAR`] withhold a message on every committee, or change it, which names nobody.
fn spoil_computations(harness: &mut Harness, is_silent: bool) {
    harness.simulation.set_fragment_filter(move |sender, _, fragment| {
        sender != LIAR || fragment.round != POWER_ROUND || !is_silent && flip_bit(fragment)
    });
}

/// Drops the posts of the first `count` auditors until resharing has evicted them.
fn evict_first_auditors(harness: &mut Harness, count: u16) {
    let frozen = PostBody::Reshare(ResharePost::Frozen);
    harness.simulation.set_post_filter(move |post| post.auditor.0 >= count || post.body != frozen);
    harness.simulation.approve_motion(&Motion::Refresh);
    let evicted = Vec::from_iter((0..count).map(|index| (AuditorId(index), true)));
    harness.wait_until(|harness| harness.simulation.get_status().suspects == evicted);
    harness.simulation.set_post_filter(|_| true);
}

#[test]
fn liar_is_left_out_although_two_honest_auditors_are_evicted() {
    let mut harness = Harness::start(create_config(0, 12));
    harness.pay_total(DAILY_LIMIT + 1);
    evict_first_auditors(&mut harness, 2);
    spoil_dealings(&mut harness, &[LIAR]);
    let start_ms = harness.simulation.now_ms();
    assert!(!harness.close_day(DATE)[&GROUP].exposure);
    assert!(harness.simulation.now_ms() - start_ms < MAX_DURATION_MS);
}

#[test]
fn second_liar_is_left_out_however_many_failures_the_first_has() {
    let mut harness = Harness::start(create_config(0, 9));
    // With two firms down, no attempt can leave out the first liar.
    let outage = crash_auditors(&mut harness.simulation, &[AuditorId(7), ABSENT]);
    spoil_dealings(&mut harness, &[LIAR]);
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.wait_until(|harness| harness.list_attempts().len() == 24);
    harness.simulation.end_fault(outage);
    spoil_dealings(&mut harness, &[LIAR, AuditorId(1)]);
    harness.wait_until(|harness| !harness.reports.is_empty());
    assert!(harness.list_attempts().len() <= 28);
}

#[test]
fn false_accuser_loses_its_seat_although_only_one_firm_can_be_spared() {
    let mut harness = Harness::start(create_config(1, 8));
    harness.pay_total(DAILY_LIMIT + 1);
    harness.simulation.set_post_filter(|post| {
        if (post.auditor, &post.body) == (LIAR, &PostBody::Checkpoint(CheckpointPost::Frozen)) {
            let failure = Failure::Suspects(vec![AuditorId(0)]);
            post.body = PostBody::Checkpoint(CheckpointPost::Abort(failure));
        }
        true
    });
    assert!(!harness.close_day(DATE)[&GROUP].exposure);
    assert_eq!(harness.list_failed_attempts().len(), 1);
}

#[test]
fn liar_loses_its_seat_although_the_only_spare_firm_has_failed_once() {
    for is_silent in [false, true] {
        let mut harness = Harness::start(create_config(0, 8));
        harness.pay_total(DAILY_LIMIT + 1);
        let attempts = harness.attempts.clone();
        harness.simulation.set_post_filter(move |post| {
            let is_dealt = matches!(post.body, PostBody::Checkpoint(CheckpointPost::Dealt(_)));
            !is_dealt || post.auditor != AuditorId(7) || attempts.borrow().len() > 1
        });
        spoil_computations(&mut harness, is_silent);
        let duration_ms = harness.close_with_breach();
        assert!(duration_ms < MAX_DURATION_MS, "is_silent {is_silent}: {duration_ms} ms");
    }
}

#[test]
fn liar_loses_its_seat_although_the_only_spare_firm_is_evicted() {
    for is_silent in [false, true] {
        let mut harness = Harness::start(create_config(0, 8));
        harness.pay_total(DAILY_LIMIT + 1);
        evict_first_auditors(&mut harness, 1);
        spoil_computations(&mut harness, is_silent);
        let duration_ms = harness.close_with_breach();
        assert!(duration_ms < MAX_DURATION_MS, "is_silent {is_silent}: {duration_ms} ms");
    }
}

#[test]
fn dealer_is_left_out_although_only_one_member_names_it_in_time() {
    for seed in list_seeds() {
        let auditor_counts = vec![1, 1, 2, 1, 2, 1, 1, 2];
        let mut harness = Harness::start(Config { auditor_counts, ..create_config(seed, 8) });
        harness.pay_total(DAILY_LIMIT + 1);
        spoil_dealings(&mut harness, &[LIAR]);
        let attempts = harness.attempts.clone();
        harness.simulation.set_post_filter(move |post| {
            !matches!(post.body, PostBody::Checkpoint(CheckpointPost::Abort(_)))
                || attempts.borrow()[&post.job].list_members().iter().min() == Some(&post.auditor)
        });
        assert!(!harness.evaluate_exposure(), "seed {seed}");
        assert!(harness.list_attempts().len() <= 5, "seed {seed}");
    }
}

#[test]
fn failures_from_an_outage_do_not_shield_a_later_liar() {
    let mut harness = Harness::start(create_config(0, 8));
    let outage = crash_auditors(&mut harness.simulation, &[LIAR]);
    spoil_dealings(&mut harness, &[AuditorId(1)]);
    harness.simulation.approve_motion(&Motion::CloseDay(DATE));
    harness.wait_until(|harness| harness.list_attempts().len() == 14);
    harness.simulation.end_fault(outage);
    spoil_dealings(&mut harness, &[AuditorId(1), LIAR]);
    harness.wait_until(|it| it.list_attempts().iter().any(|attempt| attempt.is_participant(LIAR)));
    spoil_dealings(&mut harness, &[LIAR]);
    harness.wait_until(|harness| !harness.reports.is_empty());
    assert!(harness.list_attempts().len() <= 20);
}

#[test]
fn firm_that_delayed_a_checkpoint_is_not_on_the_next_committees() {
    let mut harness = Harness::start(create_config(1, 8));
    harness.pay_total(DAILY_LIMIT);
    harness.simulation.set_fragment_filter(|sender, _, it| sender != LIAR || it.round != 6);
    (0..5).for_each(|_| drop(harness.run_checkpoint()));
    let committees = harness.list_attempts().into_iter().map(|it| it.list_members());
    assert_eq!(committees.filter(|members| members.contains(&LIAR)).count(), 1);
}

#[test]
fn firm_that_withheld_from_one_member_is_not_on_the_next_committees() {
    let mut harness = Harness::start(create_config(1, 9));
    harness.pay_total(DAILY_LIMIT);
    let mut victims = BTreeMap::new();
    harness.simulation.set_fragment_filter(move |sender, recipient, it| {
        sender != LIAR || it.round != 6 || *victims.entry(it.job).or_insert(recipient) != recipient
    });
    // The liar names nobody, so its accuser has more weight.
    harness.simulation.set_post_filter(|post| {
        post.auditor != LIAR || !matches!(post.body, PostBody::Checkpoint(CheckpointPost::Abort(_)))
    });
    (0..5).for_each(|_| drop(harness.run_checkpoint()));
    assert_eq!(harness.list_failed_attempts().len(), 1);
}

#[test]
fn conservation_adds_no_rounds_to_a_day_close() {
    let list_rounds = |has_statement: bool| {
        let mut harness = Harness::start(create_config(2, 7));
        harness.pay_total(DAILY_LIMIT);
        harness.fix_totals(DATE);
        if has_statement {
            harness.state_balances(&[harness.create_statement(GROUP, 0)]);
        }
        let rounds = Rc::<RefCell<Vec<u32>>>::default();
        let seen = rounds.clone();
        harness.simulation.set_fragment_filter(move |sender, recipient, fragment| {
            seen.borrow_mut().extend(((sender.0, recipient.0) == (0, 1)).then_some(fragment.round));
            true
        });
        assert_eq!(harness.close_day(DATE)[&GROUP].conservation, Some(has_statement));
        rounds.take()
    };
    let (without, with) = (list_rounds(false), list_rounds(true));
    // The further rounds overlap with those of the exposures, which are a sequence of their own.
    assert!(with.len() > without.len() && !with.is_sorted());
    let count_main = |rounds: &[u32]| rounds.iter().filter(|&&round| round >= 1 << 31).count();
    assert_eq!(count_main(&with), count_main(&without));
}
