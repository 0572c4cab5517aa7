//! An index of all history: local rows above the rows of certified segments.

use std::io;
use std::sync::Arc;

use curlew_messages::segment::SegmentHeader;
use curlew_segments::{BatchChunk, BlobSource, History, Key};
use itertools::{EitherOrBoth, Itertools};

use crate::coverage::RowKind;
use crate::index::{BatchRecord, Index, KeyValueStore, Row, Scan, Table};
use crate::memory_store::MemoryStore;

struct LayeredStore {
    local: Index,
    source: Arc<dyn BlobSource>,
    /// The segment under all of `local`. Without one, `local` is a gateway's index, and its coverage
    /// names the segments.
    base: Option<SegmentHeader>,
}

impl Index {
    /// Returns a view of a gateway's index that reads from `source` what the index lacks. A request to a
    /// ledger node shows which positions are read, so nothing that an advice causes may use it.
    pub fn with_segments(&self, source: Arc<dyn BlobSource>) -> Self {
        Self::new(Arc::new(LayeredStore { local: self.clone(), source, base: None }))
    }

    /// Returns the index after the last block of `history`.
    pub fn from_history(history: History) -> Self {
        Self::new(Arc::<MemoryStore>::default()).with_base(history)
    }

    /// Returns a view of rows that follow `history`, together with those of `history`.
    pub(crate) fn with_base(self, History { header, source }: History) -> Self {
        Self::new(Arc::new(LayeredStore { local: self, source, base: Some(header) }))
    }
}

impl LayeredStore {
    /// Returns the history that has the rows of the kind of `key` that `local` may lack.
    fn find_history<'a>(
        &self,
        table: Table,
        key: &'a [u8],
    ) -> io::Result<Option<(History, Key<'a>)>> {
        let (header, key) = match (RowKind::from_key(table, key), self.base) {
            (RowKind::Local, _) => return Ok(None),
            (RowKind::State, base) => (base, Key::StateRow(table as u8, key)),
            (RowKind::Bulk, None) => {
                (self.local.get_coverage()?.imported, Key::BulkRow(table as u8, key))
            }
            (RowKind::Bulk, base) => (base, Key::BulkRow(table as u8, key)),
        };
        Ok(header.map(|header| (History { header, source: self.source.clone() }, key)))
    }

    /// Returns the rows from `first_key` on that `local` may lack.
    fn scan_segments(&self, table: Table, first_key: &[u8]) -> io::Result<Option<Scan<'static>>> {
        if table == Table::Batches {
            return self.scan_batches(u64::from_be_bytes(first_key.try_into().unwrap_or_default()));
        }
        let Some((history, key)) = self.find_history(table, first_key)? else { return Ok(None) };
        let entries = history.scan_range(key.to_open_range());
        Ok(Some(Box::new(entries.filter_map_ok(|(key, value)| {
            Some((Key::split_row_key(&key)?.1.to_vec(), value.into()))
        }))))
    }

    fn scan_batches(&self, position: u64) -> io::Result<Option<Scan<'static>>> {
        let (header, end_position) = match self.base {
            Some(header) => (Some(header), header.next_position),
            None => {
                let coverage = self.local.get_coverage()?;
                (coverage.latest.map(|segment| segment.header), coverage.get_first_position())
            }
        };
        let Some(header) = header.filter(|_| position.max(1) < end_position) else {
            return Ok(None);
        };
        let history = History { header, source: self.source.clone() };
        let batches = (history.scan_values(Key::Batches(position)))
            .map_ok(BatchChunk::into_batches)
            .flatten_ok()
            .filter_ok(move |batch| batch.positions().end > position)
            .take_while(move |it| !it.as_ref().is_ok_and(|it| it.first_position >= end_position));
        let rows = batches.map_ok(|batch| BatchRecord::from(batch).to_row());
        Ok(Some(Box::new(rows.map_ok(|(_, key, value)| (key, value)))))
    }
}

impl KeyValueStore for LayeredStore {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        if let Some(value) = self.local.0.get(table, key)? {
            return Ok(Some(value));
        }
        let Some((history, key)) = self.find_history(table, key)? else { return Ok(None) };
        Ok(history.get_bytes(key)?.map(Vec::from))
    }

    fn scan(&self, table: Table, first_key: &[u8]) -> Scan<'_> {
        // The coverage is read after this snapshot, so it accounts for every row that a merge dropped.
        let local = self.local.0.scan(table, first_key);
        let certified = match self.scan_segments(table, first_key) {
            Ok(Some(certified)) => certified,
            Ok(None) => return local,
            Err(error) => return Box::new(std::iter::once(Err(error))),
        };
        // An error has no key, and sorts first.
        let pairs = local.merge_join_by(certified, |local, certified| {
            local.as_ref().ok().map(|it| &it.0).cmp(&certified.as_ref().ok().map(|it| &it.0))
        });
        // A settled batch is final, and a gateway may have seen only a part of its events.
        Box::new(pairs.map(match table {
            Table::Batches => EitherOrBoth::into_right,
            _ => EitherOrBoth::into_left,
        }))
    }

    fn get_history(&self) -> io::Result<Option<History>> {
        let latest = self.local.get_coverage()?.latest.map(|segment| segment.header);
        Ok(self.base.or(latest).map(|header| History { header, source: self.source.clone() }))
    }

    fn write(&self, rows: Vec<Row>) -> io::Result<()> {
        self.local.write(rows)
    }
}
