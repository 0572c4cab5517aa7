//! Random operations with failures and power loss at arbitrary points, checked against a model.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::{Items, SimulatedDisk, TestStore, create_directory, generate_item};
use crate::directory::{Directory, INTAKE, VAULT};
use crate::error::Result;
use crate::maintenance::{Outcome, Plan};
use crate::segment::{ScanEvent, SegmentReader};

const KEY_COUNT: u64 = 24;

#[derive(Clone, PartialEq)]
enum ItemState {
    Absent,
    Open(Vec<u8>),
    Archived(Vec<u8>),
}

#[derive(Default)]
struct Model {
    /// The states that a crash may leave for each key, the current one last.
    states: BTreeMap<u64, Vec<ItemState>>,
    /// The bytes that the archive may return for each key, the latest last. The first is `None`
    /// until a round that archives the key has finished.
    archived: BTreeMap<u64, Vec<Option<Vec<u8>>>>,
    /// Stands for the vault's durable rows.
    archive: Items,
}

impl Model {
    fn get_states(&mut self, key: u64) -> &mut Vec<ItemState> {
        self.states.entry(key).or_insert_with(|| vec![ItemState::Absent])
    }

    fn handle_commit(&mut self) {
        for states in self.states.values_mut() {
            // Archiving is lazy, so a commit fixes only the last put or removal.
            let index = states.iter().rposition(|state| !matches!(state, ItemState::Archived(_)));
            states.drain(..index.unwrap());
        }
    }

    fn handle_archive_sync(&mut self, items: Vec<(u64, Vec<u8>)>) {
        for (key, bytes) in items {
            let versions = self.archived.get_mut(&key).unwrap();
            let index = versions.iter().position(|version| version.as_ref() == Some(&bytes));
            versions.drain(..index.unwrap());
        }
    }

    fn get_open_items(&self) -> Items {
        let get_open_item = |(&key, states): (_, &Vec<_>)| match states.last() {
            Some(ItemState::Open(bytes)) => Some((key, bytes.clone())),
            _ => None,
        };
        self.states.iter().filter_map(get_open_item).collect()
    }

    /// Checks what a restart found, and continues from there.
    fn handle_restart(&mut self, open_items: &Items, archive: &Items, seed: u64) {
        for key in 0..KEY_COUNT {
            let archived = archive.get(&key).cloned();
            let versions = self.archived.entry(key).or_insert_with(|| vec![None]);
            assert!(versions.contains(&archived), "seed {seed}: archive lost key {key}");
            let state = open_items.get(&key).cloned().map_or(ItemState::Absent, ItemState::Open);
            let candidates = versions.iter().take_while(|version| **version != archived);
            // An absent item may have been archived with these bytes or with earlier ones.
            let mut archived_states: Vec<_> = candidates.flatten().cloned().collect();
            archived_states.extend(archived);
            let states = self.get_states(key);
            let is_archived = state == ItemState::Absent
                && archived_states
                    .into_iter()
                    .any(|bytes| states.contains(&ItemState::Archived(bytes)));
            assert!(states.contains(&state) || is_archived, "seed {seed}: key {key} is wrong");
            *states = vec![state];
        }
    }
}

enum Round {
    Idle,
    Planned(Plan, Vec<(u64, Vec<u8>)>),
    Executed(Outcome, Vec<(u64, Vec<u8>)>),
}

struct Driver<'a> {
    store: TestStore,
    directory: Arc<Directory>,
    round: Round,
    /// The latest archived bytes that no finished round has synced.
    unsynced_archive_items: Items,
    model: &'a mut Model,
}

impl Driver<'_> {
    fn run_random_operation(&mut self, rng: &mut StdRng) -> Result<()> {
        let key = rng.random_range(0..KEY_COUNT);
        let states = self.model.get_states(key);
        match rng.random_range(0..12) {
            0..4 => {
                let bytes = generate_item(rng);
                states.push(ItemState::Open(bytes.clone()));
                self.store.intake.put(key, &bytes)?;
            }
            4 => {
                if let Some(ItemState::Open(_)) = states.last() {
                    let archived = self.unsynced_archive_items.get(&key).cloned();
                    states.push(archived.map_or(ItemState::Absent, ItemState::Archived));
                }
                self.store.intake.remove(key)?;
            }
            5..7 => {
                let bytes = generate_item(rng);
                states.push(ItemState::Archived(bytes.clone()));
                self.store.intake.archive(key);
                self.unsynced_archive_items.insert(key, bytes.clone());
                self.model.archived.get_mut(&key).unwrap().push(Some(bytes));
            }
            7..9 => {
                self.store.intake.commit()?;
                self.model.handle_commit();
            }
            _ => self.advance_round(rng.random_ratio(1, 8))?,
        }
        Ok(())
    }

    fn advance_round(&mut self, release_space: bool) -> Result<()> {
        match std::mem::replace(&mut self.round, Round::Idle) {
            Round::Idle => {
                let plan = self.store.intake.begin_round(release_space)?;
                self.round = plan.map_or(Round::Idle, |plan| {
                    let get_item = |key: &u64| (*key, self.unsynced_archive_items[key].clone());
                    let archive_items = plan.archived_keys.iter().map(get_item).collect();
                    Round::Planned(plan, archive_items)
                });
                self.model.handle_commit();
            }
            Round::Planned(plan, archive_items) => {
                let sync_vault = || {
                    self.directory.sync_directory(&self.directory.get_path(VAULT))?;
                    self.model.archive.extend(archive_items.clone());
                    Ok(())
                };
                let outcome = self.store.maintainer.run_round(plan, sync_vault)?;
                self.round = Round::Executed(outcome, archive_items.clone());
                self.model.handle_archive_sync(archive_items);
            }
            Round::Executed(outcome, archive_items) => {
                assert_eq!(self.store.intake.finish_round(outcome), []);
                self.unsynced_archive_items
                    .retain(|_, bytes| archive_items.iter().all(|item| item.1 != *bytes));
            }
        }
        Ok(())
    }
}

/// Opens the store and checks it, unless a failure interrupts recovery.
fn restart_store<'a>(disk: &SimulatedDisk, model: &'a mut Model, seed: u64) -> Option<Driver<'a>> {
    let (store, recovery) = TestStore::open(disk).ok()?;
    let archive = model.archive.clone();
    assert_eq!(recovery.corruption, [], "seed {seed}");
    model.handle_restart(&recovery.open_items.into_iter().collect(), &archive, seed);
    Some(Driver {
        store,
        directory: create_directory(disk),
        round: Round::Idle,
        unsynced_archive_items: Items::new(),
        model,
    })
}

#[test]
fn failures_and_power_loss_lose_nothing_and_report_no_corruption() {
    let mut restart_count = 0;
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (disk, mut model) = (SimulatedDisk::default(), Model::default());
        for _ in 0..10 {
            let max_count = if rng.random() { 80 } else { 300 };
            disk.set_remaining_operations(Some(rng.random_range(0..max_count)));
            if let Some(mut driver) = restart_store(&disk, &mut model, seed) {
                restart_count += 1;
                // Running out of iterations is a crash between two operations.
                let _ = (0..rng.random_range(0..400))
                    .try_for_each(|_| driver.run_random_operation(rng));
            }
            if rng.random_ratio(2, 3) {
                disk.lose_power(rng);
            }
        }
        disk.set_remaining_operations(None);
        assert!(restart_store(&disk, &mut model, seed).is_some(), "seed {seed}");
    }
    assert!(restart_count > 1000, "only {restart_count} restarts completed");
}

#[test]
fn two_rounds_erase_every_closed_and_replaced_item() {
    for seed in 0..200 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (disk, mut model) = (SimulatedDisk::default(), Model::default());
        let mut driver = restart_store(&disk, &mut model, seed).unwrap();
        for _ in 0..rng.random_range(0..300) {
            driver.run_random_operation(rng).unwrap();
        }
        while !matches!(driver.round, Round::Idle) {
            driver.advance_round(false).unwrap();
        }
        for _ in 0..2 {
            assert_eq!(driver.store.run_round().unwrap(), [], "seed {seed}");
        }
        disk.lose_power(rng);

        let directory = create_directory(&disk);
        let mut readable_items = Vec::new();
        for number in directory.list_file_numbers(INTAKE).unwrap() {
            let path = directory.get_numbered_path(INTAKE, number);
            for event in SegmentReader::open(&directory, path).unwrap().scan().unwrap() {
                if let ScanEvent::Item { key, body, .. } = event {
                    readable_items.push((key, body));
                }
            }
        }
        readable_items.sort();
        let is_readable = |key: &u64| readable_items.iter().any(|item| item.0 == *key);
        let erased_keys = driver.store.intake.take_erased_keys();
        assert!(!erased_keys.iter().any(is_readable), "seed {seed}");
        assert!(readable_items.into_iter().eq(model.get_open_items()), "seed {seed}");
    }
}

#[test]
fn long_open_items_do_not_accumulate_files() {
    let disk = SimulatedDisk::default();
    let (mut store, _) = TestStore::open(&disk).unwrap();
    for key in 0..200 {
        store.intake.put(key, &[0; 200]).unwrap();
        store.run_round().unwrap();
        assert!(disk.list_paths().len() <= 12, "{:?}", disk.list_paths());
    }
    assert_eq!(TestStore::open(&disk).unwrap().1.open_items.len(), 200);
}
