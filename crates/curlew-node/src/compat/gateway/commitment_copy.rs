//! A copy of every commitment that an advice of version 1 can name.
//!
//! Such an advice has no certificate, and a request for its commitment would name its receiver. The
//! first one therefore starts a download of all members' commitments, in ledger order. Version 1
//! was issued only before this release ran, so the copy ends at the position at which the gateway was
//! first ready without this file.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use curlew_api::Finality;
use curlew_crypto::Digest;
use curlew_disk::write_durably;
use curlew_http::BackendError;
use curlew_indexer::index::{BatchRecord, Index};
use curlew_messages::certificate::advice::AdvisedTransaction;
use curlew_messages::codec;
use curlew_messages::message::MAX_BLOCK_COUNT;
use curlew_rules::{MemberId, Outcome};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};
use tracing::warn;

use crate::gateway::advices::ADVICE_TIMEOUT;
use crate::gateway::backend::{Backend, create_unavailable_error, run_blocking};

/// The start of the first slot, before the end position. The digit is the format version.
const HEADER: &[u8; 24] = b"curlew-commitments-1\n\0\0\0";
/// Slot `n` has the transaction at position `n` and a checksum. No transaction has position 0.
const SLOT_BYTES: usize = 56;
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Its encoding has at most 47 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct CopiedTransaction {
    leaf: Digest,
    member: MemberId,
    policy_version: u64,
    /// `None` unless it is a final payment with a verdict. A sender can remove the certificate from the advice
    /// of a voided one, and no payment that has a genuine advice of version 1 was ever voidable.
    outcome: Option<Outcome>,
}

impl CopiedTransaction {
    fn new(batch: &BatchRecord, position: u64, leaf: Digest) -> Self {
        let state = batch.get_state(position);
        let is_final = state.get_finality() == Some(Finality::Final);
        let outcome = state.get_outcome().filter(|_| is_final && !batch.is_statement(position));
        Self { leaf, member: batch.member, policy_version: batch.policy_version, outcome }
    }
}

struct CommitmentFile {
    file: Mutex<File>,
    /// The transactions below this position belong in the file.
    end_position: u64,
}

fn encode_slot(position: u64, value: &impl Serialize) -> Vec<u8> {
    let checksum = codec::hash("gateway/commitment-slot", &(position, value));
    codec::encode(value).into_iter().chain(checksum.0).take(SLOT_BYTES).collect()
}

/// Returns `None` if the slot is corrupt or past the end of `file`.
fn read_slot<T: Serialize + DeserializeOwned>(file: &File, position: u64) -> io::Result<Option<T>> {
    let mut slot = [0; SLOT_BYTES];
    file.read_at(&mut slot, position * SLOT_BYTES as u64)?;
    let value = codec::decode_prefix(&slot).ok().map(|(value, _)| value);
    Ok(value.filter(|value| encode_slot(position, value) == slot))
}

fn count_slots(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.len() / SLOT_BYTES as u64)
}

impl CommitmentFile {
    /// Opens the file. If it is missing or its header is corrupt, a new one ends at `end_position`.
    fn open(path: &Path, end_position: u64) -> io::Result<Self> {
        let open_file = || OpenOptions::new().read(true).write(true).open(path);
        let header = if path.try_exists()? { read_slot(&open_file()?, 0)? } else { None };
        let stored_end = header.and_then(|it: Digest| it.0.strip_prefix(HEADER)?.try_into().ok());
        if stored_end.is_none() {
            let header = [&HEADER[..], &end_position.to_be_bytes()].concat();
            write_durably(
                path,
                &encode_slot(0, &Digest(header.try_into().expect("24 + 8 bytes"))),
            )?;
        }
        let end_position = stored_end.map_or(end_position, u64::from_be_bytes);
        Ok(Self { file: Mutex::new(open_file()?), end_position })
    }

    fn lock_file(&self) -> MutexGuard<'_, File> {
        self.file.lock().expect("no holder of the lock panics")
    }

    /// Returns the transaction at `position` if the file has it. A corrupt slot empties the file, because a
    /// download from that slot on would show the position.
    fn read_transaction(&self, position: u64) -> io::Result<Option<CopiedTransaction>> {
        let file = self.lock_file();
        let transaction = read_slot(&file, position)?;
        if transaction.is_none() && position < count_slots(&file)? {
            file.set_len(SLOT_BYTES as u64)?;
        }
        Ok(transaction)
    }

    /// Appends `transactions`, unless the file no longer ends before `first_position`.
    fn append_transactions(
        &self,
        first_position: u64,
        transactions: &[CopiedTransaction],
    ) -> io::Result<()> {
        let slots = (first_position..).zip(transactions).flat_map(|(at, it)| encode_slot(at, it));
        let (slots, file) = (slots.collect::<Vec<_>>(), self.lock_file());
        if count_slots(&file)? == first_position {
            file.write_all_at(&slots, first_position * SLOT_BYTES as u64)?;
        }
        Ok(())
    }
}

#[derive(Default)]
pub(in crate::gateway) struct CommitmentCopy {
    /// Changes when the file is opened and when it grows.
    file: watch::Sender<Option<Arc<CommitmentFile>>>,
    requests: Notify,
}

impl CommitmentCopy {
    /// Returns the transaction at `position` with its verdict.
    pub(in crate::gateway) async fn read_transaction(
        &self,
        position: u64,
    ) -> Result<(AdvisedTransaction, Outcome), BackendError> {
        let (mut changes, deadline) = (self.file.subscribe(), Instant::now() + ADVICE_TIMEOUT);
        while Instant::now() < deadline {
            let file = changes.borrow_and_update().clone();
            if let Some(file) = file {
                if !(1..file.end_position).contains(&position) {
                    return Err(BackendError::Mismatch(format!(
                        "the advice has version 1, expected 2 for position {position}"
                    )));
                }
                let copied = run_blocking(move || file.read_transaction(position)).await?;
                // Whether the download continues must not depend on the position.
                self.requests.notify_one();
                if let Some(CopiedTransaction { leaf, member, policy_version, outcome }) = copied {
                    let transaction = AdvisedTransaction { position, member, policy_version, leaf };
                    return Ok((transaction, outcome.ok_or(BackendError::NotAccepted)?));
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
pub(in crate::gateway) async fn maintain_copy(backend: Backend, path: PathBuf) -> Option<()> {
    backend.driver.readiness.clone().wait_for(Result::is_ok).await.ok()?;
    let end_position = backend.driver.call(|driver| Ok(driver.gateway.next_position())).await?;
    loop {
        let Err(error) = serve_requests(&backend, path.clone(), end_position).await;
        warn!(%error, "cannot copy the commitments for advices of version 1");
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

async fn serve_requests(
    backend: &Backend,
    path: PathBuf,
    end_position: u64,
) -> Result<std::convert::Infallible, BackendError> {
    let copy = &backend.commitments;
    let file = Arc::new(run_blocking(move || CommitmentFile::open(&path, end_position)).await?);
    copy.file.send_replace(Some(file.clone()));
    loop {
        copy.requests.notified().await;
        (download_transactions(backend, &file).await)
            .inspect_err(|_| copy.requests.notify_one())?;
    }
}

/// Appends transactions up to the end of `file`, or to the first batch that is not settled.
async fn download_transactions(
    backend: &Backend,
    file: &Arc<CommitmentFile>,
) -> Result<(), BackendError> {
    loop {
        let (reader, writer) = (file.clone(), file.clone());
        let position = run_blocking(move || count_slots(&reader.lock_file())).await?;
        let first_indexed = backend.read_index(Index::get_coverage).await?.get_first_position();
        let transactions = match position {
            _ if position >= file.end_position => Vec::new(),
            _ if position < first_indexed => read_segment(backend, position).await?,
            _ => read_blocks(backend, position).await?,
        };
        if transactions.is_empty() {
            return Ok(());
        }
        run_blocking(move || writer.append_transactions(position, &transactions)).await?;
        backend.commitments.file.send_modify(|_| ());
    }
}

/// Returns the transactions from `first_position` to the end of its chunk.
async fn read_segment(
    backend: &Backend,
    first_position: u64,
) -> Result<Vec<CopiedTransaction>, BackendError> {
    let chunk = backend.read_history(move |_, history| {
        history.map_or(Ok(None), |history| history.read_commitments(first_position))
    });
    let Some((batches, commitments)) = chunk.await? else { return Ok(Vec::new()) };
    let batches = Vec::from_iter(batches.into_iter().map(BatchRecord::from));
    let leaves = (first_position..).map(|position| commitments.compute_leaf(position));
    Ok(join_leaves(&batches, first_position, leaves))
}

/// Returns the settled transactions from `first_position` on, of the blocks of one request.
async fn read_blocks(
    backend: &Backend,
    first_position: u64,
) -> Result<Vec<CopiedTransaction>, BackendError> {
    let read_batches = move |index: &Index| {
        let (mut batches, mut heights, mut position) = (Vec::new(), Vec::new(), first_position);
        for batch in index.scan_batches(first_position) {
            let batch = batch?;
            let is_next = batch.is_settled() && batch.positions().contains(&position);
            if !is_next || heights.len() == MAX_BLOCK_COUNT {
                break;
            }
            heights.extend((heights.last() != Some(&batch.heights[0])).then_some(batch.heights[0]));
            position = batch.positions().end;
            batches.push(batch);
        }
        Ok((batches, heights))
    };
    let (batches, heights) = backend.read_index(read_batches).await?;
    if heights.is_empty() {
        return Ok(Vec::new());
    }
    let verifier = Arc::new(backend.get_beacon_verifier().await?);
    let leaves = (backend.ledger.fetch_leaves(verifier, first_position, &heights).await)
        .ok_or_else(|| create_unavailable_error("no ledger node supplied the commitments"))?;
    Ok(join_leaves(&batches, first_position, leaves.into_iter()))
}

/// Pairs the transactions of consecutive `batches` from `first_position` on with their `leaves`.
fn join_leaves(
    batches: &[BatchRecord],
    first_position: u64,
    leaves: impl Iterator<Item = Digest>,
) -> Vec<CopiedTransaction> {
    let rows = batches.iter().flat_map(|batch| batch.positions().map(move |at| (batch, at)));
    let rows = rows.filter(|&(_, position)| position >= first_position).zip(leaves);
    rows.map(|((batch, position), leaf)| CopiedTransaction::new(batch, position, leaf)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrupt_byte_gives_no_wrong_leaf_and_restarts_the_whole_download() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("commitments");
        let leaves = [1, 2].map(|n| CopiedTransaction {
            leaf: Digest([n; 32]),
            member: MemberId(n),
            policy_version: u64::MAX,
            outcome: Some(Outcome::PASS),
        });
        CommitmentFile::open(&path, 7).unwrap().append_transactions(1, &leaves).unwrap();
        let (file, intact) =
            (CommitmentFile::open(&path, 9).unwrap(), std::fs::read(&path).unwrap());
        assert_eq!(file.end_position, 7);
        let actual = [3, 2, 1].map(|position| file.read_transaction(position).unwrap());
        assert_eq!(actual, [None, Some(leaves[1]), Some(leaves[0])]);
        for offset in (0..SLOT_BYTES).chain(2 * SLOT_BYTES..3 * SLOT_BYTES) {
            let mut corrupt = intact.clone();
            corrupt[offset] ^= 1;
            std::fs::write(&path, corrupt).unwrap();
            let file = CommitmentFile::open(&path, 9).unwrap();
            assert_eq!(file.read_transaction(2).unwrap(), None, "offset {offset}");
            file.append_transactions(3, &leaves).unwrap();
            assert_eq!(count_slots(&file.lock_file()).unwrap(), 1, "offset {offset}");
        }
    }
}
