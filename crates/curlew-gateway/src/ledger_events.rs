//! Applies certified blocks to each part of the gateway.

use curlew_follower::FollowedBlock;
use curlew_follower::pacing::Now;
use curlew_messages::block::{Event, Header};
use curlew_messages::shards::ShardClaim;

use crate::Gateway;
use crate::error::GatewayError;
use crate::ledger::sessions::Session;
use crate::submission::own_batch::EventReference;

/// How long after its last batch the ledger counts as idle. Most advices are verified before then.
const IDLE_DELAY_MS: u64 = 30_000;

impl Gateway {
    /// Applies the blocks that have arrived.
    pub(crate) fn apply_blocks(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        while let Some(followed) = self.ledger.poll_block()? {
            self.apply_block(now_ms, followed)?;
        }
        Ok(())
    }

    fn apply_block(&mut self, now_ms: u64, followed: FollowedBlock) -> Result<(), GatewayError> {
        let FollowedBlock { block, network, records, .. } = followed;
        self.ledger.network = self.ledger.follower.network().clone();
        let now =
            Now { height: block.result.header.height, ..self.ledger.follower.get_now(now_ms) };
        let was_opening = self.ledger.session == Session::Opening;
        self.ledger.activity.record_block(self.ledger.is_current(now_ms));
        if self.ledger.idle_start_ms.is_none()
            || block.result.events.iter().any(|event| matches!(event, Event::Ordered(_)))
        {
            self.ledger.idle_start_ms = Some(now_ms + IDLE_DELAY_MS);
        }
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
                    self.replicas.record_batch(now_ms, batch.session);
                    // Another session's batch may have the sequence numbers of this one's submissions.
                    if self.ledger.session == Session::Open(batch.session) {
                        self.submissions.deal_batch(
                            now,
                            &network,
                            batch,
                            reference(),
                            &mut self.ledger,
                        )?;
                    } else {
                        self.ledger.index_writer.add_own_batch(now.height, batch, records);
                    }
                }
                Event::Maintenance(event) => {
                    self.totals.apply_event(event);
                    self.sent_totals.apply_event(&mut self.ledger, event);
                    let calendar = &mut self.ledger.calendar;
                    self.ledger.index_writer.apply_maintenance_event(
                        calendar,
                        &block,
                        event_index,
                        event,
                    )?;
                }
                Event::Settled { batch } => drop(self.submissions.own_batches.remove(batch)),
                Event::VoidWindowEnded { batch, .. } => {
                    if let Some(own_batch) = self.submissions.own_batches.get_mut(batch) {
                        own_batch.window_end = Some(reference());
                    }
                }
                _ => {}
            }
            self.ledger.activity.record_event(event);
            self.durability.apply_event(event);
            let Some(change) = self.ledger.index_writer.apply_event(&block, event)? else {
                continue;
            };
            self.ledger.activity.record_change(&change);
            if change.record.member != self.ledger.member {
                continue;
            }
            let first_position = change.record.first_position;
            let reference = reference();
            self.durability.apply_change(now_ms, &reference, change.record);
            self.submissions.apply_event(now, reference, change, &self.ledger.calendar);
            self.submissions.apply_counted_verdicts(now, first_position, &mut self.ledger);
        }
        let header = &block.result.header;
        self.submissions.finish_block(now_ms, header);
        self.ledger.suspended.clone_from(&header.suspended);
        self.ledger.index_writer.finish_block(&block);
        self.durability.write_changes(self.ledger.index_writer.index())?;
        self.ledger.index_writer.write_changes()?;
        self.replica_context().request_records(now_ms, header.height);
        if was_opening && matches!(self.ledger.session, Session::Open(_)) {
            self.submissions.load_group_keys(&self.ledger, &self.keys)?;
        }
        Ok(())
    }

    /// Applies a `claim` of the member that the block with `header` has granted.
    fn apply_claim(
        &mut self,
        now_ms: u64,
        header: &Header,
        claim: &ShardClaim,
    ) -> Result<(), GatewayError> {
        if let Some(change) = self.ledger.apply_claim(header, claim, &mut self.outbox)? {
            self.submissions
                .payments
                .pipeline
                .set_shards(change.owned_shards, change.is_new_session);
            self.replica_context().handle_ownership_change(now_ms, claim);
        }
        Ok(())
    }
}
