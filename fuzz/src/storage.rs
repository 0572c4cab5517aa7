//! Corrupt data directories, and the encodings of consensus.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use bytes::Bytes;
use curlew_consensus::fuzzing::{TRANSCODERS, read_archive, write_archive};
use curlew_crypto::{Secret, SoftwareKeystore};
use curlew_rules::SizeClass;
use curlew_store::ShareStore;
use curlew_store::testing::{OWNER, PlainRow, generate_archive_record, scan_rows, to_plain_row};
use curlew_store::vault::{Change, Columns, Vault};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;

use crate::check_round_trips;

const ITEM_COUNT: u64 = 6;

/// The files of a directory, by relative path in ascending order.
pub(crate) struct Image(pub(crate) Vec<(PathBuf, Vec<u8>)>);

impl Image {
    pub(crate) fn read(root: &Path) -> Self {
        let (mut files, mut paths) = (Vec::new(), vec![root.to_owned()]);
        while let Some(path) = paths.pop() {
            if path.is_dir() {
                paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
            } else {
                files.push((path.strip_prefix(root).unwrap().into(), fs::read(path).unwrap()));
            }
        }
        files.sort();
        Self(files)
    }

    /// Writes a copy with the corruption in `edits`. Each 6 bytes are a file index, an operation, an
    /// offset and an operand. Checksums and tags reject whole random files too early.
    pub(crate) fn write_corrupt_copy(&self, edits: &[u8]) -> TempDir {
        let mut files = self.0.clone();
        for &[file_index, operation, a, b, c, d] in edits.as_chunks().0 {
            let content = &mut files[usize::from(file_index) % self.0.len()].1;
            let [offset, source] = [[a, b], [c, d]]
                .map(|bytes| usize::from(u16::from_le_bytes(bytes)) % (content.len() + 1));
            let length = usize::from(operation / 4).min(content.len() - offset.max(source));
            match operation % 4 {
                0 => content.truncate(offset),
                1 => content[offset..][..length].fill(c),
                2 => content.copy_within(source..source + length, offset),
                _ => content.get_mut(offset).into_iter().for_each(|byte| *byte ^= c),
            }
        }
        let directory = TempDir::new().unwrap();
        for (path, content) in files {
            let path = directory.path().join(path);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
        }
        directory
    }

    /// For each file, an edit that changes nothing.
    pub(crate) fn create_seeds(&self) -> Vec<Vec<u8>> {
        (0..self.0.len() as u8).map(|file_index| vec![file_index, 3, 0, 0x20, 0, 0]).collect()
    }
}

fn create_item(key: u64) -> Vec<u8> {
    vec![key as u8; 40 * key as usize]
}

pub(crate) fn create_keystore() -> SoftwareKeystore {
    SoftwareKeystore::from_seed(&Secret::from([1; 32]))
}

/// A store, and the rows in its vault.
static STORE: LazyLock<(Image, Vec<PlainRow>)> = LazyLock::new(|| {
    let directory = TempDir::new().unwrap();
    let (mut store, _) = ShareStore::open(directory.path(), &create_keystore(), OWNER).unwrap();
    let rng = &mut StdRng::seed_from_u64(0);
    for batch in [100, 200] {
        let record = generate_archive_record(rng, 1, (0..5).collect(), 3, &SizeClass::ALL);
        store.vault().insert_batch(batch, &record).unwrap();
        store.vault().apply(1, &[Change::Erase(batch + 1..batch + 2)]).unwrap();
    }
    for key in 0..ITEM_COUNT {
        store.put(key, &create_item(key)).unwrap();
        store.commit().unwrap();
    }
    let rows = scan_rows(&**store.vault(), 0..u64::MAX);
    drop(store);
    (Image::read(directory.path()), rows)
});

/// A corrupt store may lose items and rows, but must return no wrong bytes.
pub fn check_share_store(input: &[u8]) -> Option<()> {
    let directory = STORE.0.write_corrupt_copy(input);
    let (store, recovery) = ShareStore::open(directory.path(), &create_keystore(), OWNER).ok()?;
    let (items, mut rows) = (recovery.open_items, Vec::new());
    let mut visit = |row| rows.push(to_plain_row(&row));
    store.vault().scan(0..u64::MAX, Columns::All, &mut |_| true, &mut visit).ok()?;
    assert!(items.iter().all(|(key, bytes)| *key < ITEM_COUNT && *bytes == create_item(*key)));
    assert!(rows.iter().all(|row| STORE.1.contains(row)));
    (items.len() as u64 == ITEM_COUNT && rows == STORE.1).then_some(())
}

/// The intact store.
pub fn create_share_store_seeds() -> Vec<Vec<u8>> {
    STORE.0.create_seeds()
}

/// An archive and its encoded records.
static ARCHIVE: LazyLock<(Image, Vec<Vec<u8>>)> = LazyLock::new(|| {
    let directory = TempDir::new().unwrap();
    let entries: Vec<Bytes> = (0..ITEM_COUNT).map(|key| create_item(key).into()).collect();
    let records = write_archive(directory.path(), &entries).unwrap();
    (Image::read(directory.path()), records)
});

/// A corrupt archive must open, and may lose records but must return no wrong one.
pub fn check_consensus_archive(input: &[u8]) -> Option<()> {
    let directory = ARCHIVE.0.write_corrupt_copy(input);
    let records = read_archive(directory.path(), ITEM_COUNT).unwrap();
    for (record, expected) in records.iter().zip(&ARCHIVE.1) {
        assert!(record.as_ref().is_none_or(|record| record == expected));
    }
    records.iter().all(Option::is_some).then_some(())
}

/// The intact archive.
pub fn create_consensus_archive_seeds() -> Vec<Vec<u8>> {
    ARCHIVE.0.create_seeds()
}

/// Reads `input` as each type of message and record.
pub fn check_consensus_codec(input: &[u8]) -> Option<()> {
    check_round_trips(input, &TRANSCODERS)
}

/// The archive's records, and the encodings that consist of zeros.
pub fn create_consensus_codec_seeds() -> Vec<Vec<u8>> {
    let zeros = (1..300).map(|length| vec![0; length]);
    zeros.filter(|seed| check_consensus_codec(seed).is_some()).chain(ARCHIVE.1.clone()).collect()
}
