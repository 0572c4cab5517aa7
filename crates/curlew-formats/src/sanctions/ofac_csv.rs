//! OFAC's CSV list: a primary file and its alias, address and comment files, all without headers.

use std::collections::{BTreeMap, btree_map};
use std::fs;
use std::path::{Path, PathBuf};

use curlew_rules::EntryKind;

use super::builder::ListBuilder;
use super::entry::Entry;
use super::{ListFormat, SanctionsList};
use crate::InputError;
use crate::source::Source;
use crate::table::{Row, RowReader};

/// The names of the primary, alias, address and comment files of the SDN and non-SDN lists.
pub(super) const FILE_SETS: [[&str; 4]; 2] = [
    ["sdn.csv", "alt.csv", "add.csv", "sdn_comments.csv"],
    ["cons_prim.csv", "cons_alt.csv", "cons_add.csv", "cons_comments.csv"],
];

const PRIMARY_CELL_COUNT: usize = 12;

/// Longer remarks continue in the comment file.
const MAX_REMARKS_LENGTH: usize = 1000;

/// The value of an empty cell.
const NULL: &str = "-0-";

struct PrimaryRow {
    kind_name: String,
    call_sign: String,
    names: Vec<String>,
    remarks: String,
}

/// Returns the primary file for a `path` that is a directory or another file of a set.
pub(super) fn find_primary_file(path: &Path) -> Result<Option<PathBuf>, InputError> {
    if path.is_dir() {
        let primary_path = FILE_SETS.iter().find_map(|names| find_file(path, names[0]));
        let cause = "is a directory without OFAC's sdn.csv or cons_prim.csv";
        return primary_path.map(Some).ok_or_else(|| InputError::new(cause));
    }
    let names = FILE_SETS.iter().find(|names| names[1..].iter().any(|name| has_name(path, name)));
    Ok(names.and_then(|names| find_file(get_directory(path), names[0])))
}

pub(super) fn is_primary_file(source: &Source) -> bool {
    RowReader::new(source.prefix(), b',').read_row().ok().flatten().is_some_and(|row| {
        row.cell_count() == PRIMARY_CELL_COUNT
            && row.get(0).parse::<u32>().is_ok()
            && row.iter().any(|cell| cell == NULL)
    })
}

pub(super) fn read_list(path: &Path) -> Result<SanctionsList, InputError> {
    (Source::open(path).and_then(|source| read_source(source, path)))
        .map_err(|error| error.with_path(path))
}

/// Reads the primary file `source`, and the other files in the directory of its `path`.
pub(super) fn read_source(source: Source, path: &Path) -> Result<SanctionsList, InputError> {
    let mut primary_rows = BTreeMap::new();
    let has_end_mark = read_rows(source, PRIMARY_CELL_COUNT, |uid, row| {
        let btree_map::Entry::Vacant(slot) = primary_rows.entry(uid) else {
            return Err(InputError::new(format!("entry {uid} occurs twice")));
        };
        let (names, remarks) = (vec![row.get(1).to_owned()], row.get_untrimmed(11).to_owned());
        let (kind_name, call_sign) = (row.get(2).to_owned(), row.get(5).replace(NULL, ""));
        slot.insert(PrimaryRow { kind_name, call_sign, names, remarks });
        Ok(())
    })?;
    let [_, alias_name, address_name, comment_name] =
        FILE_SETS.into_iter().find(|names| has_name(path, names[0])).unwrap_or(FILE_SETS[0]);
    let mut read_companion = |name, cell_count, update: fn(&mut PrimaryRow, Row)| {
        let Some(companion_path) = find_file(get_directory(path), name) else { return Ok(false) };
        let handle_row = |uid, row: Row| {
            let cause =
                || format!("entry {uid} is not in the primary file, which may be truncated");
            update(primary_rows.get_mut(&uid).ok_or_else(|| InputError::new(cause()))?, row);
            Ok(())
        };
        (Source::open(&companion_path))
            .and_then(|source| read_rows(source, cell_count, handle_row))
            .and_then(|is_marked| check_complete(is_marked || !has_end_mark))
            .map(|()| true)
            .map_err(|error| error.with_path(companion_path))
    };
    let has_aliases =
        read_companion(alias_name, 5, |primary, row| primary.names.push(row.get(3).to_owned()))?;
    let has_comments =
        read_companion(comment_name, 2, |primary, row| primary.remarks += row.get_untrimmed(1))?;
    // An editor may drop the end mark. The address file then shows whether entries are missing.
    check_complete(has_end_mark || read_companion(address_name, 6, |_, _| {})?)?;

    let mut builder = ListBuilder::default();
    if !has_aliases {
        builder.add_warning(format!("{alias_name} is not beside the file, so aliases are missing"));
    }
    let is_cut = |row: &PrimaryRow| row.remarks.chars().count() >= MAX_REMARKS_LENGTH;
    if !has_comments && primary_rows.values().any(is_cut) {
        builder.add_warning(format!(
            "{comment_name} is not beside the file, so identifiers in long remarks are missing"
        ));
    }
    for (uid, row) in primary_rows {
        builder.add_entry(convert_row(uid, &row))?;
    }
    builder.finish(ListFormat::OfacCsv)
}

fn check_complete(is_complete: bool) -> Result<(), InputError> {
    let cause = "the file lacks OFAC's end-of-file byte 0x1A; it may be truncated";
    if is_complete { Ok(()) } else { Err(InputError::new(cause)) }
}

/// Calls `handle_row` with each row and its entry number. Returns whether the end mark follows.
fn read_rows(
    source: Source,
    cell_count: usize,
    mut handle_row: impl FnMut(u32, Row) -> Result<(), InputError>,
) -> Result<bool, InputError> {
    let mut rows = RowReader::new(source.into_stream(), b',');
    while let Some(row) = rows.read_row()? {
        let uid = row.get(0).parse().ok().filter(|_| row.cell_count() == cell_count);
        let cause = || {
            format!("expected an entry number and {cell_count} cells; the file may be truncated")
        };
        (uid.ok_or_else(|| InputError::new(cause())))
            .and_then(|uid| handle_row(uid, row))
            .map_err(|error| error.with_line(row.line))?;
    }
    Ok(rows.has_end_mark())
}

fn convert_row(uid: u32, row: &PrimaryRow) -> Entry {
    let mut entry = Entry::new(&uid.to_string(), &row.kind_name);
    entry.add_labeled_identifier("call sign", &row.call_sign);
    let mut names: Vec<&str> = row.names.iter().map(String::as_str).collect();
    let remarks = row.remarks.trim();
    for remark in remarks.strip_suffix('.').unwrap_or(remarks).split("; ") {
        let remark = remark.strip_prefix("alt. ").unwrap_or(remark);
        // Weak aliases are in the remarks and not in the alias file.
        if let Some((_, alias)) = remark.split_once(".k.a. '") {
            names.push(alias.strip_suffix('\'').unwrap_or(alias));
        } else if let Some((label, value)) = split_remark(remark) {
            entry.add_labeled_identifier(label, value);
        }
    }
    for name in names {
        match name.split_once(", ").filter(|_| entry.kind == EntryKind::Person) {
            Some((family_name, given_names)) => entry.add_name_parts(&[given_names], family_name),
            None => entry.add_name(name),
        }
    }
    entry.add_remarks(remarks);
    entry
}

/// Splits a remark such as `Tax ID No. CY 123456 (Cyprus) issued 2020` into its label and value.
fn split_remark(remark: &str) -> Option<(&str, &str)> {
    let digit_index = remark.find(|character: char| character.is_ascii_digit())?;
    let mut label = &remark[..remark[..digit_index].rfind(' ')?];
    // A word in capitals after the end of a label is a prefix of the number.
    if let Some((shorter_label, word)) = label.rsplit_once(' ')
        && word.bytes().all(|byte| byte.is_ascii_uppercase())
        && !["ID", "FEIN"].contains(&word)
        && !shorter_label.ends_with('-')
    {
        label = shorter_label;
    }
    let value = [" (", " issued ", " expires "]
        .iter()
        .fold(&remark[label.len() + 1..], |value, end| value.split(end).next().unwrap_or(value));
    // Longer labels are sentences.
    (label.len() <= 80 && !label.starts_with('(')).then_some((label, value))
}

fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn has_name(path: &Path, name: &str) -> bool {
    path.file_name().is_some_and(|file_name| file_name.eq_ignore_ascii_case(name))
}

/// OFAC's downloads are named in upper or lower case.
fn find_file(directory: &Path, name: &str) -> Option<PathBuf> {
    fs::read_dir(directory)
        .ok()?
        .flatten()
        .map(|file| file.path())
        .find(|path| has_name(path, name))
}
