//! A puncturable key: one key for each row of a chunk, from a Goldreich-Goldwasser-Micali tree.
//!
//! Only the roots of the maximal subtrees whose leaves are all live are stored. Erasing a row
//! replaces the root above it by the siblings on its path, so its key can no longer be derived.
//!
//! Child `b` of node `x` is `H(x ^ b)`, and block `i` of the keystream of leaf `x` is `H(x ^ i)`,
//! where `H(y) = AES(salt, y) ^ y`. The salt need not be secret; it confines a multi-target search
//! to one tree.

use aes::Aes128Enc;
use aes::cipher::consts::U16;
use aes::cipher::{
    Array, BlockCipherEncBackend, BlockCipherEncClosure, BlockCipherEncrypt, BlockSizeUser, KeyInit,
};
use zeroize::Zeroizing;

use crate::secret_bytes::SecretBytes;
use crate::segment::generate_random_bytes;

/// The most leaves of a tree.
pub(super) const MAX_LEAF_COUNT: usize = 1 << MAX_LEVEL;
const MAX_LEVEL: usize = 12;
const KEY_BYTES: usize = 16;

/// The subtree over the leaves `start..start + 2^level`.
#[derive(Clone, Copy, Default)]
struct Node {
    start: usize,
    level: usize,
}

/// Enumerates the maximal subtrees of live leaves, from left to right.
#[derive(Default)]
struct Cover {
    start: usize,
    /// The end of the run of live leaves that contains `start`.
    run_end: usize,
}

impl Cover {
    fn next_node(&mut self, is_live: &[bool]) -> Option<Node> {
        if self.start == self.run_end {
            self.start += is_live[self.start..].iter().position(|&is_live| is_live)?;
            let run = is_live[self.start..].iter().take_while(|&&is_live| is_live);
            self.run_end = self.start + run.count();
        }
        let level = self.start.trailing_zeros().min((self.run_end - self.start).ilog2()) as usize;
        self.start += 1 << level;
        Some(Node { start: self.start - (1 << level), level })
    }
}

/// A tree with a cursor. Leaves are used in ascending order, which amortizes the derivation.
pub(super) struct KeyTree {
    cipher: Aes128Enc,
    cursor: Cursor,
}

struct Cursor {
    is_live: Vec<bool>,
    /// The salt, the bitmap of live leaves, then the key of each node of the cover.
    encoding: SecretBytes,
    cover: Cover,
    next_key_offset: usize,
    /// The node that was derived last, and by level the keys from it up to the cover.
    last_node: Node,
    path: Zeroizing<[u128; MAX_LEVEL + 1]>,
}

impl KeyTree {
    /// Draws a tree with keys for the leaves that are set in `is_live`.
    pub(super) fn generate(is_live: &[bool]) -> Self {
        let (mut encoding, nodes) = start_encoding(generate_random_bytes(), is_live);
        let length = encoding.len();
        encoding.resize(length + KEY_BYTES * nodes.len(), 0);
        aws_lc_rs::rand::fill(&mut encoding[length..]).expect("the system random source failed");
        Self::decode(encoding, is_live.len()).expect("the encoding is well-formed")
    }

    /// Reads the output of [`Self::as_bytes`] or [`Self::puncture`].
    pub(super) fn decode(encoding: SecretBytes, leaf_count: usize) -> Option<Self> {
        let (salt, rest) = encoding.split_first_chunk::<KEY_BYTES>()?;
        let bitmap = rest.get(..leaf_count.div_ceil(8)).filter(|_| leaf_count <= MAX_LEAF_COUNT)?;
        let cipher = Aes128Enc::new(salt.into());
        let cursor = Cursor {
            is_live: (0..leaf_count).map(|leaf| bitmap[leaf / 8] >> (leaf % 8) & 1 == 1).collect(),
            cover: Cover::default(),
            next_key_offset: KEY_BYTES + bitmap.len(),
            last_node: Node::default(),
            path: Zeroizing::default(),
            encoding,
        };
        Some(Self { cipher, cursor })
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.cursor.encoding
    }

    /// For each leaf, whether its key exists.
    pub(super) fn live_leaves(&self) -> &[bool] {
        &self.cursor.is_live
    }

    /// Encrypts or decrypts `bytes` with the key of `leaf`, which is live and not below the leaf of
    /// the previous call.
    pub(super) fn apply_keystream(&mut self, leaf: usize, bytes: &mut [u8]) {
        assert!(self.live_leaves()[leaf], "leaf {leaf} is erased");
        let task = Task::ApplyKeystream(leaf, bytes);
        self.cipher.encrypt_with_backend(Derivation(&mut self.cursor, task));
    }

    /// Encodes the tree without the keys of `erased_leaves`. The cursor must be unused. Returns
    /// `None` if no leaf remains.
    pub(super) fn puncture(&mut self, erased_leaves: &[usize]) -> Option<SecretBytes> {
        let mut is_live = self.live_leaves().to_vec();
        erased_leaves.iter().for_each(|&leaf| is_live[leaf] = false);
        let salt = *self.as_bytes().first_chunk().expect("the encoding starts with the salt");
        let (mut encoding, nodes) = start_encoding(salt, &is_live);
        let task = Task::AppendKeys(&nodes, &mut encoding);
        self.cipher.encrypt_with_backend(Derivation(&mut self.cursor, task));
        (!nodes.is_empty()).then_some(encoding)
    }
}

/// Returns an encoding that lacks its keys, and the nodes that they belong to.
fn start_encoding(salt: [u8; KEY_BYTES], is_live: &[bool]) -> (SecretBytes, Vec<Node>) {
    let mut cover = Cover::default();
    let nodes: Vec<_> = std::iter::from_fn(|| cover.next_node(is_live)).collect();
    let length = KEY_BYTES * (1 + nodes.len()) + is_live.len().div_ceil(8);
    let mut encoding = SecretBytes(Vec::with_capacity(length));
    encoding.extend(salt);
    let pack_bits = |bits: &[bool]| bits.iter().rfold(0, |byte, &bit| byte << 1 | u8::from(bit));
    encoding.extend(is_live.chunks(8).map(pack_bits));
    (encoding, nodes)
}

enum Task<'a> {
    ApplyKeystream(usize, &'a mut [u8]),
    AppendKeys(&'a [Node], &'a mut Vec<u8>),
}

/// Runs a whole task inside one selection of the AES backend, which costs several blocks.
struct Derivation<'a>(&'a mut Cursor, Task<'a>);

impl BlockSizeUser for Derivation<'_> {
    type BlockSize = U16;
}

impl BlockCipherEncClosure for Derivation<'_> {
    #[inline(always)]
    fn call<B: BlockCipherEncBackend<BlockSize = U16>>(self, backend: &B) {
        match self {
            Self(cursor, Task::ApplyKeystream(leaf, bytes)) => {
                let key = cursor.derive_key(backend, Node { start: leaf, level: 0 });
                let (blocks, tail) = bytes.as_chunks_mut();
                for (index, block) in blocks.iter_mut().enumerate() {
                    let keystream = hash_block(backend, key ^ index as u128);
                    *block = (u128::from_le_bytes(*block) ^ keystream).to_le_bytes();
                }
                let keystream = hash_block(backend, key ^ blocks.len() as u128).to_le_bytes();
                tail.iter_mut().zip(keystream).for_each(|(byte, mask)| *byte ^= mask);
            }
            Self(cursor, Task::AppendKeys(nodes, output)) => {
                for &node in nodes {
                    output.extend(cursor.derive_key(backend, node).to_le_bytes());
                }
            }
        }
    }
}

#[inline(always)]
fn hash_block(backend: &impl BlockCipherEncBackend<BlockSize = U16>, input: u128) -> u128 {
    let mut block = Array(input.to_le_bytes());
    backend.encrypt_block((&mut block).into());
    u128::from_le_bytes(block.0) ^ input
}

impl Cursor {
    /// Returns the key of `node`, whose leaves are live and not before the previous node's.
    #[inline(always)]
    fn derive_key(
        &mut self,
        backend: &impl BlockCipherEncBackend<BlockSize = U16>,
        node: Node,
    ) -> u128 {
        while self.cover.start <= node.start {
            self.last_node = self.cover.next_node(&self.is_live).expect("the node is live");
            let key = self.encoding[self.next_key_offset..].first_chunk();
            self.path[self.last_node.level] = u128::from_le_bytes(*key.expect("a node has a key"));
            self.next_key_offset += KEY_BYTES;
        }
        let fork_level = usize::BITS - (node.start ^ self.last_node.start).leading_zeros();
        for level in (node.level..self.last_node.level.max(fork_level as usize)).rev() {
            let side = (node.start >> level & 1) as u128;
            self.path[level] = hash_block(backend, self.path[level + 1] ^ side);
        }
        self.last_node = node;
        self.path[node.level]
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn read_keystream(tree: &mut KeyTree, leaf: usize) -> [u8; 150] {
        let mut keystream = [0; 150];
        tree.apply_keystream(leaf, &mut keystream);
        keystream
    }

    /// Expands every stored key to the depth of the tree, whatever the bitmap says.
    fn list_derivable_keys(tree: &KeyTree) -> HashSet<u128> {
        let stored_keys = tree.as_bytes()[tree.cursor.next_key_offset..].as_chunks().0;
        let mut level_keys: Vec<_> =
            stored_keys.iter().map(|&key| u128::from_le_bytes(key)).collect();
        let mut keys = HashSet::new();
        for _ in 0..=tree.live_leaves().len().ilog2() {
            keys.extend(level_keys.iter().copied());
            let inputs = level_keys.iter().flat_map(|key| [*key, key ^ 1]);
            let hash = |input: u128| {
                let mut block = Array(input.to_le_bytes());
                tree.cipher.encrypt_block(&mut block);
                u128::from_le_bytes(block.0) ^ input
            };
            level_keys = inputs.map(hash).collect();
        }
        keys
    }

    #[test]
    fn puncturing_removes_exactly_the_keys_of_the_erased_leaves() {
        for seed in 0..40 {
            let rng = &mut StdRng::seed_from_u64(seed);
            let leaf_count = rng.random_range(1..150);
            let mut encoding = KeyTree::generate(&vec![true; leaf_count]).cursor.encoding;
            let open =
                |encoding: &SecretBytes| KeyTree::decode(encoding.clone(), leaf_count).unwrap();
            let read_leaf = |leaf| {
                let tree = &mut open(&encoding);
                let keystream = read_keystream(tree, leaf);
                (tree.cursor.path[0], keystream)
            };
            let expected: Vec<_> = (0..leaf_count).map(read_leaf).collect();
            let blocks: HashSet<_> =
                expected.iter().flat_map(|leaf| leaf.1.chunks_exact(16)).collect();
            assert_eq!(blocks.len(), 9 * leaf_count, "seed {seed}: a keystream block repeats");
            let mut erased = Vec::new();
            loop {
                erased.extend((0..leaf_count).filter(|_| rng.random_ratio(1, 3)));
                let Some(punctured) = open(&encoding).puncture(&erased) else { break };
                encoding = punctured;
                let mut tree = open(&encoding);
                let derivable_keys = list_derivable_keys(&tree);
                for (leaf, (key, keystream)) in expected.iter().enumerate() {
                    assert_eq!(
                        derivable_keys.contains(key),
                        !erased.contains(&leaf),
                        "seed {seed}"
                    );
                    if !erased.contains(&leaf) && rng.random() {
                        assert_eq!(read_keystream(&mut tree, leaf), *keystream, "seed {seed}");
                    }
                }
            }
            assert_eq!(HashSet::<_>::from_iter(erased).len(), leaf_count, "seed {seed}");
        }
    }
}
