//! Seeded sweeps over every file of a store and every kind of corruption.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use curlew_lsm::{Store, is_corruption};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

use crate::model::{Model, ORIGIN, list_files, open_store, read_content, write_rows};

const KEY_COUNT: u32 = 500;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Delete,
    Empty,
    Truncate,
    FlipBit,
    FlipFooterBit,
    ZeroRange,
    MisdirectWrite,
    AppendByte,
    ReplaceWithOlderFile,
}

const FAULTS: [Fault; 9] = [
    Fault::Delete,
    Fault::Empty,
    Fault::Truncate,
    Fault::FlipBit,
    Fault::FlipFooterBit,
    Fault::ZeroRange,
    Fault::MisdirectWrite,
    Fault::AppendByte,
    Fault::ReplaceWithOlderFile,
];

/// The files of a store after flushes and merges.
struct Fixture {
    directories: Vec<PathBuf>,
    /// The content before the first flush and after each one.
    prefixes: Vec<Model>,
    files: BTreeMap<PathBuf, Vec<u8>>,
    /// Every file that has existed, the inputs of merges included.
    all_files: Vec<(PathBuf, Vec<u8>)>,
    _root: TempDir,
}

impl Fixture {
    fn create(copy_count: usize, random: &mut impl Rng) -> Self {
        let root = tempfile::tempdir().unwrap();
        let directories =
            Vec::from_iter((0..copy_count).map(|it| root.path().join(it.to_string())));
        let read_files = || {
            let paths = directories.iter().flat_map(|directory| list_files(directory));
            BTreeMap::from_iter(paths.map(|path| (path.clone(), fs::read(path).unwrap())))
        };
        let (mut store, mut model) = (open_store(&directories), Model::new());
        let (mut prefixes, mut all_files) = (vec![Model::new()], BTreeMap::new());
        for row_count in [100, 100, 100, 100, 10, 10, 10, 10, 5, 1] {
            write_rows(&store, &mut model, random, row_count, KEY_COUNT);
            store.flush().unwrap();
            all_files.extend(read_files());
            store.compact().unwrap();
            prefixes.push(model.clone());
        }
        let (files, all_files) = (read_files(), Vec::from_iter(all_files));
        assert!(files.len() < all_files.len(), "no run was merged");
        Self { directories, prefixes, files, all_files, _root: root }
    }

    fn restore_files(&self) {
        let paths = self.directories.iter().flat_map(|directory| list_files(directory));
        paths.for_each(|path| fs::remove_file(path).unwrap());
        self.files.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
    }

    fn inject_fault(&self, path: &PathBuf, fault: Fault, random: &mut impl Rng) {
        let mut content = self.files[path].clone();
        let (length, mask) = (content.len(), 1 << random.random_range(0..8));
        let offset = random.random_range(0..length);
        match fault {
            Fault::Delete => return fs::remove_file(path).unwrap(),
            Fault::Empty => content.clear(),
            Fault::Truncate => content.truncate(offset),
            Fault::FlipBit => content[offset] ^= mask,
            Fault::FlipFooterBit => content[length - 1 - offset % 140] ^= mask,
            Fault::ZeroRange => content[offset..length.min(offset + 4096)].fill(0),
            Fault::MisdirectWrite => content.copy_within(..(length - offset).min(4096), offset),
            Fault::AppendByte => content.push(0),
            Fault::ReplaceWithOlderFile => {
                content = self.all_files.choose(random).unwrap().1.clone()
            }
        }
        fs::write(path, content).unwrap();
    }

    /// Opens and reads the store until no read finds corruption. Returns the number of flushes that
    /// it then holds, and whether a file was unusable.
    fn recover_store(&self, context: &str) -> (usize, bool) {
        let mut has_lost_file = false;
        for _ in 0..=self.files.len() {
            let (store, unusable_paths) = Store::open(self.directories.clone(), ORIGIN).unwrap();
            has_lost_file |= !unusable_paths.is_empty();
            unusable_paths.into_iter().for_each(|path| fs::remove_file(path).unwrap());
            match read_content(&store, KEY_COUNT) {
                Ok(content) => {
                    let flush_count = self.prefixes.iter().rposition(|prefix| *prefix == content);
                    return (flush_count.expect(context), has_lost_file);
                }
                Err(error) => {
                    let failure = store.run_maintenance(Duration::from_secs(60)).unwrap_err();
                    assert!(is_corruption(&error) && is_corruption(&failure), "{context}: {error}");
                }
            }
        }
        panic!("{context}: the recovery does not end");
    }
}

/// Calls `check` for each file and fault, with that fault injected into intact files.
fn sweep_faults(copy_count: usize, check: impl Fn(&Fixture, &PathBuf, &str)) {
    for seed in 0..8 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let fixture = Fixture::create(copy_count, random);
        for (path, fault) in fixture.files.keys().flat_map(|path| FAULTS.map(|it| (path, it))) {
            fixture.restore_files();
            fixture.inject_fault(path, fault, random);
            check(&fixture, path, &format!("seed {seed}, {fault:?} in {}", path.display()));
        }
    }
}

#[test]
fn any_fault_in_any_file_leaves_a_prefix_that_includes_the_earlier_runs() {
    sweep_faults(1, |fixture, path, context| {
        let name = path.file_name().unwrap().to_str().unwrap();
        let earlier_flush_count: usize = name.split('-').next().unwrap().parse().unwrap();
        assert!(fixture.recover_store(context).0 >= earlier_flush_count, "{context}");
    });
}

#[test]
fn any_fault_in_any_file_of_one_copy_loses_nothing() {
    sweep_faults(2, |fixture, _, context| {
        assert_eq!(
            fixture.recover_store(context),
            (fixture.prefixes.len() - 1, false),
            "{context}"
        );
    });
}

#[test]
fn scrubbed_copy_survives_the_loss_of_the_other() {
    sweep_faults(2, |fixture, path, context| {
        open_store(&fixture.directories).scrub().unwrap();
        let other = fixture.directories.iter().find(|directory| !path.starts_with(directory));
        fs::remove_dir_all(other.unwrap()).unwrap();
        assert_eq!(
            fixture.recover_store(context),
            (fixture.prefixes.len() - 1, false),
            "{context}"
        );
    });
}

#[test]
fn each_copy_can_be_lost_in_turn() {
    let fixture = Fixture::create(2, &mut ChaCha8Rng::seed_from_u64(0));
    for directory in &fixture.directories {
        fs::remove_dir_all(directory).unwrap();
        assert_eq!(fixture.recover_store("lost copy"), (fixture.prefixes.len() - 1, false));
    }
}

#[test]
fn corrupt_page_is_rewritten_from_the_other_copy_or_reported() {
    let fixture = Fixture::create(2, &mut ChaCha8Rng::seed_from_u64(0));
    let paths = Vec::from_iter(fixture.directories.iter().map(|it| list_files(it).pop().unwrap()));
    let mut corrupt = fixture.files[&paths[0]].clone();
    corrupt[0] ^= 1;
    for path in &paths {
        fs::write(path, &corrupt).unwrap();
        fixture.recover_store("one copy");
        assert_eq!(fs::read(path).unwrap(), fixture.files[path]);
    }
    paths.iter().for_each(|path| fs::write(path, &corrupt).unwrap());
    assert_eq!(fixture.recover_store("both copies"), (fixture.prefixes.len() - 2, true));
}

#[test]
fn files_that_a_crash_leaves_of_a_merge_are_removed() {
    let fixture = Fixture::create(2, &mut ChaCha8Rng::seed_from_u64(0));
    fixture.all_files.iter().for_each(|(path, content)| fs::write(path, content).unwrap());
    fs::write(fixture.directories[0].join("0.tmp"), "torn").unwrap();
    assert_eq!(fixture.recover_store("crash"), (fixture.prefixes.len() - 1, false));
    let paths = fixture.directories.iter().flat_map(|directory| list_files(directory));
    assert!(paths.eq(fixture.files.keys().cloned()));
}
