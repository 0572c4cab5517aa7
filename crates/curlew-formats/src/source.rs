//! A text stream whose beginning can be inspected before it is read.

use std::fs::File;
use std::io::{BufRead, BufReader, Cursor, Read};
use std::path::Path;

use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;
use quick_xml::events::Event;

use crate::InputError;

/// The length of the prefix in which the format, header and number conventions are recognized.
const PREFIX_BYTES: u64 = 256 << 10;

const BUFFER_BYTES: usize = 64 << 10;

pub(crate) const NOT_UTF8: &str = "text is not UTF-8; save the file with the UTF-8 encoding";

/// The bytes of a source, as UTF-8 without a byte order mark.
pub(crate) type Stream<'a> = Box<dyn BufRead + Send + 'a>;

pub(crate) struct Source<'a> {
    prefix: Vec<u8>,
    remainder: Box<dyn Read + Send + 'a>,
}

impl<'a> Source<'a> {
    pub(crate) fn open(path: &Path) -> Result<Self, InputError> {
        Self::new(File::open(path)?)
    }

    pub(crate) fn new(mut reader: impl Read + Send + 'a) -> Result<Self, InputError> {
        let mut raw_prefix = Vec::new();
        reader.by_ref().take(PREFIX_BYTES).read_to_end(&mut raw_prefix)?;
        let mut remainder = DecodeReaderBytesBuilder::new()
            .encoding(find_declared_encoding(&raw_prefix))
            .utf8_passthru(true)
            .strip_bom(true)
            .build(Cursor::new(raw_prefix).chain(reader));
        let mut prefix = Vec::new();
        remainder.by_ref().take(PREFIX_BYTES).read_to_end(&mut prefix)?;
        if prefix.trim_ascii().is_empty() {
            return Err(InputError::new("the file is empty"));
        }
        if prefix.starts_with(b"PK\x03\x04") {
            return Err(InputError::new(
                "the file is a workbook or ZIP archive, expected CSV or XML",
            ));
        }
        Ok(Self { prefix, remainder: Box::new(remainder) })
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
        let remainder = BufReader::with_capacity(BUFFER_BYTES, self.remainder);
        Box::new(Cursor::new(self.prefix).chain(remainder))
    }
}

/// Returns the encoding that the XML declaration in `raw_prefix` names, unless the text is Unicode.
fn find_declared_encoding(raw_prefix: &[u8]) -> Option<&'static Encoding> {
    // An editor that saves as UTF-8 keeps the declaration. Obeying it would garble names, and a
    // listed party would pass.
    let utf8_length = match str::from_utf8(raw_prefix) {
        Ok(text) => text.len(),
        Err(error) if error.error_len().is_none() => error.valid_up_to(),
        Err(_) => 0,
    };
    if !raw_prefix[..utf8_length].is_ascii() || Encoding::for_bom(raw_prefix).is_some() {
        return None;
    }
    let event = quick_xml::Reader::from_reader(raw_prefix.trim_ascii_start()).read_event();
    let Ok(Event::Decl(declaration)) = event else { return None };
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
