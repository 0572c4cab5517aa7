//! Recognizes the lines of a plain list that name a person.
//!
//! `MARTINEZ, Ivo` has the syntax of `SABRRUMM, Moscow`,
//! so only a vocabulary distinguishes them. A line that the tables do not cover keeps every reading.

use std::collections::HashSet;
use std::sync::LazyLock;

use curlew_rules::{
    has_business_term, is_common_word, is_distinctive_name, is_incomplete_name, is_initial,
    is_institution, is_patronymic,
};
use regex::Regex;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::is_combining_mark;

use crate::identifier::{Scheme, classify_identifier};

/// Family names that have the syntax of a BIC.
static FAMILY_NAMES: LazyLock<HashSet<&'static str>> =
    LazyLock::new(|| include_str!("../../data/family-names.txt").split_whitespace().collect());

/// What ends a person's given names. A comma does not, since it may follow a town in an address.
static NAME_END: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"[:(]|\s[-–—]\s|,?\s(?:DOB|[Bb]orn)\b").expect("valid pattern"));

/// Returns `text` up to a remark about a person.
pub(super) fn remove_remark(text: &str) -> &str {
    NAME_END.split(text).next().unwrap_or(text)
}

/// Returns the words at the start of `text` if they can only be a person's given names.
pub(super) fn parse_given_names(text: &str) -> Option<Vec<String>> {
    curlew_rules::parse_given_names(remove_remark(text))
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
    classify_identifier(&code) == Some(Scheme::Bic)
        && (is_known_family_name(&code) || has_one_given_name(value, line))
        && !is_institution(line)
        && !has_bic_label(line)
}

/// Whether `code`, in upper case, is a frequent family name with the syntax of a BIC.
pub(super) fn is_known_family_name(code: &str) -> bool {
    FAMILY_NAMES.contains(code)
}

/// Whether `line` is the possible BIC `value` with a given name, and not with the name of that bank. A
/// bank may be named after a person, as `Raymond James` and `Saman` are.
fn has_one_given_name(value: &str, line: &str) -> bool {
    let name = remove_remark(line.trim_start_matches(|it: char| !it.is_alphabetic())).trim_end();
    let rest = (name.strip_prefix(value).map(|rest| rest.trim_start_matches(',')))
        .or(name.strip_suffix(value));
    let Some(names) = rest.and_then(parse_given_names) else { return false };
    let code = value.to_ascii_uppercase();
    // Most BICs start with the initial of their bank.
    !resembles_bic(&code)
        && !names[0].starts_with(&code[..1].to_ascii_lowercase())
        && names[1..].iter().all(|word| is_patronymic(word) || is_initial(word))
}

/// Whether `code`, which has the syntax of a BIC, is not spelled like a word, as with the location code `MM`.
pub(super) fn resembles_bic(code: &str) -> bool {
    let has_vowel = |part: &str| part.contains(['A', 'E', 'I', 'O', 'U', 'Y']);
    code.contains(char::is_numeric)
        || code.ends_with("XXX")
        || !has_vowel(&code[..4])
        || !has_vowel(&code[6..8])
        || code[6..7] == code[7..8]
}

/// Whether `value`, a part of `line`, may have the syntax of a BIC and is more likely a name, such as `Sberbank`
/// or `ALI HASAN`. Other names may contain it.
pub(super) fn is_name_with_bic_syntax(value: &str, line: &str) -> bool {
    let letters = value.nfkd().filter(|character| character.is_alphanumeric());
    let code = String::from_iter(letters).to_uppercase();
    if has_bic_label(line) || code.contains(char::is_numeric) || code.ends_with("XXX") {
        return false;
    }
    if classify_identifier(&code) != Some(Scheme::Bic) {
        // `ß` and `ø` are normalized to ASCII too.
        return !code.is_ascii();
    }
    let groups = value.split(|character: char| !character.is_alphanumeric());
    let mut offsets = groups.scan(0, |offset, group| {
        *offset += group.chars().count();
        Some(*offset)
    });
    let is_capitalized = value.contains(char::is_uppercase) && value.contains(char::is_lowercase);
    let is_split_at_branch = offsets.clone().any(|offset| offset == 8);
    is_capitalized
        || offsets.any(|offset| ![0, 4, 6, 8, 11].contains(&offset))
        || is_common_word(code.as_bytes())
        || (value.contains(' ') && has_business_term(value) && !resembles_bic(&code))
        || (value.contains(' ') && !is_distinctive_name(value))
        || value.nfd().any(is_combining_mark)
        || code.ends_with("BANK")
        || !(resembles_bic(&code) || is_split_at_branch)
}

/// Whether `value`, although it is spelled like a word, is a BIC in capitals and no known word or family name.
pub(super) fn may_be_unlabeled_bic(value: &str) -> bool {
    classify_identifier(value) == Some(Scheme::Bic)
        && !is_common_word(value.as_bytes())
        && !is_known_family_name(value)
        && !value.ends_with("BANK")
}

fn has_bic_label(line: &str) -> bool {
    let is_label = |word: &str| ["BIC", "SWIFT"].iter().any(|it| it.eq_ignore_ascii_case(word));
    line.split(|character: char| !character.is_alphanumeric()).any(is_label)
}
