//! Lists with one payment id in each line, and tables of members and payment ids.

use std::io::{self, BufRead, Read};

use curlew_rules::{check_payment_id, is_rounded_number};

use crate::InputError;
use crate::source::{NOT_UTF8, Source};
use crate::table::{Header, ROUNDED_NUMBER, Row, Table, unescape_spreadsheet_text};

/// Returns the id of each line of `reader` that is not blank, with its padding.
pub fn read_payment_ids<'a>(
    reader: impl Read + Send + 'a,
) -> Result<impl Iterator<Item = io::Result<String>> + 'a, InputError> {
    let lines = Source::decode_text(reader)?.into_stream().lines();
    Ok(lines.flat_map(|line| match line {
        Ok(line) if line.contains('\0') => vec![Err(io::Error::other(NOT_UTF8))],
        Ok(line) => {
            line.split('\r').map(parse_id).filter(|id| !id.trim().is_empty()).map(Ok).collect()
        }
        Err(error) => vec![Err(error)],
    }))
}

/// A row of a table with the columns `member` and `payment_id`.
#[derive(Debug, PartialEq, Eq)]
pub struct PaymentKey {
    /// Its line in the file, from 1.
    pub line: u64,
    /// The name of the sending member.
    pub member: String,
    /// An id that a new payment can have.
    pub payment_id: String,
}

/// Returns the rows of a table that has the columns `member` and `payment_id`. It ignores other columns.
pub fn read_payment_keys(reader: impl Read + Send) -> Result<Vec<PaymentKey>, InputError> {
    const COLUMNS: [&str; 2] = ["member", "payment_id"];
    let source = Source::decode_text(reader)?;
    let header = Header::find(&source, &COLUMNS)?;
    let indices = header.get_indices(COLUMNS)?;
    let is_key = |row: Row| indices.iter().all(|&index| !row.get(index).is_empty());
    let (mut table, mut keys) = (Table::with_record_predicate(source, header, is_key)?, Vec::new());
    while let Some(key) = table.read_row(|row| {
        let [member, payment_id] =
            indices.map(|index| unescape_spreadsheet_text(row.get(index)).to_owned());
        if is_rounded_number(&payment_id) {
            return Err(InputError::new(ROUNDED_NUMBER).with_field("payment_id"));
        }
        check_payment_id(&payment_id).map_err(InputError::new)?;
        Ok(PaymentKey { line: row.line, member, payment_id })
    })? {
        keys.push(key);
    }
    Ok(keys)
}

/// Removes the quotes and the apostrophe that CSV output adds to an id.
fn parse_id(line: &str) -> String {
    let line = line.trim_start_matches('\u{feff}');
    let quoted = line.strip_prefix('"').and_then(|text| text.strip_suffix('"'));
    match quoted.filter(|text| !text.replace("\"\"", "").contains('"')) {
        Some(text) => unescape_spreadsheet_text(text).replace("\"\"", "\""),
        None => unescape_spreadsheet_text(line).to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_above_the_header_is_an_error_and_a_title_is_not() {
        let error = read_payment_keys(&b"m01,a\nmember,payment_id\nm01,b\n"[..]).unwrap_err();
        assert!(error.to_string().contains("precedes the header"), "{error}");
        assert_eq!(read_payment_keys(&b"Voids,\nmember,payment_id\nm01,b\n"[..]).unwrap().len(), 1);
    }
}
