//! Reads a stopped node's data directory without writing to it.

use std::collections::{HashMap, HashSet};
use std::io;
use std::path::Path;

use bytes::Bytes;
use curlew_crypto::Digest;

use crate::block::HashedBlock;
use crate::execution::Snapshot;
use crate::storage::{Archive, Location, SnapshotStore};
use crate::{OrderedBlock, codec};

/// A state and the blocks that a restart would execute on it.
pub struct StoredState {
    /// The output of [`StateMachine::snapshot`](crate::StateMachine::snapshot).
    pub snapshot: Bytes,
    /// The last block that the snapshot covers.
    pub height: u64,
    height_offset: u64,
    scan_start: Location,
}

/// A block in the archive.
pub struct StoredBlock {
    /// The block.
    pub block: OrderedBlock,
    /// `None` for a proposal that the node voted for and has not executed.
    pub outcome: Option<StoredOutcome>,
}

/// The certified outcome of a block.
pub struct StoredOutcome {
    /// The [`Execution::digest`](crate::Execution::digest).
    pub digest: Digest,
    /// The [`Execution::result`](crate::Execution::result).
    pub result: Bytes,
    /// The block's beacon.
    pub beacon: Digest,
}

impl StoredState {
    /// Returns the intact snapshots in `data_directory`, oldest first.
    pub fn read_all(data_directory: &Path) -> io::Result<Vec<Self>> {
        let files = SnapshotStore::read_all(&data_directory.join("snapshots"))?.into_iter();
        let states = files.map(|file| {
            let snapshot: Snapshot = codec::decode(&file.payload).ok_or_else(|| {
                io::Error::other(format!("snapshot {} has an unknown format", file.height))
            })?;
            let height_offset = snapshot.setup.height_offset;
            let height = file.height - height_offset;
            Ok(Self {
                snapshot: snapshot.state,
                height,
                height_offset,
                scan_start: file.scan_start,
            })
        });
        states.collect()
    }

    /// Passes the archived blocks from `first_height` on to `visit`, until it fails: each executed
    /// one in the order of writing, and then by height the proposals that can still be finalized.
    pub fn visit_blocks<E: From<io::Error>>(
        &self,
        data_directory: &Path,
        first_height: u64,
        mut visit: impl FnMut(StoredBlock) -> Result<(), E>,
    ) -> Result<(), E> {
        let start = if first_height > self.height { self.scan_start } else { Location::default() };
        let (mut proposals, mut executed_heights) = (HashMap::new(), HashSet::new());
        Archive::scan(&data_directory.join("archive"), start, |block, commit| -> Result<(), E> {
            if let Some(HashedBlock { block, digest, .. }) = block.map(HashedBlock::new) {
                let height = block.header.height.saturating_sub(self.height_offset);
                if height >= first_height {
                    proposals.insert(digest, block.to_ordered(height));
                }
            } else if let Some(commit) = commit
                && let Some(block) = proposals.remove(&commit.block_digest)
                && executed_heights.insert(block.height)
            {
                let outcome = commit.certification.map(|certification| StoredOutcome {
                    digest: certification.result_digest,
                    result: certification.result,
                    beacon: certification.signature.to_beacon(),
                });
                visit(StoredBlock { block, outcome })?;
            }
            Ok(())
        })?;
        let mut proposals: Vec<_> = proposals.into_values().collect();
        proposals.retain(|block| !executed_heights.contains(&block.height));
        proposals.sort_by_key(|block| block.height);
        proposals.into_iter().try_for_each(|block| visit(StoredBlock { block, outcome: None }))
    }
}
