//! Sends the certified acceptance of an overdue transaction to its holders, so that they vote even if they
//! cannot reach the ledger. Every process of the member does so, also after a restart.
//!
//! The dealing process reports an acceptance without its verdict only once that event is on its disk. After
//! a power loss it then needs no ledger node to obtain the verdict.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use curlew_indexer::StoredAcceptances;
use curlew_indexer::index::{BatchRecord, Index};
use curlew_messages::block::Event;
use curlew_messages::message::Message;
use curlew_messages::{IndexSet, NodeId};

use super::DurabilityContext;
use crate::error::GatewayError;
use crate::submission::own_batch::EventReference;

/// How long an accepted transaction may lack its verdict before its acceptance is flushed to the index.
const STORAGE_TIMEOUT_MS: u64 = 500;
/// How long it may lack it before the holders get the acceptance, and how often that is repeated.
const RELAY_INTERVAL_MS: u64 = 2000;

/// The acceptances of the member's unsettled batches, by first position.
#[derive(Default)]
pub(super) struct AcceptanceRelay {
    /// Those that are not in `stored` yet, with the arrival time of the earliest that each replaces.
    recent: BTreeMap<u64, (u64, EventReference)>,
    stored: StoredAcceptances,
    relay_due_times_ms: BTreeMap<u64, u64>,
    has_unwritten_change: bool,
    /// For each unflushed event of `stored`: the durable version that has it, its batch and its transactions.
    unflushed: VecDeque<(u64, u64, IndexSet)>,
}

impl AcceptanceRelay {
    pub(super) fn load(index: &Index) -> io::Result<Self> {
        Ok(Self { stored: StoredAcceptances::load(index)?, ..Self::default() })
    }

    pub(super) fn add_acceptance(&mut self, now_ms: u64, batch: u64, event: EventReference) {
        let arrival_ms = self.recent.get(&batch).map_or(now_ms, |&(arrival_ms, _)| arrival_ms);
        self.recent.insert(batch, (arrival_ms, event));
    }

    /// Removes the acceptance of the batch that `event` settles.
    pub(super) fn apply_event(&mut self, event: &Event) {
        if let Event::Settled { batch } = event {
            self.recent.remove(batch);
            self.has_unwritten_change |= self.stored.events.remove(batch).is_some();
        }
    }
}

fn get_overdue(record: &BatchRecord) -> IndexSet {
    record.accepted - record.verdicts.indices() - record.written_off
}

impl DurabilityContext<'_> {
    /// Stores, sends and reports the acceptances that are due.
    pub(crate) fn advance_acceptance_relay(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        if !self.ledger.catch_up.is_importing() {
            self.store_acceptances(now_ms)?;
            self.send_acceptances(now_ms)?;
        }
        let durable_version = self.ledger.index_writer.index().get_durable_version();
        while let Some((_, batch, indices)) =
            self.durability.acceptance_relay.unflushed.pop_front_if(|it| it.0 <= durable_version)
        {
            indices
                .iter()
                .for_each(|it| self.submissions.payments.release_acceptance(batch + it as u64));
        }
        Ok(())
    }

    fn store_acceptances(&mut self, now_ms: u64) -> io::Result<()> {
        let (relay, index) =
            (&mut self.durability.acceptance_relay, self.ledger.index_writer.index());
        if !relay.recent.is_empty() || !relay.stored.events.is_empty() {
            // A start from a segment skips the events of the batches below its floor.
            let settled = ..index.get_coverage()?.get_floor().position;
            relay.recent.retain(|batch, _| !settled.contains(batch));
            relay.has_unwritten_change |=
                relay.stored.events.extract_if(settled, |_, _| true).count() > 0;
        }
        let due = relay.recent.extract_if(.., |_, it| now_ms >= it.0 + STORAGE_TIMEOUT_MS);
        let mut additions = Vec::new();
        for (batch, (arrival_ms, event)) in due {
            if !self.ledger.index_writer.read_batch(batch, get_overdue)?.is_empty() {
                let event = event.prove();
                additions.extend(event.event.get_acceptance());
                relay.stored.beacon_key =
                    self.ledger.follower.beacon_key().map(|(key, _)| key.clone());
                relay.stored.events.insert(batch, event);
                relay.relay_due_times_ms.entry(batch).or_insert(arrival_ms + RELAY_INTERVAL_MS);
                relay.has_unwritten_change = true;
            }
        }
        if std::mem::take(&mut relay.has_unwritten_change) {
            relay.relay_due_times_ms.retain(|batch, _| relay.stored.events.contains_key(batch));
            relay.stored.write_row(index)?;
            let version = index.request_flush();
            relay
                .unflushed
                .extend(additions.iter().map(|(batch, it)| (version, *batch, it.indices)));
        }
        Ok(())
    }

    fn send_acceptances(&mut self, now_ms: u64) -> io::Result<()> {
        let AcceptanceRelay { stored, relay_due_times_ms, .. } =
            &mut self.durability.acceptance_relay;
        let Some(beacon_key) = &stored.beacon_key else { return Ok(()) };
        for (&batch, event) in &stored.events {
            let due_ms = relay_due_times_ms.entry(batch).or_default();
            if now_ms < *due_ms {
                continue;
            }
            *due_ms = now_ms + RELAY_INTERVAL_MS;
            let own = self.submissions.own_batches.get(&batch);
            let (committees, counted) =
                match (own, self.durability.verdict_queries.batches.get(&batch)) {
                    (Some(own), _) => (&own.assignment.committees, own.count.verdicts.indices()),
                    (None, Some(queried)) => (&queried.committees, queried.votes.indices),
                    (None, None) => continue,
                };
            let overdue = self.ledger.index_writer.read_batch(batch, get_overdue)? - counted;
            let committees = overdue.iter().filter_map(|index| committees.get(index));
            let key_frame = Message::BeaconKey(beacon_key.clone()).to_frame();
            let frame = Message::Acceptance(Box::new(event.clone())).to_frame();
            for holder in BTreeSet::from_iter(committees.flat_map(|it| it.auditors())) {
                self.outbox.send_frame(NodeId::Auditor(holder), key_frame.clone());
                self.outbox.send_frame(NodeId::Auditor(holder), frame.clone());
            }
        }
        Ok(())
    }
}
