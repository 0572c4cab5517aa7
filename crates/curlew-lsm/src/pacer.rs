//! Spreads a merge or a scrub over time, so that it causes no burst of I/O or CPU time.

use std::io;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crate::Store;

/// A job processes this much between two pauses.
const STEP_BYTES: u64 = 512 << 10;
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;
/// A restart discards a job's progress, so the pauses never make it last longer.
const MAX_DURATION: Duration = Duration::from_mins(15);
/// A job may process this many bytes for each byte that the store receives. The next merge of its
/// size is due after as many bytes as it has, so it ends in time at any write rate.
const BYTES_PER_WRITTEN_BYTE: u64 = 4;
/// With more runs, no job pauses.
pub(crate) const MAX_PACED_RUN_COUNT: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The progress of one job.
pub(crate) struct Pacer<'a> {
    store: &'a Store,
    start: Instant,
    start_written_bytes: u64,
    job_bytes: u64,
    processed_bytes: u64,
}

impl<'a> Pacer<'a> {
    /// Starts a job that processes at most `job_bytes`.
    pub(crate) fn start(store: &'a Store, job_bytes: u64) -> Self {
        let start_written_bytes = store.state.lock().count_written_bytes();
        Self { store, start: Instant::now(), start_written_bytes, job_bytes, processed_bytes: 0 }
    }

    /// Records `byte_count` processed bytes. If they end a step ahead of the schedule, it calls
    /// `finish_step` and pauses. It fails with `Interrupted` once the maintenance stops.
    pub(crate) fn record_progress(
        &mut self,
        byte_count: usize,
        finish_step: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let step = self.processed_bytes / STEP_BYTES;
        self.processed_bytes += byte_count as u64;
        if self.processed_bytes / STEP_BYTES != step && self.is_ahead() {
            finish_step()?;
            while !self.is_cancelled() && self.is_ahead() {
                std::thread::sleep(POLL_INTERVAL);
            }
        }
        if self.is_cancelled() { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
    }

    fn is_cancelled(&self) -> bool {
        self.store.is_stopping.load(Ordering::Relaxed)
    }

    fn is_ahead(&self) -> bool {
        let state = self.store.state.lock();
        let written_bytes = state.count_written_bytes().saturating_sub(self.start_written_bytes);
        let run_count = state.runs.len();
        drop(state);
        run_count <= MAX_PACED_RUN_COUNT
            && self.processed_bytes
                > compute_allowed_bytes(self.job_bytes, self.start.elapsed(), written_bytes)
    }
}

/// Returns how much of a job is due after `elapsed`, in which the store received `written_bytes`.
fn compute_allowed_bytes(job_bytes: u64, elapsed: Duration, written_bytes: u64) -> u64 {
    let rate = MIN_BYTES_PER_SECOND.max(job_bytes.div_ceil(MAX_DURATION.as_secs()));
    ((rate as f64 * elapsed.as_secs_f64()) as u64).max(written_bytes * BYTES_PER_WRITTEN_BYTE)
}

#[cfg(test)]
mod tests {
    use curlew_crypto::Digest;

    use super::*;

    #[test]
    fn job_of_any_size_ends_within_the_maximum_duration_or_a_quarter_of_its_size_in_writes() {
        for job_bytes in (20..44).map(|exponent| 1 << exponent) {
            assert!(compute_allowed_bytes(job_bytes, MAX_DURATION, 0) >= job_bytes);
            assert!(compute_allowed_bytes(job_bytes, Duration::ZERO, job_bytes / 4) >= job_bytes);
            assert!(compute_allowed_bytes(job_bytes, POLL_INTERVAL, job_bytes / 8) < job_bytes);
        }
    }

    #[test]
    fn pause_ends_with_enough_writes_too_many_runs_or_a_stop() {
        // Time alone would allow this much after the maximum duration.
        const JOB_BYTES: usize = 1 << 30;
        let write_quarter: fn(&Store) = |store| store.state.lock().flushed_bytes += 1 << 28;
        let add_runs: fn(&Store) = |store| {
            for _ in 0..=MAX_PACED_RUN_COUNT {
                store.write([(0, vec![1], vec![2])]);
                store.flush().unwrap();
            }
        };
        for (end_pause, expected) in
            [(write_quarter, true), (add_runs, true), (Store::stop_maintenance, false)]
        {
            let directory = tempfile::tempdir().unwrap();
            let (store, _) = Store::open(vec![directory.path().into()], Digest([0; 32])).unwrap();
            let mut pacer = Pacer::start(&store, JOB_BYTES as u64);
            let mut has_paused = false;
            let result = pacer.record_progress(JOB_BYTES, || {
                has_paused = true;
                end_pause(&store);
                Ok(())
            });
            assert_eq!((has_paused, result.is_ok()), (true, expected));
            assert!(pacer.start.elapsed() < MAX_DURATION / 2);
        }
    }
}
