//! The precondition of an upgrade. The previous release executed the blocks after its last snapshot
//! under its own rules, which agree with the current ones only while the ledger is idle.

use curlew_messages::block::{BlockResult, Event};
use curlew_messages::codec;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::maintenance::MaintenanceEvent;
use curlew_messages::maintenance::reaudit::ReauditEvent;

use crate::{BlockInput, Ledger};

/// A reason why the ledger is not idle.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("block {height} has {work}")]
pub struct IdleError {
    height: u64,
    work: &'static str,
}

impl Ledger {
    /// Checks that no work is due. A snapshot of an earlier release with work in progress has
    /// already failed to decode. No checkpoint is due while a closed batch lacks a verdict.
    pub fn check_idle(&self) -> Result<(), IdleError> {
        let work = if self.network.is_epoch_pending() {
            "a pending change of ledger nodes"
        } else if self.state.batches.is_empty()
            && self.get_status().checkpoints.end_position < self.state.next_position
        {
            "transactions that no checkpoint covers"
        } else {
            return Ok(());
        };
        Err(IdleError { height: self.state.now.height, work })
    }

    /// Checks that no authentic entry of `block` asks for work.
    pub fn check_idle_entries(&self, block: BlockInput<'_>) -> Result<(), IdleError> {
        for entry in block.entries.iter().filter_map(|bytes| codec::decode::<Entry>(bytes).ok()) {
            let work = match entry.body {
                EntryBody::Submission(_) => "a payment or a statement",
                EntryBody::PolicyProposal(_) => "the approval of a policy",
                EntryBody::Approval(_) => "the approval of a motion",
                EntryBody::CutOffV1(..) => "the attestation of a cut-off",
                _ => continue,
            };
            if entry.verify(&self.network).is_ok() {
                return Err(IdleError { height: block.height, work });
            }
        }
        Ok(())
    }

    /// Like [`Self::execute`], for a block that may record only that nodes run or restart, and that
    /// re-audits are stalled.
    pub fn execute_idle(&mut self, block: BlockInput<'_>) -> Result<BlockResult, IdleError> {
        let result = self.execute(block);
        let error = IdleError { height: block.height, work: "a step of a job or of a day close" };
        result.events.iter().all(is_idle_event).then_some(result).ok_or(error)
    }
}

fn is_idle_event(event: &Event) -> bool {
    match event {
        // A late vote repeats the `Settled` event of its batch.
        Event::SessionOpened(_) | Event::Settled { .. } => true,
        Event::Maintenance(event) => match &**event {
            // The start of a job other than a re-audit's has already been refused.
            MaintenanceEvent::DiskRecorded(_) | MaintenanceEvent::JobEnded(_) => true,
            // The jobs of a re-audit that lacks its policy start and time out without a claim.
            MaintenanceEvent::Reaudit(_, step) => matches!(step, ReauditEvent::Started(_)),
            MaintenanceEvent::ReauditAdvanced(status) => !status.pending.is_empty(),
            _ => false,
        },
        _ => false,
    }
}
