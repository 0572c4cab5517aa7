//! Tables with named columns, as spreadsheets and people save them.

mod amounts;
mod convention;
mod dates;
mod rows;

use std::borrow::Cow;

pub(crate) use amounts::AmountReader;
pub(crate) use dates::DateReader;
pub(crate) use rows::{Row, RowReader};

use curlew_rules::Currency;

use crate::InputError;
use crate::source::{Source, Stream};

const SEPARATORS: [u8; 4] = *b",;\t|";

/// The most rows that are searched for the header.
const MAX_HEADER_ROW_COUNT: usize = 50;

/// The column names of a table and how its cells are separated.
pub(crate) struct Header {
    pub(crate) separator: u8,
    pub(crate) line: u64,
    /// As written.
    pub(crate) titles: Vec<String>,
}

impl Header {
    /// Finds the first row of `source` that has all `required_columns`, under any separator.
    pub(crate) fn find(source: &Source, required_columns: &[&str]) -> Result<Self, InputError> {
        // The row that lacks the fewest columns explains the failure best.
        let mut error = InputError::new(format!(
            "no header found, expected a row with the columns {}",
            required_columns.join(", ")
        ));
        let mut fewest_missing_count = required_columns.len().div_ceil(2) + 1;
        for separator in SEPARATORS {
            let mut rows = RowReader::new(source.prefix(), separator);
            for _ in 0..MAX_HEADER_ROW_COUNT {
                let row = match rows.read_row() {
                    Ok(Some(row)) => row,
                    Err(row_error) if separator == SEPARATORS[0] && row_error.line() == Some(1) => {
                        error = row_error;
                        break;
                    }
                    _ => break,
                };
                let mut missing_columns = required_columns.to_vec();
                missing_columns.retain(|column| !row.iter().any(|cell| is_title_of(cell, column)));
                if missing_columns.is_empty() {
                    let titles = row.iter().map(str::to_owned).collect();
                    return Ok(Self { separator, line: row.line, titles });
                }
                if missing_columns.len() < fewest_missing_count.min(required_columns.len()) {
                    fewest_missing_count = missing_columns.len();
                    let cause = format!("the header has no column {}", missing_columns.join(", "));
                    error = InputError::new(cause).with_line(row.line);
                }
            }
        }
        Err(error)
    }

    /// Returns the index of each of `columns`. An absent column gets an index that no row has.
    pub(crate) fn get_indices<const COUNT: usize>(
        &self,
        columns: [&str; COUNT],
    ) -> Result<[usize; COUNT], InputError> {
        let mut indices = [usize::MAX; COUNT];
        for (index, title) in self.titles.iter().enumerate() {
            if let Some(rank) = columns.iter().position(|column| is_title_of(title, column))
                && std::mem::replace(&mut indices[rank], index) != usize::MAX
            {
                let error = InputError::new("the column occurs twice in the header");
                return Err(error.with_line(self.line).with_field(columns[rank]));
            }
        }
        Ok(indices)
    }

    /// Calls `inspect` with the data rows in the prefix of `source`.
    pub(crate) fn sample_rows(&self, source: &Source, mut inspect: impl FnMut(Row)) {
        let mut rows = RowReader::new(source.prefix(), self.separator);
        // An error here is reported when the table is read.
        while let Ok(Some(row)) = rows.read_row() {
            if row.line > self.line {
                inspect(row);
            }
        }
    }

    fn check_row(&self, row: Row) -> Result<(), InputError> {
        let column_count = self.titles.len();
        let is_untitled = |index: usize| self.titles.get(index).is_none_or(String::is_empty);
        // Data frame libraries write row numbers in an untitled first column.
        let is_row_number = |index: usize| index == 0 && row.get(0).parse::<u64>().is_ok();
        if let Some(index) = (0..row.cell_count()).find(|&index| {
            is_untitled(index) && !row.get(index).is_empty() && !is_row_number(index)
        }) {
            return Err(InputError::new(format!(
                "cell {} has no column name; quote a value that contains the separator {:?}",
                index + 1,
                char::from(self.separator)
            )));
        }
        let holds_row = |cell: &str| {
            cell.contains(['\r', '\n'])
                && cell.bytes().filter(|&byte| byte == self.separator).count() + 1 >= column_count
        };
        if row.is_multiline && row.iter().any(holds_row) {
            return Err(InputError::new("a quoted cell spans other rows; a quote is not closed"));
        }
        let titled_count = self.titles.iter().rposition(|title| !title.is_empty()).unwrap_or(0) + 1;
        if row.cell_count() < titled_count {
            return Err(InputError::new(format!(
                "expected {titled_count} cells, found {}; the row is not data or is truncated",
                row.cell_count()
            )));
        }
        Ok(())
    }
}

/// The rows below a header.
pub(crate) struct Table<'a> {
    header: Header,
    rows: RowReader<Stream<'a>>,
}

impl<'a> Table<'a> {
    /// Skips the title rows and the header.
    pub(crate) fn new(source: Source<'a>, header: Header) -> Result<Self, InputError> {
        let mut rows = RowReader::new(source.into_stream(), header.separator);
        while let Some(row) = rows.read_row()?
            && row.line < header.line
        {
            let value_count = row.iter().filter(|cell| !cell.is_empty()).count();
            if value_count >= header.titles.len().clamp(3, 5)
                && row.iter().any(|cell| cell.parse::<f64>().is_ok())
            {
                let cause = format!("a data row precedes the header on line {}", header.line);
                return Err(InputError::new(cause).with_line(row.line));
            }
        }
        Ok(Self { header, rows })
    }

    /// Returns `convert` of the next row, or `None` at the end. Errors get the row's line.
    pub(crate) fn read_row<T>(
        &mut self,
        convert: impl FnOnce(Row) -> Result<T, InputError>,
    ) -> Result<Option<T>, InputError> {
        while let Some(row) = self.rows.read_row()? {
            // Concatenated files repeat the header.
            if !row.iter().eq(&self.header.titles) {
                let result = self.header.check_row(row).and_then(|()| convert(row));
                return result.map(Some).map_err(|error| error.with_line(row.line));
            }
        }
        Ok(None)
    }
}

/// Parses a cell of the column `currency`.
pub(crate) fn parse_currency_cell(cell: &str) -> Result<Currency, InputError> {
    cell.parse().map_err(|error| InputError::new(error).with_field("currency"))
}

/// Returns the letters and digits of a column title, in lower case.
pub(crate) fn normalize_title(title: &str) -> impl Iterator<Item = char> {
    title.chars().filter(|character| character.is_alphanumeric()).flat_map(char::to_lowercase)
}

fn is_title_of(title: &str, column: &str) -> bool {
    normalize_title(title).eq(normalize_title(column))
}

pub(crate) const ROUNDED_NUMBER: &str = "is in a spreadsheet's scientific notation, which drops \
    digits; format the column as text and enter the value again";

/// Whether `cell` is like `1.23457E+11`, as a spreadsheet saves a long number.
pub(crate) fn is_rounded_number(cell: &str) -> bool {
    matches!(cell.as_bytes(), [b'1'..=b'9', b'.' | b',', .., b'E', b'+', b'0'..=b'9', b'0'..=b'9'])
}

fn resembles_formula(text: &str) -> bool {
    text.trim_start_matches('\'').starts_with(['=', '+', '-', '@', '\t', '\r'])
}

/// Prefixes an apostrophe to `text` if a spreadsheet would evaluate it as a formula. The payments
/// reader removes the apostrophe.
pub fn escape_spreadsheet_text(text: &str) -> Cow<'_, str> {
    if resembles_formula(text) { format!("'{text}").into() } else { text.into() }
}

/// The inverse of [`escape_spreadsheet_text`].
pub(crate) fn unescape_spreadsheet_text(cell: &str) -> &str {
    cell.strip_prefix('\'').filter(|text| resembles_formula(text)).unwrap_or(cell)
}
