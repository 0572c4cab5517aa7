//! Recognizes a repeated `policy set` by the policy's history, where the ledger's approvals cannot.

use std::collections::HashSet;
use std::hash::Hash;

use curlew_indexer::policy_versions::list_policy_versions;
use curlew_ledger::REPETITION_PERIOD_MS;
use curlew_ledger_client::wait_for_response;
use curlew_messages::maintenance::UnrecordedPart;
use curlew_rules::{LimitRow, MemberId, Policy, PolicyDifference, PolicyPart, SizeClass};

use crate::Cluster;
use crate::ledger_reader::LedgerReader;
use crate::operators::{Operators, SupersededCommand};

/// Returns the error for a change from `current` to `next` that gives one of `parts` the content that it had
/// in its `last_version`, or during the repetition period before that.
pub(super) async fn find_repetition(
    operators: &Operators<impl Cluster>,
    mut parts: Vec<UnrecordedPart>,
    current: &Policy,
    next: &Policy,
) -> anyhow::Result<Option<SupersededCommand>> {
    let difference = PolicyDifference::compute(Some(current), next);
    parts.retain(|it| {
        it.height > operators.get_superseded_height() && difference.get_part(it.part).is_some()
    });
    let Some(height) = parts.iter().map(|it| it.height).max() else { return Ok(None) };
    let mut reader =
        LedgerReader::new(wait_for_response(operators.session.open_connection()).await??);
    let versions = reader.read_index(list_policy_versions).await?;
    for listed in versions.iter().rev() {
        let covering = Vec::from_iter(parts.iter().filter(|it| listed.version <= it.last_version));
        if covering.is_empty() {
            continue;
        }
        let download = reader.session_mut().retry_query(|context| {
            let digest = listed.digest.clone();
            let verify = move |content: &[u8]| {
                (Policy::compute_digest(content).to_string() == digest)
                    .then(|| Policy::decode(content))
            };
            async move { context.client.fetch_policy(listed.version, verify).await }
        });
        let earlier = wait_for_response(download).await??;
        if covering.iter().any(|it| restores_part(it.part, [&earlier, current, next])) {
            return Ok(Some(SupersededCommand(height)));
        }
        parts.retain(|part| {
            let last = versions.iter().rfind(|it| it.version <= part.last_version);
            let times = last.and_then(|it| it.time).zip(listed.time);
            times.is_none_or(|(last, time)| {
                last.duration_since(time).as_millis() <= REPETITION_PERIOD_MS.into()
            })
        });
    }
    Ok(None)
}

/// Whether `next` undoes the change of `part` from `earlier` to the policy in force.
fn restores_part(part: PolicyPart, policies @ [earlier, _, next]: [&Policy; 3]) -> bool {
    match part {
        PolicyPart::SanctionsList => {
            restores_keys(policies.map(|it| it.iter_list_keys().collect()))
        }
        PolicyPart::Exemptions => restores_keys(policies.map(|it| it.iter_exempt_keys().collect())),
        PolicyPart::Limits => {
            let is_removed = |it: MemberId| next.eligibilities()[usize::from(it.0)].is_removed;
            let is_current = |row: &&LimitRow| {
                ![row.member, row.counterparty].into_iter().flatten().any(is_removed)
            };
            let [earlier, current, next] =
                policies.map(|it| Vec::from_iter(it.limit_rows().iter().filter(is_current)));
            next == earlier && next != current
        }
        // No command need have named the default.
        PolicyPart::MinimumSizeClass => {
            next.minimum_size_class() == earlier.minimum_size_class()
                && next.minimum_size_class() != SizeClass::Two
        }
    }
}

/// Whether `next` has most of `earlier`, and undoes most removals or additions since, or removes only additions.
/// This release derives further keys from the same file, so the sets of a repetition are not equal.
fn restores_keys<K: Eq + Hash>([earlier, current, next]: [HashSet<K>; 3]) -> bool {
    let has_majority =
        |keys: Vec<&K>| 2 * keys.iter().filter(|key| next.contains(key)).count() > keys.len();
    let removed_keys = Vec::from_iter(current.difference(&next));
    let removes_only_additions =
        !removed_keys.is_empty() && !removed_keys.iter().any(|key| earlier.contains(key));
    let undone_count = removed_keys.iter().filter(|key| !earlier.contains(key)).count();
    has_majority(earlier.iter().collect())
        && (removes_only_additions
            || 2 * undone_count > current.difference(&earlier).count()
            || has_majority(earlier.difference(&current).collect()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn earlier_list_is_recognized_although_it_now_gives_more_keys() {
        // A capital letter is a further key of the same party.
        for (earlier, current, next, expected) in [
            ("ab", "abc", "ab", true),
            ("ab", "aAbBcC", "aAbB", true),
            ("ab", "ac", "aAbB", true),
            ("ab", "abc", "aAbB", true),
            // This release derives no key from the placeholder `n`.
            ("abn", "abcn", "aAbB", true),
            ("abn", "abcn", "aAbBcC", false),
            ("ab", "ab", "aAbB", false),
            ("ab", "abc", "aAbBcCdD", false),
            ("ab", "aAbBcC", "aAcC", false),
            ("abcd", "aA", "aAbB", false),
            ("xy", "abc", "ab", false),
        ] {
            let sets = [earlier, current, next].map(|keys| keys.chars().collect());
            assert_eq!(restores_keys(sets), expected, "{earlier}, {current}, {next}");
        }
    }
}
