//! The keys that a list states: those of a whole value, apart from its letter case, accents, spacing and
//! punctuation, and those that a declared type or a checksum makes certain. Every other key is guessed.

use curlew_rules::{
    EntryKind, ScreeningKey, derive_whole_keys, is_identifier_label, list_declared_bics,
};

use super::annotations::{is_name_label, remove_item_mark, split_type_label};
use super::entry::Entry;
use crate::identifier::{Scheme, classify_identifier, compact_identifier};

/// Returns the stated keys of a `name` of `kind`. The comma in a person's name follows the family name.
fn derive_name_keys(name: &str, kind: EntryKind) -> Vec<ScreeningKey> {
    let mut keys = derive_whole_keys(name).to_vec();
    if let (EntryKind::Person, [family_name, given_names]) =
        (kind, &Vec::from_iter(name.split(','))[..])
    {
        keys.extend(derive_whole_keys(&format!("{given_names} {family_name}")));
    }
    keys
}

/// Returns the key of `value` if it is an IBAN or an LEI with valid check digits.
pub(super) fn derive_checksummed_key(value: &str) -> Option<ScreeningKey> {
    let code = compact_identifier(value);
    matches!(classify_identifier(&code), Some(Scheme::Iban | Scheme::Lei))
        .then(|| ScreeningKey::from_identifier(&code))
}

/// Returns the label of `line` and its value, if each word before the colon is a known label.
pub(super) fn split_known_label(line: &str) -> Option<(&str, &str)> {
    let is_label =
        |word: &str| is_name_label(word) || is_identifier_label(word.trim_end_matches('.'));
    remove_item_mark(line)
        .split_once(": ")
        .filter(|(label, _)| label.split_whitespace().all(is_label))
}

/// Returns the BIC if `line` has only that and its label.
pub(super) fn parse_bic_line(line: &str) -> Option<String> {
    let code = compact_identifier(split_known_label(line)?.1);
    list_declared_bics(line).contains(&code).then_some(code)
}

/// Returns the stated keys of `line` of a plain list, except those of [`derive_checksummed_key`].
pub(super) fn derive_line_keys(line: &str) -> Vec<ScreeningKey> {
    let value = split_known_label(line).map_or(line, |(_, value)| value);
    let mut keys = derive_name_keys(value, split_type_label(line).0);
    keys.extend(list_declared_bics(line).iter().map(|bic| ScreeningKey::from_name(bic)));
    keys
}

/// Returns the stated keys of `entry`.
pub(super) fn derive_entry_keys(entry: &Entry) -> Vec<ScreeningKey> {
    // The list may also have an extracted value as a value of its own.
    let is_stated = |value: &&String| {
        let count_value = |values: &[String]| values.iter().filter(|it| it == value).count();
        count_value(&entry.names) + count_value(&entry.identifiers)
            > count_value(&entry.guessed_values)
    };
    let names = entry.names.iter().filter(is_stated);
    (names.flat_map(|name| derive_name_keys(name, entry.kind)))
        .chain(entry.identifiers.iter().filter(is_stated).flat_map(|it| derive_whole_keys(it)))
        .chain(entry.identifiers.iter().filter_map(|it| derive_checksummed_key(it)))
        .chain(entry.declared_bics.iter().map(|bic| ScreeningKey::from_name(bic)))
        .collect()
}
