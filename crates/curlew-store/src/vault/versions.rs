//! The version of each partition's manifest. The root has only the latest changes, and a table that is
//! seldom rewritten has the rest, so that a job writes no more with a long history.

use std::collections::BTreeMap;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::mirror::Mirror;
use super::partition::ManifestVersion;
use crate::directory::{Directory, VAULT};
use crate::error::Result;

const TABLE_NAME: &str = "versions";
/// Above every partition's identifier, and not the root's.
const TABLE_IDENTIFIER: u64 = u64::MAX - 1;

type Versions = BTreeMap<u64, ManifestVersion>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ManifestVersions {
    /// The changes since the table was written.
    #[serde(with = "curlew_messages::codec::since_v3")]
    recent: Versions,
    /// The sum of all partitions' update counts, by which an earlier or later copy of the table differs.
    /// It is `None` until there is a table.
    #[serde(with = "curlew_messages::codec::since_v4")]
    update_count: Option<u64>,
    #[serde(skip)]
    table: Versions,
}

fn open_table(directory: &Directory) -> Result<(Mirror, Vec<Versions>)> {
    Mirror::open(directory, directory.get_path(VAULT).join(TABLE_NAME), TABLE_IDENTIFIER)
}

impl ManifestVersions {
    /// Reads the table of a root with `partitions`, and returns whether it belongs to that root.
    pub(super) fn load_table(
        &mut self,
        directory: &Directory,
        partitions: &RangeSet<u64>,
    ) -> Result<bool> {
        let Some(expected_count) = self.update_count else { return Ok(true) };
        let (mut mirror, copies) = open_table(directory)?;
        let copy_count = copies.len();
        for (copy_index, table) in copies.into_iter().enumerate() {
            self.table = table;
            self.table.retain(|index, _| partitions.contains(index));
            if self.count_updates() == expected_count {
                if copy_index > 0 || copy_count < 2 {
                    mirror.write(directory, &self.table)?;
                }
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn count_updates(&self) -> u64 {
        let unchanged = self.table.iter().filter(|(index, _)| !self.recent.contains_key(index));
        unchanged.chain(&self.recent).map(|(_, version)| version.update_count).sum()
    }

    /// Returns the default for a partition that has had no update.
    pub(super) fn get(&self, index: u64) -> ManifestVersion {
        self.recent.get(&index).or_else(|| self.table.get(&index)).copied().unwrap_or_default()
    }

    pub(super) fn set(&mut self, index: u64, version: ManifestVersion) {
        let previous_count = self.get(index).update_count;
        self.update_count = self.update_count.map(|it| it + version.update_count - previous_count);
        self.recent.insert(index, version);
    }

    /// The stored table keeps the partition, so its creation must [`Self::set`] a version.
    pub(super) fn remove(&mut self, index: u64) {
        self.set(index, ManifestVersion::default());
        self.recent.remove(&index);
        self.table.remove(&index);
    }

    pub(super) fn count_recent(&self) -> usize {
        self.recent.len()
    }

    /// Moves the recent changes to the table. The durable root must have them, so that it gives the same
    /// versions with either table.
    pub(super) fn write_table(&mut self, directory: &Directory) -> Result<()> {
        self.table.append(&mut self.recent);
        self.update_count = Some(self.count_updates());
        open_table(directory)?.0.write(directory, &self.table)
    }
}
