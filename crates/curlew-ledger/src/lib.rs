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
mod compat;
mod deadline;
mod dispatch;
mod execution;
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
mod timers;
mod verifications;
mod voids;
pub mod witness;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::block::PolicyId;
use curlew_messages::entry::EntryBody;
use curlew_messages::maintenance::Status;
use curlew_messages::roster::RosterChanges;
use curlew_messages::witness::{MAX_EXPIRED_BATCH_COUNT, list_witnesses};
use curlew_messages::{LaneDraws, Network, ProtocolVersion};
use serde::{Deserialize, Serialize};

pub use self::approval_book::REPETITION_PERIOD_MS;
pub use self::audience::Audiences;
use self::batch::OpenBatch;
use self::clock::Clock;
pub(crate) use self::clock::Instant;
pub use self::compat::idle_check::{IdleCheck, IdleError};
use self::governance::Governance;
pub use self::governance::{MAX_DAILY_LIMIT_CHANGE_COUNT, create_upload_entries};
use self::holdings::ShareCounts;
use self::member::MemberState;
use self::parallel::map_items;
pub use self::replica::{Execution, Replica};
use self::segments::Segments;
use self::suspension::Suspensions;
use self::timers::Timers;
use self::voids::Voids;
use crate::maintenance::Maintenance;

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
    #[serde(with = "curlew_messages::codec::since_v4")]
    voids: Voids,
    #[serde(with = "curlew_messages::codec::since_v5")]
    timers: Timers,
    #[cfg(feature = "next-protocol")]
    #[serde(with = "curlew_messages::codec::since_v6")]
    batch_count: u64,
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
            voids: Voids::default(),
            timers: Timers::default(),
            #[cfg(feature = "next-protocol")]
            batch_count: 0,
        };
        Self { network, state, prepared: Vec::new(), unmigrated_version: None }
    }

    /// Draws the committees of the last executed block from its `beacon`.
    pub fn apply_beacon(&mut self, beacon: Digest) {
        self.state.maintenance.apply_beacon(beacon);
        let State { suspensions, next_position, .. } = &self.state;
        let mut draws = LaneDraws::new(
            &self.network,
            beacon,
            suspensions.list_suspended(&self.network),
            *next_position,
        );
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
            if self.network.protocol().has_vote_receipts {
                batch.vote_witnesses.clone_from(&witnesses);
            }
        }
        self.migrate_state();
    }

    /// Whether the state changes with time alone, so that blocks are needed even without entries.
    pub fn has_pending_deadline(&self) -> bool {
        !self.state.unclosed.is_empty()
            || self.state.voids.get_first_voidable_position().is_some()
            || self.state.maintenance.has_pending_deadline()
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
            members,
        )
    }

    /// The policy in force and its encoded content.
    pub fn policy(&self) -> Option<(PolicyId, &Bytes)> {
        self.state.governance.policy()
    }
}
