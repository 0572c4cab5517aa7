//! The sizes of partitions, chunks and files, and their paths.

use std::ops::Range;
use std::path::PathBuf;

use super::key_tree::MAX_LEAF_COUNT;
use crate::directory::{Directory, VAULT};
use crate::error::Result;

const PARTITIONS_PER_DIRECTORY: u64 = 1024;

/// Tests use smaller values.
#[derive(Clone)]
pub(crate) struct Layout {
    /// A partition has `2^partition_bits` positions. This one is part of the stored format.
    pub(crate) partition_bits: u32,
    /// A chunk below the start is *small*, and is merged later. None exceeds the end.
    pub(crate) chunk_rows: Range<usize>,
    /// The number of small chunks that are merged if they have no flows. Four times as many are
    /// merged with their flows.
    pub(crate) merged_chunk_count: usize,
    /// The length at which a data file is closed, by lifetime: short, then long.
    pub(crate) file_bytes: [u64; 2],
    /// A file with less garbage is not compacted.
    pub(crate) min_garbage_bytes: u64,
    /// The most manifest versions that the root keeps itself.
    pub(crate) max_recent_version_count: usize,
}

impl Layout {
    pub(crate) const DEFAULT: Self = Self {
        partition_bits: 20,
        chunk_rows: 512..MAX_LEAF_COUNT,
        merged_chunk_count: 16,
        file_bytes: [4 << 20, 32 << 20],
        min_garbage_bytes: 256 << 10,
        max_recent_version_count: 256,
    };

    pub(super) fn get_partition(&self, position: u64) -> u64 {
        position >> self.partition_bits
    }

    /// The partitions that have a position in `positions`.
    pub(super) fn get_partitions(&self, positions: &Range<u64>) -> Range<u64> {
        if positions.is_empty() {
            return 0..0;
        }
        self.get_partition(positions.start)..self.get_partition(positions.end - 1) + 1
    }

    pub(super) fn get_positions(&self, partition: u64) -> Range<u64> {
        let start = partition << self.partition_bits;
        start..start.saturating_add(1 << self.partition_bits)
    }
}

pub(super) fn get_partition_path(directory: &Directory, partition: u64) -> PathBuf {
    let group = partition / PARTITIONS_PER_DIRECTORY;
    directory.get_path(VAULT).join(format!("{group:04}/{partition:07}"))
}

/// Returns the partitions that have a directory.
pub(super) fn list_partition_directories(directory: &Directory) -> Result<Vec<u64>> {
    let parse_number = |name: &str| name.parse::<u64>().ok();
    let groups = directory.list_files(VAULT, |name| parse_number(name).map(|_| name.to_owned()))?;
    let list_group = |group| directory.list_files(&format!("{VAULT}/{group}"), parse_number);
    Ok(groups.iter().map(list_group).collect::<Result<Vec<_>>>()?.concat())
}
