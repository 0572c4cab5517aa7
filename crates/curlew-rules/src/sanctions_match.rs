//! Whether a match with a sanctions list rests on a guess.
//!
//! Screening keeps every reading of a value and of an entry, so that no listed party passes. A reading is
//! *stated* if it discards and reinterprets no part of its text, or if a declared type or a checksum makes it
//! certain, and *guessed* otherwise.

use serde::{Deserialize, Serialize};

use crate::variants::derive_stated_keys;
use crate::{Outcome, ScreeningKey, derive_party_keys};

/// How a key follows from the entries of a list. Of two bases of one key, the lesser applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyBasis {
    /// An entry states it.
    Stated,
    /// The list was loaded without bases, as by release 0.3.0 and earlier.
    Unclassified,
    /// It assumes a type or a division of an entry that the list does not state.
    Guessed,
}

/// A key of a sanctions list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ListedKey {
    /// The hash.
    pub key: ScreeningKey,
    /// How the list gives it.
    pub basis: KeyBasis,
}

impl KeyBasis {
    /// Returns `keys` with this basis.
    pub fn label_keys(self, keys: impl IntoIterator<Item = ScreeningKey>) -> Vec<ListedKey> {
        keys.into_iter().map(|key| ListedKey { key, basis: self }).collect()
    }
}

/// Whether a `fail` of `sanctions` rests on a guess. Only `unambiguous` says that it does not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum SanctionsMatch {
    /// A party matches an entry as both are written. It can still be a namesake.
    Unambiguous,
    /// The answer was made without the parties or the payment's policy, or an earlier release loaded the list.
    Unclassified,
    /// Every match needs a guess: that a part of a value is a whole name or a BIC, or that an entry has a
    /// certain type or parts.
    Ambiguous,
}

impl SanctionsMatch {
    /// The name in results.
    pub fn name(self) -> &'static str {
        match self {
            Self::Unambiguous => "unambiguous",
            Self::Unclassified => "unclassified",
            Self::Ambiguous => "ambiguous",
        }
    }

    /// Classifies the match of `text` with the list whose keys have a `get_basis`, if there is one.
    pub fn classify_value(
        text: &str,
        get_basis: impl Fn(ScreeningKey) -> Option<KeyBasis>,
    ) -> Option<Self> {
        Self::classify_keys(derive_party_keys(text), || derive_stated_keys(text), get_basis)
    }

    /// `list_stated_keys` returns keys that need no guess. Only those among `keys` count.
    pub(crate) fn classify_keys(
        keys: Vec<ScreeningKey>,
        list_stated_keys: impl FnOnce() -> Vec<ScreeningKey>,
        get_basis: impl Fn(ScreeningKey) -> Option<KeyBasis>,
    ) -> Option<Self> {
        keys.iter().copied().find_map(&get_basis)?;
        let stated_keys = list_stated_keys().into_iter().filter(|key| keys.contains(key));
        Some(match stated_keys.filter_map(get_basis).min() {
            Some(KeyBasis::Stated) => Self::Unambiguous,
            Some(KeyBasis::Unclassified) => Self::Unclassified,
            Some(KeyBasis::Guessed) | None => Self::Ambiguous,
        })
    }

    /// Returns the mark of `outcome`: none unless it fails `sanctions`, and then the result of `classify`,
    /// which has the class of its parties under its policy if that is known.
    pub fn select_mark(
        outcome: Option<Outcome>,
        classify: impl FnOnce() -> Option<Self>,
    ) -> Option<Self> {
        matches!(outcome, Some(Outcome::WellFormed { sanctions: false, .. }))
            .then(|| classify().unwrap_or(Self::Unclassified))
    }
}
