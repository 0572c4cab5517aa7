//! What the auditor passes on to its job runner, which works on the settled shares.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use curlew_beacon::BeaconVerifier;
use curlew_follower::FollowedBlock;
use curlew_messages::block::{CertifiedBlock, PolicyId, SignedResult};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{DiskCounter, JobId, MaintenanceEvent};
use curlew_messages::message::JobFragment;
use curlew_messages::relay::TunnelEvent;
use curlew_messages::{Network, NodeId};
use curlew_rules::Policy;
use curlew_store::vault::HoldingsCheck;

use crate::Auditor;

/// A verified block that has maintenance events, or that follows skipped blocks.
pub struct MaintenanceBlock {
    /// The block.
    pub block: Arc<CertifiedBlock>,
    /// The network at the block.
    pub network: Arc<Network>,
    /// The policy in force at the block.
    pub policy: Option<(PolicyId, Arc<Policy>)>,
    /// The events from this height on must apply to rows that were archived since the previous block. It
    /// is below the block's own height if a segment has settled them.
    pub replay_height: u64,
    /// Verifies the blocks that were skipped.
    pub verifier: Box<BeaconVerifier>,
    /// Whether the auditor takes part in the jobs that start here. The ledger must have checked its
    /// disk, and after a long backlog such a job is probably over.
    pub may_start_jobs: bool,
    /// What the store must have once the block's events are applied, if the block says so.
    pub holdings_check: Option<HoldingsCheck>,
    /// The shares of unsettled batches that the auditor holds in the range of the block's census.
    pub open_positions: Vec<u64>,
}

/// An input of the job runner.
pub enum MaintenanceInput {
    /// A block whose settled rows are in the vault.
    Block(MaintenanceBlock),
    /// Unverified blocks from a ledger node.
    FetchedBlocks(Vec<SignedResult>),
    /// A ledger node's encoded request for an endorsement.
    EndorsementRequest(curlew_messages::FirmId, Bytes),
    /// An unverified policy from a ledger node.
    Policy {
        /// The version.
        version: u64,
        /// The encoded policy.
        content: Bytes,
    },
    /// A part of another auditor's message.
    Fragment(AuditorId, JobFragment),
    /// This gateway process asks for its member's totals.
    TotalsRequest(NodeId),
    /// This gateway process asks for the totals of its member's groups in these rows.
    GroupTotalsRequest(NodeId, std::ops::Range<u64>),
    /// The auditors that are now disconnected and have no tunnel.
    Unreachable(BTreeSet<AuditorId>),
    /// A connection to this auditor started.
    Connected(AuditorId),
    /// The auditors to which a tunnel is now open.
    TunnelPeers(BTreeSet<AuditorId>),
    /// The connection or the tunnel to this auditor ended, so it may have restarted and left its jobs.
    Disconnected(AuditorId),
    /// The store's durable counter, which covers the rows that the job has staged.
    DiskCounter(JobId, DiskCounter),
}

/// An output of the job runner.
#[derive(Debug)]
pub enum JobRunnerOutput {
    /// An encoded message.
    Frame(NodeId, Bytes),
    /// An encoded entry.
    Entry(Bytes),
    /// The job has staged rows, and waits for [`MaintenanceInput::DiskCounter`].
    CounterRequest(JobId),
    /// The next messages to these auditors should also take a second path.
    DuplicationRequest(Vec<AuditorId>),
}

#[derive(Default)]
pub(crate) struct MaintenanceLink {
    /// The inputs that do not wait for the store.
    pub(crate) inputs: Vec<MaintenanceInput>,
    /// These two reach the job runner through the store writer.
    pub(crate) blocks: Vec<MaintenanceBlock>,
    /// [`MaintenanceBlock::replay_height`] of the next block, unless it is that block's height.
    pub(crate) replay_height: Option<u64>,
    pub(crate) staged_jobs: Vec<JobId>,
    duplication_requests: Vec<AuditorId>,
    disconnected: BTreeSet<AuditorId>,
    pub(crate) connected: BTreeSet<AuditorId>,
    tunnel_peers: BTreeSet<AuditorId>,
}

impl MaintenanceLink {
    pub(crate) fn set_connection(&mut self, auditor: AuditorId, is_connected: bool) {
        set_membership(&mut self.connected, auditor, is_connected);
        self.inputs.extend(is_connected.then_some(MaintenanceInput::Connected(auditor)));
        if is_connected && self.disconnected.remove(&auditor) {
            self.forward_unreachable();
        } else if !is_connected && self.disconnected.insert(auditor) {
            self.inputs.push(MaintenanceInput::Disconnected(auditor));
            self.forward_unreachable();
        }
    }

    fn set_tunnel(&mut self, auditor: AuditorId, is_open: bool) {
        set_membership(&mut self.tunnel_peers, auditor, is_open);
        self.inputs.push(MaintenanceInput::TunnelPeers(self.tunnel_peers.clone()));
        if !self.connected.contains(&auditor) {
            self.disconnected.insert(auditor);
            self.inputs.extend((!is_open).then_some(MaintenanceInput::Disconnected(auditor)));
            self.forward_unreachable();
        }
    }

    fn forward_unreachable(&mut self) {
        self.inputs.push(MaintenanceInput::Unreachable(&self.disconnected - &self.tunnel_peers));
    }
}

fn set_membership(set: &mut BTreeSet<AuditorId>, auditor: AuditorId, is_member: bool) {
    match is_member {
        true => set.insert(auditor),
        false => set.remove(&auditor),
    };
}

impl Auditor {
    /// Removes and returns the inputs of the [`JobQueue`](crate::JobQueue).
    pub fn poll_job_inputs(&mut self) -> Vec<MaintenanceInput> {
        std::mem::take(&mut self.maintenance.inputs)
    }

    /// Removes and returns the auditors of each [`JobRunnerOutput::DuplicationRequest`].
    pub fn poll_duplication_requests(&mut self) -> Vec<AuditorId> {
        std::mem::take(&mut self.maintenance.duplication_requests)
    }

    /// Handles an `event` of the tunnels to the auditors that have no connection.
    pub fn handle_tunnel_event(&mut self, now_ms: u64, event: TunnelEvent) {
        match event {
            TunnelEvent::Opened(peer) => self.maintenance.set_tunnel(peer, true),
            TunnelEvent::Closed(peer) => self.maintenance.set_tunnel(peer, false),
            TunnelEvent::Frame(peer, frame) => self.handle_frame(now_ms, peer, &frame),
        }
    }

    /// Handles an `output` of the job runner.
    pub fn handle_job_output(&mut self, now_ms: u64, output: JobRunnerOutput) {
        match output {
            JobRunnerOutput::Frame(recipient, frame) => self.outbox.send_frame(recipient, frame),
            JobRunnerOutput::Entry(entry) => self.submit_entry(now_ms, &entry),
            JobRunnerOutput::CounterRequest(job) => self.maintenance.staged_jobs.push(job),
            JobRunnerOutput::DuplicationRequest(peers) => {
                self.maintenance.duplication_requests.extend(peers)
            }
        }
    }

    /// Sends `entry` to f + 1 ledger nodes. A job does not wait for a retry, and counts a late post
    /// as a fault of its author.
    pub(crate) fn submit_entry(&mut self, now_ms: u64, entry: &[u8]) {
        self.follower.resubmit_entry(now_ms, entry, &mut self.outbox);
    }

    fn list_open_positions(&self, range: &Range<u64>) -> impl Iterator<Item = u64> {
        let held = (self.batches.range(..range.end))
            .filter_map(|(&batch, tracked)| Some((batch, tracked.shares.as_ref()?.header.indices)));
        held.flat_map(|(batch, indices)| indices.iter().map(move |index| batch + index as u64))
            .filter(|position| range.contains(position))
    }

    pub(crate) fn forward_block(&mut self, followed: &FollowedBlock, follows_gap: bool) {
        let FollowedBlock { block, network, .. } = followed;
        let (mut holdings_check, mut open_positions) = (None, Vec::new());
        for event in block.result.list_maintenance_events() {
            match event {
                MaintenanceEvent::DiskRecorded(report) if report.auditor == self.id => {
                    self.disk.handle_event(report);
                }
                MaintenanceEvent::DiskRefused(report) if report.auditor == self.id => {
                    self.disk.handle_refusal(report);
                }
                MaintenanceEvent::HoldingsListed(holdings) => {
                    holdings_check = self.create_holdings_check(holdings);
                }
                MaintenanceEvent::Census(_, start) => {
                    open_positions.extend(self.list_open_positions(&start.range));
                }
                _ => {}
            }
        }
        let height = block.result.header.height;
        let has_event = block.result.list_maintenance_events().next().is_some();
        if let Some((_, verifier)) = self.follower.beacon_key().filter(|_| has_event || follows_gap)
        {
            self.maintenance.blocks.push(MaintenanceBlock {
                block: block.clone(),
                network: network.clone(),
                policy: self
                    .follower
                    .policy()
                    .map(|loaded| (loaded.id, loaded.compiled.policy().clone())),
                replay_height: self
                    .maintenance
                    .replay_height
                    .take()
                    .map_or(height, |it| it.min(height)),
                verifier: Box::new(verifier.clone()),
                may_start_jobs: self.follower.may_be_caught_up() && self.disk.is_checked(),
                holdings_check,
                open_positions,
            });
        }
    }
}
