//! What one job holds against whom, including what too few firms reported for a finding.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::THRESHOLD;
use curlew_messages::Network;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::reshare::{Blame, Inconsistency};
use serde::{Deserialize, Serialize};

use crate::maintenance::faults::Conflict;
use crate::maintenance::round::{MAX_LYING_FIRM_COUNT, collect_confirmed, count_firms};

/// A row fails only if 2 of its new holders do.
const MIN_REPORTER_COUNT: usize = 2;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Evidence {
    /// The auditors that reported to the ledger and yet let a step time out.
    pub(super) absent: BTreeSet<AuditorId>,
    /// The new holders that left the most rows incomplete.
    pub(super) incomplete_holders: Vec<AuditorId>,
    /// The new holders' reports, unless the network was the likelier cause of the failures.
    pub(super) reports: Vec<(AuditorId, Blame)>,
    /// By new holder, the old holders among which it has found a wrong value that it cannot attribute.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) inconsistent_holders: BTreeMap<AuditorId, Inconsistency>,
}

impl Evidence {
    /// Returns the firms that most often have one of [`Inconsistency::single_candidates`], the likeliest last.
    pub(super) fn list_inconsistent_firms(&self, network: &Network) -> Vec<FirmId> {
        let mut reporters = BTreeMap::<_, BTreeSet<_>>::new();
        for (&reporter, holders) in &self.inconsistent_holders {
            for firm in
                holders.single_candidates.iter().filter_map(|&holder| network.get_firm(holder))
            {
                reporters.entry(firm).or_default().extend(network.get_firm(reporter));
            }
        }
        reporters.retain(|_, firms| firms.len() >= MIN_REPORTER_COUNT);
        let mut firms = Vec::from_iter(reporters.keys().copied());
        firms.sort_by_key(|firm| reporters[firm].len());
        firms.split_off(firms.len().saturating_sub(THRESHOLD + 1))
    }

    /// Returns the pairs of firms in the [`Inconsistency::pair_candidates`] of more firms than can lie, the
    /// likeliest last. All honest new holders of the job's first such row report it.
    pub(super) fn list_inconsistent_pairs(&self, network: &Network) -> Vec<[FirmId; 2]> {
        let mut reporters = BTreeMap::<_, Vec<_>>::new();
        for (&reporter, holders) in &self.inconsistent_holders {
            let firms = holders.pair_candidates.iter().filter_map(|&id| network.get_firm(id));
            let firms = BTreeSet::from_iter(firms);
            for &second in &firms {
                for &first in firms.range(..second) {
                    reporters.entry([first, second]).or_default().push(reporter);
                }
            }
        }
        reporters.retain(|_, ids| count_firms(network, ids.iter().copied()) > MAX_LYING_FIRM_COUNT);
        let mut pairs = Vec::from_iter(reporters.keys().copied());
        pairs.sort_by_key(|pair| reporters[pair].len());
        pairs
    }

    /// Returns the firms that the evidence points to, each with the number of firms that name it.
    pub(super) fn count_reporters(&self, network: &Network) -> BTreeMap<FirmId, u32> {
        let mut reporters = BTreeMap::<_, BTreeSet<_>>::new();
        for (reporter, Blame { accused, disputes, suspected, .. }) in &self.reports {
            let disputants = disputes.iter().flat_map(|(holder, dealer)| [holder, dealer]);
            let named = accused.iter().chain(suspected).chain(disputants);
            for firm in named.filter_map(|&auditor| network.get_firm(auditor)) {
                reporters.entry(firm).or_default().extend(network.get_firm(*reporter));
            }
        }
        // Every firm sees a missing post or acknowledgement.
        for firm in self
            .absent
            .iter()
            .chain(&self.incomplete_holders)
            .filter_map(|&auditor| network.get_firm(auditor))
        {
            reporters.insert(firm, network.firms().collect());
        }
        reporters.retain(|_, firms| firms.len() >= MIN_REPORTER_COUNT);
        reporters.into_iter().map(|(firm, firms)| (firm, firms.len() as u32)).collect()
    }

    /// Returns the pairs of an accuser and the accused, and of a holder and a dealer in a dispute that
    /// more firms report than can lie. An auditor that withholds messages is in all of them.
    pub(super) fn list_conflicts(&self, network: &Network) -> Vec<Conflict> {
        let reports = self.reports.iter().map(|(reporter, blame)| (*reporter, &blame.disputes));
        let disputes = collect_confirmed(network, MAX_LYING_FIRM_COUNT + 1, reports);
        let accusations = (self.reports.iter())
            .filter(|(_, it)| {
                count_firms(network, it.accused.iter().copied()) <= MAX_LYING_FIRM_COUNT
            })
            .flat_map(|(reporter, blame)| blame.accused.iter().map(|&id| (*reporter, id)));
        let pairs = disputes.into_iter().chain(accusations);
        pairs.map(|(first, second)| Conflict::from_members(network, [first, second])).collect()
    }

    /// Returns each accusation as the accuser's firm, the accused, and whether it is ambiguous. An
    /// auditor that accuses more firms than can lie is at fault itself.
    pub(super) fn list_accusations(&self, network: &Network) -> Vec<(FirmId, AuditorId, bool)> {
        let mut accusations = Vec::new();
        for (reporter, blame) in &self.reports {
            let firms: Option<BTreeSet<_>> =
                blame.accused.iter().map(|&auditor| network.get_firm(auditor)).collect();
            if firms.is_some_and(|firms| firms.len() <= MAX_LYING_FIRM_COUNT)
                && let Some(firm) = network.get_firm(*reporter)
            {
                let to_accusation = |id: &AuditorId| (firm, *id, blame.ambiguous.contains(id));
                accusations.extend(blame.accused.iter().map(to_accusation));
            }
        }
        accusations
    }
}
