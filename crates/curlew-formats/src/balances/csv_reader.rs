//! Reads balances from a table.

use curlew_rules::{PaymentFault, SettlementDate, parse_balance};

use super::BalanceRow;
use super::signs::IgnoredColumn;
use crate::InputError;
use crate::source::Source;
use crate::table::{
    AmountReader, DateReader, Header, Row, Table, parse_currency_cell, unescape_spreadsheet_text,
};

/// The columns of a balance file.
pub const BALANCE_COLUMNS: [&str; 5] =
    ["member", "currency", "settlement_date", "opening_balance", "closing_balance"];

/// The optional column in which `true` marks a day that a converted camt.053 only implies.
pub const INFERRED_COLUMN: &str = "inferred";

/// The optional column with an earlier day that the statement of a converted camt.053 may also cover.
pub const EARLIER_DATE_COLUMN: &str = "may_include_date";

pub(super) fn has_balance_column(source: &Source) -> bool {
    let has_column = |column| Header::find(source, &[column]).is_ok();
    BALANCE_COLUMNS[3..].iter().copied().any(has_column) && !has_column("payment_id")
}

/// Returns the ignored columns.
pub(super) fn read_rows(
    source: Source,
    mut add_row: impl FnMut(BalanceRow) -> Result<(), InputError>,
) -> Result<Vec<IgnoredColumn>, InputError> {
    let header = Header::find(&source, &BALANCE_COLUMNS)?;
    let indices = header.get_indices(BALANCE_COLUMNS)?;
    let optional_indices @ [inferred_index, earlier_date_index] =
        header.get_indices([INFERRED_COLUMN, EARLIER_DATE_COLUMN])?;
    let ignored_columns =
        (header.list_other_columns(&[&indices[..], &optional_indices].concat()).into_iter())
            .map(|(index, title)| Ok((index, IgnoredColumn::new(&title)?)));
    let mut ignored_columns = (ignored_columns.collect::<Result<Vec<_>, InputError>>())
        .map_err(|error| error.with_line(header.line))?;
    let (mut amounts, mut dates) = (AmountReader::new(header.separator), DateReader::default());
    header.sample_rows(&source, |row| {
        let [_, _, date, balances @ ..] = indices.map(|index| row.get(index));
        dates.observe_cell(date);
        balances.iter().for_each(|cell| amounts.observe_cell(cell));
    });
    let mut table = Table::new(source, header)?;
    while let Some(row) = table.read_row(|row| {
        for (index, column) in &mut ignored_columns {
            column.observe_cell(row.line, unescape_spreadsheet_text(row.get(*index)))?;
        }
        let is_inferred = match &*row.get(inferred_index).to_ascii_lowercase() {
            "" | "false" => false,
            "true" => true,
            _ => {
                return Err(InputError::new("expected true, false or an empty cell")
                    .with_field(INFERRED_COLUMN));
            }
        };
        let ambiguous_date = (!row.get(earlier_date_index).is_empty())
            .then(|| read_date(row, earlier_date_index, EARLIER_DATE_COLUMN, &mut dates))
            .transpose()?;
        let row = parse_row(row, indices, &mut amounts, &mut dates)?;
        Ok(BalanceRow { is_inferred, ambiguous_date, ..row })
    })? {
        add_row(row)?;
    }
    Ok(ignored_columns.into_iter().map(|(_, column)| column).collect())
}

fn read_date(
    row: Row,
    index: usize,
    field: &'static str,
    dates: &mut DateReader,
) -> Result<SettlementDate, InputError> {
    (dates.read_cell(row.get(index), row.may_be_truncated(index)))
        .and_then(|text| text.parse().map_err(InputError::new))
        .map_err(|error| error.with_field(field))
}

fn parse_row(
    row: Row,
    indices: [usize; 5],
    amounts: &mut AmountReader,
    dates: &mut DateReader,
) -> Result<BalanceRow, InputError> {
    let (line, cells) = (row.line, indices.map(|index| row.get(index)));
    if let Some((field, _)) = BALANCE_COLUMNS.iter().zip(cells).find(|(_, cell)| cell.is_empty()) {
        return Err(InputError::new(PaymentFault::Empty).with_field(field));
    }
    let [member, code, _, opening, closing] = cells;
    let currency = parse_currency_cell(code)?;
    let date = read_date(row, indices[2], "settlement_date", dates)?;
    let mut parse_cell = |cell| {
        parse_balance(&amounts.read_signed_cell(line, cell, currency)?, currency)
            .map_err(InputError::new)
    };
    let balances = [
        parse_cell(opening).map_err(|error| error.with_field("opening_balance"))?,
        parse_cell(closing).map_err(|error| error.with_field("closing_balance"))?,
    ];
    let member = member.to_owned();
    Ok(BalanceRow {
        line,
        member,
        currency,
        date,
        balances,
        is_intermediate: [false; 2],
        account: None,
        index: 0,
        sequence: Default::default(),
        is_copy: false,
        is_inferred: false,
        idle_days: None,
        ambiguous_date: None,
    })
}
