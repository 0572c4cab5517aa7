//! Requests for re-audits, and the record of their results.

use std::ops::Range;

use curlew_history::{Event as HistoryEvent, ReauditResult};
use curlew_messages::maintenance::reaudit::{
    ReauditCertificate, Recorded, Request, Rule, RuleVersion, Verdict, VoteRequest, list_gaps,
};
use curlew_messages::maintenance::{MaintenanceEvent, Motion};

use crate::Simulation;

impl Simulation {
    /// Returns the recorded verdicts of `rule_version` by ascending position, repetitions included.
    pub fn list_reaudit_verdicts(&self, rule_version: RuleVersion) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        for event in self.list_maintenance_events() {
            if let MaintenanceEvent::Reaudited(recorded) = event
                && recorded.rule_version == rule_version
            {
                verdicts.extend(recorded.verdicts.iter());
            }
        }
        verdicts.sort();
        verdicts
    }

    /// Assembles the certificate of the latest re-audit verdict of `position` from the blocks.
    pub fn create_reaudit_certificate(&self, position: u64) -> Option<ReauditCertificate> {
        let blocks = self.blocks();
        let (recording, request) = blocks.iter().rev().find_map(|block| {
            Recorded::list_in_block(&block.certified).find_map(|(index, recorded)| {
                let request = VoteRequest::new(0, recorded, position)?;
                Some((block.certified.prove_event(index), request))
            })
        })?;
        let entries = request.heights.iter().map(|&height| &blocks[height as usize - 1].entries);
        let votes = entries.flat_map(|entries| request.extract_votes(entries)).collect();
        let beacon_key = self.fixture.beacon.certificate();
        ReauditCertificate::assemble(self.network(), &beacon_key, &recording, votes, position)
    }

    /// Has a quorum approve a re-audit of `range` under the policy in force, if there is one.
    pub(crate) fn request_reaudit(&mut self, rule: Rule, range: Range<u64>) {
        if let Some((policy, _)) = self.consensus.replica.ledger.policy() {
            let rule_version = RuleVersion { rule, policy };
            self.approve_motion(&Motion::Reaudit(Request { rule_version, range }));
        }
    }

    /// Records the verdicts of every re-audit, and a certificate of its first. Beyond the bounds, a
    /// finished range can lack the verdicts of transactions that it reported as stranded.
    pub(crate) fn record_reaudits(&mut self) {
        for status in self.get_status().reaudits {
            let RuleVersion { rule, policy } = status.rule_version;
            let verdicts = self.list_reaudit_verdicts(status.rule_version).into_iter();
            let verdicts = verdicts.map(|Verdict { position, passes, is_unverified, .. }| {
                ReauditResult { position, passes, is_unverified }
            });
            let verdicts: Vec<_> = verdicts.collect();
            let finished =
                status.requested.iter().flat_map(|it| list_gaps(&status.pending, it.clone()));
            let rescued = Vec::from_iter(
                self.generations
                    .rescued
                    .iter()
                    .filter(|_| status.stranded_count > 0)
                    .map(|&it| it..it + 1),
            );
            let finished = finished.flat_map(|range| list_gaps(&rescued, range));
            let finished: Vec<_> = finished.filter(|_| self.generations.is_within_bounds).collect();
            for complete_positions in finished.into_iter().chain(std::iter::once(0..0)) {
                let (policy_version, verdicts) = (policy.version, verdicts.clone());
                self.record_event(HistoryEvent::Reaudit {
                    rule,
                    policy_version,
                    complete_positions,
                    verdicts,
                });
            }
            if let Some(first) = verdicts.first() {
                let certificate = self.create_reaudit_certificate(first.position);
                let certificate = certificate.expect("the ledger has this verdict");
                self.record_event(HistoryEvent::ReauditCertificate(Box::new(certificate)));
            }
        }
    }
}
