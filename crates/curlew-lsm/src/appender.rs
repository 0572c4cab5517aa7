//! Appends to a file on a thread of its own, because even an unsynced `write` blocks on a frozen or throttled
//! file system.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use tracing::warn;

/// An append that finds this many bytes in the queue ends the output.
const MAX_PENDING_BYTES: usize = 32 << 20;

/// The output is always a prefix of the appended bytes. A drop waits until the queue is written.
pub(crate) struct Appender {
    path: PathBuf,
    /// `None` after an overflow.
    records: Option<Sender<Vec<u8>>>,
    /// The length of each completed write. It disconnects after a failed one.
    written_lengths: Receiver<usize>,
    pending_bytes: usize,
    /// How long all further appends together may wait.
    wait_budget: Duration,
    thread: Option<JoinHandle<()>>,
}

impl Appender {
    /// Starts the thread that writes to `output`. `path` names it in warnings.
    pub(crate) fn spawn(
        path: PathBuf,
        mut output: impl Write + Send + 'static,
        wait_budget: Duration,
    ) -> io::Result<Self> {
        let (records, queue) = mpsc::channel::<Vec<u8>>();
        let (length_sender, written_lengths) = mpsc::channel();
        let output_path = path.clone();
        let thread = std::thread::Builder::new().name("write-log".into()).spawn(move || {
            while let Ok(mut bytes) = queue.recv() {
                queue.try_iter().for_each(|record| bytes.extend(record));
                if let Err(error) = output.write_all(&bytes) {
                    warn!(path = ?output_path, %error, "cannot write the log; a kill before the next flush loses writes");
                    return;
                }
                length_sender.send(bytes.len()).expect("the appender outlives its thread");
            }
        })?;
        let (records, thread) = (Some(records), Some(thread));
        Ok(Self { path, records, written_lengths, pending_bytes: 0, wait_budget, thread })
    }

    /// Queues `record`, and waits until it is written or the wait budget is exhausted.
    pub(crate) fn append_record(&mut self, record: Vec<u8>) {
        let Some(records) = &self.records else { return };
        self.pending_bytes -= self.written_lengths.try_iter().sum::<usize>();
        if self.pending_bytes >= MAX_PENDING_BYTES {
            warn!(path = ?self.path, self.pending_bytes, "the log's queue is full; a kill before the next flush loses writes");
            self.records = None;
            return;
        }
        let (length, start) = (record.len(), Instant::now());
        if records.send(record).is_err() {
            return;
        }
        self.pending_bytes += length;
        while self.pending_bytes > 0 {
            let timeout = self.wait_budget.saturating_sub(start.elapsed());
            let Ok(length) = self.written_lengths.recv_timeout(timeout) else { break };
            self.pending_bytes -= length;
        }
        self.wait_budget = self.wait_budget.saturating_sub(start.elapsed());
    }
}

impl Drop for Appender {
    fn drop(&mut self) {
        self.records = None;
        // The panic hook has reported any panic of the thread.
        self.thread.take().map(JoinHandle::join);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn append_within_the_budget_returns_after_its_write() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut appender =
            Appender::spawn(file.path().into(), file.reopen().unwrap(), Duration::MAX).unwrap();
        for record_count in 1..=50 {
            appender.append_record(vec![0; 1000]);
            assert_eq!(file.as_file().metadata().unwrap().len(), 1000 * record_count);
        }
    }

    #[test]
    fn blocked_output_exhausts_the_budget_and_an_overflow_leaves_a_prefix() {
        const RECORD_BYTES: usize = MAX_PENDING_BYTES / 8;
        let (mut reader, writer) = io::pipe().unwrap();
        let mut appender =
            Appender::spawn("pipe".into(), writer, Duration::from_millis(1)).unwrap();
        for index in 0..12 {
            appender.append_record(vec![index; RECORD_BYTES]);
        }
        let (wait_budget, mut content) = (appender.wait_budget, vec![0; MAX_PENDING_BYTES]);
        reader.read_exact(&mut content).unwrap();
        appender.append_record(vec![12]);
        assert_eq!(reader.read(&mut [0]).unwrap(), 0);
        assert!(content.iter().step_by(RECORD_BYTES).copied().eq(0..8));
        assert_eq!(wait_budget, Duration::ZERO);
    }

    #[test]
    fn failed_write_ends_the_wait() {
        let (_, writer) = io::pipe().unwrap();
        let mut appender = Appender::spawn("pipe".into(), writer, Duration::MAX).unwrap();
        appender.append_record(vec![0]);
        appender.append_record(vec![1]);
        assert!(appender.written_lengths.recv().is_err());
    }
}
