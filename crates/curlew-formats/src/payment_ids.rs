//! Lists with one payment id in each line.

use std::io::{self, BufRead, Read};

use crate::InputError;
use crate::source::Source;
use crate::table::unescape_spreadsheet_text;

/// Returns the id of each line of `reader` that is not blank, with its padding.
pub fn read_payment_ids<'a>(
    reader: impl Read + Send + 'a,
) -> Result<impl Iterator<Item = io::Result<String>> + 'a, InputError> {
    let parse_line =
        |line: String| unescape_spreadsheet_text(line.trim_start_matches('\u{feff}')).to_owned();
    let lines = Source::decode_text(reader)?.into_stream().lines();
    let ids = lines.map(move |line| line.map(parse_line));
    Ok(ids.filter(|id| !id.as_ref().is_ok_and(|it| it.trim().is_empty())))
}
