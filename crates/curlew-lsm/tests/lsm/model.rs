//! The expected content of a store.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use curlew_crypto::Digest;
use curlew_lsm::Store;
use rand::Rng;

pub const ORIGIN: Digest = Digest([1; 32]);
const TABLE_COUNT: u8 = 3;

pub type Model = BTreeMap<(u8, Vec<u8>), Vec<u8>>;

/// Opens a store that has no unusable file.
pub fn open_store(directories: &[PathBuf]) -> Store {
    let (store, unusable_paths) = Store::open(directories.to_vec(), ORIGIN).unwrap();
    assert_eq!(unusable_paths, [] as [PathBuf; 0]);
    store
}

pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = directory.read_dir().unwrap().map(|it| it.unwrap().path()).collect();
    paths.sort();
    paths
}

/// Long keys make deep trees from few rows.
fn create_key(index: u32) -> (u8, Vec<u8>) {
    let key = Digest::compute("test", index.to_le_bytes()).0.repeat(1 + index as usize % 8);
    (index as u8 % TABLE_COUNT, key)
}

/// Writes `row_count` random rows with keys out of the first `key_count`.
pub fn write_rows(
    store: &Store,
    model: &mut Model,
    random: &mut impl Rng,
    row_count: u32,
    key_count: u32,
) {
    store.write((0..row_count).map(|_| {
        let (table, key) = create_key(random.random_range(0..key_count));
        let length = if random.random_ratio(1, 500) { 10_000 } else { random.random_range(0..40) };
        let value: Vec<u8> = (0..length).map(|_| random.random()).collect();
        model.insert((table, key.clone()), value.clone());
        (table, key, value)
    }));
}

/// Looks up each of the first `key_count` keys, and checks that scans agree with the result.
pub fn read_content(store: &Store, key_count: u32) -> io::Result<Model> {
    let mut content = Model::new();
    for (table, key) in (0..key_count).map(create_key) {
        content.extend(store.get(table, &key)?.map(|value| ((table, key), value.into())));
    }
    let table_starts = (0..TABLE_COUNT).map(|table| (table, Vec::new()));
    for (table, first_key) in table_starts.chain((0..3).map(create_key)) {
        let actual = store.scan(table, &first_key).collect::<io::Result<Vec<_>>>()?;
        let expected = content.range((table, first_key)..(table + 1, Vec::new()));
        assert!(actual.iter().eq(expected.map(|(_, value)| value)), "scan of table {table}");
    }
    Ok(content)
}
