//! The gateway's undecided payments: queued, being committed, submitted, or ordered.
//!
//! A payment has one attempt at a time. The next begins only when the ledger has refused the last
//! or can no longer order it, so no payment is accepted twice.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use curlew_follower::LoadedPolicy;
use curlew_follower::pacing::{Now, Timeout};
use curlew_follower::stages::{Stage, StageTimes};
use curlew_indexer::SessionId;
use curlew_messages::answer_key::BatchKey;
use curlew_messages::block::Batch;
use curlew_messages::entry::{MAX_SUBMISSION_SIZE, Submission, Tag, TransactionRecord};
use curlew_messages::maintenance::day::Calendar;
use curlew_messages::shards::ShardSet;
use curlew_messages::void::VoidTerms;
use curlew_proof::{CommittedPayment, CompiledPolicy};
use curlew_rules::{DayStatus, Policy};
use foldhash::HashMap;

use super::congestion::CongestionController;
use super::jobs::{CommitJob, Committed};
use super::placeholders::create_tombstone;
use super::voids::VOID_INTERVAL_MS;
use crate::keys::GroupKeys;
use crate::ledger::{LedgerView, RESUBMISSION_INTERVAL_MS};
use crate::tags::TaggedPayment;

/// The most undecided payments. It bounds the memory in a burst or a ledger stall, and the
/// [queue's delay](crate::Gateway::get_excess_delay_ms) does so otherwise.
pub const MAX_PENDING_COUNT: usize = 49_152;
/// How often a payment is ordered before a refusal is final.
const MAX_ATTEMPT_COUNT: u8 = 3;
/// A payment waits for its submission and then for a block. More submissions shorten the first wait,
/// and each costs every ledger node a message and a signature check.
const MAX_SUBMISSIONS_PER_BLOCK: u64 = 3;
/// Applies when blocks arrive in a burst.
const MIN_SUBMISSION_INTERVAL_MS: u64 = 10;
/// Longer intervals are those of an idle or stalled ledger.
const MAX_BLOCK_INTERVAL_MS: u64 = 300;

struct PendingPayment {
    tagged: TaggedPayment,
    refusal_count: u8,
    admitted_ms: u64,
    /// Whether its date was outside the window at its admission.
    was_outside_window: bool,
    /// Whether a tombstone takes the place of its next attempt.
    is_voided: bool,
}

impl PendingPayment {
    /// Whether its date is or was outside the window, and follows the last date of a removed member. All such
    /// payments get placeholders. A commitment would be impossible only for those to that member, and ledger
    /// nodes that have seen an earlier submission would notice which are missing.
    fn needs_placeholder(&self, policy: &Policy, calendar: &Calendar) -> bool {
        let date = self.tagged.payment.settlement_date;
        (self.was_outside_window || calendar.get_status(date) == DayStatus::OutsideWindow)
            && policy.eligibilities().iter().any(|it| it.has_left_before(date))
    }
}

struct OutstandingSubmission {
    policy_version: u64,
    start_ms: u64,
    id_tags: Vec<Tag>,
    /// The size of its deals.
    byte_count: usize,
    has_placeholders: bool,
    /// The output of the commit job, and when to send it again.
    committed: Option<(Committed, Timeout)>,
}

#[derive(Default)]
pub(crate) struct Pipeline {
    payments: HashMap<Tag, PendingPayment>,
    queue: VecDeque<Tag>,
    /// The payments that the policy does not permit. Their [placeholders](crate::submission::placeholders) must share no
    /// batch with a commitment, so no other submission is outstanding together with theirs.
    placeholder_queue: VecDeque<Tag>,
    /// The voided ids. The ledger gives their tombstones batches of their own, so they delay no payment.
    tombstone_queue: VecDeque<Tag>,
    tombstone_due_ms: u64,
    pub(crate) void_terms: VoidTerms,
    /// By sequence number.
    submissions: BTreeMap<u64, OutstandingSubmission>,
    next_sequence: u64,
    last_submission_ms: u64,
    /// When the last 3 blocks arrived, in that order.
    block_times_ms: [u64; 3],
    /// The shards of the current session. Every payment that is not ordered is in one of them.
    shards: ShardSet,
    /// The payments that were removed undecided, because another process owns their shards.
    released: Vec<Tag>,
    /// The pending payments that a member's removal refuses.
    ineligible_tags: Vec<Tag>,
    pub(crate) stage_times: StageTimes,
}

impl Pipeline {
    pub(crate) fn pending_count(&self) -> usize {
        self.payments.len()
    }

    pub(crate) fn has_unordered_payments(&self) -> bool {
        !(self.queue.is_empty()
            && self.placeholder_queue.is_empty()
            && self.tombstone_queue.is_empty()
            && self.submissions.is_empty())
    }

    /// Returns how many payments wait for the congestion window. Placeholders have no shares and do not count.
    pub(super) fn get_queue_length(&self) -> usize {
        self.queue.len()
    }

    pub(crate) fn get_content_tag(&self, id_tag: Tag) -> Option<Tag> {
        self.payments.get(&id_tag).map(|pending| pending.tagged.content_tag)
    }

    pub(crate) fn list_admission_times_ms(&self, records: &[TransactionRecord]) -> Vec<u64> {
        records.iter().map(|record| self.payments[&record.id_tag].admitted_ms).collect()
    }

    pub(crate) fn add_payment(&mut self, now_ms: u64, tagged: TaggedPayment, calendar: &Calendar) {
        let was_outside_window =
            calendar.get_status(tagged.payment.settlement_date) == DayStatus::OutsideWindow;
        self.queue.push_back(tagged.id_tag);
        self.payments.insert(
            tagged.id_tag,
            PendingPayment {
                tagged,
                refusal_count: 0,
                admitted_ms: now_ms,
                was_outside_window,
                is_voided: false,
            },
        );
    }

    /// Replaces the next attempt of each pending payment among `id_tags` with a tombstone.
    pub(crate) fn stop_attempts(&mut self, id_tags: &[Tag]) {
        let mut has_changed = false;
        for id_tag in id_tags {
            if let Some(pending) = self.payments.get_mut(id_tag) {
                has_changed |= !std::mem::replace(&mut pending.is_voided, true);
            }
        }
        if has_changed {
            let queue = std::mem::take(&mut self.queue);
            self.queue = self.divert_voided(queue.into()).into();
        }
    }

    /// Queues the tombstones of the voided ones of `id_tags`, and returns the others.
    fn divert_voided(&mut self, mut id_tags: Vec<Tag>) -> Vec<Tag> {
        let voided = id_tags.extract_if(.., |id_tag| self.payments[&*id_tag].is_voided);
        self.tombstone_queue.extend(voided);
        id_tags
    }

    /// Makes the [`TaggedPayment::as_of`] of a pending payment at least that of its `repetition`.
    pub(crate) fn join_repetition(&mut self, repetition: &TaggedPayment) {
        if let Some(PendingPayment { tagged, .. }) = self.payments.get_mut(&repetition.id_tag) {
            tagged.as_of = tagged.as_of.max(repetition.as_of);
        }
    }

    /// Whether a request for the pending payment asks for a later attempt than that at `position`.
    pub(crate) fn is_superseded(&self, id_tag: Tag, position: u64) -> bool {
        self.payments.get(&id_tag).is_some_and(|pending| position < pending.tagged.as_of)
    }

    /// Whether [`Self::retry_payment`] will queue or release the payment at its next refusal, even if that is counted.
    pub(crate) fn has_further_attempt(&self, id_tag: Tag) -> bool {
        self.payments.get(&id_tag).is_some_and(|it| it.refusal_count + 1 < MAX_ATTEMPT_COUNT)
    }

    pub(crate) fn remove_payment(&mut self, id_tag: Tag) {
        self.payments.remove(&id_tag);
    }

    /// Queues a refused payment for a new attempt, or releases it. If the refusal is final, it removes the
    /// payment and returns `false`. Only one that `is_counted` can be.
    pub(crate) fn retry_payment(&mut self, id_tag: Tag, is_counted: bool) -> bool {
        let Some(pending) = self.payments.get_mut(&id_tag) else { return false };
        pending.refusal_count += u8::from(is_counted);
        let is_owned = self.shards.contains(pending.tagged.get_shard());
        if is_owned && pending.refusal_count < MAX_ATTEMPT_COUNT {
            self.queue.push_front(id_tag);
            return true;
        }
        self.remove_payment(id_tag);
        self.released.extend((!is_owned).then_some(id_tag));
        !is_owned
    }

    /// Voids the submissions that the ledger can no longer order, and releases the unordered payments
    /// outside `shards`. The process still finishes the ordered ones.
    pub(crate) fn set_shards(&mut self, shards: ShardSet, is_new_session: bool) {
        let lost_shards = std::mem::replace(&mut self.shards, shards) - shards;
        self.queue.append(&mut self.tombstone_queue);
        let Self { payments, queue, placeholder_queue, submissions, released, .. } = self;
        queue.append(placeholder_queue);
        let is_lost = |id_tag: &Tag| {
            !lost_shards.is_empty() && lost_shards.contains(payments[id_tag].tagged.get_shard())
        };
        let is_void = |_: &_, it: &mut OutstandingSubmission| {
            is_new_session || it.id_tags.iter().any(is_lost)
        };
        let voided = submissions.extract_if(.., is_void).flat_map(|(_, it)| it.id_tags);
        let (lost, kept): (Vec<_>, _) = voided.chain(queue.drain(..)).partition(is_lost);
        lost.iter().for_each(|id_tag| drop(payments.remove(id_tag)));
        released.extend(lost);
        *queue = kept.into();
    }

    pub(crate) fn take_released_payments(&mut self) -> Vec<Tag> {
        std::mem::take(&mut self.released)
    }

    /// Removes the payments that a member's removal refuses, and returns their id tags.
    pub(crate) fn remove_ineligible_payments(&mut self) -> Vec<Tag> {
        let id_tags = std::mem::take(&mut self.ineligible_tags);
        id_tags.iter().for_each(|&id_tag| self.remove_payment(id_tag));
        id_tags
    }

    /// Returns the size of the deals of the submissions that the ledger has yet to order.
    pub(super) fn count_unordered_bytes(&self) -> usize {
        self.submissions.values().map(|it| it.byte_count).sum()
    }

    pub(crate) fn record_block(&mut self, now_ms: u64) {
        self.block_times_ms = [self.block_times_ms[1], self.block_times_ms[2], now_ms];
    }

    /// The shorter of the last two block intervals, since the other may be an idle period.
    fn get_block_interval_ms(&self) -> u64 {
        let [first_ms, second_ms, third_ms] = self.block_times_ms;
        (second_ms - first_ms).min(third_ms - second_ms).min(MAX_BLOCK_INTERVAL_MS)
    }

    /// Returns when [`Self::poll_commit_job`] yields a job without further input. Neither a full
    /// submission nor a lone payment waits.
    pub(super) fn get_due_time(
        &self,
        block_time_ms: u64,
        congestion: &CongestionController,
    ) -> Option<u64> {
        let payment_due_ms = self.get_payment_due_time(block_time_ms, congestion);
        payment_due_ms.into_iter().chain(self.get_tombstone_due_time()).min()
    }

    /// Placeholders wait until no submission is outstanding, so tombstones wait for them.
    fn get_tombstone_due_time(&self) -> Option<u64> {
        (!self.tombstone_queue.is_empty() && self.placeholder_queue.is_empty())
            .then_some(self.tombstone_due_ms)
    }

    fn get_payment_due_time(
        &self,
        block_time_ms: u64,
        congestion: &CongestionController,
    ) -> Option<u64> {
        if !self.placeholder_queue.is_empty() {
            return self.submissions.is_empty().then_some(0);
        } else if self.submissions.values().next().is_some_and(|it| it.has_placeholders)
            || self.queue.is_empty()
        {
            return None;
        }
        let (paced_ms, _) = congestion.get_allowance(self.count_unordered_bytes())?;
        let is_full = self.queue.len() >= MAX_SUBMISSION_SIZE;
        let (sent_ms, interval_ms) = (self.last_submission_ms, self.get_block_interval_ms());
        // Submissions slow down only once the next block is late.
        let lateness_ms = sent_ms.saturating_sub(block_time_ms + interval_ms);
        let delay_ms = (lateness_ms.max(interval_ms / MAX_SUBMISSIONS_PER_BLOCK))
            .clamp(MIN_SUBMISSION_INTERVAL_MS, RESUBMISSION_INTERVAL_MS);
        Some(paced_ms.max(if is_full { 0 } else { sent_ms + delay_ms }))
    }

    /// Returns how many queued payments first reach `allowed_bytes` or fill a submission, and their bytes.
    fn measure_submission(&self, policy: &CompiledPolicy, allowed_bytes: usize) -> (usize, usize) {
        let (mut payment_count, mut byte_count) = (0, 0);
        for id_tag in self.queue.iter().take(MAX_SUBMISSION_SIZE) {
            // The commit job drops a payment that has no terms.
            let terms = policy.policy().get_public_terms(&self.payments[id_tag].tagged.payment);
            byte_count += terms.map_or(0, |terms| policy.get_dealt_length(terms.size_class));
            payment_count += 1;
            if byte_count >= allowed_bytes {
                break;
            }
        }
        (payment_count, byte_count)
    }

    pub(super) fn poll_commit_job(
        &mut self,
        now: Now,
        LedgerView { member, calendar, network, .. }: &LedgerView,
        session: SessionId,
        policy: &LoadedPolicy,
        group_keys: &Arc<GroupKeys>,
        congestion: &mut CongestionController,
    ) -> Option<CommitJob> {
        self.get_due_time(now.block_time_ms, congestion).filter(|&due_ms| now.time_ms >= due_ms)?;
        let has_tombstones = self.get_tombstone_due_time().is_some_and(|it| now.time_ms >= it);
        match has_tombstones {
            true => self.tombstone_due_ms = now.time_ms + VOID_INTERVAL_MS,
            false => self.last_submission_ms = now.time_ms,
        }
        let has_placeholders = !self.placeholder_queue.is_empty();
        let (queue, (payment_count, byte_count)) = if has_tombstones {
            let payment_count = self.tombstone_queue.len().min(MAX_SUBMISSION_SIZE);
            (&mut self.tombstone_queue, (payment_count, 0))
        } else if has_placeholders {
            let payment_count = self.placeholder_queue.len().min(MAX_SUBMISSION_SIZE);
            (&mut self.placeholder_queue, (payment_count, 0))
        } else {
            let (_, allowed_bytes) = congestion.get_allowance(self.count_unordered_bytes())?;
            let size = self.measure_submission(&policy.compiled, allowed_bytes);
            (&mut self.queue, size)
        };
        let id_tags: Vec<_> = queue.drain(..payment_count).collect();
        let id_tags = if has_tombstones { id_tags } else { self.divert_voided(id_tags) };
        if !has_tombstones {
            congestion.record_submission(now.time_ms, byte_count, self.count_unordered_bytes());
        }
        let (mut payments, mut invalid_tags) = (Vec::with_capacity(id_tags.len()), Vec::new());
        // A new member version starts a new policy version, so no submission is ordered with outdated keys.
        let key_encoding = network.member_version().config().key_encoding;
        for id_tag in &id_tags {
            let pending = &self.payments[id_tag];
            match !has_placeholders && pending.needs_placeholder(policy.compiled.policy(), calendar)
            {
                _ if has_tombstones => payments.push(create_tombstone(*member, *id_tag)),
                true => invalid_tags.push(*id_tag),
                false => {
                    let tagged = pending.tagged.to_encoding(key_encoding);
                    // A larger class is public, and can reveal the receiver.
                    match policy.compiled.policy().has_outgrown_size_class(&tagged.payment) {
                        true if !has_placeholders => invalid_tags.push(*id_tag),
                        _ => payments.push(tagged),
                    }
                }
            }
            self.stage_times.record(Stage::Queue, 1, now.time_ms - pending.admitted_ms);
        }
        let (sequence, policy_version) = (self.next_sequence, policy.id.version);
        self.next_sequence += 1;
        let sequence_floor = self.submissions.keys().next().copied().unwrap_or(sequence);
        let outstanding = OutstandingSubmission {
            policy_version,
            start_ms: now.time_ms,
            id_tags,
            byte_count,
            has_placeholders,
            committed: None,
        };
        self.submissions.insert(sequence, outstanding);
        let records = Vec::new();
        let submission = Submission {
            member: *member,
            session: session.number,
            sequence,
            sequence_floor,
            policy_version,
            records,
        };
        let (policy, group_keys) = (policy.compiled.clone(), group_keys.clone());
        Some(CommitJob {
            submission,
            session,
            policy,
            group_keys,
            payments,
            invalid_tags,
            has_placeholders: has_placeholders || has_tombstones,
            void_terms: self.void_terms,
        })
    }

    /// Stores the output of a commit job, unless it has no record or a policy change has voided its submission.
    pub(crate) fn handle_committed(&mut self, now: Now, output: Committed) -> Option<&Committed> {
        let Entry::Occupied(entry) = self.submissions.entry(output.sequence) else { return None };
        self.placeholder_queue.extend(&output.invalid_tags);
        self.ineligible_tags.extend(&output.ineligible_tags);
        if output.records.is_empty() {
            entry.remove();
            // Nothing of it is sent, and a gap would show ledger nodes a payment to an ineligible member.
            self.next_sequence -= u64::from(output.sequence + 1 == self.next_sequence);
            return None;
        }
        let submission = entry.into_mut();
        submission.id_tags = output.records.iter().map(|record| record.id_tag).collect();
        Some(
            &submission.committed.insert((output, Timeout::start(now, RESUBMISSION_INTERVAL_MS))).0,
        )
    }

    /// Returns the entries that are due to be sent again.
    pub(crate) fn poll_resubmissions(&mut self, now: Now) -> impl Iterator<Item = &[u8]> {
        self.submissions.values_mut().filter_map(move |submission| {
            let (output, timeout) =
                submission.committed.as_mut().filter(|sent| sent.1.has_expired(now))?;
            *timeout = Timeout::start(now, RESUBMISSION_INTERVAL_MS);
            Some(&output.entry[..])
        })
    }

    /// Queues the payments of submissions for another policy again; the ledger cannot order those.
    pub(crate) fn void_outdated_submissions(&mut self, policy_version: u64) {
        self.submissions.retain(|_, submission| {
            let is_current = submission.policy_version == policy_version;
            if !is_current {
                submission.id_tags.iter().for_each(|&id_tag| self.queue.push_front(id_tag));
            }
            is_current
        });
    }

    /// Returns when the earliest of the submissions that make up `batch` was started.
    pub(crate) fn get_submission_time(&self, batch: &Batch) -> Option<u64> {
        batch
            .parts
            .iter()
            .filter_map(|part| Some(self.submissions.get(&part.sequence)?.start_ms))
            .min()
    }

    /// Removes the submissions that make up `batch` and returns their transactions and its key.
    pub(crate) fn take_ordered(
        &mut self,
        now_ms: u64,
        batch: &Batch,
    ) -> Option<(Vec<TransactionRecord>, Vec<CommittedPayment>, BatchKey)> {
        let (mut records, mut payments, mut key) = (Vec::new(), Vec::new(), None);
        for part in &batch.parts {
            let submission = self.submissions.remove(&part.sequence)?;
            let (output, _) = submission.committed?;
            self.stage_times.record(
                Stage::Ordering,
                output.records.len(),
                now_ms - submission.start_ms,
            );
            key.get_or_insert_with(|| BatchKey::derive(&output.key_seed));
            records.extend(output.records);
            payments.extend(output.payments);
        }
        Some((records, payments, key?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn submission_of_only_ineligible_payments_leaves_no_gap_in_the_sequence_numbers() {
        let (mut pipeline, id_tags) =
            (Pipeline { next_sequence: 6, ..Default::default() }, vec![Tag([1; 16])]);
        let submission = OutstandingSubmission {
            policy_version: 1,
            start_ms: 0,
            id_tags: id_tags.clone(),
            byte_count: 0,
            has_placeholders: false,
            committed: None,
        };
        pipeline.submissions.insert(5, submission);
        let output = Committed {
            session: 1,
            sequence: 5,
            entry: Vec::new(),
            key_seed: [0; 32].into(),
            records: Vec::new(),
            payments: Vec::new(),
            invalid_tags: Vec::new(),
            ineligible_tags: id_tags,
        };
        let now = Now { time_ms: 0, height: 0, block_time_ms: 0 };
        assert!(pipeline.handle_committed(now, output).is_none());
        assert_eq!(pipeline.next_sequence, 5);
    }

    #[test]
    fn block_interval_is_the_shorter_of_the_last_two() {
        let mut pipeline = Pipeline::default();
        pipeline.record_block(1000);
        // The last block ends an idle period, which says nothing about the next interval.
        for (now_ms, expected_ms) in [(1200, 200), (1400, 200), (1440, 40), (2440, 40)] {
            pipeline.record_block(now_ms);
            assert_eq!(pipeline.get_block_interval_ms(), expected_ms);
        }
    }
}
