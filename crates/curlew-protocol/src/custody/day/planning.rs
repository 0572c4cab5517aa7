//! Derives a checkpoint's totals and verdicts from the state of the dates.

use std::collections::BTreeSet;
use std::ops::Range;

use curlew_rules::{MemberId, SettlementDate};

use super::{Days, Group};
use crate::block::PolicyId;
use crate::custody::checkpoint::{FinalCheck, Plan, StatementId};

impl Days {
    /// Whether some date waits for its final verdicts.
    pub(in crate::custody) fn has_closing_date(&self) -> bool {
        !self.closing_dates.is_empty()
    }

    /// Whether some payment counts toward an open date.
    pub(in crate::custody) fn has_payments(&self) -> bool {
        self.groups.values().any(|state| !state.settled_counts.is_empty())
    }

    /// Plans the checkpoint that adds the settled `positions` to the totals. It closes the earliest
    /// closing date if all transactions of that date lie below the end of `positions`.
    pub(in crate::custody) fn create_plan(
        &self,
        member_count: usize,
        checkpoint: u64,
        positions: Range<u64>,
        policy: PolicyId,
        is_policy_new: bool,
    ) -> Plan {
        let Range { start, end } = positions;
        let closing = self.closing_dates.first_key_value();
        let closed_date = closing.filter(|&(_, &bound)| bound <= end).map(|(&date, _)| date);
        let (mut payments, mut payment_counts, mut intraday) = (Vec::new(), Vec::new(), Vec::new());
        let mut statements: Vec<_> = self.closings.list_statements().collect();
        for (&group, state) in &self.groups {
            if let count @ 1.. = state.count_payments(end) {
                payments.push(group);
                payment_counts.push(count);
                let has_changed = is_policy_new || count > state.count_payments(start);
                intraday.extend((has_changed && Some(group.date) != closed_date).then_some(group));
            }
            statements.extend(state.statements.iter().filter_map(|(&revision, parts)| {
                let parts = parts.map(|part| part.filter(|&position| position < end));
                parts
                    .iter()
                    .any(Option::is_some)
                    .then_some((StatementId { group, revision }, parts))
            }));
        }
        statements.sort_unstable();
        let finals = closed_date.map(|date| self.list_final_checks(member_count, date));
        let finals = finals.unwrap_or_default();
        Plan {
            checkpoint,
            positions,
            policy,
            closed_date,
            fixed_date: None,
            payments,
            payment_counts,
            statements,
            intraday,
            finals,
            copied_totals: Vec::new(),
            tagged_totals: None,
        }
    }

    /// Records that `plan` is stored, and removes the date that it has closed, if there is one.
    pub(in crate::custody) fn finish_plan(&mut self, plan: &Plan) {
        self.groups.values_mut().for_each(|state| state.merge_counts(plan.positions.end));
        let Some(date) = plan.closed_date else { return };
        self.closing_dates.remove(&date);
        for check in &plan.finals {
            let add_parts = |revision| (revision, self.groups[&check.group].statements[&revision]);
            self.closings.insert(check.group, check.revision.map(add_parts));
        }
        let groups: Vec<_> = self.groups.keys().copied().filter(|key| key.date == date).collect();
        groups.into_iter().for_each(|group| self.remove_group(group));
    }

    /// Every member has verdicts in each currency of the date's payments. Otherwise a missing
    /// statement would fail only for those that have received a payment, and reveal them.
    fn list_final_checks(&self, member_count: usize, date: SettlementDate) -> Vec<FinalCheck> {
        let mut groups = BTreeSet::new();
        let mut used_currency = None;
        for (&group, state) in self.groups.iter().filter(|(group, _)| group.date == date) {
            if !state.settled_counts.is_empty()
                && used_currency.replace(group.currency) != Some(group.currency)
            {
                let members = (0..=u8::MAX).map(MemberId).take(member_count);
                groups.extend(members.map(|member| Group { member, ..group }));
            }
            groups.extend(state.get_complete_revision().map(|_| group));
        }
        let create_check = |group| FinalCheck {
            group,
            revision: self.groups.get(&group).and_then(|state| state.get_complete_revision()),
            predecessor: self.closings.get_predecessor(group),
        };
        groups.into_iter().map(create_check).collect()
    }
}
