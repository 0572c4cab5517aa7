//! A holder's verification of its share.

use curlew_crypto::sharing::get_secret_weight;
use curlew_crypto::{Digest, Element, Extension, Seat, Secret};
use curlew_rules::{Currency, MemberId, PublicTerms, SizeClass};

use crate::answer::{Answer, AnswerCheck, ShortHash};
use crate::challenge::RowChallenges;
use crate::circuit::Circuit;
use crate::codec::{DecodeError, read_array, read_extension_list, read_extensions, read_words};
use crate::hidden::{SeatRandomness, hash_hidden_share};
use crate::layout::{Layout, RADIX, get_message_count, is_seeded};
use crate::opening::SeatOpening;
use crate::point::Basis;
use crate::query::{AnswerWeights, Messages, Query, QueryElements, compute_consistency_value};
use crate::share_tree::{compute_commitment, hash_share, read_root};
use crate::transcript::{LeafHasher, Transcript};
use crate::{HolderChallenge, Holding, RetainedShare, share_length};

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
    let circuit = &get_circuit(&challenge.rows, statement)?;
    let (policy, layout) = (&challenge.rows.policy, circuit.layout);
    let expected = share_length(policy, terms.size_class, seat);
    if bytes.len() != expected {
        return Err(ShareError::WrongLength { expected, actual: bytes.len() });
    }
    let input = &mut bytes;

    let key = Secret::from(read_array(input)?);
    let mut words = vec![Element::ZERO; layout.word_count()];
    let (share_hash, salt) = read_share(input, layout, seat, &key, &mut words)?;
    let share_root = read_root(input, seat, share_hash)?;
    let commitment = compute_commitment(&policy.policy().digest(), member, &terms, &share_root);
    let consistency_value = compute_consistency_value(circuit, &words);

    let (query, value) = if is_seeded(seat) {
        answer_query(input, circuit, &words)?
    } else {
        let transcript = Transcript::new(&challenge.rows, &commitment, position);
        answer_messages(input, challenge, circuit, transcript, seat, &mut words)?
    };
    let answer = Answer { value, salt };
    let mut answer_check = AnswerCheck::read_for_seat(seat, input)?;
    answer_check.hashes[seat.index()] = answer.hash(consistency_value);
    let leaf_hasher = LeafHasher::new(&commitment, position, &query, &answer_check.hashes);
    answer_check.answer_weight = leaf_hasher.get_answer_weight();
    if answer_check.get_consistency_value(seat, &answer) != consistency_value {
        return Err(ShareError::Inconsistent);
    }

    let proof_leaf = leaf_hasher.finish(&answer_check.cubic);
    let retained = RetainedShare::new(seat, terms.size_class, layout, &key, &words);
    Ok(VerifiedShare {
        commitment,
        proof_leaf,
        holding: Holding { retained, answer, answer_check },
    })
}

/// Reads the query of one of the seats 1 to 3, and returns it with the answer of `words`.
///
/// Any 4 seats include another one, which derives the query and has the same proof leaf.
fn answer_query(
    input: &mut &[u8],
    circuit: &Circuit,
    words: &[Element],
) -> Result<(Query, Extension), ShareError> {
    let digest = Digest(read_array(input)?);
    let elements: QueryElements =
        read_extension_list(input, Query::get_element_count(circuit.layout.key_count))?;
    let query = Query::from_elements(digest, &elements).expect("the length is that of a query");
    let basis = Basis::new(&query.challenges.point);
    let answer = AnswerWeights::new(circuit, &query, &basis).evaluate(words);
    Ok((query, answer))
}

/// Reads the messages, the claims and the hint of one of the seats 4 to 7. Returns the query that
/// follows from them, and the answer of `words`.
fn answer_messages(
    input: &mut &[u8],
    challenge: &HolderChallenge,
    circuit: &Circuit,
    mut transcript: Transcript,
    seat: Seat,
    words: &mut [Element],
) -> Result<(Query, Extension), ShareError> {
    let layout = circuit.layout;
    let messages: Messages = read_extension_list(input, layout.masks.len() / 2)?;
    let (messages, claims) = messages.split_at(get_message_count(layout.key_count));
    let mut hint = [Extension::ZERO; RADIX];
    read_extensions(input, &mut hint)?;
    let challenges = transcript.replay(messages);
    let query = Query::new(transcript.append(claims), challenges, hint, claims);
    let basis = Basis::new(&challenges.point);
    if !challenge.is_hint_valid(&hint, &basis) {
        return Err(ShareError::WrongHint);
    }

    let secret_weight = get_secret_weight(seat);
    for (mask, &word) in words[layout.masks.clone()].iter_mut().zip(Extension::as_words(messages)) {
        *mask += secret_weight * word;
    }
    let mut weights = AnswerWeights::new(circuit, &query, &basis);
    let answer = weights.evaluate(words) - weights.combine_claims(claims) * secret_weight;
    Ok((query, answer))
}

fn get_circuit<'a>(
    challenge: &'a RowChallenges,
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
