//! The gateway's index on disk.
//!
//! Every write includes the checkpoint, so each prefix of the store's flushes is the index of a
//! prefix of the ledger. The store returns nothing else, and the ledger supplies the remainder.

use std::path::Path;
use std::{fs, io};

use curlew_crypto::Digest;
use curlew_indexer::Coverage;
use curlew_indexer::index::{KeyValueStore, Row, Scan, Table};
use curlew_lsm::{MergeFilter, Store};
use curlew_messages::codec::Stored;
use curlew_rules::MemberId;
use tracing::warn;

pub(super) struct IndexStore(pub(super) Store);

impl IndexStore {
    /// Opens the index of `member`, without the files from the first missing or corrupt one on.
    pub(super) fn open(directory: &Path, origin: Digest, member: MemberId) -> io::Result<Self> {
        let (mut store, unusable_paths) = Store::open(vec![directory.into()], origin)?;
        for path in unusable_paths {
            warn!(?path, "the file is corrupt or follows a gap; rebuilding it from the ledger");
            fs::remove_file(path)?;
        }
        remove_version_1_index(directory)?;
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

    fn is_buffer_full(&self) -> bool {
        self.0.is_buffer_full()
    }
}

/// Removes the database of format version 1, whose content cannot be verified.
fn remove_version_1_index(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.ends_with("keyspaces") {
            fs::remove_dir_all(path)?;
        } else if path.extension().is_some_and(|extension| extension == "jnl")
            || ["lock", "version"].iter().any(|name| path.ends_with(name))
        {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}
