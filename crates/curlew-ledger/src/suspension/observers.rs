//! The latest [findings](curlew_messages::liveness) of each ledger node.

use std::collections::BTreeMap;

use curlew_messages::Network;
use curlew_messages::genesis::{AuditorId, FirmId, MAX_AUDITOR_COUNT};
use curlew_messages::liveness::{Condition, Findings, LivenessReport, list_observers};
use curlew_messages::witness::get_witness_quorum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Observers {
    /// What counts for a node without a report.
    initial: Findings,
    /// Each node's latest findings, and the height that they name.
    reports: BTreeMap<FirmId, (u64, Findings)>,
}

impl Observers {
    pub(super) fn new(initial: Findings) -> Self {
        Self { initial, reports: BTreeMap::new() }
    }

    /// Returns the height and the findings of the latest report of `firm`.
    pub(crate) fn get_report(&self, firm: FirmId) -> (u64, &Findings) {
        self.reports.get(&firm).map_or((0, &self.initial), |(height, findings)| (*height, findings))
    }

    /// Records a `report` in the block at `height`, and returns whether it is new.
    pub(super) fn add_report(&mut self, mut report: LivenessReport, height: u64) -> bool {
        let is_new = (self.get_report(report.firm).0 + 1..height).contains(&report.height);
        if is_new {
            report.findings.conditions.retain(|id, _| usize::from(id.0) < MAX_AUDITOR_COUNT);
            self.reports.insert(report.firm, (report.height, report.findings));
        }
        is_new
    }

    /// Returns, by auditor, the most severe condition that `2f + 1` nodes have found. With `f + 1`, the
    /// Byzantine nodes and one honest node with a bad link could suspend any auditor.
    pub(super) fn list_conditions(&self, network: &Network) -> Vec<Option<Condition>> {
        let findings = Vec::from_iter(list_observers(network).map(|it| self.get_report(it.0).1));
        let faulty_count = findings.len() - get_witness_quorum(findings.len());
        let get_condition = |auditor: AuditorId| {
            let mut found =
                Vec::from_iter(findings.iter().filter_map(|it| it.get_condition(auditor)));
            found.sort_unstable();
            found.into_iter().nth_back(2 * faulty_count)
        };
        network.auditor_records().map(|(auditor, ..)| get_condition(auditor)).collect()
    }
}
