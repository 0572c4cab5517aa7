//! CSV lists that state the type of each party, so that a name has one reading.

use curlew_rules::{EntryKind, is_rounded_number, is_screened};

use super::builder::ListBuilder;
use super::entry::Entry;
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
    let mut builder = ListBuilder::default();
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
    for (column, cell) in COLUMNS.into_iter().zip(cells).skip(1) {
        let is_allowed = [required_column, "identifier", "comment"].contains(&column)
            || (column == "given_names" && kind == EntryKind::Person);
        let cause = match is_screened(cell) {
            false if column == required_column => {
                format!("is empty, and type {type_name} needs it")
            }
            true if !is_allowed => {
                format!("has a value, and type {type_name} takes {required_column} instead")
            }
            true if column == "identifier" && is_rounded_number(cell) => ROUNDED_NUMBER.into(),
            _ => continue,
        };
        return Err(InputError::new(cause).with_field(column));
    }
    let mut entry = Entry { reference: format!("line {line}"), kind, ..Entry::default() };
    match kind {
        // The comma shows where a family name of several words ends.
        EntryKind::Person if is_screened(given_names) => {
            entry.names.push(format!("{family_name}, {given_names}"));
        }
        EntryKind::Person => entry.names.push(family_name.to_owned()),
        EntryKind::Organization | EntryKind::Vehicle => entry.add_name(name),
        EntryKind::Unknown => {}
    }
    entry.identifiers.extend(is_screened(identifier).then(|| identifier.to_owned()));
    Ok(entry)
}
