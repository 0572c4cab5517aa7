//! Exchanges answers with the other holders of each accepted transaction.
//!
//! The [encrypted answers](crate::encrypted_answers) normally suffice. A holder sends its plain answers for a batch
//! only if they did not suffice for it, or once another holder has sent its own.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::{from_fn, once};

use curlew_follower::pacing::Now;
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::{Answer, MAX_REQUESTED_BATCH_COUNT, Message};
use curlew_messages::{Committee, IndexSet, Network, NodeId};
use curlew_proof::AnswerError;
use tracing::warn;

use crate::batch::{TrackedBatch, is_group_complete};
use crate::{Auditor, AuditorStatistics};

/// Returns the other holders of `committee`, in the cyclic order of seats after that of `holder`.
pub(crate) fn list_following_holders(
    committee: Committee,
    holder: AuditorId,
) -> impl Iterator<Item = AuditorId> {
    let holders = committee.auditors();
    holders
        .into_iter()
        .chain(holders)
        .skip_while(move |&id| id != holder)
        .skip(1)
        .take(holders.len() - 1)
}

impl Auditor {
    /// Adds the `answers` of `holder`. One batch's answers are usually consecutive.
    pub(crate) fn handle_answers(&mut self, holder: AuditorId, answers: &[Answer]) {
        let mut answers = answers.iter().peekable();
        while let Some(first @ &Answer { position, .. }) = answers.next() {
            let Some((&batch, tracked)) = self.batches.range_mut(..=position).next_back() else {
                continue;
            };
            let accepted = tracked.get_accepted();
            tracked.needs_plain_answers = true;
            if !tracked.unsent_answers.is_empty() {
                self.schedule.unanswered.insert(batch);
            }
            let Some(shares) = &mut tracked.shares else { continue };
            let positions = batch..batch + shares.get_index_limit() as u64;
            let others = from_fn(|| answers.next_if(|next| positions.contains(&next.position)));
            for answer in once(first).chain(others) {
                let Ok(index) = usize::try_from(answer.position - batch) else { continue };
                // Most answers arrive after the outcome. The first is checked even then, so that a
                // faulty holder is noticed.
                if shares.outcomes.indices().contains(index) && !std::ptr::eq(answer, first) {
                    continue;
                }
                match shares.add_answer(index, holder, &answer.bytes) {
                    Ok(true) => {
                        self.statistics.evaluated_count += 1;
                        self.schedule.voted.insert(batch);
                    }
                    // Under another proof root than the accepted one, honest answers fail too.
                    Err(error) if accepted.contains(index) => {
                        self.statistics.count_invalid_answer(&self.network, holder, answer, error);
                    }
                    Ok(false) | Err(_) => {}
                }
            }
        }
    }

    /// Handles newly accepted transactions, together with those of their blocks whose receipts are arriving.
    /// Sends the plain answers that are needed.
    pub(crate) fn send_answers(&mut self, now: Now) {
        let is_complete = |group: &BTreeSet<u64>| {
            is_group_complete(
                &self.batches,
                &self.acceptance_arrivals,
                group,
                TrackedBatch::is_acceptance_imminent,
            )
        };
        let mut answers = BTreeMap::<AuditorId, Vec<Answer>>::new();
        for batch in self.schedule.unanswered.poll_batches(now, is_complete) {
            let Some(tracked) = self.batches.get_mut(&batch) else { continue };
            let indices = tracked.take_unanswered();
            let plain_indices = tracked.take_plain_answers(indices);
            let Some(shares) = &tracked.shares else { continue };
            // Answers that arrived before the acceptance may have completed an evaluation.
            if !(shares.outcomes.indices() & indices).is_empty() {
                self.schedule.voted.insert(batch);
            }
            // Of 7 holders, either 4 have the outcome, or 4 lack it and get it from each other's answers.
            for share in shares.select(plain_indices) {
                let answer = share.to_answer(batch);
                for holder in list_following_holders(share.committee, self.id) {
                    answers.entry(holder).or_default().push(answer);
                }
            }
        }
        for (holder, answers) in answers {
            self.outbox.send(NodeId::Auditor(holder), &Message::Answers(answers));
        }
    }

    /// Asks the other holders for the answers that `batches` lack.
    pub(crate) fn request_answers(&mut self, batches: &[u64]) {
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
    pub(crate) fn repeat_answers(&mut self, requester: AuditorId, batches: &[(u64, IndexSet)]) {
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
