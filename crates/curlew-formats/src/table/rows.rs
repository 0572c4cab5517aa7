//! Splits delimited text into rows of trimmed cells.
//!
//! This drives `csv_core` field by field, because the `csv` crate's reader does not bound a row,
//! report an unclosed quote, allow a space before a quote, or count skipped empty lines.

use std::io::BufRead;

use csv_core::{ReadFieldResult, ReaderBuilder};
use memchr::{memchr_iter, memchr3};

use crate::InputError;
use crate::source::{LineCounter, NOT_UTF8};

/// The most bytes in a row, separators included.
const MAX_ROW_BYTES: usize = 1 << 20;

pub(crate) const BYTE_ORDER_MARK: &str = "\u{feff}";

/// The end-of-file mark of DOS.
const END_MARK: u8 = 0x1A;

/// A row with at least one cell that is not empty.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    /// The line on which the row starts.
    pub(crate) line: u64,
    /// Whether a quoted cell contains a line break.
    pub(crate) is_multiline: bool,
    /// Whether the input ends within the last cell, without a line break.
    is_unterminated: bool,
    /// The unquoted cells, each followed by one ASCII byte.
    text: &'a str,
    cell_ends: &'a [usize],
    /// The indices of the cells whose leading spaces `text` lacks.
    indented_indices: &'a [usize],
    /// What precedes the text of the first cell from a byte order mark on, with any opening quote.
    marked_prefix: &'a str,
}

impl<'a> Row<'a> {
    pub(crate) fn cell_count(self) -> usize {
        self.cell_ends.len()
    }

    /// Returns the number of cells that are not empty.
    pub(crate) fn count_values(self) -> usize {
        self.iter().filter(|cell| !cell.is_empty()).count()
    }

    /// Returns cell `index` with the spaces inside its quotes, or an empty string beyond the last cell.
    pub(crate) fn get_untrimmed(self, index: usize) -> &'a str {
        let Some(&end) = self.cell_ends.get(index) else { return "" };
        &self.text[index.checked_sub(1).map_or(0, |previous| self.cell_ends[previous] + 1)..end]
    }

    pub(crate) fn get(self, index: usize) -> &'a str {
        self.get_untrimmed(index).trim()
    }

    /// Whether a truncation of the file may have removed the end of cell `index`.
    pub(crate) fn may_be_truncated(self, index: usize) -> bool {
        self.is_unterminated && index.checked_add(1) == Some(self.cell_count())
    }

    /// Whether a space follows the separator before cell `index`.
    pub(super) fn is_indented(self, index: usize) -> bool {
        self.get_untrimmed(index).starts_with(' ')
            || self.indented_indices.binary_search(&index).is_ok()
    }

    /// Returns the first cell as releases up to 0.2.0 read it, if it follows a byte order mark. They kept
    /// the mark, and so took the quotes after it as text.
    pub(crate) fn build_marked_cell(self) -> Option<String> {
        let (prefix, cell) = (self.marked_prefix, self.get_untrimmed(0));
        (!prefix.is_empty()).then(|| match prefix.ends_with('"') {
            true => format!("{prefix}{}\"", cell.replace('"', "\"\"")),
            false => format!("{prefix}{}", cell.trim_end()),
        })
    }

    pub(crate) fn iter(self) -> impl Iterator<Item = &'a str> {
        (0..self.cell_count()).map(move |index| self.get(index))
    }
}

pub(crate) struct RowReader<R> {
    input: R,
    separator: u8,
    parser: csv_core::Reader,
    buffer: Vec<u8>,
    cell_ends: Vec<usize>,
    indented_indices: Vec<usize>,
    marked_prefix: String,
    lines: LineCounter,
    has_end_mark: bool,
    is_unterminated: bool,
}

impl<R: BufRead> RowReader<R> {
    pub(crate) fn new(input: R, separator: u8) -> Self {
        let parser = ReaderBuilder::new().delimiter(separator).build();
        let buffer = vec![0; 256];
        Self {
            input,
            separator,
            parser,
            buffer,
            cell_ends: Vec::new(),
            indented_indices: Vec::new(),
            marked_prefix: String::new(),
            lines: LineCounter::default(),
            has_end_mark: false,
            is_unterminated: false,
        }
    }

    /// Whether a line with only [`END_MARK`] follows the last row.
    pub(crate) fn has_end_mark(&self) -> bool {
        self.has_end_mark
    }

    /// Returns the next row that is not blank, or `None` at the end of the input.
    pub(crate) fn read_row(&mut self) -> Result<Option<Row<'_>>, InputError> {
        loop {
            self.skip_bytes(|byte| byte == b'\r' || byte == b'\n' || byte == b' ')?;
            self.read_marked_prefix()?;
            match self.input.fill_buf()?.first() {
                None => return Ok(None),
                Some(b'\r' | b'\n') => continue,
                Some(b'"') if !self.marked_prefix.is_empty() => self.marked_prefix.push('"'),
                Some(_) => {}
            }
            let line = self.lines.get_line();
            self.indented_indices.clear();
            let length = match self.read_unquoted_line()? {
                Some(length) => length,
                None => self.read_cells().map_err(|error| error.with_line(line))?,
            };
            let content = &self.buffer[..length];
            self.has_end_mark |= content.trim_ascii() == [END_MARK];
            let is_filler = |&byte: &u8| {
                byte.is_ascii_whitespace() || [self.separator, END_MARK].contains(&byte)
            };
            if content.iter().all(is_filler) {
                continue;
            }
            self.has_end_mark = false;
            let text = str::from_utf8(&self.buffer[..length])
                .map_err(|_| InputError::new(NOT_UTF8).with_line(line))?;
            let is_multiline = self.lines.get_line() > line + 1;
            return Ok(Some(Row {
                line,
                is_multiline,
                is_unterminated: self.is_unterminated,
                text,
                cell_ends: &self.cell_ends,
                indented_indices: &self.indented_indices,
                marked_prefix: &self.marked_prefix,
            }));
        }
    }

    /// Moves byte order marks and the spaces after them to `marked_prefix`. Each of several concatenated
    /// files may start with one.
    fn read_marked_prefix(&mut self) -> Result<(), InputError> {
        self.marked_prefix.clear();
        while self.marked_prefix.len() < MAX_ROW_BYTES {
            let input = self.input.fill_buf()?;
            let mut parts = [BYTE_ORDER_MARK, " "].into_iter();
            let Some(part) = parts.find(|part| input.starts_with(part.as_bytes())) else { break };
            self.marked_prefix += part;
            self.lines.count_bytes(part.as_bytes());
            self.input.consume(part.len());
        }
        Ok(())
    }

    /// Does the work of [`Self::read_cells`] faster if the whole line is buffered and
    /// has no quote. Otherwise reads nothing and returns `None`.
    fn read_unquoted_line(&mut self) -> Result<Option<usize>, InputError> {
        let input = self.input.fill_buf()?;
        let Some(end) = memchr3(b'\n', b'\r', b'"', input).filter(|&end| input[end] != b'"') else {
            return Ok(None);
        };
        let length = end + 1;
        if self.buffer.len() < length {
            self.buffer.resize(length, 0);
        }
        self.buffer[..length].copy_from_slice(&input[..length]);
        self.cell_ends.clear();
        self.cell_ends.extend(memchr_iter(self.separator, &input[..end]));
        self.cell_ends.push(end);
        // Only the last byte is a line break, and the byte before it is not one.
        self.lines.count_bytes(&input[end - 1..length]);
        self.input.consume(length);
        Ok(Some(length))
    }

    /// Reads one row into `buffer` and `cell_ends`, and returns its length.
    fn read_cells(&mut self) -> Result<usize, InputError> {
        self.cell_ends.clear();
        let mut length = 0;
        loop {
            if length > MAX_ROW_BYTES {
                return Err(InputError::new(
                    "the row is longer than 1 MiB, or a quote is not closed",
                ));
            }
            if self.buffer.len() < length + 2 {
                self.buffer.resize(2 * (length + 2), 0);
            }
            let output = self.buffer[length..].split_last_mut().expect("two bytes are free").1;
            let input = self.input.fill_buf()?;
            // A line break ends the last row unless a quote is open.
            let is_at_end = input.is_empty();
            self.is_unterminated = is_at_end;
            let input = if is_at_end { b"\n" } else { input };
            let (result, read_count, written_count) = self.parser.read_field(input, output);
            length += written_count;
            self.lines.count_bytes(&input[..read_count]);
            let is_before_space = input.get(read_count).is_none_or(|&byte| byte == b' ');
            self.input.consume(if is_at_end { 0 } else { read_count });
            match result {
                ReadFieldResult::Field { record_end } => {
                    self.cell_ends.push(length);
                    self.buffer[length] = b' ';
                    length += 1;
                    if record_end {
                        return Ok(length);
                    } else if is_before_space && self.input.fill_buf()?.starts_with(b" ") {
                        self.indented_indices.push(self.cell_ends.len());
                        self.skip_bytes(|byte| byte == b' ')?;
                    }
                }
                ReadFieldResult::OutputFull => {}
                ReadFieldResult::InputEmpty if !is_at_end => {}
                ReadFieldResult::InputEmpty | ReadFieldResult::End => {
                    return Err(InputError::new(
                        "a quote is not closed; the file may be truncated",
                    ));
                }
            }
        }
    }

    fn skip_bytes(&mut self, is_skipped: impl Fn(u8) -> bool) -> Result<(), InputError> {
        while let Some(&byte) = self.input.fill_buf()?.first()
            && is_skipped(byte)
        {
            self.lines.count_bytes(&[byte]);
            self.input.consume(1);
        }
        Ok(())
    }
}
