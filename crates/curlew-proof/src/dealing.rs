//! A proved payment and the message that each seat receives.

use curlew_crypto::packing::get_packed_length;
use curlew_crypto::sharing::evaluate_at_seat;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Extension, Seat, THRESHOLD};
use curlew_rules::SizeClass;

use crate::answer::{Answer, AnswerCheck, ShortHash};
use crate::circuit::Circuit;
use crate::codec::write_extensions;
use crate::commitment::SeatShare;
use crate::hidden::SeatRandomness;
use crate::layout::{RADIX, get_message_count, is_seeded};
use crate::prover::{MessageWriter, compute_quotient_values, send_messages};
use crate::query::{AnswerWeights, Messages, Query, compute_consistency_value};
use crate::share_tree::{ShareTree, get_path_length};
use crate::transcript::{LeafHasher, Transcript};
use crate::{BlockChallenge, CommittedPayment, CompiledPolicy};

/// The shares of a payment and its proof.
pub struct Dealing {
    shares: [SeatShare; COMMITTEE_SIZE],
    share_tree: ShareTree,
    /// The query for the seats 1 to 3, then the messages, the claims and the hint for the others.
    proof_bytes: Vec<u8>,
    query_length: usize,
    answer_check: AnswerCheck,
    leaf: Digest,
}

/// The number of bytes that [`Dealing::write_share`] appends for `seat`.
pub fn share_length(policy: &CompiledPolicy, size_class: SizeClass, seat: Seat) -> usize {
    let layout = policy.get_layout(size_class);
    let proof_length = if is_seeded(seat) {
        size_of::<Digest>() + get_packed_length(2 * Query::get_element_count(layout.key_count))
    } else {
        get_packed_length(layout.masks.len()) + get_packed_length(2 * RADIX)
    };
    size_of::<Digest>() * (1 + get_path_length(seat))
        + layout.get_byte_count(seat)
        + proof_length
        + get_packed_length(2 * THRESHOLD)
        + size_of::<ShortHash>() * (COMMITTEE_SIZE - 1)
}

/// Hooks with which a cheating dealer changes its proof. An honest one changes nothing.
pub(crate) trait Alterations {
    fn alter_quotient_values(&self, _values: &mut [Extension]) {}

    fn alter_claims(&self, _claims: &mut [Extension]) {}

    fn alter_query(&self, _query: &mut Query) {}

    fn alter_answers(&self, _answers: &mut [Extension; THRESHOLD]) {}
}

impl Alterations for () {}

impl CommittedPayment {
    /// Proves the payment at the ledger `position`, with the challenges of the block that ordered
    /// its commitment. It consumes the payment because a second proof would reveal it.
    ///
    /// # Panics
    /// If `challenge` belongs to another policy than the commitment.
    pub fn prove(self, challenge: &BlockChallenge, position: u64) -> Dealing {
        self.prove_altered(challenge, position, &())
    }

    pub(crate) fn prove_altered(
        mut self,
        challenge: &BlockChallenge,
        position: u64,
        alterations: &impl Alterations,
    ) -> Dealing {
        let policy = challenge.policy().policy();
        assert_eq!(policy.digest(), self.policy_digest, "challenge belongs to another policy");
        let circuit =
            &Circuit::new(&challenge.rows, self.member, &self.terms).expect("commit found limits");
        let (layout, table) = (circuit.layout, &challenge.bucket_values);
        let words = &mut self.words[..];
        let mut consistency_values = [compute_consistency_value(circuit, words); THRESHOLD];

        let mut quotient_values = compute_quotient_values(circuit, table, words);
        alterations.alter_quotient_values(&mut quotient_values);
        let mut writer = MessageWriter {
            transcript: Transcript::new(&challenge.rows, &self.commitment, position),
            words,
            mask_start: layout.masks.start,
            messages: Messages::new(),
        };
        let (challenges, basis, hint) =
            send_messages(circuit, table, &quotient_values, &mut writer);
        let MessageWriter { transcript, messages, words, .. } = &mut writer;
        let claims = &mut messages[get_message_count(layout.key_count)..];
        alterations.alter_claims(claims);
        let mut query = Query::new(transcript.append(claims), challenges, hint, claims);
        alterations.alter_query(&mut query);

        let mut weights = AnswerWeights::new(circuit, &query, &basis);
        let mut answers = [weights.evaluate(words) - weights.combine_claims(claims); THRESHOLD];
        for (key, point) in self.generator_keys.iter().zip(1..) {
            SeatRandomness::new(key).expand_share(layout, words);
            answers[point] = weights.evaluate(words);
            consistency_values[point] = compute_consistency_value(circuit, words);
        }
        alterations.alter_answers(&mut answers);
        let hashes = Seat::ALL.map(|seat| {
            let (value, salt) = (evaluate_at_seat(&answers, seat), self.answer_salts[seat.index()]);
            Answer { value, salt }.hash(evaluate_at_seat(&consistency_values, seat))
        });
        let leaf_hasher = LeafHasher::new(&self.commitment, position, &query, &hashes);
        let answer_weight = leaf_hasher.get_answer_weight();
        let cubic =
            std::array::from_fn(|point| consistency_values[point] + answer_weight * answers[point]);

        let elements = query.to_elements();
        let mut proof_bytes = Vec::with_capacity(
            size_of::<Extension>() * (2 + elements.len() + messages.len() + RADIX),
        );
        proof_bytes.extend_from_slice(&query.digest.0);
        write_extensions(&elements, &mut proof_bytes);
        let query_length = proof_bytes.len();
        write_extensions(messages, &mut proof_bytes);
        write_extensions(&query.hint, &mut proof_bytes);
        Dealing {
            shares: self.shares,
            share_tree: self.share_tree,
            proof_bytes,
            query_length,
            answer_check: AnswerCheck { hashes, answer_weight, cubic },
            leaf: leaf_hasher.finish(&cubic),
        }
    }
}

impl Dealing {
    /// The hash of everything public in the proof: this transaction's leaf under the proof root.
    pub fn proof_leaf(&self) -> Digest {
        self.leaf
    }

    /// Appends the message for `seat`, which no other seat may see.
    pub fn write_share(&self, seat: Seat, output: &mut Vec<u8>) {
        let share = &self.shares[seat.index()];
        output.extend_from_slice(share.key.expose());
        output.extend_from_slice(&share.bytes);
        for sibling in self.share_tree.get_path(seat) {
            output.extend_from_slice(&sibling.0);
        }
        let (query, messages) = self.proof_bytes.split_at(self.query_length);
        output.extend_from_slice(if is_seeded(seat) { query } else { messages });
        self.answer_check.write_for_seat(seat, output);
    }
}
