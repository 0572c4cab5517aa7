//! The identifier inside a labeled or decorated value, and the bank that an IBAN names.

use std::ops::RangeInclusive;

use smallvec::SmallVec;

use crate::ScreeningKey;
use crate::normalization::{NormalizedText, has_ascii_digit, has_byte, is_bic, is_country_code};

/// The words of the labels that precede identifiers, as in `Tax ID No.`, in alphabetical order.
const LABEL_WORDS: [&str; 27] = [
    "A/C",
    "ABA",
    "ACC",
    "ACCOUNT",
    "ACCT",
    "BIC",
    "CALL",
    "CODE",
    "IBAN",
    "ID",
    "IMO",
    "INN",
    "LEI",
    "MMSI",
    "NO",
    "NR",
    "NUMBER",
    "OGRN",
    "PASSPORT",
    "REG",
    "REGISTRATION",
    "SIGN",
    "SWIFT",
    "TAX",
    "TIN",
    "VAT",
    "WALLET",
];

/// These labels need no separator after them.
const ATTACHED_LABELS: [&str; 2] = ["IBAN", "IMO"];

/// These need none before a number. Release 0.2.0 did not know that, so [`extract_code`] does not.
const NUMBER_LABELS: [&str; 9] = ["INN", "MMSI", "OGRN", "БИК", "ИНН", "ОГРН", "№", "N°", "Nº"];

/// A shorter code identifies nobody without its label.
const MIN_CODE_LENGTH: usize = 5;

/// The address of a SWIFT terminal.
const TERMINAL_ADDRESS_LENGTH: usize = 12;

const IBAN_LENGTHS: RangeInclusive<usize> = 15..=34;

/// An IBAN of 34 characters has this many groups of 4.
pub const MAX_IBAN_WORD_COUNT: usize = 9;

/// Whether `word` is part of a label that precedes identifiers, as `IBAN` and `SWIFT/BIC` are.
pub fn is_identifier_label(word: &str) -> bool {
    let is_label = |part: &str| LABEL_WORDS.iter().any(|label| label.eq_ignore_ascii_case(part));
    is_label(word) || word.split('/').all(is_label)
}

/// Whether `text` is like `1.23457E+11`, as a spreadsheet or a program writes a long number after it
/// has dropped digits. `1E12` may be a hexadecimal identifier.
pub fn is_rounded_number(text: &str) -> bool {
    let number =
        Some(text.trim()).filter(|it| it.starts_with(|first: char| first.is_ascii_digit()));
    let Some((mantissa, exponent)) = number.and_then(|it| it.split_once(['E', 'e'])) else {
        return false;
    };
    let is_mantissa = match mantissa.as_bytes() {
        [b'1'..=b'9'] => exponent.starts_with('+'),
        [b'1'..=b'9', b'.' | b',', fraction @ ..] => fraction.iter().all(u8::is_ascii_digit),
        _ => false,
    };
    is_mantissa && exponent.parse::<u8>().is_ok()
}

/// Returns `text` after its first label word and the separator.
pub(super) fn remove_label_word(text: &str) -> Option<&str> {
    let initial = text.as_bytes().first()?.to_ascii_uppercase();
    let labels = &LABEL_WORDS[LABEL_WORDS.partition_point(|label| label.as_bytes()[0] < initial)..];
    labels.iter().take_while(|label| label.as_bytes()[0] == initial).find_map(|label| {
        let (word, rest) = text.split_at_checked(label.len())?;
        if !word.eq_ignore_ascii_case(label) {
            return None;
        }
        let value = rest.trim_start_matches(|character: char| {
            character.is_whitespace() || ":.#/".contains(character)
        });
        if ATTACHED_LABELS.contains(label) {
            return Some(value.trim_start_matches(['-', ' ']));
        }
        (value.len() < rest.len()).then_some(value)
    })
}

/// Returns the identifier after labels that [`extract_code`] may not know, as in `SWIFT-BIC: ABCD FR PP`.
/// A hyphen before a number, as in `ACCT-123456`, is part of the identifier.
pub(super) fn extract_labeled_code(text: &str) -> Option<NormalizedText> {
    fn remove_label(text: &str) -> Option<&str> {
        let number = NUMBER_LABELS.iter().find_map(|label| text.strip_prefix(label));
        let hyphenated = text.split_once('-').filter(|(label, rest)| {
            is_identifier_label(label) && remove_label_word(rest).is_some()
        });
        let rest = (remove_label_word(text).or(hyphenated.map(|parts| parts.1))).or(
            number.filter(|rest| !rest.starts_with(|it: char| it.is_alphabetic() || it == '-'))
        )?;
        Some(rest.trim_start_matches([' ', ':', '.', '#', '/', '-']))
    }
    let text = text.trim();
    let starts_with =
        |label: &&str| text.get(..label.len()).is_some_and(|it| it.eq_ignore_ascii_case(label));
    if !has_byte(text.as_bytes(), |byte| !byte.is_ascii() | (byte == b'-'))
        && remove_label_word(text).is_none()
        && !NUMBER_LABELS.iter().any(starts_with)
    {
        return None;
    }
    let text = text.to_uppercase();
    let value = std::iter::successors(remove_label(&text), |text| remove_label(text)).last()?;
    extract_code(value).or_else(|| {
        let is_grouped = matches!(value.find(' '), Some(4 | 6 | 8));
        let has_bic_label = text.starts_with("BIC") || text.starts_with("SWIFT");
        Some(NormalizedText::new(value)).filter(|it| has_bic_label && is_grouped && it.is_bic())
    })
}

/// Returns the keys that every release gave `text`, if it is like most identifiers: capitals and digits,
/// without a label, and either a BIC or too long for one. They are its exact key and the bank of an IBAN.
pub(super) fn derive_plain_code_keys(text: &str) -> Option<(ScreeningKey, Option<ScreeningKey>)> {
    let code = text.as_bytes();
    let is_bic = is_bic(code);
    let has_label = |label: &&str| label.as_bytes()[0] == code[0] && text.starts_with(label);
    let is_plain_code = (is_bic || code.len() > TERMINAL_ADDRESS_LENGTH)
        && !has_byte(code, |byte| !(byte.is_ascii_uppercase() | byte.is_ascii_digit()))
        && has_byte(code, |byte| byte.is_ascii_digit())
        && !ATTACHED_LABELS.iter().chain(&NUMBER_LABELS).any(has_label);
    is_plain_code.then(|| {
        let bank_key = has_iban_syntax(code).then(|| derive_bank_key(code)).flatten();
        (ScreeningKey::from_normalized(if is_bic { &code[..8] } else { code }), bank_key)
    })
}

/// The identifiers that release 0.2.0 found in one value of a payment.
pub(super) struct Identifiers {
    /// The IBAN among the words, or else the whole value if it is one identifier.
    pub(super) code: Option<NormalizedText>,
    /// Whether `code` has the syntax of an IBAN.
    pub(super) is_iban: bool,
    /// The key of the bank that holds that IBAN.
    pub(super) bank_key: Option<ScreeningKey>,
    pub(super) bic: Option<NormalizedText>,
    /// The words beside an IBAN.
    pub(super) other_words: Option<String>,
}

impl Identifiers {
    pub(super) fn find(text: &str) -> Self {
        let (iban, other_words) = split_iban(text).unzip();
        let code = iban.or_else(|| extract_code(text));
        let iban = code.as_ref().map(NormalizedText::as_bytes).filter(|it| has_iban_syntax(it));
        let (is_iban, bank_key) = (iban.is_some(), iban.and_then(derive_bank_key));
        Self { code, is_iban, bank_key, bic: find_bic(text), other_words }
    }
}

/// Returns the identifier in `text` without its label, the slash of an MT account line, the marks of
/// a spreadsheet and closing punctuation, or `None` if `text` is not one identifier.
pub(super) fn extract_code(text: &str) -> Option<NormalizedText> {
    let text = text.trim_matches(|character: char| !character.is_alphanumeric());
    let value = std::iter::successors(Some(text), |text| remove_label_word(text)).last()?;
    let value = match value.split_once('.') {
        Some((integer, "0" | "00")) if integer.bytes().all(|byte| byte.is_ascii_digit()) => integer,
        _ => value,
    };
    let code = NormalizedText::new(value);
    if !code.has_digit() && !matches!(code.as_bytes().len(), 8 | 11 | TERMINAL_ADDRESS_LENGTH) {
        return None;
    }
    let unpunctuated = code.remove_punctuation();
    if has_iban_syntax(unpunctuated.as_bytes()) {
        return Some(unpunctuated);
    }
    let (bytes, is_spaced) = (code.as_bytes(), value.contains(char::is_whitespace));
    let is_capitalized = value.contains(char::is_uppercase) && value.contains(char::is_lowercase);
    let is_code = code.has_digit() || bytes.ends_with(b"XXX") || !(is_spaced || is_capitalized);
    // The address of a SWIFT terminal has one letter between the BIC and its branch code.
    if is_code
        && bytes.len() == TERMINAL_ADDRESS_LENGTH
        && bytes[8].is_ascii_alphabetic()
        && is_bic(&bytes[..8])
        && (!is_spaced || bytes.ends_with(b"XXX"))
    {
        return Some(NormalizedText::from_bytes(&bytes[..8]));
    }
    let is_prose = is_spaced && bytes != unpunctuated.as_bytes();
    let is_identifier = code.has_digit() || (is_code && code.is_bic());
    (is_identifier && !is_prose && bytes.len() >= MIN_CODE_LENGTH).then_some(code)
}

/// Returns the first valid IBAN among the words of `text`, and the other words.
fn split_iban(text: &str) -> Option<(NormalizedText, String)> {
    let words = || text.split(|character: char| !character.is_alphanumeric());
    let starts_iban = |word: &str| {
        matches!(word.as_bytes(), [first, second, b'0'..=b'9', b'0'..=b'9', ..]
            if is_country_code([first, second].map(u8::to_ascii_uppercase)))
    };
    // A single word has no other words, and is the common case.
    words().nth(1).filter(|_| has_ascii_digit(text))?;
    let start = words().position(starts_iban)?;
    let words = Vec::from_iter(words());
    (start + 1..=words.len().min(start + MAX_IBAN_WORD_COUNT)).find_map(|end| {
        let code = NormalizedText::new(&words[start..end].concat());
        // One in 97 wrong readings has valid check digits, so the country's length decides.
        String::from_utf8_lossy(code.as_bytes()).parse::<iban::Iban>().is_ok().then(|| {
            let others = words[..start].iter().chain(&words[end..]).copied();
            (code, Vec::from_iter(others.filter(|word| !is_identifier_label(word))).join(" "))
        })
    })
}

fn split_words(text: &str) -> SmallVec<[&str; 16]> {
    let words = text.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).collect()
}

/// Returns every valid IBAN among the words of `text`, and the other words if there is an IBAN.
pub(super) fn split_all_ibans(text: &str) -> (Vec<NormalizedText>, Option<String>) {
    if text.len() < *IBAN_LENGTHS.start() || !has_ascii_digit(text) {
        return (Vec::new(), None);
    }
    let words = split_words(text);
    let (mut ibans, mut other_words) = (Vec::new(), SmallVec::<[&str; 16]>::new());
    let mut remaining_words = &words[..];
    while let [word, ..] = *remaining_words {
        let (iban, word_count) = parse_leading_iban(remaining_words).unzip();
        other_words.extend(iban.is_none().then_some(word));
        ibans.extend(iban);
        remaining_words = &remaining_words[word_count.unwrap_or(1)..];
    }
    let other_words = (!ibans.is_empty()).then(|| {
        other_words.retain(|word| !is_identifier_label(word));
        other_words.join(" ")
    });
    (ibans, other_words)
}

/// Returns the valid IBAN that the first of `words` form, in any grouping, and their number.
fn parse_leading_iban(words: &[&str]) -> Option<(NormalizedText, usize)> {
    let mut bytes = words.iter().flat_map(|word| word.bytes()).map(|it| it.to_ascii_uppercase());
    if !is_country_code([bytes.next()?, bytes.next()?]) || !bytes.next()?.is_ascii_digit() {
        return None;
    }
    let mut code = String::new();
    for (word, word_count) in words.iter().zip(1..) {
        code += &word.to_ascii_uppercase();
        if code.len() > *IBAN_LENGTHS.end() {
            break;
        }
        if IBAN_LENGTHS.contains(&code.len()) && code.parse::<iban::Iban>().is_ok() {
            return Some((NormalizedText::from_bytes(code.as_bytes()), word_count));
        }
    }
    None
}

/// Whether `text` is or contains a valid IBAN, in any grouping and letter case.
pub fn contains_iban(text: &str) -> bool {
    !split_all_ibans(text).0.is_empty()
}

/// Whether the normal form of `text` can have a digit or the branch code `XXX`.
fn may_have_certain_bic(text: &str) -> bool {
    has_byte(text.as_bytes(), |byte| matches!(byte, b'0'..=b'9' | b'X' | b'x' | 0x80..))
}

/// Returns the first word of `text` that is a BIC, or else `text` if it is a punctuated BIC. A BIC
/// without a digit or the branch code `XXX` may be a word of a name, and is not returned.
fn find_bic(text: &str) -> Option<NormalizedText> {
    if !may_have_certain_bic(text) {
        return None;
    }
    let words = text.split(|character: char| !character.is_alphanumeric());
    let words = words.filter(|word| word.len() < text.len() && is_bic(word.as_bytes()));
    let punctuated = Some(text).filter(|text| text.contains('-') && !text.contains(' '));
    let is_grouped = |text: &&str| text.split('-').map(str::len).take(3).eq([4, 2, 2]);
    (words.chain(punctuated.filter(is_grouped)))
        .map(|word| NormalizedText::new(word).remove_punctuation())
        .find(|code| code.is_bic() && !code.is_bic_or_name())
}

/// Returns every BIC in `text`, which is in upper case: as a word, as the address of a terminal, or in
/// groups of 4, 2 and 2. A BIC without a digit or the branch code `XXX` may be part of a name, and is
/// not returned.
pub(super) fn find_all_bics(text: &str) -> Vec<NormalizedText> {
    if !may_have_certain_bic(text) {
        return Vec::new();
    }
    let words = split_words(text);
    let groups = words.windows(3).filter(|group| group.iter().map(|it| it.len()).eq([4, 2, 2]));
    let codes = words.iter().filter_map(|word| match word.as_bytes() {
        bytes @ [_, _, _, _, _, _, _, _, b'A'..=b'Z', _, _, _] => {
            Some(NormalizedText::from_bytes(&[&bytes[..8], &bytes[9..]].concat()))
        }
        bytes => is_bic(bytes).then(|| NormalizedText::from_bytes(bytes)),
    });
    (codes.chain(groups.map(|group| NormalizedText::new(&group.concat()))))
        .filter(|code| code.is_bic() && !code.is_bic_or_name())
        .collect()
}

/// Whether `code` has the syntax of ISO 13616, whatever its check digits.
pub(super) fn has_iban_syntax(code: &[u8]) -> bool {
    IBAN_LENGTHS.contains(&code.len())
        && is_country_code([code[0], code[1]])
        && code[2..4].iter().all(u8::is_ascii_digit)
        && code.iter().filter(|byte| byte.is_ascii_digit()).count() >= 10
}

/// Returns the key of the bank that holds the account `iban`, if that needs no directory: its bank
/// code is the start of a BIC, or a Russian BIK, which lists have as an identifier.
pub(super) fn derive_bank_key(iban: &[u8]) -> Option<ScreeningKey> {
    let (country, bank_code) = (&iban[..2], &iban[4..8]);
    if country == b"RU" {
        return Some(ScreeningKey::from_normalized(&iban[4..13]));
    }
    bank_code
        .iter()
        .all(u8::is_ascii_alphabetic)
        .then(|| ScreeningKey::for_bank(bank_code, country))
}

/// Appends the keys of the code in the listed `identifier`, and that of the accounts at a BIC.
pub(super) fn derive_listed_keys(identifier: &str, keys: &mut Vec<ScreeningKey>) {
    let code = extract_code(identifier);
    if let Some(code) = &code {
        // A listed word of 12 letters is a name, and its first 8 letters are no BIC.
        let is_word =
            identifier.len() == 12 && identifier.bytes().all(|byte| byte.is_ascii_alphabetic());
        if is_word && !identifier.to_ascii_uppercase().ends_with("XXX") {
            return;
        }
        keys.extend(ScreeningKey::derive_for_listed_identifier(&String::from_utf8_lossy(
            code.as_bytes(),
        )));
    }
    // A BIC may start like a label, as `IMOQNL2AXXX` does, so the literal text stays a reading.
    let is_literal = code.is_none() || !identifier.trim().contains([' ', ':']);
    for code in code.into_iter().chain(is_literal.then(|| NormalizedText::new(identifier))) {
        if code.is_bic() && keys.contains(&ScreeningKey::from_normalized(code.as_identifier())) {
            keys.push(ScreeningKey::for_bank(&code.as_bytes()[..4], &code.as_bytes()[4..6]));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_label_is_removed() {
        for label in LABEL_WORDS {
            assert_eq!(remove_label_word(&format!("{label}: 12345")), Some("12345"), "{label}");
        }
    }
}
