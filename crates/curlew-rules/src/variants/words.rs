//! A name as a sequence of normalized words.

use std::ops::Range;

use smallvec::SmallVec;
use unicode_normalization::char::is_combining_mark;

use super::tables::{Family, LOOKALIKES, TABLES, Terms};
use crate::normalization::NormalizedText;

/// A shorter legal form counts only at either end of a name, since it may be initials or a word.
const MIN_INNER_FORM_BYTES: usize = 3;

/// A shorter remainder identifies no party.
const MIN_DISTINCTIVE_LENGTH: usize = 3;

/// A longer sequence of generic words is a name, such as `Foreign Trade Bank of the North`.
const MAX_GENERIC_WORD_COUNT: usize = 3;

#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Words {
    /// The words in UTF-8, without separators.
    bytes: SmallVec<[u8; 48]>,
    /// The offset in `bytes` at which each word ends.
    ends: SmallVec<[usize; 7]>,
}

/// The indices of the words of a legal form, and its family.
pub(super) type LegalForm = (Range<usize>, Family);

fn is_separator(character: char) -> bool {
    let is_inside_word =
        matches!(character, '\'' | '’' | '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{feff}');
    let is_mark = || !character.is_ascii() && is_combining_mark(character);
    !(character.is_alphanumeric() || is_inside_word || is_mark())
}

impl Words {
    pub(super) fn new(text: &str) -> Self {
        let mut words = Self::default();
        for word in text.split(is_separator).filter(|word| !word.is_empty()) {
            if word.bytes().all(|byte| byte.is_ascii_alphanumeric()) {
                words.bytes.extend(word.bytes().map(|byte| byte.to_ascii_uppercase()));
                words.ends.push(words.bytes.len());
            } else {
                words.push(NormalizedText::new(word).remove_punctuation().as_bytes());
            }
        }
        if words.bytes.is_ascii() { words } else { words.unify_scripts() }
    }

    fn push(&mut self, word: &[u8]) {
        if !word.is_empty() {
            self.bytes.extend_from_slice(word);
            self.ends.push(self.bytes.len());
        }
    }

    pub(super) fn word_count(&self) -> usize {
        self.ends.len()
    }

    pub(super) fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub(super) fn count_characters(&self) -> usize {
        // A continuation byte of UTF-8 starts with the bits 10.
        self.bytes.iter().filter(|&&byte| byte >> 6 != 0b10).count()
    }

    fn get_bytes(&self, indices: Range<usize>) -> &[u8] {
        let get_offset = |index: usize| index.checked_sub(1).map_or(0, |last| self.ends[last]);
        &self.bytes[get_offset(indices.start)..get_offset(indices.end)]
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.word_count()).map(|index| self.get_bytes(index..index + 1))
    }

    /// `clone` copies one element at a time.
    fn copy_words(&self) -> Self {
        Self { bytes: SmallVec::from_slice(&self.bytes), ends: SmallVec::from_slice(&self.ends) }
    }

    /// Returns the words for whose index and bytes `is_kept` holds.
    pub(super) fn filter(&self, is_kept: impl Fn(usize, &[u8]) -> bool) -> Self {
        let mut words = Self::default();
        let kept_words = self.iter().enumerate().filter(|&(index, word)| is_kept(index, word));
        kept_words.for_each(|(_, word)| words.push(word));
        words
    }

    /// In a name that mixes Latin letters with others, replaces the look-alike letters of each word
    /// that can be written in the script of most other letters.
    fn unify_scripts(self) -> Self {
        if !self.bytes.iter().any(u8::is_ascii_alphabetic) {
            return self;
        }
        let find_pair =
            |letter| LOOKALIKES.iter().find(|pair| pair.0 == letter || pair.1 == letter);
        let text = String::from_utf8_lossy(&self.bytes);
        let letters =
            text.chars().filter(|&letter| letter.is_alphabetic() && find_pair(letter).is_none());
        let is_latin =
            letters.map(|letter| if letter.is_ascii() { 1 } else { -1 }).sum::<i32>() >= 0;
        let convert_letter = |letter: char| match find_pair(letter) {
            _ if letter.is_ascii() == is_latin || letter.is_numeric() => Some(letter),
            pair => pair.map(|&(other, latin)| if is_latin { latin } else { other }),
        };
        let mut words = Self::default();
        for word in self.iter() {
            let converted: Option<String> =
                String::from_utf8_lossy(word).chars().map(convert_letter).collect();
            // A Latin word, such as a title, stays Latin.
            let converted = converted.filter(|_| !word.is_ascii());
            words.push(converted.as_ref().map_or(word, String::as_bytes));
        }
        words
    }

    /// Returns the end and the value of the longest of `terms` that starts at word `start`. If
    /// `is_truncated`, the last words may be the beginning of a term.
    fn match_term<T: Copy>(
        &self,
        terms: &Terms<T>,
        start: usize,
        is_truncated: bool,
    ) -> Option<(usize, T)> {
        let mut longest_match = None;
        for end in start + 1..=self.word_count() {
            let text = self.get_bytes(start..end);
            let Some((value, is_complete)) = terms.find_by_prefix(text) else { break };
            let is_last = end == self.word_count() && text.len() >= MIN_INNER_FORM_BYTES;
            if is_complete || (is_truncated && is_last) {
                longest_match = Some((end, value));
            }
        }
        longest_match
    }

    pub(super) fn find_legal_forms(&self, is_truncated: bool) -> SmallVec<[LegalForm; 4]> {
        let (mut forms, mut start) = (SmallVec::<[LegalForm; 4]>::new(), 0);
        let mut other_indices = self.word_count()..0;
        while start < self.word_count() {
            if let Some((end, family)) = self.match_term(&TABLES.legal_forms, start, is_truncated) {
                forms.push((start..end, family));
                start = end;
            } else {
                other_indices = other_indices.start.min(start)..start;
                start += 1;
            }
        }
        forms.retain(|(indices, _)| {
            self.get_bytes(indices.clone()).len() >= MIN_INNER_FORM_BYTES
                || self.get_bytes(indices.clone()) == b"CO"
                || !other_indices.contains(&indices.start)
        });
        forms
    }

    pub(super) fn remove_legal_forms(&self, forms: &[LegalForm]) -> Self {
        if forms.is_empty() {
            return self.copy_words();
        }
        self.filter(|index, _| !forms.iter().any(|(indices, _)| indices.contains(&index)))
    }

    /// Removes the titles before a name of several words, or else one prefix such as `MV`.
    pub(super) fn remove_titles(&self) -> Self {
        let find_end = |terms, start, kept_count| {
            let (end, ()) = self.match_term(terms, start, false)?;
            (end + kept_count <= self.word_count()).then_some(end)
        };
        let ends = std::iter::successors(Some(0), |&start| find_end(&TABLES.titles, start, 2));
        let start = ends.skip(1).last().or_else(|| find_end(&TABLES.prefixes, 0, 1)).unwrap_or(0);
        if start == 0 { self.copy_words() } else { self.filter(|index, _| index >= start) }
    }

    /// Removes the titles within and after a name of several words, as in `Doe, Dr. Jane`.
    pub(super) fn remove_salutations(mut self) -> Self {
        let mut start = 1;
        while start < self.word_count() {
            match self.match_term(&TABLES.salutations, start, false) {
                // Initials, as in `Jane D. R. Doe`, are no title.
                Some((end, ()))
                    if self.get_bytes(start..start + 1).len() > 1
                        && self.word_count() - (end - start) >= 2 =>
                {
                    self = self.filter(|index, _| !(start..end).contains(&index));
                }
                _ => start += 1,
            }
        }
        self
    }

    /// Removes the title of a name of one word, such as `Mr Suleiman`.
    pub(super) fn remove_title_of_single_name(self) -> Self {
        let has_title = self.word_count() == 2
            && matches!(self.match_term(&TABLES.titles, 0, false), Some((1, ())));
        if has_title { self.filter(|index, _| index == 1) } else { self }
    }

    /// Removes the salutation after a given name, as in `JANE MRS`.
    pub(super) fn remove_last_title(self) -> Self {
        let last_index = self.word_count().saturating_sub(1);
        let has_title = self.match_term(&TABLES.salutations, last_index, false).is_some();
        if has_title { self.filter(|index, _| index < last_index) } else { self }
    }

    pub(super) fn count_generic_words(&self) -> usize {
        self.iter().filter(|&word| TABLES.generic_words.contains(word)).count()
    }

    /// Whether the words could identify a party, unlike `Commercial Bank`, `AB` or `103`.
    pub(super) fn is_distinctive(&self) -> bool {
        self.count_generic_words() < self.word_count()
            && self.count_characters() >= MIN_DISTINCTIVE_LENGTH
            && !self.bytes.iter().all(u8::is_ascii_digit)
            || self.word_count() > MAX_GENERIC_WORD_COUNT
    }
}
