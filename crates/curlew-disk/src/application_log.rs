//! A small log that is read whole when it is opened, such as a witness's.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use crate::{Disk, Location, Log};

/// Longer records would soon use up the padding, which doubles the bytes written. See journal/ledger-cost.md.
const MAX_PADDED_RECORD_BYTES: usize = 32 << 10;

/// Checksummed records. A torn or corrupt one ends the records of its segment.
pub struct ApplicationLog(Log);

impl ApplicationLog {
    /// Opens the log in `directory`, and returns it with its records.
    pub fn open(disk: Arc<dyn Disk>, directory: PathBuf) -> io::Result<(Self, Vec<Vec<u8>>)> {
        let mut records = Vec::new();
        let log = Log::open(disk, directory, Location::default(), |_, record| {
            records.push(record.to_vec())
        })?;
        Ok((Self(log), records))
    }

    /// Makes `record` durable. With `replaces_log`, it then deletes the earlier records.
    pub fn write_record(&mut self, record: &[u8], replaces_log: bool) -> io::Result<()> {
        match replaces_log {
            true => self.0.replace_records(record)?,
            false => self.0.sync_through(self.0.append(record)?)?,
        }
        if record.len() <= MAX_PADDED_RECORD_BYTES {
            // The record is durable, and a failure only makes later syncs slower.
            let _ = self.0.pad_segment();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_records_overwrite_padding_and_are_read_without_it() {
        let directory = tempfile::tempdir().unwrap();
        let open_log =
            || ApplicationLog::open(Arc::new(crate::SystemDisk), directory.path().into());
        let (mut log, _) = open_log().unwrap();
        let records = Vec::from_iter((1..=100).map(|byte| vec![byte; 2000]));
        let mut file_lengths = std::collections::BTreeSet::new();
        for record in &records {
            log.write_record(record, false).unwrap();
            let path = crate::get_numbered_path(directory.path(), 1);
            file_lengths.insert(std::fs::metadata(path).unwrap().len());
        }
        assert_eq!(file_lengths.len(), 2);
        assert_eq!(open_log().unwrap().1, records);
    }

    #[test]
    fn records_outlast_restarts_until_one_replaces_them() {
        let directory = tempfile::tempdir().unwrap();
        let mut expected = Vec::new();
        for (byte, replaces_log) in (1..).zip([false, false, true, false, false]) {
            let (mut log, records) =
                ApplicationLog::open(Arc::new(crate::SystemDisk), directory.path().join("log"))
                    .unwrap();
            assert_eq!(records, expected);
            log.write_record(&[byte], replaces_log).unwrap();
            expected.retain(|_| !replaces_log);
            expected.push(vec![byte]);
        }
    }
}
