//! Field arithmetic, packing and sharing against their definitions.

use curlew_crypto::packing::{PackingError, get_packed_length, pack, unpack};
use curlew_crypto::sharing::{
    compute_lagrange_weights, compute_lagrange_weights_at, evaluate_at_seat, extrapolate,
};
use curlew_crypto::vector::dot_short;
use curlew_crypto::{Element, Extension, MODULUS, Seat};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const WIDE_MODULUS: u128 = MODULUS as u128;

fn generate_element() -> impl Strategy<Value = Element> {
    prop_oneof![0..MODULUS, 0..3u64, MODULUS - 3..MODULUS].prop_map(Element::new)
}

fn generate_extension() -> impl Strategy<Value = Extension> {
    (generate_element(), generate_element()).prop_map(|(a, b)| Extension::new(a, b))
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 2_000, ..Default::default() })]

    #[test]
    fn reduction_matches_the_remainder(
        value in prop_oneof![any::<u128>(), u128::MAX - 99.., (0..99u128).prop_map(|n| n * WIDE_MODULUS)],
    ) {
        prop_assert_eq!(u128::from(Element::from_wide(value).value()), value % WIDE_MODULUS);
        prop_assert_eq!(Element::new(value as u64).value(), value as u64 % MODULUS);
    }

    #[test]
    fn prime_field_matches_integer_arithmetic(a in generate_element(), b in generate_element()) {
        let [x, y] = [a, b].map(|element| u128::from(element.value()));
        let actual = [a + b, a - b, a * b].map(|element| u128::from(element.value()));
        prop_assert_eq!(actual, [x + y, x + WIDE_MODULUS - y, x * y].map(|n| n % WIDE_MODULUS));
        prop_assert_eq!(a * a.invert(), Element::from(a != Element::ZERO));
    }

    #[test]
    fn extension_matches_complex_arithmetic(a in generate_extension(), b in generate_extension()) {
        let real = a.real * b.real - a.imaginary * b.imaginary;
        prop_assert_eq!(a * b, Extension::new(real, a.real * b.imaginary + a.imaginary * b.real));
        prop_assert_eq!(a * a.invert(), Element::from(a != Extension::ZERO).into());
        prop_assert_eq!(Extension::from_bytes(a.to_bytes()), Some(a));
    }

    #[test]
    fn batch_inversion_matches_single_inversions(values in prop::collection::vec(generate_element(), 0..9)) {
        let mut inverses = values.clone();
        Element::invert_all(&mut inverses);
        prop_assert!(values.into_iter().map(Element::invert).eq(inverses));
    }

    #[test]
    fn short_inner_product_matches_reduced_products(
        pairs in prop::array::uniform7((generate_element(), generate_extension())),
    ) {
        let actual = dot_short(&pairs.map(|pair| pair.0), &pairs.map(|pair| pair.1));
        prop_assert_eq!(actual, pairs.iter().map(|&(value, weight)| weight * value).sum());
        let largest = -Extension::new(Element::ONE, Element::ONE);
        prop_assert_eq!(dot_short(&[largest.real; 7], &[largest; 7]), -largest * Element::new(7));
    }

    #[test]
    fn packing_writes_each_bit_in_order(words in prop::collection::vec(generate_element(), 0..27)) {
        let mut expected = vec![0; get_packed_length(words.len())];
        for bit in 0..61 * words.len() {
            expected[bit / 8] |= ((words[bit / 61].value() >> (bit % 61) & 1) as u8) << (bit % 8);
        }
        let mut bytes = vec![0xff];
        pack(&words, &mut bytes);
        prop_assert_eq!(bytes.split_first(), Some((&0xff, &expected[..])));
        let mut decoded = vec![Element::ONE; words.len()];
        prop_assert_eq!(unpack(&expected, &mut decoded), Ok(()));
        prop_assert_eq!(decoded, words);
    }

    #[test]
    fn any_four_shares_of_a_cubic_give_its_constant(
        coefficients in prop::array::uniform4(generate_extension()),
        seats in prop::sample::subsequence(Seat::ALL.to_vec(), 4).prop_shuffle(),
    ) {
        let values: [_; 8] = std::array::from_fn(|point| {
            let point = Element::new(point as u64);
            coefficients.iter().rfold(Extension::ZERO, |value, &term| value * point + term)
        });
        for seat in Seat::ALL {
            prop_assert_eq!(evaluate_at_seat(values.first_chunk().unwrap(), seat), values[seat.index() + 1]);
        }
        let mut extrapolated = [Element::ZERO; 8];
        extrapolate([0, 1, 2, 3].map(|point| Extension::as_words(&values[point..])), &mut extrapolated);
        prop_assert_eq!(&extrapolated, Extension::as_words(&values[4..]));
        let weights = compute_lagrange_weights(seats[..].try_into().unwrap());
        let terms = seats.iter().zip(weights).map(|(seat, weight)| values[seat.index() + 1] * weight);
        prop_assert_eq!(terms.sum::<Extension>(), coefficients[0]);
        for (point, expected) in (0..).zip(values) {
            let weights = compute_lagrange_weights_at(seats[..].try_into().unwrap(), Element::new(point));
            let terms = seats.iter().zip(weights).map(|(seat, weight)| values[seat.index() + 1] * weight);
            prop_assert_eq!(terms.sum::<Extension>(), expected);
        }
    }
}

#[test]
fn only_the_canonical_packing_is_accepted() {
    for word_count in 1..27 {
        let mut words = vec![Element::ZERO; word_count];
        let length = get_packed_length(word_count);
        let mut unpack_with_bits = |bits: std::ops::Range<usize>, length: usize| {
            let mut bytes = vec![0; length];
            bits.for_each(|bit| bytes[bit / 8] |= 1 << (bit % 8));
            unpack(&bytes, &mut words)
        };
        assert_eq!(unpack_with_bits(0..0, length - 1), Err(PackingError));
        assert_eq!(unpack_with_bits(0..0, length + 1), Err(PackingError));
        for start in (0..word_count).map(|index| 61 * index) {
            assert_eq!(unpack_with_bits(start..start + 61, length), Err(PackingError));
        }
        for bit in 61 * word_count..8 * length {
            assert_eq!(unpack_with_bits(bit..bit + 1, length), Err(PackingError));
        }
    }
    assert_eq!(Extension::from_bytes(u128::from(MODULUS).to_le_bytes()), None);
    assert_eq!(Extension::from_bytes((u128::from(MODULUS) << 64).to_le_bytes()), None);
}
