//! An honest dealer's committee reaches the plaintext outcome.

mod common;

use common::{CURRENCY, Network, decide_in_every_quorum};
use curlew_crypto::sharing::compute_lagrange_weights;
use curlew_crypto::{Element, Seat};
use curlew_rules::{MAX_AMOUNT, MemberId, Outcome, Payment, Policy, ScreeningKey, SizeClass};

fn check_outcome(network: &mut Network, payment: &Payment) -> Outcome {
    let outcome = decide_in_every_quorum(&network.commit_and_deal(payment));
    assert_eq!(outcome, network.policy.policy().evaluate(payment).unwrap());
    outcome
}

#[test]
fn amounts_around_each_limit_match_the_plaintext_outcome() {
    for member_count in [1, 2, 40, 256] {
        let mut network = Network::new(member_count, 3_000);
        let policy = network.policy.policy().clone();
        let limits = policy.get_transaction_limits(MemberId(0), CURRENCY).unwrap();
        for size_class in SizeClass::ALL {
            for counterparty in [0, 1, 2, member_count - 1].map(|index| index % member_count) {
                let limit = limits[counterparty];
                for amount in [1, limit.saturating_sub(1), limit, limit + 1, MAX_AMOUNT] {
                    let mut payment = network.draw_payment(size_class.key_count());
                    payment.counterparty = MemberId(counterparty as u8);
                    payment.amount = amount.clamp(1, MAX_AMOUNT);
                    let expected = [true, payment.amount <= limit, true];
                    assert_eq!(check_outcome(&mut network, &payment).to_bits(), expected);
                }
            }
        }
    }
}

#[test]
fn amounts_one_limb_from_the_limit_match_the_plaintext_outcome() {
    const LIMB: u64 = 1 << 24;
    let mut network = Network::new(8, 0);
    let policy = network.policy.policy().clone();
    let limits = policy.get_transaction_limits(MemberId(0), CURRENCY).unwrap();
    for (&limit, counterparty) in limits.iter().zip(0..) {
        for center in [limit, limit / LIMB * LIMB] {
            for offset in
                [0, LIMB, 2 * LIMB].map(|offset| [offset, offset + 1, offset + 2]).concat()
            {
                let amount = (center + offset).saturating_sub(LIMB + 1).clamp(1, MAX_AMOUNT);
                let counterparty = MemberId(counterparty);
                let payment = Payment { amount, counterparty, ..network.draw_payment(2) };
                assert_eq!(check_outcome(&mut network, &payment).to_bits()[1], amount <= limit);
            }
        }
    }
}

#[test]
fn listed_key_at_any_index_fails_sanctions() {
    let mut network = Network::new(40, 20_000);
    for key_count in 1..=12 {
        for key_index in 0..key_count {
            let mut payment = network.draw_payment(key_count);
            payment.screening_keys[key_index] = network.draw_listed_key();
            assert!(matches!(
                check_outcome(&mut network, &payment),
                Outcome::WellFormed { sanctions: false, .. }
            ));
        }
    }
}

#[test]
fn key_that_matches_only_the_bucket_or_only_the_fingerprint_passes() {
    let mut network = Network::new(40, 20_000);
    let mut payment = network.draw_payment(2);
    let ScreeningKey { bucket, fingerprint } = network.draw_listed_key();
    payment.screening_keys[0].bucket = bucket;
    payment.screening_keys[1] = ScreeningKey { bucket: bucket ^ 1, fingerprint };
    assert!(check_outcome(&mut network, &payment).to_bits()[2]);
}

#[test]
fn repeated_keys_and_padding_become_distinct_unlisted_keys() {
    let create_key = |bucket, fingerprint| ScreeningKey { bucket, fingerprint };
    let rows = Network::new(3, 0).policy.policy().limit_rows().to_vec();
    let policy =
        Policy::new(3, rows, [create_key(0, 1), create_key(0, 4)], SizeClass::Two).unwrap();
    let mut network = Network::from_policy(policy);
    let mut payment = network.draw_payment(3);
    payment.screening_keys.copy_from_slice(&[create_key(9, 2), create_key(9, 2), create_key(7, 5)]);
    assert!(check_outcome(&mut network, &payment).to_bits()[2]);
    let weights = compute_lagrange_weights(*Seat::ALL.first_chunk().unwrap());
    let shares = network.commit_and_deal(&payment).map(|holding| holding.retained().expand_words());
    let get_word = |index: usize| {
        let terms =
            shares.iter().zip(weights).map(|(share, weight)| share.record()[index] * weight);
        terms.sum::<Element>().value()
    };
    let expected = [[9, 2], [0, 3], [7, 5], [0, 0], [0, 6], [0, 7]];
    assert_eq!(Vec::from_iter((2..14).map(get_word)), expected.as_flattened());
}

#[test]
fn lists_of_every_size_are_screened() {
    for listed_key_count in [0, 1, 1_000_000] {
        let mut network = Network::new(3, listed_key_count);
        for key_count in [0, 2, 5, 12] {
            let mut payment = network.draw_payment(key_count);
            assert!(check_outcome(&mut network, &payment).to_bits()[2]);
            if listed_key_count > 0 && key_count > 0 {
                payment.screening_keys.fill(network.draw_listed_key());
                assert!(!check_outcome(&mut network, &payment).to_bits()[2]);
            }
        }
    }
}

#[test]
fn amount_out_of_range_is_ill_formed() {
    let mut network = Network::new(40, 100);
    for amount in [0, MAX_AMOUNT + 1, (1 << 61) - 1, 1 << 61, u64::MAX] {
        let payment = Payment { amount, ..network.draw_payment(2) };
        assert_eq!(check_outcome(&mut network, &payment), Outcome::IllFormed);
    }
}
