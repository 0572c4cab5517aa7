//! Makes the verdicts that this process has counted durable while the ledger does not record them.
//!
//! Without [vote receipts](crate::verdict_durability::vote_receipts), a gateway serves a verdict once the ledger
//! has recorded it. If that is late, it submits the votes
//! itself. If the ledger is stalled or unreachable, it serves the verdict once 4 holders have
//! [stored the votes](curlew_messages::verdict_votes). Its own disk and the ledger nodes that it reaches
//! store them too, so the ledger records the verdict even if no holder returns.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use curlew_crypto::THRESHOLD;
use curlew_follower::pacing::{Now, Timeout};
use curlew_indexer::StoredVotes;
use curlew_messages::entry::MAX_ENTRY_BYTES;
use curlew_messages::message::{Message, Outbox};
use curlew_messages::report::SignedVote;
use curlew_messages::verdict_votes::select_votes;
use curlew_messages::{Committee, IndexSet, Network, NodeId};
use itertools::Itertools;

use super::leases::QUERY_LEASE_MS;
use super::{DurabilityContext, VerdictDurability};
use crate::error::GatewayError;
use crate::submission::own_batch::OwnBatch;

/// How long the ledger may lack a counted verdict before the gateway submits its votes.
const RELAY_TIMEOUT_MS: u64 = 500;
/// How long the ledger may lack it before the holders are asked to store them.
const RECORDING_TIMEOUT_MS: u64 = 2000;
/// How often a holder or a ledger node is asked until it confirms.
const STORAGE_RETRY_INTERVAL_MS: u64 = 1000;
/// How long a verdict with 4 holders' confirmations waits for those of f + 1 ledger nodes.
const LEDGER_STORAGE_TIMEOUT_MS: u64 = 1000;

/// The progress of one batch, from its first counted verdict until the ledger has recorded all of those.
pub(super) struct UnrecordedVerdicts {
    relay_timeout: Timeout,
    request_due_ms: u64,
    /// The transactions whose votes this process has stored, and has asked the others to store.
    requested: IndexSet,
    /// The transactions whose votes each holder and each ledger node has stored.
    confirmations: BTreeMap<NodeId, IndexSet>,
    /// The transactions that 4 holders have confirmed.
    stored: IndexSet,
    /// When each unserved part of `stored` reached that number, earliest first.
    releases: VecDeque<(u64, IndexSet)>,
}

impl UnrecordedVerdicts {
    fn add_confirmation(&mut self, committees: &[Committee], sender: NodeId, indices: IndexSet) {
        let is_counted = |&index: &usize| match sender {
            NodeId::Auditor(holder) => {
                committees.get(index).is_some_and(|it| it.find_seat(holder).is_some())
            }
            _ => matches!(sender, NodeId::Ledger(_)),
        };
        *self.confirmations.entry(sender).or_default() |=
            indices.iter().filter(is_counted).collect();
    }

    /// Returns those of the `unrecorded` transactions whose verdicts may be served from now on. That is at least
    /// `delay_ms` after their fourth holder's confirmation.
    fn poll_release(
        &mut self,
        now_ms: u64,
        delay_ms: u64,
        network: &Network,
        unrecorded: IndexSet,
    ) -> IndexSet {
        let find_confirmed = |is_ledger, threshold| {
            let has_role =
                |(node, _): &(&NodeId, _)| matches!(node, NodeId::Ledger(_)) == is_ledger;
            IndexSet::find_common(
                self.confirmations.iter().filter(has_role).map(|it| *it.1),
                threshold,
            )
        };
        let stored = find_confirmed(false, THRESHOLD) & self.requested;
        // Every quorum that resumes the ledger has one of these nodes.
        let at_ledger = find_confirmed(true, network.max_faulty_firm_count() + 1);
        if std::mem::replace(&mut self.stored, stored) != stored {
            self.releases.push_back((now_ms, stored));
        }
        let released = self.releases.pop_front_if(|&mut (stored_ms, indices)| {
            let is_at_ledger = ((indices & unrecorded) - at_ledger).is_empty();
            let timeout_ms = if is_at_ledger { 0 } else { LEDGER_STORAGE_TIMEOUT_MS };
            now_ms >= stored_ms + delay_ms.max(timeout_ms)
        });
        released.map(|(_, indices)| indices).unwrap_or_default()
    }
}

/// The verified votes on one batch.
pub(super) struct CountedVotes<'a> {
    pub(super) committees: &'a [Committee],
    pub(super) votes: &'a [SignedVote],
    /// The transactions that have a verdict by `votes`, and none on the ledger.
    pub(super) indices: IndexSet,
}

impl CountedVotes<'_> {
    /// Sends the due requests, and returns the transactions whose verdicts may be served from now on.
    pub(super) fn advance_storage(
        self,
        progress: &mut Option<UnrecordedVerdicts>,
        now: Now,
        delay_ms: u64,
        network: &Network,
        own_copy: &mut StoredVotes,
        outbox: &mut Outbox,
    ) -> IndexSet {
        let indices = self.indices;
        if indices.is_empty() {
            *progress = None;
            return indices;
        }
        let progress = progress.get_or_insert_with(|| UnrecordedVerdicts {
            relay_timeout: Timeout::start(now, RELAY_TIMEOUT_MS),
            request_due_ms: now.time_ms + RECORDING_TIMEOUT_MS,
            requested: IndexSet::default(),
            confirmations: BTreeMap::new(),
            stored: IndexSet::default(),
            releases: VecDeque::new(),
        });
        if now.time_ms >= progress.request_due_ms {
            progress.request_due_ms = now.time_ms + STORAGE_RETRY_INTERVAL_MS;
            if !(indices - progress.requested).is_empty() {
                own_copy.request_flush();
            }
            progress.requested |= indices;
            let get_unconfirmed = |node: &NodeId| {
                indices - progress.confirmations.get(node).copied().unwrap_or_default()
            };
            let holders = BTreeSet::from_iter(indices.iter().flat_map(|index| {
                let seats = self.committees[index].auditors().map(NodeId::Auditor);
                seats.into_iter().filter(move |it| get_unconfirmed(it).contains(index))
            }));
            let votes = Vec::from_iter(select_votes(self.votes, indices).cloned());
            let batch = votes[0].vote.batch;
            own_copy.add_votes(batch, indices, &votes);
            let frame = Message::StoreVotes(batch, votes).to_frame();
            // Only liars split their votes into a frame that is too large for a ledger node.
            let ledger_nodes = (network.firms().map(NodeId::Ledger))
                .filter(|it| frame.len() <= MAX_ENTRY_BYTES && !get_unconfirmed(it).is_empty());
            for node in holders.into_iter().chain(ledger_nodes) {
                outbox.send_frame(node, frame.clone());
            }
        }
        progress.poll_release(now.time_ms, delay_ms, network, indices)
    }
}

impl VerdictDurability {
    /// Returns the counted verdicts of `own_batch` at `batch` that neither the ledger nor its witnesses have.
    fn get_unstored(&self, batch: u64, own_batch: &OwnBatch) -> IndexSet {
        let served = self.vote_receipts.get(&batch).map(|receipts| receipts.served);
        own_batch.get_unrecorded() - served.unwrap_or_default()
    }
}

impl DurabilityContext<'_> {
    /// Handles the confirmation of `sender` that it has stored the votes on `indices` of `batch`.
    pub(crate) fn handle_votes_stored(&mut self, sender: NodeId, batch: u64, indices: IndexSet) {
        if let NodeId::Ledger(witness) = sender {
            self.add_vote_receipt(witness, batch, indices);
        }
        if let Some(own_batch) = self.submissions.own_batches.get(&batch)
            && let Some(Some(progress)) = self.durability.own_progress.get_mut(&batch)
        {
            progress.add_confirmation(&own_batch.assignment.committees, sender, indices);
        }
        if let Some(queried) = self.durability.verdict_queries.batches.get_mut(&batch)
            && let Some(progress) = &mut queried.recovery.storage
        {
            progress.add_confirmation(&queried.committees, sender, indices);
        }
    }

    /// Serves the verdicts whose votes are stored, and submits all votes that the ledger is late with.
    pub(crate) fn advance_unrecorded_verdicts(&mut self, now: Now) -> Result<(), GatewayError> {
        // Another process may call a verdict pending until its last query before the storage expires.
        let delay_ms = if self.ledger.is_replicated() { QUERY_LEASE_MS } else { 0 };
        let mut released_batches = Vec::new();
        for (&batch, own_batch) in &self.submissions.own_batches {
            let counted = CountedVotes {
                committees: &own_batch.assignment.committees,
                votes: &own_batch.votes,
                indices: own_batch.get_unrecorded(),
            };
            let released = counted.advance_storage(
                self.durability.own_progress.entry(batch).or_default(),
                now,
                delay_ms,
                &self.ledger.network,
                &mut self.durability.stored_votes,
                self.outbox,
            );
            released_batches.extend((!released.is_empty()).then_some((batch, released)));
        }
        for (batch, released) in released_batches {
            self.submissions.serve_counted_verdicts(now.time_ms, batch, released, self.ledger);
        }
        self.advance_vote_recovery(now)?;
        let is_overdue = |progress: &UnrecordedVerdicts| progress.relay_timeout.has_expired(now);
        let own_votes = (self.submissions.own_batches.iter())
            .filter(|(batch, _)| {
                self.durability.own_progress[batch].as_ref().is_some_and(is_overdue)
            })
            .map(|(&batch, it)| (it, self.durability.get_unstored(batch, it)));
        let own_votes = Vec::from_iter(own_votes)
            .into_iter()
            .flat_map(|(it, indices)| select_votes(&it.votes, indices));
        let stored_votes = (self.durability.stored_votes.list_votes())
            .filter(|signed| !self.submissions.own_batches.contains_key(&signed.vote.batch));
        let votes = (own_votes.chain(stored_votes))
            .chain(self.durability.verdict_queries.list_unrecorded_votes())
            .unique_by(|signed| (signed.vote.batch, signed.signature));
        self.durability.vote_relay.submit_due_votes(
            now.time_ms,
            votes,
            &mut self.ledger.follower,
            self.outbox,
        );
        Ok(self.durability.stored_votes.write_changes(self.ledger.index_writer.index())?)
    }
}
