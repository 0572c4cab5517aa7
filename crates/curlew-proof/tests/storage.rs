//! Holdings and retained shares: their encodings, their words and their authenticators.

mod common;

use std::sync::LazyLock;

use common::{Network, decide_in_every_quorum, encode_share, list_subsets};
use curlew_crypto::sharing::compute_lagrange_weights;
use curlew_crypto::{Element, Extension, Seat, packing};
use curlew_proof::authenticator::{TaggedVector, create_authenticator};
use curlew_proof::{DecodeError, Evaluation, Holding, RetainedShare, ShareContent, ShareWords};
use curlew_rules::{Payment, SizeClass};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn interpolate(
    shares: &[ShareWords; 7],
    seats: [Seat; 4],
    get_value: impl Fn(&ShareWords) -> Extension,
) -> Extension {
    let terms = seats.into_iter().zip(compute_lagrange_weights(seats));
    terms.map(|(seat, weight)| get_value(&shares[seat.index()]) * weight).sum()
}

#[test]
fn holdings_reach_the_outcome_after_a_round_trip() {
    for member_count in [1, 40, 256] {
        let mut network = Network::new(member_count, 1_000);
        for size_class in SizeClass::ALL {
            let payment = network.draw_payment(size_class.key_count());
            let mut log = Vec::new();
            network.commit_and_deal(&payment).iter().for_each(|holding| holding.write(&mut log));
            let input = &mut &log[..];
            let holdings = Seat::ALL.map(|_| {
                let (mut skipped, mut retained) = (*input, Vec::new());
                let holding = Holding::read(input).unwrap();
                holding.write_retained(&mut retained);
                let has_words = matches!(holding.retained().content(), ShareContent::Words(_));
                assert_eq!(Holding::skip(&mut skipped), Ok(has_words.then_some(&retained[..])));
                assert_eq!(skipped, *input);
                holding
            });
            assert!(input.is_empty());
            assert_eq!(holdings.each_ref().map(Holding::seat), Seat::ALL);
            let expected = network.policy.policy().evaluate(&payment);
            assert_eq!(Ok(decide_in_every_quorum(&holdings)), expected);
        }
    }
}

#[test]
fn any_four_retained_shares_determine_the_record_the_flow_and_their_tags() {
    let mut network = Network::new(40, 1_000);
    let payment = network.draw_payment(5);
    let mut log = Vec::new();
    network.commit_and_deal(&payment).iter().for_each(|holding| holding.write_retained(&mut log));
    let input = &mut &log[..];
    let retained = Seat::ALL.map(|_| RetainedShare::read(input).unwrap());
    assert!(input.is_empty());
    let shares = retained.each_ref().map(RetainedShare::expand_words);
    let mut record = vec![payment.amount, payment.counterparty.0.into()];
    record
        .extend(payment.screening_keys.iter().flat_map(|key| [key.bucket.into(), key.fingerprint]));
    record.extend([0, 0]);
    let mut flow = [Extension::ZERO; 40];
    flow[usize::from(payment.counterparty.0)] = Extension::new(
        Element::new(payment.amount % (1 << 24)),
        Element::new(payment.amount >> 24),
    );

    for seats in list_subsets() {
        for (index, &expected) in record.iter().enumerate() {
            let word = interpolate(&shares, seats, |share| share.record()[index].into());
            assert_eq!(word, Element::new(expected).into());
        }
        for (index, &expected) in flow.iter().enumerate() {
            assert_eq!(interpolate(&shares, seats, |share| share.flow()[index]), expected);
        }
        for vector in TaggedVector::ALL {
            let secrets: Vec<_> = (0..shares[0].get_vector(vector).len())
                .map(|index| interpolate(&shares, seats, |share| share.get_vector(vector)[index]))
                .collect();
            let (&authenticator, elements) = secrets.split_last().unwrap();
            let words = Extension::as_words(elements);
            assert_eq!(create_authenticator(words, authenticator.real), authenticator);
        }
    }
}

#[test]
fn share_of_version_1_is_read_without_its_repair_keys_and_tags() {
    // Seat 4 with 2 keys and 1 member: two hashes, then 6 and 2 words, each with 6 more.
    let mut bytes = [&[4, 0][..], &[0xaa; 32]].concat();
    packing::pack(&Vec::from_iter((0..20).map(Element::new)), &mut bytes);
    assert_eq!(RetainedShare::skip(&mut &bytes[..]), Ok(Some(&bytes[..])));
    let words = RetainedShare::read(&mut &bytes[..]).unwrap().expand_words();
    for (vector, expected) in TaggedVector::ALL.into_iter().zip([0..8, 12..16]) {
        let actual = Extension::as_words(words.get_vector(vector));
        assert_eq!(actual, Vec::from_iter(expected.map(Element::new)));
    }
}

/// A network, a payment, and per seat a valid share and a valid holding.
type Fixture = (Network, Payment, [(Vec<u8>, Vec<u8>); 7]);

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut network = Network::new(3, 100);
    let payment = network.draw_payment(2);
    let committed = network.commit(&payment);
    let dealing = network.prove(committed);
    let encodings = Seat::ALL.map(|seat| {
        let mut holding = Vec::new();
        network.verify(&payment, &dealing, seat).unwrap().holding.write(&mut holding);
        (encode_share(&dealing, seat), holding)
    });
    (network, payment, encodings)
});

#[test]
fn every_truncation_is_an_error() {
    let (network, payment, encodings) = &*FIXTURE;
    for (seat, (share, holding)) in Seat::ALL.into_iter().zip(encodings) {
        let statement = &network.get_statement(payment, seat);
        for length in 0..share.len() {
            assert!(network.verify_bytes(statement, &share[..length]).is_err());
        }
        for length in 0..holding.len() {
            let result = Holding::read(&mut &holding[..length]);
            assert!(matches!(result, Err(DecodeError::Truncated { .. })));
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2_000, ..Default::default() })]

    #[test]
    fn overwritten_holding_is_rejected_or_encodes_to_the_same_bytes(
        seat_index in 0..7usize,
        start in prop_oneof![0..2usize, 0..400usize],
        patch in prop::collection::vec(prop_oneof![any::<u8>(), Just(0xff)], 1..40),
    ) {
        let mut bytes = FIXTURE.2[seat_index].1.clone();
        bytes.iter_mut().skip(start).zip(patch).for_each(|(byte, value)| *byte = value);
        // Nothing writes version 1, which lacks this bit.
        bytes[0] |= 1 << 3;
        let mut input = &bytes[..];
        if let Ok(holding) = Holding::read(&mut input) {
            let mut encoded = Vec::new();
            holding.write(&mut encoded);
            prop_assert_eq!([&encoded, input].concat(), bytes);
            let result = Evaluation::new(&holding).add_answer(holding.seat(), &holding.answer());
            prop_assert_eq!(result, Ok(None));
        }
    }

    #[test]
    fn arbitrary_share_of_the_right_length_is_rejected(seat_index in 0..7usize, pattern in any::<[u8; 13]>()) {
        let (network, payment, encodings) = &*FIXTURE;
        let bytes: Vec<_> = pattern.into_iter().cycle().take(encodings[seat_index].0.len()).collect();
        prop_assert!(network.verify_bytes(&network.get_statement(payment, Seat::ALL[seat_index]), &bytes).is_err());
    }
}
