//! The vault's root, which most operations rewrite. Its size does not depend on the history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use curlew_messages::maintenance::reshare::MIN_REPAIR_GAP;
use curlew_messages::maintenance::{JobId, TOTALS_START};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::interface::ShareTally;
use super::layout::list_partition_directories;
use super::mirror::Mirror;
use super::partition::Partition;
use super::versions::ManifestVersions;
use crate::directory::{Directory, VAULT};
use crate::error::{Corruption, CorruptionKind, Result};

const ROOT_NAME: &str = "root";
/// Above every partition's identifier.
const ROOT_IDENTIFIER: u64 = u64::MAX;

/// A change that a row receives if it is inserted late or again.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum DeferredChange {
    /// Only format version 1 wrote this, and it has no effect.
    RepairKeyState(u8),
    Erase,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Root {
    pub(super) height: u64,
    /// No row below this position has a flow.
    pub(super) flow_start: u64,
    /// The partitions that have a manifest. Any other has no key on disk.
    pub(super) partitions: RangeSet<u64>,
    /// The partitions in which each job may have staged rows.
    pub(super) staged_partitions: BTreeMap<JobId, BTreeSet<u64>>,
    /// By position, for the batches that the intake log may still hold.
    pub(super) deferred_changes: BTreeMap<u64, DeferredChange>,
    /// The positions at which corruption may have destroyed rows, until the ledger knows.
    pub(super) corrupt_positions: RangeSet<u64>,
    /// The scrub continues at this partition.
    pub(super) scrub_partition: u64,
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) tally: ShareTally,
    /// By partition, the durable manifest whose shares `tally` includes. Its manifest may be later.
    pub(super) manifest_versions: ManifestVersions,
    /// An old copy of a manifest lacks the changes from this height on.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) replay_height: Option<u64>,
    /// Whether a release that keeps `tally` has opened the vault.
    #[serde(with = "curlew_messages::codec::since_v3")]
    pub(super) has_tally: bool,
}

impl Root {
    /// Reads the root, or rebuilds it and reports that in `corruption`.
    pub(super) fn open(
        directory: &Directory,
        corruption: &mut Vec<Corruption>,
    ) -> Result<(Mirror, Self)> {
        let path = directory.get_path(VAULT).join(ROOT_NAME);
        let (mirror, copies) = Mirror::open(directory, path, ROOT_IDENTIFIER)?;
        let root = copies.into_iter().next();
        Ok((mirror, root.map_or_else(|| Self::rebuild(directory, corruption), Ok)?))
    }

    /// Returns the root that the partitions imply, and reports the loss of the stored one in `corruption`.
    pub(super) fn rebuild(directory: &Directory, corruption: &mut Vec<Corruption>) -> Result<Self> {
        let mut root = Self::default();
        for index in list_partition_directories(directory)? {
            root.partitions.insert(index..index + 1);
            let manifests = Partition::open(directory, index)?.manifests;
            for job in manifests.iter().flat_map(|it| &it.chunks).filter_map(|chunk| chunk.job) {
                root.staged_partitions.entry(job).or_default().insert(index);
            }
        }
        if !root.partitions.is_empty() {
            // Height 0 would mean a new vault. From height 1, every change is applied again.
            root.height = 1;
            let path = directory.get_path(VAULT).join(ROOT_NAME);
            corruption.push(Corruption { path, kind: CorruptionKind::Root });
        }
        Ok(root)
    }

    /// Returns the first existing partition in `partitions`.
    pub(super) fn find_partition(&self, partitions: Range<u64>) -> Option<u64> {
        let existing = self.partitions.overlapping(&partitions).next()?;
        Some(existing.start.max(partitions.start)).filter(|first| partitions.contains(first))
    }
}

/// Returns the range of the next report: the first of `positions`, with those that follow it closely. It has
/// either transactions or totals.
pub(super) fn cover_corrupt_positions(positions: &RangeSet<u64>) -> Option<Range<u64>> {
    let mut covered = positions.first()?.clone();
    for range in positions.iter().skip(1) {
        let starts_totals = covered.start < TOTALS_START && range.start >= TOTALS_START;
        if starts_totals || range.start - covered.end >= MIN_REPAIR_GAP {
            break;
        }
        covered.end = range.end;
    }
    Some(covered)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn distant_corruption_is_reported_separately() {
        let (distant, totals) = (8 << 20..9 << 20, TOTALS_START..TOTALS_START + 9);
        let mut positions = RangeSet::from_iter([1..5, 900..1000, distant.clone(), totals.clone()]);
        let reports = std::iter::from_fn(|| {
            cover_corrupt_positions(&positions).inspect(|it| positions.remove(it.clone()))
        });
        assert_eq!(Vec::from_iter(reports), [1..1000, distant, totals]);
    }
}
