//! The keys that the firms have cleared as false positives.
//!
//! An exempt key is absent from [`Policy::sanctions_keys`], so the proof and a re-audit need no
//! knowledge of exemptions. The policy records whether the lists have the key, so that withdrawing
//! the exemption restores it without the list files.

use super::{Policy, PolicyError};
use crate::ScreeningKey;

/// The most exempt keys in a policy.
pub const MAX_EXEMPT_KEY_COUNT: usize = 50_000;

/// A key that matches no party, whether or not a sanctions list has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Exemption {
    /// The cleared key.
    pub key: ScreeningKey,
    /// Whether the sanctions lists of the policy have `key`.
    pub is_listed: bool,
}

impl Policy {
    /// Returns this policy with `exempt_keys` in place of its exemptions. Their order and
    /// repetitions have no effect.
    pub fn replace_exemptions(
        &self,
        exempt_keys: impl IntoIterator<Item = ScreeningKey>,
    ) -> Result<Self, PolicyError> {
        let mut keys = Vec::from_iter(self.iter_list_keys());
        keys.sort();
        let create_exemption = |key| Exemption { key, is_listed: keys.binary_search(&key).is_ok() };
        let mut exemptions: Vec<_> = exempt_keys.into_iter().map(create_exemption).collect();
        exemptions.sort_unstable();
        exemptions.dedup();
        keys.retain(|&key| exemptions.binary_search(&Exemption { key, is_listed: true }).is_err());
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
        let listed_exemptions = self.exemptions.iter().filter(|exemption| exemption.is_listed);
        self.sanctions_keys.iter().copied().chain(listed_exemptions.map(|exemption| exemption.key))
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
