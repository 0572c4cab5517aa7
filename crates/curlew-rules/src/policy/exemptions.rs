//! The keys that the firms have cleared as false positives.
//!
//! An exempt key is absent from [`Policy::sanctions_keys`], so the proof and a re-audit need no
//! knowledge of exemptions. The policy records whether the lists have the key, so that withdrawing
//! the exemption restores it without the list files.

use super::{Policy, PolicyError};
use crate::{KeyBasis, ListedKey, ScreeningKey};

/// The most exempt keys in a policy.
pub const MAX_EXEMPT_KEY_COUNT: usize = 50_000;

/// A key that matches no party, whether or not a sanctions list has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Exemption {
    /// The cleared key.
    pub key: ScreeningKey,
    /// The basis of `key`, if the sanctions lists of the policy have it.
    pub basis: Option<KeyBasis>,
}

impl Policy {
    /// Returns this policy with `exempt_keys` in place of its exemptions. Their order and
    /// repetitions have no effect.
    pub fn replace_exemptions(
        &self,
        exempt_keys: impl IntoIterator<Item = ScreeningKey>,
    ) -> Result<Self, PolicyError> {
        let mut keys = Vec::from_iter(self.iter_listed_keys());
        keys.sort();
        let create_exemption = |key| {
            let index = keys.binary_search_by_key(&key, |it| it.key).ok();
            Exemption { key, basis: index.map(|index| keys[index].basis) }
        };
        let mut exemptions: Vec<_> = exempt_keys.into_iter().map(create_exemption).collect();
        exemptions.sort_unstable();
        exemptions.dedup();
        keys.retain(|listed| exemptions.binary_search_by_key(&listed.key, |it| it.key).is_err());
        let rows = self.limit_rows.clone();
        let mut policy = Self::from_sorted(self.member_count, rows, keys, self.minimum_size_class)?;
        policy.set_exemptions(exemptions)?;
        policy.eligibilities.clone_from(&self.eligibilities);
        policy.digest = Self::compute_digest(&policy.encode());
        Ok(policy)
    }

    /// The exemptions, sorted by key.
    pub fn exemptions(&self) -> &[Exemption] {
        &self.exemptions
    }

    /// Returns the keys of the exemptions, sorted.
    pub fn iter_exempt_keys(&self) -> impl Iterator<Item = ScreeningKey> {
        self.exemptions.iter().map(|exemption| exemption.key)
    }

    /// Returns the keys of the sanctions lists as they were loaded, exempt keys included, unsorted.
    pub fn iter_list_keys(&self) -> impl Iterator<Item = ScreeningKey> {
        self.iter_listed_keys().map(|it| it.key)
    }

    /// Returns [`Self::iter_list_keys`] with their bases.
    pub fn iter_listed_keys(&self) -> impl Iterator<Item = ListedKey> {
        let to_listed_key = |&Exemption { key, basis }| Some(ListedKey { key, basis: basis? });
        self.iter_active_keys().chain(self.exemptions.iter().filter_map(to_listed_key))
    }

    /// Validates and stores `exemptions`. The caller sets the digest.
    pub(super) fn set_exemptions(&mut self, exemptions: Vec<Exemption>) -> Result<(), PolicyError> {
        if exemptions.len() > MAX_EXEMPT_KEY_COUNT {
            return Err(PolicyError::TooManyExemptKeys(exemptions.len()));
        }
        if !exemptions.iter().all(|exemption| exemption.key.is_valid()) {
            return Err(PolicyError::InvalidSanctionsKey);
        }
        if !exemptions.is_sorted_by(|left, right| left.key < right.key)
            || exemptions.iter().any(|exemption| self.is_listed(exemption.key))
        {
            let cause = "exempt keys are not in strictly ascending order, or one is in a bucket";
            return Err(PolicyError::InvalidEncoding(cause));
        }
        self.exemptions = exemptions;
        Ok(())
    }
}
