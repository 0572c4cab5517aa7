//! False witnesses. Each forgery is consistent except for the rule that it names.

use curlew_crypto::vector::dot;
use curlew_crypto::{Element, Extension};
use curlew_rules::{
    MAX_AMOUNT, MemberId, Outcome, Payment, ScreeningKey, SizeClass, TransactionKind,
};

use super::common::{
    CURRENCY, HOLDERS, Network, POSITION, create_group_key, decide_in_every_quorum,
};
use crate::challenge::RowChallenges;
use crate::circuit::{Circuit, RowSink};
use crate::commitment::commit_altered;
use crate::dealing::{Alterations, prove_altered};
use crate::hidden::write_authenticators;
use crate::layout::{DIGIT_BITS, LIMB_BITS, Layout};
use crate::prover::compute_quotient_values;
use crate::term::Term;
use crate::witness::{
    write_common_words, write_comparison, write_derived_words, write_one_hots, write_separation,
};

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

/// Records each row's product less its output.
struct RowErrors<'a>(&'a [Element], Vec<Extension>);

impl RowSink for RowErrors<'_> {
    fn push<const L: usize, const R: usize, const O: usize>(
        &mut self,
        left: [Term; L],
        right: [Term; R],
        output: [Term; O],
    ) {
        let product = Term::evaluate_sum(left, self.0) * Term::evaluate_sum(right, self.0);
        self.1.push(product - Term::evaluate_sum(output, self.0));
    }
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
    words[layout.messages.start..][..values.len()].copy_from_slice(values);
    let errors = list_row_errors(&circuit, table, words);
    errors.iter().filter(|&&error| error != Extension::ZERO).count()
}

fn list_row_errors(circuit: &Circuit, table: &[Extension], words: &[Element]) -> Vec<Extension> {
    let layout = circuit.layout;
    let mut sink = RowErrors(words, Vec::new());
    circuit.write_rows(&mut sink);
    let mut errors = sink.1;
    assert_eq!(errors.len(), layout.row_count);
    errors[circuit.get_limit_row()] += -circuit.compute_limit_product(words);
    for (error, [bucket, _]) in errors.iter_mut().zip(layout.get_keys(words)) {
        *error += table[bucket.value() as usize % table.len()];
    }
    errors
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

/// The prover pads the rows to `row_count`, so only this shows a wrong count.
#[test]
fn row_count_and_limit_row_of_every_layout_are_those_of_its_rows() {
    for member_count in [4, 40, 256] {
        let mut network = Network::new(member_count, 100);
        for size_class in SizeClass::ALL {
            let payment = network.draw_payment(size_class.key_count());
            let violated_count = count_violated_rows(&mut network, &payment, |_, _| ());
            assert_eq!(violated_count, 0, "{size_class:?} with {member_count} members");
        }
    }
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
            words[layout.get_one_hot(0, 0)].copy_from_slice(&first_entries);
        })
    };
    let (zero, one, half) = (Element::ZERO, Element::ONE, Element::new(2).invert());
    assert_eq!(count_for_entries([zero, one, zero]), 0);
    assert_eq!(count_for_entries([one, zero, zero]), 1, "bucket 1");
    assert_eq!(count_for_entries([half, zero, half]), 1, "the mean of buckets 1 and 3");
}

/// Replaces the record's keys with `keys`, which can repeat a fingerprint, and shifts their remainders by
/// `errors` that sum to zero. All other words follow from those as they do for an honest dealer.
fn forge_keys(
    network: &Network,
    payment: &Payment,
    keys: Vec<ScreeningKey>,
    errors: [(usize, Element); 2],
) -> impl Fn(&Layout, &mut [Element]) + use<> {
    let (policy, payment) = (network.policy.clone(), payment.clone());
    move |layout, words| {
        let limits = policy.policy().get_transaction_limits(payment.member, CURRENCY).unwrap();
        let limit = limits[usize::from(payment.counterparty.0)];
        words[layout.quotient.clone()].fill(Element::ZERO);
        write_common_words(&policy, layout, &payment, &keys, limit, words);
        write_one_hots(&keys, DIGIT_BITS, &mut words[layout.one_hots.clone()]);
        write_separation(layout, words);
        for (index, error) in errors {
            words[layout.remainders.start + index] += error;
        }
        write_derived_words(layout, words);
        assert_eq!(words[layout.outcome.start + 1], Element::ONE, "the forgery claims a pass");
    }
}

/// The sum of the quotients fixes only the sum of the remainders of one fingerprint.
#[test]
fn remainder_moved_between_copies_of_a_listed_key_is_ill_formed() {
    let mut network = Network::new(40, 5_000);
    for (key_count, pair) in [(2, [0, 1]), (6, [1, 4]), (12, [0, 11]), (48, [0, 1]), (48, [46, 47])]
    {
        let (mut payment, key) = (network.draw_payment(key_count), network.draw_listed_key());
        pair.iter().for_each(|&index| payment.screening_keys[index] = key);
        let errors = [(pair[0], Element::ONE), (pair[1], -Element::ONE)];
        let forge = forge_keys(&network, &payment, payment.screening_keys.to_vec(), errors);
        check_forgery(&mut network, &payment, forge);
    }
}

#[test]
fn remainder_averaged_with_a_listed_fingerprint_in_another_bucket_is_ill_formed() {
    let mut network = Network::new(40, 5_000);
    let (payment, key) = (network.draw_payment(2), network.draw_listed_key());
    let keys = vec![key, ScreeningKey { bucket: key.bucket ^ 1, ..key }];
    let remainder = network.policy.divide_buckets(&keys, &mut [Element::ZERO; 64])[1];
    let error = remainder * Element::new(2).invert();
    let forge = forge_keys(&network, &payment, keys, [(0, error), (1, -error)]);
    check_forgery(&mut network, &payment, forge);
}

/// With a repeated fingerprint, residues that sum to zero make the sum of the fractions vanish, so only the
/// non-zero output of the quotient's row rejects them. No choice of D helps, since it is monic.
#[test]
fn repeated_fingerprint_with_cancelling_residues_is_ill_formed_for_a_zero_polynomial() {
    let mut network = Network::new(40, 5_000);
    let (payment, key) = (network.draw_payment(2), network.draw_listed_key());
    let forge =
        forge_keys(&network, &payment, vec![key; 2], [(0, Element::ONE), (1, -Element::ONE)]);
    check_forgery(&mut network, &payment, |layout, words| {
        forge(layout, words);
        let separation = [Element::ONE, -Element::ONE, Element::ZERO, Element::ZERO];
        words[layout.separation.clone()].copy_from_slice(&separation);
    });
}

/// Without gamma, an error in a residue would cancel the same error in its key's remainder.
#[test]
fn residue_that_absorbs_a_false_remainder_is_ill_formed() {
    let mut network = Network::new(40, 5_000);
    let mut payment = network.draw_payment(2);
    payment.screening_keys[0] = network.draw_listed_key();
    check_forgery(&mut network, &payment, |layout, words| {
        words[layout.remainders.start] += Element::ONE;
        words[layout.separation.start] += Element::ONE;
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
    let RowChallenges { point, row_weights, .. } = circuit.challenges;
    let [first, second] = [0, 1].map(|index| {
        Extension::from(Element::new(payment.screening_keys[index].fingerprint)) - *point
    });
    // The second value has the error 1 / second, and the quotient's row multiplies the sum of the errors by
    // -D(rho). A shift of the first value adds to that sum, and to the first lookup.
    let sum_weight = -row_weights[2] * first * second;
    let shift = sum_weight * second.invert() * (-row_weights[0] * first - sum_weight).invert();
    let (layout, mut words) = (circuit.layout, committed.words.clone());
    let mut values = compute_quotient_values(&circuit, &network.block.bucket_values, &words);
    values[0] += shift;
    words[layout.messages.start..][..4].copy_from_slice(Extension::as_words(&values));
    let errors = list_row_errors(&circuit, &network.block.bucket_values, &words);
    assert_eq!(dot(&errors, row_weights), Extension::ZERO, "the errors cancel without lambda");
    let dealing =
        prove_altered(vec![committed], &network.block, POSITION, &[HOLDERS], &ShiftedValue(shift));
    assert_eq!(decide_in_every_quorum(&network.verify_all(&payment, &dealing)), Outcome::IllFormed);
}
