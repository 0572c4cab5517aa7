//! A block as its leader sends it. Entries that their authors sent to every node appear as digests, so
//! a proposal is small whatever the load, and needs neither the leader's uplink nor an open TCP window.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_crypto::Digest;
use futures::FutureExt;
use tokio::task::AbortHandle;

use crate::ConsensusError;
use crate::block::{HashedBlock, hash_entry};
use crate::chain::Candidate;
use crate::messages::{EntrySelection, Proposal, Request, Response};
use crate::network::Receiver;
use crate::node::Node;
use crate::peer::PeerKey;

/// How often the mempool is searched for an entry that is still on its way.
const SEARCH_INTERVAL: Duration = Duration::from_millis(2);
/// A block that is still incomplete after this long is fetched once it is notarized.
const COMPLETION_TIMEOUT: Duration = Duration::from_secs(3);
/// A fetch that delays a vote by less is not reported.
const MIN_REPORTED_DELAY: Duration = Duration::from_millis(10);

struct PartialBlock {
    hashed: HashedBlock,
    /// The index and the digest of each entry that `hashed` lacks, in ascending order.
    missing: Vec<(usize, Digest)>,
}

impl PartialBlock {
    /// Returns the block with its true digests, unless the references are out of range or of order.
    fn from_proposal(proposal: Proposal) -> Option<Self> {
        let Proposal { block, references: missing } = proposal;
        let is_ascending = missing.is_sorted_by(|left, right| left.0 < right.0);
        let mut digests: Vec<_> = block.entries.iter().map(|entry| hash_entry(entry)).collect();
        for &(index, digest) in &missing {
            *digests.get_mut(index)? = digest;
        }
        let hashed = HashedBlock::with_entry_digests(block, digests);
        is_ascending.then_some(Self { hashed, missing })
    }

    /// Adds the missing entries that `find_entry` has, and returns whether the block is whole.
    fn add_entries(&mut self, find_entry: impl Fn(&Digest) -> Option<Bytes>) -> bool {
        let entries = &mut self.hashed.block.entries;
        (self.missing)
            .retain(|(index, digest)| find_entry(digest).map(|it| entries[*index] = it).is_none());
        self.missing.is_empty()
    }

    fn search_mempool(&mut self, node: &Node) -> bool {
        let state = node.scheduler.lock();
        self.add_entries(|digest| state.mempool.find_local_entry(digest))
    }

    fn select_missing(&self) -> EntrySelection {
        EntrySelection::new(self.hashed.digest, self.missing.iter().map(|&(index, _)| index))
    }
}

pub async fn receive_proposals(
    node: Arc<Node>,
    mut receiver: Receiver<Proposal>,
) -> Result<(), ConsensusError> {
    let mut completions = HashMap::<PeerKey, AbortHandle>::new();
    loop {
        let (peer, proposal) = receiver.receive().await?;
        let Some(mut partial) = PartialBlock::from_proposal(proposal) else { continue };
        if partial.search_mempool(&node) {
            insert_block(&node, peer, partial.hashed);
        } else {
            let task = tokio::spawn(complete_block(node.clone(), peer.clone(), partial));
            completions.insert(peer, task.abort_handle()).inspect(AbortHandle::abort);
        }
    }
}

/// Waits for the missing entries of `partial`, and meanwhile asks its `leader` for them.
async fn complete_block(node: Arc<Node>, leader: PeerKey, mut partial: PartialBlock) {
    let started_at = Instant::now();
    // It is sent when it is first polled, which follows the first search.
    let fetch = node.send_request(leader.clone(), Request::Entries(partial.select_missing()));
    let mut fetch = std::pin::pin!(fetch.fuse());
    tokio::time::sleep(SEARCH_INTERVAL).await;
    while !partial.search_mempool(&node) {
        if started_at.elapsed() >= COMPLETION_TIMEOUT {
            return;
        }
        let response = tokio::time::timeout(SEARCH_INTERVAL, &mut fetch).await;
        if let Ok(Some(Response::Entries(entries))) = response
            && !partial.search_mempool(&node)
        {
            if started_at.elapsed() >= MIN_REPORTED_DELAY {
                node.metrics.delayed_proposals.inc();
                node.send_notice(&leader, Request::RecordDelay(partial.select_missing()));
            }
            let fetched: HashMap<_, _> =
                entries.into_iter().map(|it| (hash_entry(&it), it)).collect();
            partial.add_entries(|digest| fetched.get(digest).cloned());
        }
    }
    insert_block(&node, leader, partial.hashed);
}

fn insert_block(node: &Node, peer: PeerKey, hashed: HashedBlock) {
    if hashed.block.is_within_limits() {
        node.chain.insert_unrequested(peer, Candidate::new(hashed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::Block;
    use crate::codec;

    #[test]
    fn proposal_omits_broadcast_entries_and_resolves_only_with_all_of_them() {
        let entries: Vec<Bytes> = (0..3).map(|byte| vec![byte; 10_000].into()).collect();
        let block = Block { entries: entries.clone(), ..Block::create_genesis(Digest([7; 32])) };
        let hashed = HashedBlock::new(block);
        let mut proposal = Proposal::new(&hashed, |index| index != 1);
        assert!(codec::encode(&proposal).len() < 10_200);
        let mut partial = PartialBlock::from_proposal(proposal.clone()).unwrap();
        assert_eq!(partial.hashed.digest, hashed.digest);
        for (known, expected_missing) in [(&entries[1..], &[0][..]), (&entries[..1], &[])] {
            let find = |digest: &Digest| known.iter().find(|it| hash_entry(it) == *digest).cloned();
            assert_eq!(partial.add_entries(find), expected_missing.is_empty());
            assert_eq!(Vec::from_iter(partial.select_missing().list_indices()), expected_missing);
        }
        assert_eq!(partial.hashed.block, hashed.block);
        for index in [0, 3] {
            proposal.references[1].0 = index;
            assert!(PartialBlock::from_proposal(proposal.clone()).is_none());
        }
    }
}
