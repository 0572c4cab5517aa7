//! The comparison with the ledger's count, on vaults with old files.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use curlew_disk::Disk;
use curlew_messages::maintenance::{JobId, ShareDigest};

use super::vault::{create_move, insert_rows, list_vault_paths};
use super::{SimulatedDisk, TestStore, open_vault};
use crate::testing::scan_rows;
use crate::vault::{Change, Columns, HoldingsCheck, Vault};
use crate::{CorruptionKind, DiskVault};

const POSITION_COUNT: u64 = 256;

/// Applies the ledger's count after the first `expected_count` positions, of which this process has
/// inserted `inserted_count`.
fn check_holdings(vault: &DiskVault, expected_count: u64, inserted_count: u64) {
    let check = create_check(compute_digest(0..expected_count), 0..inserted_count, expected_count);
    vault.apply(vault.get_height() + 1, &[check]).unwrap();
}

/// Returns the digest of the rows that [`insert_rows`] adds at `positions`.
fn compute_digest(positions: Range<u64>) -> ShareDigest {
    ShareDigest::from_shares(positions, 1)
}

fn create_check(expected_shares: ShareDigest, inserted: Range<u64>, settled_end: u64) -> Change {
    Change::CheckHoldings(HoldingsCheck {
        expected_shares,
        inserted_shares: compute_digest(inserted),
        unsettled: settled_end..settled_end,
        missing_batches: Vec::new(),
    })
}

/// Copies the files of `backup` below `prefix` over those of `disk`.
fn restore_files(disk: &SimulatedDisk, backup: &SimulatedDisk, prefix: &Path) {
    for path in list_vault_paths(backup).iter().filter(|path| path.starts_with(prefix)) {
        disk.open_for_writing(path).unwrap();
        let content = backup.edit_file(path, |content| content.clone());
        disk.edit_file(path, |replaced| *replaced = content);
    }
}

#[test]
fn old_copy_of_any_file_or_directory_is_reported_once_or_loses_nothing() {
    let (original_disk, mut backups) = (SimulatedDisk::default(), Vec::new());
    let vault = open_vault(&original_disk, BTreeSet::new()).unwrap();
    for end in (32..=POSITION_COUNT).step_by(32) {
        insert_rows(&vault, end - 32..end);
        vault.sync_rows().unwrap();
        // The root is not written after the last two insertions.
        if end % 96 == 0 {
            check_holdings(&vault, end, end);
        }
        backups.push(original_disk.copy_disk());
    }
    let (expected, mut loss_count) = (scan_rows(&vault, 0..u64::MAX), 0);
    for (backup_index, backup) in backups.iter().enumerate() {
        let paths = list_vault_paths(backup);
        for prefix in BTreeSet::from_iter(paths.iter().flat_map(|path| path.ancestors().take(2))) {
            let disk = original_disk.copy_disk();
            restore_files(&disk, backup, prefix);
            let vault = open_vault(&disk, BTreeSet::new()).unwrap();
            check_holdings(&vault, POSITION_COUNT, 0);
            let actual = scan_rows(&vault, 0..u64::MAX);
            let reported = vault.get_corrupt_positions().unwrap_or_default();
            assert!(
                expected
                    .iter()
                    .all(|row| actual.contains(row) || reported.contains(&row.0.position)),
                "{prefix:?} of backup {backup_index}: only {reported:?} is reported"
            );
            assert!(backup_index + 1 < backups.len() || reported.is_empty(), "{prefix:?}");
            loss_count += usize::from(actual.len() < expected.len());
            vault.clear_corruption(reported).unwrap();
            let vault = open_vault(&disk, BTreeSet::new()).unwrap();
            check_holdings(&vault, POSITION_COUNT, 0);
            assert_eq!(vault.get_corrupt_positions(), None, "{prefix:?} of backup {backup_index}");
        }
    }
    assert!(loss_count > 20, "only {loss_count} cases lost a row");
}

#[test]
fn scrub_finds_a_rollback_of_a_running_vault_and_requests_the_missed_changes() {
    let disk = SimulatedDisk::default();
    let vault = open_vault(&disk, BTreeSet::new()).unwrap();
    insert_rows(&vault, 0..POSITION_COUNT);
    vault.apply(5, &[]).unwrap();
    vault.sync_rows().unwrap();
    let backup = disk.copy_disk();
    vault.apply(9, &[create_move([130])]).unwrap();
    restore_files(&disk, &backup, "/store/vault/0000/0000001".as_ref());
    while vault.scrub_next_partition(|_| {}).unwrap() {}
    assert_eq!(vault.get_corrupt_positions(), Some(128..256));
    assert_eq!([vault.take_replay_height(), vault.take_replay_height()], [Some(6), None]);
    for expected in [Some(6), None] {
        let vault = open_vault(&disk, BTreeSet::new()).unwrap();
        assert_eq!(vault.take_replay_height(), expected);
        check_holdings(&vault, POSITION_COUNT, 0);
    }
}

#[test]
fn shares_of_later_blocks_do_not_hide_lost_staged_rows() {
    for has_staged_rows in [true, false] {
        let vault = open_vault(&SimulatedDisk::default(), BTreeSet::new()).unwrap();
        insert_rows(&vault, 0..10);
        check_holdings(&vault, 10, 10);
        let mut rows = Vec::new();
        vault.scan(3..5, Columns::All, &mut |_| has_staged_rows, &mut |it| rows.push(it)).unwrap();
        rows.iter_mut().for_each(|row| row.info.generation = 2);
        vault.stage(JobId(1), rows).unwrap();
        insert_rows(&vault, 10..20);
        let moved = ShareDigest::from_shares(3..5, 2);
        let check = |end| create_check(compute_digest(0..end) + moved, 0..end, end);
        vault.apply(2, &[create_move(3..5), check(10)]).unwrap();
        vault.apply(3, &[check(20)]).unwrap();
        assert_eq!(vault.get_corrupt_positions(), (!has_staged_rows).then_some(3..5));
    }
}

#[test]
fn truncated_identity_file_is_written_again() {
    let disk = SimulatedDisk::default();
    let (mut store, _) = TestStore::open(&disk).unwrap();
    store.intake.put(1, b"share").unwrap();
    store.intake.commit().unwrap();
    disk.edit_file("/store/identity".as_ref(), Vec::clear);
    assert_eq!(TestStore::open(&disk).unwrap().1.open_items, [(1, b"share".to_vec())]);
}

#[test]
fn uncounted_rows_hide_no_missing_ones() {
    // The ledger counts the positions 0..32, and none of those that the vault has.
    for (has_comparison, end) in [(false, 64), (true, 64), (true, 100)] {
        let vault = open_vault(&SimulatedDisk::default(), BTreeSet::new()).unwrap();
        if has_comparison {
            check_holdings(&vault, 0, 0);
        }
        insert_rows(&vault, 32..end);
        vault.apply(2, &[create_check(compute_digest(0..32), 32..end, end)]).unwrap();
        let actual = vault.get_corrupt_positions();
        assert_eq!(actual, Some(0..end), "the missing rows are not reported");
    }
}

/// Adds a row to each of `partitions`, and returns the length of the root's longer copy.
fn insert_partitions(vault: &DiskVault, disk: &SimulatedDisk, partitions: Range<u64>) -> usize {
    for index in partitions {
        insert_rows(vault, 128 * index..128 * index + 1);
        vault.sync_rows().unwrap();
    }
    vault.apply(vault.get_height() + 1, &[]).unwrap();
    let paths = ["/store/vault/root.0", "/store/vault/root.1"];
    paths
        .map(|path| disk.edit_file(path.as_ref(), |content| content.len()))
        .into_iter()
        .max()
        .unwrap()
}

#[test]
fn root_does_not_grow_with_the_partitions() {
    let disk = SimulatedDisk::default();
    let vault = open_vault(&disk, BTreeSet::new()).unwrap();
    let expected = insert_partitions(&vault, &disk, 0..10);
    assert_eq!(insert_partitions(&vault, &disk, 10..600), expected);
}

#[test]
fn old_manifest_or_table_of_versions_is_reported_after_a_restart() {
    let original_disk = SimulatedDisk::default();
    let vault = open_vault(&original_disk, BTreeSet::new()).unwrap();
    insert_partitions(&vault, &original_disk, 0..10);
    let backup = original_disk.copy_disk();
    insert_rows(&vault, 1..5);
    insert_partitions(&vault, &original_disk, 10..20);
    let restart = |prefixes: &[&str]| {
        let disk = original_disk.copy_disk();
        prefixes.iter().for_each(|prefix| restore_files(&disk, &backup, prefix.as_ref()));
        let vault = open_vault(&disk, BTreeSet::new()).unwrap();
        while vault.scrub_next_partition(|_| {}).unwrap() {}
        let corruption = vault.take_corruption();
        let has_lost_root = corruption.iter().any(|it| matches!(it.kind, CorruptionKind::Root));
        (has_lost_root, vault.get_corrupt_positions())
    };
    let [partition, first, second] =
        ["/store/vault/0000/0000000", "/store/vault/versions.0", "/store/vault/versions.1"];
    assert_eq!(restart(&[]), (false, None));
    assert_eq!(restart(&[partition]), (false, Some(0..128)));
    assert_eq!([restart(&[first]), restart(&[second])], [(false, None), (false, None)]);
    assert!(restart(&[partition, first, second]).0);
}
