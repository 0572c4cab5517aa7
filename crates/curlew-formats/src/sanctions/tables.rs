//! The CSV lists that have a header: those of the UK and of OpenSanctions.

use std::sync::LazyLock;

use regex::Regex;

use super::builder::ListBuilder;
use super::entry::Entry;
use super::{ListFormat, SanctionsList};
use crate::InputError;
use crate::source::Source;
use crate::table::{Header, Row, RowReader, Table};

/// The sections of OFSI's `Other Information` that hold identifiers, up to the next section.
static OFSI_NUMBER_SECTION: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?s)\((?:Business Reg No|IMO number)\):(.*?)(?:\([^()]+\):|$)")
        .expect("valid pattern")
});

/// Like [`OFSI_NUMBER_SECTION`], for what may be the proxy of an account.
static OFSI_CONTACT_SECTION: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"\((?:Phone number|Email address|Website)\):((?:[^(]|\([^()A-Za-z]*\))*)")
        .expect("valid pattern")
});

#[derive(Clone, Copy)]
pub(super) enum Layout {
    /// The consolidated list of the UK's Office of Financial Sanctions Implementation.
    Ofsi,
    UkSanctionsList,
    OpenSanctions,
}

/// The last two are optional.
const OPENSANCTIONS_COLUMNS: [&str; 7] =
    ["id", "schema", "name", "aliases", "identifiers", "phones", "emails"];

pub(super) fn find_layout(source: &Source) -> Option<(Layout, Header)> {
    let layouts: [(Layout, &[&str]); 3] = [
        (Layout::UkSanctionsList, &["Unique ID", "Name 6", "Name 1", "Other Information"]),
        (Layout::Ofsi, &["Group ID", "Name 6", "Name 1", "Other Information"]),
        (Layout::OpenSanctions, &OPENSANCTIONS_COLUMNS[..5]),
    ];
    layouts
        .into_iter()
        .find_map(|(layout, columns)| Some((layout, Header::find(source, columns).ok()?)))
}

pub(super) fn read_list(
    source: Source,
    layout: Layout,
    header: Header,
) -> Result<SanctionsList, InputError> {
    let (reference, name_type, kind_name, national_id, national_id_details) = match layout {
        Layout::Ofsi => (
            "Group ID",
            "Alias Type",
            "Group Type",
            "National Identification Number",
            "National Identification Details",
        ),
        Layout::UkSanctionsList => (
            "Unique ID",
            "Name type",
            "Designation Type",
            "National Identifier number",
            "National Identifier additional information",
        ),
        Layout::OpenSanctions => {
            let format = ListFormat::OpenSanctionsCsv;
            return read_entries(source, header, format, OPENSANCTIONS_COLUMNS, convert_target);
        }
    };
    let columns = [
        reference,
        name_type,
        kind_name,
        "Phone number",
        "Email address",
        "Website",
        "Name 1",
        "Name 2",
        "Name 3",
        "Name 4",
        "Name 5",
        "Name 6",
        "Name Non-Latin Script",
        "Other Information",
        national_id_details,
        match layout {
            Layout::Ofsi => "Passport Details",
            _ => "Passport additional information",
        },
        national_id,
        "Passport Number",
        "Business registration number (s)",
        "IMO number",
    ];
    read_entries(source, header, ListFormat::UkCsv, columns, convert_uk_row)
}

/// Converts the cells of `columns` in each row into an entry.
fn read_entries<const COUNT: usize>(
    source: Source,
    header: Header,
    format: ListFormat,
    columns: [&str; COUNT],
    convert_row: fn([&str; COUNT]) -> Result<Entry, InputError>,
) -> Result<SanctionsList, InputError> {
    let indices = header.get_indices(columns)?;
    // Each entry has its reference, a type and a name.
    let is_entry = |row: Row| !row.get(indices[0]).is_empty() && row.count_values() >= 3;
    let mut table = Table::with_record_predicate(source, header, is_entry)?;
    let mut builder = ListBuilder::default();
    while (table
        .read_row(|row| builder.add_entry(convert_row(indices.map(|index| row.get(index)))?))?)
    .is_some()
    {}
    builder.finish(format)
}

/// The UK lists have one row for each combination of an entry's names, addresses and numbers.
fn convert_uk_row(cells: [&str; 20]) -> Result<Entry, InputError> {
    let [reference, name_type, kind_name, phones, emails, websites, rest @ ..] = cells;
    let [names @ .., remarks, id_details, passport_details, _, _, _, _] = rest;
    let [given_names @ .., family_name, non_latin_name] = names;
    let mut entry = Entry::new(reference, kind_name);
    entry.is_alias = !name_type.eq_ignore_ascii_case("primary name");
    entry.add_name_parts(&given_names, family_name);
    entry.add_name(non_latin_name);
    [remarks, id_details, passport_details].into_iter().for_each(|text| entry.add_remarks(text));
    for section in OFSI_NUMBER_SECTION.captures_iter(remarks) {
        entry.add_numbers(&section[1]);
    }
    let sections = OFSI_CONTACT_SECTION.captures_iter(remarks).map(|it| it.extract::<1>().1[0]);
    sections.chain([phones, emails, websites]).for_each(|text| entry.add_contacts(text));
    for numbers in &rest[rest.len() - 4..] {
        entry.add_identifier_cell(numbers);
    }
    Ok(entry)
}

fn convert_target(
    [id, schema, name, aliases, identifiers, phones, emails]: [&str; 7],
) -> Result<Entry, InputError> {
    let mut entry = Entry::new(id, schema);
    entry.add_name(name);
    // These are already separated, so a semicolon in one is part of the name.
    let aliases = split_nested_record(aliases).map_err(|error| error.with_field("aliases"))?;
    entry.names.extend(aliases.into_iter().filter(|alias| !alias.is_empty()));
    if schema == "Person"
        && let Some((given_names, family_name)) = name.rsplit_once(' ')
    {
        entry.add_guessed_name_parts(&[given_names], family_name);
    }
    for value in
        split_nested_record(identifiers).map_err(|error| error.with_field("identifiers"))?
    {
        entry.add_identifier_cell(&value);
    }
    entry.add_contacts(phones);
    entry.add_contacts(emails);
    Ok(entry)
}

/// OpenSanctions writes several values as a CSV record, separated by semicolons, in one cell.
fn split_nested_record(cell: &str) -> Result<Vec<String>, InputError> {
    let mut rows = RowReader::new(cell.as_bytes(), b';');
    let mut values = Vec::new();
    while let Some(row) = rows.read_row().map_err(|_| InputError::new("a quote is not closed"))? {
        values.extend(row.iter().map(str::to_owned));
    }
    Ok(values)
}
