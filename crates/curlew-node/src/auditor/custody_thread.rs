//! The thread that runs the custodian, at a lower priority than the main path.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use curlew_auditor::{CustodyBlock, CustodyInput};
use curlew_crypto::Secret;
use curlew_custody::vault::Vault;
use curlew_custody::{Custodian, CustodianOutput};
use curlew_messages::custody::{DiskCounter, JobId};
use curlew_messages::genesis::AuditorId;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::process::{Clock, Identity};

/// The most bytes from peers that wait for a busy custodian. Further messages are dropped.
const MAX_QUEUED_BYTES: usize = 256 << 20;
/// What a queued input is charged beyond its payload.
const INPUT_OVERHEAD_BYTES: usize = 256;
/// The most inputs handled before the tasks are polled.
const MAX_INPUTS_PER_ROUND: usize = 1024;
/// The thread's nice value. It leaves a job about a quarter of a processor that the main path wants.
const NICE_VALUE: i32 = 5;

type Outputs = io::Result<Vec<CustodianOutput>>;

#[derive(Clone)]
pub(super) struct CustodyInputs {
    sender: mpsc::Sender<CustodyInput>,
    queued_bytes: Arc<AtomicUsize>,
}

pub(super) struct CustodyThread {
    pub(super) inputs: CustodyInputs,
    pub(super) outputs: UnboundedReceiver<Outputs>,
}

/// Returns the cost of an input that a peer can repeat at will, and 0 for any other.
fn get_cost(input: &CustodyInput) -> usize {
    INPUT_OVERHEAD_BYTES
        + match input {
            CustodyInput::Fragment(_, fragment) => fragment.bytes.len(),
            CustodyInput::Policy { content, .. } => content.len(),
            CustodyInput::TotalsRequest(_) => 0,
            CustodyInput::FetchedBlocks(results) => {
                results.iter().map(|signed| signed.result.len()).sum()
            }
            CustodyInput::Block(_)
            | CustodyInput::Disconnected(_)
            | CustodyInput::DiskCounter(..)
            | CustodyInput::Unreachable(_) => return 0,
        }
}

impl CustodyInputs {
    /// Queues `inputs` but for the blocks, which it returns because they wait for the store.
    pub(super) fn send_all_but_blocks(&self, inputs: Vec<CustodyInput>) -> Vec<CustodyBlock> {
        let mut blocks = Vec::new();
        for input in inputs {
            let cost = get_cost(&input);
            if let CustodyInput::Block(block) = input {
                blocks.push(block);
            } else if cost == 0 || self.queued_bytes.load(Ordering::Relaxed) < MAX_QUEUED_BYTES {
                self.queued_bytes.fetch_add(cost, Ordering::Relaxed);
                let _ = self.sender.send(input);
            }
        }
        blocks
    }

    pub(super) fn send_block(&self, block: CustodyBlock) {
        let _ = self.sender.send(CustodyInput::Block(block));
    }

    pub(super) fn send_disk_counter(&self, job: JobId, counter: DiskCounter) {
        let _ = self.sender.send(CustodyInput::DiskCounter(job, counter));
    }
}

impl CustodyThread {
    pub(super) fn spawn(
        identity: &Identity,
        id: AuditorId,
        vault: Arc<dyn Vault>,
    ) -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let (output_sender, outputs) = unbounded_channel();
        let inputs = CustodyInputs { sender, queued_bytes: Arc::default() };
        let (queued_bytes, Identity { network, keystore, .. }) =
            (inputs.queued_bytes.clone(), identity.clone());
        thread::Builder::new().name("custody".into()).spawn(move || {
            // Linux keeps a nice value for each thread.
            #[cfg(target_os = "linux")]
            let _ = rustix::process::nice(NICE_VALUE);
            let custodian = Custodian::new(network, id, keystore, vault, Secret::generate());
            if let Err(error) = run_custodian(custodian, &receiver, &queued_bytes, &output_sender) {
                let _ = output_sender.send(Err(error));
            }
        })?;
        Ok(Self { inputs, outputs })
    }
}

fn run_custodian(
    mut custodian: Custodian,
    inputs: &mpsc::Receiver<CustodyInput>,
    queued_bytes: &AtomicUsize,
    outputs: &UnboundedSender<Outputs>,
) -> io::Result<()> {
    let sender = outputs.clone();
    let send_outputs = move |due: Vec<CustodianOutput>| {
        if !due.is_empty() {
            let _ = sender.send(Ok(due));
        }
    };
    custodian.set_output_sink(send_outputs.clone());
    let clock = Clock::start();
    let handle_input = |custodian: &mut Custodian, input| {
        queued_bytes.fetch_sub(get_cost(&input), Ordering::Relaxed);
        custodian.handle_input(clock.now_ms(), input)
    };
    let mut backlog = VecDeque::new();
    loop {
        let timeout_ms = if backlog.is_empty() {
            custodian.poll_timeout().saturating_sub(clock.now_ms())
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
                    CustodyInput::Fragment(..) => handle_input(&mut custodian, input)?,
                    _ => backlog.push_back(input),
                }
            }
            let Some(input) = backlog.pop_front_if(|_| remaining_count > 0) else { break };
            handle_input(&mut custodian, input)?;
        }
        custodian.handle_timeout(clock.now_ms())?;
        send_outputs(custodian.poll_outputs());
    }
}
