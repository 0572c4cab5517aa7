//! The Merkle tree over all segments' batch roots. Each segment keeps the subtrees that it completes.

use std::collections::BTreeMap;
use std::io;

use curlew_crypto::Digest;
use curlew_crypto::merkle::{compute_root, hash_children};
use curlew_messages::codec::Stored;
use curlew_messages::maintenance::JobId;
use curlew_messages::segment::SettledBatch;
use curlew_segments::{BatchChunk, History, Key};
use serde::{Deserialize, Serialize};

/// The value of [`Key::Segment`].
#[derive(Serialize, Deserialize)]
pub(crate) struct SegmentManifest {
    /// The roots of the perfect subtrees that end with this segment, by height. The first is its leaf.
    pub(crate) subtrees: Vec<Digest>,
    /// The last position of each of the segment's chunks.
    pub(crate) chunks: Vec<u64>,
    /// The jobs of re-audits that run at the segment's end, with the heights of their starts.
    pub(crate) reaudit_jobs: BTreeMap<JobId, u64>,
}

impl Stored<'_> for SegmentManifest {
    const FORMAT_VERSION: u8 = 1;
}

/// Returns the batches of each chunk of segment `index`.
pub(crate) fn read_chunks(history: &History, index: u64) -> io::Result<Vec<Vec<SettledBatch>>> {
    let manifest: SegmentManifest = history.require_value(Key::Segment(index))?;
    let read_chunk = |position| {
        Ok(history.require_value::<BatchChunk>(Key::Batches(position))?.into_batches().collect())
    };
    manifest.chunks.into_iter().map(read_chunk).collect()
}

/// Returns [`SegmentManifest::subtrees`] of segment `index`.
pub(crate) fn read_subtrees(history: &History, index: u64) -> io::Result<Vec<Digest>> {
    Ok(history.require_value::<SegmentManifest>(Key::Segment(index))?.subtrees)
}

/// The tree over `leaf_count` segments. `read_subtrees` returns the subtrees of one of them.
pub(crate) struct Accumulator<F> {
    pub(crate) leaf_count: u64,
    pub(crate) read_subtrees: F,
}

impl<F: Fn(u64) -> io::Result<Vec<Digest>>> Accumulator<F> {
    /// Returns the Merkle proof of leaf `index`. If that is the next leaf, the proof is for the tree
    /// that ends with it.
    pub(crate) fn prove_leaf(&self, index: u64) -> io::Result<Vec<Digest>> {
        let siblings = (0..u64::BITS - 1).map(|height| (height, (index >> height) ^ 1));
        let existing = siblings.filter(|&(height, sibling)| sibling << height < self.leaf_count);
        existing.map(|(height, sibling)| self.compute_node(height, sibling)).collect()
    }

    /// Returns the subtrees that the next `leaf` completes, and the root of the tree with it.
    pub(crate) fn append_leaf(&self, leaf: Digest) -> io::Result<(Vec<Digest>, Digest)> {
        let (index, siblings) = (self.leaf_count as usize, self.prove_leaf(self.leaf_count)?);
        let mut subtrees = vec![leaf];
        for (height, sibling) in siblings.iter().enumerate().take(index.trailing_ones() as usize) {
            subtrees.push(hash_children(sibling, &subtrees[height]));
        }
        let root = compute_root(index + 1, vec![(index, leaf)], &siblings);
        Ok((subtrees, root.expect("the proof has one sibling for each set bit of the index")))
    }

    /// Returns node `index` among those of `height`, which has at least one leaf.
    fn compute_node(&self, height: u32, index: u64) -> io::Result<Digest> {
        let end = (index + 1) << height;
        if end <= self.leaf_count {
            return Ok((self.read_subtrees)(end - 1)?[height as usize]);
        }
        let left = self.compute_node(height - 1, 2 * index)?;
        Ok(match (2 * index + 1) << (height - 1) < self.leaf_count {
            true => hash_children(&left, &self.compute_node(height - 1, 2 * index + 1)?),
            false => left,
        })
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::merkle::MerkleTree;

    use super::*;

    #[test]
    fn roots_and_proofs_equal_those_of_a_whole_tree() {
        let (mut leaves, mut stored) = (Vec::new(), Vec::<Vec<Digest>>::new());
        for count in 0..70u64 {
            let leaf = Digest::compute("test", count.to_le_bytes());
            leaves.push(leaf);
            let tree = MerkleTree::new(leaves.clone());
            let read_subtrees = |index| Ok(stored[index as usize].clone());
            let (subtrees, root) =
                Accumulator { leaf_count: count, read_subtrees }.append_leaf(leaf).unwrap();
            assert_eq!(root, tree.root());
            stored.push(subtrees);
            let read_subtrees = |index| Ok(stored[index as usize].clone());
            let accumulator = Accumulator { leaf_count: count + 1, read_subtrees };
            for index in 0..=count {
                assert_eq!(accumulator.prove_leaf(index).unwrap(), tree.prove([index as usize]));
            }
        }
    }
}
