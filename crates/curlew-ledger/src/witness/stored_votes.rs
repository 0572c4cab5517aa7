//! Stores the [votes](curlew_messages::verdict_votes) of verdicts that a gateway serves in a ledger stall,
//! and submits them once blocks follow. One ledger node thus suffices for the ledger to record such a
//! verdict, without its holders and its gateway.

use std::collections::BTreeSet;

use curlew_messages::entry::Entry;
use curlew_messages::message::Message;
use curlew_messages::report::SignedVote;
use curlew_messages::verdict_votes::{RelaySchedule, select_votes};
use curlew_messages::{Committee, NodeId, codec};

use super::Witness;

#[derive(Default)]
pub(super) struct VoteStorage {
    /// The unsettled batches for which a gateway has sent an invalid signature. They get no further check.
    forged_batches: BTreeSet<u64>,
    schedule: RelaySchedule,
}

impl Witness {
    /// Stores the `votes` that the process `gateway` has counted for `batch`, if that is of its member.
    pub(super) fn store_votes(&mut self, gateway: NodeId, batch: u64, mut votes: Vec<SignedVote>) {
        let Some(unsettled) = self.view.unsettled.get(&batch) else { return };
        if NodeId::Gateway(unsettled.member) != gateway.to_identity()
            || self.vote_storage.forged_batches.contains(&batch)
        {
            return;
        }
        votes.retain(|signed| signed.vote.batch == batch);
        let find_seat =
            |index, voter| Committee::find_seat(unsettled.assignment.committees.get(index)?, voter);
        let mut stored = self.obligations.get_verdict_votes(batch).cloned().unwrap_or_default();
        let Ok(is_changed) = stored.add_votes(&self.view.network, votes, find_seat) else {
            self.vote_storage.forged_batches.insert(batch);
            return;
        };
        let confirmation = Message::VotesStored(batch, stored.indices).to_frame();
        self.unwritten.confirmations.insert((gateway, batch), confirmation);
        self.unwritten.is_due = true;
        if is_changed {
            self.obligations.set_verdict_votes(batch, stored);
        }
    }

    pub(super) fn submit_stored_votes(&mut self, now_ms: u64) {
        let VoteStorage { forged_batches, schedule } = &mut self.vote_storage;
        forged_batches.retain(|batch| self.view.unsettled.contains_key(batch));
        let votes = self.view.unsettled.iter().filter_map(|(&batch, unsettled)| {
            let stored = self.obligations.get_verdict_votes(batch)?;
            Some(select_votes(&stored.votes, stored.indices - unsettled.finished))
        });
        let due = schedule.poll_votes(now_ms, votes.flatten()).into_iter();
        self.entries.extend(due.map(|signed| codec::encode(&Entry::from(signed.clone())).into()));
    }
}
