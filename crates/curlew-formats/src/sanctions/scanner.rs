//! Finds the identifiers in a list's text by their own syntax, whatever label or separator is beside them.

use std::sync::LazyLock;

use curlew_rules::{is_common_word, is_identifier_label, list_embedded_identifiers};
use regex::{Captures, Match, Regex};

use super::persons::{is_known_family_name, parse_given_names, resembles_bic};
use crate::identifier::{compact_identifier, get_institution_bic};

/// A shorter number that is cut from a longer word, or found in prose, is as likely a date or a postal code.
const MIN_EMBEDDED_DIGIT_COUNT: usize = 7;

/// Fewer letters beside a number are its series, as in the passport number `AB1234567`.
const MIN_LABEL_LENGTH: usize = 3;

/// The label of a BIC applies to the words that start within this many bytes, up to the end of its sentence.
const MAX_LABEL_DISTANCE: usize = 160;

/// The label of a BIC, which may adjoin the previous value and the BIC.
static BIC_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    let label = r"swift|свифт|(?:^|[^\p{L}])bic";
    let words = r"(?:[ /-]*(?:bic|codes?|no|number|address)\b)*";
    Regex::new(&format!(r"(?i:(?:{label}){words})[^\p{{L}}\d]*")).expect("valid pattern")
});

/// A BIC without its branch code, possibly in groups.
static INSTITUTION: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^[A-Za-z]{4} ?[A-Za-z]{2} ?[A-Za-z0-9]{2}").expect("valid pattern")
});

/// Capitals and digits with the length of a BIC, possibly in groups, and any further ones.
static CAPITALS: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"[A-Z]{8}[A-Z0-9]*|[A-Z]{4} ?[A-Z]{2} ?[A-Z0-9]{2}[A-Z0-9]*|[A-Z]+")
        .expect("valid pattern")
});

static SENTENCE_END: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\.\s+[\p{Lu}(][\p{Ll} ]").expect("valid pattern"));

/// OFAC's reference to another entry, by its name in capitals.
static LINKED_NAME: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)\blinked to:(?:\([^;:()]*\)|[^;:)\n])*").expect("valid pattern")
});

/// The label of a name or of a person's role, or the first part of a hyphenated name, at the end of a text.
static NAME_PREFIX: LazyLock<Regex> = LazyLock::new(|| {
    let roles = "wife|husband|spouse|son|daughter|child|father|mother|brother|sister|relative|associate|\
        director|chairman|president|founder|manager|beneficial owner";
    let label = format!(r"name|\b(?:alias|{roles})|\b[af]\.?k\.?a\.?");
    Regex::new(&format!(r"(?:(?i:{label}) ?[:=–—-] ?|\b(\p{{Lu}}\p{{L}}*)-)$"))
        .expect("valid pattern")
});

/// The words besides [`is_identifier_label`] that introduce a bank.
const BANK_ROLES: [&str; 7] =
    ["bank", "banks", "branch", "correspondent", "correspondents", "intermediary", "nostro"];

/// A capitalized word in parentheses, which may be a given name or a town.
static WORD_IN_PARENTHESES: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^\s*\((\p{Lu}\p{L}*)").expect("valid pattern"));

/// A comma and a capitalized word, which may be a given name.
static WORD_AFTER_COMMA: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^,\s*(\p{Lu}\p{L}*)").expect("valid pattern"));

static ALPHANUMERICS: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"[\p{L}\d]+:?").expect("valid pattern"));

/// A possible label within a word.
static LETTERS: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\p{L}+:?").expect("valid pattern"));

static DATE: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:\d\d?[./-]\d\d?[./-]\d{4}|\d{4}[./-]\d\d?[./-]\d\d?|\d{4}[/–-](?:19|20)\d\d)$")
        .expect("valid pattern")
});

/// The digits of one number in groups, as in `770 012 3456`.
static DIGIT_GROUPS: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\d+(?:[ \u{a0}]\d+)+").expect("valid pattern"));

/// A number that unrelated parties have too: a telephone number, whose own rules apply, or the code of a Russian
/// tax office.
static SHARED_NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)(?:phone|\btel\b|\bfax\b)(?: numbers?| no\b)?[^\p{L};]*|(?:^|[^/])(?:KPP|КПП)\W*\d{9}\b")
        .expect("valid pattern")
});

/// What a text consists of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TextKind {
    /// Identifiers with their labels.
    Identifiers,
    /// Sentences, which also have names in capitals, amounts and the numbers of laws.
    Prose,
}

/// A BIC within a text.
pub(super) struct FoundBic {
    pub(super) code: String,
    /// Whether it follows the label of a BIC.
    pub(super) is_declared: bool,
}

pub(super) fn count_digits(text: &str) -> usize {
    text.bytes().filter(u8::is_ascii_digit).count()
}

pub(super) fn is_date(word: &str) -> bool {
    DATE.is_match(word)
}

/// Returns `text` with a semicolon in place of each IBAN, LEI and wallet address that is one word.
fn remove_embedded_identifiers(text: &str) -> String {
    let identifiers = list_embedded_identifiers(text);
    identifiers.iter().fold(text.to_owned(), |text, identifier| text.replace(identifier, ";"))
}

fn is_bank_label(word: &str) -> bool {
    is_identifier_label(word) || BANK_ROLES.iter().any(|role| role.eq_ignore_ascii_case(word))
}

/// Whether the word between `before` and `after`, although it has the syntax of a BIC, is the family name
/// in `FAMILY, Given` or `FAMILY (Given)`. With `has_label` or parentheses, only a known given name shows that.
fn is_inverted_family_name(before: &str, after: &str, has_label: bool) -> bool {
    let previous_word = before.rsplit(|it: char| !it.is_alphabetic()).find(|it| !it.is_empty());
    let has_given_name = |pattern: &Regex, needs_known_name: bool| {
        pattern.captures(after).is_some_and(|word| {
            get_institution_bic(&word[1]).is_none()
                && (!needs_known_name || parse_given_names(&word[1]).is_some())
        })
    };
    !previous_word.is_some_and(is_bank_label)
        && (has_given_name(&WORD_AFTER_COMMA, has_label)
            || has_given_name(&WORD_IN_PARENTHESES, true))
}

/// Returns the BICs in `text`. A BIC has no check digits, so one of letters alone must differ from a word
/// in capitals by its label, its spelling or its position.
pub(super) fn find_bics(text: &str, kind: TextKind) -> Vec<FoundBic> {
    let text = &remove_embedded_identifiers(text);
    let label_ends = Vec::from_iter(BIC_LABEL.find_iter(text).map(|label| label.end()));
    // A name ends at the label of a BIC.
    let linked_names = Vec::from_iter(LINKED_NAME.find_iter(text).map(|name| {
        let length = BIC_LABEL.find(name.as_str()).map(|label| label.start());
        name.start()..name.start() + length.unwrap_or(name.len())
    }));
    let mut bics = Vec::new();
    for &start in &label_ends {
        let Some(institution) = INSTITUTION.find(&text[start..]) else { continue };
        let rest = &text[start + institution.end()..];
        let branch = rest.split(|it: char| !it.is_ascii_alphanumeric()).next().unwrap_or_default();
        // In `Swift Shipping` and `SWIFT payments`, the next word is no code.
        let is_code = !institution.as_str().contains(char::is_lowercase)
            || institution.as_str().contains(char::is_numeric)
            || (text[..start].trim_end().ends_with([':', '-', '–'])
                && [0, 3].contains(&branch.len()));
        let branch = if branch.len() == 3 { branch } else { "" };
        let code = compact_identifier(&format!("{}{branch}", institution.as_str()));
        if is_code && get_institution_bic(&code).is_some() {
            bics.push(FoundBic { code, is_declared: true });
        }
    }
    for word in CAPITALS.find_iter(text).filter(|word| word.len() >= 8) {
        let (before, after) = (&text[..word.start()], &text[word.end()..]);
        let mut code = compact_identifier(word.as_str());
        // The last capital may start the next line, as in `ABCDFRPPWebsite`.
        if after.starts_with(char::is_lowercase) {
            code.pop();
        }
        let has_label = label_ends.iter().any(|&end| {
            (end..end + MAX_LABEL_DISTANCE).contains(&word.start())
                && !SENTENCE_END.is_match(&text[end..word.start()])
        });
        let is_word = word.as_str().contains(' ')
            || is_common_word(code.as_bytes())
            || is_known_family_name(&code)
            || code.ends_with("BANK");
        // So may a whole label or a number, as in `ABCDFRPPOGRN:` and `ABCDFR2P7700123456`.
        let has_next_value = after.starts_with(':') || (has_label && count_digits(&code) > 5);
        if ![8, 11].contains(&code.len()) && has_next_value && code.len() > 8 {
            code.truncate(8);
        }
        if get_institution_bic(&code).is_none() {
            continue;
        }
        let has_digit = code.contains(char::is_numeric);
        let is_beside_name = || {
            let previous_word = before.strip_suffix(' ').and_then(|it| it.rsplit(' ').next());
            let next_word = after.strip_prefix(' ').and_then(|it| it.split(' ').next());
            [previous_word, next_word].into_iter().flatten().any(|word| {
                word.starts_with(char::is_uppercase)
                    && word.ends_with(char::is_alphabetic)
                    && word.chars().all(|it| it.is_alphabetic() || it == '-')
                    && !is_bank_label(word)
                    && get_institution_bic(word).is_none()
            })
        };
        let has_name_prefix = || {
            let is_name_part = |part: Match| !is_bank_label(part.as_str());
            NAME_PREFIX.captures(before).is_some_and(|it| it.get(1).is_none_or(is_name_part))
        };
        let is_value = before.trim_end().ends_with([':', '=', '–', '—', '-']) && !has_name_prefix();
        let is_bic = match kind {
            _ if !has_digit
                && !code.ends_with("XXX")
                && linked_names.iter().any(|name| name.contains(&word.start())) =>
            {
                false
            }
            // `HIGH ST 12` has the groups of a BIC.
            _ if word.as_str().contains(' ') => has_label || (has_digit && count_digits(&code) < 2),
            _ if has_digit || code.ends_with("XXX") => true,
            _ if is_word => false,
            TextKind::Identifiers => true,
            TextKind::Prose
                if !resembles_bic(&code) && is_inverted_family_name(before, after, has_label) =>
            {
                false
            }
            TextKind::Prose => {
                has_label || ((is_value || resembles_bic(&code)) && !is_beside_name())
            }
        };
        if is_bic
            && !bics.iter().any(|bic| bic.code[..8] == code[..8] && bic.code.len() >= code.len())
        {
            bics.push(FoundBic { code, is_declared: has_label });
        }
    }
    bics
}

/// Returns `word` with a semicolon for each label, unless it is one code that alternates letters and digits.
fn remove_labels(word: &str) -> String {
    if LETTERS.split(word).any(|digits| (1..MIN_LABEL_LENGTH).contains(&count_digits(digits))) {
        return word.to_owned();
    }
    let replace_label = |letters: &Captures| {
        let is_label =
            letters[0].chars().count() >= MIN_LABEL_LENGTH || is_identifier_label(&letters[0]);
        if is_label { ";".to_owned() } else { letters[0].to_owned() }
    };
    LETTERS.replace_all(word, replace_label).into_owned()
}

/// Returns the numbers in `text` that adjoin a label or another number, as in `7700123456OGRN:` and
/// `7700123456/770101001`. In prose, they include those that are a whole word.
pub(super) fn find_numbers(text: &str, kind: TextKind) -> Vec<String> {
    let is_number = |part: &&str| {
        // An amount or a round limit ends with zeros.
        count_digits(part) >= MIN_EMBEDDED_DIGIT_COUNT
            && !is_date(part)
            && !(kind == TextKind::Prose && part.ends_with("00000"))
    };
    let mut numbers = Vec::new();
    let words = text.split(|it: char| it.is_whitespace() || ",;()[]|–—".contains(it));
    for word in words.filter(is_number) {
        // The digits of an IBAN, an LEI, a wallet or a web address are no number by themselves.
        let word = remove_embedded_identifiers(word);
        if word.contains("://") || word.contains('@') {
            continue;
        }
        let unlabeled = ALPHANUMERICS.replace_all(&word, |it: &Captures| remove_labels(&it[0]));
        let is_punctuation = |character: char| !character.is_alphanumeric();
        for part in word.split([';', ':']).chain(unlabeled.split([';', ':'])) {
            let part = part.trim_matches(is_punctuation);
            let pieces = part.split(['/', '\\']).chain(part.split(is_punctuation));
            // One long group of `ACCT-1234567` or `1234567-8` is not the number.
            let mut pieces = Vec::from_iter(pieces.filter(is_number));
            pieces.sort_unstable();
            pieces.dedup();
            let is_list = pieces.len() > 1 || part.contains('/');
            let values = [part].into_iter().chain(pieces.into_iter().filter(|_| is_list));
            numbers.extend(values.filter(is_number).map(str::to_owned));
        }
    }
    if kind == TextKind::Identifiers && list_embedded_identifiers(text).is_empty() {
        let groups = DIGIT_GROUPS.find_iter(text).map(|groups| groups.as_str());
        numbers.extend(groups.filter(is_number).map(str::to_owned));
    }
    numbers.sort_unstable();
    numbers.dedup();
    if kind == TextKind::Prose {
        let shared_numbers = Vec::from_iter(SHARED_NUMBER.find_iter(text).map(|it| it.as_str()));
        numbers.retain(|number| !shared_numbers.iter().any(|it| it.contains(&**number)));
    }
    numbers
}
