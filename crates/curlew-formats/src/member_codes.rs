//! The member directory file, which maps the codes in ISO 20022 messages to member names.

use std::collections::HashMap;
use std::path::Path;

use curlew_rules::{is_placeholder, is_rounded_number};

use crate::InputError;
use crate::identifier::{
    classify_identifier, compact_identifier, contains_institution_code, get_institution_bic,
};
use crate::source::Source;
use crate::table::{Header, ROUNDED_NUMBER, Row, Table, has_title_word, is_date};

const CODE_COLUMNS: [&str; 4] = ["identifier", "bic", "routing_number", "lei"];

/// Another column with one of these words in its title holds codes.
const CODE_WORDS: [&str; 8] = ["bic", "bicfi", "swift", "lei", "aba", "routing", "rtn", "mmb"];

/// Another column with one of these words in its title restricts when a row applies.
const CONDITION_WORDS: [&str; 13] = [
    "valid",
    "effective",
    "from",
    "until",
    "start",
    "end",
    "expiry",
    "expires",
    "status",
    "active",
    "enabled",
    "currency",
    "priority",
];

/// A shorter cell above the header is part of a title.
const MIN_CODE_LENGTH: usize = 5;

/// Maps BICs, routing numbers and LEIs to member names.
#[derive(Clone, Debug, Default)]
pub struct MemberCodes {
    members_by_code: HashMap<String, String>,
    ignored_columns: Vec<(usize, String)>,
}

/// Reads a table with a `member` column and any of `identifier`, `bic`, `routing_number` and `lei`.
pub fn read_member_codes(path: impl AsRef<Path>) -> Result<MemberCodes, InputError> {
    Source::open(path.as_ref()).and_then(MemberCodes::read).map_err(|error| error.with_path(path))
}

impl MemberCodes {
    /// Returns the member that has `code`. An 8-character BIC also covers the branches that have
    /// no row of their own.
    pub fn get_member(&self, code: &str) -> Option<&str> {
        let code = normalize_code(code);
        self.members_by_code
            .get(&code)
            .or_else(|| self.members_by_code.get(get_institution_bic(&code)?))
            .map(String::as_str)
    }

    /// Returns the titles of the columns that are not read.
    pub fn iter_ignored_columns(&self) -> impl Iterator<Item = &str> {
        self.ignored_columns.iter().map(|(_, title)| title.as_str())
    }

    /// Whether `member` has a BIC, and all of its BICs are of `country`.
    pub(crate) fn has_only_country(&self, member: &str, country: &str) -> bool {
        let codes =
            self.members_by_code.iter().filter(|(_, owner)| owner.eq_ignore_ascii_case(member));
        let mut bics = codes.filter_map(|(code, _)| get_institution_bic(code)).peekable();
        bics.peek().is_some() && bics.all(|bic| bic[4..6].eq_ignore_ascii_case(country))
    }

    fn read(source: Source) -> Result<Self, InputError> {
        let header = (CODE_COLUMNS.iter())
            .find_map(|column| Header::find(&source, &["member", column]).ok())
            .ok_or_else(|| {
                let columns = CODE_COLUMNS.join(", ");
                InputError::new(format!("no header found, expected member and any of {columns}"))
            })?;
        let [member_index] = header.get_indices(["member"])?;
        let code_indices = header.get_indices(CODE_COLUMNS)?;
        let ignored_columns =
            header.list_other_columns(&[&code_indices[..], &[member_index]].concat());
        if let Some((_, title)) =
            ignored_columns.iter().find(|(_, title)| has_title_word(title, &CONDITION_WORDS))
        {
            let cause = "the column seems to be a condition, but every row always applies; remove \
                the column, and the rows that should not apply";
            return Err(InputError::new(cause).with_line(header.line).with_field(title));
        }
        let mut table = Table::with_record_predicate(source, header, |row| {
            !row.get(member_index).is_empty()
                && code_indices.iter().any(|&index| resembles_code(row.get(index)))
        })?;
        let mut codes = Self::default();
        let mut add_row = |row: Row| {
            check_ignored_cells(row, &ignored_columns)?;
            codes.add_row(row, member_index, code_indices)
        };
        while table.read_row(&mut add_row)?.is_some() {}
        if codes.members_by_code.is_empty() {
            return Err(InputError::new("the file has a header and no codes"));
        }
        Ok(Self { ignored_columns, ..codes })
    }

    fn add_row(
        &mut self,
        row: Row,
        member_index: usize,
        code_indices: [usize; CODE_COLUMNS.len()],
    ) -> Result<(), InputError> {
        let member = row.get(member_index);
        if member.is_empty() {
            return Err(InputError::new("is empty").with_field("member"));
        }
        for (field, index) in CODE_COLUMNS.into_iter().zip(code_indices) {
            if is_placeholder(row.get(index)) && !row.get(index).starts_with('#') {
                continue;
            }
            let code =
                parse_code(field, row.get(index)).map_err(|error| error.with_field(field))?;
            let owner =
                self.members_by_code.entry(code.clone()).or_insert_with(|| member.to_owned());
            if !owner.eq_ignore_ascii_case(member) {
                let cause = format!("{code} already belongs to member {owner}");
                return Err(InputError::new(cause).with_field(field));
            }
        }
        Ok(())
    }
}

/// Returns the form in which the codes of the directory and of a message are compared. A number loses
/// what a spreadsheet adds or drops: leading zeros, hyphens, the marks of text and `.0`.
pub(crate) fn normalize_code(text: &str) -> String {
    let code = compact_identifier(text.trim_matches(['\'', '=', '"', ' ']));
    let digits = code.strip_suffix(".0").unwrap_or(&code).replace('-', "");
    if !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return digits.trim_start_matches('0').to_owned();
    }
    // `XXX` is the head office, which the 8-character form also denotes.
    get_institution_bic(&code).filter(|_| code.ends_with("XXX")).unwrap_or(&code).to_owned()
}

/// Refuses a `cell` that no message can have, because the next agent of a payment would then select
/// its member.
fn parse_code(column: &str, cell: &str) -> Result<String, InputError> {
    if is_rounded_number(cell) {
        return Err(InputError::new(ROUNDED_NUMBER));
    }
    let code = normalize_code(cell);
    let is_alphanumeric = code.bytes().all(|byte| byte.is_ascii_alphanumeric());
    // The groups of one code are shorter than a BIC.
    let codes = cell.split_whitespace().filter(|word| word.len() >= 8 && resembles_code(word));
    let is_single = !code.contains([',', ';', '|']) && codes.count() <= 1;
    let (is_valid, expected) = match column {
        "bic" => {
            (is_alphanumeric && matches!(code.len(), 8 | 11), "BIC of 8 or 11 letters and digits")
        }
        "lei" => (
            is_alphanumeric && compact_identifier(cell).len() >= 20 && code.len() <= 20,
            "LEI of 20 letters and digits",
        ),
        "routing_number" => (is_alphanumeric && is_single, "routing number of letters and digits"),
        _ => (is_single && !code.starts_with('#'), "identifier"),
    };
    let cause = || format!("expected one {expected}; a member may have several rows");
    is_valid.then_some(code).ok_or_else(|| InputError::new(cause()))
}

fn resembles_code(cell: &str) -> bool {
    let is_word = cell.contains(char::is_uppercase) && cell.contains(char::is_lowercase);
    let is_number = cell.contains(char::is_numeric) && !cell.contains(' ') && !is_date(cell);
    (is_number && cell.len() >= MIN_CODE_LENGTH)
        || (!is_word && classify_identifier(&compact_identifier(cell)).is_some())
}

fn check_ignored_cells(row: Row, ignored_columns: &[(usize, String)]) -> Result<(), InputError> {
    for (index, title) in ignored_columns {
        let cell = row.get(*index);
        if contains_institution_code(cell)
            || (has_title_word(title, &CODE_WORDS) && resembles_code(cell))
        {
            let cause = format!(
                "the column seems to hold codes that would not be read; move them to one of {}",
                CODE_COLUMNS.join(", ")
            );
            return Err(InputError::new(cause).with_field(title));
        }
    }
    Ok(())
}
