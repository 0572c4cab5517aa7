//! What a witness needs to know of the ledger's state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use curlew_crypto::Digest;
use curlew_messages::block::Acceptance;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::{IndexSet, Network, NodeId};

use crate::Ledger;
use crate::assignment::IndexedAssignment;

/// The batches that have an undecided transaction after some block.
pub struct LedgerView {
    pub(super) network: Arc<Network>,
    pub(super) height: u64,
    pub(super) next_position: u64,
    pub(super) batches: BTreeMap<u64, UndecidedBatch>,
    /// Also those that lack only verdicts.
    pub(super) unsettled: BTreeMap<u64, UnsettledBatch>,
}

pub(super) struct UnsettledBatch {
    pub(super) gateway: NodeId,
    pub(super) assignment: Arc<IndexedAssignment>,
    pub(super) admitted: IndexSet,
    pub(super) accepted: IndexSet,
    pub(super) vote_witnesses: Vec<FirmId>,
    /// The transactions that have a verdict or are written off.
    pub(super) finished: IndexSet,
}

pub(super) struct UndecidedBatch {
    pub(super) gateway: NodeId,
    /// The session and the sequence number of its first submission, unless it is from a snapshot.
    pub(super) first_submission: Option<(u64, u64)>,
    pub(super) assignment: Arc<IndexedAssignment>,
    pub(super) admitted: IndexSet,
    pub(super) accepted: IndexSet,
    pub(super) lost_holders: BTreeMap<AuditorId, u64>,
    /// The transactions that need the acknowledgements of `lost_holders`.
    pub(super) revoked: IndexSet,
    pub(super) proof_root: Option<Digest>,
    pub(super) witnesses: Vec<FirmId>,
    /// Present once the batch is expiring.
    pub(super) seals: Option<BTreeSet<FirmId>>,
}

impl LedgerView {
    pub(super) fn is_settled(&self, batch: u64) -> bool {
        batch < self.next_position && !self.unsettled.contains_key(&batch)
    }

    /// Whether the ledger has ordered `batch` and has decided all its transactions.
    pub(super) fn is_decided(&self, batch: u64) -> bool {
        batch < self.next_position && !self.batches.contains_key(&batch)
    }
}

impl UndecidedBatch {
    pub(super) fn awaits_seal(&self, firm: FirmId) -> bool {
        self.seals.as_ref().is_some_and(|seals| !seals.contains(&firm))
            && self.witnesses.contains(&firm)
    }

    /// Whether the evidence of `receipt` would make the ledger accept more. It has chosen another
    /// root only if more than 3 holders acknowledged both; the batch must close even then.
    pub(super) fn awaits_evidence(&self, receipt: Acceptance) -> bool {
        self.proof_root.is_none_or(|chosen| chosen == receipt.proof_root)
            && !(receipt.indices - self.accepted).is_empty()
    }
}

impl Ledger {
    /// Returns the view for this node's witness. Call it after [`Self::apply_beacon`].
    pub fn create_view(&self) -> LedgerView {
        let unclosed = self.state.unclosed.iter().map(|batch| (*batch, &self.state.batches[batch]));
        let undecided = unclosed.filter(|(_, batch)| batch.has_undecided_transaction());
        let batches = undecided.map(|(first_position, batch)| {
            let undecided = UndecidedBatch {
                gateway: batch.get_gateway(),
                first_submission: batch.first_sequence.map(|sequence| (batch.session, sequence)),
                assignment: batch.verifications.assignment.clone(),
                admitted: batch.verifications.admitted,
                accepted: batch.verifications.get_accepted(),
                lost_holders: batch.verifications.lost_holders.clone(),
                revoked: batch.verifications.get_revoked(),
                proof_root: batch.verifications.get_proof_root(),
                witnesses: batch.witnesses.clone(),
                seals: batch.seals.clone(),
            };
            (first_position, undecided)
        });
        let unsettled = self.state.batches.iter().map(|(&first_position, batch)| {
            let unsettled = UnsettledBatch {
                gateway: batch.get_gateway(),
                admitted: batch.verifications.admitted,
                accepted: batch.verifications.get_accepted(),
                vote_witnesses: batch.vote_witnesses.clone(),
                assignment: batch.verifications.assignment.clone(),
                finished: batch.verdicts.indices() | batch.written_off,
            };
            (first_position, unsettled)
        });
        let (network, next_position) = (self.network.clone(), self.state.next_position);
        LedgerView {
            network,
            height: self.state.now.height,
            next_position,
            batches: batches.collect(),
            unsettled: unsettled.collect(),
        }
    }
}
