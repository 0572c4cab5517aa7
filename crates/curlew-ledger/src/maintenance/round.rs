//! One step of a job on the ledger: it collects one post from each expected auditor.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{JobId, Losses};
use curlew_messages::{ACCEPTANCE_QUORUM, Network};
use serde::{Deserialize, Serialize};

use super::Context;
use crate::Instant;

/// The lying firms that jobs tolerate.
pub(crate) const MAX_LYING_FIRM_COUNT: usize = 2;
/// How long a round waits, at least, for the last third of its auditors.
const MIN_STRAGGLER_TIMEOUT_MS: u64 = 3000;
/// How long a round waits in all.
const ROUND_TIMEOUT_MS: u64 = 30_000;
/// A timeout spans this many blocks, so that it includes honest proposers.
const MIN_TIMEOUT_BLOCK_COUNT: u64 = 8;

/// The posts of one step. The beacon of the block that closes a round is unpredictable to them.
#[derive(Serialize, Deserialize)]
pub(crate) struct Round<T> {
    job: JobId,
    expected: BTreeSet<AuditorId>,
    pub(crate) posts: BTreeMap<AuditorId, T>,
    pub(crate) opened_at: Instant,
    timeout_ms: u64,
    min_straggler_timeout_ms: u64,
    /// When more than two thirds of the expected auditors had posted.
    majority_at: Option<Instant>,
}

impl<T> Round<T> {
    pub(crate) fn open(
        now: Instant,
        job: JobId,
        expected: impl IntoIterator<Item = AuditorId>,
    ) -> Self {
        let expected = expected.into_iter().collect();
        Self {
            job,
            expected,
            posts: BTreeMap::new(),
            opened_at: now,
            timeout_ms: ROUND_TIMEOUT_MS,
            min_straggler_timeout_ms: MIN_STRAGGLER_TIMEOUT_MS,
            majority_at: None,
        }
    }

    /// Opens a round of all auditors that have no permanent loss in `losses`.
    pub(crate) fn open_for_all(context: &Context<'_>, job: JobId, losses: &Losses) -> Self {
        Self::open(
            context.now,
            job,
            context.network.auditors().filter(|&id| !losses.is_permanent(id)),
        )
    }

    /// Waits `timeout_ms` in all.
    pub(crate) fn with_timeout(self, timeout_ms: u64) -> Self {
        Self { timeout_ms, ..self }
    }

    /// Waits `extra_ms` longer for stragglers, which can themselves be waiting for a message.
    pub(crate) fn extend_straggler_timeout(self, extra_ms: u64) -> Self {
        Self { min_straggler_timeout_ms: self.min_straggler_timeout_ms + extra_ms, ..self }
    }

    /// Whether `auditor` is expected and has not posted.
    pub(crate) fn is_awaited(&self, auditor: AuditorId) -> bool {
        self.expected.contains(&auditor) && !self.posts.contains_key(&auditor)
    }

    /// Records the first post of an expected `auditor`.
    pub(crate) fn add_post(&mut self, now: Instant, auditor: AuditorId, post: T) {
        if self.expected.contains(&auditor) {
            self.posts.entry(auditor).or_insert(post);
            if 3 * self.posts.len() > 2 * self.expected.len() {
                self.majority_at.get_or_insert(now);
            }
        }
    }

    /// The time until two thirds of the expected auditors had posted, or else until `now`.
    pub(crate) fn get_majority_ms(&self, now: Instant) -> u64 {
        self.majority_at.unwrap_or(now).confirmed_ms - self.opened_at.confirmed_ms
    }

    /// The time since two thirds of the expected auditors had posted, or 0.
    pub(crate) fn get_straggler_delay_ms(&self, now: Instant) -> u64 {
        now.confirmed_ms - self.majority_at.unwrap_or(now).confirmed_ms
    }

    /// The expected auditors without a post.
    pub(crate) fn list_absent(&self) -> impl Iterator<Item = AuditorId> {
        self.expected.iter().copied().filter(|auditor| !self.posts.contains_key(auditor))
    }

    /// The absent auditors that can still post, because they have not restarted during the job.
    pub(crate) fn list_stragglers(&self, context: &Context<'_>) -> impl Iterator<Item = AuditorId> {
        self.list_absent().filter(|&auditor| !context.jobs.has_left(self.job, auditor))
    }

    /// Whether every straggler is unresponsive or has timed out.
    pub(crate) fn is_closed(&self, context: &Context<'_>) -> bool {
        self.is_closed_with(context, true)
    }

    /// Like [`Self::is_closed`], but no straggler times out unless it `may_time_out`.
    pub(crate) fn is_closed_with(&self, context: &Context<'_>, may_time_out: bool) -> bool {
        self.list_stragglers(context).all(|auditor| context.is_unresponsive(auditor))
            || may_time_out && self.is_exhausted(context)
    }

    /// Whether every straggler has timed out, for a step that fails without a single post. Their
    /// timeout grows with the time that the others took, so it suits any job size.
    pub(crate) fn is_exhausted(&self, context: &Context<'_>) -> bool {
        let now = context.now;
        let has_elapsed = |since: Instant, timeout_ms| {
            now.confirmed_ms - since.confirmed_ms >= timeout_ms
                && now.height - since.height >= MIN_TIMEOUT_BLOCK_COUNT
        };
        self.list_stragglers(context).next().is_none()
            || has_elapsed(self.opened_at, self.timeout_ms)
            || self.majority_at.is_some_and(|majority_at| {
                let majority_ms = self.get_majority_ms(now);
                has_elapsed(majority_at, self.min_straggler_timeout_ms.max(2 * majority_ms))
            })
    }
}

/// Returns the argument of [`Round::extend_straggler_timeout`] for stragglers that wait `timeout_ms` on
/// their own clocks. The round then waits at least half as long again, because Byzantine proposers can
/// make the confirmed time run a quarter too fast, and an auditor's clock can be slow.
pub(crate) fn add_drift_margin(timeout_ms: u64) -> u64 {
    timeout_ms + (timeout_ms / 2).saturating_sub(MIN_STRAGGLER_TIMEOUT_MS)
}

/// Whether the claims of `claim_count` firms, too few to use a row, can be true. Its other holders
/// must be among the firms that are absent or have losses or corruption, or be liars that deny it.
pub(crate) fn is_credible_partial_claim(claim_count: usize, missing_firm_count: usize) -> bool {
    claim_count > MAX_LYING_FIRM_COUNT
        || claim_count > 0
            && claim_count + missing_firm_count + MAX_LYING_FIRM_COUNT >= ACCEPTANCE_QUORUM
}

/// What limits the number of a row's holders that claim it, besides absences, losses and corruption.
#[derive(Clone, Copy)]
pub(crate) struct ClaimBounds {
    /// Whether some rows may have only 6 holders.
    pub(crate) has_unacknowledged_seats: bool,
    /// The holders that may deny a row. A lost holder counts as one of them.
    pub(crate) liar_count: usize,
}

impl ClaimBounds {
    /// Whether a row with 4 holders can lack any claim, if `absent_firm_count` firms have an absent
    /// auditor and `missing_firm_count` have one that is absent or has losses or corruption.
    pub(crate) fn may_miss_rows(self, absent_firm_count: usize, missing_firm_count: usize) -> bool {
        let holder_count = COMMITTEE_SIZE - usize::from(self.has_unacknowledged_seats);
        absent_firm_count >= THRESHOLD
            && missing_firm_count.max(absent_firm_count + self.liar_count) >= holder_count
    }
}

/// Returns the number of distinct firms among `auditors`.
pub(crate) fn count_firms(
    network: &Network,
    auditors: impl IntoIterator<Item = AuditorId>,
) -> usize {
    auditors.into_iter().map(|auditor| network.get_firm(auditor)).collect::<BTreeSet<_>>().len()
}

/// Returns the items that the auditors of at least `min_firm_count` firms report.
pub(crate) fn collect_confirmed<'a, T: Copy + Ord + 'a>(
    network: &Network,
    min_firm_count: usize,
    reports: impl IntoIterator<Item = (AuditorId, impl IntoIterator<Item = &'a T>)>,
) -> BTreeSet<T> {
    let mut reporters = BTreeMap::<T, Vec<AuditorId>>::new();
    for (reporter, items) in reports {
        items.into_iter().for_each(|&item| reporters.entry(item).or_default().push(reporter));
    }
    reporters.retain(|_, ids| count_firms(network, ids.iter().copied()) >= min_firm_count);
    reporters.into_keys().collect()
}
