//! The keys that a list of exemptions clears.
//!
//! An account has the key of its bank code and country, which the BICs of all locations of that bank share.

use std::collections::BTreeSet;

use crate::normalization::NormalizedText;
use crate::{ScreeningKey, expand_exemption};

const LOCATION_CHARACTERS: &[u8] = b"0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";

/// A BIC without its branch code.
type Institution = [u8; 8];

/// The names and identifiers that the firms clear as false positives.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ExemptionList {
    keys: BTreeSet<ScreeningKey>,
    /// The BICs whose accounts have one of `keys`.
    institutions: BTreeSet<Institution>,
}

fn derive_account_key(institution: &Institution) -> ScreeningKey {
    ScreeningKey::for_bank(&institution[..4], &institution[4..6])
}

impl ExemptionList {
    /// Adds the name or identifier `text`.
    pub fn add_value(&mut self, text: &str) {
        let (keys, code) = (expand_exemption(text), NormalizedText::new(text).remove_punctuation());
        let windows = code.as_bytes().windows(8).filter_map(|it| Institution::try_from(it).ok());
        self.institutions.extend(windows.filter(|it| {
            keys.contains(&derive_account_key(it))
                && keys.contains(&ScreeningKey::from_normalized(it))
        }));
        self.keys.extend(keys);
    }

    /// Returns the most keys that [`Self::select_keys`] can give.
    pub fn count_keys(&self) -> usize {
        self.keys.len()
    }

    /// Returns the sorted keys to remove from a sanctions list with the keys for which `is_listed` holds. The accounts
    /// at a bank are cleared only if it has a listed BIC, and each of those is exempt.
    pub fn select_keys(&self, is_listed: impl Fn(ScreeningKey) -> bool) -> Vec<ScreeningKey> {
        let mut keys = self.keys.clone();
        for institution in &self.institutions {
            let account_key = derive_account_key(institution);
            let locations = LOCATION_CHARACTERS.iter().flat_map(|&first| {
                LOCATION_CHARACTERS.iter().map(move |&second| {
                    ScreeningKey::from_normalized(&[&institution[..6], &[first, second]].concat())
                })
            });
            if !is_listed(account_key)
                || locations.filter(|&it| is_listed(it)).any(|it| !self.keys.contains(&it))
            {
                keys.remove(&account_key);
            }
        }
        keys.into_iter().collect()
    }
}

impl FromIterator<ScreeningKey> for ExemptionList {
    fn from_iter<I: IntoIterator<Item = ScreeningKey>>(keys: I) -> Self {
        Self { keys: keys.into_iter().collect(), institutions: BTreeSet::new() }
    }
}
