//! Joins the answers and votes of one firm's auditors, so that a peer gets one message per firm.
//!
//! For each block, one auditor of each firm is its relay. A large firm also receives answers through
//! its relay. A committee has one seat per firm, so a faulty relay costs a transaction no more than
//! a faulty holder does. Retransmissions never use a relay, so any 4 honest holders still finish.
//! See journal/relay.md.

mod answers;
mod buffer;
mod votes;

use std::collections::BTreeSet;

use curlew_rules::MemberId;

use self::buffer::{Buffer, Deadline};
use super::Auditor;
use crate::block::BlockResult;
use crate::message::Answer;
use crate::report::SignedVote;
use crate::{AuditorId, Committee, FirmId};

/// Messages about fewer transactions share few recipients, and are sent directly.
const MIN_RELAYED_TRANSACTION_COUNT: usize = 4;
/// After a block that accepts this many transactions, a firm's messages share recipients even if
/// each auditor holds few.
const MIN_RELAYED_BLOCK_SIZE: usize = 32;
/// The most answers or votes that an auditor passes to its relay at once.
const MAX_RELAYED_ITEM_COUNT: usize = 2048;
/// The most answers that a relay passes to another firm's relay at once.
const MAX_INBOUND_ANSWER_COUNT: usize = 16_384;

#[derive(Default)]
pub(super) struct Relay {
    /// For each firm, its current auditors that are not suspended.
    candidates_by_firm: Vec<Vec<AuditorId>>,
    connected: BTreeSet<AuditorId>,
    is_block_large: bool,
    /// From the firm's auditors, each for the other holders on a committee.
    outbound_answers: Buffer<(Committee, Answer), MAX_RELAYED_ITEM_COUNT>,
    /// From other firms, each for one auditor of this firm.
    inbound_answers: Buffer<(AuditorId, (FirmId, Answer)), MAX_INBOUND_ANSWER_COUNT>,
    votes: Buffer<(MemberId, SignedVote), MAX_RELAYED_ITEM_COUNT>,
}

impl Relay {
    pub(super) fn set_connection(&mut self, auditor: AuditorId, is_connected: bool) {
        if is_connected {
            self.connected.insert(auditor);
        } else {
            self.connected.remove(&auditor);
        }
    }

    pub(super) fn get_due_time(&self) -> Option<u64> {
        let due_times = [
            self.outbound_answers.get_due_time(),
            self.inbound_answers.get_due_time(),
            self.votes.get_due_time(),
        ];
        due_times.into_iter().flatten().min()
    }
}

impl Auditor {
    /// Whether `auditor` is in this auditor's firm.
    pub(super) fn is_in_own_firm(&self, auditor: AuditorId) -> bool {
        self.network.is_same_firm(self.id, auditor)
    }

    pub(super) fn update_relays(&mut self, block: &BlockResult) {
        let candidates = &mut self.relay.candidates_by_firm;
        candidates.resize(self.network.firm_records().len(), Vec::new());
        candidates.iter_mut().for_each(Vec::clear);
        for auditor in self.network.auditors() {
            if let Some(firm) = self.network.get_firm(auditor)
                && block.header.suspended.binary_search(&auditor).is_err()
            {
                candidates[usize::from(firm.0)].push(auditor);
            }
        }
        let acceptances = block.events.iter().filter_map(|event| event.get_acceptance());
        let accepted_count: usize = acceptances.map(|(_, accepted)| accepted.indices.len()).sum();
        self.relay.is_block_large = accepted_count >= MIN_RELAYED_BLOCK_SIZE;
    }

    /// Sends what has waited long enough for the relay's other senders.
    pub(super) fn flush_relay(&mut self, now_ms: u64) {
        let outbound_answers = self.relay.outbound_answers.take_due_items(now_ms);
        self.deliver_firm_answers(outbound_answers);
        let inbound_answers = self.relay.inbound_answers.take_due_items(now_ms);
        self.forward_answers(inbound_answers);
        let votes = self.relay.votes.take_due_items(now_ms);
        self.deliver_votes(votes);
    }

    /// Returns the candidates of the firm of `auditor`.
    fn get_relay_candidates(&self, auditor: AuditorId) -> &[AuditorId] {
        let firm = self.network.get_firm(auditor);
        firm.and_then(|firm| self.relay.candidates_by_firm.get(usize::from(firm.0)))
            .map_or(&[], Vec::as_slice)
    }

    fn is_reachable(&self, auditor: AuditorId) -> bool {
        auditor == self.id || self.relay.connected.contains(&auditor)
    }

    /// Returns the relay of the firm of `auditor`, if it is reachable.
    fn find_relay(&self, auditor: AuditorId) -> Option<AuditorId> {
        let candidates = self.get_relay_candidates(auditor);
        let relay = candidates[self.height.checked_rem(candidates.len() as u64)? as usize];
        self.is_reachable(relay).then_some(relay)
    }

    /// Returns the relay for `item_count` items about `transaction_count` transactions, if any.
    fn select_own_relay(&self, transaction_count: usize, item_count: usize) -> Option<AuditorId> {
        let is_useful =
            self.relay.is_block_large || transaction_count >= MIN_RELAYED_TRANSACTION_COUNT;
        let is_usable = is_useful && (1..=MAX_RELAYED_ITEM_COUNT).contains(&item_count);
        is_usable.then(|| self.find_relay(self.id))?
    }

    /// Returns the deadline of a buffer that the firm's auditors fill.
    fn get_own_firm_deadline(&self) -> Deadline {
        let candidates = self.get_relay_candidates(self.id).iter();
        let sender_count = candidates.filter(|&&auditor| self.is_reachable(auditor)).count();
        Deadline { sender_count, linger_ms: self.lingers.get_relay_linger_ms() }
    }
}
