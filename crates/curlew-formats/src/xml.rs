//! Streams an XML document and builds a tree for one record at a time. Namespaces are ignored.

mod readings;

use std::io::{self, BufRead, Read};

use curlew_rules::Currency;
use encoding_rs::Encoding;
use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion};
use readings::{Readings, decode_second_reading};

use crate::InputError;
use crate::source::{
    LineCounter, MIXED_ENCODINGS, NOT_UTF8, Source, Stream, get_legacy_encoding, prefers_utf8,
};

/// The deepest nesting of elements.
const MAX_DEPTH: usize = 64;

/// The most bytes in one record, such as a transaction or a list entry, or between two tags.
const MAX_RECORD_BYTES: usize = 8 << 20;

/// Longer text in an envelope may be an encoded record.
const MAX_SKIPPED_TEXT_BYTES: usize = 256;

/// An element with one of these terms in its name holds a signature or a credential, of any length.
const CREDENTIAL_TERMS: [&str; 10] =
    ["sign", "sgntr", "cert", "x509", "modulus", "token", "key", "timestamp", "crl", "ocsp"];

/// With one of these terms too, it may hold the content that is signed.
const CONTENT_TERMS: [&str; 3] = ["signed", "payload", "content"];

/// The Base64 encodings of `<?xml ` and `<Docum`.
const BASE64_XML_PREFIXES: [&str; 2] = ["PD94bWwg", "PERvY3Vt"];

/// Text with one of these holds XML or a SWIFT MT message.
const PAYLOAD_MARKS: [&str; 5] = ["</", "/>", "{4:", ":32A:", ":62F:"];

/// JSON with one of these terms, or with a currency code, may be a payment or a balance.
const RECORD_TERMS: [&str; 10] =
    ["amount", "amt", "balance", "currency", "ccy", "\"sum", "debtor", "creditor", "dbtr", "cdtr"];

/// An element with its local name.
pub(crate) struct Element {
    pub(crate) name: String,
    /// The line on which the start tag ends.
    pub(crate) line: u64,
    attributes: Vec<(String, String)>,
    /// The `attributes` in the other encoding, if they differ.
    second_attributes: Option<Vec<(String, String)>>,
    text: Readings,
    pub(crate) children: Vec<Element>,
}

impl Element {
    pub(crate) fn text(&self) -> &str {
        &self.text.first
    }

    /// Returns the element as the file's other possible encoding gives it, if that differs. A caller
    /// screens the parties of both.
    pub(crate) fn build_second_reading(&self) -> Option<Self> {
        self.has_second_reading().then(|| self.copy_second_reading())
    }

    fn has_second_reading(&self) -> bool {
        self.text.second.is_some()
            || self.second_attributes.is_some()
            || self.children.iter().any(Self::has_second_reading)
    }

    fn copy_second_reading(&self) -> Self {
        let first = self.text.second.as_ref().unwrap_or(&self.text.first).clone();
        Self {
            name: self.name.clone(),
            line: self.line,
            attributes: self.second_attributes.as_ref().unwrap_or(&self.attributes).clone(),
            second_attributes: None,
            text: Readings { first, second: None },
            children: self.children.iter().map(Self::copy_second_reading).collect(),
        }
    }

    /// Returns the attribute `name`, or an empty string.
    pub(crate) fn get_attribute(&self, name: &str) -> &str {
        self.attributes.iter().find(|(key, _)| key == name).map_or("", |(_, value)| value.trim())
    }

    pub(crate) fn get_children<'a>(&'a self, name: &'a str) -> impl Iterator<Item = &'a Self> {
        self.children.iter().filter(move |child| child.name == name)
    }

    /// Returns the first element at `path`, whose names are separated by `/`.
    pub(crate) fn find(&self, path: &str) -> Option<&Self> {
        // Most searches end at an element without children, so the path is not split in advance.
        let starts_path = |name: &str| {
            matches!(path.as_bytes().get(name.len()), None | Some(b'/')) && path.starts_with(name)
        };
        let child = self.children.iter().find(|child| starts_path(&child.name))?;
        path.get(child.name.len() + 1..).map_or(Some(child), |rest| child.find(rest))
    }

    /// Returns the text of the first element at `path`, or an empty string.
    pub(crate) fn get_text(&self, path: &str) -> &str {
        self.find(path).map_or("", Self::text)
    }

    /// Calls `visit` with the parent of each descendant and the descendant, in document order.
    pub(crate) fn visit_descendants<'a>(&'a self, visit: &mut impl FnMut(&'a Self, &'a Self)) {
        for child in &self.children {
            visit(self, child);
            child.visit_descendants(visit);
        }
    }

    pub(crate) fn build_error(&self, field: &str, cause: impl std::fmt::Display) -> InputError {
        InputError::new(cause).with_line(self.line).with_field(field)
    }
}

enum Tag {
    Start(Element),
    End,
    EndOfFile,
}

pub(crate) struct XmlReader<'a> {
    reader: Reader<MeteredStream<'a>>,
    buffer: Vec<u8>,
    depth: usize,
    /// The name of the element that was entered last, until its first child or its end.
    leaf_name: Option<String>,
    transcoding: Option<Transcoding>,
    /// The encoding of the latest declaration, unless that is Unicode.
    declared_encoding: Option<&'static Encoding>,
    /// Whether a byte order mark overrides the next declaration.
    follows_byte_order_mark: bool,
    /// The first line that has a second reading.
    ambiguous_line: Option<u64>,
    rejects_doctype: bool,
}

/// The state of a file that is decoded with the encoding of its first declaration.
struct Transcoding {
    encoding: &'static Encoding,
    /// Whether the latest declaration names `encoding` too.
    is_declared: bool,
}

impl Transcoding {
    /// Whether `text` was written in another encoding, as in concatenated files.
    fn is_misdecoded(&self, text: &str) -> bool {
        let is_utf8 = || prefers_utf8(&self.encoding.encode(text).0, self.encoding);
        !text.is_ascii()
            && (!self.is_declared
                || text.contains(char::REPLACEMENT_CHARACTER)
                || (self.encoding.is_single_byte() && is_utf8()))
    }
}

impl<'a> XmlReader<'a> {
    pub(crate) fn new(source: Source<'a>) -> Self {
        let transcoding =
            source.declared_encoding.map(|encoding| Transcoding { encoding, is_declared: true });
        let (lines, follows_byte_order_mark) = (LineCounter::default(), source.has_byte_order_mark);
        let (stream, max_record_bytes) = (source.into_stream(), MAX_RECORD_BYTES);
        let stream = MeteredStream { stream, lines, record_length: 0, max_record_bytes };
        let mut reader = Reader::from_reader(stream);
        reader.config_mut().expand_empty_elements = true;
        Self {
            reader,
            buffer: Vec::new(),
            depth: 0,
            leaf_name: None,
            transcoding,
            declared_encoding: None,
            follows_byte_order_mark,
            ambiguous_line: None,
            rejects_doctype: false,
        }
    }

    /// Replaces [`MAX_RECORD_BYTES`], and makes a document type declaration an error. Otherwise one is ignored.
    pub(crate) fn restrict_input(&mut self, max_record_bytes: usize) {
        self.reader.get_mut().max_record_bytes = max_record_bytes;
        self.rejects_doctype = true;
    }

    /// Returns a warning if any text so far has a second reading.
    pub(crate) fn get_encoding_warning(&self) -> Option<String> {
        self.ambiguous_line.map(|line| {
            format!(
                "line {line}: the text is valid both in its declared encoding and in UTF-8, so both \
                 readings of a party are screened"
            )
        })
    }

    /// Returns the number of open elements.
    pub(crate) fn get_depth(&self) -> usize {
        self.depth
    }

    /// Enters the next element at any depth and returns it without content, or `None` at the end of
    /// a complete file.
    pub(crate) fn enter_element(&mut self) -> Result<Option<Element>, InputError> {
        loop {
            match self.skip_to_tag()? {
                Tag::Start(element) => {
                    self.leaf_name = Some(element.name.clone());
                    return Ok(Some(element));
                }
                Tag::End => {}
                Tag::EndOfFile => return Ok(None),
            }
        }
    }

    /// Enters the next child of the open element, or returns `None` at the end tag.
    pub(crate) fn enter_child(&mut self) -> Result<Option<Element>, InputError> {
        match self.skip_to_tag()? {
            Tag::Start(element) => Ok(Some(element)),
            Tag::End | Tag::EndOfFile => Ok(None),
        }
    }

    /// Like [`Self::enter_child`], and returns the child with its content.
    pub(crate) fn read_child(&mut self) -> Result<Option<Element>, InputError> {
        self.enter_child()?.map(|element| self.read_content(element)).transpose()
    }

    /// Completes `element`, which was entered last.
    pub(crate) fn read_content(&mut self, mut element: Element) -> Result<Element, InputError> {
        self.leaf_name = None;
        while let Tag::Start(child) = self.read_tag(&mut element.text)? {
            element.children.push(self.read_content(child)?);
        }
        // Trimming on each access would repeat a header's work for every transaction.
        element.text.trim_whitespace();
        Ok(element)
    }

    /// Returns the next tag. The only text that may precede it is the value of an envelope's field.
    fn skip_to_tag(&mut self) -> Result<Tag, InputError> {
        self.reader.get_mut().record_length = 0;
        let (mut text, line) = (Readings::default(), self.reader.get_ref().lines.get_line());
        let (tag, text) = (self.read_tag(&mut text)?, text.first);
        let error = match (self.leaf_name.take(), &tag) {
            _ if !text.contains(char::is_alphanumeric) => return Ok(tag),
            (Some(name), Tag::End) if !may_be_payload(&name, text.trim()) => return Ok(tag),
            (Some(name), Tag::End) => {
                InputError::new("holds a message as text, expected XML elements").with_field(&name)
            }
            _ => InputError::new("is followed by text that is not XML or has another encoding"),
        };
        Err(error.with_line(line))
    }

    /// Appends the text before the next tag to `text` and returns the tag.
    fn read_tag(&mut self, text: &mut Readings) -> Result<Tag, InputError> {
        loop {
            self.buffer.clear();
            let event = self.reader.read_event_into(&mut self.buffer);
            let line = self.reader.get_ref().lines.get_line();
            let fail = |cause: &str| Err(InputError::new(cause).with_line(line));
            let convert_error = |error| convert_xml_error(error).with_line(line);
            let event = event.map_err(convert_error)?;
            if let Some(transcoding) = &mut self.transcoding {
                if let Event::Decl(declaration) = &event {
                    let label = declaration.encoding().and_then(Result::ok).unwrap_or_default();
                    transcoding.is_declared =
                        Encoding::for_label(label.as_bytes()) == Some(transcoding.encoding);
                } else if transcoding.is_misdecoded(&event) {
                    return fail(MIXED_ENCODINGS);
                }
            }
            if let Event::Decl(declaration) = &event {
                self.declared_encoding =
                    get_legacy_encoding(declaration).filter(|_| !self.follows_byte_order_mark);
            }
            let second = (self.declared_encoding)
                .and_then(|it| decode_second_reading(&event, it, self.transcoding.is_some()));
            self.ambiguous_line = self.ambiguous_line.or(second.as_ref().and(Some(line)));
            match event {
                Event::Start(_) if self.depth == MAX_DEPTH => {
                    return fail(&format!("elements are nested more than {MAX_DEPTH} deep"));
                }
                Event::Start(start) => {
                    self.depth += 1;
                    self.follows_byte_order_mark = false;
                    let element = build_element(&start, second.as_deref(), line);
                    return element.map(Tag::Start).map_err(convert_error);
                }
                Event::End(_) => {
                    self.depth -= 1;
                    return Ok(Tag::End);
                }
                Event::Text(part) if text.first.is_empty() && part.trim_ascii().is_empty() => {}
                Event::Text(part) => text.append_part(&part, second.as_deref()),
                Event::CData(part) => text.append_part(&part, second.as_deref()),
                Event::GeneralRef(reference) => {
                    match reference.resolve_char_ref().map_err(convert_error)? {
                        Some(character) => {
                            text.append_part(character.encode_utf8(&mut [0; 4]), None)
                        }
                        None => match resolve_predefined_entity(&reference) {
                            Some(replacement) => text.append_part(replacement, None),
                            None => return fail("the XML refers to an undefined entity"),
                        },
                    }
                }
                Event::DocType(_) if self.rejects_doctype => {
                    return fail("the XML has a DOCTYPE, which ISO 20022 does not allow");
                }
                Event::Eof if self.depth > 0 => {
                    return fail("the file ends inside an element; it is truncated");
                }
                Event::Eof => return Ok(Tag::EndOfFile),
                _ => {}
            }
        }
    }
}

fn may_be_payload(element_name: &str, text: &str) -> bool {
    let name = element_name.to_ascii_lowercase();
    // The last term decides, so `PayloadSignature` is a credential and `SignedPayload` is not.
    let find_last = |terms: &[&str]| terms.iter().filter_map(|term| name.rfind(term)).max();
    let is_credential = find_last(&CREDENTIAL_TERMS) > find_last(&CONTENT_TERMS);
    PAYLOAD_MARKS.iter().any(|mark| text.contains(mark))
        || may_be_json_record(text)
        || BASE64_XML_PREFIXES.iter().any(|prefix| text.starts_with(prefix))
        || (text.len() > MAX_SKIPPED_TEXT_BYTES && !is_credential)
}

fn may_be_json_record(text: &str) -> bool {
    if !text.contains('{') || !text.contains('"') {
        return false;
    }
    let lowercase_text = text.to_ascii_lowercase();
    let mut words = text.split(|character: char| !character.is_ascii_alphabetic());
    RECORD_TERMS.iter().any(|term| lowercase_text.contains(term))
        || words.any(|word| word.parse::<Currency>().is_ok())
}

/// `second_tag` is the content of the tag `start` in the other encoding.
fn build_element(
    start: &BytesStart,
    second_tag: Option<&str>,
    line: u64,
) -> Result<Element, quick_xml::Error> {
    let second_attributes = second_tag.and_then(|tag| {
        let name_length = tag.find(|it: char| it.is_ascii_whitespace())?;
        parse_attributes(&BytesStart::from_content(tag, name_length)).ok()
    });
    let (name, attributes) = (start.local_name().into_inner().to_owned(), parse_attributes(start)?);
    Ok(Element {
        name,
        line,
        attributes,
        second_attributes,
        text: Readings::default(),
        children: Vec::new(),
    })
}

fn parse_attributes(start: &BytesStart) -> Result<Vec<(String, String)>, quick_xml::Error> {
    let mut attributes = Vec::new();
    for attribute in start.attributes() {
        let attribute = attribute?;
        let value = attribute.normalized_value(XmlVersion::Implicit1_0)?.into_owned();
        attributes.push((attribute.key.local_name().into_inner().to_owned(), value));
    }
    Ok(attributes)
}

fn convert_xml_error(error: quick_xml::Error) -> InputError {
    match error {
        quick_xml::Error::Io(error) => InputError::new(error),
        quick_xml::Error::Encoding(_) => InputError::new(NOT_UTF8),
        error => InputError::new(format!("the XML is malformed or truncated: {error}")),
    }
}

/// Counts lines, and bounds what the parser buffers.
struct MeteredStream<'a> {
    stream: Stream<'a>,
    lines: LineCounter,
    record_length: usize,
    max_record_bytes: usize,
}

impl Read for MeteredStream<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buf()?.read(buffer)?;
        self.consume(length);
        Ok(length)
    }
}

impl BufRead for MeteredStream<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.record_length > self.max_record_bytes {
            let limit = match self.max_record_bytes >> 20 {
                0 => format!("{} KiB", self.max_record_bytes >> 10),
                mebibytes => format!("{mebibytes} MiB"),
            };
            return Err(io::Error::other(format!("an element is longer than {limit}")));
        }
        self.stream.fill_buf()
    }

    fn consume(&mut self, length: usize) {
        // The bytes are already buffered, so this `fill_buf` does no I/O.
        if length > 0
            && let Ok(bytes) = self.stream.fill_buf()
        {
            self.lines.count_bytes(&bytes[..length]);
        }
        self.record_length += length;
        self.stream.consume(length);
    }
}
