//! The positions that this gateway process has granted to a request for the acceptance of an advice.
//!
//! The ledger must not learn them, so nothing rebuilds them. The log has two copies, which repair
//! each other. It also records the nonce of each session before that session opens, so a session on
//! the ledger that the log lacks proves that both copies were lost or replaced with older ones. A
//! backup from within the latest session shows by the identity of its directories. The log then
//! accepts no position that was ordered before the loss, until the member restores it.
//!
//! A position would tell a reader of either copy that this member received that payment, so the log
//! stores keyed tags.

use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use curlew_crypto::{Digest, Keystore, Secret};
use curlew_gateway::{
    AdviceCommand, NONCE_PREFIX, Presentation, ReplicaConfig, create_session_nonce,
    parse_session_nonce,
};
use curlew_indexer::index::SessionRow;
use curlew_lsm::Store;
use curlew_messages::codec;
use curlew_messages::codec::Stored;
use curlew_messages::entry::Tag;
use curlew_messages::shards::ReplicaId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;
use tracing::error;

/// One row, the [`Coverage`].
const COVERAGE_TABLE: u8 = 0;
/// An empty value for each nonce.
const NONCE_TABLE: u8 = 1;
/// By the tag of each granted position: the tag of its idempotency key, an empty value, or [`REVOKED`].
const POSITION_TABLE: u8 = 2;
const REVOKED: &[u8] = &[1];

/// Version 1 is this header and then one bit for each position.
const VERSION_1_HEADER: &[u8] = b"curlew-advice-1\n";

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
    replicas: ReplicaConfig,
    first_key: Arc<dyn Keystore>,
    directory_ids: Vec<DirectoryId>,
    version_1_path: PathBuf,
    has_imported_version_1: bool,
    /// Set by [`Self::verify_sessions`].
    first_complete_position: SetOnce<u64>,
    /// Makes the lookup and the write of a position atomic.
    insertion_lock: Mutex<()>,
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
        let (store, unusable_paths) = Store::open(directories.clone(), origin)?;
        let read_id = |path: &PathBuf| path.metadata().map(|it| (it.ino(), it.created().ok()));
        let mut log = Self {
            store,
            origin,
            replicas,
            first_key,
            directory_ids: directories.iter().map(read_id).collect::<Result<_, _>>()?,
            version_1_path: data_directory.join("advices"),
            has_imported_version_1: false,
            first_complete_position: SetOnce::new(),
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
            fs::rename(&path, path.with_extension("lost"))?;
        }
        log.has_imported_version_1 = log.import_version_1()?;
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
        self.store_coverage(&Coverage { open_directories: Vec::new(), ..self.get_coverage()? })
    }

    /// Compares the log with all of the member's `sessions` on the ledger, by ascending number. The last
    /// one of this replica is this process's.
    pub(super) fn verify_sessions(&self, sessions: &[SessionRow]) -> io::Result<()> {
        let coverage = self.get_coverage()?;
        let ReplicaConfig { own, count } = self.replicas;
        let own_sessions =
            sessions.iter().filter(|it| ReplicaId::from_session(it.id.number) == own);
        // A majority of the earlier processes need not overlap with a majority of the current ones.
        let get_count = |session: &SessionRow| parse_session_nonce(session.id.nonce).1;
        let is_added = coverage.verified_session == 0
            && sessions.iter().any(|session| get_count(session) <= own.0.into());
        let has_shrunk = (own_sessions.clone())
            .any(|it| it.id.number >= coverage.verified_session && get_count(it) > count);
        let (mut is_complete, mut own_session) =
            (!coverage.has_lost_file && !is_added && !has_shrunk, None);
        for session in own_sessions.filter(|it| it.id.number > coverage.verified_session) {
            let nonce = own_session.insert(session).id.nonce.0;
            is_complete &= if nonce.starts_with(NONCE_PREFIX) {
                self.store.get(NONCE_TABLE, &nonce)?.is_some()
            } else {
                self.has_imported_version_1
            };
        }
        let own_session = own_session.ok_or_else(|| {
            let number = coverage.verified_session;
            io::Error::other(format!("the advice log has session {number}, which the ledger lacks"))
        })?;
        let first_complete_position =
            if is_complete { coverage.first_complete_position } else { own_session.first_position };
        let verified_session = own_session.id.number;
        self.store_coverage(&Coverage {
            verified_session,
            first_complete_position,
            has_lost_file: false,
            ..coverage
        })?;
        if self.has_imported_version_1 {
            fs::remove_file(&self.version_1_path)?;
        }
        if first_complete_position > 1 {
            error!(
                "the log of accepted advices is incomplete; advices below position \
                 {first_complete_position} are refused until `curlew gateway restore-advices` is run"
            );
        }
        self.first_complete_position.set(first_complete_position).map_err(io::Error::other)
    }

    /// Completes after [`Self::verify_sessions`].
    pub(super) async fn wait_until_verified(&self) {
        self.first_complete_position.wait().await;
    }

    /// Applies `commands` durably, and returns the position and the result of each grant. Before
    /// [`Self::verify_sessions`], every unmarked position is [`Presentation::Unknown`].
    pub(super) fn apply_commands(
        &self,
        commands: &[AdviceCommand],
    ) -> io::Result<Vec<(u64, Presentation)>> {
        let (first_position, mut grants) = (self.first_complete_position.get(), Vec::new());
        for &command in commands {
            match command {
                AdviceCommand::Grant(position, key_tag) => {
                    let is_covered = first_position.is_some_and(|&first| position >= first);
                    grants.push((position, self.mark_position(position, key_tag, is_covered)?));
                }
                AdviceCommand::Revoke(position) => {
                    self.store.write([(
                        POSITION_TABLE,
                        self.derive_tag(position),
                        REVOKED.to_vec(),
                    )]);
                }
            }
        }
        self.store.flush().map(|()| grants)
    }

    /// Marks `positions`, which are all that the member has accepted, and ends the refusals.
    pub(super) fn restore_positions(
        &self,
        positions: impl Iterator<Item = anyhow::Result<u64>>,
    ) -> anyhow::Result<()> {
        let coverage = self.get_coverage()?;
        anyhow::ensure!(
            coverage.first_complete_position > 0,
            "the gateway has found no loss of accepted advices; start it, and restore them only if \
             it then reports one"
        );
        for position in positions {
            self.import_position(position?)?;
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

    fn mark_position(
        &self,
        position: u64,
        key_tag: Option<Tag>,
        is_covered: bool,
    ) -> io::Result<Presentation> {
        let tag = self.derive_tag(position);
        let _guard = self.insertion_lock.lock();
        let value = self.store.get(POSITION_TABLE, &tag)?.filter(|value| value != REVOKED);
        let granted = value.map(|value| value[..].try_into().ok().map(Tag));
        let result = Presentation::from_log(granted, key_tag, is_covered);
        if result == Presentation::First {
            self.store.write([(POSITION_TABLE, tag, key_tag.map_or(Vec::new(), |it| it.0.into()))]);
        }
        Ok(result)
    }

    fn import_position(&self, position: u64) -> io::Result<()> {
        self.mark_position(position, None, true)?;
        if self.store.is_buffer_full() { self.store.flush() } else { Ok(()) }
    }

    /// Returns whether there is a log of version 1 with an intact header.
    fn import_version_1(&self) -> io::Result<bool> {
        if !self.version_1_path.try_exists()? {
            return Ok(false);
        }
        let mut bytes = BufReader::new(File::open(&self.version_1_path)?).bytes();
        let header = bytes.by_ref().take(VERSION_1_HEADER.len()).collect::<io::Result<Vec<_>>>()?;
        if header != VERSION_1_HEADER {
            error!(path = ?self.version_1_path, "the file is not an advice log of format version 1");
            return Ok(false);
        }
        for (offset, byte) in (0..).zip(bytes) {
            let byte = byte?;
            for bit in (0..8).filter(|bit| byte >> bit & 1 == 1) {
                self.import_position(8 * offset + bit)?;
            }
        }
        Ok(true)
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
