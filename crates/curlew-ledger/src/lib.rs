//! The ledger's deterministic state machine: it gives transactions their positions, accepts or
//! refuses them, records verdicts, and holds the policy and the suspensions.
//!
//! Consensus orders opaque entries. Invalid and repeated entries have no effect here, so authors
//! retransmit freely and a Byzantine proposer gains nothing by including them.
//!
//! A ledger node has three parts: the [`Replica`] that consensus drives, the [`server`] for auditors,
//! gateways and operators, and the [`witness`].

mod activation;
mod approval_book;
mod assignment;
mod audience;
mod batch;
mod clock;
mod deadline;
mod governance;
mod holdings;
mod load;
mod maintenance;
mod member;
mod membership;
mod ordering;
mod parallel;
mod replica;
mod reports;
mod result_budget;
mod segments;
pub mod server;
mod settlement;
mod snapshot;
mod suspension;
mod tally;
mod upgrade;
mod verifications;
mod version_1;
pub mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::activation::ReleaseAttestation;
use curlew_messages::block::{BlockResult, Event, Header, PolicyAdoption, PolicyId};
use curlew_messages::entry::{Entry, EntryBody, TransactionRecord};
use curlew_messages::maintenance::{Proposal, Status};
use curlew_messages::roster::{RosterChange, RosterChanges};
use curlew_messages::witness::{MAX_EXPIRED_BATCH_COUNT, Seal, list_witnesses};
use curlew_messages::{FirmId, LaneDraws, Network, ProtocolVersion};
use curlew_rules::MemberId;
use serde::{Deserialize, Serialize};

pub use self::approval_book::REPETITION_PERIOD_MS;
pub use self::audience::Audiences;
use self::batch::OpenBatch;
use self::clock::Clock;
pub(crate) use self::clock::Instant;
use self::governance::Governance;
pub use self::governance::{MAX_DAILY_LIMIT_CHANGE_COUNT, create_upload_entries};
use self::holdings::ShareCounts;
use self::member::MemberState;
pub use self::membership::MEMBER_DRAIN_PERIOD_MS;
use self::parallel::map_items;
pub use self::replica::{Execution, Replica};
use self::reports::ReportedBatches;
use self::segments::Segments;
use self::suspension::Suspensions;
pub use self::upgrade::{IdleCheck, IdleError};
use crate::maintenance::{Maintenance, MaintenanceEntries};

/// The entries whose signatures are verified together. A larger batch saves little more.
const SIGNATURE_BATCH_SIZE: usize = 128;

/// A finalized block.
#[derive(Clone, Copy, Debug)]
pub struct BlockInput<'a> {
    /// Consecutive from block to block.
    pub height: u64,
    /// The index of the firm that proposed the block.
    pub proposer: u16,
    /// The proposer's bounded estimate of the time since the previous block.
    pub elapsed_ms: u32,
    /// Encoded entries, valid or not.
    pub entries: &'a [Bytes],
}

#[derive(Serialize, Deserialize)]
struct State {
    now: Instant,
    clock: Clock,
    next_position: u64,
    /// Each firm's latest proposal.
    proposals: BTreeMap<u16, Instant>,
    members: Vec<MemberState>,
    /// Batches that are not settled, by first position.
    batches: BTreeMap<u64, OpenBatch>,
    /// The batches among them that are not closed.
    unclosed: BTreeSet<u64>,
    governance: Governance,
    suspensions: Suspensions,
    roster_changes: RosterChanges,
    /// Whether the roster's ledger nodes have changed since consensus was last asked for an epoch.
    is_epoch_request_due: bool,
    /// The latest epoch that ran while that request was due, and so lacks the roster's nodes.
    outdated_epoch: u64,
    maintenance: Maintenance,
    segments: Segments,
    #[serde(with = "curlew_messages::codec::since_v3")]
    share_counts: ShareCounts,
}

impl State {
    /// The batches of the last executed block by descending first position.
    fn list_new_batches(&self) -> impl Iterator<Item = (u64, &OpenBatch)> {
        let newest_first = self.batches.iter().rev().map(|(&position, batch)| (position, batch));
        newest_first.take_while(|(_, batch)| batch.ordered_at.height == self.now.height)
    }
}

/// The state machine. Calls alternate between [`Self::execute`] and [`Self::apply_beacon`].
pub struct Ledger {
    network: Arc<Network>,
    state: State,
    /// The entries of the latest proposal, each with its body if it is well formed and signed.
    prepared: Vec<(Bytes, Option<EntryBody>)>,
    release_attestations: BTreeMap<FirmId, ReleaseAttestation>,
    /// The version of `state`, from the block that starts a later one until its beacon.
    unmigrated_version: Option<ProtocolVersion>,
}

impl Ledger {
    /// Creates the state before the first block.
    pub fn new(network: Arc<Network>) -> Self {
        let network = Arc::new(network.to_genesis_version());
        let genesis = network.genesis();
        let state = State {
            now: Instant::default(),
            clock: Clock::default(),
            next_position: 1,
            proposals: BTreeMap::new(),
            members: vec![MemberState::default(); genesis.members.len()],
            batches: BTreeMap::new(),
            unclosed: BTreeSet::new(),
            governance: Governance::default(),
            maintenance: Maintenance::new(genesis.parameters),
            suspensions: Suspensions::new(network.auditor_records().len()),
            roster_changes: RosterChanges::default(),
            is_epoch_request_due: false,
            outdated_epoch: 0,
            segments: Segments::default(),
            share_counts: ShareCounts::default(),
        };
        Self {
            network,
            state,
            prepared: Vec::new(),
            release_attestations: BTreeMap::new(),
            unmigrated_version: None,
        }
    }

    /// Authenticates the `entries` of a block that may be executed next. It changes no result: it
    /// lets most of the execution's time overlap with the votes on the block.
    pub fn prepare(&mut self, entries: &[Bytes]) {
        if self.prepared.iter().map(|(bytes, _)| bytes).eq(entries) {
            return;
        }
        let groups = Vec::from_iter(entries.chunks(SIGNATURE_BATCH_SIZE));
        let byte_count: usize = entries.iter().map(Bytes::len).sum();
        let bodies = map_items(&groups, byte_count / size_of::<TransactionRecord>(), |group| {
            Entry::authenticate_all(&self.network, group)
        });
        self.prepared = entries.iter().cloned().zip(bodies.into_iter().flatten()).collect();
    }

    /// Applies `block` and returns what changed.
    pub fn execute(&mut self, block: BlockInput<'_>) -> BlockResult {
        let State { now, clock, .. } = &mut self.state;
        *now = clock.advance(&self.network, *now, block.height, block.elapsed_ms);
        self.state.proposals.insert(block.proposer, self.state.now);
        self.state.governance.update_members(&self.network, self.state.now);
        let has_approval_requests = self.network.protocol().has_approval_requests;
        if has_approval_requests {
            self.state.governance.advance(&self.network, self.state.now);
        }

        let mut events = Vec::new();
        let (mut submissions, mut liveness_reports) = (Vec::new(), Vec::new());
        let mut activations = Vec::new();
        let mut reported = ReportedBatches::new(&self.network);
        let mut maintenance_entries = MaintenanceEntries::default();
        self.prepare(block.entries);
        for body in self.prepared.iter().filter_map(|(_, body)| body.as_ref()) {
            self.state.suspensions.apply_version_1_entry(body, self.state.now);
        }
        for (entry_index, (_, body)) in (0..).zip(std::mem::take(&mut self.prepared)) {
            match body {
                Some(EntryBody::SessionOpening(opening)) => {
                    let is_opened = self.get_member(opening.member).open_session(opening.session);
                    events.extend(is_opened.then_some(Event::SessionOpened(opening)));
                }
                Some(EntryBody::ShardClaim(claim)) => events.extend(self.state.apply_claim(claim)),
                Some(EntryBody::Submission(submission)) => {
                    submissions.push((entry_index, submission))
                }
                Some(EntryBody::Report(report)) => self.apply_report(&report, &mut reported),
                Some(EntryBody::RelayedVote(signed)) => {
                    self.apply_relayed_vote(&signed, &mut reported)
                }
                Some(EntryBody::SubstituteReport(report)) => {
                    self.apply_attestations(&report, &mut reported);
                }
                Some(EntryBody::Seal(Seal { firm, batches })) => {
                    for batch in batches {
                        self.state.batches.entry(batch).and_modify(|batch| batch.apply_seal(firm));
                    }
                }
                Some(EntryBody::ReceiptReport(report)) => {
                    if reported.has_capacity(report.batch)
                        && self.state.apply_receipt_report(&self.network, &report)
                    {
                        reported.add_batch(report.batch, &self.state.batches[&report.batch]);
                    }
                }
                Some(EntryBody::PolicyProposal(proposal)) => {
                    self.state.governance.apply_proposal(&self.network, self.state.now, proposal);
                }
                Some(EntryBody::DiskReport(report)) => {
                    maintenance_entries.disk_reports.push(report)
                }
                Some(EntryBody::Liveness(report)) => liveness_reports.push(report),
                Some(EntryBody::Post(post)) => maintenance_entries.posts.push(post),
                Some(EntryBody::ApprovalRequest(request)) => match &request.proposal {
                    _ if !has_approval_requests => {}
                    Proposal::Motion(_) => maintenance_entries.requests.push(request),
                    Proposal::Policy(parts) => {
                        let State { governance, now, .. } = &mut self.state;
                        governance.apply_request(&self.network, *now, &request, parts);
                    }
                },
                Some(EntryBody::Approval(approval)) if has_approval_requests => {
                    maintenance_entries.requests.push(approval.into());
                }
                Some(EntryBody::Approval(approval)) => maintenance_entries.approvals.push(approval),
                Some(EntryBody::Time(attestation)) => {
                    maintenance_entries.times.push(attestation.into())
                }
                Some(EntryBody::ClockReading(reading)) => maintenance_entries
                    .times
                    .extend(self.network.protocol().has_clock_readings.then_some(reading)),
                Some(EntryBody::SegmentReport(report)) => self.state.segments.apply_report(*report),
                Some(EntryBody::HistoryReport(report)) => {
                    self.state.maintenance.history_queries.apply_report(&self.network, report)
                }
                Some(EntryBody::ActivationV3(it)) => activations.push((ProtocolVersion::V3, it)),
                Some(EntryBody::Activation(version, it)) => activations.push((version, it)),
                Some(EntryBody::CutOffV1(..)) | None => {}
            }
        }
        for (policy, approvers) in self.state.governance.adoptions.drain(..) {
            let time = self.state.maintenance.estimate_time(&self.network, self.state.now.time_ms);
            events.push(Event::PolicyAdopted(Box::new(PolicyAdoption { policy, time, approvers })));
        }
        self.state.suspensions.advance(&self.network, liveness_reports, self.state.now);
        self.advance_batches(reported.batches, &mut events);
        // Submissions come last, so the header's policy and suspensions hold for all of them.
        let has_new_batch = self.order_submissions(submissions, &mut events);
        if has_new_batch && !self.network.has_lanes() {
            // The blocks of release 0.1.0 that this release executes again order no batch.
            let _ = self.apply_roster_changes(&[RosterChange::StartLanes]);
        }
        let previous_maintenance_height = self.state.maintenance.event_height;
        maintenance_entries.receipts = self.state.governance.take_receipts();
        let mut maintenance_events = self.execute_maintenance(maintenance_entries, &events);
        let is_report_due = !maintenance_events.is_empty();
        self.state.suspensions.advance_version_1(&self.network, self.state.now, is_report_due);
        let settlements = self.state.apply_write_offs(&self.network, &maintenance_events);
        maintenance_events.extend(self.state.update_holdings(&self.network, &maintenance_events));
        events.extend(
            maintenance_events.into_iter().map(|event| Event::Maintenance(Box::new(event))),
        );
        events.extend(settlements);
        let State { segments, maintenance, now, .. } = &mut self.state;
        events.extend(segments.advance(&self.network, *now, maintenance.block_retention()));
        activations.into_iter().for_each(|(version, it)| self.apply_activation(version, it));
        BlockResult { header: self.create_header(previous_maintenance_height), events }
    }

    fn create_header(&self, previous_maintenance_height: u64) -> Header {
        Header {
            height: self.state.now.height,
            policy: self.policy().map(|(policy, _)| policy),
            roster: self.network.roster_id(),
            suspended: self.state.suspensions.list_suspended(),
            previous_maintenance_height,
            next_position: self.state.next_position,
        }
    }

    /// Draws the committees of the last executed block from its `beacon`.
    pub fn apply_beacon(&mut self, beacon: Digest) {
        self.state.maintenance.apply_beacon(beacon);
        let State { suspensions, next_position, .. } = &self.state;
        let mut draws =
            LaneDraws::new(&self.network, beacon, suspensions.list_suspended(), *next_position);
        let new_batches: Vec<_> = (self.state.list_new_batches())
            .map(|(position, batch)| (draws.get_draw(position).clone(), position, batch.size))
            .collect();
        let transaction_count = new_batches.iter().map(|(.., size)| size).sum();
        let assignments = map_items(&new_batches, transaction_count, |(draw, position, size)| {
            draw.assign_batch(*position, *size).into()
        });
        let witnesses = list_witnesses(&self.network);
        for (batch, assignment) in self.state.batches.values_mut().rev().zip(assignments) {
            batch.assign(assignment, witnesses.clone());
        }
        self.migrate_state();
    }

    /// Whether the state changes with time alone, so that blocks are needed even without entries.
    pub fn has_pending_deadline(&self) -> bool {
        !self.state.unclosed.is_empty() || self.state.maintenance.has_pending_deadline()
    }

    /// Summarizes the work on stored shares.
    pub fn get_status(&self) -> Status {
        let State { governance, maintenance, members, now, .. } = &self.state;
        maintenance.get_status(
            &self.state.describe_main_path(&self.network),
            governance.get_daily_limit_delay_ms(*now),
            governance.list_pending(&self.network, *now),
            governance.list_uploads(),
            governance.list_unrecorded_parts(*now),
            members.iter().map(|member| member.abandoned_count).collect(),
        )
    }

    /// The policy in force and its encoded content.
    pub fn policy(&self) -> Option<(PolicyId, &Bytes)> {
        self.state.governance.policy()
    }

    fn get_member(&mut self, member: MemberId) -> &mut MemberState {
        &mut self.state.members[usize::from(member.0)]
    }
}
