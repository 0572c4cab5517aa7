//! Fetches the parts of one certificate among those of an anonymity set of positions.
//!
//! The requests and their order follow from the set, the cache and the replies, but not from the position
//! that the caller needs. Only that position's parts are verified. If they are invalid, the whole set is
//! fetched from the next node, so each lying node gains at most one bit.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::certificate::VoteRequest;
use curlew_messages::message::Message;
use curlew_messages::segment_requests::{MAX_VERDICT_PROOF_COUNT, SegmentReply, SegmentRequest};
use curlew_messages::{IndexSet, MAX_BATCH_SIZE, NodeId, codec};
use futures::{StreamExt, stream};
use quick_cache::sync::Cache;
use tokio::sync::Mutex;

use crate::LedgerClient;
use crate::segments::BlobWeighter;

const CACHE_BYTES: u64 = 64 << 20;
/// The requests of all lanes are as many as a ledger node takes from one process at once.
const REQUEST_CONCURRENCY: usize = 8;
const LANE_COUNT: usize = 4;
/// After this long, the next ledger node gets the remaining requests, so that a slow one cannot set the pace.
const NODE_TIMEOUT: Duration = Duration::from_secs(4);

/// A request for a part of a certificate.
#[derive(Clone)]
pub enum PartRequest {
    /// The fields of [`Message::GetBatchEvidence`].
    BatchEvidence(u64, IndexSet, Vec<u64>),
    /// [`SegmentRequest::Proof`].
    SegmentProof(u64),
    /// [`SegmentRequest::Proofs`].
    SegmentProofs(u64, IndexSet),
    /// [`Message::GetReauditVotes`].
    ReauditVotes(VoteRequest),
}

impl PartRequest {
    /// Returns the fewest requests for the segments' proofs of the ascending `positions`.
    pub fn group_segment_proofs(positions: impl IntoIterator<Item = u64>) -> Vec<Self> {
        let mut requests = Vec::new();
        for position in positions {
            match requests.last_mut() {
                Some(Self::SegmentProofs(first_position, offsets))
                    if offsets.len() < MAX_VERDICT_PROOF_COUNT
                        && position - *first_position < MAX_BATCH_SIZE as u64 =>
                {
                    offsets.insert((position - *first_position) as usize);
                }
                _ => requests.push(Self::SegmentProofs(position, IndexSet::from_iter([0]))),
            }
        }
        requests
    }

    fn to_message(&self, request_id: u64) -> Message<'static> {
        match self.clone() {
            Self::BatchEvidence(batch, indices, heights) => {
                Message::GetBatchEvidence { request_id, batch, indices, heights }
            }
            Self::SegmentProof(position) => {
                Message::SegmentRequest { request_id, request: SegmentRequest::Proof(position) }
            }
            Self::SegmentProofs(first_position, offsets) => Message::SegmentRequest {
                request_id,
                request: SegmentRequest::Proofs(first_position, offsets),
            },
            Self::ReauditVotes(request) => {
                Message::GetReauditVotes(VoteRequest { request_id, ..request })
            }
        }
    }

    fn covers_position(&self, position: u64) -> bool {
        match self {
            Self::BatchEvidence(first_position, offsets, _)
            | Self::SegmentProofs(first_position, offsets) => {
                offsets.iter().any(|it| first_position + it as u64 == position)
            }
            Self::SegmentProof(actual) => *actual == position,
            Self::ReauditVotes(request) => request.verdict.position == position,
        }
    }
}

/// Whether `frame` is a reply to a [`PartRequest`] from a node that has the part.
fn has_part(frame: &[u8]) -> bool {
    match codec::decode(frame) {
        Ok(Message::BatchEvidence { evidence, .. }) => evidence.is_some(),
        Ok(Message::SegmentReply { reply: SegmentReply::Proof(proof), .. }) => proof.is_some(),
        Ok(Message::SegmentReply { reply: SegmentReply::Proofs(proofs), .. }) => !proofs.is_empty(),
        Ok(Message::ReauditVotes { votes, .. }) => !votes.is_empty(),
        _ => false,
    }
}

/// Fetches one anonymity set at a time in each of several lanes, and caches the unverified replies.
pub struct SetFetcher {
    client: Arc<LedgerClient>,
    /// By the digest of the request.
    cache: Cache<Digest, Bytes, BlobWeighter>,
    /// Selects the ledger node of each lane. It advances when that node fails.
    node_indices: [Mutex<usize>; LANE_COUNT],
}

impl SetFetcher {
    /// Creates a fetcher that first asks the ledger nodes from `node_index` on, modulo their number.
    pub fn new(client: Arc<LedgerClient>, node_index: usize) -> Self {
        let cache = Cache::with_weighter(1 << 13, CACHE_BYTES, BlobWeighter);
        let node_indices = std::array::from_fn(|lane| Mutex::new(node_index + lane));
        Self { client, cache, node_indices }
    }

    /// Fetches the replies to all `requests`, until `verify` accepts those that cover `position`.
    pub async fn fetch_parts<T>(
        &self,
        requests: &[PartRequest],
        position: u64,
        verify: impl Fn(Vec<Message<'_>>) -> Option<T>,
    ) -> Option<T> {
        self.fetch_selected_parts(
            requests,
            |index| requests[index].covers_position(position),
            verify,
        )
        .await
    }

    /// Like [`Self::fetch_parts`], for the replies whose index in `requests` `is_selected`.
    pub async fn fetch_selected_parts<T>(
        &self,
        requests: &[PartRequest],
        is_selected: impl Fn(usize) -> bool,
        verify: impl Fn(Vec<Message<'_>>) -> Option<T>,
    ) -> Option<T> {
        let hash_request =
            |it: &PartRequest| codec::hash("gateway/part-request", &it.to_message(0));
        let keys = Vec::from_iter(requests.iter().map(hash_request));
        let nodes =
            Vec::from_iter(self.client.get_network().firms().map(NodeId::Ledger).enumerate());
        // Calls for one set share a lane, so the later ones find its parts in the cache.
        let lane = keys.first().map_or(0, |key| usize::from(key.0[0]) % LANE_COUNT);
        let mut node_index = self.node_indices[lane].lock().await;
        let mut frames = BTreeMap::from_iter(
            keys.iter().enumerate().filter_map(|(index, key)| Some((index, self.cache.get(key)?))),
        );
        for remaining_count in (0..nodes.len() + usize::from(!frames.is_empty())).rev() {
            let node = nodes[*node_index % nodes.len()];
            let missing = (0..requests.len()).filter(|index| !frames.contains_key(index));
            let fetches = Vec::from_iter(missing.map(|index| async move {
                Some((index, self.fetch_frame(node, &requests[index]).await?))
            }));
            let replies = stream::iter(fetches).buffered(REQUEST_CONCURRENCY);
            let mut replies = pin!(replies.take_until(tokio::time::sleep(NODE_TIMEOUT)));
            while let Some(Some((index, frame))) = replies.next().await {
                if has_part(&frame) {
                    self.cache.insert(keys[index], frame.clone());
                    frames.insert(index, frame);
                }
            }
            if frames.len() == requests.len() || remaining_count == 0 {
                let selected = frames.iter().filter(|&(&index, _)| is_selected(index));
                let verified =
                    verify(selected.filter_map(|(_, it)| codec::decode(it).ok()).collect());
                if verified.is_some() {
                    return verified;
                }
                keys.iter().for_each(|key| drop(self.cache.remove(key)));
                frames.clear();
            }
            *node_index += 1;
        }
        None
    }

    async fn fetch_frame(&self, node: (usize, NodeId), request: &PartRequest) -> Option<Bytes> {
        let message = request.to_message(self.client.allocate_request_id());
        let mut query = self.client.create_query(&[message], NODE_TIMEOUT, [node].into());
        // A slice of the frame would keep the transport's whole read buffer in the cache.
        Some(Bytes::copy_from_slice(&query.receive_replies().await?.1[0]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grouped_requests_cover_each_position_once() {
        for (step, expected_count) in [(1, 8), (20, 10), (511, 128), (512, 256)] {
            let positions = Vec::from_iter((0..256).map(|index| 7 + index * step));
            let requests = PartRequest::group_segment_proofs(positions.clone());
            assert_eq!(requests.len(), expected_count, "step {step}");
            let covered = requests.iter().flat_map(|request| match *request {
                PartRequest::SegmentProofs(first_position, offsets) => {
                    Vec::from_iter(offsets.iter().map(|it| first_position + it as u64))
                }
                _ => unreachable!(),
            });
            assert_eq!(Vec::from_iter(covered), positions);
        }
    }
}
