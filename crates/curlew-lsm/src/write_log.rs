//! An unsynced copy of the write buffer, with which a store keeps every write across a kill of its process.
//!
//! The log with number `n` has the writes that follow flush `n`. A record is a length, a checksum and the rows of
//! one write. An empty record ends a log, so a power loss leaves a prefix of the writes. The checksums depend on a
//! random seed in the store, which each opening replaces, so no log applies to another state than its own.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut};
use curlew_disk::ignore_missing;
use tracing::warn;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Store;
use crate::error::add_path;

/// Release 0.4.0 deletes every `.tmp` file, so no log outlives a rollback.
const SUFFIX: &str = ".log.tmp";
/// The table and the key of the seed.
const SEED_ROW: (u8, &[u8]) = (u8::MAX, b"write-log-seed");

type Row = (u8, Vec<u8>, Vec<u8>);

pub(crate) fn is_write_log(path: &Path) -> bool {
    path.to_string_lossy().ends_with(SUFFIX)
}

fn get_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number}{SUFFIX}"))
}

pub(crate) struct WriteLog {
    path: PathBuf,
    /// `None` after a failed write. The flush then reports whether the disk works.
    file: Option<File>,
    seed: u64,
    /// The seed of the next record's checksum, which chains the records.
    checksum: u64,
}

impl WriteLog {
    pub(crate) fn create(directory: &Path, seed: u64, number: u64) -> io::Result<Self> {
        let path = get_path(directory, number);
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path);
        let file = Some(file.map_err(add_path(&path))?);
        Ok(Self { path, file, seed, checksum: seed ^ number })
    }

    pub(crate) fn seed(&self) -> u64 {
        self.seed
    }

    /// Appends `rows`, or ends the log if there are none.
    pub(crate) fn append_rows(&mut self, rows: &[Row]) {
        let Some(file) = &mut self.file else { return };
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
        if let Err(error) = file.write_all(&record) {
            warn!(path = ?self.path, %error, "cannot write the log; a kill before the next flush loses writes");
            self.file = None;
        }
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
    /// Restores the writes that followed the last flush, and makes later ones survive a kill of the process. Call it
    /// once, before any write and after the removal of the unusable files. It reserves a row of table 255.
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
