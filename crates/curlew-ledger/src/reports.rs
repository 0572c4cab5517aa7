//! Applies the auditors' reports to the open batches, and emits the changes.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::block::Event;
use curlew_messages::genesis::AuditorId;
use curlew_messages::report::{Report, SignedVote};
use curlew_messages::substitution::SubstituteReport;
use curlew_messages::{Network, NodeId};
use curlew_rules::Outcome;

use crate::batch::OpenBatch;
use crate::result_budget::{ITEM_BYTES, MAX_REPORTED_BYTES};
use crate::{Ledger, State};

/// The most wholly barred batches that one block closes unreported. Their events take under 2 KiB.
const MAX_BARRED_BATCH_COUNT: usize = 64;

/// The most `Settled` events that one auditor can have repeated in one block.
const MAX_REPEATED_EVENT_COUNT: usize = 64;

/// The batches that a block's reports name.
#[derive(Default)]
pub(crate) struct ReportedBatches {
    pub(crate) batches: BTreeSet<u64>,
    repeated_event_counts: BTreeMap<AuditorId, usize>,
    /// The batches whose events `remaining_bytes` has paid for.
    charged: BTreeSet<u64>,
    remaining_bytes: usize,
}

impl ReportedBatches {
    pub(crate) fn new(network: &Network) -> Self {
        let remaining_bytes =
            if network.protocol().bounds_result_size { MAX_REPORTED_BYTES } else { usize::MAX };
        Self { remaining_bytes, ..Self::default() }
    }

    /// Whether the result has room for the events of the batch at `first_position`.
    pub(crate) fn has_capacity(&self, first_position: u64) -> bool {
        self.remaining_bytes > 0 || self.charged.contains(&first_position)
    }

    /// Repeated votes on a closed `batch` cost nothing, so they cannot keep other batches waiting.
    pub(crate) fn add_batch(&mut self, first_position: u64, batch: &OpenBatch) {
        self.batches.insert(first_position);
        if !self.charged.contains(&first_position) && batch.may_have_events() {
            self.charged.insert(first_position);
            self.remaining_bytes = self.remaining_bytes.saturating_sub(batch.get_max_event_bytes());
        }
    }

    fn update_batch(
        &mut self,
        first_position: u64,
        batch: &mut OpenBatch,
        update: impl FnOnce(&mut OpenBatch),
    ) {
        if self.has_capacity(first_position) {
            update(batch);
            self.add_batch(first_position, batch);
        }
    }
}

impl Ledger {
    pub(crate) fn apply_report(&mut self, report: &Report, reported: &mut ReportedBatches) {
        let State { batches, maintenance, next_position, .. } = &mut self.state;
        for acknowledgement in &report.acknowledgements {
            if let Some(batch) = batches.get_mut(&acknowledgement.batch) {
                reported.update_batch(acknowledgement.batch, batch, |it| {
                    it.apply_acknowledgement(report.auditor, acknowledgement);
                    if self.network.protocol().has_receipt_reports {
                        it.verifications
                            .record_acknowledgement_height(report.auditor, report.height);
                    }
                });
            }
        }
        // A retired holder's acknowledgement still counts, because a receipt may rest on it.
        if !self.network.is_current(NodeId::Auditor(report.auditor)) {
            return;
        }
        maintenance.record_disk_counter(report.auditor, report.height, report.disk_counter);
        for vote in report.votes.iter().filter(|vote| vote.batch < *next_position) {
            if let Some(batch) = batches.get_mut(&vote.batch) {
                reported.update_batch(vote.batch, batch, |it| it.apply_vote(report.auditor, vote));
            } else {
                let count = reported.repeated_event_counts.entry(report.auditor).or_default();
                if *count < MAX_REPEATED_EVENT_COUNT
                    && reported.remaining_bytes >= ITEM_BYTES
                    && reported.batches.insert(vote.batch)
                {
                    *count += 1;
                    reported.remaining_bytes -= ITEM_BYTES;
                }
            }
        }
    }

    pub(crate) fn apply_relayed_vote(
        &mut self,
        signed: &SignedVote,
        reported: &mut ReportedBatches,
    ) {
        if self.network.protocol().has_receipt_reports
            && let Some(batch) = self.state.batches.get_mut(&signed.vote.batch)
        {
            reported.update_batch(signed.vote.batch, batch, |it| {
                it.apply_vote(signed.auditor, &signed.vote)
            });
        }
    }

    pub(crate) fn apply_attestations(
        &mut self,
        report: &SubstituteReport,
        reported: &mut ReportedBatches,
    ) {
        for attestation in &report.attestations {
            if let Some(batch) = self.state.batches.get_mut(&attestation.batch) {
                reported.update_batch(attestation.batch, batch, |it| {
                    it.apply_attestation(report.auditor, attestation)
                });
            }
        }
    }

    /// Closes and settles the batches that are due, and emits the changes of `changed_batches`.
    pub(crate) fn advance_batches(
        &mut self,
        mut changed_batches: BTreeSet<u64>,
        events: &mut Vec<Event>,
    ) {
        let expired_batches = self.state.expire_batches(&self.network);
        changed_batches.extend(&expired_batches);
        if self.network.protocol().has_receipt_reports {
            // No auditor need report on a batch that is wholly barred.
            let is_barred = |it: &&u64| self.state.batches[it].verifications.admitted.is_empty();
            changed_batches
                .extend(self.state.unclosed.iter().filter(is_barred).take(MAX_BARRED_BATCH_COUNT));
        }
        for first_position in changed_batches {
            let State { batches, unclosed, members, suspensions, maintenance, now, .. } =
                &mut self.state;
            let Some(batch) = batches.get_mut(&first_position) else {
                events.push(Event::Settled { batch: first_position });
                continue;
            };
            let member = &mut members[usize::from(batch.member.0)];
            let is_expired = expired_batches.contains(&first_position);
            let new_acceptance = batch.take_new_acceptance(*now);
            if new_acceptance.is_some() {
                batch.apply_early_votes();
                suspensions.record_acceptance(*now);
            }
            member.record_acceptances(new_acceptance.map_or(0, |(_, new_count)| new_count));
            if unclosed.contains(&first_position) && (is_expired || batch.is_fully_acknowledged()) {
                unclosed.remove(&first_position);
                let closing = batch.close(|auditor| suspensions.is_suspended(auditor));
                if closing.abandoned_count > 0 {
                    suspensions.record_refusal(&self.network, batch.ordered_at, *now);
                }
                let timeout_ms = self.network.genesis().parameters.acceptance_timeout_ms;
                let deadline_ms =
                    batch.is_orphaned.then_some(batch.ordered_at.time_ms + timeout_ms);
                member.record_refusals(closing.refused_count, deadline_ms);
                member.record_abandonments(closing.abandoned_count);
                for (auditor, has_acknowledged) in closing.participation {
                    suspensions.record_participation(
                        &self.network,
                        auditor,
                        batch.member,
                        has_acknowledged || suspensions.is_excused(auditor, batch.ordered_at),
                        *now,
                    );
                }
                let (acceptance, missing) = (batch.acceptance(), closing.missing);
                if !missing.is_empty() {
                    maintenance.record_missing_seats(
                        &self.network,
                        first_position..first_position + batch.size as u64,
                    );
                }
                events.push(Event::Closed { batch: first_position, acceptance, missing });
            } else if let Some((acceptance, _)) = new_acceptance {
                events.push(Event::Accepted { batch: first_position, acceptance });
            }
            if let Some(verdicts) = batch.take_new_verdicts() {
                let ill_formed =
                    verdicts.iter().filter(|&(_, outcome)| outcome == Outcome::IllFormed);
                member.record_abandonments(ill_formed.count());
                events.push(Event::Voted { batch: first_position, verdicts });
            }
            for auditor in batch.take_new_false_voters() {
                suspensions.penalize(auditor, *now);
                events.push(Event::FalseVote { batch: first_position, auditor });
            }
            events.extend(self.state.settle_batch(&self.network, first_position));
        }
    }
}
