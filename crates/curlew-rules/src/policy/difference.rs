//! The difference between two policies, part by part.

use std::collections::BTreeMap;
use std::fmt;

use curlew_crypto::{Digest, Hasher};
use serde::{Deserialize, Serialize};

use super::{LimitRow, Policy, PolicyError, codec};
use crate::{KeyBasis, ListedKey};

/// A part of a policy that firms can replace without the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum PolicyPart {
    /// The limit rows.
    Limits,
    /// The keys of the sanctions lists with their bases, exempt ones included.
    SanctionsList,
    /// The exempt keys.
    Exemptions,
    /// The minimum size class, whose items are its key slots.
    MinimumSizeClass,
}

impl PolicyPart {
    /// Every part.
    pub const ALL: [Self; 4] =
        [Self::Limits, Self::SanctionsList, Self::Exemptions, Self::MinimumSizeClass];
}

impl Policy {
    /// Returns the [`PartDifference::digest`] of each part.
    pub fn compute_part_digests(&self) -> BTreeMap<PolicyPart, Digest> {
        let difference = PolicyDifference::compute(None, self);
        let get_digest = |part| difference.get_part(part).map_or(hash_part(&[]), |it| it.digest);
        PolicyPart::ALL.map(|part| (part, get_digest(part))).into()
    }
}

fn hash_part(encoded_items: &[u8]) -> Digest {
    Digest::compute("curlew/policy-part", encoded_items)
}

/// How the rows or keys of one part change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartDifference {
    /// The hash of the part's new content.
    pub digest: Digest,
    /// The items before the change.
    pub previous_count: u32,
    /// The items that only the new part has.
    pub added_count: u32,
    /// The limit rows that keep their scope and get other limits, or the listed keys that get another basis.
    pub changed_count: u32,
    /// The items that only the previous part has.
    pub removed_count: u32,
}

impl PartDifference {
    /// Compares items that ascend strictly by `get_id`, and returns `None` if they are equal.
    fn compute<T: PartialEq, Id: Ord>(
        [previous, next]: [&[T]; 2],
        get_id: impl Fn(&T) -> Id,
        encode_item: impl Fn(&T, &mut Vec<u8>),
    ) -> Option<Self> {
        if previous == next {
            return None;
        }
        let (mut kept_count, mut changed_count, mut bytes) = (0, 0, Vec::new());
        let mut previous_items = previous.iter().peekable();
        for item in next {
            encode_item(item, &mut bytes);
            while previous_items.next_if(|old| get_id(old) < get_id(item)).is_some() {}
            if let Some(old) = previous_items.next_if(|old| get_id(old) == get_id(item)) {
                kept_count += 1;
                changed_count += u32::from(old != item);
            }
        }
        Some(Self {
            digest: hash_part(&bytes),
            previous_count: previous.len() as u32,
            added_count: next.len() as u32 - kept_count,
            changed_count,
            removed_count: previous.len() as u32 - kept_count,
        })
    }
}

/// The parts in which a policy differs from its predecessor. Together with the predecessor, it
/// determines every part of that policy. The members are no part: they follow the roster.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PolicyDifference(BTreeMap<PolicyPart, PartDifference>);

impl PolicyDifference {
    /// Compares `next` with `previous`, or with empty parts if it is the first policy.
    pub fn compute(previous: Option<&Policy>, next: &Policy) -> Self {
        let policies = [previous, Some(next)];
        let compare_keys = |list_keys: fn(&Policy) -> Vec<ListedKey>| {
            let mut keys = policies.map(|policy| policy.map(list_keys).unwrap_or_default());
            // The keys are at most 2 ascending runs, which the stable sort merges in linear time.
            keys.iter_mut().for_each(|keys| keys.sort());
            PartDifference::compute(
                keys.each_ref().map(Vec::as_slice),
                |it| it.key,
                codec::encode_key,
            )
        };
        let rows = policies.map(|policy| policy.map(Policy::limit_rows).unwrap_or_default());
        let slots = policies.map(|policy| {
            Vec::from_iter(0..policy.map_or(0, |it| it.minimum_size_class.key_count() as u8))
        });
        let slots = slots.each_ref().map(Vec::as_slice);
        let parts = [
            (
                PolicyPart::Limits,
                PartDifference::compute(rows, LimitRow::scope, codec::encode_limit_row),
            ),
            (PolicyPart::SanctionsList, compare_keys(|policy| policy.iter_listed_keys().collect())),
            (
                PolicyPart::Exemptions,
                compare_keys(|policy| KeyBasis::Unclassified.label_keys(policy.iter_exempt_keys())),
            ),
            (
                PolicyPart::MinimumSizeClass,
                PartDifference::compute(slots, |&slot| slot, |&slot, bytes| bytes.push(slot)),
            ),
        ];
        Self(parts.into_iter().filter_map(|(part, difference)| Some((part, difference?))).collect())
    }

    /// Returns how `part` changes, or `None` if it stays.
    pub fn get_part(&self, part: PolicyPart) -> Option<&PartDifference> {
        self.0.get(&part)
    }

    /// Returns each part that changes.
    pub fn iter_parts(&self) -> impl Iterator<Item = (PolicyPart, &PartDifference)> {
        self.0.iter().map(|(&part, difference)| (part, difference))
    }

    /// Identifies the change, whatever the other parts are.
    pub fn compute_digest(&self) -> Digest {
        let mut hasher = Hasher::new("policy/difference");
        for (&part, difference) in &self.0 {
            hasher = hasher.chain([part as u8]).chain(difference.digest);
        }
        hasher.finish()
    }

    /// Whether no part changes.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether both are equal or change a common part.
    pub fn overlaps_with(&self, other: &Self) -> bool {
        self == other || self.0.keys().any(|part| other.0.contains_key(part))
    }

    /// Returns what remains to change once `applied` is in force, or `None` if that gave one of this
    /// difference's parts another content.
    pub fn subtract_applied(&self, applied: &Self) -> Option<Self> {
        let mut remainder = self.clone();
        let is_compatible =
            |(part, other)| remainder.0.remove(part).is_none_or(|own| &own == other);
        applied.0.iter().all(is_compatible).then_some(remainder)
    }

    /// Returns `base` with the changed parts taken from `source`.
    pub fn merge_policies(&self, source: &Policy, base: &Policy) -> Result<Policy, PolicyError> {
        let select_policy = |part| if self.0.contains_key(&part) { source } else { base };
        let mut policy = Policy::from_listed_keys(
            base.member_count,
            select_policy(PolicyPart::Limits).limit_rows.iter().copied(),
            select_policy(PolicyPart::SanctionsList).iter_listed_keys().collect(),
            select_policy(PolicyPart::MinimumSizeClass).minimum_size_class,
        )?;
        policy.eligibilities.clone_from(&base.eligibilities);
        policy.replace_exemptions(select_policy(PolicyPart::Exemptions).iter_exempt_keys())
    }
}

impl FromIterator<(PolicyPart, PartDifference)> for PolicyDifference {
    fn from_iter<T: IntoIterator<Item = (PolicyPart, PartDifference)>>(parts: T) -> Self {
        Self(parts.into_iter().collect())
    }
}

impl fmt::Display for PolicyDifference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe_part = |(part, difference): (&PolicyPart, &PartDifference)| {
            let PartDifference {
                previous_count, added_count, changed_count, removed_count, ..
            } = *difference;
            let counts =
                format!("add {added_count} and remove {removed_count} of {previous_count}");
            match part {
                PolicyPart::Limits => format!("limits: change {changed_count}, {counts} rows"),
                PolicyPart::SanctionsList if changed_count > 0 => {
                    format!("sanctions list: reclassify {changed_count}, {counts} keys")
                }
                PolicyPart::SanctionsList => format!("sanctions list: {counts} keys"),
                PolicyPart::Exemptions => format!("exemptions: {counts} keys"),
                PolicyPart::MinimumSizeClass => {
                    let key_count =
                        previous_count.saturating_add(added_count).saturating_sub(removed_count);
                    format!("minimum size class: set to {key_count}")
                }
            }
        };
        match self.is_empty() {
            true => formatter.write_str("no part changes"),
            false => {
                formatter.write_str(&Vec::from_iter(self.0.iter().map(describe_part)).join("; "))
            }
        }
    }
}
