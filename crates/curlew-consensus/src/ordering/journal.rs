//! Storage for Simplex's journal that syncs once for each vote.
//!
//! On the runtime's storage, Simplex creates, syncs and removes a file for every view, which takes
//! eight syncs. Here its blobs are in memory, and a sync writes an image of them all whenever the
//! blob has gained one of this node's votes. Simplex syncs before it lets a vote out of its voter,
//! so no vote is known before it is durable. A crash loses only the certificates received since the
//! last vote, which peers also hold.

mod memory;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types;
use commonware_cryptography::sha256;
use commonware_runtime::buffer::paged::{CacheRef, page_size};
use commonware_runtime::tokio::Context;
use commonware_runtime::{
    Blob, BlobVersion, Error, Handle, IoBufs, IoBufsMut, ReadOptions, Storage, Supervisor as _,
    WriteOptions,
};
use commonware_storage::journal::segmented::variable;
use commonware_storage::journal::{self};
use commonware_utils::NZUsize;
use curlew_disk::{LabeledDisk, Register};
use parking_lot::Mutex;

use self::memory::{BlobKey, MemoryBlob, MemoryStorage};
use crate::context::{MonotonicContext, PacedClock};
use crate::storage::run_blocking;
use crate::{MAX_NODE_COUNT, codec};

pub const JOURNAL_BUFFER_BYTES: std::num::NonZeroUsize = NZUsize!(16 << 10);

pub type Artifact = types::Artifact<Scheme, sha256::Digest>;

pub fn create_page_cache() -> CacheRef {
    CacheRef::new(page_size(512), NZUsize!(64))
}

struct Shared {
    context: Context,
    memory: MemoryStorage,
    /// The register, and the image that it holds.
    disk: Mutex<(Register, Vec<u8>)>,
}

#[derive(Clone)]
pub struct JournalStorage(Arc<Shared>);

pub struct JournalBlob {
    storage: JournalStorage,
    key: BlobKey,
    content: MemoryBlob,
    saved_vote_count: AtomicUsize,
}

impl JournalStorage {
    pub fn open(context: Context, directory: &Path) -> io::Result<Self> {
        let (register, image) = Register::open(&LabeledDisk, directory)?;
        let image = image.unwrap_or_default();
        let memory = MemoryStorage::from_contents(codec::decode(&image).unwrap_or_default());
        Ok(Self(Arc::new(Shared { context, memory, disk: Mutex::new((register, image)) })))
    }

    /// Returns the artifacts of `partition`, and removes every partition whose name sorts before it.
    pub async fn recover_partition(
        &self,
        partition: &str,
    ) -> Result<Vec<Artifact>, journal::Error> {
        self.0.memory.remove_partitions_before(partition);
        self.read_artifacts(self.0.memory.clone(), partition).await
    }

    async fn read_artifacts(
        &self,
        storage: MemoryStorage,
        partition: &str,
    ) -> Result<Vec<Artifact>, journal::Error> {
        let inner = self.0.context.child("reader");
        let context = MonotonicContext { inner, clock: PacedClock::new(), extension: storage };
        let journal = variable::Journal::init(context, configure_journal(partition)).await?;
        let mut replay =
            journal.replay(0, 0, JOURNAL_BUFFER_BYTES, ReadOptions::DONT_CACHE).await?;
        let mut artifacts = Vec::new();
        while let Some(item) = replay.next().await {
            let (_, _, _, artifact) = item?;
            artifacts.push(artifact);
        }
        replay.finish()?;
        Ok(artifacts)
    }

    /// Makes every blob durable. Blocking.
    fn save_image(&self) -> io::Result<()> {
        let (register, saved_image) = &mut *self.0.disk.lock();
        let image = self.0.memory.to_image();
        if image != *saved_image {
            register.write(&image)?;
            *saved_image = image;
        }
        Ok(())
    }
}

fn configure_journal(partition: &str) -> variable::Config<usize> {
    variable::Config {
        partition: partition.into(),
        compression: None,
        codec_config: MAX_NODE_COUNT,
        page_cache: create_page_cache(),
        write_buffer: JOURNAL_BUFFER_BYTES,
    }
}

impl Storage for JournalStorage {
    type Blob = JournalBlob;

    async fn open_versioned(
        &self,
        partition: &str,
        name: &[u8],
        versions: RangeInclusive<BlobVersion>,
    ) -> Result<(JournalBlob, u64, BlobVersion), Error> {
        let (content, length, version) =
            self.0.memory.open_versioned(partition, name, versions).await?;
        let (storage, key) = (self.clone(), (partition.into(), name.into()));
        Ok((JournalBlob { storage, key, content, saved_vote_count: 0.into() }, length, version))
    }

    async fn remove(&self, partition: &str, name: Option<&[u8]>) -> Result<(), Error> {
        self.0.memory.remove(partition, name).await
    }

    async fn scan(&self, partition: &str) -> Result<Vec<Vec<u8>>, Error> {
        self.0.memory.scan(partition).await
    }
}

impl JournalBlob {
    /// Returns how many votes a restart would find in this blob, or `None` if it is unreadable.
    async fn count_votes(&self) -> Option<usize> {
        // The reader truncates what it takes for a torn write, so it gets a copy.
        let copy = MemoryStorage::from_contents(vec![(self.key.clone(), self.content.to_vec())]);
        let artifacts = self.storage.read_artifacts(copy, &self.key.0).await.ok()?;
        let is_vote = |it: &&Artifact| {
            matches!(it, Artifact::Notarize(_) | Artifact::Nullify(_) | Artifact::Finalize(_))
        };
        Some(artifacts.iter().filter(is_vote).count())
    }
}

impl Blob for JournalBlob {
    async fn read_at_buf(
        &self,
        offset: u64,
        length: usize,
        buffers: impl Into<IoBufsMut> + Send,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.content.read_at_buf(offset, length, buffers, options).await
    }

    async fn read_at(
        &self,
        offset: u64,
        length: usize,
        options: ReadOptions,
    ) -> Result<IoBufsMut, Error> {
        self.content.read_at(offset, length, options).await
    }

    async fn write_at(
        &self,
        offset: u64,
        buffers: impl Into<IoBufs> + Send,
        options: WriteOptions,
    ) -> Result<(), Error> {
        self.content.write_at(offset, buffers, options).await?;
        if options.contains(WriteOptions::SYNC) { self.sync().await } else { Ok(()) }
    }

    async fn resize(&self, length: u64) -> Result<(), Error> {
        self.saved_vote_count.store(0, Ordering::Relaxed);
        self.content.resize(length).await
    }

    async fn sync(&self) -> Result<(), Error> {
        let vote_count = self.count_votes().await;
        if vote_count != Some(self.saved_vote_count.load(Ordering::Relaxed)) {
            let storage = self.storage.clone();
            run_blocking(move || storage.save_image()).await?;
            self.saved_vote_count.store(vote_count.unwrap_or(0), Ordering::Relaxed);
        }
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
