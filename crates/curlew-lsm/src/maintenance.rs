//! The flushes and merges that run in the background.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::Store;
use crate::merge::{find_merge_start, merge_entries};
use crate::run::{Cursor, Run};
use crate::store::FLUSH_BYTES;
use crate::writer::write_run;

/// A merge of the oldest runs takes minutes, during which the newer ones must be merged too.
const MAX_MERGE_COUNT: usize = 4;

/// The inputs of each merge in progress, as their first and their last flush count.
type Merges = BTreeSet<(u64, u64)>;

impl Store {
    /// Flushes every `flush_interval` and merges runs on further threads. It returns after
    /// [`Self::stop_maintenance`] and a last flush, or when a flush or a merge fails, or when any
    /// read finds corruption.
    pub fn run_maintenance(&self, flush_interval: Duration) -> io::Result<()> {
        let merges = Mutex::default();
        std::thread::scope(|scope| {
            let result = self.schedule_work(scope, &merges, flush_interval);
            self.stop_maintenance();
            result
        })
    }

    /// Cancels the merges and makes [`Self::run_maintenance`] return.
    pub fn stop_maintenance(&self) {
        let _state = self.state.lock();
        self.is_stopping.store(true, Ordering::Relaxed);
        self.state_changed.notify_one();
    }

    /// Verifies and repairs every copy of every run, so that corruption in one copy does not stay
    /// unnoticed until the other is lost. [`Self::stop_maintenance`] ends it early.
    pub fn scrub(&self) -> io::Result<()> {
        let runs = self.state.lock().runs.clone();
        let is_cancelled = || self.is_stopping.load(Ordering::Relaxed);
        let result = runs.iter().try_for_each(|run| run.verify_pages(is_cancelled));
        result.map_err(|error| self.report_corruption(error))
    }

    /// Performs the merges that are due on the caller's thread.
    pub fn compact(&mut self) -> io::Result<()> {
        while let Some(inputs) = select_inputs(&self.state.get_mut().runs, &Merges::new()) {
            self.merge_runs(&inputs)?;
        }
        Ok(())
    }

    fn schedule_work<'scope>(
        &'scope self,
        scope: &'scope std::thread::Scope<'scope, '_>,
        merges: &'scope Mutex<Merges>,
        flush_interval: Duration,
    ) -> io::Result<()> {
        let mut flush_deadline = Instant::now() + flush_interval;
        let mut state = self.state.lock();
        loop {
            state.failure.take().map_or(Ok(()), Err)?;
            if self.is_stopping.load(Ordering::Relaxed) {
                drop(state);
                return self.flush();
            }
            let inputs = select_inputs(&state.runs, &merges.lock());
            if let Some(inputs) = inputs {
                let range = get_flush_range(&inputs);
                merges.lock().insert(range);
                std::thread::Builder::new().name("merge".into()).spawn_scoped(
                    scope,
                    move || {
                        // A cancelled merge is no failure, and must not prevent the last flush.
                        let error = (self.merge_runs(&inputs).err())
                            .filter(|error| error.kind() != io::ErrorKind::Interrupted);
                        let mut state = self.state.lock();
                        merges.lock().remove(&range);
                        state.failure = state.failure.take().or(error);
                        self.state_changed.notify_one();
                    },
                )?;
            } else if std::mem::take(&mut state.is_flush_requested)
                || Instant::now() >= flush_deadline
                || state.buffer_bytes >= FLUSH_BYTES
            {
                flush_deadline = Instant::now() + flush_interval;
                MutexGuard::unlocked(&mut state, || self.flush())?;
            } else {
                self.state_changed.wait_until(&mut state, flush_deadline);
            }
        }
    }

    /// Replaces the adjacent `inputs` with one run. It verifies every entry that it copies.
    fn merge_runs(&self, inputs: &[Arc<Run>]) -> io::Result<()> {
        let cursors = inputs.iter().map(|run| Cursor::new(run.clone(), None, Bytes::new()));
        let entries = merge_entries(cursors).map(|entry| {
            let is_cancelled = self.is_stopping.load(Ordering::Relaxed);
            if is_cancelled { Err(io::ErrorKind::Interrupted.into()) } else { entry }
        });
        let is_needed = self.create_merge_predicate(inputs)?;
        let entries = entries.filter(|entry| match (entry, &is_needed) {
            (Ok((key, value)), Some(is_needed)) => is_needed(key[0], value),
            _ => true,
        });
        let (start, end) = (inputs[0].footer.start, inputs[inputs.len() - 1].footer.end);
        let merged = Arc::new(write_run(&self.directories, start, Some(end), entries)?);
        let mut state = self.state.lock();
        let runs = Arc::make_mut(&mut state.runs);
        let index = runs.partition_point(|run| run.footer.start.flush_count < start.flush_count);
        runs.splice(index..index + inputs.len(), [merged]);
        drop(state);
        inputs.iter().try_for_each(|run| run.remove_files())
    }
}

fn get_flush_range(runs: &[Arc<Run>]) -> (u64, u64) {
    (runs[0].footer.start.flush_count, runs[runs.len() - 1].footer.end.flush_count)
}

/// Returns adjacent `runs` that are due for a merge and are no input of `merges`.
fn select_inputs(runs: &[Arc<Run>], merges: &Merges) -> Option<Vec<Arc<Run>>> {
    if merges.len() >= MAX_MERGE_COUNT {
        return None;
    }
    let is_input = |run: &Arc<Run>| {
        merges.iter().any(|&(start, end)| (start..end).contains(&run.footer.start.flush_count))
    };
    runs.split(is_input).find_map(|adjacent| {
        let byte_counts: Vec<_> = adjacent.iter().map(|run| run.count_bytes()).collect();
        Some(adjacent[find_merge_start(&byte_counts)?..].to_vec())
    })
}
