//! A small log that is read whole when it is opened, such as a witness's.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use crate::{Disk, Location, Log};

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
            true => self.0.replace_records(record),
            false => self.0.sync_through(self.0.append(record)?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
