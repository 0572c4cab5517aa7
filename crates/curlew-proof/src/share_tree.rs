//! The hashes from the 7 shares to the commitment.

use curlew_crypto::merkle::hash_children;
use curlew_crypto::{BlockHasher, COMMITTEE_SIZE, Digest, HashDomain, Seat, Secret, StripeHashes};
use curlew_rules::{MemberId, Payment, PublicTerms};

use crate::codec::{DecodeError, read_array};
use crate::opening::SeatOpening;

/// With 12 keys and 40 members, the hidden section fits in one stripe.
type ShareStripes = StripeHashes<576>;

/// The input of a share's hashes.
pub(crate) struct ShareSections<'a> {
    pub key: &'a Secret,
    pub witness_key: Secret,
    /// The explicit bytes of the witness section and of the hidden section.
    pub sections: [&'a [u8]; 2],
}

/// Returns the opening and the hash of each of `shares`. Together they fill the lanes of the stripes' hash.
pub(crate) fn hash_shares(
    shares: Vec<ShareSections>,
) -> impl Iterator<Item = (SeatOpening, Digest)> {
    static DOMAIN: HashDomain = HashDomain::new("proof/hidden/4");
    let sections = shares.iter().flat_map(|share| [share.sections[1], share.sections[0]]);
    let mut stripes = ShareStripes::new(&Vec::from_iter(sections));
    shares.into_iter().map(
        move |ShareSections { key, witness_key, sections: [witness, hidden] }| {
            // The opening reveals the digest, so the key is its salt.
            let hasher = DOMAIN.create_hasher().absorb_parts([key.expose()]);
            let hidden_digest = stripes.absorb_section(hasher, hidden).digest();
            let opening = SeatOpening { witness_key, hidden_digest };
            let share_hash = stripes.absorb_section(start_share_hash(&opening), witness).digest();
            (opening, share_hash)
        },
    )
}

/// Returns the hash of the share with `opening` and the explicit `witness_bytes`.
pub(crate) fn hash_share(opening: &SeatOpening, witness_bytes: &[u8]) -> Digest {
    let mut stripes = ShareStripes::new(&[witness_bytes]);
    stripes.absorb_section(start_share_hash(opening), witness_bytes).digest()
}

/// The seat's opening is a salt: without it, 3 holders could confirm a guessed payment against a
/// fourth hash. The commitment binds the policy, the size class and the seat, and so the length.
fn start_share_hash(opening: &SeatOpening) -> BlockHasher {
    static DOMAIN: HashDomain = HashDomain::new("proof/share/4");
    DOMAIN.create_hasher().absorb_parts([opening.witness_key.expose(), &opening.hidden_digest.0])
}

/// Hashes what no share has: the id of `payment`, and the field of each party. The salt is the witness keys of
/// all `seats`, so that no 3 holders can confirm a guess.
pub(crate) fn hash_identity(seats: &[SeatOpening; COMMITTEE_SIZE], payment: &Payment) -> Digest {
    static DOMAIN: HashDomain = HashDomain::new("proof/identity");
    let hasher = (seats.iter())
        .fold(DOMAIN.create_hasher(), |it, seat| it.absorb_parts([seat.witness_key.expose()]));
    let digests = [payment.id_digest, payment.screening_keys.party_digest()];
    let [id, parties] = digests.map(|digest| digest.map_or([0; _], |Digest(bytes)| bytes));
    hasher.absorb_parts([&id, &parties]).digest()
}

/// The seat whose leaf includes the result of [`hash_identity`]. Its path is the shortest.
const IDENTITY_SEAT: Seat = Seat::ALL[0];

/// The number of nodes in a binary tree with a leaf for each seat.
const TREE_SIZE: usize = 2 * COMMITTEE_SIZE - 1;

/// The Merkle tree of the share hashes. Node j has the children 2j + 1 and 2j + 2.
#[derive(Clone)]
pub(crate) struct ShareTree {
    nodes: [Digest; TREE_SIZE],
    /// The commitments of releases 0.1.0 and 0.2.0 have none.
    identity_hash: Option<Digest>,
}

impl ShareTree {
    pub fn new(mut share_hashes: [Digest; COMMITTEE_SIZE], identity_hash: Option<Digest>) -> Self {
        if let Some(identity_hash) = &identity_hash {
            let leaf = &mut share_hashes[IDENTITY_SEAT.index()];
            *leaf = hash_children(leaf, identity_hash);
        }
        let mut nodes = [Digest([0; 32]); TREE_SIZE];
        nodes[COMMITTEE_SIZE - 1..].copy_from_slice(&share_hashes);
        for index in (0..COMMITTEE_SIZE - 1).rev() {
            nodes[index] = hash_children(&nodes[2 * index + 1], &nodes[2 * index + 2]);
        }
        Self { nodes, identity_hash }
    }

    pub fn root(&self) -> Digest {
        self.nodes[0]
    }

    /// Returns the siblings on the path from the hash of `seat`'s share to the root.
    pub fn get_path(&self, seat: Seat) -> impl Iterator<Item = &Digest> {
        let siblings = list_path_nodes(seat).map(|it| if it % 2 == 1 { it + 1 } else { it - 1 });
        let identity_hash = self.identity_hash.as_ref().filter(|_| seat == IDENTITY_SEAT);
        identity_hash.into_iter().chain(siblings.map(|node| &self.nodes[node]))
    }
}

/// Returns the leaf of `seat` and its ancestors below the root.
fn list_path_nodes(seat: Seat) -> impl Iterator<Item = usize> {
    let leaf = COMMITTEE_SIZE - 1 + seat.index();
    std::iter::successors(Some(leaf), |node| Some((node - 1) / 2).filter(|&parent| parent > 0))
}

/// The number of siblings in [`ShareTree::get_path`].
pub(crate) fn get_path_length(seat: Seat) -> usize {
    usize::from(seat == IDENTITY_SEAT) + list_path_nodes(seat).count()
}

/// Reads the path of `seat` and returns the root that it gives with `share_hash`.
pub(crate) fn read_root(
    input: &mut &[u8],
    seat: Seat,
    share_hash: Digest,
) -> Result<Digest, DecodeError> {
    let leaf = match seat == IDENTITY_SEAT {
        true => hash_children(&share_hash, &Digest(read_array(input)?)),
        false => share_hash,
    };
    list_path_nodes(seat).try_fold(leaf, |hash, node| {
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
