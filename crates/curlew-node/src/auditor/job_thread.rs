//! The thread that runs the job runner, at a lower priority than the main path.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use curlew_auditor::{MaintenanceBlock, MaintenanceInput};
use curlew_crypto::Secret;
use curlew_jobs::vault::Vault;
use curlew_jobs::{JobRunner, JobRunnerOutput};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{DiskCounter, JobId};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::process::{Clock, Identity};

/// The most bytes from peers that wait for a busy job runner. Further messages are dropped.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// What a queued input is charged beyond its payload.
const INPUT_OVERHEAD_BYTES: usize = 256;
/// The most inputs handled before the tasks are polled.
const MAX_INPUTS_PER_ROUND: usize = 1024;
/// The thread's nice value. It leaves a job about a quarter of a processor that the main path wants.
const NICE_VALUE: i32 = 5;

type Outputs = io::Result<Vec<JobRunnerOutput>>;

#[derive(Clone)]
pub(super) struct MaintenanceInputs {
    sender: mpsc::Sender<MaintenanceInput>,
    queued_bytes: Arc<AtomicUsize>,
}

pub(super) struct JobThread {
    pub(super) inputs: MaintenanceInputs,
    pub(super) outputs: UnboundedReceiver<Outputs>,
}

/// Returns the cost of an input that a peer can repeat at will, and 0 for any other.
fn get_cost(input: &MaintenanceInput) -> usize {
    INPUT_OVERHEAD_BYTES
        + match input {
            MaintenanceInput::Fragment(_, fragment) => fragment.bytes.len(),
            MaintenanceInput::Policy { content, .. } => content.len(),
            MaintenanceInput::TotalsRequest(_) => 0,
            MaintenanceInput::FetchedBlocks(results) => {
                results.iter().map(|signed| signed.result.len()).sum()
            }
            MaintenanceInput::Block(_)
            | MaintenanceInput::Disconnected(_)
            | MaintenanceInput::DiskCounter(..)
            | MaintenanceInput::Unreachable(_) => return 0,
        }
}

impl MaintenanceInputs {
    /// Queues `inputs` but for the blocks, which it returns because they wait for the store.
    pub(super) fn send_all_but_blocks(
        &self,
        inputs: Vec<MaintenanceInput>,
    ) -> Vec<MaintenanceBlock> {
        let mut blocks = Vec::new();
        for input in inputs {
            let cost = get_cost(&input);
            if let MaintenanceInput::Block(block) = input {
                blocks.push(block);
            } else if cost == 0 || self.queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_BYTES {
                self.queued_bytes.fetch_add(cost, Ordering::Relaxed);
                let _ = self.sender.send(input);
            }
        }
        blocks
    }

    pub(super) fn send_block(&self, block: MaintenanceBlock) {
        let _ = self.sender.send(MaintenanceInput::Block(block));
    }

    pub(super) fn send_disk_counter(&self, job: JobId, counter: DiskCounter) {
        let _ = self.sender.send(MaintenanceInput::DiskCounter(job, counter));
    }
}

impl JobThread {
    pub(super) fn spawn(
        identity: &Identity,
        id: AuditorId,
        vault: Arc<dyn Vault>,
    ) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let (output_sender, outputs) = unbounded_channel();
        let inputs = MaintenanceInputs { sender, queued_bytes: Arc::default() };
        let (queued_bytes, Identity { network, keystore, .. }) =
            (inputs.queued_bytes.clone(), identity.clone());
        thread::Builder::new().name("maintenance".into()).spawn(move || {
            // Linux keeps a nice value for each thread.
            #[cfg(target_os = "linux")]
            let _ = rustix::process::nice(NICE_VALUE);
            let job_runner = JobRunner::new(network, id, keystore, vault, Secret::generate());
            if let Err(error) = run_job_runner(job_runner, &receiver, &queued_bytes, &output_sender)
            {
                let _ = output_sender.send(Err(error));
            }
        })?;
        Ok(Self { inputs, outputs })
    }
}

fn run_job_runner(
    mut job_runner: JobRunner,
    inputs: &mpsc::Receiver<MaintenanceInput>,
    queued_bytes: &AtomicUsize,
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
    let handle_input = |job_runner: &mut JobRunner, input| {
        queued_bytes.fetch_sub(get_cost(&input), Ordering::Relaxed);
        job_runner.handle_input(clock.now_ms(), input)
    };
    let mut backlog = VecDeque::new();
    loop {
        let timeout_ms = if backlog.is_empty() {
            job_runner.poll_timeout().saturating_sub(clock.now_ms())
        } else {
            0
        };
        let mut first = match inputs.recv_timeout(Duration::from_millis(timeout_ms)) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            first => first.ok(),
        };
        for remaining_count in (0..=MAX_INPUTS_PER_ROUND).rev() {
            // A block can take seconds, and then expires timeouts. The fragments that have arrived
            // meanwhile go first, or their senders would count as silent.
            for input in
                first.take().into_iter().chain(inputs.try_iter().take(MAX_INPUTS_PER_ROUND))
            {
                match input {
                    MaintenanceInput::Fragment(..) => handle_input(&mut job_runner, input)?,
                    _ => backlog.push_back(input),
                }
            }
            let Some(input) = backlog.pop_front_if(|_| remaining_count > 0) else { break };
            handle_input(&mut job_runner, input)?;
        }
        job_runner.handle_timeout(clock.now_ms())?;
        send_outputs(job_runner.poll_outputs());
    }
}
