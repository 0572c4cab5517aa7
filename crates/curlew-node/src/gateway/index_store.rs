//! The gateway's index on disk.
//!
//! Every write includes the checkpoint, so each prefix of the store's writes is the index of a
//! prefix of the ledger. The store returns nothing else, and the ledger supplies the remainder.

use std::io;
use std::path::Path;

use curlew_crypto::Digest;
use curlew_disk::{Disk, LabeledDisk};
use curlew_indexer::Coverage;
use curlew_indexer::index::{KeyValueStore, Row, Scan, Table};
use curlew_lsm::{MergeFilter, Store, WriteCallback};
use curlew_messages::codec::Stored;
use curlew_rules::MemberId;
use tracing::warn;

use super::compat::index_v1::remove_version_1_index;

pub(super) struct IndexStore(pub(super) Store);

impl IndexStore {
    /// Opens the index of `member`, without the files from the first missing or corrupt one on.
    pub(super) fn open(directory: &Path, origin: Digest, member: MemberId) -> io::Result<Self> {
        let (mut store, unusable_paths) = Store::open(vec![directory.into()], origin)?;
        for path in unusable_paths {
            warn!(?path, "the file is corrupt or follows a gap; rebuilding it from the ledger");
            LabeledDisk.remove_file(&path)?;
        }
        remove_version_1_index(directory)?;
        store.open_write_log()?;
        store.set_merge_thread_initializer(super::storage::lower_background_priority);
        store.set_merge_filter(MergeFilter {
            marker: (Table::Progress as u8, Coverage::KEY),
            create_predicate: Box::new(move |value| {
                let coverage = Coverage::from_stored(&value).unwrap_or_default();
                Box::new(move |table, value| coverage.needs_row(member, table, value))
            }),
        });
        Ok(Self(store))
    }
}

impl KeyValueStore for IndexStore {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.get(table as u8, key)?.map(Vec::from))
    }

    fn prefetch(&self, table: Table, key: &[u8]) -> io::Result<()> {
        self.0.prefetch(table as u8, key)
    }

    fn prefetch_absence(&self, table: Table, key: &[u8]) -> bool {
        self.0.prefetch_absence(table as u8, key)
    }

    fn scan(&self, table: Table, first_key: &[u8]) -> Scan<'_> {
        Box::new(
            self.0
                .scan_entries(table as u8, first_key)
                .map(|entry| entry.map(|(key, value)| (key.into(), value.into()))),
        )
    }

    fn write(&self, rows: Vec<Row>) -> io::Result<()> {
        self.0.write(rows.into_iter().map(|(table, key, value)| (table as u8, key, value)));
        Ok(())
    }

    fn request_flush(&self) -> u64 {
        self.0.request_flush()
    }

    fn request_log_write(&self, callback: WriteCallback) -> Option<std::time::Duration> {
        self.0.request_log_write(callback)
    }

    fn get_durable_version(&self) -> u64 {
        self.0.get_flush_count()
    }

    fn is_buffer_full(&self) -> bool {
        self.0.is_buffer_full()
    }
}

#[cfg(test)]
mod tests {
    use curlew_indexer::index::BatchRecord;
    use curlew_messages::segment::{
        BatchResult, BlobId, CertifiedSegment, Floor, OrderingBlock, SegmentHeader, SettledBatch,
    };

    use super::*;

    const DIGEST: Digest = Digest([0; 32]);

    /// Returns the row of a batch of one payment. Members 0 and 1 alternate.
    fn create_batch_row(position: u64) -> Row {
        let (suspended, member) = (Vec::new(), MemberId(position as u8 % 2));
        let block = OrderingBlock {
            time: None,
            height: 1,
            policy_version: 1,
            roster_version: 0,
            suspended,
            beacon: DIGEST,
        };
        let result = BatchResult::create_passed(1);
        let batch =
            SettledBatch { first_position: position, size: 1, member, block, lane: 0, result };
        (Table::Batches, position.to_be_bytes().into(), BatchRecord::from(batch).to_stored())
    }

    fn create_coverage_row(position: u64) -> Row {
        let floor = Floor { height: 1, position };
        let header = SegmentHeader {
            index: 0,
            previous: None,
            last_height: 1,
            next_position: position,
            max_floor: floor,
            content_digest: DIGEST,
            tree_root: BlobId { segment: 0, index: 0, digest: DIGEST },
            accumulator_root: DIGEST,
        };
        let coverage =
            Coverage { latest: Some(CertifiedSegment { header, floor }), ..Coverage::default() };
        (Table::Progress, Coverage::KEY.into(), coverage.to_stored())
    }

    #[test]
    fn merge_drops_only_batches_of_other_members_below_a_floor_in_its_inputs() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = IndexStore::open(directory.path(), DIGEST, MemberId(1)).unwrap();
        let mut merge_batches = |positions: std::ops::Range<u64>| {
            for position in positions {
                store.write(vec![create_batch_row(position)]).unwrap();
                store.0.flush().unwrap();
            }
            store.write(vec![create_coverage_row(6)]).unwrap();
            store.0.compact().unwrap();
            let rows = store.scan(Table::Batches, &[]).take(5);
            Vec::from_iter(rows.map(|row| row.unwrap().0[7]))
        };
        // A crash could still lose the floor.
        assert_eq!(merge_batches(1..9), [1, 2, 3, 4, 5]);
        assert_eq!(merge_batches(9..40), [1, 3, 5, 6, 7]);
    }
}
