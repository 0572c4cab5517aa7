//! The content of a snapshot, and when and how the executor makes its work durable.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Digest;
use serde::{Deserialize, Serialize};
use tokio::task::JoinHandle;

use super::membership::MembershipState;
use crate::block::Block;
use crate::node::{BeaconSetup, Node};
use crate::storage::StoredSnapshot;

/// Entry bytes after which a snapshot is taken early, which bounds the work of a restart.
const SNAPSHOT_INTERVAL_BYTES: usize = 128 << 20;

/// The last executed block. The block that ends an epoch counts as view 0 of the next.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Position {
    pub height: u64,
    pub epoch: u64,
    pub view: u64,
    pub block_digest: Digest,
    pub commit_digest: Digest,
}

/// The payload of a snapshot.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    pub(super) position: Position,
    pub setup: BeaconSetup,
    pub(super) membership: MembershipState,
    pub state: Bytes,
}

/// Writes snapshots and syncs the archive in the background.
#[derive(Default)]
pub struct Writer {
    /// Blocks and entry bytes since the last snapshot. They depend only on the chain, so every node
    /// takes its snapshots at the same heights.
    since_snapshot: (u64, usize),
    snapshot_write: Option<JoinHandle<io::Result<()>>>,
    archive_sync: Option<JoinHandle<io::Result<()>>>,
}

impl Writer {
    pub fn count_block(&mut self, block: &Block) {
        self.since_snapshot.0 += 1;
        self.since_snapshot.1 += block.count_entry_bytes();
    }

    pub fn is_snapshot_due(&self, node: &Node) -> bool {
        self.since_snapshot.0 >= node.config.snapshot_interval_blocks
            || self.since_snapshot.1 >= SNAPSHOT_INTERVAL_BYTES
    }

    /// Syncs the archive, unless the previous sync is still running.
    pub async fn start_archive_sync(&mut self, node: &Arc<Node>) -> io::Result<()> {
        if let Some(finished_sync) = self.archive_sync.take_if(|sync| sync.is_finished()) {
            finished_sync.await??;
        }
        let node = node.clone();
        self.archive_sync
            .get_or_insert_with(|| tokio::task::spawn_blocking(move || node.archive.sync_all()));
        Ok(())
    }

    /// Counts the blocks until the next snapshot from the last executed one.
    pub fn reset_interval(&mut self) {
        self.since_snapshot = (0, 0);
    }

    /// Writes `snapshot` after the previous one. Cancel safe.
    pub async fn write_snapshot(
        &mut self,
        node: &Arc<Node>,
        StoredSnapshot { height, scan_start, payload }: StoredSnapshot,
    ) -> io::Result<()> {
        if let Some(previous_write) = &mut self.snapshot_write {
            previous_write.await??;
        }
        let node = node.clone();
        self.snapshot_write = Some(tokio::task::spawn_blocking(move || {
            // Nothing below a snapshot is replayed, so its history must be durable first.
            node.archive.sync_all()?;
            node.snapshots.write(height, scan_start, &payload)
        }));
        Ok(())
    }
}
