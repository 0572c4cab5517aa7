//! The names in a value that also has a place, a remark or another name.

use smallvec::SmallVec;

use super::given_names::{is_homonym, is_initial, parse_given_names};
use super::names::{
    has_business_term, is_distinctive_name, is_legal_form, is_particle, is_single_name,
};
use super::party_keys::unify_characters;
use super::words::Words;
use crate::normalization::has_byte;

/// Bounds the work for one value.
const MAX_SEPARATOR_COUNT: usize = 12;

/// A shorter number beside other text is more likely a postal code than an identifier.
pub(super) const MIN_NUMBER_DIGIT_COUNT: usize = 7;

/// The words that start another name.
pub(super) const NAME_MARKS: [&str; 10] =
    ["a.k.a.", "a/k/a", "aka", "c/o", "d/b/a", "dba", "f.k.a.", "f/k/a", "fka", "t/a"];

/// How a character separates two parts of a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Separator {
    /// May also precede given names, as in `Doe, Jane` and `DOE/JANE`.
    Comma,
    /// Is rare within a name.
    Dash,
    /// Is common within a name, as in `Jane Doe-Roe` and `Jane (Janie) Doe`.
    Inner,
}

/// Is `false` for most texts without a result of [`iter_separators`].
pub(super) fn may_have_separator(text: &str) -> bool {
    has_byte(text.as_bytes(), |byte| {
        !(byte.is_ascii_alphanumeric() | (byte == b' ') | (byte == b'.'))
    })
}

/// Returns the first of [`iter_separators`].
fn find_separators(text: &str) -> SmallVec<[(usize, usize, Separator); 4]> {
    if !may_have_separator(text) {
        return SmallVec::new();
    }
    iter_separators(text).take(MAX_SEPARATOR_COUNT).collect()
}

/// Returns the offsets at which each separator of `text` starts and ends.
pub(super) fn iter_separators(text: &str) -> impl Iterator<Item = (usize, usize, Separator)> {
    text.char_indices().filter_map(|(start, character)| {
        let end = start + character.len_utf8();
        let is_spaced = || text[..start].ends_with(' ') || text[end..].starts_with(' ');
        let separator = match character {
            '/' | '\\' | '-' if is_spaced() => Separator::Dash,
            '-' if text[..start].ends_with(char::is_numeric)
                && text[end..].starts_with(char::is_numeric) =>
            {
                return None;
            }
            ',' | '/' | '\\' | '،' | '、' => Separator::Comma,
            ';' | ':' | '|' | '–' | '—' | '\n' | '\t' => Separator::Dash,
            '-' | '(' | ')' | '[' | ']' => Separator::Inner,
            _ => return None,
        };
        Some((start, end, separator))
    })
}

fn is_number(word: &str) -> bool {
    word.bytes().filter(u8::is_ascii_digit).count() >= MIN_NUMBER_DIGIT_COUNT
}

/// Returns the words of `text` that may be an account or registration number.
pub(super) fn iter_numbers(text: &str) -> impl Iterator<Item = &str> {
    let words = if is_number(text) { text } else { "" }.split(|it| {
        matches!(it, ' ' | ',' | ';' | ':' | '(' | ')' | '[' | ']' | '|' | '\n' | '\r' | '\t')
    });
    words.filter(|word| is_number(word)).map(|it| it.trim_matches(|it: char| !it.is_alphanumeric()))
}

/// Returns `text` with unified characters, and with a semicolon wherever a line break, a number or one
/// of [`NAME_MARKS`] ends a name. `None` if it has none of them.
pub(super) fn insert_separators(text: &str) -> Option<String> {
    let is_mark = |word: &str| NAME_MARKS.iter().any(|mark| mark.eq_ignore_ascii_case(word));
    let has_break = has_byte(text.as_bytes(), |byte| matches!(byte, b'\n' | b'\r' | b'\t'));
    let ends_name = |word| is_mark(word) || is_number(word);
    let has_separator = has_break || (text.contains(' ') && text.split([' ']).any(ends_name));
    if !has_separator {
        return None;
    }
    let lines = text.replace(['\n', '\r', '\t'], " ; ");
    let unified_text = unify_characters(&lines);
    let words = unified_text.split_whitespace().flat_map(|word| match word {
        _ if is_mark(word) => vec![";"],
        _ if is_number(word) => vec![";", word, ";"],
        _ => vec![word],
    });
    let mut words = Vec::from_iter(words);
    words.dedup_by(|word, previous| *word == ";" && *previous == ";");
    Some(words.join(" "))
}

/// What the start of a value may be.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Start {
    /// The whole name of any party, as in `Example Ltd, London`.
    Name,
    /// A family name, or the whole name of a party that is no person: `Bosch, Juan` has the syntax of
    /// `Exampleflot, Ivan`, and `Doe, Roe and Poe` that of `Exampleflot, Oil and Gas`.
    SingleName,
}

/// Returns each [`Start::Name`] of `text`.
pub fn list_leading_names(text: &str) -> Vec<&str> {
    list_starts(text).into_iter().filter(|it| it.1 == Start::Name).map(|it| it.0).collect()
}

/// Returns each start of `text` that may be a whole name.
pub(super) fn list_starts(text: &str) -> Vec<(&str, Start)> {
    let separators = find_separators(text);
    let names = separators.iter().enumerate().filter_map(|(index, &(start, end, separator))| {
        let name = text[..start].trim();
        let next_separator = separators[index + 1..].iter().find(|it| it.2 != Separator::Inner);
        let next_part = text[end..next_separator.map_or(text.len(), |it| it.0)].trim();
        let has_words = name.contains(' ');
        // In `ACCT/17`, the slash is part of an identifier.
        let is_code = || {
            !text[start..].starts_with(',')
                && !text.contains(' ')
                && text.contains(char::is_numeric)
        };
        let is_single = || is_single_name(&Words::new(name));
        let start = match separator {
            _ if next_part.is_empty() || !name.contains(char::is_alphabetic) => None,
            Separator::Inner => (has_words && has_business_term(name)).then_some(Start::Name),
            _ if !has_words && (is_code() || !is_distinctive_name(name)) => None,
            Separator::Comma if is_given_names(next_part) => {
                Some(if is_single() { Start::SingleName } else { Start::Name })
            }
            Separator::Comma if !has_words && is_pair_of_partners(next_part) && is_single() => {
                Some(Start::SingleName)
            }
            _ => (!is_legal_form(next_part)).then_some(Start::Name),
        };
        Some((name, start?))
    });
    names.collect()
}

/// Returns the two parts of `text` if it has the syntax of `Doe, Jane` or `DOE/JANE`.
pub(super) fn split_inverted_name(text: &str) -> Option<(&str, &str)> {
    let mut separators = find_separators(text);
    separators.retain(|it| it.2 != Separator::Inner);
    let [(start, end, Separator::Comma)] = separators[..] else { return None };
    let (family_name, given_names) = (text[..start].trim(), text[end..].trim());
    let is_person = is_single_name(&Words::new(family_name))
        && !is_legal_form(given_names)
        && !text.contains(char::is_numeric);
    is_person.then_some((family_name, given_names))
}

/// Returns each later part of `text` that may be a name, as in `London, Example Ltd`. One word, or any
/// text without a business term after a comma, is more likely a place.
pub(super) fn list_trailing_names(text: &str) -> Vec<&str> {
    let mut separators = find_separators(text);
    separators.retain(|&mut (start, end, it)| it != Separator::Inner || &text[start..end] != "-");
    let ends = separators.iter().skip(1).map(|it| it.0).chain([text.len()]);
    let names = separators.iter().zip(ends).filter_map(|(&(offset, start, _), end)| {
        let name = text[start..end].trim();
        let may_be_place = text[offset..].starts_with([',', ')', ']']);
        (name.contains(' ')
            && is_distinctive_name(name)
            && (!may_be_place || has_business_term(name)))
        .then_some(name)
    });
    names.collect()
}

/// Whether `text` is like the end of `Doe, Roe and Poe`, and not one of the countries of that form.
pub(super) fn is_pair_of_partners(text: &str) -> bool {
    let mut words = text.split_whitespace();
    let is_any = |word: Option<&str>, terms: &[&str]| {
        terms.iter().any(|term| word.is_some_and(|it| it.eq_ignore_ascii_case(term)))
    };
    !is_any(words.next(), &["Antigua", "Bosnia", "Trinidad", "Turks"])
        && is_any(words.next(), &["and", "&"])
}

/// Whether `text` is known given names or one initial, with any titles, and with particles between them.
pub(super) fn is_given_names(text: &str) -> bool {
    let parse_untitled = || {
        let words =
            Words::new(text).remove_titles().remove_title_of_single_name().remove_last_title();
        let parse_words = |words: &Words| {
            parse_given_names(&Vec::from_iter(words.iter().map(String::from_utf8_lossy)).join(" "))
        };
        parse_words(&words).or_else(|| {
            let is_inner = |index| index > 0 && index + 1 < words.word_count();
            let names = words.filter(|index, word| !(is_inner(index) && is_particle(word)));
            parse_words(&names).filter(|_| !is_homonym(&words) && !text.contains('('))
        })
    };
    is_initial(text.trim_end_matches('.'))
        || parse_given_names(text).or_else(parse_untitled).is_some()
}
