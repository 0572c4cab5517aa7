//! False witnesses. Each forgery is consistent except for the rule that it names.

use curlew_crypto::{Element, Extension};
use curlew_rules::{MAX_AMOUNT, MemberId, Outcome, Payment, ScreeningKey, TransactionKind};

use super::common::{CURRENCY, Network, POSITION, create_group_key, decide_in_every_quorum};
use crate::circuit::{Circuit, MAX_ROW_COUNT};
use crate::commitment::commit_altered;
use crate::dealing::{Alterations, prove_altered};
use crate::hidden::write_authenticators;
use crate::layout::{LIMB_BITS, Layout, RADIX};
use crate::prover::compute_quotient_values;
use crate::witness::{write_comparison, write_derived_words};

/// Follows `forge` with correct authenticators, so that their rows do not detect it.
fn authenticate_forgery(
    forge: impl FnOnce(&Layout, &mut [Element]),
) -> impl FnOnce(&Layout, &mut [Element]) {
    |layout, words| {
        forge(layout, words);
        write_authenticators(layout, TransactionKind::Payment, [5, 7].map(Element::new), words);
    }
}

pub(super) fn decide_forgery(
    network: &mut Network,
    payment: &Payment,
    forge: impl FnOnce(&Layout, &mut [Element]),
) -> Outcome {
    decide_altered(network, payment, authenticate_forgery(forge))
}

pub(super) fn decide_altered(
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

/// Counts the rows that a forgery violates. The honest prover assumes one-hot digits and fails on
/// some forgeries by itself, which says nothing about the rows.
fn count_violated_rows(
    network: &mut Network,
    payment: &Payment,
    forge: impl FnOnce(&Layout, &mut [Element]),
) -> usize {
    let mut committed = network.commit(payment);
    let circuit = Circuit::new(&network.block.rows, payment.member, &committed.terms).unwrap();
    let (layout, table, words) =
        (circuit.layout, &network.block.bucket_values, &mut committed.words);
    authenticate_forgery(forge)(layout, words);
    let values = compute_quotient_values(&circuit, table, words);
    let values = Extension::as_words(&values);
    words[layout.masks.start..][..values.len()].copy_from_slice(values);
    let mut columns = [[Extension::ZERO; MAX_ROW_COUNT]; 3];
    let scales = vec![Extension::ONE; layout.key_count];
    circuit.write_rows(words, &scales, columns.each_mut().map(|column| &mut column[..]));
    let [left, right, mut outputs] = columns;
    outputs[circuit.get_limit_row()] += circuit.compute_limit_product(words);
    for (output, [bucket, _]) in outputs.iter_mut().zip(layout.get_keys(words)) {
        *output = *output - table[bucket.value() as usize % table.len()];
    }
    let get_error = |row: usize| left[row] * right[row] - outputs[row];
    let weights = circuit.get_row_weights().iter().enumerate();
    let mut errors: Vec<_> = weights.map(|(row, &weight)| weight * get_error(row)).collect();
    // The rows of the pair equation count as one.
    let pair_start = layout.key_count * (crate::layout::DIGIT_COUNT + 2);
    let pair_error = errors.drain(pair_start..pair_start + layout.key_count - 1).sum();
    errors.push(pair_error);
    words[layout.bits.clone()].iter().filter(|bit| bit.value() > 1).count()
        + errors.iter().filter(|&&error| error != Extension::ZERO).count()
}

/// Asserts that a forgery violates exactly one row, and is ill-formed.
pub(super) fn check_forgery(
    network: &mut Network,
    payment: &Payment,
    forge: impl Fn(&Layout, &mut [Element]),
) {
    assert_eq!(count_violated_rows(network, payment, &forge), 1);
    assert_eq!(decide_forgery(network, payment, forge), Outcome::IllFormed);
}

/// Claims that the amount is within the limit, with these values for the comparison.
fn claim_within_limit(
    layout: &Layout,
    words: &mut [Element],
    has_equal_high_limbs: Element,
    signed_distance: Element,
) {
    words[layout.outcome.start] = Element::ONE;
    words[layout.signed_distance] = signed_distance;
    let (last_bit, distance_bits) =
        words[layout.bits.clone()][2 * LIMB_BITS..].split_last_mut().unwrap();
    *last_bit = has_equal_high_limbs;
    distance_bits.fill(Element::ZERO);
    distance_bits[0] = signed_distance - Element::ONE;
}

#[test]
fn change_to_any_word_of_the_witness_is_ill_formed() {
    // No bucket is empty. In an empty one, another fingerprint would be another valid record.
    let mut network = Network::new(4, 50_000);
    for key_count in [2, 6] {
        let payment = network.draw_payment(key_count);
        let size_class = network.policy.policy().get_public_terms(&payment).unwrap().size_class;
        for index in 0..network.policy.get_layout(size_class).hidden.start {
            let forge = |_: &Layout, words: &mut [Element]| words[index] += Element::ONE;
            assert_ne!(count_violated_rows(&mut network, &payment, forge), 0, "word {index}");
            let outcome = decide_forgery(&mut network, &payment, forge);
            assert_eq!(outcome, Outcome::IllFormed, "word {index} of {size_class:?}");
        }
    }
}

#[test]
fn false_comparison_is_ill_formed_whichever_row_it_violates() {
    let mut network = Network::new(40, 100);
    let (zero, one, amount) = (Element::ZERO, Element::ONE, Element::new(1_000));
    let payment = draw_payment_above_limit(&mut network);
    for (has_equal_high_limbs, signed_distance) in [
        // A negative distance in one bit, from the low limbs and from the high limbs.
        (one, one - amount),
        (zero, zero),
        // A signed distance that is not the difference.
        (one, one),
        // A selector that is not a bit, and scales the difference to 1.
        ((one - amount).invert(), one),
    ] {
        check_forgery(&mut network, &payment, |layout, words| {
            claim_within_limit(layout, words, has_equal_high_limbs, signed_distance);
        });
    }
    // The sign of the distance.
    check_forgery(&mut network, &payment, |layout, words| {
        words[layout.outcome.start] = one;
        words[layout.signed_distance] = one - amount;
    });
}

#[test]
fn low_limbs_do_not_decide_when_the_high_limbs_differ() {
    let mut network = Network::new(40, 100);
    let limit = network.policy.policy().get_transaction_limits(MemberId(0), CURRENCY).unwrap()[3];
    // The high limb is 1 above the limit's, and the low limb 1 below.
    let amount = limit + (1 << LIMB_BITS) - 1;
    let payment = Payment { counterparty: MemberId(3), amount, ..network.draw_payment(2) };
    check_forgery(&mut network, &payment, |layout, words| {
        claim_within_limit(layout, words, Element::ONE, Element::ONE);
    });
}

#[test]
fn limit_of_another_counterparty_is_ill_formed() {
    let mut network = Network::new(40, 100);
    let payment = draw_payment_above_limit(&mut network);
    check_forgery(&mut network, &payment, |layout, words| {
        write_comparison(layout, payment.amount, MAX_AMOUNT, words);
    });
}

#[test]
fn flow_to_another_member_with_that_members_limit_is_ill_formed() {
    let mut network = Network::new(40, 100);
    let payment = draw_payment_above_limit(&mut network);
    check_forgery(&mut network, &payment, |layout, words| {
        Extension::from_words_mut(&mut words[layout.retained.flow.clone()]).swap(1, 2);
        write_comparison(layout, payment.amount, MAX_AMOUNT, words);
    });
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

#[test]
fn lookup_outside_the_records_bucket_violates_exactly_one_row() {
    let mut network = Network::new(40, 100);
    let mut payment = network.draw_payment(2);
    payment.screening_keys[0] = ScreeningKey { bucket: 2, fingerprint: 5 };
    let mut count_for_entries = |first_entries: [Element; 3]| {
        count_violated_rows(&mut network, &payment, |layout, words| {
            words[layout.get_one_hot(0, 0)][..3].copy_from_slice(&first_entries);
        })
    };
    let (zero, one, half) = (Element::ZERO, Element::ONE, Element::new(2).invert());
    assert_eq!(count_for_entries([zero, one, zero]), 0);
    assert_eq!(count_for_entries([one, zero, zero]), 1, "bucket 1");
    assert_eq!(count_for_entries([half, zero, half]), 1, "the mean of buckets 1 and 3");
}

/// The sum of the quotients fixes only the sum of the remainders of one fingerprint.
#[test]
fn remainder_moved_between_copies_of_a_listed_key_is_ill_formed() {
    let mut network = Network::new(40, 5_000);
    for (key_count, pair) in [(2, [0, 1]), (6, [1, 4]), (12, [0, 11]), (48, [0, 1]), (48, [46, 47])]
    {
        let (mut payment, key) = (network.draw_payment(key_count), network.draw_listed_key());
        pair.iter().for_each(|&index| payment.screening_keys[index] = key);
        check_forgery(&mut network, &payment, |layout, words| {
            for (index, remainder) in pair.into_iter().zip([Element::ONE, -Element::ONE]) {
                words[layout.remainders.start + index] = remainder;
            }
            write_derived_words(layout, words);
        });
    }
}

#[test]
fn remainder_averaged_with_a_listed_fingerprint_in_another_bucket_is_ill_formed() {
    let mut network = Network::new(40, 5_000);
    let (policy, key) = (network.policy.clone(), network.draw_listed_key());
    let mut payment = network.draw_payment(2);
    payment.screening_keys.fill(key);
    check_forgery(&mut network, &payment, |layout, words| {
        let buckets = [key.bucket, key.bucket ^ 1].map(usize::from);
        let quotient = &mut words[layout.quotient.clone()];
        quotient.fill(Element::ZERO);
        let fingerprint = Element::new(key.fingerprint);
        let remainders = buckets.map(|bucket| policy.divide_bucket(bucket, fingerprint, quotient));
        words[layout.remainders.clone()].fill(remainders[1] * Element::new(2).invert());
        words[layout.retained.record.end - 2] = Element::new(buckets[1] as u64);
        for (entry, digit) in layout.get_one_hot(1, 0).zip(1..) {
            words[entry] = (digit == buckets[1] % RADIX).into();
        }
        write_derived_words(layout, words);
    });
}

/// The dealer knows the row weights before it sends the quotients' values, and picks a value whose
/// error cancels that of a false remainder in the weighted sum. Lambda follows the value.
#[test]
fn quotient_value_that_cancels_under_the_row_weights_is_ill_formed() {
    struct ShiftedValue(Extension);

    impl Alterations for ShiftedValue {
        fn alter_quotient_values(&self, values: &mut [Extension]) {
            values[0] += self.0;
        }
    }

    let mut network = Network::new(40, 5_000);
    let (mut payment, seed) = (network.draw_payment(2), network.draw_seed());
    payment.screening_keys[1] = network.draw_listed_key();
    let forge = authenticate_forgery(|layout, words| {
        words[layout.remainders.start + 1] = Element::ONE;
        write_derived_words(layout, words);
    });
    let committed =
        commit_altered(&network.policy, &payment, &seed, &create_group_key(), forge, |_| ())
            .unwrap();
    let circuit = Circuit::new(&network.block.rows, payment.member, &committed.terms).unwrap();
    let weights = circuit.get_row_weights();
    let [first, second] = [0, 1].map(|index| {
        let fingerprint = Element::new(payment.screening_keys[index].fingerprint);
        weights[index] * (Extension::from(fingerprint) - circuit.challenges.point)
    });
    let shift = ShiftedValue(weights[1] * (first - second).invert());
    let dealing = prove_altered(vec![committed], &network.block, POSITION, &shift);
    assert_eq!(decide_in_every_quorum(&network.verify_all(&payment, &dealing)), Outcome::IllFormed);
}
