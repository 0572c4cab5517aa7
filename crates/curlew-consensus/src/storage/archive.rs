//! Every block with its result and signature, by height in the chain.
//!
//! A block is written to the log once, before this node votes to finalize it. Its commit follows
//! after execution, and an index file holds both locations at a fixed offset for each height.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Cursor};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use curlew_beacon::BeaconSignature;
use curlew_crypto::{Digest, Hasher};
use curlew_disk::{Disk, LabeledDisk, Location, Log, ignore_missing, label_error};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zstd::bulk::Compressor;

use crate::block::{Block, HashedBlock};
use crate::codec;

const INDEX_ENTRY_BYTES: u64 = 16;
const SCAN_ENTRY_COUNT: u64 = 4096;
const BLOCK_TAG: u8 = 1;
const COMMIT_TAG: u8 = 2;
/// Blocks are compressed because the entries of different authors repeat the same digests. The rest
/// is random, so entropy coding gains little. See journal/stored-bytes.md.
const COMPRESSION_LEVEL: i32 = -2;
/// Far above the encoding of any block that is within its limits.
const MAX_ENCODED_BLOCK_BYTES: u64 = 16 << 20;

/// The certified outcome of an application block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certification {
    pub result_digest: Digest,
    pub result: Bytes,
    pub signature: BeaconSignature,
}

/// What execution adds to a finalized block. It is identical on every honest node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub height: u64,
    pub block_digest: Digest,
    /// The previous commit's digest, so that one trusted commit authenticates all history.
    pub previous: Digest,
    /// `None` for a key generation block.
    pub certification: Option<Certification>,
}

impl Commit {
    pub fn compute_digest(&self) -> Digest {
        Hasher::new("consensus/commit").chain(codec::encode(self)).finish()
    }
}

/// A block, with its commit if it has been executed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Record {
    pub block: Block,
    pub commit: Option<Commit>,
}

impl Record {
    /// Returns the size of the entries and the result.
    pub fn count_payload_bytes(&self) -> usize {
        let certification = self.commit.as_ref().and_then(|commit| commit.certification.as_ref());
        self.block.count_entry_bytes() + certification.map_or(0, |it| it.result.len())
    }
}

pub struct Archive {
    log: Log,
    index: File,
    index_path: PathBuf,
    /// The compressor's tables, its input and its output, which every block reuses.
    compression: Mutex<(Compressor<'static>, Vec<u8>, Vec<u8>)>,
    /// Keeps pruning from deleting records that are appended and not yet indexed.
    insertion: Mutex<()>,
}

impl Archive {
    /// Opens the archive and passes every block from `scan_start` on to `visit`.
    pub fn open(
        directory: &Path,
        scan_start: Location,
        mut visit: impl FnMut(Location, Block),
    ) -> io::Result<Self> {
        let log =
            Log::open(Arc::new(LabeledDisk), directory.into(), scan_start, |location, payload| {
                if let Some(block) = decode_block(payload) {
                    visit(location, block);
                }
            })?;
        let index_path = directory.join("index");
        let index = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(&index_path)
            .map_err(label_error(&index_path))?;
        LabeledDisk.sync_directory(directory)?;
        let compression = Mutex::new((Compressor::new(COMPRESSION_LEVEL)?, Vec::new(), Vec::new()));
        Ok(Self { log, index, index_path, compression, insertion: Mutex::default() })
    }

    /// Passes each record from `start` on, a block or a commit, to `visit` without a write.
    pub fn scan<E: From<io::Error>>(
        directory: &Path,
        start: Location,
        mut visit: impl FnMut(Option<Block>, Option<Commit>) -> Result<(), E>,
    ) -> Result<(), E> {
        Log::scan(&LabeledDisk, directory, start, |_, payload| {
            visit(decode_block(payload), decode_commit(payload))
        })
        .map(drop)
    }

    pub fn get_end(&self) -> Location {
        self.log.get_end()
    }

    pub fn append_block(&self, block: &Block) -> io::Result<Location> {
        let (compressor, encoding, payload) = &mut *self.compression.lock();
        encoding.clear();
        postcard::to_io(block, &mut *encoding).map_err(io::Error::other)?;
        payload.clear();
        payload.push(BLOCK_TAG);
        payload.reserve(zstd::zstd_safe::compress_bound(encoding.len()));
        let mut output = Cursor::new(&mut *payload);
        output.set_position(1);
        compressor.compress_to_buffer(encoding, &mut output)?;
        self.log.append(payload)
    }

    /// Indexes a block and its commit. A lost commit can be recomputed, so nothing is synced.
    pub fn append_commit(&self, block_location: Location, commit: &Commit) -> io::Result<()> {
        let commit_location = self.log.append(&codec::encode(&(COMMIT_TAG, commit)))?;
        self.write_index_entry(commit.height, [block_location, commit_location])
    }

    /// Adds older history. Nothing recomputes it, so it is durable before it is indexed.
    pub fn insert_history(&self, history: &[(Block, Commit)]) -> io::Result<()> {
        let (_guard, mut index_entries) = (self.insertion.lock(), Vec::new());
        for (block, commit) in history {
            let block_location = self.append_block(block)?;
            let commit_location = self.log.append(&codec::encode(&(COMMIT_TAG, commit)))?;
            index_entries.push((commit.height, [block_location, commit_location]));
        }
        self.sync_through(self.get_end())?;
        index_entries
            .into_iter()
            .try_for_each(|(height, entry)| self.write_index_entry(height, entry))
    }

    /// Deletes the segment files that have no record from `first_height` on, and none from
    /// `scan_start` on, where the blocks that are not executed are.
    pub fn prune(&self, first_height: u64, scan_start: Location) -> io::Result<()> {
        let (_guard, mut retained) = (self.insertion.lock(), BTreeSet::new());
        let end_height = self.index.metadata()?.len() / INDEX_ENTRY_BYTES;
        for start in (first_height..end_height).step_by(SCAN_ENTRY_COUNT as usize) {
            let entries =
                self.read_index_entries(start..end_height.min(start + SCAN_ENTRY_COUNT))?;
            retained.extend(entries.as_flattened().iter().map(|location| location.segment).dedup());
        }
        self.log.remove_segments(scan_start, &retained)?;
        // A file system without holes keeps the entries, which then name absent files.
        #[cfg(target_os = "linux")]
        {
            use rustix::fs::{FallocateFlags, fallocate};
            let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            let _ = fallocate(&self.index, mode, 0, first_height * INDEX_ENTRY_BYTES);
        }
        Ok(())
    }

    pub fn sync_through(&self, location: Location) -> io::Result<()> {
        self.log.sync_through(location)
    }

    pub fn sync_all(&self) -> io::Result<()> {
        self.sync_through(self.get_end())?;
        self.index.sync_data().map_err(label_error(&self.index_path))
    }

    pub fn read_block_at(&self, location: Location) -> io::Result<Option<Block>> {
        Ok(self.log.read(location)?.and_then(|payload| decode_block(&payload)))
    }

    /// Returns `None` if the finalized block at `height` is absent or corrupt.
    pub fn read_block(&self, height: u64) -> io::Result<Option<Block>> {
        let [location, _] = self.read_index_entry(height)?;
        Ok(self.read_block_at(location)?.filter(|block| block.header.height == height))
    }

    /// Returns `None` if the commit at `height` is absent or corrupt.
    pub fn read_commit(&self, height: u64) -> io::Result<Option<Commit>> {
        let [_, location] = self.read_index_entry(height)?;
        let commit = self.log.read(location)?.and_then(|p| decode_commit(&p));
        Ok(commit.filter(|commit| commit.height == height))
    }

    /// Returns `None` unless `height` has an intact commit and the block that the commit names.
    pub fn read_record(&self, height: u64) -> io::Result<Option<(Block, Commit)>> {
        let Some(commit) = self.read_commit(height)? else { return Ok(None) };
        let block = self.read_block(height)?.map(HashedBlock::new);
        Ok(block.filter(|it| it.digest == commit.block_digest).map(|it| (it.block, commit)))
    }

    /// Marks `height` as missing.
    pub fn remove(&self, height: u64) -> io::Result<()> {
        match self.contains(height)? {
            true => self.write_index_entry(height, Default::default()),
            false => Ok(()),
        }
    }

    pub fn contains(&self, height: u64) -> io::Result<bool> {
        Ok(self.read_index_entry(height)? != [Location::default(); 2])
    }

    /// Returns the highest of `heights` that is not indexed, or whose segment is absent or truncated.
    pub fn find_missing_height(&self, mut heights: Range<u64>) -> io::Result<Option<u64>> {
        let extent = self.log.read_extent()?;
        let is_missing = |entry: &[Location; 2]| !entry.iter().all(|&it| extent.contains(it));
        while !heights.is_empty() {
            let start = heights.end.saturating_sub(SCAN_ENTRY_COUNT).max(heights.start);
            let Some(entries) = ignore_missing(self.read_index_entries(start..heights.end))? else {
                return Ok(Some(heights.end - 1));
            };
            if let Some(index) = entries.iter().rposition(is_missing) {
                return Ok(Some(start + index as u64));
            }
            heights.end = start;
        }
        Ok(None)
    }

    fn read_index_entries(&self, heights: Range<u64>) -> io::Result<Vec<[Location; 2]>> {
        let mut entries = vec![[[0; 8]; 2]; (heights.end - heights.start) as usize];
        let bytes = entries.as_flattened_mut().as_flattened_mut();
        self.index
            .read_exact_at(bytes, heights.start * INDEX_ENTRY_BYTES)
            .map_err(label_error(&self.index_path))?;
        Ok(entries.into_iter().map(|entry| entry.map(Location::from_bytes)).collect())
    }

    fn write_index_entry(&self, height: u64, entry: [Location; 2]) -> io::Result<()> {
        self.index
            .write_all_at(entry.map(Location::to_bytes).as_flattened(), height * INDEX_ENTRY_BYTES)
            .map_err(label_error(&self.index_path))
    }

    fn read_index_entry(&self, height: u64) -> io::Result<[Location; 2]> {
        let mut entry = [[0; 8]; 2];
        // A peer chooses the height, and the system call rejects offsets near `i64::MAX`.
        if height < 1 << 56 {
            let offset = height * INDEX_ENTRY_BYTES;
            ignore_missing(self.index.read_exact_at(entry.as_flattened_mut(), offset))
                .map_err(label_error(&self.index_path))?;
        }
        Ok(entry.map(Location::from_bytes))
    }
}

fn decode_block(payload: &[u8]) -> Option<Block> {
    let compressed = payload.strip_prefix(&[BLOCK_TAG])?;
    // A streaming decoder would copy the content out of its window, into a buffer that grows.
    let length = zstd::zstd_safe::get_frame_content_size(compressed).ok()?.unwrap_or(u64::MAX);
    let capacity = length.min(MAX_ENCODED_BLOCK_BYTES) as usize;
    codec::decode(&zstd::bulk::decompress(compressed, capacity).ok()?)
}

fn decode_commit(payload: &[u8]) -> Option<Commit> {
    codec::decode(payload.strip_prefix(&[COMMIT_TAG])?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_history(height: u64) -> (Block, Commit) {
        let mut block = Block::create_genesis(Digest([0; 32]));
        block.header.height = height;
        let digest = Digest([1; 32]);
        (block, Commit { height, block_digest: digest, previous: digest, certification: None })
    }

    #[test]
    fn digest_that_entries_repeat_is_stored_once() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open(directory.path(), Location::default(), |_, _| ()).unwrap();
        let digests: Vec<_> =
            (0..40).flat_map(|index| Digest::compute("test", [index]).0).collect();
        let entries = vec![Bytes::from(digests); 60];
        let block = Block { entries, ..Block::create_genesis(Digest([0; 32])) };
        let location = archive.append_block(&block).unwrap();
        assert!(archive.log.read(location).unwrap().unwrap().len() < 2 * 40 * 32);
        assert_eq!(archive.read_block_at(location).unwrap(), Some(block));
    }

    #[test]
    fn gaps_are_found_from_the_top_and_hold_no_records() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open(directory.path(), Location::default(), |_, _| ()).unwrap();
        let history: Vec<_> = (1..10).chain(20..5000).map(create_history).collect();
        archive.insert_history(&history).unwrap();

        assert_eq!(archive.find_missing_height(1..5001).unwrap(), Some(5000));
        assert_eq!(archive.find_missing_height(1..5000).unwrap(), Some(19));
        assert_eq!(archive.find_missing_height(1..10).unwrap(), None);
        assert_eq!(archive.find_missing_height(20..5000).unwrap(), None);
        assert_eq!(archive.read_commit(20).unwrap(), Some(create_history(20).1));
        assert_eq!(archive.read_block(19).unwrap(), None);
        assert_eq!(archive.read_block(u64::MAX).unwrap(), None);
        assert_eq!(archive.read_record(20).unwrap(), None, "the commit names another block");
        std::fs::remove_file(directory.path().join("000000000001")).unwrap();
        assert_eq!(archive.find_missing_height(1..10).unwrap(), Some(9));
    }

    #[test]
    fn pruning_deletes_only_files_without_a_kept_or_unexecuted_block() {
        let directory = tempfile::tempdir().unwrap();
        let archive = Archive::open(directory.path(), Location::default(), |_, _| ()).unwrap();
        let mut unexecuted = Vec::new();
        // Backfill writes old blocks after new ones. Each call of `prune` starts a file.
        for heights in [30..40, 10..20, 20..30, 1..10] {
            archive.insert_history(&Vec::from_iter(heights.map(create_history))).unwrap();
            unexecuted.push(archive.append_block(&create_history(40).0).unwrap());
            archive.prune(1, Location::default()).unwrap();
        }
        archive.prune(25, unexecuted[3]).unwrap();
        let files = curlew_disk::list_numbered_files(&LabeledDisk, directory.path()).unwrap();
        assert_eq!(files, [1, 3, 4, 5, 6]);
        assert_eq!(archive.find_missing_height(25..40).unwrap(), None);
        assert!((25..40).all(|height| archive.read_commit(height).unwrap().is_some()));
        assert_eq!(archive.read_commit(15).unwrap(), None);
    }
}
