//! The end of a simulation: the wait for quiescence, and the checks of the final state.

use curlew_history::{Event as HistoryEvent, Fault as HistoryFault, Record, Report, check_history};
use curlew_messages::NodeId;
use curlew_rules::MemberId;
use rand::Rng;

use crate::generations::Generations;
use crate::{BatchTruth, Fault, Invariant, Simulation, Violation};

/// How long the network may take to finish its work after the last fault. It exceeds the promised
/// 60 s so that the history shows a late verdict.
const QUIESCENCE_TIMEOUT_MS: u64 = 65_000;
/// A cheating member may submit without end, so that some batch is always open. If it has one ordered within
/// this time before the timeout, it is paused at the timeout, and those batches have this long to finish.
const CHEATER_TIMEOUT_MS: u64 = 15_000;
const POLL_INTERVAL_MS: u64 = 250;

/// What a finished simulation found.
pub struct RunResult {
    /// The broken invariants and promises.
    pub violations: Vec<Violation>,
    /// The history checker's counts.
    pub report: Report,
    /// What the clients sent and received.
    pub history: Vec<Record>,
    /// The number of blocks.
    pub block_count: usize,
    /// The number of committed moves of a row.
    pub moved_count: usize,
    /// The number of verdicts that were served before the ledger had them, with their votes at n - f witnesses.
    pub receipted_count: usize,
    /// Whether the faults were within the bounds under which every job must finish.
    pub is_within_bounds: bool,
    /// The virtual time at the end.
    pub duration_ms: u64,
}

impl Simulation {
    /// Ends every fault, waits for the network to finish its work, and runs the final checks.
    pub fn finish(mut self) -> RunResult {
        (self.frame_filter, self.fragment_filter, self.post_filter) = (None, None, None);
        self.wait_for_quiescence();
        self.wait_for_segments();
        self.wait_for_segment_downloads();
        self.record_daily_certificates();
        self.list_members().for_each(|member| self.request_states(member));
        self.wait_for_responses();
        // Replicas take time to answer, in which a cheating member may have caused further work.
        self.wait_for_quiescence();
        for member in self.list_honest_members() {
            self.request_listing(member, 0);
            self.check_random_certificate(member);
        }
        self.check_segment_certificates();
        self.check_final_disks();
        self.check_privacy();
        self.check_totals();
        self.check_voids();
        self.request_statement_states();
        self.record_declared_losses();
        if !self.generations.has_changed_record {
            self.record_event(HistoryEvent::UnchangedRecords);
        }
        for node in self.list_nodes() {
            let lies_in_jobs = matches!(node, NodeId::Auditor(id) if !self.is_honest_in_jobs(id));
            if self.config.is_byzantine(node) || lies_in_jobs {
                self.record_fault(
                    0,
                    HistoryFault::Byzantine(self.fixture.extended_network.get_name(node)),
                );
            }
        }
        let mut report = check_history(&self.client.history).expect("the history is complete");
        let mut violations = self.monitor.violations;
        violations.extend(report.violations.drain(..).map(|violation| Violation {
            invariant: Invariant::History(violation.promise),
            description: violation.description,
        }));
        let (block_count, duration_ms) = (self.consensus.blocks.len(), self.scheduler.now_ms);
        let (history, Generations { moved_count, is_within_bounds, .. }) =
            (self.client.history, self.generations);
        RunResult {
            violations,
            report,
            history,
            block_count,
            moved_count,
            receipted_count: self.monitor.receipted_count,
            is_within_bounds,
            duration_ms,
        }
    }

    pub(crate) fn wait_for_quiescence(&mut self) {
        self.end_all_faults();
        let end_ms = self.scheduler.now_ms + QUIESCENCE_TIMEOUT_MS;
        let cheaters = Vec::from_iter(self.config.faulty_members.keys().copied());
        let is_deferred = |truth: &BatchTruth| {
            cheaters.contains(&truth.batch.member)
                && truth.ordered_ms + CHEATER_TIMEOUT_MS >= end_ms
        };
        if !self.wait_for_work(end_ms, is_deferred) {
            return;
        }
        // The cheaters stay active for the whole timeout unless nothing is left.
        while self.find_unfinished_work(|_| false).is_some() {
            if self.scheduler.now_ms >= end_ms {
                let replicas = cheaters.iter().flat_map(|&it| self.config.list_replicas(it));
                for replica in Vec::from_iter(replicas) {
                    self.begin_fault(Fault::Pause(replica));
                }
                self.wait_for_work(end_ms + CHEATER_TIMEOUT_MS, |_| false);
                return self.end_all_faults();
            }
            self.run_for(POLL_INTERVAL_MS);
        }
    }

    /// Runs until no work is unfinished but that on batches for which `is_deferred` holds. At `end_ms` it
    /// reports a violation and returns `false`.
    fn wait_for_work(&mut self, end_ms: u64, is_deferred: impl Fn(&BatchTruth) -> bool) -> bool {
        while let Some(description) = self.find_unfinished_work(&is_deferred) {
            if self.scheduler.now_ms >= end_ms {
                self.report_violation(Invariant::Quiescence, description);
                return false;
            }
            self.run_for(POLL_INTERVAL_MS);
        }
        true
    }

    /// Describes work that should finish once no fault is in effect, except on batches for which `is_deferred` holds.
    fn find_unfinished_work(&self, is_deferred: impl Fn(&BatchTruth) -> bool) -> Option<String> {
        self.find_unfinished_payment(&is_deferred)
            .or_else(|| self.find_unfinished_void(&is_deferred))
    }

    /// Requires `gateway` to serve the certificate of one of the ledger's verdicts.
    fn check_random_certificate(&mut self, gateway: MemberId) {
        let decided = self.truth.batches.iter().flat_map(|(batch, truth)| {
            (truth.verdicts.indices() - truth.batch.statements)
                .iter()
                .map(move |index| batch + index as u64)
        });
        let positions: Vec<_> = decided.collect();
        if positions.is_empty() {
            return;
        }
        let position = positions[self.scheduler.random.random_range(0..positions.len())];
        let replica = self.choose_replica(gateway).unwrap_or(NodeId::Gateway(gateway));
        self.prefer_replica(Some(replica));
        // A process that has started from a segment has no blocks to name for the earlier positions.
        let coverage =
            self.gateways[&replica].get_index().get_coverage().expect("the index is valid");
        let is_in_segment = position < coverage.get_first_position()
            && self.create_segment_certificate(position).is_some();
        if !is_in_segment && self.request_certificate(gateway, position).is_none() {
            let description = format!("{gateway:?} has no certificate of position {position}");
            self.report_violation(Invariant::Quiescence, description);
        }
    }
}
