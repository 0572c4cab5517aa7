//! Reads balances from a table.

use curlew_rules::{AmountError, PaymentFault, parse_balance};

use super::BalanceRow;
use crate::InputError;
use crate::source::Source;
use crate::table::{
    AmountReader, DateReader, Header, Table, normalize_title, parse_currency_cell,
    unescape_spreadsheet_text,
};

/// The columns of a balance file.
pub const BALANCE_COLUMNS: [&str; 5] =
    ["member", "currency", "settlement_date", "opening_balance", "closing_balance"];

/// The hyphen, the minus sign and the en dash.
const MINUS_SIGNS: [char; 3] = ['-', '\u{2212}', '\u{2013}'];

/// An ignored column with one of these in its title may hold the sign of a balance.
const SIGN_STEMS: [&str; 7] = ["debit", "credit", "drcr", "crdr", "cdtdbt", "sign", "indicator"];

pub(super) fn has_balance_column(source: &Source) -> bool {
    let has_column = |column| Header::find(source, &[column]).is_ok();
    BALANCE_COLUMNS[3..].iter().copied().any(has_column) && !has_column("payment_id")
}

pub(super) fn read_rows(
    source: Source,
    warnings: &mut Vec<String>,
    mut add_row: impl FnMut(BalanceRow) -> Result<(), InputError>,
) -> Result<(), InputError> {
    let header = Header::find(&source, &BALANCE_COLUMNS)?;
    let indices = header.get_indices(BALANCE_COLUMNS)?;
    let titles = header.titles.iter().enumerate();
    for (_, title) in titles.filter(|(index, title)| !title.is_empty() && !indices.contains(index))
    {
        let normalized_title: String = normalize_title(title).collect();
        if SIGN_STEMS.iter().any(|stem| normalized_title.ends_with(stem)) {
            let cause = "the column seems to hold the sign of a balance; write a debit balance \
                as a negative number, and remove the column";
            return Err(InputError::new(cause).with_line(header.line).with_field(title));
        }
        warnings.push(format!("column {title:?} is ignored"));
    }
    let (mut amounts, mut dates) = (AmountReader::new(header.separator), DateReader::default());
    header.sample_rows(&source, |row| {
        let [_, code, date, balances @ ..] = indices.map(|index| row.get(index));
        dates.observe_cell(date);
        balances.iter().for_each(|cell| amounts.observe_cell(split_sign(cell, code).1));
    });
    let mut table = Table::new(source, header)?;
    while let Some(row) = table.read_row(|row| {
        parse_row(row.line, indices.map(|index| row.get(index)), &mut amounts, &mut dates)
    })? {
        add_row(row)?;
    }
    Ok(())
}

fn parse_row(
    line: u64,
    cells: [&str; 5],
    amounts: &mut AmountReader,
    dates: &mut DateReader,
) -> Result<BalanceRow, InputError> {
    if let Some((field, _)) = BALANCE_COLUMNS.iter().zip(cells).find(|(_, cell)| cell.is_empty()) {
        return Err(InputError::new(PaymentFault::Empty).with_field(field));
    }
    let [member, code, date, opening, closing] = cells;
    let currency = parse_currency_cell(code)?;
    let date = (dates.read_cell(date))
        .and_then(|text| text.parse().map_err(InputError::new))
        .map_err(|error| error.with_field("settlement_date"))?;
    let mut parse_cell = |cell| {
        let (sign, magnitude) = split_sign(cell, code);
        if split_sign(magnitude, code) != (1, magnitude) {
            return Err(InputError::new(AmountError::NotDecimal));
        }
        let text = amounts.read_cell(magnitude, currency)?;
        Ok(sign * parse_balance(&text, currency).map_err(InputError::new)?)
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
    })
}

/// Removes the currency `code` and one mark of the sign: `-5`, `5-`, `(5)`, `5 DR` or `5 CR`.
fn split_sign<'a>(cell: &'a str, code: &str) -> (i128, &'a str) {
    let remove_code =
        |text: &'a str| text.strip_prefix(code).or(strip_word(text, code)).unwrap_or(text).trim();
    let text = remove_code(unescape_spreadsheet_text(cell));
    let debit = (text.strip_prefix(MINUS_SIGNS).or(text.strip_suffix(MINUS_SIGNS)))
        .or(text.strip_prefix('(').and_then(|inner| inner.strip_suffix(')')))
        .or(strip_word(text, "DR"));
    match debit {
        Some(magnitude) => (-1, remove_code(magnitude.trim())),
        None => (1, remove_code(strip_word(text, "CR").unwrap_or(text).trim())),
    }
}

/// Removes `word` from the end of `text`, ignoring case, unless it ends a longer word.
fn strip_word<'a>(text: &'a str, word: &str) -> Option<&'a str> {
    let (rest, suffix) = text.split_at_checked(text.len().checked_sub(word.len())?)?;
    (suffix.eq_ignore_ascii_case(word) && !rest.ends_with(char::is_alphabetic)).then_some(rest)
}
