//! The tree that combines the step hashes of a bundle's proofs.
//!
//! A holder must see that its shares of the messages precede each challenge. The seats 1 to 3 expand theirs from
//! committed keys. A holder's other seats form its leaf, so it receives a few nodes instead of the hashes of all seats.

use std::ops::Range;

use arrayvec::ArrayVec;
use curlew_crypto::{COMMITTEE_SIZE, HashDomain, Seat, THRESHOLD};

use crate::BUNDLE_SIZE;
use crate::answer::{ShortHash, truncate_digest};
use crate::layout::is_seeded;
use crate::transcript::StepHashes;

/// The holders of one transaction, by seat. Any distinct numbers serve, if the dealer and the holders have the same.
pub type HolderIds = [u16; COMMITTEE_SIZE];

/// The leaves of one branch fill a block of the hash.
const BRANCH_SIZE: usize = 4;
const SEEDED_COUNT: usize = THRESHOLD - 1;
/// The number of seats that receive their shares of the messages.
pub(crate) const EXPLICIT_COUNT: usize = COMMITTEE_SIZE - SEEDED_COUNT;

/// Returns the node of one of the seats 4 to 7 of the proof with `index` in its bundle.
pub(crate) fn get_seat_node(index: usize, seat: Seat) -> usize {
    index * EXPLICIT_COUNT + seat.index() - SEEDED_COUNT
}

/// The nodes are the seats 4 to 7 of each proof, then the leaves, then the branches.
pub(crate) struct StepTree {
    /// By seat node, the index of its leaf.
    leaf_indices: Vec<u8>,
    /// The seat nodes of each leaf.
    leaves: Vec<ArrayVec<u8, BUNDLE_SIZE>>,
}
const _: () = assert!(BUNDLE_SIZE * EXPLICIT_COUNT <= 1 << u8::BITS);

/// The nodes that one verifier needs besides its own seats.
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
        let (mut holders, mut leaves) = (Vec::new(), Vec::<ArrayVec<_, _>>::new());
        let seat_holders = committees.iter().flat_map(|committee| &committee[SEEDED_COUNT..]);
        let leaf_indices = seat_holders.zip(0..=u8::MAX).map(|(holder, node)| {
            let leaf = holders.iter().position(|&it| it == holder).unwrap_or_else(|| {
                holders.push(holder);
                leaves.push(ArrayVec::new());
                holders.len() - 1
            });
            leaves[leaf].push(node);
            leaf as u8
        });
        Self { leaf_indices: leaf_indices.collect(), leaves }
    }

    /// The number of proofs.
    pub fn size(&self) -> usize {
        self.leaf_indices.len() / EXPLICIT_COUNT
    }

    /// The leaves and the branches.
    pub fn list_inner_nodes(&self) -> Range<usize> {
        self.leaf_indices.len()..self.list_roots().end
    }

    /// The branches, which a challenge hashes.
    pub fn list_roots(&self) -> Range<usize> {
        let start = self.leaf_indices.len() + self.leaves.len();
        start..start + self.leaves.len().div_ceil(BRANCH_SIZE)
    }

    /// Returns the nodes for the verifier of `seats`, each with its transaction's index in the bundle.
    /// A substitute opens the leaves of the holders that it replaces.
    pub fn select_nodes(&self, seats: impl Iterator<Item = (usize, Seat)>) -> NodeSelection {
        let [mut is_own, mut is_opened] = [[false; BUNDLE_SIZE * EXPLICIT_COUNT]; 2];
        for (index, seat) in seats.filter(|&(_, seat)| !is_seeded(seat)) {
            let node = get_seat_node(index, seat);
            is_own[node] = true;
            is_opened[usize::from(self.leaf_indices[node])] = true;
        }
        let is_opened = &is_opened[..self.leaves.len()];
        let opened = self.leaves.iter().zip(is_opened).filter(|it| *it.1).flat_map(|it| it.0);
        let mut received =
            Vec::from_iter(opened.map(|&it| usize::from(it)).filter(|&it| !is_own[it]));
        let mut computed = Vec::new();
        let first_leaves = (self.leaf_indices.len()..).step_by(BRANCH_SIZE);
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
        let first_leaf = self.leaf_indices.len();
        let (domain, first_child, children) = match self.leaves.get(node - first_leaf) {
            Some(seat_nodes) => (&LEAF_DOMAIN, 0, &seat_nodes[..]),
            None => {
                let start = (node - self.list_roots().start) * BRANCH_SIZE;
                let child_count = BRANCH_SIZE.min(self.leaves.len() - start);
                (&BRANCH_DOMAIN, first_leaf + start, &[0, 1, 2, 3][..child_count])
            }
        };
        for step in steps {
            let hasher =
                children.chunks(BRANCH_SIZE).fold(domain.create_hasher(), |hasher, children| {
                    let mut block = [ShortHash::default(); BRANCH_SIZE];
                    for (hash, &child) in block.iter_mut().zip(children) {
                        *hash = nodes[first_child + usize::from(child)][step];
                    }
                    hasher.absorb(block.as_flattened())
                });
            nodes[node][step] = truncate_digest(hasher.digest());
        }
    }
}
