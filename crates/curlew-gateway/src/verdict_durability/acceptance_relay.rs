//! Sends the certified acceptance of an overdue transaction to its holders, so that they vote even if they
//! cannot reach the ledger. Every process of the member does so, also after a restart.
//!
//! The dealing process reports an acceptance without its verdict only once that event is on its disk. After
//! a power loss it then needs no ledger node to obtain the verdict. A later process fetches the events that a kill
//! or an import has skipped before it opens its session, and so before it reports their acceptances.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use curlew_indexer::StoredAcceptances;
use curlew_indexer::index::BatchRecord;
use curlew_messages::block::{CertifiedEvent, Event};
use curlew_messages::message::{EvidenceRequest, Message};
use curlew_messages::{IndexSet, NodeId};

use super::DurabilityContext;
use crate::ledger::LedgerView;
use crate::submission::own_batch::EventReference;

/// How long an accepted transaction may lack its verdict before its acceptance is flushed to the index.
const STORAGE_TIMEOUT_MS: u64 = 500;
/// How long it may lack it before the holders get the acceptance, and how often that is repeated.
const RELAY_INTERVAL_MS: u64 = 2000;
/// Marks the requests for missing acceptances. The process's other queries count their request ids from 0.
pub(crate) const ACCEPTANCE_REQUEST_ID: u64 = u64::MAX;
/// The most batches whose acceptances are requested at a time.
const MAX_REQUESTED_BATCH_COUNT: usize = 8;
/// How often such a request is repeated.
const REQUEST_INTERVAL_MS: u64 = 500;
/// For this long after the gateway has reached the latest block, its session waits for the replies. Blocks that
/// no ledger node serves must not stop the member's payments.
const FETCH_TIMEOUT_MS: u64 = 2000;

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
    /// The closed batches whose acceptances precede the index's cursor and are not in `stored`, each with the time
    /// of its next request.
    missing: BTreeMap<u64, u64>,
    /// When the session stops waiting for `missing`.
    fetch_deadline_ms: Option<u64>,
}

impl AcceptanceRelay {
    pub(super) fn load(ledger: &LedgerView) -> io::Result<Self> {
        let stored = StoredAcceptances::load(ledger.index_writer.index())?;
        let is_missing = |record: &&BatchRecord| {
            let event = stored.events.get(&record.first_position);
            record.member == ledger.member && record.is_closed && !covers_overdue(event, record)
        };
        let missing = ledger.index_writer.list_unsettled_batches().filter(is_missing);
        let missing = missing.map(|record| (record.first_position, 0)).collect();
        Ok(Self { stored, missing, ..Self::default() })
    }

    pub(super) fn is_fetching(&self, now_ms: u64) -> bool {
        !self.missing.is_empty() && self.fetch_deadline_ms.is_none_or(|it| now_ms < it)
    }

    pub(super) fn add_acceptance(&mut self, now_ms: u64, batch: u64, event: EventReference) {
        let arrival_ms = self.recent.get(&batch).map_or(now_ms, |&(arrival_ms, _)| arrival_ms);
        self.recent.insert(batch, (arrival_ms, event));
    }

    /// Removes the acceptance of the batch that `event` settles.
    pub(super) fn apply_event(&mut self, event: &Event) {
        if let Event::Settled { batch } = event {
            self.recent.remove(batch);
            self.missing.remove(batch);
            self.has_unwritten_change |= self.stored.events.remove(batch).is_some();
        }
    }
}

fn get_overdue(record: &BatchRecord) -> IndexSet {
    record.accepted - record.verdicts.indices() - record.written_off
}

/// Whether `event` accepts each transaction of `record` that lacks its verdict.
fn covers_overdue(event: Option<&CertifiedEvent>, record: &BatchRecord) -> bool {
    let acceptance = event.and_then(|it| it.event.get_acceptance());
    (get_overdue(record) - acceptance.map(|(_, it)| it.indices).unwrap_or_default()).is_empty()
}

impl DurabilityContext<'_> {
    /// Asks all ledger nodes for the first missing acceptances, if that is due.
    pub(crate) fn request_acceptances(&mut self, now_ms: u64) -> io::Result<()> {
        let (relay, ledger) = (&mut self.durability.acceptance_relay, &self.ledger);
        if relay.missing.is_empty()
            || ledger.catch_up.is_importing()
            || ledger.beacon_key().is_none()
        {
            return Ok(());
        }
        if ledger.follower.is_synchronized(now_ms) {
            relay.fetch_deadline_ms.get_or_insert(now_ms + FETCH_TIMEOUT_MS);
        }
        let first = relay.missing.iter_mut().take(MAX_REQUESTED_BATCH_COUNT);
        for (&batch, due_ms) in first.filter(|(_, due_ms)| now_ms >= **due_ms) {
            *due_ms = now_ms + REQUEST_INTERVAL_MS;
            let read = |record: &BatchRecord| (get_overdue(record), record.heights.clone());
            let (overdue, heights) = ledger.index_writer.read_batch(batch, read)?;
            let index = overdue.iter().next().unwrap_or_default();
            for request in EvidenceRequest::split(batch, index, &heights) {
                let request = EvidenceRequest { request_id: ACCEPTANCE_REQUEST_ID, ..request };
                let frame = Message::GetEvidence(request).to_frame();
                for firm in ledger.network.voting_firms() {
                    self.outbox.send_frame(NodeId::Ledger(firm), frame.clone());
                }
            }
        }
        Ok(())
    }

    /// Handles the unverified `event` in a reply to [`Self::request_acceptances`].
    pub(crate) fn handle_acceptance(
        &mut self,
        now_ms: u64,
        event: CertifiedEvent,
    ) -> io::Result<()> {
        let (relay, ledger) = (&mut self.durability.acceptance_relay, &self.ledger);
        if let Some((batch, _)) = event.event.get_acceptance()
            && relay.missing.contains_key(&batch)
            && ledger.index_writer.read_batch(batch, |it| covers_overdue(Some(&event), it))?
            && let Some((beacon_key, verifier)) = ledger.follower.beacon_key()
            && event.verify(verifier).is_ok()
        {
            relay.missing.remove(&batch);
            relay.stored.beacon_key = Some(beacon_key.clone());
            relay.stored.events.insert(batch, event);
            relay.has_unwritten_change = true;
            if relay.missing.is_empty() {
                self.advance_acceptance_relay(now_ms)?;
            }
        }
        Ok(())
    }

    /// Stores, sends and reports the acceptances that are due.
    pub(crate) fn advance_acceptance_relay(&mut self, now_ms: u64) -> io::Result<()> {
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
