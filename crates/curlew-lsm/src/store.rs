//! The store's write buffer, reads and flushes.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_disk::ignore_missing;
use parking_lot::{Condvar, Mutex};
use quick_cache::OptionsBuilder;
use quick_cache::sync::Cache;
use smallvec::SmallVec;

use crate::Entry;
use crate::error::{Corruption, add_path, as_corruption};
use crate::filter::hash_key;
use crate::footer::Version;
use crate::merge::merge_entries;
use crate::page::Pointer;
use crate::recovery::{DirectoryLock, lock_directory, recover_runs};
use crate::run::{Cursor, PageCache, PageWeighter, Run};
use crate::write_log::{WriteLog, create_log_file};
use crate::writer::write_run;

const PAGE_CACHE_BYTES: u64 = 64 << 20;
const PREFETCH_CACHE_CAPACITY: usize = 1 << 16;
/// A buffer of this size is flushed before its interval ends.
pub(crate) const FLUSH_BYTES: usize = 4 << 20;
/// See [`Store::is_buffer_full`].
const MAX_BUFFER_BYTES: usize = 8 * FLUSH_BYTES;

/// A table, followed by a key of that table.
type Key = SmallVec<[u8; 24]>;

/// Unflushed entries by table. A write copies a table that a scan refers to.
type Buffer = BTreeMap<u8, Arc<BufferedTable>>;
type BufferedTable = BTreeMap<Key, Vec<u8>>;

/// Its lock is never held during I/O.
#[derive(Default)]
pub(crate) struct State {
    /// Oldest first.
    pub(crate) runs: Arc<Vec<Arc<Run>>>,
    /// The entries of the flush in progress, or of one that failed.
    flushing: Buffer,
    buffer: Buffer,
    pub(crate) buffer_bytes: usize,
    /// The sum of `buffer_bytes` at each flush since the opening.
    pub(crate) flushed_bytes: u64,
    pub(crate) is_flush_requested: bool,
    /// The first failure of a merge, or corruption that a read found.
    pub(crate) failure: Option<io::Error>,
}

impl State {
    /// Returns the bytes that were written since the opening, without those replaced in the buffer.
    pub(crate) fn count_written_bytes(&self) -> u64 {
        self.flushed_bytes + self.buffer_bytes as u64
    }

    /// Returns the unflushed entries of `table`, oldest first.
    fn list_buffers(&self, table: u8) -> impl DoubleEndedIterator<Item = &Arc<BufferedTable>> {
        [&self.flushing, &self.buffer].into_iter().filter_map(move |buffer| buffer.get(&table))
    }
}

/// Whether the row of a table with a value is still needed.
pub type RowPredicate = Box<dyn Fn(u8, &[u8]) -> bool>;

/// Lets merges drop rows. An older value of a dropped row can reappear until its run is merged too.
pub struct MergeFilter {
    /// The table and the key of the row that says what is no longer needed. A merge reads it from its
    /// own inputs, so each prefix of the runs has all the rows that its own value of it needs.
    pub marker: (u8, &'static [u8]),
    /// Returns the predicate for a value of that row.
    pub create_predicate: Box<dyn Fn(Bytes) -> RowPredicate + Send + Sync>,
}

/// Up to 256 tables of ordered keys, which any thread can read and write.
pub struct Store {
    pub(crate) directories: Vec<PathBuf>,
    pub(crate) state: Mutex<State>,
    /// Wakes the maintenance.
    pub(crate) state_changed: Condvar,
    pub(crate) is_stopping: std::sync::atomic::AtomicBool,
    /// The durable version, or the error of a failed flush. It is locked throughout a flush.
    version: Mutex<Result<Version, String>>,
    /// That of the buffer. It is locked before `state`, so that it has the writes in their order.
    pub(crate) write_log: Mutex<Option<WriteLog>>,
    pages: PageCache,
    /// The value or absence of a key in the runs, with the flush count at which it was read.
    prefetched: Cache<Key, (u64, Option<Bytes>)>,
    pub(crate) merge_filter: Option<MergeFilter>,
    pub(crate) initialize_merge_thread: fn(),
    _directory_locks: Vec<DirectoryLock>,
}

impl Store {
    /// Opens the longest prefix of the flushes that `directories` hold together, and completes each
    /// directory's copy of it. Runs that were written under another `origin` do not count.
    ///
    /// It also returns the files that are corrupt or follow a gap, for the caller to remove or
    /// rename. A loss of the latest runs from every directory leaves no such file.
    pub fn open(directories: Vec<PathBuf>, origin: Digest) -> io::Result<(Self, Vec<PathBuf>)> {
        let locks = directories.iter().map(|path| lock_directory(path).map_err(add_path(path)));
        let _directory_locks = locks.collect::<Result<_, _>>()?;
        let origin = Version { flush_count: 0, digest: origin };
        let (runs, unusable_paths) = recover_runs(&directories, origin)?;
        let version = runs.last().map_or(origin, |run| run.footer.end);
        let runs = Arc::new(runs.into_iter().map(Arc::new).collect());
        // A prefetched entry is read once, so it must survive in the cache's queue of new entries.
        let prefetch_options = OptionsBuilder::new()
            .estimated_items_capacity(PREFETCH_CACHE_CAPACITY)
            .weight_capacity(PREFETCH_CACHE_CAPACITY as u64)
            .hot_allocation(0.1)
            .build()
            .expect("the cache options are valid");
        let (weighter, hasher, lifecycle) = Default::default();
        let store = Self {
            directories,
            state: Mutex::new(State { runs, ..State::default() }),
            state_changed: Condvar::new(),
            is_stopping: false.into(),
            version: Mutex::new(Ok(version)),
            write_log: Mutex::default(),
            pages: Cache::with_weighter(1 << 14, PAGE_CACHE_BYTES, PageWeighter),
            prefetched: Cache::with_options(prefetch_options, weighter, hasher, lifecycle),
            merge_filter: None,
            initialize_merge_thread: || {},
            _directory_locks,
        };
        Ok((store, unusable_paths))
    }

    /// Sets the filter of later merges.
    pub fn set_merge_filter(&mut self, filter: MergeFilter) {
        self.merge_filter = Some(filter);
    }

    /// Sets a function that each merge's thread calls first, for instance to lower its priority.
    pub fn set_merge_thread_initializer(&mut self, initialize: fn()) {
        self.initialize_merge_thread = initialize;
    }

    /// Returns the predicate of the rows that a merge of `inputs` keeps, unless it keeps all.
    pub(crate) fn create_merge_predicate(
        &self,
        inputs: &[Arc<Run>],
    ) -> io::Result<Option<RowPredicate>> {
        let Some(filter) = &self.merge_filter else { return Ok(None) };
        let value =
            self.search_runs(inputs, &build_key(filter.marker.0, filter.marker.1), (0, None))?;
        Ok(value.map(&filter.create_predicate))
    }

    /// Returns the value of `key` in `table`.
    pub fn get(&self, table: u8, key: &[u8]) -> io::Result<Option<Bytes>> {
        let key = build_key(table, key);
        let state = self.state.lock();
        if let Some(value) = state.list_buffers(table).rev().find_map(|buffer| buffer.get(&key)) {
            return Ok(Some(Bytes::copy_from_slice(value)));
        }
        let runs = state.runs.clone();
        drop(state);
        self.search_runs(&runs, &key, self.prefetched.get(&key).unwrap_or_default())
    }

    /// Searches the runs for `key` now, so that a [`Self::get`] soon afterwards searches only what
    /// was written in between.
    pub fn prefetch(&self, table: u8, key: &[u8]) -> io::Result<()> {
        let (key, runs) = (build_key(table, key), self.state.lock().runs.clone());
        let flush_count = count_flushes(&runs);
        let value = self.search_runs(&runs, &key, (0, None))?;
        self.prefetched.insert(key, (flush_count, value));
        Ok(())
    }

    /// Like [`Self::prefetch`], if the cached pages show that `table` lacks `key`. Returns whether they do.
    /// It performs no I/O.
    pub fn prefetch_absence(&self, table: u8, key: &[u8]) -> bool {
        let (key, state) = (build_key(table, key), self.state.lock());
        if state.list_buffers(table).any(|buffer| buffer.contains_key(&key)) {
            return false;
        }
        let (runs, key_hash) = (state.runs.clone(), hash_key(&key));
        drop(state);
        let get_page = |pointer: Pointer| self.pages.get(&pointer.digest).ok_or(());
        let is_absent = runs.iter().all(|run| run.get_value(&key, key_hash, get_page) == Ok(None));
        if is_absent {
            self.prefetched.insert(key, (count_flushes(&runs), None));
        }
        is_absent
    }

    /// Returns the values of `table` from `first_key` on, in ascending order of key and without
    /// later writes. It ends after an error.
    pub fn scan<'a>(
        &'a self,
        table: u8,
        first_key: &[u8],
    ) -> impl Iterator<Item = io::Result<Bytes>> + use<'a> {
        self.scan_entries(table, first_key).map(|entry| Ok(entry?.1))
    }

    /// Like [`Self::scan`], with the key of each value.
    pub fn scan_entries<'a>(
        &'a self,
        table: u8,
        first_key: &[u8],
    ) -> impl Iterator<Item = io::Result<(Bytes, Bytes)>> + use<'a> {
        type Source<'a> = Box<dyn Iterator<Item = io::Result<Entry>> + 'a>;
        let first_key = build_key(table, first_key);
        let state = self.state.lock();
        let runs = state.runs.iter().map(|run| -> Source {
            Box::new(Cursor::new(run.clone(), Some(&self.pages), first_key.to_vec().into()))
        });
        let buffers = (state.list_buffers(table))
            .map(|buffer| -> Source { Box::new(scan_buffer(buffer.clone(), first_key.clone())) });
        let sources: Vec<_> = runs.chain(buffers).collect();
        merge_entries(sources.into_iter()).map_while(move |entry| match entry {
            Ok((key, value)) => (key[0] == table).then(|| Ok((key.slice(1..), value))),
            Err(error) => Some(Err(self.report_corruption(error))),
        })
    }

    /// Atomically inserts `rows` of a table, a key and a value. It performs no I/O.
    pub fn write(&self, rows: impl IntoIterator<Item = (u8, Vec<u8>, Vec<u8>)>) {
        let (rows, mut write_log) = (Vec::from_iter(rows), self.write_log.lock());
        if let Some(log) = write_log.as_mut().filter(|_| !rows.is_empty()) {
            log.append_rows(&rows);
        }
        let mut state = self.state.lock();
        for (table, key, value) in rows {
            state.buffer_bytes += key.len() + value.len();
            let entries = Arc::make_mut(state.buffer.entry(table).or_default());
            if let Some(replaced) = entries.insert(build_key(table, &key), value) {
                state.buffer_bytes -= key.len() + replaced.len();
            }
        }
        if state.buffer_bytes >= FLUSH_BYTES {
            self.state_changed.notify_one();
        }
    }

    /// Makes [`Self::run_maintenance`] flush every earlier write at once, and returns the
    /// [`Self::get_flush_count`] from which they are durable. It performs no I/O.
    pub fn request_flush(&self) -> u64 {
        let mut state = self.state.lock();
        state.is_flush_requested = true;
        self.state_changed.notify_one();
        let buffers = [&state.flushing, &state.buffer];
        count_flushes(&state.runs) + buffers.iter().filter(|it| !it.is_empty()).count() as u64
    }

    /// Returns the number of completed flushes.
    pub fn get_flush_count(&self) -> u64 {
        count_flushes(&self.state.lock().runs)
    }

    /// Whether flushes have fallen so far behind that the caller must defer its writes.
    pub fn is_buffer_full(&self) -> bool {
        self.state.lock().buffer_bytes >= MAX_BUFFER_BYTES
    }

    /// Makes every earlier write durable in every directory. Concurrent callers share a flush.
    pub fn flush(&self) -> io::Result<()> {
        let mut version = self.version.lock();
        let start = version.clone().map_err(io::Error::other)?;
        if self.state.lock().buffer.is_empty() {
            return Ok(());
        }
        let (has_log, number) = (self.write_log.lock().is_some(), start.flush_count + 1);
        let output = has_log.then(|| create_log_file(&self.directories[0], number)).transpose()?;
        let mut write_log = self.write_log.lock();
        let flushed_log_path =
            write_log.as_mut().zip(output).map(|(log, output)| log.start_next_log(output, number));
        let mut state = self.state.lock();
        let buffer = std::mem::take(&mut state.buffer);
        state.flushed_bytes = state.count_written_bytes();
        (state.flushing, state.buffer_bytes) = (buffer.clone(), 0);
        drop((state, write_log));
        let entries = buffer.values().flat_map(|entries| entries.iter());
        let result = write_run(&self.directories, start, entries);
        *version = result.as_ref().map(|run| run.footer.end).map_err(io::Error::to_string);
        let run = result?;
        let mut state = self.state.lock();
        Arc::make_mut(&mut state.runs).push(Arc::new(run));
        state.flushing.clear();
        self.state_changed.notify_one();
        drop(state);
        flushed_log_path.map_or(Ok(()), |path| {
            ignore_missing(std::fs::remove_file(&path)).map(drop).map_err(add_path(&path))
        })
    }

    /// Returns the value of `key` in `runs`, given that it was `known_value` at `known_flush_count`.
    fn search_runs(
        &self,
        runs: &[Arc<Run>],
        key: &[u8],
        (known_flush_count, known_value): (u64, Option<Bytes>),
    ) -> io::Result<Option<Bytes>> {
        let key_hash = hash_key(key);
        let is_later = |run: &&Arc<Run>| run.footer.end.flush_count > known_flush_count;
        for run in runs.iter().rev().take_while(is_later) {
            match run.get_value(key, key_hash, |pointer| run.load_page(Some(&self.pages), pointer))
            {
                Ok(None) => {}
                result => return result.map_err(|error| self.report_corruption(error)),
            }
        }
        Ok(known_value)
    }

    /// Ends the maintenance if `error` is corruption, and returns `error`.
    pub(crate) fn report_corruption(&self, error: io::Error) -> io::Error {
        if let Some(Corruption { path, offset }) = as_corruption(&error) {
            let copy = Corruption { path: path.clone(), offset: *offset };
            self.state.lock().failure.get_or_insert(copy.into());
            self.state_changed.notify_one();
        }
        error
    }
}

fn count_flushes(runs: &[Arc<Run>]) -> u64 {
    runs.last().map_or(0, |run| run.footer.end.flush_count)
}

fn build_key(table: u8, key: &[u8]) -> Key {
    let mut prefixed = Key::from_slice(&[table]);
    prefixed.extend_from_slice(key);
    prefixed
}

fn scan_buffer(
    entries: Arc<BufferedTable>,
    first_key: Key,
) -> impl Iterator<Item = io::Result<Entry>> {
    let mut start = Bound::Included(first_key);
    std::iter::from_fn(move || {
        let (key, value) = entries.range::<Key, _>((start.as_ref(), Bound::Unbounded)).next()?;
        start = Bound::Excluded(key.clone());
        Some(Ok((Bytes::copy_from_slice(key), Bytes::copy_from_slice(value))))
    })
}
