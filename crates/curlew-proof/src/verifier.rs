//! A holder's verification of its shares of one bundle.

use std::ops::Range;

use curlew_crypto::sharing::get_secret_weight;
use curlew_crypto::vector::add_scaled;
use curlew_crypto::{Digest, Element, Extension, Seat, Secret};
use curlew_rules::{Currency, MemberId, PublicTerms, SizeClass};

use crate::answer::{Answer, AnswerCheck, ShortHash};
use crate::bundle::{CircuitId, CircuitSet, get_message_length};
use crate::challenge::RowChallenges;
use crate::circuit::Circuit;
use crate::codec::{
    DecodeError, read_array, read_extension_list, read_extensions, read_slice, read_words,
};
use crate::hidden::{SeatRandomness, hash_hidden_share};
use crate::layout::{Layout, OneHot, RADIX, get_message_count, is_seeded};
use crate::opening::SeatOpening;
use crate::point::Basis;
use crate::query::{AnswerWeights, ProofSummary, Query, ShareValues};
use crate::share_tree::{compute_commitment, hash_share, read_root};
use crate::transcript::{BundleTranscript, LeafHasher, LeafPrefix, StepHashes, Transcript};
use crate::value_check::ValueCheck;
use crate::{BUNDLE_SIZE, HolderChallenge, Holding, RetainedShare};

/// What the ledger says about a bundle, and the holder's seats in it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    /// The positions of all the bundle's transactions.
    pub positions: Range<u64>,
    /// The sending member.
    pub member: MemberId,
    /// The seats, by ascending position.
    pub seats: Vec<HeldSeat>,
}

/// A holder's seat for one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeldSeat {
    /// The transaction's position in the ledger.
    pub position: u64,
    /// The public terms.
    pub terms: PublicTerms,
    /// The seat.
    pub seat: Seat,
}

/// A share that is valid if `commitment` and `proof_leaf` are those that the ledger has for the
/// transaction. The caller must compare both before it uses `holding`.
#[derive(Debug)]
pub struct VerifiedShare {
    /// The commitment that the share opens.
    pub commitment: Digest,
    /// The leaf of the proof that the share is consistent with.
    pub proof_leaf: Digest,
    /// What the holder stores.
    pub holding: Holding,
}

/// The reason that a holder rejects its shares of a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShareError {
    /// The seats are not those of distinct transactions of one bundle.
    #[error("positions do not strictly ascend within a bundle of at most {BUNDLE_SIZE}")]
    InvalidPositions,
    /// The transaction has fewer screening keys than the policy requires.
    #[error("size class is {actual:?}, expected at least {minimum:?}")]
    SizeClassTooSmall {
        /// The policy's minimum.
        minimum: SizeClass,
        /// The transaction's class.
        actual: SizeClass,
    },
    /// The policy does not know the member or the currency.
    #[error("policy has no limits for member index {} in {currency:?}", member.0)]
    MissingLimits {
        /// The sending member.
        member: MemberId,
        /// The transaction's currency.
        currency: Currency,
    },
    /// The message does not have the length of its shares.
    #[error("message has {actual} bytes, expected {expected}")]
    WrongLength {
        /// The length for this policy and statement.
        expected: usize,
        /// The length received.
        actual: usize,
    },
    /// A field of the share is invalid.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The hint does not follow from the block's bucket table and the bundle's challenges.
    #[error("lookup hint does not match the bucket table at the bundle's final point")]
    WrongHint,
    /// A share does not have the values that the dealer sent or published for its seat.
    #[error("a share does not match the values of its proof")]
    Inconsistent,
}

/// Verifies the output of [`Dealing::write_shares`](crate::Dealing::write_shares) and computes the
/// answer of each seat of `statement`.
pub fn verify_bundle(
    challenge: &HolderChallenge,
    statement: &Statement,
    mut bytes: &[u8],
) -> Result<Vec<VerifiedShare>, ShareError> {
    let Statement { positions, member, seats } = statement;
    let (set, circuit_ids) = find_circuits(&challenge.rows, statement)?;
    let layouts = circuit_ids.iter().map(|&id| set.get_circuit(id).layout);
    let size = positions.clone().count();
    let expected = get_message_length(size, layouts.zip(seats.iter().map(|held| held.seat)));
    if bytes.len() != expected {
        return Err(ShareError::WrongLength { expected, actual: bytes.len() });
    }
    let input = &mut bytes;

    let mut hint = [Extension::ZERO; RADIX];
    read_extensions(input, &mut hint)?;
    let mut checks = Vec::from_iter(set.list_classes().enumerate().map(|(index, circuit)| {
        let share_count = circuit_ids.iter().filter(|id| id.class_index == index).count();
        ValueCheck::new(challenge, circuit.layout, share_count)
    }));
    let mut step_hashes = vec![StepHashes::default(); size];
    let mut shares = Vec::with_capacity(seats.len());
    let mut unread = seats.iter().zip(&circuit_ids).peekable();
    for (position, step_hashes) in positions.clone().zip(&mut step_hashes) {
        let next = unread.next_if(|(held, _)| held.position == position);
        if next.is_none_or(|(held, _)| is_seeded(held.seat)) {
            step_hashes
                .as_flattened_mut()
                .copy_from_slice(read_slice(input, size_of::<StepHashes>())?);
        }
        if let Some((held, &id)) = next {
            shares.push(checks[id.class_index].add_share(|words, values| {
                ReadShare::read(
                    input,
                    set.get_circuit(id),
                    *member,
                    held,
                    [words, values],
                    step_hashes,
                )
            })?);
        }
    }

    let mut transcript = BundleTranscript::new(&challenge.rows, positions);
    let challenges = transcript.draw_challenges(&step_hashes);
    let query = Query { challenges, basis: Basis::new(&challenges.point), hint };
    if !challenge.is_hint_valid(&hint, &query.basis) {
        return Err(ShareError::WrongHint);
    }
    let mut weights = Vec::from_iter(set.list_classes().map(|it| AnswerWeights::new(it, &query)));
    if !checks.into_iter().zip(&mut weights).all(|(check, weights)| check.has_true_values(weights))
    {
        return Err(ShareError::Inconsistent);
    }
    let leaf_prefix = transcript.finish();
    let mut verified = Vec::with_capacity(seats.len());
    for (share, id) in shares.into_iter().zip(circuit_ids) {
        verified.push(share.check_answer(&weights[id.class_index], leaf_prefix)?);
    }
    Ok(verified)
}

/// Checks `statement`, and returns its circuits with the id of each seat's.
fn find_circuits<'a>(
    challenges: &'a RowChallenges,
    &Statement { ref positions, member, ref seats }: &Statement,
) -> Result<(CircuitSet<'a>, Vec<CircuitId>), ShareError> {
    if positions.end.saturating_sub(positions.start) > BUNDLE_SIZE as u64
        || !seats.is_sorted_by(|left, right| left.position < right.position)
        || !seats.iter().all(|held| positions.contains(&held.position))
    {
        return Err(ShareError::InvalidPositions);
    }
    let minimum = challenges.policy.policy().minimum_size_class();
    let mut set = CircuitSet::new(challenges);
    let find_circuit = |&HeldSeat { terms, .. }| {
        if terms.size_class < minimum {
            return Err(ShareError::SizeClassTooSmall { minimum, actual: terms.size_class });
        }
        let error = ShareError::MissingLimits { member, currency: terms.currency };
        set.find_or_insert(member, terms).ok_or(error)
    };
    let ids = seats.iter().map(find_circuit).collect::<Result<_, _>>()?;
    Ok((set, ids))
}

/// A share before the bundle's challenges are known.
struct ReadShare {
    position: u64,
    values: ShareValues,
    limit_product: Extension,
    last_digits: Vec<OneHot>,
    commitment: Digest,
    summary: ProofSummary,
    /// Empty for the seats 1 to 3.
    claims: Vec<Extension>,
    salt: ShortHash,
    answer_check: AnswerCheck,
    retained: RetainedShare,
}

impl ReadShare {
    /// Reads a share into `words` and `values`. One of the seats 4 to 7 also derives `step_hashes`.
    fn read(
        input: &mut &[u8],
        circuit: &Circuit,
        member: MemberId,
        &HeldSeat { position, terms, seat }: &HeldSeat,
        [words, values]: [&mut [Element]; 2],
        step_hashes: &mut StepHashes,
    ) -> Result<Self, DecodeError> {
        let Circuit { challenges, layout, .. } = circuit;
        let key = Secret::from(read_array(input)?);
        let (share_hash, salt) = read_share(input, layout, seat, &key, words)?;
        let share_root = read_root(input, seat, share_hash)?;
        let policy_digest = challenges.policy.policy().digest();
        let commitment = compute_commitment(&policy_digest, member, &terms, &share_root);

        // Any 4 seats include one that derives the summary, and they have the same proof leaf.
        let (summary, claims) = if is_seeded(seat) {
            let digest = Digest(read_array(input)?);
            let multipliers = read_extension_list(input, 1 + layout.key_count)?;
            (ProofSummary { digest, multipliers }, Vec::new())
        } else {
            let mut messages = read_extension_list(input, layout.masks.len() / 2)?;
            let mut transcript = Transcript::new(challenges, &commitment, position);
            transcript.append_steps(layout.key_count, &messages);
            *step_hashes = transcript.get_step_hashes();
            let message_count = get_message_count(layout.key_count);
            let masks = Extension::from_words_mut(&mut words[layout.masks.clone()]);
            add_scaled(&mut masks[..message_count], &messages, get_secret_weight(seat).into());
            messages.drain(..message_count);
            (ProofSummary::new(transcript.digest(), &messages), messages)
        };
        read_words(input, values)?;
        let answer_check = AnswerCheck::read_for_seat(seat, input)?;
        let retained = RetainedShare::new(seat, terms.size_class, layout, &key, words);
        let values = *Extension::from_words(values).as_array().expect("the length of the values");
        let last_digits = layout.list_last_digits(words).copied().collect();
        Ok(Self {
            position,
            values,
            limit_product: circuit.compute_limit_product(words),
            last_digits,
            commitment,
            summary,
            claims,
            salt,
            answer_check,
            retained,
        })
    }

    /// Computes the answer from the share's values, once those are checked, and checks it against the cubic.
    fn check_answer(
        self,
        weights: &AnswerWeights,
        leaf_prefix: LeafPrefix,
    ) -> Result<VerifiedShare, ShareError> {
        let Self { position, commitment, summary, salt, mut answer_check, retained, .. } = self;
        let seat = retained.seat();
        let values @ [consistency_value, ..] = self.values;
        let value =
            weights.combine_values(self.limit_product, self.last_digits.iter(), &values, &summary)
                - weights.combine_claims(&self.claims) * get_secret_weight(seat);
        let answer = Answer { value, salt };
        answer_check.hashes[seat.index()] = answer.hash(consistency_value);
        let leaf_hasher =
            LeafHasher::new(leaf_prefix, &commitment, position, &summary, &answer_check.hashes);
        answer_check.answer_weight = leaf_hasher.get_answer_weight();
        if answer_check.get_consistency_value(seat, &answer) != consistency_value {
            return Err(ShareError::Inconsistent);
        }
        let proof_leaf = leaf_hasher.finish(&answer_check.cubic);
        let holding = Holding { retained, answer, answer_check };
        Ok(VerifiedShare { commitment, proof_leaf, holding })
    }
}

/// Reads the explicit `words` of `seat`, expands the others from `key`, and returns the share's
/// hash and the salt of its answer.
pub(crate) fn read_share(
    input: &mut &[u8],
    layout: &Layout,
    seat: Seat,
    key: &Secret,
    words: &mut [Element],
) -> Result<(Digest, ShortHash), DecodeError> {
    let randomness = SeatRandomness::new(key);
    let witness_key = randomness.get_witness_key();
    let (explicit_bytes, hidden_bytes) = if is_seeded(seat) {
        randomness.expand_share(layout, words);
        Default::default()
    } else {
        let (witness, hidden) = words.split_at_mut(layout.hidden.start);
        let (explicit, expanded) =
            hidden.split_at_mut(layout.get_hidden_section().get_explicit_word_count(seat));
        if !expanded.is_empty() {
            randomness.expand_hidden_words(expanded);
        }
        (read_words(input, witness)?, read_words(input, explicit)?)
    };
    let hidden_digest = hash_hidden_share(key, hidden_bytes);
    let share_hash = hash_share(&SeatOpening { witness_key, hidden_digest }, explicit_bytes);
    Ok((share_hash, randomness.get_answer_salt()))
}
