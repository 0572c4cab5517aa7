//! Lists with one payment id in each line.

use std::io::{self, BufRead, Read};

use crate::InputError;
use crate::source::{NOT_UTF8, Source};
use crate::table::unescape_spreadsheet_text;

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

/// Removes the quotes and the apostrophe that CSV output adds to an id.
fn parse_id(line: &str) -> String {
    let line = line.trim_start_matches('\u{feff}');
    let quoted = line.strip_prefix('"').and_then(|text| text.strip_suffix('"'));
    match quoted.filter(|text| !text.replace("\"\"", "").contains('"')) {
        Some(text) => unescape_spreadsheet_text(text).replace("\"\"", "\""),
        None => unescape_spreadsheet_text(line).to_owned(),
    }
}
