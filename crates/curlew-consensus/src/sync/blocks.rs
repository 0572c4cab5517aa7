//! Fetches blocks that consensus has notarized or finalized.

use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::Digest;

use crate::block::HashedBlock;
use crate::chain::Candidate;
use crate::messages::{Request, Response};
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
        let lowest_height = height.map_or(u64::MAX, |_| node.chain.get_executed_height() + 1);
        let request = Request::Ancestors { digest, height, lowest_height };
        node.fetch(request, |response| verify_ancestors(response, digest)).await
    };
    let candidates = tokio::select! {
        biased;
        candidate = node.chain.wait_for(digest) => return candidate,
        candidates = fetch => candidates,
    };
    let candidates: Vec<_> = candidates.into_iter().map(|c| node.chain.insert(c)).collect();
    let (first, task_node) = (candidates[0].clone(), node.clone());
    // Storing lets the chain release the bodies, so a long gap needs little memory.
    let outcome = run_blocking(move || {
        candidates.iter().try_for_each(|c| task_node.chain.store(c, &task_node.archive).map(drop))
    });
    node.check_storage(outcome.await);
    first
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
