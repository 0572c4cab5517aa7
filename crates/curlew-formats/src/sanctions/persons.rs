//! Recognizes the lines of a plain list that name a person.
//!
//! `Bosch, Juan` has the syntax of `Exampleflot, Moscow`, and `MARTINEZ, Ivo` that of `SABRRUMM, Moscow`,
//! so only a vocabulary distinguishes them. A line that the tables do not cover keeps every reading.

use std::collections::HashSet;
use std::sync::LazyLock;

use curlew_rules::{has_business_term, is_incomplete_name};
use regex::Regex;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::identifier::{Scheme, classify_identifier};

type WordTable = LazyLock<HashSet<&'static str>>;

/// Family names that have the syntax of a BIC.
static FAMILY_NAMES: WordTable =
    LazyLock::new(|| include_str!("../../data/family-names.txt").split_whitespace().collect());

static GIVEN_NAMES: WordTable =
    LazyLock::new(|| include_str!("../../data/given-names.txt").split_whitespace().collect());

/// The names of places and banks that consist of [`GIVEN_NAMES`], joined by `_`.
static HOMONYMS: WordTable =
    LazyLock::new(|| include_str!("../../data/homonyms.txt").split_whitespace().collect());

/// What ends a person's given names. A comma does not, since it may follow a town in an address.
static NAME_END: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"[:(]|\s[-–—]\s|,?\s(?:DOB|[Bb]orn)\b").expect("valid pattern"));

const PATRONYMIC_ENDINGS: [&str; 8] =
    ["ovich", "evich", "ovna", "evna", "ович", "евич", "овна", "евна"];

/// Returns `text` up to a remark about a person.
pub(super) fn remove_remark(text: &str) -> &str {
    NAME_END.split(text).next().unwrap_or(text)
}

/// Returns the words at the start of `text` if they can only be a person's given names.
pub(super) fn parse_given_names(text: &str) -> Option<Vec<String>> {
    let names = remove_remark(text);
    let letters =
        String::from_iter(names.to_lowercase().nfd().filter(|&it| !is_combining_mark(it)));
    let words = letters.split([' ', '-', '.']).filter(|word| !word.is_empty());
    let words = Vec::from_iter(words.map(str::to_owned));
    let is_given_name = |word: &String| GIVEN_NAMES.contains(&**word);
    let is_person = match &words[..] {
        [] => false,
        [_, _] if is_patronymic(&names.trim_end().to_lowercase()) => true,
        [first, rest @ ..] => {
            is_given_name(first) && rest.iter().all(|word| is_given_name(word) || is_initial(word))
        }
    };
    (is_person && !HOMONYMS.contains(&*words.join("_")) && !is_institution(text)).then_some(words)
}

/// Whether `name` is several known given names and one word, which is then a family name even if it is
/// a business term. Of the legal forms, only one like `Sa` or `Co` can be.
pub(super) fn ends_with_family_name(name: &str) -> bool {
    name.rsplit_once(' ').is_some_and(|(given_names, last_word)| {
        let is_short_word =
            last_word.chars().count() == 2 && last_word.ends_with(char::is_lowercase);
        (is_short_word || !is_incomplete_name(last_word))
            && parse_given_names(given_names).is_some_and(|names| names.len() > 1)
    })
}

/// Whether `value`, a word of `line` with the syntax of a BIC, is a person's family name.
pub(super) fn is_family_name(value: &str, line: &str) -> bool {
    let code = value.to_ascii_uppercase();
    let is_label = |word: &str| ["BIC", "SWIFT"].iter().any(|it| it.eq_ignore_ascii_case(word));
    classify_identifier(&code) == Some(Scheme::Bic)
        && (FAMILY_NAMES.contains(&*code) || has_one_given_name(value, line))
        && !is_institution(line)
        && !line.split(|character: char| !character.is_alphanumeric()).any(is_label)
}

/// Whether `line` is the possible BIC `value` with a given name, and not with the name of that bank. A
/// bank may be named after a person, as `Raymond James` and `Saman` are.
fn has_one_given_name(value: &str, line: &str) -> bool {
    let name = remove_remark(line.trim_start_matches(|it: char| !it.is_alphabetic())).trim_end();
    let rest = (name.strip_prefix(value).map(|rest| rest.trim_start_matches(',')))
        .or(name.strip_suffix(value));
    let Some(names) = rest.and_then(parse_given_names) else { return false };
    let code = value.to_ascii_uppercase();
    let has_vowel = |part: &str| part.contains(['A', 'E', 'I', 'O', 'U', 'Y']);
    // Most BICs start with the initial of their bank, or have a location code such as `MM` or `TH`.
    let resembles_bic = code.contains(char::is_numeric)
        || code.ends_with("XXX")
        || !has_vowel(&code[..4])
        || !has_vowel(&code[6..8])
        || code[6..7] == code[7..8]
        || names[0].starts_with(&code[..1].to_ascii_lowercase());
    !resembles_bic && names[1..].iter().all(|word| is_patronymic(word) || is_initial(word))
}

pub(super) fn is_institution(name: &str) -> bool {
    has_business_term(name) || name.to_uppercase().contains("BANK")
}

fn is_patronymic(word: &str) -> bool {
    PATRONYMIC_ENDINGS.iter().any(|ending| word.ends_with(ending))
}

fn is_initial(word: &str) -> bool {
    word.chars().count() == 1 && word.starts_with(char::is_alphabetic)
}
