//! The operations that an auditor performs on its store.

use std::io;
use std::ops::Range;

use curlew_messages::maintenance::DiskCounter;

use crate::vault::Vault;
use crate::{Corruption, ShareStore};

/// An auditor's store: a [`ShareStore`], or the simulator's model of one. Writes take effect in
/// order, and an error is permanent.
pub trait Store {
    /// Stores or replaces the open `record` of `batch`. It is durable after [`Self::commit_writes`].
    fn put_batch(&mut self, batch: u64, record: &[u8]) -> io::Result<()>;

    /// Inserts the rows of the archive `record` into the vault, where scans see them at once, and
    /// closes the open record of `batch`.
    fn archive_batch(&mut self, batch: u64, record: &[u8]) -> io::Result<()>;

    /// Durably inserts the rows of the archive `record` into the vault. The record of `batch` stays open.
    fn archive_part(&mut self, batch: u64, record: &[u8]) -> io::Result<()>;

    /// Discards the open record of `batch`.
    fn remove_batch(&mut self, batch: u64) -> io::Result<()>;

    /// Advances the counter if that is due, and makes it and all earlier puts durable.
    fn commit_writes(&mut self) -> io::Result<()>;

    /// Erases closed records in the background, and returns the corruption found since the last call.
    fn run_maintenance(&mut self) -> io::Result<Vec<Corruption>>;

    /// See [`ShareStore::counter`].
    fn get_counter(&self) -> DiskCounter;

    /// See [`ShareStore::confirm_counter`].
    fn confirm_counter(&mut self, counter: DiskCounter);

    /// Makes the next commit advance the counter, and so write to the disk.
    fn request_counter_advance(&mut self);

    /// Whether a commit would advance the counter.
    fn is_counter_due(&self) -> bool;

    /// Returns a range that covers corrupt rows which the ledger has yet to record.
    fn get_corrupt_positions(&self) -> Option<Range<u64>>;

    /// Forgets the corruption at `positions`, which the ledger has recorded.
    fn clear_corruption(&mut self, positions: Range<u64>) -> io::Result<()>;
}

impl Store for ShareStore {
    fn put_batch(&mut self, batch: u64, record: &[u8]) -> io::Result<()> {
        self.put(batch, record).map_err(io::Error::other)
    }

    fn archive_batch(&mut self, batch: u64, record: &[u8]) -> io::Result<()> {
        self.vault().insert_batch(batch, record)?;
        self.archive(batch).map_err(io::Error::other)
    }

    fn archive_part(&mut self, batch: u64, record: &[u8]) -> io::Result<()> {
        self.vault().insert_batch(batch, record)?;
        self.vault().sync_rows().map_err(io::Error::other)
    }

    fn remove_batch(&mut self, batch: u64) -> io::Result<()> {
        self.remove(batch).map_err(io::Error::other)
    }

    fn commit_writes(&mut self) -> io::Result<()> {
        self.commit().map_err(io::Error::other)
    }

    fn run_maintenance(&mut self) -> io::Result<Vec<Corruption>> {
        self.maintain().map_err(io::Error::other)
    }

    fn get_counter(&self) -> DiskCounter {
        self.counter()
    }

    fn confirm_counter(&mut self, counter: DiskCounter) {
        self.confirm_counter(counter);
    }

    fn request_counter_advance(&mut self) {
        self.request_counter_advance();
    }

    fn is_counter_due(&self) -> bool {
        self.is_counter_due()
    }

    fn get_corrupt_positions(&self) -> Option<Range<u64>> {
        self.vault().get_corrupt_positions()
    }

    fn clear_corruption(&mut self, positions: Range<u64>) -> io::Result<()> {
        self.vault().clear_corruption(positions).map_err(io::Error::other)
    }
}
