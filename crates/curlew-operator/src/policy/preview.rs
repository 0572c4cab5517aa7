//! What a change of the policy would do.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use curlew_formats::{ListDifference, SanctionsList};
use curlew_rules::{LimitRow, MemberDirectory, Policy, format_amount};
use serde::Serialize;

use super::synthetic::generate_sanctions_keys;
use super::{PolicyChange, PolicyPlan, get_member_name};

/// The fewest keys in a list of official size. The smallest official list, the UN's, has several times more.
const OFFICIAL_KEY_COUNT: usize = 1000;

/// The most limit rows, and the most list entries, that a preview names.
const MAX_EXAMPLE_COUNT: usize = 100;

/// Fails if more than a tenth of a list of official size stops matching, whether its keys are
/// removed or exempted. The synthetic list of a local cluster is made to be replaced.
pub(super) fn check_removals(previous: &Policy, next: &Policy) -> anyhow::Result<()> {
    if previous.sanctions_keys() == next.sanctions_keys() {
        return Ok(());
    }
    let synthetic_keys = BTreeSet::from_iter(generate_sanctions_keys());
    let mut keys = previous.sanctions_keys().to_vec();
    keys.retain(|key| !synthetic_keys.contains(key));
    let key_count = keys.len();
    let removed_count = ListDifference::compute(&keys, next.sanctions_keys()).removed_key_count;
    ensure!(
        key_count < OFFICIAL_KEY_COUNT || removed_count * 10 <= key_count,
        "the update removes {removed_count} of the {key_count} sanctions keys in force, which is more \
         than a tenth. The files replace the whole list, so check that none is missing or truncated. \
         --allow-large-removal confirms the removal"
    );
    Ok(())
}

/// Fails if the list of `next` lacks more than `max_count` keys of `previous`, apart from synthetic ones.
pub(super) fn check_removed_count(
    previous: &Policy,
    next: &Policy,
    max_count: usize,
) -> anyhow::Result<()> {
    let mut removed_keys = BTreeSet::from_iter(previous.iter_list_keys());
    next.iter_list_keys().for_each(|key| _ = removed_keys.remove(&key));
    if removed_keys.len() > max_count {
        generate_sanctions_keys().iter().for_each(|key| _ = removed_keys.remove(key));
    }
    let removed_count = removed_keys.len();
    ensure!(
        removed_count <= max_count,
        "the update removes {removed_count} of the sanctions keys in force, expected at most {max_count}. \
         The files replace the whole list, so check that none is missing or truncated. If their parties \
         are delisted, `--allow-removal {removed_count}` confirms the removal"
    );
    Ok(())
}

/// The output of `curlew policy set --dry-run`.
#[derive(Debug, Serialize)]
pub struct PolicyPreview {
    #[serde(flatten)]
    change: PolicyChange,
    /// Why the same command without `--dry-run` would fail.
    refusal: Option<String>,
    limit_changes: Vec<String>,
    added_entries: Vec<String>,
}

impl PolicyPlan {
    /// Describes the change. `lists` name its new keys; a policy has no names for the removed ones.
    pub fn create_preview(
        &self,
        members: &MemberDirectory,
        lists: &[SanctionsList],
    ) -> PolicyPreview {
        let previous = self.previous.as_ref().map(|(_, policy)| &**policy);
        let mut added_entries = BTreeSet::new();
        for list in lists {
            let keys = list.keys().iter().copied().filter(|&key| {
                self.policy.is_listed(key) && !previous.is_some_and(|policy| policy.is_listed(key))
            });
            added_entries
                .extend(keys.flat_map(|key| list.get_entries(key)).map(|entry| &entry.name));
        }
        let version = self.previous.as_ref().map_or(1, |(version, previous)| {
            version + u64::from(previous.digest() != self.policy.digest())
        });
        let rows = [previous.map(Policy::limit_rows).unwrap_or_default(), self.policy.limit_rows()];
        PolicyPreview {
            change: self.summarize_change(version),
            refusal: self.refusal.as_ref().map(ToString::to_string),
            limit_changes: describe_limit_changes(rows, members),
            added_entries: added_entries
                .iter()
                .take(MAX_EXAMPLE_COUNT)
                .map(ToString::to_string)
                .collect(),
        }
    }
}

fn describe_limit_changes(rows: [&[LimitRow]; 2], members: &MemberDirectory) -> Vec<String> {
    let mut rows_by_scope = BTreeMap::<_, [Option<&LimitRow>; 2]>::new();
    for (index, rows) in rows.into_iter().enumerate() {
        rows.iter()
            .for_each(|row| rows_by_scope.entry(row.scope()).or_default()[index] = Some(row));
    }
    let describe_limits = |row: &LimitRow| {
        let [transaction_limit, daily_limit] = [row.transaction_limit, row.daily_limit]
            .map(|limit| format_amount(limit, row.currency));
        format!("transaction {transaction_limit}, daily {daily_limit}")
    };
    let changes = rows_by_scope.into_iter().filter(|(_, [previous, next])| previous != next);
    let descriptions =
        changes.take(MAX_EXAMPLE_COUNT).map(|((currency, member, counterparty), rows)| {
            let [member, counterparty] =
                [member, counterparty].map(|id| get_member_name(members, id));
            let [previous, next] = rows.map(|row| row.map_or("no row".into(), describe_limits));
            format!("{member} to {counterparty} in {currency}: {previous} -> {next}")
        });
    descriptions.collect()
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use curlew_rules::{ScreeningKey, SizeClass};

    use super::*;

    #[test]
    fn each_removed_key_needs_a_confirmation() {
        let create_keys =
            |range: Range<u32>| range.map(|it| ScreeningKey::from_identifier(&format!("A{it}")));
        for (previous, next, removed_count) in
            [(0..1, 1..2, 1), (0..5000, 0..4999, 1), (0..9, 2..99, 2)]
        {
            let [previous, next] = [previous, next].map(|range| {
                let policy = Policy::new(3, [], create_keys(range), SizeClass::Two).unwrap();
                policy.replace_exemptions(create_keys(1..2)).unwrap()
            });
            assert!(check_removed_count(&previous, &previous, 0).is_ok());
            assert!(check_removed_count(&previous, &next, removed_count - 1).is_err());
            assert!(check_removed_count(&previous, &next, removed_count).is_ok());
        }
    }

    #[test]
    fn over_a_tenth_of_a_list_of_official_size_cannot_be_removed_or_exempted() {
        let create_keys =
            |range: Range<u32>| range.map(|it| ScreeningKey::from_identifier(&format!("A{it}")));
        let create_policy = |range| Policy::new(3, [], create_keys(range), SizeClass::Two).unwrap();
        for (previous, next, exempt, expected) in [
            (0..1000, 100..1000, 0..0, true),
            (0..1000, 101..1000, 0..0, false),
            (0..1000, 101..5000, 0..0, false),
            (0..1000, 0..1000, 0..101, false),
            (0..999, 0..1, 0..0, true),
        ] {
            let policy =
                create_policy(next.clone()).replace_exemptions(create_keys(exempt)).unwrap();
            assert_eq!(
                check_removals(&create_policy(previous), &policy).is_ok(),
                expected,
                "{next:?}"
            );
        }
    }
}
