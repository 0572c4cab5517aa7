//! The public interface: schedules rounds, and stops at the first failure.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use curlew_crypto::Keystore;
use curlew_disk::{Disk, SystemDisk};
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::DiskCounter;
use foldhash::HashMap;

use crate::attachment::{Attachments, BatchReferences};
use crate::counter::{COUNTER_KEY, Counter, TALLY_HEIGHT_BIT};
use crate::directory::{Directory, INTAKE};
use crate::error::{Corruption, IoContext, Result, StoreError};
use crate::intake::Intake;
use crate::maintenance::{Maintainer, Outcome, Plan};
use crate::recovery::{Recovery, recover_store};
use crate::vault::{Layout, Vault};
use crate::{DiskVault, MAX_ITEM_BYTES};

/// A closed item is erased by the second round after it at the latest.
const ROUND_INTERVAL: Duration = Duration::from_secs(1);
/// A backlog of this size starts a round at once, and first waits for the running one.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// After this long without a write, the files kept for recycling are deleted.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// An open store. After an I/O error every call fails until the store is opened again, because
/// a sync that succeeds after a failed one says nothing about the earlier writes.
pub struct ShareStore {
    directory: Arc<Directory>,
    counter: Counter,
    intake: Intake,
    vault: Arc<DiskVault>,
    /// The attachments that were put since the last commit, by key.
    uncommitted_references: HashMap<u64, BatchReferences>,
    /// Whether the explicit shares of new items become attachments.
    uses_attachments: bool,
    /// `None` while a round runs, and after it failed.
    maintainer: Option<Maintainer>,
    running_round: Option<JoinHandle<Result<(Maintainer, Outcome)>>>,
    last_round_time: Instant,
    last_write_time: Instant,
    unreported_corruption: Vec<Corruption>,
    failure: Option<String>,
    _lock: Option<File>,
}

impl ShareStore {
    /// Opens the store of `owner` in `directory`, creating it if necessary. The time depends on the
    /// intake log, not on the size of the vault.
    pub fn open(
        directory: impl AsRef<Path>,
        keystore: &dyn Keystore,
        owner: AuditorId,
    ) -> Result<(Self, Recovery)> {
        let root = directory.as_ref();
        SystemDisk.create_directory(root).context("create", root)?;
        let lock = File::open(root).context("open", root)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(StoreError::Locked(root.into())),
            result => result.map_err(Into::into).context("lock", root)?,
        }
        let directory = Directory::new(Arc::new(SystemDisk), root, keystore);
        Self::open_directory(directory, Layout::DEFAULT, owner, Some(lock))
    }

    pub(crate) fn open_directory(
        directory: Arc<Directory>,
        layout: Layout,
        owner: AuditorId,
        lock: Option<File>,
    ) -> Result<(Self, Recovery)> {
        directory.initialize()?;
        let (intake, maintainer, mut recovery) = recover_store(&directory)?;
        let counter_item =
            recovery.open_items.pop_if(|item| item.0 == COUNTER_KEY).map(|item| item.1);
        let open_batches = recovery.open_items.iter().map(|item| item.0).collect();
        let vault = DiskVault::open(directory.clone(), layout, owner, open_batches)?;
        vault.record_intake_corruption(&recovery.corruption)?;
        let tally_bit = if vault.had_tally { TALLY_HEIGHT_BIT } else { 0 };
        let mut store = Self {
            directory,
            counter: Counter::recover(counter_item.as_deref(), vault.get_height() | tally_bit),
            intake,
            vault: Arc::new(vault),
            uncommitted_references: HashMap::default(),
            uses_attachments: maintainer.erased_files.can_retain_file(),
            maintainer: Some(maintainer),
            running_round: None,
            last_round_time: Instant::now(),
            last_write_time: Instant::now(),
            unreported_corruption: Vec::new(),
            failure: None,
            _lock: lock,
        };
        // No tally covers the shares from before the upgrade, so a vault of that time must count as old.
        if counter_item.is_some() && !store.vault.had_tally {
            let item = store.counter.encode_item(store.vault.get_height() | TALLY_HEIGHT_BIT);
            store.run_write(|intake| intake.put(COUNTER_KEY, &item))?;
            store.commit()?;
        }
        Ok((store, recovery))
    }

    /// After a commit, the durable counter, which covers all committed items and staged rows. An
    /// old copy of the directory has a lower one, and an empty directory the default.
    pub fn counter(&self) -> DiskCounter {
        self.counter.value()
    }

    /// Continues from `counter`, which the ledger returned for the one that the store was opened
    /// with. Until then the counter does not advance.
    pub fn confirm_counter(&mut self, counter: DiskCounter) {
        self.counter.confirm(counter);
    }

    /// Makes the next commit advance the counter, and so write to the disk.
    pub fn request_counter_advance(&mut self) {
        self.counter.record_put();
    }

    /// Whether a commit would advance the counter.
    pub fn is_counter_due(&self) -> bool {
        self.counter.is_due(self.vault.get_stage_count())
    }

    /// The rows of settled batches. Any thread may use the vault, but not after the store is dropped.
    pub fn vault(&self) -> &Arc<DiskVault> {
        &self.vault
    }

    /// Opens the item `key`, which is below `u64::MAX`, or replaces its bytes; the replaced bytes
    /// are erased like removed ones. Durable after the next [`Self::commit`]. If the bytes are the
    /// open record of the batch at position `key`, the vault later refers to its flows and does not
    /// write them again.
    pub fn put(&mut self, key: u64, bytes: &[u8]) -> Result<()> {
        check_item_length(key, bytes)?;
        assert!(key != COUNTER_KEY, "key {key} is reserved");
        self.counter.record_put();
        self.vault.register_open_batch(key);
        let attachments = self.uses_attachments.then(|| Attachments::find(key, bytes));
        let attachments = attachments.flatten().unwrap_or_default();
        let references =
            self.run_write(|intake| intake.put_with_attachments(key, bytes, &attachments))?;
        self.uncommitted_references.insert(key, references);
        Ok(())
    }

    /// Makes all earlier puts and removals durable with one `fdatasync`, or with none if there
    /// were none.
    pub fn commit(&mut self) -> Result<()> {
        if self.is_counter_due() {
            let item = self
                .counter
                .advance(self.vault.get_stage_count(), self.vault.get_height() | TALLY_HEIGHT_BIT);
            self.run_write(|intake| intake.put(COUNTER_KEY, &item))?;
        }
        self.run_operation(|store| store.intake.commit())?;
        self.vault.register_references(self.uncommitted_references.drain());
        Ok(())
    }

    /// Discards the item `key` if it is open. [`Self::maintain`] erases it within about 3 seconds.
    pub fn remove(&mut self, key: u64) -> Result<()> {
        self.discard_references(key);
        self.run_write(|intake| intake.remove(key))
    }

    /// Closes the item `key`, whose rows were inserted into the vault. The open copy is erased only
    /// after they are durable, so after a crash the item is in the vault, open, or both.
    pub fn archive(&mut self, key: u64) -> Result<()> {
        self.discard_references(key);
        self.run_write(|intake| {
            intake.archive(key);
            Ok(())
        })
    }

    /// Starts a round of archiving and erasure on another thread when one is due. Call it a few
    /// times a second, also when idle, and preferably right after a commit: starting a round
    /// commits. Returns the corruption found in open items and rows, which are then lost.
    pub fn maintain(&mut self) -> Result<Vec<Corruption>> {
        self.run_operation(|store| {
            if store.running_round.as_ref().is_none_or(JoinHandle::is_finished) {
                store.finish_round()?;
                if store.last_round_time.elapsed() >= ROUND_INTERVAL {
                    let maintainer = store.maintainer.as_ref().expect("no round is running");
                    store.intake.scrub_next_segment(maintainer)?;
                    store.begin_round(store.last_write_time.elapsed() >= IDLE_TIMEOUT)?;
                }
            }
            Ok(store.take_corruption())
        })
    }

    /// Blocks until all earlier calls are durable, all closed and replaced items are erased, and
    /// the files kept for recycling are deleted. Returns corruption like [`Self::maintain`].
    pub fn flush(&mut self) -> Result<Vec<Corruption>> {
        self.run_operation(|store| {
            while store.begin_round(true)? {}
            Ok(store.take_corruption())
        })
    }

    fn take_corruption(&mut self) -> Vec<Corruption> {
        [std::mem::take(&mut self.unreported_corruption), self.vault.take_corruption()].concat()
    }

    fn discard_references(&mut self, key: u64) {
        self.uncommitted_references.remove(&key);
        self.vault.take_references(key);
    }

    fn run_write<T>(&mut self, write: impl FnOnce(&mut Intake) -> Result<T>) -> Result<T> {
        self.run_operation(|store| {
            if store.intake.get_backlog_bytes().max(store.vault.get_unsynced_bytes())
                >= MAX_BACKLOG_BYTES
            {
                store.begin_round(false)?;
            }
            store.last_write_time = Instant::now();
            write(&mut store.intake)
        })
    }

    fn run_operation<T>(&mut self, operation: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if let Some(cause) = &self.failure {
            return Err(StoreError::Failed { cause: cause.clone() });
        }
        operation(self).inspect_err(|error| self.failure = Some(error.to_string()))
    }

    /// Waits for the running round, then starts another if there is work. Returns whether it did.
    fn begin_round(&mut self, release_space: bool) -> Result<bool> {
        self.finish_round()?;
        self.last_round_time = Instant::now();
        let files = &mut self.maintainer.as_mut().expect("no round is running").erased_files;
        files.release_positions(self.vault.get_flow_start());
        self.uses_attachments = files.can_retain_file();
        let plan = match self.intake.begin_round(release_space)? {
            Some(plan) => plan,
            None if release_space && files.has_free_file() => {
                Plan { release_space, ..Plan::default() }
            }
            None => return Ok(false),
        };
        let mut maintainer = self.maintainer.take().expect("no round is running");
        let vault = self.vault.clone();
        let round = thread::Builder::new().name("store-round".into()).spawn(move || {
            maintainer.run_round(plan, || vault.sync_rows()).map(|outcome| (maintainer, outcome))
        });
        self.running_round =
            Some(round.context("start a thread for", &self.directory.get_path(INTAKE))?);
        Ok(true)
    }

    fn finish_round(&mut self) -> Result<()> {
        if let Some(round) = self.running_round.take() {
            let (maintainer, outcome) =
                round.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            self.maintainer = Some(maintainer);
            let corruption = self.intake.finish_round(outcome);
            self.vault.record_intake_corruption(&corruption)?;
            self.unreported_corruption.extend(corruption);
            self.vault.release_batches(&self.intake.take_erased_keys());
        }
        Ok(())
    }
}

/// Dropping is equivalent to a crash, except that the lock outlasts the running round.
impl Drop for ShareStore {
    fn drop(&mut self) {
        if let Some(round) = self.running_round.take() {
            drop(round.join());
        }
    }
}

fn check_item_length(key: u64, bytes: &[u8]) -> Result<()> {
    match bytes.len() {
        0..=MAX_ITEM_BYTES => Ok(()),
        length => Err(StoreError::ItemTooLarge { key, length }),
    }
}
