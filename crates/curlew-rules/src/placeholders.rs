//! The text that stands for an absent value, or for one that a program has destroyed.

use arrayvec::ArrayString;

use crate::normalization::has_ascii_digit;
use crate::{PaymentFault, is_rounded_number};

/// What programs and messages write for an absent value, without spaces and punctuation.
const PLACEHOLDERS: [&str; 11] = [
    "NA",
    "NAN",
    "NIL",
    "NONE",
    "NOTAVAILABLE",
    "NOTPROVIDED",
    "NULL",
    "OBJECTOBJECT",
    "TBD",
    "UNDEFINED",
    "UNKNOWN",
];

/// What spreadsheets write after `#` for a missing value. Their other errors end in `!` or `?`.
const MISSING_VALUE_ERRORS: [&str; 7] = ["N/A", "NA", "NV", "N/D", "N/B", "Н/Д", "GETTING_DATA"];

/// Whether `text` is empty or stands for an absent value, as `N/A` and `NOTPROVIDED` do.
pub fn is_placeholder(text: &str) -> bool {
    let has_other_initial = text.bytes().next().is_some_and(|initial| {
        initial.is_ascii_alphanumeric()
            && PLACEHOLDERS.iter().all(|it| it.as_bytes()[0] != initial.to_ascii_uppercase())
    });
    if has_other_initial || has_ascii_digit(text) {
        return false;
    }
    let letters = text.chars().filter(|character| character.is_alphanumeric());
    let mut word = ArrayString::<16>::new();
    let is_short = letters.map(|it| it.to_ascii_uppercase()).all(|it| word.try_push(it).is_ok());
    // Without their punctuation, these may be names.
    matches!(text.trim(), r"\N" | "(blank)")
        || (is_short && (word.is_empty() || PLACEHOLDERS.contains(&&*word)))
}

/// Whether `text` is compared with the lists. A placeholder is not, but `Nil` and `Nan` are also names.
/// An official list has `Nan`, so the `nan` and `NaN` that programs write are not compared.
pub fn is_screened(text: &str) -> bool {
    if !is_placeholder(text) {
        return true;
    }
    let letters = String::from_iter(text.chars().filter(|character| character.is_alphanumeric()));
    matches!(&*letters, "NAN" | "Nan") || (letters.eq_ignore_ascii_case("nil") && text != "<nil>")
}

/// Returns the fault of a payment's or a list's value that a program has destroyed, so that it can match nothing.
pub fn find_value_fault(text: &str) -> Option<PaymentFault> {
    match text {
        _ if is_spreadsheet_error(text) => Some(PaymentFault::SpreadsheetError),
        _ if is_rounded_number(text) => Some(PaymentFault::RoundedNumber),
        _ if text.contains("??") => Some(PaymentFault::LostCharacters),
        _ => None,
    }
}

/// Whether `text` is what a spreadsheet shows for a formula that has failed, such as `#REF!`.
pub fn is_spreadsheet_error(text: &str) -> bool {
    let Some(code) = text.trim().strip_prefix('#') else { return text.starts_with("Err:5") };
    (code.ends_with(['!', '?']) && !code.contains(' '))
        || MISSING_VALUE_ERRORS.iter().any(|error| error.eq_ignore_ascii_case(code))
}
