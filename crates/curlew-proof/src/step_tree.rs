//! The tree that combines the step hashes of a bundle's proofs.
//!
//! A holder must see that the messages of each proof in which it has one of the seats 4 to 7 precede each
//! challenge. Those proofs form its leaf, so it receives a few nodes instead of the hashes of all other proofs.

use std::ops::Range;

use curlew_crypto::{COMMITTEE_SIZE, HashDomain, Seat, THRESHOLD};

use crate::BUNDLE_SIZE;
use crate::answer::{ShortHash, truncate_digest};
use crate::layout::is_seeded;
use crate::transcript::StepHashes;

/// The holders of one transaction, by seat. Any numbers serve, if the dealer and the holders have the same.
pub type HolderIds = [u16; COMMITTEE_SIZE];

/// Up to this size, the hashes of the other proofs are no longer than a path in the tree.
const MAX_FLAT_SIZE: usize = 8;
/// The leaves of one branch fill a block of the hash.
const BRANCH_SIZE: usize = 4;
const SEEDED_COUNT: usize = THRESHOLD - 1;

/// The nodes are the proofs, then the leaves, then the branches. A small bundle has only the proofs.
pub(crate) struct StepTree {
    size: usize,
    /// For each leaf, a bit for each of its proofs.
    leaves: Vec<u64>,
    /// By proof, the leaf of each of the seats 4 to 7.
    leaf_indices: Vec<[usize; COMMITTEE_SIZE - SEEDED_COUNT]>,
}

/// The nodes that one verifier needs besides its own proofs.
#[derive(Default)]
pub(crate) struct NodeSelection {
    pub received: Vec<usize>,
    /// Each follows its children.
    pub computed: Vec<usize>,
}

impl StepTree {
    /// Returns the tree of a bundle whose transactions have `committees`.
    pub fn new(committees: &[HolderIds]) -> Self {
        assert!(committees.len() <= BUNDLE_SIZE, "bundle has {} committees", committees.len());
        let mut tree =
            Self { size: committees.len(), leaves: Vec::new(), leaf_indices: Vec::new() };
        let mut holders = Vec::new();
        for (index, committee) in
            committees.iter().enumerate().filter(|_| tree.size > MAX_FLAT_SIZE)
        {
            tree.leaf_indices.push(std::array::from_fn(|seat_index| {
                let holder = committee[SEEDED_COUNT + seat_index];
                let leaf = holders.iter().position(|&it| it == holder).unwrap_or_else(|| {
                    holders.push(holder);
                    tree.leaves.push(0);
                    holders.len() - 1
                });
                tree.leaves[leaf] |= 1 << index;
                leaf
            }));
        }
        tree
    }

    /// The leaves and the branches.
    pub fn list_inner_nodes(&self) -> Range<usize> {
        self.size..self.size + self.leaves.len() + self.leaves.len().div_ceil(BRANCH_SIZE)
    }

    /// The nodes that a challenge hashes.
    pub fn list_roots(&self) -> Range<usize> {
        match self.leaves.len() {
            0 => 0..self.size,
            leaf_count => self.size + leaf_count..self.list_inner_nodes().end,
        }
    }

    /// Returns the nodes for the verifier of `seats`, each with its transaction's index in the bundle.
    /// A substitute opens the leaves of the holders that it replaces.
    pub fn select_nodes(&self, seats: impl Iterator<Item = (usize, Seat)>) -> NodeSelection {
        let (mut own_proofs, mut needed_proofs) = (0u64, 0u64);
        let mut is_opened = vec![false; self.leaves.len()];
        for (index, seat) in seats.filter(|&(_, seat)| !is_seeded(seat)) {
            own_proofs |= 1 << index;
            if let Some(leaves) = self.leaf_indices.get(index) {
                let leaf = leaves[seat.index() - SEEDED_COUNT];
                is_opened[leaf] = true;
                needed_proofs |= self.leaves[leaf];
            }
        }
        if self.leaves.is_empty() {
            needed_proofs = !u64::MAX.unbounded_shl(self.size as u32);
        }
        let mut received = Vec::from_iter(iter_bits(needed_proofs & !own_proofs));
        let mut computed = Vec::new();
        let first_leaves = (self.size..).step_by(BRANCH_SIZE);
        for ((flags, first_leaf), branch) in
            is_opened.chunks(BRANCH_SIZE).zip(first_leaves).zip(self.list_roots())
        {
            if !flags.contains(&true) {
                received.push(branch);
                continue;
            }
            for (&is_opened, leaf) in flags.iter().zip(first_leaf..) {
                if is_opened { &mut computed } else { &mut received }.push(leaf);
            }
            computed.push(branch);
        }
        NodeSelection { received, computed }
    }

    /// Writes the hashes of the inner `node` at `steps` to `nodes`, from those of its children.
    pub fn compute_node(&self, node: usize, steps: Range<usize>, nodes: &mut [StepHashes]) {
        static LEAF_DOMAIN: HashDomain = HashDomain::new("proof/step-leaf");
        static BRANCH_DOMAIN: HashDomain = HashDomain::new("proof/step-branch");
        let (domain, first_child, children) = match self.leaves.get(node - self.size) {
            Some(&proofs) => (&LEAF_DOMAIN, 0, proofs),
            None => {
                let start = (node - self.list_roots().start) * BRANCH_SIZE;
                let child_count = BRANCH_SIZE.min(self.leaves.len() - start);
                (&BRANCH_DOMAIN, self.size + start, (1 << child_count) - 1)
            }
        };
        let mut input = [ShortHash::default(); BUNDLE_SIZE];
        let length = (children.count_ones() as usize).next_multiple_of(BRANCH_SIZE);
        for step in steps {
            for (hash, child) in input.iter_mut().zip(iter_bits(children)) {
                *hash = nodes[first_child + child][step];
            }
            let hasher = domain.create_hasher().absorb(input[..length].as_flattened());
            nodes[node][step] = truncate_digest(hasher.digest());
        }
    }
}

/// Returns the indices of the bits that are set.
fn iter_bits(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        index
    })
}
