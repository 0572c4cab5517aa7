//! Totals and latest violations of the whole ledger. They are written atomically with the batch
//! records that they count, so reading them needs no scan and a restart counts nothing twice.

use std::collections::{BTreeMap, BTreeSet};

use curlew_api::TransactionCounts;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::Recording;
use curlew_rules::{MemberId, Outcome};
use serde::{Deserialize, Serialize};

use crate::batch::Change;

/// The violations that are kept for each rule, so that a frequent kind displaces no rare one.
const MAX_VIOLATION_COUNT: usize = 20;

/// A transaction that fails a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Violation {
    /// The ledger position.
    pub position: u64,
    /// The sending member.
    pub member: MemberId,
    /// The policy that the rules were evaluated under.
    pub policy_version: u64,
    /// The verdicts.
    pub outcome: Outcome,
}

/// The `fail` verdicts of all re-audits of one rule.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReauditTally {
    /// The number of verdicts.
    pub failure_count: u64,
    /// The highest of their positions.
    pub positions: BTreeSet<u64>,
    /// Whether they have further positions.
    pub is_truncated: bool,
}

/// What the index holds, in a bounded number of bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// The transactions of all members.
    pub totals: TransactionCounts,
    /// How often each auditor has voted against a verdict.
    pub false_vote_counts: BTreeMap<AuditorId, u64>,
    /// By the index of the rule in [`Outcome::to_bits`].
    violations_by_rule: [BTreeSet<Violation>; 3],
    /// In the order of [`curlew_api::ReauditRule::ALL`].
    pub reaudit_tallies: [ReauditTally; 2],
}

impl Summary {
    /// Returns the latest violations of every rule, by descending position.
    pub fn list_violations(&self) -> impl Iterator<Item = Violation> + use<> {
        let violations: BTreeSet<_> = self.violations_by_rule.iter().flatten().copied().collect();
        violations.into_iter().rev()
    }

    pub(crate) fn record_change(&mut self, change: &Change<'_>) {
        let (record, indices) = (change.record, change.indices - change.record.statements);
        let verdicts = record.verdicts.select(indices);
        let totals = &mut self.totals;
        let pending = record.accepted - record.written_off - verdicts.indices();
        totals.accepted_count += (indices & pending).len() as u64;
        totals.written_off_count += (indices & record.written_off).len() as u64;
        totals.refused_count += (indices - record.accepted).len() as u64;
        totals.verdict_count += verdicts.indices().len() as u64;
        for (index, outcome) in verdicts.select(verdicts.get_violations()).iter() {
            let position = record.first_position + index as u64;
            let (member, policy_version) = (record.member, record.policy_version);
            self.record_violation(Violation { position, member, policy_version, outcome });
        }
    }

    pub(crate) fn record_reaudit(&mut self, recording: Recording<'_>) {
        let tally = &mut self.reaudit_tallies[recording.rule_version().rule as usize];
        for verdict in recording.iter_results(0..u64::MAX).filter(|verdict| !verdict.passes) {
            tally.failure_count += 1;
            tally.is_truncated |= insert_bounded(&mut tally.positions, verdict.position);
        }
    }

    fn record_violation(&mut self, violation: Violation) {
        let totals = &mut self.totals;
        totals.violation_count += 1;
        let failure_counts = [
            &mut totals.well_formed_failure_count,
            &mut totals.counterparty_limit_failure_count,
            &mut totals.sanctions_failure_count,
        ];
        let rules = failure_counts.into_iter().zip(&mut self.violations_by_rule);
        for ((failure_count, latest), passes) in rules.zip(violation.outcome.to_bits()) {
            if !passes {
                *failure_count += 1;
                insert_bounded(latest, violation);
            }
        }
    }
}

/// Inserts `value`, and returns whether that has evicted the lowest value.
fn insert_bounded<T: Ord>(values: &mut BTreeSet<T>, value: T) -> bool {
    values.insert(value);
    values.len() > MAX_VIOLATION_COUNT && values.pop_first().is_some()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frequent_violations_do_not_displace_those_of_another_rule() {
        let mut summary = Summary::default();
        for position in 0..100 {
            let outcome =
                Outcome::WellFormed { counterparty_limit: position == 3, sanctions: position != 3 };
            let member = MemberId(0);
            summary.record_violation(Violation { position, member, policy_version: 1, outcome });
        }
        let positions = summary.list_violations().map(|violation| violation.position);
        assert!(positions.eq((80..100).rev().chain([3])));
        let expected = TransactionCounts {
            violation_count: 100,
            counterparty_limit_failure_count: 99,
            sanctions_failure_count: 1,
            ..TransactionCounts::default()
        };
        assert_eq!(summary.totals, expected);
    }
}
