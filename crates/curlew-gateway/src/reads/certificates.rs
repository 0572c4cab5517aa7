//! Decides which certificate a gateway serves for a transaction, and assembles it.

use std::sync::Arc;

use curlew_beacon::BeaconKeyCertificate;
use curlew_indexer::index::BatchRecord;
use curlew_messages::Network;
use curlew_messages::certificate::Certificate;
use curlew_messages::evidence::Evidence;

use super::Reader;
use crate::error::GatewayError;

/// Why a gateway serves no certificate for an accepted transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AssemblyError {
    /// The transaction has no verdict and never gets one.
    #[error("the transaction was written off")]
    WrittenOff,
    /// The index has no verdict yet.
    #[error("the verdict is pending")]
    VerdictPending,
    /// The payment is voided, and the process lacks the event that proves it before the end of the window.
    #[error("the payment is voided, and has a certificate once its void window has ended")]
    UnprovenVoid,
    /// Neither the memory nor a ledger node has enough evidence.
    #[error("no ledger node supplied the signatures")]
    MissingEvidence,
}

/// What a gateway held in memory about one transaction at the time of a request.
pub struct CertificateAssembler {
    network: Arc<Network>,
    beacon_key: BeaconKeyCertificate,
    position: u64,
    local: Evidence,
}

impl Reader<'_> {
    pub(crate) fn collect_evidence(&self, position: u64) -> Evidence {
        let own_batch = self.submissions.find_own_batch(position);
        let mut evidence =
            own_batch.map(|(batch, index)| batch.collect_evidence(index)).unwrap_or_default();
        evidence.votes.extend(self.durability.find_stored_votes(position).cloned());
        let void = self.ledger.index_writer.void_events.find_event(&self.ledger.network, position);
        evidence.window_end = evidence.window_end.or(void);
        evidence
    }

    /// Like [`Self::collect_evidence`], but only if this process has dealt `position` and serves its verdict.
    pub(crate) fn find_served_evidence(
        &self,
        position: u64,
    ) -> Result<Option<Evidence>, GatewayError> {
        let Some((_, index)) = self.submissions.find_own_batch(position) else { return Ok(None) };
        let verdict =
            self.ledger.index_writer.read_batch(position, |record| record.verdicts.get(index))?;
        Ok(verdict.map(|_| self.collect_evidence(position)))
    }

    pub(crate) fn create_assembler(&self, position: u64) -> Option<CertificateAssembler> {
        Some(CertificateAssembler {
            network: self.ledger.network.clone(),
            beacon_key: self.ledger.beacon_key()?.clone(),
            position,
            local: self.collect_evidence(position),
        })
    }
}

impl CertificateAssembler {
    /// The verified beacon key.
    pub fn beacon_key(&self) -> &BeaconKeyCertificate {
        &self.beacon_key
    }

    /// Replaces the roster with a later `network`, for a batch that was read after this was created.
    pub fn with_network(self, network: Arc<Network>) -> Self {
        Self { network, ..self }
    }

    /// Whether this process submitted the transaction or has its votes, and the ledger has not recorded its
    /// verdict. Only then may the certificate be provisional.
    pub fn is_unrecorded(&self) -> bool {
        (self.local.inclusion.is_some() || !self.local.votes.is_empty())
            && self.local.recording.is_none()
    }

    /// Fails unless `batch`, the index's record of the transaction's batch, has its verdict. Votes in
    /// memory can be ahead of the index, and no later read may show less than a certificate did.
    pub fn check_verdict(&self, batch: &BatchRecord) -> Result<(), AssemblyError> {
        let index = (self.position - batch.first_position) as usize;
        if batch.written_off.contains(index) {
            return Err(AssemblyError::WrittenOff);
        }
        batch.verdicts.get(index).map(drop).ok_or(AssemblyError::VerdictPending)
    }

    /// Returns the verified certificate that the memory and a ledger node's `evidence` make, unless it is behind
    /// `batch`, the index's record.
    pub fn assemble_with(
        &self,
        batch: &BatchRecord,
        mut evidence: Evidence,
    ) -> Option<Certificate> {
        evidence.merge(self.local.clone());
        // A ledger node that omits the recording must not make the certificate provisional.
        (evidence.assemble(&self.network, &self.beacon_key, self.position))
            .filter(|certificate| self.is_unrecorded() || !certificate.claims.provisional)
            .filter(|it| !batch.supersedes_finality(self.position, it.claims.finality))
    }

    /// Returns the certificate from memory, or else the output of `fetch`, which is polled only then.
    pub async fn assemble_or_fetch<C: From<Certificate>>(
        &self,
        batch: &BatchRecord,
        fetch: impl Future<Output = Option<C>>,
    ) -> Result<C, AssemblyError> {
        self.check_verdict(batch)?;
        if batch.needs_void_event(self.position) && self.local.window_end.is_none() {
            return Err(AssemblyError::UnprovenVoid);
        }
        if let Some(certificate) = self.assemble_with(batch, Evidence::default()) {
            return Ok(certificate.into());
        }
        fetch.await.ok_or(AssemblyError::MissingEvidence)
    }
}
