//! The flushes and merges that run in the background.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::Store;
use crate::merge::{MIN_INPUT_COUNTS, find_merge_start, merge_entries};
use crate::pacer::{MAX_PACED_RUN_COUNT, Pacer};
use crate::run::{Cursor, Run};
use crate::store::FLUSH_BYTES;
use crate::writer::RunWriter;

/// A merge of the oldest runs takes minutes, during which the newer ones must be merged too.
const MAX_MERGE_COUNT: usize = 8;
/// With this many runs, only a requested flush precedes the end of a merge. The buffer then fills, which
/// stops the writer.
const MAX_RUN_COUNT: usize = 2 * MAX_PACED_RUN_COUNT;

/// The inputs of each merge in progress, as their first and their last flush count.
type Merges = BTreeSet<(u64, u64)>;

impl Store {
    /// Flushes every `flush_interval`, in a random phase, and runs paced merges on further threads. It returns after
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
    /// unnoticed until the other is lost. It is paced like a merge. [`Self::stop_maintenance`] ends it early.
    pub fn scrub(&self) -> io::Result<()> {
        let runs = self.state.lock().runs.clone();
        let mut pacer = Pacer::start(self, count_bytes(&runs));
        let result = runs.iter().try_for_each(|run| run.verify_pages(&mut pacer));
        ignore_cancellation(result).map_err(|error| self.report_corruption(error))
    }

    /// Performs the merges that are due on the caller's thread, without pauses.
    pub fn compact(&mut self) -> io::Result<()> {
        let (merges, min_input_count) = (Merges::new(), *MIN_INPUT_COUNTS.start());
        while let Some(inputs) = select_inputs(&self.state.get_mut().runs, &merges, min_input_count)
        {
            self.merge_runs(&inputs, None)?;
        }
        Ok(())
    }

    fn schedule_work<'scope>(
        &'scope self,
        scope: &'scope std::thread::Scope<'scope, '_>,
        merges: &'scope Mutex<Merges>,
        flush_interval: Duration,
    ) -> io::Result<()> {
        let mut flush_deadline = Instant::now() + flush_interval.mul_f64(rand::random());
        let min_input_count = rand::random_range(MIN_INPUT_COUNTS);
        let mut state = self.state.lock();
        loop {
            state.failure.take().map_or(Ok(()), Err)?;
            if self.is_stopping.load(Ordering::Relaxed) {
                drop(state);
                return self.flush();
            }
            let inputs = select_inputs(&state.runs, &merges.lock(), min_input_count);
            let is_flush_due =
                Instant::now() >= flush_deadline || state.buffer_bytes >= FLUSH_BYTES;
            if let Some(inputs) = inputs {
                let range = get_flush_range(&inputs);
                merges.lock().insert(range);
                std::thread::Builder::new().name("merge".into()).spawn_scoped(
                    scope,
                    move || {
                        (self.initialize_merge_thread)();
                        let pacer = Pacer::start(self, count_bytes(&inputs));
                        let error =
                            ignore_cancellation(self.merge_runs(&inputs, Some(pacer))).err();
                        // Closing a large deleted file takes long, so it precedes the lock.
                        drop(inputs);
                        let mut state = self.state.lock();
                        merges.lock().remove(&range);
                        state.failure = state.failure.take().or(error);
                        self.state_changed.notify_one();
                    },
                )?;
            } else if std::mem::take(&mut state.is_flush_requested)
                || is_flush_due && (state.runs.len() < MAX_RUN_COUNT || merges.lock().is_empty())
            {
                flush_deadline = find_next_deadline(flush_deadline, flush_interval, Instant::now());
                MutexGuard::unlocked(&mut state, || self.flush())?;
            } else if is_flush_due {
                self.state_changed.wait(&mut state);
            } else {
                self.state_changed.wait_until(&mut state, flush_deadline);
            }
        }
    }

    /// Replaces the adjacent `inputs` with one run. It verifies every entry that it copies.
    fn merge_runs(&self, inputs: &[Arc<Run>], mut pacer: Option<Pacer<'_>>) -> io::Result<()> {
        let cursors = inputs.iter().map(|run| Cursor::new(run.clone(), None, Bytes::new()));
        let is_needed = self.create_merge_predicate(inputs)?;
        let (start, end) = (inputs[0].footer.start, inputs[inputs.len() - 1].footer.end);
        let mut writer = RunWriter::create(&self.directories, start)?;
        for entry in merge_entries(cursors) {
            let (key, value) = &entry?;
            if let Some(pacer) = &mut pacer {
                pacer.record_progress(key.len() + value.len(), || writer.sync_data())?;
            }
            if is_needed.as_ref().is_none_or(|is_needed| is_needed(key[0], value)) {
                writer.add_entry(key, value)?;
            }
        }
        let merged = Arc::new(writer.finish_run(Some(end))?);
        let mut state = self.state.lock();
        let runs = Arc::make_mut(&mut state.runs);
        let index = runs.partition_point(|run| run.footer.start.flush_count < start.flush_count);
        runs.splice(index..index + inputs.len(), [merged]);
        drop(state);
        inputs.iter().try_for_each(|run| run.remove_files())
    }
}

/// A cancelled job is no failure, and must not prevent the last flush.
fn ignore_cancellation(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => Ok(()),
        result => result,
    }
}

/// Returns the first time after `now` in the phase of `deadline`. Otherwise one stall, or one event that
/// makes all stores flush, would align them for good.
fn find_next_deadline(deadline: Instant, interval: Duration, now: Instant) -> Instant {
    let Some(overdue) = now.checked_duration_since(deadline) else { return deadline };
    let phase_ns = overdue.as_nanos().checked_rem(interval.as_nanos()).unwrap_or(0);
    now + interval - Duration::from_nanos(phase_ns as u64)
}

fn count_bytes(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.count_bytes()).sum()
}

fn get_flush_range(runs: &[Arc<Run>]) -> (u64, u64) {
    (runs[0].footer.start.flush_count, runs[runs.len() - 1].footer.end.flush_count)
}

/// Returns adjacent `runs` that are due for a merge and are no input of `merges`.
fn select_inputs(
    runs: &[Arc<Run>],
    merges: &Merges,
    min_input_count: usize,
) -> Option<Vec<Arc<Run>>> {
    if merges.len() >= MAX_MERGE_COUNT {
        return None;
    }
    let is_input = |run: &Arc<Run>| {
        merges.iter().any(|&(start, end)| (start..end).contains(&run.footer.start.flush_count))
    };
    runs.split(is_input).find_map(|adjacent| {
        let byte_counts: Vec<_> = adjacent.iter().map(|run| run.count_bytes()).collect();
        Some(adjacent[find_merge_start(&byte_counts, min_input_count)?..].to_vec())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flush_deadline_keeps_its_phase_after_an_early_flush_or_a_stall() {
        let start = Instant::now();
        let to_instant = |time_ms| start + Duration::from_millis(time_ms);
        for (now_ms, expected_ms) in [(100, 700), (700, 2700), (710, 2700), (9000, 10_700)] {
            let actual =
                find_next_deadline(to_instant(700), Duration::from_secs(2), to_instant(now_ms));
            assert_eq!(actual, to_instant(expected_ms));
        }
    }
}
