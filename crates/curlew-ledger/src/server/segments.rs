//! The replies that read segments.

use std::sync::Arc;

use bytes::Bytes;
use curlew_messages::NodeId;
use curlew_messages::block::{BlockResult, CertifiedBlock, CertifiedEvent};
use curlew_messages::codec::Stored;
use curlew_messages::message::Message;
use curlew_messages::segment::CertifiedSegment;
use curlew_messages::segment_requests::{MAX_VERDICT_PROOF_COUNT, SegmentReply, SegmentRequest};

use super::proof_queue::ProofQueue;
use super::{Archive, Host};

/// Returns the event of the block at `height` that certified `segment`.
async fn read_certification(
    archive: &impl Archive,
    (height, segment): (u64, CertifiedSegment),
) -> Option<Box<CertifiedEvent>> {
    archive.wait_for_height(height).await?;
    let signed = archive.read_signed_result(height).await?;
    let block =
        CertifiedBlock::new(BlockResult::from_stored(&signed.result).ok()?, signed.signature);
    let mut events = block.result.events.iter();
    let index = events.position(|event| CertifiedSegment::from_event(event) == Some(&segment))?;
    Some(Box::new(block.prove_event(index)))
}

/// Returns the reply to a subscriber whose next block is below the floor.
pub(super) async fn create_pruned_reply(archive: &impl Archive) -> Option<Bytes> {
    let certification =
        read_certification(archive, archive.segments().get_latest_segment()?).await?;
    Some(Message::Pruned(certification).to_frame())
}

pub(super) async fn answer_request<H: Host>(
    host: Arc<H>,
    proof_queue: Arc<ProofQueue>,
    peer: NodeId,
    request_id: u64,
    request: SegmentRequest,
) -> Option<Bytes> {
    let segments = host.segments().clone();
    let certification = match (&request, segments.get_served_segment()) {
        (SegmentRequest::Blobs(_) | SegmentRequest::Subjects(_), _) | (_, None) => None,
        (_, Some(served)) => read_certification(&*host, served).await,
    };
    let reply = match request {
        SegmentRequest::Latest => SegmentReply::Latest(certification),
        SegmentRequest::Blobs(ids) => SegmentReply::Blobs(
            H::run_blocking(move || segments.read_compressed_blobs(peer, &ids)).await?,
        ),
        SegmentRequest::Subjects(query) => {
            let _permit = proof_queue.acquire_permit(peer).await;
            let heights = H::run_blocking(move || segments.find_chunks(peer, &query)).await?;
            heights.map_or(SegmentReply::Unindexed, SegmentReply::Subjects)
        }
        SegmentRequest::Batches(positions) => {
            let _permit = proof_queue.acquire_permit(peer).await;
            let prove = move || certification.map(|it| segments.prove_batches(&it, &positions));
            SegmentReply::Batches(H::run_blocking(prove).await?.unwrap_or_default())
        }
        SegmentRequest::Proof(position) => {
            let _permit = proof_queue.acquire_permit(peer).await;
            let (network, beacon_key) = (host.get_network(), host.get_beacon_key()?);
            let prove =
                move || segments.prove_verdict(&*certification?, position, &network, beacon_key);
            SegmentReply::Proof(H::run_blocking(prove).await?.map(Box::new))
        }
        SegmentRequest::Proofs(first_position, offsets) => {
            let _permit = proof_queue.acquire_permit(peer).await;
            let (network, beacon_key) = (host.get_network(), host.get_beacon_key()?);
            let prove = move |offset| {
                let position = first_position.checked_add(offset as u64)?;
                let (certification, key) = (certification.as_ref()?, beacon_key.clone());
                Some((position, segments.prove_verdict(certification, position, &network, key)?))
            };
            let prove_all =
                move || Option::from_iter(offsets.iter().take(MAX_VERDICT_PROOF_COUNT).map(prove));
            SegmentReply::Proofs(H::run_blocking(prove_all).await?.unwrap_or_default())
        }
    };
    Some(Message::SegmentReply { request_id, reply }.to_frame())
}
