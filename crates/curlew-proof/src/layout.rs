//! The position of every value in the shared vector.
//!
//! Values in the extension field come first, so that they start at even word indices.

use std::ops::Range;

use curlew_crypto::{Seat, THRESHOLD};
use curlew_rules::{BUCKET_COUNT, MAX_AMOUNT};

use crate::hidden::{HIDDEN_SECTION, get_trailer_range};
use crate::repair_tag::TaggedVector;

/// The bits of an amount, and of its distance from the limit.
pub(crate) const AMOUNT_BITS: usize = MAX_AMOUNT.count_ones() as usize;
/// The bits in each of the two limbs of a flow entry.
pub(crate) const LIMB_BITS: usize = AMOUNT_BITS / 2;

/// A bucket index has `DIGIT_COUNT` digits of `DIGIT_BITS` bits, lowest first.
pub(crate) const DIGIT_COUNT: usize = 4;
pub(crate) const DIGIT_BITS: usize = 3;
pub(crate) const RADIX: usize = 1 << DIGIT_BITS;
const _: () = assert!(RADIX.pow(DIGIT_COUNT as u32) == BUCKET_COUNT);
/// A digit is shared as a one-hot vector without entry 0, which the other entries imply.
pub(crate) const ONE_HOT_LENGTH: usize = RADIX - 1;

/// The sumcheck runs over every digit but the last, which the hint covers.
pub(crate) const ROUND_COUNT: usize = (DIGIT_COUNT - 1) * DIGIT_BITS;
/// The messages before the claims: two per round, then one per degree of the final product.
pub(crate) const MASKED_MESSAGE_COUNT: usize = 2 * ROUND_COUNT + DIGIT_COUNT;
/// The two tables of row factors precede the tables of the screening keys.
pub(crate) const FACTOR_TABLE_COUNT: usize = 2;

/// The number of tables whose values at the sumcheck's final point the dealer claims.
pub(crate) const fn get_table_count(key_count: usize) -> usize {
    FACTOR_TABLE_COUNT + DIGIT_COUNT * key_count
}

/// Returns digit `digit_index` of `bucket`.
pub(crate) fn get_digit(bucket: usize, digit_index: usize) -> usize {
    (bucket >> (DIGIT_BITS * digit_index)) % RADIX
}

/// Whether the whole share of `seat` is the expansion of its key.
pub(crate) fn is_seeded(seat: Seat) -> bool {
    usize::from(u8::from(seat)) < THRESHOLD
}

/// Consecutive words that are shared together: chosen ones, then random ones.
#[derive(Clone, Copy)]
pub(crate) struct Section {
    pub random_start: usize,
    pub word_count: usize,
}

impl Section {
    /// The number of leading words that `seat` receives; its key expands to the others.
    ///
    /// Three shares of any word can be pseudorandom, and four shares of a random word.
    pub fn get_explicit_word_count(self, seat: Seat) -> usize {
        match usize::from(u8::from(seat)) {
            _ if is_seeded(seat) => 0,
            THRESHOLD => self.random_start,
            _ => self.word_count,
        }
    }
}

/// The word ranges that outlive the verdict, as their trailers among the hidden words do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RetainedLayout {
    /// Amount, counterparty, then the bucket and fingerprint of each screening key.
    pub record: Range<usize>,
    /// One extension element per member.
    pub flow: Range<usize>,
}

impl RetainedLayout {
    pub fn new(key_count: usize, member_count: usize) -> Self {
        let mut cursor = Cursor(0);
        Self { record: cursor.take(2 + 2 * key_count), flow: cursor.take(2 * member_count) }
    }

    pub fn get_vector(&self, vector: TaggedVector) -> Range<usize> {
        [&self.record, &self.flow][vector as usize].clone()
    }
}

/// The word ranges of the vector for one policy and size class.
#[derive(Clone, Debug)]
pub(crate) struct Layout {
    pub key_count: usize,
    /// The number of coefficients of a quotient: the size of the largest bucket.
    pub quotient_length: usize,
    pub retained: RetainedLayout,
    /// Whether the amount is within the limit, and whether no key is listed.
    pub outcome: Range<usize>,
    /// The bits of the amount, then those of its distance from the limit, lowest first.
    pub bits: Range<usize>,
    pub limit: usize,
    pub amount_inverse: usize,
    /// The inverse of the product of all remainders, or zero.
    pub product_inverse: usize,
    /// Per key, its bucket's polynomial at its fingerprint: zero exactly if the key is listed.
    pub remainders: Range<usize>,
    /// The products of the first 2, 3 and so on remainders.
    pub remainder_products: Range<usize>,
    /// Per key and digit, a one-hot vector.
    pub one_hots: Range<usize>,
    /// Per key, the coefficients of its bucket's polynomial divided by X - fingerprint.
    pub quotients: Range<usize>,
    /// One random extension element per masked message, then one per table.
    pub masks: Range<usize>,
    /// The words of [`HIDDEN_SECTION`]. No row reads them.
    pub hidden: Range<usize>,
}

impl Layout {
    pub fn new(key_count: usize, member_count: usize, quotient_length: usize) -> Self {
        let retained = RetainedLayout::new(key_count, member_count);
        let mut cursor = Cursor(retained.flow.end);
        // Every size class has an even number of keys, so the masks start at an even index.
        Self {
            key_count,
            quotient_length,
            retained,
            outcome: cursor.take(2),
            bits: cursor.take(2 * AMOUNT_BITS),
            limit: cursor.take(1).start,
            amount_inverse: cursor.take(1).start,
            product_inverse: cursor.take(1).start,
            remainders: cursor.take(key_count),
            remainder_products: cursor.take(key_count - 1),
            one_hots: cursor.take(key_count * DIGIT_COUNT * ONE_HOT_LENGTH),
            quotients: cursor.take(key_count * quotient_length),
            masks: cursor.take(2 * (MASKED_MESSAGE_COUNT + get_table_count(key_count))),
            hidden: cursor.take(HIDDEN_SECTION.word_count),
        }
    }

    pub fn word_count(&self) -> usize {
        self.hidden.end
    }

    /// The words before the hidden ones.
    pub fn get_witness_section(&self) -> Section {
        Section { random_start: self.masks.start, word_count: self.hidden.start }
    }

    pub fn get_trailer(&self, vector: TaggedVector) -> Range<usize> {
        let Range { start, end } = get_trailer_range(vector);
        self.hidden.start + start..self.hidden.start + end
    }

    pub fn get_one_hot(&self, key_index: usize, digit_index: usize) -> Range<usize> {
        let vector_index = key_index * DIGIT_COUNT + digit_index;
        Cursor(self.one_hots.start + vector_index * ONE_HOT_LENGTH).take(ONE_HOT_LENGTH)
    }

    pub fn get_quotient(&self, key_index: usize) -> Range<usize> {
        Cursor(self.quotients.start + key_index * self.quotient_length).take(self.quotient_length)
    }
}

struct Cursor(usize);

impl Cursor {
    fn take(&mut self, word_count: usize) -> Range<usize> {
        self.0 += word_count;
        self.0 - word_count..self.0
    }
}
