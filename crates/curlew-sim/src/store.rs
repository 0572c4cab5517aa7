//! An auditor's store in memory.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use curlew_messages::codec::Stored;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::DiskCounter;
use curlew_store::vault::{MemoryVault, Vault};
use curlew_store::{Corruption, Counter, ShareSetHeader, Store, StoredShares};
use rand::Rng;

/// The durable records, by batch.
#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub open: BTreeMap<u64, Bytes>,
    pub archive: BTreeMap<u64, Bytes>,
    /// The records that were archived while their batch stayed open.
    parts: BTreeMap<u64, Vec<Bytes>>,
    counter_item: Option<Vec<u8>>,
    /// Covers the corrupt rows, until the ledger has recorded them.
    pub corruption: Option<Range<u64>>,
}

enum Write {
    Put(u64, Bytes),
    Archive(u64, Bytes),
    Remove(u64),
}

impl Disk {
    /// Returns the header of the record of `batch`, with the indices of its archived parts too.
    pub fn get_header(&self, batch: u64) -> Option<ShareSetHeader> {
        let record = self.open.get(&batch).or(self.archive.get(&batch));
        let records = record.into_iter().chain(self.parts.get(&batch).into_iter().flatten());
        records
            .map(|it| StoredShares::from_stored(it).expect("the auditor encoded the record").header)
            .reduce(|all, it| ShareSetHeader { indices: all.indices | it.indices, ..all })
    }

    fn apply_write(&mut self, write: Write) {
        match write {
            Write::Put(batch, record) => self.open.insert(batch, record),
            Write::Remove(batch) => self.open.remove(&batch),
            Write::Archive(batch, record) => {
                self.open.remove(&batch);
                self.archive.insert(batch, record)
            }
        };
    }
}

pub(crate) struct SimulatedStore {
    pub disk: Disk,
    /// Every write to it is durable at once.
    pub vault: Arc<MemoryVault>,
    counter: Counter,
    unsynced_writes: Vec<Write>,
    /// The archive records that the checks have yet to see.
    pub unchecked_archives: Vec<(u64, Bytes)>,
}

impl SimulatedStore {
    pub fn create_empty(owner: AuditorId) -> Self {
        Self::open(Disk::default(), MemoryVault::new(owner))
    }

    fn open(disk: Disk, vault: MemoryVault) -> Self {
        Self {
            counter: Counter::recover(disk.counter_item.as_deref(), vault.get_height()),
            disk,
            vault: Arc::new(vault),
            unsynced_writes: Vec::new(),
            unchecked_archives: Vec::new(),
        }
    }

    /// Opens a copy of the durable state.
    pub fn open_copy(&self) -> Self {
        Self::open(self.disk.clone(), (*self.vault).clone())
    }

    /// Makes a random prefix of the unsynced writes durable, and drops the rest.
    pub fn lose_power(&mut self, random: &mut impl Rng) {
        self.unsynced_writes.truncate(random.random_range(0..=self.unsynced_writes.len()));
        self.sync_writes();
    }

    pub fn is_synced(&self) -> bool {
        self.unsynced_writes.is_empty()
    }

    fn insert_rows(&mut self, batch: u64, record: &[u8]) -> io::Result<()> {
        self.unchecked_archives.push((batch, Bytes::copy_from_slice(record)));
        self.vault.insert_batch(batch, record)
    }

    fn sync_writes(&mut self) {
        self.unsynced_writes.drain(..).for_each(|write| self.disk.apply_write(write));
    }
}

impl Store for SimulatedStore {
    fn put_batch(&mut self, batch: u64, record: &[u8]) -> io::Result<()> {
        self.counter.record_put();
        self.unsynced_writes.push(Write::Put(batch, Bytes::copy_from_slice(record)));
        Ok(())
    }

    fn archive_batch(&mut self, batch: u64, record: &[u8]) -> io::Result<()> {
        self.unsynced_writes.push(Write::Archive(batch, Bytes::copy_from_slice(record)));
        self.insert_rows(batch, record)
    }

    fn archive_part(&mut self, batch: u64, record: &[u8]) -> io::Result<()> {
        self.disk.parts.entry(batch).or_default().push(Bytes::copy_from_slice(record));
        self.insert_rows(batch, record)
    }

    fn remove_batch(&mut self, batch: u64) -> io::Result<()> {
        self.unsynced_writes.push(Write::Remove(batch));
        Ok(())
    }

    fn commit_writes(&mut self) -> io::Result<()> {
        if self.is_counter_due() {
            let item = self.counter.advance(self.vault.get_stage_count(), self.vault.get_height());
            self.disk.counter_item = Some(item);
        }
        self.sync_writes();
        Ok(())
    }

    fn run_maintenance(&mut self) -> io::Result<Vec<Corruption>> {
        self.sync_writes();
        Ok(Vec::new())
    }

    fn get_counter(&self) -> DiskCounter {
        self.counter.value()
    }

    fn confirm_counter(&mut self, counter: DiskCounter) {
        self.counter.confirm(counter);
    }

    fn request_counter_advance(&mut self) {
        self.counter.record_put();
    }

    fn is_counter_due(&self) -> bool {
        self.counter.is_due(self.vault.get_stage_count())
    }

    fn get_corrupt_positions(&self) -> Option<Range<u64>> {
        self.disk.corruption.clone().or_else(|| self.vault.get_corrupt_positions())
    }

    fn clear_corruption(&mut self, positions: Range<u64>) -> io::Result<()> {
        self.disk.corruption.take_if(|corrupt| *corrupt == positions);
        self.vault.clear_corruption(positions);
        Ok(())
    }
}
