//! Tells `Bosch, Juan` from `Exampleflot, Moscow`. They have one syntax, so only a vocabulary can. Text
//! that the tables do not cover keeps every reading.

use std::collections::HashSet;
use std::sync::LazyLock;

use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use super::names::has_business_term;
use super::words::Words;

type WordTable = LazyLock<HashSet<&'static str>>;

static GIVEN_NAMES: WordTable =
    LazyLock::new(|| include_str!("../../data/given-names.txt").split_whitespace().collect());

/// The names of places and banks that consist of [`GIVEN_NAMES`] and particles, joined by `_`.
static HOMONYMS: WordTable =
    LazyLock::new(|| include_str!("../../data/homonyms.txt").split_whitespace().collect());

const PATRONYMIC_ENDINGS: [&str; 8] =
    ["ovich", "evich", "ovna", "evna", "ович", "евич", "овна", "евна"];

/// Returns the words of `names` in lower case if they can only be a person's given names.
pub fn parse_given_names(names: &str) -> Option<Vec<String>> {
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
    (is_person && !HOMONYMS.contains(&*words.join("_")) && !is_institution(names)).then_some(words)
}

/// Whether `words` are the name of a place or a bank, as `Santiago de Cuba` is.
pub(super) fn is_homonym(words: &Words) -> bool {
    let words = Vec::from_iter(words.iter().map(String::from_utf8_lossy));
    HOMONYMS.contains(&*words.join("_").to_lowercase())
}

/// Whether `name` has a business term, or `Bank` within a word.
pub fn is_institution(name: &str) -> bool {
    has_business_term(name) || name.to_uppercase().contains("BANK")
}

/// Whether `word`, in lower case, is a Russian patronymic.
pub fn is_patronymic(word: &str) -> bool {
    PATRONYMIC_ENDINGS.iter().any(|ending| word.ends_with(ending))
}

/// Whether `word` is one letter.
pub fn is_initial(word: &str) -> bool {
    word.chars().count() == 1 && word.starts_with(char::is_alphabetic)
}
