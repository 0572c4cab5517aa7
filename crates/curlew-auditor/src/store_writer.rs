//! Applies the auditor's requests to its store, and commits them in groups.
//!
//! It enforces three orderings:
//! - a block reaches the job runner after the rows that were settled up to that block;
//! - a batch is reported as stored after the commit that covers it;
//! - a job gets the disk counter after a commit has advanced it past the job's staged rows.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;

use curlew_messages::maintenance::{DiskCounter, DiskFinding, JobId};
use curlew_store::{Corruption, Store};
use tracing::error;

use crate::{Auditor, MaintenanceBlock, MaintenanceInput};

/// The time between calls of [`Store::run_maintenance`].
const MAINTENANCE_INTERVAL_MS: u64 = 250;
/// A commit is overdue after this many times `silence_timeout_ms`.
const STALL_TIMEOUT_FACTOR: u64 = 2;

/// An operation on the record of one batch. Operations take effect in order.
#[derive(Debug)]
pub enum StoreCommand {
    /// Stores or replaces the open record.
    Put(Vec<u8>),
    /// Replaces the open record with a permanent one.
    Archive(Vec<u8>),
    /// Durably archives some of the shares, so that the next [`Self::Put`] can omit them.
    ArchivePart(Vec<u8>),
    /// Erases the open record.
    Remove,
}

/// What one round of the auditor asks of the [`StoreWriter`].
#[derive(Default)]
pub struct StoreRequest {
    /// The operations, keyed by batch.
    pub commands: Vec<(u64, StoreCommand)>,
    /// The blocks that the job runner may see once `commands` are applied.
    blocks: Vec<MaintenanceBlock>,
    /// What the ledger has recorded about the disk.
    recorded_finding: Option<DiskFinding>,
    /// The jobs that wait for a durable counter that covers their staged rows.
    staged_jobs: Vec<JobId>,
    /// Whether to commit in any case, so that the auditor can time the disk.
    is_probe: bool,
}

/// A result of the [`StoreWriter`] for the auditor.
pub enum StoreCompletion {
    /// A commit made these batches durable, with a counter that covers them.
    Committed(Vec<u64>, DiskCounter),
    /// Rows are corrupt. No further corruption follows until the ledger has recorded this one.
    Corrupt(Range<u64>),
}

/// Tells a stalled disk by the commits that it owes.
#[derive(Default)]
pub(crate) struct CommitTimer {
    /// The [`StoreCommand::Put`]s that the writer has yet to commit.
    pending_put_count: usize,
    /// Since when some have waited without any commit.
    start_ms: Option<u64>,
}

impl CommitTimer {
    pub(crate) fn handle_timeout(&mut self, now_ms: u64) {
        self.start_ms = self.start_ms.or((self.pending_put_count > 0).then_some(now_ms));
    }
}

impl Auditor {
    /// Whether a commit is overdue, so that the auditor must not be drawn.
    pub(crate) fn is_disk_stalled(&self, now_ms: u64) -> bool {
        let timeout_ms =
            STALL_TIMEOUT_FACTOR * self.network.genesis().parameters.silence_timeout_ms;
        self.commit_timer.start_ms.is_some_and(|start_ms| now_ms >= start_ms + timeout_ms)
    }

    /// Removes and returns what the [`StoreWriter`] must do.
    pub fn poll_store_request(&mut self) -> Option<StoreRequest> {
        // The intake log and the vault can be of different times, and the ledger may refuse the pair. An archive
        // would then move shares from the current one to the old one, and an event would make an old vault look current.
        let may_update_vault = self.disk.is_checked();
        let mut delayed_batches = BTreeSet::new();
        let is_due = |(batch, command): &mut (u64, StoreCommand)| {
            let is_archive =
                matches!(command, StoreCommand::Archive(_) | StoreCommand::ArchivePart(_));
            delayed_batches.extend((is_archive && !may_update_vault).then_some(*batch));
            !delayed_batches.contains(batch)
        };
        let commands = Vec::from_iter(self.store_commands.extract_if(.., is_due));
        self.commit_timer.pending_put_count +=
            commands.iter().filter(|(_, command)| matches!(command, StoreCommand::Put(_))).count();
        let blocks = match may_update_vault {
            true => std::mem::take(&mut self.maintenance.blocks),
            false => Vec::new(),
        };
        let staged_jobs = std::mem::take(&mut self.maintenance.staged_jobs);
        let recorded_finding = self.disk.recorded.take();
        let is_probe = std::mem::take(&mut self.delay_meter.is_probe_due);
        let is_empty = commands.is_empty()
            && !is_probe
            && blocks.is_empty()
            && staged_jobs.is_empty()
            && recorded_finding.is_none();
        (!is_empty).then_some(StoreRequest {
            commands,
            blocks,
            recorded_finding,
            staged_jobs,
            is_probe,
        })
    }

    /// Handles a result of the [`StoreWriter`].
    pub fn handle_store_completion(&mut self, completion: StoreCompletion) {
        match completion {
            StoreCompletion::Committed(batches, counter) => {
                self.commit_timer.pending_put_count -= batches.len();
                self.commit_timer.start_ms = None;
                self.delay_meter.has_committed = true;
                self.handle_disk_counter(counter);
                batches.into_iter().for_each(|batch| self.handle_stored(batch));
            }
            StoreCompletion::Corrupt(positions) => self.handle_corruption(positions),
        }
    }
}

/// The state machine that owns the store. Its methods block on the store, so a process runs it on
/// a separate thread.
///
/// A group is any number of [`Self::handle_request`] calls, followed by [`Self::finish_group`].
pub struct StoreWriter<S> {
    store: S,
    /// The batches that the current group has put.
    stored_batches: Vec<u64>,
    staged_jobs: Vec<JobId>,
    /// Whether the ledger has yet to record a finding. The first is the store's initial counter.
    has_pending_finding: bool,
    maintenance_due_ms: u64,
    completions: Vec<StoreCompletion>,
    job_inputs: Vec<MaintenanceInput>,
}

impl<S: Store> StoreWriter<S> {
    /// Creates the writer of a `store` that was just opened.
    pub fn new(store: S) -> Self {
        Self {
            store,
            stored_batches: Vec::new(),
            staged_jobs: Vec::new(),
            has_pending_finding: true,
            maintenance_due_ms: 0,
            completions: Vec::new(),
            job_inputs: Vec::new(),
        }
    }

    /// The store.
    pub fn store(&self) -> &S {
        &self.store
    }

    /// The store, for the injection of faults.
    pub fn store_mut(&mut self) -> &mut S {
        &mut self.store
    }

    /// Applies `request` without a commit.
    pub fn handle_request(&mut self, request: StoreRequest) -> io::Result<()> {
        for (batch, command) in request.commands {
            match command {
                StoreCommand::Put(record) => {
                    self.store.put_batch(batch, &record)?;
                    self.stored_batches.push(batch);
                }
                StoreCommand::Archive(record) => self.store.archive_batch(batch, &record)?,
                StoreCommand::ArchivePart(record) => self.store.archive_part(batch, &record)?,
                StoreCommand::Remove => self.store.remove_batch(batch)?,
            }
        }
        if request.is_probe {
            self.store.request_counter_advance();
        }
        self.job_inputs.extend(request.blocks.into_iter().map(MaintenanceInput::Block));
        self.staged_jobs.extend(request.staged_jobs);
        request.recorded_finding.map_or(Ok(()), |finding| self.apply_recorded_finding(finding))
    }

    fn apply_recorded_finding(&mut self, finding: DiskFinding) -> io::Result<()> {
        self.has_pending_finding = false;
        match finding {
            DiskFinding::Start(counter)
            | DiskFinding::AcceptedStart(counter)
            | DiskFinding::StartAfter { counter, .. } => {
                if counter != self.store.get_counter() {
                    error!(
                        "the disk is empty or an old copy; the ledger repairs all earlier shares"
                    );
                }
                self.store.confirm_counter(counter);
                Ok(())
            }
            DiskFinding::Corruption(positions) => self.store.clear_corruption(positions),
        }
    }

    /// Whether [`Self::finish_group`] will wait for a disk sync.
    pub fn is_commit_due(&self) -> bool {
        !self.stored_batches.is_empty() || self.store.is_counter_due()
    }

    /// Commits the requests since the last call, if any of them needs that.
    pub fn finish_group(&mut self) -> io::Result<()> {
        if self.is_commit_due() {
            self.store.commit_writes()?;
            let batches = std::mem::take(&mut self.stored_batches);
            self.completions.push(StoreCompletion::Committed(batches, self.store.get_counter()));
        }
        let counter = self.store.get_counter();
        let jobs = self.staged_jobs.drain(..);
        self.job_inputs.extend(jobs.map(|job| MaintenanceInput::DiskCounter(job, counter)));
        Ok(())
    }

    /// Runs the store's maintenance if it is due. Call it after each group, and at
    /// [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now_ms: u64) -> io::Result<()> {
        if now_ms < self.maintenance_due_ms {
            return Ok(());
        }
        self.maintenance_due_ms = now_ms + MAINTENANCE_INTERVAL_MS;
        log_corruption(&self.store.run_maintenance()?);
        if !self.has_pending_finding
            && let Some(positions) = self.store.get_corrupt_positions()
        {
            self.has_pending_finding = true;
            self.completions.push(StoreCompletion::Corrupt(positions));
        }
        Ok(())
    }

    /// Returns when to call [`Self::handle_timeout`] if no request arrives.
    pub fn poll_timeout(&self) -> u64 {
        self.maintenance_due_ms
    }

    /// Removes and returns the inputs of [`Auditor::handle_store_completion`].
    pub fn poll_completions(&mut self) -> Vec<StoreCompletion> {
        std::mem::take(&mut self.completions)
    }

    /// Removes and returns the inputs of the [`JobQueue`](crate::JobQueue).
    pub fn poll_job_inputs(&mut self) -> Vec<MaintenanceInput> {
        std::mem::take(&mut self.job_inputs)
    }
}

/// Logs each item of `corruption` as an error.
pub fn log_corruption(corruption: &[Corruption]) {
    for corruption in corruption {
        error!(%corruption, "stored shares are corrupt; this auditor no longer holds them");
    }
}

#[cfg(test)]
mod tests;
