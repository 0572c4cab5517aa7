//! Checks that repairs, erasure, checkpoints and re-audits finish once the faults have ended.

use std::collections::{BTreeMap, BTreeSet};

use curlew_api::HolderCounts;
use curlew_history::{
    Event as HistoryEvent, PROMISED_COMMITTEE_SIZE, PROMISED_THRESHOLD, VERDICT_TIMEOUT_MS,
};
use curlew_indexer::holders::HolderReader;
use curlew_messages::NodeId;
use curlew_messages::byzantine::AuditorBehaviour;
use curlew_messages::genesis::AuditorId;
use curlew_messages::roster::Status;
use curlew_store::vault::Row;

use crate::generations::Generation;
use crate::{Invariant, Simulation};

/// How long jobs may take after the last fault. A liar can cost each of many attempts a timeout.
const JOB_TIMEOUT_MS: u64 = 300_000;
/// The limit if re-audits extend that. An abort names no liar, so they go on moving rows for long.
const REAUDIT_TIMEOUT_MS: u64 = 900_000;
/// How long a run lasts beyond the point at which it requires nothing more of the jobs.
const GRACE_PERIOD_MS: u64 = 20_000;
const POLL_INTERVAL_MS: u64 = 1000;

/// The most firms with liars under which a job must complete.
const MAX_LYING_FIRM_COUNT: usize = 2;

type Finding = (Invariant, String);

impl Simulation {
    /// Waits until the jobs have done all that the bounds promise.
    pub(crate) fn wait_for_jobs(&mut self) {
        let (start_ms, mut reaudit_end_ms) = (self.now_ms(), 0);
        loop {
            let (rows, elapsed_ms) = (self.list_rows(), self.now_ms() - start_ms);
            let is_within_bounds = self.is_within_bounds(&rows);
            let unfinished = self.find_unfinished_job();
            let finding = (self.find_stale_row())
                .or_else(|| self.find_unrestored_row(&rows))
                .or(unfinished.clone().filter(|_| is_within_bounds));
            let has_reaudit = self.get_status().reaudits.iter().any(|it| !it.pending.is_empty());
            reaudit_end_ms = if has_reaudit { elapsed_ms } else { reaudit_end_ms };
            let timeout_ms = match self.config.planted_bug {
                Some(_) => GRACE_PERIOD_MS,
                None => (reaudit_end_ms + JOB_TIMEOUT_MS).min(REAUDIT_TIMEOUT_MS),
            };
            match finding {
                Some((invariant, description)) if elapsed_ms >= timeout_ms => {
                    return self.report_violation(invariant, description);
                }
                None if unfinished.is_none() || elapsed_ms >= GRACE_PERIOD_MS => {
                    self.generations.is_within_bounds = is_within_bounds;
                    return;
                }
                _ => self.run_for(POLL_INTERVAL_MS),
            }
        }
    }

    /// Records the holder counts of an honest gateway, if every row had to return to 7 holders.
    pub(crate) fn record_holder_counts(&mut self) {
        // Byzantine ledger nodes can keep the gateway behind the commit that the checks have seen.
        let (member, height) = (self.list_honest_members()[0], self.blocks().len() as u64);
        let timeout_ms = if self.generations.is_within_bounds { VERDICT_TIMEOUT_MS } else { 0 };
        self.run_until(timeout_ms, |it| {
            it.get_gateway(member).is_some_and(|it| it.height() >= height)
        });
        let is_idle = self.find_unfinished_job().is_none()
            && self.find_unrestored_row(&self.list_rows()).is_none();
        if self.generations.is_within_bounds
            && is_idle
            && self.config.schedule.refresh_interval_ms.is_none()
        {
            let index = self.get_index(member);
            let reader = HolderReader::new(&index, self.network(), &BTreeSet::new());
            let histogram = reader
                .and_then(|mut it| it.count_holders(0..u64::MAX, 0, 1))
                .expect("the index is valid");
            let counts =
                HolderCounts { transactions_by_live_holder_count: (0..).zip(histogram).collect() };
            self.record_event(HistoryEvent::HoldersAfterRepair(counts));
        }
    }

    /// Whether `auditor` keeps the rows that it acknowledges, and tells the truth about them.
    pub(crate) fn is_honest_in_jobs(&self, auditor: AuditorId) -> bool {
        let lacks_rows = |&behaviour| {
            behaviour == AuditorBehaviour::DiscardedShares || self.config.has_double_signers()
        };
        !self.config.job_liars.contains_key(&auditor)
            && !self.config.faulty_auditors.get(&auditor).is_some_and(lacks_rows)
    }

    pub(crate) fn has_liar(&self) -> bool {
        !self.config.faulty_members.is_empty()
            || (0..self.auditors.len() as u16).any(|id| !self.is_honest_in_jobs(AuditorId(id)))
    }

    pub(crate) fn count_firms(&self, is_selected: impl Fn(AuditorId) -> bool) -> usize {
        let auditors = self.network().auditors().filter(|&id| is_selected(id));
        auditors.map(|id| self.network().get_firm(id)).collect::<BTreeSet<_>>().len()
    }

    pub(crate) fn is_active(&self, auditor: AuditorId) -> bool {
        self.network().get_status(NodeId::Auditor(auditor)) == Some(Status::Active)
    }

    /// Whether 7 firms have no liar and at most 2 have one.
    fn has_enough_firms(&self) -> bool {
        let lying_count = self.count_firms(|id| !self.is_honest_in_jobs(id));
        lying_count <= MAX_LYING_FIRM_COUNT
            && self.count_firms(|id| self.is_active(id)) >= PROMISED_COMMITTEE_SIZE + lying_count
    }

    /// Returns the `rows` of `generation` that honest, acknowledged holders are known to have.
    fn list_true_rows<'a>(
        &self,
        generation: &Generation,
        rows: Option<&'a Vec<(AuditorId, Row)>>,
    ) -> Vec<&'a (AuditorId, Row)> {
        let is_true = |(id, Row { info, .. }): &&(AuditorId, Row)| {
            info.generation == generation.height
                && info.committee.find_seat(*id).is_some_and(|seat| info.holders.contains(seat))
                && self.is_honest_in_jobs(*id)
                && self.network().is_current(NodeId::Auditor(*id))
        };
        rows.into_iter().flatten().filter(is_true).collect()
    }

    /// Whether a row must be able to move: from 4 holders, or from 5 besides a liar.
    fn is_repairable(&self, generation: &Generation, rows: Option<&Vec<(AuditorId, Row)>>) -> bool {
        let has_liar = generation.holders.iter().any(|&id| !self.is_honest_in_jobs(id));
        // The ledger counts every row of an old disk as lost.
        let kept = self.list_true_rows(generation, rows).into_iter().filter(|(id, _)| {
            self.auditors[usize::from(id.0)].distrusted_height <= generation.height
        });
        kept.count() >= PROMISED_THRESHOLD + usize::from(has_liar)
    }

    fn is_within_bounds(&self, rows: &BTreeMap<u64, Vec<(AuditorId, Row)>>) -> bool {
        self.has_enough_firms()
            && self.truth.batches.values().all(|truth| truth.is_settled)
            && self
                .list_generations()
                .all(|(at, generation)| self.is_repairable(&generation, rows.get(&at)))
    }

    fn find_unrestored_row(&self, rows: &BTreeMap<u64, Vec<(AuditorId, Row)>>) -> Option<Finding> {
        let mut generations = self.list_generations().filter(|_| self.has_enough_firms());
        generations.find_map(|(position, generation)| {
            let Generation { height, ref holders, .. } = generation;
            let true_rows = self.list_true_rows(&generation, rows.get(&position));
            let has_row = |id: &AuditorId| {
                let is_stored = true_rows.iter().any(|(holder, _)| holder == id);
                !self.is_honest_in_jobs(*id) || is_stored && self.is_active(*id)
            };
            let is_restored = holders.len() == PROMISED_COMMITTEE_SIZE
                && holders.iter().all(has_row)
                && true_rows.iter().all(|(_, row)| row.info.holders.len() == holders.len())
                && true_rows.iter().all(|(_, row)| row.info == true_rows[0].1.info);
            (!is_restored && self.is_repairable(&generation, rows.get(&position))).then(|| {
                let storing =
                    Vec::from_iter(true_rows.iter().map(|(id, row)| (id.0, row.info.holders)));
                let description = format!(
                    "generation {height} of position {position} has holders {holders:?}, and is on \
                     {storing:?}; {:?}",
                    self.get_status()
                );
                (Invariant::HoldersRestored, description)
            })
        })
    }

    /// Finds a row or flow that an honest auditor should have erased, or has staged for no job.
    fn find_stale_row(&self) -> Option<Finding> {
        let generations: BTreeMap<_, _> = self.list_generations().collect();
        let job_height = self.generations.running_jobs.values().min().copied();
        let mut auditors = self.network().auditors().filter(|&id| self.is_honest_in_jobs(id));
        auditors.find_map(|auditor| {
            let stale = self.get_vault(auditor).list_all_rows().into_iter().find(|row| {
                let (position, height) = (row.info.position, row.info.generation);
                let is_kept = generations.get(&position).is_some_and(|latest| {
                    height == latest.height && latest.holders.contains(&auditor)
                        || height < latest.height && latest.is_unverified
                });
                let has_old_flow = position < self.generations.flow_start && !row.flow.is_empty();
                (!is_kept || has_old_flow) && job_height.is_none_or(|start| height < start)
            })?;
            let (position, height) = (stale.info.position, stale.info.generation);
            let latest = generations.get(&position).map(|generation| generation.height);
            let description = format!(
                "{auditor:?} keeps generation {height} of position {position}, with {} flow \
                 elements; the latest is {latest:?}",
                stale.flow.len()
            );
            Some((Invariant::OldSharesErased, description))
        })
    }

    fn find_unfinished_job(&self) -> Option<Finding> {
        let status = self.get_status();
        let is_leaving = |id| !self.is_active(id);
        let findings = [
            (status.campaigns.iter().any(|it| it.end_time_ms.is_none()), "a campaign"),
            (status.checkpoints.end_position < status.positions.end, "a checkpoint"),
            (!status.checkpoints.closing_dates.is_empty(), "a day close"),
            (status.reaudits.iter().any(|it| !it.pending.is_empty()), "a re-audit"),
            (
                self.network().auditors().filter(|&id| self.is_honest_in_jobs(id)).any(is_leaving),
                "a drain",
            ),
        ];
        let (_, work) = findings.into_iter().find(|&(is_unfinished, _)| is_unfinished)?;
        Some((Invariant::JobsFinish, format!("{work} is unfinished: {status:?}")))
    }
}
