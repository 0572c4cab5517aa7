//! Tells a separator that ends a row from one within an unquoted value. The latter shifts the cells after it, so a
//! row whose last column is empty has an empty surplus cell in both cases.

use std::ops::Range;

use super::{Header, Row, is_title_of, normalize_title};
use crate::InputError;
use crate::source::Source;

/// If one of these is required, its reader refuses the value of another column.
const CHECKED_COLUMNS: [&str; 5] =
    ["currency", "settlement_date", "member", "counterparty", "type"];

/// A required column whose title has one of these endings is never empty.
const AMOUNT_ENDINGS: [&str; 3] = ["amount", "balance", "limit"];

/// How many cells the rows of a table have.
pub(super) struct RowWidth {
    /// With the empty cells that end every row.
    cell_count: usize,
    /// The columns whose value can continue in the next cell without another error.
    unchecked_indices: Range<usize>,
}

impl RowWidth {
    /// Takes the width from the narrowest rows in the prefix of `source`.
    pub(super) fn detect(header: &Header, source: &Source) -> Self {
        let unchecked_indices = find_unchecked_indices(header);
        let titled_count = header.count_titled_columns();
        let mut samples = Vec::new();
        header.sample_rows(source, |row| {
            let is_split =
                unchecked_indices.clone().any(|it| resembles_split_value(header, row, it));
            let is_data = row.cell_count() >= titled_count && !row.iter().eq(&header.titles);
            samples.extend(is_data.then_some((row.cell_count(), is_split)));
        });
        let cell_count = match samples.into_iter().min() {
            Some((cell_count, false)) => cell_count,
            Some((cell_count, true)) => cell_count.min(header.titles.len()),
            None => header.titles.len(),
        };
        Self { cell_count, unchecked_indices }
    }

    /// Fails if `row` has a surplus cell, and two adjacent values that may be one.
    pub(super) fn check_row(&self, header: &Header, row: Row) -> Result<(), InputError> {
        if row.cell_count() <= self.cell_count {
            return Ok(());
        }
        let indices = || self.unchecked_indices.clone();
        let index = (indices().find(|&it| resembles_split_value(header, row, it)))
            .or_else(|| indices().find(|&it| has_adjacent_values(row, it)));
        let Some(index) = index else { return Ok(()) };
        let cause = format!(
            "the row has {} cells, expected {}, so this value may continue in the next cell; quote a \
             value that contains the separator {:?}, or remove the separator at the end of the row",
            row.cell_count(),
            self.cell_count,
            char::from(header.separator)
        );
        Err(InputError::new(cause).with_field(&header.titles[index]))
    }
}

fn find_unchecked_indices(header: &Header) -> Range<usize> {
    let last_index = header.count_titled_columns() - 1;
    let last_title = String::from_iter(normalize_title(&header.titles[last_index]));
    // A shift moves that amount into a cell without a title.
    if header.is_required[last_index] && AMOUNT_ENDINGS.iter().any(|it| last_title.ends_with(it)) {
        return 0..0;
    }
    let is_checked = |(title, &is_required): (&String, &bool)| {
        is_required && CHECKED_COLUMNS.iter().any(|column| is_title_of(title, column))
    };
    let last_checked_index = header.titles.iter().zip(&header.is_required).rposition(is_checked);
    last_checked_index.map_or(0, |index| index + 1)..last_index
}

fn has_adjacent_values(row: Row, index: usize) -> bool {
    !row.get(index).is_empty() && !row.get(index + 1).is_empty()
}

/// Whether the separator after cell `index` is written like the punctuation of a text or of a number.
fn resembles_split_value(header: &Header, row: Row, index: usize) -> bool {
    let is_text = row.is_indented(index + 1) && !(1..=index).all(|it| row.is_indented(it));
    let digit_count = row.get(index + 1).bytes().take_while(u8::is_ascii_digit).count();
    let is_number = header.separator == b','
        && row.get(index).ends_with(|it: char| it.is_ascii_digit())
        && (1..=3).contains(&digit_count);
    has_adjacent_values(row, index) && (is_text || is_number)
}
