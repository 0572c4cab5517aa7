//! The position of every value in the shared vector.
//!
//! Values in the extension field come first, so that they start at even word indices.

use std::ops::Range;

use curlew_crypto::packing::get_packed_length;
use curlew_crypto::{Element, Extension, Seat, THRESHOLD};
use curlew_rules::{BUCKET_COUNT, MAX_AMOUNT};

use crate::authenticator::TaggedVector;
use crate::authenticator::rows::ProofSize;
use crate::circuit::get_rule_row_count;
use crate::hidden::AUTHENTICATOR_WORD_COUNT;

/// The bits in each of the two limbs of an amount or a limit.
pub(crate) const LIMB_BITS: usize = MAX_AMOUNT.count_ones() as usize / 2;
/// The bits of the amount's limbs, those of the distance, and whether the high limbs are equal.
pub(crate) const BIT_COUNT: usize = 3 * LIMB_BITS + 1;

/// A bucket index has `DIGIT_COUNT` digits of `DIGIT_BITS` bits, lowest first.
pub(crate) const DIGIT_COUNT: usize = 6;
pub(crate) const DIGIT_BITS: usize = 2;
pub(crate) const RADIX: usize = 1 << DIGIT_BITS;
const _: () = assert!(RADIX.pow(DIGIT_COUNT as u32) == BUCKET_COUNT);
/// A digit is shared as a one-hot vector without entry 0, which the other entries imply.
pub(crate) const ONE_HOT_LENGTH: usize = RADIX - 1;

/// The dealer claims the value of one factor for each digit.
pub(crate) const CLAIM_COUNT: usize = DIGIT_COUNT;
/// The first sumcheck runs over the bits of every digit but the lowest, highest first.
pub(crate) const ROUND_COUNT: usize = (DIGIT_COUNT - 1) * DIGIT_BITS;

/// The number of rounds of the second sumcheck. It has a slot for each key, one for the rows and one
/// for the masks of the claims.
pub(crate) const fn get_slot_round_count(key_count: usize) -> usize {
    (key_count + 2).next_power_of_two().ilog2() as usize
}

/// The number of messages: the value of each quotient, then the coefficients of each round
/// without the linear one.
pub(crate) const fn get_message_count(key_count: usize) -> usize {
    key_count + 2 * ROUND_COUNT + DIGIT_COUNT * get_slot_round_count(key_count)
}

/// Returns the low limb of `value` as the real word and its other bits as the imaginary word.
#[inline]
pub(crate) fn split_limbs(value: u64) -> Extension {
    Extension::new(Element::new(value % (1 << LIMB_BITS)), Element::new(value >> LIMB_BITS))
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

    /// The packed length of the words that `seat` receives.
    pub fn get_byte_count(self, seat: Seat) -> usize {
        get_packed_length(self.get_explicit_word_count(seat))
    }
}

/// The word ranges that outlive the verdict, as their authenticators among the hidden words do.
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
    pub row_count: usize,
    pub retained: RetainedLayout,
    /// Whether the amount is within the limit, and whether no key is listed.
    pub outcome: Range<usize>,
    /// The limbs of the limit.
    pub limit: Range<usize>,
    /// What keeps the lookups of two keys from cancelling: the residue of 1 / D at each fingerprint, then
    /// the coefficients of D below its leading 1. The roots of D are the fingerprints.
    pub separation: Range<usize>,
    /// The bits of the amount and of the distance, lowest first, then whether the high limbs of the
    /// amount and the limit are equal.
    pub bits: Range<usize>,
    /// The distance plus 1, negated if the amount is above the limit.
    pub signed_distance: usize,
    pub amount_inverse: usize,
    /// The inverse of the product of all remainders, or zero.
    pub product_inverse: usize,
    /// Per key, its bucket's polynomial at its fingerprint: zero exactly if the key is listed.
    pub remainders: Range<usize>,
    /// The products of the first 2, 3 and so on remainders.
    pub remainder_products: Range<usize>,
    /// Per key and digit, a one-hot vector.
    pub one_hots: Range<usize>,
    /// The coefficients of the sum, over the keys, of the bucket's polynomial divided by
    /// X - fingerprint.
    pub quotient: Range<usize>,
    /// The authenticators of the record and of the flow.
    pub authenticators: Range<usize>,
    /// The intermediate values in the computation of their tags.
    pub tag_intermediates: Range<usize>,
    /// The product of the masks.
    pub mask_product: Range<usize>,
    /// One random extension element per claim.
    pub masks: Range<usize>,
    /// The committed words from the authenticators on. The last element is the blinding.
    pub hidden: Range<usize>,
    /// The messages of the proof. Each is shared when it is sent, so no commitment covers them.
    pub messages: Range<usize>,
}

/// The word counts that differ between the versions of an opening.
pub(crate) struct FormatSizes {
    pub separation: usize,
    pub one_hots: usize,
    pub mask_product: usize,
    pub masks: usize,
    pub messages: usize,
}

impl Layout {
    pub fn new(key_count: usize, member_count: usize, largest_bucket_size: usize) -> Self {
        let sizes = FormatSizes {
            separation: 2 * key_count,
            one_hots: key_count * DIGIT_COUNT * ONE_HOT_LENGTH,
            mask_product: 2,
            masks: 2 * CLAIM_COUNT,
            messages: 2 * get_message_count(key_count),
        };
        Self::from_sizes(key_count, member_count, largest_bucket_size, sizes)
    }

    pub fn from_sizes(
        key_count: usize,
        member_count: usize,
        largest_bucket_size: usize,
        sizes: FormatSizes,
    ) -> Self {
        let retained = RetainedLayout::new(key_count, member_count);
        let mut cursor = Cursor(retained.flow.end);
        let tag_proof = ProofSize::new(&retained);
        let mut layout = Self {
            key_count,
            row_count: get_rule_row_count(key_count) + tag_proof.row_count,
            retained,
            outcome: cursor.take(2),
            limit: cursor.take(2),
            separation: cursor.take(sizes.separation),
            bits: cursor.take(BIT_COUNT),
            signed_distance: cursor.take(1).start,
            amount_inverse: cursor.take(1).start,
            product_inverse: cursor.take(1).start,
            remainders: cursor.take(key_count),
            remainder_products: cursor.take(key_count - 1),
            one_hots: cursor.take(sizes.one_hots),
            // The authenticators and the masks start at even indices.
            quotient: cursor.take(largest_bucket_size + (cursor.0 + largest_bucket_size) % 2),
            authenticators: cursor.take(2 * AUTHENTICATOR_WORD_COUNT),
            tag_intermediates: cursor.take(tag_proof.word_count.next_multiple_of(2)),
            mask_product: cursor.take(sizes.mask_product),
            masks: cursor.take(sizes.masks),
            hidden: cursor.take(2),
            messages: cursor.take(sizes.messages),
        };
        layout.hidden.start = layout.authenticators.start;
        layout
    }

    pub fn word_count(&self) -> usize {
        self.messages.end
    }

    /// The words before the hidden ones.
    pub fn get_witness_section(&self) -> Section {
        Section { random_start: self.hidden.start, word_count: self.hidden.start }
    }

    pub fn get_hidden_section(&self) -> Section {
        Section {
            random_start: self.masks.start - self.hidden.start,
            word_count: self.hidden.len(),
        }
    }

    /// The packed length of the words that `seat` receives of both sections.
    pub fn get_byte_count(&self, seat: Seat) -> usize {
        self.get_witness_section().get_byte_count(seat)
            + self.get_hidden_section().get_byte_count(seat)
    }

    pub fn get_authenticators<'a>(&self, words: &'a [Element]) -> &'a [Extension] {
        Extension::from_words(&words[self.authenticators.clone()])
    }

    pub fn get_masks<'a>(&self, words: &'a [Element]) -> &'a [Extension] {
        Extension::from_words(&words[self.masks.clone()])
    }

    pub fn get_one_hot(&self, key_index: usize, digit_index: usize) -> Range<usize> {
        let vector_index = key_index * DIGIT_COUNT + digit_index;
        Cursor(self.one_hots.start + vector_index * ONE_HOT_LENGTH).take(ONE_HOT_LENGTH)
    }

    /// Returns the word index of the bucket of a screening key. Its fingerprint follows.
    pub fn get_key_start(&self, key_index: usize) -> usize {
        self.retained.record.start + 2 + 2 * key_index
    }

    /// Returns the bucket and the fingerprint of each screening key in `words`.
    pub fn get_keys<'a>(&self, words: &'a [Element]) -> &'a [[Element; 2]] {
        &words[self.retained.record.clone()].as_chunks().0[1..]
    }
}

struct Cursor(usize);

impl Cursor {
    fn take(&mut self, word_count: usize) -> Range<usize> {
        self.0 += word_count;
        self.0 - word_count..self.0
    }
}
