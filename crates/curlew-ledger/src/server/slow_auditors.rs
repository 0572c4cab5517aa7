//! Finds the slow auditors from the witness's [timings](BatchTiming), and tells from their heartbeats when
//! they may return.
//!
//! Each member's batches are evidence by themselves, since a member can make any holder of its own batches
//! late. One member's suffice if the auditor's own heartbeats confirm them. See journal/slow-firms.md.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::Network;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::lateness::{HostDelays, get_margin_ms};
use curlew_rules::MemberId;

use crate::suspension::is_sufficient_evidence;
use crate::witness::BatchTiming;

/// A batch weighs the time since its member's previous one, up to this.
const MAX_WEIGHT_MS: u64 = 200;
/// A late batch adds this multiple of its weight to a score, and a timely one subtracts its weight. A
/// score thus rises only if over a third are late, which under uniform load at most `f` holders in `n` are.
const LATE_FACTOR: u64 = 2;
/// The score of 600 ms of lateness, which is three of the longest pauses of a busy host.
const SLOW_SCORE: u64 = 1200;
const MAX_SCORE: u64 = 2 * SLOW_SCORE;
/// A score counts for this long after its member's latest batch.
const SCORE_LIFETIME_MS: u64 = 60_000;
/// An auditor stays slow for this long after the latest evidence.
const FINDING_LIFETIME_MS: u64 = 2000;
/// A heartbeat that reports a delay adds [`LATE_FACTOR`] to its host's score, and any other subtracts 1. This
/// takes 4 such heartbeats in a row, or more than a third of all.
const SLOW_HOST_SCORE: u64 = 8;

/// A firm has a holder in every lane, so its auditors together show its lateness sooner than each alone.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Auditor(AuditorId),
    Firm(FirmId),
}

#[derive(Default)]
pub(super) struct SlowAuditors {
    /// The cumulative sums that are above 0.
    scores: BTreeMap<Subject, BTreeMap<MemberId, u64>>,
    /// When each member's latest batch was timed.
    batch_times_ms: BTreeMap<MemberId, u64>,
    /// When each finding expires.
    expiry_times_ms: BTreeMap<AuditorId, u64>,
    /// From each auditor's latest heartbeat.
    delays: BTreeMap<AuditorId, HostDelays>,
    /// The cumulative sums over those heartbeats that are above 0.
    host_scores: BTreeMap<AuditorId, u64>,
    /// Those that the ledger has suspended as slow.
    suspended: BTreeSet<AuditorId>,
}

impl SlowAuditors {
    pub(super) fn handle_timings(
        &mut self,
        now_ms: u64,
        network: &Network,
        timings: &[BatchTiming],
    ) {
        let mut late_subjects = BTreeSet::new();
        for BatchTiming { member, holders, .. } in timings {
            let previous_ms = self.batch_times_ms.insert(*member, now_ms);
            let weight = previous_ms.map_or(MAX_WEIGHT_MS, |it| (now_ms - it).min(MAX_WEIGHT_MS));
            for &(holder, is_late) in holders.iter().filter(|it| !self.suspended.contains(&it.0)) {
                for subject in list_subjects(network, holder) {
                    if is_late {
                        let score =
                            self.scores.entry(subject).or_default().entry(*member).or_default();
                        *score = (*score + LATE_FACTOR * weight).min(MAX_SCORE);
                        late_subjects.insert(subject);
                    } else if let Some(scores) = self.scores.get_mut(&subject)
                        && let Some(score) = scores.remove(member)
                        && score > weight
                    {
                        scores.insert(*member, score - weight);
                    }
                }
            }
        }
        for subject in late_subjects {
            let accusers = self.scores[&subject].iter().filter(|&(member, &score)| {
                score >= SLOW_SCORE && now_ms < self.batch_times_ms[member] + SCORE_LIFETIME_MS
            });
            let accuser_count = accusers.count();
            if accuser_count > 0 {
                let is_sufficient = is_sufficient_evidence(network, accuser_count);
                let auditors = network.auditors().filter(|&auditor| {
                    list_subjects(network, auditor).any(|it| it == subject)
                        && (is_sufficient
                            || self.host_scores.get(&auditor) >= Some(&SLOW_HOST_SCORE))
                });
                self.expiry_times_ms.extend(auditors.map(|it| (it, now_ms + FINDING_LIFETIME_MS)));
            }
        }
    }

    /// A suspended auditor has no batches, so it stays slow while its host is slower than the median one.
    pub(super) fn handle_heartbeat(&mut self, now_ms: u64, auditor: AuditorId, delays: HostDelays) {
        self.delays.insert(auditor, delays);
        let score = self.host_scores.remove(&auditor).unwrap_or_default();
        if self.exceeds_median(delays) {
            self.host_scores.insert(auditor, (score + LATE_FACTOR).min(2 * SLOW_HOST_SCORE));
            if self.suspended.contains(&auditor) {
                self.expiry_times_ms.insert(auditor, now_ms + FINDING_LIFETIME_MS);
            }
        } else if score > 1 {
            self.host_scores.insert(auditor, score - 1);
        }
    }

    fn exceeds_median(&self, delays: HostDelays) -> bool {
        // Most heartbeats are within the least margin, and need no median.
        if delays.get_max_ms() <= get_margin_ms(0) {
            return false;
        }
        let mut delays_ms = Vec::from_iter(self.delays.values().map(|it| it.get_max_ms()));
        let median_ms = *delays_ms.select_nth_unstable(self.delays.len() / 2).1;
        delays.get_max_ms() > median_ms + get_margin_ms(median_ms)
    }

    /// Records which auditors the ledger has `suspended` as slow. They return without their scores.
    pub(super) fn set_suspended(&mut self, network: &Network, suspended: BTreeSet<AuditorId>) {
        for &auditor in suspended.difference(&self.suspended) {
            list_subjects(network, auditor).for_each(|subject| _ = self.scores.remove(&subject));
        }
        self.suspended = suspended;
        self.delays
            .retain(|&auditor, _| network.is_current(curlew_messages::NodeId::Auditor(auditor)));
        self.host_scores.retain(|auditor, _| self.delays.contains_key(auditor));
    }

    pub(super) fn list_auditors(&self, now_ms: u64) -> BTreeSet<AuditorId> {
        let current = self.expiry_times_ms.iter().filter(|&(_, &expiry_ms)| now_ms < expiry_ms);
        current.map(|(&auditor, _)| auditor).collect()
    }
}

fn list_subjects(network: &Network, auditor: AuditorId) -> impl Iterator<Item = Subject> + use<> {
    network.get_firm(auditor).map(Subject::Firm).into_iter().chain([Subject::Auditor(auditor)])
}
