//! Makes the verdicts that this process has counted durable while the ledger does not record them.
//!
//! A gateway serves a verdict once the ledger has recorded it. If that is late, it submits the votes
//! itself. If the ledger is stalled or unreachable, it serves the verdict once 4 holders have
//! [stored the votes](curlew_messages::verdict_votes).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use curlew_crypto::THRESHOLD;
use curlew_follower::pacing::{Now, Timeout};
use curlew_messages::message::{Message, Outbox};
use curlew_messages::report::SignedVote;
use curlew_messages::verdict_votes::select_votes;
use curlew_messages::{AuditorId, IndexSet, NodeId};

use crate::Gateway;
use crate::own_batch::OwnBatch;
use crate::verdict_queries::QUERY_LEASE_MS;

/// How long the ledger may lack a counted verdict before the gateway submits its votes.
const RELAY_TIMEOUT_MS: u64 = 500;
/// How long the ledger may lack it before the holders are asked to store them.
const RECORDING_TIMEOUT_MS: u64 = 2000;
/// How often a holder is asked until it confirms.
const STORAGE_RETRY_INTERVAL_MS: u64 = 1000;

/// The progress of one batch, from its first counted verdict until the ledger has recorded all of those.
pub(crate) struct UnrecordedVerdicts {
    relay_timeout: Timeout,
    request_due_ms: u64,
    /// The transactions whose votes each holder has stored.
    confirmations: BTreeMap<AuditorId, IndexSet>,
    /// The transactions that have 4 confirmations.
    stored: IndexSet,
    /// When each part of `stored` may be served, earliest first.
    releases: VecDeque<(u64, IndexSet)>,
}

impl OwnBatch {
    fn list_overdue_votes(&self, now: Now) -> impl Iterator<Item = &SignedVote> {
        let overdue = self.unrecorded.as_ref().filter(|it| it.relay_timeout.has_expired(now));
        overdue.into_iter().flat_map(|_| select_votes(&self.votes, self.get_unrecorded()))
    }

    /// Sends the due requests, and returns the transactions whose verdicts may be served from now on.
    /// That is `delay_ms` after their fourth confirmation.
    fn advance_storage(&mut self, now: Now, delay_ms: u64, outbox: &mut Outbox) -> IndexSet {
        let indices = self.get_unrecorded();
        if indices.is_empty() {
            self.unrecorded = None;
            return indices;
        }
        let progress = self.unrecorded.get_or_insert_with(|| UnrecordedVerdicts {
            relay_timeout: Timeout::start(now, RELAY_TIMEOUT_MS),
            request_due_ms: now.time_ms + RECORDING_TIMEOUT_MS,
            confirmations: BTreeMap::new(),
            stored: IndexSet::default(),
            releases: VecDeque::new(),
        });
        let stored = IndexSet::find_common(progress.confirmations.values().copied(), THRESHOLD);
        if std::mem::replace(&mut progress.stored, stored) != stored {
            progress.releases.push_back((now.time_ms + delay_ms, stored));
        }
        if now.time_ms >= progress.request_due_ms {
            progress.request_due_ms = now.time_ms + STORAGE_RETRY_INTERVAL_MS;
            let confirmations = &progress.confirmations;
            let holders = BTreeSet::from_iter(indices.iter().flat_map(|index| {
                (self.assignment.committees[index].auditors().into_iter())
                    .filter(move |it| confirmations.get(it).is_none_or(|it| !it.contains(index)))
            }));
            let votes = Vec::from_iter(select_votes(&self.votes, indices).cloned());
            let frame = Message::StoreVotes(votes[0].vote.batch, votes).to_frame();
            for holder in holders {
                outbox.send_frame(NodeId::Auditor(holder), frame.clone());
            }
        }
        let released = progress.releases.pop_front_if(|&mut (due_ms, _)| now.time_ms >= due_ms);
        released.map(|(_, indices)| indices).unwrap_or_default()
    }
}

impl Gateway {
    /// Handles the confirmation of `holder` that it has stored the votes on `indices` of `batch`.
    pub(crate) fn handle_votes_stored(&mut self, holder: AuditorId, batch: u64, indices: IndexSet) {
        let Some(OwnBatch { unrecorded: Some(progress), assignment, .. }) =
            self.own_batches.get_mut(&batch)
        else {
            return;
        };
        let has_seat = |&index: &usize| {
            assignment.committees.get(index).is_some_and(|it| it.find_seat(holder).is_some())
        };
        *progress.confirmations.entry(holder).or_default() |=
            indices.iter().filter(has_seat).collect();
    }

    /// Serves the verdicts whose votes are stored, and submits all votes that the ledger is late with.
    pub(crate) fn advance_unrecorded_verdicts(&mut self, now: Now) {
        // Another process may call a verdict pending until its last query before the storage expires.
        let delay_ms = if self.is_replicated() { QUERY_LEASE_MS } else { 0 };
        for (&batch, own_batch) in &mut self.own_batches {
            let released = own_batch.advance_storage(now, delay_ms, &mut self.outbox);
            let verdicts = own_batch.count.verdicts.select(released);
            if let Some(change) = self.index_writer.add_verdicts(batch, &verdicts) {
                self.activity.record_change(&change);
                self.payments.apply_change(now.time_ms, change, Some(own_batch));
            }
        }
        let own_votes = self.own_batches.values().flat_map(|it| it.list_overdue_votes(now));
        let votes = own_votes.chain(self.verdict_queries.list_unrecorded_votes());
        self.vote_relay.submit_due_votes(now.time_ms, votes, &mut self.follower, &mut self.outbox);
    }
}
