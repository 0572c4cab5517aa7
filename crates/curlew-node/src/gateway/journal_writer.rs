//! Stores the counted verdicts, alternately in two files so that a torn write loses no earlier one.
//!
//! A write is not synced, which would add a disk flush to every verdict's latency. It survives a
//! kill. After a power loss, the gateway's wait for the ledger applies.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use curlew_crypto::Digest;
use curlew_indexer::verdict_journal::CountedVerdicts;
use curlew_messages::codec;
use curlew_messages::codec::Stored;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

#[derive(Default, Serialize, Deserialize)]
struct Record {
    /// Its parity selects the file.
    sequence: u64,
    verdicts: CountedVerdicts,
}

impl Stored<'_> for Record {
    const FORMAT_VERSION: u8 = 2;
}

/// A thread of its own, because the blocking pool can be busy with proofs.
pub(super) struct JournalWriter {
    requests: mpsc::Sender<CountedVerdicts>,
    /// The result of each request.
    pub(super) results: mpsc::Receiver<io::Result<CountedVerdicts>>,
}

impl JournalWriter {
    /// Starts the thread, and returns the latest intact write in `directory`.
    pub(super) fn start(directory: &Path) -> io::Result<(Self, CountedVerdicts)> {
        let open_file = |name| {
            File::options()
                .read(true)
                .write(true)
                .create(true)
                .truncate(false)
                .open(directory.join(name))
        };
        let files = [open_file("verdicts-0")?, open_file("verdicts-1")?];
        let (first, second) = (read_record(&files[0])?, read_record(&files[1])?);
        let Record { mut sequence, verdicts } =
            std::cmp::max_by_key(first, second, |it| it.sequence);
        let ((requests, mut request_receiver), (result_sender, results)) =
            (mpsc::channel(1), mpsc::channel(1));
        std::thread::Builder::new().name("verdict-journal".into()).spawn(move || {
            while let Some(verdicts) = request_receiver.blocking_recv() {
                sequence += 1;
                let record = Record { sequence, verdicts };
                let result = write_record(&files[sequence as usize % 2], &record);
                _ = result_sender.blocking_send(result.map(|()| record.verdicts));
            }
        })?;
        Ok((Self { requests, results }, verdicts))
    }

    pub(super) fn request_write(&self, verdicts: CountedVerdicts) {
        self.requests.try_send(verdicts).expect("the gateway requests one write at a time");
    }
}

fn compute_checksum(body: &[u8]) -> Digest {
    Digest::compute("gateway/verdict-journal", body)
}

fn write_record(file: &File, record: &Record) -> io::Result<()> {
    let body = bytes::Bytes::from(record.to_stored());
    file.write_all_at(&codec::encode(&(compute_checksum(&body), body)), 0)
}

/// Returns an empty record unless `file` starts with an intact one.
fn read_record(mut file: &File) -> io::Result<Record> {
    let mut content = Vec::new();
    file.read_to_end(&mut content)?;
    match codec::decode_prefix::<(Digest, &[u8])>(&content) {
        Ok(((checksum, body), _)) if checksum == compute_checksum(body) => {
            Record::from_stored(body).map_err(io::Error::other)
        }
        _ => Ok(Record::default()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn torn_or_corrupt_write_gives_the_one_before_it() {
        let directory = tempfile::tempdir().unwrap();
        let start_writer = || JournalWriter::start(directory.path()).unwrap();
        let writes = [1, 2, 3]
            .map(|it| CountedVerdicts([(it, (Digest([0; 32]), Default::default()))].into()));
        for verdicts in &writes {
            let (mut writer, _) = start_writer();
            writer.request_write(verdicts.clone());
            writer.results.blocking_recv().unwrap().unwrap();
            assert_eq!(start_writer().1, *verdicts);
        }
        let path = directory.path().join("verdicts-1");
        let intact = std::fs::read(&path).unwrap();
        for offset in 0..intact.len() {
            let mut corrupt = intact.clone();
            corrupt[offset] ^= 1;
            for content in [&corrupt[..], &intact[..offset]] {
                std::fs::write(&path, content).unwrap();
                assert_eq!(start_writer().1, writes[1], "offset {offset}");
            }
        }
    }
}
