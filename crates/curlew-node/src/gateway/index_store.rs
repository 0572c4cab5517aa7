//! The gateway's index on disk, in an LSM tree behind a write buffer.
//!
//! A batch's row changes with each of several blocks, so the buffer keeps only its last version.
//! Payment rows bypass the tree's memtable, in which each insertion and each lookup of a new payment
//! costs some twenty cache misses. They go to a log and a hash table, and later from the log
//! straight into a sorted table. See journal/gateway-cost.md.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use curlew_crypto::Secret;
use curlew_protocol::codec;
use curlew_protocol::gateway::index::{KeyValueStore, Row, Table};
use fjall::config::PartitioningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable, Slice};
use foldhash::HashMap;
use parking_lot::Mutex;
use serde_bytes::Bytes;
use tracing::warn;

const CACHE_BYTES: u64 = 32 << 20;
/// Every gateway indexes the same batches. With equal memtables, those that share a disk would all
/// write their tables in the same second, so each draws a size between half of this and this.
const MAX_MEMTABLE_BYTES: u64 = 8 << 20;
/// The journal is replayed at each start; this is the least that the library allows.
const JOURNAL_BYTES: u64 = 64 << 20;
/// A killed process loses the writes of this long.
const FLUSH_INTERVAL: Duration = Duration::from_millis(500);
/// A write that takes the buffer beyond this many rows waits for a flush.
const MAX_BUFFERED_ROW_COUNT: usize = 65_536;
/// The number of payments in the log from which a flush moves them to a sorted table.
const MAX_LOGGED_PAYMENT_COUNT: usize = 100_000;

/// The rows that the tree's keyspaces lack.
#[derive(Default)]
struct Buffer {
    /// The rows since the last flush, other than payments. A scan keeps its own reference.
    rows: Arc<BTreeMap<(Table, Slice), Slice>>,
    /// The payments since the last flush, in the order of their writes.
    unlogged_payments: Vec<(Slice, Slice)>,
    /// Those, and the payments in the log.
    recent_payments: HashMap<Slice, Slice>,
}

pub(super) struct IndexStore {
    database: Database,
    /// In the order of [`Table`].
    keyspaces: [Keyspace; 8],
    /// The payments of each flush, by a big-endian sequence number.
    payment_log: Keyspace,
    buffer: Mutex<Buffer>,
    /// The number of rows in `payment_log`. It is locked throughout a flush.
    log_length: Mutex<u64>,
}

impl IndexStore {
    /// Opens the index. A damaged one is deleted, because the ledger holds all its content.
    pub(super) fn open(directory: &Path) -> anyhow::Result<Self> {
        match Self::open_database(directory) {
            Err(fjall::Error::Locked) => {
                anyhow::bail!("another process uses {}", directory.display())
            }
            Err(error) if directory.exists() => {
                warn!(%error, "cannot open the index; rebuilding it from the ledger");
                std::fs::remove_dir_all(directory)?;
                Ok(Self::open_database(directory)?)
            }
            result => Ok(result?),
        }
    }

    fn open_database(directory: &Path) -> fjall::Result<Self> {
        let database = Database::builder(directory)
            .cache_size(CACHE_BYTES)
            .max_journaling_size(JOURNAL_BYTES)
            .worker_threads(1)
            .open()?;
        let open_keyspace = |name| database.keyspace(name, create_options);
        let keyspaces = [
            open_keyspace("progress")?,
            open_keyspace("batches")?,
            open_keyspace("payments")?,
            open_keyspace("statements")?,
            open_keyspace("days")?,
            open_keyspace("reaudits")?,
            open_keyspace("moves")?,
            open_keyspace("losses")?,
        ];
        let payment_log = open_keyspace("payment-log")?;
        let recent_payments = read_payment_log(&payment_log)?;
        let buffer = Mutex::new(Buffer { recent_payments, ..Buffer::default() });
        let log_length = Mutex::new(payment_log.len()? as u64);
        Ok(Self { database, keyspaces, payment_log, buffer, log_length })
    }

    /// Flushes the buffer at intervals, until that fails. It syncs although the index is a cache: the
    /// kernel would write half a minute of it at once, which stalls other commits on the same disk.
    pub(super) async fn flush_periodically(self: Arc<Self>) -> io::Error {
        loop {
            tokio::time::sleep(FLUSH_INTERVAL).await;
            let store = self.clone();
            let flush = move || {
                store.flush()?;
                store.database.persist(PersistMode::SyncData).map_err(convert_error)
            };
            let result = tokio::task::spawn_blocking(flush).await;
            if let Err(error) = result.map_err(io::Error::from).flatten() {
                return error;
            }
        }
    }

    /// Passes every write so far to the operating system, atomically.
    pub(super) fn flush(&self) -> io::Result<()> {
        let mut log_length = self.log_length.lock();
        // The buffer is not locked during the commit, which can wait for the disk.
        let mut buffer = self.buffer.lock();
        let (rows, payments) = (buffer.rows.clone(), std::mem::take(&mut buffer.unlogged_payments));
        drop(buffer);
        let mut batch = self.database.batch();
        for ((table, key), value) in rows.iter() {
            batch.insert(&self.keyspaces[*table as usize], key.clone(), value.clone());
        }
        if !payments.is_empty() {
            let pairs = payments.iter().map(|(key, row)| [key, row].map(|it| Bytes::new(it)));
            let record = codec::encode(&pairs.collect::<Vec<_>>());
            batch.insert(&self.payment_log, log_length.to_be_bytes(), record);
            *log_length += 1;
        }
        batch.commit().map_err(convert_error)?;
        let mut buffer = self.buffer.lock();
        let later_rows = buffer.rows.iter().filter(|&(key, value)| rows.get(key) != Some(value));
        buffer.rows =
            Arc::new(later_rows.map(|(key, value)| (key.clone(), value.clone())).collect());
        if buffer.recent_payments.len() >= MAX_LOGGED_PAYMENT_COUNT {
            drop(buffer);
            self.ingest_payment_log(&mut log_length).map_err(convert_error)?;
        }
        Ok(())
    }

    /// Moves the logged payments to a sorted table. After a crash in between, both have them.
    fn ingest_payment_log(&self, log_length: &mut u64) -> fjall::Result<()> {
        // A table is durable at once. It must not outlive the batches that its payments point to,
        // or the removal of an earlier log, which would hide it.
        self.database.persist(PersistMode::SyncData)?;
        let mut payments = Vec::from_iter(read_payment_log(&self.payment_log)?);
        payments.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        let mut ingestion = self.keyspaces[Table::Payments as usize].start_ingestion()?;
        payments.into_iter().try_for_each(|(key, row)| ingestion.write(key, row))?;
        ingestion.finish()?;
        let mut batch = self.database.batch();
        (0..*log_length).for_each(|number| batch.remove(&self.payment_log, number.to_be_bytes()));
        batch.commit()?;
        *log_length = 0;
        let mut buffer = self.buffer.lock();
        let unlogged = buffer.unlogged_payments.iter().cloned().collect();
        let ingested = std::mem::replace(&mut buffer.recent_payments, unlogged);
        // Freeing the rows takes milliseconds, which no lookup should wait for.
        drop(buffer);
        drop(ingested);
        Ok(())
    }
}

/// Returns the latest row of each payment in `log`.
fn read_payment_log(log: &Keyspace) -> fjall::Result<HashMap<Slice, Slice>> {
    let mut payments = HashMap::default();
    for record in log.iter() {
        let record = record.value()?;
        let rows: Vec<[&[u8]; 2]> = codec::decode(&record)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        payments.extend(rows.into_iter().map(|[key, row]| (key.into(), row.into())));
    }
    Ok(payments)
}

/// Every new payment looks up a key that is absent. A table's whole filter soon outgrows what the
/// cache admits and would be read again for each lookup, so filters and indexes are partitioned.
fn create_options() -> KeyspaceCreateOptions {
    let random_byte = u64::from(Secret::generate().expose()[0]);
    KeyspaceCreateOptions::default()
        .max_memtable_size(MAX_MEMTABLE_BYTES - MAX_MEMTABLE_BYTES / 512 * random_byte)
        .filter_block_partitioning_policy(PartitioningPolicy::all(true))
        .index_block_partitioning_policy(PartitioningPolicy::all(true))
}

impl KeyValueStore for IndexStore {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        let buffered = match table {
            Table::Payments => self.buffer.lock().recent_payments.get(key).cloned(),
            _ => self.buffer.lock().rows.get(&(table, key.into())).cloned(),
        };
        // A row leaves the buffer only after the tree has it.
        let value = match buffered {
            None => self.keyspaces[table as usize].get(key).map_err(convert_error)?,
            buffered => buffered,
        };
        Ok(value.map(|value| value.to_vec()))
    }

    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
    ) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        let buffer = self.buffer.lock();
        let stored = self.database.snapshot().range(&self.keyspaces[table as usize], first_key..);
        let buffered = buffer.rows.clone();
        drop(buffer);
        let mut stored = stored.map(|row| row.into_inner().map_err(convert_error)).peekable();
        let mut start = Bound::Included((table, Slice::from(first_key)));
        Box::new(std::iter::from_fn(move || {
            let next = buffered.range((start.as_ref(), Bound::Unbounded)).next();
            let next = next.filter(|((row_table, _), _)| *row_table == table);
            let precedes = |key: &Slice| next.is_none_or(|((_, next_key), _)| key < next_key);
            if let Some(row) = stored.next_if(|row| row.as_ref().map_or(true, |it| precedes(&it.0)))
            {
                return Some(row.map(|(_, value)| value.to_vec()));
            }
            let (key, value) = next?;
            stored.next_if(|row| row.as_ref().is_ok_and(|replaced| replaced.0 == key.1));
            start = Bound::Excluded(key.clone());
            Some(Ok(value.to_vec()))
        }))
    }

    fn write(&self, rows: Vec<Row>) -> io::Result<()> {
        let mut buffer = self.buffer.lock();
        for (table, key, value) in rows {
            let (key, value) = (Slice::from(key), Slice::from(value));
            if table == Table::Payments {
                buffer.unlogged_payments.push((key.clone(), value.clone()));
                buffer.recent_payments.insert(key, value);
            } else {
                Arc::make_mut(&mut buffer.rows).insert((table, key), value);
            }
        }
        let row_count = buffer.rows.len() + buffer.unlogged_payments.len();
        drop(buffer);
        if row_count > MAX_BUFFERED_ROW_COUNT { self.flush() } else { Ok(()) }
    }
}

/// Failures other than the operating system's mean that stored data is damaged.
fn convert_error(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => error,
        fjall::Error::Poisoned => io::Error::other(error),
        _ => io::Error::new(io::ErrorKind::InvalidData, error),
    }
}

#[cfg(test)]
mod tests {
    use curlew_crypto::Digest;

    use super::*;

    fn create_key(index: u32) -> Vec<u8> {
        Digest::compute("test", index.to_le_bytes()).0[..16].to_vec()
    }

    #[test]
    fn scan_merges_the_buffer_with_the_tree_and_ignores_later_writes() {
        let directory = tempfile::tempdir().unwrap();
        let store = IndexStore::open(directory.path()).unwrap();
        let write = |table, keys: &[u8], version: u8| {
            let rows = keys.iter().map(|&key| (table, vec![key], vec![key, version]));
            store.write(rows.collect()).unwrap();
        };
        write(Table::Batches, &[1, 2, 4, 6], 0);
        store.flush().unwrap();
        write(Table::Batches, &[0, 3, 4, 7], 1);
        write(Table::Days, &[5], 1);
        let scan = store.scan(Table::Batches, &[2]);
        write(Table::Batches, &[5, 6], 2);
        store.flush().unwrap();
        assert!(scan.map(Result::unwrap).eq([[2, 0], [3, 1], [4, 1], [6, 0], [7, 1]]));
        assert_eq!(store.get(Table::Batches, &[6]).unwrap(), Some(vec![6, 2]));
    }

    #[test]
    fn write_during_a_flush_is_neither_hidden_nor_lost() {
        let directory = tempfile::tempdir().unwrap();
        let store = IndexStore::open(directory.path()).unwrap();
        let tables = [Table::Batches, Table::Payments];
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for version in 0..5000_u32 {
                    let value = version.to_le_bytes().to_vec();
                    store
                        .write(tables.map(|table| (table, vec![1], value.clone())).into())
                        .unwrap();
                    for table in tables {
                        assert_eq!(store.get(table, &[1]).unwrap().as_ref(), Some(&value));
                    }
                    assert!(store.scan(Table::Batches, &[]).map(Result::unwrap).eq([value]));
                }
            });
            while !writer.is_finished() {
                store.flush().unwrap();
            }
        });
        store.flush().unwrap();
        drop(store);
        let store = IndexStore::open(directory.path()).unwrap();
        for table in tables {
            assert_eq!(store.get(table, &[1]).unwrap(), Some(4999_u32.to_le_bytes().to_vec()));
        }
    }

    #[test]
    fn latest_flushed_payment_row_survives_ingestions_and_restarts() {
        let directory = tempfile::tempdir().unwrap();
        let full_count = MAX_LOGGED_PAYMENT_COUNT as u32;
        for (version, count) in (0..).zip([full_count, 10, 20, full_count, 10]) {
            let store = IndexStore::open(directory.path()).unwrap();
            let write = |count, version| {
                let rows = (0..count).map(|it| (Table::Payments, create_key(it), vec![version]));
                store.write(rows.collect()).unwrap();
            };
            let get = |index| store.get(Table::Payments, &create_key(index)).unwrap();
            assert_eq!(get(0), u8::checked_sub(version, 1).map(|previous| vec![previous]));
            write(count, version);
            store.flush().unwrap();
            assert_eq!([get(0), get(count - 1)], [Some(vec![version]), Some(vec![version])]);
            assert!(get(full_count - 1).is_some() && get(full_count).is_none());
            write(1, u8::MAX);
            assert_eq!(get(0), Some(vec![u8::MAX]));
        }
    }

    #[cfg(target_os = "linux")]
    fn count_read_bytes() -> u64 {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        counters.split_whitespace().nth(1).unwrap().parse().unwrap()
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn lookup_of_a_new_payment_reads_little_of_a_large_index() {
        let directory = tempfile::tempdir().unwrap();
        let store = IndexStore::open(directory.path()).unwrap();
        for first_index in (0..1_000_000).step_by(10_000) {
            let indices = first_index..first_index + 10_000;
            store
                .write(
                    indices
                        .map(|index| (Table::Payments, create_key(index), vec![0; 40]))
                        .collect(),
                )
                .unwrap();
        }
        let previous_bytes = count_read_bytes();
        for index in 1_000_000..1_002_000 {
            assert_eq!(store.get(Table::Payments, &create_key(index)).unwrap(), None);
        }
        let bytes_per_lookup = (count_read_bytes() - previous_bytes) / 2000;
        assert!(bytes_per_lookup < 16 << 10, "{bytes_per_lookup} bytes per lookup");
    }
}
