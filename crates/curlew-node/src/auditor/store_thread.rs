//! The thread that owns the share store and commits in groups.

use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use curlew_auditor::{MaintenanceBlock, StoreCommand};
use curlew_jobs::vault::Vault;
use curlew_messages::maintenance::{DiskCounter, DiskFinding, JobId};
use curlew_store::{Corruption, ShareStore};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tracing::error;

use super::job_thread::MaintenanceInputs;
use super::scrub_thread::spawn_scrub_thread;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(250);

/// The most requests that wait for the disk.
const QUEUE_CAPACITY: usize = 4096;

/// What one round of the auditor asks of the store.
#[derive(Default)]
pub(super) struct Request {
    pub(super) commands: Vec<(u64, StoreCommand)>,
    /// The blocks that the job runner may see once the commands are applied.
    pub(super) blocks: Vec<MaintenanceBlock>,
    /// What the ledger has recorded about the disk.
    pub(super) recorded_finding: Option<DiskFinding>,
    /// A job that waits for a durable counter that covers its staged rows.
    pub(super) staged_job: Option<JobId>,
}

/// A result for the auditor.
pub(super) enum Completion {
    /// A commit made these batches durable, with a counter that covers them.
    Committed(Vec<u64>, DiskCounter),
    /// Rows are corrupt. No further corruption follows until the ledger has recorded this one.
    Corrupt(Range<u64>),
}

pub(super) struct StoreThread {
    requests: mpsc::SyncSender<Request>,
    /// An error is the failure that stopped the store.
    pub(super) completions: UnboundedReceiver<anyhow::Result<Completion>>,
}

impl StoreThread {
    pub(super) fn spawn(
        store: ShareStore,
        maintenance: MaintenanceInputs,
        registry: &mut Registry,
    ) -> std::io::Result<Self> {
        let commit_seconds = Histogram::new(exponential_buckets(0.001, 2.0, 12));
        let help = "The time to make a group of shares durable";
        registry.register("curlew_store_commit_seconds", help, commit_seconds.clone());
        let (requests, request_receiver) = mpsc::sync_channel(QUEUE_CAPACITY);
        let (sender, completions) = unbounded_channel();
        let failures = sender.clone();
        spawn_scrub_thread(store.vault().clone(), move |error| {
            _ = failures.send(Err(error.into()))
        })?;
        thread::Builder::new().name("store".into()).spawn(move || {
            let result =
                run_requests(store, &maintenance, &request_receiver, &sender, &commit_seconds);
            if let Err(error) = result {
                let _ = sender.send(Err(error));
            }
        })?;
        Ok(Self { requests, completions })
    }

    /// Queues `request`. It blocks while the queue is full, so a slow disk stops the auditor from
    /// reading further shares. A failure arrives through `completions`.
    pub(super) fn send_request(&self, request: Request) {
        let Request { commands, blocks, recorded_finding, staged_job } = &request;
        if !commands.is_empty()
            || !blocks.is_empty()
            || recorded_finding.is_some()
            || staged_job.is_some()
        {
            let _ = self.requests.send(request);
        }
    }
}

pub(super) fn log_corruption(corruption: &[Corruption]) {
    for corruption in corruption {
        error!(%corruption, "stored shares are corrupt; this auditor no longer holds them");
    }
}

fn run_requests(
    mut store: ShareStore,
    maintenance: &MaintenanceInputs,
    requests: &mpsc::Receiver<Request>,
    completions: &UnboundedSender<anyhow::Result<Completion>>,
    commit_seconds: &Histogram,
) -> anyhow::Result<()> {
    let mut maintenance_due = Instant::now();
    // The first finding is the counter that the store was opened with.
    let mut has_pending_finding = true;
    loop {
        let first = match requests.recv_timeout(MAINTENANCE_INTERVAL) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            first => first.ok(),
        };
        let (mut stored_batches, mut staged_jobs) = (Vec::new(), Vec::new());
        for request in first.into_iter().chain(requests.try_iter().take(QUEUE_CAPACITY)) {
            apply_commands(&mut store, request.commands, &mut stored_batches)?;
            request.blocks.into_iter().for_each(|block| maintenance.send_block(block));
            staged_jobs.extend(request.staged_job);
            if let Some(finding) = request.recorded_finding {
                has_pending_finding = false;
                apply_recorded_finding(&mut store, finding)?;
            }
        }
        if !stored_batches.is_empty() || store.is_counter_due() {
            let started_at = Instant::now();
            store.commit()?;
            commit_seconds.observe(started_at.elapsed().as_secs_f64());
            let _ = completions.send(Ok(Completion::Committed(stored_batches, store.counter())));
        }
        staged_jobs.into_iter().for_each(|job| maintenance.send_disk_counter(job, store.counter()));
        if Instant::now() >= maintenance_due {
            maintenance_due = Instant::now() + MAINTENANCE_INTERVAL;
            log_corruption(&store.maintain()?);
            if !has_pending_finding && let Some(positions) = store.vault().get_corrupt_positions() {
                has_pending_finding = true;
                let _ = completions.send(Ok(Completion::Corrupt(positions)));
            }
        }
    }
}

fn apply_commands(
    store: &mut ShareStore,
    commands: Vec<(u64, StoreCommand)>,
    stored_batches: &mut Vec<u64>,
) -> anyhow::Result<()> {
    for (batch, command) in commands {
        match command {
            StoreCommand::Put(record) => {
                store.put(batch, &record)?;
                stored_batches.push(batch);
            }
            StoreCommand::Archive(record) => {
                store.vault().insert_batch(batch, &record)?;
                store.archive(batch)?;
            }
            StoreCommand::Remove => store.remove(batch)?,
        }
    }
    Ok(())
}

fn apply_recorded_finding(store: &mut ShareStore, finding: DiskFinding) -> anyhow::Result<()> {
    match finding {
        DiskFinding::Start(counter) => {
            if counter != store.counter() {
                error!("the disk is empty or an old copy; the ledger repairs all earlier shares");
            }
            store.confirm_counter(counter);
        }
        DiskFinding::Corruption(positions) => store.vault().clear_corruption(positions)?,
    }
    Ok(())
}
