//! Screens each part of a value, so that text beyond a separator does not hide a party.

use std::sync::LazyLock;

use smallvec::SmallVec;

use super::PartyKeys;
use super::given_names::{is_homonym, parse_given_names};
use super::names::{
    derive_company_key, derive_reduced_key, is_distinctive_name, is_legal_form, is_syllabic,
};
use super::party_keys::{Candidate, Rank, ValueKeys, unify_characters};
use super::remarks::{
    NAME_MARKS, Separator, is_given_names, is_pair_of_partners, iter_separators, may_have_separator,
};
use super::words::Words;
use crate::normalization::has_byte;
use crate::{PartyKind, ScreeningKey, is_screened};

/// Further spellings of [`NAME_MARKS`].
const OTHER_MARKS: [&str; 7] = ["a.k.a", "f.k.a", "c / o", "c/ o", "c /o", "care of", "℅"];

/// The mandatory breaks of Unicode Standard Annex 14, and the tab.
const LINE_BREAKS: [char; 8] =
    ['\n', '\r', '\t', '\u{b}', '\u{c}', '\u{85}', '\u{2028}', '\u{2029}'];

/// The most segments of one name, as in `Doe, Jane (Janie), Jr.`.
const MAX_SEGMENT_COUNT: usize = 4;

/// A shorter word after a comma or a dash is mostly an ordinary one, as in `Example Fund - Value`.
const MIN_WORD_LENGTH: usize = 7;

/// A shorter word with a digit is a house number or a postal code.
const MIN_CODE_LENGTH: usize = 6;

/// Appends the candidates of the parts of `text`.
pub(super) fn add_part_candidates(text: &str, candidates: &mut Vec<Candidate>) {
    if !has_byte(text.as_bytes(), |byte| !byte.is_ascii_alphanumeric()) {
        return;
    }
    // Unification turns a line break into a space.
    let lines = text.contains(LINE_BREAKS).then(|| text.replace(LINE_BREAKS, ";"));
    let text = &*unify_characters(lines.as_deref().unwrap_or(text));
    let parts = split_parts(text);
    for &(part, follows_mark) in &parts {
        let part = remove_line_number(if parts.len() > 1 { trim_part(part) } else { part });
        if part.len() < text.len() && is_screened(part) {
            let name_key = derive_reduced_key(part).filter(|_| follows_mark);
            candidates.extend(name_key.map(|key| (Rank::Probable, key)));
            let keys = ValueKeys::derive_whole(part, &PartyKeys::derive_exact(part));
            candidates.extend(keys.into_keys().into_iter().map(|key| (Rank::Possible, key)));
        }
        add_segment_candidates(part, candidates);
    }
    if text.contains('@') {
        let words = text.split(|it: char| it.is_whitespace() || ",;:|/()[]<>".contains(it));
        let addresses = words.filter(|word| word.contains('@'));
        let keys = addresses.map(ScreeningKey::from_name);
        candidates.extend(keys.map(|key| (Rank::Probable, key)));
    }
}

/// Splits `text` wherever another value certainly starts, and returns whether each part follows a mark such as `c/o`.
fn split_parts(text: &str) -> SmallVec<[(&str, bool); 2]> {
    let (mut parts, mut start, mut follows_mark, mut is_word_start) =
        (SmallVec::new(), 0, false, true);
    for (offset, character) in text.char_indices() {
        if offset >= start {
            let is_entity = || text[..offset].to_ascii_lowercase().ends_with("&amp");
            let mark_length = is_word_start.then(|| measure_mark(text, offset)).flatten();
            let is_separator = character == '|' || (character == ';' && !is_entity());
            if let Some(length) = mark_length.or(is_separator.then_some(1)) {
                parts.push((&text[start..offset], follows_mark));
                (start, follows_mark) = (offset + length, mark_length.is_some());
            }
        }
        is_word_start = !character.is_alphanumeric();
    }
    parts.push((&text[start..], follows_mark));
    parts
}

/// Returns the length of the mark that starts at `offset` of `text`.
fn measure_mark(text: &str, offset: usize) -> Option<usize> {
    static IS_MARK_START: LazyLock<[[bool; 256]; 2]> = LazyLock::new(|| {
        let mut tables = [[false; 256]; 2];
        for mark in NAME_MARKS.iter().chain(&OTHER_MARKS) {
            tables.iter_mut().zip(mark.bytes()).for_each(|(it, byte)| it[usize::from(byte)] = true);
        }
        tables
    });
    let start = text.as_bytes()[offset..].first_chunk::<2>()?.map(|it| it.to_ascii_lowercase());
    if !IS_MARK_START.iter().zip(start).all(|(table, byte)| table[usize::from(byte)]) {
        return None;
    }
    NAME_MARKS.iter().chain(&OTHER_MARKS).find_map(|mark| {
        let (word, rest) = text[offset..].split_at_checked(mark.len())?;
        if !word.eq_ignore_ascii_case(mark) {
            return None;
        }
        // `Aka` and a leading `AKA` are names.
        let is_name = mark.bytes().all(|byte| byte.is_ascii_alphabetic())
            && (offset == 0 || (word != *mark && word.contains(char::is_lowercase)));
        let ends_word = !word.ends_with(char::is_alphabetic)
            || !rest.starts_with(char::is_alphanumeric)
            || (word.ends_with("/o") && rest.starts_with(char::is_uppercase));
        (ends_word && !is_name).then_some(mark.len())
    })
}

/// Returns `part` without the punctuation that belongs to its neighbours, as in `(c/o Jane Doe)`.
fn trim_part(part: &str) -> &str {
    let part = part.trim_start_matches(|it| " ,:.-–—/)]".contains(it));
    let part = part.trim_end_matches(|it| " ,:-–—/([".contains(it));
    if part.contains(['(', '[']) { part } else { part.trim_end_matches([')', ']']) }
}

/// An MT message numbers the lines of a party, as in `1/Example Ltd`.
fn remove_line_number(line: &str) -> &str {
    match line.as_bytes() {
        [b'1'..=b'8', b'/', ..] if !line[2..].starts_with(char::is_numeric) => &line[2..],
        _ => line,
    }
}

fn is_code(text: &str) -> bool {
    text.len() >= MIN_CODE_LENGTH && !text.contains(' ') && text.contains(char::is_numeric)
}

/// Appends the names that start after a comma, a dash, a colon, a slash or a bracket of `text`. Those also
/// occur within one name, so its given names and its legal form are no names of their own.
fn add_segment_candidates(text: &str, candidates: &mut Vec<Candidate>) {
    let is_hyphen = |&(start, end, it): &(usize, usize, Separator)| {
        it == Separator::Inner && &text[start..end] == "-"
    };
    if !may_have_separator(text) {
        return;
    }
    let separators = Vec::from_iter(iter_separators(text).filter(|it| !is_hyphen(it)));
    let get_end = |index: usize| separators.get(index).map_or(text.len(), |it| it.0);
    let get_segment = |index: usize| text[separators[index].1..get_end(index + 1)].trim();
    for (index, &(offset, start, separator)) in separators.iter().enumerate() {
        let segment = get_segment(index);
        let continues_name = || {
            separator == Separator::Comma
                && !segment.contains(is_syllabic)
                && (is_given_names(segment) || is_pair_of_partners(segment))
        };
        if text[offset..].starts_with([')', ']']) || is_legal_form(segment) || continues_name() {
            continue;
        }
        for next in index + 1..=separators.len().min(index + MAX_SEGMENT_COUNT) {
            let (name, rest) = text[start..].split_at(get_end(next) - start);
            let has_next = next < separators.len() && !get_segment(next).is_empty();
            let ends_remark = rest.starts_with([')', ']']) && !name.contains(['(', '[']);
            // `Acme` in `London, Acme, Inc.` and `Moscow` in `Acme (Moscow) Trading` are no whole names.
            if !(has_next && (ends_remark || is_legal_form(get_segment(next)))) {
                add_name(name.trim(), candidates);
            }
            if ends_remark {
                break;
            }
        }
    }
}

/// One word is more often a town or a product than a party, and vessels and aliases have such names. It
/// therefore matches only an organization, as it would with the legal form `Co`. A known town or given name is no party.
fn add_name(name: &str, candidates: &mut Vec<Candidate>) {
    let mut add_key = |key| candidates.push((Rank::Possible, key));
    let words = Words::new(name);
    if is_homonym(&words) || (words.word_count() == 1 && parse_given_names(name).is_some()) {
        return;
    }
    if is_code(name) && name.contains(char::is_alphabetic) {
        ScreeningKey::derive_all(name, PartyKind::Name).into_iter().for_each(add_key);
    } else if words.word_count() > 1 || name.contains(is_syllabic) {
        if is_distinctive_name(name) || name.contains(is_syllabic) {
            derive_reduced_key(name)
                .into_iter()
                .chain([ScreeningKey::from_name(name)])
                .for_each(add_key);
        }
    } else if words.count_characters() >= MIN_WORD_LENGTH
        && is_distinctive_name(name)
        && let Some(key) = derive_company_key(name)
    {
        add_key(key);
    }
}
