//! The replies that read the archive.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use curlew_messages::block::{BlockResult, CertifiedBlock, SignedResult};
use curlew_messages::certificate::VoteRequest;
use curlew_messages::certificate::advice::BlockLeaves;
use curlew_messages::codec::Stored;
use curlew_messages::entry::Entry;
use curlew_messages::evidence::{BatchEvidence, Evidence};
use curlew_messages::message::{EvidenceRequest, MAX_BLOCK_COUNT, Message};
use curlew_messages::policy_delta::create_delta;
use curlew_messages::{IndexSet, NodeId, codec};
use parking_lot::Mutex;

use super::segments::create_pruned_reply;
use super::{Archive, Host};

/// A reply with this many bytes of results gets no further block.
const MAX_RESULT_BYTES: usize = 4 << 20;
/// A reply with this many bytes of blocks and leaves gets no further block.
const MAX_LEAF_BYTES: usize = 1 << 20;

/// Returns those entries at `indices` that have the identity of `peer` as their author, each once.
/// Another member's tags would link its refused transactions to their retries.
pub(super) async fn read_own_entries(
    archive: Arc<impl Archive>,
    peer: NodeId,
    height: u64,
    indices: Vec<u32>,
) -> Option<Bytes> {
    // A process that waits for these entries reads no further block, so its feed would not tell it.
    let Some(block_entries) = archive.read_entries(height).await else {
        let is_pruned = height < archive.segments().get_floor().height;
        return if is_pruned { create_pruned_reply(&*archive).await } else { None };
    };
    let select_entry = |index: u32| {
        let bytes = block_entries.get(index as usize)?;
        let author = codec::decode::<Entry>(bytes).ok()?.body.author();
        (author == peer.to_identity()).then(|| (index, bytes.clone()))
    };
    let entries = BTreeSet::from_iter(indices).into_iter().filter_map(select_entry).collect();
    Some(Message::Entries { height, entries }.to_frame())
}

pub(super) async fn read_policy<H: Host>(host: Arc<H>, version: u64) -> Option<Bytes> {
    let read_reply = move || {
        let content = host.read_policy(version).unwrap_or_default();
        Message::Policy { version, content: &content }.to_frame()
    };
    H::run_blocking(read_reply).await
}

/// The highest policy version whose delta from its predecessor was requested, and that reply.
pub(super) type DeltaCache = Arc<Mutex<(u64, Bytes)>>;

/// Any other request gets an empty base, so that no short reply costs a compression twice.
pub(super) async fn read_policy_delta<H: Host>(
    host: Arc<H>,
    cache: DeltaCache,
    version: u64,
    base_version: u64,
) -> Option<Bytes> {
    let create_reply = move || {
        let create_frame = |content: &[u8], base: &[u8]| {
            let delta = &create_delta(base, content);
            Message::PolicyDelta { version, base_version, delta }.to_frame()
        };
        if base_version.checked_add(1) == Some(version) {
            let (cached_version, frame) = &mut *cache.lock();
            if *cached_version < version {
                let content = host.read_policy(version)?;
                let base = host.read_policy(base_version).unwrap_or_default();
                (*cached_version, *frame) = (version, create_frame(&content, &base));
            }
            if *cached_version == version {
                return Some(frame.clone());
            }
        }
        Some(create_frame(&host.read_policy(version)?, &[]))
    };
    H::run_blocking(create_reply).await?
}

/// Returns the results at `heights`, up to the first that `archive` lacks or that exceeds a reply.
pub(super) async fn read_signed_results(
    archive: &impl Archive,
    heights: impl IntoIterator<Item = u64>,
) -> Vec<SignedResult> {
    let (mut results, mut byte_count) = (Vec::new(), 0);
    for height in heights.into_iter().take(MAX_BLOCK_COUNT) {
        let Some(signed) = archive.read_signed_result(height).await else { break };
        byte_count += signed.result.len();
        results.push(signed);
        if byte_count >= MAX_RESULT_BYTES {
            break;
        }
    }
    results
}

/// Returns what the blocks that `request` names hold about its transaction.
pub async fn collect_evidence(archive: &impl Archive, request: &EvidenceRequest) -> Evidence {
    let mut evidence = Evidence::default();
    for &height in request.heights.iter().take(EvidenceRequest::MAX_HEIGHT_COUNT) {
        if let Some((block, entries)) = load_block(archive, height).await {
            let network = archive.get_network();
            evidence.add_block(&network, request.batch, request.index, &block, &entries);
        }
    }
    evidence
}

/// Returns what the blocks at `heights` hold about `indices` of `batch`, if this node has all of them.
pub(super) async fn collect_batch_evidence<H: Host>(
    host: &H,
    batch: u64,
    indices: IndexSet,
    heights: Vec<u64>,
) -> Option<BatchEvidence> {
    let mut evidence = BatchEvidence::default();
    for height in heights {
        let ((block, entries), network) = (load_block(host, height).await?, host.get_network());
        let add_block = move || {
            evidence.add_block(&network, batch, indices, &block, &entries);
            evidence
        };
        evidence = H::run_blocking(add_block).await?;
    }
    Some(evidence)
}

async fn load_block(archive: &impl Archive, height: u64) -> Option<(CertifiedBlock, Vec<Bytes>)> {
    let signed = archive.read_signed_result(height).await?;
    let result = BlockResult::from_stored(&signed.result).ok()?;
    Some((CertifiedBlock::new(result, signed.signature), archive.read_entries(height).await?))
}

pub(super) async fn collect_reaudit_votes<H: Host>(
    host: Arc<H>,
    request: VoteRequest,
) -> Option<Bytes> {
    let mut votes = Vec::new();
    for &height in request.heights.iter().take(VoteRequest::MAX_VOTE_COUNT) {
        let segments = host.segments().clone();
        let entries = match host.read_entries(height).await {
            Some(entries) => entries,
            None => H::run_blocking(move || segments.read_reaudit_votes(height)).await??,
        };
        votes.extend(request.extract_votes(&entries));
        votes.truncate(VoteRequest::MAX_VOTE_COUNT);
    }
    Some(Message::ReauditVotes { request_id: request.request_id, votes }.to_frame())
}

/// Ends the reply at the first block that this node lacks, or after [`MAX_LEAF_BYTES`].
pub(super) async fn collect_leaves(
    host: Arc<impl Host>,
    request_id: u64,
    heights: Vec<u64>,
) -> Option<Bytes> {
    let (mut blocks, mut byte_count) = (Vec::new(), 0);
    for height in heights {
        let Some(block) = load_leaves(&*host, height).await else { break };
        byte_count += block.block.result.len() + size_of_val(&block.leaves[..]);
        blocks.push(block);
        if byte_count >= MAX_LEAF_BYTES {
            break;
        }
    }
    Some(Message::Leaves { request_id, blocks }.to_frame())
}

async fn load_leaves<H: Host>(host: &H, height: u64) -> Option<BlockLeaves> {
    let block = host.read_signed_result(height).await?;
    let entries = host.read_entries(height).await?;
    H::run_blocking(move || BlockLeaves::extract(block, &entries)).await?
}
