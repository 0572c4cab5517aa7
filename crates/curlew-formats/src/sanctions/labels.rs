//! The label at the start of a plain list's line, and its canonical spelling `Label: value`.

use std::sync::LazyLock;

use curlew_rules::is_identifier_label;
use regex::Regex;

use super::annotations::{MIN_CODE_LENGTH, is_name_label, remove_item_mark};

/// The ASCII colon, and its full-width, small, vertical, modifier and ratio forms.
pub(super) const COLONS: &str = ":：﹕︓꞉∶";

/// Words with an optional number or remark, their separator, and a value that is not the path of a URL.
static LABELED_VALUE: LazyLock<Regex> = LazyLock::new(|| {
    let label = r"\p{L}[\p{L}\p{M}\s./_'-]+?(?:\d|\([\p{L} ]+\))?";
    let space = r"[\s\p{Cf}]";
    let separator = format!(r"{space}*[{COLONS}=]+{space}*|{space}+[-–—]{space}+");
    Regex::new(&format!(r"^({label})({separator})([^/\s].*)")).expect("valid pattern")
});

/// A line whose label had another spelling than `Label: value`.
pub(super) enum NormalizedLine {
    /// Each word before the separator is a known label.
    Labeled(String),
    /// The text before the colon may also belong to the value, as in `Re:Source Ltd`.
    Ambiguous(String),
}

/// Returns `line` without its item mark and with `: ` after its label, or `None` if it has that or no label.
pub(super) fn normalize_label(line: &str) -> Option<NormalizedLine> {
    let text = remove_item_mark(line);
    let (_, [label, separator, value]) = LABELED_VALUE.captures(text)?.extract();
    let words = || label.split_whitespace().map(|word| word.trim_end_matches('.'));
    let (is_attached, first_word) = (separator.len() == 1, value.split_whitespace().next()?);
    let is_party_label = words().all(is_name_label);
    // `customer:17` is one identifier and `9:30` a time, unlike `Name:3M`.
    let is_suffix = is_attached
        && first_word.len() < MIN_CODE_LENGTH
        && first_word.contains(char::is_numeric)
        && !(is_party_label && value.contains(char::is_alphabetic));
    if separator == ": " || is_suffix {
        return None;
    }
    let line = format!("{label}: {value}");
    match separator.contains(|character| COLONS.contains(character)) {
        _ if is_party_label => Some(NormalizedLine::Labeled(line)),
        false => None,
        true if words().all(is_identifier_label) => Some(NormalizedLine::Labeled(line)),
        true => Some(NormalizedLine::Ambiguous(line)),
    }
}
