//! An auditor's part in a re-audit job: it claims its rows, evaluates each with the row's own
//! committee, and signs the verdicts. `docs/reference/re-audits.md` specifies both kinds of job.

mod authentication;
mod baseline;
mod computation;
mod endorsement;
mod evaluator;

use std::io;
use std::rc::Rc;

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::{
    Claim, HolderReport, JobOptions, Plan, ReauditEvent, ReauditPost, Start, SummaryPlan, Verdict,
    Vote,
};
use curlew_messages::maintenance::{MaintenanceEvent, PositionSet, PostBody};
use curlew_rules::TransactionKind;

use self::baseline::PreviousVerdicts;
use self::computation::Computation;
use self::endorsement::endorse_summary;
pub(crate) use self::evaluator::Evaluator;
use self::evaluator::Method;
use crate::job::Job;
use crate::vault::{Columns, Row, RowInfo};

/// A summarized job reads this many positions at a time, until their rows exhaust its budget.
const READ_SLICE_LENGTH: u64 = 1 << 14;

/// Takes part in the job that `start` begins.
pub(crate) async fn run_job(job: Job, start: Start, options: JobOptions) -> io::Result<()> {
    let previous = PreviousVerdicts::fetch(&job, &start, options.baseline).await;
    let evaluator = load_evaluator(&job, &start, &previous).await;
    let (rows, read_end) = (Vec::new(), start.range.start);
    let mut holder = Holder { job: &job, start, evaluator, previous, rows, read_end };
    job.post(PostBody::Reaudit(ReauditPost::Claim(holder.claim_rows(options.is_summarized)?)));

    let MaintenanceEvent::Reaudit(_, event) = job.next_event().await.event else { return Ok(()) };
    let post = match event {
        ReauditEvent::Planned(plan) if plan.participants.contains(&job.auditor) => {
            holder.create_vote(&plan).await
        }
        ReauditEvent::SummaryPlanned(plan) if plan.participants.contains(&job.auditor) => {
            holder.create_endorsement(&plan).await?
        }
        _ => return Ok(()),
    };
    job.post(PostBody::Reaudit(post));
    Ok(())
}

/// This auditor's payments in the range of a job.
struct Holder<'a> {
    job: &'a Job,
    start: Start,
    evaluator: Rc<Evaluator>,
    previous: PreviousVerdicts,
    /// Those below `read_end`, in ascending order.
    rows: Vec<(Row, Method)>,
    read_end: u64,
}

impl Holder<'_> {
    fn claim_rows(&mut self, is_summarized: bool) -> io::Result<Claim> {
        let end = self.start.range.end;
        while self.read_end < end && !(is_summarized && self.find_budget_end().is_some()) {
            self.read_rows(end.min(self.read_end + READ_SLICE_LENGTH))?;
        }
        let listed = self.rows.iter().filter(|_| !is_summarized);
        let positions = listed.map(|(row, _)| row.info.position).collect();
        Ok(Claim { positions, budget_end: self.find_budget_end().unwrap_or(end) })
    }

    /// Returns the position after the row that exceeds the job's budget, if one does.
    fn find_budget_end(&self) -> Option<u64> {
        let mut multiplication_count = 0;
        let (row, _) = self.rows.iter().find(|(row, method)| {
            multiplication_count +=
                self.evaluator.estimate_multiplication_count(&row.info, *method);
            multiplication_count > self.start.multiplication_budget
        })?;
        Some(row.info.position + 1)
    }

    /// Reads the remaining rows below `end`.
    fn read_rows(&mut self, end: u64) -> io::Result<()> {
        let Self { job, start, evaluator, previous, rows, read_end } = self;
        if end <= *read_end {
            return Ok(());
        }
        let mut is_listed = start.positions.as_ref().map(PositionSet::to_cursor);
        let mut select = |info: &RowInfo| {
            info.terms.kind == TransactionKind::Payment
                && is_listed.as_mut().is_none_or(|is_listed| is_listed(info.position))
                && info.get_live_seats(&start.losses).any(|(_, auditor)| auditor == job.auditor)
        };
        job.vault.scan(
            std::mem::replace(read_end, end)..end,
            Columns::Record,
            &mut select,
            &mut |row| {
                let method = evaluator.select_method(&row.info, previous.get(row.info.position));
                rows.push((row, method));
            },
        )
    }

    async fn create_vote(mut self, plan: &Plan) -> ReauditPost {
        let mut is_planned = plan.positions.to_cursor();
        self.rows.retain(|(row, _)| is_planned(row.info.position));
        let (verdicts, unresponsive) =
            self.evaluate_rows(plan.positions.len(), &plan.participants).await;
        let Job { network, keystore, .. } = self.job;
        let vote = Vote::sign(network, &**keystore, self.start.rule_version, &verdicts);
        ReauditPost::Vote { vote, unresponsive }
    }

    async fn create_endorsement(mut self, plan: &SummaryPlan) -> io::Result<ReauditPost> {
        self.read_rows(plan.range.end)?;
        self.rows.retain(|(row, _)| row.info.position < plan.range.end);
        let held: PositionSet = self.rows.iter().map(|(row, _)| row.info.position).collect();
        let position_count = (plan.range.end - plan.range.start) as usize;
        let (verdicts, _) = self.evaluate_rows(position_count, &plan.participants).await;
        let undecided = held.subtract(&verdicts.iter().map(|verdict| verdict.position).collect());
        let report = HolderReport::new(&verdicts, undecided);
        let endorsement = endorse_summary(self.job, self.start.rule_version, plan, &report).await;
        Ok(ReauditPost::Endorsement(endorsement))
    }

    /// Removes the rows, and returns the verdicts of those whose lanes did not abort, and the first unresponsive peers.
    async fn evaluate_rows(
        &mut self,
        position_count: usize,
        participants: &[AuditorId],
    ) -> (Vec<Verdict>, Vec<AuditorId>) {
        // All holders skip a row whose committee is incomplete, even if liars got it planned.
        let mut rows = std::mem::take(&mut self.rows);
        rows.retain(|(row, _)| {
            let holders = row.info.get_live_seats(&self.start.losses);
            holders.filter(|(_, holder)| participants.binary_search(holder).is_ok()).count()
                == COMMITTEE_SIZE
        });
        let computation =
            Computation::new(self.job, &self.evaluator, position_count, participants.len());
        computation.evaluate_rows(&rows).await
    }
}

/// Preparing a long list takes about a second, so the latest evaluator of each rule is kept.
async fn load_evaluator(job: &Job, start: &Start, previous: &PreviousVerdicts) -> Rc<Evaluator> {
    let Start { rule_version, original_policy, .. } = *start;
    let earlier = [original_policy, previous.policy.unwrap_or(original_policy)];
    let cached = job.shared.borrow().evaluators.get(&rule_version.rule).cloned();
    if let Some(evaluator) = cached.filter(|cached| cached.is_for(earlier, rule_version.policy)) {
        return evaluator;
    }
    let earlier = [job.get_policy(earlier[0]).await, job.get_policy(earlier[1]).await];
    let current = job.get_policy(rule_version.policy).await;
    let evaluator = Rc::new(Evaluator::new(rule_version.rule, earlier, current));
    job.shared.borrow_mut().evaluators.insert(rule_version.rule, evaluator.clone());
    evaluator
}
