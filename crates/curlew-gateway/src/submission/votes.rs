//! Collects the holders' votes until they decide their batches, so that few signatures are checked,
//! and all of them together. No vote counts before its signature is checked.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::SignedDigest;
use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::report::SignedVote;

use super::Submissions;
use super::own_batch::VoteCount;
use crate::ledger::LedgerView;

/// The longest that a vote waits for those that decide the rest of its batch.
const VOTE_LINGER_MS: u64 = 30;
/// A full queue is counted at once, which bounds the signature checks that one forger can waste.
const MAX_QUEUED_VOTE_COUNT: usize = 1024;

/// The unchecked votes on one batch.
struct QueuedVotes {
    votes: Vec<SignedVote>,
    /// The count that the batch reaches if every signature is valid.
    unverified_count: VoteCount,
    /// The end of the linger, or 0 once `unverified_count` decides the batch.
    due_ms: u64,
}

#[derive(Default)]
pub(crate) struct VoteQueue {
    batches: BTreeMap<u64, QueuedVotes>,
    vote_count: usize,
    /// Auditors named by a vote with an invalid signature. Each of their votes is checked alone.
    forgers: BTreeSet<AuditorId>,
}

impl Submissions {
    pub(crate) fn queue_votes(
        &mut self,
        now_ms: u64,
        sender: AuditorId,
        mut votes: Vec<SignedVote>,
        ledger: &mut LedgerView,
    ) {
        votes.retain(|signed| signed.auditor == sender);
        for signed in votes {
            let queue = &mut self.vote_queue;
            if queue.forgers.contains(&signed.auditor) {
                // A message then costs at most one signature check that fails.
                if self.count_votes(now_ms, vec![signed], ledger) {
                    continue;
                }
                return;
            }
            let batch = self.own_batches.get(&signed.vote.batch);
            if batch.is_some_and(|batch| batch.is_timely(&signed.vote)) {
                self.late_auditors.remove(&sender);
            }
            let Some(batch) = batch.filter(|batch| batch.is_relevant(&signed.vote)) else {
                continue;
            };
            let queued = queue.batches.entry(signed.vote.batch).or_insert_with(|| QueuedVotes {
                votes: Vec::new(),
                unverified_count: batch.count.clone(),
                due_ms: now_ms + VOTE_LINGER_MS,
            });
            batch.tally_vote(&signed, &mut queued.unverified_count);
            if batch.is_decided_by(&queued.unverified_count) {
                queued.due_ms = 0;
            }
            queued.votes.push(signed);
            queue.vote_count += 1;
            if queue.vote_count >= MAX_QUEUED_VOTE_COUNT {
                queue.batches.values_mut().for_each(|queued| queued.due_ms = 0);
                self.count_queued_votes(now_ms, ledger);
            }
        }
    }

    /// Returns when to call [`Self::count_queued_votes`]. Votes that decide their batch wait only
    /// until the verdicts could be published.
    pub(crate) fn get_vote_due_time(&self) -> Option<u64> {
        let due_ms = self.vote_queue.batches.values().map(|queued| queued.due_ms).min()?;
        Some(due_ms.max(self.publication_due_ms))
    }

    /// Counts the votes of the batches that are due.
    pub(crate) fn count_queued_votes(&mut self, now_ms: u64, ledger: &mut LedgerView) {
        let due = self.vote_queue.batches.extract_if(.., |_, queued| now_ms >= queued.due_ms);
        let mut votes: Vec<_> = due.flat_map(|(_, queued)| queued.votes).collect();
        self.vote_queue.vote_count -= votes.len();
        // Large votes leave more of the others redundant.
        votes.sort_by_cached_key(|signed| Reverse(signed.vote.outcomes.indices().len()));
        self.count_votes(now_ms, votes, ledger);
    }

    /// Verifies and counts the `votes` that contribute to a verdict. Returns whether all were valid.
    fn count_votes(
        &mut self,
        now_ms: u64,
        mut votes: Vec<SignedVote>,
        ledger: &mut LedgerView,
    ) -> bool {
        let batches: BTreeSet<_> = votes.iter().map(|signed| signed.vote.batch).collect();
        let mut has_forgery = false;
        loop {
            let useful = self.extract_useful_votes(&mut votes);
            let forgers = self.add_valid_votes(useful, &ledger.network);
            if forgers.is_empty() {
                break;
            }
            // Votes that a forgery made redundant are needed after all.
            has_forgery = true;
            votes.retain(|signed| !forgers.contains(&signed.auditor));
            self.vote_queue.forgers.extend(forgers);
        }
        let now = ledger.follower.get_now(now_ms);
        batches.into_iter().for_each(|batch| self.apply_counted_verdicts(now, batch, ledger));
        !has_forgery
    }

    /// Removes and returns the `votes` that contribute to a verdict if all of them are valid.
    fn extract_useful_votes(&self, votes: &mut Vec<SignedVote>) -> Vec<SignedVote> {
        let mut counts = BTreeMap::new();
        let is_useful = |signed: &mut SignedVote| {
            self.own_batches.get(&signed.vote.batch).is_some_and(|batch| {
                let count = counts.entry(signed.vote.batch);
                batch.tally_vote(signed, count.or_insert_with(|| batch.count.clone()))
            })
        };
        votes.extract_if(.., is_useful).collect()
    }

    /// Adds the valid `votes` to their batches, and returns the senders of the others.
    fn add_valid_votes(
        &mut self,
        votes: Vec<SignedVote>,
        network: &Network,
    ) -> BTreeSet<AuditorId> {
        let mut forgers = BTreeSet::new();
        let claims: Vec<_> = votes.iter().map(|signed| signed.to_claim(network)).collect();
        let well_formed: Vec<_> = claims.iter().copied().flatten().collect();
        let mut validities = SignedDigest::verify_all(&well_formed).into_iter();
        for (signed, claim) in votes.into_iter().zip(claims) {
            if claim.and_then(|_| validities.next()) != Some(true) {
                forgers.insert(signed.auditor);
            } else if let Some(batch) = self.own_batches.get_mut(&signed.vote.batch) {
                batch.add_verified_vote(signed);
            }
        }
        forgers
    }
}
