//! Sharing a payment and committing to the shares.

use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::sharing::extrapolate;
use curlew_crypto::{
    COMMITTEE_SIZE, Digest, Element, Extension, Hasher, MODULUS, Seat, Secret, THRESHOLD,
    expand_key, packing,
};
use curlew_rules::{BUCKET_COUNT, MemberId, Payment, PaymentError, PublicTerms};
use zeroize::Zeroizing;

use crate::hidden::{
    HIDDEN_SECTION, SeatRandomness, hash_hidden_share, write_authenticators, write_repair_tags,
};
use crate::layout::{Layout, Section};
use crate::opening::SeatOpening;
use crate::witness::write_witness;
use crate::{CompiledPolicy, Opening};

/// The payment cannot be encoded under the policy.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommitError {
    /// The policy does not cover the payment.
    #[error(transparent)]
    Payment(#[from] PaymentError),
    /// A screening key is not the hash of a party.
    #[error("screening key {0} has a bucket or fingerprint out of range")]
    InvalidScreeningKey(usize),
}

/// What one seat receives of the vector.
#[derive(Clone)]
pub(crate) struct SeatShare {
    /// Expands to the words that are not explicit, and salts the share's hashes.
    pub key: Secret,
    pub explicit_bytes: Vec<u8>,
    /// The explicit words of the hidden section.
    pub hidden_bytes: Vec<u8>,
}

/// A shared payment that has not been proved yet.
pub struct CommittedPayment {
    pub(crate) policy_digest: Digest,
    pub(crate) member: MemberId,
    pub(crate) terms: PublicTerms,
    /// The plaintext vector.
    pub(crate) words: Zeroizing<Vec<Element>>,
    /// With `words`, the expansions of these keys determine the cubics.
    pub(crate) generator_keys: [Secret; THRESHOLD - 1],
    pub(crate) shares: [SeatShare; COMMITTEE_SIZE],
    pub(crate) share_tree: MerkleTree,
    pub(crate) commitment: Digest,
}

/// Encodes `payment`, shares it over the 7 seats and commits to the shares.
///
/// The result depends only on the arguments. `seed` must be secret, and must differ between two
/// submissions of one payment, because a commitment's masks hide only one proof. `group_key` gives
/// the key of the flow's authenticator. It must be secret, and equal for all transactions of the
/// member in one currency on one date.
pub fn commit(
    policy: &CompiledPolicy,
    payment: &Payment,
    seed: &Secret,
    group_key: &Secret,
) -> Result<CommittedPayment, CommitError> {
    commit_altered(policy, payment, seed, group_key, |_, _| (), |_| ())
}

/// [`commit`], with hooks that change the vector before its repair tags are computed, and the
/// shares before hashing.
pub(crate) fn commit_altered(
    policy: &CompiledPolicy,
    payment: &Payment,
    seed: &Secret,
    group_key: &Secret,
    alter_words: impl FnOnce(&Layout, &mut [Element]),
    alter_shares: impl FnOnce(&mut [SeatShare; COMMITTEE_SIZE]),
) -> Result<CommittedPayment, CommitError> {
    let (terms, mut words) = encode_payment(policy, payment)?;
    let layout = policy.get_layout(terms.size_class);
    let policy_digest = policy.policy().digest();

    let root_key = derive_root_key(&policy_digest, payment, &terms, seed);
    let derive = |label: u8| Hasher::new("proof/key").chain(root_key.expose()).chain([label]);
    let derive_element = |label| Extension::from_digest(&derive(label).finish());
    let flow_key = Extension::from_digest(&Digest(*group_key.expose())).real;
    write_authenticators(layout, terms.kind, [derive_element(b'a').real, flow_key], &mut words);
    alter_words(layout, &mut words);
    write_repair_tags(layout, [b'r', b'f'].map(derive_element), &mut words);

    let seat_keys = Seat::ALL.map(|seat| Secret::from(derive(seat.into()).finish().0));
    let generator_keys = std::array::from_fn(|index| seat_keys[index].clone());
    let mut shares = share_vector(layout, seat_keys, &mut words);
    alter_shares(&mut shares);

    let explicit_bytes = shares.each_ref().map(|share| &share.explicit_bytes[..]);
    let share_tree = build_share_tree(&create_opening(&shares), explicit_bytes);
    let member = payment.member;
    let commitment = compute_commitment(&policy_digest, member, &terms, &share_tree.root());
    Ok(CommittedPayment {
        policy_digest,
        member,
        terms,
        words,
        generator_keys,
        shares,
        share_tree,
        commitment,
    })
}

impl CommittedPayment {
    /// The commitment, which binds the shares, the policy, the sending member and the terms.
    pub fn commitment(&self) -> Digest {
        self.commitment
    }

    /// What is public about the payment.
    pub fn terms(&self) -> PublicTerms {
        self.terms
    }

    /// Returns the opening of the commitment, for the receiving member.
    pub fn create_opening(&self) -> Opening {
        create_opening(&self.shares)
    }
}

fn create_opening(shares: &[SeatShare; COMMITTEE_SIZE]) -> Opening {
    Opening(shares.each_ref().map(|share| SeatOpening {
        witness_key: SeatRandomness::new(&share.key).get_witness_key(),
        hidden_digest: hash_hidden_share(&share.key, &share.hidden_bytes),
    }))
}

/// Returns the terms of `payment` and its vector, whose masks and hidden words are zero.
pub(crate) fn encode_payment(
    policy: &CompiledPolicy,
    payment: &Payment,
) -> Result<(PublicTerms, Zeroizing<Vec<Element>>), CommitError> {
    let terms = policy.policy().get_public_terms(payment)?;
    if let Some(key_index) = (payment.screening_keys.iter())
        .position(|key| usize::from(key.bucket) >= BUCKET_COUNT || key.fingerprint >= MODULUS)
    {
        return Err(CommitError::InvalidScreeningKey(key_index));
    }
    let limits =
        (policy.policy().get_applicable_limits(payment.kind, payment.member, payment.currency))
            .expect("a payment with public terms has limits");
    let limit = limits[usize::from(payment.counterparty.0)];
    let layout = policy.get_layout(terms.size_class);
    let mut words = Zeroizing::new(vec![Element::ZERO; layout.word_count()]);
    write_witness(policy, layout, payment, limit, &mut words);
    Ok((terms, words))
}

/// Binds the randomness to the content, so that two payments with one seed share no masks.
fn derive_root_key(
    policy_digest: &Digest,
    payment: &Payment,
    terms: &PublicTerms,
    seed: &Secret,
) -> Secret {
    let mut hasher = hash_public_inputs("proof/root-key", policy_digest, payment.member, terms)
        .chain(seed.expose())
        .chain([payment.counterparty.0])
        .chain(payment.amount.to_le_bytes());
    for key in &payment.screening_keys {
        hasher.update(key.bucket.to_le_bytes());
        hasher.update(key.fingerprint.to_le_bytes());
    }
    Secret::from(hasher.finish().0)
}

/// Draws the masks and the blinding of `words`, and shares all of it.
fn share_vector(
    layout: &Layout,
    seat_keys: [Secret; COMMITTEE_SIZE],
    words: &mut [Element],
) -> [SeatShare; COMMITTEE_SIZE] {
    let randomness: [_; THRESHOLD] =
        std::array::from_fn(|index| SeatRandomness::new(&seat_keys[index]));
    let witness_keys = randomness.each_ref().map(SeatRandomness::get_witness_key);
    let mut explicit_bytes = share_witness(layout, &witness_keys, words);
    let mut hidden_bytes =
        share_section(HIDDEN_SECTION, &mut words[layout.hidden.clone()], |seat, output| {
            let start = HIDDEN_SECTION.get_explicit_word_count(seat);
            output.copy_from_slice(&randomness[seat.index()].hidden_words()[start..]);
        });
    std::array::from_fn(|index| SeatShare {
        key: seat_keys[index].clone(),
        explicit_bytes: std::mem::take(&mut explicit_bytes[index]),
        hidden_bytes: std::mem::take(&mut hidden_bytes[index]),
    })
}

/// Draws the masks of `words` from the `witness_keys` of the first 4 seats, and returns each seat's
/// explicit bytes of the words that are not hidden.
pub(crate) fn share_witness(
    layout: &Layout,
    witness_keys: &[Secret],
    words: &mut [Element],
) -> [Vec<u8>; COMMITTEE_SIZE] {
    let expand = |seat: Seat, output: &mut [Element]| {
        expand_key(&witness_keys[seat.index()], output);
    };
    share_section(layout.get_witness_section(), &mut words[..layout.hidden.start], expand)
}

/// Draws the random `words` of `section` and returns each seat's explicit bytes. `expand` writes
/// the pseudorandom words of one of the first 4 seats.
fn share_section(
    section: Section,
    words: &mut [Element],
    expand: impl Fn(Seat, &mut [Element]),
) -> [Vec<u8>; COMMITTEE_SIZE] {
    let Section { random_start, word_count } = section;
    let mut buffer = vec![Element::ZERO; COMMITTEE_SIZE * word_count];
    let mut seat_words = buffer.chunks_exact_mut(word_count);
    let [first, second, third, fourth] = Seat::ALL.first_chunk().expect("4 of 7").map(|seat| {
        let output = seat_words.next().expect("the buffer has one vector per seat");
        expand(seat, &mut output[section.get_explicit_word_count(seat)..]);
        output
    });
    let (chosen, random) = words.split_at_mut(random_start);
    extrapolate([chosen, first, second, third], &mut fourth[..random_start]);
    let mut points = [&*first, second, third, fourth];
    extrapolate([3, 2, 1, 0].map(|index| &points[index][random_start..]), random);
    for output in seat_words {
        extrapolate(points, output);
        points = [points[1], points[2], points[3], output];
    }
    Seat::ALL.map(|seat| {
        let (start, mut bytes) = (seat.index() * word_count, Vec::new());
        packing::pack(&buffer[start..][..section.get_explicit_word_count(seat)], &mut bytes);
        bytes
    })
}

pub(crate) fn build_share_tree(
    opening: &Opening,
    explicit_bytes: [&[u8]; COMMITTEE_SIZE],
) -> MerkleTree {
    let seats = opening.0.iter().zip(explicit_bytes);
    MerkleTree::new(seats.map(|(opening, bytes)| hash_share(opening, bytes)).collect())
}

/// The seat's opening is a salt: without it, 3 holders could confirm a guessed payment against a
/// fourth hash.
pub(crate) fn hash_share(opening: &SeatOpening, explicit_bytes: &[u8]) -> Digest {
    const DOMAIN: &[u8] = b"curlew/proof/share";
    // BLAKE3 hashes 4, 8 or 16 KiB in parallel lanes, which is faster than a shorter, uneven input.
    // The padding is unambiguous because the commitment binds the policy and the size class.
    const MAX_PADDING_UNIT: usize = 8 << 10;
    let parts = [DOMAIN, opening.witness_key.expose(), &opening.hidden_digest.0, explicit_bytes];
    let length: usize = parts.iter().map(|part| part.len()).sum();
    let padded_length = length.next_multiple_of(length.next_power_of_two().min(MAX_PADDING_UNIT));
    let mut input = Vec::with_capacity(padded_length);
    for part in parts {
        input.extend_from_slice(part);
    }
    input.resize(padded_length, 0);
    Digest(blake3::hash(&input).into())
}

pub(crate) fn compute_commitment(
    policy_digest: &Digest,
    member: MemberId,
    terms: &PublicTerms,
    share_root: &Digest,
) -> Digest {
    hash_public_inputs("proof/commitment", policy_digest, member, terms).chain(share_root).finish()
}

fn hash_public_inputs(
    domain: &'static str,
    policy_digest: &Digest,
    member: MemberId,
    terms: &PublicTerms,
) -> Hasher {
    Hasher::new(domain)
        .chain(policy_digest)
        .chain([member.0, terms.size_class as u8])
        .chain(terms.kind.to_bytes())
        .chain(terms.currency.0)
        .chain(terms.settlement_date.0.to_le_bytes())
}
