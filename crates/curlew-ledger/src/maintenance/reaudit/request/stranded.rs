//! Counts the payments that a re-audit leaves without a verdict. The auditors' claims do not distinguish
//! them from refused positions and statements, so the ledger queries the history.

use curlew_messages::history_query::{HistoryQuery, PositionFilter};
use curlew_messages::maintenance::PositionSet;
use curlew_messages::maintenance::reaudit::RuleVersion;
use serde::{Deserialize, Serialize};

use super::{MAX_SKIPPED_SET_COUNT, Reaudit, ReauditTask, find_span};
use crate::maintenance::Context;

/// A prefix of the expired positions, whose payments are counted once for all re-audits.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::maintenance::reaudit) struct ExpiredPrefix {
    end: u64,
    payment_count: u64,
}

impl ExpiredPrefix {
    /// Extends the prefix toward `retained_start`, by queries of the greatest length only.
    pub(in crate::maintenance::reaudit) fn advance(
        &mut self,
        context: &mut Context<'_>,
        retained_start: u64,
    ) {
        let query =
            HistoryQuery::new(PositionFilter::WithoutPayment, self.end.max(1)..retained_start);
        let range = query.range();
        if range.end < retained_start
            && let Some(others) = context.history_queries.poll_answer(query)
        {
            self.payment_count += (range.end - range.start).saturating_sub(others.len() as u64);
            self.end = range.end;
        }
    }

    /// Removes the prefix from `task` if that has all its positions, and returns the removed payments' number.
    pub(super) fn trim_task(&self, task: &mut ReauditTask) -> u64 {
        if task.details.is_some() || task.range.start > 1 || task.range.end < self.end {
            return 0;
        }
        task.range.start = task.range.start.max(self.end);
        self.payment_count
    }
}

/// The stored payments in `stranded_count`, whose holders may still return.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::maintenance::reaudit) struct StrandedPayments {
    /// At most [`MAX_SKIPPED_SET_COUNT`] sets, oldest first.
    sets: Vec<PositionSet>,
    /// How many of the first sets are due for a retry.
    due_count: usize,
    /// Whether shares have returned since the latest retries became due.
    pub(in crate::maintenance::reaudit) has_returned_shares: bool,
    /// Whether the re-audit began under protocol version 3 or later, or its recount has started. The earlier rules kept
    /// only an estimate of the number of stranded payments.
    has_positions: bool,
    /// During the recount, the height at which it started.
    recount_height: Option<u64>,
}

impl StrandedPayments {
    pub(super) fn new(context: &Context<'_>) -> Self {
        Self { has_positions: context.network.protocol().tracks_reaudit_gaps, ..Self::default() }
    }
}

impl Reaudit {
    /// Makes the next due set of stranded payments pending. Their ranges can overlap, so it waits until
    /// there is no other task.
    pub(in crate::maintenance::reaudit) fn retry_stranded(&mut self, context: &mut Context<'_>) {
        if self.is_cancelled
            || !self.is_finished()
            || !context.has_current_rule(self.rule_version())
        {
            return;
        }
        if self.stranded.has_returned_shares && !self.stranded.has_positions {
            return self.start_recount(context);
        }
        let StrandedPayments { sets, due_count, has_returned_shares, .. } = &mut self.stranded;
        if std::mem::take(has_returned_shares) {
            *due_count = sets.len();
        }
        if *due_count > 0 {
            *due_count -= 1;
            let payments = sets.remove(0);
            self.status.stranded_count -= payments.len() as u64;
            let range = find_span(&payments).expect("no set is empty");
            self.add_task(ReauditTask::new(range, Some(payments)));
            self.emit_status(context);
        }
    }

    /// Treats all requested positions as skipped, until the history has shown which payments lack a verdict.
    fn start_recount(&mut self, context: &mut Context<'_>) {
        let requested = self.status.requested.iter();
        self.skipped.extend(requested.map(|range| ReauditTask::new(range.clone(), None)));
        self.status.stranded_count = 0;
        self.stranded = StrandedPayments {
            has_returned_shares: true,
            recount_height: Some(context.now.height),
            ..StrandedPayments::new(context)
        };
        self.emit_status(context);
    }

    /// Adds the payments among the first skipped positions to `stranded_count`, once they are known.
    pub(in crate::maintenance::reaudit) fn count_stranded(&mut self, context: &mut Context<'_>) {
        let (mut has_changed, recount_height) = (false, self.stranded.recount_height);
        let RuleVersion { rule, policy } = self.rule_version();
        let filter = recount_height.map_or(PositionFilter::WithoutPayment, |height| {
            PositionFilter::WithoutPaymentOrReaudited {
                rule,
                policy_version: policy.version,
                height,
            }
        });
        while let Some(task) = self.skipped.front_mut() {
            let query = HistoryQuery::new(filter, task.range.clone());
            let Some(others) = context.history_queries.poll_answer(query) else { break };
            let remainder = task.split_off(query.range().end);
            if recount_height.is_some() {
                task.details.get_or_insert_with(|| task.range.clone().collect());
            }
            let payments = task.details.as_ref().map(|positions| positions.subtract(&others));
            self.status.stranded_count += match &payments {
                Some(payments) => payments.len() as u64,
                None => task.len().saturating_sub(others.len() as u64),
            };
            self.stranded.sets.extend(payments.filter(|it| !it.is_empty()));
            self.stranded.sets.truncate(MAX_SKIPPED_SET_COUNT);
            self.skipped.pop_front();
            self.skipped.extend(remainder);
            has_changed = true;
        }
        self.stranded.recount_height = recount_height.filter(|_| !self.skipped.is_empty());
        if has_changed {
            self.emit_status(context);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_counts_only_for_a_task_with_all_its_positions() {
        let prefix = ExpiredPrefix { end: 100, payment_count: 70 };
        let results = [1..150, 1..100, 1..99, 2..150].map(|range| {
            let mut task = ReauditTask::new(range, None);
            (prefix.trim_task(&mut task), task.range)
        });
        assert_eq!(results, [(70, 100..150), (70, 100..100), (0, 1..99), (0, 2..150)]);
    }
}
