//! The life of an own batch: it is ordered, dealt, accepted, voted on and settled.

use curlew_follower::pacing::Now;
use curlew_follower::stages::Stage;
use curlew_indexer::Change;
use curlew_indexer::index::BatchRecord;
use curlew_messages::block::{Batch, Event};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::day::Calendar;
use curlew_messages::message::Outbox;
use curlew_messages::witness::list_witnesses;
use curlew_messages::{IndexSet, LaneDraws, Network};

use super::congestion::UplinkTimeout;
use super::jobs::{DealJob, Dealt, Job};
use super::own_batch::{EventReference, OwnBatch};
use super::{Submissions, send_pings};
use crate::error::GatewayError;
use crate::ledger::LedgerView;

impl Submissions {
    /// Starts the deal job of `batch`, which this session submitted. `network` has the roster of its block.
    pub(crate) fn deal_batch(
        &mut self,
        now: Now,
        network: &Network,
        batch: &Batch,
        ordering: EventReference,
        ledger: &mut LedgerView,
    ) -> Result<(), GatewayError> {
        let block = ordering.0.clone();
        let submitted_ms = self.payments.pipeline.get_submission_time(batch).unwrap_or_default();
        let ordered =
            self.payments.pipeline.take_ordered(now.time_ms, batch).zip(ledger.follower.policy());
        let ((records, payments, key), policy) = ordered.ok_or(GatewayError::Superseded)?;
        // A copy of this process, resumed from a memory snapshot, has the same session and sequence
        // numbers. Dealing its batch would report other payments as accepted.
        let commitment_tree = batch.verify_records(&records).ok_or(GatewayError::Superseded)?;
        ledger.index_writer.add_own_batch(now.height, batch, Some(&records));
        for (position, record) in (batch.first_position..).zip(&records) {
            if ledger.is_replicated() && self.payments.pipeline.has_further_attempt(record.id_tag) {
                self.payments.add_retriable_position(position);
            }
        }
        let admission_times_ms = self.payments.pipeline.list_admission_times_ms(&records);
        let own_batch = OwnBatch::new(
            records.clone(),
            admission_times_ms,
            policy.id.version,
            ordering,
            submitted_ms,
            now,
            list_witnesses(network),
        );
        self.own_batches.insert(batch.first_position, own_batch);
        // A batch of placeholders has no shares.
        if payments.is_empty() {
            return Ok(());
        }
        let byte_count =
            records.iter().map(|it| policy.compiled.get_dealt_length(it.terms.size_class)).sum();
        let unordered_bytes = self.payments.pipeline.count_unordered_bytes();
        self.congestion.record_ordering(
            now,
            batch.first_position,
            records.len(),
            byte_count,
            unordered_bytes,
        );
        let (header, beacon) = (&block.result.header, block.beacon());
        self.jobs.push(Job::Deal(DealJob {
            height: header.height,
            batch: batch.first_position,
            beacon,
            draw: LaneDraws::from_header(network, header, beacon)
                .get_draw(batch.first_position)
                .clone(),
            key,
            policy: policy.compiled.clone(),
            records,
            commitment_tree,
            payments,
        }));
        Ok(())
    }

    pub(super) fn send_deals(
        &mut self,
        now_ms: u64,
        dealt: Dealt,
        ledger: &LedgerView,
        outbox: &mut Outbox,
    ) {
        let first_position = dealt.batch;
        let Some(batch) = self.own_batches.get_mut(&first_position) else { return };
        let duration_ms = now_ms - batch.ordered_at.time_ms;
        self.payments.pipeline.stage_times.record(Stage::Proof, batch.records.len(), duration_ms);
        batch.dealt_ms = now_ms;
        let connected = dealt.frames.iter().filter(|it| ledger.connected_auditors.contains(&it.0));
        let deal_lengths = connected.map(|(holder, frame)| (*holder, frame.len())).collect();
        batch.send_deals(dealt, outbox);
        let unordered_bytes = self.payments.pipeline.count_unordered_bytes();
        if let Some((sent_ms, holders)) =
            self.congestion.record_deals(now_ms, first_position, unordered_bytes, deal_lengths)
        {
            send_pings(sent_ms, &holders, outbox);
        }
        self.deal_seats_of_late_auditors(first_position, ledger, outbox);
    }

    /// Sends `auditor`, which has connected, its deals of the undecided batches again.
    pub(crate) fn resend_deals(&mut self, auditor: AuditorId, outbox: &mut Outbox) {
        self.reconnection.handle_connection(auditor);
        self.own_batches.values().for_each(|batch| batch.resend_deal(auditor, outbox));
    }

    /// Applies the `change` that the event at `reference` has made to a batch of the member.
    pub(crate) fn apply_event(
        &mut self,
        now: Now,
        reference: EventReference,
        change: Change<'_>,
        calendar: &Calendar,
    ) {
        let BatchRecord { first_position, accepted, is_closed, .. } = *change.record;
        if let Some(timeout) =
            self.congestion.record_decisions(now, first_position, accepted.len(), is_closed)
        {
            self.handle_uplink_timeout(first_position, timeout);
        }
        let mut own_batch = self.own_batches.get_mut(&first_position);
        if let Some(own_batch) = &mut own_batch {
            own_batch.count.verdicts.merge(&change.record.verdicts);
            if let Some((_, acceptance)) = reference.event().get_acceptance() {
                own_batch.record_acceptance(reference.clone(), acceptance.indices);
            }
            if let Event::Voted { verdicts, .. } = reference.event() {
                own_batch.add_recording(reference.clone(), verdicts.indices());
            }
            if is_closed {
                own_batch.discard_deals();
            }
        }
        self.payments.apply_change(now.time_ms, calendar, change, own_batch.as_deref());
    }

    /// Excuses the refusals of `batch`. If its deals are still queued, they would delay every retry, and only
    /// the end of a connection empties the kernel's part of that queue. The later batches are behind them, and
    /// would fill it again.
    fn handle_uplink_timeout(&mut self, batch: u64, timeout: UplinkTimeout) {
        let UplinkTimeout { is_single_payment, queued_holders } = timeout;
        for (&first_position, own_batch) in self.own_batches.range_mut(batch..) {
            if first_position == batch {
                own_batch.is_uplink_late |= !is_single_payment;
            } else if own_batch.dealer.is_some() && !queued_holders.is_empty() {
                own_batch.is_uplink_late = true;
                own_batch.discard_deals();
            }
        }
        self.congested_auditors.extend(queued_holders);
    }

    /// Adds the acceptances that the counted verdicts imply. The verdicts themselves are served only
    /// once they are [durable](crate::verdict_durability).
    pub(crate) fn apply_counted_verdicts(&mut self, now: Now, batch: u64, ledger: &mut LedgerView) {
        let Some(own_batch) = self.own_batches.get_mut(&batch) else { return };
        if let Some(change) = ledger.index_writer.add_acceptances(batch, &own_batch.count.verdicts)
        {
            own_batch.discard_deals_if_complete(change.record.accepted);
            self.congestion.record_decisions(now, batch, change.record.accepted.len(), false);
            ledger.activity.record_change(&change);
            self.payments.apply_change(now.time_ms, &ledger.calendar, change, Some(own_batch));
        }
    }

    /// Serves the counted verdicts of `indices` in `batch`, which are durable.
    pub(crate) fn serve_counted_verdicts(
        &mut self,
        now_ms: u64,
        batch: u64,
        indices: IndexSet,
        ledger: &mut LedgerView,
    ) {
        let Some(own_batch) = self.own_batches.get(&batch) else { return };
        let verdicts = own_batch.count.verdicts.select(indices);
        if let Some(change) = ledger.index_writer.add_verdicts(batch, &verdicts) {
            ledger.activity.record_change(&change);
            self.payments.apply_change(now_ms, &ledger.calendar, change, Some(own_batch));
        }
    }

    pub(crate) fn find_own_batch(&self, position: u64) -> Option<(&OwnBatch, usize)> {
        let (first_position, batch) = self.own_batches.range(..=position).next_back()?;
        let index = usize::try_from(position - first_position).ok()?;
        (index < batch.records.len()).then_some((batch, index))
    }
}
