//! An auditor's part in a re-audit job: it claims its rows, evaluates each with the row's own
//! committee, and signs the verdicts.

mod authentication;
mod evaluator;

use std::io;
use std::rc::Rc;

use curlew_crypto::COMMITTEE_SIZE;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::{
    Claim, Plan, ReauditEvent, ReauditPost, Start, Verdict, Vote,
};
use curlew_messages::maintenance::{MaintenanceEvent, PositionSet, PostBody};
use curlew_mpc::Session;
use curlew_rules::TransactionKind;
use tracing::warn;

use self::authentication::authenticate_records;
pub(crate) use self::evaluator::Evaluator;
use self::evaluator::{Circuit, Method};
use crate::exchange::JobExchange;
use crate::job::Job;
use crate::vault::{Columns, Row, RowInfo};

/// The round numbers that the authentication, and then each circuit, may use.
const ROUNDS_PER_CIRCUIT: u32 = 64;
/// An evaluation may take this long, and [`ROUND_ALLOWANCE_MS`] more for each round. The
/// authentication and one circuit then end before the ledger's timeout even if a liar stalls every
/// round.
const EVALUATION_TIMEOUT_MS: u64 = 5000;
/// It exceeds the usual difference between the times at which two auditors receive the plan.
const ROUND_ALLOWANCE_MS: u64 = 500;

/// Takes part in the job that `start` begins.
pub(crate) async fn run_job(job: Job, start: Start) -> io::Result<()> {
    let mut rows = read_rows(&job, &start)?;
    let evaluator = load_evaluator(&job, &start).await;
    let mut multiplication_count = 0;
    let is_over_budget = |row: &&Row| {
        multiplication_count += evaluator.estimate_multiplication_count(&row.info);
        multiplication_count > start.multiplication_budget
    };
    let budget_end =
        rows.iter().find(is_over_budget).map_or(start.range.end, |row| row.info.position + 1);
    let positions = rows.iter().map(|row| row.info.position).collect();
    job.post(PostBody::Reaudit(ReauditPost::Claim(Claim { positions, budget_end })));

    let MaintenanceEvent::Reaudit(_, ReauditEvent::Planned(plan)) = job.next_event().await.event
    else {
        return Ok(());
    };
    let Plan { positions, participants } = &*plan;
    let is_participant = |auditor: AuditorId| participants.binary_search(&auditor).is_ok();
    if !is_participant(job.auditor) {
        return Ok(());
    }
    // Liars can get a position planned whose committee is incomplete. Its holders all skip it.
    let mut is_planned = positions.to_cursor();
    rows.retain(|Row { info, .. }| {
        is_planned(info.position)
            && info
                .get_live_seats(&start.losses)
                .filter(|&(_, auditor)| is_participant(auditor))
                .count()
                == COMMITTEE_SIZE
    });
    let (verdicts, unresponsive) = evaluate_rows(&job, &evaluator, &rows).await;
    if verdicts.len() < rows.len() {
        let (aborted_count, unresponsive_count) = (rows.len() - verdicts.len(), unresponsive.len());
        warn!(job = %job.id, aborted_count, unresponsive_count, "evaluations of a re-audit aborted");
    }
    let vote = Vote::sign(&job.network, &*job.keystore, start.rule_version, &verdicts);
    job.post(PostBody::Reaudit(ReauditPost::Vote { vote, unresponsive }));
    Ok(())
}

fn read_rows(job: &Job, start: &Start) -> io::Result<Vec<Row>> {
    let mut is_listed = start.positions.as_ref().map(PositionSet::to_cursor);
    let mut select = |info: &RowInfo| {
        info.terms.kind == TransactionKind::Payment
            && is_listed.as_mut().is_none_or(|is_listed| is_listed(info.position))
            && info.get_live_seats(&start.losses).any(|(_, auditor)| auditor == job.auditor)
    };
    let mut rows = Vec::new();
    job.vault.scan(start.range.clone(), Columns::Record, &mut select, &mut |row| rows.push(row))?;
    Ok(rows)
}

/// Preparing a long list takes about a second, so the latest evaluator of each rule is kept.
async fn load_evaluator(job: &Job, start: &Start) -> Rc<Evaluator> {
    let Start { rule_version, original_policy, .. } = *start;
    let cached = job.shared.borrow().evaluators.get(&rule_version.rule).cloned();
    if let Some(evaluator) =
        cached.filter(|cached| cached.is_for(original_policy, rule_version.policy))
    {
        return evaluator;
    }
    let (original, current) =
        (job.get_policy(original_policy).await, job.get_policy(rule_version.policy).await);
    let evaluator = Rc::new(Evaluator::new(rule_version.rule, original, current));
    job.shared.borrow_mut().evaluators.insert(rule_version.rule, evaluator.clone());
    evaluator
}

/// Returns the verdicts of the rows whose lanes did not abort, and the first unresponsive peers.
async fn evaluate_rows(
    job: &Job,
    evaluator: &Evaluator,
    rows: &[Row],
) -> (Vec<Verdict>, Vec<AuditorId>) {
    let mut verdicts = Vec::with_capacity(rows.len());
    let mut add_verdict = |info: &RowInfo, passes, is_unauthenticated| {
        let &RowInfo { position, member, is_unverified, .. } = info;
        verdicts.push(Verdict { position, member, passes, is_unverified, is_unauthenticated });
    };
    let mut circuit_rows = Circuit::ALL.map(|_| Vec::new());
    for row in rows {
        match evaluator.select_method(&row.info) {
            Method::Known(passes) => add_verdict(&row.info, passes, false),
            Method::Evaluate(circuit) => circuit_rows[circuit as usize].push(row),
        }
    }
    let mut exchange =
        JobExchange::with_total_timeout(job, EVALUATION_TIMEOUT_MS, ROUND_ALLOWANCE_MS);
    // Any two auditors list their common rows in the same order: by circuit, then by position.
    let (authentications, mut unresponsive) =
        authenticate_records(job, &mut exchange, circuit_rows.iter().flatten().copied()).await;
    for (circuit, rows) in
        Circuit::ALL.into_iter().zip(circuit_rows).filter(|(_, rows)| !rows.is_empty())
    {
        let committees: Vec<_> = rows.iter().map(|row| row.info.committee.auditors()).collect();
        exchange.skip_to_round((1 + circuit as u32) * ROUNDS_PER_CIRCUIT);
        let Ok(mut session) =
            Session::start(&mut exchange, job.auditor, &committees, &job.generate_secret()).await
        else {
            continue;
        };
        // A holder whose authentication aborted cannot know its result, so every row keeps its lane.
        for (lane, row) in rows.iter().enumerate() {
            let result = authentications.get(&row.info.position).copied().unwrap_or(Ok(true));
            if result != Ok(true) {
                session.abort_lane(lane);
            }
            if result == Ok(false) {
                add_verdict(&row.info, false, true);
            }
        }
        for (row, result) in
            rows.iter().zip(evaluator.run_circuit(circuit, &mut session, &rows).await)
        {
            result.into_iter().for_each(|passes| add_verdict(&row.info, passes, false));
        }
        if unresponsive.is_empty() {
            unresponsive = session.get_first_unresponsive_peers();
        }
    }
    verdicts.sort();
    (verdicts, unresponsive)
}
