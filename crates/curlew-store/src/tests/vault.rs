//! The disk vault's behaviour beyond the model: corruption, late insertion, and the use of space.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;

use curlew_disk::Disk;
use curlew_messages::maintenance::{JobId, PositionSet};
use curlew_rules::SizeClass;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{SimulatedDisk, TEST_LAYOUT, create_directory, inspect_disk, open_vault};
use crate::testing::{OWNER, PlainRow, generate_archive_record, scan_rows};
use crate::vault::{Change, Columns, Layout, Vault};
use crate::{CorruptionKind, DiskVault};

const POSITION_COUNT: u64 = 384;

pub(super) fn insert_rows(vault: &DiskVault, positions: Range<u64>) {
    let rng = &mut StdRng::seed_from_u64(positions.start);
    let indices = (0..positions.end - positions.start).map(|index| index as usize).collect();
    let record = generate_archive_record(rng, 1, indices, 40, &SizeClass::ALL[..1]);
    vault.insert_batch(positions.start, &record).unwrap();
}

/// A commit that moves `positions` to other auditors.
pub(super) fn create_move(positions: impl IntoIterator<Item = u64>) -> Change {
    let (positions, unverified) = (positions.into_iter().collect(), PositionSet::default());
    Change::Commit {
        job: JobId(1),
        generation: 2,
        positions,
        missing: Vec::new(),
        unverified,
        corroborated: Default::default(),
    }
}

/// Returns a disk with 3 partitions whose key trees are punctured, and its rows.
fn create_populated_disk() -> (SimulatedDisk, Vec<PlainRow>) {
    let disk = SimulatedDisk::default();
    let vault = open_vault(&disk, BTreeSet::new()).unwrap();
    insert_rows(&vault, 0..POSITION_COUNT);
    vault.apply(1, &[create_move((0..POSITION_COUNT).step_by(7)), Change::DropFlows(250)]).unwrap();
    let rows = scan_rows(&vault, 0..u64::MAX);
    (disk, rows)
}

pub(super) fn list_vault_paths(disk: &SimulatedDisk) -> Vec<PathBuf> {
    disk.list_paths().into_iter().filter(|path| path.starts_with("/store/vault")).collect()
}

fn count_bytes(disk: &SimulatedDisk) -> usize {
    list_vault_paths(disk).iter().map(|path| disk.edit_file(path, |content| content.len())).sum()
}

/// Checks that every missing row is in a reported range, and returns their number.
fn check_losses(vault: &DiskVault, expected: &[PlainRow], actual: &[PlainRow]) -> usize {
    let corruption = vault.take_corruption();
    let is_reported = |row: &PlainRow| {
        let mut kinds = corruption.iter().map(|corruption| &corruption.kind);
        kinds.any(|kind| matches!(kind, CorruptionKind::Rows { positions } if positions.contains(&row.0.position)))
    };
    assert!(actual.iter().all(|row| expected.contains(row)), "a row is wrong");
    assert!(expected.iter().all(|row| actual.contains(row) || is_reported(row)), "{corruption:?}");
    expected.len() - actual.len()
}

#[test]
fn flipped_bit_loses_at_most_one_chunk_and_a_scan_or_scrub_reports_it_once() {
    let (original_disk, expected) = create_populated_disk();
    let mut loss_count = 0;
    for seed in 0..400 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let disk = original_disk.copy_disk();
        let paths = list_vault_paths(&disk);
        disk.edit_file(&paths[rng.random_range(0..paths.len())], |content| {
            let index = rng.random_range(0..=content.iter().rposition(|&byte| byte != 0).unwrap());
            content[index] ^= 1 << rng.random_range(0..8);
        });
        let vault = open_vault(&disk, BTreeSet::new()).unwrap();
        if seed % 2 == 0 {
            while vault.scrub_next_partition(|_| {}).unwrap() {}
            assert_eq!(inspect_disk(&disk).1, [], "seed {seed}: the scrub left a corrupt chunk");
        }
        let lost_count = check_losses(&vault, &expected, &scan_rows(&vault, 0..u64::MAX));
        assert!(
            lost_count <= TEST_LAYOUT.chunk_rows.end,
            "seed {seed}: {lost_count} rows are lost"
        );
        loss_count += usize::from(lost_count > 0);
        scan_rows(&vault, 0..u64::MAX);
        assert_eq!(vault.take_corruption(), [], "seed {seed}");
    }
    assert!(loss_count > 50, "only {loss_count} seeds corrupted a row");
}

#[test]
fn scrub_finds_corruption_under_the_page_cache() {
    let (disk, _) = create_populated_disk();
    let vault = open_vault(&disk, BTreeSet::new()).unwrap();
    let paths = list_vault_paths(&disk);
    disk.zero_under_cache(paths.iter().find(|it| it.file_stem().unwrap() == "data").unwrap());
    while vault.scrub_next_partition(|_| {}).unwrap() {}
    assert!(vault.get_corrupt_positions().is_some());
}

#[test]
fn missing_or_truncated_file_is_reported_unless_it_has_a_copy() {
    let (original_disk, expected) = create_populated_disk();
    for (path, is_removed) in
        list_vault_paths(&original_disk).iter().flat_map(|path| [(path, true), (path, false)])
    {
        let disk = original_disk.copy_disk();
        match is_removed {
            true => disk.remove_file(path).unwrap(),
            false => disk.edit_file(path, |content| content.truncate(100)),
        }
        let vault = open_vault(&disk, BTreeSet::new()).unwrap();
        let lost_count = check_losses(&vault, &expected, &scan_rows(&vault, 0..u64::MAX));
        assert_eq!(lost_count > 0, path.file_stem().unwrap() == "data", "{path:?}");
    }
}

#[test]
fn scrub_repairs_a_manifest_copy_and_reports_a_missing_partition() {
    let (disk, expected) = create_populated_disk();
    let get_path = |name| PathBuf::from("/store/vault/0000").join(name);
    for path in list_vault_paths(&disk) {
        if path.starts_with(get_path("0000001")) || path == get_path("0000002/manifest.0") {
            disk.remove_file(&path).unwrap();
        }
    }
    let vault = open_vault(&disk, BTreeSet::new()).unwrap();
    while vault.scrub_next_partition(|_| {}).unwrap() {}
    let kinds: Vec<_> =
        vault.take_corruption().into_iter().map(|corruption| corruption.kind).collect();
    assert_eq!(kinds, [CorruptionKind::Rows { positions: 128..256 }]);
    let vault = open_vault(&disk, BTreeSet::new()).unwrap();
    assert_eq!(vault.get_corrupt_positions(), Some(128..256));
    vault.clear_corruption(128..256).unwrap();
    assert_eq!(vault.get_corrupt_positions(), None);
    disk.remove_file(&get_path("0000002/manifest.1")).unwrap();
    let intact = expected.into_iter().filter(|row| !(128..256).contains(&row.0.position));
    assert!(scan_rows(&vault, 0..u64::MAX).into_iter().eq(intact));
}

#[test]
fn corrupt_root_is_rebuilt_so_that_every_change_can_be_applied_again() {
    let (disk, expected) = create_populated_disk();
    let vault = open_vault(&disk, BTreeSet::new()).unwrap();
    let mut rows = Vec::new();
    vault.scan(0..200, Columns::All, &mut |_| true, &mut |row| rows.push(row)).unwrap();
    vault.stage(JobId(9), rows).unwrap();
    vault.apply(50, &[]).unwrap();
    for name in ["/store/vault/root.0", "/store/vault/root.1"] {
        disk.edit_file(name.as_ref(), |content| content[90] ^= 1);
    }
    let vault = open_vault(&disk, BTreeSet::new()).unwrap();
    assert_eq!((vault.get_height(), &vault.take_corruption()[0].kind), (1, &CorruptionKind::Root));
    vault.apply(51, &[Change::Discard(JobId(9))]).unwrap();
    assert_eq!(inspect_disk(&disk).0.len(), expected.len());
    assert!(scan_rows(&vault, 0..u64::MAX) == expected);
}

#[test]
fn later_format_version_of_a_manifest_is_refused_and_not_erased() {
    let (disk, _) = create_populated_disk();
    let paths =
        ["0", "1"].map(|copy| PathBuf::from(format!("/store/vault/0000/0000001/manifest.{copy}")));
    paths.iter().for_each(|path| disk.edit_file(path, |content| content[8] = 2));
    let vault = open_vault(&disk, BTreeSet::new()).unwrap();
    let error = vault.apply(2, &[create_move([130])]).unwrap_err();
    assert!(error.to_string().ends_with("has format version 2, expected 1"), "{error}");
    assert!(paths.iter().all(|path| disk.edit_file(path, |content| content[8] == 2)));
}

#[test]
fn late_insertion_receives_the_changes_that_it_missed() {
    let disk = SimulatedDisk::default();
    let changes = [create_move([10, 11]), Change::Erase(14..20)];
    open_vault(&disk, [10].into()).unwrap().apply(1, &changes).unwrap();
    let vault = open_vault(&disk, [10].into()).unwrap();
    insert_rows(&vault, 10..16);
    let rows = scan_rows(&vault, 0..u64::MAX).into_iter().map(|row| row.0.position);
    assert_eq!(Vec::from_iter(rows), [12, 13]);
}

#[test]
fn scan_holds_no_lock_and_reads_the_rows_of_its_start() {
    let (disk, expected) = create_populated_disk();
    let vault = open_vault(&disk, BTreeSet::new()).unwrap();
    let mut positions = Vec::new();
    let mut visit = |row: crate::vault::Row| {
        vault.apply(2, &[Change::Erase(0..128)]).unwrap();
        positions.push(row.info.position);
    };
    vault.scan(0..128, Columns::All, &mut |_| true, &mut visit).unwrap();
    assert!(
        positions.into_iter().eq(expected.iter().map(|row| row.0.position).filter(|&at| at < 128))
    );
    assert_eq!(vault.take_corruption(), []);
}

fn open_full_size_vault(disk: &SimulatedDisk) -> DiskVault {
    DiskVault::open(create_directory(disk), Layout::DEFAULT, OWNER, BTreeSet::new()).unwrap()
}

#[test]
fn space_follows_the_live_rows() {
    const ROW_COUNT: u64 = 20_000;
    let disk = SimulatedDisk::default();
    let vault = open_full_size_vault(&disk);
    (0..ROW_COUNT).step_by(500).for_each(|start| insert_rows(&vault, start..start + 500));
    vault.apply(1, &[Change::DropFlows(ROW_COUNT)]).unwrap();
    let full_bytes = count_bytes(&disk);
    assert!(full_bytes < 60 * ROW_COUNT as usize, "{full_bytes} bytes");

    vault.apply(2, &[create_move((0..ROW_COUNT).step_by(9))]).unwrap();
    let written_bytes = count_bytes(&disk) - full_bytes;
    assert!(written_bytes < 7 * ROW_COUNT as usize, "erasure appended {written_bytes} bytes");

    vault.apply(3, &[create_move((0..ROW_COUNT).filter(|position| position % 4 > 0))]).unwrap();
    assert!(count_bytes(&disk) < full_bytes / 3, "{} bytes", count_bytes(&disk));

    vault.apply(4, &[Change::Erase(0..ROW_COUNT)]).unwrap();
    assert_eq!(list_vault_paths(&disk).len(), 2);
}

#[test]
fn single_rows_do_not_accumulate_files_or_garbage() {
    let disk = SimulatedDisk::default();
    let vault = open_full_size_vault(&disk);
    for position in 0..1500 {
        insert_rows(&vault, position..position + 1);
        vault.sync_rows().unwrap();
        if position % 30 == 0 {
            vault.apply(position, &[Change::DropFlows(position.saturating_sub(30))]).unwrap();
        }
        assert!(list_vault_paths(&disk).len() <= 7, "{:?}", list_vault_paths(&disk));
    }
    vault.apply(1500, &[Change::DropFlows(1500)]).unwrap();
    assert!(count_bytes(&disk) < 500_000, "{} bytes", count_bytes(&disk));
    assert_eq!(scan_rows(&vault, 0..u64::MAX).len(), 1500);
}
