//! Re-audits on the ledger: it admits requests, runs jobs over their ranges, records the verdicts
//! that 7 firms sign, and has the other transactions reshared and evaluated again.

mod attempt;
mod baselines;
mod conflicts;
mod request;
mod summary;
#[path = "../../compat/v1/reaudit.rs"]
pub(super) mod version_1;

use std::collections::BTreeMap;

use curlew_messages::block::PolicyId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::JobId;
use curlew_messages::maintenance::reaudit::{ReauditPost, ReauditStatus, Request, RuleVersion};
use curlew_rules::ReauditRule as Rule;
use curlew_timers::DAY_MS;
use serde::{Deserialize, Serialize};

use self::baselines::Baselines;
use self::request::Reaudit;
use self::request::stranded::ExpiredPrefix;
use super::Context;
use super::reshare::Resharing;

/// While one job waits for the ledger, the others compute.
const MAX_RUNNING_JOB_COUNT: usize = 2;
/// The most rule versions with pending positions.
const MAX_UNFINISHED_COUNT: usize = 16;
/// The most rule versions that the ledger remembers, unless the rate limits need more.
const MAX_REAUDIT_COUNT: usize = 64;

/// Each policy version reveals one more bit about a record, so a rule is re-audited under at
/// most this many versions in this many days of ledger time.
fn get_rate_limit(rule: Rule) -> (usize, u64) {
    match rule {
        Rule::CounterpartyLimit => (8, 30),
        Rule::Sanctions => (24, 1),
    }
}

/// The policy that each position was ordered under.
#[derive(Default, Serialize, Deserialize)]
struct PolicyHistory {
    /// By the first position of each policy.
    policies: BTreeMap<u64, PolicyId>,
    /// The next position as of the previous block.
    end: u64,
}

impl PolicyHistory {
    /// A block's positions are all ordered under the policy that is in force at its end.
    fn record_block(&mut self, context: &Context<'_>) {
        if let Some(policy) = context.policy
            && context.next_position > self.end
        {
            if self.policies.last_key_value().is_none_or(|(_, last)| *last != policy) {
                self.policies.insert(self.end, policy);
            }
            self.end = context.next_position;
        }
    }

    /// Returns the policy of the ordered `position`, and the first position under a later one.
    fn find_policy(&self, position: u64) -> (PolicyId, u64) {
        let (_, &policy) =
            self.policies.range(..=position).next_back().expect("the first policy starts at 0");
        (policy, self.policies.range(position + 1..).next().map_or(u64::MAX, |(&start, _)| start))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Reaudits {
    /// Oldest first.
    reaudits: Vec<Reaudit>,
    policies: PolicyHistory,
    baselines: BTreeMap<Rule, Baselines>,
    #[serde(with = "curlew_messages::codec::since_v3")]
    expired_prefix: ExpiredPrefix,
}

impl Reaudits {
    /// Takes on the positions of `request` that are neither decided nor pending, or refuses it.
    pub(super) fn add_request(
        &mut self,
        context: &mut Context<'_>,
        resharing: &Resharing,
        request: Request,
    ) -> Result<(), String> {
        let Request { rule_version, range } = request;
        // Only the latest version can be requested, so the ranges of earlier ones can be forgotten.
        if Some(rule_version.policy) != context.policy {
            return Err(format!("policy version {} is not in force", rule_version.policy.version));
        }
        let end = range.end.min(context.next_position);
        if range.start.max(resharing.retained_start) >= end {
            return Err("no stored transaction is in the range".into());
        }
        // Expired payments count as stranded. Positions start at 1.
        let min_start = if context.network.protocol().tracks_reaudit_gaps {
            1
        } else {
            resharing.retained_start
        };
        let range = range.start.max(min_start)..end;
        let others = self.reaudits.iter().filter(|reaudit| reaudit.rule_version() != rule_version);
        if others.filter(|reaudit| !reaudit.is_finished()).count() >= MAX_UNFINISHED_COUNT {
            return Err(format!(
                "{MAX_UNFINISHED_COUNT} re-audits are unfinished, which is the limit; cancel one first"
            ));
        }
        if let Some(reaudit) =
            self.reaudits.iter_mut().find(|reaudit| reaudit.rule_version() == rule_version)
        {
            return reaudit.add_range(context, range);
        }
        self.check_rate_limit(context, rule_version.rule)?;
        let mut reaudit = Reaudit::new(context, rule_version);
        reaudit.add_range(context, range)?;
        self.reaudits.push(reaudit);
        if self.reaudits.len() > MAX_REAUDIT_COUNT {
            let is_obsolete = |reaudit: &Reaudit| {
                reaudit.is_finished()
                    && !is_rate_limited(context, reaudit)
                    && Some(reaudit.rule_version().policy) != context.policy
            };
            if let Some(index) = self.reaudits.iter().position(is_obsolete) {
                self.reaudits.remove(index);
            }
        }
        Ok(())
    }

    /// Stops the work on the pending positions of `rule_version`. Its verdicts stay.
    pub(super) fn cancel_request(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
        rule_version: RuleVersion,
    ) -> Result<(), String> {
        let reaudit = self
            .reaudits
            .iter_mut()
            .find(|it| it.rule_version() == rule_version && !it.is_finished());
        reaudit
            .ok_or_else(|| format!("no position is pending for {rule_version}"))?
            .cancel(context, resharing);
        Ok(())
    }

    fn check_rate_limit(&self, context: &Context<'_>, rule: Rule) -> Result<(), String> {
        let (max_count, day_count) = get_rate_limit(rule);
        let is_counted = |reaudit: &&Reaudit| {
            reaudit.rule_version().rule == rule && is_rate_limited(context, reaudit)
        };
        if self.reaudits.iter().filter(is_counted).count() >= max_count {
            let name = rule.name();
            return Err(format!(
                "{name} was re-audited under {max_count} policy versions within {} hours, which is the limit",
                24 * day_count
            ));
        }
        Ok(())
    }

    pub(super) fn apply_post(
        &mut self,
        context: &Context<'_>,
        job: JobId,
        auditor: AuditorId,
        post: ReauditPost,
    ) {
        if let Some(reaudit) = self.reaudits.iter_mut().find(|reaudit| reaudit.has_job(job)) {
            reaudit.apply_post(context, job, auditor, post);
        }
    }

    /// Advances the running jobs, and starts at most one, so that the jobs' steps interleave.
    pub(super) fn advance(&mut self, context: &mut Context<'_>, resharing: &mut Resharing) {
        self.policies.record_block(context);
        self.baselines.values_mut().for_each(|it| it.remove_expired(resharing.retained_start));
        for reaudit in &mut self.reaudits {
            let baselines = self.baselines.entry(reaudit.rule_version().rule).or_default();
            reaudit.advance_jobs(context, resharing, baselines);
            baselines.truncate(context.network.protocol().max_baseline_range_count);
            if context.network.protocol().preempts_reaudits && resharing.has_checkpoint_request() {
                reaudit.preempt_jobs(context);
            }
            if context.network.protocol().tracks_reaudit_gaps {
                reaudit.remove_expired(context, resharing, &self.expired_prefix);
                reaudit.count_stranded(context);
                reaudit.retry_stranded(context);
            }
        }
        if context.network.protocol().tracks_reaudit_gaps {
            self.expired_prefix.advance(context, resharing.retained_start);
        }
        let max_job_count = if context.is_congested() { 1 } else { MAX_RUNNING_JOB_COUNT };
        if self.reaudits.iter().map(Reaudit::running_job_count).sum::<usize>() < max_job_count {
            let unfinished = Reaudit::rank_unfinished(&mut self.reaudits);
            unfinished.into_iter().any(|reaudit| {
                let baselines = &self.baselines[&reaudit.rule_version().rule];
                reaudit.start_job(context, resharing, &self.policies, baselines)
            });
        }
    }

    /// Makes each re-audit try its stranded payments again, since some lost shares have returned.
    pub(super) fn record_returned_shares(&mut self) {
        self.reaudits.iter_mut().for_each(|reaudit| reaudit.stranded.has_returned_shares = true);
    }

    /// Returns the lowest position that an unfinished re-audit has yet to evaluate.
    pub(super) fn find_first_pending(&self) -> Option<u64> {
        self.reaudits.iter().filter_map(Reaudit::find_first_pending).min()
    }

    /// Oldest first.
    pub(super) fn list_statuses(&self) -> Vec<ReauditStatus> {
        self.reaudits.iter().map(Reaudit::get_status).collect()
    }
}

/// Whether `reaudit` still counts toward its rule's rate limit.
fn is_rate_limited(context: &Context<'_>, reaudit: &Reaudit) -> bool {
    let (_, day_count) = get_rate_limit(reaudit.rule_version().rule);
    context.now.time_ms - reaudit.start_time_ms < day_count * DAY_MS
}

#[cfg(test)]
mod tests {
    use curlew_messages::codec;

    use super::*;
    use crate::maintenance::Services;
    use crate::maintenance::version_tests::{POLICY, run_under_each_version};

    #[test]
    fn baselines_forget_their_lowest_ranges_from_version_4_on() {
        let rule_version = RuleVersion { rule: Rule::Sanctions, policy: POLICY };
        let have_baseline =
            run_under_each_version(|Services { reaudits, resharing, .. }, context| {
                let baselines = reaudits.baselines.entry(rule_version.rule).or_default();
                (1..=32_769).for_each(|start| baselines.add_block(&(start..start + 1), 1, start));
                reaudits.reaudits.push(Reaudit::new(context, rule_version));
                reaudits.advance(context, resharing);
                let baselines = &reaudits.baselines[&rule_version.rule];
                [1..2, 2..3]
                    .map(|range| baselines.find_baseline(&range, POLICY.version).0.is_some())
            });
        assert_eq!(have_baseline, [[true, true], [true, true], [false, true]]);
    }

    #[test]
    fn expired_payments_are_counted_without_a_reaudit_from_version_3_on() {
        let have_query = run_under_each_version(|Services { reaudits, resharing, .. }, context| {
            let empty_length = codec::compute_length(context.history_queries);
            resharing.retained_start = context.next_position;
            reaudits.advance(context, resharing);
            codec::compute_length(context.history_queries) > empty_length
        });
        assert_eq!(have_query, [false, true, true]);
    }
}
