//! The keys that a list states: those of a whole value, apart from its letter case, accents, spacing and
//! punctuation, and those that a declared type or a checksum makes certain. Every other key is guessed.

use curlew_rules::{EntryKind, ScreeningKey, is_identifier_label};

use super::annotations::{is_name_label, remove_item_mark, split_type_label};
use super::entry::{Entry, iter_labeled_bics};
use crate::identifier::{Scheme, classify_identifier, compact_identifier};

/// The lengths of a BIC without and with its branch code (ISO 9362).
const BIC_LENGTHS: [usize; 2] = [8, 11];

/// Returns the keys of `text` that depend on all of its letters and digits.
pub(super) fn derive_whole_keys(text: &str) -> Vec<ScreeningKey> {
    let mut keys = vec![ScreeningKey::from_name(text), ScreeningKey::from_identifier(text)];
    // The key of a text with the syntax of a BIC may omit its branch code. `XXX` stands for no branch.
    let code = text.replace(|character: char| !character.is_alphanumeric(), "");
    if code.chars().count() <= BIC_LENGTHS[1] && !code.to_ascii_uppercase().ends_with("XXX") {
        // A letter such as `ß` is normalized to two, so fewer than 8 may remain.
        let prefixes = code.char_indices().take(BIC_LENGTHS[0] + 1).map(|(end, _)| &code[..end]);
        for prefix_key in prefixes.map(ScreeningKey::from_identifier) {
            keys.retain(|&key| key != prefix_key);
        }
    }
    keys
}

/// Returns the stated keys of a `name` of `kind`. The comma in a person's name follows the family name.
fn derive_name_keys(name: &str, kind: EntryKind) -> Vec<ScreeningKey> {
    let mut keys = derive_whole_keys(name);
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

/// Returns the BICs that `line` declares. Without a colon or a digit, `SWIFT MARTINEZ` may be a name.
fn list_declared_bics(line: &str) -> Vec<String> {
    let line = line.to_ascii_uppercase();
    let bics = iter_labeled_bics(&line)
        .filter(|(label, bic)| label.contains(':') || bic.contains(char::is_numeric));
    bics.map(|(_, bic)| bic).collect()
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
