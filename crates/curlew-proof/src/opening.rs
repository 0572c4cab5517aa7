//! The opening of a commitment, with which the receiving member checks its payment.

use curlew_crypto::{COMMITTEE_SIZE, Digest, Secret};
use curlew_rules::{Payment, PublicTerms};

use crate::commitment::{encode_payment, share_witness};
use crate::compat::{opening_v1, opening_v3};
use crate::share_tree::{ShareTree, compute_commitment, hash_identity, hash_share};
use crate::{CommitError, CompiledPolicy, commit};

/// The number of bytes in an encoded [`Opening`].
pub const OPENING_LENGTH: usize = SEATS_LENGTH + 1;
const SEATS_LENGTH: usize = COMMITTEE_SIZE * 2 * size_of::<Digest>();

/// The format of a sharing. An opening of version 1 has no version byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum OpeningVersion {
    /// The opening also reveals the masks.
    One = 1,
    /// The masks are hidden.
    Two = 2,
    /// The shares of version 2, under a commitment that also binds the id and the fields of the parties.
    Three = 3,
    /// The witness has distinct fingerprints and base-4 digits. This is the version of [`commit`].
    Four = 4,
}

impl OpeningVersion {
    /// Every version, the newest first.
    pub const ALL: [Self; 4] = [Self::Four, Self::Three, Self::Two, Self::One];
}

/// What the hash of one seat's share depends on, besides the payment.
#[derive(Clone, Debug)]
pub(crate) struct SeatOpening {
    pub witness_key: Secret,
    pub hidden_digest: Digest,
}

/// With the payment, it determines every share of the record, the flow and the witness. It reveals
/// nothing about the authenticators.
#[derive(Clone, Debug)]
pub struct Opening {
    pub(crate) seats: [SeatOpening; COMMITTEE_SIZE],
    version: OpeningVersion,
}

/// Returns the opening, the terms and the commitment that the [`commit`] of `version` gives for the other arguments.
pub fn create_opening(
    policy: &CompiledPolicy,
    payment: &Payment,
    seed: &Secret,
    group_key: &Secret,
    version: OpeningVersion,
) -> Result<(Opening, PublicTerms, Digest), CommitError> {
    if version == OpeningVersion::Four {
        let committed = commit(policy, payment, seed, group_key)?;
        return Ok((committed.create_opening(), committed.terms, committed.commitment));
    }
    let seats = opening_v3::create_seat_openings(policy, payment, seed, group_key, version)?;
    let opening = Opening { seats, version };
    let (terms, commitment) = opening.compute_commitment(policy, payment)?;
    Ok((opening, terms, commitment))
}

/// Returns the opening that [`commit`] gives for the other arguments, or that of an earlier version if
/// it opens `commitment`.
pub fn find_opening(
    policy: &CompiledPolicy,
    payment: &Payment,
    seed: &Secret,
    group_key: &Secret,
    commitment: &Digest,
) -> Result<Opening, CommitError> {
    let mut newest = None;
    for version in OpeningVersion::ALL {
        let (opening, _, actual) = create_opening(policy, payment, seed, group_key, version)?;
        if actual == *commitment {
            return Ok(opening);
        }
        newest.get_or_insert(opening);
    }
    Ok(newest.expect("there is a version"))
}

impl Opening {
    pub(crate) fn new(seats: [SeatOpening; COMMITTEE_SIZE]) -> Self {
        Self { seats, version: OpeningVersion::Four }
    }

    /// Whether the commitment covers the payment's id and the field of each party.
    pub fn binds_payment_id(&self) -> bool {
        self.version >= OpeningVersion::Three
    }

    /// Returns each seat's witness key and the digest of its hidden share, then the version.
    pub fn to_bytes(&self) -> Vec<u8> {
        let fields =
            self.seats.iter().flat_map(|seat| [*seat.witness_key.expose(), seat.hidden_digest.0]);
        let version = (self.version != OpeningVersion::One).then_some(self.version as u8);
        fields.flatten().chain(version).collect()
    }

    /// Reads [`Self::to_bytes`]. Returns `None` if `bytes` has another length or version.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (fields, suffix) = bytes.split_at_checked(SEATS_LENGTH)?;
        let version = match *suffix {
            [] => OpeningVersion::One,
            [byte @ 2..=u8::MAX] => OpeningVersion::ALL.into_iter().find(|&it| it as u8 == byte)?,
            _ => return None,
        };
        let fields = fields.as_chunks().0;
        let seats = std::array::from_fn(|index| SeatOpening {
            witness_key: Secret::from(fields[2 * index]),
            hidden_digest: Digest(fields[2 * index + 1]),
        });
        Some(Self { seats, version })
    }

    /// Returns the terms and the commitment that `payment` has with this opening. All 7 shares of
    /// each word are computed from one cubic.
    pub fn compute_commitment(
        &self,
        policy: &CompiledPolicy,
        payment: &Payment,
    ) -> Result<(PublicTerms, Digest), CommitError> {
        let witness_keys = self.seats.each_ref().map(|seat| seat.witness_key.clone());
        let (terms, share_hashes) = if self.version == OpeningVersion::Four {
            let (terms, _, mut words) = encode_payment(policy, payment)?;
            let layout = policy.get_layout(terms.size_class);
            let shares =
                share_witness(layout, layout.get_witness_section(), &witness_keys, &mut words);
            (terms, std::array::from_fn(|index| hash_share(&self.seats[index], &shares[index])))
        } else {
            let (terms, layout, mut words) = opening_v3::encode_payment(policy, payment)?;
            let section = match self.version {
                OpeningVersion::One => opening_v1::get_witness_section(&layout),
                _ => layout.get_witness_section(),
            };
            let shares = share_witness(&layout, section, &witness_keys, &mut words);
            let hash_share =
                |index: usize| opening_v3::hash_share(&self.seats[index], &shares[index]);
            (terms, std::array::from_fn(hash_share))
        };
        let identity_hash = self.binds_payment_id().then(|| hash_identity(&self.seats, payment));
        let share_root = ShareTree::new(share_hashes, identity_hash).root();
        let policy_digest = policy.policy().digest();
        Ok((terms, compute_commitment(&policy_digest, payment.member, &terms, &share_root)))
    }
}
