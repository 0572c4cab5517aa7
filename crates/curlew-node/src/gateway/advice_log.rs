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

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::SystemTime;

use curlew_crypto::{Digest, Keystore, Secret};
use curlew_disk::{Disk, LabeledDisk};
use curlew_gateway::{
    AdviceCommand, AdviceGap, AdviceMark, AdviceResult, Presentation, ReplicaConfig,
    SealedTransaction,
};
use curlew_indexer::index::SessionRow;
use curlew_lsm::Store;
use curlew_messages::advice_counter::SealedCounter;
use curlew_messages::codec;
use curlew_messages::codec::Stored;
use curlew_messages::entry::Tag;
use curlew_messages::shards::{NONCE_PREFIX, ReplicaId, create_session_nonce, parse_session_nonce};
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
/// One row: the nonce of the latest start of which a quorum of ledger nodes has stored a counter.
const ACKNOWLEDGED_START_TABLE: u8 = 5;
/// One row: the nonce of the latest start that has closed its verified session.
const CLOSED_START_TABLE: u8 = 6;
/// One row: the latest [`Coverage::verified_session`] whose only gap was [`AdviceGap::BeforeFirstStart`].
const LOSSLESS_SESSION_TABLE: u8 = 7;

/// The unverified counters that other nodes have of this process.
#[derive(Default)]
pub(super) struct StoredCounters {
    pub(super) ledger_nodes: Vec<SealedCounter>,
    pub(super) auditors: Vec<SealedCounter>,
    /// The fewest ledger nodes that overlap with every quorum.
    pub(super) min_ledger_node_count: usize,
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

    /// Returns a random nonce for the next session, after recording it durably.
    pub(super) fn create_nonce(&self, rotation_count: u16) -> io::Result<Tag> {
        let random = Tag::from_secret(&Secret::generate());
        let nonce = create_session_nonce(rotation_count, self.replicas.count, random);
        self.store.write([(NONCE_TABLE, nonce.0.to_vec(), Vec::new())]);
        let open_directories = self.directory_ids.clone();
        self.store_coverage(&Coverage { open_directories, ..self.get_coverage()? }).map(|()| nonce)
    }

    /// Records that the session accepts no further advice, so that the log may be moved.
    pub(super) fn close_session(&self) -> io::Result<()> {
        let session = self.session.get();
        self.store.write(session.map(|it| (CLOSED_START_TABLE, Vec::new(), it.nonce.0.to_vec())));
        self.store_coverage(&Coverage { open_directories: Vec::new(), ..self.get_coverage()? })
    }

    /// Compares the log with all of the member's `sessions` on the ledger, by ascending number, and with
    /// the `counters` of the ledger nodes and auditors. The last session of this replica is this process's.
    pub(super) fn verify_sessions(
        &self,
        sessions: &[SessionRow],
        counters: &StoredCounters,
    ) -> io::Result<()> {
        let _guard = self.insertion_lock.lock();
        let coverage = self.get_coverage()?;
        let number = coverage.verified_session;
        let own_sessions = Vec::from_iter(sessions.iter().filter(|it| {
            ReplicaId::from_session(it.id.number) == self.replicas.own && it.id.number >= number
        }));
        let own_session =
            own_sessions.last().filter(|it| it.id.number > number).ok_or_else(|| {
                io::Error::other(format!(
                    "the advice log has session {number}, which the ledger lacks"
                ))
            })?;
        let verified = own_sessions.first().filter(|it| it.id.number == number);
        // Sessions of different replicas have no order but that of their first positions.
        let min_position = verified.map_or(0, |it| it.first_position);
        let nonces = Vec::from_iter(
            sessions.iter().filter(|it| it.first_position >= min_position).map(|it| it.id.nonce),
        );
        verified.map_or(Ok(()), |it| self.migrate_comparisons(it, sessions))?;
        let has_own_marks = !coverage.has_lost_file
            && !self.may_lack_latest_counter(sessions, own_session.id.nonce, counters)?
            && self.has_all_writes(
                &own_sessions,
                &[&counters.ledger_nodes[..], &counters.auditors].concat(),
            )?;
        let is_complete = has_own_marks && !self.has_majority_changed(&nonces)?;
        let is_lossless = if number == 0 {
            has_own_marks || own_sessions.iter().all(|it| it.id.nonce == own_session.id.nonce)
        } else {
            let lossless_session = self.store.get(LOSSLESS_SESSION_TABLE, &[])?;
            is_complete && lossless_session.is_some_and(|it| it == codec::encode(&number))
        };
        let first_complete_position =
            if is_complete { coverage.first_complete_position } else { own_session.first_position };
        let (verified_session, nonce) = (own_session.id.number, own_session.id.nonce);
        let coverage = Coverage {
            verified_session,
            first_complete_position,
            has_lost_file: false,
            ..coverage
        };
        // The comparison counts as a write, because this session's counters replace its evidence.
        let rows = [
            (COVERAGE_TABLE, Vec::new(), coverage.to_stored()),
            (NONCE_TABLE, nonce.0.to_vec(), codec::encode(&1_u64)),
        ];
        let compared = nonces
            .iter()
            .map(|it| (COMPARED_TABLE, it.0.to_vec(), vec![self.replicas.count as u8]));
        let lossless_row = (LOSSLESS_SESSION_TABLE, Vec::new(), codec::encode(&verified_session));
        self.store.write(compared.chain(rows).chain(is_lossless.then_some(lossless_row)));
        self.store.flush()?;
        self.write_count.store(1, Ordering::SeqCst);
        advice_file::remove_files(&self.data_directory, self.has_imported_version_1)?;
        if first_complete_position > 1 {
            error!(
                "the log of accepted advices is incomplete; advices below position \
                 {first_complete_position} are refused until `curlew gateway restore-advices` is run"
            );
        }
        let gap = if is_lossless { AdviceGap::BeforeFirstStart } else { AdviceGap::Loss };
        self.session.get_or_init(|| VerifiedSession { nonce, first_complete_position, gap });
        Ok(())
    }

    /// Release 0.2.0 recorded no comparisons. If it opened the `verified` session, the `sessions` with the
    /// same first position count as compared then.
    fn migrate_comparisons(
        &self,
        verified: &SessionRow,
        sessions: &[SessionRow],
    ) -> io::Result<()> {
        if self.store.get(COMPARED_TABLE, &verified.id.nonce.0)?.is_none() {
            let count = parse_session_nonce(verified.id.nonce).1 as u8;
            let compared =
                sessions.iter().filter(|it| it.first_position == verified.first_position);
            self.store
                .write(compared.map(|it| (COMPARED_TABLE, it.id.nonce.0.to_vec(), vec![count])));
        }
        Ok(())
    }

    /// Whether any of the starts with `nonces` excluded this process or had more processes, and the log
    /// has not accounted for that. Its majorities need not overlap with a majority of the current ones.
    fn has_majority_changed(&self, nonces: &[Tag]) -> io::Result<bool> {
        let safe_counts = usize::from(self.replicas.own.0) + 1..=self.replicas.count;
        for nonce in nonces.iter().filter(|&&it| !safe_counts.contains(&parse_session_nonce(it).1))
        {
            let compared_count =
                self.store.get(COMPARED_TABLE, &nonce.0)?.map(|it| usize::from(it[0]));
            if compared_count.is_none_or(|count| count > self.replicas.count) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the start before the one with `own_nonce` has crashed, and so many ledger nodes have lost the
    /// counters that they acknowledged that none need have its latest one.
    fn may_lack_latest_counter(
        &self,
        sessions: &[SessionRow],
        own_nonce: Tag,
        counters: &StoredCounters,
    ) -> io::Result<bool> {
        let Some(acknowledged) = self.store.get(ACKNOWLEDGED_START_TABLE, &[])? else {
            return Ok(false);
        };
        let ids = sessions.iter().map(|it| it.id).filter(|id| {
            ReplicaId::from_session(id.number) == self.replicas.own && id.nonce != own_nonce
        });
        let mut nonces =
            Vec::from_iter(ids.map(|id| id.nonce).skip_while(|it| *acknowledged != it.0));
        nonces.dedup();
        let is_authentic = |&&counter: &&SealedCounter| {
            nonces.iter().any(|&it| counter::find_max_count(&*self.first_key, it, &[counter]) > 0)
        };
        let authentic_count = counters.ledger_nodes.iter().filter(is_authentic).count();
        Ok(authentic_count < counters.min_ledger_node_count
            && self.store.get(CLOSED_START_TABLE, &[])?.as_deref()
                != nonces.last().map(|it| &it.0[..]))
    }

    /// Records that a quorum of ledger nodes has stored a counter of this session.
    pub(super) fn record_acknowledgement(&self) -> io::Result<()> {
        let _guard = self.insertion_lock.lock();
        self.store.write([(ACKNOWLEDGED_START_TABLE, Vec::new(), self.get_nonce().0.to_vec())]);
        self.store.flush()
    }

    /// Whether [`Self::verify_sessions`] has returned.
    pub(super) fn is_verified(&self) -> bool {
        self.session.get().is_some()
    }

    /// Whether the log has each of this replica's `sessions`, with as many writes as `counters` show.
    fn has_all_writes(
        &self,
        sessions: &[&SessionRow],
        counters: &[SealedCounter],
    ) -> io::Result<bool> {
        let (nonces, version_1_nonces): (Vec<_>, Vec<_>) =
            sessions.iter().map(|it| it.id.nonce).partition(|it| it.0.starts_with(NONCE_PREFIX));
        for nonce in nonces {
            let Some(value) = self.store.get(NONCE_TABLE, &nonce.0)? else { return Ok(false) };
            let write_count = codec::decode(&value).unwrap_or(0);
            if counter::find_max_count(&*self.first_key, nonce, counters) > write_count {
                return Ok(false);
            }
        }
        let Some(&nonce) = version_1_nonces.last() else { return Ok(true) };
        Ok(self.has_imported_version_1 && advice_file::has_session(&self.data_directory, nonce)?)
    }

    /// Returns the number of the session's durable writes that added a mark, plus one.
    pub(super) fn get_write_count(&self) -> u64 {
        self.write_count.load(Ordering::SeqCst)
    }

    /// Encrypts `write_count` for the ledger nodes. Call it after [`Self::verify_sessions`].
    pub(super) fn seal_counter(&self, write_count: u64) -> SealedCounter {
        counter::seal_count(&*self.first_key, self.get_nonce(), write_count)
    }

    /// Fails, and records a loss, if `counters` show that the session has sent more than `sent_count`. The
    /// process was then resumed from a snapshot of its memory.
    pub(super) fn check_counters(
        &self,
        counters: &[SealedCounter],
        sent_count: u64,
    ) -> io::Result<()> {
        let actual = counter::find_max_count(&*self.first_key, self.get_nonce(), counters);
        if actual <= sent_count {
            return Ok(());
        }
        self.store_coverage(&Coverage { has_lost_file: true, ..self.get_coverage()? })?;
        Err(io::Error::other(format!(
            "the ledger nodes have advice counter {actual}, expected at most {sent_count}: the \
             process was reverted to a snapshot; start it again"
        )))
    }

    fn get_nonce(&self) -> Tag {
        self.session.get().expect("the sessions are verified").nonce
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
                    if let Some((alias, row)) = advice.and_then(|it| it.alias) {
                        self.write_transaction(alias, row);
                    }
                    let presentation = self.look_up_position(position, key_tag)?;
                    if presentation == Presentation::First {
                        self.grant_position(position, key_tag, advice.map(|it| it.transaction));
                        has_new_mark = true;
                    }
                    results.push(AdviceResult { position, presentation, transaction: None });
                }
                AdviceCommand::Find(position) => {
                    let presentation = self.look_up_position(position, None)?;
                    let value = self.store.get(TRANSACTION_TABLE, &self.derive_tag(position))?;
                    let transaction = value.and_then(|value| codec::decode(&value).ok());
                    results.push(AdviceResult { position, presentation, transaction });
                }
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

    fn write_transaction(&self, position: u64, transaction: SealedTransaction) {
        let (key, value) = (self.derive_tag(position), codec::encode(&transaction));
        self.store.write([(TRANSACTION_TABLE, key, value)]);
    }

    fn look_up_position(&self, position: u64, key_tag: Option<Tag>) -> io::Result<Presentation> {
        let gap = self.session.get().map_or(Some(AdviceGap::Loss), |session| {
            (position < session.first_complete_position).then_some(session.gap)
        });
        Ok(Presentation::from_log(self.read_mark(position)?, key_tag, gap))
    }

    fn grant_position(
        &self,
        position: u64,
        key_tag: Option<Tag>,
        transaction: Option<SealedTransaction>,
    ) {
        if let Some(transaction) = transaction {
            self.write_transaction(position, transaction);
        }
        self.write_mark(
            position,
            Some(key_tag.map_or(AdviceMark::Restored, AdviceMark::Unconfirmed)),
        );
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
