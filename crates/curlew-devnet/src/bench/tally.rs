//! The counts and latencies of a run. Times are offsets from its start.

use std::collections::hash_map::Entry;
use std::time::Duration;

use curlew_rules::Outcome;
use foldhash::HashMap;
use serde::Serialize;

use super::latency::{LatencyHistogram, Timeline};

/// What happened to the scheduled payments.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Counts {
    /// Distinct payments sent to a gateway.
    pub submitted: u64,
    /// Payments that the ledger accepted.
    pub accepted: u64,
    /// Payments that were still refused after half of the timeout.
    pub refused: u64,
    /// Those among them that their gateway rejected as invalid or as a conflict.
    pub rejected: u64,
    /// Payments that got their verdicts.
    pub audited: u64,
    /// Verdicts that differ from the plaintext evaluation or from the verdict listing.
    pub wrong_verdicts: u64,
    /// Submitted payments that had neither a verdict nor a refusal at their timeout.
    pub missing_verdicts: u64,
    /// Verdicts that the verdict listing did not show within the timeout.
    pub unlisted_verdicts: u64,
    /// Verdicts under a policy version that was replaced before it could be downloaded.
    pub unchecked_verdicts: u64,
    /// Payments that waited in the backlog for the whole timeout.
    pub unsent: u64,
    /// Submissions of a payment that had been refused.
    pub resubmissions: u64,
    /// Verdicts that fail `counterparty_limit`.
    pub limit_failures: u64,
    /// Verdicts that fail `sanctions`.
    pub sanctions_failures: u64,
    /// Voids that the generator asked for, and that succeeded.
    pub voided: u64,
    /// Those whose payments were final.
    pub late_voids: u64,
}

/// A verdict as one source reported it.
#[derive(Clone, Copy, Debug)]
pub struct Observation {
    /// The scheduled time if the source is a submission, and the arrival if it is the listing.
    pub time: Duration,
    /// The policy version that the verdict names.
    pub policy_version: u64,
    /// The verdict.
    pub outcome: Outcome,
}

/// The results so far.
#[derive(Debug)]
pub struct Tally {
    /// What happened to the payments.
    pub counts: Counts,
    /// From the scheduled time to acceptance.
    pub accept_latencies: LatencyHistogram,
    /// From the scheduled time to the verdict in the submission's response.
    pub verdict_latencies: LatencyHistogram,
    /// From the scheduled time to the verdict in the listing.
    pub listed_latencies: LatencyHistogram,
    /// From the request of a void to its result.
    pub void_latencies: LatencyHistogram,
    /// The verdicts of submissions by second.
    pub timeline: Timeline,
    /// Verdicts that only their submission has reported, by position.
    awaiting_listing: HashMap<u64, Observation>,
    /// Verdicts that only the listing has reported, which include those of other clients.
    awaiting_submission: HashMap<u64, Observation>,
}

impl Default for Tally {
    fn default() -> Self {
        Self {
            counts: Counts::default(),
            accept_latencies: LatencyHistogram::new(3),
            verdict_latencies: LatencyHistogram::new(3),
            listed_latencies: LatencyHistogram::new(3),
            void_latencies: LatencyHistogram::new(3),
            timeline: Timeline::default(),
            awaiting_listing: HashMap::default(),
            awaiting_submission: HashMap::default(),
        }
    }
}

impl Tally {
    /// Records an acceptance `latency` after the payment's scheduled time.
    pub fn record_acceptance(&mut self, latency: Duration) {
        self.counts.accepted += 1;
        self.accept_latencies.record(latency);
    }

    /// Counts a verdict that a submission reported at `now`.
    pub fn count_verdict(&mut self, submitted: Observation, now: Duration) {
        let [_, counterparty_limit, sanctions] = submitted.outcome.to_bits();
        self.counts.audited += 1;
        self.counts.limit_failures += u64::from(!counterparty_limit);
        self.counts.sanctions_failures += u64::from(!sanctions);
        self.verdict_latencies.record(now.saturating_sub(submitted.time));
        self.timeline.record_verdict(submitted.time, now);
    }

    /// Like [`Self::count_verdict`], for a verdict that the listing must show too.
    pub fn record_verdict(&mut self, position: u64, submitted: Observation, now: Duration) {
        self.count_verdict(submitted, now);
        match (self.awaiting_submission.remove(&position), self.awaiting_listing.entry(position)) {
            (Some(listed), _) => self.match_observations(submitted, listed),
            (None, Entry::Vacant(entry)) => drop(entry.insert(submitted)),
            // Two payments cannot share a position.
            (None, Entry::Occupied(_)) => self.counts.wrong_verdicts += 1,
        }
    }

    /// Records a verdict of the listing.
    pub fn record_listing(&mut self, position: u64, listed: Observation) {
        match self.awaiting_listing.remove(&position) {
            Some(submitted) => self.match_observations(submitted, listed),
            None => drop(self.awaiting_submission.insert(position, listed)),
        }
    }

    /// Records a payment that is given up without a verdict `latency` after its scheduled time.
    /// That lower bound enters the percentiles, so that lost payments cannot improve them.
    pub fn record_abandonment(&mut self, latency: Duration, is_accepted: bool) {
        if !is_accepted {
            self.accept_latencies.record(latency);
        }
        self.verdict_latencies.record(latency);
        self.listed_latencies.record(latency);
    }

    /// Whether a verdict has yet to appear in the listing.
    pub fn is_awaiting_listing(&self) -> bool {
        !self.awaiting_listing.is_empty()
    }

    /// Gives up the unmatched verdicts that are older than `max_age` at `now`.
    pub fn expire_observations(&mut self, now: Duration, max_age: Duration) {
        let is_expired = |_: &u64, entry: &mut Observation| entry.time + max_age <= now;
        self.awaiting_submission.extract_if(is_expired).for_each(drop);
        for (_, submitted) in self.awaiting_listing.extract_if(is_expired) {
            self.counts.unlisted_verdicts += 1;
            self.listed_latencies.record(now - submitted.time);
        }
    }

    fn match_observations(&mut self, submitted: Observation, listed: Observation) {
        self.listed_latencies.record(listed.time.saturating_sub(submitted.time));
        let differs = (submitted.policy_version, submitted.outcome)
            != (listed.policy_version, listed.outcome);
        self.counts.wrong_verdicts += u64::from(differs);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn observe(time_ms: u64, outcome: Outcome) -> Observation {
        Observation { time: Duration::from_millis(time_ms), policy_version: 1, outcome }
    }

    #[test]
    fn listing_is_compared_with_the_submission_in_either_order() {
        let mut tally = Tally::default();
        tally.record_listing(1, observe(2, Outcome::PASS));
        tally.record_verdict(1, observe(1, Outcome::PASS), Duration::from_millis(3));
        tally.record_verdict(2, observe(1, Outcome::PASS), Duration::from_millis(3));
        assert_eq!((tally.counts.wrong_verdicts, tally.is_awaiting_listing()), (0, true));
        tally.record_listing(2, observe(3, Outcome::IllFormed));
        assert_eq!((tally.counts.wrong_verdicts, tally.is_awaiting_listing()), (1, false));
        assert_eq!(tally.listed_latencies.get_quantile_ms(1.0), Some(2.0));
    }

    #[test]
    fn verdict_that_is_never_listed_is_counted_with_its_age() {
        let mut tally = Tally::default();
        tally.record_verdict(1, observe(0, Outcome::PASS), Duration::from_millis(1));
        tally.expire_observations(Duration::from_millis(1), Duration::from_millis(2));
        assert_eq!(tally.counts.unlisted_verdicts, 0);
        tally.expire_observations(Duration::from_millis(2), Duration::from_millis(2));
        assert_eq!(tally.counts.unlisted_verdicts, 1);
        assert_eq!(tally.listed_latencies.get_quantile_ms(1.0), Some(2.0));
    }
}
