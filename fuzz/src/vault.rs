//! Reads and writes of a vault whose files are corrupt, missing, exchanged or of different ages.

use std::fs;
use std::sync::LazyLock;

use curlew_messages::maintenance::JobId;
use curlew_rules::SizeClass;
use curlew_store::testing::{
    OWNER, PlainRow, generate_archive_record, generate_open_record, generate_successor, scan_rows,
    to_plain_row,
};
use curlew_store::vault::{Change, HoldingsCheck, Row, Vault};
use curlew_store::{DiskVault, ShareStore};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;

use crate::storage::{Image, create_keystore};

/// The second batch spans two partitions.
const BATCHES: [u64; 2] = [100, (1 << 20) - 2];
const BATCH_SIZE: usize = 5;

/// The files of a store after each step of its history, with its current rows.
static HISTORY: LazyLock<Vec<(Image, Vec<PlainRow>)>> = LazyLock::new(|| {
    let (directory, rng) = (TempDir::new().unwrap(), &mut StdRng::seed_from_u64(0));
    let run_step = |step| {
        let (mut store, _) = ShareStore::open(directory.path(), &create_keystore(), OWNER).unwrap();
        match step {
            0 | 1 => insert_batch(&mut store, rng, BATCHES[step]),
            2 => drop(stage_successors(store.vault(), rng, 2)),
            3 => commit_successors(store.vault(), 2, 2),
            4 => store.vault().apply(3, &[Change::Erase(101..103)]).unwrap(),
            _ => drop(stage_successors(store.vault(), rng, 4)),
        }
        let rows = scan_rows(&**store.vault(), 0..u64::MAX);
        drop(store);
        (Image::read(directory.path()), rows)
    };
    (0..6).map(run_step).collect()
});

fn insert_batch(store: &mut ShareStore, rng: &mut StdRng, batch: u64) {
    let record = generate_archive_record(rng, 1, (0..BATCH_SIZE).collect(), 40, &SizeClass::ALL);
    store.put(batch, &generate_open_record(&record)).unwrap();
    store.commit().unwrap();
    store.vault().insert_batch(batch, &record).unwrap();
    store.archive(batch).unwrap();
    store.flush().unwrap();
}

/// Stages and returns a successor of each row. The job has the number of the `generation`.
fn stage_successors(vault: &DiskVault, rng: &mut StdRng, generation: u64) -> Vec<PlainRow> {
    let rows =
        Vec::from_iter(scan_rows(vault, 0..u64::MAX).into_iter().map(|(info, record, flow)| {
            generate_successor(rng, &Row { info, record, flow }, generation)
        }));
    let plain_rows = rows.iter().map(to_plain_row).collect();
    vault.stage(JobId(generation), rows).unwrap();
    plain_rows
}

/// Commits `generation` for one in `stride` of the rows.
fn commit_successors(vault: &DiskVault, generation: u64, stride: usize) {
    let rows = scan_rows(vault, 0..u64::MAX);
    let positions = rows.iter().step_by(stride).map(|row| row.0.position).collect();
    let (job, (missing, unverified, corroborated)) = (JobId(generation), Default::default());
    let commit = Change::Commit { job, generation, positions, missing, unverified, corroborated };
    vault.apply(generation, &[commit]).unwrap();
}

/// Reads `input` as a number of file operations, those operations, and edits of the last image's bytes.
/// An operation is a step of [`HISTORY`], a file of that step, a kind, and another file.
fn write_corrupt_store(input: &[u8]) -> Option<TempDir> {
    let (&operation_count, input) = input.split_first()?;
    let (operations, edits) = input.split_at_checked(4 * usize::from(operation_count % 16))?;
    let directory = HISTORY.last()?.0.write_corrupt_copy(edits);
    for &[step, file_index, kind, other_index] in operations.as_chunks().0 {
        let Image(files) = &HISTORY[usize::from(step) % HISTORY.len()].0;
        let [file, other] =
            [file_index, other_index].map(|it| &files[usize::from(it) % files.len()]);
        let write_file = |path, content| fs::write(directory.path().join(path), content).unwrap();
        match kind % 4 {
            0 => write_file(&file.0, &file.1),
            1 => write_file(&file.0, &other.1),
            // Both copies of a root or a manifest, or all data files of a partition.
            2 => (files.iter().filter(|it| it.0.with_extension("") == file.0.with_extension("")))
                .for_each(|(path, content)| write_file(path, content)),
            _ => drop(fs::remove_file(directory.path().join(&file.0))),
        }
    }
    Some(directory)
}

/// The store must open, return only rows that it once had, and keep all that it is given afterwards.
pub fn check_vault_files(input: &[u8]) -> Option<()> {
    let (directory, rng) = (write_corrupt_store(input)?, &mut StdRng::seed_from_u64(1));
    let open_store = || ShareStore::open(directory.path(), &create_keystore(), OWNER).unwrap().0;
    let mut store = open_store();
    let rows = scan_rows(&**store.vault(), 0..u64::MAX);
    assert!(rows.iter().all(|row| HISTORY.iter().any(|(_, rows)| rows.contains(row))));
    let changes = [Change::CheckHoldings(HoldingsCheck::default()), Change::Discard(JobId(4))];
    store.vault().apply(5, &changes).unwrap();
    insert_batch(&mut store, rng, 200);
    assert_eq!(scan_rows(&**store.vault(), 200..300).len(), BATCH_SIZE);
    let expected = stage_successors(store.vault(), rng, 6);
    commit_successors(store.vault(), 6, 1);
    while store.vault().scrub_next_partition(|_| {}).unwrap() {}
    drop(store);
    let store = open_store();
    assert!(scan_rows(&**store.vault(), 0..u64::MAX) == expected, "the committed rows differ");
    store.vault().apply(7, &[Change::DropFlows(1 << 20), Change::Erase(0..1 << 21)]).unwrap();
    assert!(scan_rows(&**store.vault(), 0..u64::MAX).is_empty());
    (rows == HISTORY.last()?.1).then_some(())
}

/// For each file, an operation and an edit that change nothing.
pub fn create_vault_files_seeds() -> Vec<Vec<u8>> {
    let step = HISTORY.len() - 1;
    let seeds = HISTORY[step].0.create_seeds().into_iter();
    seeds.map(|edit| [&[1, step as u8, edit[0], 2, 0], &edit[..]].concat()).collect()
}
