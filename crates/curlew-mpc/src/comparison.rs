//! Exact truncation and comparison of signed integers.
//!
//! A value x is opened as `c = x + r mod p`, where the mask r consists of 61 shared random bits.
//! So c is within 2^-61 of uniform whatever x is. As x is shifted into [0, 2^60), the sum wrapped
//! exactly if the top bit of r is 1 and that of c is 0, and `x = c - r + wrap * (2^61 - 1)` holds
//! over the integers.

use std::array;
use std::ops::{Add, Sub};

use bytemuck::Zeroable;
use curlew_crypto::{Element, MODULUS};

use crate::{Exchange, Lanes, Session, Share};

pub(crate) const MASK_BIT_COUNT: usize = MODULUS.count_ones() as usize;

/// Truncation and comparison accept values in [-2^59, 2^59).
pub const MAX_MAGNITUDE_BIT_COUNT: usize = MASK_BIT_COUNT - 2;

/// Shifts a value into [0, 2^60).
pub(crate) const OFFSET: Element = Element::new(1 << MAX_MAGNITUDE_BIT_COUNT);

/// The number of independent exponentiations that are interleaved to fill the pipeline.
pub(crate) const INTERLEAVED_COUNT: usize = 8;

/// How a range of a secret number's bits relates to the same range of a public number.
#[derive(Clone, Copy)]
pub(crate) struct Relation<S = Share> {
    pub is_greater: S,
    pub is_equal: S,
}

impl<S: Copy + Zeroable + Add<Output = S> + Sub<Output = S>> Relation<S> {
    /// Compares a secret digit of 2 bits with `public_digit`. With the product of its bits, every
    /// function of the digit is linear.
    #[inline]
    pub fn compare_digit(one: S, [low, high, product]: [S; 3], public_digit: u64) -> Self {
        let is_at_least = [one, low + high - product, high, product, S::zeroed()];
        let is_greater = is_at_least[public_digit as usize + 1];
        Self { is_greater, is_equal: is_at_least[public_digit as usize] - is_greater }
    }
}

/// The opened sum c of a value, [`OFFSET`] and a mask.
#[derive(Clone, Copy)]
pub(crate) struct Masked(pub Element);

impl Masked {
    /// Returns the share of whether the sum wrapped, given that of the mask's top bit.
    #[inline]
    pub fn get_wrap<S: Zeroable>(self, top_bit: S) -> S {
        if self.0.value() >> (MASK_BIT_COUNT - 1) == 0 { top_bit } else { S::zeroed() }
    }

    /// Returns what a wrap adds to a quotient by 2^`bit_count`.
    pub fn get_wrap_weight(bit_count: usize) -> Element {
        Element::new(1 << (MASK_BIT_COUNT - bit_count))
    }

    #[inline]
    pub fn get_low_part(self, bit_count: usize) -> u64 {
        self.0.value() % (1 << bit_count)
    }

    /// Returns the quotient by 2^`bit_count`, without that of the offset.
    #[inline]
    pub fn get_high_part(self, bit_count: usize) -> Element {
        Element::new(self.0.value() >> bit_count) - Element::new(OFFSET.value() >> bit_count)
    }
}

impl<E: Exchange> Session<E> {
    /// Returns floor(value / 2^`bit_count`) for each of `values`, which are in [-2^59, 2^59). It
    /// takes 9 + ceil(log2(`bit_count` + 1)) rounds.
    ///
    /// # Panics
    /// If `bit_count` is not in 1..=59.
    pub async fn truncate(&mut self, values: &Lanes<Share>, bit_count: usize) -> Lanes<Share> {
        assert!((1..=MAX_MAGNITUDE_BIT_COUNT).contains(&bit_count), "bit_count is {bit_count}");
        let mask_bits = self.generate_bits(|lane| values[lane].len() * MASK_BIT_COUNT).await;
        let get_masks = |lane: usize| mask_bits[lane].as_chunks::<MASK_BIT_COUNT>().0;
        let masked = values.map_lanes(|lane, values, output| {
            let offset = self.share_constant(lane, OFFSET);
            let masks = get_masks(lane).iter().map(|bits| compose_bits(bits));
            output.extend(values.iter().zip(masks).map(|(&value, mask)| value + offset + mask));
        });
        let masked = self.open(&masked).await.values.map(|&word| Masked(word));

        // The low parts borrow if c_low < r_low + wrap, that is, if 2 * c_low < 2 * r_low + wrap.
        let digit_count = (bit_count + 1).div_ceil(2);
        let secret_bits = masked.map_lanes(|lane, masked, output| {
            for (&masked, bits) in masked.iter().zip(get_masks(lane)) {
                output.push(masked.get_wrap(bits[MASK_BIT_COUNT - 1]));
                output.extend_from_slice(&bits[..bit_count]);
                output.resize(output.len().next_multiple_of(2), Share::zeroed());
            }
        });
        let public_numbers = masked.map(|masked| masked.get_low_part(bit_count) << 1);
        let borrows = self.compare_digits(secret_bits, &public_numbers, digit_count).await;

        let wrap_weight = Masked::get_wrap_weight(bit_count);
        masked.map_lanes(|lane, masked, output| {
            for ((&masked, bits), &borrow) in masked.iter().zip(get_masks(lane)).zip(&borrows[lane])
            {
                let public_part = masked.get_high_part(bit_count);
                let secret_part = masked.get_wrap(bits[MASK_BIT_COUNT - 1]).scale(wrap_weight)
                    - compose_bits(&bits[bit_count..]);
                output.push(self.share_constant(lane, public_part) + secret_part - borrow);
            }
        })
    }

    /// Returns shares of 1 for the negative `values` and of 0 for the others. The values are in
    /// [-2^`bit_count`, 2^`bit_count`). Rounds and panics are those of [`Self::truncate`].
    pub async fn test_negative(&mut self, values: &Lanes<Share>, bit_count: usize) -> Lanes<Share> {
        self.truncate(values, bit_count).await.map(|&quotient| -quotient)
    }

    /// Returns `get_count(lane)` secret uniform bits per lane, in 4 rounds. Each is the sign of a
    /// random value whose square is opened (Damgård et al., TCC 2006). The next check covers the
    /// squares. A square is zero, and its bit invalid, with probability 2^-61.
    async fn generate_bits(&mut self, get_count: impl Fn(usize) -> usize) -> Lanes<Share> {
        let roots = self.generate_random(get_count).await;
        let roots = self.authenticate(&roots).await;
        let squares = self.multiply(roots.map(|&root| root * root)).await;
        let squares = self.open_before_check(&squares).await.values;
        let half = Element::new(MODULUS.div_ceil(2));
        let mut inverse_roots =
            squares.items().chunks(INTERLEAVED_COUNT).flat_map(compute_inverse_roots);
        roots.map_lanes(|lane, roots, output| {
            let shared_half = self.share_constant(lane, half);
            let signs = roots.iter().zip(&mut inverse_roots);
            output.extend(signs.map(|(root, inverse)| root.scale(inverse * half) + shared_half));
        })
    }

    /// Returns for each secret number, given as 2 * `digit_count` bits from the lowest, whether it
    /// exceeds its public number.
    async fn compare_digits(
        &mut self,
        secret_bits: Lanes<Share>,
        public_numbers: &Lanes<u64>,
        digit_count: usize,
    ) -> Lanes<Share> {
        let products = secret_bits.map_lanes(|_, bits, output| {
            output.extend(bits.as_chunks().0.iter().map(|&[low, high]| low * high));
        });
        let mut relations = self.multiply(products).await.map_lanes(|lane, products, output| {
            let one = self.share_constant(lane, Element::ONE);
            let mut digits = secret_bits[lane].as_chunks().0.iter().zip(products);
            for number in &public_numbers[lane] {
                for (index, (&[low, high], &both)) in digits.by_ref().take(digit_count).enumerate()
                {
                    let public_digit = (number >> (2 * index)) % 4;
                    output.push(Relation::compare_digit(one, [low, high, both], public_digit));
                }
            }
        });
        drop(secret_bits);
        let mut range_count = digit_count;
        while range_count > 1 {
            relations = self.merge_relations(&relations, range_count).await;
            range_count = range_count.div_ceil(2);
        }
        relations.map(|relation| relation.is_greater)
    }

    /// Merges adjacent pairs among each number's `range_count` relations, in 1 round.
    async fn merge_relations(
        &mut self,
        relations: &Lanes<Relation>,
        range_count: usize,
    ) -> Lanes<Relation> {
        let products = relations.map_lanes(|_, relations, output| {
            for &[low, high] in
                relations.chunks(range_count).flat_map(|number| number.as_chunks().0)
            {
                output.extend([high.is_equal * low.is_greater, high.is_equal * low.is_equal]);
            }
        });
        let products = self.multiply(products).await;
        relations.map_lanes(|lane, relations, output| {
            let mut products = products[lane].as_chunks().0.iter();
            for number in relations.chunks(range_count) {
                let (pairs, unpaired) = number.as_chunks();
                output.extend(pairs.iter().zip(&mut products).map(
                    |([_, high], &[is_low_greater, is_equal])| Relation {
                        is_greater: high.is_greater + is_low_greater,
                        is_equal,
                    },
                ));
                output.extend_from_slice(unpaired);
            }
        })
    }
}

/// Returns the number whose `bits` are given from the lowest.
fn compose_bits(bits: &[Share]) -> Share {
    bits.iter().rfold(Share::zeroed(), |higher, &bit| higher + higher + bit)
}

/// Raises up to [`INTERLEAVED_COUNT`] `squares` to the power (p - 3) / 4 = 2^59 - 1, which gives
/// the inverse of a square root.
pub(crate) fn compute_inverse_roots(squares: &[Element]) -> [Element; INTERLEAVED_COUNT] {
    type Block = [Element; INTERLEAVED_COUNT];
    let multiply = |left: Block, right: Block| array::from_fn(|index| left[index] * right[index]);
    let square_and_multiply = |base: Block, squaring_count: u32, factor: Block| {
        multiply((0..squaring_count).fold(base, |power, _| multiply(power, power)), factor)
    };
    // `ones_n` is the power 2^n - 1.
    let ones_1 = array::from_fn(|index| squares.get(index).copied().unwrap_or_default());
    let ones_2 = square_and_multiply(ones_1, 1, ones_1);
    let ones_3 = square_and_multiply(ones_2, 1, ones_1);
    let ones_6 = square_and_multiply(ones_3, 3, ones_3);
    let ones_7 = square_and_multiply(ones_6, 1, ones_1);
    let ones_14 = square_and_multiply(ones_7, 7, ones_7);
    let ones_28 = square_and_multiply(ones_14, 14, ones_14);
    square_and_multiply(square_and_multiply(ones_28, 28, ones_28), 3, ones_3)
}
