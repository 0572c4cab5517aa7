//! One run of a command: the requests of its firms, and the ledger's receipts for them.

use curlew_crypto::{Digest, PublicKey};
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::{
    ApprovalOutcome, ApprovalReceipt, ApprovalRequest, Intent, MaintenanceEvent, Proposal,
};
use curlew_messages::{NodeId, codec};

use super::{RESUBMISSION_INTERVAL_MS, Session};

struct FirmRequest {
    firm: FirmId,
    key: PublicKey,
    entry: Vec<u8>,
    /// The identifier in the next receipt.
    run_id: u64,
    /// That of the latest receipt.
    outcome: Option<ApprovalOutcome>,
}

/// The progress of a run. Its outcome comes from certified blocks only.
pub struct ApprovalRun {
    requests: Vec<FirmRequest>,
    searched_height: u64,
    resubmission_due_ms: u64,
}

impl ApprovalRun {
    /// Whether the ledger has answered each firm's request.
    pub fn is_recorded(&self) -> bool {
        self.requests.iter().all(|request| request.outcome.is_some())
    }

    /// Whether the approval of any firm is pending.
    pub fn has_pending_approval(&self) -> bool {
        self.requests.iter().any(|it| matches!(it.outcome, Some(ApprovalOutcome::Pending(_))))
    }

    fn apply_receipt(&mut self, ApprovalReceipt { firm, run_id, outcome }: &ApprovalReceipt) {
        for request in
            self.requests.iter_mut().filter(|it| (it.firm, it.run_id) == (*firm, *run_id))
        {
            if let ApprovalOutcome::Pending(first_run_id) = outcome {
                request.run_id = *first_run_id;
            }
            request.outcome = Some(outcome.clone());
        }
    }

    /// Returns the most significant of the firms' final outcomes, once each has a receipt.
    fn find_outcome(&self) -> Option<ApprovalOutcome> {
        let get_rank = |outcome: &ApprovalOutcome| match outcome {
            ApprovalOutcome::Pending(_) => None,
            ApprovalOutcome::Passed(_) => Some(0),
            ApprovalOutcome::Refused(_) => Some(1),
            ApprovalOutcome::Unchanged { .. } => Some(2),
            _ => Some(3),
        };
        let outcomes = self.requests.iter().flat_map(|request| &request.outcome);
        let outcome = outcomes.filter(|it| get_rank(it).is_some()).min_by_key(|it| get_rank(it));
        outcome.filter(|_| self.is_recorded()).cloned()
    }
}

impl Session {
    /// Signs `proposal` for each firm, at the session's latest block.
    pub fn start_run(
        &self,
        proposal: &Proposal,
        intent: Intent,
        input_digest: Option<Digest>,
    ) -> ApprovalRun {
        let (height, run_id) = (self.ledger.header().height, rand::random());
        let requests = self.approvers.iter().map(|&(firm, ref keystore)| {
            let proposal = proposal.clone();
            let request = ApprovalRequest {
                firm,
                height,
                run_id: Some(run_id),
                intent,
                proposal,
                input_digest,
            };
            let entry =
                EntryBody::ApprovalRequest(request).sign(self.ledger.network(), &**keystore);
            let (key, entry) = (keystore.public_key(), codec::encode(&entry));
            FirmRequest { firm, key, entry, run_id, outcome: None }
        });
        ApprovalRun {
            requests: requests.collect(),
            searched_height: height,
            resubmission_due_ms: 0,
        }
    }

    /// Submits the requests of `run` that have no receipt, and reads the new blocks. Returns the final
    /// outcome, if there is one; the session has then reached its block.
    pub async fn poll_run(&mut self, run: &mut ApprovalRun) -> Option<ApprovalOutcome> {
        if self.ledger.now_ms() >= run.resubmission_due_ms {
            run.resubmission_due_ms = self.ledger.now_ms() + RESUBMISSION_INTERVAL_MS;
            for request in run.requests.iter().filter(|request| request.outcome.is_none()) {
                self.ledger.resubmit_entry(&request.entry);
            }
        }
        self.ledger.poll().await;
        loop {
            let blocks = self.ledger.get_maintenance_blocks(run.searched_height).await;
            let Some(last) = blocks.last() else { break };
            run.searched_height = last.result.header.height;
            for event in blocks.iter().flat_map(|block| block.result.list_maintenance_events()) {
                if let MaintenanceEvent::ApprovalReceipt(receipt) = event {
                    run.apply_receipt(receipt);
                }
            }
            while self.ledger.header().height < run.searched_height {
                self.ledger.poll().await;
            }
            if let Some(outcome) = run.find_outcome() {
                return Some(outcome);
            }
        }
        // The ledger does not answer a key that has left the roster, perhaps by this motion.
        let network = self.ledger.network();
        for request in &mut run.requests {
            if request.outcome.is_none()
                && network.roster_id() == self.ledger.header().roster
                && network.find_node(request.key) != Some(NodeId::Operator(request.firm))
            {
                request.outcome = Some(ApprovalOutcome::Expired);
            }
        }
        run.find_outcome()
    }
}
