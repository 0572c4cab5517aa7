//! The normal forms in which identifiers and names are compared.

use std::array;
use std::sync::LazyLock;

use smallvec::SmallVec;
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::canonical_combining_class;

/// The length of a BIC without its branch code (ISO 9362).
const BIC_INSTITUTION_LENGTH: usize = 8;

/// A shorter normalized text needs no allocation.
const INLINE_LENGTH: usize = 64;

/// The offsets at which the country, location and branch codes of a BIC start.
const BIC_FIELD_OFFSETS: [usize; 3] = [4, 6, BIC_INSTITUTION_LENGTH];

/// Words that have the syntax of a BIC and commonly precede a serial number in private identifiers.
const SERIAL_NUMBER_PREFIXES: [&[u8; BIC_INSTITUTION_LENGTH]; 8] = [
    b"BUSINESS",
    b"CONSUMER",
    b"CREDITOR",
    b"CUSTOMER",
    b"INVESTOR",
    b"PROVIDER",
    b"RETAILER",
    b"SUPPLIER",
];

/// The first character after the Latin blocks, the modifier letters and their diacritics.
const FIRST_NON_LATIN_CHARACTER: char = '\u{370}';

/// Indexed by the two letters of an ISO 3166 code. The library's own lookup allocates on a miss.
static IS_COUNTRY_CODE: LazyLock<[[bool; 26]; 26]> = LazyLock::new(|| {
    array::from_fn(|first| {
        array::from_fn(|second| {
            let code =
                String::from_iter([first, second].map(|index| char::from(b'A' + index as u8)));
            // SWIFT uses the user-assigned code XK for Kosovo.
            code == "XK" || code.parse::<iso_currency::Country>().is_ok()
        })
    })
});

/// Whether `code`, in upper case and without spaces, has the syntax of a BIC (ISO 9362) with an
/// assigned country code, and is not a numbered word such as `CUSTOMER001`.
#[inline]
pub fn is_bic(code: &[u8]) -> bool {
    matches!(code.len(), BIC_INSTITUTION_LENGTH | 11)
        && is_country_code([code[4], code[5]])
        && code[..4].iter().all(u8::is_ascii_uppercase)
        && code[6..].iter().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit())
        && !is_numbered_word(code)
}

#[inline]
pub(crate) fn is_country_code(code: [u8; 2]) -> bool {
    matches!(code, [b'A'..=b'Z', b'A'..=b'Z'])
        && IS_COUNTRY_CODE[usize::from(code[0] - b'A')][usize::from(code[1] - b'A')]
}

pub(crate) fn is_serial_number_prefix(code: &[u8]) -> bool {
    SERIAL_NUMBER_PREFIXES.iter().any(|prefix| code == *prefix)
}

fn is_numbered_word(code: &[u8]) -> bool {
    matches!(code.split_first_chunk::<BIC_INSTITUTION_LENGTH>(), Some((prefix, number @ [_, ..]))
        if number.iter().all(u8::is_ascii_digit) && is_serial_number_prefix(prefix))
}

/// Whether a byte satisfies `predicate`. Without an early exit the loop is vectorized, which is faster for values
/// as short as a party's.
#[inline(always)]
pub(crate) fn has_byte(bytes: &[u8], predicate: impl Fn(u8) -> bool) -> bool {
    let mut is_found = false;
    for &byte in bytes {
        is_found |= predicate(byte);
    }
    is_found
}

/// Whether `text` has an ASCII digit.
#[inline]
pub(crate) fn has_ascii_digit(text: &str) -> bool {
    has_byte(text.as_bytes(), |byte| byte.is_ascii_digit())
}

/// Returns the `bytes` that satisfy `is_kept`, in upper case. For values as short as a party's, one pass into the
/// inline buffer is faster than a copy.
#[inline(always)]
fn filter_to_uppercase(
    bytes: &[u8],
    is_kept: impl Fn(u8) -> bool,
) -> SmallVec<[u8; INLINE_LENGTH]> {
    if bytes.len() >= INLINE_LENGTH {
        return bytes.iter().filter(|&&byte| is_kept(byte)).map(u8::to_ascii_uppercase).collect();
    }
    let (mut buffer, mut length) = ([0; INLINE_LENGTH], 0);
    for &byte in bytes {
        buffer[length % INLINE_LENGTH] = byte;
        length += usize::from(is_kept(byte));
    }
    buffer.make_ascii_uppercase();
    SmallVec::from_buf_and_len(buffer, length)
}

/// Whether `text` has only capitalized words, and a space inside one of the fields of a BIC.
pub(crate) fn is_written_as_name(text: &str) -> bool {
    let is_capitalized = |word: &str| {
        let mut letters = word.nfkc();
        letters.next().is_some_and(char::is_uppercase)
            && letters.next().is_some_and(char::is_lowercase)
            && letters.all(char::is_lowercase)
    };
    text.split_whitespace().all(is_capitalized) && splits_bic_field(text)
}

/// Whether `text` has a space inside one of the fields of a BIC.
pub(crate) fn splits_bic_field(text: &str) -> bool {
    let (mut offset, mut splits_field) = (0, false);
    for word in text.split_whitespace() {
        splits_field |= offset > 0 && !BIC_FIELD_OFFSETS.contains(&offset);
        offset += word.nfkc().count();
    }
    splits_field
}

/// UTF-8 text in upper case, without spaces, control characters or diacritics.
pub(crate) struct NormalizedText {
    bytes: SmallVec<[u8; INLINE_LENGTH]>,
    has_inner_space: bool,
}

impl NormalizedText {
    pub(crate) fn new(text: &str) -> Self {
        let text = text.trim();
        if text.is_ascii() {
            let bytes = filter_to_uppercase(text.as_bytes(), |byte| byte.is_ascii_graphic());
            return Self { has_inner_space: bytes.len() < text.len() && text.contains(' '), bytes };
        }
        let mut normalized = Self { bytes: SmallVec::new(), has_inner_space: false };
        // Lower case first, so that letters with two lower-case or upper-case forms agree.
        let characters = text.nfkd().filter(|&character| canonical_combining_class(character) == 0);
        for character in characters.flat_map(char::to_lowercase).flat_map(char::to_uppercase) {
            if character >= FIRST_NON_LATIN_CHARACTER && character.is_alphanumeric() {
                // Transliteration would merge distinct names, such as Chinese homophones.
                normalized.bytes.extend_from_slice(character.encode_utf8(&mut [0; 4]).as_bytes());
            } else if let Some(ascii) = deunicode::deunicode_char(character)
                && (character.is_alphanumeric()
                    || !ascii.bytes().any(|b| b.is_ascii_alphanumeric()))
            {
                normalized.push_ascii(ascii);
            }
        }
        normalized
    }

    /// Wraps `bytes`, which are already normalized.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Self {
        Self { bytes: SmallVec::from_slice(bytes), has_inner_space: false }
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    fn push_ascii(&mut self, text: &str) {
        self.has_inner_space |= text.contains(' ');
        self.bytes
            .extend(text.bytes().filter(u8::is_ascii_graphic).map(|it| it.to_ascii_uppercase()));
    }

    pub(crate) fn remove_punctuation(&self) -> Self {
        Self {
            bytes: filter_to_uppercase(&self.bytes, |byte| !byte.is_ascii_punctuation()),
            ..*self
        }
    }

    pub(crate) fn is_bic(&self) -> bool {
        is_bic(&self.bytes)
    }

    /// Whether the text has the syntax of a BIC, and neither a digit nor the branch code `XXX`
    /// shows that it is one. Many names do ("Maria Santos").
    pub(crate) fn is_bic_or_name(&self) -> bool {
        self.is_bic() && !self.has_digit() && self.bytes[BIC_INSTITUTION_LENGTH..] != *b"XXX"
    }

    /// Whether the text has several words or no digit.
    pub(crate) fn resembles_name(&self) -> bool {
        self.has_inner_space || !self.has_digit()
    }

    pub(crate) fn has_digit(&self) -> bool {
        has_byte(&self.bytes, |byte| byte.is_ascii_digit())
    }

    pub(crate) fn as_identifier(&self) -> &[u8] {
        if self.is_bic() { &self.bytes[..BIC_INSTITUTION_LENGTH] } else { &self.bytes }
    }

    pub(crate) fn as_name(&self) -> &[u8] {
        if self.is_bic_or_name() { &self.bytes } else { self.as_identifier() }
    }
}
