//! The word tables in `data/`, and the letters that look alike.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use foldhash::{HashMap, HashSet};

use crate::normalization::NormalizedText;

const SOURCES: [&str; 2] =
    [include_str!("../../data/rigour.txt"), include_str!("../../data/additions.txt")];

/// Legal forms that are translations or spellings of each other. A name with several forms has the
/// first of their families.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Family {
    /// `JSC`, `AO` and their open, closed and public kinds, which are a part of [`Family::Stock`].
    JointStock,
    Stock,
    /// `LLC` and `OOO`, which are a part of [`Family::Limited`].
    LimitedLiability,
    Limited,
    Other,
    Corporation,
    /// `Co` and `Company`, which an organization of any form may call itself.
    Company,
}

impl Family {
    /// The families that are not a part of another.
    pub(super) const ROOTS: [Self; 5] =
        [Self::Stock, Self::Limited, Self::Other, Self::Corporation, Self::Company];

    pub(super) fn to_root(self) -> Self {
        match self {
            Self::JointStock => Self::Stock,
            Self::LimitedLiability => Self::Limited,
            root => root,
        }
    }
}

/// Normalized terms of one or more words.
pub(super) struct Terms<T>(HashMap<Vec<u8>, (T, bool)>);

impl<T: Copy> Terms<T> {
    /// Indexes every prefix of `terms`.
    fn new(terms: BTreeMap<Vec<u8>, T>) -> Self {
        let mut prefixes = HashMap::default();
        for (term, value) in terms {
            for length in 0..=term.len() {
                prefixes.entry(term[..length].to_vec()).or_insert((value, length == term.len()));
            }
        }
        Self(prefixes)
    }

    /// Returns the value of the first term that starts with `prefix`, and whether the term equals it.
    pub(super) fn find_by_prefix(&self, prefix: &[u8]) -> Option<(T, bool)> {
        self.0.get(prefix).copied()
    }
}

pub(super) struct Tables {
    pub(super) legal_forms: Terms<Family>,
    pub(super) titles: Terms<()>,
    /// The titles that may stand anywhere in a name.
    pub(super) salutations: Terms<()>,
    pub(super) prefixes: Terms<()>,
    pub(super) generic_words: HashSet<Vec<u8>>,
    /// The generic words and legal forms that are also given or family names.
    pub(super) personal_names: HashSet<Vec<u8>>,
}

pub(super) static TABLES: LazyLock<Tables> = LazyLock::new(|| {
    let (mut forms, mut titles, mut prefixes) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    let (mut salutations, mut generic_words) = (BTreeMap::new(), HashSet::default());
    let mut personal_names = HashSet::default();
    for line in SOURCES.iter().flat_map(|source| source.lines()) {
        let (class, terms) = line.split_once(':').expect("a table line has a class");
        let terms = (terms.split('|'))
            .map(|term| NormalizedText::new(term).remove_punctuation().as_bytes().to_vec());
        match class {
            "jsc" => forms.extend(terms.map(|term| (term, Family::JointStock))),
            "llc" => forms.extend(terms.map(|term| (term, Family::LimitedLiability))),
            "corporation" => forms.extend(terms.map(|term| (term, Family::Corporation))),
            "stock" => forms.extend(terms.map(|term| (term, Family::Stock))),
            "limited" => forms.extend(terms.map(|term| (term, Family::Limited))),
            "other" => forms.extend(terms.map(|term| (term, Family::Other))),
            "company" => forms.extend(terms.map(|term| (term, Family::Company))),
            "title" => titles.extend(terms.map(|term| (term, ()))),
            "salutation" => salutations.extend(terms.map(|term| (term, ()))),
            "prefix" => prefixes.extend(terms.map(|term| (term, ()))),
            "generic" => generic_words.extend(terms),
            "personal" => personal_names.extend(terms),
            _ => panic!("table class {class} is unknown"),
        }
    }
    titles.extend(salutations.clone());
    let [titles, salutations, prefixes] = [titles, salutations, prefixes].map(Terms::new);
    Tables {
        legal_forms: Terms::new(forms),
        titles,
        salutations,
        prefixes,
        generic_words,
        personal_names,
    }
});

/// The Greek and Cyrillic capitals, each with the Latin capital that has its skeleton (Unicode
/// Technical Standard 39, section 4).
pub(super) static LOOKALIKES: LazyLock<Vec<(char, char)>> = LazyLock::new(|| {
    let get_skeleton =
        |letter: char| String::from_iter(unicode_security::skeleton(&letter.to_string()));
    let latin_letters: BTreeMap<_, _> =
        ('A'..='Z').map(|letter| (get_skeleton(letter), letter)).collect();
    let find_pair = |letter| Some((letter, *latin_letters.get(&get_skeleton(letter))?));
    ('\u{400}'..='\u{42f}').chain('\u{391}'..='\u{3a9}').filter_map(find_pair).collect()
});
