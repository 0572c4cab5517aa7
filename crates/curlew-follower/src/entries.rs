//! Submits entries to the ledger nodes.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::Signature;
use curlew_messages::entry::Entry;
use curlew_messages::message::{Message, Outbox};
use curlew_messages::report::SignedVote;
use curlew_messages::verdict_votes::RelaySchedule;
use curlew_messages::{NodeId, codec};
use curlew_timers::Backoff;

use crate::sources::SOURCE_COUNT;
use crate::{Follower, STALL_TIMEOUT_MS, Timer};

impl Follower {
    /// Sends an encoded entry to the sources.
    pub fn submit_entry(&mut self, now_ms: u64, entry: &[u8], outbox: &mut Outbox) {
        let frame = Message::Entry(entry).to_frame();
        for source in self.sources.iter() {
            outbox.send_frame(NodeId::Ledger(source), frame.clone());
        }
        self.expect_block(now_ms);
    }

    /// Sends an entry that [is broadcast](curlew_messages::entry::EntryBody::is_broadcast) to every ledger node.
    pub fn broadcast_entry(&mut self, now_ms: u64, entry: &[u8], outbox: &mut Outbox) {
        let frame = Message::Entry(entry).to_frame();
        for firm in self.network().firms() {
            outbox.send_frame(NodeId::Ledger(firm), frame.clone());
        }
        self.expect_block(now_ms);
    }

    /// Sends an entry that had no effect to the sources and to further ledger nodes: at least
    /// one, and enough that not all recipients are Byzantine.
    pub fn resubmit_entry(&mut self, now_ms: u64, entry: &[u8], outbox: &mut Outbox) {
        self.submit_entry(now_ms, entry, outbox);
        let further_count =
            (self.network().max_faulty_firm_count() + 1).saturating_sub(SOURCE_COUNT);
        let further = (0..further_count.max(1)).filter_map(|_| self.sources.choose_other_firm());
        let frame = Message::Entry(entry).to_frame();
        for firm in further.collect::<BTreeSet<_>>() {
            outbox.send_frame(NodeId::Ledger(firm), frame.clone());
        }
    }

    /// An entry causes a block, which only a sparse feed may omit.
    pub(crate) fn expect_block(&mut self, now_ms: u64) {
        if !self.omissions.is_requested {
            self.timers.set_if_stopped(Timer::Stall, now_ms + STALL_TIMEOUT_MS);
        }
    }
}

/// The first and the longest delay before a vote is relayed again. Ledger nodes keep it until it is ordered.
const MIN_RELAY_DELAY_MS: u64 = 500;
const MAX_RELAY_DELAY_MS: u64 = 4000;

/// Submits holders' signed votes that the ledger lacks.
#[derive(Default)]
pub struct VoteRelay {
    schedule: RelaySchedule,
    /// By the batch and the signature of each recently submitted vote, when it is due again.
    submitted: BTreeMap<(u64, Signature), (u64, Backoff<MIN_RELAY_DELAY_MS, MAX_RELAY_DELAY_MS>)>,
}

impl VoteRelay {
    /// Submits the next of `votes` if a round is due.
    pub fn submit_due_votes<'a>(
        &mut self,
        now_ms: u64,
        votes: impl Iterator<Item = &'a SignedVote>,
        follower: &mut Follower,
        outbox: &mut Outbox,
    ) {
        let Self { schedule, submitted } = self;
        let get_key = |signed: &SignedVote| (signed.vote.batch, signed.signature);
        submitted.retain(|_, (due_ms, _)| now_ms < *due_ms + MAX_RELAY_DELAY_MS);
        let due = votes.filter(|it| submitted.get(&get_key(it)).is_none_or(|it| now_ms >= it.0));
        for signed in schedule.poll_votes(now_ms, due) {
            let (due_ms, backoff) = submitted.entry(get_key(signed)).or_default();
            *due_ms = now_ms + backoff.next_delay_ms();
            follower.resubmit_entry(now_ms, &codec::encode(&Entry::from(signed.clone())), outbox);
        }
    }
}
