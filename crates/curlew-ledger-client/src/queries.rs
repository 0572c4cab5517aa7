//! The requests that ledger nodes answer, each with the verification of its reply. A method returns
//! `None` if no connected node gives a valid reply.

use std::sync::Arc;
use std::time::Duration;

use curlew_beacon::BeaconVerifier;
use curlew_crypto::Digest;
use curlew_messages::block::{CertifiedBlock, CertifiedEvent, SignedResult};
use curlew_messages::certificate::VoteRequest;
use curlew_messages::codec;
use curlew_messages::evidence::Evidence;
use curlew_messages::maintenance::reaudit::{Recorded, SignedVerdicts};
use curlew_messages::message::{EvidenceRequest, Message};

use crate::LedgerClient;

/// How long a ledger node may take before the next is asked too.
pub(crate) const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for a reply that is always large.
pub(crate) const BULK_TIMEOUT: Duration = Duration::from_secs(5);

impl LedgerClient {
    /// Fetches what the blocks at `heights` hold about transaction `index` of `batch`, until `verify`
    /// accepts it.
    pub async fn fetch_evidence<T>(
        &self,
        batch: u64,
        index: usize,
        heights: &[u64],
        verify: impl Fn(Evidence) -> Option<T>,
    ) -> Option<T> {
        let requests =
            Vec::from_iter(EvidenceRequest::split(batch, index, heights).map(|request| {
                Message::GetEvidence(EvidenceRequest {
                    request_id: self.allocate_request_id(),
                    ..request
                })
            }));
        let mut query = self.start_query(&requests, REPLY_TIMEOUT);
        loop {
            let mut collected = Evidence::default();
            for frame in query.receive_replies().await?.1 {
                if let Ok(Message::Evidence { evidence, .. }) = codec::decode(&frame) {
                    collected.merge(*evidence);
                }
            }
            if let Some(verified) = verify(collected) {
                return Some(verified);
            }
        }
    }

    /// Fetches the votes on the verdict that `recording` has for `position`, until `verify` accepts them.
    pub async fn fetch_reaudit_votes<T>(
        &self,
        recording: &CertifiedEvent,
        position: u64,
        verify: impl Fn(Vec<SignedVerdicts>) -> Option<T>,
    ) -> Option<T> {
        let recorded = Recorded::from_event(&recording.event)?;
        let request = VoteRequest::new(self.allocate_request_id(), recorded, position)?;
        self.fetch_reply(Message::GetReauditVotes(request), REPLY_TIMEOUT, move |_, reply| {
            let Message::ReauditVotes { votes, .. } = reply else { return None };
            verify(votes)
        })
        .await
    }

    /// Fetches the content of the policy `version`, until `verify` accepts it on a blocking thread.
    pub async fn fetch_policy<T: Send + 'static>(
        &self,
        version: u64,
        verify: impl Fn(&[u8]) -> Option<T> + Clone + Send + 'static,
    ) -> Option<T> {
        self.fetch_bulk(Message::GetPolicy { version }, BULK_TIMEOUT, move |reply| {
            let Message::Policy { content, .. } = reply else { return None };
            verify(content)
        })
        .await
    }

    /// Returns the verified leaves from `first_position` on, of a prefix of the blocks at `heights`.
    pub async fn fetch_leaves(
        &self,
        verifier: Arc<BeaconVerifier>,
        first_position: u64,
        heights: &[u64],
    ) -> Option<Vec<Digest>> {
        let request = Message::GetLeaves {
            request_id: self.allocate_request_id(),
            heights: heights.to_vec(),
        };
        self.fetch_bulk(request, BULK_TIMEOUT, move |reply| {
            let Message::Leaves { blocks, .. } = reply else { return None };
            let mut leaves = Vec::new();
            for block in blocks {
                leaves.extend(block.verify(&verifier, first_position + leaves.len() as u64)?);
            }
            (!leaves.is_empty()).then_some(leaves)
        })
        .await
    }

    /// Returns 1 to `count` consecutive verified blocks, starting at `first_height`.
    pub async fn fetch_blocks(
        &self,
        verifier: &BeaconVerifier,
        first_height: u64,
        count: usize,
    ) -> Option<Vec<CertifiedBlock>> {
        self.fetch_reply(Message::GetBlocks { first_height, count }, REPLY_TIMEOUT, |_, reply| {
            let Message::Blocks(results) = reply else { return None };
            let blocks = SignedResult::verify_all(&results, verifier)?;
            let heights = blocks.iter().map(|block| block.result.header.height);
            heights.eq((first_height..).take(blocks.len().max(1))).then_some(blocks)
        })
        .await
    }

    /// Returns at least one of the next verified blocks with maintenance events after `after_height`,
    /// with none left out.
    pub async fn fetch_maintenance_blocks(
        &self,
        verifier: &BeaconVerifier,
        after_height: u64,
    ) -> Option<Vec<CertifiedBlock>> {
        self.fetch_reply(
            Message::GetMaintenanceBlocks { after_height },
            REPLY_TIMEOUT,
            |_, reply| {
                let Message::MaintenanceBlocks(results) = reply else { return None };
                let blocks = SignedResult::verify_chain(&results, verifier, after_height);
                (!blocks.is_empty()).then_some(blocks)
            },
        )
        .await
    }

    /// Like [`Self::fetch_reply`], and calls `verify` on a blocking thread.
    pub(crate) async fn fetch_bulk<T: Send + 'static>(
        &self,
        request: Message<'_>,
        timeout: Duration,
        verify: impl Fn(Message<'_>) -> Option<T> + Clone + Send + 'static,
    ) -> Option<T> {
        let mut query = self.start_query(&[request], timeout);
        loop {
            let ((_, frames), verify) = (query.receive_replies().await?, verify.clone());
            let verify_reply = move || verify(codec::decode(&frames[0]).ok()?);
            if let Some(verified) = tokio::task::spawn_blocking(verify_reply).await.ok()? {
                return Some(verified);
            }
        }
    }
}
