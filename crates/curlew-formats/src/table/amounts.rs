//! Amounts with decimal commas, digit groups or exponents.

use curlew_rules::{AmountError, Currency};

use super::convention::Convention;
use super::{ROUNDED_NUMBER, unescape_spreadsheet_text};
use crate::InputError;

const DECIMAL_MARKS: [char; 2] = ['.', ','];

/// Characters that separate digit groups and are never a decimal mark.
const GROUP_MARKS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '\u{2019}'];

/// Larger than the exponent of any amount.
const MAX_EXPONENT: u32 = 30;

const AMBIGUOUS_AMOUNT: &str = "is ambiguous: the mark before its last three digits may be a \
    decimal mark or a thousands separator; remove the separator, or append a 0 to the decimals";

/// `%g` rounds a number to 6 significant digits, and then drops trailing zeros. Fewer digits are a round number.
const ROUNDED_DIGIT_COUNTS: std::ops::RangeInclusive<usize> = 4..=6;

/// The hyphen, the minus sign and the en dash.
const MINUS_SIGNS: [char; 3] = ['-', '\u{2212}', '\u{2013}'];

/// The parts of an amount cell. Sampling and conversion both use [`AmountCell::parse`].
struct AmountCell<'a> {
    currency: Option<Currency>,
    sign: Option<Sign>,
    /// The whole part and the fraction under each of [`DECIMAL_MARKS`]. At least one is present.
    readings: [Option<(&'a str, &'a str)>; 2],
    /// With its letter, or empty.
    exponent_text: &'a str,
    exponent: i32,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sign {
    Debit,
    Credit,
}

impl<'a> AmountCell<'a> {
    /// Accepts one currency code, and one mark of the sign: `-5`, `5-`, `(5)`, `5 DR` or `5 CR`.
    fn parse(cell: &'a str) -> Option<Self> {
        let mut currency = None;
        let text = remove_currency(unescape_spreadsheet_text(cell), &mut currency);
        let debit = (text.strip_prefix(MINUS_SIGNS).or(text.strip_suffix(MINUS_SIGNS)))
            .or(text.strip_prefix('(').and_then(|inner| inner.strip_suffix(')')))
            .or(strip_word(text, "DR"));
        let (sign, magnitude) = match (debit, strip_word(text, "CR")) {
            (Some(magnitude), _) => (Some(Sign::Debit), magnitude),
            (_, Some(magnitude)) => (Some(Sign::Credit), magnitude),
            _ => (None, text.strip_prefix('+').unwrap_or(text)),
        };
        let number = remove_currency(magnitude.trim(), &mut currency);
        let (mantissa, exponent_text) =
            number.split_at(number.find(['e', 'E']).unwrap_or(number.len()));
        let exponent = (exponent_text.get(1..).unwrap_or("0").parse::<i32>().ok())
            .filter(|exponent| exponent.unsigned_abs() <= MAX_EXPONENT)?;
        let readings = DECIMAL_MARKS.map(|mark| split_number(mantissa, mark));
        (readings != [None, None]).then_some(Self {
            currency,
            sign,
            readings,
            exponent_text,
            exponent,
        })
    }

    /// Returns the decimal mark, if the number is valid with only one.
    fn find_decimal_mark(&self) -> Option<char> {
        match self.readings {
            [Some(_), None] => Some(DECIMAL_MARKS[0]),
            [None, Some(_)] => Some(DECIMAL_MARKS[1]),
            _ => None,
        }
    }
}

/// Moves a code at either end of `text` to `currency`, unless that has one.
fn remove_currency<'a>(text: &'a str, currency: &mut Option<Currency>) -> &'a str {
    let is_letter = |character: char| character.is_ascii_alphabetic();
    let (after, before) = (text.trim_start_matches(is_letter), text.trim_end_matches(is_letter));
    let splits = [(&text[..text.len() - after.len()], after), (&text[before.len()..], before)];
    for (code, rest) in splits {
        if currency.is_none()
            && !code.is_empty()
            && let Ok(code) = code.parse()
        {
            *currency = Some(code);
            return rest.trim();
        }
    }
    text
}

/// Removes `word` from the end of `text`, ignoring case, unless it ends a longer word.
fn strip_word<'a>(text: &'a str, word: &str) -> Option<&'a str> {
    let (rest, suffix) = text.split_at_checked(text.len().checked_sub(word.len())?)?;
    (suffix.eq_ignore_ascii_case(word) && !rest.ends_with(char::is_alphabetic)).then_some(rest)
}

/// Whether `cell` is an amount or a balance in any accepted spelling.
pub(super) fn is_amount(cell: &str) -> bool {
    AmountCell::parse(cell).is_some()
}

/// Rewrites the amounts of one file as plain decimals.
pub(crate) struct AmountReader {
    decimal_mark: Convention<char>,
    separator: u8,
    /// The line of the first ambiguous amount, and the decimal mark that it was read with.
    first_assumption: Option<(u64, char)>,
}

impl AmountReader {
    pub(crate) fn new(separator: u8) -> Self {
        Self { decimal_mark: Convention::Unknown, separator, first_assumption: None }
    }

    /// Learns the file's decimal mark from `cell`, if `cell` is valid with only one of them.
    pub(crate) fn observe_cell(&mut self, cell: &str) {
        if let Some(mark) = AmountCell::parse(cell).and_then(|cell| cell.find_decimal_mark()) {
            self.decimal_mark.record_evidence(mark);
        }
    }

    /// Returns `cell`, which is on `line`, as digits with an optional decimal point. `cell` may include
    /// the code of `currency`.
    pub(crate) fn read_cell(
        &mut self,
        line: u64,
        cell: &str,
        currency: Currency,
    ) -> Result<String, InputError> {
        if is_plain(cell) {
            self.check_decimal_mark(cell.contains('.').then_some('.'))?;
            return Ok(cell.to_owned());
        }
        match self.convert_cell(line, cell, currency)? {
            (None, magnitude) => Ok(magnitude),
            (Some(Sign::Debit), _) => Err(InputError::new(AmountError::Negative)),
            (Some(Sign::Credit), _) => Err(InputError::new(AmountError::NotDecimal)),
        }
    }

    /// Like [`Self::read_cell`], and the result starts with `-` if `cell` is negative.
    pub(crate) fn read_signed_cell(
        &mut self,
        line: u64,
        cell: &str,
        currency: Currency,
    ) -> Result<String, InputError> {
        let (sign, magnitude) = self.convert_cell(line, cell, currency)?;
        Ok(if sign == Some(Sign::Debit) { format!("-{magnitude}") } else { magnitude })
    }

    fn convert_cell(
        &mut self,
        line: u64,
        cell: &str,
        currency: Currency,
    ) -> Result<(Option<Sign>, String), InputError> {
        let cell = (AmountCell::parse(cell))
            .filter(|cell| cell.currency.is_none_or(|code| code == currency))
            .ok_or_else(|| InputError::new(AmountError::NotDecimal))?;
        self.check_decimal_mark(cell.find_decimal_mark())?;
        let (whole, fraction) = match cell.readings {
            [Some(with_point), Some(with_comma)] if with_point != with_comma => {
                let has_point = !with_point.1.is_empty();
                let mark = self.assume_decimal_mark(line, has_point, currency)?;
                if mark == '.' { with_point } else { with_comma }
            }
            [with_point, with_comma] => with_point.or(with_comma).expect("a cell has a reading"),
        };
        let digits: String =
            whole.chars().filter(char::is_ascii_digit).chain(fraction.chars()).collect();
        let decimal_count = fraction.len() as i32 - cell.exponent;
        let is_lossy_notation = cell.exponent_text.starts_with("E+")
            || (cell.exponent_text.starts_with("e+")
                && ROUNDED_DIGIT_COUNTS.contains(&digits.len()));
        if is_lossy_notation
            && cell.exponent > 0
            && decimal_count < currency.get_decimal_count().unwrap_or(0) as i32
        {
            return Err(InputError::new(ROUNDED_NUMBER));
        }
        Ok((cell.sign, insert_decimal_point(digits, decimal_count)))
    }

    /// Records `mark`, and fails if it refutes the reading of an earlier amount.
    fn check_decimal_mark(&mut self, mark: Option<char>) -> Result<(), InputError> {
        let Some(mark) = mark else { return Ok(()) };
        self.decimal_mark.record_evidence(mark);
        match self.first_assumption {
            Some((line, assumed_mark)) if assumed_mark != mark => Err(InputError::new(format!(
                "has the decimal mark {mark:?}, so the value on line {line} {AMBIGUOUS_AMOUNT}"
            ))),
            _ => Ok(()),
        }
    }

    /// Returns the decimal mark for `1.250`, which `has_point`, or for `1,250`.
    fn assume_decimal_mark(
        &mut self,
        line: u64,
        has_point: bool,
        currency: Currency,
    ) -> Result<char, InputError> {
        // Spreadsheets separate cells with semicolons where the decimal mark is a comma.
        let is_point_implied = self.separator == b','
            || (self.separator != b';' && currency.get_decimal_count() >= Some(3));
        let mark = match self.decimal_mark {
            Convention::Known(mark) => mark,
            Convention::Unknown if has_point && is_point_implied => '.',
            _ => return Err(InputError::new(AMBIGUOUS_AMOUNT)),
        };
        self.first_assumption.get_or_insert((line, mark));
        Ok(mark)
    }
}

/// Whether `cell` has only digits and a decimal point that cannot be a thousands separator.
fn is_plain(cell: &str) -> bool {
    let (whole, fraction) = cell.split_once('.').unwrap_or((cell, ""));
    fraction.len() != 3 && is_digits(whole) && is_digits(fraction)
}

fn is_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Splits `text` at `decimal_mark`, if that leaves a validly grouped whole part and a fraction.
fn split_number(text: &str, decimal_mark: char) -> Option<(&str, &str)> {
    let (whole, fraction) = text.split_once(decimal_mark).unwrap_or((text, ""));
    let is_valid = is_digits(fraction) && whole.len() + fraction.len() > 0 && is_grouped(whole);
    is_valid.then_some((whole, fraction))
}

/// Whether `whole` is digits, ungrouped or in Western (1,234,567) or Indian (12,34,567) groups.
fn is_grouped(whole: &str) -> bool {
    let Some(mark) = whole.chars().find(|character| !character.is_ascii_digit()) else {
        return true;
    };
    let groups: Vec<&str> = whole.split(mark).collect();
    let [first, middle @ .., last] = groups.as_slice() else { return false };
    let group_length = middle.first().map_or(3, |group| group.len());
    (DECIMAL_MARKS.contains(&mark) || GROUP_MARKS.contains(&mark))
        && groups.iter().all(|group| is_digits(group))
        && (group_length == 3 || (group_length == 2 && mark == ','))
        && (1..=group_length).contains(&first.len())
        && !first.starts_with('0')
        && middle.iter().all(|group| group.len() == group_length)
        && last.len() == 3
}

/// Returns `digits` divided by 10 to the power `decimal_count`.
fn insert_decimal_point(digits: String, decimal_count: i32) -> String {
    let shift = decimal_count.unsigned_abs() as usize;
    if decimal_count <= 0 {
        return digits + &"0".repeat(shift);
    }
    let mut text = "0".repeat((shift + 1).saturating_sub(digits.len())) + &digits;
    text.insert(text.len() - shift, '.');
    text
}
