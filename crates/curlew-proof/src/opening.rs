//! The opening of a commitment, with which the receiving member checks its payment.

use curlew_crypto::{COMMITTEE_SIZE, Digest, Secret};
use curlew_rules::{Payment, PublicTerms};

use crate::commitment::{DealerRandomness, encode_payment, share_witness};
use crate::compat::opening_v1;
use crate::share_tree::{ShareTree, compute_commitment, hash_identity, hash_share};
use crate::{CommitError, CompiledPolicy, commit};

/// The number of bytes in an encoded [`Opening`].
pub const OPENING_LENGTH: usize = SEATS_LENGTH + 1;
const SEATS_LENGTH: usize = COMMITTEE_SIZE * 2 * size_of::<Digest>();

/// The format of a sharing. An opening of version 1 has no version byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Version {
    One = 1,
    Two = 2,
    /// The shares of version 2, under a commitment that also binds the id and the fields of the parties.
    Three = 3,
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
    version: Version,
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
    let committed = commit(policy, payment, seed, group_key)?;
    if committed.commitment == *commitment {
        return Ok(committed.create_opening());
    }
    let layout = policy.get_layout(committed.terms.size_class);
    let randomness = DealerRandomness::new(policy, payment, &committed.terms, seed);
    let seats = opening_v1::create_seat_openings(layout, &committed.words, &randomness);
    let current = committed.create_opening();
    for opening in [current.to_version_2(), Opening { seats, version: Version::One }] {
        if opening.compute_commitment(policy, payment)?.1 == *commitment {
            return Ok(opening);
        }
    }
    Ok(current)
}

impl Opening {
    pub(crate) fn new(seats: [SeatOpening; COMMITTEE_SIZE]) -> Self {
        Self { seats, version: Version::Three }
    }

    /// Returns the opening that release 0.2.0 derived from the same arguments of [`commit`].
    pub fn to_version_2(&self) -> Self {
        Self { seats: self.seats.clone(), version: Version::Two }
    }

    /// Whether the commitment covers the payment's id and the field of each party.
    pub fn binds_payment_id(&self) -> bool {
        !matches!(self.version, Version::One | Version::Two)
    }

    /// Returns each seat's witness key and the digest of its hidden share, then the version.
    pub fn to_bytes(&self) -> Vec<u8> {
        let fields =
            self.seats.iter().flat_map(|seat| [*seat.witness_key.expose(), seat.hidden_digest.0]);
        let version = (self.version != Version::One).then_some(self.version as u8);
        fields.flatten().chain(version).collect()
    }

    /// Reads [`Self::to_bytes`]. Returns `None` if `bytes` has another length or version.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (fields, suffix) = bytes.split_at_checked(SEATS_LENGTH)?;
        let version = match *suffix {
            [] => Version::One,
            [version] if version == Version::Two as u8 => Version::Two,
            [version] if version == Version::Three as u8 => Version::Three,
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
        let (terms, mut words) = encode_payment(policy, payment)?;
        let witness_keys = self.seats.each_ref().map(|seat| seat.witness_key.clone());
        let layout = policy.get_layout(terms.size_class);
        let section = match self.version {
            Version::One => opening_v1::get_witness_section(layout),
            Version::Two | Version::Three => layout.get_witness_section(),
        };
        let shares = share_witness(layout, section, &witness_keys, &mut words);
        let share_hashes =
            std::array::from_fn(|index| hash_share(&self.seats[index], &shares[index]));
        let identity_hash =
            (self.version == Version::Three).then(|| hash_identity(&self.seats, payment));
        let share_root = ShareTree::new(share_hashes, identity_hash).root();
        let policy_digest = policy.policy().digest();
        Ok((terms, compute_commitment(&policy_digest, payment.member, &terms, &share_root)))
    }
}
