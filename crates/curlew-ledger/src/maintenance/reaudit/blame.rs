//! Which auditors a re-audit avoids. An abort proves nothing about its cause, so these are guesses.
//! A wrong one costs time and weakens no check, since every committee still spans 7 firms.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::genesis::{AuditorId, FirmId, MAX_AUDITOR_COUNT};
use curlew_messages::maintenance::{JobId, PositionSet};
use curlew_messages::roster::Status;
use curlew_messages::{Network, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::maintenance::round::count_firms;

/// Failure rates are in millionths.
const FULL_RATE: u64 = 1_000_000;

/// The evidence of all jobs of one re-audit.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Blame {
    pub(super) rates: FailureRates,
    /// The firms that have signed a false verdict. With 3 of them nearly every committee fails, so
    /// the rates do not separate them from honest firms.
    pub(super) false_voters: BTreeSet<FirmId>,
    /// The pairs of which one found the other silent, in both orders. Either may be the liar, and no
    /// committee with both succeeds.
    disputes: BTreeSet<(AuditorId, AuditorId)>,
}

impl From<FailureRates> for Blame {
    fn from(rates: FailureRates) -> Self {
        Self { rates, ..Self::default() }
    }
}

impl Blame {
    /// Records which peer each auditor of a job found silent first. A job without verdicts replaces the
    /// earlier disputes, or a stale one could use up the only spare firm.
    pub(super) fn record_disputes(
        &mut self,
        reports: impl Iterator<Item = (AuditorId, AuditorId)>,
        has_verdicts: bool,
    ) {
        if !has_verdicts || self.disputes.len() > 2 * MAX_AUDITOR_COUNT {
            self.disputes.clear();
        }
        self.disputes
            .extend(reports.flat_map(|(reporter, peer)| [(reporter, peer), (peer, reporter)]));
    }

    /// Returns one side of each dispute: the one that comes first in `ranking`.
    fn select_disputants(&self, ranking: &[(u64, AuditorId)]) -> Vec<AuditorId> {
        let mut selected = Vec::new();
        for &(_, auditor) in ranking {
            let mut disputes =
                self.disputes.range((auditor, AuditorId(0))..=(auditor, AuditorId(u16::MAX)));
            if disputes.any(|(_, peer)| !selected.contains(peer)) {
                selected.push(auditor);
            }
        }
        selected
    }

    /// Returns, in ascending order, those of `auditors` that get no seat after `job`: the false voters,
    /// the `silent` ones, one side of each dispute, then those that fail most often.
    pub(super) fn select_avoided(
        &self,
        network: &Network,
        job: JobId,
        auditors: impl Iterator<Item = AuditorId> + Clone,
        silent: &[AuditorId],
    ) -> Vec<AuditorId> {
        let (liars, others): (Vec<_>, Vec<_>) = auditors.clone().partition(|&auditor| {
            network.get_firm(auditor).is_some_and(|firm| self.false_voters.contains(&firm))
        });
        let ranking = self.rates.rank_auditors(job, others.into_iter());
        let suspects =
            [silent, &self.select_disputants(&ranking), &select_outliers(&ranking)].concat();
        select_dispensable(network, auditors, &liars, suspects)
    }
}

/// For each auditor, the number of its claims so far, and how many of them got no verdict.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct FailureRates(BTreeMap<AuditorId, (u64, u64)>);

impl FailureRates {
    /// A job that fails entirely counts in favour of the auditors that had no part in it. Otherwise
    /// an avoided auditor would keep the highest rate, and the liar its seats.
    pub(super) fn record_job(
        &mut self,
        claims: &BTreeMap<AuditorId, PositionSet>,
        undecided: &PositionSet,
        has_verdicts: bool,
    ) {
        let undecided: Vec<_> = undecided.iter().collect();
        let count_failures = |claim: &PositionSet| match undecided.is_empty() {
            true => 0,
            false => {
                claim.iter().filter(|position| undecided.binary_search(position).is_ok()).count()
            }
        };
        let failure_counts = Vec::from_iter(claims.values().map(count_failures));
        // Some rows are decided without a computation, so they do not count in favour of the few
        // auditors that hold every undecided row.
        let has_few_suspects =
            failure_counts.iter().filter(|&&count| count == undecided.len()).count()
                < COMMITTEE_SIZE;
        for ((&auditor, claim), new_count) in claims.iter().zip(failure_counts) {
            let (claim_count, failure_count) = self.0.entry(auditor).or_default();
            let is_cleared = claim.is_empty() && !has_verdicts;
            let is_suspect = has_few_suspects && new_count == undecided.len();
            *claim_count +=
                if is_cleared || is_suspect { undecided.len() } else { claim.len() } as u64;
            *failure_count += new_count as u64;
        }
    }

    /// Returns `auditors` with their rates, highest first. An auditor without a claim has shown no
    /// success. The order of equal rates differs in every `job`.
    fn rank_auditors(
        &self,
        job: JobId,
        auditors: impl Iterator<Item = AuditorId>,
    ) -> Vec<(u64, AuditorId)> {
        let get_rate = |auditor| {
            let (claim_count, failure_count) = self.0.get(&auditor).copied().unwrap_or_default();
            (FULL_RATE * failure_count).checked_div(claim_count).unwrap_or(FULL_RATE)
        };
        let mut rates: Vec<_> = auditors.map(|auditor| (get_rate(auditor), auditor)).collect();
        rates.sort_by_cached_key(|&(rate, auditor)| {
            (Reverse(rate), codec::hash("reaudit/rank", &(job, auditor)))
        });
        rates
    }
}

/// Returns those in the ranking `rates` that fail most often or far more often than the median. All lanes
/// that a liar spoils are its own, and only some are any other auditor's.
fn select_outliers(rates: &[(u64, AuditorId)]) -> Vec<AuditorId> {
    let (Some(&(highest, _)), Some(&(lowest, _))) = (rates.first(), rates.last()) else {
        return Vec::new();
    };
    let (median, _) = rates[rates.len() / 2];
    let outlier_rate = (2 * median + 1).min(median.midpoint(FULL_RATE + 1));
    // Equal rates are no evidence, and unrestricted draws find a working committee soonest.
    let min_rate = outlier_rate.min(highest).max(lowest + 1);
    rates.iter().take_while(|&&(rate, _)| rate >= min_rate).map(|&(_, auditor)| auditor).collect()
}

/// Returns, in ascending order, the first `liars` and `suspects` that can be taken from the `available`
/// auditors while 7 firms remain. The suspects are at most half of the auditors.
pub(super) fn select_dispensable(
    network: &Network,
    available: impl Iterator<Item = AuditorId>,
    liars: &[AuditorId],
    suspects: impl IntoIterator<Item = AuditorId>,
) -> Vec<AuditorId> {
    let mut remaining: BTreeSet<_> = available
        .filter(|&auditor| network.get_status(NodeId::Auditor(auditor)) == Some(Status::Active))
        .collect();
    let max_count = remaining.len() / 2;
    let mut is_dispensable = |suspect: &AuditorId| {
        let others = remaining.iter().copied().filter(|auditor| auditor != suspect);
        count_firms(network, others) >= COMMITTEE_SIZE && remaining.remove(suspect)
    };
    let mut selected: BTreeSet<_> = liars.iter().copied().filter(&mut is_dispensable).collect();
    selected.extend(suspects.into_iter().filter(&mut is_dispensable).take(max_count));
    selected.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn auditor_is_not_avoided_forever_while_jobs_fail_without_it() {
        let (mut rates, avoided) = (FailureRates::default(), AuditorId(0));
        let create_claims = |get_end: fn(u16) -> u64| -> BTreeMap<_, PositionSet> {
            (0..8).map(|index| (AuditorId(index), (0..get_end(index)).collect())).collect()
        };
        let undecided = (0..1).collect();
        // By chance, the only row of an honest auditor is the one that failed.
        rates.record_job(&create_claims(|index| if index == 0 { 1 } else { 2 }), &undecided, true);
        let rank = |rates: &FailureRates| {
            select_outliers(&rates.rank_auditors(JobId(1), (0..8).map(AuditorId)))
        };
        assert_eq!(rank(&rates), [avoided]);
        rates.record_job(&create_claims(|index| u64::from(index > 0)), &undecided, false);
        assert!(!rank(&rates).is_empty() && !rank(&rates).contains(&avoided));
    }
}
