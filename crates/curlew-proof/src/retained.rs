//! The part of a share that outlives the verdict: the record, the flow and their authenticators.

use std::fmt;

use curlew_crypto::{Element, Extension, Seat, Secret, expand_key, packing};
use curlew_rules::SizeClass;
use zeroize::Zeroizing;

use crate::authenticator::TaggedVector;
use crate::codec::{DecodeError, read_array, read_slice, read_words};
use crate::hidden::{AUTHENTICATOR_WORD_COUNT, SeatRandomness};
use crate::layout::{Layout, RetainedLayout, is_seeded};

/// The bit of an encoding's first byte that version 1 lacks.
const VERSION_2_FLAG: u8 = 1 << 3;
/// Version 1 has two hashes after its header, and a repair key and tag after each authenticator.
/// A reader skips them.
const VERSION_1_HASH_BYTES: usize = 32;
const VERSION_1_REPAIR_WORD_COUNT: usize = 4;

/// One seat's share of a record and a flow, as dealt.
#[derive(Clone)]
pub struct RetainedShare {
    seat: Seat,
    size_class: SizeClass,
    member_count: usize,
    content: ShareContent,
}

/// The secret part of a [`RetainedShare`].
#[derive(Clone)]
pub enum ShareContent {
    /// Seats 1 to 3 keep the key that [`expand_seeded_share`] turns into their words.
    Key(Secret),
    /// The other seats keep their words.
    Words(Vec<Element>),
}

/// Expands the `key` of one of the seats 1 to 3 to its shares of a `record` of `record_word_count`
/// words and of a `flow`. Each includes its authenticator, and is skipped if it is empty.
///
/// # Panics
/// If `record` or `flow` is neither empty nor longer than an authenticator, or `record` has another
/// length.
pub fn expand_seeded_share(
    key: &Secret,
    record_word_count: usize,
    record: &mut [Element],
    flow: &mut [Element],
) {
    let randomness = SeatRandomness::new(key);
    let flow_start = record_word_count - AUTHENTICATOR_WORD_COUNT;
    let word_count = flow_start + flow.len().saturating_sub(AUTHENTICATOR_WORD_COUNT);
    let mut words = Zeroizing::new(vec![Element::ZERO; word_count]);
    expand_key(&randomness.get_witness_key(), &mut words);
    let vectors = [(record, &words[..flow_start]), (flow, &words[flow_start..])];
    for (vector, (output, words)) in TaggedVector::ALL.into_iter().zip(vectors) {
        if !output.is_empty() {
            let (output, authenticator) = output.split_at_mut(words.len());
            output.copy_from_slice(words);
            authenticator.copy_from_slice(randomness.get_authenticator(vector));
        }
    }
}

impl RetainedShare {
    /// Takes the retained part of a share's `words`.
    pub(crate) fn new(
        seat: Seat,
        size_class: SizeClass,
        layout: &Layout,
        key: &Secret,
        words: &[Element],
    ) -> Self {
        let content = if is_seeded(seat) {
            ShareContent::Key(key.clone())
        } else {
            let parts = TaggedVector::ALL.map(|vector| {
                let authenticator = &layout.get_authenticators(words)[vector as usize..][..1];
                [&words[layout.retained.get_vector(vector)], Extension::as_words(authenticator)]
            });
            ShareContent::Words(parts.as_flattened().concat())
        };
        let member_count = layout.retained.flow.len() / 2;
        Self { seat, size_class, member_count, content }
    }

    /// The seat, which is the evaluation point of the words.
    pub fn seat(&self) -> Seat {
        self.seat
    }

    /// The number of screening keys in the record.
    pub fn size_class(&self) -> SizeClass {
        self.size_class
    }

    /// The words, or their key. The record and then the flow are each followed by an authenticator.
    pub fn content(&self) -> &ShareContent {
        &self.content
    }

    /// Returns the number of words of the record and of the flow, with their authenticators.
    pub fn get_word_counts(&self) -> [usize; 2] {
        get_word_counts(self.size_class, self.member_count)
    }

    /// Returns the share's words.
    pub fn expand_words(&self) -> ShareWords {
        let [flow_start, flow_word_count] = self.get_word_counts();
        let words = match &self.content {
            ShareContent::Words(words) => words.clone(),
            ShareContent::Key(key) => {
                let mut words = vec![Element::ZERO; flow_start + flow_word_count];
                let (record, flow) = words.split_at_mut(flow_start);
                expand_seeded_share(key, flow_start, record, flow);
                words
            }
        };
        ShareWords { flow_start, words }
    }

    /// Appends the encoding, which is self-delimiting.
    pub fn write(&self, output: &mut Vec<u8>) {
        let last_member = u8::try_from(self.member_count - 1).expect("at most 256 members");
        output.extend([
            (self.size_class as u8) << 4 | VERSION_2_FLAG | u8::from(self.seat),
            last_member,
        ]);
        match &self.content {
            ShareContent::Key(key) => output.extend_from_slice(key.expose()),
            ShareContent::Words(words) => packing::pack(words, output),
        }
    }

    /// Advances `input` past [`Self::write`] without decoding it. Returns the encoding if it has
    /// words, and `None` if it has a key.
    pub fn skip<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, DecodeError> {
        let start = *input;
        let header = Header::read(input)?;
        let content_length = if is_seeded(header.seat) {
            size_of::<Secret>()
        } else {
            packing::get_packed_length(header.count_encoded_words())
        };
        read_slice(input, content_length)?;
        Ok((!is_seeded(header.seat)).then(|| &start[..start.len() - input.len()]))
    }

    /// Reads [`Self::write`] from the start of `input` and advances `input` past it.
    pub fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let header @ Header { seat, size_class, member_count, skipped_word_count } =
            Header::read(input)?;
        let content = if is_seeded(seat) {
            ShareContent::Key(Secret::from(read_array(input)?))
        } else {
            let [record_count, flow_count] = get_word_counts(size_class, member_count);
            let mut words = vec![Element::ZERO; header.count_encoded_words()];
            read_words(input, &mut words)?;
            words.drain(record_count..record_count + skipped_word_count);
            words.truncate(record_count + flow_count);
            ShareContent::Words(words)
        };
        Ok(Self { seat, size_class, member_count, content })
    }
}

/// What precedes the content in an encoding.
#[derive(Clone, Copy)]
struct Header {
    seat: Seat,
    size_class: SizeClass,
    member_count: usize,
    /// The number of unused words after each authenticator.
    skipped_word_count: usize,
}

impl Header {
    fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let [header, last_member] = read_array(input)?;
        let (Ok(seat), Some(&size_class)) =
            (Seat::try_from(header % VERSION_2_FLAG), SizeClass::ALL.get(usize::from(header >> 4)))
        else {
            return Err(DecodeError::InvalidHeader(header));
        };
        let mut skipped_word_count = 0;
        if header & VERSION_2_FLAG == 0 {
            read_slice(input, VERSION_1_HASH_BYTES)?;
            skipped_word_count = VERSION_1_REPAIR_WORD_COUNT;
        }
        let member_count = usize::from(last_member) + 1;
        Ok(Self { seat, size_class, member_count, skipped_word_count })
    }

    fn count_encoded_words(self) -> usize {
        let [record_count, flow_count] = get_word_counts(self.size_class, self.member_count);
        record_count + flow_count + 2 * self.skipped_word_count
    }
}

fn get_word_counts(size_class: SizeClass, member_count: usize) -> [usize; 2] {
    let layout = RetainedLayout::new(size_class.key_count(), member_count);
    [layout.record, layout.flow].map(|range| range.len() + AUTHENTICATOR_WORD_COUNT)
}

impl fmt::Debug for RetainedShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (formatter.debug_struct("RetainedShare"))
            .field("seat", &self.seat)
            .field("size_class", &self.size_class)
            .finish_non_exhaustive()
    }
}

/// The words of a [`RetainedShare`]. Each is a degree-3 Shamir share.
pub struct ShareWords {
    flow_start: usize,
    words: Vec<Element>,
}

impl ShareWords {
    /// The amount, the counterparty, then the bucket and fingerprint of each screening key.
    pub fn record(&self) -> &[Element] {
        &self.words[..self.flow_start - AUTHENTICATOR_WORD_COUNT]
    }

    /// One entry per member. The counterparty's has the low 24 bits of the amount as its real
    /// word and the high 24 bits as its imaginary word; the others are zero.
    pub fn flow(&self) -> &[Extension] {
        Extension::from_words(
            &self.words[self.flow_start..self.words.len() - AUTHENTICATOR_WORD_COUNT],
        )
    }

    /// The elements of `vector`, followed by its authenticator.
    pub fn get_vector(&self, vector: TaggedVector) -> &[Extension] {
        let vectors: [_; 2] = self.words.split_at(self.flow_start).into();
        Extension::from_words(vectors[vector as usize])
    }
}
