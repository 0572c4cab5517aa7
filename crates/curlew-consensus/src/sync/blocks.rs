//! Fetches blocks that consensus has notarized or finalized.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::Digest;
use tokio::sync::mpsc;

use super::MAX_HISTORY_REQUESTS;
use super::history::{ChainItem, download_history};
use crate::block::{HashedBlock, Header};
use crate::chain::Candidate;
use crate::messages::{Request, Response, TARGET_RESPONSE_BYTES};
use crate::node::Node;
use crate::storage::run_blocking;

/// A certificate can overtake the broadcast of its block by about this much.
const BROADCAST_DELAY: Duration = Duration::from_millis(30);

/// Returns the notarized block `digest`, from a peer if this node lacks it. If `height` is given,
/// the block is an ancestor of a finalized block, and its own ancestors are fetched with it.
pub async fn obtain_block(node: &Arc<Node>, digest: Digest, height: Option<u64>) -> Arc<Candidate> {
    let fetch = async {
        if height.is_none() {
            tokio::time::sleep(BROADCAST_DELAY).await;
        }
        let lowest_height = height.map_or(u64::MAX, |height| {
            let limit = height.saturating_sub(node.get_block_request_limit());
            limit.max(node.chain.get_executed_height()) + 1
        });
        let request = Request::Ancestors { digest, height, lowest_height };
        node.fetch(request, |response| verify_ancestors(response, digest)).await
    };
    let candidates = tokio::select! {
        biased;
        candidate = node.chain.wait_for(digest) => return candidate,
        candidates = fetch => candidates,
    };
    let first = node.chain.insert(candidates[0].clone());
    store_blocks(node, candidates).await;
    first
}

/// Downloads the missing ancestors of the finalized block `child` concurrently, if they take several responses and
/// the peers have executed them. `block_bytes` is an estimate of their size. [`obtain_block`] needs a round
/// trip for each response.
pub async fn prefetch_ancestors(
    node: &Arc<Node>,
    child: &Header,
    block_bytes: usize,
) -> io::Result<()> {
    let heights = node.chain.find_missing_heights(child.height);
    let byte_count = (heights.end - heights.start).saturating_mul(block_bytes as u64);
    if byte_count <= 2 * TARGET_RESPONSE_BYTES as u64
        || heights.end - 1 > node.get_reported_height()
    {
        return Ok(());
    }
    let (sender, mut receiver) = mpsc::channel(MAX_HISTORY_REQUESTS);
    let store = async {
        while let Some(candidates) = receiver.recv().await {
            store_blocks(node, candidates).await;
        }
    };
    let download = download_history(node, heights, child.parent, block_bytes, sender);
    tokio::join!(download, store).0.map(drop)
}

/// Storing lets the chain release the bodies, so a long gap needs little memory.
async fn store_blocks(node: &Arc<Node>, candidates: Vec<Arc<Candidate>>) {
    let candidates: Vec<_> = candidates.into_iter().map(|c| node.chain.insert(c)).collect();
    let task_node = node.clone();
    let outcome = run_blocking(move || {
        candidates.iter().try_for_each(|c| task_node.chain.store(c, &task_node.archive).map(drop))
    });
    node.check_storage(outcome.await);
}

impl ChainItem for Arc<Candidate> {
    fn verify_chain(response: Response, digest: Digest) -> Option<Vec<Self>> {
        verify_ancestors(response, digest)
    }

    fn get_link(&self) -> (u64, Digest) {
        (self.header.height, self.header.parent)
    }
}

/// Returns the blocks of `response` if they are a hash chain that starts at `digest`.
fn verify_ancestors(response: Response, mut digest: Digest) -> Option<Vec<Arc<Candidate>>> {
    let Response::Records(records) = response else { return None };
    let mut candidates = Vec::new();
    for record in records {
        let block = HashedBlock::new(record.block);
        if block.digest != digest {
            return None;
        }
        digest = block.block.header.parent;
        candidates.push(Candidate::new(block));
    }
    (!candidates.is_empty()).then_some(candidates)
}
