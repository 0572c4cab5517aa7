//! The keys by which a party matches a list entry that is written differently.
//!
//! Both sides keep the *exact* keys of their text, and add *variant* keys.

mod ambiguity;
mod embedded;
mod given_names;
mod identifiers;
mod names;
mod parts;
mod party_keys;
mod remarks;
mod stated;
mod tables;
mod words;

use std::borrow::Cow;

pub use ambiguity::{
    NameAmbiguity, find_name_ambiguity, find_shortened_business_name, format_person_name,
};
use arrayvec::ArrayVec;
use embedded::{Embedded, derive_tail_keys};
pub use embedded::{has_valid_check_digits, is_common_word, list_embedded_identifiers};
pub use given_names::{is_initial, is_institution, is_patronymic, parse_given_names};
use identifiers::Identifiers;
pub use identifiers::{MAX_IBAN_WORD_COUNT, contains_iban, is_identifier_label, is_rounded_number};
pub use names::{
    EntryKind, has_business_term, is_distinctive_name, is_incomplete_name, may_be_person,
};
pub use party_keys::derive_party_keys;
pub(crate) use party_keys::{Candidate, Rank, ValueKeys};
use party_keys::{derive_institution_keys, unify_characters};
pub use remarks::list_leading_names;
pub(crate) use stated::{
    derive_certain_identifier_keys, derive_stated_agent_keys, derive_stated_keys,
};
pub use stated::{derive_whole_keys, list_declared_bics};

use crate::normalization::{NormalizedText, splits_bic_field};
use crate::{MAX_PARTY_LENGTH, PartyKind, ScreeningKey};

/// The keys that release 0.2.0 gave one value of a payment: the exact keys, which release 0.1.0 had
/// too, followed by the variant keys. The tags and advices of stored transactions depend on them.
#[derive(Clone)]
pub struct PartyKeys {
    pub(crate) keys: ArrayVec<ScreeningKey, 6>,
    pub(crate) exact_count: usize,
    /// The key of the text without its legal forms and titles, if it has been derived.
    reduced_key: Option<ScreeningKey>,
    kind: PartyKind,
    /// Whether release 0.3.0 gave the text the same keys.
    is_plain_code: bool,
}

impl PartyKeys {
    /// Derives the distinct keys of `text`, found in a field for `kind`.
    pub fn derive(text: &str, kind: PartyKind) -> Self {
        let exact_keys = Self::derive_exact_as(text, kind);
        if exact_keys.is_plain_code {
            return exact_keys;
        }
        let Self { mut keys, exact_count, .. } = exact_keys;
        let Identifiers { code, is_iban, bank_key, bic, other_words } = Identifiers::find(text);
        // Most identifiers are their own code, which then needs no second hash.
        let code_keys = [code.as_ref(), bic.as_ref()].map(|code| {
            let code = code.filter(|code| code.as_bytes() != text.as_bytes())?;
            Some(ScreeningKey::from_normalized(code.as_identifier()))
        });
        let is_one_word = text.is_ascii() && !text.trim().contains(char::is_whitespace);
        let reduced_key = match &code {
            _ if is_iban => None,
            Some(code) if code.has_digit() && is_one_word => None,
            _ => names::derive_reduced_key(text),
        };
        // 3 characters beside an IBAN are its currency.
        let holder = other_words.filter(|words| words.trim().len() > 3);
        let holder_key = holder.and_then(|name| names::derive_reduced_key(&name));
        for key in code_keys.into_iter().chain([holder_key, bank_key, reduced_key]).flatten() {
            if exact_count > 0 && !keys.contains(&key) {
                keys.push(key);
            }
        }
        Self { keys, exact_count, kind, reduced_key, is_plain_code: false }
    }

    /// Derives only what [`ValueKeys::derive`] reuses, for `text` that release 0.2.0 did not screen.
    pub(crate) fn derive_exact(text: &str) -> Self {
        Self::derive_exact_as(text, PartyKind::Name)
    }

    /// Derives the exact keys, and the bank of a plain IBAN.
    fn derive_exact_as(text: &str, kind: PartyKind) -> Self {
        let mut keys = ArrayVec::new();
        if let Some((exact_key, bank_key)) = identifiers::derive_plain_code_keys(text) {
            keys.push(exact_key);
            keys.extend(bank_key);
            return Self { keys, exact_count: 1, kind, reduced_key: None, is_plain_code: true };
        }
        keys.extend(ScreeningKey::derive_all(text, kind));
        Self { exact_count: keys.len(), keys, kind, reduced_key: None, is_plain_code: false }
    }

    /// The keys, from the most literal to the most general.
    pub fn keys(&self) -> &[ScreeningKey] {
        &self.keys
    }
}

/// Returns the exact and variant keys of a listed name, with repetitions.
pub fn expand_listed_name(name: &str, kind: EntryKind) -> Vec<ScreeningKey> {
    let mut keys = ScreeningKey::derive_for_listed_name(name).to_vec();
    if !keys.is_empty() {
        for name in list_encodings(name) {
            // The work is quadratic in the length, and no payment has a longer name.
            let end =
                name.char_indices().nth(MAX_PARTY_LENGTH).map_or(name.len(), |(offset, _)| offset);
            names::derive_listed_keys(&name[..end], kind, &mut keys);
        }
    }
    keys
}

/// Returns the exact and variant keys of a listed identifier, with repetitions.
pub fn expand_listed_identifier(identifier: &str) -> Vec<ScreeningKey> {
    let mut keys = ScreeningKey::derive_for_listed_identifier(identifier).to_vec();
    for identifier in list_encodings(identifier) {
        identifiers::derive_listed_keys(&identifier, &mut keys);
    }
    if !keys.is_empty() {
        let text = unify_characters(identifier);
        keys.extend(Embedded::find(&text).keys.into_iter().chain(derive_tail_keys(&text)));
    }
    keys
}

/// Returns the key by which other text that contains the BIC `identifier` matches it. A BIC with a digit
/// needs none.
pub fn derive_embedded_bic_key(identifier: &str) -> Option<ScreeningKey> {
    let text = unify_characters(identifier);
    // A BIC may start like a label, as `IMOQNLAAXXX` does.
    let literal_code = NormalizedText::new(&text).remove_punctuation();
    let code = identifiers::extract_code(&text.to_uppercase())
        .filter(|_| !crate::is_bic(text.trim().to_ascii_uppercase().as_bytes()))
        .unwrap_or(literal_code);
    let institution = code.as_identifier();
    // A name of 12 letters has the syntax of a terminal's address.
    let is_listed = || {
        expand_listed_identifier(identifier).contains(&ScreeningKey::from_normalized(institution))
    };
    (code.is_bic() && institution.iter().all(u8::is_ascii_alphabetic) && is_listed())
        .then(|| ScreeningKey::for_embedded_bic(institution))
}

/// Returns the keys by which the branches and accounts of a bank would match the listed `text`, if that has
/// the letters of a BIC and a space within one of its fields, as the name `ALI HASAN` has.
pub fn derive_misread_bank_keys(text: &str) -> Vec<ScreeningKey> {
    let code = NormalizedText::new(text);
    if !code.is_bic_or_name() || !splits_bic_field(text) {
        return Vec::new();
    }
    let institution = code.as_identifier();
    vec![
        ScreeningKey::for_any_branch(institution),
        ScreeningKey::for_bank(&institution[..4], &institution[4..6]),
    ]
}

/// Returns the parts of the address `line` that are screened for an identifier: the whole line if it has an
/// IBAN, an LEI, a wallet or the label of a BIC, and otherwise each word that may hold a BIC.
pub fn list_address_identifiers(line: &str) -> Vec<String> {
    // Other text makes a whole identifier an embedded one.
    let scan_text = |text: &str| Embedded::find(&format!("{text} A"));
    let text = unify_characters(line);
    let words = || text.split(|character: char| !character.is_alphanumeric());
    let has_label =
        words().any(|word| ["BIC", "SWIFT"].iter().any(|it| it.eq_ignore_ascii_case(word)));
    // `HIGH ST 12` has the groups of a BIC.
    let has_certain_bic = identifiers::find_all_bics(&text.to_ascii_uppercase())
        .iter()
        .any(|bic| !bic.as_bytes()[6..8].iter().all(u8::is_ascii_digit));
    let Embedded { keys, candidates, .. } = scan_text(&text);
    if !keys.is_empty() || has_certain_bic || (has_label && !candidates.is_empty()) {
        return vec![line.to_owned()];
    }
    let may_hold_bic = |word: &&str| {
        let code = word.to_ascii_uppercase();
        let is_capitalized = *word != code && *word != word.to_ascii_lowercase();
        let has_syntax = match word.contains(|character: char| character.is_ascii_digit()) {
            true => scan_text(word).candidates.iter().any(|it| it.0 == Rank::Bic),
            false => crate::is_bic(code.as_bytes()),
        };
        has_syntax && !is_capitalized && !is_common_word(code.as_bytes())
    };
    words().filter(may_hold_bic).map(str::to_owned).collect()
}

/// Returns the words of the address `line` that may hold an identifier by chance, in upper case.
pub fn list_address_words(line: &str) -> Vec<String> {
    let text = unify_characters(line);
    let words = text.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !derive_address_word_keys(word).is_empty()).map(str::to_uppercase).collect()
}

/// Returns the keys of the identifiers that may be in `word`. Unlike its exact key, they match no name.
pub(crate) fn derive_address_word_keys(word: &str) -> Vec<ScreeningKey> {
    // Other text makes a whole identifier an embedded one.
    let Embedded { keys, candidates, .. } =
        Embedded::find(&format!("{} A", unify_characters(word)));
    keys.into_iter().chain(candidates.into_iter().map(|it| it.1)).collect()
}

/// Returns `text` as published, which a payment may have copied and cut, and with unified characters.
fn list_encodings(text: &str) -> impl Iterator<Item = Cow<'_, str>> {
    std::iter::once(text.into()).chain(Some(unify_characters(text)).filter(|it| it != text))
}

/// Returns the keys that a policy must omit for `text` to pass in any field, with repetitions. A BIC
/// includes the accounts at its bank, and an account does not include its bank.
pub fn expand_exemption(text: &str) -> Vec<ScreeningKey> {
    let mut keys = expand_listed_identifier(text);
    keys.extend(derive_party_keys(text));
    let code = NormalizedText::new(text).remove_punctuation();
    let is_name = code.is_bic_or_name() && code.as_identifier() != code.as_name();
    keys.extend(derive_embedded_bic_key(text).filter(|_| !is_name));
    if !is_name && code.is_bic() {
        keys.push(ScreeningKey::for_bic_word(code.as_identifier()));
    }
    // A re-audit also evaluates the transactions of earlier releases.
    for kind in [PartyKind::Identifier, PartyKind::Name] {
        keys.extend(PartyKeys::derive(text, kind).keys);
    }
    let institution_keys = derive_institution_keys(text);
    keys.retain(|key| !institution_keys.contains(key));
    // The first 8 letters of a name with the syntax of a BIC are another party.
    if is_name {
        let prefix_keys = expand_listed_identifier(&String::from_utf8_lossy(code.as_identifier()));
        let party_keys = derive_party_keys(text);
        keys.retain(|key| party_keys.contains(key) || !prefix_keys.contains(key));
    }
    keys
}
