//! The rule `sanctions` on a stored record.
//!
//! A list is split into parts. A part's polynomial `R = Q + i * P` has real polynomials P, whose
//! roots are the part's fingerprints, and Q, which maps each of them to its bucket. So
//! `R(fingerprint) - bucket` is zero exactly if the key is in the part, and the product over all parts
//! exactly if it is listed.
//!
//! With the powers of x up to x^m and the powers of x^m, `R(x)` is one sum of products (Paterson and
//! Stockmeyer, 1973). All parts use the same powers, which are in the prime field.

use curlew_crypto::vector::dot_words;
use curlew_crypto::{Element, Extension};
use curlew_rules::{MAX_SCREENING_KEY_COUNT, ScreeningKey};

use crate::{Abort, Exchange, Lanes, Product, Session, Share};

/// Evaluating this many terms of a polynomial takes about as long as one multiplication in the
/// extension field.
const TERMS_PER_MULTIPLICATION: usize = 256;

/// It bounds a part to 1,023 keys, whose interpolation takes quadratic time.
const MAX_BLOCK_LENGTH: usize = 32;

/// How a list is split, and how each part's coefficients form blocks.
#[derive(Clone, Copy, Debug)]
struct Shape {
    part_length: usize,
    /// The m of the module's description.
    block_length: usize,
    /// At least 2.
    block_count: usize,
}

impl Shape {
    /// A key costs about 2m words for its powers and 4 for each of n / m^2 parts, which is least
    /// for m^3 = 4n.
    fn new(key_count: usize) -> Self {
        let is_enough = |length: &usize| length.pow(3) >= 4 * key_count;
        let block_length = (2..MAX_BLOCK_LENGTH).find(is_enough).unwrap_or(MAX_BLOCK_LENGTH);
        let part_count = key_count.div_ceil(block_length.pow(2) - 1).max(1);
        let part_length = key_count.div_ceil(part_count).max(1);
        let block_count = (part_length + 1).div_ceil(block_length).max(2);
        Self { part_length, block_length, block_count }
    }

    fn coefficient_count(self) -> usize {
        self.block_length * self.block_count
    }
}

/// A public list of screening keys, prepared for [`evaluate_sanctions`].
#[derive(Clone, Debug)]
pub struct ScreeningList {
    shape: Shape,
    /// The coefficients of each part, from the constant term.
    coefficients: Vec<Extension>,
}

impl ScreeningList {
    /// Prepares `keys`, with at most about 2,500 multiplications for each.
    pub fn new(keys: &[ScreeningKey]) -> Self {
        let shape = Shape::new(keys.len());
        let mut keys = keys.to_vec();
        keys.sort_unstable_by_key(|key| (key.fingerprint, key.bucket));
        let mut coefficients = Vec::new();
        while !keys.is_empty() || coefficients.is_empty() {
            // Keys with equal fingerprints must be in different parts.
            let mut deferred = Vec::new();
            keys.dedup_by(|key, kept| {
                let is_repeated = key.fingerprint == kept.fingerprint;
                deferred.extend(is_repeated.then_some(*key));
                is_repeated
            });
            let parts = keys.chunks(shape.part_length).chain(keys.is_empty().then_some(&[][..]));
            coefficients.extend(parts.flat_map(|part| interpolate_part(part, shape)));
            keys = deferred;
        }
        Self { shape, coefficients }
    }

    /// Returns about how many multiplications in the extension field one secret key needs against
    /// `listed_key_count` keys, with local work counted at its CPU time. A lane's time, traffic and
    /// memory are at most proportional to it, so a caller bounds them by choosing the number of lanes
    /// in a session.
    pub fn estimate_multiplication_count(listed_key_count: usize) -> usize {
        let Shape { part_length, block_length, block_count } = Shape::new(listed_key_count);
        (block_length + block_count) / 2
            + 2 * listed_key_count.div_ceil(part_length)
            + listed_key_count / TERMS_PER_MULTIPLICATION
    }

    fn iter_parts(&self) -> impl ExactSizeIterator<Item = &[Extension]> {
        self.coefficients.chunks(self.shape.coefficient_count())
    }
}

/// Returns the coefficients of R for `keys`, whose fingerprints are distinct, by Newton's method.
fn interpolate_part(keys: &[ScreeningKey], shape: Shape) -> Vec<Extension> {
    let mut coefficients = vec![Extension::ZERO; shape.coefficient_count()];
    coefficients[0].imaginary = Element::ONE;
    let mut powers = Vec::new();
    for (degree, key) in keys.iter().enumerate() {
        let point = Element::new(key.fingerprint);
        fill_powers(&mut powers, point, degree + 1);
        let value = dot_words(&powers, &coefficients);
        // A multiple of P keeps the values of Q at the earlier fingerprints.
        let factor = (Element::new(key.bucket.into()) - value.real) * value.imaginary.invert();
        let mut lower = Element::ZERO;
        for Extension { real, imaginary } in &mut coefficients[..=degree + 1] {
            *real += factor * *imaginary;
            (*imaginary, lower) = (lower - point * *imaginary, *imaginary);
        }
    }
    coefficients
}

/// Replaces `powers` by the first `count` powers of `base`, with independent multiplications.
fn fill_powers(powers: &mut Vec<Element>, mut base: Element, count: usize) {
    powers.clear();
    powers.push(Element::ONE);
    while powers.len() < count {
        let start = powers.len();
        powers.extend_from_within(..start.min(count - start));
        powers[start..].iter_mut().for_each(|power| *power *= base);
        base *= base;
    }
}

/// Opens for each lane whether none of its `keys` is in `list`. A key has the share of its bucket
/// as its real word and that of its fingerprint as its imaginary word. It takes 22 rounds for a
/// list of 100 keys, and about one more for each doubling.
///
/// # Panics
/// If a lane has no key or more than [`MAX_SCREENING_KEY_COUNT`].
pub async fn evaluate_sanctions<E: Exchange>(
    session: &mut Session<E>,
    keys: &Lanes<Extension>,
    list: &ScreeningList,
) -> Vec<Result<bool, Abort>> {
    let Shape { block_length, block_count, .. } = list.shape;
    let fingerprints = session.authenticate(&keys.map(|key| key.imaginary)).await;
    let powers = session.compute_powers(&fingerprints, block_length).await;
    let strides = powers.map_lanes(|_, powers, output| {
        output.extend(powers.chunks(block_length + 1).map(|powers| powers[block_length]));
    });
    let powers = powers.map(|power| power.value());
    let strides = session.compute_powers(&strides, block_count - 1).await;
    let (values, macs) = (strides.map(|stride| stride.value()), strides.map(|stride| stride.mac()));
    drop(strides);

    // One operand of a product needs no MAC, so neither the blocks nor the bucket have one.
    let mut blocks = Vec::with_capacity(block_count);
    let differences = keys.map_lanes(|lane, keys, output| {
        let strides = values[lane].chunks(block_count).zip(macs[lane].chunks(block_count));
        for ((key, powers), (values, macs)) in
            keys.iter().zip(powers[lane].chunks(block_length + 1)).zip(strides)
        {
            output.extend(list.iter_parts().map(|part| {
                let evaluate_block = |block| dot_words(&powers[..block_length], block);
                blocks.splice(.., part.chunks(block_length).map(evaluate_block));
                blocks[0].real = blocks[0].real - key.real;
                Product([dot_words(values, &blocks), dot_words(macs, &blocks)])
            }));
        }
    });
    drop((powers, values, macs));
    let factors: Lanes<Share<Extension>> = session.multiply(differences).await;
    let max_factor_count = MAX_SCREENING_KEY_COUNT * list.iter_parts().len();
    let products = session.multiply_all(factors, max_factor_count).await;
    let words = products.items().iter().map(|product| product.split_words()).collect();
    session.test_zero(&words, &products.map(|_| 2)).await.map(|is_listed| !is_listed).to_scalars()
}
