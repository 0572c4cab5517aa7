//! A holder's verification of its share.

use arrayvec::ArrayVec;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Element, Extension, Seat, Secret, expand_key, merkle};
use curlew_rules::{Currency, MemberId, PublicTerms, SizeClass};

use crate::answer::{Answer, AnswerCheck};

use crate::circuit::Circuit;
use crate::codec::{DecodeError, read_array, read_extensions, read_words};
use crate::commitment::{compute_commitment, hash_share};
use crate::dealing::get_path_length;
use crate::hidden::{HIDDEN_SECTION, SeatRandomness, hash_hidden_share};
use crate::layout::{
    DIGIT_BITS, DIGIT_COUNT, Layout, MASKED_MESSAGE_COUNT, RADIX, ROUND_COUNT, get_table_count,
};
use crate::opening::SeatOpening;
use crate::query::{
    ProofChallenges, Query, TableWeights, compute_consistency_value, expand_digit, expand_run,
};
use crate::transcript::Transcript;
use crate::{BlockChallenge, HolderChallenge, Holding, RetainedShare, share_length};

/// What the ledger says about a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Statement {
    /// The transaction's position in the ledger.
    pub position: u64,
    /// The sending member.
    pub member: MemberId,
    /// The public terms.
    pub terms: PublicTerms,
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

/// The reason that a holder rejects a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ShareError {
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
    /// The share does not have [`share_length`] bytes.
    #[error("share has {actual} bytes, expected {expected}")]
    WrongLength {
        /// The length for this policy, size class and seat.
        expected: usize,
        /// The length received.
        actual: usize,
    },
    /// A field of the share is invalid.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The hint does not follow from the block's bucket table and the proof's challenges.
    #[error("lookup hint does not match the bucket table at the proof's final point")]
    WrongHint,
    /// The share does not have the value that the dealer published for its seat.
    #[error("share is not on the proof's check cubic")]
    Inconsistent,
}

/// Verifies the output of [`Dealing::write_share`](crate::Dealing::write_share) for `seat` and
/// computes the seat's answer.
pub fn verify_share(
    challenge: &HolderChallenge,
    statement: &Statement,
    seat: Seat,
    mut bytes: &[u8],
) -> Result<VerifiedShare, ShareError> {
    let Statement { position, member, terms } = *statement;
    let block = &*challenge.block;
    let circuit = &get_circuit(block, statement)?;
    let layout = circuit.layout;
    let expected = share_length(&block.policy, terms.size_class, seat);
    if bytes.len() != expected {
        return Err(ShareError::WrongLength { expected, actual: bytes.len() });
    }
    let input = &mut bytes;

    let key = Secret::from(read_array(input)?);
    let mut words = vec![Element::ZERO; layout.word_count()];
    let share_hash = read_share(input, layout, seat, &key, &mut words)?;
    let share_root = read_share_root(input, seat, share_hash)?;
    let policy = block.policy.policy();
    let commitment = compute_commitment(&policy.digest(), member, &terms, &share_root);

    let mut messages =
        vec![Extension::ZERO; MASKED_MESSAGE_COUNT + get_table_count(layout.key_count)];
    read_extensions(input, &mut messages)?;
    let mut hint = [Extension::ZERO; RADIX];
    read_extensions(input, &mut hint)?;
    let repair_key_hashes = [read_array(input)?, read_array(input)?];
    let mut answer_check = AnswerCheck::read_for_seat(seat, input)?;

    let mut transcript = Transcript::new(block, &commitment, position);
    let challenges = replay_messages(&messages, &mut transcript);
    let mut digits = [hint; DIGIT_COUNT];
    for (weights, coordinates) in digits.iter_mut().zip(challenges.point.chunks(DIGIT_BITS)) {
        *weights = expand_digit(coordinates);
    }
    let run_weights = expand_run(&digits);
    if !challenge.is_hint_valid(&digits, &run_weights) {
        return Err(ShareError::WrongHint);
    }

    let rows = circuit.compute_rows(&words);
    let table_values =
        TableWeights::new(circuit, &digits, &run_weights).evaluate(circuit, &words, &rows);
    let query = Query::new(circuit, &messages, &challenges);
    let answer = Answer::new(query.evaluate(circuit, &words, &rows, &table_values), &key);
    let consistency_value = compute_consistency_value(circuit, &words);
    answer_check.hashes[seat.index()] = answer.hash(consistency_value);
    answer_check.answer_weight = transcript.send_answer_hashes(&answer_check.hashes);
    if answer_check.get_consistency_value(seat, &answer) != consistency_value {
        return Err(ShareError::Inconsistent);
    }

    let proof_leaf = transcript.finish(&answer_check.cubic, &repair_key_hashes);
    let retained =
        RetainedShare::new(seat, terms.size_class, layout, &key, &words, repair_key_hashes);
    Ok(VerifiedShare {
        commitment,
        proof_leaf,
        holding: Holding { retained, answer, answer_check },
    })
}

fn get_circuit<'a>(
    challenge: &'a BlockChallenge,
    statement: &Statement,
) -> Result<Circuit<'a>, ShareError> {
    let Statement { member, terms, .. } = *statement;
    let minimum = challenge.policy.policy().minimum_size_class();
    if terms.size_class < minimum {
        return Err(ShareError::SizeClassTooSmall { minimum, actual: terms.size_class });
    }
    Circuit::new(challenge, member, &terms)
        .ok_or(ShareError::MissingLimits { member, currency: terms.currency })
}

/// Reads the explicit `words` of `seat`, expands the others from `key`, and returns the share's hash.
pub(crate) fn read_share(
    input: &mut &[u8],
    layout: &Layout,
    seat: Seat,
    key: &Secret,
    words: &mut [Element],
) -> Result<Digest, DecodeError> {
    let randomness = SeatRandomness::new(key);
    let witness_key = randomness.get_witness_key();
    let (witness, hidden) = words.split_at_mut(layout.hidden.start);
    let (explicit, expanded) =
        witness.split_at_mut(layout.get_witness_section().get_explicit_word_count(seat));
    let explicit_bytes = read_words(input, explicit)?;
    if !expanded.is_empty() {
        expand_key(&witness_key, expanded);
    }
    hidden.copy_from_slice(randomness.hidden_words());
    let hidden_bytes =
        read_words(input, &mut hidden[..HIDDEN_SECTION.get_explicit_word_count(seat)])?;
    let hidden_digest = hash_hidden_share(key, hidden_bytes);
    Ok(hash_share(&SeatOpening { witness_key, hidden_digest }, explicit_bytes))
}

fn read_share_root(input: &mut &[u8], seat: Seat, leaf: Digest) -> Result<Digest, DecodeError> {
    let siblings: ArrayVec<Digest, 3> = (0..get_path_length(seat))
        .map(|_| read_array(input).map(Digest))
        .collect::<Result<_, _>>()?;
    Ok(merkle::compute_root(COMMITTEE_SIZE, vec![(seat.index(), leaf)], &siblings)
        .expect("the path has the seat's length"))
}

fn replay_messages(messages: &[Extension], transcript: &mut Transcript) -> ProofChallenges {
    ProofChallenges {
        point: std::array::from_fn(|round| transcript.send(&messages[2 * round..][..2])),
        mask_weight: transcript.send(&messages[2 * ROUND_COUNT..MASKED_MESSAGE_COUNT]),
        check_weight: transcript.send(&messages[MASKED_MESSAGE_COUNT..]),
    }
}
