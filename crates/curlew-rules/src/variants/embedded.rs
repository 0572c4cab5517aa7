//! Finds the identifiers inside a value by their structure and check digits, whatever surrounds them.

mod numbers;

use std::borrow::Cow;
use std::ops::Range;
use std::sync::LazyLock;

use foldhash::HashSet;
use sha2::{Digest as _, Sha256};
use smallvec::SmallVec;
use unicode_normalization::char::is_combining_mark;

use super::identifiers::derive_bank_key;
use super::party_keys::{Candidate, Rank, unify_characters};
use super::tables::LOOKALIKES;
use crate::ScreeningKey;
use crate::normalization::{NormalizedText, has_byte, is_country_code, is_serial_number_prefix};

/// The countries by the length of their IBANs: those of the ISO 13616 registry, and those that issue
/// IBANs without being in it, such as Iran.
const IBAN_COUNTRIES: [(u8, &str); 18] = [
    (15, "NO"),
    (16, "BE"),
    (18, "DK FI FK FO GL NL SD"),
    (19, "MK SI"),
    (20, "AT BA EE KZ LT LU MN XK"),
    (21, "CH HR LI LV"),
    (22, "BG BH CR DE GB GE IE ME RS VA"),
    (23, "AE GI IL IQ OM SO TL"),
    (24, "AD CZ ES MD RO SA SE SK TN VG"),
    (25, "AO CV GW LY MZ PT ST"),
    (26, "DZ IR IS TR"),
    (27, "BI CF CG CM DJ FR GA GQ GR IT KM MC MG MR SM TD"),
    (28, "AL AZ BF BJ BY CI CY DO GT HN HU LB MA ML NE NI PL SN SV TG"),
    (29, "BR EG PS QA UA"),
    (30, "JO KW MU YE"),
    (31, "MT SC"),
    (32, "LC"),
    (33, "RU"),
];

/// Indexed by the two letters of a country. 0 if it has no IBAN.
static IBAN_LENGTHS: LazyLock<[[u8; 26]; 26]> = LazyLock::new(|| {
    let mut lengths = [[0; 26]; 26];
    for (length, countries) in IBAN_COUNTRIES {
        for code in countries.split(' ').map(str::as_bytes) {
            lengths[usize::from(code[0] - b'A')][usize::from(code[1] - b'A')] = length;
        }
    }
    lengths
});

/// The parts of the common words in names and addresses that have the syntax of a BIC.
static COMMON_WORDS: LazyLock<HashSet<&'static [u8]>> = LazyLock::new(|| {
    include_str!("../../data/common-words.txt").split_whitespace().map(str::as_bytes).collect()
});

/// Without the branch code (ISO 9362).
const BIC_LENGTH: usize = 8;

/// The check digits, and those of a bank code or an account number.
const MIN_IBAN_DIGIT_COUNT: usize = 6;

/// That of the last of [`IBAN_COUNTRIES`].
const MAX_IBAN_LENGTH: usize = 33;

/// ISO 17442.
const LEI_LENGTH: usize = 20;

/// `0x` and 40 hexadecimal digits.
const ETHEREUM_LENGTH: usize = 42;

/// A word of this length may be the address of a wallet.
const MIN_WALLET_LENGTH: usize = 26;

/// The usual lengths of Base58Check addresses.
const BASE58_LENGTHS: [usize; 3] = [34, 33, 35];

/// The characters after the `1` in the Bech32 addresses of 20 and 32 bytes (BIP 173), with and without a
/// witness version.
const BECH32_DATA_LENGTHS: [usize; 4] = [39, 59, 38, 58];

/// The letters before that `1`, from `bc` to `cosmos`.
const BECH32_PREFIX_LENGTHS: Range<usize> = 2..7;

/// A list has the key of this many last characters of a wallet. A payment's candidates are the windows
/// of that length, so their number does not depend on how long a wallet may be.
const TAIL_LENGTH: usize = 20;

/// Most text that follows a wallet within its word is the code of a currency or of a chain.
const MAX_LIKELY_SUFFIX_LENGTH: usize = 5;

/// Stands for a letter or digit that no identifier has.
const FOREIGN_CHARACTER: u8 = b'?';

/// The identifiers inside one value.
#[derive(Default)]
pub(super) struct Embedded {
    /// Those that check digits or word boundaries establish.
    pub(super) keys: SmallVec<[ScreeningKey; 2]>,
    /// The banks of the IBANs among them.
    pub(super) bank_keys: SmallVec<[ScreeningKey; 2]>,
    /// The institution, if the value is a BIC of 11 letters with a separator before its branch code.
    pub(super) any_branch_key: Option<ScreeningKey>,
    /// Those that the value may have by chance.
    pub(super) candidates: Vec<Candidate>,
    /// The further ones of [`KeyEncoding::V5`](crate::KeyEncoding::V5).
    pub(super) part_candidates: Vec<Candidate>,
}

/// The letters and digits of a value.
struct Scanner<'a> {
    /// As written.
    characters: &'a [u8],
    /// In upper case.
    code: &'a [u8],
    /// Whether a word starts or ends at each offset, the end of `code` included.
    is_boundary: &'a [bool],
    /// The identifiers of [`Embedded::keys`].
    established: SmallVec<[Range<usize>; 2]>,
    result: Embedded,
}

impl Embedded {
    /// `text` has [unified characters](super::party_keys::unify_characters).
    pub(super) fn find(text: &str) -> Self {
        // A BIC alone has its exact key.
        if text.len() < BIC_LENGTH || (text.len() == BIC_LENGTH && crate::is_bic(text.as_bytes())) {
            return Self::default();
        }
        Scanner::scan_text(text, Self::find_all)
    }

    fn find_all(mut scanner: Scanner) -> Self {
        scanner.find_ibans();
        if scanner.code.len() >= MIN_WALLET_LENGTH {
            scanner.find_ethereum_addresses();
            scanner.find_base58_addresses();
            scanner.find_bech32_addresses();
        }
        scanner.find_leis();
        scanner.find_long_words();
        scanner.find_bics();
        if scanner.remove_doubtful_identifiers() {
            let result = std::mem::take(&mut scanner.result);
            scanner.find_leis();
            scanner.find_long_words();
            scanner.find_bics();
            let Self { keys, candidates, .. } = std::mem::replace(&mut scanner.result, result);
            let keys = keys.into_iter().map(|key| (Rank::Probable, key));
            scanner.result.part_candidates.extend(keys.chain(candidates));
        }
        scanner.find_bic_words();
        scanner.find_numbers();
        scanner.result
    }
}

/// Returns the keys of the IBANs, LEIs and wallets in `text` whose checksum holds.
pub(super) fn derive_checksummed_keys(text: &str) -> SmallVec<[ScreeningKey; 2]> {
    // Other text makes a whole identifier an embedded one.
    Scanner::scan_text(&format!("{text} A"), |mut scanner| {
        scanner.find_ibans();
        scanner.find_base58_addresses();
        scanner.find_bech32_addresses();
        scanner.find_leis();
        scanner.result.keys
    })
}

/// Returns the IBANs, LEIs and wallet addresses in the `text` of a list, without their separators. The
/// scanner of payments finds them, so both sides agree on where one starts and ends.
pub fn list_embedded_identifiers(text: &str) -> Vec<String> {
    let text = unify_characters(text);
    let mut identifiers = Vec::new();
    let mut add_ranges = |scanner: &Scanner, ranges: &[Range<usize>]| {
        let texts =
            ranges.iter().map(|it| String::from_utf8_lossy(&scanner.characters[it.clone()]));
        identifiers.extend(texts.map(Cow::into_owned));
    };
    Scanner::scan_text(&text, |mut scanner| {
        scanner.find_ibans();
        add_ranges(&scanner, &scanner.established);
        scanner.remove_doubtful_identifiers();
        let is_lei = |range: &Range<usize>| {
            // A list may join an LEI to the next label, or print it in groups.
            let is_grouped = scanner.is_aligned(range)
                && !scanner.characters[range.clone()].iter().any(u8::is_ascii_lowercase)
                && (1..LEI_LENGTH).all(|it| it % 2 == 0 || !scanner.is_boundary[range.start + it]);
            (is_grouped || scanner.is_within_word(range))
                && scanner.code[range.clone()].iter().any(u8::is_ascii_alphabetic)
                && scanner.has_lei_syntax(range)
        };
        add_ranges(&scanner, &Vec::from_iter(scanner.iter_windows(LEI_LENGTH).filter(is_lei)));
    });
    // Testing a wallet's checksum at every offset of prose would take most of the time of loading a list.
    let words = text.split(|character: char| !character.is_ascii_alphanumeric());
    for word in words.filter(|word| word.len() >= MIN_WALLET_LENGTH) {
        Scanner::scan_text(word, |mut scanner| {
            scanner.find_ibans();
            let iban_count = scanner.established.len();
            scanner.find_ethereum_addresses();
            scanner.find_base58_addresses();
            scanner.find_bech32_addresses();
            add_ranges(&scanner, &scanner.established[iban_count..]);
            // Other wallets alternate letters and digits, unlike numbers that are joined to their labels.
            let runs = scanner
                .code
                .chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit());
            let longest_number = runs.filter(|run| run[0].is_ascii_digit()).map(<[u8]>::len).max();
            let is_hexadecimal = scanner.code.iter().all(u8::is_ascii_hexdigit);
            if scanner.established.len() == iban_count
                && longest_number.is_some_and(|length| length < 7 || is_hexadecimal)
            {
                add_ranges(&scanner, std::slice::from_ref(&(0..word.len())));
            }
        });
    }
    identifiers
}

/// Returns the keys by which a longer word matches the wallets in the listed `text`. One whose syntax or
/// checksum holds in any letter case needs none.
pub(super) fn derive_tail_keys(text: &str) -> Vec<ScreeningKey> {
    if text.len() < MIN_WALLET_LENGTH {
        return Vec::new();
    }
    Scanner::scan_text(text, list_tail_keys)
}

fn list_tail_keys(mut scanner: Scanner) -> Vec<ScreeningKey> {
    scanner.find_ibans();
    scanner.find_ethereum_addresses();
    scanner.find_bech32_addresses();
    let words = (scanner.list_words(MIN_WALLET_LENGTH).into_iter())
        .filter(|word| !scanner.is_within_identifier(word));
    // Unrelated account numbers may have equal last digits.
    (words.map(|word| &scanner.code[word.end - TAIL_LENGTH..word.end]))
        .filter(|tail| tail.iter().any(u8::is_ascii_alphabetic))
        .map(ScreeningKey::from_normalized)
        .collect()
}

/// Whether `code`, in upper case, starts like a common word of names or addresses, and like no known BIC.
pub fn is_common_word(code: &[u8]) -> bool {
    code.get(..BIC_LENGTH).is_some_and(|start| COMMON_WORDS.contains(start))
}

/// Returns `text` with Latin letters for the Cyrillic and Greek look-alikes in its Latin words.
fn replace_lookalikes(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return text.into();
    }
    let convert_character = |character: char| match character {
        _ if character.is_ascii() || !character.is_alphanumeric() => Some(character),
        _ => LOOKALIKES.iter().find(|it| character.to_uppercase().eq([it.0])).map(|it| it.1),
    };
    let words = text.split_inclusive(|character: char| !character.is_alphanumeric()).map(|word| {
        let is_latin = word.contains(|character: char| character.is_ascii_alphabetic());
        let converted = is_latin.then(|| word.chars().map(convert_character).collect()).flatten();
        converted.unwrap_or_else(|| word.to_owned())
    });
    String::from_iter(words).into()
}

impl Scanner<'_> {
    /// Calls `scan` with the scanner of `text`.
    #[inline(always)]
    fn scan_text<T>(text: &str, scan: impl FnOnce(Scanner) -> T) -> T {
        let (separated, mut is_boundary);
        let characters = if has_byte(text.as_bytes(), |it| !it.is_ascii_alphanumeric()) {
            (separated, is_boundary) = Self::remove_separators(&replace_lookalikes(text));
            &separated[..]
        } else {
            is_boundary = SmallVec::from_elem(false, text.len());
            text.as_bytes()
        };
        is_boundary.push(true);
        is_boundary[0] = true;
        let mut code = SmallVec::<[u8; 64]>::from_slice(characters);
        code.make_ascii_uppercase();
        let (established, result) = Default::default();
        scan(Scanner { characters, code: &code, is_boundary: &is_boundary, established, result })
    }

    /// Returns the letters and digits of `text`, and whether each starts a word.
    fn remove_separators(text: &str) -> (SmallVec<[u8; 64]>, SmallVec<[bool; 64]>) {
        let (mut characters, mut is_boundary) = (SmallVec::new(), SmallVec::new());
        let mut follows_separator = true;
        if text.is_ascii() && text.len() < 64 {
            let (mut kept, mut starts, mut length) = ([0; 64], [false; 64], 0);
            for byte in text.bytes() {
                (kept[length % 64], starts[length % 64]) = (byte, follows_separator);
                follows_separator = !byte.is_ascii_alphanumeric();
                length += usize::from(!follows_separator);
            }
            return (
                SmallVec::from_buf_and_len(kept, length),
                SmallVec::from_buf_and_len(starts, length),
            );
        }
        for character in text.chars().filter(|&it| it.is_ascii() || !is_combining_mark(it)) {
            let byte = match character {
                _ if !character.is_alphanumeric() => None,
                _ if character.is_ascii() => Some(character as u8),
                _ => match NormalizedText::new(character.encode_utf8(&mut [0; 4])).as_bytes() {
                    &[byte] if byte.is_ascii_alphanumeric() => Some(byte),
                    _ => Some(FOREIGN_CHARACTER),
                },
            };
            let is_separator = byte.is_none_or(|byte| byte == FOREIGN_CHARACTER);
            if let Some(byte) = byte {
                characters.push(byte);
                is_boundary.push(follows_separator || is_separator);
            }
            follows_separator = is_separator;
        }
        (characters, is_boundary)
    }

    fn iter_windows(&self, length: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        (length..self.code.len() + 1).map(move |end| end - length..end)
    }

    fn list_words(&self, min_length: usize) -> SmallVec<[Range<usize>; 2]> {
        let (mut words, mut start) = (SmallVec::new(), 0);
        for end in 1..self.is_boundary.len() {
            if self.is_boundary[end] {
                if end - start >= min_length {
                    words.push(start..end);
                }
                start = end;
            }
        }
        words
    }

    fn is_aligned(&self, range: &Range<usize>) -> bool {
        self.is_boundary[range.start] && self.is_boundary[range.end]
    }

    fn is_within_word(&self, range: &Range<usize>) -> bool {
        !self.is_boundary[range.start + 1..range.end].contains(&true)
    }

    fn is_within_identifier(&self, range: &Range<usize>) -> bool {
        self.established.iter().any(|it| it.start <= range.start && range.end <= it.end)
    }

    /// One in 97 texts such as `addresses 926900…` has the check digits of an IBAN that starts within a word. It must
    /// not hide what it overlaps. Returns whether there was such an identifier.
    fn remove_doubtful_identifiers(&mut self) -> bool {
        let (mut established, count) = (self.established.clone(), self.established.len());
        established.retain(|range| {
            let has_one_case = || self.characters[range.clone()] == self.code[range.clone()];
            self.is_aligned(range)
                || (self.is_within_word(range) && (has_one_case() || range.len() > MAX_IBAN_LENGTH))
        });
        self.established = established;
        self.established.len() < count
    }

    fn add_identifier(&mut self, range: Range<usize>) {
        // A whole value has its exact key.
        if range.len() < self.code.len() {
            self.result.keys.push(ScreeningKey::from_normalized(&self.code[range.clone()]));
        }
        self.established.push(range);
    }

    fn add_candidate(&mut self, rank: Rank, range: Range<usize>) {
        if range.len() < self.code.len() {
            self.result.candidates.push((rank, ScreeningKey::from_normalized(&self.code[range])));
        }
    }

    /// A list may have an IBAN with wrong check digits, so that is a candidate.
    fn find_ibans(&mut self) {
        for Range { start, .. } in self.iter_windows(IBAN_COUNTRIES[0].0.into()) {
            let [first @ b'A'..=b'Z', second @ b'A'..=b'Z', b'0'..=b'9', b'0'..=b'9', ..] =
                self.code[start..]
            else {
                continue;
            };
            let length = IBAN_LENGTHS[usize::from(first - b'A')][usize::from(second - b'A')];
            let range = start..start + usize::from(length);
            let Some(iban) = self.code.get(range.clone()).filter(|it| !it.is_empty()) else {
                continue;
            };
            // `No 53 Example Street` starts like a Norwegian IBAN.
            let digit_count = iban.iter().filter(|byte| byte.is_ascii_digit()).count();
            if digit_count < MIN_IBAN_DIGIT_COUNT || self.is_within_identifier(&range) {
                continue;
            }
            if has_valid_check_digits(iban[4..].iter().chain(&iban[..4])) {
                self.result.bank_keys.extend(derive_bank_key(iban));
                self.add_identifier(range);
            } else {
                self.add_candidate(Rank::Possible, range);
            }
        }
    }

    fn find_ethereum_addresses(&mut self) {
        for range in self.iter_windows(ETHEREUM_LENGTH) {
            if let [b'0', b'X', digits @ ..] = &self.code[range.clone()]
                && digits.iter().all(u8::is_ascii_hexdigit)
            {
                self.add_identifier(range);
            }
        }
    }

    fn find_base58_addresses(&mut self) {
        let has_checksum = |address: &[u8], alphabet| {
            let mut bytes = [0; 35];
            let length = bs58::decode(address).with_alphabet(alphabet).onto(&mut bytes);
            (length.ok().and_then(|length| bytes[..length].split_last_chunk::<4>()))
                .is_some_and(|(data, sum)| Sha256::digest(Sha256::digest(data)).starts_with(sum))
        };
        for length in BASE58_LENGTHS {
            for range in self.iter_windows(length) {
                let address = &self.characters[range.clone()];
                let alphabet = match address[0] {
                    b'r' => bs58::Alphabet::RIPPLE,
                    _ => bs58::Alphabet::BITCOIN,
                };
                if !self.is_within_identifier(&range)
                    && !address
                        .iter()
                        .any(|it| matches!(*it, b'0' | b'O' | b'I' | b'l' | FOREIGN_CHARACTER))
                    && has_checksum(address, alphabet)
                {
                    self.add_identifier(range);
                }
            }
        }
    }

    fn find_bech32_addresses(&mut self) {
        for data_length in BECH32_DATA_LENGTHS {
            for Range { start: separator, end } in self.iter_windows(1 + data_length) {
                let is_address = |&start: &usize| {
                    str::from_utf8(&self.code[start..end])
                        .is_ok_and(|it| bech32::decode(it).is_ok())
                };
                if self.code[separator] == b'1'
                    && !self.is_within_identifier(&(separator..end))
                    && let Some(start) = (BECH32_PREFIX_LENGTHS
                        .filter_map(|length| separator.checked_sub(length)))
                    .find(is_address)
                {
                    self.add_identifier(start..end);
                }
            }
        }
    }

    /// Whether `range` has valid check digits, and is no part of another identifier.
    fn has_lei_syntax(&self, range: &Range<usize>) -> bool {
        let lei = &self.code[range.clone()];
        lei[LEI_LENGTH - 2..].iter().all(u8::is_ascii_digit)
            && !self.is_within_identifier(range)
            && has_valid_check_digits(lei.iter())
    }

    /// One window in 97 has the check digits of an LEI, so only a word establishes one.
    fn find_leis(&mut self) {
        for range in self.iter_windows(LEI_LENGTH) {
            if !self.has_lei_syntax(&range) {
                continue;
            }
            match self.is_aligned(&range) && self.is_within_word(&range) {
                true => self.add_identifier(range),
                false => self.add_candidate(Rank::Probable, range),
            }
        }
    }

    /// Adds each other word that may be the address of a wallet. Each window of a long word may be the
    /// tail of one, an LEI with wrong check digits, or an account number.
    fn find_long_words(&mut self) {
        for word in self.list_words(TAIL_LENGTH) {
            if self.is_within_identifier(&word) {
                continue;
            }
            let overlaps = |it: &Range<usize>| it.start < word.end && word.start < it.end;
            let has_identifier = self.established.iter().any(overlaps);
            let has_digit = self.code[word.clone()].iter().any(u8::is_ascii_digit);
            if word.len() >= MIN_WALLET_LENGTH {
                match has_digit && !has_identifier && word.len() < self.code.len() {
                    true => (self.result.keys)
                        .push(ScreeningKey::from_normalized(&self.code[word.clone()])),
                    false => self.add_candidate(Rank::Possible, word.clone()),
                }
            }
            for end in (word.start + TAIL_LENGTH..=word.end).filter(|_| has_digit) {
                let rank = match word.end - end {
                    _ if has_identifier => Rank::Remote,
                    0 => Rank::Probable,
                    1..=MAX_LIKELY_SUFFIX_LENGTH => Rank::Possible,
                    _ => Rank::Remote,
                };
                self.add_candidate(rank, end - TAIL_LENGTH..end);
            }
        }
    }

    /// Adds each word in one letter case that may be a BIC which a list has without its label.
    fn find_bic_words(&mut self) {
        for word in self.list_words(BIC_LENGTH) {
            let (code, characters) = (&self.code[word.clone()], &self.characters[word]);
            if code.len() < self.code.len()
                && crate::is_bic(code)
                && code[..BIC_LENGTH].iter().all(u8::is_ascii_alphabetic)
                && (code == characters || !characters.iter().any(u8::is_ascii_uppercase))
                && !is_common_word(code)
            {
                let key = ScreeningKey::for_bic_word(&code[..BIC_LENGTH]);
                self.result.part_candidates.push((Rank::Possible, key));
            }
        }
    }

    /// A BIC has no check digits, and a third of all words of 8 letters have its syntax.
    fn find_bics(&mut self) {
        if self.code.len() == BIC_LENGTH {
            return;
        }
        let is_whole_bic = crate::is_bic(self.code);
        if is_whole_bic && self.code.ends_with(b"XXX") {
            return;
        }
        for range @ Range { start, end } in self.iter_windows(BIC_LENGTH) {
            let bic = &self.code[range.clone()];
            if !is_country_code([bic[4], bic[5]]) {
                continue;
            }
            // No location code starts with 0 or 1, and `MEMBER012` does not contain `MEMBER01`.
            let is_serial_number = matches!(bic[6], b'0' | b'1')
                && !self.is_boundary[end]
                && self.code[end].is_ascii_digit();
            if bic.contains(&FOREIGN_CHARACTER)
                || [1, 2, 3, 5, 7].iter().any(|offset| self.is_boundary[start + offset])
                || is_serial_number
                || is_serial_number_prefix(bic)
                || self.is_within_identifier(&range)
            {
                continue;
            }
            let has_digit = bic.iter().any(u8::is_ascii_digit);
            if is_whole_bic && start == 0 {
                // The exact keys have this one, unless punctuation precedes the branch code.
                let is_punctuated = !has_digit && self.is_boundary[end];
                self.result.any_branch_key =
                    is_punctuated.then(|| ScreeningKey::for_any_branch(bic));
                if has_digit || is_punctuated || self.is_within_word(&(0..self.code.len())) {
                    continue;
                }
            }
            let ends_word =
                [end, end + 3].iter().any(|&it| self.is_boundary.get(it) == Some(&true));
            // ISO 9362 allows digits in the first 4 characters, and few institutions have any.
            let is_usual = bic[..4].iter().all(u8::is_ascii_alphabetic);
            let is_word_part = self.is_within_word(&range);
            let rank = match (self.is_boundary[start], ends_word) {
                // `STREET 12` has the syntax of a BIC.
                _ if has_digit
                    && is_usual
                    && (is_word_part || !bic[6..].iter().all(u8::is_ascii_digit)) =>
                {
                    Rank::Bic
                }
                (false, false) => Rank::Remote,
                _ if is_common_word(bic) => Rank::Remote,
                (true, true) if is_word_part => Rank::Probable,
                _ => Rank::Possible,
            };
            let key = match has_digit {
                true => ScreeningKey::from_normalized(bic),
                false => ScreeningKey::for_embedded_bic(bic),
            };
            self.result.candidates.push((rank, key));
        }
    }
}

/// Whether `code` has the remainder 1 in ISO 7064 MOD 97-10, with its letters as the numbers 10 to 35.
pub fn has_valid_check_digits<'a>(mut code: impl Iterator<Item = &'a u8>) -> bool {
    let remainder = code.try_fold(0u64, |remainder, &byte| {
        let value = u64::from(char::from(byte).to_digit(36)?);
        // A reduction for each character would take most of the time.
        let remainder = if remainder >> 56 == 0 { remainder } else { remainder % 97 };
        Some(remainder * if value < 10 { 10 } else { 100 } + value)
    });
    remainder.is_some_and(|remainder| remainder % 97 == 1)
}
