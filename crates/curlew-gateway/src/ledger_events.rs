//! Applies certified blocks and the holders' votes to the gateway's session, batches and index.

use curlew_follower::FollowedBlock;
use curlew_follower::pacing::Now;
use curlew_messages::block::{Batch, CertifiedBlock, Event};
use curlew_messages::{LaneDraws, Network};

use crate::jobs::{DealJob, Job};
use crate::keys::GroupKeys;
use crate::own_batch::{EventReference, OwnBatch};
use crate::{Gateway, GatewayError, Session};

impl Gateway {
    pub(crate) fn apply_block(
        &mut self,
        now_ms: u64,
        followed: FollowedBlock,
    ) -> Result<(), GatewayError> {
        let FollowedBlock { block, network, records, .. } = followed;
        self.network = self.follower.network().clone();
        let now = Now { height: block.result.header.height, ..self.follower.get_now(now_ms) };
        let was_opening = self.session == Session::Opening;
        self.activity.record_block(self.is_current(now_ms));
        let mut fed_records = records.iter();
        for (event_index, event) in block.result.events.iter().enumerate() {
            let reference = || EventReference(block.clone(), event_index);
            match event {
                Event::SessionOpened(_) | Event::ShardsClaimed(_) => {
                    let claim = event.get_claim().filter(|it| it.opening.member == self.member);
                    claim
                        .map_or(Ok(()), |it| self.apply_claim(now_ms, &block.result.header, &it))?;
                }
                Event::Ordered(batch) if batch.member == self.member => {
                    let records = fed_records.next().map(Vec::as_slice);
                    // Another session's batch may have the sequence numbers of this one's submissions.
                    if self.session == Session::Open(batch.session) {
                        self.deal_batch(now, &network, &block, batch, reference())?;
                    } else {
                        self.index_writer.add_own_batch(now.height, batch, records);
                    }
                }
                Event::Maintenance(event) => {
                    self.totals.apply_event(event);
                    let calendar = &mut self.payments.calendar;
                    self.index_writer.apply_maintenance_event(
                        calendar,
                        &block,
                        event_index,
                        event,
                    )?;
                }
                Event::Settled { batch } => drop(self.own_batches.remove(batch)),
                _ => {}
            }
            self.activity.record_event(event);
            self.stored_votes.apply_event(event);
            self.acceptance_relay.apply_event(event);
            let Some(change) = self.index_writer.apply_event(&block, event)? else { continue };
            self.activity.record_change(&change);
            if change.record.member != self.member {
                continue;
            }
            let first_position = change.record.first_position;
            if event.get_acceptance().is_some() {
                self.acceptance_relay.add_acceptance(now_ms, first_position, reference());
            }
            self.verdict_queries.update_batch(change.record);
            let mut own_batch = self.own_batches.get_mut(&first_position);
            if let Some(own_batch) = &mut own_batch {
                own_batch.count.verdicts.merge(&change.record.verdicts);
                if let Some((_, acceptance)) = event.get_acceptance() {
                    own_batch.record_acceptance(reference(), acceptance.indices);
                    let accepted_count = (change.indices & acceptance.indices).len();
                    self.payments.pipeline.record_delay(accepted_count, own_batch.ordered_at, now);
                }
                if let Event::Voted { verdicts, .. } = event {
                    own_batch.add_recording(reference(), verdicts.indices());
                }
                if change.record.is_closed {
                    own_batch.discard_deals();
                }
            }
            self.payments.apply_change(now.time_ms, change, own_batch.as_deref());
            self.apply_counted_verdicts(now, first_position);
        }
        self.payments.pipeline.record_block(now_ms);
        let header = &block.result.header;
        if let Some(policy) = header.policy {
            self.payments.pipeline.void_outdated_submissions(policy.version);
        }
        self.suspended.clone_from(&header.suspended);
        self.index_writer.finish_block(&block);
        // Only changes from votes wait. A delayed acceptance or refusal could reach a client after
        // a lookup has shown it a later state.
        self.publication_due_ms = 0;
        self.stored_votes.write_changes(self.index_writer.index())?;
        self.index_writer.write_changes()?;
        self.request_records(now_ms, header.height);
        if was_opening && matches!(self.session, Session::Open(_)) {
            self.group_keys =
                GroupKeys::load(self.index_writer.index(), &self.network, &self.keys)?.into();
        }
        Ok(())
    }

    fn deal_batch(
        &mut self,
        now: Now,
        network: &Network,
        block: &CertifiedBlock,
        batch: &Batch,
        ordering: EventReference,
    ) -> Result<(), GatewayError> {
        let ordered =
            self.payments.pipeline.take_ordered(now.time_ms, batch).zip(self.follower.policy());
        let ((records, payments), policy) = ordered.ok_or(GatewayError::Superseded)?;
        // A copy of this process, resumed from a memory snapshot, has the same session and sequence
        // numbers. Dealing its batch would report other payments as accepted.
        let commitment_tree = batch.verify_records(&records).ok_or(GatewayError::Superseded)?;
        self.index_writer.add_own_batch(now.height, batch, Some(&records));
        let admission_times_ms = self.payments.pipeline.list_admission_times_ms(&records);
        let own_batch =
            OwnBatch::new(records.clone(), admission_times_ms, policy.id.version, ordering, now);
        self.own_batches.insert(batch.first_position, own_batch);
        // A batch of placeholders has no shares.
        if payments.is_empty() {
            return Ok(());
        }
        let (header, beacon) = (&block.result.header, block.beacon());
        self.jobs.push(Job::Deal(DealJob {
            height: header.height,
            batch: batch.first_position,
            beacon,
            draw: LaneDraws::from_header(network, header, beacon)
                .get_draw(batch.first_position)
                .clone(),
            policy: policy.compiled.clone(),
            records,
            commitment_tree,
            payments,
        }));
        Ok(())
    }

    /// Adds the acceptances that the counted verdicts imply. The verdicts themselves are served only
    /// once they are [durable](crate::unrecorded_verdicts).
    pub(crate) fn apply_counted_verdicts(&mut self, now: Now, batch: u64) {
        let Some(own_batch) = self.own_batches.get_mut(&batch) else { return };
        if let Some(change) = self.index_writer.add_acceptances(batch, &own_batch.count.verdicts) {
            own_batch.discard_deals_if_complete(change.record.accepted);
            self.payments.pipeline.record_delay(change.indices.len(), own_batch.ordered_at, now);
            self.activity.record_change(&change);
            self.payments.apply_change(now.time_ms, change, Some(own_batch));
        }
    }
}
