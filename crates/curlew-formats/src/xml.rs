//! Streams an XML document and builds a tree for one record at a time. Namespaces are ignored.

use std::io::{self, BufRead, Read};

use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::{BytesStart, Event};
use quick_xml::{Reader, XmlVersion};

use crate::InputError;
use crate::source::{LineCounter, NOT_UTF8, Source, Stream};

/// The deepest nesting of elements.
const MAX_DEPTH: usize = 64;

/// The most bytes in one record, such as a transaction or a list entry, or between two tags.
const MAX_RECORD_BYTES: usize = 8 << 20;

/// An element with its local name.
pub(crate) struct Element {
    pub(crate) name: String,
    /// The line on which the start tag ends.
    pub(crate) line: u64,
    attributes: Vec<(String, String)>,
    text: String,
    pub(crate) children: Vec<Element>,
}

impl Element {
    pub(crate) fn text(&self) -> &str {
        &self.text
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
        path.split('/')
            .try_fold(self, |parent, name| parent.children.iter().find(|child| child.name == name))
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
}

impl<'a> XmlReader<'a> {
    pub(crate) fn new(source: Source<'a>) -> Self {
        let lines = LineCounter::default();
        let stream = MeteredStream { stream: source.into_stream(), lines, record_length: 0 };
        let mut reader = Reader::from_reader(stream);
        reader.config_mut().expand_empty_elements = true;
        Self { reader, buffer: Vec::new(), depth: 0 }
    }

    /// Enters the next element at any depth and returns it without content, or `None` at the end of
    /// a complete file.
    pub(crate) fn enter_element(&mut self) -> Result<Option<Element>, InputError> {
        loop {
            self.reader.get_mut().record_length = 0;
            match self.read_tag(&mut String::new())? {
                Tag::Start(element) => return Ok(Some(element)),
                Tag::End => {}
                Tag::EndOfFile => return Ok(None),
            }
        }
    }

    /// Returns the next child of the open element with its content, or `None` at the end tag.
    pub(crate) fn read_child(&mut self) -> Result<Option<Element>, InputError> {
        self.reader.get_mut().record_length = 0;
        match self.read_tag(&mut String::new())? {
            Tag::Start(element) => self.read_content(element).map(Some),
            Tag::End | Tag::EndOfFile => Ok(None),
        }
    }

    /// Completes `element`, which was entered last.
    pub(crate) fn read_content(&mut self, mut element: Element) -> Result<Element, InputError> {
        while let Tag::Start(child) = self.read_tag(&mut element.text)? {
            element.children.push(self.read_content(child)?);
        }
        // Trimming on each access would repeat a header's work for every transaction.
        element.text.truncate(element.text.trim_end().len());
        element.text.drain(..element.text.len() - element.text.trim_start().len());
        Ok(element)
    }

    /// Appends the text before the next tag to `text` and returns the tag.
    fn read_tag(&mut self, text: &mut String) -> Result<Tag, InputError> {
        loop {
            self.buffer.clear();
            let event = self.reader.read_event_into(&mut self.buffer);
            let line = self.reader.get_ref().lines.get_line();
            let fail = |cause: &str| Err(InputError::new(cause).with_line(line));
            let convert_error = |error| convert_xml_error(error).with_line(line);
            match event.map_err(convert_error)? {
                Event::Start(_) if self.depth == MAX_DEPTH => {
                    return fail(&format!("elements are nested more than {MAX_DEPTH} deep"));
                }
                Event::Start(start) => {
                    self.depth += 1;
                    return build_element(&start, line).map(Tag::Start).map_err(convert_error);
                }
                Event::End(_) => {
                    self.depth -= 1;
                    return Ok(Tag::End);
                }
                Event::Text(part) if text.is_empty() && part.trim_ascii().is_empty() => {}
                Event::Text(part) => text.push_str(&part),
                Event::CData(part) => text.push_str(&part),
                Event::GeneralRef(reference) => {
                    match reference.resolve_char_ref().map_err(convert_error)? {
                        Some(character) => text.push(character),
                        None => match resolve_predefined_entity(&reference) {
                            Some(replacement) => text.push_str(replacement),
                            None => return fail("the XML refers to an undefined entity"),
                        },
                    }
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

fn build_element(start: &BytesStart, line: u64) -> Result<Element, quick_xml::Error> {
    let mut attributes = Vec::new();
    for attribute in start.attributes() {
        let attribute = attribute?;
        let value = attribute.normalized_value(XmlVersion::Implicit1_0)?.into_owned();
        attributes.push((attribute.key.local_name().into_inner().to_owned(), value));
    }
    let name = start.local_name().into_inner().to_owned();
    Ok(Element { name, line, attributes, text: String::new(), children: Vec::new() })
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
        if self.record_length > MAX_RECORD_BYTES {
            return Err(io::Error::other("an element is longer than 8 MiB"));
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
