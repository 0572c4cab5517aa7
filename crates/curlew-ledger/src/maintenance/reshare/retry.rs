//! How the attempts at one piece differ, so that no single liar can fail them all.
//!
//! Evidence does not always identify a liar, but the liar is among the few auditors that it points
//! to. An attempt without the right one moves every row that has 5 other holders.

use std::collections::BTreeMap;

use curlew_messages::genesis::FirmId;
use serde::{Deserialize, Serialize};

use super::campaign::Progress;
use crate::maintenance::round::compute_retry_delay_ms;

const MIN_RECEIVE_TIMEOUT_MS: u64 = 4000;
/// The strikes at which a firm is omitted. An omission weakens the check of values, so it follows the
/// attempts in which the evidence can lead to an eviction.
const OMISSION_STRIKE_COUNT: u32 = 3;
/// The consecutive attempts without a moved row after which a piece yields to other work.
const STALL_FAILURE_COUNT: u32 = 4;
/// No cycle of strategies has this length, so each of them gets long timeouts at times.
const LONG_ATTEMPT_PERIOD: u32 = 5;

/// Who takes part in an attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Strategy {
    /// Suspects deal last, and evicted auditors count as absent.
    #[default]
    Normal,
    /// This firm's holders count as absent too.
    Omitting(FirmId),
    /// Suspects and evicted auditors take part like any holder. A liar can make all other holders
    /// of a row suspects, and a row can depend on an honest holder that a fault got evicted.
    Lenient,
}

/// The evidence against a firm since it was last omitted.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Score {
    /// The attempts that named it.
    strike_count: u32,
    /// The sum of the firms that named it.
    reporter_count: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Retries {
    pub(super) attempt_count: u32,
    /// The number of consecutive attempts that moved nothing.
    pub(super) failure_count: u32,
    /// That of the next attempt.
    pub(super) strategy: Strategy,
    pub(super) due_ms: u64,
    scores: BTreeMap<FirmId, Score>,
    /// Whether the last attempt named a firm.
    has_suspect: bool,
}

impl Retries {
    /// It grows after attempts that moved nothing, in case the network is just slow. Once that has
    /// not helped against a named firm, most attempts are short again, since they hold a lock.
    pub(super) fn get_receive_timeout(&self) -> u64 {
        let is_short = self.is_stalled()
            && self.has_suspect
            && !self.failure_count.is_multiple_of(LONG_ATTEMPT_PERIOD);
        MIN_RECEIVE_TIMEOUT_MS << if is_short { 0 } else { self.failure_count.min(2) }
    }

    /// Whether every strategy has had its turn without effect.
    pub(super) fn is_stalled(&self) -> bool {
        self.failure_count >= STALL_FAILURE_COUNT
    }

    /// Schedules the attempt after one that left work behind. `count_prior_strikes` returns the
    /// strikes that a firm has in addition, once an attempt names it.
    pub(super) fn record_attempt(
        &mut self,
        now_ms: u64,
        progress: &Progress,
        count_prior_strikes: impl Fn(FirmId) -> u32,
    ) {
        self.attempt_count += 1;
        self.failure_count = if progress.moved_count == 0 { self.failure_count + 1 } else { 0 };
        // A stalled piece leaves its range unlocked for at least half of the time.
        let min_delay_ms = if self.is_stalled() { progress.duration_ms } else { 0 };
        self.due_ms = now_ms + compute_retry_delay_ms(self.failure_count / 2).max(min_delay_ms);
        self.has_suspect = !progress.named_firms.is_empty();
        for (&firm, &reporter_count) in &progress.named_firms {
            let prior = Score { strike_count: count_prior_strikes(firm), reporter_count: 0 };
            let score = self.scores.entry(firm).or_insert(prior);
            score.strike_count += 1;
            score.reporter_count += reporter_count;
        }
        let worst = self.scores.iter().max_by_key(|&(_, score)| score);
        let omitted = worst.filter(|(_, score)| score.strike_count >= OMISSION_STRIKE_COUNT);
        // No omission follows another, since a row with 5 holders needs them all.
        self.strategy = match (self.strategy, omitted) {
            (Strategy::Normal | Strategy::Lenient, Some((&firm, _)))
                if !self.is_stalled() || self.strategy == Strategy::Normal =>
            {
                self.scores.remove(&firm);
                Strategy::Omitting(firm)
            }
            (Strategy::Normal | Strategy::Omitting(_), _) if self.failure_count >= 2 => {
                Strategy::Lenient
            }
            _ => Strategy::Normal,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the state after each of 12 attempts of 20 s that move nothing and name `firms`.
    fn fail_attempts(firms: &[FirmId]) -> Vec<Retries> {
        let named_firms = firms.iter().map(|&firm| (firm, 4)).collect();
        let progress = Progress { named_firms, duration_ms: 20_000, ..Progress::default() };
        let mut retries = Retries::default();
        let fail = |_| {
            retries.record_attempt(0, &progress, |_| 0);
            retries.clone()
        };
        (0..12).map(fail).collect()
    }

    #[test]
    fn stalled_piece_still_tries_every_strategy_and_every_named_firm() {
        let states = fail_attempts(&[FirmId(1), FirmId(2)]);
        let strategies = Vec::from_iter(states[3..].iter().map(|retries| retries.strategy));
        let omissions = [1, 2].map(|index| Strategy::Omitting(FirmId(index)));
        for expected in [Strategy::Normal, Strategy::Lenient].into_iter().chain(omissions) {
            assert!(strategies.contains(&expected), "{strategies:?}");
        }
    }

    #[test]
    fn stalled_piece_releases_its_lock_and_waits_long_only_for_a_slow_network() {
        let list_timeouts = |firms: &[FirmId]| {
            let states = fail_attempts(firms);
            assert!(states[..3].iter().all(|retries| retries.due_ms <= 500));
            assert!(states[3..].iter().all(|retries| retries.due_ms >= 20_000));
            Vec::from_iter(states[..6].iter().map(|retries| retries.get_receive_timeout() / 1000))
        };
        assert_eq!(list_timeouts(&[]), [8, 16, 16, 16, 16, 16]);
        assert_eq!(list_timeouts(&[FirmId(1)]), [8, 16, 16, 4, 16, 4]);
    }
}
