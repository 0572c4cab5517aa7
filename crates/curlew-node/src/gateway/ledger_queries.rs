//! Fetches certificate parts, policies and commitments from ledger nodes, trusting none of them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use curlew_beacon::BeaconVerifier;
use curlew_crypto::Digest;
use curlew_messages::block::{CertifiedEvent, PolicyId};
use curlew_messages::evidence::Evidence;
use curlew_messages::maintenance::Status;
use curlew_messages::maintenance::reaudit::{Recorded, SignedVerdicts, VoteRequest};
use curlew_messages::message::{EvidenceRequest, Message};
use curlew_messages::{NodeId, codec};
use curlew_transport::Endpoint;
use tokio::sync::oneshot;

use super::driver::{DriverHandle, ReplyKey};
use super::policy_archive::ArchivedPolicy;

/// How long a ledger node may take before the next is asked.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
const BULK_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) struct LedgerQueries {
    driver: DriverHandle,
    endpoint: Endpoint<NodeId>,
    next_request_id: AtomicU64,
}

impl LedgerQueries {
    pub(super) fn new(driver: DriverHandle, endpoint: Endpoint<NodeId>) -> Self {
        Self { driver, endpoint, next_request_id: AtomicU64::default() }
    }

    /// Asks one node after another what the blocks at `heights` hold about transaction `index` of
    /// `batch`, until `verify` accepts a reply.
    pub(super) async fn fetch_evidence<T>(
        &self,
        batch: u64,
        index: usize,
        heights: &[u64],
        verify: impl Fn(Evidence) -> Option<T>,
    ) -> Option<T> {
        for node in self.list_nodes() {
            let mut collected = Evidence::default();
            for request in EvidenceRequest::split(batch, index, heights) {
                let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
                let request = EvidenceRequest { request_id, ..request };
                let (key, frame) =
                    (ReplyKey::Evidence { request_id }, Message::GetEvidence(request).to_frame());
                let reply = self.request_reply((node, key), frame, EVIDENCE_TIMEOUT).await;
                match reply.as_deref().map(codec::decode) {
                    Some(Ok(Message::Evidence { evidence, .. })) => collected.merge(*evidence),
                    _ => break,
                }
            }
            if let Some(verified) = verify(collected) {
                return Some(verified);
            }
        }
        None
    }

    /// Asks one node after another for the votes on the verdict that `recording` has for `position`,
    /// until `verify` accepts a reply.
    pub(super) async fn fetch_reaudit_votes<T>(
        &self,
        recording: &CertifiedEvent,
        position: u64,
        verify: impl Fn(Vec<SignedVerdicts>) -> Option<T>,
    ) -> Option<T> {
        for node in self.list_nodes() {
            let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
            let request =
                VoteRequest::new(request_id, Recorded::from_event(&recording.event)?, position)?;
            let (key, frame) =
                (ReplyKey::Evidence { request_id }, Message::GetReauditVotes(request).to_frame());
            let reply = self.request_reply((node, key), frame, EVIDENCE_TIMEOUT).await;
            if let Some(Ok(Message::ReauditVotes { votes, .. })) =
                reply.as_deref().map(codec::decode)
                && let Some(verified) = verify(votes)
            {
                return Some(verified);
            }
        }
        None
    }

    /// Returns the policy that `id` names, which may be an old one.
    pub(super) async fn fetch_policy(&self, id: PolicyId) -> Option<ArchivedPolicy> {
        let version = id.version;
        let request = (ReplyKey::Policy { version }, Message::GetPolicy { version }.to_frame());
        self.fetch_bulk(request, move |message| {
            let Message::Policy { content, .. } = message else { return None };
            let archived = ArchivedPolicy { id, content: Bytes::copy_from_slice(content) };
            archived.decode_policy().map(|_| archived)
        })
        .await
    }

    /// Returns the verified leaves from `first_position` on, of a prefix of the blocks at `heights`.
    pub(super) async fn fetch_leaves(
        &self,
        verifier: Arc<BeaconVerifier>,
        first_position: u64,
        heights: &[u64],
    ) -> Option<Vec<Digest>> {
        let request_id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let frame = Message::GetLeaves { request_id, heights: heights.to_vec() }.to_frame();
        self.fetch_bulk((ReplyKey::Evidence { request_id }, frame), move |message| {
            let Message::Leaves { blocks, .. } = message else { return None };
            let mut leaves = Vec::new();
            for block in blocks {
                leaves.extend(block.verify(&verifier, first_position + leaves.len() as u64)?);
            }
            (!leaves.is_empty()).then_some(leaves)
        })
        .await
    }

    /// Sends the request to one node after another, until `verify` accepts a reply on a blocking
    /// thread.
    async fn fetch_bulk<T: Send + 'static>(
        &self,
        (key, frame): (ReplyKey, Bytes),
        verify: impl Fn(Message<'_>) -> Option<T> + Clone + Send + 'static,
    ) -> Option<T> {
        for node in self.list_nodes() {
            let reply = self.request_reply((node, key), frame.clone(), BULK_TIMEOUT).await;
            let verify = verify.clone();
            let verify_reply = move || verify(codec::decode(&reply?).ok()?);
            if let Some(verified) = tokio::task::spawn_blocking(verify_reply).await.ok()? {
                return Some(verified);
            }
        }
        None
    }

    /// Returns the first status of at least `min_height`, and its sender. It cannot be verified.
    pub(super) async fn fetch_status(&self, min_height: u64) -> Option<(NodeId, Box<Status>)> {
        for node in self.list_nodes() {
            let request = Message::GetStatus.to_frame();
            let reply = self.request_reply((node, ReplyKey::Status), request, STATUS_TIMEOUT).await;
            match reply.as_deref().map(codec::decode) {
                Some(Ok(Message::Status(status))) if status.height >= min_height => {
                    return Some((node, status));
                }
                _ => {}
            }
        }
        None
    }

    /// Returns every ledger node, starting at a different one for each request.
    fn list_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let mut nodes: Vec<_> = self.driver.get_network().firms().map(NodeId::Ledger).collect();
        let first_index = self.next_request_id.load(Ordering::Relaxed) as usize % nodes.len();
        nodes.rotate_left(first_index);
        nodes.into_iter()
    }

    async fn request_reply(
        &self,
        reply_key: (NodeId, ReplyKey),
        request: Bytes,
        timeout: Duration,
    ) -> Option<Bytes> {
        let (sender, receiver) = oneshot::channel();
        let registration = self.driver.call(move |driver| {
            driver.reply_waiters.entry(reply_key).or_default().push(sender);
            Ok(())
        });
        registration.await?;
        self.endpoint.send(reply_key.0, request).ok()?;
        tokio::time::timeout(timeout, receiver).await.ok()?.ok()
    }
}
