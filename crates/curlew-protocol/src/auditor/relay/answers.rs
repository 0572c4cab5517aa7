//! The route of answers: holder, its firm's relay, the other firm's relay if that firm is large, the
//! other holder.

use curlew_crypto::COMMITTEE_SIZE;

use super::buffer::Deadline;
use crate::auditor::Auditor;
use crate::message::{Answer, Message};
use crate::{AuditorId, Committee, FirmId, NodeId};

/// A firm with this many auditors gets their answers through its relay. That saves messages, and
/// costs a hop and a second copy of each answer.
const MIN_LARGE_FIRM_SIZE: usize = 8;
/// The number of seats, cyclically after its own, that a holder sends its answer to.
const RECIPIENT_COUNT: usize = 5;

impl Auditor {
    /// Sends this auditor's `answers` to the other holders.
    pub(in crate::auditor) fn route_answers(
        &mut self,
        now_ms: u64,
        answers: Vec<(Committee, Answer)>,
    ) {
        match self.select_own_relay(answers.len(), answers.len()) {
            None => self.deliver_answers(&answers),
            Some(relay) if relay == self.id => self.relay_answers(now_ms, relay, answers),
            Some(relay) => {
                self.outbox.send(NodeId::Auditor(relay), &Message::RelayAnswers(answers))
            }
        }
    }

    /// Sends each holder in another firm one message with all the `answers` that are due to it.
    fn deliver_answers(&mut self, answers: &[(Committee, Answer)]) {
        for (holder, answers) in self.split_by_holder(answers) {
            self.outbox.send(NodeId::Auditor(holder), &Message::Answers(answers));
        }
    }

    /// Takes `answers` from `sender`, which is in this auditor's firm.
    pub(in crate::auditor) fn relay_answers(
        &mut self,
        now_ms: u64,
        sender: AuditorId,
        answers: Vec<(Committee, Answer)>,
    ) {
        let deadline = self.get_own_firm_deadline();
        let due = self.relay.outbound_answers.add_items(now_ms, deadline, sender, answers);
        self.deliver_firm_answers(due);
    }

    /// Sends the `answers` of this auditor's firm to the other firms' holders or relays.
    pub(super) fn deliver_firm_answers(&mut self, mut answers: Vec<(Committee, Answer)>) {
        answers.sort_by_key(|(_, answer)| answer.position);
        let network = self.network.clone();
        let mut groups = self.split_by_holder(&answers);
        groups.sort_by_key(|&(holder, _)| network.get_firm(holder));
        for firm_groups in groups.chunk_by_mut(|left, right| network.is_same_firm(left.0, right.0))
        {
            let (first_holder, _) = firm_groups[0];
            let is_large = self.get_relay_candidates(first_holder).len() >= MIN_LARGE_FIRM_SIZE;
            let groups =
                firm_groups.iter_mut().map(|(holder, answers)| (*holder, std::mem::take(answers)));
            match self.find_relay(first_holder).filter(|_| is_large) {
                Some(relay) => {
                    let message = Message::InboundAnswers(groups.collect());
                    self.outbox.send(NodeId::Auditor(relay), &message);
                }
                None => groups.for_each(|(holder, answers)| {
                    self.outbox.send(NodeId::Auditor(holder), &Message::Answers(answers));
                }),
            }
        }
    }

    /// Takes the answers of the firm of `sender` for auditors of this auditor's firm.
    pub(in crate::auditor) fn relay_inbound_answers(
        &mut self,
        now_ms: u64,
        sender: AuditorId,
        mut groups: Vec<(AuditorId, Vec<Answer>)>,
    ) {
        let Some(firm) = self.network.get_firm(sender) else { return };
        groups.retain(|&(holder, _)| self.is_in_own_firm(holder));
        let answers = groups.into_iter().flat_map(|(holder, answers)| {
            answers.into_iter().map(move |answer| (holder, (firm, answer)))
        });
        let firms = self.relay.candidates_by_firm.iter().filter(|auditors| !auditors.is_empty());
        let deadline = Deadline {
            sender_count: firms.count().saturating_sub(1),
            linger_ms: self.lingers.get_relay_linger_ms() / 2,
        };
        let due = self.relay.inbound_answers.add_items(now_ms, deadline, sender, answers);
        self.forward_answers(due);
    }

    /// Sends each auditor of this auditor's firm one message with the `answers` that are due to it.
    pub(super) fn forward_answers(&mut self, answers: Vec<(AuditorId, (FirmId, Answer))>) {
        for (holder, answers) in self.group_by_auditor(answers.iter().copied()) {
            if holder == self.id {
                self.handle_forwarded_answers(&answers);
            } else {
                self.outbox.send(NodeId::Auditor(holder), &Message::ForwardedAnswers(answers));
            }
        }
    }

    /// Returns each holder in another firm with the `answers` that are due to it. An answer goes to 5
    /// of the other 6 seats, so every holder has enough without a request if any 2 are silent.
    fn split_by_holder(&self, answers: &[(Committee, Answer)]) -> Vec<(AuditorId, Vec<Answer>)> {
        let own_firm = self.network.get_firm(self.id);
        let mut copies = Vec::with_capacity(answers.len() * RECIPIENT_COUNT);
        for (committee, answer) in answers {
            let holders = committee.auditors();
            let is_own = |&holder: &_| self.network.get_firm(holder) == own_firm;
            let Some(own_index) = holders.iter().position(is_own) else { continue };
            let indices = (1..=RECIPIENT_COUNT).map(|step| (own_index + step) % COMMITTEE_SIZE);
            copies.extend(indices.map(|index| (holders[index], answer)));
        }
        let mut groups = self.group_by_auditor(copies.iter().map(|&(holder, it)| (holder, *it)));
        // Another auditor may have named a false committee.
        groups.retain(|&(holder, _)| !self.is_in_own_firm(holder));
        groups
    }

    /// Returns each current auditor that has `items`, with its items in their order.
    fn group_by_auditor<T>(
        &self,
        items: impl Iterator<Item = (AuditorId, T)> + Clone,
    ) -> Vec<(AuditorId, Vec<T>)> {
        if items.clone().next().is_none() {
            return Vec::new();
        }
        let mut counts = vec![0; self.network.auditor_records().len()];
        items.clone().for_each(|(AuditorId(index), _)| {
            counts.get_mut(usize::from(index)).into_iter().for_each(|count| *count += 1);
        });
        let mut groups: Vec<_> = counts.into_iter().map(Vec::with_capacity).collect();
        items.for_each(|(AuditorId(index), item)| {
            if let Some(group) = groups.get_mut(usize::from(index)) {
                group.push(item);
            }
        });
        let groups = (0..).map(AuditorId).zip(groups);
        groups
            .filter(|(id, items)| {
                !items.is_empty() && self.network.is_current(NodeId::Auditor(*id))
            })
            .collect()
    }
}
