//! The identifiers and the name on a line of a plain list, among numbering, labels and comments.

use std::collections::HashSet;
use std::sync::LazyLock;

use curlew_rules::{
    EntryKind, MAX_IBAN_WORD_COUNT, has_business_term, is_distinctive_name, is_identifier_label,
    is_incomplete_name, is_institution, list_embedded_identifiers, list_leading_names,
};
use regex::Regex;

use super::entry::{NAME_SEPARATOR, is_number, iter_email_addresses};
use super::persons::{is_family_name, is_name_with_bic_syntax, parse_given_names, remove_remark};
use super::scanner::{TextKind, find_bics, find_numbers};
use crate::identifier::{Scheme, classify_identifier, compact_identifier};
use crate::table::is_date;

/// The start of a comment after a value. `Unit #2` has none.
static COMMENT: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"\s(?:#\D|#$|// |/\*|-- )").expect("valid pattern"));

/// A bullet or item number at the start of a line.
static ITEM_MARK: LazyLock<Regex> = LazyLock::new(|| {
    let numbers =
        r"\(?\d{1,5}[.):]|\d{1,5} +[-–]|\d\d?(?:\.\d\d?){1,2}[.)]|(?:No\.|№) ?\d{1,3}[.):]";
    // A capital before a period is an initial.
    let letters = r"\(?(?:[a-zA-Z]|[ivx]{2,4}|[IVX]{2,4})\)|(?:[a-z]|[ivx]{2,4}|[IVX]{2,4})\.";
    Regex::new(&format!(r"^(?:{numbers}|{letters}|[-*•–])\s+")).expect("valid pattern")
});

/// An item number that no space separates from a name, as in `1.Acme`.
static ATTACHED_NUMBER: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^\d{1,5}[.)](\p{L}{2})").expect("valid pattern"));

/// Separates a value from a remark or from another value.
static DASH: LazyLock<Regex> = LazyLock::new(|| Regex::new(r"\s[-–—]\s").expect("valid pattern"));

/// A label such as `Name:` or `Account no.:`.
static LABEL: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^[\p{L} ./]{2,20}:\s+").expect("valid pattern"));

/// A label that declares the type of a line's party. The group is that of an organization.
static TYPE_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?i)^(?:(organi[sz]ation)|person|individual): +").expect("valid pattern")
});

const REMARK_LABELS: &str = "(?:DOB|[Bb]orn|BIC|SWIFT|IBAN|LEI|IMO|INN)";

/// What may end a name of several words and start a remark: punctuation, a gap between columns, a
/// label or a number.
static REMARK: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(&format!(r"[,:]\s|\s\s|\s\(?{REMARK_LABELS}\b|\s\S*\d\S{{3}}"))
        .expect("valid pattern")
});

/// What may precede a name: an item number without a mark, or a private identifier.
static LEADING_CODE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^(?:No\. ?|№ ?)?(\S*\d\S*) (.+)").expect("valid pattern"));

/// A family name, after an optional number or code, and the text without digits after its comma.
static INVERTED_NAME: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:\S*\d\S*\s+)?(\p{L}[^\d,:;(]*),\s*(\p{L}[^\d,;\[]*)").expect("valid pattern")
});

/// A word with a short number, such as `Tech24`, `4Finance` or `Web3Pay`. Only a capitalized word may
/// have punctuation, since `ACCT-17` is an identifier.
static NUMBERED_NAME: LazyLock<Regex> = LazyLock::new(|| {
    let (word, number) = (r"\p{Lu}\p{Ll}{2}\p{L}*", r"[1-9]\d{0,3}");
    let letters = r"(?:\p{Lu}|\p{Ll}\p{Lu})\p{L}{2,}";
    let shapes = format!(r"{word}[-.]?{number}\p{{L}}*|\p{{L}}{{3,}}{number}|{number}{letters}");
    Regex::new(&format!("^(?:{shapes})$")).expect("valid pattern")
});

/// A shorter word before a name is an item number and no identifier.
pub(super) const MIN_CODE_LENGTH: usize = 6;

/// The words of a label before a name, which unlike any other word before a colon are no party.
const NAME_LABELS: [&str; 14] = [
    "name",
    "alias",
    "entity",
    "individual",
    "person",
    "party",
    "payer",
    "payee",
    "customer",
    "organization",
    "organisation",
    "vessel",
    "wallet",
    "address",
];

#[derive(Default)]
pub(super) struct LineValues {
    /// The line without its item mark, and the identifiers and the name in it.
    pub(super) values: Vec<String>,
    /// The values if a word is a BIC, a remark follows the name, or a number precedes it.
    pub(super) possible_values: Vec<String>,
    /// Each single word before a comma, which is a family name, or a whole name before a remark.
    pub(super) leading_words: Vec<String>,
    /// Each family name beside one given name. It is listed without variants, since that one word may
    /// still be a remark.
    pub(super) family_names: Vec<String>,
    /// The names of the form `Family, Given` that precede a remark.
    pub(super) inverted_names: Vec<String>,
}

/// Returns `line` up to its comment. In `Account # 123456`, `#` is part of the label.
pub(super) fn remove_comment(line: &str) -> &str {
    if let Some((code, _)) = line.split_once('#')
        && classify_identifier(code).is_some()
    {
        return code;
    }
    let mut prefixes = COMMENT.find_iter(line).map(|comment| line[..comment.start()].trim_end());
    let is_label = |prefix: &str| prefix.split_whitespace().all(is_identifier_label);
    prefixes.find(|prefix| !is_label(prefix)).unwrap_or(line)
}

/// Returns `line` after its bullet or item number.
pub(super) fn remove_item_mark(line: &str) -> &str {
    let text = line[ITEM_MARK.find(line).map_or(0, |mark| mark.end())..].trim();
    let name = ATTACHED_NUMBER.captures(text).and_then(|captures| captures.get(1));
    &text[name.map_or(0, |name| name.start())..]
}

/// Returns what `line` declares its party to be, and the text after that label. A line with several names
/// declares nothing.
pub(super) fn split_type_label(line: &str) -> (EntryKind, &str) {
    let text = remove_item_mark(line);
    match TYPE_LABEL.captures(text) {
        Some(label) if !NAME_SEPARATOR.is_match(line) => {
            let kind = label.get(1).map_or(EntryKind::Person, |_| EntryKind::Organization);
            (kind, &text[label[0].len()..])
        }
        _ => (EntryKind::Unknown, line),
    }
}

pub(super) fn split_line(line: &str) -> LineValues {
    let text = remove_item_mark(line);
    let mut result = split_value(text);
    let identifiers = list_embedded_identifiers(text);
    // The groups of a printed IBAN or LEI are no values of their own.
    let is_label_word = |word: &str| is_identifier_label(word) || is_name_label(word);
    let has_no_name = |label: &str| label.split_whitespace().map(trim_word).all(is_label_word);
    let unlabeled_code = compact_identifier(&LABEL.replace(text, ""));
    if matches!(classify_identifier(&unlabeled_code), Some(Scheme::Iban | Scheme::Lei))
        && LABEL.find(text).is_none_or(|label| has_no_name(label.as_str()))
    {
        return result;
    }
    let aliases = NAME_SEPARATOR.split(text).filter(|alias| *alias != text);
    let aliases = Vec::from_iter(aliases.map(|alias| alias.trim_matches([' ', ',', ':', ')'])));
    // `BIC/123456` may be two values, or one account at the bank.
    let is_code = |part: &str| part != text && classify_identifier(part).is_some();
    let unjoined = text.split(['/', '=']).any(is_code).then(|| text.replace(['/', '='], " "));
    // The text after a separator may be an address, so only known given names count there.
    let persons = aliases.iter().filter_map(|alias| find_inverted_name(alias, true));
    result.inverted_names.extend(persons);
    for alias in aliases.iter().copied().chain(unjoined.as_deref()) {
        if is_name(alias) || is_number(alias) {
            let LineValues { values, possible_values, .. } = split_value(alias);
            result.possible_values.extend(values.into_iter().chain(possible_values));
        }
    }
    // A family name before a comma may have the syntax of a BIC, and so may a cell of a table.
    let parts = text.split(',').map(str::trim);
    if parts.clone().any(is_code) {
        let is_value = |part: &&str| {
            (is_code(part) && !is_family_name(part, text))
                || (has_business_term(part) && is_name(part))
        };
        result.possible_values.extend(parts.clone().filter(is_value).map(str::to_owned));
    }
    // An unknown word before a colon may be a label too.
    let unlabeled_text = text.split_once(": ").filter(|(label, _)| {
        label.split_whitespace().filter(|word| is_word(word)).count() < 2
            || label.split_whitespace().map(trim_word).any(is_name_label)
    });
    // `split_value` removes only a short label of letters.
    if let Some((_, value)) = unlabeled_text.filter(|_| !LABEL.is_match(text))
        && (is_name(value) || is_number(value))
    {
        let LineValues { values, possible_values, .. } = split_value(value);
        result.possible_values.extend(values.into_iter().chain(possible_values));
    }
    // In `Acme Ltd BIC: ABCDFRPP`, a name precedes the label.
    if let Some((label, _)) = text.split_once(": ") {
        let mut words = Vec::from_iter(label.split_whitespace());
        let word_count = words.len();
        while words.pop_if(|word| is_identifier_label(trim_word(word))).is_some() {}
        let name = words.join(" ");
        // A company's name may contain a label, as in `Plover Inn Ltd`.
        let is_party = match is_label(&name) {
            true => words.last().is_some_and(|word| has_business_term(word)),
            false => words.len() < word_count,
        };
        if is_party && LABEL.is_match(text) && is_name(&name) {
            result.possible_values.push(name);
        }
    }
    // Unlike a slash, `a.k.a.` starts no address.
    let declared_aliases = (NAME_SEPARATOR.find_iter(text).zip(aliases.iter().skip(1)))
        .filter(|(separator, _)| separator.as_str() != " / ")
        .map(|(_, alias)| *alias);
    let texts = [text].into_iter().chain(unlabeled_text.map(|parts| parts.1));
    for text in texts.chain(declared_aliases) {
        result.inverted_names.extend(find_inverted_name(text, false));
        match find_name_before_remark(text) {
            Some((name, ", ")) if !name.contains(' ') => {
                match text.split_once(", ").and_then(|(_, rest)| parse_given_names(rest)) {
                    Some(names) => {
                        result.family_names.extend((names.len() == 1).then(|| name.to_owned()))
                    }
                    None => result.leading_words.push(name.to_owned()),
                }
            }
            name => result.possible_values.extend(name.map(|(name, _)| name.to_owned())),
        }
    }
    // A comma, a colon and brackets have their own readings above.
    let is_joined =
        |name: &&str| !text[name.len()..].trim_start().starts_with([',', ':', '(', ')', '[', ']']);
    for name in list_leading_names(text).into_iter().filter(is_joined).filter(|it| is_name(it)) {
        result.possible_values.extend(split_value(name).values);
    }
    // `ABCDFRPP-KST` is a BIC with its branch code.
    for value in [text].into_iter().chain(text.split_whitespace().map(trim_word)) {
        let code = compact_identifier(&value.replace(|it: char| it.is_ascii_punctuation(), ""));
        if value.contains(|it: char| it.is_ascii_punctuation())
            && !value.contains(',')
            && (value == text || value.find('-') == Some(8))
            && classify_identifier(&code) == Some(Scheme::Bic)
            && !is_name_with_bic_syntax(value, value)
        {
            result.possible_values.push(code);
        }
    }
    let words = Vec::from_iter(remove_remark(text).split_whitespace());
    let words = words.iter().copied().filter(|word| words.len() == 2 && !is_capitalized(word));
    let mut codes = parts.filter(|part| is_code(part)).chain(words);
    if let Some(code) = codes.find(|code| is_family_name(code, text)) {
        result.family_names.push(code.to_owned());
    }
    result.possible_values.retain(|value| {
        let code = compact_identifier(value);
        let is_group = |identifier: &String| {
            identifier.len() > code.len() && identifier.to_ascii_uppercase().starts_with(&code)
        };
        !(value.contains(char::is_numeric) && identifiers.iter().any(is_group))
    });
    add_scanned_values(text, identifiers, &mut result);
    let mut seen_values: HashSet<_> = result.values.iter().cloned().collect();
    result.possible_values.retain(|value| seen_values.insert(value.clone()));
    result.leading_words.retain(|word| seen_values.insert(word.clone()));
    result
}

/// Adds the `identifiers`, BICs, email addresses and joined numbers in `text` that `result` lacks, and the name
/// beside them.
fn add_scanned_values(text: &str, mut identifiers: Vec<String>, result: &mut LineValues) {
    let bics = find_bics(text, TextKind::Prose).into_iter();
    let is_certain = |code: &str| code.contains(char::is_numeric) || code.ends_with("XXX");
    // One word such as `MEMBER012345678` is one identifier.
    let is_one_word = text.chars().all(char::is_alphanumeric);
    let bics = bics.filter(|bic| !is_one_word && (bic.is_declared || is_certain(&bic.code)));
    identifiers.extend(bics.map(|bic| bic.code));
    identifiers.extend(iter_email_addresses(text).map(str::to_owned));
    // In `PAYER 0000017` and `ACCT-1234567`, the word is a prefix of the only identifier.
    let numbers = find_numbers(text, TextKind::Prose);
    let outer_count = numbers.iter().filter(|it| it.bytes().all(|it| it.is_ascii_digit())).count();
    if outer_count > 1 || text.split_whitespace().filter(|word| is_word(word)).count() > 1 {
        identifiers.extend(numbers);
    }
    let known_codes = Vec::from_iter(
        result.values.iter().chain(&result.possible_values).map(|it| compact_identifier(it)),
    );
    identifiers.retain(|identifier| !known_codes.contains(&compact_identifier(identifier)));
    if identifiers.is_empty() {
        return;
    }
    let is_name_word = |word: &&str| {
        !identifiers.iter().any(|identifier| word.contains(&**identifier))
            && !is_identifier_label(trim_word(word))
    };
    let name = Vec::from_iter(text.split_whitespace().filter(is_name_word)).join(" ");
    let name = name.trim_matches([' ', ',', ':', '-', '–', '—', '/']);
    if name != text && is_name(name) && name.split_whitespace().any(is_word) {
        result.possible_values.extend(split_value(name).values);
    }
    result.possible_values.extend(identifiers);
}

/// Returns `Family, Given` from the start of `text`, if other text accompanies it. With
/// `requires_known_names`, or if `Family` is only business terms, unlike `Le`,
/// `Given` must be known given names.
fn find_inverted_name(text: &str, requires_known_names: bool) -> Option<String> {
    let (_, [family_name, rest]) = INVERTED_NAME.captures(text)?.extract();
    let given_names = remove_remark(REMARK.split(rest).next()?).trim_end();
    let name = format!("{family_name}, {given_names}");
    let is_generic =
        family_name.contains(' ') && has_business_term(family_name) && !is_name(family_name);
    let may_be_person =
        parse_given_names(given_names).is_some() || !(requires_known_names || is_generic);
    (may_be_person && name != text && is_name(&name)).then_some(name)
}

/// Returns the start of `text` if a remark may follow, and the start of that remark. The legal form in
/// `Acme Trading, Ltd.` is no remark, and a number after one word may be part of an identifier.
fn find_name_before_remark(text: &str) -> Option<(&str, &str)> {
    let text =
        text.split_once(": ").filter(|(label, _)| is_label(label)).map_or(text, |parts| parts.1);
    REMARK.find_iter(text).find_map(|remark| {
        let (name, rest) = (text[..remark.start()].trim_end(), &text[remark.end()..]);
        let next_part = rest.split(',').next().unwrap_or(rest);
        let is_legal_form = remark.as_str() == ", "
            && has_business_term(next_part)
            && !is_distinctive_name(next_part)
            && is_incomplete_name(next_part);
        let has_words =
            name.contains(' ') && (is_word(name) || name.split_whitespace().any(is_word));
        let next_word = text[remark.start()..].split_whitespace().next().unwrap_or_default();
        let is_single_value = !name.contains(' ')
            && (is_word(name) || name.len() >= MIN_CODE_LENGTH)
            && (!next_word.contains(char::is_numeric)
                || (!is_number(trim_word(next_word)) && is_date(trim_word(next_word))));
        let is_value = is_name(name) || is_number(name);
        ((has_words || is_single_value) && is_value && !is_legal_form)
            .then_some((name, remark.as_str()))
    })
}

/// Whether `text`, found before a colon, is a label and not a name.
fn is_label(text: &str) -> bool {
    let mut words = text.split_whitespace().map(trim_word);
    // A name can end with `Party` or `Organisation`, but not with `name`.
    words.clone().any(is_identifier_label)
        || words.clone().all(is_name_label)
        || words.next_back().is_some_and(|word| word.eq_ignore_ascii_case("name"))
}

pub(super) fn is_name_label(word: &str) -> bool {
    NAME_LABELS.iter().any(|label| label.eq_ignore_ascii_case(word))
}

/// Splits `text`, which describes one party, into its identifiers and its name.
fn split_value(text: &str) -> LineValues {
    let mut result = LineValues { values: vec![text.to_string()], ..LineValues::default() };
    if !text.contains(char::is_whitespace)
        || classify_identifier(&compact_identifier(text)).is_some()
    {
        return result;
    }
    let text = LABEL.replace(text, "");
    let words: Vec<_> = text.split_whitespace().collect();
    let (mut identifiers, mut name_words, mut remaining_words) =
        (Vec::new(), Vec::new(), &words[..]);
    while let [word, ..] = remaining_words {
        let word_count = count_identifier_words(remaining_words);
        match word_count {
            0 => name_words.push(*word),
            _ => {
                while name_words.pop_if(|word| is_identifier_label(trim_word(word))).is_some() {}
                identifiers.push(trim_word(&remaining_words[..word_count].concat()).to_owned());
            }
        }
        remaining_words = &remaining_words[word_count.max(1)..];
    }
    // Without a word, the numbers are the groups of one identifier. `PAYER` in `PAYER 000017` is its
    // prefix, which unlike a name is not capitalized.
    let has_prefix = is_word(words[0])
        && !is_capitalized(words[0])
        && identifiers.iter().any(|identifier| classify_identifier(identifier).is_none());
    let has_word = name_words.iter().filter(|word| is_word(word)).count() > usize::from(has_prefix);
    let name = name_words.join(" ");
    // A number that is padded with zeros after a word in lower case is a serial number.
    let may_be_name = words[0].contains(char::is_uppercase)
        || identifiers.iter().any(|identifier| !identifier.starts_with("00"));
    if has_prefix && !has_word && may_be_name && !is_identifier_label(words[0]) {
        result.possible_values.extend((is_name(&name) && !is_label(&name)).then(|| name.clone()));
        result.possible_values.extend(identifiers.iter().cloned());
    }
    identifiers.retain(|identifier| has_word || classify_identifier(identifier).is_some());
    if has_word && is_name(&name) {
        result.values.push(name.clone());
    } else if !has_word && identifiers.is_empty() {
        result.values.push(text.to_string());
    }
    if let Some(value) = DASH.split(&name).next().filter(|value| *value != name && is_name(value)) {
        result.possible_values.push(value.to_owned());
    }
    if let Some((_, [code, value])) = LEADING_CODE.captures(&name).map(|parts| parts.extract())
        && has_word
        && is_name(value)
    {
        let is_code = code.len() >= MIN_CODE_LENGTH && code.contains(char::is_alphabetic);
        if !code.contains(char::is_alphabetic) || (is_code && value.contains(' ')) {
            result.possible_values.push(value.to_owned());
            result.possible_values.extend(is_code.then(|| code.to_owned()));
        }
    }
    result.possible_values.extend(split_possible_bics(&name_words));
    result.values.extend(identifiers);
    result.values.dedup();
    result
}

/// Returns how many of the first `words` form an identifier that cannot be a word of a name.
fn count_identifier_words(words: &[&str]) -> usize {
    let classify_words = |count: usize| {
        classify_identifier(&compact_identifier(trim_word(&words[..count].concat())))
    };
    let first_word = trim_word(words[0]);
    if !first_word.contains(char::is_numeric) && !first_word.ends_with("XXX") {
        return 0;
    }
    let mut counts = 2..=words.len().min(MAX_IBAN_WORD_COUNT);
    match classify_words(1) {
        Some(_) => 1,
        None => (counts.find(|&count| classify_words(count) == Some(Scheme::Iban)))
            .unwrap_or(is_number(first_word).into()),
    }
}

/// Returns the words that have the syntax of a BIC without a digit, as many family names do, and the
/// name that precedes them, or else follows them.
fn split_possible_bics(words: &[&str]) -> Vec<String> {
    let line = words.join(" ");
    // In a line of one case, more words of names than BICs have the syntax, so the context must show it.
    let may_start_value = |index: usize| {
        index == 0
            || words.len() == 2
            || is_capitalized(&line)
            || !words[index].starts_with(char::is_alphabetic)
            || !words[index - 1].ends_with(char::is_alphabetic)
            || words[index - 1].to_uppercase().ends_with("BANK")
            || (index + 1 == words.len() && (is_institution(&line) || !is_word(words[index - 1])))
    };
    let is_possible_bic = |&index: &usize| {
        let word = trim_word(words[index]);
        let has_label = index > 0 && is_identifier_label(trim_word(words[index - 1]));
        (has_label || (!is_capitalized(word) && may_start_value(index)))
            && classify_identifier(&word.to_ascii_uppercase()) == Some(Scheme::Bic)
            && !has_business_term(word)
    };
    let bic_indices = Vec::from_iter((0..words.len()).filter(is_possible_bic));
    if bic_indices.is_empty() || words.len() == 1 {
        return Vec::new();
    }
    let name_indices = (0..words.len())
        .skip_while(|index| bic_indices.contains(index))
        .take_while(|index| !bic_indices.contains(index));
    let name = Vec::from_iter(name_indices.map(|index| words[index])).join(" ");
    let bics = bic_indices.iter().map(|&index| trim_word(words[index]).to_owned());
    let mut values = Vec::from_iter(bics.filter(|bic| !is_family_name(bic, &line)));
    // After a comma, and in several words of one case, the remainder is a person's given names.
    let may_be_party = !line.contains(',') && (is_capitalized(&name) || !name.contains(' '));
    if !values.is_empty() && is_name(&name) && (may_be_party || is_institution(&name)) {
        values.push(name);
    }
    // The other words with that syntax may belong to the name, as `DEUTSCHLAND` does.
    for &index in bic_indices.iter().filter(|&&index| index == 0 || index + 1 == words.len()) {
        let name = [&words[..index], &words[index + 1..]].concat().join(" ");
        let name = name.trim_matches([' ', '-', ',', ':']);
        values.extend((is_institution(name) && is_name(name)).then(|| name.to_owned()));
    }
    values
}

fn is_capitalized(word: &str) -> bool {
    word.contains(char::is_uppercase) && word.contains(char::is_lowercase)
}

fn trim_word(word: &str) -> &str {
    word.trim_matches(|character: char| !character.is_alphanumeric())
}

/// Whether `text` may be a company's name of one word, although it has a digit.
pub(super) fn is_numbered_name(text: &str) -> bool {
    NUMBERED_NAME.is_match(text) && classify_identifier(&text.to_ascii_uppercase()).is_none()
}

/// Whether `text` has at least 3 letters and no digit.
pub(super) fn is_word(text: &str) -> bool {
    !text.contains(char::is_numeric)
        && text.chars().filter(|letter| letter.is_alphabetic()).count() >= 3
}

/// Whether `text`, found beside an identifier, is a name and not its label or a generic term.
fn is_name(text: &str) -> bool {
    is_distinctive_name(text)
        && text
            .split_whitespace()
            .map(trim_word)
            .any(|word| !word.is_empty() && !is_identifier_label(word))
}
