//! What the maintenance logic sees of the ledger while a block is executed.

use std::ops::Range;

use curlew_crypto::{Digest, THRESHOLD};
use curlew_messages::block::PolicyId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reaudit::RuleVersion;
use curlew_messages::maintenance::{JobId, MaintenanceEvent, Schedule};
use curlew_messages::{Committee, Network, codec};

use super::faults::{FailureDetector, FaultTable};
use super::history_queries::HistoryQueries;
use super::inventory::Inventory;
use super::jobs::{Access, Jobs};
use super::round::count_firms;
use crate::Instant;
use crate::governance::RuleVersions;
use crate::result_budget::{MAX_BYTES_AFTER_STEP, MAX_BYTES_BEFORE_STEP};

/// A batch that is unsettled for this long no longer holds up the positions after it.
const STUCK_BATCH_AGE_MS: u64 = 30_000;

/// A batch that is not settled, so that its holders have rows for it only if a job has started on it.
pub(crate) struct UnsettledBatch {
    pub(crate) positions: Range<u64>,
    pub(crate) ordered_at: Instant,
    /// Whether an accepted transaction has only 6 acknowledgements.
    pub(crate) has_missing_seat: bool,
    /// Once the batch is closed and has a verdict, its accepted transactions without a verdict.
    pub(crate) undecided_count: Option<usize>,
}

/// An accepted transaction of a stuck batch that has no verdict.
pub(crate) struct UndecidedTransaction {
    pub(crate) position: u64,
    /// The height of the block that ordered it.
    pub(crate) generation: u64,
    pub(crate) committee: Committee,
    /// The auditors that acknowledged its shares.
    pub(crate) holders: Vec<AuditorId>,
}

impl UnsettledBatch {
    pub(crate) fn is_stuck(&self, now: Instant) -> bool {
        now.time_ms - self.ordered_at.time_ms > STUCK_BATCH_AGE_MS
    }
}

/// The state of the main path after a block's reports.
pub(crate) struct MainPath<'a> {
    pub(crate) network: &'a Network,
    pub(crate) now: Instant,
    /// The proposer of the block at `now`.
    pub(crate) proposer: u16,
    pub(crate) policy: Option<PolicyId>,
    /// The digest of the daily limits of `policy`.
    pub(crate) daily_limits: Option<Digest>,
    pub(crate) rule_versions: RuleVersions,
    /// The position that the next transaction gets.
    pub(crate) next_position: u64,
    /// No checkpoint may reach this position, because its member can still void it.
    pub(crate) first_voidable_position: Option<u64>,
    pub(crate) void_window_ms: u64,
    /// By ascending position.
    pub(crate) unsettled: Vec<UnsettledBatch>,
    /// The first ones, as many as one write-off takes.
    pub(crate) undecided: Vec<UndecidedTransaction>,
    /// The auditors that are left out of draws, in ascending order.
    pub(crate) suspended: Vec<AuditorId>,
    /// Those among them that do not report.
    pub(crate) silent: Vec<AuditorId>,
    /// Those among them that report late.
    pub(crate) slow: Vec<AuditorId>,
    /// The size of the block's events before the jobs advance.
    pub(crate) result_bytes: usize,
}

pub(crate) struct Context<'a> {
    pub(super) main_path: &'a MainPath<'a>,
    pub(crate) schedule: Schedule,
    pub(super) jobs: &'a mut Jobs,
    pub(super) fault_table: &'a mut FaultTable,
    pub(super) failure_detector: &'a mut FailureDetector,
    pub(super) inventory: &'a mut Inventory,
    pub(super) history_queries: &'a mut HistoryQueries,
    pub(super) events: Vec<MaintenanceEvent>,
}

impl<'a> std::ops::Deref for Context<'a> {
    type Target = MainPath<'a>;

    fn deref(&self) -> &Self::Target {
        self.main_path
    }
}

impl MainPath<'_> {
    pub(crate) fn is_unresponsive(&self, auditor: AuditorId) -> bool {
        self.silent.binary_search(&auditor).is_ok()
    }

    /// Whether more firms are slow than can lie, so that the network is short of capacity.
    pub(crate) fn is_congested(&self) -> bool {
        count_firms(self.network, self.slow.iter().copied()) >= THRESHOLD
    }

    /// Whether the policy of `rule_version` has the same parts for its rule as the one in force.
    pub(crate) fn has_current_rule(&self, rule_version: RuleVersion) -> bool {
        self.policy.is_some_and(|current| {
            let first_version = self.rule_versions.get_version(rule_version.rule);
            rule_version.policy == current
                || (first_version..current.version).contains(&rule_version.policy.version)
        })
    }

    /// Returns the transactions without a verdict in the batches that overlap `range`, or `None` if no job
    /// may move their other transactions yet.
    pub(crate) fn count_undecided(&self, range: &Range<u64>) -> Option<usize> {
        let may_move = |batch: &UnsettledBatch| {
            self.network.protocol().moves_rows_of_stuck_batches && batch.is_stuck(self.now)
        };
        let batches = self.unsettled.iter();
        batches
            .filter(|it| it.positions.start < range.end && range.start < it.positions.end)
            .map(|batch| batch.undecided_count.filter(|_| may_move(batch)))
            .sum()
    }

    /// The position below which every batch is settled.
    pub(crate) fn get_settled_end(&self) -> u64 {
        self.unsettled.first().map_or(self.next_position, |batch| batch.positions.start)
    }
}

impl Context<'_> {
    pub(crate) fn emit(&mut self, event: MaintenanceEvent) {
        self.events.push(event);
    }

    /// Emits the `event` that starts a step of a job, unless no node could decode the result with it. The step
    /// then gets no post and times out, and the job is repeated.
    pub(super) fn announce_step(&mut self, event: MaintenanceEvent) {
        let byte_count = self.result_bytes + codec::compute_length(&(&self.events, &event));
        if !self.network.protocol().bounds_result_size || byte_count <= MAX_BYTES_AFTER_STEP {
            self.emit(event);
        }
    }

    /// Whether the next start or step of a job must wait for a later block.
    pub(crate) fn is_result_full(&self) -> bool {
        self.network.protocol().bounds_result_size
            && self.result_bytes + codec::compute_length(&self.events) >= MAX_BYTES_BEFORE_STEP
    }

    /// Locks `ranges` for a new job, unless a running or waiting job conflicts or the result is full. The
    /// caller passes the job to a `JobDriver`, which ends it.
    pub(crate) fn start_job(&mut self, access: Access, ranges: Vec<Range<u64>>) -> Option<JobId> {
        if self.is_result_full() { None } else { self.jobs.start(access, ranges) }
    }

    /// Releases the job's locks. Auditors drop its task and erase what it staged and did not commit.
    pub(crate) fn end_job(&mut self, job: JobId) {
        self.jobs.end(job);
        self.emit(MaintenanceEvent::JobEnded(job));
    }
}

#[cfg(test)]
mod tests {
    use curlew_messages::Genesis;
    use curlew_messages::roster::RosterChange;

    use super::*;
    use crate::Ledger;

    #[test]
    fn step_that_exceeds_the_result_limit_is_not_announced() {
        let genesis = serde_json::from_str(include_str!("../../../../fixtures/0.1.0/genesis.json"));
        let network = Network::new(genesis.unwrap()).unwrap();
        let revised = network
            .apply_changes(&[RosterChange::StartRevisedRules { first_position: 1 }])
            .unwrap();
        let mut state = Ledger::new(network.into()).state;
        let result_bytes = MAX_BYTES_AFTER_STEP - 1000;
        let main_path = MainPath { result_bytes, ..state.describe_main_path(&revised) };
        let [short, long] =
            [100, 10_000].map(|end| MaintenanceEvent::WrittenOff((1..end).collect()));
        let events = state.maintenance.run_step(&main_path, |_, context| {
            context.announce_step(long);
            context.announce_step(short.clone());
        });
        assert_eq!(events, [short]);
    }

    #[test]
    fn full_result_stops_jobs_from_version_3_on() {
        let text = include_str!("../../../../fixtures/0.3.0/genesis.json");
        for (version, expected) in [(2, false), (3, true)] {
            let genesis = Genesis { version, ..serde_json::from_str(text).unwrap() };
            let network = Network::new(genesis).unwrap();
            let mut state = Ledger::new(network.clone().into()).state;
            let main_path = MainPath {
                result_bytes: MAX_BYTES_AFTER_STEP,
                ..state.describe_main_path(&network)
            };
            state.maintenance.run_step(&main_path, |_, context| {
                context.announce_step(MaintenanceEvent::JobEnded(JobId(1)));
                let actual = [context.is_result_full(), context.events.is_empty()];
                assert_eq!(actual, [expected; 2], "version {version}");
            });
        }
    }
}
