//! Stores the [votes](curlew_messages::verdict_votes) of verdicts that a gateway serves before the
//! ledger records them, and passes them on to the ledger and to the member's other gateway processes.

use curlew_messages::message::Message;
use curlew_messages::report::SignedVote;
use curlew_messages::verdict_votes::{HeldBatch, select_votes};
use curlew_messages::{IndexSet, NodeId};
use curlew_rules::MemberId;

use crate::Auditor;
use crate::shares::ShareSet;

impl Auditor {
    /// Returns the transactions for whose verdicts the open `record` of a batch has the votes.
    pub fn read_stored_verdicts(record: &[u8]) -> Option<IndexSet> {
        Some(ShareSet::from_open_record(record).ok()?.verdict_votes.indices)
    }

    /// Stores the `votes` that the process `sender` of `member` has counted for `batch`. A member gets at
    /// most one failed signature check for each own batch.
    pub(crate) fn store_votes(
        &mut self,
        member: MemberId,
        sender: NodeId,
        batch: u64,
        votes: Vec<SignedVote>,
    ) {
        let Some(tracked) = self.batches.get_mut(&batch).filter(|it| !it.has_forged_relay) else {
            return;
        };
        let Some(shares) = tracked.shares.as_mut().filter(|it| it.header.member == member) else {
            return;
        };
        tracked.gateways.insert(sender);
        match shares.add_verdict_votes(&self.network, batch, votes) {
            Ok(true) => self.store_commands.extend(tracked.start_put(batch)),
            Ok(false) => self.confirm_stored_votes(batch),
            Err(_) => tracked.has_forged_relay = true,
        }
    }

    /// Tells the gateways which verdicts of `batch` have durable votes, unless a write is in progress.
    pub(crate) fn confirm_stored_votes(&mut self, batch: u64) {
        if let Some(tracked) = self.batches.get(&batch).filter(|it| it.pending_put_count == 0)
            && let Some(shares) = &tracked.shares
            && !shares.verdict_votes.indices.is_empty()
        {
            let confirmation = Message::VotesStored(batch, shares.verdict_votes.indices);
            tracked.gateways.iter().for_each(|&gateway| self.outbox.send(gateway, &confirmation));
        }
    }

    pub(crate) fn send_held_batches(&mut self, member: MemberId, sender: NodeId, request_ms: u64) {
        let batches = self.batches.iter().filter_map(|(&batch, tracked)| {
            let shares = tracked.shares.as_ref().filter(|it| it.header.member == member)?;
            let votes = shares.verdict_votes.votes.clone();
            let own_vote = tracked.repeated_vote.as_deref().cloned();
            Some(HeldBatch { batch, indices: shares.header.indices, votes, own_vote })
        });
        let (height, batches) = (self.height, batches.collect());
        self.outbox.send(sender, &Message::HeldBatches { request_ms, height, batches });
    }

    /// One holder's disk thus suffices for the ledger to record a served verdict.
    pub(crate) fn relay_stored_votes(&mut self, now_ms: u64) {
        let votes = self.batches.values().filter_map(|tracked| {
            let stored = &tracked.shares.as_ref()?.verdict_votes;
            Some(select_votes(&stored.votes, stored.indices - tracked.verdicts.indices()))
        });
        let Self { vote_relay, follower, outbox, .. } = self;
        vote_relay.submit_due_votes(now_ms, votes.flatten(), follower, outbox);
    }
}
