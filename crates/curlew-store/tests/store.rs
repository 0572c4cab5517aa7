//! The public interface on a real file system.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use curlew_crypto::SoftwareKeystore;
use curlew_messages::maintenance::{DiskCounter, JobId, PositionSet};
use curlew_rules::SizeClass;
use curlew_store::testing::{OWNER, generate_archive_record, scan_rows, to_plain_row};
use curlew_store::vault::{Change, Columns, HoldingsCheck, MemoryVault, Vault};
use curlew_store::{MAX_ITEM_BYTES, Recovery, RowStatus, ShareStore, StoreError, inspect_vault};
use rand::SeedableRng;
use rand::rngs::StdRng;

fn create_keystore() -> SoftwareKeystore {
    SoftwareKeystore::from_seed(&[1; 32].into())
}

fn open_store(directory: &Path) -> (ShareStore, Recovery) {
    ShareStore::open(directory, &create_keystore(), OWNER).unwrap()
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn create_record(row_count: usize) -> Vec<u8> {
    let rng = &mut StdRng::seed_from_u64(0);
    generate_archive_record(rng, 1, (0..row_count).collect(), 40, &SizeClass::ALL)
}

fn archive_batch(store: &mut ShareStore, batch: u64, record: &[u8]) {
    store.vault().insert_batch(batch, record).unwrap();
    store.archive(batch).unwrap();
}

fn list_positions(vault: &dyn Vault) -> Vec<u64> {
    scan_rows(vault, 0..u64::MAX).into_iter().map(|row| row.0.position).collect()
}

/// Calls `maintain` until `condition` holds. The timeout only turns a hang into a failure.
fn maintain_until(store: &mut ShareStore, mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < Duration::from_secs(60), "the condition never held");
        assert_eq!(store.maintain().unwrap(), []);
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn items_are_open_archived_or_gone_after_reopening() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = open_store(directory.path());
    for key in 0..4 {
        store.put(key, &[key as u8; 5000]).unwrap();
    }
    store.commit().unwrap();
    store.put(0, b"replacement").unwrap();
    store.remove(1).unwrap();
    archive_batch(&mut store, 2, &create_record(1));
    assert_eq!(store.flush().unwrap(), []);
    drop(store);

    let (store, recovery) = open_store(directory.path());
    assert_eq!(recovery.corruption, []);
    assert_eq!(recovery.open_items, [(0, b"replacement".to_vec()), (3, vec![3; 5000])]);
    let model = MemoryVault::new(OWNER);
    model.insert_batch(2, &create_record(1)).unwrap();
    assert!(scan_rows(&**store.vault(), 0..9) == scan_rows(&model, 0..9));
    let mut rows = Vec::new();
    let visit = |status, row| rows.push((status, to_plain_row(&row)));
    assert_eq!(inspect_vault(directory.path(), &create_keystore(), 0..9, visit).unwrap(), []);
    assert!(rows == [(RowStatus::Current, scan_rows(&model, 0..9).remove(0))]);
}

#[test]
fn maintain_alone_destroys_the_key_of_a_removed_item() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = open_store(directory.path());
    store.put(1, &[1; 100_000]).unwrap();
    store.commit().unwrap();
    let files = list_files(directory.path());
    let path = files.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let header = fs::read(path).unwrap()[..88].to_vec();
    store.remove(1).unwrap();
    maintain_until(&mut store, || {
        !fs::read(path).unwrap().windows(88).any(|bytes| bytes == header)
    });
    drop(store);
    assert_eq!(open_store(directory.path()).1.open_items, []);
}

#[test]
fn files_hold_no_plaintext_and_shrink_once_items_are_closed() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = open_store(directory.path());
    let pattern = b"plaintext share ";
    store.put(1, &pattern.repeat(100_000)).unwrap();
    store.flush().unwrap();
    for path in list_files(directory.path()) {
        assert!(!fs::read(path).unwrap().windows(pattern.len()).any(|bytes| bytes == pattern));
    }
    store.remove(1).unwrap();
    store.flush().unwrap();
    let files = list_files(directory.path());
    assert_eq!(files.iter().map(|path| path.metadata().unwrap().len()).sum::<u64>(), 32 << 10);
}

#[test]
fn batch_that_is_archived_again_after_a_crash_does_not_revive_a_moved_row() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = open_store(directory.path());
    store.put(10, b"open").unwrap();
    store.commit().unwrap();
    archive_batch(&mut store, 10, &create_record(3));
    let (positions, unverified) = ([11].into_iter().collect(), PositionSet::default());
    let commit = Change::Commit {
        job: JobId(1),
        generation: 2,
        positions,
        missing: Vec::new(),
        unverified,
        corroborated: Default::default(),
    };
    store.vault().apply(2, &[commit]).unwrap();
    drop(store);

    let (mut store, recovery) = open_store(directory.path());
    assert_eq!(recovery.open_items.len(), 1);
    archive_batch(&mut store, 10, &create_record(3));
    assert_eq!(list_positions(&**store.vault()), [10, 12]);

    // Once the intake log has erased the batch, the vault forgets its positions.
    store.flush().unwrap();
    store.vault().apply(3, &[Change::DropFlows(1)]).unwrap();
    archive_batch(&mut store, 10, &create_record(3));
    assert_eq!(list_positions(&**store.vault()), [10, 11, 12]);
}

#[test]
fn concurrent_scan_sees_a_growing_prefix_without_corruption() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = open_store(directory.path());
    let (vault, record, row_count) = (store.vault().clone(), create_record(4), 320);
    let writer = std::thread::spawn(move || {
        for batch in (0..row_count).step_by(4) {
            archive_batch(&mut store, batch, &record);
            assert_eq!(store.flush().unwrap(), []);
        }
        store
    });
    let mut previous_count = 0;
    loop {
        let is_complete = writer.is_finished();
        let positions = list_positions(&*vault);
        assert!(
            positions.len() >= previous_count
                && positions.iter().copied().eq(0..positions.len() as u64)
        );
        previous_count = positions.len();
        if is_complete {
            break;
        }
    }
    assert_eq!(previous_count as u64, row_count);
    assert_eq!(writer.join().unwrap().flush().unwrap(), []);
}

#[test]
fn backlog_is_archived_without_a_call_to_maintain() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = open_store(directory.path());
    let record = create_record(512);
    (0..100).for_each(|batch| archive_batch(&mut store, 512 * batch, &record));
    drop(store);
    assert_eq!(scan_rows(&**open_store(directory.path()).0.vault(), 0..512).len(), 512);
}

#[test]
fn oversized_item_is_refused_and_the_store_stays_usable() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = open_store(directory.path());
    let result = store.put(1, &vec![0; MAX_ITEM_BYTES + 1]);
    assert!(matches!(result, Err(StoreError::ItemTooLarge { key: 1, .. })));
    store.put(2, &[]).unwrap();
    store.commit().unwrap();
    drop(store);
    assert_eq!(open_store(directory.path()).1.open_items, [(2, Vec::new())]);
}

#[test]
fn every_call_fails_after_an_io_error_even_if_its_cause_is_gone() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, _) = open_store(directory.path());
    store.put(1, b"committed").unwrap();
    store.commit().unwrap();
    let [intake, moved] = ["intake", "moved"].map(|name| directory.path().join(name));
    fs::rename(&intake, &moved).unwrap();
    assert!(matches!(store.flush(), Err(StoreError::Io { .. })));
    fs::rename(&moved, &intake).unwrap();
    assert!(matches!(store.put(2, b"refused"), Err(StoreError::Failed { .. })));
    assert!(matches!(store.commit(), Err(StoreError::Failed { .. })));
    drop(store);
    assert_eq!(open_store(directory.path()).1.open_items, [(1, b"committed".to_vec())]);
}

#[test]
fn second_writer_and_other_keystore_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = open_store(directory.path());
    let result = ShareStore::open(directory.path(), &create_keystore(), OWNER);
    assert!(matches!(result, Err(StoreError::Locked(_))));
    drop(store);
    let keystore = SoftwareKeystore::from_seed(&[2; 32].into());
    let result = ShareStore::open(directory.path(), &keystore, OWNER);
    assert!(matches!(result, Err(StoreError::WrongKeystore(_))));
    let result = inspect_vault(directory.path(), &keystore, 0..1, |_, _| {});
    assert!(matches!(result, Err(StoreError::WrongKeystore(_))));
}

/// Opens the store as a process whose counter the ledger confirms, and commits an item.
fn commit_counted_item(directory: &Path, key: u64) -> ShareStore {
    let (mut store, _) = open_store(directory);
    store.confirm_counter(store.counter());
    store.commit().unwrap();
    let previous = store.counter();
    store.put(key, &[7; 5000]).unwrap();
    store.commit().unwrap();
    assert!(store.counter() > previous);
    store
}

#[test]
fn counter_survives_a_restart_and_advances_only_once_it_is_confirmed() {
    let directory = tempfile::tempdir().unwrap();
    let counter = commit_counted_item(directory.path(), 1).counter();
    for _ in 0..2 {
        let (mut store, recovery) = open_store(directory.path());
        assert_eq!(recovery.open_items.len(), 1);
        store.put(1, b"unconfirmed").unwrap();
        store.commit().unwrap();
        assert_eq!(store.counter(), counter);
    }
    let (mut store, _) = open_store(directory.path());
    store.confirm_counter(DiskCounter { incarnation: 9, count: 0 });
    store.commit().unwrap();
    drop(store);
    assert_eq!(open_store(directory.path()).0.counter(), DiskCounter { incarnation: 9, count: 1 });
}

#[test]
fn staged_rows_advance_the_counter() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = commit_counted_item(directory.path(), 1);
    archive_batch(&mut store, 1, &create_record(2));
    let mut rows = Vec::new();
    store.vault().scan(0..9, Columns::All, &mut |_| true, &mut |row| rows.push(row)).unwrap();
    assert!(!store.is_counter_due());
    store.vault().stage(JobId(1), rows).unwrap();
    assert!(store.is_counter_due());
}

#[test]
fn store_without_its_intake_log_or_its_vault_counts_as_empty() {
    for name in ["intake", "vault"] {
        let directory = tempfile::tempdir().unwrap();
        open_store(directory.path()).0.vault().apply(5, &[]).unwrap();
        drop(commit_counted_item(directory.path(), 1));
        fs::remove_dir_all(directory.path().join(name)).unwrap();
        assert_eq!(open_store(directory.path()).0.counter(), DiskCounter::default(), "{name}");
    }
}

#[test]
fn vault_from_before_the_first_comparison_with_the_ledger_counts_as_empty() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = commit_counted_item(directory.path(), 1);
    store.vault().apply(5, &[Change::CheckHoldings(HoldingsCheck::default())]).unwrap();
    store.commit().unwrap();
    drop(store);
    assert_ne!(open_store(directory.path()).0.counter(), DiskCounter::default());
    fs::remove_dir_all(directory.path().join("vault")).unwrap();
    assert_eq!(open_store(directory.path()).0.counter(), DiskCounter::default());
}

#[test]
fn vault_without_a_tally_is_older_than_a_counter_of_the_same_height() {
    let directory = tempfile::tempdir().unwrap();
    drop(commit_counted_item(directory.path(), 1));
    fs::remove_dir_all(directory.path().join("vault")).unwrap();
    for _ in 0..2 {
        assert_eq!(open_store(directory.path()).0.counter(), DiskCounter::default());
    }
}

#[test]
fn corrupt_open_item_is_corruption_at_the_positions_of_its_batch() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = commit_counted_item(directory.path(), 100);
    store.put(700, b"later").unwrap();
    store.commit().unwrap();
    drop(store);
    let files = list_files(&directory.path().join("intake"));
    let path = files.iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    let mut content = fs::read(path).unwrap();
    content[14_000] ^= 1;
    fs::write(path, content).unwrap();
    assert_eq!(open_store(directory.path()).0.vault().get_corrupt_positions(), Some(100..612));
}

/// Without a journal, a power loss can restore a removed name as a hard link to a newer file.
#[test]
fn restored_names_that_are_hard_links_destroy_no_row_and_stop_no_write() {
    for name in ["intake/0000000099", "vault/0000/0000001"] {
        let directory = tempfile::tempdir().unwrap();
        let (mut store, _) = open_store(directory.path());
        archive_batch(&mut store, 1, &create_record(2));
        assert_eq!(list_positions(&**store.vault()), [1, 2]);
        drop(store);
        let data_file = directory.path().join("vault/0000/0000000/data.0");
        fs::hard_link(data_file, directory.path().join(name)).unwrap();
        let (mut store, _) = open_store(directory.path());
        archive_batch(&mut store, 1 << 20, &create_record(1));
        assert_eq!(list_positions(&**store.vault()), [1, 2, 1 << 20], "{name}");
    }
}
