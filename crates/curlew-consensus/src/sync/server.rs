//! Answers the requests of other ledger nodes.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Digest;
use tokio::sync::Semaphore;

use super::MAX_HISTORY_REQUESTS;
use crate::ConsensusError;
use crate::block::HashedBlock;
use crate::messages::{
    EntrySelection, Envelope, FULL_RESPONSE_BYTES, MAX_RESPONSE_ITEMS, Request, Response,
    TARGET_RESPONSE_BYTES,
};
use crate::network::Receiver;
use crate::node::Node;
use crate::peer::PeerKey;
use crate::storage::Record;

/// Further requests from the same peer are dropped.
const MAX_CONCURRENT_REQUESTS: usize = MAX_HISTORY_REQUESTS + 2;

pub async fn serve_requests(
    node: Arc<Node>,
    mut receiver: Receiver<Envelope<Request>>,
) -> Result<(), ConsensusError> {
    let mut semaphores = HashMap::<PeerKey, Arc<Semaphore>>::new();
    loop {
        let (peer, Envelope { id, body }) = receiver.receive().await?;
        // Each permit holds a reference, so this removes the peers without a request in progress.
        semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
        let semaphore = semaphores
            .entry(peer.clone())
            .or_insert_with(|| Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS)));
        let permit = semaphore.clone().try_acquire_owned();
        let (node, is_in_memory) = (node.clone(), matches!(body, Request::Progress { .. }));
        let respond = move || {
            if let Some(body) = node.check_storage(create_response(&node, &peer, body)) {
                node.senders.responses.send(&peer, &Envelope { id, body });
            }
        };
        if is_in_memory {
            respond();
        } else if let Ok(permit) = permit {
            tokio::task::spawn_blocking(move || {
                respond();
                drop(permit);
            });
        }
    }
}

fn create_response(node: &Node, peer: &PeerKey, request: Request) -> io::Result<Response> {
    Ok(match request {
        Request::Status => Response::Status(node.progress.get_status(&node.scheduler, peer)),
        Request::Entries(selection) => Response::Entries(find_entries(&selection, node)),
        Request::RecordDelay(selection) => {
            record_delay(&selection, node, peer);
            Response::Recorded
        }
        Request::Progress { epoch } => {
            let committee = node.get_committee();
            let handover = committee.handover.as_ref().filter(|_| committee.epoch > epoch);
            let height = node.chain.get_executed_height();
            Response::Progress { height, handover: handover.cloned().map(Box::new) }
        }
        Request::Ancestors { digest, height, lowest_height } => {
            let mut next = (digest, height);
            collect_records(lowest_height, TARGET_RESPONSE_BYTES, || {
                let record = find_block(node, next.0, next.1)?;
                if let Some(Record { block, .. }) = &record {
                    next = (block.header.parent, block.header.height.checked_sub(1));
                }
                Ok(record)
            })?
        }
        Request::History { mut height, lowest_height } => {
            collect_records(lowest_height, FULL_RESPONSE_BYTES, || {
                let pair = node.read_record(height)?;
                height = height.saturating_sub(1);
                Ok(pair.map(|(block, commit)| Record { block, commit: Some(commit) }))
            })?
        }
        Request::Signatures { height } => {
            let mut signatures = Vec::new();
            for height in height..height.saturating_add(MAX_RESPONSE_ITEMS as u64) {
                match node.read_commit(height)?.and_then(|commit| commit.certification) {
                    Some(certification) => signatures.push(certification.signature),
                    None => break,
                }
            }
            Response::Signatures(signatures)
        }
        Request::Application(request) => Response::Application((node.config.serve_peer)(request)),
        Request::Snapshots => Response::Snapshots(node.snapshots.list()),
        Request::SnapshotChunk { height, offset } => {
            let chunk = node.snapshots.read_chunk(
                peer.as_ref(),
                height,
                offset,
                TARGET_RESPONSE_BYTES as u64,
            )?;
            Response::SnapshotChunk(chunk.unwrap_or_default().into())
        }
    })
}

/// Collects records of descending height until one is missing or the response is full.
fn collect_records(
    lowest_height: u64,
    full_bytes: usize,
    mut read_next: impl FnMut() -> io::Result<Option<Record>>,
) -> io::Result<Response> {
    let (mut records, mut byte_count) = (Vec::new(), 0);
    while records.len() < MAX_RESPONSE_ITEMS
        && byte_count < full_bytes
        && let Some(record) = read_next()?
    {
        byte_count += record.count_payload_bytes();
        let is_last = record.block.header.height <= lowest_height;
        records.push(record);
        if is_last {
            break;
        }
    }
    Ok(Response::Records(records))
}

fn find_block(node: &Node, digest: Digest, height: Option<u64>) -> io::Result<Option<Record>> {
    let block = match (node.chain.get(&digest), height) {
        (Some(candidate), _) => Some(candidate.load(&node.archive)?.block.clone()),
        (None, Some(height)) => node
            .read_block(height)?
            .map(HashedBlock::new)
            .filter(|b| b.digest == digest)
            .map(|b| b.block),
        (None, None) => None,
    };
    Ok(block.map(|block| Record { block, commit: None }))
}

/// Returns the entries, or none if their block is no longer in memory.
fn find_entries(selection: &EntrySelection, node: &Node) -> Vec<Bytes> {
    let body = node.chain.get(&selection.digest).and_then(|candidate| candidate.get_cached_body());
    let find_entry = |index| body.as_ref()?.block.entries.get(index).cloned();
    selection.list_indices().map_while(find_entry).collect()
}

/// Records that `voter` had to fetch the entries from this node.
fn record_delay(selection: &EntrySelection, node: &Node, voter: &PeerKey) {
    let (committee, absent_count) = (node.get_committee(), node.count_absent_peers());
    let spare_count = committee.fault_tolerance().saturating_sub(absent_count);
    if let Some(voter) = committee.find_index(voter) {
        let references = &mut node.scheduler.lock().references;
        references.record_delay(voter, selection.digest, selection.list_indices(), spare_count);
    }
}
