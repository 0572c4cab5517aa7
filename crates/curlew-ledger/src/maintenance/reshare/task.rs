//! A range that a campaign moves, and how its attempts differ so that no Byzantine holder fails them all.
//!
//! The reports of a failed job do not always identify that holder, but it is among the few that they
//! name. An attempt without it moves every row that has 5 other holders.

use std::collections::BTreeMap;

use curlew_messages::Network;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::reshare::RepairMode;
use curlew_timers::compute_backoff_ms;
use serde::{Deserialize, Serialize};

use super::campaign::Progress;
use super::compat::aborts::AbortHistory;
use crate::maintenance::driver::{Backoff, RangeTask, TaskDetails};

const MIN_RECEIVE_TIMEOUT_MS: u64 = 4000;
const BACKOFF: Backoff =
    Backoff { min_failure_count: 0, doubling_period: 2, delay_ms: 250..=60_000 };
/// The [`FaultScore::attempt_count`] at which a firm's holders are excluded. That weakens the check of
/// values, so it follows the attempts in which the reports can lead to an eviction.
const EXCLUSION_ATTEMPT_COUNT: u32 = 3;
/// The consecutive attempts without a moved row after which a task yields to other work.
const STALL_FAILURE_COUNT: u32 = 4;
/// Every fifth attempt of a stalled task has the long timeout. The strategies repeat after 2 or 3
/// attempts, so each of them gets it in turn.
const LONG_ATTEMPT_PERIOD: u32 = 5;
/// How long a row with 4 participating holders waits for a fifth, which allows a stronger check.
const FIFTH_HOLDER_TIMEOUT_MS: u64 = 30_000;
/// The most pairs that a search omits between two other attempts, which bounds the delay of those.
const MAX_CONSECUTIVE_PAIR_COUNT: u8 = 7;

pub(super) type ReshareTask = RangeTask<ReshareDetails>;

/// Which old holders take part in an attempt.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Strategy {
    /// Suspects deal last, and evicted auditors count as absent.
    #[default]
    Normal,
    /// This firm's holders count as absent too.
    ExcludeFirm(FirmId),
    /// Suspects and evicted auditors take part like any holder. A Byzantine dealer can make all other
    /// holders of a row suspects, and a row can depend on an honest holder that a fault got evicted.
    IncludeAll,
    /// Like [`Self::ExcludeFirm`], and a row that is left with 4 holders moves if its tags match.
    OmitFifthHolder(FirmId),
    /// Like [`Self::OmitFifthHolder`] for two firms. Evicted auditors take part, since two liars can get an
    /// honest holder evicted.
    OmitPair([FirmId; 2]),
}

impl Strategy {
    pub(super) fn excludes_auditor(self, network: &Network, auditor: AuditorId) -> bool {
        let firms = match self {
            Self::Normal | Self::IncludeAll => return false,
            Self::ExcludeFirm(firm) | Self::OmitFifthHolder(firm) => [firm; 2],
            Self::OmitPair(firms) => firms,
        };
        network.get_firm(auditor).is_some_and(|firm| firms.contains(&firm))
    }

    /// Whether the attempt tests one of several candidates for the liars.
    pub(super) fn is_search(self) -> bool {
        matches!(self, Self::OmitFifthHolder(_) | Self::OmitPair(_))
    }
}

/// The reports against a firm since its last exclusion.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct FaultScore {
    /// The number of attempts that named the firm.
    attempt_count: u32,
    /// The number of firms that named it, summed over those attempts.
    reporter_count: u32,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct ReshareDetails {
    /// The pass: the task moves the rows with at most this many holders.
    pub(super) max_holder_count: u8,
    /// The strategy of the next attempt.
    pub(super) strategy: Strategy,
    scores: BTreeMap<FirmId, FaultScore>,
    /// Whether the last attempt named a firm.
    has_suspect: bool,
    /// The rows that the last attempt failed to move.
    pub(super) exception_count: u64,
    /// The most rows whose tags have failed in one attempt.
    pub(super) failed_tag_count: u64,
    /// The ledger time at which an attempt first failed to move a row.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) first_failure_ms: Option<u64>,
    /// Those of [`Progress::inconsistent_firms`] that no attempt has omitted yet.
    #[serde(with = "curlew_messages::codec::since_v3")]
    inconsistent_firms: Vec<FirmId>,
    /// The strategy that follows those attempts.
    #[serde(with = "curlew_messages::codec::since_v3")]
    deferred_strategy: Strategy,
    /// Those of [`Progress::inconsistent_pairs`] that no attempt has omitted yet.
    #[serde(with = "curlew_messages::codec::since_v3")]
    inconsistent_pairs: Vec<[FirmId; 2]>,
    /// How many of them are omitted before `deferred_strategy`.
    #[serde(with = "curlew_messages::codec::since_v3")]
    remaining_pair_count: u8,
    /// The sum of [`Progress::named_firms`] over all attempts since `first_failure_ms`.
    #[serde(with = "curlew_messages::codec::since_v3")]
    report_counts: BTreeMap<FirmId, u64>,
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) aborts: AbortHistory,
    /// The consecutive attempts that were complete, except that their stranded rows needed a census.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) unconfirmed_attempt_count: u32,
    /// The transactions without a verdict in the task's batches, at the start of the last attempt.
    #[serde(with = "curlew_messages::codec::since_v5")]
    pub(super) undecided_count: usize,
    /// Whether the task lies in a stuck batch, and waits until that number differs from the present one.
    #[serde(with = "curlew_messages::codec::since_v5")]
    pub(super) awaits_verdicts: bool,
}

impl ReshareDetails {
    pub(super) fn new(max_holder_count: u8) -> Self {
        Self { max_holder_count, ..Self::default() }
    }

    fn pop_search_strategy(&mut self) -> Option<Strategy> {
        self.inconsistent_firms.pop().map(Strategy::OmitFifthHolder).or_else(|| {
            self.remaining_pair_count = self.remaining_pair_count.checked_sub(1)?;
            // The victims of withheld messages vary between attempts, and the liars do not.
            let count_reports = |&index: &usize| -> u64 {
                self.inconsistent_pairs[index]
                    .iter()
                    .filter_map(|it| self.report_counts.get(it))
                    .sum()
            };
            let index = (0..self.inconsistent_pairs.len()).max_by_key(count_reports)?;
            Some(Strategy::OmitPair(self.inconsistent_pairs.remove(index)))
        })
    }
}

impl TaskDetails for ReshareDetails {
    fn split_off(&mut self, _: u64) -> Self {
        Self {
            exception_count: 0,
            failed_tag_count: 0,
            aborts: AbortHistory::default(),
            unconfirmed_attempt_count: 0,
            ..self.clone()
        }
    }
}

impl ReshareTask {
    /// The timeout grows after attempts that moved nothing, in case the network is slow. Once that has
    /// not helped against a named firm, most attempts are short again, since they hold a lock.
    pub(super) fn get_receive_timeout(&self) -> u64 {
        let failure_count = self.retry.failure_count;
        let is_short = self.is_stalled()
            && self.details.has_suspect
            && !failure_count.is_multiple_of(LONG_ATTEMPT_PERIOD);
        let doubling_count = if is_short { 0 } else { failure_count };
        compute_backoff_ms(MIN_RECEIVE_TIMEOUT_MS, 4 * MIN_RECEIVE_TIMEOUT_MS, doubling_count)
    }

    /// Returns the least repair mode of an attempt at the ledger time `now_ms`.
    pub(super) fn get_repair_mode(&self, now_ms: u64) -> RepairMode {
        match self.details.first_failure_ms {
            Some(time_ms) if now_ms >= time_ms + FIFTH_HOLDER_TIMEOUT_MS => RepairMode::CheckTags,
            _ => RepairMode::Normal,
        }
    }

    /// Whether every strategy has been tried without moving a row.
    pub(super) fn is_stalled(&self) -> bool {
        self.retry.failure_count >= STALL_FAILURE_COUNT
    }

    /// Schedules the attempt after one with incomplete `progress`. `get_initial_score` returns the
    /// [`FaultScore::attempt_count`] that a firm starts from when an attempt first names it.
    pub(super) fn schedule_retry(
        &mut self,
        now_ms: u64,
        progress: &Progress,
        get_initial_score: impl Fn(FirmId) -> u32,
    ) {
        if self.details.first_failure_ms.is_some() {
            for (&firm, &reporter_count) in &progress.named_firms {
                *self.details.report_counts.entry(firm).or_default() += u64::from(reporter_count);
            }
        }
        // The omissions of one search count as one attempt, so that all precede a repair's timeout.
        if self.details.strategy.is_search() {
            self.details.strategy = self.details.deferred_strategy;
            self.retry.due_ms = now_ms + BACKOFF.compute_delay_ms(self.retry.failure_count);
        } else {
            self.select_strategy(now_ms, progress, get_initial_score);
            self.details.inconsistent_firms.clone_from(&progress.inconsistent_firms);
            // The other strategies get past a lone liar, and leave its rows more holders.
            if self.is_stalled() {
                self.details.remaining_pair_count = MAX_CONSECUTIVE_PAIR_COUNT;
                if self.details.inconsistent_pairs.is_empty() {
                    self.details.inconsistent_pairs.clone_from(&progress.inconsistent_pairs);
                }
            }
        }
        if let Some(strategy) = self.details.pop_search_strategy() {
            self.details.deferred_strategy =
                std::mem::replace(&mut self.details.strategy, strategy);
            self.retry.due_ms = now_ms + if self.is_stalled() { progress.duration_ms } else { 0 };
        }
    }

    fn select_strategy(
        &mut self,
        now_ms: u64,
        progress: &Progress,
        get_initial_score: impl Fn(FirmId) -> u32,
    ) {
        self.retry.record_attempt(now_ms, progress.moved_count > 0, &BACKOFF);
        let is_stalled = self.is_stalled();
        // A stalled task leaves its range unlocked for at least half of the time.
        if is_stalled {
            self.retry.due_ms = self.retry.due_ms.max(now_ms + progress.duration_ms);
        }
        let ReshareDetails { strategy, scores, has_suspect, .. } = &mut self.details;
        *has_suspect = !progress.named_firms.is_empty();
        for (&firm, &reporter_count) in &progress.named_firms {
            let initial = FaultScore { attempt_count: get_initial_score(firm), reporter_count: 0 };
            let score = scores.entry(firm).or_insert(initial);
            score.attempt_count += 1;
            score.reporter_count += reporter_count;
        }
        let highest = scores.iter().max_by_key(|&(_, score)| score);
        let excluded = highest.filter(|(_, score)| score.attempt_count >= EXCLUSION_ATTEMPT_COUNT);
        // No exclusion follows another, since a row with 5 holders needs them all.
        *strategy = match (*strategy, excluded) {
            (Strategy::Normal | Strategy::IncludeAll, Some((&firm, _)))
                if !is_stalled || *strategy == Strategy::Normal =>
            {
                scores.remove(&firm);
                Strategy::ExcludeFirm(firm)
            }
            (Strategy::Normal | Strategy::ExcludeFirm(_), _) if self.retry.failure_count >= 2 => {
                Strategy::IncludeAll
            }
            _ => Strategy::Normal,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the state after each of 12 attempts of 20 s that move nothing and name `firms`.
    fn fail_attempts(firms: &[FirmId]) -> Vec<ReshareTask> {
        let named_firms = firms.iter().map(|&firm| (firm, 4)).collect();
        let progress = Progress { named_firms, duration_ms: 20_000, ..Progress::default() };
        let mut task = ReshareTask::default();
        let fail = |_| {
            task.schedule_retry(0, &progress, |_| 0);
            task.clone()
        };
        (0..12).map(fail).collect()
    }

    #[test]
    fn stalled_task_still_tries_every_strategy_and_every_named_firm() {
        let states = fail_attempts(&[FirmId(1), FirmId(2)]);
        let strategies = Vec::from_iter(states[3..].iter().map(|task| task.details.strategy));
        let exclusions = [1, 2].map(|index| Strategy::ExcludeFirm(FirmId(index)));
        for expected in [Strategy::Normal, Strategy::IncludeAll].into_iter().chain(exclusions) {
            assert!(strategies.contains(&expected), "{strategies:?}");
        }
    }

    #[test]
    fn search_first_omits_the_pair_with_the_most_reports_in_all_attempts() {
        let pairs = (0..7).flat_map(|last| (0..last).map(move |first| [first, last].map(FirmId)));
        let mut task = ReshareTask::default();
        task.details.first_failure_ms = Some(0);
        for victim in [0, 2, 5, 6] {
            let named_firms = [(1, 2), (3, 2), (victim, 4)].map(|it| (FirmId(it.0), it.1)).into();
            let inconsistent_pairs = pairs.clone().collect();
            let progress = Progress { named_firms, inconsistent_pairs, ..Progress::default() };
            task.schedule_retry(0, &progress, |_| 0);
        }
        assert_eq!(task.details.strategy, Strategy::OmitPair([1, 3].map(FirmId)));
    }

    #[test]
    fn stalled_task_releases_its_lock_and_waits_long_only_for_a_slow_network() {
        let list_timeouts = |firms: &[FirmId]| {
            let states = fail_attempts(firms);
            assert!(states[..3].iter().all(|task| task.retry.due_ms <= 500));
            assert!(states[3..].iter().all(|task| task.retry.due_ms >= 20_000));
            Vec::from_iter(states[..6].iter().map(|task| task.get_receive_timeout() / 1000))
        };
        assert_eq!(list_timeouts(&[]), [8, 16, 16, 16, 16, 16]);
        assert_eq!(list_timeouts(&[FirmId(1)]), [8, 16, 16, 4, 16, 4]);
    }
}
