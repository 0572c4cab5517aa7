//! Appends to a sequence of files on a thread of its own, because even an unsynced `write` blocks on a frozen or
//! throttled file system. Records stay in a buffer until a caller needs them written.

use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tracing::warn;

/// An append that finds this many bytes in the queue ends the output.
const MAX_PENDING_BYTES: usize = 32 << 20;
/// A buffer of this size is written without a request.
const MAX_BUFFER_BYTES: usize = 256 << 10;

/// Called once the records of a request are written, or cannot be.
pub type WriteCallback = Box<dyn FnOnce() + Send>;

pub(crate) struct Output {
    /// Names the output in warnings.
    pub(crate) path: PathBuf,
    pub(crate) writer: Box<dyn Write + Send>,
}

enum Command {
    Write(Vec<u8>, Option<WriteCallback>),
    Switch(Output),
}

struct Progress {
    /// The bytes of the commands that have not finished.
    pending_bytes: usize,
    /// How long the further writes to the current output may take together before callers stop waiting for them.
    wait_budget: Duration,
    /// The start of the running write.
    write_start: Option<Instant>,
}

/// Each output is a prefix of the bytes appended to it. A drop waits until all of them are written.
pub(crate) struct Appender {
    path: PathBuf,
    buffer: Vec<u8>,
    has_overflowed: bool,
    progress: Arc<Mutex<Progress>>,
    /// `None` only during the drop.
    thread: Option<(Sender<Command>, JoinHandle<()>)>,
}

impl Appender {
    /// Starts the thread. `wait_budget` applies to each output.
    pub(crate) fn spawn(output: Output, wait_budget: Duration) -> io::Result<Self> {
        let progress =
            Arc::new(Mutex::new(Progress { pending_bytes: 0, wait_budget, write_start: None }));
        let (path, shared_progress, (sender, commands)) =
            (output.path.clone(), progress.clone(), mpsc::channel());
        let run = move || run_commands(output, commands, &shared_progress, wait_budget);
        let thread = std::thread::Builder::new().name("write-log".into()).spawn(run)?;
        let thread = Some((sender, thread));
        Ok(Self { path, buffer: Vec::new(), has_overflowed: false, progress, thread })
    }

    /// Adds the record that `write_record` appends to its argument. It never waits.
    pub(crate) fn append_record(&mut self, write_record: impl FnOnce(&mut Vec<u8>)) {
        let pending_bytes = self.progress.lock().pending_bytes;
        if pending_bytes >= MAX_PENDING_BYTES && !std::mem::replace(&mut self.has_overflowed, true)
        {
            warn!(path = ?self.path, pending_bytes, "the log's queue is full; a kill before the next flush loses writes");
        }
        if !self.has_overflowed {
            write_record(&mut self.buffer);
        }
        if self.buffer.len() >= MAX_BUFFER_BYTES {
            self.send_buffer(None);
        }
    }

    /// Starts to write all earlier records, and returns how long to wait for `callback`. It is `None` if they are
    /// written, or if the wait budget is exhausted.
    pub(crate) fn request_write(&mut self, callback: WriteCallback) -> Option<Duration> {
        let Progress { pending_bytes, wait_budget, write_start } = *self.progress.lock();
        let timeout =
            wait_budget.saturating_sub(write_start.map_or(Duration::ZERO, |it| it.elapsed()));
        let must_wait = pending_bytes + self.buffer.len() > 0 && !timeout.is_zero();
        self.send_buffer(must_wait.then_some(callback));
        must_wait.then_some(timeout)
    }

    /// Sends later records to `output`, and returns the path of the previous one.
    pub(crate) fn switch_output(&mut self, output: Output) -> PathBuf {
        self.send_buffer(None);
        self.has_overflowed = false;
        let previous_path = std::mem::replace(&mut self.path, output.path.clone());
        self.send_command(Command::Switch(output));
        previous_path
    }

    fn send_buffer(&mut self, callback: Option<WriteCallback>) {
        if !self.buffer.is_empty() || callback.is_some() {
            let bytes = std::mem::take(&mut self.buffer);
            self.progress.lock().pending_bytes += bytes.len();
            self.send_command(Command::Write(bytes, callback));
        }
    }

    fn send_command(&self, command: Command) {
        // The panic hook has reported any panic of the thread.
        self.thread.as_ref().map(|(sender, _)| sender.send(command));
    }
}

fn run_commands(
    output: Output,
    commands: Receiver<Command>,
    progress: &Mutex<Progress>,
    wait_budget: Duration,
) {
    // `None` after a failed write.
    let mut output = Some(output);
    for command in commands {
        match command {
            Command::Write(bytes, callback) => {
                let start = *progress.lock().write_start.insert(Instant::now());
                if let Some(Output { path, writer }) = &mut output
                    && let Err(error) = writer.write_all(&bytes)
                {
                    warn!(?path, %error, "cannot write the log; a kill before the next flush loses writes");
                    output = None;
                }
                let mut progress = progress.lock();
                progress.pending_bytes -= bytes.len();
                progress.wait_budget = progress.wait_budget.saturating_sub(start.elapsed());
                progress.write_start = None;
                drop(progress);
                callback.into_iter().for_each(|callback| callback());
            }
            Command::Switch(next_output) => {
                // Closing a file can block like a write.
                progress.lock().write_start = Some(Instant::now());
                output = Some(next_output);
                let mut progress = progress.lock();
                (progress.wait_budget, progress.write_start) = (wait_budget, None);
            }
        }
    }
}

impl Drop for Appender {
    fn drop(&mut self) {
        self.send_buffer(None);
        if let Some((sender, thread)) = self.thread.take() {
            drop(sender);
            _ = thread.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    fn create_output(writer: impl Write + Send + 'static) -> Output {
        Output { path: "log".into(), writer: Box::new(writer) }
    }

    /// Returns the signal of the write, if the caller must wait for it.
    fn request_write(appender: &mut Appender) -> Option<Receiver<()>> {
        let (sender, receiver) = mpsc::channel();
        appender.request_write(Box::new(move || _ = sender.send(()))).and(Some(receiver))
    }

    #[test]
    fn request_within_the_budget_ends_after_the_writes_to_every_output() {
        let files = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
        let [first, second] = files.each_ref().map(|it| create_output(it.reopen().unwrap()));
        let (mut appender, mut second) =
            (Appender::spawn(first, Duration::MAX).unwrap(), Some(second));
        for record_count in 1..=50 {
            appender.append_record(|buffer| buffer.extend([0; 1000]));
            second.take_if(|_| record_count == 25).map(|it| appender.switch_output(it));
            request_write(&mut appender).inspect(|signal| signal.recv().unwrap());
            let lengths = files.iter().map(|it| it.as_file().metadata().unwrap().len());
            assert_eq!(lengths.sum::<u64>(), 1000 * record_count);
            assert!(request_write(&mut appender).is_none());
        }
    }

    #[test]
    fn blocked_output_exhausts_the_budget_and_an_overflow_leaves_a_prefix() {
        const RECORD_BYTES: usize = MAX_PENDING_BYTES / 8;
        let (mut reader, writer) = io::pipe().unwrap();
        let mut appender =
            Appender::spawn(create_output(writer), Duration::from_millis(1)).unwrap();
        for index in 0..12 {
            appender.append_record(|buffer| buffer.extend(vec![index; RECORD_BYTES]));
        }
        while request_write(&mut appender).is_some() {
            std::thread::sleep(Duration::from_millis(1));
        }
        let mut content = vec![0; MAX_PENDING_BYTES];
        reader.read_exact(&mut content).unwrap();
        appender.append_record(|buffer| buffer.push(12));
        let (mut next_reader, next_writer) = io::pipe().unwrap();
        appender.switch_output(create_output(next_writer));
        assert_eq!(reader.read(&mut [0]).unwrap(), 0);
        assert!(content.iter().step_by(RECORD_BYTES).copied().eq(0..8));

        appender.append_record(|buffer| buffer.push(13));
        drop(appender);
        content.clear();
        next_reader.read_to_end(&mut content).unwrap();
        assert_eq!(content, [13]);
    }

    #[test]
    fn failed_write_ends_the_wait() {
        let (_, writer) = io::pipe().unwrap();
        let mut appender = Appender::spawn(create_output(writer), Duration::MAX).unwrap();
        for index in 0..2 {
            appender.append_record(|buffer| buffer.push(index));
            request_write(&mut appender).unwrap().recv().unwrap();
        }
    }
}
