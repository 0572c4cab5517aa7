//! Blocks as they are voted on, sent and stored.

use bytes::Bytes;
use curlew_crypto::{Digest, Hasher};
pub use curlew_ordering::{
    MAX_BLOCK_BYTES, MAX_BLOCK_ENTRIES, MAX_ELAPSED_MS, MAX_ENTRY_BYTES, MAX_SENT_BYTES, hash_entry,
};
use serde::{Deserialize, Serialize};

use crate::OrderedBlock;
use crate::codec::{self, deserialize_bounded};

/// Holds a dealing and an approval from every node.
const MAX_KEY_MESSAGE_BYTES: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    pub epoch: u64,
    pub view: u64,
    /// The height in the chain, which unlike the application's counts key generation blocks.
    pub height: u64,
    pub parent: Digest,
    /// The proposer's [`Peer::id`](crate::Peer::id).
    pub proposer: u16,
    pub elapsed_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub header: Header,
    /// The proposer's contribution to key generation or resharing; otherwise empty.
    pub key_message: Bytes,
    #[serde(deserialize_with = "deserialize_bounded::<MAX_BLOCK_ENTRIES, _, _>")]
    pub entries: Vec<Bytes>,
}

impl Block {
    pub fn create_genesis(network_id: Digest) -> Self {
        let header =
            Header { epoch: 0, view: 0, height: 0, parent: network_id, proposer: 0, elapsed_ms: 0 };
        Self { header, key_message: Bytes::new(), entries: Vec::new() }
    }

    pub fn count_entry_bytes(&self) -> usize {
        self.entries.iter().map(Bytes::len).sum()
    }

    pub fn is_within_limits(&self) -> bool {
        self.header.elapsed_ms <= MAX_ELAPSED_MS
            && self.key_message.len() <= MAX_KEY_MESSAGE_BYTES
            && self.count_entry_bytes() <= MAX_BLOCK_BYTES
            && self.entries.iter().all(|entry| entry.len() <= MAX_ENTRY_BYTES)
    }

    pub fn to_ordered(&self, application_height: u64) -> OrderedBlock {
        OrderedBlock {
            height: application_height,
            epoch: self.header.epoch,
            proposer: self.header.proposer,
            elapsed_ms: self.header.elapsed_ms,
            entries: self.entries.clone(),
        }
    }
}

/// A block with its hashes. The mempool deduplicates by the entry digests that the block digest
/// covers, so a voter hashes each byte once.
#[derive(Debug)]
pub struct HashedBlock {
    pub block: Block,
    pub digest: Digest,
    pub entry_digests: Vec<Digest>,
}

impl HashedBlock {
    pub fn new(block: Block) -> Self {
        let entry_digests = block.entries.iter().map(|entry| hash_entry(entry)).collect();
        Self::with_entry_digests(block, entry_digests)
    }

    pub fn with_entry_digests(block: Block, entry_digests: Vec<Digest>) -> Self {
        let mut hasher = Hasher::new("consensus/block")
            .chain(codec::encode(&(block.header, &block.key_message)));
        entry_digests.iter().for_each(|digest| hasher.update(digest));
        Self { block, digest: hasher.finish(), entry_digests }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn create_block(entries: Vec<Vec<u8>>) -> Block {
        let entries = entries.into_iter().map(Bytes::from).collect();
        Block { entries, ..Block::create_genesis(Digest([7; 32])) }
    }

    #[test]
    fn decoder_rejects_too_many_entries() {
        let decode =
            |count| codec::decode::<Block>(&codec::encode(&create_block(vec![vec![]; count])));
        assert!(decode(MAX_BLOCK_ENTRIES).is_some());
        assert!(decode(MAX_BLOCK_ENTRIES + 1).is_none());
    }

    #[test]
    fn oversized_entries_and_blocks_exceed_the_limits() {
        assert!(create_block(vec![vec![0; MAX_ENTRY_BYTES]; 12]).is_within_limits());
        assert!(!create_block(vec![vec![0; MAX_ENTRY_BYTES]; 13]).is_within_limits());
        assert!(!create_block(vec![vec![0; MAX_ENTRY_BYTES + 1]]).is_within_limits());
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn changed_encoding_is_rejected_or_changes_the_digest(
            entries: Vec<Vec<u8>>,
            index: prop::sample::Index,
            mask in 1..=u8::MAX,
        ) {
            let original = HashedBlock::new(create_block(entries));
            let mut encoding = codec::encode(&original.block);
            prop_assert_eq!(codec::decode(&encoding), Some(original.block.clone()));
            *index.get_mut(&mut encoding) ^= mask;
            if let Some(changed) = codec::decode::<Block>(&encoding) {
                prop_assert_ne!(HashedBlock::new(changed).digest, original.digest);
            }
        }
    }
}
