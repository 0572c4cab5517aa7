//! A proved payment and the message that each seat receives.

use curlew_crypto::merkle::MerkleTree;
use curlew_crypto::packing::get_packed_length;
use curlew_crypto::sharing::evaluate_at_seat;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Element, Extension, Seat, THRESHOLD};
use curlew_rules::SizeClass;

use crate::answer::{Answer, AnswerCheck};

use crate::circuit::Circuit;
use crate::codec::write_extensions;
use crate::commitment::SeatShare;
use crate::hidden::{HIDDEN_SECTION, SeatRandomness};
use crate::layout::{MASKED_MESSAGE_COUNT, RADIX, get_table_count};
use crate::prover::{MessageWriter, run_sumcheck};
use crate::query::{Messages, ProofChallenges, Query, compute_consistency_value};
use crate::repair_tag::{ShortHash, TaggedVector, hash_key};
use crate::transcript::Transcript;
use crate::{BlockChallenge, CommittedPayment, CompiledPolicy};

/// The shares of a payment and its proof.
pub struct Dealing {
    shares: [SeatShare; COMMITTEE_SIZE],
    share_tree: MerkleTree,
    proof: Proof,
}

/// The part of a dealing that every seat receives.
pub(crate) struct Proof {
    /// The messages, the hint and the repair key hashes.
    common_bytes: Vec<u8>,
    answer_check: AnswerCheck,
    leaf: Digest,
}

/// The number of siblings on the path from the hash of `seat`'s share to the root.
pub(crate) fn get_path_length(seat: Seat) -> usize {
    // The last of 7 leaves has no sibling on the lowest level.
    if seat.index() == COMMITTEE_SIZE - 1 { 2 } else { 3 }
}

/// The number of bytes that [`Dealing::write_share`] appends for `seat`.
pub fn share_length(policy: &CompiledPolicy, size_class: SizeClass, seat: Seat) -> usize {
    let layout = policy.get_layout(size_class);
    let message_count = MASKED_MESSAGE_COUNT + get_table_count(layout.key_count);
    let packed_word_counts = [
        layout.get_witness_section().get_explicit_word_count(seat),
        HIDDEN_SECTION.get_explicit_word_count(seat),
        2 * message_count,
        2 * RADIX,
        2 * THRESHOLD,
    ];
    packed_word_counts.into_iter().map(get_packed_length).sum::<usize>()
        + size_of::<Digest>() * (1 + get_path_length(seat))
        + size_of::<ShortHash>() * (2 + COMMITTEE_SIZE - 1)
}

impl CommittedPayment {
    /// Proves the payment at the ledger `position`, with the challenges of the block that ordered
    /// its commitment. It consumes the payment because a second proof would reveal it.
    ///
    /// # Panics
    /// If `challenge` belongs to another policy than the commitment.
    pub fn prove(self, challenge: &BlockChallenge, position: u64) -> Dealing {
        let proof = self.create_proof(challenge, position, |_| ());
        Dealing::new(self.shares, self.share_tree, proof)
    }

    /// Creates the proof, with a hook that changes the claims before they are sent.
    pub(crate) fn create_proof(
        &self,
        challenge: &BlockChallenge,
        position: u64,
        alter_claims: impl FnOnce(&mut [Extension]),
    ) -> Proof {
        let policy = challenge.policy.policy();
        assert_eq!(policy.digest(), self.policy_digest, "challenge belongs to another policy");
        let circuit =
            &Circuit::new(challenge, self.member, &self.terms).expect("commit found limits");
        let layout = circuit.layout;
        let words = &self.words[..];
        let rows = circuit.compute_rows(words);

        let mut writer = MessageWriter {
            transcript: Transcript::new(challenge, &self.commitment, position),
            masks: Extension::from_words(&words[layout.masks.clone()]),
            messages: Messages::with_capacity(layout.masks.len() / 2),
        };
        let (point, hint, table_weights) = run_sumcheck(circuit, words, &rows, &mut writer);
        let table_values = table_weights.evaluate(circuit, words, &rows);
        let mask_weight = writer.send_line(circuit, &table_values);
        let MessageWriter { mut transcript, mut messages, .. } = writer;
        alter_claims(&mut messages[MASKED_MESSAGE_COUNT..]);
        let check_weight = transcript.send(&messages[MASKED_MESSAGE_COUNT..]);

        let challenges = ProofChallenges { point, mask_weight, check_weight };
        let query = Query::new(circuit, &messages, &challenges);
        let mut answers = [query.evaluate(circuit, words, &rows, &table_values); THRESHOLD];
        let mut consistency_values = [compute_consistency_value(circuit, words); THRESHOLD];
        let mut share = vec![Element::ZERO; words.len()];
        for (key, point) in self.generator_keys.iter().zip(1..) {
            SeatRandomness::new(key).expand_share(&mut share);
            let rows = circuit.compute_rows(&share);
            let table_values = table_weights.evaluate(circuit, &share, &rows);
            answers[point] = query.evaluate(circuit, &share, &rows, &table_values);
            consistency_values[point] = compute_consistency_value(circuit, &share);
        }
        let answer_check = self.commit_to_answers(answers, consistency_values, &mut transcript);

        let repair_key_hashes = TaggedVector::ALL.map(|vector| {
            let trailer = Extension::from_words(&words[layout.get_trailer(vector)]);
            hash_key(position, vector, trailer[1])
        });
        let mut common_bytes =
            Vec::with_capacity(size_of::<Extension>() * (messages.len() + RADIX + 2));
        write_extensions(&messages, &mut common_bytes);
        write_extensions(&hint, &mut common_bytes);
        common_bytes.extend_from_slice(repair_key_hashes.as_flattened());
        let leaf = transcript.finish(&answer_check.cubic, &repair_key_hashes);
        Proof { common_bytes, answer_check, leaf }
    }

    /// Takes the answers and consistency values at the points 0 to 3.
    fn commit_to_answers(
        &self,
        answers: [Extension; THRESHOLD],
        consistency_values: [Extension; THRESHOLD],
        transcript: &mut Transcript,
    ) -> AnswerCheck {
        let hashes = Seat::ALL.map(|seat| {
            let answer =
                Answer::new(evaluate_at_seat(&answers, seat), &self.shares[seat.index()].key);
            answer.hash(evaluate_at_seat(&consistency_values, seat))
        });
        let answer_weight = transcript.send_answer_hashes(&hashes);
        let cubic =
            std::array::from_fn(|point| consistency_values[point] + answer_weight * answers[point]);
        AnswerCheck { hashes, answer_weight, cubic }
    }
}

impl Dealing {
    pub(crate) fn new(
        shares: [SeatShare; COMMITTEE_SIZE],
        share_tree: MerkleTree,
        proof: Proof,
    ) -> Self {
        Self { shares, share_tree, proof }
    }

    /// The hash of everything public in the proof: this transaction's leaf under the proof root.
    pub fn proof_leaf(&self) -> Digest {
        self.proof.leaf
    }

    /// Appends the message for `seat`, which no other seat may see.
    pub fn write_share(&self, seat: Seat, output: &mut Vec<u8>) {
        let share = &self.shares[seat.index()];
        output.extend_from_slice(share.key.expose());
        output.extend_from_slice(&share.explicit_bytes);
        output.extend_from_slice(&share.hidden_bytes);
        for sibling in self.share_tree.prove([seat.index()]) {
            output.extend_from_slice(&sibling.0);
        }
        output.extend_from_slice(&self.proof.common_bytes);
        self.proof.answer_check.write_for_seat(seat, output);
    }
}
