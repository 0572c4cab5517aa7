//! A holder's verification of its shares of one bundle.

use curlew_crypto::sharing::get_secret_weight;
use curlew_crypto::{Digest, Element, Extension, Seat, Secret};
use curlew_rules::{Currency, MemberId, PublicTerms, SizeClass};

use crate::answer::{Answer, AnswerCheck};
use crate::bundle::{CircuitId, CircuitSet, get_message_length, get_proof_length};
use crate::challenge::{Hint, RowChallenges};
use crate::circuit::Circuit;
use crate::codec::{
    DecodeError, read_array, read_extension_list, read_extensions, read_slice, read_words,
};
use crate::hidden::SeatRandomness;
use crate::layout::{CLAIM_COUNT, Layout, get_message_count, is_seeded};
use crate::query::{AnswerWeights, Query, compute_consistency_value};
use crate::share_tree::{
    ShareSections, compute_commitment, get_path_length, hash_shares, read_root,
};
use crate::step_tree::{HolderIds, StepTree, get_seat_node};
use crate::transcript::{
    BundleTranscript, LeafHasher, LeafPrefix, MAX_STEP_COUNT, MIN_STEP_COUNT, get_step_count,
    hash_claims, list_step_lengths,
};
use crate::{BUNDLE_SIZE, HolderChallenge, Holding, RetainedShare};

/// What the ledger says about a bundle, and the holder's seats in it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    /// The position of the bundle's first transaction.
    pub first_position: u64,
    /// The holders of each of the bundle's transactions.
    pub committees: Vec<HolderIds>,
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
    /// The bundle has fewer steps than the proof of one of the shares, or more than any proof.
    #[error("step count is {actual}, expected {minimum} to {MAX_STEP_COUNT}")]
    WrongStepCount {
        /// The largest step count of the shares' proofs.
        minimum: usize,
        /// The step count in the message.
        actual: usize,
    },
    /// A field of the share is invalid.
    #[error(transparent)]
    Decode(#[from] DecodeError),
    /// The hint does not follow from the block's bucket table and the bundle's challenges.
    #[error("lookup hint does not match the bucket table at the bundle's final point")]
    WrongHint,
    /// A share does not have the values that the dealer published for its seat.
    #[error("a share does not match the values of its proof")]
    Inconsistent,
}

/// Verifies the output of [`Dealing::write_shares`](crate::Dealing::write_shares) and computes the
/// answer of each seat of `statement`.
pub fn verify_bundle(
    challenge: &HolderChallenge,
    statement: &Statement,
    bytes: &[u8],
) -> Result<Vec<VerifiedShare>, ShareError> {
    let &Statement { first_position, ref committees, member, ref seats } = statement;
    let (set, circuit_ids) = find_circuits(&challenge.rows, statement)?;
    let layouts = circuit_ids.iter().map(|&id| set.get_circuit(id).layout);
    let get_index = |held: &HeldSeat| (held.position - first_position) as usize;
    let step_tree = StepTree::new(committees);
    let selection = step_tree.select_nodes(seats.iter().map(|held| (get_index(held), held.seat)));
    let step_count = usize::from(bytes.first().copied().unwrap_or_default());
    let shapes = layouts.clone().zip(seats.iter().map(|held| held.seat));
    let expected = get_message_length(selection.received.len(), step_count, shapes);
    if bytes.len() != expected {
        return Err(ShareError::WrongLength { expected, actual: bytes.len() });
    }
    let minimum = layouts.map(|it| get_step_count(it.key_count)).max().unwrap_or(MIN_STEP_COUNT);
    if !(minimum..=MAX_STEP_COUNT).contains(&step_count) {
        return Err(ShareError::WrongStepCount { minimum, actual: step_count });
    }
    let input = &mut &bytes[1..];

    let mut hint = Hint::default();
    read_extensions(input, &mut hint)?;
    let mut transcript =
        BundleTranscript::new(&challenge.rows, &step_tree, first_position, step_count);
    for node in selection.received {
        let hashes = transcript.nodes[node][..step_count].as_flattened_mut();
        hashes.copy_from_slice(read_slice(input, hashes.len())?);
    }
    let mut shares = Vec::with_capacity(seats.len());
    for (&held, &id) in seats.iter().zip(&circuit_ids) {
        shares.push(EncodedShare::read(input, set.get_circuit(id), held)?);
    }
    let share_hashes = hash_shares(shares.iter().map(EncodedShare::get_sections).collect());
    let mut proofs = Vec::with_capacity(seats.len());
    for (share, (_, share_hash)) in shares.iter().zip(share_hashes) {
        proofs.push(share.read_proof(
            member,
            share_hash,
            get_index(&share.held),
            &mut transcript,
        )?);
    }

    let query = Query { challenges: transcript.draw_challenges(&selection.computed), hint };
    if !challenge.is_hint_valid(&hint, query.get_point()) {
        return Err(ShareError::WrongHint);
    }
    let weights = Vec::from_iter(set.list_classes().map(|it| AnswerWeights::new(it, &query)));
    let leaf_prefix = transcript.get_leaf_prefix();
    let (mut verified, mut words) = (Vec::with_capacity(seats.len()), Vec::new());
    for ((share, proof), id) in shares.iter().zip(&proofs).zip(circuit_ids) {
        words.resize(share.circuit.layout.word_count(), Element::ZERO);
        verified.push(share.check_answer(
            proof,
            &weights[id.class_index],
            leaf_prefix,
            &mut words,
        )?);
    }
    Ok(verified)
}

/// Checks `statement`, and returns its circuits with the id of each seat's.
fn find_circuits<'a>(
    challenges: &'a RowChallenges,
    &Statement { first_position, ref committees, member, ref seats }: &Statement,
) -> Result<(CircuitSet<'a>, Vec<CircuitId>), ShareError> {
    let positions = first_position..first_position.saturating_add(committees.len() as u64);
    if committees.len() > BUNDLE_SIZE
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

/// The fields of a share. Its words are decoded only once the bundle's weights are known.
struct EncodedShare<'a> {
    held: HeldSeat,
    circuit: &'a Circuit<'a>,
    key: Secret,
    randomness: SeatRandomness,
    /// The explicit bytes of the witness section and of the hidden section.
    sections: [&'a [u8]; 2],
    path: &'a [u8],
    proof: &'a [u8],
    answer_check: AnswerCheck,
}

/// What a seat knows of its transaction's proof.
struct ReadProof {
    commitment: Digest,
    digest: Digest,
    /// The shares of the messages, then the claims. Empty for the seats 1 to 3.
    values: Vec<Extension>,
}

impl<'a> EncodedShare<'a> {
    fn read(
        input: &mut &'a [u8],
        circuit: &'a Circuit<'a>,
        held: HeldSeat,
    ) -> Result<Self, DecodeError> {
        let (layout, seat) = (circuit.layout, held.seat);
        let key = Secret::from(read_array(input)?);
        let witness = read_slice(input, layout.get_witness_section().get_byte_count(seat))?;
        let hidden = read_slice(input, layout.get_hidden_section().get_byte_count(seat))?;
        Ok(Self {
            held,
            circuit,
            randomness: SeatRandomness::new(&key),
            key,
            sections: [witness, hidden],
            path: read_slice(input, size_of::<Digest>() * get_path_length(seat))?,
            proof: read_slice(input, get_proof_length(layout, seat))?,
            answer_check: AnswerCheck::read_for_seat(seat, input)?,
        })
    }

    fn get_sections(&self) -> ShareSections<'_> {
        let witness_key = self.randomness.get_witness_key();
        ShareSections { key: &self.key, witness_key, sections: self.sections }
    }

    /// Decodes the proof, which has `index` in its bundle. One of the seats 4 to 7 adds its steps to `transcript`.
    fn read_proof(
        &self,
        member: MemberId,
        share_hash: Digest,
        index: usize,
        transcript: &mut BundleTranscript,
    ) -> Result<ReadProof, DecodeError> {
        let Circuit { challenges, layout, .. } = self.circuit;
        let HeldSeat { position, terms, seat } = self.held;
        let share_root = read_root(&mut { self.path }, seat, share_hash)?;
        let policy_digest = challenges.policy.policy().digest();
        let commitment = compute_commitment(&policy_digest, member, &terms, &share_root);
        let input = &mut { self.proof };
        if is_seeded(seat) {
            let digest = Digest(read_array(input)?);
            return Ok(ReadProof { commitment, digest, values: Vec::new() });
        }
        let values = read_extension_list(input, get_message_count(layout.key_count) + CLAIM_COUNT)?;
        let (mut shares, claims) =
            values.split_last_chunk().expect("the values end with the claims");
        let (node, digest) =
            (get_seat_node(index, seat), hash_claims(challenges, &commitment, position, claims));
        for (step, length) in list_step_lengths(layout.key_count).enumerate() {
            let shares = shares.split_off(..length).expect("a share of each message");
            transcript.add_shares(node, step, &self.key, shares);
        }
        transcript.add_claims(node, get_step_count(layout.key_count) - 1, digest);
        Ok(ReadProof { commitment, digest, values })
    }

    /// Decodes the share into `words`, computes its answer and checks that against the cubic.
    fn check_answer(
        &self,
        &ReadProof { commitment, ref digest, ref values }: &ReadProof,
        weights: &AnswerWeights,
        leaf_prefix: LeafPrefix,
        words: &mut [Element],
    ) -> Result<VerifiedShare, ShareError> {
        let (circuit, layout, seat) = (self.circuit, self.circuit.layout, self.held.seat);
        decode_share(layout, seat, &self.randomness, self.sections, words)?;
        let (messages, mut value) = (&mut words[layout.messages.clone()], Extension::ZERO);
        match values.split_last_chunk() {
            Some((shares, claims)) => {
                messages.copy_from_slice(Extension::as_words(shares));
                value = -weights.combine_claims(claims) * get_secret_weight(seat);
            }
            None => self.randomness.expand_messages(messages),
        }
        value += weights.combine_words(circuit, words);
        let consistency_value = compute_consistency_value(circuit, words);
        let answer = Answer { value, salt: self.randomness.get_answer_salt() };
        let mut answer_check = self.answer_check.clone();
        answer_check.hashes[seat.index()] = answer.hash(consistency_value);
        let leaf_hasher = LeafHasher::new(leaf_prefix, &commitment, digest, &answer_check.hashes);
        answer_check.answer_weight = leaf_hasher.get_answer_weight();
        if answer_check.get_consistency_value(seat, &answer) != consistency_value {
            return Err(ShareError::Inconsistent);
        }
        let proof_leaf = leaf_hasher.finish(&answer_check.cubic);
        let retained =
            RetainedShare::new(seat, self.held.terms.size_class, layout, &self.key, words);
        let holding = Holding { retained, answer, answer_check };
        Ok(VerifiedShare { commitment, proof_leaf, holding })
    }
}

/// Unpacks the explicit `words` of `seat` from the bytes of both sections, and expands the other committed ones.
pub(crate) fn decode_share(
    layout: &Layout,
    seat: Seat,
    randomness: &SeatRandomness,
    [mut witness_bytes, mut hidden_bytes]: [&[u8]; 2],
    words: &mut [Element],
) -> Result<(), DecodeError> {
    if is_seeded(seat) {
        randomness.expand_share(layout, words);
        return Ok(());
    }
    let (witness, hidden) = words[..layout.hidden.end].split_at_mut(layout.hidden.start);
    let (explicit, expanded) =
        hidden.split_at_mut(layout.get_hidden_section().get_explicit_word_count(seat));
    if !expanded.is_empty() {
        randomness.expand_hidden_words(expanded);
    }
    read_words(&mut witness_bytes, witness)?;
    read_words(&mut hidden_bytes, explicit)
}
