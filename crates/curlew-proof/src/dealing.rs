//! A proved bundle of payments and the message that each holder receives.

use std::sync::Arc;

use curlew_crypto::sharing::evaluate_at_seat;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Extension, Seat, THRESHOLD};
use curlew_rules::SizeClass;

use crate::answer::{Answer, AnswerCheck};
use crate::bundle::{CircuitSet, get_message_length, get_proof_length};
use crate::challenge::Hint;
use crate::codec::write_extensions;
use crate::commitment::SeatShare;
use crate::layout::is_seeded;
use crate::messages::MessageWriter;
use crate::prover::send_messages;
use crate::query::{AnswerWeights, Query, compute_consistency_value};
use crate::share_tree::ShareTree;
use crate::step_tree::{EXPLICIT_COUNT, HolderIds, StepTree, get_seat_node};
use crate::transcript::{
    BundleTranscript, LeafHasher, LeafPrefix, MIN_STEP_COUNT, StepHashes, get_step_count,
};
use crate::{BlockChallenge, CommittedPayment, CompiledPolicy};

/// The shares and the proofs of the payments of one bundle.
pub struct Dealing {
    policy: Arc<CompiledPolicy>,
    step_count: usize,
    hint: Hint,
    step_tree: StepTree,
    /// The hashes of each node of `step_tree`.
    nodes: Vec<StepHashes>,
    payments: Vec<ProvedPayment>,
}

struct ProvedPayment {
    size_class: SizeClass,
    shares: [SeatShare; COMMITTEE_SIZE],
    share_tree: ShareTree,
    proof: Proof,
}

struct Proof {
    digest: Digest,
    /// For each of the seats 4 to 7, its shares of the messages, then the claims.
    seat_bytes: Vec<u8>,
    answer_check: AnswerCheck,
    leaf: Digest,
}

/// Hooks with which a cheating dealer changes its proofs. An honest one changes nothing.
pub(crate) trait Alterations {
    fn alter_quotient_values(&self, _values: &mut [Extension]) {}

    /// `_step` counts the quotients' values as step 0.
    fn alter_coefficients(&self, _step: usize, _coefficients: &mut [Extension]) {}

    fn alter_message_shares(&self, _step: usize, _seat: Seat, _shares: &mut [Extension]) {}

    fn alter_slots(&self, _factors: &mut [Extension]) {}

    /// `_index` is that of the payment in its bundle, here and below.
    fn alter_claims(&self, _index: usize, _claims: &mut [Extension]) {}

    fn alter_query(&self, _query: &mut Query) {}

    fn alter_digest(&self, _digest: &mut Digest) {}

    /// `_answers` are those at the points 0 to 3.
    fn alter_answers(&self, _index: usize, _answers: &mut [Extension; THRESHOLD]) {}
}

impl Alterations for () {}

/// Proves the `payments` of the bundle at the ledger position `first_position`, with the challenges
/// of the block that ordered their commitments. It consumes them because a second proof would reveal
/// them.
///
/// # Panics
/// If there are more than [`BUNDLE_SIZE`](crate::BUNDLE_SIZE), `committees` has another length, or
/// `challenge` belongs to another policy than a commitment.
pub fn prove_bundle(
    payments: Vec<CommittedPayment>,
    challenge: &BlockChallenge,
    first_position: u64,
    committees: &[HolderIds],
) -> Dealing {
    prove_altered(payments, challenge, first_position, committees, &())
}

pub(crate) fn prove_altered(
    mut payments: Vec<CommittedPayment>,
    challenge: &BlockChallenge,
    first_position: u64,
    committees: &[HolderIds],
    alterations: &impl Alterations,
) -> Dealing {
    assert_eq!(payments.len(), committees.len(), "each payment has a committee");
    let (rows, table) = (&challenge.rows, &challenge.bucket_values);
    let step_tree = StepTree::new(committees);
    let mut set = CircuitSet::new(rows);
    let circuit_ids = Vec::from_iter(payments.iter().map(|payment| {
        let policy_digest = rows.policy.policy().digest();
        assert_eq!(policy_digest, payment.policy_digest, "challenge belongs to another policy");
        set.find_or_insert(payment.member, payment.terms).expect("commit found limits")
    }));

    let mut writers = Vec::with_capacity(payments.len());
    for (index, (payment, &id)) in payments.iter_mut().zip(&circuit_ids).enumerate() {
        writers.push(MessageWriter::new(set.get_circuit(id), payment, first_position, index));
    }
    let step_counts = set.list_classes().map(|circuit| get_step_count(circuit.layout.key_count));
    let step_count = step_counts.max().unwrap_or(MIN_STEP_COUNT);
    let mut transcript = BundleTranscript::new(rows, &step_tree, first_position, step_count);
    let mut query = send_messages(table, &mut transcript, &mut writers, alterations);
    alterations.alter_query(&mut query);

    let weights = Vec::from_iter(set.list_classes().map(|it| AnswerWeights::new(it, &query)));
    let (leaf_prefix, nodes) = (transcript.get_leaf_prefix(), transcript.nodes);
    let proofs = Vec::from_iter(writers.into_iter().zip(circuit_ids).map(|(writer, id)| {
        publish_answers(writer, &weights[id.class_index], leaf_prefix, alterations)
    }));
    let payments = payments.into_iter().zip(proofs).map(|(payment, proof)| ProvedPayment {
        size_class: payment.terms.size_class,
        shares: payment.shares,
        share_tree: payment.share_tree,
        proof,
    });
    let (policy, payments) = (rows.policy.clone(), payments.collect());
    Dealing { policy, step_count, hint: query.hint, step_tree, nodes, payments }
}

/// Computes each seat's answer to the proof that `writer` has sent, and the public values that bind them.
fn publish_answers(
    writer: MessageWriter,
    weights: &AnswerWeights,
    leaf_prefix: LeafPrefix,
    alterations: &impl Alterations,
) -> Proof {
    let (circuit, layout, mut digest) = (writer.circuit, writer.circuit.layout, writer.digest);
    alterations.alter_digest(&mut digest);
    let mut words = std::mem::take(&mut writer.payment.words);
    let payment = &*writer.payment;
    let [mut consistency_values, mut answers] = [[Extension::ZERO; THRESHOLD]; 2];
    for point in 0..THRESHOLD {
        if let Some(seat_index) = point.checked_sub(1) {
            payment.generators[seat_index].expand_share(layout, &mut words);
            let shares = Extension::as_words(writer.get_seat_values(Seat::ALL[seat_index]));
            words[layout.messages.clone()].copy_from_slice(&shares[..layout.messages.len()]);
        }
        consistency_values[point] = compute_consistency_value(circuit, &words);
        answers[point] = weights.combine_words(circuit, &words);
    }
    answers[0] += -weights.combine_claims(writer.get_claims());
    alterations.alter_answers(writer.index, &mut answers);
    let hashes = Seat::ALL.map(|seat| {
        let (value, salt) = (evaluate_at_seat(&answers, seat), payment.answer_salts[seat.index()]);
        Answer { value, salt }.hash(evaluate_at_seat(&consistency_values, seat))
    });
    let leaf_hasher = LeafHasher::new(leaf_prefix, &payment.commitment, &digest, &hashes);
    let answer_weight = leaf_hasher.get_answer_weight();
    let cubic =
        std::array::from_fn(|point| consistency_values[point] + answer_weight * answers[point]);

    let explicit_seats = &Seat::ALL[THRESHOLD - 1..];
    let mut seat_bytes =
        Vec::with_capacity(EXPLICIT_COUNT * get_proof_length(layout, explicit_seats[0]));
    for &seat in explicit_seats {
        write_extensions(writer.get_seat_values(seat), &mut seat_bytes);
    }
    let answer_check = AnswerCheck { hashes, answer_weight, cubic };
    Proof { digest, seat_bytes, answer_check, leaf: leaf_hasher.finish(&cubic) }
}

impl Dealing {
    /// The hash of everything public in each proof: the transactions' leaves under the proof root.
    pub fn list_proof_leaves(&self) -> impl Iterator<Item = Digest> {
        self.payments.iter().map(|payment| payment.proof.leaf)
    }

    /// The number of bytes that [`Self::write_shares`] appends for `seats`.
    pub fn get_message_length(&self, seats: &[(usize, Seat)]) -> usize {
        let get_layout = |index: usize| self.policy.get_layout(self.payments[index].size_class);
        let shares = seats.iter().map(|&(index, seat)| (get_layout(index), seat));
        let node_count = self.step_tree.select_nodes(seats.iter().copied()).received.len();
        get_message_length(node_count, self.step_count, shares)
    }

    /// Appends the message for the holder of `seats`, which no other holder may see. They strictly
    /// ascend by the payment's index in the bundle.
    pub fn write_shares(&self, seats: &[(usize, Seat)], output: &mut Vec<u8>) {
        output.push(self.step_count as u8);
        write_extensions(&self.hint, output);
        for node in self.step_tree.select_nodes(seats.iter().copied()).received {
            output.extend_from_slice(self.nodes[node][..self.step_count].as_flattened());
        }
        seats.iter().for_each(|&(index, seat)| self.payments[index].write_share(seat, output));
    }
}

/// Returns the length of the message for `seat` of a bundle with one payment of `size_class`.
pub fn get_share_length(policy: &CompiledPolicy, size_class: SizeClass, seat: Seat) -> usize {
    let step_count = get_step_count(size_class.key_count());
    get_message_length(
        if is_seeded(seat) { 1 } else { EXPLICIT_COUNT - 1 },
        step_count,
        std::iter::once((policy.get_layout(size_class), seat)),
    )
}

impl ProvedPayment {
    fn write_share(&self, seat: Seat, output: &mut Vec<u8>) {
        let share = &self.shares[seat.index()];
        output.extend_from_slice(share.key.expose());
        output.extend_from_slice(&share.bytes);
        for sibling in self.share_tree.get_path(seat) {
            output.extend_from_slice(&sibling.0);
        }
        let Proof { digest, seat_bytes, answer_check, .. } = &self.proof;
        let length = seat_bytes.len() / EXPLICIT_COUNT;
        output.extend_from_slice(match is_seeded(seat) {
            true => &digest.0,
            false => &seat_bytes[get_seat_node(0, seat) * length..][..length],
        });
        answer_check.write_for_seat(seat, output);
    }
}
