//! The latest [findings](curlew_messages::liveness) of each ledger node.

use std::collections::BTreeMap;

use curlew_messages::Network;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::liveness::{Condition, Findings, LivenessReport, list_observers};
use curlew_messages::witness::get_witness_quorum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Observers<F = Findings> {
    /// What counts for a node without a report.
    initial: F,
    /// Each node's latest findings, and the height that they name.
    reports: BTreeMap<FirmId, (u64, F)>,
}

impl<F> Observers<F> {
    pub(super) fn new(initial: F) -> Self {
        Self { initial, reports: BTreeMap::new() }
    }

    /// Returns the height and the findings of the latest report of `firm`.
    pub(crate) fn get_report(&self, firm: FirmId) -> (u64, &F) {
        self.reports.get(&firm).map_or((0, &self.initial), |(height, findings)| (*height, findings))
    }

    /// Records a `report` in the block at `height`, and returns whether it is new.
    pub(crate) fn add_report(&mut self, report: LivenessReport<F>, height: u64) -> bool {
        let is_new = (self.get_report(report.firm).0 + 1..height).contains(&report.height);
        if is_new {
            self.reports.insert(report.firm, (report.height, report.findings));
        }
        is_new
    }

    /// Returns the findings that count, and how many of them must agree: `2f + 1`. With `f + 1`, the
    /// Byzantine nodes and one honest node with a bad link could suspend any auditor.
    pub(crate) fn list_findings(&self, network: &Network) -> (Vec<&F>, usize) {
        let findings = Vec::from_iter(list_observers(network).map(|it| self.get_report(it.0).1));
        let faulty_count = findings.len() - get_witness_quorum(findings.len());
        (findings, 2 * faulty_count + 1)
    }
}

impl Observers {
    /// Returns, by auditor, the most severe condition that `2f + 1` nodes have found.
    pub(super) fn list_conditions(&self, network: &Network) -> Vec<Option<Condition>> {
        let (findings, quorum) = self.list_findings(network);
        let get_condition = |auditor: AuditorId| {
            let mut found =
                Vec::from_iter(findings.iter().filter_map(|it| it.get_condition(auditor)));
            found.sort_unstable();
            found.into_iter().nth_back(quorum - 1)
        };
        network.auditor_records().map(|(auditor, ..)| get_condition(auditor)).collect()
    }
}
