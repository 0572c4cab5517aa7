//! The second reading of text whose bytes are valid both in its declared encoding and in UTF-8. The
//! bytes do not show which is meant, because an editor that saves as UTF-8 keeps the declaration.

use encoding_rs::Encoding;

/// Non-ASCII characters other than letters that join or separate the parts of a name.
const NAME_PUNCTUATION: &str = "‘’´–—·\u{a0}\u{ad}";

/// The text of an element.
#[derive(Default)]
pub(super) struct Readings {
    /// In the encoding that the file is decoded with.
    pub(super) first: String,
    /// In the other encoding, if that differs.
    pub(super) second: Option<String>,
}

impl Readings {
    /// Appends `part`, which is `second_part` in the other encoding.
    pub(super) fn append_part(&mut self, part: &str, second_part: Option<&str>) {
        if second_part.is_some() || self.second.is_some() {
            let second = self.second.get_or_insert_with(|| self.first.clone());
            second.push_str(second_part.unwrap_or(part));
        }
        self.first.push_str(part);
    }

    pub(super) fn trim_whitespace(&mut self) {
        for text in [&mut self.first].into_iter().chain(&mut self.second) {
            text.truncate(text.trim_end().len());
            text.drain(..text.len() - text.trim_start().len());
        }
    }
}

/// Returns the bytes of `text` as UTF-8 if it `is_transcoded` from the `declared` encoding, and in that
/// encoding otherwise. Returns `None` if that gives the same text, or no text.
pub(super) fn decode_second_reading(
    text: &str,
    declared: &'static Encoding,
    is_transcoded: bool,
) -> Option<String> {
    if text.is_ascii() {
        return None;
    }
    if is_transcoded {
        return String::from_utf8(declared.encode(text).0.into_owned()).ok();
    }
    let reading = declared.decode_without_bom_handling_and_without_replacement(text.as_bytes())?;
    (!reading.split_ascii_whitespace().any(is_mojibake)).then(|| reading.into_owned())
}

/// Whether `word` is no spelling of any name: it has a control character, a fraction before a letter
/// as in `MÃ¼ller`, or both a symbol and a capital after a small letter as in `JosÃ©`.
fn is_mojibake(word: &str) -> bool {
    let list_pairs = || word.chars().zip(word.chars().skip(1));
    let is_symbol =
        |it: char| !it.is_ascii() && !it.is_alphabetic() && !NAME_PUNCTUATION.contains(it);
    word.contains(char::is_control)
        || list_pairs().any(|(left, right)| matches!(left, '¼'..='¾') && right.is_alphabetic())
        || (word.contains(is_symbol)
            && list_pairs().any(|(left, right)| {
                left.is_lowercase() && right.is_uppercase() && !right.is_ascii()
            }))
}
