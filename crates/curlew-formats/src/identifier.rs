//! Recognizes standard identifiers by their syntax and check digits.

use curlew_rules::has_valid_check_digits;

/// A standard that an identifier conforms to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Scheme {
    /// ISO 9362.
    Bic,
    /// ISO 17442.
    Lei,
    /// ISO 13616.
    Iban,
}

/// Returns `text` in upper case and without spaces.
pub(crate) fn compact_identifier(text: &str) -> String {
    let mut code: String = text.split_whitespace().collect();
    code.make_ascii_uppercase();
    code
}

/// Returns the first 8 characters of `code` if it is a BIC.
pub(crate) fn get_institution_bic(code: &str) -> Option<&str> {
    curlew_rules::is_bic(code.as_bytes()).then(|| &code[..8])
}

/// Returns the scheme of `code`, which is in upper case and without spaces.
pub(crate) fn classify_identifier(code: &str) -> Option<Scheme> {
    let code = code.as_bytes();
    let has_digits_at = |index: usize| code[index..index + 2].iter().all(u8::is_ascii_digit);
    if curlew_rules::is_bic(code) {
        Some(Scheme::Bic)
    } else if (15..=34).contains(&code.len())
        && code[..2].iter().all(u8::is_ascii_uppercase)
        && has_digits_at(2)
        && has_valid_check_digits(code[4..].iter().chain(&code[..4]))
    {
        Some(Scheme::Iban)
    } else if code.len() == 20 && has_digits_at(18) && has_valid_check_digits(code.iter()) {
        Some(Scheme::Lei)
    } else {
        None
    }
}

fn split_words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric())
}

/// Whether `text` is or contains a BIC or an LEI beyond reasonable doubt. Words such as `SUPPLIER` have
/// the syntax of a BIC. One in 97 numbers or random tokens has the check digits of an LEI, so one
/// in lower case also needs the numeric prefix of an issuer.
pub(crate) fn contains_institution_code(text: &str) -> bool {
    let is_code = |word: &str| {
        let code = compact_identifier(word);
        match classify_identifier(&code) {
            Some(Scheme::Bic) => code.len() == 11 && code.ends_with("XXX"),
            Some(Scheme::Lei) => {
                let has_numeric_prefix = code.bytes().take(4).all(|byte| byte.is_ascii_digit());
                code.contains(|character| ('G'..='Z').contains(&character))
                    && (has_numeric_prefix || !word.contains(char::is_lowercase))
            }
            _ => false,
        }
    };
    is_code(text) || split_words(text).filter(|word| matches!(word.len(), 11 | 20)).any(is_code)
}

/// Whether `text` has the address of an Ethereum or a SegWit wallet. Other wallet addresses cannot be
/// told from random references.
pub(crate) fn contains_wallet_address(text: &str) -> bool {
    split_words(text).any(|word| match word.as_bytes() {
        [b'0', b'x' | b'X', digits @ ..] => {
            digits.len() == 40 && digits.iter().all(u8::is_ascii_hexdigit)
        }
        [b'b', b'c', b'1', b'q' | b'p', ..] | [b'B', b'C', b'1', b'Q' | b'P', ..] => {
            matches!(word.len(), 42 | 62)
        }
        _ => false,
    })
}

/// Whether `code` has 7 digits, the last of which is the check digit of a ship's IMO number.
pub(crate) fn is_imo_number(code: &str) -> bool {
    let digits = code.bytes().map(|byte| u32::from(byte - b'0'));
    code.len() == 7
        && code.bytes().all(|byte| byte.is_ascii_digit())
        && digits.zip([7, 6, 5, 4, 3, 2, 9]).map(|(digit, weight)| digit * weight).sum::<u32>() % 10
            == 0
}

/// Whether `code` has the 9 digits and the check digit of a US routing number.
pub(crate) fn is_aba_routing_number(code: &str) -> bool {
    let products = code.chars().zip([3, 7, 1].into_iter().cycle());
    let sum: Option<u32> = products.map(|(digit, weight)| Some(digit.to_digit(10)? * weight)).sum();
    code.len() == 9 && sum.is_some_and(|sum| sum % 10 == 0)
}
