//! A copy of every commitment that an advice of version 1 can name.
//!
//! Such an advice has no certificate, and a request for its commitment would name its receiver. The
//! first one therefore starts a download of all members' commitments, in ledger order. Version 1
//! was issued only before this release ran, so the copy ends at the height at which the gateway was
//! first ready without this file.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use curlew_crypto::Digest;
use curlew_disk::write_durably;
use curlew_http::BackendError;
use curlew_indexer::index::{BatchRecord, Index};
use curlew_messages::codec;
use curlew_messages::message::MAX_BLOCK_COUNT;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};
use tracing::warn;

use super::advices::ADVICE_TIMEOUT;
use super::backend::{Backend, create_unavailable_error, run_blocking};

/// The start of the first slot, before the last height. The digit is the format version.
const HEADER: &[u8; 24] = b"curlew-commitments-1\n\0\0\0";
/// Slot `n` has the leaf of position `n` and a checksum. No transaction has position 0.
const SLOT_BYTES: usize = 40;
const RETRY_DELAY: Duration = Duration::from_secs(5);

struct CommitmentFile {
    file: Mutex<File>,
    /// The last block whose transactions belong in the file.
    last_height: u64,
}

fn encode_slot(position: u64, value: Digest) -> Vec<u8> {
    let checksum = codec::hash("gateway/commitment-slot", &(position, value));
    [&value.0, &checksum.0[..SLOT_BYTES - value.0.len()]].concat()
}

/// Returns `None` if the slot is corrupt or past the end of `file`.
fn read_slot(file: &File, position: u64) -> io::Result<Option<Digest>> {
    let mut slot = [0; SLOT_BYTES];
    file.read_at(&mut slot, position * SLOT_BYTES as u64)?;
    Ok(slot.first_chunk().copied().map(Digest).filter(|&it| encode_slot(position, it) == slot))
}

fn count_slots(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.len() / SLOT_BYTES as u64)
}

impl CommitmentFile {
    /// Opens the file. If it is missing or its header is corrupt, a new one ends at `height`.
    fn open(path: &Path, height: u64) -> io::Result<Self> {
        let open_file = || OpenOptions::new().read(true).write(true).open(path);
        let header = if path.try_exists()? { read_slot(&open_file()?, 0)? } else { None };
        let stored_height = header.and_then(|it| it.0.strip_prefix(HEADER)?.try_into().ok());
        if stored_height.is_none() {
            let header = [&HEADER[..], &height.to_be_bytes()].concat();
            write_durably(path, &encode_slot(0, Digest(header.try_into().expect("24 + 8 bytes"))))?;
        }
        let last_height = stored_height.map_or(height, u64::from_be_bytes);
        Ok(Self { file: Mutex::new(open_file()?), last_height })
    }

    fn lock_file(&self) -> MutexGuard<'_, File> {
        self.file.lock().expect("no holder of the lock panics")
    }

    /// Returns the leaf of `position` if the file has it. A corrupt slot empties the file, because a
    /// download from that slot on would show the position.
    fn read_leaf(&self, position: u64) -> io::Result<Option<Digest>> {
        let file = self.lock_file();
        let leaf = read_slot(&file, position)?;
        if leaf.is_none() && position < count_slots(&file)? {
            file.set_len(SLOT_BYTES as u64)?;
        }
        Ok(leaf)
    }

    /// Appends `leaves`, unless the file no longer ends before `first_position`.
    fn append_leaves(&self, first_position: u64, leaves: Vec<Digest>) -> io::Result<()> {
        let slots = (first_position..).zip(leaves).flat_map(|(at, leaf)| encode_slot(at, leaf));
        let (slots, file) = (slots.collect::<Vec<_>>(), self.lock_file());
        if count_slots(&file)? == first_position {
            file.write_all_at(&slots, first_position * SLOT_BYTES as u64)?;
        }
        Ok(())
    }

    /// Returns the first position that the file lacks, and the next blocks that belong in it.
    fn list_missing_blocks(&self, index: &Index) -> io::Result<(u64, Vec<u64>)> {
        let (first_position, mut heights) = (count_slots(&self.lock_file())?, Vec::new());
        for batch in index.scan_batches(first_position) {
            let height = batch?.heights[0];
            if height > self.last_height || heights.len() == MAX_BLOCK_COUNT {
                break;
            }
            if heights.last() != Some(&height) {
                heights.push(height);
            }
        }
        Ok((first_position, heights))
    }
}

#[derive(Default)]
pub(super) struct CommitmentCopy {
    /// Changes when the file is opened and when it grows.
    file: watch::Sender<Option<Arc<CommitmentFile>>>,
    requests: Notify,
}

impl CommitmentCopy {
    /// Returns the leaf of `position`, which is in `batch`.
    pub(super) async fn read_leaf(
        &self,
        batch: &BatchRecord,
        position: u64,
    ) -> Result<Digest, BackendError> {
        let (mut changes, deadline) = (self.file.subscribe(), Instant::now() + ADVICE_TIMEOUT);
        while Instant::now() < deadline {
            let file = changes.borrow_and_update().clone();
            if let Some(file) = file {
                if batch.heights[0] > file.last_height {
                    return Err(BackendError::Mismatch(format!(
                        "the advice has version 1, expected 2 for position {position}"
                    )));
                }
                let leaf = run_blocking(move || file.read_leaf(position)).await?;
                // Whether the download continues must not depend on the position.
                self.requests.notify_one();
                if let Some(leaf) = leaf {
                    return Ok(leaf);
                }
            }
            let _ = timeout_at(deadline, changes.changed()).await;
        }
        Err(create_unavailable_error(
            "the advice has version 1, and the gateway is still downloading the commitments that \
             it needs; try again later, or ask the sender to create the advice again",
        ))
    }
}

/// Opens the file at `path` once the gateway is ready, and completes it after each request.
pub(super) async fn maintain_copy(backend: Backend, path: PathBuf) -> Option<()> {
    backend.driver.readiness.clone().wait_for(Result::is_ok).await.ok()?;
    let height = backend.driver.call(|driver| Ok(driver.gateway.height())).await?;
    loop {
        let Err(error) = serve_requests(&backend, path.clone(), height).await;
        warn!(%error, "cannot copy the commitments for advices of version 1");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn serve_requests(
    backend: &Backend,
    path: PathBuf,
    height: u64,
) -> Result<std::convert::Infallible, BackendError> {
    let copy = &backend.commitments;
    let file = Arc::new(run_blocking(move || CommitmentFile::open(&path, height)).await?);
    copy.file.send_replace(Some(file.clone()));
    loop {
        copy.requests.notified().await;
        (download_leaves(backend, &file).await).inspect_err(|_| copy.requests.notify_one())?;
    }
}

async fn download_leaves(
    backend: &Backend,
    file: &Arc<CommitmentFile>,
) -> Result<(), BackendError> {
    loop {
        let (reader, writer) = (file.clone(), file.clone());
        let (first_position, heights) =
            backend.read_index(move |index| reader.list_missing_blocks(index)).await?;
        if heights.is_empty() {
            return Ok(());
        }
        let verifier = Arc::new(backend.get_beacon_verifier().await?);
        let leaves = (backend.ledger.fetch_leaves(verifier, first_position, &heights).await)
            .ok_or_else(|| create_unavailable_error("no ledger node supplied the commitments"))?;
        run_blocking(move || writer.append_leaves(first_position, leaves)).await?;
        backend.commitments.file.send_modify(|_| ());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrupt_byte_gives_no_wrong_leaf_and_restarts_the_whole_download() {
        let directory = tempfile::tempdir().unwrap();
        let (path, leaves) =
            (directory.path().join("commitments"), [1, 2].map(|n| Digest([n; 32])));
        CommitmentFile::open(&path, 7).unwrap().append_leaves(1, leaves.to_vec()).unwrap();
        let (file, intact) =
            (CommitmentFile::open(&path, 9).unwrap(), std::fs::read(&path).unwrap());
        assert_eq!(file.last_height, 7);
        let actual = [3, 2, 1].map(|position| file.read_leaf(position).unwrap());
        assert_eq!(actual, [None, Some(leaves[1]), Some(leaves[0])]);
        for offset in [0, 31, 39, 80, 119] {
            let mut corrupt = intact.clone();
            corrupt[offset] ^= 1;
            std::fs::write(&path, corrupt).unwrap();
            let file = CommitmentFile::open(&path, 9).unwrap();
            assert_eq!(file.read_leaf(2).unwrap(), None, "offset {offset}");
            file.append_leaves(3, leaves.to_vec()).unwrap();
            assert_eq!(count_slots(&file.lock_file()).unwrap(), 1, "offset {offset}");
        }
    }
}
