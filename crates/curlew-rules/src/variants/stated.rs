//! The keys that a text states: those of the whole text, apart from its letter case, accents, spacing and
//! punctuation, and those that a declared type or a checksum makes certain. Every other key is guessed.

use super::embedded::derive_checksummed_keys;
use super::party_keys::unify_characters;
use crate::ScreeningKey;
use crate::normalization::{NormalizedText, is_bic};

/// Returns the keys that depend on all letters and digits of `text`. A text with the syntax of a BIC and a
/// branch code may have none of them among its screening keys.
pub fn derive_whole_keys(text: &str) -> [ScreeningKey; 2] {
    let normalized = NormalizedText::new(&unify_characters(text));
    // The branch code `XXX` stands for no branch (ISO 9362).
    [&normalized.remove_punctuation(), &normalized].map(|code| {
        let has_no_branch = code.as_bytes().ends_with(b"XXX");
        ScreeningKey::from_normalized(if has_no_branch {
            code.as_identifier()
        } else {
            code.as_bytes()
        })
    })
}

/// Returns the BICs that follow a label in `text`, in upper case and without spaces. Without a colon or a
/// digit, `SWIFT MARTINEZ` may be a name.
pub fn list_declared_bics(text: &str) -> Vec<String> {
    let text = unify_characters(text).to_ascii_uppercase().replace(':', " : ");
    let words = text.split(|character: char| !character.is_alphanumeric() && character != ':');
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    let parse_bic = |words: &[&str]| {
        let ["BIC" | "SWIFT", rest @ ..] = words else { return None };
        let rest = rest.strip_prefix(&["CODE"]).unwrap_or(rest);
        let value = rest.strip_prefix(&[":"]).unwrap_or(rest);
        let is_grouped = value.iter().take(3).map(|word| word.len()).eq([4, 2, 2]);
        let code = value.get(..if is_grouped { 3 } else { 1 })?.concat();
        let is_declared = value.len() < rest.len() || code.contains(char::is_numeric);
        (is_declared && is_bic(code.as_bytes())).then_some(code)
    };
    (0..words.len()).filter_map(|start| parse_bic(&words[start..])).collect()
}

/// Returns the keys of the identifiers in `text` that have a checksum or the label of a BIC.
pub(crate) fn derive_certain_identifier_keys(text: &str) -> Vec<ScreeningKey> {
    let bic_keys = list_declared_bics(text).into_iter().map(|bic| ScreeningKey::from_name(&bic));
    bic_keys.chain(derive_checksummed_keys(&unify_characters(text))).collect()
}

/// Returns the keys that the value `text` of a party states.
pub(crate) fn derive_stated_keys(text: &str) -> Vec<ScreeningKey> {
    derive_whole_keys(text).into_iter().chain(derive_certain_identifier_keys(text)).collect()
}

/// Like [`derive_stated_keys`], for a field that declares `text` to be the identifier of a bank.
pub(crate) fn derive_stated_agent_keys(text: &str) -> Vec<ScreeningKey> {
    let mut keys = derive_stated_keys(text);
    keys.extend(is_bic(text.as_bytes()).then(|| ScreeningKey::from_name(text)));
    keys
}
