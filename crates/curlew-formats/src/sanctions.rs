//! Sanctions lists.

mod annotations;
mod builder;
mod entry;
mod labels;
mod list;
mod ofac_csv;
mod persons;
mod plain;
mod scanner;
mod stated;
mod tables;
mod typed;
mod xml_lists;
mod xml_schema;

use std::path::Path;

use curlew_rules::ExemptionList;
pub use list::{Coverage, ListDifference, ListEntry, ListFormat, MatchAssumption, SanctionsList};

use crate::InputError;
use crate::source::Source;

const OFFICIAL_NAME_ENDINGS: [&str; 6] =
    [".xml", ".json", ".html", "conlist.csv", "uk-sanctions-list.csv", "targets.simple.csv"];

/// Reads the sanctions list at `path`, in any [`ListFormat`]. For OFAC's CSV files, `path` is their
/// directory or any one of them, and the others are read as well.
pub fn read_sanctions(path: impl AsRef<Path>) -> Result<SanctionsList, InputError> {
    read_list(path.as_ref()).map_err(|error| error.with_path(path))
}

/// Reads a plain list of false positives, and returns the sorted, distinct keys that they match by.
pub fn read_exemptions(path: impl AsRef<Path>) -> Result<ExemptionList, InputError> {
    Source::open(path.as_ref())
        .and_then(plain::read_exemptions)
        .map_err(|error| error.with_path(path))
}

/// Whether the name of `path` shows that the file is not meant to be a plain list.
fn has_official_name(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    OFFICIAL_NAME_ENDINGS.iter().any(|ending| name.ends_with(ending))
        || ofac_csv::FILE_SETS.as_flattened().contains(&name.as_str())
}

fn read_list(path: &Path) -> Result<SanctionsList, InputError> {
    let primary_paths = ofac_csv::find_primary_files(path)?;
    if !primary_paths.is_empty() {
        return ofac_csv::read_list(&primary_paths);
    }
    let source = Source::open(path)?;
    if source.is_xml() {
        xml_lists::read_list(source)
    } else if ofac_csv::is_primary_file(&source) {
        ofac_csv::read_source(source, path)
    } else if let Some((layout, header)) = tables::find_layout(&source) {
        tables::read_list(source, layout, header)
    } else if let Some(header) = typed::find_header(&source) {
        typed::read_list(source, header)
    } else if has_official_name(path) {
        Err(InputError::new(
            "the file has the name of an XML, JSON or official CSV list, but not its content; the \
             download may have failed",
        ))
    } else {
        plain::read_list(source)
    }
}
