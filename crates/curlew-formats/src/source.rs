//! A text stream whose beginning can be inspected before it is read.

use std::fs::File;
use std::io::{self, BufRead, Cursor, Read};
use std::path::Path;

use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;
use quick_xml::events::{BytesDecl, Event};
use unicode_normalization::UnicodeNormalization;

use crate::InputError;

/// The length of the prefix in which the format, header and number conventions are recognized.
const PREFIX_BYTES: u64 = 256 << 10;

const BUFFER_BYTES: u64 = 64 << 10;

pub(crate) const NOT_UTF8: &str = "text is not UTF-8; save the file with the UTF-8 encoding";

pub(crate) const MIXED_ENCODINGS: &str = "text is not in the encoding that the file starts with; \
    save all of it as UTF-8, or use one file for each encoding";

/// The bytes at the end of a file by which UTF-8 is told from UTF-16.
const TAIL_BYTES: usize = 8;

/// The bytes of a source, as UTF-8 without a byte order mark.
pub(crate) type Stream<'a> = Box<dyn BufRead + Send + 'a>;

pub(crate) struct Source<'a> {
    prefix: Vec<u8>,
    remainder: Box<dyn Read + Send + 'a>,
    /// The encoding of the first XML declaration, if the whole text is decoded with it.
    pub(crate) declared_encoding: Option<&'static Encoding>,
    /// Whether releases up to 0.2.0 read the text as UTF-8, and not in `declared_encoding`.
    pub(crate) was_read_as_utf8: bool,
    pub(crate) has_byte_order_mark: bool,
}

impl<'a> Source<'a> {
    pub(crate) fn open(path: &Path) -> Result<Self, InputError> {
        Self::new(File::open(path)?)
    }

    pub(crate) fn new(reader: impl Read + Send + 'a) -> Result<Self, InputError> {
        let source = Self::decode_text(reader)?;
        if source.prefix.trim_ascii().is_empty() {
            return Err(InputError::new("the file is empty"));
        }
        if source.prefix.starts_with(b"PK\x03\x04") {
            return Err(InputError::new(
                "the file is a workbook or ZIP archive, expected CSV or XML",
            ));
        }
        Ok(source)
    }

    /// Like [`Self::new`], but any content is valid.
    pub(crate) fn decode_text(mut reader: impl Read + Send + 'a) -> Result<Self, InputError> {
        let mut raw_prefix = Vec::new();
        reader.by_ref().take(PREFIX_BYTES).read_to_end(&mut raw_prefix)?;
        let declared_encoding = find_declared_encoding(&raw_prefix);
        let was_read_as_utf8 =
            declared_encoding.is_some() && !get_utf8_prefix(&raw_prefix).is_ascii();
        let has_byte_order_mark = Encoding::for_bom(&raw_prefix).is_some();
        let is_utf16 = Encoding::for_bom(&raw_prefix).is_some_and(|(it, _)| it != UTF_8);
        let bytes = Cursor::new(raw_prefix).chain(reader);
        let bytes: Box<dyn Read + Send> = match is_utf16 {
            true => Box::new(Utf16Reader { bytes, tail: Vec::new() }),
            false => Box::new(bytes),
        };
        let mut remainder = DecodeReaderBytesBuilder::new()
            .encoding(declared_encoding)
            .utf8_passthru(true)
            .strip_bom(true)
            .build(bytes);
        let mut prefix = Vec::new();
        remainder.by_ref().take(PREFIX_BYTES).read_to_end(&mut prefix)?;
        Ok(Self {
            prefix,
            remainder: Box::new(remainder),
            declared_encoding,
            was_read_as_utf8,
            has_byte_order_mark,
        })
    }

    /// The first lines of the text.
    pub(crate) fn prefix(&self) -> &[u8] {
        let is_cut = self.prefix.len() as u64 == PREFIX_BYTES;
        match self.prefix.iter().rposition(|byte| b"\r\n".contains(byte)) {
            Some(line_end) if is_cut => &self.prefix[..line_end],
            _ => &self.prefix,
        }
    }

    pub(crate) fn is_xml(&self) -> bool {
        self.prefix.trim_ascii_start().starts_with(b"<")
    }

    pub(crate) fn into_stream(self) -> Stream<'a> {
        Box::new(LookaheadReader { buffer: self.prefix, offset: 0, remainder: self.remainder })
    }
}

/// A buffered reader whose buffer always has the whole next character, such as a byte order mark.
struct LookaheadReader<R> {
    buffer: Vec<u8>,
    /// The length of the consumed part of `buffer`.
    offset: usize,
    remainder: R,
}

impl<R: Read> BufRead for LookaheadReader<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.buffer.len() - self.offset < char::MAX.len_utf8() {
            self.buffer.drain(..std::mem::take(&mut self.offset));
            self.remainder.by_ref().take(BUFFER_BYTES).read_to_end(&mut self.buffer)?;
        }
        Ok(&self.buffer[self.offset..])
    }

    fn consume(&mut self, length: usize) {
        self.offset += length;
    }
}

impl<R: Read> Read for LookaheadReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?.read(buffer).inspect(|&length| self.consume(length))
    }
}

/// Fails at the end of a UTF-16 file to which UTF-8 was appended, which decodes without an error.
struct Utf16Reader<R> {
    bytes: R,
    /// The last [`TAIL_BYTES`] that were read.
    tail: Vec<u8>,
}

impl<R: Read> Read for Utf16Reader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.bytes.read(buffer)?;
        self.tail.extend(&buffer[length.saturating_sub(TAIL_BYTES)..length]);
        self.tail.drain(..self.tail.len().saturating_sub(TAIL_BYTES));
        // In UTF-16, ASCII has zero bytes, and most other alphabets have control bytes.
        let is_utf8 = self.tail.iter().all(|it| !it.is_ascii_control() || b"\r\n".contains(it))
            && (self.tail.is_ascii() || self.tail.ends_with(b"\n"));
        if length == 0 && !buffer.is_empty() && is_utf8 {
            return Err(io::Error::other(MIXED_ENCODINGS));
        }
        Ok(length)
    }
}

/// Whether `bytes` are more likely UTF-8 than text in the `declared` encoding. Two accented capitals,
/// as in `PÄŤ` in windows-1250, are one Latin letter in UTF-8.
pub(crate) fn prefers_utf8(bytes: &[u8], declared: &'static Encoding) -> bool {
    let is_plain_word = |word: &str| word.is_ascii() || word.chars().all(char::is_uppercase);
    let is_separator = |it: char| it.is_ascii() && !it.is_ascii_alphabetic();
    is_plausible_utf8(bytes)
        && !declared.decode_without_bom_handling(bytes).0.split(is_separator).all(is_plain_word)
}

/// Whether `bytes` are UTF-8 with a non-ASCII character that another encoding would not form by
/// chance. `SPÓŁKA` in windows-1250 is valid UTF-8 too, but has one letter of another alphabet in an
/// ASCII word. A name in GBK gives adjacent letters of different alphabets.
fn is_plausible_utf8(bytes: &[u8]) -> bool {
    let Some(text) = str::from_utf8(bytes).ok().filter(|it| !it.is_ascii()) else { return false };
    let characters = Vec::from_iter(format!(" {text} ").nfc());
    characters.array_windows().any(|&[previous, character, next]| {
        // Latin letters, the modifier letters that stand for apostrophes, punctuation and symbols.
        let is_latin =
            matches!(character, '\u{80}'..='\u{24f}' | 'ə' | 'ʹ'..='ʿ' | '\u{1e00}'..='\u{2bff}');
        let is_in_ascii_word = [previous, next].iter().all(char::is_ascii)
            && [previous, next].iter().any(char::is_ascii_alphabetic);
        let is_mixed = get_alphabet_index(character).is_some_and(|index| {
            [previous, next].into_iter().filter_map(get_alphabet_index).any(|it| it != index)
        });
        // Phonetic and archaic letters, modifiers and combining marks start no word.
        let is_lone_modifier = previous.is_ascii()
            && matches!(character, '\u{250}'..='\u{385}' | '\u{590}'..='\u{5cf}');
        !is_mixed && (is_latin || !(character.is_ascii() || is_in_ascii_word || is_lone_modifier))
    })
}

/// Numbers the alphabets whose letters take 2 bytes in UTF-8: Latin, phonetic, Greek, Cyrillic,
/// Armenian, Hebrew, Arabic and the remaining ones.
fn get_alphabet_index(character: char) -> Option<usize> {
    const STARTS: [char; 8] =
        ['\u{c0}', '\u{260}', '\u{370}', '\u{400}', '\u{530}', '\u{590}', '\u{600}', '\u{700}'];
    let is_letter = matches!(character, '\u{c0}'..='\u{2af}' | '\u{370}'..='\u{7ff}');
    is_letter.then(|| STARTS.partition_point(|&start| start <= character))
}

/// Checks that `bytes`, which a request labels with `charset`, are read in that encoding. Either the label or
/// the XML declaration may be stale, and a name in the wrong encoding matches no list, so neither prevails.
pub fn check_charset(bytes: &[u8], charset: &str) -> Result<(), InputError> {
    let Some(expected) = Encoding::for_label(charset.as_bytes()) else {
        return Err(InputError::new("the charset is unknown, expected one such as UTF-8"));
    };
    let prefix = &bytes[..bytes.len().min(PREFIX_BYTES as usize)];
    let actual = find_declared_encoding(prefix).unwrap_or(UTF_8);
    let is_ascii = Encoding::ascii_valid_up_to(bytes) == bytes.len()
        && [expected, actual].iter().all(|it| it.is_ascii_compatible());
    // A byte order mark takes precedence (RFC 7303, section 3.2).
    if actual == expected || is_ascii || Encoding::for_bom(bytes).is_some() {
        return Ok(());
    }
    Err(InputError::new(format!(
        "the charset is {}, expected {} for this body; name its true encoding in both the charset and the XML \
         declaration, or send UTF-8",
        expected.name(),
        actual.name()
    )))
}

/// Returns the encoding that the XML declaration in `raw_prefix` names, unless the text is Unicode.
fn find_declared_encoding(raw_prefix: &[u8]) -> Option<&'static Encoding> {
    if Encoding::for_bom(raw_prefix).is_some() {
        return None;
    }
    let event = quick_xml::Reader::from_reader(raw_prefix.trim_ascii_start()).read_event();
    let Ok(Event::Decl(declaration)) = event else { return None };
    // An editor that saves as UTF-8 keeps the declaration.
    get_legacy_encoding(&declaration).filter(|it| !prefers_utf8(get_utf8_prefix(raw_prefix), it))
}

/// Returns `raw_prefix` without a cut character at its end, or no bytes if it is not UTF-8.
fn get_utf8_prefix(raw_prefix: &[u8]) -> &[u8] {
    match str::from_utf8(raw_prefix) {
        Ok(_) => raw_prefix,
        Err(error) if error.error_len().is_none() => &raw_prefix[..error.valid_up_to()],
        Err(_) => &[],
    }
}

/// Returns the encoding that `declaration` names, unless that is Unicode.
pub(crate) fn get_legacy_encoding(declaration: &BytesDecl) -> Option<&'static Encoding> {
    let encoding = Encoding::for_label(declaration.encoding()?.ok()?.as_bytes())?;
    (encoding.output_encoding() != UTF_8).then_some(encoding)
}

/// Counts CR, LF and CR LF as one line break each.
#[derive(Default)]
pub(crate) struct LineCounter {
    break_count: u64,
    previous_byte: u8,
}

impl LineCounter {
    pub(crate) fn count_bytes(&mut self, bytes: &[u8]) {
        for &byte in bytes {
            let starts_break = byte == b'\r' || (byte == b'\n' && self.previous_byte != b'\r');
            self.break_count += u64::from(starts_break);
            self.previous_byte = byte;
        }
    }

    /// Returns the line of the next byte, counted from 1.
    pub(crate) fn get_line(&self) -> u64 {
        self.break_count + 1
    }
}
