//! An index store in memory.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::{Mutex, MutexGuard};

use crate::index::{KeyValueStore, Row, Scan, Table};

type Rows = BTreeMap<(Table, Vec<u8>), Vec<u8>>;

/// A [`KeyValueStore`] that never fails.
#[derive(Default)]
pub struct MemoryStore(Mutex<Rows>);

impl MemoryStore {
    /// Returns the values by table and key.
    pub fn lock_rows(&self) -> MutexGuard<'_, Rows> {
        self.0.lock().expect("no thread panics while it holds the rows")
    }
}

impl KeyValueStore for MemoryStore {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.lock_rows().get(&(table, key.to_vec())).cloned())
    }

    fn scan(&self, table: Table, first_key: &[u8]) -> Scan<'_> {
        let mut start = Bound::Included((table, first_key.to_vec()));
        Box::new(std::iter::from_fn(move || {
            let rows = self.lock_rows();
            let (key, value) = rows.range((start.as_ref(), Bound::Unbounded)).next()?;
            start = Bound::Excluded(key.clone());
            (key.0 == table).then(|| Ok((key.1.clone(), value.clone())))
        }))
    }

    fn write(&self, rows: Vec<Row>) -> io::Result<()> {
        self.lock_rows().extend(rows.into_iter().map(|(table, key, value)| ((table, key), value)));
        Ok(())
    }
}
