//! An unsynced copy of the write buffer, with which a store keeps its writes across a kill of its process.
//!
//! The log with number `n` has the writes that follow flush `n`. A record is a length, a checksum and the rows of
//! one write. An empty record ends a log, so a power loss leaves a prefix of the writes. The checksums depend on a
//! random seed in the store, which each opening replaces, so no log applies to another state than its own.

use std::fs::{self, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Store;
use crate::appender::{Appender, Output, WriteCallback};
use crate::error::add_path;

/// Release 0.4.0 deletes every `.tmp` file, so no log outlives a rollback.
const SUFFIX: &str = ".log.tmp";
/// The table and the key of the seed.
const SEED_ROW: (u8, &[u8]) = (u8::MAX, b"write-log-seed");
/// How long all writes to one log may take together before callers stop waiting for them, so that neither a blocked
/// nor a slow disk stops those.
const WAIT_BUDGET: Duration = Duration::from_millis(500);

type Row = (u8, Vec<u8>, Vec<u8>);

pub(crate) fn is_write_log(path: &Path) -> bool {
    path.to_string_lossy().ends_with(SUFFIX)
}

fn get_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number}{SUFFIX}"))
}

/// Creates the file of the log with `number`.
pub(crate) fn create_log_file(directory: &Path, number: u64) -> io::Result<Output> {
    let path = get_path(directory, number);
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
    Ok(Output { writer: Box::new(file.map_err(add_path(&path))?), path })
}

pub(crate) struct WriteLog {
    /// It ignores a log's records after a failed write. The flush then reports whether the disk works.
    appender: Appender,
    seed: u64,
    /// The seed of the next record's checksum, which chains the records.
    checksum: u64,
}

impl WriteLog {
    fn spawn(output: Output, seed: u64, number: u64) -> io::Result<Self> {
        Ok(Self { appender: Appender::spawn(output, WAIT_BUDGET)?, seed, checksum: seed ^ number })
    }

    /// Appends `rows`, or ends the log if there are none.
    pub(crate) fn append_rows(&mut self, rows: &[Row]) {
        self.appender.append_record(|buffer| {
            let start = buffer.len();
            buffer.put_bytes(0, 16);
            for (table, key, value) in rows {
                buffer.put_u8(*table);
                for bytes in [key, value] {
                    buffer.put_u32_le(bytes.len().try_into().expect("a row is shorter than 4 GiB"));
                    buffer.put_slice(bytes);
                }
            }
            let (mut header, payload) = buffer[start..].split_at_mut(16);
            self.checksum = xxh3_64_with_seed(payload, self.checksum);
            header.put_u64_le(payload.len() as u64);
            header.put_u64_le(self.checksum);
        });
    }

    /// Ends the log, continues with log `number` in `output`, and returns the path of the ended one.
    pub(crate) fn start_next_log(&mut self, output: Output, number: u64) -> PathBuf {
        self.append_rows(&[]);
        self.checksum = self.seed ^ number;
        self.appender.switch_output(output)
    }
}

/// Removes the next record from `content`, and returns its rows unless it is torn or corrupt.
fn read_record(content: &mut &[u8], checksum: &mut u64) -> Option<Vec<Row>> {
    let (length, expected) = (content.try_get_u64_le().ok()?, content.try_get_u64_le().ok()?);
    let mut payload = content.split_off(..usize::try_from(length).ok()?)?;
    *checksum = Some(xxh3_64_with_seed(payload, *checksum)).filter(|&it| it == expected)?;
    let mut rows = Vec::new();
    while let Ok(table) = payload.try_get_u8() {
        let mut read_bytes = || {
            let length = payload.try_get_u32_le().ok()?;
            payload.split_off(..length as usize).map(<[u8]>::to_vec)
        };
        rows.push((table, read_bytes()?, read_bytes()?));
    }
    Some(rows)
}

impl Store {
    /// Restores the logged writes that followed the last flush, and enables [`Self::request_log_write`]. Call it once,
    /// before any write and after the removal of the unusable files. It reserves a row of table 255.
    pub fn open_write_log(&mut self) -> io::Result<()> {
        let (directory, (table, key)) = (self.directories[0].clone(), SEED_ROW);
        if let Some(seed) = self.get(table, key)?.and_then(|mut it| it.try_get_u64_le().ok()) {
            let mut number = self.get_flush_count();
            while self.replay_log(&get_path(&directory, number), seed ^ number)? {
                number += 1;
            }
        }
        let seed: u64 = rand::random();
        self.write([(table, key.to_vec(), seed.to_le_bytes().to_vec())]);
        self.flush()?;
        for entry in fs::read_dir(&directory).map_err(add_path(&directory))? {
            let path = entry?.path();
            if is_write_log(&path) {
                fs::remove_file(&path).map_err(add_path(&path))?;
            }
        }
        let number = self.get_flush_count();
        let output = create_log_file(&directory, number)?;
        *self.write_log.get_mut() = Some(WriteLog::spawn(output, seed, number)?);
        Ok(())
    }

    /// Starts to log every earlier write, and returns how long to wait for `callback`, after which they survive a kill
    /// of the process. It performs no I/O.
    ///
    /// The result is `None` if they are logged, or if the disk has taken 500 ms for the log since the last flush.
    pub fn request_log_write(&self, callback: WriteCallback) -> Option<Duration> {
        self.write_log.lock().as_mut()?.appender.request_write(callback)
    }

    /// Writes the intact records of the log at `path`, and returns whether they include its end.
    fn replay_log(&self, path: &Path, mut checksum: u64) -> io::Result<bool> {
        let content = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(false),
            result => result.map_err(add_path(path))?,
        };
        let mut remainder = &content[..];
        while let Some(rows) = read_record(&mut remainder, &mut checksum) {
            if rows.is_empty() {
                return Ok(true);
            }
            self.write(rows);
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::sync::mpsc;

    use curlew_crypto::Digest;

    use super::*;

    #[test]
    fn copy_of_the_directory_has_every_write_before_a_finished_request() {
        let open_store = |directory: &Path| {
            let (mut store, _) = Store::open(vec![directory.into()], Digest([0; 32])).unwrap();
            store.open_write_log().unwrap();
            store
        };
        let directory = tempfile::tempdir().unwrap();
        let store = open_store(directory.path());
        for value in 0..4 {
            store.write([(0, vec![], vec![value])]);
            let (sender, receiver) = mpsc::channel();
            store.request_log_write(Box::new(move || sender.send(()).unwrap())).unwrap();
            receiver.recv().unwrap();
            let copy = tempfile::tempdir().unwrap();
            for entry in fs::read_dir(directory.path()).unwrap().map(Result::unwrap) {
                fs::copy(entry.path(), copy.path().join(entry.file_name())).unwrap();
            }
            assert_eq!(open_store(copy.path()).get(0, &[]).unwrap(), Some(vec![value].into()));
            if value == 1 {
                store.flush().unwrap();
            }
        }
    }

    /// A pipe that is not read blocks writes like a frozen file system.
    #[test]
    fn blocked_log_stops_no_write_or_read_even_during_a_flush() {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = Store::open(vec![directory.path().into()], Digest([0; 32])).unwrap();
        let (mut reader, writer) = io::pipe().unwrap();
        let output = Output { path: get_path(directory.path(), 0), writer: Box::new(writer) };
        *store.write_log.lock() = Some(WriteLog::spawn(output, 0, 0).unwrap());
        let writes = [4 << 20, 1, 2].map(|length| vec![(0, vec![], vec![7; length])]);
        let (sender, receiver) = mpsc::channel();
        let mut content = Vec::new();
        let result = std::thread::scope(|scope| {
            scope.spawn(|| {
                writes.iter().for_each(|rows| store.write(rows.clone()));
                scope.spawn(|| store.flush().unwrap());
                while store.get_flush_count() == 0 {
                    std::thread::sleep(Duration::from_millis(1));
                }
                store.write([(0, vec![], vec![8])]);
                sender.send(store.get(0, &[]).unwrap()).unwrap();
            });
            let result = receiver.recv_timeout(Duration::from_secs(60));
            reader.read_to_end(&mut content).unwrap();
            result
        });
        assert_eq!(result, Ok(Some(vec![8].into())));

        let (mut remainder, mut checksum) = (&content[..], 0);
        let records = std::iter::from_fn(|| read_record(&mut remainder, &mut checksum));
        assert!(records.eq(writes.into_iter().chain([Vec::new()])));
    }
}
