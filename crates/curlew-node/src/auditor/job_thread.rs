//! The thread that runs the job runner, at a lower priority than the main path.

use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use curlew_auditor::{JobQueue, JobRunnerOutput, MaintenanceInput};
use curlew_crypto::Secret;
use curlew_jobs::JobRunner;
use curlew_messages::genesis::AuditorId;
use curlew_store::vault::Vault;
use parking_lot::Mutex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::process::{Clock, Identity};

/// The most inputs handled before the tasks are polled. It exceeds the fragments of a round of jobs,
/// so that no timeout expires while the awaited fragment is queued.
const MAX_INPUTS_PER_ROUND: usize = 1 << 16;

type Outputs = io::Result<Vec<JobRunnerOutput>>;

#[derive(Clone)]
pub(super) struct JobInputSender {
    queue: Arc<Mutex<JobQueue>>,
    wakeups: mpsc::SyncSender<()>,
}

impl JobInputSender {
    pub(super) fn send_inputs(&self, inputs: Vec<MaintenanceInput>) {
        if !inputs.is_empty() {
            self.queue.lock().push_inputs(inputs);
            let _ = self.wakeups.try_send(());
        }
    }
}

pub(super) struct JobThread {
    pub(super) inputs: JobInputSender,
    pub(super) outputs: UnboundedReceiver<Outputs>,
}

impl JobThread {
    pub(super) fn spawn(
        identity: &Identity,
        id: AuditorId,
        vault: Arc<dyn Vault>,
    ) -> io::Result<Self> {
        let (wakeup_sender, wakeups) = mpsc::sync_channel(1);
        let (output_sender, outputs) = unbounded_channel();
        let inputs = JobInputSender { queue: Arc::default(), wakeups: wakeup_sender };
        let (queue, Identity { network, keystore, .. }) = (inputs.queue.clone(), identity.clone());
        thread::Builder::new().name("maintenance".into()).spawn(move || {
            crate::process::lower_thread_priority(crate::process::ThreadPriority::Low);
            let job_runner = JobRunner::new(network, id, keystore, vault, Secret::generate());
            if let Err(error) = run_job_runner(job_runner, &queue, &wakeups, &output_sender) {
                let _ = output_sender.send(Err(error));
            }
        })?;
        Ok(Self { inputs, outputs })
    }
}

fn run_job_runner(
    mut job_runner: JobRunner,
    queue: &Mutex<JobQueue>,
    wakeups: &mpsc::Receiver<()>,
    outputs: &UnboundedSender<Outputs>,
) -> io::Result<()> {
    let sender = outputs.clone();
    let send_outputs = move |due: Vec<JobRunnerOutput>| {
        if !due.is_empty() {
            let _ = sender.send(Ok(due));
        }
    };
    job_runner.set_output_sink(send_outputs.clone());
    let clock = Clock::start();
    loop {
        let due_ms = if queue.lock().is_empty() { job_runner.poll_timeout() } else { 0 };
        let timeout = Duration::from_millis(due_ms.saturating_sub(clock.now_ms()));
        if wakeups.recv_timeout(timeout) == Err(RecvTimeoutError::Disconnected) {
            return Ok(());
        }
        for input in std::iter::from_fn(|| queue.lock().pop_input()).take(MAX_INPUTS_PER_ROUND) {
            job_runner.handle_input(clock.now_ms(), input)?;
        }
        job_runner.handle_timeout(clock.now_ms())?;
        send_outputs(job_runner.poll_outputs());
    }
}
