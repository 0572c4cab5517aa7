//! The hashes from the 7 shares to the commitment.

use curlew_crypto::merkle::hash_children;
use curlew_crypto::{BlockHasher, COMMITTEE_SIZE, Digest, HashDomain, Seat};
use curlew_rules::{MemberId, PublicTerms};

use crate::codec::{DecodeError, read_array};
use crate::opening::SeatOpening;

/// The seat's opening is a salt: without it, 3 holders could confirm a guessed payment against a
/// fourth hash. The commitment binds the policy, the size class and the seat, and so the length.
pub(crate) fn hash_share(opening: &SeatOpening, explicit_bytes: &[u8]) -> Digest {
    static DOMAIN: HashDomain = HashDomain::new("proof/share");
    let salt = [&opening.witness_key.expose()[..], &opening.hidden_digest.0];
    DOMAIN.create_hasher().absorb_parts(salt).absorb_stripes(explicit_bytes).digest()
}

/// The number of nodes in a binary tree with a leaf for each seat.
const TREE_SIZE: usize = 2 * COMMITTEE_SIZE - 1;

/// The Merkle tree of the share hashes. Node j has the children 2j + 1 and 2j + 2.
#[derive(Clone)]
pub(crate) struct ShareTree([Digest; TREE_SIZE]);

impl ShareTree {
    pub fn new(share_hashes: [Digest; COMMITTEE_SIZE]) -> Self {
        let mut nodes = [Digest([0; 32]); TREE_SIZE];
        nodes[COMMITTEE_SIZE - 1..].copy_from_slice(&share_hashes);
        for index in (0..COMMITTEE_SIZE - 1).rev() {
            nodes[index] = hash_children(&nodes[2 * index + 1], &nodes[2 * index + 2]);
        }
        Self(nodes)
    }

    pub fn root(&self) -> Digest {
        self.0[0]
    }

    /// Returns the siblings on the path from the hash of `seat`'s share to the root.
    pub fn get_path(&self, seat: Seat) -> impl Iterator<Item = &Digest> {
        list_path_nodes(seat).map(|node| &self.0[if node % 2 == 1 { node + 1 } else { node - 1 }])
    }
}

/// Returns the leaf of `seat` and its ancestors below the root.
fn list_path_nodes(seat: Seat) -> impl Iterator<Item = usize> {
    let leaf = COMMITTEE_SIZE - 1 + seat.index();
    std::iter::successors(Some(leaf), |node| Some((node - 1) / 2).filter(|&parent| parent > 0))
}

/// The number of siblings in [`ShareTree::get_path`].
pub(crate) fn get_path_length(seat: Seat) -> usize {
    list_path_nodes(seat).count()
}

/// Reads the path of `seat` and returns the root that it gives with `share_hash`.
pub(crate) fn read_root(
    input: &mut &[u8],
    seat: Seat,
    share_hash: Digest,
) -> Result<Digest, DecodeError> {
    list_path_nodes(seat).try_fold(share_hash, |hash, node| {
        let sibling = Digest(read_array(input)?);
        let [left, right] = if node % 2 == 1 { [hash, sibling] } else { [sibling, hash] };
        Ok(hash_children(&left, &right))
    })
}

/// Hashes `value` in `domain` with what is public about a payment.
pub(crate) fn hash_with_public_inputs(
    domain: &HashDomain,
    policy_digest: &Digest,
    member: MemberId,
    terms: &PublicTerms,
    value: &[u8; 32],
) -> BlockHasher {
    domain.create_hasher().absorb_parts([&policy_digest.0, value]).absorb_parts([
        &[member.0, terms.size_class as u8],
        &terms.kind.to_bytes(),
        &terms.currency.0,
        &terms.settlement_date.0.to_le_bytes(),
    ])
}

pub(crate) fn compute_commitment(
    policy_digest: &Digest,
    member: MemberId,
    terms: &PublicTerms,
    share_root: &Digest,
) -> Digest {
    static DOMAIN: HashDomain = HashDomain::new("proof/commitment");
    hash_with_public_inputs(&DOMAIN, policy_digest, member, terms, &share_root.0).digest()
}
