//! The precondition of an upgrade. The previous release executed the blocks after its last snapshot
//! under its own rules, which agree with the current ones only while the ledger is idle.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::THRESHOLD;
use curlew_messages::block::{BlockResult, Event};
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::maintenance::checkpoint::CheckpointPost;
use curlew_messages::maintenance::reaudit::ReauditEvent;
use curlew_messages::maintenance::reshare::ResharePost;
use curlew_messages::maintenance::{MaintenanceEvent, PositionSet, PostBody};
use curlew_messages::{FirmId, Network};

use crate::maintenance::checkpoint::version_1::StuckCheckpoint;
use crate::{BlockInput, Ledger};

const MOVABLE_ROW: &str = "a repair that can move a transaction";

/// A reason why the ledger is not idle.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("block {height} has {work}")]
pub struct IdleError {
    height: u64,
    work: &'static str,
}

/// Checks the entries after a snapshot, including those of proposals that another node may have executed.
pub struct IdleCheck {
    has_stuck_checkpoint: bool,
    /// By position, the firms that have claimed it in a repair for that checkpoint.
    claimants: BTreeMap<u64, BTreeSet<Option<FirmId>>>,
}

impl IdleCheck {
    /// Checks that no authentic entry of `block` asks for work, or lets a stuck checkpoint advance.
    pub fn check_entries(
        &mut self,
        network: &Network,
        block: BlockInput<'_>,
    ) -> Result<(), IdleError> {
        for body in Entry::authenticate_all(network, block.entries).into_iter().flatten() {
            let work = match body {
                EntryBody::Submission(_) => "a payment or a statement",
                EntryBody::PolicyProposal(_) => "the approval of a policy",
                EntryBody::Approval(_) => "the approval of a motion",
                EntryBody::CutOffV1(..) => "the attestation of a cut-off",
                EntryBody::Post(post) if self.has_stuck_checkpoint => match post.body {
                    PostBody::Checkpoint(CheckpointPost::Vote { .. }) => "a vote on a checkpoint",
                    PostBody::Reshare(ResharePost::Claim(positions))
                        if self.add_claim(network.get_firm(post.auditor), &positions) =>
                    {
                        MOVABLE_ROW
                    }
                    _ => continue,
                },
                _ => continue,
            };
            return Err(IdleError { height: block.height, work });
        }
        Ok(())
    }

    /// Returns whether one of `positions` has enough claimants to move.
    fn add_claim(&mut self, firm: Option<FirmId>, positions: &PositionSet) -> bool {
        positions.iter().any(|position| {
            let firms = self.claimants.entry(position).or_default();
            firms.insert(firm);
            firms.len() >= THRESHOLD
        })
    }
}

impl Ledger {
    /// Checks that no work is due. A snapshot of an earlier release with work in progress has
    /// already failed to decode. No checkpoint is due while a closed batch lacks a verdict.
    pub fn check_idle(&self) -> Result<IdleCheck, IdleError> {
        let stuck = self.state.maintenance.get_stuck_checkpoint();
        let mut check =
            IdleCheck { has_stuck_checkpoint: stuck.is_some(), claimants: BTreeMap::new() };
        let mut claims = stuck.into_iter().flat_map(|checkpoint| checkpoint.repair.list_claims());
        let work = if self.network.is_epoch_pending() {
            "a pending change of ledger nodes"
        } else if claims.any(|(&id, it)| check.add_claim(self.network.get_firm(id), it)) {
            MOVABLE_ROW
        } else if stuck.is_none()
            && self.state.batches.is_empty()
            && self.get_status().checkpoints.end_position < self.state.next_position
        {
            "transactions that no checkpoint covers"
        } else {
            return Ok(check);
        };
        Err(IdleError { height: self.state.now.height, work })
    }

    /// Like [`Self::execute`], for a block that may record only that nodes run or restart, and that
    /// re-audits or a checkpoint are stuck.
    pub fn execute_idle(&mut self, block: BlockInput<'_>) -> Result<BlockResult, IdleError> {
        let result = self.execute(block);
        let error = IdleError { height: block.height, work: "a step of a job or of a day close" };
        let stuck = self.state.maintenance.get_stuck_checkpoint();
        let is_idle = result.events.iter().all(|it| is_idle_event(it, stuck))
            && !self.state.maintenance.has_waiting_campaign();
        is_idle.then_some(result).ok_or(error)
    }
}

fn is_idle_event(event: &Event, stuck: Option<&StuckCheckpoint>) -> bool {
    match event {
        // A late vote repeats the `Settled` event of its batch.
        Event::SessionOpened(_) | Event::Settled { .. } => true,
        Event::Maintenance(event) => match &**event {
            // The start of any other job has already been refused.
            MaintenanceEvent::DiskRecorded(_) | MaintenanceEvent::JobEnded(_) => true,
            // The jobs of a re-audit that lacks its policy start and time out without a claim.
            MaintenanceEvent::Reaudit(_, step) => matches!(step, ReauditEvent::Started(_)),
            MaintenanceEvent::ReauditAdvanced(status) => !status.pending.is_empty(),
            MaintenanceEvent::Checkpoint(..) => stuck.is_some(),
            MaintenanceEvent::Reshare(job, _) => {
                stuck.is_some_and(|checkpoint| checkpoint.repair.list_jobs().any(|it| it == *job))
            }
            _ => false,
        },
        _ => false,
    }
}
