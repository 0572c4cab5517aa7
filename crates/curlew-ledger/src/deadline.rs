//! When the ledger stops waiting for a batch's acknowledgements.
//!
//! The acceptance timeout allows for a congested network. A transaction that waits only for holders
//! that are absent for everyone is refused much earlier, so that its retry draws other ones. See
//! journal/absent-holders.md. So is one whose gateway process has failed, so that another can retry it.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::Network;
use curlew_messages::witness::ReceiptReport;

use crate::batch::OpenBatch;
use crate::result_budget::MAX_EXPIRED_BYTES;
use crate::{MAX_EXPIRED_BATCH_COUNT, State};

/// Acknowledgements are overdue after this fraction of the acceptance timeout.
const OVERDUE_TIMEOUT_DIVISOR: u64 = 8;
/// A holder is absent only after this many times the delay of the batch's first acceptance, so that
/// the slowest holders of a congested network are not.
const DELAY_FACTOR: u64 = 3;
/// A [`ReceiptReport`] counts after this many times the acceptance timeout.
const RECEIPT_TIMEOUT_FACTOR: u64 = 2;

impl State {
    /// Applies `report` if the other witnesses have had the time to seal its batch. Their seals would
    /// have shown that no holder has a quorum of receipts. The witness repeats an earlier report.
    /// Returns whether the batch has changed.
    pub(crate) fn apply_receipt_report(
        &mut self,
        network: &Network,
        report: &ReceiptReport,
    ) -> bool {
        let timeout_ms = network.genesis().parameters.acceptance_timeout_ms;
        self.batches.get_mut(&report.batch).is_some_and(|batch| {
            let age_ms = self.now.confirmed_ms - batch.ordered_at.confirmed_ms;
            let min_age_ms = RECEIPT_TIMEOUT_FACTOR * timeout_ms;
            network.protocol().has_receipt_reports
                && age_ms >= min_age_ms
                && batch.apply_receipt_report(
                    report,
                    age_ms >= min_age_ms + network.protocol().seal_timeout_ms,
                )
        })
    }

    /// Marks batches as expiring and suspends absent holders. Returns the batches to close with missing
    /// acknowledgements.
    pub(crate) fn expire_batches(&mut self, network: &Network) -> BTreeSet<u64> {
        let timeout_ms = network.genesis().parameters.acceptance_timeout_ms;
        let overdue_ms = timeout_ms / OVERDUE_TIMEOUT_DIVISOR;
        let overdue: Vec<_> = self.list_older_batches(network, overdue_ms).collect();
        self.record_absences(network, &overdue);
        let stranded = self.list_stranded_batches(network, &overdue);
        let orphaned = (self.list_older_batches(network, overdue_ms))
            .filter(|first_position| self.batches[first_position].is_orphaned);
        let expired = self.list_older_batches(network, timeout_ms);
        for first_position in Vec::from_iter(expired.chain(stranded).chain(orphaned)) {
            self.batches.entry(first_position).and_modify(OpenBatch::expire);
        }
        let sealed = self.unclosed.iter().copied().filter(|batch| self.batches[batch].is_sealed());
        let mut byte_count = 0;
        let has_capacity = |first_position: &u64| {
            let has_capacity =
                byte_count < MAX_EXPIRED_BYTES || !network.protocol().bounds_result_size;
            byte_count += self.batches[first_position].get_max_event_bytes();
            has_capacity
        };
        sealed.take(MAX_EXPIRED_BATCH_COUNT).take_while(has_capacity).collect()
    }

    /// Whether a batch is past the acceptance timeout, and too few firms have proposed to let it expire.
    pub(crate) fn awaits_proposers(&self, network: &Network) -> bool {
        let timeout_ms = network.genesis().parameters.acceptance_timeout_ms;
        let oldest = self.unclosed.first().map(|first_position| &self.batches[first_position]);
        oldest.is_some_and(|batch| self.now.time_ms - batch.ordered_at.time_ms >= timeout_ms)
            && self.list_older_batches(network, timeout_ms).next().is_none()
    }

    /// Returns the unclosed batches that are `timeout_ms` old. That time must also span blocks of
    /// enough proposers to include an honest one, so Byzantine proposers cannot force a refusal.
    fn list_older_batches(&self, network: &Network, timeout_ms: u64) -> impl Iterator<Item = u64> {
        let faulty_count = network.max_faulty_firm_count().max(3);
        self.unclosed.iter().copied().take_while(move |first_position| {
            let ordered_at = self.batches[first_position].ordered_at;
            // A block that closely follows the ordering precedes every acknowledgement.
            let later_proposals = self.proposals.values().filter(|proposal| {
                proposal.height > ordered_at.height
                    && proposal.time_ms >= ordered_at.time_ms + timeout_ms / 2
            });
            self.now.time_ms - ordered_at.time_ms >= timeout_ms
                && later_proposals.count() > faulty_count
        })
    }

    /// Finds the holders whose acknowledgements many members lack, if a transaction of the `overdue`
    /// batches is not stored.
    fn record_absences(&mut self, network: &Network, overdue: &[u64]) {
        let Self { batches, suspensions, now, .. } = self;
        if !overdue.iter().any(|first_position| batches[first_position].has_unstored_transaction())
        {
            return;
        }
        let mut unserved_members = BTreeMap::<_, BTreeSet<_>>::new();
        for batch in overdue.iter().map(|first_position| &batches[first_position]) {
            let age_ms = now.time_ms - batch.ordered_at.time_ms;
            if batch.acceptance_delay_ms.is_none_or(|delay_ms| age_ms < DELAY_FACTOR * delay_ms) {
                continue;
            }
            // Only a stored transaction shows that the member has dealt.
            let stored = batch.verifications.get_stored();
            for (auditor, _) in batch.verifications.list_missing_holders(stored) {
                unserved_members.entry(auditor).or_default().insert(batch.member);
            }
        }
        for (auditor, members) in unserved_members {
            suspensions.record_absence(network, auditor, members.len(), *now);
        }
    }

    /// Returns the batches with an unstored transaction whose missing holders are all unreachable or,
    /// if the batch is `overdue`, absent. A batch that waits for a substitute stays open.
    fn list_stranded_batches(&self, network: &Network, overdue: &[u64]) -> Vec<u64> {
        let replaceable = self.suspensions.list_replaceable(network);
        let is_stranded = |first_position: &u64| {
            let batch @ OpenBatch { verifications, ordered_at, .. } = &self.batches[first_position];
            let is_absent = |(holder, _)| {
                replaceable.binary_search(&holder).is_ok()
                    || overdue.binary_search(first_position).is_ok()
                        && self.suspensions.is_absent_after(holder, *ordered_at)
            };
            batch.has_unstored_transaction()
                && verifications.get_stored() == verifications.get_accepted()
                && verifications.list_missing_holders(verifications.admitted).all(is_absent)
        };
        self.unclosed.iter().copied().filter(is_stranded).collect()
    }
}
