//! An unsynced copy of the write buffer, with which a store keeps every write across a kill of its process.
//!
//! The log with number `n` has the writes that follow flush `n`. A record is a length, a checksum and the rows of
//! one write. An empty record ends a log, so a power loss leaves a prefix of the writes. The checksums depend on a
//! random seed in the store, which each opening replaces, so no log applies to another state than its own.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::{Buf, BufMut};
use curlew_disk::ignore_missing;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Store;
use crate::appender::Appender;
use crate::error::add_path;

/// Release 0.4.0 deletes every `.tmp` file, so no log outlives a rollback.
const SUFFIX: &str = ".log.tmp";
/// The table and the key of the seed.
const SEED_ROW: (u8, &[u8]) = (u8::MAX, b"write-log-seed");
/// How long all writes between two flushes together wait for the log, so that neither a blocked nor a slow disk
/// stops the writer. Later writes are only queued.
const WAIT_BUDGET: Duration = Duration::from_millis(500);

type Row = (u8, Vec<u8>, Vec<u8>);

pub(crate) fn is_write_log(path: &Path) -> bool {
    path.to_string_lossy().ends_with(SUFFIX)
}

fn get_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number}{SUFFIX}"))
}

pub(crate) struct WriteLog {
    path: PathBuf,
    /// It ignores the records after a failed write. The flush then reports whether the disk works.
    appender: Appender,
    seed: u64,
    /// The seed of the next record's checksum, which chains the records.
    checksum: u64,
}

impl WriteLog {
    pub(crate) fn create(directory: &Path, seed: u64, number: u64) -> io::Result<Self> {
        let path = get_path(directory, number);
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        Self::from_file(file.map_err(add_path(&path))?, path, seed, number)
    }

    fn from_file(file: File, path: PathBuf, seed: u64, number: u64) -> io::Result<Self> {
        let appender = Appender::spawn(path.clone(), file, WAIT_BUDGET)?;
        Ok(Self { path, appender, seed, checksum: seed ^ number })
    }

    pub(crate) fn seed(&self) -> u64 {
        self.seed
    }

    /// Appends `rows`, or ends the log if there are none.
    pub(crate) fn append_rows(&mut self, rows: &[Row]) {
        let mut record = vec![0; 16];
        for (table, key, value) in rows {
            record.put_u8(*table);
            for bytes in [key, value] {
                record.put_u32_le(bytes.len().try_into().expect("a row is shorter than 4 GiB"));
                record.put_slice(bytes);
            }
        }
        let (mut header, payload) = record.split_at_mut(16);
        self.checksum = xxh3_64_with_seed(payload, self.checksum);
        header.put_u64_le(payload.len() as u64);
        header.put_u64_le(self.checksum);
        self.appender.append_record(record);
    }

    pub(crate) fn remove_file(self) -> io::Result<()> {
        ignore_missing(fs::remove_file(&self.path)).map(drop).map_err(add_path(&self.path))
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
    /// Restores the writes that followed the last flush, and makes later ones survive a kill of the process, unless
    /// the disk has delayed the writes since the last flush by 500 ms in total. Call it once, before any write and
    /// after the removal of the unusable files. It reserves a row of table 255.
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
        *self.write_log.get_mut() =
            Some(WriteLog::create(&directory, seed, self.get_flush_count())?);
        Ok(())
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
    use std::os::fd::OwnedFd;
    use std::sync::mpsc;

    use curlew_crypto::Digest;

    use super::*;

    /// A pipe that is not read blocks writes like a frozen file system.
    #[test]
    fn blocked_log_stops_no_write_or_read_even_during_a_flush() {
        let directory = tempfile::tempdir().unwrap();
        let (store, _) = Store::open(vec![directory.path().into()], Digest([0; 32])).unwrap();
        let (mut reader, writer) = io::pipe().unwrap();
        let (file, path) = (OwnedFd::from(writer).into(), get_path(directory.path(), 0));
        *store.write_log.lock() = Some(WriteLog::from_file(file, path, 0, 0).unwrap());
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
