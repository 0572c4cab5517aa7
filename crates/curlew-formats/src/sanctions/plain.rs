//! Lists with one identifier or name a line.

use std::sync::LazyLock;

use curlew_rules::{
    ExemptionList, MAX_EXEMPT_KEY_COUNT, MAX_PARTY_LENGTH, PaymentFault, find_value_fault,
    has_business_term, is_distinctive_name, is_incomplete_name, is_rounded_number, is_screened,
    is_spreadsheet_error,
};
use regex::Regex;

use super::annotations::{remove_comment, split_line};
use super::builder::ListBuilder;
use super::labels::{COLONS, NormalizedLine, normalize_label};
use super::typed::TYPED_FORM;
use super::{ListFormat, SanctionsList};
use crate::InputError;
use crate::identifier::{classify_identifier, compact_identifier};
use crate::source::Source;
use crate::table::{ROUNDED_NUMBER, Row, RowReader};

/// Column titles that are not entries when they are on the first line.
const TITLES: [&str; 5] = ["identifier", "identifiers", "id", "name", "names"];

/// The most lines in the text of a failed download.
const MAX_ERROR_LINE_COUNT: usize = 30;

/// What servers, proxies and download tools write in place of a file.
static ERROR_TEXT: LazyLock<Regex> = LazyLock::new(|| {
    let phrases = "errors?|exception|fail(?:ed|ure)|denied|forbidden$|unauthori[sz]ed|\
        (?:un|not )available|not (?:be )?(?:found|allowed|acceptable|implemented|modified|exist)|\
        bad (?:request|gateway)|time[ -]?out|timed out|too many requests|rate limit|upstream$|\
        moved (?:permanently|temporarily)|redirect(?:ing)?|(?:under|for) maintenance|try again|\
        expired|invalid|required|refused|rejected|could not|unable to|cannot|no such|please|loading|\
        backend|fehler|nicht gefunden|verweigert|erreur|introuvable|no encontrad[oa]|ошибка";
    let starts =
        r"HTTP/\d|curl:|wget:|version https?:|[345]\d\d(?::| gone$)|(?:null|undefined|gone)$";
    Regex::new(&format!(r"(?i)\b(?:{phrases})\b|^(?:{starts})")).expect("valid pattern")
});

pub(super) fn read_list(source: Source) -> Result<SanctionsList, InputError> {
    let mut builder = ListBuilder::default();
    read_lines(source, |line, text, whole_line| {
        [text].into_iter().chain(whole_line).try_for_each(|text| builder.add_line(line, text))
    })?;
    builder.finish(ListFormat::Plain)
}

/// Returns the exemptions in `source`. An ambiguous line is read in one
/// way only, since each further key may clear a listed party.
pub(super) fn read_exemptions(source: Source) -> Result<ExemptionList, InputError> {
    let mut exemptions = ExemptionList::default();
    read_lines(source, |_, text, _| {
        if text.starts_with('#') {
            return Err(InputError::new(
                "may be an exemption or a comment; write `No. ` before an identifier that starts with \
                 `#`, or a space after the `#` of a comment",
            ));
        }
        // A word with a digit, such as `customer:000017`, may be one identifier.
        let is_code = !text.contains(char::is_whitespace) && text.contains(char::is_numeric);
        let values = match normalize_label(text) {
            Some(NormalizedLine::Labeled(line)) if !is_code => split_line(&line).values,
            _ => split_line(text).values,
        };
        values.iter().for_each(|value| exemptions.add_value(value));
        if exemptions.count_keys() > MAX_EXEMPT_KEY_COUNT {
            let cause = format!("the exemptions have more than {MAX_EXEMPT_KEY_COUNT} keys");
            return Err(InputError::new(cause));
        }
        Ok(())
    })?;
    Ok(exemptions)
}

/// Calls `handle_entry` with the number and the text of each line that is an entry, and with the whole line if
/// its comment may be part of a name. Only a file of comments is an empty list, since that cannot be a failed export.
fn read_lines(
    source: Source,
    mut handle_entry: impl FnMut(u64, &str, Option<&str>) -> Result<(), InputError>,
) -> Result<(), InputError> {
    let mut rows = RowReader::new(source.into_stream(), b'\t');
    let (mut has_comment, mut entry_count, mut error_line) = (false, 0, None);
    while let Some(row) = rows.read_row()? {
        // A comment such as `#why?` is in lower case, unlike `#REF!`.
        let first_cell = row.get(0).trim_end_matches([',', ';']);
        let may_be_comment = first_cell.starts_with('#') && first_cell.contains(char::is_lowercase);
        if is_spreadsheet_error(first_cell) && !may_be_comment {
            return Err(InputError::new(PaymentFault::SpreadsheetError).with_line(row.line));
        }
        // `#123` is an identifier.
        if row.get(0).strip_prefix('#').is_some_and(|rest| !rest.starts_with(char::is_numeric)) {
            has_comment = true;
            continue;
        }
        let text = get_entry_text(row).map_err(|error| error.with_line(row.line))?;
        let is_title =
            row.line == 1 && TITLES.iter().any(|title| title.eq_ignore_ascii_case(&text));
        if !is_title && text.contains(char::is_alphanumeric) {
            let is_entry = is_screened(&text);
            entry_count += usize::from(is_entry);
            if is_entry
                && entry_count <= MAX_ERROR_LINE_COUNT
                && ERROR_TEXT.is_match(text.trim_end_matches(['.', '!']))
            {
                error_line.get_or_insert(row.line);
            }
            // These start a comment, and also occur within names.
            let whole_line = Some(row.get(0)).filter(|line| {
                line.strip_prefix(&text)
                    .is_some_and(|it| it.starts_with(" -- ") || it.starts_with('#'))
            });
            handle_entry(row.line, &text, whole_line).map_err(|error| error.with_line(row.line))?;
        }
    }
    match error_line {
        _ if has_comment => Ok(()),
        None if entry_count == 0 => Err(InputError::new("the list has no entries")),
        Some(line) if entry_count <= MAX_ERROR_LINE_COUNT => Err(InputError::new(
            "the text is an error message, as after a failed download, expected a list. If it is \
             a list, add a comment line that starts with #",
        )
        .with_line(line)),
        _ => Ok(()),
    }
}

/// Returns the one value in `row`. A table or a document read as a list would give keys that no
/// payment matches, so its rows are errors.
fn get_entry_text(row: Row) -> Result<String, InputError> {
    let line = Vec::from_iter(row.iter().filter(|cell| !cell.is_empty())).join("\t");
    let cells: Vec<&str> = remove_comment(&line).split('\t').collect();
    let line = cells.join(" ");
    let text = line.trim_matches([',', ';', '|', ' ']);
    if is_rounded_number(text) {
        return Err(InputError::new(ROUNDED_NUMBER));
    }
    if let Some(fault @ PaymentFault::LostCharacters) = find_value_fault(text) {
        return Err(InputError::new(fault));
    }
    let has_label_cell = cells[0].trim_end().ends_with(|character| COLONS.contains(character));
    if row.is_multiline
        || (cells.len() > 1 + usize::from(has_label_cell)
            && classify_identifier(&compact_identifier(text)).is_none())
        || text.contains([';', '|', '\0', '\x1b', '{', '<'])
        || text.starts_with(['[', '%'])
        || (text.contains(',') && !is_name_with_commas(text))
        || text.chars().count() > MAX_PARTY_LENGTH
    {
        return Err(InputError::new(format!(
            "unrecognized list, expected an official list or one identifier or name a line, with a \
             space after any comma in a name, or {TYPED_FORM}"
        )));
    }
    Ok(text.to_owned())
}

/// Whether `text` is like `Acme, Ltd.` or `Doe, Jane`, and not several values. A family name and a
/// given name may have the syntax of a BIC.
fn is_name_with_commas(text: &str) -> bool {
    let parts = || text.split(',').map(str::trim);
    let is_identifier = |part: &str| !part.contains(' ') && part.contains(char::is_numeric);
    // Before its legal form, as in `Tech24, Inc.`, a word with a digit is a name.
    let is_company = |(part, next): (&str, &str)| {
        part.contains(char::is_alphabetic)
            && classify_identifier(part).is_none()
            && has_business_term(next)
            && !is_distinctive_name(next)
            && is_incomplete_name(next)
    };
    let mut pairs = parts().zip(parts().skip(1).chain([""]));
    text.split(',').skip(1).all(|part| part.starts_with(char::is_whitespace))
        && !pairs.any(|pair| is_identifier(pair.0) && !is_company(pair))
        && parts().filter_map(classify_identifier).count() <= 2
}
