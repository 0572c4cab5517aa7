//! Sanctions lists.

mod builder;
mod entry;
mod list;
mod ofac_csv;
mod plain;
mod tables;
mod xml_lists;

use std::path::Path;

use curlew_rules::ScreeningKey;
pub use list::{Coverage, ListDifference, ListEntry, ListFormat, SanctionsList};

use crate::InputError;
use crate::source::Source;

/// Reads the sanctions list at `path`, in any [`ListFormat`]. For OFAC's CSV files, `path` is their
/// directory or any one of them, and the others are read as well.
pub fn read_sanctions(path: impl AsRef<Path>) -> Result<SanctionsList, InputError> {
    read_list(path.as_ref()).map_err(|error| error.with_path(path))
}

/// Reads a plain list of false positives, and returns the sorted, distinct keys that they match by.
pub fn read_exemptions(path: impl AsRef<Path>) -> Result<Vec<ScreeningKey>, InputError> {
    let list = Source::open(path.as_ref()).and_then(plain::read_list);
    Ok(list.map_err(|error| error.with_path(path))?.keys)
}

fn read_list(path: &Path) -> Result<SanctionsList, InputError> {
    if let Some(primary_path) = ofac_csv::find_primary_file(path)? {
        return ofac_csv::read_list(&primary_path);
    }
    let source = Source::open(path)?;
    if source.is_xml() {
        xml_lists::read_list(source)
    } else if ofac_csv::is_primary_file(&source) {
        ofac_csv::read_source(source, path)
    } else if let Some((layout, header)) = tables::find_layout(&source) {
        tables::read_list(source, layout, header)
    } else {
        plain::read_list(source)
    }
}
