//! The keys of one value of a payment. They do not depend on its field.

use std::borrow::Cow;

use smallvec::SmallVec;
use unicode_normalization::UnicodeNormalization;

use super::PartyKeys;
use super::embedded::Embedded;
use super::identifiers::{
    derive_bank_key, extract_code, extract_labeled_code, find_all_bics, has_iban_syntax,
    remove_label_word, split_all_ibans,
};
use super::names::{derive_reduced_key, derive_single_name_key, has_business_term};
use super::parts::add_part_candidates;
use super::remarks::{Start, insert_separators, iter_numbers, list_starts, list_trailing_names};
use crate::normalization::{NormalizedText, has_byte};
use crate::{PartyKind, ScreeningKey, is_screened};

/// How likely a reading of a value is the intended one, in descending order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Rank {
    /// A BIC with a digit.
    Bic,
    Probable,
    /// A name that is more likely a street with its number. [`KeyEncoding::V4`](crate::KeyEncoding::V4) ranks it
    /// as probable.
    Street,
    Possible,
    Remote,
}

impl Rank {
    /// Whether every transaction stores a candidate of this rank, from [`KeyEncoding::V5`](crate::KeyEncoding::V5) on.
    pub(crate) fn is_likely(self) -> bool {
        self <= Self::Probable
    }
}

/// The key of a reading that a value may have by chance.
pub(crate) type Candidate = (Rank, ScreeningKey);

/// The keys of one value, with repetitions.
///
/// Commitments and advices depend on them. A later release that changes them needs another
/// [`KeyEncoding`](crate::KeyEncoding), and must keep this derivation for stored transactions.
#[derive(Default)]
pub(crate) struct ValueKeys {
    /// Those that release 0.3.0 derived too.
    pub(crate) base_keys: SmallVec<[ScreeningKey; 6]>,
    /// Those of the identifiers within the value.
    pub(crate) embedded_keys: SmallVec<[ScreeningKey; 2]>,
    /// Those of [`KeyEncoding::V4`](crate::KeyEncoding::V4).
    pub(crate) candidates: Vec<Candidate>,
    /// Those that [`KeyEncoding::V5`](crate::KeyEncoding::V5) adds.
    pub(crate) part_candidates: Vec<Candidate>,
}

impl ValueKeys {
    /// Reuses those of the `former_keys` of `text` that have not changed.
    pub(crate) fn derive(text: &str, former_keys: &PartyKeys) -> Self {
        let mut keys = Self::derive_whole(text, former_keys);
        if is_screened(text) {
            add_part_candidates(text, &mut keys.part_candidates);
        }
        keys
    }

    /// Like [`Self::derive`], without the keys of each part as a value of its own.
    pub(super) fn derive_whole(text: &str, former_keys: &PartyKeys) -> Self {
        if !is_screened(text) {
            return Self::default();
        }
        let unified_text = &*unify_characters(text);
        let Embedded { mut keys, bank_keys, any_branch_key, mut candidates, part_candidates } =
            Embedded::find(unified_text);
        // A comma precedes a given name, and no branch code.
        keys.extend(bank_keys.into_iter().chain(any_branch_key.filter(|_| !text.contains(','))));
        // Most identifiers are one word, which has no parts.
        if has_byte(text.as_bytes(), |byte| !byte.is_ascii_alphanumeric()) {
            add_name_candidates(unified_text, &mut candidates);
            if let Some(separated_text) = insert_separators(text) {
                add_name_candidates(&separated_text, &mut candidates);
            }
            for number in iter_numbers(unified_text).filter(|it| it.len() < unified_text.len()) {
                let number_keys = ScreeningKey::derive_all(number, PartyKind::Name);
                candidates.extend(number_keys.into_iter().map(|key| (Rank::Probable, key)));
            }
        }
        let base_keys =
            derive_base_keys(unified_text, Some(former_keys).filter(|_| unified_text == text));
        Self { base_keys, embedded_keys: keys, candidates, part_candidates }
    }

    /// Returns every key as a candidate, for an address line that is no party. Only its identifiers, and a name
    /// after a mark such as `c/o`, are likely.
    pub(crate) fn into_address_candidates(self) -> impl Iterator<Item = Candidate> {
        let keys =
            self.base_keys.into_iter().chain(self.embedded_keys).map(|it| (Rank::Possible, it));
        let candidates = self.candidates.into_iter().map(|(rank, key)| match rank {
            Rank::Probable => (Rank::Possible, key),
            _ => (rank, key),
        });
        keys.chain(candidates).chain(self.part_candidates)
    }

    pub(crate) fn into_keys(self) -> Vec<ScreeningKey> {
        let candidate_keys = self.candidates.into_iter().chain(self.part_candidates).map(|it| it.1);
        self.base_keys.into_iter().chain(self.embedded_keys).chain(candidate_keys).collect()
    }
}

fn add_name_candidates(text: &str, candidates: &mut Vec<Candidate>) {
    let mut names = Vec::new();
    for (name, start) in list_starts(text) {
        match start {
            Start::Name if name.contains(char::is_numeric) && !has_business_term(name) => {
                names.push((name, Rank::Street));
            }
            Start::Name => names.push((name, Rank::Probable)),
            Start::SingleName => {
                candidates.extend(derive_single_name_key(name).map(|key| (Rank::Possible, key)));
            }
        }
    }
    names.extend(list_trailing_names(text).into_iter().map(|name| (name, Rank::Possible)));
    for (name, rank) in names {
        // A list has the reduced key of nearly every name, so a re-audit needs only that one.
        candidates.extend(derive_reduced_key(name).map(|key| (rank, key)));
        let exact_keys = ScreeningKey::derive_for_listed_name(name).into_iter();
        candidates.extend(exact_keys.map(|key| (Rank::Possible, key)));
    }
}

/// Returns every key under which a payment and `curlew screen` compare `text` with the lists, with
/// repetitions.
pub fn derive_party_keys(text: &str) -> Vec<ScreeningKey> {
    ValueKeys::derive(text, &PartyKeys::derive_exact(text)).into_keys()
}

fn derive_base_keys(text: &str, former_keys: Option<&PartyKeys>) -> SmallVec<[ScreeningKey; 6]> {
    if let Some(former) = former_keys.filter(|it| it.is_plain_code) {
        return SmallVec::from_slice(&former.keys);
    }
    let uppercase_text = text.to_ascii_uppercase();
    // A name's exact keys find a listed identifier too, and the reverse does not hold.
    let mut keys: SmallVec<_> = match former_keys.filter(|it| it.kind == PartyKind::Name) {
        Some(former) => former.keys[..former.exact_count].into(),
        None => ScreeningKey::derive_all(text, PartyKind::Name).into_iter().collect(),
    };
    let mut add_key = |key| {
        if !keys.contains(&key) {
            keys.push(key);
        }
    };
    let (mut codes, other_words) = split_all_ibans(text);
    if codes.is_empty() {
        // A capitalized word is a name, unless it has the label of an identifier.
        let has_label = remove_label_word(text.trim()).is_some();
        codes.extend(extract_code(if has_label { &uppercase_text } else { text }));
        codes.extend(extract_labeled_code(text));
    }
    let is_separator = |character: char| character.is_whitespace() || character == ',';
    let is_one_word = text.is_ascii() && !text.trim_matches(is_separator).contains(is_separator);
    let is_code = |it: &NormalizedText| {
        has_iban_syntax(it.as_bytes())
            || (is_one_word && it.has_digit() && !is_joined_company_name(text))
    };
    // 3 characters beside an IBAN are its currency.
    let holder = other_words.as_deref().filter(|words| words.len() > 3);
    let name_key = match codes.iter().any(is_code) {
        true => holder.and_then(derive_reduced_key),
        false => former_keys.and_then(|it| it.reduced_key).or_else(|| derive_reduced_key(text)),
    };
    for code in codes.iter().chain(&find_all_bics(&uppercase_text)) {
        // Most identifiers are their own code, which then needs no second hash.
        if code.as_bytes() != text.as_bytes() {
            let code_text = String::from_utf8_lossy(code.as_bytes());
            ScreeningKey::derive_all(&code_text, PartyKind::Name)
                .into_iter()
                .for_each(&mut add_key);
        }
    }
    name_key.into_iter().chain(derive_bank_keys(&codes)).for_each(add_key);
    keys
}

/// Whether punctuation joins a legal form to a name, as in `Avia2000-Ltd`. Before a number, as in
/// `AB-123456`, the same letters are the prefix of an identifier.
fn is_joined_company_name(text: &str) -> bool {
    let parts = text.split(|character: char| !character.is_alphanumeric());
    let mut words = parts.filter(|part| part.contains(char::is_alphabetic));
    let (Some(first_word), Some(last_word)) = (words.next(), words.next_back()) else {
        return false;
    };
    [first_word, last_word].iter().any(|it| !it.contains(char::is_numeric) && has_business_term(it))
}

/// Returns those keys of `text` that stand for the bank of an account, or for a BIC beside other text.
pub(super) fn derive_institution_keys(text: &str) -> Vec<ScreeningKey> {
    let text = unify_characters(text).to_ascii_uppercase();
    let mut codes = split_all_ibans(&text).0;
    codes.extend(extract_code(&text));
    let own_bic = extract_code(&text).filter(NormalizedText::is_bic);
    let own_key = own_bic.map(|bic| ScreeningKey::from_normalized(bic.as_identifier()));
    let bics = find_all_bics(&text).into_iter().filter(|_| own_key.is_none());
    let bic_keys = bics.map(|bic| ScreeningKey::from_normalized(bic.as_identifier()));
    let Embedded { bank_keys, candidates, .. } = Embedded::find(&text);
    let embedded_bics = candidates.iter().filter(|it| it.0 == Rank::Bic).map(|it| it.1);
    let embedded_keys =
        bank_keys.into_iter().chain(embedded_bics).filter(|&key| Some(key) != own_key);
    derive_bank_keys(&codes).chain(bic_keys).chain(embedded_keys).collect()
}

fn derive_bank_keys(codes: &[NormalizedText]) -> impl Iterator<Item = ScreeningKey> {
    let ibans = codes.iter().map(NormalizedText::as_bytes).filter(|code| has_iban_syntax(code));
    ibans.filter_map(derive_bank_key)
}

/// Returns `text` composed, without invisible characters, and with ASCII for its full-width forms, so
/// that labels, word boundaries and lengths do not depend on how a character is encoded.
pub(super) fn unify_characters(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return text.into();
    }
    let convert_character = |character| match character {
        '\u{ad}'
        | '\u{200b}'..='\u{200f}'
        | '\u{202a}'..='\u{202e}'
        | '\u{2060}'..='\u{2069}'
        | '\u{feff}' => None,
        // In a Chinese company's name, these enclose its city and no remark.
        '（' | '）' => Some(character),
        '！'..='～' => std::iter::once(character).nfkc().next(),
        _ if character.is_whitespace() => Some(' '),
        _ => Some(character),
    };
    String::from_iter(text.chars().filter_map(convert_character).nfc()).into()
}
