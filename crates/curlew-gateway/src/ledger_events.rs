//! Applies certified blocks and the holders' votes to the gateway's session, batches and index.

use curlew_follower::FollowedBlock;
use curlew_follower::pacing::Now;
use curlew_messages::block::{Batch, CertifiedBlock, Event};
use curlew_messages::{LaneDraws, Network};

use crate::keys::GroupKeys;
use crate::submission::jobs::{DealJob, Job};
use crate::submission::own_batch::{EventReference, OwnBatch};
use crate::{Gateway, GatewayError, Session};

impl Gateway {
    pub(crate) fn apply_block(
        &mut self,
        now_ms: u64,
        followed: FollowedBlock,
    ) -> Result<(), GatewayError> {
        let FollowedBlock { block, network, records, .. } = followed;
        self.ledger.network = self.ledger.follower.network().clone();
        let now =
            Now { height: block.result.header.height, ..self.ledger.follower.get_now(now_ms) };
        let was_opening = self.ledger.session == Session::Opening;
        self.ledger.activity.record_block(self.is_current(now_ms));
        let mut fed_records = records.iter();
        for (event_index, event) in block.result.events.iter().enumerate() {
            let reference = || EventReference(block.clone(), event_index);
            match event {
                Event::SessionOpened(_) | Event::ShardsClaimed(_) => {
                    let claim =
                        event.get_claim().filter(|it| it.opening.member == self.ledger.member);
                    claim
                        .map_or(Ok(()), |it| self.apply_claim(now_ms, &block.result.header, &it))?;
                }
                Event::Ordered(batch) if batch.member == self.ledger.member => {
                    let records = fed_records.next().map(Vec::as_slice);
                    // Another session's batch may have the sequence numbers of this one's submissions.
                    if self.ledger.session == Session::Open(batch.session) {
                        self.deal_batch(now, &network, &block, batch, reference())?;
                    } else {
                        self.ledger.index_writer.add_own_batch(now.height, batch, records);
                    }
                }
                Event::Maintenance(event) => {
                    self.totals.apply_event(event);
                    let calendar = &mut self.ledger.calendar;
                    self.ledger.index_writer.apply_maintenance_event(
                        calendar,
                        &block,
                        event_index,
                        event,
                    )?;
                }
                Event::Settled { batch } => drop(self.submissions.own_batches.remove(batch)),
                _ => {}
            }
            self.ledger.activity.record_event(event);
            self.durability.stored_votes.apply_event(event);
            self.durability.acceptance_relay.apply_event(event);
            let Some(change) = self.ledger.index_writer.apply_event(&block, event)? else {
                continue;
            };
            self.ledger.activity.record_change(&change);
            if change.record.member != self.ledger.member {
                continue;
            }
            let first_position = change.record.first_position;
            if event.get_acceptance().is_some() {
                self.durability.acceptance_relay.add_acceptance(
                    now_ms,
                    first_position,
                    reference(),
                );
            }
            self.durability.verdict_queries.update_batch(change.record);
            let mut own_batch = self.submissions.own_batches.get_mut(&first_position);
            if let Some(own_batch) = &mut own_batch {
                own_batch.count.verdicts.merge(&change.record.verdicts);
                if let Some((_, acceptance)) = event.get_acceptance() {
                    own_batch.record_acceptance(reference(), acceptance.indices);
                    let accepted_count = (change.indices & acceptance.indices).len();
                    self.submissions.payments.pipeline.record_delay(
                        accepted_count,
                        own_batch.ordered_at,
                        now,
                    );
                }
                if let Event::Voted { verdicts, .. } = event {
                    own_batch.add_recording(reference(), verdicts.indices());
                }
                if change.record.is_closed {
                    own_batch.discard_deals();
                }
            }
            self.submissions.payments.apply_change(
                now.time_ms,
                &self.ledger.calendar,
                change,
                own_batch.as_deref(),
            );
            self.apply_counted_verdicts(now, first_position);
        }
        self.submissions.payments.pipeline.record_block(now_ms);
        let header = &block.result.header;
        if let Some(policy) = header.policy {
            self.submissions.payments.pipeline.void_outdated_submissions(policy.version);
        }
        self.ledger.suspended.clone_from(&header.suspended);
        self.ledger.index_writer.finish_block(&block);
        // Only changes from votes wait. A delayed acceptance or refusal could reach a client after
        // a lookup has shown it a later state.
        self.submissions.publication_due_ms = 0;
        self.durability.stored_votes.write_changes(self.ledger.index_writer.index())?;
        self.ledger.index_writer.write_changes()?;
        self.request_records(now_ms, header.height);
        if was_opening && matches!(self.ledger.session, Session::Open(_)) {
            self.submissions.group_keys = GroupKeys::load(
                self.ledger.index_writer.index(),
                &self.ledger.network,
                &self.keys,
            )?
            .into();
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
        let ordered = self
            .submissions
            .payments
            .pipeline
            .take_ordered(now.time_ms, batch)
            .zip(self.ledger.follower.policy());
        let ((records, payments), policy) = ordered.ok_or(GatewayError::Superseded)?;
        // A copy of this process, resumed from a memory snapshot, has the same session and sequence
        // numbers. Dealing its batch would report other payments as accepted.
        let commitment_tree = batch.verify_records(&records).ok_or(GatewayError::Superseded)?;
        self.ledger.index_writer.add_own_batch(now.height, batch, Some(&records));
        let admission_times_ms =
            self.submissions.payments.pipeline.list_admission_times_ms(&records);
        let own_batch =
            OwnBatch::new(records.clone(), admission_times_ms, policy.id.version, ordering, now);
        self.submissions.own_batches.insert(batch.first_position, own_batch);
        // A batch of placeholders has no shares.
        if payments.is_empty() {
            return Ok(());
        }
        let (header, beacon) = (&block.result.header, block.beacon());
        self.submissions.jobs.push(Job::Deal(DealJob {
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
    /// once they are [durable](crate::verdict_durability::unrecorded_verdicts).
    pub(crate) fn apply_counted_verdicts(&mut self, now: Now, batch: u64) {
        let Some(own_batch) = self.submissions.own_batches.get_mut(&batch) else { return };
        if let Some(change) =
            self.ledger.index_writer.add_acceptances(batch, &own_batch.count.verdicts)
        {
            own_batch.discard_deals_if_complete(change.record.accepted);
            self.submissions.payments.pipeline.record_delay(
                change.indices.len(),
                own_batch.ordered_at,
                now,
            );
            self.ledger.activity.record_change(&change);
            self.submissions.payments.apply_change(
                now.time_ms,
                &self.ledger.calendar,
                change,
                Some(own_batch),
            );
        }
    }
}
