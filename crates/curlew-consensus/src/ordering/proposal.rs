//! A block as its leader sends it. Entries that their authors sent to every node appear as digests, so
//! a proposal is small whatever the load, and needs neither the leader's uplink nor an open TCP window.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_crypto::Digest;
use serde::{Deserialize, Serialize};
use tokio::task::AbortHandle;

use crate::block::{Block, HashedBlock, hash_entry};
use crate::chain::Candidate;
use crate::codec::deserialize_bounded;
use crate::network::{PeerKey, Receiver};
use crate::node::Node;
use crate::sync::request_block;
use crate::{ConsensusError, MAX_BLOCK_ENTRIES};

/// How often the mempool is searched for an entry that is still on its way.
const SEARCH_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The referenced entries are empty.
    block: Block,
    /// The index and the digest of each referenced entry.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_BLOCK_ENTRIES, _, _>")]
    references: Vec<(usize, Digest)>,
}

impl From<Block> for Proposal {
    fn from(block: Block) -> Self {
        Self { block, references: Vec::new() }
    }
}

impl Proposal {
    /// Replaces the entries of `hashed` whose digests satisfy `is_broadcast` with references.
    pub fn new(hashed: &HashedBlock, is_broadcast: impl Fn(&Digest) -> bool) -> Self {
        let digests = hashed.entry_digests.iter().copied().enumerate();
        let references: Vec<_> = digests.filter(|(_, digest)| is_broadcast(digest)).collect();
        let mut block = hashed.block.clone();
        references.iter().for_each(|&(index, _)| block.entries[index] = Bytes::new());
        Self { block, references }
    }

    /// Returns the block with its true digests and empty referenced entries, unless an index is invalid.
    fn hash_block(&self) -> Option<HashedBlock> {
        let mut digests: Vec<_> =
            self.block.entries.iter().map(|entry| hash_entry(entry)).collect();
        for &(index, digest) in &self.references {
            *digests.get_mut(index)? = digest;
        }
        Some(HashedBlock::with_entry_digests(self.block.clone(), digests))
    }

    /// Returns the whole block if `find_entry` has every referenced entry.
    fn resolve_block(&self, find_entry: impl Fn(&Digest) -> Option<Bytes>) -> Option<HashedBlock> {
        let entries: Option<Vec<_>> =
            self.references.iter().map(|(_, it)| find_entry(it)).collect();
        let (entries, mut hashed) = (entries?, self.hash_block()?);
        for (&(index, _), entry) in self.references.iter().zip(entries) {
            hashed.block.entries[index] = entry;
        }
        Some(hashed)
    }

    fn resolve_from_mempool(&self, node: &Node) -> Option<HashedBlock> {
        self.resolve_block(|digest| node.scheduler.lock().mempool.find_local_entry(digest))
    }
}

pub async fn receive_proposals(
    node: Arc<Node>,
    mut receiver: Receiver<Proposal>,
) -> Result<(), ConsensusError> {
    let mut completions = HashMap::<PeerKey, AbortHandle>::new();
    loop {
        let (peer, proposal) = receiver.receive().await?;
        match proposal.resolve_from_mempool(&node) {
            Some(block) => insert_block(&node, peer, block),
            None => {
                let task = tokio::spawn(complete_proposal(node.clone(), peer.clone(), proposal));
                completions.insert(peer, task.abort_handle()).inspect(AbortHandle::abort);
            }
        }
    }
}

/// Waits for the missing entries of `proposal`, and meanwhile asks its `leader` for the whole block.
async fn complete_proposal(node: Arc<Node>, leader: PeerKey, proposal: Proposal) -> Option<()> {
    let digest = proposal.hash_block()?.digest;
    let search = async {
        loop {
            tokio::time::sleep(SEARCH_INTERVAL).await;
            if let Some(block) = proposal.resolve_from_mempool(&node) {
                return block;
            }
        }
    };
    let fetch = async {
        tokio::time::sleep(SEARCH_INTERVAL).await;
        request_block(&node, leader.clone(), digest).await
    };
    let block = tokio::select! {
        biased;
        block = search => block,
        block = fetch => block?,
    };
    insert_block(&node, leader, block);
    Some(())
}

fn insert_block(node: &Node, peer: PeerKey, hashed: HashedBlock) {
    if hashed.block.is_within_limits() {
        node.chain.insert_unrequested(peer, Candidate::new(hashed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn proposal_omits_broadcast_entries_and_resolves_only_with_all_of_them() {
        let entries: Vec<Bytes> = (0..3).map(|byte| vec![byte; 10_000].into()).collect();
        let block = Block { entries: entries.clone(), ..Block::create_genesis(Digest([7; 32])) };
        let hashed = HashedBlock::new(block);
        let mut proposal = Proposal::new(&hashed, |digest| *digest != hashed.entry_digests[1]);
        assert!(codec::encode(&proposal).len() < 10_200);
        assert_eq!(proposal.hash_block().unwrap().digest, hashed.digest);
        let resolve = |proposal: &Proposal, known: &[Bytes]| {
            let find = |digest: &Digest| known.iter().find(|it| hash_entry(it) == *digest).cloned();
            proposal.resolve_block(find).map(|resolved| resolved.block)
        };
        assert_eq!(resolve(&proposal, &entries), Some(hashed.block));
        assert_eq!(resolve(&proposal, &entries[1..]), None);
        proposal.references[0].0 = 3;
        assert_eq!(resolve(&proposal, &entries), None);
    }
}
