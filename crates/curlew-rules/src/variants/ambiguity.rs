//! The names whose text does not show whether they are a person's. Screening keeps both readings, so that
//! no listed party passes. These functions find such names, and apply a type that the input states.

use super::names::{EntryKind, derive_single_name_key, is_particle, may_be_person};
use super::party_keys::{ValueKeys, derive_party_keys};
use super::remarks::{is_given_names, split_inverted_name};
use super::tables::TABLES;
use super::words::Words;
use super::{PartyKeys, expand_listed_name};
use crate::{PartyKind, ScreeningKey};

/// Why a listed name may fail an unrelated party.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NameAmbiguity {
    /// `Castillo S.A.` also matches `Castillo, Maria`.
    SingleName,
    /// `Example Star Ventures` has no type, and also matches without its middle word, as a person does.
    Untyped,
}

/// Returns the ambiguity of a `name` that is listed as `kind`.
pub fn find_name_ambiguity(name: &str, kind: EntryKind) -> Option<NameAmbiguity> {
    if kind == EntryKind::Person {
        return None;
    }
    if derive_single_name_key(name).is_some() {
        return Some(NameAmbiguity::SingleName);
    }
    (kind == EntryKind::Unknown && has_middle_word(name) && may_be_person(name))
        .then_some(NameAmbiguity::Untyped)
}

fn has_middle_word(name: &str) -> bool {
    !name.contains(',') && name.split_whitespace().count() > 2
}

/// Returns `Deutsche Bank` for `Deutsche Example Bank`: `name` without one word, if `name` has a business
/// term, and `listed_keys` match the result only because they also read `name` as a person's.
pub fn find_shortened_business_name(name: &str, listed_keys: &[ScreeningKey]) -> Option<String> {
    let is_business_term = |word: &[u8]| {
        let has_bank = word.windows(4).any(|part| part == b"BANK");
        (has_bank || TABLES.generic_words.contains(word))
            && !TABLES.personal_names.contains(word)
            && !is_particle(word)
    };
    // `General` in `General Jane Doe` is a title.
    if !has_middle_word(name) || !Words::new(name).remove_titles().iter().any(is_business_term) {
        return None;
    }
    let organization_keys = expand_listed_name(name, EntryKind::Organization);
    if listed_keys.iter().all(|key| organization_keys.contains(key)) {
        return None;
    }
    let words = Vec::from_iter(name.split_whitespace());
    let omit_word = |index| [&words[..index], &words[index + 1..]].concat().join(" ");
    (1..words.len()).map(omit_word).find(|shortened_name| {
        let keys = derive_party_keys(shortened_name);
        keys.iter().any(|key| listed_keys.contains(key))
            && !keys.iter().any(|key| organization_keys.contains(key))
    })
}

/// Returns `Doe Jane` for the `name` `Doe, Jane` of a party that is known to be a person. It lacks only the
/// candidates that take one part for a whole name, so it is the same payment in every release.
pub fn format_person_name(name: &str) -> Option<String> {
    let (family_name, given_names) = split_inverted_name(name).filter(|it| is_given_names(it.1))?;
    let joined_name = format!("{family_name} {given_names}");
    let [(former_keys, keys), (joined_former_keys, joined_keys)] =
        [name, &joined_name].map(|text| {
            let former_keys = PartyKeys::derive(text, PartyKind::Name);
            let keys = ValueKeys::derive(text, &former_keys);
            (former_keys.keys, keys)
        });
    let mut part_keys = vec![derive_single_name_key(family_name)?];
    // A particle makes `Maria del Carmen` a candidate. A slash may separate two parties.
    if name.contains(',') {
        part_keys.extend(derive_party_keys(given_names));
    }
    let is_kept =
        |key| part_keys.contains(&key) || joined_keys.candidates.iter().any(|it| it.1 == key);
    (former_keys == joined_former_keys
        && keys.base_keys == joined_keys.base_keys
        && keys.embedded_keys == joined_keys.embedded_keys
        && keys.candidates.iter().all(|it| is_kept(it.1)))
    .then_some(joined_name)
}
