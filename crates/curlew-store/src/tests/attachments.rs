//! Flows that the vault refers to in the intake log's files, through the whole store.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;

use curlew_messages::MAX_BATCH_SIZE;
use curlew_rules::SizeClass;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{SimulatedDisk, TEST_LAYOUT, create_directory, inspect_disk};
use crate::error::Result;
use crate::testing::{OWNER, generate_archive_record, generate_open_record, scan_rows};
use crate::vault::{Change, MemoryVault, Vault};
use crate::{CorruptionKind, Recovery, ShareStore, Store};

const BATCH_SIZE: u64 = 16;

fn open_store(disk: &SimulatedDisk) -> Result<(ShareStore, Recovery)> {
    ShareStore::open_directory(create_directory(disk), TEST_LAYOUT, OWNER, None)
}

fn create_record(batch: u64) -> Vec<u8> {
    let (rng, indices) = (&mut StdRng::seed_from_u64(batch), (0..BATCH_SIZE as usize).collect());
    generate_archive_record(rng, 1, indices, 40, &SizeClass::ALL[..1])
}

fn put_batch(store: &mut ShareStore, batch: u64) -> Result<()> {
    store.put(batch, &generate_open_record(&create_record(batch)))
}

fn archive_batch(store: &mut ShareStore, batch: u64) -> Result<()> {
    store.vault().insert_batch(batch, &create_record(batch)).unwrap();
    store.archive(batch)
}

/// Settles each batch in `0..batch_count` in a segment of its own, and returns the expected vault.
fn settle_batches(store: &mut ShareStore, batch_count: u64) -> MemoryVault {
    let model = MemoryVault::new(OWNER);
    for batch in (0..batch_count).map(|index| index * BATCH_SIZE) {
        put_batch(store, batch).and_then(|()| store.commit()).unwrap();
        archive_batch(store, batch).unwrap();
        assert_eq!(store.flush().unwrap(), []);
        model.insert_batch(batch, &create_record(batch)).unwrap();
    }
    model
}

fn list_intake_paths(disk: &SimulatedDisk) -> Vec<PathBuf> {
    disk.list_paths().into_iter().filter(|path| path.starts_with("/store/intake")).collect()
}

fn has_rows_of(store: &ShareStore, model: &MemoryVault) -> bool {
    scan_rows(&**store.vault(), 0..u64::MAX) == scan_rows(model, 0..u64::MAX)
}

#[test]
fn file_is_kept_until_its_last_flow_is_dropped() {
    let disk = SimulatedDisk::default();
    let (mut store, _) = open_store(&disk).unwrap();
    let model = settle_batches(&mut store, 6);
    for (flow_start, retained_count) in [(0, 6), (2 * BATCH_SIZE + 1, 4), (6 * BATCH_SIZE, 0)] {
        for vault in [&**store.vault() as &dyn Vault, &model] {
            vault.apply(1, &[Change::DropFlows(flow_start)]).unwrap();
        }
        assert_eq!(store.flush().unwrap(), []);
        assert_eq!(list_intake_paths(&disk).len(), 2 + retained_count);
        assert!(has_rows_of(&store, &model));
        assert_eq!(open_store(&disk.copy_disk()).unwrap().1.open_items, []);
    }
}

#[test]
fn flows_are_copied_once_too_many_files_are_kept() {
    let disk = SimulatedDisk::default();
    let (mut store, _) = open_store(&disk).unwrap();
    let model = settle_batches(&mut store, 270);
    assert!((256..=260).contains(&list_intake_paths(&disk).len()));
    assert!(has_rows_of(&store, &model));
}

#[test]
fn scrub_reports_a_corrupt_attachment() {
    let disk = SimulatedDisk::default();
    let (mut store, _) = open_store(&disk).unwrap();
    settle_batches(&mut store, 1);
    // The middle of the only item is in an attachment.
    disk.edit_file(&list_intake_paths(&disk)[0], |content| content[18_000] ^= 1);
    while store.vault().scrub_next_partition(|_| {}).unwrap() {}
    assert_eq!(store.flush().unwrap()[0].kind, CorruptionKind::Rows { positions: 0..BATCH_SIZE });
    assert_eq!(inspect_disk(&disk).1, []);
}

/// What the ledger and the auditor know, which a crash does not change.
#[derive(Default)]
struct Progress {
    next_batch: u64,
    /// For each batch that was put and is not archived, whether it is committed.
    open_batches: BTreeMap<u64, bool>,
    committed_batches: Vec<u64>,
    flow_start: u64,
}

impl Progress {
    fn run_random_operation(&mut self, store: &mut ShareStore, rng: &mut StdRng) -> io::Result<()> {
        let result = match rng.random_range(0..12) {
            0..3 => {
                self.open_batches.insert(self.next_batch, false);
                self.next_batch += BATCH_SIZE;
                put_batch(store, self.next_batch - BATCH_SIZE)
            }
            3..5 => store.commit().map(|()| {
                let uncommitted = self.open_batches.iter_mut().filter(|batch| !*batch.1);
                for (&batch, is_committed) in uncommitted {
                    *is_committed = true;
                    self.committed_batches.push(batch);
                }
            }),
            5..8 => match self.open_batches.pop_first() {
                Some((batch, _)) => archive_batch(store, batch),
                None => Ok(()),
            },
            8 => store.flush().map(|corruption| assert_eq!(corruption, [])),
            // A scan makes the inserted rows durable, also before a commit.
            9..11 => store.vault().sync_rows(),
            _ => {
                self.flow_start += (self.next_batch - self.flow_start) / 4;
                return store.vault().apply(1, &[Change::DropFlows(self.flow_start)]);
            }
        };
        result.map_err(io::Error::other)
    }
}

#[test]
fn failures_and_power_loss_lose_no_committed_flow() {
    for seed in 0..40 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (disk, mut progress) = (SimulatedDisk::default(), Progress::default());
        let restart = |progress: &mut Progress| {
            let (store, recovery) = open_store(&disk).ok()?;
            assert_eq!(recovery.corruption, [], "seed {seed}");
            for (batch, item) in &recovery.open_items {
                assert!(*item == generate_open_record(&create_record(*batch)), "seed {seed}");
            }
            progress.open_batches =
                recovery.open_items.iter().map(|item| (item.0, false)).collect();
            Some(store)
        };
        for _ in 0..6 {
            disk.set_remaining_operations(Some(rng.random_range(0..400)));
            if let Some(mut store) = restart(&mut progress) {
                _ = (0..rng.random_range(0..60))
                    .try_for_each(|_| progress.run_random_operation(&mut store, rng));
            }
            if rng.random_ratio(2, 3) {
                disk.lose_power(rng);
            }
        }
        disk.set_remaining_operations(None);
        let mut store = restart(&mut progress).unwrap();
        progress.open_batches.keys().for_each(|&batch| archive_batch(&mut store, batch).unwrap());
        let model = MemoryVault::new(OWNER);
        for &batch in &progress.committed_batches {
            model.insert_batch(batch, &create_record(batch)).unwrap();
        }
        for vault in [&**store.vault() as &dyn Vault, &model] {
            vault.apply(1, &[Change::DropFlows(progress.flow_start)]).unwrap();
        }
        let rows = scan_rows(&**store.vault(), 0..u64::MAX);
        assert!(scan_rows(&model, 0..u64::MAX).iter().all(|row| rows.contains(row)), "seed {seed}");
        assert_eq!(store.flush().unwrap(), [], "seed {seed}");

        // Recovery knows only a bound on the positions of a segment's attachments.
        let end = progress.next_batch + MAX_BATCH_SIZE as u64;
        store.vault().apply(1, &[Change::DropFlows(end)]).unwrap();
        store.flush().unwrap();
        assert_eq!(list_intake_paths(&disk).len(), 2, "seed {seed}");
    }
}

#[test]
fn archived_part_of_an_open_batch_is_durable_and_its_erasure_lasts() {
    let create_part = |indices: std::ops::Range<usize>| {
        let rng = &mut StdRng::seed_from_u64(0);
        generate_archive_record(rng, 1, indices.collect(), 40, &SizeClass::ALL[..1])
    };
    // The same seed gives the first part the shares of the whole record.
    let (part, remainder) = (create_part(0..8), create_part(8..16));
    for is_remainder_durable in [false, true] {
        let (disk, model) = (SimulatedDisk::default(), MemoryVault::new(OWNER));
        let (mut store, _) = open_store(&disk).unwrap();
        put_batch(&mut store, 0).and_then(|()| store.commit()).unwrap();
        store.archive_part(0, &part).unwrap();
        model.insert_batch(0, &part).unwrap();
        assert!(has_rows_of(&open_store(&disk.copy_disk()).unwrap().0, &model));
        if is_remainder_durable {
            store.put(0, &generate_open_record(&remainder)).unwrap();
            assert_eq!(store.flush().unwrap(), []);
        }
        for vault in [&**store.vault() as &dyn Vault, &model] {
            vault.apply(1, &[Change::Erase(0..4)]).unwrap();
        }
        let (mut store, recovery) = open_store(&disk.copy_disk()).unwrap();
        assert_eq!(recovery.open_items.len(), 1);
        if !is_remainder_durable {
            store.archive_part(0, &part).unwrap();
        }
        store.archive_batch(0, &remainder).unwrap();
        model.insert_batch(0, &remainder).unwrap();
        assert_eq!(store.flush().unwrap(), []);
        assert!(has_rows_of(&store, &model), "is_remainder_durable is {is_remainder_durable}");
    }
}
