//! Writes a node's log on a thread of its own, so that a stalled reader blocks nothing else.

use std::io::{self, Write};
use std::sync::mpsc::{self, SyncSender};
use std::time::Duration;

/// Further lines are dropped.
const MAX_LINE_COUNT: usize = 1 << 16;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);

enum Command {
    Write(Vec<u8>),
    /// The sender is dropped after the earlier lines are written.
    Flush(mpsc::Sender<()>),
}

/// A writer that never blocks. Each write is queued or dropped whole.
#[derive(Clone)]
pub(super) struct LogQueue(SyncSender<Command>);

impl LogQueue {
    pub(super) fn start(mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let (sender, commands) = mpsc::sync_channel(MAX_LINE_COUNT);
        std::thread::Builder::new().name("log-writer".to_owned()).spawn(move || {
            for command in commands {
                match command {
                    Command::Write(line) => drop(output.write_all(&line)),
                    Command::Flush(completion) => drop(completion),
                }
            }
        })?;
        Ok(Self(sender))
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let _ = self.0.try_send(Command::Write(line.to_vec()));
        Ok(line.len())
    }

    /// Fails if the queue is full, or still has lines after [`FLUSH_TIMEOUT`].
    fn flush(&mut self) -> io::Result<()> {
        let (sender, completion) = mpsc::channel();
        let is_flushed = self.0.try_send(Command::Flush(sender)).is_ok()
            && completion.recv_timeout(FLUSH_TIMEOUT) != Err(mpsc::RecvTimeoutError::Timeout);
        is_flushed.then_some(()).ok_or_else(|| io::ErrorKind::TimedOut.into())
    }
}
