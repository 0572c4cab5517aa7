//! Sharing a payment and committing to the shares.

use arrayvec::ArrayVec;
use curlew_crypto::sharing::extrapolate;
use curlew_crypto::{
    COMMITTEE_SIZE, Digest, Element, Extension, HashDomain, MODULUS, Seat, Secret, SecretWords,
    THRESHOLD, expand_key, packing,
};
use curlew_rules::{
    BUCKET_COUNT, MAX_SCREENING_KEY_COUNT, MemberId, Payment, PaymentError, PublicTerms,
    ScreeningKey,
};
use zeroize::Zeroizing;

use crate::answer::ShortHash;
use crate::hidden::{KEY_WORD_COUNT, SeatRandomness, create_key, write_authenticators};
use crate::layout::{Layout, Section, is_seeded};
use crate::opening::SeatOpening;
use crate::share_tree::{
    ShareSections, ShareTree, compute_commitment, hash_identity, hash_shares,
    hash_with_public_inputs,
};
use crate::witness::{PaddedKeys, write_witness};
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
    /// The explicit words of the witness section, then those of the hidden section.
    pub bytes: Vec<u8>,
}

impl SeatShare {
    /// Returns the bytes of the witness section and of the hidden section.
    pub fn split_bytes(&self, layout: &Layout, seat: Seat) -> (&[u8], &[u8]) {
        self.bytes.split_at(layout.get_witness_section().get_byte_count(seat))
    }
}

/// A shared payment that has not been proved yet.
pub struct CommittedPayment {
    pub(crate) policy_digest: Digest,
    pub(crate) member: MemberId,
    pub(crate) terms: PublicTerms,
    /// The plaintext vector.
    pub(crate) words: SecretWords,
    /// With `words`, the expansions of the seats 1 to 3 determine the cubics.
    pub(crate) generators: [SeatRandomness; THRESHOLD - 1],
    pub(crate) shares: [SeatShare; COMMITTEE_SIZE],
    pub(crate) answer_salts: Zeroizing<[ShortHash; COMMITTEE_SIZE]>,
    pub(crate) hidden_digests: [Digest; COMMITTEE_SIZE],
    pub(crate) share_tree: ShareTree,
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

/// [`commit`], with hooks that change the vector before it is shared, and the shares before hashing.
pub(crate) fn commit_altered(
    policy: &CompiledPolicy,
    payment: &Payment,
    seed: &Secret,
    group_key: &Secret,
    alter_words: impl FnOnce(&Layout, &mut [Element]),
    alter_shares: impl FnOnce(&mut [SeatShare; COMMITTEE_SIZE]),
) -> Result<CommittedPayment, CommitError> {
    let (terms, keys, mut words) = encode_payment(policy, payment)?;
    let layout = policy.get_layout(terms.size_class);
    let policy_digest = policy.policy().digest();

    let randomness = DealerRandomness::new(policy, payment, &terms, &keys, seed);
    write_authenticators(layout, terms.kind, randomness.get_tag_keys(group_key), &mut words);
    alter_words(layout, &mut words);

    let seat_keys = randomness.create_seat_keys();
    let seat_randomness = seat_keys.each_ref().map(SeatRandomness::new);
    let generators = std::array::from_fn(|index| seat_randomness[index].clone());
    let mut bytes = share_vector(layout, &seat_randomness, &mut words).into_iter();
    let mut shares =
        seat_keys.map(|key| SeatShare { key, bytes: bytes.next().expect("bytes for each seat") });
    alter_shares(&mut shares);

    let answer_salts =
        Zeroizing::new(seat_randomness.each_ref().map(SeatRandomness::get_answer_salt));
    let sections = Seat::ALL.map(|seat| {
        let share = &shares[seat.index()];
        let witness_key = seat_randomness[seat.index()].get_witness_key();
        ShareSections {
            key: &share.key,
            witness_key,
            sections: share.split_bytes(layout, seat).into(),
        }
    });
    let (seats, share_hashes): (ArrayVec<_, COMMITTEE_SIZE>, ArrayVec<_, COMMITTEE_SIZE>) =
        hash_shares(sections.into()).unzip();
    let seats = seats.into_inner().expect("an opening for each seat");
    let share_hashes = share_hashes.into_inner().expect("a hash for each seat");
    let share_tree = ShareTree::new(share_hashes, Some(hash_identity(&seats, payment)));
    let hidden_digests = seats.map(|seat| seat.hidden_digest);
    let member = payment.member;
    let commitment = compute_commitment(&policy_digest, member, &terms, &share_tree.root());
    Ok(CommittedPayment {
        policy_digest,
        member,
        terms,
        words,
        generators,
        shares,
        answer_salts,
        hidden_digests,
        share_tree,
        commitment,
    })
}

impl CommittedPayment {
    /// The commitment, which binds the shares, the id, the parties, the policy, the sender and the terms.
    pub fn commitment(&self) -> Digest {
        self.commitment
    }

    /// What is public about the payment.
    pub fn terms(&self) -> PublicTerms {
        self.terms
    }

    /// Returns the opening of the commitment, for the receiving member.
    pub fn create_opening(&self) -> Opening {
        Opening::new(std::array::from_fn(|index| SeatOpening {
            witness_key: SeatRandomness::new(&self.shares[index].key).get_witness_key(),
            hidden_digest: self.hidden_digests[index],
        }))
    }
}

/// The expansion of a payment's root key: a key for each seat, then 3 extension elements.
pub(crate) struct DealerRandomness(Zeroizing<[Element; COMMITTEE_SIZE * KEY_WORD_COUNT + 6]>);

impl DealerRandomness {
    pub fn new(
        policy: &CompiledPolicy,
        payment: &Payment,
        terms: &PublicTerms,
        padded_keys: &[ScreeningKey],
        seed: &Secret,
    ) -> Self {
        let mut words = Zeroizing::new([Element::ZERO; _]);
        expand_key(&derive_root_key(policy, payment, terms, padded_keys, seed), &mut words[..]);
        Self(words)
    }

    pub fn create_seat_keys(&self) -> [Secret; COMMITTEE_SIZE] {
        std::array::from_fn(|index| create_key(&self.0[index * KEY_WORD_COUNT..]))
    }

    pub fn get_other_keys(&self) -> &[Extension] {
        Extension::from_words(&self.0[COMMITTEE_SIZE * KEY_WORD_COUNT..])
    }

    /// Returns the keys of the authenticators of the record and of the flow.
    pub fn get_tag_keys(&self, group_key: &Secret) -> [Element; 2] {
        [self.get_other_keys()[2].real, crate::authenticator::derive_flow_key(group_key)]
    }
}

/// Returns the terms of `payment`, its padded keys and its vector, whose hidden words are zero.
pub(crate) fn encode_payment(
    policy: &CompiledPolicy,
    payment: &Payment,
) -> Result<(PublicTerms, PaddedKeys, SecretWords), CommitError> {
    let (terms, limit) = check_payment(policy, payment)?;
    let layout = policy.get_layout(terms.size_class);
    let mut words = SecretWords::zeroed(layout.word_count());
    let keys = policy.policy().pad_screening_keys(payment, layout.key_count);
    write_witness(policy, layout, payment, &keys, limit, &mut words);
    Ok((terms, keys, words))
}

/// Returns the terms and the limit of `payment`, if it can be encoded.
pub(crate) fn check_payment(
    policy: &CompiledPolicy,
    payment: &Payment,
) -> Result<(PublicTerms, u64), CommitError> {
    let terms = policy.policy().get_public_terms(payment)?;
    policy.policy().check_eligibility(payment)?;
    if let Some(key_index) = (payment.screening_keys.iter())
        .position(|key| usize::from(key.bucket) >= BUCKET_COUNT || key.fingerprint >= MODULUS)
    {
        return Err(CommitError::InvalidScreeningKey(key_index));
    }
    let limits =
        (policy.policy().get_applicable_limits(payment.kind, payment.member, payment.currency))
            .expect("a payment with public terms has limits");
    Ok((terms, limits[usize::from(payment.counterparty.0)]))
}

/// Binds the randomness to the content, so that two payments with one seed share no masks.
fn derive_root_key(
    policy: &CompiledPolicy,
    payment: &Payment,
    terms: &PublicTerms,
    padded_keys: &[ScreeningKey],
    seed: &Secret,
) -> Secret {
    static DOMAIN: HashDomain = HashDomain::new("proof/root-key");
    let mut content = ArrayVec::<u8, { 9 + 10 * MAX_SCREENING_KEY_COUNT }>::new();
    content.push(payment.counterparty.0);
    content.extend(payment.amount.to_le_bytes());
    for key in padded_keys {
        content.extend(key.bucket.to_le_bytes());
        content.extend(key.fingerprint.to_le_bytes());
    }
    let hasher = hash_with_public_inputs(
        &DOMAIN,
        &policy.policy().digest(),
        payment.member,
        terms,
        seed.expose(),
    );
    Secret::from(hasher.absorb(&content).digest().0)
}

/// Draws the masks and the blinding of `words`, and returns each seat's explicit bytes of all of it.
pub(crate) fn share_vector(
    layout: &Layout,
    randomness: &[SeatRandomness; COMMITTEE_SIZE],
    words: &mut [Element],
) -> [Vec<u8>; COMMITTEE_SIZE] {
    let witness_keys = randomness.each_ref().map(SeatRandomness::get_witness_key);
    let mut bytes = share_witness(layout, layout.get_witness_section(), &witness_keys, words);
    let expand = |seat: Seat, output: &mut [Element]| match is_seeded(seat) {
        true => randomness[seat.index()].expand_hidden_section(output),
        false => randomness[seat.index()].expand_hidden_words(output),
    };
    let add_mask_product = |hidden: &mut [Element]| {
        let (chosen, random) = hidden.split_at_mut(layout.masks.start - layout.hidden.start);
        let product = &mut chosen[layout.mask_product.start - layout.hidden.start..];
        for product in Extension::from_words_mut(product) {
            *product +=
                Extension::from_words(&random[..layout.masks.len()]).iter().copied().product();
        }
    };
    let hidden = &mut words[layout.hidden.clone()];
    share_section(layout.get_hidden_section(), hidden, expand, add_mask_product, &mut bytes);
    bytes
}

/// Returns each seat's explicit bytes of the first `section` of `words`, which the `witness_keys` of
/// the first 4 seats share.
pub(crate) fn share_witness(
    layout: &Layout,
    section: Section,
    witness_keys: &[Secret],
    words: &mut [Element],
) -> [Vec<u8>; COMMITTEE_SIZE] {
    let expand = |seat: Seat, output: &mut [Element]| {
        expand_key(&witness_keys[seat.index()], output);
    };
    let mut bytes = Seat::ALL.map(|seat| Vec::with_capacity(layout.get_byte_count(seat)));
    share_section(section, &mut words[..section.word_count], expand, |_| (), &mut bytes);
    bytes
}

/// Draws the random `words` of `section` and appends each seat's explicit words to its `bytes`.
/// `expand` writes the pseudorandom words of one of the first 4 seats. `complete` writes the
/// words that depend on the random ones.
pub(crate) fn share_section(
    section: Section,
    words: &mut [Element],
    expand: impl Fn(Seat, &mut [Element]),
    complete: impl FnOnce(&mut [Element]),
    bytes: &mut [Vec<u8>; COMMITTEE_SIZE],
) {
    let Section { random_start, word_count } = section;
    let mut buffer = vec![Element::ZERO; (THRESHOLD + 1) * word_count];
    let (mut next, points) = buffer.split_at_mut(word_count);
    let mut points = points.chunks_exact_mut(word_count);
    let mut points: [_; THRESHOLD] = Seat::ALL.first_chunk().expect("4 of 7").map(|seat| {
        let output = points.next().expect("the buffer has 4 vectors");
        expand(seat, &mut output[section.get_explicit_word_count(seat)..]);
        output
    });
    extrapolate(
        [3, 2, 1, 0].map(|index| &points[index][random_start..]),
        &mut words[random_start..],
    );
    complete(words);
    let [first, second, third, fourth] = &mut points;
    extrapolate([words, first, second, third], &mut fourth[..random_start]);
    packing::pack(&fourth[..random_start], &mut bytes[THRESHOLD - 1]);
    for bytes in &mut bytes[THRESHOLD..] {
        extrapolate(points.each_ref().map(|point| &**point), next);
        packing::pack(next, bytes);
        std::mem::swap(&mut points[0], &mut next);
        points.rotate_left(1);
    }
}
