//! The variants of names.
//!
//! What a payment adds to a name has too many spellings to list, so the payment removes it:
//! [`derive_reduced_key`]. What a payment omits cannot be restored, so the list omits it too:
//! [`derive_listed_keys`].

use std::collections::BTreeSet;

use super::given_names::{is_patronymic, parse_given_names};
use super::tables::{Family, TABLES};
use super::words::{LegalForm, Words};
use crate::ScreeningKey;
use crate::normalization::NormalizedText;

/// The characters in a name line of a SWIFT MT or Fedwire message.
const LINE_LENGTH: usize = 35;

/// Unrelated companies share shorter names, so those match only within one of [`Family::ROOTS`].
const MIN_UNIQUE_LENGTH: usize = 8;

/// Companies of many countries share initials of this length, so those match only within a
/// [`Family`].
const MAX_INITIALS_LENGTH: usize = 3;

/// A listed name of this length without a legal form matches no name that has one.
const MAX_ACRONYM_LENGTH: usize = 4;

const PATRONYMIC_ENDINGS: [&str; 4] = ["VICH", "VNA", "ВИЧ", "ВНА"];

/// The articles and prepositions that belong to the next part of a person's name.
const PARTICLES: &str = "AB ABD ABDUL ABO ABOU ABU AD AF AG AIT AL AN AP AR AS ASH AT AZ BEN BIN \
    BINT BINTE BINTI DA DAL DALLA DAS DE DEGLI DEI DEL DELLA DELLE DEN DER DES DI DO DOS DU EL I IBN \
    IN LA LAS LE LO LOS MAC MC OULD TEN TER UL UR VAN VOM VON Y ZU";

/// The generational suffixes that are no salutation.
const GENERATIONS: [&str; 14] = [
    "2ND", "3RD", "4TH", "5TH", "II", "III", "IV", "V", "VI", "JNR", "JUNIOR", "SENIOR", "SNR",
    "SR",
];

/// Any generic word of this length may be a family name, as `Bank` is.
const MAX_SHORT_WORD_LENGTH: usize = 6;

/// Bounds the titles, and the particles, of one name that are also read as given names.
const MAX_AMBIGUOUS_WORD_COUNT: usize = 4;

/// What a list declares the bearer of a name to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum EntryKind {
    /// A natural person.
    Person,
    /// A company or another organization.
    Organization,
    /// A vessel or an aircraft.
    Vehicle,
    /// The list does not say.
    #[default]
    Unknown,
}

/// A name without its legal forms, titles and bracketed remarks.
struct ReducedName {
    words: Words,
    family: Option<Family>,
}

impl ReducedName {
    fn new(name: &str) -> Self {
        let is_truncated = fills_line(name);
        let reduce_text = |text: &str| {
            let words = Words::new(text);
            Self::from_words(&words, &words.find_legal_forms(is_truncated))
        };
        (remove_brackets(name).map(|text| reduce_text(&text)))
            .filter(|reduced| reduced.words.is_distinctive())
            .unwrap_or_else(|| reduce_text(name))
    }

    /// `forms` are the legal forms among `words`.
    fn from_words(words: &Words, mut forms: &[LegalForm]) -> Self {
        let mut remainder = words.remove_legal_forms(forms);
        // In `APS Holdings Ltd`, the initials that spell a legal form are the name.
        if let [(first, _), .., (last, _)] = forms
            && (first.start, last.end) == (0, words.word_count())
            && remainder.word_count() <= 1
            && !remainder.is_distinctive()
        {
            forms = &forms[1..];
            remainder = words.remove_legal_forms(forms);
        }
        let family = forms.iter().map(|&(_, family)| family).min();
        let untitled = remainder.remove_titles().remove_salutations();
        let is_title_removed = family.is_none() || untitled.is_distinctive();
        Self { words: if is_title_removed { untitled } else { remainder }, family }
    }

    /// A name with a legal form has a key in another domain than names, so `Petra GmbH` matches no
    /// person or vessel called Petra.
    fn derive_key(&self) -> Option<ScreeningKey> {
        if self.words.as_bytes().iter().all(u8::is_ascii_digit) {
            return None;
        }
        let Some(family) = self.family else { return Some(derive_name_key(&self.words)) };
        let words = self.words.filter(|_, word| !matches!(word, b"AND" | b"UND" | b"THE"));
        let scope = if words.count_characters() <= MAX_INITIALS_LENGTH {
            1 + family as u8
        } else if words.is_distinctive() && words.count_characters() >= MIN_UNIQUE_LENGTH {
            0
        } else {
            1 + family.to_root() as u8
        };
        Some(ScreeningKey::for_organization(scope, words.as_bytes()))
    }
}

fn derive_name_key(words: &Words) -> ScreeningKey {
    ScreeningKey::from_normalized(NormalizedText::from_bytes(words.as_bytes()).as_name())
}

/// Returns the key of `name` without its legal forms, titles and bracketed remarks.
pub(super) fn derive_reduced_key(name: &str) -> Option<ScreeningKey> {
    // An MT message numbers the line of a name.
    let name = name.strip_prefix("1/").unwrap_or(name);
    // An export from XML or HTML may leave an ampersand escaped.
    let unescaped = name.contains(';').then(|| name.replace("&amp;", "&").replace("&AMP;", "&"));
    let mut reduced = ReducedName::new(unescaped.as_deref().unwrap_or(name));
    // A list does not do this, because the vessel `Captain Nikolas` is not `Nikolas`.
    if reduced.family.is_none() && name.split_whitespace().count() <= 2 {
        reduced.words = reduced.words.remove_title_of_single_name();
    }
    reduced.derive_key()
}

/// Returns the key that `name` would have with the legal form `Co`, which matches no person or vessel.
pub(super) fn derive_company_key(name: &str) -> Option<ScreeningKey> {
    ReducedName { words: Words::new(name), family: Some(Family::Company) }.derive_key()
}

/// Returns [`ScreeningKey::for_single_name`] if `name` without its legal forms could be one family name.
pub(super) fn derive_single_name_key(name: &str) -> Option<ScreeningKey> {
    let words = ReducedName::new(name).words;
    (words.is_distinctive() && is_single_name(&words))
        .then(|| ScreeningKey::for_single_name(words.as_bytes()))
}

/// Whether `words` are one word with any particles, as `de Doe` is.
pub(super) fn is_single_name(words: &Words) -> bool {
    words.iter().filter(|word| !is_particle(word)).count() <= 1
}

/// Whether `text` has a legal form or a word such as `Bank` or `Trading`.
pub fn has_business_term(text: &str) -> bool {
    let words = Words::new(text);
    words.count_generic_words() > 0 || !words.find_legal_forms(false).is_empty()
}

/// Whether `text` could identify a party without its legal forms, unlike `Commercial Bank Ltd`.
pub fn is_distinctive_name(text: &str) -> bool {
    ReducedName::new(text).words.is_distinctive()
}

/// Whether `text` has only legal forms, as the end of `Acme, Inc.` does.
pub(super) fn is_legal_form(text: &str) -> bool {
    let words = Words::new(text);
    words.remove_legal_forms(&words.find_legal_forms(false)).word_count() == 0
}

/// Whether `name` may continue on another line: it fills a line, or is only a legal form.
pub fn is_incomplete_name(name: &str) -> bool {
    fills_line(name) || ReducedName::new(name).words.word_count() == 0
}

/// A name that is truncated after a space is one character shorter than a line.
fn fills_line(name: &str) -> bool {
    (LINE_LENGTH - 1..=LINE_LENGTH).contains(&name.trim().chars().count())
}

/// Appends the keys of the variants of a listed `name` to `keys`.
pub(super) fn derive_listed_keys(name: &str, kind: EntryKind, keys: &mut Vec<ScreeningKey>) {
    let mut spellings = vec![name.to_owned(), join_words(name.split_whitespace())];
    spellings.dedup();
    spellings.extend(
        remove_brackets(name).filter(|text| is_distinctive_name(text) || ends_with_acronym(name)),
    );
    for index in 0..spellings.len() {
        spellings.extend(swap_conjunctions(&spellings[index]));
    }
    for spelling in &spellings {
        add_spelling(spelling, keys);
        if spelling.contains([',', '.', '"', '«', '“']) {
            let unpunctuated = spelling.replace([',', '.', '"', '«', '»', '“', '”'], "");
            keys.extend(truncate_name(&unpunctuated).map(ScreeningKey::from_name));
        }
        if kind != EntryKind::Person {
            keys.extend(derive_single_name_key(spelling));
        }
        if matches!(kind, EntryKind::Organization | EntryKind::Unknown) {
            add_organization(spelling, keys);
        }
        if kind == EntryKind::Person
            || (kind == EntryKind::Unknown && [name, spelling].into_iter().any(may_be_person))
        {
            add_person(spelling, kind, keys);
        }
        if matches!(kind, EntryKind::Person | EntryKind::Unknown)
            && let Some((family_name, given_names)) = spelling.split_once(',')
            && (kind == EntryKind::Person
                || is_distinctive_name(given_names)
                || (!has_business_term(given_names) && !given_names.contains(char::is_numeric)))
        {
            // A family name may have a business term or one letter, as in `Doe West, Jane`.
            keys.push(derive_name_key(&Words::new(&format!("{given_names} {family_name}"))));
        }
    }
}

/// Adds the keys of a payment that has `name`, in full or truncated.
fn add_spelling(name: &str, keys: &mut Vec<ScreeningKey>) {
    keys.extend([ScreeningKey::from_name(name), derive_name_key(&Words::new(name))]);
    let reduced = ReducedName::new(name);
    if reduced.family.is_some() || reduced.words.is_distinctive() {
        keys.extend(reduced.derive_key());
    }
    if let Some(line) = truncate_name(name) {
        keys.extend([ScreeningKey::from_name(line), derive_name_key(&Words::new(line))]);
    }
}

fn add_organization(name: &str, keys: &mut Vec<ScreeningKey>) {
    let words = Words::new(name);
    let forms = words.find_legal_forms(false);
    let remainder = words.remove_legal_forms(&forms);
    let mut reduced = ReducedName::from_words(&words, &forms);
    if remainder.is_distinctive() {
        keys.push(derive_name_key(&remainder));
        // A payment may omit one form of several.
        keys.extend(forms.chunks(1).map(|form| derive_name_key(&words.remove_legal_forms(form))));
    }
    keys.extend(reduced.family.and_then(|_| reduced.derive_key()));
    let is_word =
        reduced.words.is_distinctive() && reduced.words.count_characters() > MAX_ACRONYM_LENGTH;
    // A payment may add the form that the list omits, and may call any organization a company.
    let families: &[Family] = match reduced.family {
        None | Some(Family::Corporation | Family::Company) if is_word => &Family::ROOTS,
        Some(Family::Corporation | Family::Company) => &[Family::Corporation, Family::Company],
        Some(_) if is_word => &[Family::Company],
        _ => &[],
    };
    for &family in families {
        reduced.family = Some(family);
        keys.extend(reduced.derive_key());
    }
    // A payment that omits the first form, or abbreviates it before the name, is truncated at another
    // character. There is one abbreviation of each length.
    let Some((indices, _)) = forms.first() else { return };
    let word_count = words.word_count() - if indices.start == 0 { indices.end } else { 0 };
    let mut suffixes = std::iter::successors(Some(name), |text| Some(text.split_once(' ')?.1));
    let rest = suffixes.find(|rest| Words::new(rest).word_count() <= word_count);
    for abbreviation in ["", "AO ", "LLC ", "PJSC "] {
        add_reduced_line(&format!("{abbreviation}{}", rest.unwrap_or_default()), keys);
    }
}

/// Adds the key of the first line of `text`, if `text` fills a line.
fn add_reduced_line(text: &str, keys: &mut Vec<ScreeningKey>) {
    if text.chars().count() >= LINE_LENGTH - 1 {
        let reduced = ReducedName::new(truncate_name(text).unwrap_or(text));
        keys.extend(reduced.derive_key().filter(|_| reduced.words.is_distinctive()));
    }
}

/// Whether `name` has no business term other than particles, initials, titles, terms that may be
/// personal names, as in `Jane West`, and a family name of one word, as in `Trading, Jane`.
pub fn may_be_person(name: &str) -> bool {
    let all_words = Words::new(name);
    let is_generic = all_words.count_generic_words() == all_words.word_count();
    let is_personal_name = |word: &[u8]| !is_generic && TABLES.personal_names.contains(word);
    let remove_particles = |text| Words::new(text).filter(|_, word| !is_particle(word));
    let is_personal = |text: &str| {
        let words = Words::new(text);
        // At either end of a name without a comma, `AG` is a legal form.
        let is_name_part = |(indices, _): &LegalForm| {
            let iter_form = || words.iter().take(indices.end).skip(indices.start);
            let is_inner =
                (indices.start > 0 || name.contains(',')) && indices.end < words.word_count();
            let is_affix = |word| is_particle(word) || (word.len() == 1 && indices.start > 0);
            (is_inner && iter_form().all(is_affix)) || iter_form().all(is_personal_name)
        };
        let is_family_name = |index: usize, word: &[u8]| {
            let has_given_names =
                || text.split_once(' ').and_then(|it| parse_given_names(it.1)).is_some();
            !is_generic
                && word.len() <= MAX_SHORT_WORD_LENGTH
                && (index + 1 == words.word_count() || (index == 0 && has_given_names()))
        };
        let other_words = words.filter(|index, word| {
            !is_particle(word) && !is_personal_name(word) && !is_family_name(index, word)
        });
        other_words.count_generic_words() == 0
            && words.find_legal_forms(false).iter().all(is_name_part)
    };
    is_personal(name)
        || is_personal(&remove_title_words(name))
        || name.split_once(',').is_some_and(|(family_name, given_names)| {
            let has_one_word = |text| remove_particles(text).word_count() <= 1;
            // `Doe, Sue` has a legal form, which unlike that of `Acme, Inc.` is written as a name.
            let is_word = given_names.trim().chars().skip(1).all(char::is_lowercase);
            has_one_word(family_name) && (is_personal(given_names) || is_word)
        })
}

pub(super) fn is_particle(normalized_word: &[u8]) -> bool {
    PARTICLES.split(' ').any(|particle| particle.as_bytes() == normalized_word)
}

/// Returns `name` as written, without its titles.
fn remove_title_words(name: &str) -> String {
    retain_words(name, &Words::new(name).remove_titles().remove_salutations())
}

/// Returns `name` as written, without the parts that have none of `kept_words`.
fn retain_words(name: &str, kept_words: &Words) -> String {
    let is_name_part =
        |part: &&str| Words::new(part).iter().any(|word| kept_words.iter().any(|it| it == word));
    let parts = name.split(',').map(|it| join_words(it.split_whitespace().filter(is_name_part)));
    Vec::from_iter(parts.filter(|part| !part.is_empty())).join(", ")
}

/// Returns `name` with each particle in capitals, joined by a hyphen to the word that it belongs to:
/// `VAN-DER-Doe, Jane` for `van der Doe, Jane` and for `Doe, Jane van der`. The first `skipped_count`
/// particles stay separate words, as the given name in `Ben van der Doe` must.
fn attach_particles(name: &str, skipped_count: usize) -> String {
    let mut particle_count = 0;
    let mut words = Vec::from_iter(name.split_whitespace().map(|word| {
        let is_prefix = is_particle(Words::new(word).as_bytes()) && !word.ends_with([',', '.']);
        particle_count += usize::from(is_prefix);
        (word, is_prefix && particle_count > skipped_count)
    }));
    if name.contains(',') {
        let trailing_count = words.iter().rev().take_while(|(_, is_prefix)| *is_prefix).count();
        words.rotate_right(trailing_count);
    }
    let (last_word, _) = words.pop().unwrap_or_default();
    let format_word = |(word, is_prefix): (&str, bool)| match is_prefix {
        true => format!("{}-", word.to_uppercase()),
        false => format!("{word} "),
    };
    String::from_iter(words.into_iter().map(format_word)) + last_word
}

/// Returns `name` from each of its leading titles on, since `Imam` in `Dr. Imam Karl Doe`
/// may be a given name. Omits the salutations after it.
fn list_titled_readings(name: &str) -> Vec<String> {
    let words = Words::new(name);
    let title_count = words.word_count() - words.remove_titles().word_count();
    let suffixes = std::iter::successors(Some(name), |text| Some(text.split_once(' ')?.1));
    let starts_with_title =
        |text: &&str| Words::new(text).word_count() + title_count > words.word_count();
    let readings = suffixes.take_while(starts_with_title).take(MAX_AMBIGUOUS_WORD_COUNT);
    readings.map(|text| retain_words(text, &Words::new(text).remove_salutations())).collect()
}

fn is_generation(normalized_word: &[u8]) -> bool {
    GENERATIONS.iter().any(|it| it.as_bytes() == normalized_word)
}

/// Returns `name` without its generational suffix, and with that suffix joined to the family name.
fn list_generation_readings(name: &str) -> Vec<String> {
    let words = Words::new(name).filter(|index, word| index == 0 || !is_generation(word));
    let joined = (name.rsplit_once(' '))
        .filter(|(_, suffix)| is_generation(Words::new(suffix).as_bytes()))
        .map(|(rest, suffix)| {
            format!("{}-{}", rest.trim_end_matches(','), suffix.trim_end_matches('.'))
        });
    joined.into_iter().chain([retain_words(name, &words)]).collect()
}

/// Adds the variants of `name` with and without its titles, and with its particles separate and
/// attached, since a title or a particle may also be a given name. Adds `name` truncated after a title
/// too.
fn add_person(name: &str, kind: EntryKind, keys: &mut Vec<ScreeningKey>) {
    // One title of each length.
    for title in ["MR", "MRS", "PROF", "PROF."] {
        add_reduced_line(&format!("{title} {name}"), keys);
    }
    let mut readings = BTreeSet::from([name.to_owned()]);
    let untitled = remove_title_words(name);
    let texts = [list_titled_readings(name), list_generation_readings(&untitled), vec![untitled]];
    let mut texts = texts.concat();
    if kind == EntryKind::Unknown {
        texts.extend(Vec::from_iter(texts.iter().filter_map(|text| separate_initials(text))));
    }
    for text in texts {
        readings.extend((0..=MAX_AMBIGUOUS_WORD_COUNT).map(|count| attach_particles(&text, count)));
        readings.insert(text);
    }
    for reading in &readings {
        let mut splits = Vec::from([true, false].map(|it| split_person_name(reading, it)));
        if kind == EntryKind::Unknown {
            splits.extend(list_positional_splits(reading, keys));
        }
        splits.sort_unstable();
        splits.dedup();
        splits.into_iter().for_each(|split| add_name_parts(split, keys));
    }
}

/// Returns `name` with `K. L.` for a later word such as `KL`, if it has one among words in lower case.
fn separate_initials(name: &str) -> Option<String> {
    let format_word = |(index, word): (usize, &str)| {
        let is_initials = index > 0
            && word.chars().all(char::is_uppercase)
            && word.chars().count() <= MAX_INITIALS_LENGTH
            && !is_generation(word.as_bytes());
        match is_initials {
            true => Vec::from_iter(word.chars().map(|letter| format!("{letter}."))).join(" "),
            false => word.to_owned(),
        }
    };
    let text = Vec::from_iter(name.split_whitespace().enumerate().map(format_word)).join(" ");
    (name.contains(char::is_lowercase) && text != name).then_some(text)
}

/// Returns the given names and the family name if that is the last word of `name` or its first, unless
/// a comma, or a word in capitals at the other end, shows that it is not. Adds the key of the given names
/// before a first word that is likely one of them too, as in `Kim Jong Un`.
fn list_positional_splits<'a>(
    name: &'a str,
    keys: &mut Vec<ScreeningKey>,
) -> Vec<(Vec<&'a str>, String)> {
    let words = Vec::from_iter(name.split_whitespace());
    let has_other_text = name.contains(|it: char| it.is_numeric() || ",:(/".contains(it));
    let ([first_word, second_word, .., last_word], false) = (&words[..], has_other_text) else {
        return Vec::new();
    };
    let is_marked = |word: &str| {
        name.contains(char::is_lowercase)
            && word.chars().filter(|it| it.is_uppercase()).count() > MAX_INITIALS_LENGTH
    };
    let has_patronymic = |word: &str| is_patronymic(&word.to_lowercase());
    let mut splits = Vec::new();
    if !is_marked(first_word) && !has_patronymic(last_word) {
        splits.push((words[..words.len() - 1].to_vec(), (*last_word).to_owned()));
    }
    if !is_marked(last_word) && !has_patronymic(second_word) {
        match parse_given_names(&format!("{first_word} {second_word}")) {
            Some(_) => keys.push(derive_name_key(&Words::new(&format!(
                "{} {first_word}",
                words[1..].join(" ")
            )))),
            None => splits.push((words[1..].to_vec(), (*first_word).to_owned())),
        }
    }
    // Two family names, as in `Jane Mary Doe Roe`, of which a payment may omit the second.
    if let [_, _, _, _, ..] = words[..] {
        for (given_names, family_names) in
            [words.split_at(words.len() - 2), (&words[2..], &words[..2])]
        {
            if parse_given_names(&given_names.join(" ")).is_some() {
                splits.push((given_names.to_vec(), family_names.join(" ")));
                splits.push((given_names.to_vec(), family_names[0].to_owned()));
            }
        }
    }
    splits
}

/// Adds a person's `name` in both orders: with all, all but one and none of its middle names, and with
/// middle initials.
fn add_name_parts((given_names, family_name): (Vec<&str>, String), keys: &mut Vec<ScreeningKey>) {
    let [first_name, middle_names @ ..] = &given_names[..] else { return };
    let is_initial =
        |part: &&str| Words::new(part).count_characters() < 2 && !part.contains(is_syllabic);
    if [*first_name, &family_name].iter().any(is_initial) {
        return;
    }
    let mut add_parts = |parts: [&str; 3]| {
        let words = Words::new(&parts.join(" "));
        // `Oil Bank` is what remains of many names, and nobody's own.
        let is_personal = |word| TABLES.personal_names.contains(word) || is_particle(word);
        if words.count_generic_words() < words.word_count() || words.iter().all(is_personal) {
            keys.push(derive_name_key(&words));
        }
    };
    let omit_name = |index| [&middle_names[..index], &middle_names[index + 1..]].concat().join(" ");
    let selections = (0..middle_names.len()).map(omit_name);
    for selection in selections.chain([String::new(), middle_names.join(" ")]) {
        add_parts([first_name, &selection, &family_name]);
        add_parts([&family_name, first_name, &selection]);
    }
    let initials =
        middle_names.iter().filter_map(|name| name.chars().find(|letter| letter.is_alphabetic()));
    for initial_count in [1, middle_names.len()] {
        let initials = String::from_iter(initials.clone().take(initial_count));
        add_parts([first_name, &initials, &family_name]);
        add_parts([&family_name, first_name, &initials]);
    }
}

/// Whether `letter` is of a script in which one character is a whole name, such as Han.
pub(super) fn is_syllabic(letter: char) -> bool {
    letter.is_alphabetic()
        && matches!(letter, '\u{2e80}'..='\u{a4cf}' | '\u{f900}'..='\u{faff}' | '\u{20000}'..)
}

/// Returns the given names and the family name. That precedes a comma, or is the only part in
/// capitals, or precedes a first name with a patronymic, or else is the last word. Unless `is_strict`,
/// one letter or a word without case is in capitals too: `E` in `Jane DOE E SILVA` is no initial.
fn split_person_name(name: &str, is_strict: bool) -> (Vec<&str>, String) {
    if let Some((family_name, given_names)) = name.split_once(',') {
        return (given_names.split_whitespace().collect(), family_name.to_owned());
    }
    let is_in_capitals = |word: &&str| {
        !word.contains(char::is_lowercase)
            && !word.ends_with('.')
            && (!is_strict || (word.contains(char::is_uppercase) && word.chars().count() > 1))
    };
    let (capitals, given_names): (Vec<_>, Vec<_>) =
        name.split_whitespace().partition(is_in_capitals);
    // A name in capitals may have a prefix in lower case, as in `McDOE`.
    let is_given_name = |word: &&str| {
        !is_strict || word.chars().rfind(|it| it.is_alphabetic()).is_some_and(char::is_lowercase)
    };
    if given_names.iter().any(is_given_name) && !capitals.is_empty() {
        return (given_names, capitals.join(" "));
    }
    let mut words: Vec<_> = name.split_whitespace().collect();
    let uppercase_name = name.to_uppercase();
    if words.len() == 3
        && PATRONYMIC_ENDINGS.iter().any(|ending| {
            uppercase_name.ends_with(ending) && !words[1].to_uppercase().ends_with(ending)
        })
    {
        words.rotate_left(1);
    }
    let family_name = words.pop().unwrap_or_default().to_owned();
    (words, family_name)
}

/// Returns the first [`LINE_LENGTH`] characters of `name`, if it has more.
fn truncate_name(name: &str) -> Option<&str> {
    name.char_indices().nth(LINE_LENGTH).map(|(offset, _)| &name[..offset])
}

/// Returns `name` without the text in brackets, if it has any.
fn remove_brackets(name: &str) -> Option<String> {
    name.contains(['(', '[']).then(|| {
        let mut depth = 0_usize;
        let blank_brackets = |character| {
            depth += usize::from(matches!(character, '(' | '['));
            let replacement = if depth == 0 { character } else { ' ' };
            depth = depth.saturating_sub(matches!(character, ')' | ']').into());
            replacement
        };
        join_words(String::from_iter(name.chars().map(blank_brackets)).split_whitespace())
    })
}

/// Whether `name` ends with its own abbreviation, as `Special Industries Group (SIG)` does. The rest
/// is then the whole name, however generic.
fn ends_with_acronym(name: &str) -> bool {
    name.strip_suffix(')').and_then(|text| text.rsplit_once('(')).is_some_and(|(text, acronym)| {
        let initials = text.split_whitespace().filter_map(|word| word.chars().next());
        String::from_iter(initials).eq_ignore_ascii_case(acronym)
    })
}

/// Returns `name` with `and` for each `&`, and with `&` for each `and`, where those differ from it.
fn swap_conjunctions(name: &str) -> Vec<String> {
    let is_conjunction = |word: &str| word.eq_ignore_ascii_case("and");
    let spelled =
        name.contains('&').then(|| join_words(name.replace('&', " and ").split_whitespace()));
    let words = name.split_whitespace().map(|word| if is_conjunction(word) { "&" } else { word });
    let abbreviated = name.split_whitespace().any(is_conjunction).then(|| join_words(words));
    spelled.into_iter().chain(abbreviated).collect()
}

fn join_words<'a>(words: impl Iterator<Item = &'a str>) -> String {
    Vec::from_iter(words).join(" ")
}
