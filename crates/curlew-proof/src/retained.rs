//! The part of a share that outlives the verdict: the record, the flow and their repair tags.

use std::fmt;

use curlew_crypto::{Element, Extension, Seat, Secret, expand_key, packing};
use curlew_rules::SizeClass;

use crate::codec::{DecodeError, read_array, read_slice, read_words};
use crate::layout::{RetainedLayout, is_seeded};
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
    /// Seats 1 to 3 keep the key that [`expand_key`] turns into their words.
    Key(Secret),
    /// The other seats keep their words.
    Words(Vec<Element>),
}

impl RetainedShare {
    pub(crate) fn new(
        seat: Seat,
        size_class: SizeClass,
        member_count: usize,
        key: &Secret,
        words: &[Element],
        repair_key_hashes: [ShortHash; 2],
    ) -> Self {
        let content = if is_seeded(seat) {
            ShareContent::Key(key.clone())
        } else {
            ShareContent::Words(words.into())
        };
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

    /// The words, or their key. They are the record and then the flow, each followed by its repair
    /// key and tag.
    pub fn content(&self) -> &ShareContent {
        &self.content
    }

    /// Returns the number of words of the record and of the flow, with their repair keys and tags.
    pub fn get_word_counts(&self) -> [usize; 2] {
        let layout = RetainedLayout::new(self.size_class.key_count(), self.member_count);
        [layout.flow.start, layout.word_count() - layout.flow.start]
    }

    /// Returns the share's words.
    pub fn expand_words(&self) -> ShareWords {
        let layout = RetainedLayout::new(self.size_class.key_count(), self.member_count);
        let words = match &self.content {
            ShareContent::Words(words) => words.clone(),
            ShareContent::Key(key) => {
                let mut words = vec![Element::ZERO; layout.word_count()];
                expand_key(key, &mut words);
                words
            }
        };
        ShareWords { layout, words }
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
        let word_count = RetainedLayout::new(size_class.key_count(), member_count).word_count();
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
            let layout = RetainedLayout::new(size_class.key_count(), member_count);
            let mut words = vec![Element::ZERO; layout.word_count()];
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
    layout: RetainedLayout,
    words: Vec<Element>,
}

impl ShareWords {
    /// The amount, the counterparty, then the bucket and fingerprint of each screening key.
    pub fn record(&self) -> &[Element] {
        &self.words[self.layout.record.clone()]
    }

    /// One entry per member. The counterparty's has the low 24 bits of the amount as its real
    /// word and the high 24 bits as its imaginary word; the others are zero.
    pub fn flow(&self) -> &[Extension] {
        Extension::from_words(&self.words[self.layout.flow.clone()])
    }

    /// The repair key of `vector`.
    pub fn get_repair_key(&self, vector: TaggedVector) -> Extension {
        let keys = [&self.layout.record_key, &self.layout.flow_key];
        Extension::from_words(&self.words)[keys[vector as usize].start / 2]
    }

    /// The repair tag of `vector`.
    pub fn get_repair_tag(&self, vector: TaggedVector) -> Extension {
        let tags = [&self.layout.record_tag, &self.layout.flow_tag];
        Extension::from_words(&self.words)[tags[vector as usize].start / 2]
    }
}
