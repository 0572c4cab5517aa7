//! Requests for re-audits, and the record of their results.

use std::ops::Range;

use curlew_history::{Event as HistoryEvent, ReauditResult};
use curlew_messages::certificate::{ReauditCertificate, VoteRequest};
use curlew_messages::maintenance::Motion;
use curlew_messages::maintenance::reaudit::{
    Recording, Request, Rule, RuleVersion, Verdict, list_gaps,
};
use curlew_rules::MemberId;

use crate::Simulation;

impl Simulation {
    /// Returns the recorded verdicts of `rule_version` by ascending position, repetitions included.
    pub fn list_reaudit_verdicts(&self, rule_version: RuleVersion) -> Vec<Verdict> {
        let mut verdicts = Vec::new();
        for recording in
            self.list_maintenance_events().filter_map(Recording::from_maintenance_event)
        {
            match recording {
                _ if recording.rule_version() != rule_version => {}
                Recording::Itemized(recorded) => verdicts.extend(recorded.verdicts.iter()),
                Recording::Summarized(_) => verdicts.extend(
                    recording
                        .iter_results(0..u64::MAX)
                        .map(|it| it.to_verdict(self.get_sender(it.position))),
                ),
            }
        }
        verdicts.sort();
        verdicts
    }

    /// Assembles the certificate of the latest re-audit verdict of `position` from the blocks.
    pub fn create_reaudit_certificate(&self, position: u64) -> Option<ReauditCertificate> {
        let blocks = self.blocks();
        let recording = blocks.iter().rev().find_map(|block| {
            let mut recordings = Recording::list_in_block(&block.certified);
            Some(block.certified.prove_event(recordings.find(|(_, it)| it.contains(position))?.0))
        })?;
        let (network, beacon_key) = (self.network(), self.fixture.beacon.certificate());
        let request = match Recording::from_event(&recording.event)? {
            Recording::Itemized(recorded) => VoteRequest::new(0, recorded, position)?,
            Recording::Summarized(signed) => {
                let chunk = signed.summary.get_sender_chunk(position);
                let senders = Vec::from_iter(chunk.map(|position| self.get_sender(position)));
                return ReauditCertificate::from_summary(
                    network,
                    &beacon_key,
                    &recording,
                    &senders,
                    position,
                );
            }
        };
        let entries = request.heights.iter().map(|&height| &blocks[height as usize - 1].entries);
        let votes = entries.flat_map(|entries| request.extract_votes(entries)).collect();
        ReauditCertificate::assemble(network, &beacon_key, &recording, votes, position)
    }

    fn get_sender(&self, position: u64) -> MemberId {
        let batch = self.truth.batches.range(..=position).next_back();
        batch.expect("the position is ordered").1.batch.member
    }

    fn is_statement(&self, position: u64) -> bool {
        self.truth.batches.range(..=position).next_back().is_some_and(|(_, truth)| {
            truth.batch.find_index(position).is_some_and(|it| truth.batch.statements.contains(it))
        })
    }

    /// Has a quorum approve a re-audit of `range` under the policy in force, if there is one.
    pub fn request_reaudit(&mut self, rule: Rule, range: Range<u64>) {
        if let Some((policy, _)) = self.consensus.replica.ledger.policy() {
            let rule_version = RuleVersion { rule, policy };
            self.approve_motion(&Motion::Reaudit(Request { rule_version, range }));
        }
    }

    /// Records the verdicts of every re-audit, and a certificate of its first. Beyond the bounds, a
    /// finished range can lack the verdicts of as many transactions as it reported as stranded.
    pub(crate) fn record_reaudits(&mut self) {
        for status in self.get_status().reaudits {
            let RuleVersion { rule, policy } = status.rule_version;
            let verdicts = self.list_reaudit_verdicts(status.rule_version).into_iter();
            let verdicts = verdicts.map(|Verdict { position, passes, is_unverified, .. }| {
                ReauditResult { position, passes, is_unverified }
            });
            let verdicts: Vec<_> = verdicts.collect();
            let finished = Vec::from_iter(
                status.requested.iter().flat_map(|it| list_gaps(&status.pending, it.clone())),
            );
            let lacks_verdict = |&position: &u64| {
                finished.iter().any(|range| range.contains(&position))
                    && verdicts.iter().all(|verdict| verdict.position != position)
                    && !self.is_statement(position)
            };
            let stranded = self.generations.rescued.iter().copied().filter(lacks_verdict);
            let stranded = stranded.take(status.stranded_count as usize).map(|it| it..it + 1);
            let stranded = Vec::from_iter(stranded);
            let finished = finished.into_iter().flat_map(|range| list_gaps(&stranded, range));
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
