//! Derives a checkpoint's totals and verdicts from the state of the dates.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use curlew_messages::block::PolicyId;
use curlew_messages::maintenance::checkpoint::{
    FinalCheck, FlowCount, Plan, Predecessor, StatementId,
};
use curlew_messages::maintenance::day::{Group, Phase};
use curlew_rules::{DayStatus, SettlementDate};

use super::Days;
use super::group::GroupState;
use crate::maintenance::Context;

impl Days {
    /// Whether some date waits for its totals or for its final verdicts.
    pub(in crate::maintenance) fn is_awaiting_checkpoint(&self) -> bool {
        [Phase::CutOff, Phase::Closing].iter().any(|phase| self.find_due_date(phase).is_some())
    }

    /// Whether some payment counts toward an open date.
    pub(in crate::maintenance) fn has_payments(&self) -> bool {
        self.groups.values().any(|state| !state.settled_counts.is_empty())
    }

    /// Plans the checkpoint that adds the settled `positions` to the totals. It fixes the totals of
    /// at most one date, and closes at most one.
    ///
    /// A checkpoint has one policy, so a date that was cut off under an earlier one has its own
    /// checkpoints. Those alternate with the ones of `latest_policy`, except while `is_fixing_totals`,
    /// which takes two in a row. Missing verdicts go first; see [`Self::find_urgent_policy`].
    pub(in crate::maintenance) fn create_plan(
        &self,
        member_count: usize,
        checkpoint: u64,
        positions: Range<u64>,
        latest_policy: PolicyId,
        is_policy_new: bool,
        is_fixing_totals: bool,
    ) -> Plan {
        let Range { start, end } = positions;
        let get_policy = |date| self.get_policy(date, latest_policy);
        let urgent =
            self.find_urgent_policy(&positions, latest_policy).filter(|_| !is_fixing_totals);
        let is_due = |&date: &_| match urgent {
            Some((policy, has_successor)) => get_policy(date) == policy && !has_successor,
            None => !is_policy_new || is_fixing_totals || get_policy(date) == latest_policy,
        };
        let [fixed_date, closed_date] = [Phase::CutOff, Phase::Closing]
            .map(|phase| self.find_settled_date(&phase, end).filter(is_due));
        let intraday_policy = urgent.map_or(latest_policy, |(policy, _)| policy);
        let policy = closed_date.or(fixed_date).map_or(intraday_policy, get_policy);
        let fixed_date = fixed_date.filter(|&date| get_policy(date) == policy);
        let (mut payments, mut payment_counts, mut intraday) = (Vec::new(), Vec::new(), Vec::new());
        let mut statements: Vec<_> = self.closings.list_statements().collect();
        for (&group, state) in &self.groups {
            if let count @ 1.. = state.count_payments(end) {
                payments.push(group);
                payment_counts.push(self.list_flow_counts(member_count, state, end));
                let has_changed = is_policy_new
                    && !self.has_kept_verdicts(group.date, latest_policy)
                    || count > state.count_payments(start)
                    || self.is_unreported(group.date, latest_policy);
                let is_subject =
                    get_policy(group.date) == policy && Some(group.date) != closed_date;
                intraday.extend((has_changed && is_subject).then_some(group));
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
        statements.dedup();
        let finals = closed_date.map(|date| self.list_final_checks(member_count, date));
        let finals = finals.unwrap_or_default();
        Plan {
            checkpoint,
            positions,
            policy,
            closed_date,
            fixed_date,
            written_off: self.select_written_off(&payments),
            payments,
            payment_counts,
            statements,
            intraday,
            finals,
            copied_totals: Vec::new(),
            tagged_totals: None,
        }
    }

    /// Plans a partial checkpoint of the groups that have `policy` and lack a verdict up to the end of
    /// `positions`. Returns it with each group's number of rows in the stored totals and in `positions`.
    pub(in crate::maintenance) fn create_partial_plan(
        &self,
        member_count: usize,
        checkpoint: u64,
        positions: Range<u64>,
        policy: PolicyId,
    ) -> (Plan, Vec<u64>) {
        let (mut payments, mut payment_counts, mut row_counts) =
            (Vec::new(), Vec::new(), Vec::new());
        for (&group, state) in &self.groups {
            let [stored_count, count] =
                [positions.start, positions.end].map(|end| state.count_payments(end));
            let has_changed =
                count > stored_count || count > 0 && self.is_unreported(group.date, policy);
            if has_changed && self.get_policy(group.date, policy) == policy {
                payments.push(group);
                payment_counts.push(self.list_flow_counts(member_count, state, positions.end));
                row_counts.push(count - stored_count + stored_count.min(1));
            }
        }
        let plan = Plan {
            checkpoint,
            positions,
            policy,
            closed_date: None,
            fixed_date: None,
            written_off: self.select_written_off(&payments),
            intraday: payments.clone(),
            payments,
            payment_counts,
            statements: Vec::new(),
            finals: Vec::new(),
            copied_totals: Vec::new(),
            tagged_totals: None,
        };
        (plan, row_counts)
    }

    fn list_flow_counts(
        &self,
        member_count: usize,
        state: &GroupState,
        end: u64,
    ) -> Vec<FlowCount> {
        let genesis_width = member_count - self.members.added_count();
        let counts = state.count_payments_by_width(end).into_iter();
        counts.map(|(added, count)| FlowCount { width: genesis_width + added, count }).collect()
    }

    fn select_written_off(&self, groups: &[Group]) -> Vec<Group> {
        groups.iter().copied().filter(|it| self.written_off.payments.contains(it)).collect()
    }

    fn get_policy(&self, date: SettlementDate, latest_policy: PolicyId) -> PolicyId {
        self.progress.get(&date).and_then(|it| it.policy).unwrap_or(latest_policy)
    }

    /// Whether a stored checkpoint has payments of `date` that lack a verdict under the date's policy.
    fn is_unreported(&self, date: SettlementDate, latest_policy: PolicyId) -> bool {
        let expected_version = self.get_policy(date, latest_policy).version;
        self.reported_versions.get(&date).is_some_and(|&version| version != expected_version)
            && !self.has_kept_verdicts(date, latest_policy)
    }

    /// Whether the verdicts of the stored payments of `date`, and its policy, have the daily limits in force.
    fn has_kept_verdicts(&self, date: SettlementDate, latest_policy: PolicyId) -> bool {
        let expected_version = self.get_policy(date, latest_policy).version;
        (self.reported_versions.get(&date))
            .is_some_and(|&version| self.kept_limits.contains_both([version, expected_version]))
    }

    /// Whether some date needs a checkpoint for the verdicts of payments that are in the totals already.
    pub(in crate::maintenance) fn has_unreported_date(&self, latest_policy: PolicyId) -> bool {
        self.reported_versions.keys().any(|&date| self.is_unreported(date, latest_policy))
    }

    /// Returns the dates with payments below the end of `positions`, and whether each lacks verdicts once
    /// the totals include `positions`.
    fn list_paid_dates(
        &self,
        positions: &Range<u64>,
        latest_policy: PolicyId,
    ) -> BTreeMap<SettlementDate, bool> {
        let mut dates = BTreeMap::new();
        for (&Group { date, .. }, state) in &self.groups {
            if let count @ 1.. = state.count_payments(positions.end) {
                *dates.entry(date).or_insert_with(|| self.is_unreported(date, latest_policy)) |=
                    count > state.count_payments(positions.start);
            }
        }
        dates
    }

    /// If a date waits for verdicts because of another policy, returns the policy of the next checkpoint, and
    /// whether a further policy waits. Such a checkpoint neither fixes nor closes a date.
    fn find_urgent_policy(
        &self,
        positions: &Range<u64>,
        latest_policy: PolicyId,
    ) -> Option<(PolicyId, bool)> {
        let mut waiting = Vec::new();
        for (date, lacks_verdicts) in self.list_paid_dates(positions, latest_policy) {
            let policy = self.get_policy(date, latest_policy);
            // A checkpoint has skipped the date. New payments or policies alone must not starve a close.
            let is_skipped = self.reported_versions.get(&date) == Some(&0);
            if self.has_total_close_order
                && (is_skipped || lacks_verdicts && policy != latest_policy)
            {
                waiting.push((!is_skipped, policy));
            }
        }
        let &(_, policy) =
            waiting.iter().min_by_key(|(is_new, policy)| (*is_new, policy.version))?;
        Some((policy, waiting.iter().any(|&(_, other)| other != policy)))
    }

    /// Records the dates whose verdicts `plan` gives, and those that it skips.
    fn record_verdicts(&mut self, plan: &Plan, latest_policy: PolicyId) {
        let mut dates = self.list_paid_dates(&plan.positions, latest_policy);
        dates.retain(|&date, _| Some(date) != plan.closed_date);
        let subjects = BTreeSet::from_iter(plan.intraday.iter().map(|group| group.date));
        let get_version = |(date, lacks_verdicts)| match (subjects.contains(&date), lacks_verdicts)
        {
            (true, _) => (date, plan.policy.version),
            (false, true) => (date, 0),
            (false, false) => (date, self.get_policy(date, latest_policy).version),
        };
        self.reported_versions = dates.into_iter().map(get_version).collect();
    }

    /// Marks each statement of `plan` that is evaluated without a predecessor, unless it is of its account's
    /// first date.
    pub(in crate::maintenance) fn mark_uncompared_openings(&self, plan: &mut Plan) {
        for check in plan.finals.iter_mut().filter(|it| it.revision.is_some() && !it.is_written_off)
        {
            if check.predecessor == Predecessor::None && self.closings.has_earlier_date(check.group)
            {
                check.predecessor = Predecessor::Forgotten;
            }
        }
    }

    /// Gives each statement of `plan` that follows a gap the predecessor before it, if `plan` copies the member
    /// vectors of the gap, and marks each missing statement.
    pub(in crate::maintenance) fn bridge_missing_statements(&self, plan: &mut Plan) {
        for check in plan.finals.iter_mut().filter(|it| !it.is_written_off) {
            if check.revision.is_none() {
                check.predecessor = Predecessor::Unused;
            } else if let Some(gap) = self.closings.find_gap(check.group)
                && !self.is_premature_close(check.group.date)
                && plan.statements.binary_search_by_key(&gap.statement, |it| it.0).is_ok()
                // The vectors of closed dates expire in the order of their closes.
                && plan.copied_totals.iter().any(|fixed| fixed.date == gap.first_date)
            {
                check.predecessor = Predecessor::Bridged(gap.statement);
            } else if let Predecessor::Bridged(_) = check.predecessor {
                check.predecessor = Predecessor::Forgotten;
            }
        }
    }

    /// Records that `plan` is stored, and moves the dates that it names to their next phases.
    pub(in crate::maintenance) fn finish_plan(&mut self, context: &mut Context<'_>, plan: &Plan) {
        if let Some(policy) =
            context.policy.filter(|_| context.network.protocol().has_policy_per_date)
        {
            self.record_verdicts(plan, policy);
        }
        self.merge_counts(0..plan.positions.end);
        if let Some(date) = plan.fixed_date {
            self.fix_totals(context, date);
        }
        if let Some(date) = plan.closed_date {
            let is_lost = |it: &&FinalCheck| {
                context.network.protocol().has_extended_write_offs
                    && self.written_off.covers_statement(it.group, it.revision)
            };
            let lost = Vec::from_iter(plan.finals.iter().filter(is_lost));
            self.record_close(context.network.member_count(), date, &plan.finals);
            lost.into_iter().for_each(|check| self.closings.remove_closing(check.group));
        }
    }

    /// Counts the payments of the windows in `positions` as those of one window. A range from 0 is that of the
    /// stored checkpoints.
    pub(in crate::maintenance) fn merge_counts(&mut self, positions: Range<u64>) {
        self.groups.values_mut().for_each(|state| state.merge_counts(&positions));
    }

    fn record_close(&mut self, member_count: usize, date: SettlementDate, finals: &[FinalCheck]) {
        self.progress.remove(&date);
        self.written_off.remove_date(date);
        self.calendar.record_close(date);
        let mut later_phases = self.calendar.phases.range(date..).skip(1);
        let next_closed_date = later_phases.find(|it| *it.1 == Phase::Closed).map(|it| *it.0);
        for check in finals {
            let add_parts = |revision| (revision, self.groups[&check.group].statements[&revision]);
            match check.predecessor {
                Predecessor::Unused => self.closings.insert_missing(check.group, next_closed_date),
                _ => self.closings.insert(
                    check.group,
                    check.revision.map(add_parts),
                    next_closed_date,
                ),
            }
            self.remove_premature_closings(check.group);
        }
        let groups: Vec<_> = self.list_groups(date).map(|(&group, _)| group).collect();
        groups.into_iter().for_each(|group| self.remove_group(group));
        let active_dates = self.list_active_dates();
        self.closings.retain_needed(member_count, |dates| {
            (dates.start.0..dates.end.0).map(SettlementDate).any(|date| {
                active_dates.contains(&date) || self.calendar.get_status(date) == DayStatus::Open
            })
        });
    }

    /// Returns the earliest date in `phase`, if all its transactions lie below `end`.
    fn find_settled_date(&self, phase: &Phase, end: u64) -> Option<SettlementDate> {
        self.find_due_date(phase).filter(|date| self.progress[date].phase_start_position <= end)
    }

    /// Every participant has verdicts in each currency of the date's payments. Otherwise a missing
    /// statement would fail only for those that have received a payment, and reveal them.
    fn list_final_checks(&self, member_count: usize, date: SettlementDate) -> Vec<FinalCheck> {
        let stated = self.list_groups(date).filter(|it| it.1.get_complete_revision().is_some());
        let mut groups: BTreeSet<_> = stated.map(|(&group, _)| group).collect();
        groups.extend(
            Group::list_all(date, &self.list_currencies(date), member_count)
                .filter(|group| self.members.is_participant(group.member, date)),
        );
        groups.extend(self.written_off.list_stated(date));
        let create_check = |group| {
            let revision = self.groups.get(&group).and_then(|state| state.get_complete_revision());
            FinalCheck {
                group,
                revision,
                predecessor: self.get_predecessor(group),
                is_written_off: self.written_off.covers_conservation(group, revision),
            }
        };
        groups.into_iter().map(create_check).collect()
    }
}
