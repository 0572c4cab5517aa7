//! The part of a share that outlives the verdict: the record, the flow and their trailers.

use std::fmt;

use curlew_crypto::{Element, Extension, Seat, Secret, expand_key, packing};
use curlew_rules::SizeClass;
use zeroize::Zeroizing;

use crate::codec::{DecodeError, read_array, read_slice, read_words};
use crate::hidden::{SeatRandomness, TRAILER_WORD_COUNT, get_trailer_range};
use crate::layout::{Layout, RetainedLayout, is_seeded};
use crate::repair_tag::{ShortHash, TaggedVector};

/// One seat's share of a record and a flow, as dealt.
#[derive(Clone)]
pub struct RetainedShare {
    seat: Seat,
    size_class: SizeClass,
    member_count: usize,
    repair_key_hashes: [ShortHash; 2],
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
/// words and of a `flow`. Each includes its trailer, and is skipped if it is empty.
///
/// # Panics
/// If `record` or `flow` is neither empty nor longer than a trailer, or `record` has another length.
pub fn expand_seeded_share(
    key: &Secret,
    record_word_count: usize,
    record: &mut [Element],
    flow: &mut [Element],
) {
    let randomness = SeatRandomness::new(key);
    let flow_start = record_word_count - TRAILER_WORD_COUNT;
    let word_count = flow_start + flow.len().saturating_sub(TRAILER_WORD_COUNT);
    let mut words = Zeroizing::new(vec![Element::ZERO; word_count]);
    expand_key(&randomness.get_witness_key(), &mut words);
    let vectors = [(record, &words[..flow_start]), (flow, &words[flow_start..])];
    for (vector, (output, words)) in TaggedVector::ALL.into_iter().zip(vectors) {
        if !output.is_empty() {
            let (output, trailer) = output.split_at_mut(words.len());
            output.copy_from_slice(words);
            trailer.copy_from_slice(&randomness.hidden_words()[get_trailer_range(vector)]);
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
        repair_key_hashes: [ShortHash; 2],
    ) -> Self {
        let content = if is_seeded(seat) {
            ShareContent::Key(key.clone())
        } else {
            let parts = TaggedVector::ALL.map(|vector| {
                [&words[layout.retained.get_vector(vector)], &words[layout.get_trailer(vector)]]
            });
            ShareContent::Words(parts.as_flattened().concat())
        };
        let member_count = layout.retained.flow.len() / 2;
        Self { seat, size_class, member_count, repair_key_hashes, content }
    }

    /// The seat, which is the evaluation point of the words.
    pub fn seat(&self) -> Seat {
        self.seat
    }

    /// The number of screening keys in the record.
    pub fn size_class(&self) -> SizeClass {
        self.size_class
    }

    /// The hash that the dealer published for the repair key of `vector`.
    pub fn get_repair_key_hash(&self, vector: TaggedVector) -> ShortHash {
        self.repair_key_hashes[vector as usize]
    }

    /// The words, or their key. They are the record and then the flow, each followed by its trailer.
    pub fn content(&self) -> &ShareContent {
        &self.content
    }

    /// Returns the number of words of the record and of the flow, with their trailers.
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
        output.extend([(self.size_class as u8) << 4 | u8::from(self.seat), last_member]);
        output.extend_from_slice(self.repair_key_hashes.as_flattened());
        match &self.content {
            ShareContent::Key(key) => output.extend_from_slice(key.expose()),
            ShareContent::Words(words) => packing::pack(words, output),
        }
    }

    /// Advances `input` past [`Self::write`] without decoding it. Returns the encoding if it has
    /// words, and `None` if it has a key.
    pub fn skip<'a>(input: &mut &'a [u8]) -> Result<Option<&'a [u8]>, DecodeError> {
        let start = *input;
        let (seat, size_class, member_count) = read_header(input)?;
        let word_count = get_word_counts(size_class, member_count).iter().sum();
        let content_length = if is_seeded(seat) {
            size_of::<Secret>()
        } else {
            packing::get_packed_length(word_count)
        };
        read_slice(input, size_of::<[ShortHash; 2]>() + content_length)?;
        Ok((!is_seeded(seat)).then(|| &start[..start.len() - input.len()]))
    }

    /// Reads [`Self::write`] from the start of `input` and advances `input` past it.
    pub fn read(input: &mut &[u8]) -> Result<Self, DecodeError> {
        let (seat, size_class, member_count) = read_header(input)?;
        let repair_key_hashes = [read_array(input)?, read_array(input)?];
        let content = if is_seeded(seat) {
            ShareContent::Key(Secret::from(read_array(input)?))
        } else {
            let word_count = get_word_counts(size_class, member_count).iter().sum();
            let mut words = vec![Element::ZERO; word_count];
            read_words(input, &mut words)?;
            ShareContent::Words(words)
        };
        Ok(Self { seat, size_class, member_count, repair_key_hashes, content })
    }
}

/// Returns the seat, the size class and the number of members.
fn read_header(input: &mut &[u8]) -> Result<(Seat, SizeClass, usize), DecodeError> {
    let [header, last_member] = read_array(input)?;
    match (Seat::try_from(header & 0xf), SizeClass::ALL.get(usize::from(header >> 4))) {
        (Ok(seat), Some(&size_class)) => Ok((seat, size_class, usize::from(last_member) + 1)),
        _ => Err(DecodeError::InvalidHeader(header)),
    }
}

fn get_word_counts(size_class: SizeClass, member_count: usize) -> [usize; 2] {
    let layout = RetainedLayout::new(size_class.key_count(), member_count);
    [layout.record, layout.flow].map(|range| range.len() + TRAILER_WORD_COUNT)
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
        &self.words[..self.flow_start - TRAILER_WORD_COUNT]
    }

    /// One entry per member. The counterparty's has the low 24 bits of the amount as its real
    /// word and the high 24 bits as its imaginary word; the others are zero.
    pub fn flow(&self) -> &[Extension] {
        Extension::from_words(&self.words[self.flow_start..self.words.len() - TRAILER_WORD_COUNT])
    }

    /// The elements of `vector`, followed by its authenticator, its repair key and its repair tag.
    pub fn get_vector(&self, vector: TaggedVector) -> &[Extension] {
        let vectors: [_; 2] = self.words.split_at(self.flow_start).into();
        Extension::from_words(vectors[vector as usize])
    }
}
