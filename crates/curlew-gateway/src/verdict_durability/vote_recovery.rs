//! Serves the verdicts of a queried batch without the ledger and without the process that dealt it.
//!
//! The holders' [replies](crate::verdict_durability::verdict_queries) have their own votes. Any process of the member counts
//! those, and then makes them [durable](crate::verdict_durability::unrecorded_verdicts) as the dealing process would.

use curlew_crypto::InvalidSignature;
use curlew_follower::pacing::Now;
use curlew_indexer::IndexWriter;
use curlew_messages::report::SignedVote;
use curlew_messages::verdict_votes::HeldBatch;
use curlew_messages::{AuditorId, Committee, Network, Outcomes};

use super::DurabilityContext;
use super::leases::DEALER_LEASE_MS;
use super::unrecorded_verdicts::CountedVotes;
use super::verdict_queries::{QueriedBatch, VoteRecovery};
use crate::error::GatewayError;
use crate::submission::own_batch::VoteCount;

impl QueriedBatch {
    /// Adds the `votes` that a holder or a witness stores with `batch`.
    pub(super) fn add_stored_votes(
        &mut self,
        network: &Network,
        batch: u64,
        mut votes: Vec<SignedVote>,
    ) -> Result<(), InvalidSignature> {
        votes.retain(|it| {
            (it.vote.batch, it.vote.policy_version) == (batch, self.recovery.policy_version)
        });
        let find_seat = |index, voter| Committee::find_seat(self.committees.get(index)?, voter);
        self.votes.add_votes(network, votes, find_seat).map(drop)
    }

    /// Adds the votes in the reply of `holder`.
    pub(super) fn add_votes(
        &mut self,
        now_ms: u64,
        network: &Network,
        holder: AuditorId,
        HeldBatch { batch, votes, own_vote, .. }: HeldBatch,
    ) -> Result<(), InvalidSignature> {
        self.add_stored_votes(network, batch, votes)?;
        let VoteRecovery { start_ms, policy_version, own_votes, .. } = &mut self.recovery;
        let is_relevant =
            |it: &SignedVote| (it.vote.batch, it.vote.policy_version) == (batch, *policy_version);
        let known = own_votes.get(&holder).map(|it| it.vote.outcomes.indices());
        let needed = self.unfinished - self.votes.indices - known.unwrap_or_default();
        if let Some(signed) = own_vote.filter(is_relevant)
            && signed.auditor == holder
            && now_ms >= *start_ms
            && !(signed.vote.outcomes.indices() & needed).is_empty()
        {
            signed.verify(network)?;
            let proof_root = signed.vote.proof_root;
            own_votes.insert(holder, signed);
            let matching = own_votes.values().filter(|it| it.vote.proof_root == proof_root);
            let matching = matching.cloned().collect();
            self.add_stored_votes(network, batch, matching)?;
        }
        Ok(())
    }
}

impl DurabilityContext<'_> {
    /// Has the votes of the queried batches stored, and serves the verdicts of those that are.
    pub(super) fn advance_vote_recovery(&mut self, now: Now) -> Result<(), GatewayError> {
        let delay_ms = if self.ledger.is_replicated() { DEALER_LEASE_MS } else { 0 };
        let mut released_verdicts = Vec::new();
        for (&batch, queried) in &mut self.durability.verdict_queries.batches {
            let QueriedBatch { committees, votes, unfinished, recovery, .. } = queried;
            let counted = CountedVotes {
                committees,
                votes: &votes.votes,
                indices: votes.indices & *unfinished,
            };
            let released = counted.advance_storage(
                &mut recovery.storage,
                now,
                delay_ms,
                &self.ledger.network,
                &mut self.durability.stored_votes,
                self.outbox,
            );
            if !released.is_empty() {
                let verdicts = VoteCount::from_votes(committees, &votes.votes).verdicts;
                released_verdicts.push((batch, verdicts.select(released)));
            }
        }
        (released_verdicts.iter())
            .try_for_each(|(batch, verdicts)| self.serve_verdicts(now.time_ms, *batch, verdicts))
    }

    fn serve_verdicts(
        &mut self,
        now_ms: u64,
        batch: u64,
        verdicts: &Outcomes,
    ) -> Result<(), GatewayError> {
        for add_change in [IndexWriter::add_acceptances, IndexWriter::add_verdicts] {
            if let Some(change) = add_change(&mut self.ledger.index_writer, batch, verdicts) {
                self.ledger.activity.record_change(&change);
                self.submissions.payments.apply_change(
                    now_ms,
                    &self.ledger.calendar,
                    change,
                    self.submissions.own_batches.get(&batch),
                );
            }
        }
        // No client may wait for these payments, so there may be no update to publish.
        self.ledger.index_writer.write_changes()?;
        self.submissions.payments.statistics.publication_count += 1;
        Ok(())
    }
}
