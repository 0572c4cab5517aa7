//! Checks that verdicts appear in time once 4 holders are reachable.
//!
//! Where the history does not show who holds a transaction, the check assumes the worst: 6 holders,
//! with one in every firm that has a faulty auditor.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::certificate::Claims;

use crate::facts::{Facts, Interval, Observation};
use crate::{Fault, Promise, Report};

/// The promised time from 4 reachable holders to a verdict.
pub const VERDICT_TIMEOUT_MS: u64 = 60_000;

/// The promised number of holders at acceptance. Like the next constant it is not imported from the
/// protocol, so that a change there fails the checks.
pub const PROMISED_HOLDER_COUNT: usize = 6;

/// The promised number of holders that reach a verdict, and of signatures on it.
pub const PROMISED_THRESHOLD: usize = 4;

/// The promised number of holders after a repair, and of firms that sign a re-audit verdict.
pub const PROMISED_COMMITTEE_SIZE: usize = 7;

struct AcceptedTransaction<'a> {
    member: &'a str,
    /// The first submission of its payment, or 0 if that is unknown.
    submitted_ms: u64,
    accepted_ms: u64,
    claims: Option<&'a Claims>,
}

pub(crate) fn check_deadlines(facts: &Facts<'_>, report: &mut Report) {
    let claims: BTreeMap<_, _> = facts
        .certificates
        .iter()
        .map(|&(_, position, issued)| (position, issued.claims()))
        .collect();
    let mut submission_times = BTreeMap::new();
    for history in facts.payments.values() {
        let first_ms = history.submissions.iter().map(|(time, _)| time.start_ms).min();
        let position = history.list_positions().next().map(|(_, position)| position);
        submission_times.extend(position.zip(first_ms));
    }
    let mut listing_ends = BTreeMap::<u64, Vec<_>>::new();
    for listing in facts.listings.iter().filter(|listing| listing.page.next == listing.from) {
        let Some((&position, _)) = facts.observations.range(listing.from..).next() else {
            continue;
        };
        // A listing ends before an undecided position, which only a quorum of ledger nodes can refuse.
        if position == listing.from || has_ledger_quorum(facts, get_window(listing.time.start_ms)) {
            listing_ends
                .entry(position)
                .or_default()
                .push((listing.gateway, listing.time.start_ms));
        }
    }
    for (position, observations) in &facts.observations {
        let transaction = AcceptedTransaction {
            member: observations[0].member,
            submitted_ms: submission_times.get(position).copied().unwrap_or(0),
            accepted_ms: observations.iter().map(|seen| seen.time.end_ms).min().unwrap_or(0),
            claims: claims.get(position).copied(),
        };
        let mut absences = list_absences(observations, facts.end_ms);
        absences.extend(listing_ends.remove(position).unwrap_or_default());
        if let Some((gateway, time_ms)) = absences
            .into_iter()
            .find(|&(gateway, time_ms)| transaction.is_due(facts, gateway, time_ms))
        {
            let description = format!(
                "position {position} is accepted at {} ms, but {gateway} shows no verdict at \
                 {time_ms} ms although 4 holders are reachable",
                transaction.accepted_ms
            );
            report.add_violation(Promise::TimelyVerdicts, description);
        }
    }
}

/// Returns the timeout that ends at `end_ms`.
fn get_window(end_ms: u64) -> Interval {
    Interval { start_ms: end_ms.saturating_sub(VERDICT_TIMEOUT_MS), end_ms }
}

/// Whether the ledger has no stall in `window`, and at no time more than `f` faulty nodes.
fn has_ledger_quorum(facts: &Facts<'_>, window: Interval) -> bool {
    let firms = &facts.genesis.firms;
    let mut node_faults = Vec::new();
    for &(time, fault) in facts.faults.iter().filter(|(time, _)| time.overlaps(window)) {
        match fault {
            Fault::LedgerStall => return false,
            Fault::Unreachable(node)
            | Fault::Crash(node)
            | Fault::DiskLoss(node)
            | Fault::Byzantine(node) => {
                node_faults.extend(node.strip_suffix("-ledger").map(|firm| (time, firm)));
            }
        }
    }
    // The number of faulty nodes is highest at the start of a fault.
    node_faults.iter().all(|&(Interval { start_ms, .. }, _)| {
        let active =
            node_faults.iter().filter(|(it, _)| (it.start_ms..=it.end_ms).contains(&start_ms));
        3 * BTreeSet::from_iter(active.map(|(_, firm)| firm)).len() < firms.len()
    })
}

/// Returns the gateways and times at which the verdict was missing.
fn list_absences<'a>(observations: &[Observation<'a>], end_ms: u64) -> Vec<(&'a str, u64)> {
    // A client that waits for the verdict sees it missing until the response arrives.
    let absences = observations.iter().filter_map(|seen| match seen.outcome {
        None => Some((seen.gateway, seen.time.start_ms)),
        Some(_) if seen.time.end_ms - seen.time.start_ms > VERDICT_TIMEOUT_MS => {
            Some((seen.gateway, seen.time.end_ms - 1))
        }
        Some(_) => None,
    });
    let is_never_decided = observations.iter().all(|seen| seen.outcome.is_none());
    absences.chain(is_never_decided.then_some((observations[0].gateway, end_ms))).collect()
}

impl AcceptedTransaction<'_> {
    /// Whether nothing in the timeout before `time_ms` excuses a missing verdict at `gateway`.
    fn is_due(&self, facts: &Facts<'_>, gateway: &str, time_ms: u64) -> bool {
        if time_ms <= self.accepted_ms + VERDICT_TIMEOUT_MS {
            return false;
        }
        let window = get_window(time_ms);
        let lifetime = Interval { start_ms: self.submitted_ms, end_ms: time_ms };
        // Only the sender's gateway counts the votes without the ledger.
        let needs_ledger =
            gateway != self.member && !gateway.starts_with(&format!("{}-g", self.member));
        let mut unavailable = BTreeSet::new();
        for &(time, fault) in &facts.faults {
            match fault {
                Fault::LedgerStall if needs_ledger && time.overlaps(window) => return false,
                Fault::Unreachable(node) | Fault::Crash(node) if time.overlaps(window) => {
                    unavailable.insert(node.as_str());
                }
                Fault::DiskLoss(node) if node == gateway && !time.overlaps(window) => {}
                Fault::DiskLoss(node) | Fault::Byzantine(node) if time.overlaps(lifetime) => {
                    unavailable.insert(node.as_str());
                }
                _ => {}
            }
        }
        let lost_count = facts.count_firms(|name| {
            unavailable.contains(name)
                && self.claims.is_none_or(|claims| claims.committee.iter().any(|it| it == name))
        });
        let holder_count =
            self.claims.map_or(PROMISED_HOLDER_COUNT, |claims| claims.acknowledgement_count);
        !unavailable.contains(gateway) && holder_count >= PROMISED_THRESHOLD + lost_count
    }
}
