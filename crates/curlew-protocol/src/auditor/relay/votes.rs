//! The route of votes: voter, its firm's relay, the member's gateway.

use curlew_rules::MemberId;

use crate::auditor::Auditor;
use crate::message::Message;
use crate::report::SignedVote;
use crate::{AuditorId, NodeId};

/// A vote's Merkle proof in the largest report is shorter.
const MAX_SIBLING_COUNT: usize = 16;

impl Auditor {
    /// Sends this auditor's `votes` to the members' gateways.
    pub(in crate::auditor) fn route_votes(
        &mut self,
        now_ms: u64,
        votes: Vec<(MemberId, SignedVote)>,
    ) {
        let outcome_counts = votes.iter().map(|(_, signed)| signed.vote.outcomes.indices().len());
        let has_several_members = votes.windows(2).any(|pair| pair[0].0 != pair[1].0);
        let relay = self.select_own_relay(outcome_counts.sum(), votes.len());
        match relay.filter(|_| has_several_members) {
            None => self.deliver_votes(votes),
            Some(relay) if relay == self.id => self.relay_votes(now_ms, relay, votes),
            Some(relay) => self.outbox.send(NodeId::Auditor(relay), &Message::RelayVotes(votes)),
        }
    }

    /// Takes `votes` from `sender`, which is in this auditor's firm.
    pub(in crate::auditor) fn relay_votes(
        &mut self,
        now_ms: u64,
        sender: AuditorId,
        mut votes: Vec<(MemberId, SignedVote)>,
    ) {
        votes.retain(|(member, signed)| {
            signed.auditor == sender
                && signed.siblings.len() <= MAX_SIBLING_COUNT
                && self.network.is_current(NodeId::Gateway(*member))
        });
        let deadline = self.get_own_firm_deadline();
        let due = self.relay.votes.add_items(now_ms, deadline, sender, votes);
        self.deliver_votes(due);
    }

    /// Sends each gateway one message with all the `votes` that are due to it.
    pub(in crate::auditor) fn deliver_votes(&mut self, mut votes: Vec<(MemberId, SignedVote)>) {
        // A vote is large, and this sort moves each one once.
        votes.sort_by_cached_key(|&(member, _)| member);
        let mut remaining = votes.into_iter();
        while let Some(&(member, _)) = remaining.as_slice().first() {
            let count = remaining.as_slice().partition_point(|&(other, _)| other == member);
            let votes = remaining.by_ref().take(count).map(|(_, signed)| signed).collect();
            self.outbox.send(NodeId::Gateway(member), &Message::Votes(votes));
        }
    }
}
