//! The queries of segments.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use curlew_beacon::{BeaconKeyCertificate, BeaconVerifier};
use curlew_crypto::Digest;
use curlew_indexer::index::BatchRecord;
use curlew_indexer::subjects::ChunkReplies;
use curlew_messages::certificate::{Certificate, TransactionCertificate};
use curlew_messages::evidence::Evidence;
use curlew_messages::message::Message;
use curlew_messages::segment::{BlobId, CertifiedSegment, Floor};
use curlew_messages::segment_requests::{SegmentReply, SegmentRequest, SubjectQuery};
use curlew_messages::{Network, NodeId, codec};
use curlew_segments::{BlobSource, verify_blobs};
use futures::stream::{FuturesUnordered, StreamExt};
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use tokio::runtime::Handle;

use crate::LedgerClient;
use crate::queries::{BULK_TIMEOUT, REPLY_TIMEOUT};

const CACHE_BYTES: u64 = 16 << 20;

impl LedgerClient {
    /// Returns the first certified segment that a node shows and that covers `min_height`, or else the
    /// latest that any node shows.
    pub async fn fetch_latest_segment(
        &self,
        verifier: &BeaconVerifier,
        min_height: u64,
    ) -> Option<CertifiedSegment> {
        let request = self.create_segment_request(SegmentRequest::Latest);
        let (mut query, mut latest) = (self.start_query(&[request], REPLY_TIMEOUT), None);
        let get_height = |it: &Option<CertifiedSegment>| it.map_or(0, |it| it.header.last_height);
        while let Some((_, frames)) = query.receive_replies().await {
            if let Ok(Message::SegmentReply { reply: SegmentReply::Latest(Some(event)), .. }) =
                codec::decode(&frames[0])
            {
                let shown = CertifiedSegment::verify(&event, verifier);
                latest = std::cmp::max_by_key(latest, shown, get_height);
            }
            if get_height(&latest) >= min_height {
                break;
            }
        }
        latest
    }

    /// Returns the verified certificate of `position` in `batch`: one that `assemble` makes of blocks
    /// from `floor` on, or else one from a segment.
    pub async fn fetch_certificate(
        &self,
        network: &Network,
        beacon_key: &BeaconKeyCertificate,
        (batch, position): (&BatchRecord, u64),
        floor: Floor,
        assemble: impl Fn(Evidence) -> Option<Certificate>,
    ) -> Option<TransactionCertificate> {
        let index = (position - batch.first_position) as usize;
        if batch.has_evidence_blocks(floor)
            && let Some(certificate) =
                self.fetch_evidence(batch.first_position, index, &batch.heights, assemble).await
        {
            return Some(certificate.into());
        }
        let request = self.create_segment_request(SegmentRequest::Proof(position));
        let verify =
            |_, reply: Message<'_>| verify_segment_proof(network, beacon_key, position, reply);
        self.fetch_reply(request, REPLY_TIMEOUT, verify).await
    }

    /// Asks all ledger nodes at once, and returns the reply to `query` that `f + 1` of them send.
    pub async fn fetch_chunk_heights(&self, query: SubjectQuery) -> Option<Vec<u64>> {
        let (network, mut replies) = (self.get_network(), ChunkReplies::default());
        let requests = &[self.create_segment_request(SegmentRequest::Subjects(query))];
        let fetch = |(index, firm)| async move {
            let nodes = [(index, NodeId::Ledger(firm))].into();
            let mut query = self.create_query(requests, BULK_TIMEOUT, nodes);
            match codec::decode(&query.receive_replies().await?.1[0]) {
                Ok(Message::SegmentReply { reply: SegmentReply::Subjects(heights), .. }) => {
                    Some((firm, heights))
                }
                _ => None,
            }
        };
        let mut fetches = FuturesUnordered::from_iter(network.firms().enumerate().map(fetch));
        loop {
            if let Some((firm, heights)) = fetches.next().await?
                && let Some(heights) = replies.add_reply(&network, firm, heights)
            {
                return Some(heights);
            }
        }
    }

    /// Returns the verified contents of a prefix of the blobs `ids`.
    async fn fetch_blobs(&self, ids: Vec<BlobId>) -> Option<Vec<Bytes>> {
        let request = self.create_segment_request(SegmentRequest::Blobs(ids.clone()));
        self.fetch_bulk(request, REPLY_TIMEOUT, move |reply| match reply {
            Message::SegmentReply { reply: SegmentReply::Blobs(blobs), .. } => {
                verify_blobs(&ids, &blobs)
            }
            _ => None,
        })
        .await
    }

    fn create_segment_request(&self, request: SegmentRequest) -> Message<'static> {
        Message::SegmentRequest { request_id: self.allocate_request_id(), request }
    }
}

/// Returns the certificate of `position`, if `reply` has a valid proof of it from a segment.
pub fn verify_segment_proof(
    network: &Network,
    beacon_key: &BeaconKeyCertificate,
    position: u64,
    reply: Message<'_>,
) -> Option<TransactionCertificate> {
    let Message::SegmentReply { reply, .. } = reply else { return None };
    let proof = match reply {
        SegmentReply::Proof(proof) => *proof?,
        SegmentReply::Proofs(proofs) => proofs.into_iter().find(|it| it.0 == position)?.1,
        _ => return None,
    };
    // Retired ledger keys of the genesis can attest another beacon key.
    (proof.beacon_key.key == beacon_key.key)
        .then(|| proof.into_certificate(network, position).ok())?
}

#[derive(Clone)]
pub(crate) struct BlobWeighter;

impl Weighter<Digest, Bytes> for BlobWeighter {
    fn weight(&self, _: &Digest, content: &Bytes) -> u64 {
        (size_of::<(Digest, Bytes)>() + content.len()) as u64
    }
}

/// The blobs of the ledger nodes' segments, behind a cache. A read blocks, so it must not run on a
/// thread of the runtime. It fails with [`Self::UNAVAILABLE`] if it gets no blob.
pub struct RemoteBlobs {
    /// `None` if only the cache is read.
    client: Option<(Arc<LedgerClient>, Handle)>,
    cache: Arc<Cache<Digest, Bytes, BlobWeighter>>,
}

impl RemoteBlobs {
    /// The kind of error for a blob that could not be fetched.
    pub const UNAVAILABLE: io::ErrorKind = io::ErrorKind::NotConnected;

    /// Creates a source whose requests run on the current runtime.
    pub fn new(client: Arc<LedgerClient>) -> Arc<Self> {
        let cache = Arc::new(Cache::with_weighter(1 << 12, CACHE_BYTES, BlobWeighter));
        Arc::new(Self { client: Some((client, Handle::current())), cache })
    }

    /// Returns a source with the same cache that sends no request.
    pub fn to_offline(&self) -> Arc<Self> {
        Arc::new(Self { client: None, cache: self.cache.clone() })
    }

    fn fetch_blobs(&self, ids: Vec<BlobId>) -> Option<Vec<Bytes>> {
        let (client, runtime) = self.client.clone()?;
        // The task is cancelled if the runtime shuts down, which ends this wait.
        futures::executor::block_on(runtime.spawn(async move { client.fetch_blobs(ids).await }))
            .ok()?
    }
}

impl BlobSource for RemoteBlobs {
    fn read_blobs(&self, ids: &[BlobId]) -> io::Result<Vec<Bytes>> {
        let cached = Vec::from_iter(ids.iter().map_while(|id| self.cache.get(&id.digest)));
        if !cached.is_empty() {
            return Ok(cached);
        }
        let contents = self.fetch_blobs(ids.to_vec()).ok_or_else(|| {
            let message = format!("no ledger node supplied segment {}", ids[0].segment);
            io::Error::new(Self::UNAVAILABLE, message)
        })?;
        ids.iter().zip(&contents).for_each(|(id, it)| self.cache.insert(id.digest, it.clone()));
        Ok(contents)
    }
}
