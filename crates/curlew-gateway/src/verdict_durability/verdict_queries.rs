//! Asks the holders whether another process of the member, earlier or concurrent, may have served a
//! verdict that the ledger lacks.
//!
//! Without [vote receipts](crate::verdict_durability::vote_receipts), that process had 4 of the 7 seats
//! [store the votes](crate::verdict_durability::unrecorded_verdicts) first. So it served none if the witnesses deny the
//! receipts, and 4 holders or all seats that are still in the roster lack the votes.

use std::collections::{BTreeMap, BTreeSet};

use curlew_api::PaymentState;
use curlew_crypto::THRESHOLD;
use curlew_indexer::index::BatchRecord;
use curlew_messages::entry::Tag;
use curlew_messages::message::Message;
use curlew_messages::report::SignedVote;
use curlew_messages::verdict_votes::{HeldBatch, VerdictVotes, select_votes};
use curlew_messages::{AuditorId, Committee, Draw, IndexSet, Network, NodeId};

use super::DurabilityContext;
use super::leases::{DEALER_LEASE_MS, MAX_QUERY_AGE_MS, RESULT_LIFETIME_MS};
use super::unrecorded_verdicts::UnrecordedVerdicts;
use super::vote_receipts::{ReceiptQuery, WINDOW_WAIT_MS};
use crate::error::GatewayError;
use crate::ledger::sessions::Session;

/// How often the holders are asked, and their replies evaluated.
const QUERY_INTERVAL_MS: u64 = 250;
/// The evaluations that span [`WINDOW_WAIT_MS`].
const WINDOW_EVALUATION_COUNT: usize = (WINDOW_WAIT_MS / QUERY_INTERVAL_MS) as usize + 1;
/// A listing waits 2 to 3 times this long for the holders of a payment.
const TIMEOUT_INTERVAL_MS: u64 = 10_000;
/// A request that repeats a payment waits for its holders for this long, and for [`REPLY_BLOCK_COUNT`]
/// blocks, in which the ledger records the votes that any node has stored.
const REPLY_TIMEOUT_MS: u64 = 3000;
const REPLY_BLOCK_COUNT: u64 = 3;
/// The most rows of the index that one evaluation scans for further batches.
const MAX_SCANNED_BATCH_COUNT: usize = 16_384;

/// A batch of the member that lacks a verdict, which another process may serve.
pub(super) struct QueriedBatch {
    pub(super) committees: Vec<Committee>,
    /// The payments that are neither refused nor written off, and lack a verdict.
    pub(super) unfinished: IndexSet,
    /// The transactions that each auditor holds, by its latest reply.
    holdings: BTreeMap<AuditorId, IndexSet>,
    /// What the holders have stored, or have voted.
    pub(super) votes: VerdictVotes,
    pub(super) recovery: VoteRecovery,
    pub(super) receipts: ReceiptQuery,
    /// Those of `unfinished` whose verdicts no process has served, by the last evaluation.
    unserved: IndexSet,
    /// The time and the height at which requests stop waiting for the holders; `None` after both.
    deadline: Option<(u64, u64)>,
}

#[derive(Clone, Copy)]
struct Reply {
    request_ms: u64,
    /// The auditor omits the batches that were settled up to this block.
    height: u64,
}

#[derive(Default)]
pub(super) struct VerdictQueries {
    /// By first position.
    pub(super) batches: BTreeMap<u64, QueriedBatch>,
    /// The content tags of the payments that this process has dealt, and whose verdicts another may have served.
    pub(super) unverified_own_tags: BTreeSet<Tag>,
    replies: BTreeMap<AuditorId, Reply>,
    /// The auditors and ledger nodes that have sent a vote with an invalid signature.
    pub(super) forgers: BTreeSet<NodeId>,
    /// `batches` has all that qualify below this position.
    scanned_position: u64,
    /// The ledger's next position at the last evaluations, in that order. Most batches are settled after
    /// two, and need no query.
    pub(super) earlier_positions: [u64; WINDOW_EVALUATION_COUNT],
    due_ms: u64,
    /// Whether replies were evaluated, which needs a complete index.
    has_evaluation: bool,
    /// No other process has served a verdict below this position that the ledger lacks.
    pub(super) verified_position: u64,
    expiry_ms: u64,
    /// The ledger's next position at the last 3 ends of a [`TIMEOUT_INTERVAL_MS`], oldest first.
    interval_positions: [u64; 3],
    interval_end_ms: u64,
    /// The queries below this position have timed out, and no reply to them had votes.
    pub(super) timeout_position: u64,
}

fn get_unfinished(record: &BatchRecord) -> IndexSet {
    let unrefused = if record.is_closed { record.accepted } else { (0..record.size).collect() };
    unrefused - record.statements - record.verdicts.indices() - record.written_off
}

fn compute_deadline(now_ms: u64, height: u64) -> (u64, u64) {
    (now_ms + REPLY_TIMEOUT_MS, height + REPLY_BLOCK_COUNT)
}

impl QueriedBatch {
    /// Returns `None` if `network` lacks the roster of `record`, as it can after a start.
    fn new(now_ms: u64, height: u64, network: &Network, record: &BatchRecord) -> Option<Self> {
        let roster = network.to_version(record.roster_version)?;
        let draw = Draw::for_lane(&roster, record.beacon, &record.suspended, record.lane);
        Some(Self {
            committees: draw.assign_batch(record.first_position, record.size).committees,
            unfinished: get_unfinished(record),
            holdings: BTreeMap::new(),
            votes: VerdictVotes::default(),
            recovery: VoteRecovery::new(now_ms, record.policy_version),
            receipts: ReceiptQuery::new(now_ms),
            unserved: IndexSet::default(),
            deadline: Some(compute_deadline(now_ms, height)),
        })
    }

    /// Whether the verdict of the transaction at `index` may have been served.
    fn may_be_served(
        &self,
        network: &Network,
        index: usize,
        has_replied: impl Fn(&AuditorId) -> bool,
    ) -> bool {
        let seats = self.committees[index].auditors();
        let is_holder = |it: &&AuditorId| {
            has_replied(it) && self.holdings.get(it).is_some_and(|held| held.contains(index))
        };
        let is_awaited =
            |it: &AuditorId| network.is_current(NodeId::Auditor(*it)) && !has_replied(it);
        self.votes.indices.contains(index)
            || !self.receipts.unreceipted.contains(index)
            || seats.iter().filter(is_holder).count() < THRESHOLD && seats.iter().any(is_awaited)
    }
}

impl VerdictQueries {
    pub(super) fn has_batches(&self) -> bool {
        !self.batches.is_empty()
    }

    /// Applies a change of `record` by the ledger.
    pub(super) fn update_batch(&mut self, record: &BatchRecord) {
        if let Some(queried) = self.batches.get_mut(&record.first_position) {
            queried.unfinished = get_unfinished(record);
        }
    }

    /// Returns what to report for an accepted payment in `state`, which lacks a verdict, or `None` while the
    /// result is awaited. Unlike `verified_position`, it depends on no earlier payment.
    pub(super) fn get_state(&self, state: PaymentState) -> Option<PaymentState> {
        let PaymentState::Accepted { position, policy_version, finality, .. } = state else {
            return None;
        };
        let (batch, queried) = self.batches.range(..=position).next_back()?;
        let index =
            Some((position - batch) as usize).filter(|&it| it < queried.committees.len())?;
        if queried.unserved.contains(index) {
            return Some(state);
        }
        // Only absent holders make a verdict unknown. A running ledger soon has what its witnesses store.
        let is_unknown = queried.deadline.is_none()
            && (queried.receipts.unreceipted - queried.votes.indices).contains(index);
        is_unknown.then_some(PaymentState::VerdictUnknown { position, policy_version, finality })
    }

    fn update_timeout_position(&mut self, now_ms: u64, next_position: u64) {
        if now_ms >= self.interval_end_ms {
            let [_, older, newer] = self.interval_positions;
            self.interval_positions = [older, newer, next_position];
            self.interval_end_ms = now_ms + TIMEOUT_INTERVAL_MS;
        }
        let first_voted = self.batches.iter().find_map(|(batch, queried)| {
            Some(batch + (queried.votes.indices & queried.unfinished).iter().next()? as u64)
        });
        // The last position hides no later one.
        let end_position = first_voted.unwrap_or(next_position.saturating_sub(1));
        self.timeout_position = end_position.min(self.interval_positions[0]);
    }

    pub(super) fn list_unrecorded_votes(&self) -> impl Iterator<Item = &SignedVote> {
        self.batches.values().flat_map(|QueriedBatch { votes, unfinished, .. }| {
            select_votes(&votes.votes, votes.indices & *unfinished)
        })
    }
}

impl DurabilityContext<'_> {
    /// Handles the reply of `auditor`, which had processed the block at `height`.
    pub(crate) fn handle_held_batches(
        &mut self,
        now_ms: u64,
        auditor: AuditorId,
        request_ms: u64,
        height: u64,
        held_batches: Vec<HeldBatch>,
    ) {
        let VerdictQueries { batches, replies, forgers, .. } = &mut self.durability.verdict_queries;
        replies.insert(auditor, Reply { request_ms, height });
        batches.values_mut().for_each(|queried| _ = queried.holdings.remove(&auditor));
        for held @ HeldBatch { batch, indices, .. } in held_batches {
            let Some(queried) = batches.get_mut(&batch) else { continue };
            if !forgers.contains(&NodeId::Auditor(auditor))
                && queried.add_votes(now_ms, &self.ledger.network, auditor, held).is_ok()
            {
                queried.holdings.insert(auditor, indices);
            } else {
                forgers.insert(NodeId::Auditor(auditor));
            }
        }
    }

    /// Updates [`VerdictQueries::verified_position`], and asks the holders again if that is due.
    pub(crate) fn advance_verdict_queries(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        let is_replicated = self.ledger.is_replicated();
        if is_replicated && now_ms >= self.durability.verdict_queries.expiry_ms {
            self.durability.verdict_queries.verified_position = 0;
            for queried in self.durability.verdict_queries.batches.values_mut() {
                queried.unserved = IndexSet::default();
            }
        }
        // Without blocks, the ledger may have recorded a verdict that the holders no longer report.
        if !self.ledger.follower.is_synchronized(now_ms) {
            self.durability.verdict_queries.interval_positions = [0; 3];
        }
        if self.ledger.catch_up.is_importing() {
            self.durability.verdict_queries = VerdictQueries::default();
        } else if now_ms >= self.durability.verdict_queries.due_ms
            || self.ledger.has_complete_index() && !self.durability.verdict_queries.has_evaluation
        {
            self.durability.verdict_queries.due_ms = now_ms + QUERY_INTERVAL_MS;
            self.update_queried_batches(now_ms)?;
            self.evaluate_replies(now_ms);
            self.send_verdict_queries(now_ms);
            self.send_receipt_queries(now_ms);
        }
        Ok(())
    }

    fn evaluate_replies(&mut self, now_ms: u64) {
        // Until its session is replaced, an earlier process can have further votes stored.
        if !self.ledger.has_complete_index() {
            return;
        }
        let is_replicated = self.ledger.is_replicated();
        let (unvoted_ms, unvoted_positions) =
            self.durability.get_unvoted_positions(now_ms, self.ledger, self.submissions);
        let (height, queries) = (self.ledger.height(), &mut self.durability.verdict_queries);
        if !std::mem::replace(&mut queries.has_evaluation, true) {
            queries.replies.clear();
            let deadline = Some(compute_deadline(now_ms, height));
            queries.batches.values_mut().for_each(|queried| queried.deadline = deadline);
        }
        let has_replied = |auditor: &AuditorId| {
            queries.replies.get(auditor).is_some_and(|reply| {
                let is_recent = now_ms.saturating_sub(reply.request_ms) <= MAX_QUERY_AGE_MS;
                reply.height <= height && (is_recent || !is_replicated)
            })
        };
        for (batch, queried) in &mut queries.batches {
            let is_unserved = |&index: &usize| {
                unvoted_ms >= queried.receipts.window_end_ms
                    && unvoted_positions.contains(&(batch + index as u64))
                    || !queried.may_be_served(&self.ledger.network, index, has_replied)
            };
            queried.unserved = queried.unfinished.iter().filter(is_unserved).collect();
            queried
                .deadline
                .take_if(|&mut (due_ms, due_height)| now_ms >= due_ms && height >= due_height);
        }
        let first_unverified = queries.batches.iter().find_map(|(batch, queried)| {
            Some(batch + (queried.unfinished - queried.unserved).iter().next()? as u64)
        });
        let position = first_unverified.unwrap_or(queries.scanned_position);
        if is_replicated {
            queries.verified_position = position;
        } else {
            // The earlier processes have ended, so the result is permanent.
            queries.verified_position = position.max(queries.verified_position);
        }
        queries.unverified_own_tags.clear();
        for (batch, queried) in &queries.batches {
            let Some(own) = self.submissions.own_batches.get(batch) else { continue };
            let unverified = queried.unfinished - queried.unserved;
            queries
                .unverified_own_tags
                .extend(unverified.iter().map(|it| own.records[it].content_tag));
        }
        queries.update_timeout_position(now_ms, self.ledger.index_writer.cursor.next_position);
        queries.expiry_ms = now_ms + RESULT_LIFETIME_MS;
    }

    fn send_verdict_queries(&mut self, now_ms: u64) {
        let seats = self.durability.verdict_queries.batches.values().flat_map(|queried| {
            queried.unfinished.iter().flat_map(|index| queried.committees[index].auditors())
        });
        for auditor in &BTreeSet::from_iter(seats) & &self.ledger.connected_auditors {
            let query = Message::GetHeldBatches { request_ms: now_ms };
            self.outbox.send(NodeId::Auditor(auditor), &query);
        }
    }

    /// Removes the batches that the ledger has finished, and adds further ones from the index.
    fn update_queried_batches(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        let (height, is_replicated) = (self.ledger.height(), self.ledger.is_replicated());
        let create_batch =
            |record: &_| QueriedBatch::new(now_ms, height, &self.ledger.network, record);
        let (index, [.., older, _]) =
            (self.ledger.index_writer.index(), self.durability.verdict_queries.earlier_positions);
        let end_position = if is_replicated || self.ledger.session == Session::Opening {
            older
        } else {
            self.ledger.ownership.first_position
        };
        let queries = &mut self.durability.verdict_queries;
        queries.earlier_positions[0] = self.ledger.index_writer.cursor.next_position;
        queries.earlier_positions.rotate_left(1);
        for (&batch, queried) in &mut queries.batches {
            queried.unfinished = self.ledger.index_writer.read_batch(batch, get_unfinished)?;
        }
        queries.batches.retain(|_, queried| !queried.unfinished.is_empty());
        for (&batch, own) in self.submissions.own_batches.iter().filter(|_| is_replicated) {
            if now_ms >= own.ordered_at.time_ms + DEALER_LEASE_MS
                && !queries.batches.contains_key(&batch)
            {
                let queried = self.ledger.index_writer.read_batch(batch, |record| {
                    (!get_unfinished(record).is_empty()).then(|| create_batch(record))?
                })?;
                if let Some(mut queried) = queried {
                    // No other process uses this batch's receipts, and the index has what this one has served.
                    queried.receipts.window_end_ms = 0;
                    queried.receipts.unreceipted = queried.unfinished;
                    queries.batches.insert(batch, queried);
                }
            }
        }
        if queries.scanned_position >= end_position {
            return Ok(());
        }
        // Every batch below a segment's highest possible floor is settled.
        let latest_segment = index.get_coverage()?.latest;
        let floor_position = latest_segment.map_or(0, |it| it.header.max_floor.position);
        let records = index.scan_batches(queries.scanned_position.max(floor_position));
        queries.scanned_position = end_position;
        for (scanned_count, record) in records.enumerate() {
            let record @ BatchRecord { first_position, .. } = &record?;
            if *first_position >= end_position || scanned_count == MAX_SCANNED_BATCH_COUNT {
                queries.scanned_position = end_position.min(*first_position);
                break;
            }
            if record.member == self.ledger.member
                && !self.submissions.own_batches.contains_key(first_position)
                && !get_unfinished(record).is_empty()
            {
                let Some(mut queried) = create_batch(record) else {
                    queries.scanned_position = *first_position;
                    break;
                };
                let votes = self
                    .durability
                    .stored_votes
                    .list_votes()
                    .filter(|it| it.vote.batch == *first_position);
                // An earlier process has verified them. If that fails now, the holders and witnesses are asked.
                let _ = queried.add_stored_votes(
                    &self.ledger.network,
                    *first_position,
                    votes.cloned().collect(),
                );
                queries.batches.insert(*first_position, queried);
            }
        }
        Ok(())
    }
}

/// How long a batch is queried before the holders' own votes count. A ledger that is merely slow records
/// them sooner, and needs no copy from each process.
const RECOVERY_TIMEOUT_MS: u64 = 3000;

pub(super) struct VoteRecovery {
    pub(super) start_ms: u64,
    pub(super) policy_version: u64,
    /// Each holder's verified vote. A later one covers all that still lacks a verdict.
    pub(super) own_votes: BTreeMap<AuditorId, SignedVote>,
    pub(super) storage: Option<UnrecordedVerdicts>,
}

impl VoteRecovery {
    pub(super) fn new(now_ms: u64, policy_version: u64) -> Self {
        let start_ms = now_ms + RECOVERY_TIMEOUT_MS;
        Self { start_ms, policy_version, own_votes: BTreeMap::new(), storage: None }
    }
}
