//! Exchanges answers with the other holders of each accepted transaction.

use std::collections::BTreeMap;
use std::iter::{from_fn, once};

use curlew_proof::AnswerError;
use tracing::warn;

use super::{Auditor, AuditorStatistics};
use crate::message::{Answer, MAX_REQUESTED_BATCH_COUNT, Message};
use crate::{AuditorId, FirmId, IndexSet, Network, NodeId};

impl Auditor {
    /// Handles `answers` from their holder, or from the relay of the holder's firm.
    pub(super) fn handle_answers(&mut self, sender: AuditorId, answers: &[Answer]) {
        let Some(firm) = self.network.get_firm(sender) else { return };
        self.add_answers(Some(sender), answers.iter().map(|answer| (firm, answer)));
    }

    /// Handles `answers` from the relay of this auditor's firm.
    pub(super) fn handle_forwarded_answers(&mut self, answers: &[(FirmId, Answer)]) {
        self.add_answers(None, answers.iter().map(|(firm, answer)| (*firm, answer)));
    }

    /// Adds each answer for the seat of its firm. One batch's answers are usually consecutive.
    fn add_answers<'a>(
        &mut self,
        sender: Option<AuditorId>,
        answers: impl Iterator<Item = (FirmId, &'a Answer)>,
    ) {
        let mut answers = answers.peekable();
        while let Some(first @ (_, &Answer { position, .. })) = answers.next() {
            let Some((&batch, tracked)) = self.batches.range_mut(..=position).next_back() else {
                continue;
            };
            let accepted = tracked.get_accepted();
            let Some(shares) = &mut tracked.shares else { continue };
            let positions = batch..batch + shares.get_index_limit() as u64;
            let others =
                from_fn(|| answers.next_if(|(_, next)| positions.contains(&next.position)));
            for (firm, answer) in once(first).chain(others) {
                let Ok(index) = usize::try_from(answer.position - batch) else { continue };
                match shares.add_answer(&self.network, index, firm, &answer.bytes) {
                    Ok(true) => {
                        self.statistics.evaluated_count += 1;
                        self.schedule.pending.voted.insert(batch);
                    }
                    // Under another proof root than the accepted one, honest answers fail too. A
                    // relayed answer does not show who altered it, but every auditor is the relay
                    // in turn.
                    Err((holder, error)) if Some(holder) == sender && accepted.contains(index) => {
                        self.statistics.count_invalid_answer(&self.network, holder, answer, error);
                    }
                    Ok(false) | Err(_) => {}
                }
            }
        }
    }

    /// Sends the answers of newly accepted transactions.
    pub(super) fn send_answers(&mut self, now_ms: u64) {
        let mut answers = Vec::new();
        for batch in std::mem::take(&mut self.answers_due) {
            let Some(tracked) = self.batches.get_mut(&batch) else { continue };
            let indices = tracked.take_unanswered();
            if let Some(shares) = tracked.shares.as_ref().filter(|_| !indices.is_empty()) {
                // Answers that arrived before the acceptance may have completed an evaluation.
                self.schedule.pending.voted.insert(batch);
                answers
                    .extend(shares.select(indices).map(|it| (it.committee, it.to_answer(batch))));
            }
        }
        self.route_answers(now_ms, answers);
    }

    /// Asks the other holders directly for the answers that `batches` lack.
    pub(super) fn request_answers(&mut self, batches: &[u64]) {
        let mut requests = BTreeMap::<AuditorId, BTreeMap<u64, IndexSet>>::new();
        for &batch in batches {
            let tracked = &self.batches[&batch];
            for share in tracked.shares.iter().flat_map(|it| it.select(tracked.get_unevaluated())) {
                for holder in share.committee.auditors().into_iter().filter(|&it| it != self.id) {
                    requests
                        .entry(holder)
                        .or_default()
                        .entry(batch)
                        .or_default()
                        .insert(share.index);
                }
            }
        }
        requests.retain(|&holder, _| self.network.is_current(NodeId::Auditor(holder)));
        for (holder, batches) in requests {
            for batches in Vec::from_iter(batches).chunks(MAX_REQUESTED_BATCH_COUNT) {
                self.outbox.send(NodeId::Auditor(holder), &Message::GetAnswers(batches.to_vec()));
            }
        }
    }

    /// Sends `requester` the answers that it asks for, if it is a holder and they are accepted.
    pub(super) fn repeat_answers(&mut self, requester: AuditorId, batches: &[(u64, IndexSet)]) {
        let mut answers = Vec::new();
        for &(batch, indices) in batches {
            let Some(tracked) = self.batches.get(&batch) else { continue };
            let indices = indices & tracked.get_undecided();
            let shares = tracked.shares.iter().flat_map(|shares| shares.select(indices));
            let shared = shares.filter(|share| share.committee.find_seat(requester).is_some());
            answers.extend(shared.map(|share| share.to_answer(batch)));
        }
        if !answers.is_empty() {
            self.outbox.send(NodeId::Auditor(requester), &Message::Answers(answers));
        }
    }
}

impl AuditorStatistics {
    fn count_invalid_answer(
        &mut self,
        network: &Network,
        holder: AuditorId,
        answer: &Answer,
        error: AnswerError,
    ) {
        let count = self.invalid_answer_counts.entry(holder).or_default();
        *count += 1;
        if count.is_power_of_two() {
            let auditor = network.get_name(NodeId::Auditor(holder));
            warn!(auditor, position = answer.position, count, %error, "invalid answer");
        }
    }
}
