//! Storage for Simplex's journal that syncs about once for each view.
//!
//! On the runtime's storage, Simplex creates, syncs and removes a file for every view, which takes
//! eight syncs. Here its blobs are in memory, and a sync writes an image of them all whenever the
//! blob has gained one of this node's votes. Simplex syncs before it lets a vote out of its voter,
//! so no vote is known before it is durable. A crash loses only the certificates received since the
//! last vote, which peers also hold.
//!
//! The exception is a vote to notarize the view after this node's latest durable vote to finalize. It waits
//! for the next image, and a restarted node votes to nullify that view. See journal/deferred-notarize.md.

mod memory;
#[cfg(test)]
mod tests;

use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use commonware_consensus::Viewable;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{self, Nullify};
use commonware_consensus::types::Round;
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
    /// [`find_deferred_round`] of the votes that this process has made durable.
    deferred_round: Mutex<Option<Round>>,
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
        let (disk, deferred_round) = (Mutex::new((register, image)), Mutex::default());
        Ok(Self(Arc::new(Shared { context, memory, disk, deferred_round })))
    }

    /// Returns the artifacts of `partition`, and removes every partition whose name sorts before it.
    ///
    /// If a crash may have lost a vote to notarize, it adds a vote to nullify that view, signed with `scheme`.
    /// Simplex then casts no other vote in the view.
    pub async fn recover_votes(
        &self,
        partition: &str,
        scheme: &Scheme,
    ) -> Result<Vec<Artifact>, journal::Error> {
        let mut artifacts = self.recover_partition(partition).await?;
        let has_no_vote =
            |round: &Round| !artifacts.iter().any(|it| is_vote(it) && it.view() == round.view());
        let round = find_deferred_round(&artifacts).filter(has_no_vote);
        if let Some(vote) = round.and_then(|it| Nullify::sign::<sha256::Digest>(scheme, it)) {
            let (view, artifact) = (vote.view().get(), Artifact::Nullify(vote));
            let (journal, _) = self.replay_journal(self.clone(), partition).await?;
            journal.append(view, &artifact).await?.0.sync(view).await?;
            artifacts.push(artifact);
        }
        Ok(artifacts)
    }

    fn create_context<S>(&self, label: &'static str, extension: S) -> MonotonicContext<S> {
        MonotonicContext { inner: self.0.context.child(label), clock: PacedClock::new(), extension }
    }

    async fn recover_partition(&self, partition: &str) -> Result<Vec<Artifact>, journal::Error> {
        self.0.memory.remove_partitions_before(partition);
        self.read_artifacts(self.0.memory.clone(), partition).await
    }

    async fn read_artifacts(
        &self,
        storage: MemoryStorage,
        partition: &str,
    ) -> Result<Vec<Artifact>, journal::Error> {
        Ok(self.replay_journal(storage, partition).await?.1)
    }

    /// Opens the journal in `storage`, and returns it with its artifacts. Only a replayed journal can append to
    /// a view that has an artifact.
    async fn replay_journal<S: Storage + Clone>(
        &self,
        storage: S,
        partition: &str,
    ) -> Result<(variable::Journal<MonotonicContext<S>, Artifact>, Vec<Artifact>), journal::Error>
    {
        let context = self.create_context("reader", storage);
        let journal = variable::Journal::init(context, configure_journal(partition)).await?;
        let mut replay =
            journal.replay(0, 0, JOURNAL_BUFFER_BYTES, ReadOptions::DONT_CACHE).await?;
        let mut artifacts = Vec::new();
        while let Some(item) = replay.next().await {
            let (_, _, _, artifact) = item?;
            artifacts.push(artifact);
        }
        Ok((replay.finish()?, artifacts))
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

fn is_vote(artifact: &Artifact) -> bool {
    matches!(artifact, Artifact::Notarize(_) | Artifact::Nullify(_) | Artifact::Finalize(_))
}

/// Returns the round whose vote to notarize needs no sync once `artifacts` are durable.
fn find_deferred_round(artifacts: &[Artifact]) -> Option<Round> {
    let get_next_round = |artifact: &Artifact| match artifact {
        Artifact::Finalize(vote) => Some(Round::new(vote.round().epoch(), vote.view().next())),
        _ => None,
    };
    artifacts.iter().filter_map(get_next_round).max()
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
    /// Returns the votes that a restart would find in this blob, or `None` if it is unreadable.
    async fn read_votes(&self) -> Option<Vec<Artifact>> {
        // The reader truncates what it takes for a torn write, so it gets a copy.
        let copy = MemoryStorage::from_contents(vec![(self.key.clone(), self.content.to_vec())]);
        let artifacts = self.storage.read_artifacts(copy, &self.key.0).await.ok()?;
        Some(artifacts.into_iter().filter(is_vote).collect())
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
        let (votes, deferred_round) = (self.read_votes().await, &self.storage.0.deferred_round);
        let vote_count = votes.as_ref().map(Vec::len);
        let is_deferred = matches!(
            votes.as_deref(),
            Some([Artifact::Notarize(vote)]) if Some(vote.round()) == *deferred_round.lock()
        );
        if !is_deferred && vote_count != Some(self.saved_vote_count.load(Ordering::Relaxed)) {
            let storage = self.storage.clone();
            run_blocking(move || storage.save_image()).await?;
            self.saved_vote_count.store(vote_count.unwrap_or(0), Ordering::Relaxed);
            let mut latest = deferred_round.lock();
            *latest = find_deferred_round(&votes.unwrap_or_default()).max(*latest);
        }
        Ok(())
    }

    async fn start_sync(&self) -> Handle<()> {
        Handle::ready(self.sync().await)
    }
}
