//! Attributes failed rows to auditors, so that the retry gets further.
//!
//! Only an old holder ever needs to be evicted: a new holder or a dealer is simply not chosen again.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{COMMITTEE_SIZE, THRESHOLD};
use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{Blame, Inconsistency};

use super::assignment::Dealers;
use super::check::{OldEntries, OldEntry, list_old_points};
use crate::cubic::{Fit, list_outliers};

/// The most disputes in a post, where they then take up to 16 KiB. The ledger reads fewer.
const MAX_DISPUTE_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct Evidence {
    accused: BTreeSet<AuditorId>,
    disputes: BTreeSet<(AuditorId, AuditorId)>,
    suspected: BTreeSet<AuditorId>,
    ambiguous: BTreeSet<AuditorId>,
    /// For each auditor, the number of rows with a fault in which it dealt.
    fault_counts: BTreeMap<AuditorId, usize>,
    /// For each old holder, the number of its rows whose 5 values are on no cubic.
    inconsistency_counts: BTreeMap<AuditorId, usize>,
    /// [`Inconsistency::pair_candidates`].
    pair_candidates: Option<Vec<AuditorId>>,
}

impl Evidence {
    /// Adds the evidence of later rows.
    pub(super) fn merge(&mut self, other: Self) {
        let Self {
            accused,
            disputes,
            suspected,
            ambiguous,
            fault_counts,
            inconsistency_counts,
            pair_candidates,
        } = other;
        self.pair_candidates = self.pair_candidates.take().or(pair_candidates);
        for (holder, count) in inconsistency_counts {
            *self.inconsistency_counts.entry(holder).or_default() += count;
        }
        self.accused.extend(accused);
        self.disputes.extend(disputes);
        self.suspected.extend(suspected);
        self.ambiguous.extend(ambiguous);
        for (dealer, count) in fault_counts {
            *self.fault_counts.entry(dealer).or_default() += count;
        }
    }

    /// Examines old holders' entries that are not all on one cubic.
    ///
    /// A dealer can make an honest holder the outlier by dealing it a wrong mask. The blinded mask
    /// shares show that, so an outlier is accused only if every mask was dealt consistently.
    pub(super) fn examine_old_entries(
        &mut self,
        entries: &OldEntries,
        dealers: &Dealers,
        is_diagnostic: bool,
    ) {
        for &(_, holder, ref entry) in entries {
            match *entry {
                OldEntry::Missing => _ = self.accused.insert(holder),
                OldEntry::Complaint(dealer) => _ = self.disputes.insert((holder, dealer)),
                OldEntry::Values(_) => {}
            }
        }
        let points = list_old_points(entries, 0);
        if Fit::new(&points).get_secret(points.len()).is_none() {
            let holders = entries.iter().map(|&(_, holder, _)| holder);
            if points.len() > THRESHOLD + 1 {
                self.pair_candidates.get_or_insert_with(|| holders.collect());
            } else if points.len() > THRESHOLD
                && entries.iter().all(|(.., entry)| !matches!(entry, OldEntry::Missing))
            {
                holders.for_each(|id| *self.inconsistency_counts.entry(id).or_default() += 1);
            }
        }
        let outliers = list_outliers(&points);
        for &(seat, holder, _) in entries.iter().filter(|(seat, _, entry)| {
            outliers.contains(seat) && matches!(entry, OldEntry::Values(_))
        }) {
            self.suspected.insert(holder);
            if points.iter().filter(|(_, value)| value.is_some()).count() < COMMITTEE_SIZE {
                self.ambiguous
                    .extend(dealers.map(|(_, dealer)| dealer).into_iter().chain([holder]));
            }
            let mut are_masks_consistent = is_diagnostic;
            for (index, &(_, dealer)) in (1..).zip(dealers).filter(|_| is_diagnostic) {
                let masks = list_old_points(entries, index);
                are_masks_consistent &= matches!(Fit::new(&masks), Fit::Exact(_));
                self.disputes
                    .extend(list_outliers(&masks).contains(&seat).then_some((holder, dealer)));
            }
            self.accused.extend(are_masks_consistent.then_some(holder));
        }
    }

    /// Records the participants that sent no message in the dealing round, although every holder
    /// owes one. If they are of 4 firms, the delay is the network's or this auditor's.
    pub(super) fn record_silent_holders(&mut self, network: &Network, silent: Vec<AuditorId>) {
        let firms: BTreeSet<_> = silent.iter().map(|&holder| network.get_firm(holder)).collect();
        if firms.len() < THRESHOLD {
            self.suspected.extend(silent);
        }
    }

    pub(super) fn record_new_outlier(&mut self, auditor: AuditorId) {
        self.suspected.insert(auditor);
    }

    pub(super) fn record_dealers(&mut self, dealers: &Dealers, is_faultless: bool) {
        if !is_faultless {
            self.record_incomplete_dealing(dealers.map(|(_, dealer)| dealer));
        }
    }

    /// Records a row that the entries of `senders` did not complete.
    pub(super) fn record_incomplete_dealing(
        &mut self,
        senders: impl IntoIterator<Item = AuditorId>,
    ) {
        senders.into_iter().for_each(|sender| *self.fault_counts.entry(sender).or_default() += 1);
    }

    pub(super) fn list_inconsistent_holders(&self) -> Inconsistency {
        let max_count = self.inconsistency_counts.values().max();
        let holders = self.inconsistency_counts.iter().filter(|it| Some(it.1) == max_count);
        Inconsistency {
            single_candidates: holders.map(|(&holder, _)| holder).take(THRESHOLD + 1).collect(),
            pair_candidates: self.pair_candidates.clone().unwrap_or_default(),
        }
    }

    /// A dealer that changes its secret leaves no trace but this: it is in every row that fails.
    pub(super) fn into_blame(mut self) -> Blame {
        let mut counts: Vec<_> =
            self.fault_counts.into_iter().map(|(dealer, count)| (count, dealer)).collect();
        counts.sort_unstable();
        if let [.., (second_count, _), (first_count, dealer)] = counts[..] {
            self.suspected.extend((first_count > second_count).then_some(dealer));
        }
        Blame {
            accused: self.accused.into_iter().collect(),
            disputes: self.disputes.into_iter().take(MAX_DISPUTE_COUNT).collect(),
            suspected: self.suspected.into_iter().collect(),
            ambiguous: self.ambiguous.into_iter().collect(),
        }
    }
}
