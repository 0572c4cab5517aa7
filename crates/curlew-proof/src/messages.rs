//! The dealer's sharing of each message of a proof, at the moment that it is sent.

use std::ops::Range;

use curlew_crypto::sharing::{extrapolate, get_secret_weight};
use curlew_crypto::vector::add_scaled;
use curlew_crypto::{COMMITTEE_SIZE, Digest, Element, Extension, Seat, THRESHOLD};

use crate::CommittedPayment;
use crate::circuit::Circuit;
use crate::dealing::Alterations;
use crate::layout::CLAIM_COUNT;
use crate::step_tree::get_seat_node;
use crate::transcript::{BundleTranscript, Claims, hash_claims};

/// The proof of one transaction so far.
pub(crate) struct MessageWriter<'a> {
    pub circuit: &'a Circuit<'a>,
    /// Its plaintext vector receives the messages.
    pub payment: &'a mut CommittedPayment,
    /// The payment's index in its bundle.
    pub index: usize,
    position: u64,
    sent_count: usize,
    /// For the points 0 to 7, the shares of the messages, then the claims.
    values: Vec<Element>,
    /// The hash of the claims, once they are sent.
    pub digest: Digest,
}

impl<'a> MessageWriter<'a> {
    /// Starts the proof with `index` in the bundle at `first_position`.
    pub fn new(
        circuit: &'a Circuit<'a>,
        payment: &'a mut CommittedPayment,
        first_position: u64,
        index: usize,
    ) -> Self {
        let word_count = circuit.layout.messages.len();
        let length = word_count + 2 * CLAIM_COUNT;
        // The cubics are 0 at the secret until their messages are added.
        let mut values = vec![Element::ZERO; (1 + COMMITTEE_SIZE) * length];
        for (generator, values) in payment.generators.iter().zip(values.chunks_mut(length).skip(1))
        {
            generator.expand_messages(&mut values[..word_count]);
        }
        for point in THRESHOLD..=COMMITTEE_SIZE {
            let (known, next) =
                values[(point - THRESHOLD) * length..].split_at_mut(THRESHOLD * length);
            extrapolate(std::array::from_fn(|it| &known[it * length..]), &mut next[..word_count]);
        }
        let (position, digest) = (first_position + index as u64, Digest([0; 32]));
        Self { circuit, payment, index, position, sent_count: 0, values, digest }
    }

    /// Returns the shares of the messages that `seat` has, then the claims.
    pub fn get_seat_values(&self, seat: Seat) -> &[Extension] {
        Extension::from_words(&self.values[self.get_seat_range(seat)])
    }

    #[inline]
    fn get_seat_range(&self, seat: Seat) -> Range<usize> {
        let length = self.values.len() / (1 + COMMITTEE_SIZE);
        (seat.index() + 1) * length..(seat.index() + 2) * length
    }

    pub fn get_claims(&self) -> &Claims {
        Extension::from_words(&self.values).last_chunk().expect("the values end with the claims")
    }

    /// Shares `messages`, which are those of `step`.
    #[inline]
    pub fn send_values(
        &mut self,
        transcript: &mut BundleTranscript,
        step: usize,
        messages: &[Extension],
        alterations: &impl Alterations,
    ) {
        let range = self.sent_count..self.sent_count + messages.len();
        self.sent_count = range.end;
        let plaintexts = &mut self.payment.words[self.circuit.layout.messages.clone()];
        Extension::from_words_mut(plaintexts)[range.clone()].copy_from_slice(messages);
        for &seat in &Seat::ALL[THRESHOLD - 1..] {
            let (seat_range, weight) = (self.get_seat_range(seat), get_secret_weight(seat));
            let shares =
                &mut Extension::from_words_mut(&mut self.values[seat_range])[range.clone()];
            add_scaled(shares, messages, weight.into());
            alterations.alter_message_shares(step, seat, shares);
            let key = &self.payment.shares[seat.index()].key;
            transcript.add_shares(get_seat_node(self.index, seat), step, key, shares);
        }
    }

    /// Publishes `claims` in `step`, which is the proof's last.
    pub fn send_claims(&mut self, transcript: &mut BundleTranscript, step: usize, claims: Claims) {
        let commitment = &self.payment.commitment;
        self.digest = hash_claims(self.circuit.challenges, commitment, self.position, &claims);
        for &seat in &Seat::ALL[THRESHOLD - 1..] {
            let end = self.get_seat_range(seat).end;
            self.values[end - 2 * CLAIM_COUNT..end].copy_from_slice(Extension::as_words(&claims));
            transcript.add_claims(get_seat_node(self.index, seat), step, self.digest);
        }
    }
}
