//! Downloads a snapshot whose hash more peers report than may be Byzantine.
//!
//! Without one, the node executes the blocks and signs their results. An earlier release may have
//! executed the oldest blocks under other rules, so this node's share and f Byzantine ones would
//! certify a second history. A node therefore starts from the genesis, or from such a
//! release's snapshot, only if a whole quorum has no later one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;

use crate::committee::ValidatorSet;
use crate::messages::{Request, Response, TARGET_RESPONSE_BYTES};
use crate::node::Node;
use crate::peer::PeerKey;
use crate::storage::SnapshotInfo;

/// Once a snapshot qualifies, how long the remaining peers have to report a newer one.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(100);
/// Without a decision or a further report for this long, the peers are asked again.
const POLL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A reconnection loses a request, which must not discard the chunks before it.
const MAX_CHUNK_ATTEMPT_COUNT: usize = 3;

type Reports = BTreeMap<SnapshotInfo, BTreeSet<usize>>;

/// Returns the height and payload of the latest snapshot above `min_height`, or `None` if a quorum
/// has none in common. Giving up sooner would make the caller replay all history. With
/// `has_earlier_rules`, `None` takes a quorum without any such snapshot.
pub async fn download_snapshot(
    node: &Node,
    min_height: u64,
    has_earlier_rules: bool,
) -> Option<(u64, Vec<u8>)> {
    let _guard = node.snapshot_download.lock().await;
    loop {
        let committee = node.get_committee();
        let Some(reports) = collect_reports(node, &committee, min_height, has_earlier_rules).await
        else {
            tokio::time::sleep(RETRY_DELAY).await;
            continue;
        };
        let (info, peer_indexes) = select_snapshot(&reports, committee.fault_tolerance())?;
        for &peer_index in peer_indexes {
            match download_payload(node, &committee.keys[peer_index], info).await {
                Some(payload) => return Some((info.height, payload)),
                None => tracing::warn!(peer_index, info.height, "a snapshot download failed"),
            }
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Returns `None` if the reports neither agree on a snapshot nor permit a replay.
async fn collect_reports(
    node: &Node,
    committee: &ValidatorSet,
    min_height: u64,
    has_earlier_rules: bool,
) -> Option<Reports> {
    let may_diverge = has_earlier_rules || node.chain.get_executed_height() == 0;
    let mut responses = node.poll_peers(committee, Request::Snapshots);
    // The count of the nodes that permit a replay includes this one.
    let (mut reports, mut replay_count, mut timeout) = (Reports::new(), 1, POLL_TIMEOUT);
    let is_decided = |reports: &Reports, replay_count| {
        replay_count >= committee.quorum()
            || select_snapshot(reports, committee.fault_tolerance()).is_some()
    };
    while let Ok(Some((peer, response))) = tokio::time::timeout(timeout, responses.next()).await {
        let Response::Snapshots(mut snapshots) = response else { continue };
        snapshots.retain(|info| info.height > min_height);
        replay_count += usize::from(!may_diverge || snapshots.is_empty());
        for info in snapshots {
            reports.entry(info).or_default().extend(committee.find_index(&peer));
        }
        if is_decided(&reports, replay_count) {
            timeout = STRAGGLER_TIMEOUT;
        }
    }
    is_decided(&reports, replay_count).then_some(reports)
}

fn select_snapshot(
    reports: &Reports,
    fault_tolerance: usize,
) -> Option<(&SnapshotInfo, &BTreeSet<usize>)> {
    reports.iter().rfind(|(_, peer_indexes)| peer_indexes.len() > fault_tolerance)
}

async fn download_payload(node: &Node, peer: &PeerKey, info: &SnapshotInfo) -> Option<Vec<u8>> {
    let mut payload = Vec::new();
    for offset in (0..info.byte_count).step_by(TARGET_RESPONSE_BYTES) {
        let request = Request::SnapshotChunk { height: info.height, offset };
        let expected_bytes = (info.byte_count - offset).min(TARGET_RESPONSE_BYTES as u64);
        let mut response = None;
        for _ in 0..if offset == 0 { 1 } else { MAX_CHUNK_ATTEMPT_COUNT } {
            if response.is_none() {
                response = node.send_request(peer.clone(), request.clone()).await;
            }
        }
        match response? {
            Response::SnapshotChunk(chunk) if chunk.len() as u64 == expected_bytes => {
                payload.extend_from_slice(&chunk);
            }
            _ => return None,
        }
    }
    (SnapshotInfo::compute(info.height, &payload) == *info).then_some(payload)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn newer_snapshot_from_byzantine_peers_alone_is_not_selected() {
        let [oldest, honest, forged] =
            [10, 20, 30].map(|height| SnapshotInfo::compute(height, b""));
        let reports = Reports::from([
            (oldest, (3..11).collect()),
            (honest, (3..7).collect()),
            (forged, (0..3).collect()),
        ]);
        assert_eq!(select_snapshot(&reports, 3).unwrap().0, &honest);
    }
}
