//! The auditor's state machine: it verifies and stores shares, acknowledges them, exchanges answers
//! with the other holders, and votes.
//!
//! It waits for no particular peer. Until the ledger records a verdict, it repeats its
//! acknowledgement, its request for missing answers and its vote, so any 4 holders that can reach
//! each other finish.
//!
//! A node has three state machines, and its driver only moves values between them:
//!
//! | from | value | to |
//! | --- | --- | --- |
//! | [`Auditor`] | [`StoreRequest`] | [`StoreWriter`] |
//! | [`StoreWriter`] | [`StoreCompletion`] | [`Auditor`] |
//! | both | [`MaintenanceInput`], through a [`JobQueue`] | the job runner of `curlew-jobs` |
//! | the job runner | [`JobRunnerOutput`] | [`Auditor`] |

mod answers;
mod arrivals;
mod batch;
#[cfg(feature = "byzantine")]
pub mod byzantine;
mod deals;
mod disk;
mod encrypted_answers;
mod host_delays;
mod job_queue;
mod ledger_events;
mod maintenance;
mod pruning;
mod reports;
mod schedule;
mod shares;
mod store_writer;
mod stored_votes;
mod substitute;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Keystore;
use curlew_follower::pacing::Now;
use curlew_follower::stages::StageTimes;
use curlew_follower::{FIRST_HEIGHT, Follower, TICK_INTERVAL_MS, VoteRelay};
use curlew_messages::answer_key::KeyInterpolator;
use curlew_messages::genesis::AuditorId;
use curlew_messages::message::{Message, Outbox};
use curlew_messages::segment_requests::SegmentReply;
use curlew_messages::{Network, NodeId, codec};
use curlew_rules::MemberId;
use curlew_timers::TimerTable;

use self::arrivals::Arrivals;
use self::batch::{TrackedBatch, is_group_complete};
use self::disk::DiskReporter;
pub use self::disk::{DiskCheck, DiskOrigin};
pub use self::job_queue::JobQueue;
use self::maintenance::MaintenanceLink;
pub use self::maintenance::{JobRunnerOutput, MaintenanceBlock, MaintenanceInput};
use self::schedule::Schedule;
pub use self::shares::StoredSharesError;
use self::shares::{HolderPolicyCache, ShareSet};
pub use self::store_writer::{
    StoreCommand, StoreCompletion, StoreRequest, StoreWriter, log_corruption,
};

/// Heartbeats end a suspension within this many `silence_timeout_ms`. One for slowness can take any time, and
/// ends as soon as the network needs the auditor, so it then no longer affects readiness.
const READMISSION_TIMEOUT_FACTOR: u64 = 5;

/// Why an auditor is not ready if it has finished its start, and heartbeats have not ended its suspension.
pub const LASTING_SUSPENSION_REASON: &str =
    "the auditor is caught up, but stays suspended from new draws, as during a penalty";

/// Counts since the start of the process.
#[derive(Clone, Debug, Default)]
pub struct AuditorStatistics {
    /// Shares that passed verification.
    pub verified_share_count: u64,
    /// Those among them that the auditor verified as a substitute.
    pub attested_share_count: u64,
    /// Transactions whose outcome was computed from 4 answers.
    pub evaluated_count: u64,
    /// The members with a transaction that was evaluated and then refused, which only their own cheating permits.
    pub exposed_members: BTreeSet<MemberId>,
    /// Deals that failed verification, by member.
    pub invalid_deal_counts: BTreeMap<MemberId, u64>,
    /// Answers that contradict the accepted proof, by the holder that sent them itself.
    pub invalid_answer_counts: BTreeMap<AuditorId, u64>,
    /// The time that shares have spent in a holder's stages.
    pub stage_times: StageTimes,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Timer {
    /// The next round of retransmissions.
    Tick,
    /// The next heartbeat to the ledger nodes.
    Heartbeat,
}

/// The state machine.
pub struct Auditor {
    network: Arc<Network>,
    id: AuditorId,
    keystore: Arc<dyn Keystore>,
    follower: Follower,
    holder_policy: HolderPolicyCache,
    /// The last block processed.
    height: u64,
    /// The position that follows its transactions.
    next_position: u64,
    is_suspended: bool,
    /// Whether slowness can be the only cause of that suspension.
    may_be_slow: bool,
    /// Since when only a suspension can have kept the auditor from taking shares.
    healthy_since_ms: Option<u64>,
    /// By first position.
    batches: BTreeMap<u64, Box<TrackedBatch>>,
    /// Deals that arrived before their block, with its height.
    early_deals: BTreeMap<MemberId, VecDeque<(u64, Bytes)>>,
    /// The deals of the batches in which the auditor has a seat.
    deal_arrivals: Arrivals,
    /// The acceptances of all unbarred transactions of those batches.
    acceptance_arrivals: Arrivals,
    key_interpolator: KeyInterpolator,
    schedule: Schedule,
    vote_relay: VoteRelay,
    timers: TimerTable<Timer>,
    outbox: Outbox,
    store_commands: Vec<(u64, StoreCommand)>,
    maintenance: MaintenanceLink,
    disk: DiskReporter,
    commit_timer: store_writer::CommitTimer,
    delay_meter: host_delays::DelayMeter,
    batch_lookup: pruning::BatchLookup,
    statistics: AuditorStatistics,
}

impl Auditor {
    /// Creates the auditor from the open records in its store, keyed by batch.
    pub fn new(
        network: Arc<Network>,
        id: AuditorId,
        keystore: Arc<dyn Keystore>,
        open_records: impl IntoIterator<Item = (u64, Vec<u8>)>,
    ) -> Result<Self, StoredSharesError> {
        let batches = open_records.into_iter().map(|(batch, record)| {
            Ok((batch, TrackedBatch::recover(ShareSet::from_open_record(&record)?).into()))
        });
        let mut auditor = Self {
            follower: Follower::new(network.clone(), id.0.into(), FIRST_HEIGHT).with_sparse_feed(),
            batches: batches.collect::<Result<_, StoredSharesError>>()?,
            network,
            id,
            keystore,
            holder_policy: HolderPolicyCache::default(),
            height: 0,
            next_position: 1,
            is_suspended: false,
            may_be_slow: false,
            healthy_since_ms: None,
            early_deals: BTreeMap::new(),
            deal_arrivals: Arrivals::default(),
            acceptance_arrivals: Arrivals::default(),
            key_interpolator: KeyInterpolator::default(),
            schedule: Schedule::default(),
            vote_relay: VoteRelay::default(),
            timers: [(Timer::Tick, 0), (Timer::Heartbeat, 0)].into_iter().collect(),
            outbox: Outbox::default(),
            store_commands: Vec::new(),
            maintenance: MaintenanceLink::default(),
            disk: DiskReporter::default(),
            commit_timer: store_writer::CommitTimer::default(),
            delay_meter: host_delays::DelayMeter::default(),
            batch_lookup: pruning::BatchLookup::default(),
            statistics: AuditorStatistics::default(),
        };
        auditor.update_skip_limit();
        Ok(auditor)
    }

    /// Returns why the auditor cannot take new shares, if it cannot.
    pub fn check_readiness(&self, now_ms: u64) -> Result<(), &'static str> {
        self.check_health(now_ms)?;
        let timeout_ms =
            READMISSION_TIMEOUT_FACTOR * self.network.genesis().parameters.silence_timeout_ms;
        let is_returning = self.healthy_since_ms.is_none_or(|it| now_ms < it + timeout_ms);
        if self.is_suspended && is_returning {
            Err("the ledger has suspended the auditor from new draws")
        } else if self.is_suspended && !self.may_be_slow {
            Err(LASTING_SUSPENSION_REASON)
        } else {
            Ok(())
        }
    }

    fn check_health(&self, now_ms: u64) -> Result<(), &'static str> {
        self.follower.check_progress(now_ms)?;
        if !self.follower.is_synchronized(now_ms) {
            Err("the auditor is not synchronized with the ledger")
        } else if !self.disk.may_acknowledge() {
            Err("the ledger has yet to check the disk")
        } else if self.is_disk_stalled(now_ms) {
            Err("a write to data_directory is overdue")
        } else {
            Ok(())
        }
    }

    /// The network at the latest roster that the auditor knows of.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// The height of the last block processed.
    pub fn height(&self) -> u64 {
        self.height
    }

    /// The number of batches that are not settled.
    pub fn open_batch_count(&self) -> usize {
        self.batches.len()
    }

    /// The counters.
    pub fn statistics(&self) -> &AuditorStatistics {
        &self.statistics
    }

    /// Handles the start or the end of a connection.
    pub fn handle_connection(&mut self, peer: NodeId, is_connected: bool) {
        if let NodeId::Ledger(firm) = peer {
            self.follower.handle_connection(firm, is_connected, &mut self.outbox);
            if is_connected {
                let (height, delays) = (self.height, Default::default());
                self.outbox.send(peer, &Message::Heartbeat { height, delays });
            }
        } else if let NodeId::Auditor(auditor) = peer {
            self.maintenance.set_connection(auditor, is_connected);
        }
    }

    /// Handles a frame from an authenticated peer. An unexpected one is dropped.
    pub fn handle_frame(&mut self, now_ms: u64, sender: NodeId, frame: &Bytes) {
        let Some(message) = codec::decode_frame(frame) else { return };
        match (sender.to_identity(), message) {
            (NodeId::Ledger(_), Message::MaintenanceBlocks(results)) => {
                self.maintenance.inputs.push(MaintenanceInput::FetchedBlocks(results));
            }
            (NodeId::Ledger(firm), Message::Pruned(claim)) => {
                self.handle_pruned(now_ms, firm, &claim)
            }
            (
                NodeId::Ledger(firm),
                Message::SegmentReply { reply: SegmentReply::Batches(proofs), .. },
            ) => {
                self.handle_batch_proofs(firm, proofs);
            }
            (NodeId::Ledger(firm), Message::GetEndorsement(..)) => {
                self.maintenance
                    .inputs
                    .push(MaintenanceInput::EndorsementRequest(firm, frame.clone()));
            }
            (NodeId::Gateway(_), Message::GetGroupTotals(rows)) => {
                self.maintenance.inputs.push(MaintenanceInput::GroupTotalsRequest(sender, rows));
            }
            (NodeId::Gateway(_), Message::GetTotals) => {
                self.maintenance.inputs.push(MaintenanceInput::TotalsRequest(sender));
            }
            (NodeId::Ledger(firm), Message::KeyReleases(releases)) => {
                self.handle_key_releases(firm, releases);
            }
            (NodeId::Ledger(firm), Message::Receipts(receipts)) => {
                self.handle_receipts(now_ms, firm, receipts);
            }
            (NodeId::Auditor(sender), Message::JobFragment(fragment)) => {
                self.maintenance.inputs.push(MaintenanceInput::Fragment(sender, fragment));
            }
            (NodeId::Ledger(firm), message) => {
                if let Message::Policy { version, content } = message {
                    let content = Bytes::copy_from_slice(content);
                    self.maintenance.inputs.push(MaintenanceInput::Policy { version, content });
                }
                self.follower.handle_message(now_ms, firm, message, &mut self.outbox);
                self.apply_blocks(now_ms);
            }
            (NodeId::Gateway(member), Message::Deal(deal) | Message::SubstituteDeal(_, deal))
                if deal.height > self.height =>
            {
                self.queue_early_deal(member, deal.height, frame.clone());
            }
            (NodeId::Gateway(member), Message::Deal(deal)) => {
                self.handle_deal(now_ms, member, &deal)
            }
            (NodeId::Gateway(member), Message::SubstituteDeal(seats, deal)) => {
                self.handle_substitute_deal(member, &seats, &deal);
            }
            (NodeId::Gateway(member), Message::Acceptance(event)) => {
                self.handle_relayed_event(now_ms, member, sender, &event);
            }
            (NodeId::Gateway(member), Message::BeaconKey(certificate)) => {
                self.handle_relayed_beacon_key(member, certificate);
            }
            (NodeId::Gateway(member), Message::StoreVotes(batch, votes)) => {
                self.store_votes(member, sender, batch, votes);
            }
            (NodeId::Gateway(_), Message::Ping(sent_ms)) => {
                self.outbox.send(sender, &Message::Pong(sent_ms));
            }
            (NodeId::Gateway(member), Message::GetHeldBatches { request_ms }) => {
                self.send_held_batches(member, sender, request_ms);
            }
            (NodeId::Auditor(sender), Message::Answers(answers)) => {
                self.handle_answers(sender, &answers);
            }
            (NodeId::Auditor(sender), Message::EncryptedAnswers(answers)) => {
                self.handle_encrypted_answers(sender, &answers);
            }
            (NodeId::Auditor(sender), Message::GetAnswers(batches)) => {
                self.repeat_answers(sender, &batches);
            }
            _ => {}
        }
    }

    fn apply_blocks(&mut self, now_ms: u64) {
        while let Some(block) = self.follower.poll_block() {
            self.apply_block(now_ms, &block);
            self.replay_early_deals(now_ms);
        }
    }

    /// Handles the completion of a [`StoreCommand::Put`].
    pub fn handle_stored(&mut self, batch: u64) {
        if let Some(tracked) = self.batches.get_mut(&batch) {
            tracked.pending_put_count = tracked.pending_put_count.saturating_sub(1);
            if !std::mem::replace(&mut tracked.is_durable, true) {
                self.schedule.acknowledged.insert(batch);
            }
            self.confirm_stored_votes(batch);
        }
    }

    /// Sends what is due. Call it after each round of input, and at [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now_ms: u64) {
        self.delay_meter.start_round(now_ms);
        self.follower.set_idle(!self.awaits_block());
        self.follower.handle_block_timeout(now_ms, &mut self.outbox);
        self.apply_blocks(now_ms);
        let now = self.follower.get_now(now_ms);
        if self.timers.has_expired(Timer::Tick, now_ms) {
            self.timers.set(Timer::Tick, now_ms + TICK_INTERVAL_MS);
            self.follower.handle_timeout(now_ms, &mut self.outbox);
            self.start_retries(now);
            self.relay_stored_votes(now_ms);
            let since_ms = self.healthy_since_ms.unwrap_or(now_ms);
            self.healthy_since_ms = self.check_health(now_ms).is_ok().then_some(since_ms);
        }
        self.commit_timer.handle_timeout(now_ms);
        self.send_heartbeats(now_ms);
        self.deal_arrivals.handle_timeout(now_ms);
        self.acceptance_arrivals.handle_timeout(now_ms);
        self.store_deals(now);
        self.send_answers(now);
        self.send_disk_report(now_ms);
        // A substitute cannot know which gateways will deal to it.
        let attested = self.schedule.attested.poll_batches(now, |_| false);
        self.send_attestations(now_ms, &attested);
        let is_evaluated = |group: &BTreeSet<u64>| {
            is_group_complete(&self.batches, &self.acceptance_arrivals, group, |it| {
                !it.get_unevaluated().is_empty()
            })
        };
        if let Some(due) = self.schedule.poll_report(now, is_evaluated) {
            self.send_reports(now_ms, &due);
        }
        self.start_delay_measurements(now_ms);
    }

    /// Whether the next block may order a deal that has arrived, or accept a held share that gets no receipts.
    fn awaits_block(&self) -> bool {
        self.early_deals.values().any(|deals| !deals.is_empty())
            || self.batches.values().any(|tracked| tracked.awaits_accepting_block())
    }

    fn start_retries(&mut self, now: Now) {
        let mut unanswered_batches = Vec::new();
        for (&batch, tracked) in &mut self.batches {
            let is_vote_due = tracked.start_vote_retry(now);
            unanswered_batches.extend(is_vote_due.then_some(batch));
            if tracked.start_acknowledgement_retry(now) || is_vote_due {
                self.schedule.retried.insert(batch);
                self.schedule.attested.insert(batch);
            }
        }
        self.request_answers(&unanswered_batches);
    }

    /// Returns when to call [`Self::handle_timeout`] if no input arrives.
    pub fn poll_timeout(&self) -> u64 {
        let is_idle = self.batches.is_empty() && self.follower.is_quiescent();
        let due_times = [
            self.timers.get(Timer::Tick).filter(|_| !is_idle),
            self.timers.get(Timer::Heartbeat),
            self.schedule.get_due_time(),
            self.follower.poll_block_timeout(),
            self.delay_meter.wake_ms,
        ];
        due_times.into_iter().flatten().min().expect("the heartbeat timer is always set")
    }

    /// Removes and returns the frames to send.
    pub fn poll_frames(&mut self) -> Vec<(NodeId, Bytes)> {
        self.outbox.take()
    }
}
