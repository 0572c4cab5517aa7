//! Runs the ledger node's [`Witness`] on the server's event loop, and writes its log on another thread.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use curlew_consensus::Handle;
use curlew_disk::{ApplicationLog, LabeledDisk};
use curlew_ledger::witness::{BatchTiming, LedgerView, LogWrite, Witness, WitnessInput};
use curlew_messages::NodeId;
use curlew_messages::genesis::FirmId;
use curlew_transport::Endpoint;
use futures::future::OptionFuture;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::process::{Clock, Identity};

/// The most entries that wait for the witness. A further one reaches only the ledger.
pub(super) const MAX_QUEUED_ENTRY_COUNT: usize = 1024;
/// The most blocks whose timings wait for the server. Further ones are dropped.
pub(super) const MAX_QUEUED_TIMING_COUNT: usize = 64;
/// The most entries handled before the witness writes its log.
const MAX_ENTRIES_PER_ROUND: usize = 64;

pub(super) struct WitnessDriver {
    pub(super) views: watch::Receiver<Arc<LedgerView>>,
    pub(super) entries: mpsc::Receiver<WitnessInput>,
    pub(super) timings: mpsc::Sender<Vec<BatchTiming>>,
    pub(super) endpoint: Endpoint<NodeId>,
    pub(super) consensus: Handle,
}

impl WitnessDriver {
    /// Runs the witness of `firm` with its log in `directory`, until that log fails.
    pub(super) async fn run(
        self,
        identity: Identity,
        firm: FirmId,
        directory: PathBuf,
    ) -> anyhow::Result<()> {
        let context = format!("cannot use the witness log in {}", directory.display());
        self.drive_witness(identity, firm, directory).await.context(context)
    }

    async fn drive_witness(
        mut self,
        identity: Identity,
        firm: FirmId,
        directory: PathBuf,
    ) -> anyhow::Result<()> {
        let (log, records) =
            spawn_blocking(|| ApplicationLog::open(Arc::new(LabeledDisk), directory)).await??;
        let mut witness = Witness::new(
            firm,
            identity.keystore,
            identity.network,
            records.iter().map(Vec::as_slice),
        )?;
        drop(records);
        let (clock, mut entries) = (Clock::start(), Vec::new());
        // A write in progress owns the log.
        let (mut idle_log, mut write) = (Some(log), None::<JoinHandle<io::Result<_>>>);
        loop {
            let timeout_ms = witness.poll_timeout();
            tokio::select! {
                biased;
                Some(outcome) = OptionFuture::from(write.as_mut()) => {
                    (idle_log, write) = (Some(outcome??), None);
                    witness.handle_synced();
                }
                Ok(()) = self.views.changed() => {
                    let view = self.views.borrow_and_update().clone();
                    witness.handle_view(clock.now_ms(), view);
                    let timings = witness.poll_timings();
                    if !timings.is_empty() {
                        let _ = self.timings.try_send(timings);
                    }
                }
                entry_count @ 1.. = self.entries.recv_many(&mut entries, MAX_ENTRIES_PER_ROUND) => {
                    witness.handle_inputs(clock.now_ms(), entries.drain(..));
                    // A flood of reports must not starve the server.
                    if entry_count == MAX_ENTRIES_PER_ROUND {
                        tokio::task::yield_now().await;
                    }
                }
                () = clock.sleep_until(timeout_ms.unwrap_or_default()), if timeout_ms.is_some() => {}
                else => return Ok(()),
            }
            witness.handle_timeout(clock.now_ms());
            if let Some(LogWrite { record, replaces_log }) = witness.poll_write() {
                let mut log = idle_log.take().expect("the witness makes one write at a time");
                write = Some(spawn_blocking(move || {
                    log.write_record(&record, replaces_log).map(|()| log)
                }));
            }
            self.endpoint.send_all(witness.poll_frames());
            for entry in witness.poll_entries() {
                // The witness repeats an entry that a full mempool drops.
                let _ = self.consensus.submit(entry);
            }
        }
    }
}
