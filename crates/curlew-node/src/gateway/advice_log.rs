//! The positions that this gateway process has granted to a request for the acceptance of an advice.
//!
//! The ledger must not learn them, so nothing rebuilds them. The log has two copies, which repair
//! each other. It also records the nonce of each session before that session opens, so a session on
//! the ledger that the log lacks proves that both copies were lost or replaced with older ones. Within
//! a session, the ledger nodes store [its number of writes](counter). After a loss, the log accepts no
//! position that was ordered before it, until the member restores it.
//!
//! A position would tell a reader of either copy that this member received that payment, so the log
//! stores keyed tags.

mod counter;
mod sessions;

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use curlew_crypto::{Digest, Keystore};
use curlew_disk::{Disk, LabeledDisk};
use curlew_gateway::{
    AdviceCommand, AdviceGap, AdviceMark, AdviceResult, FIRST_ALIAS, FinalAdvice, Presentation,
    ReplicaConfig, SealedTransaction,
};
use curlew_lsm::Store;
use curlew_messages::advice_counter::SealedCounter;
use curlew_messages::codec;
use curlew_messages::codec::Stored;
use curlew_messages::entry::Tag;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tracing::error;

use super::compat::advice_file;

/// One row, the [`Coverage`].
const COVERAGE_TABLE: u8 = 0;
/// By the nonce of each start: the number of its writes that no revert may lose, or an empty value for 0.
const NONCE_TABLE: u8 = 1;
/// By the tag of each granted position: its encoded [`AdviceMark`], or [`REVOKED`].
const POSITION_TABLE: u8 = 2;
const REVOKED: &[u8] = &[1];
/// By the nonce of each start, of any process, that the log was compared with: this process's replica
/// count at the latest comparison.
const COMPARED_TABLE: u8 = 3;
/// By the tag of each granted position, and of its alias: the [`SealedTransaction`].
const TRANSACTION_TABLE: u8 = 4;
/// By `CounterGroup`: the nonce of the latest start of which a quorum of that group has stored a counter.
const ACKNOWLEDGED_START_TABLE: u8 = 5;
/// One row: the nonce of the latest start that has closed its verified session.
const CLOSED_START_TABLE: u8 = 6;
/// One row: the latest [`Coverage::verified_session`] whose only gap was [`AdviceGap::BeforeFirstStart`].
const LOSSLESS_SESSION_TABLE: u8 = 7;
/// By the nonce of each start that has closed its session without verifying it: an empty value.
const UNVERIFIED_START_TABLE: u8 = 8;

/// The unverified counters that other nodes have of this process.
#[derive(Default)]
pub(super) struct StoredCounters {
    pub(super) ledger_nodes: Vec<SealedCounter>,
    pub(super) auditors: Vec<SealedCounter>,
    /// The fewest ledger nodes that overlap with every quorum.
    pub(super) min_ledger_node_count: usize,
    /// The fewest auditors that overlap with every majority.
    pub(super) min_auditor_count: usize,
}

/// The inode number and the creation time of a directory, which a copy does not preserve.
type DirectoryId = (u64, Option<SystemTime>);

/// What the log is known to hold.
#[derive(Default, Serialize, Deserialize)]
struct Coverage {
    /// The number of the latest session that the log was compared with.
    verified_session: u64,
    /// Acceptances below this position may be missing.
    first_complete_position: u64,
    /// Whether a file may have been lost from both copies since that comparison.
    has_lost_file: bool,
    /// Where the latest session wrote, unless it was closed.
    open_directories: Vec<DirectoryId>,
}

impl Stored<'_> for Coverage {
    const FORMAT_VERSION: u8 = 2;
}

pub(super) struct AdviceLog {
    pub(super) store: Store,
    origin: Digest,
    pub(super) replicas: ReplicaConfig,
    first_key: Arc<dyn Keystore>,
    directory_ids: Vec<DirectoryId>,
    data_directory: PathBuf,
    has_imported_version_1: bool,
    /// Set by [`Self::create_nonce`].
    start_nonce: OnceLock<Tag>,
    /// Set by [`Self::verify_sessions`].
    session: OnceLock<VerifiedSession>,
    /// The durable value of the session's row in [`NONCE_TABLE`].
    write_count: AtomicU64,
    /// Makes the lookup and the write of a position atomic.
    insertion_lock: Mutex<()>,
}

#[derive(Clone, Copy)]
struct VerifiedSession {
    nonce: Tag,
    first_complete_position: u64,
    /// Applies below `first_complete_position`.
    gap: AdviceGap,
    /// Whether the log has never had a gap. A restoration has no aliases.
    has_all_aliases: bool,
}

/// An accepted advice, as the member's own records have it.
pub struct AcceptedAdvice {
    /// The position of its transaction.
    pub position: u64,
    /// The key of the request that got the receipt, if it is known.
    pub idempotency_key: Option<String>,
}

/// Returns the tag of `idempotency_key` in the mark of `position`. The tags are keyed and differ by
/// position, so the log shows neither the key nor which rows share it.
pub(super) fn derive_key_tag(
    first_key: &dyn Keystore,
    idempotency_key: &str,
    position: u64,
) -> Tag {
    let digest = Digest::compute("gateway/idempotency-key", idempotency_key);
    let input = codec::encode(&(digest, position));
    Tag::from_secret(&first_key.derive_secret("gateway/idempotency-tag", &input))
}

fn encode_mark(mark: Option<AdviceMark>) -> Vec<u8> {
    match mark {
        None => REVOKED.to_vec(),
        Some(AdviceMark::Restored) => Vec::new(),
        Some(AdviceMark::Confirmed(tag)) => tag.0.to_vec(),
        Some(AdviceMark::Unconfirmed(tag)) => [&tag.0[..], &[0]].concat(),
    }
}

fn decode_mark(value: &[u8]) -> Option<AdviceMark> {
    match value.split_first_chunk() {
        Some((&tag, [])) => Some(AdviceMark::Confirmed(Tag(tag))),
        Some((&tag, _)) => Some(AdviceMark::Unconfirmed(Tag(tag))),
        None => (value != REVOKED).then_some(AdviceMark::Restored),
    }
}

impl AdviceLog {
    /// Opens both copies, and imports the log of version 1 if there is one. `first_key` must be the
    /// member's key of the genesis; under any other, every position would be new.
    pub(super) fn open(
        data_directory: &Path,
        mirror_directory: Option<PathBuf>,
        origin: Digest,
        replicas: ReplicaConfig,
        first_key: Arc<dyn Keystore>,
    ) -> io::Result<Self> {
        let directories = vec![
            data_directory.join("accepted-advices"),
            mirror_directory.unwrap_or_else(|| data_directory.join("advice-mirror")),
        ];
        let (mut store, unusable_paths) = Store::open(directories.clone(), origin)?;
        store.set_merge_thread_initializer(super::storage::lower_background_priority);
        let read_id = |path: &PathBuf| path.metadata().map(|it| (it.ino(), it.created().ok()));
        let mut log = Self {
            store,
            origin,
            replicas,
            first_key,
            directory_ids: directories.iter().map(read_id).collect::<Result<_, _>>()?,
            data_directory: data_directory.into(),
            has_imported_version_1: false,
            start_nonce: OnceLock::new(),
            session: OnceLock::new(),
            write_count: AtomicU64::new(0),
            insertion_lock: Mutex::new(()),
        };
        let coverage = log.get_coverage()?;
        let is_backup_of_open_log = !coverage.open_directories.is_empty()
            && !coverage.open_directories.iter().any(|id| log.directory_ids.contains(id));
        if is_backup_of_open_log || !unusable_paths.is_empty() {
            log.store_coverage(&Coverage { has_lost_file: true, ..coverage })?;
        }
        for path in unusable_paths {
            error!(?path, "no copy of this part of the advice log is usable");
            LabeledDisk.rename_file(&path, &path.with_extension("lost"))?;
        }
        log.has_imported_version_1 = advice_file::read_positions(data_directory, |position| {
            log.import_advice(AcceptedAdvice { position, idempotency_key: None })
        })?;
        Ok(log)
    }

    /// Applies `commands` durably, and returns the result of each that has one. Before
    /// [`Self::verify_sessions`], every unmarked position is [`Presentation::Unknown`].
    pub(super) fn apply_commands(
        &self,
        commands: &[AdviceCommand],
    ) -> io::Result<Vec<AdviceResult>> {
        let _guard = self.insertion_lock.lock();
        let (mut results, mut has_new_mark) = (Vec::new(), false);
        for &command in commands {
            match command {
                AdviceCommand::Grant(position, key_tag, advice) => {
                    if let Some(FinalAdvice { transaction, alias }) = advice {
                        for (number, row) in alias.into_iter().chain([(position, transaction)]) {
                            self.write_transaction(number, row)?;
                        }
                    }
                    let presentation = self.look_up_position(position, key_tag)?;
                    if presentation == Presentation::First {
                        let mark = key_tag.map_or(AdviceMark::Restored, AdviceMark::Unconfirmed);
                        self.write_mark(position, Some(mark));
                        has_new_mark = true;
                    }
                    results.push(AdviceResult { position, presentation, transaction: None });
                }
                AdviceCommand::Find(position) => results.push(self.find_transaction(position)?),
                AdviceCommand::Confirm(position) => {
                    if let Some(AdviceMark::Unconfirmed(key_tag)) = self.read_mark(position)? {
                        self.write_mark(position, Some(AdviceMark::Confirmed(key_tag)));
                    }
                }
                AdviceCommand::Revoke(position) => self.write_mark(position, None),
            }
        }
        let write_count = self.get_write_count() + u64::from(has_new_mark);
        if has_new_mark {
            let key = self.get_nonce().0.to_vec();
            self.store.write([(NONCE_TABLE, key, codec::encode(&write_count))]);
        }
        self.store.flush()?;
        self.write_count.store(write_count, Ordering::SeqCst);
        Ok(results)
    }

    /// Returns the result of [`AdviceCommand::Find`]. It waits for no write.
    pub(super) fn find_transaction(&self, position: u64) -> io::Result<AdviceResult> {
        let presentation = self.look_up_position(position, None)?;
        Ok(AdviceResult { position, presentation, transaction: self.read_transaction(position)? })
    }

    /// Marks `advices`, which are all that the member has accepted, and ends the refusals.
    pub(super) fn restore_positions(
        &self,
        advices: impl Iterator<Item = anyhow::Result<AcceptedAdvice>>,
    ) -> anyhow::Result<()> {
        let coverage = self.get_coverage()?;
        anyhow::ensure!(
            coverage.verified_session > 0,
            "the gateway has not run with this advice log yet; start it, and stop it once it is ready"
        );
        for advice in advices {
            self.import_advice(advice?)?;
        }
        Ok(self.store_coverage(&Coverage {
            first_complete_position: 0,
            has_lost_file: false,
            ..coverage
        })?)
    }

    fn derive_tag(&self, position: u64) -> Vec<u8> {
        let input = codec::encode(&(self.origin, position));
        Tag::from_secret(&self.first_key.derive_secret("gateway/advice-tag", &input)).0.to_vec()
    }

    fn read_mark(&self, position: u64) -> io::Result<Option<AdviceMark>> {
        Ok(self
            .store
            .get(POSITION_TABLE, &self.derive_tag(position))?
            .and_then(|it| decode_mark(&it)))
    }

    fn write_mark(&self, position: u64, mark: Option<AdviceMark>) {
        self.store.write([(POSITION_TABLE, self.derive_tag(position), encode_mark(mark))]);
    }

    fn read_transaction(&self, position: u64) -> io::Result<Option<SealedTransaction>> {
        let value = self.store.get(TRANSACTION_TABLE, &self.derive_tag(position))?;
        Ok(value.and_then(|value| codec::decode(&value).ok()))
    }

    /// A second copy of a row would show the files' reader a retry, as after a `voidable` receipt.
    fn write_transaction(&self, position: u64, transaction: SealedTransaction) -> io::Result<()> {
        if self.read_transaction(position)? != Some(transaction) {
            let (key, value) = (self.derive_tag(position), codec::encode(&transaction));
            self.store.write([(TRANSACTION_TABLE, key, value)]);
        }
        Ok(())
    }

    fn look_up_position(&self, position: u64, key_tag: Option<Tag>) -> io::Result<Presentation> {
        let gap = self.session.get().map_or(Some(AdviceGap::Loss), |session| {
            let may_lack_row = match position {
                FIRST_ALIAS.. => !session.has_all_aliases,
                _ => position < session.first_complete_position,
            };
            may_lack_row.then_some(session.gap)
        });
        Ok(Presentation::from_log(self.read_mark(position)?, key_tag, gap))
    }

    fn import_advice(
        &self,
        AcceptedAdvice { position, idempotency_key }: AcceptedAdvice,
    ) -> io::Result<()> {
        let mark = match (idempotency_key, self.read_mark(position)?) {
            (Some(key), _) => {
                AdviceMark::Confirmed(derive_key_tag(&*self.first_key, &key, position))
            }
            (None, Some(AdviceMark::Confirmed(_) | AdviceMark::Restored)) => return Ok(()),
            // An unconfirmed mark may be that of a replay.
            (None, _) => AdviceMark::Restored,
        };
        self.write_mark(position, Some(mark));
        if self.store.is_buffer_full() { self.store.flush() } else { Ok(()) }
    }

    fn get_coverage(&self) -> io::Result<Coverage> {
        let Some(stored) = self.store.get(COVERAGE_TABLE, &[])? else {
            return Ok(Coverage::default());
        };
        Coverage::from_stored(&stored).map_err(io::Error::other)
    }

    fn store_coverage(&self, coverage: &Coverage) -> io::Result<()> {
        self.store.write([(COVERAGE_TABLE, Vec::new(), coverage.to_stored())]);
        self.store.flush()
    }
}

#[cfg(test)]
mod tests;
