//! CSV lists that state the type of each party, so that a name has one reading.

use curlew_rules::{
    EntryKind, PaymentFault, find_value_fault, is_rounded_number, is_screened, is_spreadsheet_error,
};

use super::builder::ListBuilder;
use super::entry::{Entry, NAME_SEPARATOR};
use super::{ListFormat, SanctionsList};
use crate::InputError;
use crate::source::Source;
use crate::table::{Header, ROUNDED_NUMBER, Row, Table};

const COLUMNS: [&str; 6] = ["type", "name", "family_name", "given_names", "identifier", "comment"];

/// Completes an error about a line of a plain list.
pub(super) const TYPED_FORM: &str = "a CSV file with the columns type, name, family_name, given_names \
    and identifier, whose type is person, organization, vessel or identifier";

pub(super) fn find_header(source: &Source) -> Option<Header> {
    ["name", "family_name", "identifier"]
        .into_iter()
        .find_map(|column| Header::find(source, &["type", column]).ok())
}

pub(super) fn read_list(source: Source, header: Header) -> Result<SanctionsList, InputError> {
    let indices = header.get_indices(COLUMNS)?;
    // Another column may hold an alias or an identifier, which would not be listed.
    let mut titles = header.titles.iter().enumerate();
    if let Some((_, title)) = titles.find(|(index, it)| !it.is_empty() && !indices.contains(index))
    {
        let cause = format!("the column {title} is unknown, expected {}", COLUMNS.join(", "));
        return Err(InputError::new(cause).with_line(header.line));
    }
    let is_entry = |row: Row| parse_type(row.get(indices[0])).is_some();
    let mut table = Table::with_record_predicate(source, header, is_entry)?;
    let mut builder = ListBuilder::with_short_numbers();
    let mut add_row =
        |row: Row| builder.add_values(convert_row(row.line, indices.map(|it| row.get(it)))?);
    while table.read_row(&mut add_row)?.is_some() {}
    builder.finish(ListFormat::TypedCsv)
}

/// Returns the kind of an entry of type `text`, and the column that it needs.
fn parse_type(text: &str) -> Option<(EntryKind, &'static str)> {
    match text.to_ascii_lowercase().as_str() {
        "person" => Some((EntryKind::Person, "family_name")),
        "organization" | "organisation" => Some((EntryKind::Organization, "name")),
        "vessel" => Some((EntryKind::Vehicle, "name")),
        "identifier" => Some((EntryKind::Unknown, "identifier")),
        _ => None,
    }
}

fn convert_row(line: u64, cells: [&str; 6]) -> Result<Entry, InputError> {
    let [type_name, name, family_name, given_names, identifier, _] = cells;
    let (kind, required_column) = parse_type(type_name).ok_or_else(|| {
        InputError::new("is unknown, expected person, organization, vessel or identifier")
            .with_field("type")
    })?;
    // `Na` and `Null` are names, so only the whole name of a person can be a placeholder.
    let is_name_part = |cell: &str| is_screened(cell) || is_word(cell);
    let has_both_parts = is_name_part(family_name)
        && is_name_part(given_names)
        && [family_name, given_names].into_iter().any(|it| is_screened(it) || is_frequent_name(it));
    for (column, cell) in COLUMNS.into_iter().zip(cells).filter(|it| it.0 != "comment").skip(1) {
        let is_allowed = [required_column, "identifier"].contains(&column)
            || (column == "given_names" && kind == EntryKind::Person);
        let is_person_column = ["family_name", "given_names"].contains(&column);
        let cause = match is_screened(cell) || (is_person_column && has_both_parts) {
            _ if is_spreadsheet_error(cell) => PaymentFault::SpreadsheetError.to_string(),
            _ if find_value_fault(cell) == Some(PaymentFault::LostCharacters) => {
                PaymentFault::LostCharacters.to_string()
            }
            false if column == required_column => {
                format!("is empty, and type {type_name} needs it")
            }
            true if !is_allowed => {
                format!("has a value, and type {type_name} takes {required_column} instead")
            }
            true if is_person_column && NAME_SEPARATOR.is_match(cell) => {
                "has several names, expected a row for each".into()
            }
            true if column == "identifier"
                && cell.split([';', '|', '\n']).any(is_rounded_number) =>
            {
                ROUNDED_NUMBER.into()
            }
            _ => continue,
        };
        return Err(InputError::new(cause).with_field(column));
    }
    let mut entry = Entry { reference: format!("line {line}"), kind, ..Entry::default() };
    match kind {
        EntryKind::Person if has_both_parts => {
            // The comma shows where a family name of several words ends.
            entry.names.push(format!("{family_name}, {given_names}"));
            for (part, other_part) in [(family_name, given_names), (given_names, family_name)] {
                if !is_screened(part) && !is_frequent_name(part) {
                    entry.names.push(other_part.to_owned());
                    entry.warnings.push(format!(
                        "{part} may be a name or a placeholder, so the person is listed with and without it"
                    ));
                }
            }
        }
        EntryKind::Person => entry.names.push(family_name.to_owned()),
        EntryKind::Organization | EntryKind::Vehicle => entry.add_name(name),
        EntryKind::Unknown => {}
    }
    if is_screened(identifier) {
        entry.add_declared_identifiers(identifier);
    }
    Ok(entry)
}

/// Whether `cell` has only letters, unlike `N/A`.
fn is_word(cell: &str) -> bool {
    !cell.is_empty() && cell.chars().all(char::is_alphabetic)
}

/// Whether `cell` has the letters of a placeholder in a spelling that only names have.
fn is_frequent_name(cell: &str) -> bool {
    ["Na", "Null"].contains(&cell)
}
