//! Binary Merkle trees with proofs for several leaves at once.
//!
//! A proof is only a list of sibling digests. The verifier derives the path lengths and directions
//! from the leaf indices and the leaf count, so one root cannot hold two leaves for one index.
//! A node without a sibling moves up unchanged. Leaves are digests in the caller's own domain.

use crate::{Digest, HashDomain, Hasher};

/// A tree over a list of leaf digests.
#[derive(Clone, Debug)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

impl MerkleTree {
    /// Builds the tree over `leaves`.
    pub fn new(leaves: Vec<Digest>) -> Self {
        let mut levels = vec![leaves];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            let parents = level.chunks(2).map(|pair| match pair {
                [left, right] => hash_children(left, right),
                _ => pair[0],
            });
            levels.push(parents.collect());
        }
        Self { levels }
    }

    /// The root, which also commits to the leaf count.
    pub fn root(&self) -> Digest {
        hash_root(self.levels[0].len(), self.levels.last().and_then(|level| level.first()))
    }

    /// Returns the siblings that [`compute_root`] needs for the leaves at `indices`.
    ///
    /// # Panics
    /// If `indices` are not strictly ascending and below the leaf count.
    pub fn prove(&self, indices: impl IntoIterator<Item = usize>) -> Vec<Digest> {
        let leaves = indices.into_iter().map(|index| (index, ())).collect();
        let mut siblings = Vec::new();
        let record_sibling = |depth: usize, index: usize| {
            siblings.push(self.levels[depth][index]);
            Some(())
        };
        fold_paths(self.levels[0].len(), leaves, record_sibling, |_, _| ())
            .expect("indices must be strictly ascending and below the leaf count");
        siblings
    }
}

/// Computes the root of a tree of `leaf_count` leaves from some `(index, leaf)` pairs and their
/// proof. Returns `None` if the indices are not strictly ascending and in range, or if `siblings`
/// has another length than they imply.
pub fn compute_root(
    leaf_count: usize,
    leaves: Vec<(usize, Digest)>,
    siblings: &[Digest],
) -> Option<Digest> {
    let mut siblings = siblings.iter();
    let top = fold_paths(leaf_count, leaves, |_, _| siblings.next().copied(), hash_children)?;
    siblings.next().is_none().then(|| hash_root(leaf_count, Some(&top)))
}

/// Returns the proof of the one leaf at `index` among `leaves`, given their common proof `siblings`.
pub fn extract_proof(
    leaf_count: usize,
    leaves: Vec<(usize, Digest)>,
    siblings: &[Digest],
    index: usize,
) -> Option<Vec<Digest>> {
    // Each node is paired with whether it is on the path of that leaf.
    let leaves = leaves.into_iter().map(|(at, leaf)| (at, (leaf, at == index))).collect();
    let (mut siblings, mut proof) = (siblings.iter().map(|&it| (it, false)), Vec::new());
    fold_paths(
        leaf_count,
        leaves,
        |_, _| siblings.next(),
        |left, right| {
            proof.extend(left.1.then_some(right.0).or(right.1.then_some(left.0)));
            (hash_children(&left.0, &right.0), left.1 || right.1)
        },
    )?;
    Some(proof)
}

/// Combines `nodes` level by level, asking `get_sibling(depth, index)` for each missing sibling.
fn fold_paths<T: Copy>(
    leaf_count: usize,
    mut nodes: Vec<(usize, T)>,
    mut get_sibling: impl FnMut(usize, usize) -> Option<T>,
    mut combine: impl FnMut(&T, &T) -> T,
) -> Option<T> {
    if nodes.last()?.0 >= leaf_count || !nodes.is_sorted_by(|left, right| left.0 < right.0) {
        return None;
    }
    let (mut width, mut depth) = (leaf_count, 0);
    while width > 1 {
        let (mut read_index, mut parent_count) = (0, 0);
        while let Some(&(index, node)) = nodes.get(read_index) {
            read_index += 1;
            let parent = match nodes.get(read_index) {
                _ if index % 2 == 1 => combine(&get_sibling(depth, index - 1)?, &node),
                Some((next_index, right)) if *next_index == index + 1 => {
                    read_index += 1;
                    combine(&node, right)
                }
                _ if index + 1 == width => node,
                _ => combine(&node, &get_sibling(depth, index + 1)?),
            };
            nodes[parent_count] = (index / 2, parent);
            parent_count += 1;
        }
        nodes.truncate(parent_count);
        width = width.div_ceil(2);
        depth += 1;
    }
    Some(nodes[0].1)
}

/// Returns the parent of two nodes, which takes one compression.
#[inline]
pub fn hash_children(left: &Digest, right: &Digest) -> Digest {
    static DOMAIN: HashDomain = HashDomain::new("merkle/node");
    DOMAIN.create_hasher().absorb_parts([&left.0, &right.0]).digest()
}

fn hash_root(leaf_count: usize, top: Option<&Digest>) -> Digest {
    Hasher::new("merkle/root")
        .chain((leaf_count as u64).to_le_bytes())
        .chain(top.map_or(&[][..], Digest::as_ref))
        .finish()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn create_leaf(index: usize) -> Digest {
        Digest::compute("test/leaf", index.to_le_bytes())
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn any_subset_proves_the_root(selection in prop::collection::vec(any::<bool>(), 1..70)) {
            let leaf_count = selection.len();
            let indices: Vec<_> = (0..leaf_count).filter(|&index| selection[index]).collect();
            prop_assume!(!indices.is_empty());
            let tree = MerkleTree::new((0..leaf_count).map(create_leaf).collect());
            let mut siblings = tree.prove(indices.iter().copied());
            let leaves: Vec<_> = indices.iter().map(|&index| (index, create_leaf(index))).collect();
            let root = Some(tree.root());
            prop_assert_eq!(compute_root(leaf_count, leaves.clone(), &siblings), root);
            prop_assert_ne!(compute_root(leaf_count + 1, leaves.clone(), &siblings), root);
            for &index in &indices {
                let single = extract_proof(leaf_count, leaves.clone(), &siblings, index);
                prop_assert_eq!(single, Some(tree.prove([index])));
            }
            siblings.push(create_leaf(0));
            prop_assert_eq!(compute_root(leaf_count, leaves, &siblings), None);
        }
    }

    #[test]
    fn leaf_does_not_verify_at_another_index() {
        let tree = MerkleTree::new((0..11).map(create_leaf).collect());
        for leaf_index in 0..11 {
            let siblings = tree.prove([leaf_index]);
            for claimed_index in 0..13 {
                let root =
                    compute_root(11, vec![(claimed_index, create_leaf(leaf_index))], &siblings);
                assert_eq!(root == Some(tree.root()), claimed_index == leaf_index);
            }
        }
    }
}
