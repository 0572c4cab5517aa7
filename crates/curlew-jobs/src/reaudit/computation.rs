//! The multi-party computations of one job, each divided among the job thread's pool.

use std::collections::{BTreeMap, BTreeSet};

use curlew_crypto::{COMMITTEE_SIZE, Secret};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::Verdict;
use curlew_mpc::{Abort, PartitionExchange, Session, run_partitions};
use tracing::warn;

use super::authentication::authenticate_records;
use super::evaluator::{Circuit, Evaluator, Method};
use crate::exchange::JobExchange;
use crate::job::Job;
use crate::vault::{Row, RowInfo};

/// The round numbers that the authentication, and then each circuit, may use.
const ROUNDS_PER_CIRCUIT: u32 = 64;
/// The first round number after those of all circuits.
pub(super) const END_ROUND: u32 = (1 + Circuit::ALL.len() as u32) * ROUNDS_PER_CIRCUIT;
/// An evaluation may take this long, and [`ROUND_ALLOWANCE_MS`] more for each round. The
/// authentication and one circuit then end before the ledger's timeout even if a liar stalls every
/// round.
const EVALUATION_TIMEOUT_MS: u64 = 5000;
/// It exceeds the usual difference between the times at which two auditors receive the plan.
const ROUND_ALLOWANCE_MS: u64 = 500;
/// The most threads that one job keeps busy.
const MAX_PARTITION_COUNT: usize = 8;
/// A partition expands seeds for every peer in every round, so it has this many rows for each peer.
const MIN_PARTITION_ROWS_PER_PEER: usize = 16;

/// The result of each lane, by position.
type LaneResults = BTreeMap<u64, Result<bool, Abort>>;

/// One auditor's computations in a job.
pub(super) struct Computation<'a> {
    job: &'a Job,
    evaluator: &'a Evaluator,
    exchange: JobExchange<'a>,
    partition_count: usize,
    /// The first peers of which a message was missing or malformed.
    unresponsive: Vec<AuditorId>,
}

/// What all partitions of one computation have in common.
#[derive(Clone, Copy)]
struct Stage<'a> {
    auditor: AuditorId,
    evaluator: &'a Evaluator,
    /// `None` for the authentication.
    circuit: Option<Circuit>,
    authentications: &'a LaneResults,
}

impl<'a> Computation<'a> {
    /// `position_count` and `participant_count` are those of the plan, so they are equal for all auditors.
    pub(super) fn new(
        job: &'a Job,
        evaluator: &'a Evaluator,
        position_count: usize,
        participant_count: usize,
    ) -> Self {
        let row_count = position_count * COMMITTEE_SIZE / participant_count;
        let partition_count = (row_count / (MIN_PARTITION_ROWS_PER_PEER * participant_count))
            .clamp(1, MAX_PARTITION_COUNT);
        let exchange =
            JobExchange::with_total_timeout(job, EVALUATION_TIMEOUT_MS, ROUND_ALLOWANCE_MS);
        Self { job, evaluator, exchange, partition_count, unresponsive: Vec::new() }
    }

    /// Returns the verdicts of the `rows` whose lanes did not abort, and the first unresponsive peers.
    pub(super) async fn evaluate_rows(
        mut self,
        rows: &[(Row, Method)],
    ) -> (Vec<Verdict>, Vec<AuditorId>) {
        let select_rows = |is_selected: &dyn Fn(&Row, Method) -> bool| {
            Vec::from_iter(
                rows.iter().filter(|(row, method)| is_selected(row, *method)).map(|it| &it.0),
            )
        };
        // An auditor without a reshared row takes the same rounds, which aligns its deadlines.
        let reshared = select_rows(&|row, method| {
            row.info.is_reshared() && matches!(method, Method::Evaluate(_))
        });
        let authentications = self.run_stage(None, &LaneResults::new(), reshared).await;
        let mut results = LaneResults::new();
        for (circuit, number) in Circuit::ALL.into_iter().zip(1..) {
            let rows = select_rows(&|_, method| method == Method::Evaluate(circuit));
            if !rows.is_empty() {
                self.exchange.skip_to_round(number * ROUNDS_PER_CIRCUIT);
                results.append(&mut self.run_stage(Some(circuit), &authentications, rows).await);
            }
        }
        let create_verdict = |(row, method): &(Row, Method)| {
            let RowInfo { position, member, is_unverified, .. } = row.info;
            let is_unauthenticated = authentications.get(&position) == Some(&Ok(false));
            let passes = match *method {
                Method::Known(passes) => passes,
                Method::Evaluate(_) => !is_unauthenticated && results.get(&position)?.ok()?,
            };
            Some(Verdict { position, member, passes, is_unverified, is_unauthenticated })
        };
        let verdicts = Vec::from_iter(rows.iter().filter_map(create_verdict));
        if verdicts.len() < rows.len() {
            let (aborted_count, unresponsive_count) =
                (rows.len() - verdicts.len(), self.unresponsive.len());
            warn!(job = %self.job.id, aborted_count, unresponsive_count, "evaluations of a re-audit aborted");
        }
        (verdicts, self.unresponsive)
    }

    /// Any two auditors list their common rows in the same order: by partition, then by position.
    async fn run_stage(
        &mut self,
        circuit: Option<Circuit>,
        authentications: &LaneResults,
        rows: Vec<&Row>,
    ) -> LaneResults {
        let Self { job, evaluator, partition_count, .. } = *self;
        let mut partitions = vec![Vec::new(); partition_count];
        for row in rows {
            partitions[(row.info.position % partition_count as u64) as usize].push(row);
        }
        let stage = Stage { auditor: job.auditor, evaluator, circuit, authentications };
        let outputs = run_partitions(&mut self.exchange, &partitions, |rows, exchange| {
            stage.run_partition(exchange, job.generate_secret(), rows)
        });
        let (mut results, mut unresponsive) = (Vec::new(), BTreeSet::new());
        for (rows, (lane_results, peers)) in partitions.iter().zip(outputs.await) {
            results.extend(rows.iter().map(|row| row.info.position).zip(lane_results));
            unresponsive.extend(peers);
        }
        if self.unresponsive.is_empty() {
            self.unresponsive.extend(unresponsive);
        }
        results.into_iter().collect()
    }
}

impl Stage<'_> {
    /// Returns the result of each of `rows`, and the first unresponsive peers.
    async fn run_partition(
        self,
        exchange: PartitionExchange<AuditorId>,
        randomness: Secret,
        rows: &[&Row],
    ) -> (Vec<Result<bool, Abort>>, Vec<AuditorId>) {
        let committees: Vec<_> = rows.iter().map(|row| row.info.committee.auditors()).collect();
        let Ok(mut session) =
            Session::start(exchange, self.auditor, &committees, &randomness).await
        else {
            return (vec![Err(Abort::Requested); rows.len()], Vec::new());
        };
        // A holder whose authentication aborted cannot know its result, so every row keeps its lane.
        for (lane, row) in rows.iter().enumerate() {
            if self.authentications.get(&row.info.position).is_some_and(|&it| it != Ok(true)) {
                session.abort_lane(lane);
            }
        }
        let results = match self.circuit {
            Some(circuit) => self.evaluator.run_circuit(circuit, &mut session, rows).await,
            None => authenticate_records(&mut session, rows).await,
        };
        (results, session.get_first_unresponsive_peers())
    }
}
