//! The auditors that resharing avoids, on the word of 4 firms.
//!
//! A *suspect* deals only where too few others remain and gets no new seat, which weakens no check.
//! An *evicted* auditor counts as absent, which does. Two liars can fabricate evidence against an
//! honest auditor only as an outlier among 6 values, so such an eviction is marked as *ambiguous*.
//! An accusation by fewer firms is a *complaint*. Complaints of 4 firms add up to one accusation.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::THRESHOLD;
use curlew_messages::Network;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::reshare::Blame;
use serde::{Deserialize, Serialize};

use super::evidence::Evidence;
use crate::maintenance::Context;
use crate::maintenance::faults::{Conflict, EVIDENCE_LIFETIME_MS, count_disjoint_conflicts};
use crate::maintenance::round::{MAX_LYING_FIRM_COUNT, collect_confirmed, count_firms};

/// An honest auditor that crashes within a job is accused once.
const EVICTION_ACCUSATION_COUNT: u32 = 2;
/// The honest firms among 4 that report an item, if 2 lie.
const MIN_HONEST_REPORTER_COUNT: usize = THRESHOLD - MAX_LYING_FIRM_COUNT;
/// The most items of one list that count. It bounds the work that one post causes.
const MAX_BLAME_COUNT: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
struct Suspect {
    /// The number of successive jobs in which 4 firms accused it or it let a round time out.
    accusation_count: u32,
    /// The block of the latest accusation that counted.
    accusation_height: u64,
    /// The auditors that it is in dispute with. Of each such pair, one lies.
    opponents: BTreeSet<AuditorId>,
    /// Whether some of the evidence is in [`Blame::ambiguous`].
    is_ambiguous: bool,
    expiry_ms: u64,
}

/// The complaints about one auditor since its last accusation.
#[derive(Default, Serialize, Deserialize)]
struct Complaints {
    firms: BTreeSet<FirmId>,
    is_ambiguous: bool,
    expiry_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Suspects {
    suspects: BTreeMap<AuditorId, Suspect>,
    complaints: BTreeMap<AuditorId, Complaints>,
}

impl Suspects {
    pub(super) fn list(&self) -> Vec<AuditorId> {
        self.suspects.keys().copied().collect()
    }

    /// Returns the evicted auditors, in ascending order. More than the lying firms that resharing
    /// tolerates point to a fault of the network, so then there are none.
    pub(super) fn list_evicted(&self, network: &Network) -> Vec<AuditorId> {
        let evicted = self.suspects.iter().filter(|(_, suspect)| {
            suspect.accusation_count >= EVICTION_ACCUSATION_COUNT
                || count_firms(network, suspect.opponents.iter().copied()) >= THRESHOLD
        });
        let evicted: Vec<_> = evicted.map(|(&auditor, _)| auditor).collect();
        if count_firms(network, evicted.iter().copied()) > MAX_LYING_FIRM_COUNT {
            Vec::new()
        } else {
            evicted
        }
    }

    pub(super) fn is_ambiguous(&self, auditor: AuditorId) -> bool {
        self.suspects.get(&auditor).is_some_and(|suspect| suspect.is_ambiguous)
    }

    /// The firms that have complained about `auditor`, which are fewer than 4.
    pub(super) fn list_complainants(&self, auditor: AuditorId) -> impl Iterator<Item = FirmId> {
        self.complaints.get(&auditor).into_iter().flat_map(|it| it.firms.iter().copied())
    }

    pub(super) fn remove_expired(&mut self, now_ms: u64) {
        self.complaints.retain(|_, complaints| now_ms < complaints.expiry_ms);
        self.suspects.retain(|_, suspect| now_ms < suspect.expiry_ms);
    }

    /// Records what the auditors of at least 4 firms reported in the job of `start_height`, and
    /// returns the reports that name anyone, or none if the network is the likelier cause.
    pub(super) fn record_blame(
        &mut self,
        context: &Context<'_>,
        start_height: u64,
        reports: &[(AuditorId, &Blame)],
    ) -> Vec<(AuditorId, Blame)> {
        let accused = list_reported(context, reports, THRESHOLD, |blame| &blame.accused);
        // When values are late everywhere, nobody is to blame.
        if context.is_congested()
            || count_firms(context.network, accused.iter().copied()) >= THRESHOLD
        {
            return Vec::new();
        }
        // The same holds for each other kind of finding that more firms share than can lie.
        let suspected = list_reported(context, reports, THRESHOLD, |blame| &blame.suspected);
        let disputes = list_reported(context, reports, THRESHOLD, |blame| &blame.disputes);
        let are_suspects_credible =
            count_firms(context.network, suspected.iter().copied()) < THRESHOLD;
        let to_conflict = |&(holder, dealer)| Conflict::new(context.network, [holder], [dealer]);
        let are_disputes_credible =
            count_disjoint_conflicts(&Vec::from_iter(disputes.iter().map(to_conflict))) < THRESHOLD;
        for auditor in suspected.into_iter().filter(|_| are_suspects_credible) {
            self.add_suspect(context, auditor);
        }
        for auditor in accused {
            self.add_accusation(context, start_height, auditor);
        }
        for (participant, dealer) in disputes.into_iter().filter(|_| are_disputes_credible) {
            self.add_suspect(context, participant).opponents.insert(dealer);
            self.add_suspect(context, dealer).opponents.insert(participant);
        }
        for auditor in
            list_reported(context, reports, MIN_HONEST_REPORTER_COUNT, |blame| &blame.ambiguous)
        {
            self.suspects.entry(auditor).and_modify(|suspect| suspect.is_ambiguous = true);
        }
        let naming = reports.iter().filter(|&&(_, blame)| *blame != Blame::default());
        let keep_credible = |&(reporter, blame): &(AuditorId, &Blame)| {
            let mut blame = blame.truncate(MAX_BLAME_COUNT);
            blame.suspected.retain(|_| are_suspects_credible);
            blame.disputes.retain(|_| are_disputes_credible);
            (reporter, blame)
        };
        naming.map(keep_credible).collect()
    }

    /// Adds the accusations of the job of `start_height` to the earlier complaints.
    pub(super) fn record_complaints(
        &mut self,
        context: &Context<'_>,
        start_height: u64,
        evidence: &Evidence,
    ) {
        for (firm, accused, is_ambiguous) in evidence.list_accusations(context.network) {
            let complaints = self.complaints.entry(accused).or_default();
            complaints.is_ambiguous |= is_ambiguous;
            // Repeating a complaint does not keep the others alive.
            if complaints.firms.insert(firm) {
                complaints.expiry_ms = context.now.time_ms + EVIDENCE_LIFETIME_MS;
            }
        }
        let complete = self.complaints.extract_if(.., |_, it| it.firms.len() >= THRESHOLD);
        for (auditor, Complaints { is_ambiguous, .. }) in Vec::from_iter(complete) {
            if self.add_accusation(context, start_height, auditor) {
                self.add_suspect(context, auditor).is_ambiguous |= is_ambiguous;
            }
        }
    }

    /// Accuses the auditors that report to the ledger and yet let a round time out, and returns them.
    pub(super) fn record_absences(
        &mut self,
        context: &Context<'_>,
        start_height: u64,
        absent: impl Iterator<Item = AuditorId>,
    ) -> Vec<AuditorId> {
        let absent: Vec<_> = absent.filter(|&auditor| !context.is_unresponsive(auditor)).collect();
        if context.is_congested()
            || count_firms(context.network, absent.iter().copied()) > MAX_LYING_FIRM_COUNT
        {
            return Vec::new();
        }
        for &auditor in &absent {
            self.add_accusation(context, start_height, auditor);
        }
        absent
    }

    /// One restart fails the later rounds of every running job, so an accusation counts only in a
    /// job that started after the previous one. Returns whether it counts.
    fn add_accusation(
        &mut self,
        context: &Context<'_>,
        start_height: u64,
        auditor: AuditorId,
    ) -> bool {
        let suspect = self.add_suspect(context, auditor);
        let is_new = start_height >= suspect.accusation_height;
        if is_new {
            suspect.accusation_count += 1;
            suspect.accusation_height = context.now.height;
        }
        is_new
    }

    fn add_suspect(&mut self, context: &Context<'_>, auditor: AuditorId) -> &mut Suspect {
        let suspect = self.suspects.entry(auditor).or_default();
        suspect.expiry_ms = context.now.time_ms + EVIDENCE_LIFETIME_MS;
        suspect
    }
}

/// Returns the items that `min_firm_count` firms report. With 4, one is honest, so the ids are valid.
fn list_reported<T: Copy + Ord>(
    context: &Context<'_>,
    reports: &[(AuditorId, &Blame)],
    min_firm_count: usize,
    get_items: impl Fn(&Blame) -> &Vec<T>,
) -> Vec<T> {
    let reports = (reports.iter())
        .map(|&(reporter, blame)| (reporter, get_items(blame).iter().take(MAX_BLAME_COUNT)));
    Vec::from_iter(collect_confirmed(context.network, min_firm_count, reports))
}
