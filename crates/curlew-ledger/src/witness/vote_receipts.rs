//! Vote receipts: a witness stores the [votes](curlew_messages::verdict_votes) of each verdict, confirms that
//! to the batch's gateway process, and submits them if the ledger is late. With n - f receipts, that process
//! serves the verdict without waiting for a block. See journal/vote-receipts.md.
//!
//! The votes come from the holders' reports or, in a ledger stall, from a gateway. Before the ledger nodes
//! change, a witness stops its receipts, and seals each batch in which the ledger has all that it confirmed.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::Digest;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::message::Message;
use curlew_messages::report::{SignedVote, Vote};
use curlew_messages::verdict_votes::RelaySchedule;
use curlew_messages::witness::Seal;
use curlew_messages::{AuditorId, Committee, NodeId, Outcomes, codec};

use super::stored_votes::{SignedReport, StoredVote, StoredVotes};
use super::view::UnsettledBatch;
use super::{SUBMISSION_INTERVAL_MS, Witness};
use crate::MAX_EXPIRED_BATCH_COUNT;
use crate::tally::BatchTally;

/// The most votes of one holder on one batch that are counted. An honest holder needs one, or a few if seats
/// are late. A liar could otherwise fill the log with a vote for each transaction.
const MAX_HOLDER_VOTE_COUNT: usize = 8;
/// The longest that a receipt waits to share its sync with those of other batches.
const RECEIPT_LINGER_MS: u64 = 4;
/// The holders' own reports reach the ledger first, unless they are lost or their signers are retired. Stored
/// votes are therefore submitted only after this many blocks, or after [`RELAY_TIMEOUT_MS`].
const RELAY_BLOCK_COUNT: u64 = 16;
const RELAY_TIMEOUT_MS: u64 = 2000;

/// The reported votes on one unsettled batch.
#[derive(Default)]
struct VoteCount {
    /// By proof root and policy version.
    tallies: BTreeMap<(Digest, u64), BatchTally>,
    votes: Vec<StoredVote>,
    /// The voter of each of `votes`.
    voters: Vec<AuditorId>,
    verdicts: Outcomes,
    /// The proof root and the policy version of `verdicts`.
    subject: Option<(Digest, u64)>,
    /// The time and the height from which the stored votes are submitted, whichever is first.
    relay_due: (u64, u64),
    /// Whether a gateway has sent an invalid signature. The batch then gets no further check.
    has_forgery: bool,
}

impl VoteCount {
    /// Returns whether `vote` counts. The caller then adds it to `votes`.
    fn count_vote(&mut self, unsettled: &UnsettledBatch, voter: AuditorId, vote: &Vote) -> bool {
        let subject = vote.get_subject();
        let outcomes = vote.outcomes.select(vote.outcomes.indices() - self.verdicts.indices());
        let tally = self.tallies.entry(subject).or_default();
        let (counted, decided) = tally.add_vote(&unsettled.assignment, voter, &outcomes);
        if !decided.is_empty() && *self.subject.get_or_insert(subject) == subject {
            self.verdicts.merge(&outcomes.select(decided).to_canonical());
        }
        self.voters.extend((!counted.is_empty()).then_some(voter));
        !counted.is_empty()
    }

    /// Adds the votes of the verdicts that `stored` lacks.
    fn extend_stored(&self, stored: &mut StoredVotes) {
        let verdicts = self.verdicts.select(self.verdicts.indices() - stored.indices);
        for vote in self.votes.iter().filter(|it| Some(it.vote().get_subject()) == self.subject) {
            let outcomes = vote.vote().outcomes.select(verdicts.indices());
            if outcomes.exclude_matches(&verdicts).indices() != outcomes.indices()
                && !stored.votes.contains(vote)
            {
                stored.votes.push(vote.clone());
            }
        }
        stored.indices |= verdicts.indices();
    }
}

#[derive(Default)]
pub(super) struct VoteReceipts {
    /// By first position.
    counts: BTreeMap<u64, VoteCount>,
    /// Those whose next receipt lacks only further votes.
    incomplete_batches: BTreeSet<u64>,
    schedule: RelaySchedule,
    seal_due_ms: u64,
}

impl Witness {
    /// Whether `vote` of `voter` can contribute to a receipt.
    pub(super) fn is_vote_needed(&self, voter: AuditorId, vote: &Vote) -> bool {
        let Some(unsettled) = self.find_confirmable_batch(vote.batch) else { return false };
        let Some((_, held)) = unsettled.assignment.find_holder(voter) else { return false };
        let undecided = (vote.outcomes.indices() & held) - unsettled.finished;
        self.vote_receipts.counts.get(&vote.batch).map_or(!undecided.is_empty(), |count| {
            !(undecided - count.verdicts.indices()).is_empty()
                && count.voters.iter().filter(|&&it| it == voter).count() < MAX_HOLDER_VOTE_COUNT
        })
    }

    /// Returns `batch` unless it must get no vote receipt from this witness.
    fn find_confirmable_batch(&self, batch: u64) -> Option<&UnsettledBatch> {
        let unsettled = self.view.unsettled.get(&batch)?;
        (unsettled.vote_witnesses.contains(&self.firm) && !self.obligations.is_vote_sealed(batch))
            .then_some(unsettled)
    }

    pub(super) fn count_votes(&mut self, now_ms: u64, signed: SignedReport) {
        let (voter, mut counted_indices) = (signed.report().auditor, Vec::new());
        for (index, vote) in signed.report().votes.iter().enumerate() {
            if self.is_vote_needed(voter, vote) {
                let count = self.vote_receipts.counts.entry(vote.batch).or_default();
                let is_counted = count.count_vote(&self.view.unsettled[&vote.batch], voter, vote);
                counted_indices.extend(is_counted.then_some(index));
            }
        }
        if counted_indices.is_empty() {
            return;
        }
        let votes = signed.into_votes(&counted_indices);
        let batches = Vec::from_iter(votes.iter().map(|it| it.vote().batch));
        for (vote, &batch) in votes.into_iter().zip(&batches) {
            self.vote_receipts.counts.entry(batch).or_default().votes.push(vote);
        }
        batches.into_iter().for_each(|batch| self.store_counted_votes(now_ms, batch));
        if self.unwritten.confirmation_due_ms.is_some()
            && self.vote_receipts.incomplete_batches.is_empty()
        {
            self.unwritten.is_due = true;
        }
    }

    /// Stores and confirms the votes on `batch` once every transaction that is known to be accepted has a verdict.
    fn store_counted_votes(&mut self, now_ms: u64, batch: u64) {
        let unsettled = &self.view.unsettled[&batch];
        let receipted = self.obligations.get_receipt(batch).map(|it| it.indices);
        let expected = match receipted.unwrap_or_default() | unsettled.accepted {
            accepted if accepted.is_empty() => unsettled.admitted,
            accepted => accepted,
        };
        let count = self.vote_receipts.counts.entry(batch).or_default();
        let decided = count.verdicts.indices();
        if !(expected - decided - unsettled.finished).is_empty() {
            self.vote_receipts.incomplete_batches.insert(batch);
            return;
        }
        self.vote_receipts.incomplete_batches.remove(&batch);
        let stored = self.obligations.get_verdict_votes(batch);
        if (decided - stored.map(|it| it.indices).unwrap_or_default()).is_empty() {
            return;
        }
        if stored.is_none() {
            count.relay_due = (now_ms + RELAY_TIMEOUT_MS, self.view.height + RELAY_BLOCK_COUNT);
        }
        let mut stored = stored.cloned().unwrap_or_default();
        count.extend_stored(&mut stored);
        self.unwritten.confirmations.insert((unsettled.gateway, batch), stored.indices);
        self.unwritten.confirmation_due_ms.get_or_insert(now_ms + RECEIPT_LINGER_MS);
        self.obligations.set_verdict_votes(batch, stored);
    }

    /// Stores the `votes` that the process `gateway` has counted for `batch`, if that is of its member.
    pub(super) fn store_votes(&mut self, gateway: NodeId, batch: u64, mut votes: Vec<SignedVote>) {
        let Some(unsettled) = self.view.unsettled.get(&batch) else { return };
        let is_confirmable = self.find_confirmable_batch(batch).is_some();
        let count = self.vote_receipts.counts.entry(batch).or_default();
        if unsettled.gateway.to_identity() != gateway.to_identity() || count.has_forgery {
            return;
        }
        votes.retain(|signed| signed.vote.batch == batch);
        let find_seat =
            |index, voter| Committee::find_seat(unsettled.assignment.committees.get(index)?, voter);
        let stored = self.obligations.get_verdict_votes(batch);
        let mut stored = stored.map(StoredVotes::detach_votes).unwrap_or_default();
        let Ok(is_changed) = stored.add_votes(&self.view.network, votes, find_seat) else {
            count.has_forgery = true;
            return;
        };
        // The gateway has already waited for the ledger.
        count.relay_due = (0, 0);
        if is_confirmable {
            self.unwritten.confirmations.insert((gateway, batch), stored.indices);
        }
        self.unwritten.is_due = true;
        if is_changed {
            self.obligations.set_verdict_votes(batch, stored.into());
        }
    }

    /// Sends `gateway` all the votes that were ever confirmed for those of `batches` that are unsettled.
    pub(super) fn send_stored_votes(&mut self, gateway: NodeId, batches: Vec<u64>) {
        // A restarted node executes blocks again. In those, a batch whose votes are deleted is unsettled.
        if self.view.height < self.obligations.get_height() {
            return;
        }
        let stored =
            batches.into_iter().filter(|it| self.view.unsettled.contains_key(it)).map(|batch| {
                let stored = self.obligations.get_verdict_votes(batch);
                (batch, stored.map(|it| it.detach_votes().votes).unwrap_or_default())
            });
        self.outbox.send(gateway, &Message::StoredVotes(stored.collect()));
    }

    /// Submits the stored votes that the ledger is late with, and the seals that an epoch waits for.
    pub(super) fn advance_vote_receipts(&mut self, now_ms: u64) {
        let VoteReceipts { counts, incomplete_batches, schedule, .. } = &mut self.vote_receipts;
        incomplete_batches.retain(|batch| self.view.unsettled.contains_key(batch));
        counts.retain(|batch, _| self.view.unsettled.contains_key(batch));
        let votes = self.view.unsettled.iter().filter_map(|(&batch, unsettled)| {
            let stored = self.obligations.get_verdict_votes(batch)?;
            let (due_ms, due_height) = counts.get(&batch).map_or((0, 0), |count| count.relay_due);
            let unfinished = stored.indices - unsettled.finished;
            let is_needed =
                move |it: &&StoredVote| !(it.vote().outcomes.indices() & unfinished).is_empty();
            (now_ms >= due_ms || self.view.height >= due_height)
                .then(|| stored.votes.iter().filter(is_needed).map(StoredVote::detach_vote))
        });
        let due = schedule.poll_votes(now_ms, votes.flatten()).into_iter();
        self.entries.extend(due.map(|signed| codec::encode(&Entry::from(signed.clone())).into()));
        if self.view.network.is_epoch_pending() {
            self.seal_vote_receipts(now_ms);
        }
    }

    fn seal_vote_receipts(&mut self, now_ms: u64) {
        let is_due = now_ms >= self.vote_receipts.seal_due_ms;
        for (&batch, unsettled) in &self.view.unsettled {
            if !unsettled.vote_witnesses.contains(&self.firm) {
                continue;
            }
            self.obligations.add_vote_seal(batch);
            let stored = self.obligations.get_verdict_votes(batch).map(|it| it.indices);
            if is_due && (stored.unwrap_or_default() - unsettled.finished).is_empty() {
                self.unwritten.vote_sealed_batches.push(batch);
                self.unwritten.is_due = true;
                self.vote_receipts.seal_due_ms = now_ms + SUBMISSION_INTERVAL_MS;
            }
        }
    }

    /// Returns the entries that seal the vote receipts of `batches`.
    pub(super) fn create_vote_seals(&self, batches: &[u64]) -> Vec<EntryBody> {
        let create =
            |it: &[u64]| EntryBody::VoteSeal(Seal { firm: self.firm, batches: it.to_vec() });
        batches.chunks(MAX_EXPIRED_BATCH_COUNT).map(create).collect()
    }
}
