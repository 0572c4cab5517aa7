//! Corruption and truncation of durable data.

use std::path::PathBuf;

use curlew_disk::{BLOCK_BYTES, Disk};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{Items, SimulatedDisk, TestStore, generate_item};
use crate::{CorruptionKind, StoreError};

const ITEM_COUNT: u64 = 40;

/// Returns a disk with open items in several segments, and the items.
fn create_populated_disk() -> (SimulatedDisk, Items) {
    let rng = &mut StdRng::seed_from_u64(0);
    let disk = SimulatedDisk::default();
    let (mut store, _) = TestStore::open(&disk).unwrap();
    let items: Items = (0..ITEM_COUNT).map(|key| (key, generate_item(rng))).collect();
    for (&key, bytes) in &items {
        store.intake.put(key, bytes).unwrap();
        if key % 14 == 13 || key == ITEM_COUNT - 1 {
            store.run_round().unwrap();
        }
    }
    (disk, items)
}

fn list_paths_in(disk: &SimulatedDisk, prefix: &str) -> Vec<PathBuf> {
    disk.list_paths().into_iter().filter(|path| path.starts_with(prefix)).collect()
}

#[test]
fn flipped_bit_loses_at_most_one_item_and_the_loss_is_reported() {
    let (original_disk, expected) = create_populated_disk();
    let mut loss_count = 0;
    for seed in 0..1000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let disk = original_disk.copy_disk();
        let paths = disk.list_paths();
        disk.edit_file(&paths[rng.random_range(0..paths.len())], |content| {
            // Headers and descriptors are a small part of a file, so half of the seeds aim at
            // the start of a block.
            let mut index = rng.random_range(0..content.len());
            if rng.random() {
                index = index / BLOCK_BYTES * BLOCK_BYTES + rng.random_range(0..96);
            }
            content[index] ^= 1 << rng.random_range(0..8);
        });
        let (_, recovery) = TestStore::open(&disk).unwrap();
        let items: Items = recovery.open_items.into_iter().collect();
        assert!(items.iter().all(|(key, bytes)| expected[key] == *bytes), "seed {seed}");
        if items.len() < expected.len() {
            loss_count += 1;
            assert_eq!(items.len(), expected.len() - 1, "seed {seed}");
            assert_ne!(recovery.corruption, [], "seed {seed}");
        }
    }
    assert!(loss_count > 100, "only {loss_count} seeds corrupted an item");
}

/// Puts `[1; 100]` and `[2; 100]` under `keys`, seals their segment and corrupts the second.
fn corrupt_second_item(keys: [u64; 2], disk: &SimulatedDisk) -> TestStore {
    let (mut store, _) = TestStore::open(disk).unwrap();
    store.intake.put(keys[0], &[1; 100]).unwrap();
    store.intake.put(keys[1], &[2; 100]).unwrap();
    store.run_round().unwrap();
    let path = &list_paths_in(disk, "/store/intake")[0];
    disk.edit_file(path, |content| content[2 * BLOCK_BYTES + 250] ^= 1);
    store
}

#[test]
fn corrupt_replacement_does_not_restore_the_replaced_bytes() {
    let disk = SimulatedDisk::default();
    corrupt_second_item([7, 7], &disk);
    let (_, recovery) = TestStore::open(&disk).unwrap();
    assert_eq!(recovery.open_items, []);
    assert_eq!(recovery.corruption[0].kind, CorruptionKind::Item { key: 7 });
}

#[test]
fn round_reports_a_corrupt_item_that_it_copies() {
    let mut store = corrupt_second_item([1, 2], &SimulatedDisk::default());
    store.intake.remove(1).unwrap();
    assert_eq!(store.run_round().unwrap()[0].kind, CorruptionKind::Item { key: 2 });
    assert_eq!(store.intake.count_open_items(), 0);
}

#[test]
fn scrub_reports_the_long_open_items_of_a_corrupt_or_missing_file() {
    for (is_removed, expected) in [(false, &[2][..]), (true, &[1, 2])] {
        let disk = SimulatedDisk::default();
        let mut store = corrupt_second_item([1, 2], &disk);
        if is_removed {
            disk.remove_file(&list_paths_in(&disk, "/store/intake")[0]).unwrap();
        }
        assert_eq!(store.run_round().unwrap(), []);
        store.intake.scrub_next_segment(&store.maintainer).unwrap();
        let kinds = store.run_round().unwrap().into_iter().map(|corruption| corruption.kind);
        assert!(kinds.eq(expected.iter().map(|&key| CorruptionKind::Item { key })));
    }
}

#[test]
fn later_format_version_is_refused_and_not_erased() {
    let (disk, _) = create_populated_disk();
    let path = &list_paths_in(&disk, "/store/intake")[0];
    let content = disk.edit_file(path, |content| {
        (content[8], content[BLOCK_BYTES + 8]) = (2, 2);
        content.clone()
    });
    let result = TestStore::open(&disk);
    assert!(matches!(result, Err(StoreError::UnsupportedVersion { actual: 2, .. })));
    assert!(disk.edit_file(path, |current| *current == content));
}

#[test]
fn restored_disk_encrypts_with_other_keys() {
    let (original_disk, _) = create_populated_disk();
    // Equal plaintext under an equal key and nonce would give equal ciphertext.
    let [first, second] = [(); 2].map(|()| {
        let disk = original_disk.copy_disk();
        let (mut store, _) = TestStore::open(&disk).unwrap();
        store.intake.put(ITEM_COUNT, &[0; 100]).unwrap();
        store.run_round().unwrap();
        let paths = list_paths_in(&disk, "/store/intake");
        let get_ciphertext =
            |content: &mut Vec<u8>| Some(content.get(2 * BLOCK_BYTES..)?.get(32..64)?.to_vec());
        paths.iter().filter_map(|path| disk.edit_file(path, get_ciphertext)).collect::<Vec<_>>()
    });
    assert!(first.len() >= 2 && first.len() == second.len());
    assert!(first.iter().all(|ciphertext| !second.contains(ciphertext)));
}
