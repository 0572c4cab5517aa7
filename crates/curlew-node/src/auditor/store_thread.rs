//! The thread that runs the [`StoreWriter`].

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{io, thread};

use curlew_auditor::{StoreCompletion, StoreRequest, StoreWriter};
use curlew_store::{DiskVault, ShareStore};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::job_thread::JobInputSender;
use super::scrub_thread::spawn_scrub_thread;
use crate::directory_history::DirectoryHistory;
use crate::process::Clock;

/// The most requests that wait for the disk.
const QUEUE_CAPACITY: usize = 4096;

pub(super) struct StoreThread {
    requests: mpsc::SyncSender<StoreRequest>,
    /// An error is the failure that stopped the store.
    pub(super) completions: UnboundedReceiver<anyhow::Result<StoreCompletion>>,
    vault: Arc<DiskVault>,
    failures: UnboundedSender<anyhow::Result<StoreCompletion>>,
}

impl StoreThread {
    pub(super) fn spawn(
        store: ShareStore,
        history: DirectoryHistory,
        job_inputs: JobInputSender,
        registry: &mut Registry,
    ) -> io::Result<Self> {
        let commit_seconds = Histogram::new(exponential_buckets(0.001, 2.0, 12));
        let help = "The time to make a group of shares durable";
        registry.register("curlew_store_commit_seconds", help, commit_seconds.clone());
        let (requests, request_receiver) = mpsc::sync_channel(QUEUE_CAPACITY);
        let (sender, completions) = unbounded_channel();
        let (vault, failures) = (store.vault().clone(), sender.clone());
        thread::Builder::new().name("store".into()).spawn(move || {
            let writer = StoreWriter::new(store);
            let result = run_writer(
                writer,
                history,
                &job_inputs,
                &request_receiver,
                &sender,
                &commit_seconds,
            );
            if let Err(error) = result {
                let _ = sender.send(Err(error.into()));
            }
        })?;
        Ok(Self { requests, completions, vault, failures })
    }

    /// Call it once the ledger has checked the disk. Beside an old intake log, the scrub would remove
    /// the chunks whose attachments only the current one has.
    pub(super) fn start_scrub(&self) -> io::Result<()> {
        let failures = self.failures.clone();
        spawn_scrub_thread(self.vault.clone(), move |error| _ = failures.send(Err(error.into())))
    }

    /// Queues `request`. It blocks while the queue is full, so a slow disk stops the auditor from
    /// reading further shares. A failure arrives through `completions`.
    pub(super) fn send_request(&self, request: StoreRequest) {
        let _ = self.requests.send(request);
    }
}

fn run_writer(
    mut writer: StoreWriter<ShareStore>,
    mut history: DirectoryHistory,
    job_inputs: &JobInputSender,
    requests: &mpsc::Receiver<StoreRequest>,
    completions: &UnboundedSender<anyhow::Result<StoreCompletion>>,
    commit_seconds: &Histogram,
) -> io::Result<()> {
    let send_outputs = |writer: &mut StoreWriter<ShareStore>| {
        writer.poll_completions().into_iter().for_each(|it| drop(completions.send(Ok(it))));
        job_inputs.send_inputs(writer.poll_job_inputs());
    };
    let (clock, mut recorded_counter) = (Clock::start(), writer.store().counter());
    loop {
        let timeout = Duration::from_millis(writer.poll_timeout().saturating_sub(clock.now_ms()));
        let first = match requests.recv_timeout(timeout) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            first => first.ok(),
        };
        for request in first.into_iter().chain(requests.try_iter().take(QUEUE_CAPACITY)) {
            writer.handle_request(request)?;
            send_outputs(&mut writer);
        }
        let commit_start = writer.is_commit_due().then(Instant::now);
        writer.finish_group()?;
        // The counter of a refused disk never changes, so that disk does not enter the history.
        let counter = writer.store().counter();
        if std::mem::replace(&mut recorded_counter, counter) != counter {
            history.record_counter(counter)?;
        }
        commit_start.inspect(|start| commit_seconds.observe(start.elapsed().as_secs_f64()));
        send_outputs(&mut writer);
        writer.handle_timeout(clock.now_ms())?;
        send_outputs(&mut writer);
    }
}
