//! OFAC's CSV list: a primary file and its alias, address and comment files, all without headers.

use std::collections::{BTreeMap, btree_map};
use std::fs;
use std::path::{Path, PathBuf};

use curlew_rules::EntryKind;

use super::builder::ListBuilder;
use super::entry::{CONTACT_LABEL_TERMS, Entry};
use super::{ListFormat, SanctionsList};
use crate::InputError;
use crate::source::Source;
use crate::table::{Row, RowReader, UNCLOSED_QUOTE};

/// The names of the primary, alias, address and comment files of the SDN and non-SDN lists.
pub(super) const FILE_SETS: [[&str; 4]; 2] = [
    ["sdn.csv", "alt.csv", "add.csv", "sdn_comments.csv"],
    ["cons_prim.csv", "cons_alt.csv", "cons_add.csv", "cons_comments.csv"],
];

/// Another file with one of these extensions may be a list.
const LIST_EXTENSIONS: [&str; 4] = ["csv", "tsv", "txt", "xml"];

/// A file with one of these terms in its name describes the others.
const METADATA_TERMS: [&str; 6] = ["readme", "licen", "checksum", "sha256", "md5", "updated"];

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

/// Returns the primary files for a `path` that is a directory or another file of a set.
pub(super) fn find_primary_files(path: &Path) -> Result<Vec<PathBuf>, InputError> {
    if !path.is_dir() {
        let sets = FILE_SETS.iter().filter(|names| names[1..].iter().any(|it| has_name(path, it)));
        return Ok(sets.filter_map(|names| find_file(get_directory(path), names[0])).collect());
    }
    let sets = FILE_SETS.map(|names| names.map(|name| find_file(path, name)));
    let sets = Vec::from_iter(sets.into_iter().filter(|paths| paths[0].is_some()));
    if sets.is_empty() {
        return Err(InputError::new("is a directory without OFAC's sdn.csv or cons_prim.csv"));
    }
    for file in fs::read_dir(path)? {
        let other_path = file?.path();
        if may_be_list(&other_path) && !sets.iter().flatten().flatten().any(|it| *it == other_path)
        {
            return Err(InputError::new(format!(
                "the directory also holds {}, which would not be loaded; name each list's file",
                other_path.display()
            )));
        }
    }
    Ok(sets.into_iter().filter_map(|[primary_path, ..]| primary_path).collect())
}

fn may_be_list(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    let has_extension = name.rsplit_once('.').is_some_and(|it| LIST_EXTENSIONS.contains(&it.1));
    (has_extension && !name.starts_with('.') && !METADATA_TERMS.iter().any(|it| name.contains(it)))
        || FILE_SETS.iter().any(|names| find_file(path, names[0]).is_some())
}

pub(super) fn is_primary_file(source: &Source) -> bool {
    RowReader::new(source.prefix(), b',').read_row().ok().flatten().is_some_and(|row| {
        row.cell_count() == PRIMARY_CELL_COUNT
            && row.get(0).parse::<u32>().is_ok()
            && row.iter().any(|cell| cell == NULL)
    })
}

/// Reads the sets of `primary_paths` as one list.
pub(super) fn read_list(primary_paths: &[PathBuf]) -> Result<SanctionsList, InputError> {
    let mut builder = ListBuilder::default();
    for path in primary_paths {
        (Source::open(path).and_then(|source| add_file_set(source, path, &mut builder)))
            .map_err(|error| error.with_path(path))?;
    }
    builder.finish(ListFormat::OfacCsv)
}

/// Reads the primary file `source`, and the other files of its set in the directory of its `path`.
pub(super) fn read_source(source: Source, path: &Path) -> Result<SanctionsList, InputError> {
    let mut builder = ListBuilder::default();
    add_file_set(source, path, &mut builder)?;
    builder.finish(ListFormat::OfacCsv)
}

fn add_file_set(source: Source, path: &Path, builder: &mut ListBuilder) -> Result<(), InputError> {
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

    if !has_aliases {
        builder.add_warning(format!("{alias_name} is not beside the file, so aliases are missing"));
    }
    let is_cut = |row: &PrimaryRow| row.remarks.chars().count() >= MAX_REMARKS_LENGTH;
    if !has_comments && primary_rows.values().any(is_cut) {
        builder.add_warning(format!(
            "{comment_name} is not beside the file, so identifiers in long remarks are missing"
        ));
    }
    primary_rows.into_iter().try_for_each(|(uid, row)| builder.add_entry(convert_row(uid, &row)))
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
        let holds_row = |cell: &str| {
            let mut starts = cell.split(['\r', '\n']).skip(1).filter_map(|it| it.split_once(','));
            starts.any(|(uid, _)| uid.parse::<u32>().is_ok())
        };
        if row.is_multiline && row.iter().any(holds_row) {
            return Err(InputError::new(UNCLOSED_QUOTE).with_line(row.line));
        }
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
        } else if CONTACT_LABEL_TERMS.iter().any(|term| remark.to_lowercase().starts_with(term)) {
            entry.add_contacts(remark);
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
