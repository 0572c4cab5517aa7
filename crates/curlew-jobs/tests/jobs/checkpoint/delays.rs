//! A liar whose messages are late but never time out, and honest links that are slow.

use std::collections::BTreeMap;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::Schedule;
use curlew_messages::message::{JobFragment, Message};
use curlew_messages::{NodeId, codec};
use curlew_sim::Config;

use super::dealings::{RUN_ROUND, SUM_ROUND};
use super::harness::*;
use super::progress::{MAX_DURATION_MS, list_seeds};

/// The length of the delay report that ends each message of a computation.
pub const REPORT_BYTES: usize = 4;
/// Below the first timeout of 5 s on a clock that is 10% fast.
const MAX_MESSAGE_DELAY_MS: u64 = 4400;
/// Below the 3 s that the ledger waits for the last post of a step.
const MAX_POST_DELAY_MS: u64 = 2500;
/// The promised limit on the checkpoint interval plus the duration of a checkpoint.
const MAX_BREACH_DELAY_MS: u64 = 60_000;

fn start_with_breach(config: Config) -> Harness {
    let mut harness = Harness::start(config);
    harness.pay_total(DAILY_LIMIT + 1);
    harness
}

/// Returns the virtual time that the checkpoint with the breach takes.
fn time_breach(harness: &mut Harness) -> u64 {
    let start_ms = harness.simulation.now_ms();
    assert!(!harness.evaluate_exposure());
    harness.simulation.now_ms() - start_ms
}

/// Returns the auditor with the first seat of the first committee, once that is drawn.
fn find_liar(attempts: &Attempts) -> Option<AuditorId> {
    attempts.borrow().values().next()?.list_members().first().copied()
}

/// Delays the liar's messages in the computation by `delay_ms`, if `is_late` holds for their round and
/// the recipient's index among the 6 other members.
fn delay_liar(harness: &mut Harness, delay_ms: u64, is_late: fn(u32, u32) -> bool) {
    let attempts = harness.attempts.clone();
    harness.simulation.set_frame_delay(move |sender, recipient, frame| {
        let Ok(Message::JobFragment(JobFragment { job, round, .. })) = codec::decode(frame) else {
            return 0;
        };
        if find_liar(&attempts).map(NodeId::Auditor) != Some(sender) || round <= RUN_ROUND {
            return 0;
        }
        let members = attempts.borrow().get(&job).map(Attempt::list_members).unwrap_or_default();
        let peers = members.into_iter().map(NodeId::Auditor).filter(|&peer| peer != sender);
        let is_delayed = peers.zip(0..).any(|(id, index)| id == recipient && is_late(round, index));
        delay_ms * u64::from(is_delayed)
    });
}

/// With 8 firms only one can be spared, so a liar's victim can lose its seat first.
#[track_caller]
fn assert_late_liar_is_replaced(is_late: fn(u32, u32) -> bool) {
    for (firm_count, max_failure_count) in [(8, 2), (12, 1)] {
        for delay_ms in [400, 2000, MAX_MESSAGE_DELAY_MS] {
            for seed in list_seeds() {
                let mut harness = start_with_breach(create_config(seed, firm_count));
                delay_liar(&mut harness, delay_ms, is_late);
                let duration_ms = time_breach(&mut harness);
                let failure_count = harness.list_failed_attempts().len();
                assert!(
                    duration_ms < MAX_DURATION_MS && failure_count <= max_failure_count,
                    "{firm_count} firms, delay {delay_ms} ms, seed {seed}: {duration_ms} ms, \
                     {failure_count} failed attempts"
                );
            }
        }
    }
}

#[test]
fn member_that_is_late_to_all_peers_is_replaced() {
    assert_late_liar_is_replaced(|_, _| true);
}

#[test]
fn member_that_is_late_to_one_peer_is_replaced() {
    assert_late_liar_is_replaced(|_, peer_index| peer_index == 0);
}

#[test]
fn member_that_is_late_to_another_peer_in_each_round_is_replaced() {
    assert_late_liar_is_replaced(|round, peer_index| peer_index == round % 6);
}

#[test]
fn member_that_is_late_to_alternating_halves_is_replaced() {
    assert_late_liar_is_replaced(|round, peer_index| peer_index % 2 == round / 2 % 2);
}

#[test]
fn member_that_reports_false_delays_is_replaced() {
    for seed in list_seeds() {
        let mut harness = start_with_breach(create_config(seed, 8));
        let attempts = harness.attempts.clone();
        harness.simulation.set_fragment_filter(move |sender, _, fragment| {
            if Some(sender) == find_liar(&attempts) && fragment.round == RUN_ROUND + 1 {
                let members = attempts.borrow()[&fragment.job].list_members();
                let victim = members.into_iter().find(|&member| member != sender).unwrap();
                let body = &fragment.bytes[..fragment.bytes.len() - REPORT_BYTES];
                fragment.bytes = [body, &victim.0.to_le_bytes(), &[0xff; 2]].concat().into();
            }
            true
        });
        assert!(time_breach(&mut harness) < MAX_DURATION_MS, "seed {seed}");
        assert!((1..=2).contains(&harness.list_failed_attempts().len()), "seed {seed}");
    }
}

#[test]
fn member_that_also_delays_its_dealings_and_posts_is_replaced() {
    for seed in list_seeds() {
        let mut harness = start_with_breach(create_config(seed, 8));
        let attempts = harness.attempts.clone();
        harness.simulation.set_frame_delay(move |sender, _, _| {
            MAX_POST_DELAY_MS * u64::from(find_liar(&attempts).map(NodeId::Auditor) == Some(sender))
        });
        let duration_ms = time_breach(&mut harness);
        assert!(duration_ms < MAX_DURATION_MS, "seed {seed}: {duration_ms} ms");
    }
}

/// Delays every message of the liar until just before its timeout.
fn delay_until_timeouts(harness: &mut Harness, has_one_victim: bool) {
    let (attempts, mut victims) = (harness.attempts.clone(), BTreeMap::new());
    harness.simulation.set_frame_delay(move |sender, recipient, frame| {
        match codec::decode(frame) {
            _ if find_liar(&attempts).map(NodeId::Auditor) != Some(sender) => 0,
            Ok(Message::JobFragment(JobFragment { job, round, .. })) => match round {
                SUM_ROUND => MAX_POST_DELAY_MS + MAX_MESSAGE_DELAY_MS,
                RUN_ROUND => MAX_MESSAGE_DELAY_MS,
                _ if has_one_victim && *victims.entry(job).or_insert(recipient) != recipient => 0,
                _ => MAX_MESSAGE_DELAY_MS,
            },
            _ => MAX_POST_DELAY_MS,
        }
    });
}

#[test]
fn auditor_that_nearly_reaches_every_timeout_fails_two_attempts_at_most() {
    for (firm_count, has_one_victim) in [(8, false), (8, true), (12, false), (12, true)] {
        for seed in list_seeds() {
            let mut harness = start_with_breach(create_config(seed, firm_count));
            delay_until_timeouts(&mut harness, has_one_victim);
            let duration_ms = time_breach(&mut harness);
            assert!(
                (1..=2).contains(&harness.list_failed_attempts().len()),
                "{firm_count} firms, seed {seed}: {duration_ms} ms"
            );
            let breach_delay_ms = Schedule::default().checkpoint_interval_ms + duration_ms;
            assert!(
                breach_delay_ms < MAX_BREACH_DELAY_MS,
                "{firm_count} firms, seed {seed}: breach_delay_ms is {breach_delay_ms}"
            );
        }
    }
}

/// Returns the attempts that fail in the computation if every frame takes `latency_ms` plus jitter.
fn count_failed_computations(seed: u64, latency_ms: u64, max_link_delay_ms: u64) -> usize {
    let mut harness = start_with_breach(Config { max_link_delay_ms, ..create_config(seed, 8) });
    harness.simulation.set_frame_delay(move |_, _, _| latency_ms);
    assert!(!harness.evaluate_exposure());
    harness.list_failed_attempts().iter().filter(|it| it.challenge_beacon.is_some()).count()
}

#[test]
fn uniformly_slow_links_fail_no_computation() {
    for seed in list_seeds() {
        assert_eq!(count_failed_computations(seed, 300, 5), 0, "seed {seed}");
        assert_eq!(count_failed_computations(seed, 100, 50), 0, "seed {seed}");
    }
}

#[test]
fn outliers_of_three_seconds_on_all_links_stall_no_checkpoint() {
    // Outliers that fall on one member's links look like a late liar, whose attempt must fail.
    let counts = [0, 1, 2, 3].map(|seed| count_failed_computations(seed, 0, 150));
    assert!(counts.iter().sum::<usize>() <= 3, "the failed computations by seed are {counts:?}");
}

#[test]
fn honest_firm_with_slow_links_stalls_no_checkpoint() {
    for auditor_counts in [vec![1; 7], vec![1; 8], vec![2; 7]] {
        for seed in list_seeds() {
            let config =
                Config { auditor_counts: auditor_counts.clone(), ..create_config(seed, 7) };
            let mut harness = start_with_breach(config);
            let network = harness.simulation.fixture().network.clone();
            let is_remote = move |node| matches!(node, NodeId::Auditor(id) if network.get_firm(id) == network.get_firm(AuditorId(0)));
            harness.simulation.set_frame_delay(move |sender, recipient, _| {
                150 * u64::from(is_remote(sender) != is_remote(recipient))
            });
            let duration_ms = time_breach(&mut harness);
            assert!(duration_ms < 60_000, "{auditor_counts:?}, seed {seed}: {duration_ms} ms");
        }
    }
}

#[test]
fn breach_shows_within_sixty_seconds_despite_outliers_on_all_links() {
    crate::support::sweep_seeds(&[0, 1, 2, 3], |seed| {
        let mut harness =
            start_with_breach(Config { max_link_delay_ms: 150, ..create_config(seed, 8) });
        let breach_delay_ms =
            Schedule::default().checkpoint_interval_ms + time_breach(&mut harness);
        assert!(breach_delay_ms < MAX_BREACH_DELAY_MS, "breach_delay_ms is {breach_delay_ms}");
    });
}

/// Returns the virtual time until a breach shows that is paid at the start of a scheduled checkpoint.
/// It waits for that checkpoint, even beyond the interval, and then for its own.
fn time_breach_during_checkpoint(harness: &mut Harness) -> u64 {
    harness.pay([(GROUP, 1, 1)]);
    harness.wait_until(|it| it.list_attempts().last().is_some_and(|last| last.totals.is_none()));
    harness.pay([(GROUP, 1, DAILY_LIMIT)]);
    let start_ms = harness.simulation.now_ms();
    harness.wait_until(|it| it.reports.iter().flat_map(|it| &it.verdicts).any(|it| !it.exposure));
    harness.simulation.now_ms() - start_ms
}

#[test]
fn breach_during_a_checkpoint_shows_in_time_although_an_auditor_nearly_reaches_every_timeout() {
    for (firm_count, has_one_victim) in [(8, false), (8, true), (12, false), (12, true)] {
        for seed in list_seeds() {
            let mut harness =
                Harness::start(Config::new(seed, firm_count).with_short_day_windows());
            delay_until_timeouts(&mut harness, has_one_victim);
            let breach_delay_ms = time_breach_during_checkpoint(&mut harness);
            assert!(
                breach_delay_ms < MAX_BREACH_DELAY_MS,
                "{firm_count} firms, seed {seed}: breach_delay_ms is {breach_delay_ms}"
            );
        }
    }
}

#[test]
fn breach_during_a_checkpoint_shows_in_time_despite_outliers_on_all_links() {
    for seed in 0..8 {
        let config = Config { max_link_delay_ms: 150, ..Config::new(seed, 8) };
        let mut harness = Harness::start(config.with_short_day_windows());
        let breach_delay_ms = time_breach_during_checkpoint(&mut harness);
        assert!(breach_delay_ms < MAX_BREACH_DELAY_MS, "breach_delay_ms is {breach_delay_ms}");
    }
}
