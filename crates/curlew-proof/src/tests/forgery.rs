//! False witnesses. Each forgery is consistent except for the rule that it names.

use curlew_crypto::{Element, Extension};
use curlew_rules::{MAX_AMOUNT, MemberId, Outcome, Payment, ScreeningKey};

use super::common::{Network, create_group_key, decide_in_every_quorum};
use crate::circuit::Circuit;
use crate::commitment::commit_altered;
use crate::layout::{AMOUNT_BITS, Layout};

fn decide_forgery(
    network: &mut Network,
    payment: &Payment,
    forge: impl FnOnce(&Layout, &mut [Element]),
) -> Outcome {
    let seed = network.draw_seed();
    let committed =
        commit_altered(&network.policy, payment, &seed, &create_group_key(), forge, |_| ())
            .unwrap();
    decide_in_every_quorum(&network.deal(payment, committed))
}

/// A payment of 1,000 to the counterparty whose limit is 0.
fn draw_payment_above_limit(network: &mut Network) -> Payment {
    Payment { counterparty: MemberId(1), amount: 1_000, ..network.draw_payment(2) }
}

fn write_distance(layout: &Layout, words: &mut [Element], distance: u64) {
    for (index, bit) in words[layout.bits.clone()][AMOUNT_BITS..].iter_mut().enumerate() {
        *bit = (distance >> index & 1 == 1).into();
    }
}

#[test]
fn change_to_any_word_of_the_witness_is_ill_formed() {
    // No bucket is empty. In an empty one, another fingerprint would be another valid record.
    let mut network = Network::new(4, 50_000);
    for key_count in [2, 6] {
        let payment = network.draw_payment(key_count);
        let size_class = network.get_statement(&payment).terms.size_class;
        for index in 0..network.policy.get_layout(size_class).masks.start {
            let outcome =
                decide_forgery(&mut network, &payment, |_, words| words[index] += Element::ONE);
            assert_eq!(outcome, Outcome::IllFormed, "word {index} of {size_class:?}");
        }
    }
}

#[test]
fn negative_distance_in_one_bit_is_ill_formed() {
    let mut network = Network::new(40, 100);
    let payment = draw_payment_above_limit(&mut network);
    let outcome = decide_forgery(&mut network, &payment, |layout, words| {
        words[layout.outcome.start] = Element::ONE;
        write_distance(layout, words, 0);
        words[layout.bits.start + AMOUNT_BITS] = -Element::new(payment.amount);
    });
    assert_eq!(outcome, Outcome::IllFormed);
}

#[test]
fn limit_of_another_counterparty_is_ill_formed() {
    let mut network = Network::new(40, 100);
    let payment = draw_payment_above_limit(&mut network);
    let outcome = decide_forgery(&mut network, &payment, |layout, words| {
        words[layout.outcome.start] = Element::ONE;
        words[layout.limit] = Element::new(MAX_AMOUNT);
        write_distance(layout, words, MAX_AMOUNT - payment.amount);
    });
    assert_eq!(outcome, Outcome::IllFormed);
}

#[test]
fn flow_to_another_member_with_that_members_limit_is_ill_formed() {
    let mut network = Network::new(40, 100);
    let payment = draw_payment_above_limit(&mut network);
    let outcome = decide_forgery(&mut network, &payment, |layout, words| {
        Extension::from_words_mut(&mut words[layout.retained.flow.clone()]).swap(1, 2);
        words[layout.outcome.start] = Element::ONE;
        words[layout.limit] = Element::new(MAX_AMOUNT);
        write_distance(layout, words, MAX_AMOUNT - payment.amount);
    });
    assert_eq!(outcome, Outcome::IllFormed);
}

#[test]
fn flow_of_another_amount_is_ill_formed() {
    let mut network = Network::new(40, 100);
    let payment = draw_payment_above_limit(&mut network);
    let outcome = decide_forgery(&mut network, &payment, |layout, words| {
        Extension::from_words_mut(&mut words[layout.retained.flow.clone()])[1] = Extension::ONE;
    });
    assert_eq!(outcome, Outcome::IllFormed);
}

/// The honest prover cannot exploit these forgeries, so the test reads the rows instead.
#[test]
fn lookup_outside_the_records_bucket_violates_exactly_one_row() {
    let mut network = Network::new(40, 100);
    let mut payment = network.draw_payment(2);
    payment.screening_keys[0] = ScreeningKey { bucket: 2, fingerprint: 5 };
    let committed = network.commit(&payment);
    let circuit = Circuit::new(&network.block, payment.member, &committed.terms).unwrap();
    let count_violated_rows = |first_entries: [Element; 3]| {
        let mut words = committed.words.clone();
        words[circuit.layout.get_one_hot(0, 0)][..3].copy_from_slice(&first_entries);
        let rows = circuit.compute_rows(&words);
        (circuit.layout.key_count..rows.left.len())
            .filter(|&row| rows.left[row] * rows.right[row] != rows.output[row])
            .count()
    };
    let (zero, one, half) = (Element::ZERO, Element::ONE, Element::new(2).invert());
    assert_eq!(count_violated_rows([zero, one, zero]), 0);
    assert_eq!(count_violated_rows([one, zero, zero]), 1, "bucket 1");
    assert_eq!(count_violated_rows([half, zero, half]), 1, "the mean of buckets 1 and 3");
}
