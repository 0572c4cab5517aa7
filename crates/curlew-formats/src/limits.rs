//! The limits file.

use std::collections::HashMap;
use std::path::Path;

use curlew_rules::{LimitRow, MAX_LIMIT_ROW_COUNT, MemberDirectory, MemberId, parse_amount};

use crate::InputError;
use crate::source::Source;
use crate::table::{AmountReader, Header, Table, parse_currency_cell};

const COLUMNS: [&str; 5] =
    ["member", "counterparty", "currency", "transaction_limit", "daily_limit"];

/// The columns for text that is meant for people.
const REMARK_COLUMNS: [&str; 7] =
    ["note", "notes", "comment", "comments", "remark", "remarks", "description"];

/// Reads the distinct rows of a limits file, in file order.
pub fn read_limits(
    path: impl AsRef<Path>,
    directory: &MemberDirectory,
) -> Result<Vec<LimitRow>, InputError> {
    let rows = Source::open(path.as_ref()).and_then(|source| read_rows(source, directory));
    rows.map_err(|error| error.with_path(path))
}

fn read_rows(source: Source, directory: &MemberDirectory) -> Result<Vec<LimitRow>, InputError> {
    let header = Header::find(&source, &COLUMNS)?;
    let indices = header.get_indices(COLUMNS)?;
    let known_indices = [&indices[..], &header.get_indices(REMARK_COLUMNS)?].concat();
    if let Some((_, title)) = header.list_other_columns(&known_indices).first() {
        let cause = format!(
            "the column is unknown, so it would not be enforced; expected only {} and note",
            COLUMNS.join(", ")
        );
        return Err(InputError::new(cause).with_line(header.line).with_field(title));
    }
    let mut amounts = AmountReader::new(header.separator);
    header.sample_rows(&source, |row| {
        indices[3..].iter().for_each(|&index| amounts.observe_cell(row.get(index)));
    });
    let mut table = Table::new(source, header)?;
    let (mut rows, mut first_rows_by_scope) = (Vec::new(), HashMap::new());
    while let Some((line, row)) = table.read_row(|row| {
        let cells = indices.map(|index| row.get(index));
        Ok((row.line, parse_row(row.line, cells, directory, &mut amounts)?))
    })? {
        let (first_line, first_row) =
            *first_rows_by_scope.entry(row.scope()).or_insert((line, row));
        if first_row != row {
            let cause = format!(
                "line {first_line} has other limits for this member, counterparty and currency"
            );
            return Err(InputError::new(cause).with_line(line));
        } else if first_line == line {
            rows.push(row);
        }
        if rows.len() > MAX_LIMIT_ROW_COUNT {
            let cause = format!("the file has more than {MAX_LIMIT_ROW_COUNT} limit rows");
            return Err(InputError::new(cause).with_line(line));
        }
    }
    if rows.is_empty() {
        return Err(InputError::new("the file has a header and no limits"));
    }
    Ok(rows)
}

fn parse_row(
    line: u64,
    [member, counterparty, currency, transaction_limit, daily_limit]: [&str; 5],
    directory: &MemberDirectory,
    amounts: &mut AmountReader,
) -> Result<LimitRow, InputError> {
    let currency = parse_currency_cell(currency)?;
    let mut parse_limit = |cell, field| {
        (amounts.read_cell(line, cell, currency))
            .and_then(|text| parse_amount(&text, currency).map_err(InputError::new))
            .map_err(|error| error.with_field(field))
    };
    Ok(LimitRow {
        member: parse_member(member, "member", directory)?,
        counterparty: parse_member(counterparty, "counterparty", directory)?,
        currency,
        transaction_limit: parse_limit(transaction_limit, "transaction_limit")?,
        daily_limit: parse_limit(daily_limit, "daily_limit")?,
    })
}

fn parse_member(
    cell: &str,
    field: &str,
    directory: &MemberDirectory,
) -> Result<Option<MemberId>, InputError> {
    if cell == "*" {
        return Ok(None);
    }
    directory.get_id(cell).map(Some).ok_or_else(|| {
        InputError::new(format!("{cell:?} is neither a member of the network nor `*`"))
            .with_field(field)
    })
}
