//! Tables with named columns, as spreadsheets and people save them.

mod amounts;
mod convention;
mod dates;
mod rows;
mod surplus_cells;

use std::borrow::Cow;

pub(crate) use amounts::AmountReader;
pub(crate) use dates::{DateReader, is_date};
pub(crate) use rows::{BYTE_ORDER_MARK, Row, RowReader};

use curlew_rules::Currency;

use crate::InputError;
use crate::source::{Source, Stream};
use surplus_cells::RowWidth;

const SEPARATORS: [u8; 4] = *b",;\t|";

/// The most rows that are searched for the header.
const MAX_HEADER_ROW_COUNT: usize = 50;

/// The fewest values in a payment, a balance or a limit.
const MIN_RECORD_VALUE_COUNT: usize = 5;

pub(crate) const UNCLOSED_QUOTE: &str = "a quoted cell spans other rows; a quote is not closed";

/// The column names of a table and how its cells are separated.
pub(crate) struct Header {
    pub(crate) separator: u8,
    pub(crate) line: u64,
    /// As written.
    pub(crate) titles: Vec<String>,
    /// Whether each of `titles` is that of a required column.
    is_required: Vec<bool>,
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
                    let is_required = (row.iter())
                        .map(|cell| required_columns.iter().any(|it| is_title_of(cell, it)))
                        .collect();
                    return Ok(Self { separator, line: row.line, titles, is_required });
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

    /// Returns the index and the title of each titled column that is not among `known_indices`.
    pub(crate) fn list_other_columns(&self, known_indices: &[usize]) -> Vec<(usize, String)> {
        let columns = self.titles.iter().cloned().enumerate();
        columns
            .filter(|(index, title)| !title.is_empty() && !known_indices.contains(index))
            .collect()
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

    /// Returns the number of columns up to the last one that has a title.
    fn count_titled_columns(&self) -> usize {
        self.titles.iter().rposition(|title| !title.is_empty()).unwrap_or(0) + 1
    }

    /// Fails if the lines of `row` have the separators of a second row, or if a further line of a cell
    /// has the values of one.
    fn check_quotes(&self, row: Row) -> Result<(), InputError> {
        let surplus_count = row.cell_count().saturating_sub(self.titles.len());
        let holds_row = |index| {
            let cell = row.get_untrimmed(index);
            let Some((_, further_lines)) = cell.split_once(['\r', '\n']) else { return false };
            let is_record = |line: &str| {
                let values = split_values(line, self.separator);
                has_record_values(&values) && values.iter().any(|it| it.parse::<Currency>().is_ok())
            };
            cell.split(char::from(self.separator)).count() + surplus_count
                >= self.count_titled_columns()
                || further_lines.split(['\r', '\n']).any(is_record)
        };
        let mut indices = 0..row.cell_count();
        if row.is_multiline && indices.any(|it| holds_row(it) && !self.is_free_text(row, it)) {
            return Err(InputError::new(UNCLOSED_QUOTE).with_line(row.line));
        }
        Ok(())
    }

    /// Whether the separators in cell `index` of a data row are punctuation: white space follows each, and
    /// no line of the cell fits the columns of the table.
    fn is_free_text(&self, row: Row, index: usize) -> bool {
        let (cell, separator) = (row.get_untrimmed(index), char::from(self.separator));
        let Some(currency_index) = self.titles.iter().position(|it| is_title_of(it, "currency"))
        else {
            return false;
        };
        let column_count = self.count_titled_columns();
        let fits_columns = |(line_index, line): (usize, &str)| {
            let first_index = if line_index == 0 { index } else { 0 };
            let value_count = line.split(separator).count();
            // A row with a missing or a surplus cell has its currency in an adjacent column.
            let has_currency = (first_index..).zip(line.split(separator)).any(|(column, value)| {
                column.abs_diff(currency_index) <= 1
                    && value.trim_matches([' ', '"']).parse::<Currency>().is_ok()
            });
            has_currency || value_count >= column_count || (line_index > 0 && value_count > index)
        };
        row.line > self.line
            && cell.split(separator).skip(1).all(|it| it.starts_with(char::is_whitespace))
            && !cell.split(['\r', '\n']).enumerate().any(fits_columns)
    }

    /// Whether `row`, which precedes the header, may be a record: it has the values of one under any
    /// separator, or a currency and a number in their columns.
    fn resembles_record(&self, row: Row) -> bool {
        let values = Vec::from_iter(row.iter().filter(|cell| !cell.is_empty()));
        let has_value = |endings: &[&str], is_valid: fn(&str) -> bool| {
            self.titles.iter().zip(row.iter()).any(|(title, cell)| {
                let title = String::from_iter(normalize_title(title));
                endings.iter().any(|ending| title.ends_with(ending)) && is_valid(cell)
            })
        };
        let line = values.join(&char::from(self.separator).to_string());
        let mut other_separators = SEPARATORS.into_iter().filter(|&it| it != self.separator);
        has_record_values(&values)
            || other_separators.any(|separator| has_record_values(&split_values(&line, separator)))
            || (has_value(&["currency"], |cell| cell.parse::<Currency>().is_ok())
                && has_value(&["amount", "balance", "limit"], amounts::is_amount))
    }

    fn check_row(&self, row: Row) -> Result<(), InputError> {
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
        self.check_quotes(row)?;
        let titled_count = self.count_titled_columns();
        if row.cell_count() < titled_count {
            return Err(InputError::new(format!(
                "expected {titled_count} cells, found {}; the row is not data or is truncated",
                row.cell_count()
            )));
        }
        Ok(())
    }
}

/// Returns the values of `line` that are not empty, whatever its quotes.
fn split_values(line: &str, separator: u8) -> Vec<&str> {
    let values = line.split(char::from(separator)).map(|value| value.trim_matches([' ', '"']));
    values.filter(|value| !value.is_empty()).collect()
}

fn has_record_values(values: &[&str]) -> bool {
    values.len() >= MIN_RECORD_VALUE_COUNT && values.iter().copied().any(amounts::is_amount)
}

/// The rows below a header.
pub(crate) struct Table<'a> {
    header: Header,
    width: RowWidth,
    rows: RowReader<Stream<'a>>,
}

impl<'a> Table<'a> {
    /// Skips the title rows and the header of a table of payments, balances or limits.
    pub(crate) fn new(source: Source<'a>, header: Header) -> Result<Self, InputError> {
        // A record with an invalid amount still has its currency and most of its other values.
        let [currency_index] = header.get_indices(["currency"])?;
        Self::with_record_predicate(source, header, |row| {
            row.get(currency_index).parse::<Currency>().is_ok()
                && row.count_values() >= MIN_RECORD_VALUE_COUNT
        })
    }

    /// Skips the title rows and the header. Fails if a row above the header may be a record, which
    /// `is_record` recognizes by the columns of this table.
    pub(crate) fn with_record_predicate(
        source: Source<'a>,
        header: Header,
        is_record: impl Fn(Row) -> bool,
    ) -> Result<Self, InputError> {
        let width = RowWidth::detect(&header, &source);
        let mut rows = RowReader::new(source.into_stream(), header.separator);
        while let Some(row) = rows.read_row()? {
            header.check_quotes(row)?;
            if row.line >= header.line {
                break;
            }
            if is_record(row) || header.resembles_record(row) {
                let cause = format!("a data row precedes the header on line {}", header.line);
                return Err(InputError::new(cause).with_line(row.line));
            }
        }
        Ok(Self { header, width, rows })
    }

    /// Returns `convert` of the next row, or `None` at the end. Errors get the row's line.
    pub(crate) fn read_row<T>(
        &mut self,
        convert: impl FnOnce(Row) -> Result<T, InputError>,
    ) -> Result<Option<T>, InputError> {
        while let Some(row) = self.rows.read_row()? {
            // Concatenated files repeat the header.
            if !row.iter().eq(&self.header.titles) {
                let result = (self.header.check_row(row))
                    .and_then(|()| self.width.check_row(&self.header, row))
                    .and_then(|()| convert(row));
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

/// Whether `title` has one of `terms` as a word. A capital after a lower-case letter starts a word.
pub(crate) fn has_title_word(title: &str, terms: &[&str]) -> bool {
    let words = title.split(|character: char| !character.is_alphabetic()).flat_map(|word| {
        (word.as_bytes())
            .chunk_by(|left, right| !(left.is_ascii_lowercase() && right.is_ascii_uppercase()))
    });
    words.into_iter().any(|word| terms.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes())))
}

fn is_title_of(title: &str, column: &str) -> bool {
    normalize_title(title).eq(normalize_title(column))
}

pub(crate) const ROUNDED_NUMBER: &str = "is in a spreadsheet's scientific notation, which drops \
    digits; format the column as text and enter the value again";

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
