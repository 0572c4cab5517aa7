//! A proved bundle of payments and the message that each holder receives.

use std::sync::Arc;

use curlew_crypto::sharing::evaluate_at_seat;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Extension, Seat, THRESHOLD};
use curlew_rules::SizeClass;

use crate::answer::{Answer, AnswerCheck};
use crate::bundle::{CircuitSet, get_message_length};
use crate::circuit::Circuit;
use crate::codec::write_extensions;
use crate::commitment::SeatShare;
use crate::hidden::SeatRandomness;
use crate::layout::{RADIX, get_message_count, is_seeded};
use crate::prover::{MessageWriter, send_messages};
use crate::query::{AnswerWeights, ProofSummary, Query, ShareValues};
use crate::share_tree::ShareTree;
use crate::transcript::{BundleTranscript, LeafHasher, LeafPrefix, StepHashes, Transcript};
use crate::{BUNDLE_SIZE, BlockChallenge, CommittedPayment, CompiledPolicy};

/// The shares and the proofs of the payments of one bundle.
pub struct Dealing {
    policy: Arc<CompiledPolicy>,
    hint: [Extension; RADIX],
    payments: Vec<ProvedPayment>,
}

struct ProvedPayment {
    size_class: SizeClass,
    shares: [SeatShare; COMMITTEE_SIZE],
    share_tree: ShareTree,
    step_hashes: StepHashes,
    /// The summary for the seats 1 to 3, then the messages and the claims for the others.
    proof_bytes: Vec<u8>,
    summary_length: usize,
    /// Each of the [`ShareValues`] at the points 0 to 3.
    value_cubics: [[Extension; THRESHOLD]; 3],
    answer_check: AnswerCheck,
    leaf: Digest,
}

/// Hooks with which a cheating dealer changes its proofs. An honest one changes nothing.
pub(crate) trait Alterations {
    fn alter_quotient_values(&self, _values: &mut [Extension]) {}

    /// `_index` is that of the payment in its bundle, here and below.
    fn alter_claims(&self, _index: usize, _claims: &mut [Extension]) {}

    fn alter_query(&self, _query: &mut Query) {}

    fn alter_summary(&self, _summary: &mut ProofSummary) {}

    /// `_values` and `_answers` are those at the points 0 to 3.
    fn alter_answers(
        &self,
        _index: usize,
        _values: &mut [ShareValues; THRESHOLD],
        _answers: &mut [Extension; THRESHOLD],
    ) {
    }
}

impl Alterations for () {}

/// Proves the `payments` of the bundle at the ledger position `first_position`, with the challenges
/// of the block that ordered their commitments. It consumes them because a second proof would reveal
/// them.
///
/// # Panics
/// If there are more than [`BUNDLE_SIZE`], or `challenge` belongs to another policy than a commitment.
pub fn prove_bundle(
    payments: Vec<CommittedPayment>,
    challenge: &BlockChallenge,
    first_position: u64,
) -> Dealing {
    prove_altered(payments, challenge, first_position, &())
}

pub(crate) fn prove_altered(
    mut payments: Vec<CommittedPayment>,
    challenge: &BlockChallenge,
    first_position: u64,
    alterations: &impl Alterations,
) -> Dealing {
    assert!(payments.len() <= BUNDLE_SIZE, "bundle has {} payments", payments.len());
    let (rows, table) = (&challenge.rows, &challenge.bucket_values);
    let positions = first_position..first_position + payments.len() as u64;
    let mut set = CircuitSet::new(rows);
    let circuit_ids = Vec::from_iter(payments.iter().map(|payment| {
        let policy_digest = rows.policy.policy().digest();
        assert_eq!(policy_digest, payment.policy_digest, "challenge belongs to another policy");
        set.find_or_insert(payment.member, payment.terms).expect("commit found limits")
    }));

    let mut writers = Vec::with_capacity(payments.len());
    for ((payment, &id), position) in payments.iter_mut().zip(&circuit_ids).zip(first_position..) {
        let transcript = Transcript::new(rows, &payment.commitment, position);
        let mut writer =
            MessageWriter::new(set.get_circuit(id), table, transcript, &mut payment.words);
        alterations.alter_quotient_values(&mut writer.quotient_values);
        writers.push(writer);
    }
    let mut transcript = BundleTranscript::new(rows, &positions);
    let mut query = send_messages(table, &mut transcript, &mut writers, |index, claims| {
        alterations.alter_claims(index, claims);
    });
    alterations.alter_query(&mut query);
    let proofs = Vec::from_iter(writers.into_iter().map(|it| (it.transcript, it.messages)));

    let mut weights = Vec::from_iter(set.list_classes().map(|it| AnswerWeights::new(it, &query)));
    let leaf_prefix = transcript.finish();
    let mut proved = Vec::with_capacity(payments.len());
    for (index, (payment, (transcript, messages))) in payments.into_iter().zip(proofs).enumerate() {
        let (circuit, position) =
            (set.get_circuit(circuit_ids[index]), first_position + index as u64);
        let proof = SentProof { circuit, index, position, leaf_prefix, transcript, messages };
        proved.push(proof.publish_answers(
            payment,
            &mut weights[circuit_ids[index].class_index],
            alterations,
        ));
    }
    Dealing { policy: rows.policy.clone(), hint: query.hint, payments: proved }
}

/// A proof after its last step.
struct SentProof<'a> {
    circuit: &'a Circuit<'a>,
    /// The payment's index in its bundle.
    index: usize,
    position: u64,
    leaf_prefix: LeafPrefix,
    transcript: Transcript,
    messages: Vec<Extension>,
}

impl SentProof<'_> {
    /// Computes each seat's answer, and the public values that bind them.
    fn publish_answers(
        self,
        mut payment: CommittedPayment,
        weights: &mut AnswerWeights,
        alterations: &impl Alterations,
    ) -> ProvedPayment {
        let Self { circuit, index, position, leaf_prefix, transcript, messages } = self;
        let layout = circuit.layout;
        let claims = &messages[get_message_count(layout.key_count)..];
        let mut summary = ProofSummary::new(transcript.digest(), claims);
        alterations.alter_summary(&mut summary);

        let words = &mut payment.words[..];
        let (mut values, mut answers) =
            ([ShareValues::default(); THRESHOLD], [Extension::ZERO; THRESHOLD]);
        for point in 0..THRESHOLD {
            if let Some(key_index) = point.checked_sub(1) {
                SeatRandomness::new(&payment.generator_keys[key_index]).expand_share(layout, words);
            }
            let (limit_product, digits) =
                (circuit.compute_limit_product(words), layout.list_last_digits(words));
            values[point] = weights.compute_values(words);
            answers[point] =
                weights.combine_values(limit_product, digits, &values[point], &summary);
        }
        answers[0] += -weights.combine_claims(claims);
        alterations.alter_answers(index, &mut values, &mut answers);
        let value_cubics @ [consistency_values, ..]: [_; 3] =
            std::array::from_fn(|index| std::array::from_fn(|point| values[point][index]));
        let hashes = Seat::ALL.map(|seat| {
            let (value, salt) =
                (evaluate_at_seat(&answers, seat), payment.answer_salts[seat.index()]);
            Answer { value, salt }.hash(evaluate_at_seat(&consistency_values, seat))
        });
        let leaf_hasher =
            LeafHasher::new(leaf_prefix, &payment.commitment, position, &summary, &hashes);
        let answer_weight = leaf_hasher.get_answer_weight();
        let cubic =
            std::array::from_fn(|point| consistency_values[point] + answer_weight * answers[point]);

        let element_count = 2 + summary.multipliers.len() + messages.len();
        let mut proof_bytes = Vec::with_capacity(size_of::<Extension>() * element_count);
        proof_bytes.extend_from_slice(&summary.digest.0);
        write_extensions(&summary.multipliers, &mut proof_bytes);
        let summary_length = proof_bytes.len();
        write_extensions(&messages, &mut proof_bytes);
        ProvedPayment {
            size_class: payment.terms.size_class,
            shares: payment.shares,
            share_tree: payment.share_tree,
            step_hashes: transcript.get_step_hashes(),
            proof_bytes,
            summary_length,
            value_cubics,
            answer_check: AnswerCheck { hashes, answer_weight, cubic },
            leaf: leaf_hasher.finish(&cubic),
        }
    }
}

impl Dealing {
    /// The hash of everything public in each proof: the transactions' leaves under the proof root.
    pub fn list_proof_leaves(&self) -> impl Iterator<Item = Digest> {
        self.payments.iter().map(|payment| payment.leaf)
    }

    /// The number of bytes that [`Self::write_shares`] appends for `seats`.
    pub fn get_message_length(&self, seats: impl IntoIterator<Item = (usize, Seat)>) -> usize {
        let get_layout = |index: usize| self.policy.get_layout(self.payments[index].size_class);
        let shares = seats.into_iter().map(|(index, seat)| (get_layout(index), seat));
        get_message_length(self.payments.len(), shares)
    }

    /// Appends the message for the holder of `seats`, which no other holder may see. They strictly
    /// ascend by the payment's index in the bundle.
    pub fn write_shares(
        &self,
        seats: impl IntoIterator<Item = (usize, Seat)>,
        output: &mut Vec<u8>,
    ) {
        write_extensions(&self.hint, output);
        let mut seats = seats.into_iter().peekable();
        for (index, payment) in self.payments.iter().enumerate() {
            let seat = seats.next_if(|&(next_index, _)| next_index == index).map(|(_, seat)| seat);
            if seat.is_none_or(is_seeded) {
                output.extend_from_slice(payment.step_hashes.as_flattened());
            }
            seat.into_iter().for_each(|seat| payment.write_share(seat, output));
        }
    }
}

/// Returns the length of the message for `seat` of a bundle with one payment of `size_class`.
pub fn get_share_length(policy: &CompiledPolicy, size_class: SizeClass, seat: Seat) -> usize {
    get_message_length(1, std::iter::once((policy.get_layout(size_class), seat)))
}

impl ProvedPayment {
    fn write_share(&self, seat: Seat, output: &mut Vec<u8>) {
        let share = &self.shares[seat.index()];
        output.extend_from_slice(share.key.expose());
        output.extend_from_slice(&share.bytes);
        for sibling in self.share_tree.get_path(seat) {
            output.extend_from_slice(&sibling.0);
        }
        let (summary, messages) = self.proof_bytes.split_at(self.summary_length);
        output.extend_from_slice(if is_seeded(seat) { summary } else { messages });
        let values: ShareValues =
            std::array::from_fn(|index| evaluate_at_seat(&self.value_cubics[index], seat));
        write_extensions(&values, output);
        self.answer_check.write_for_seat(seat, output);
    }
}
