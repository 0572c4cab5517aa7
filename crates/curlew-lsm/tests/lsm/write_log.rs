//! A store with a write log keeps every write across a kill, and a prefix of them after any fault in the log.

use std::fs;
use std::path::{Path, PathBuf};

use curlew_lsm::Store;

use crate::model::open_store;

fn open_with_log(directory: &Path) -> Store {
    let mut store = open_store(&[directory.into()]);
    store.open_write_log().unwrap();
    store
}

fn write_numbers(store: &Store, numbers: std::ops::Range<u8>) {
    numbers.for_each(|it| store.write([(0, vec![it], vec![it]), (1, vec![], vec![it + 1])]));
}

/// Returns the number of writes that `store` has, which must be the first ones.
fn count_writes(store: &Store) -> u8 {
    let count = store.get(1, &[]).unwrap().map_or(0, |it| it[0]);
    assert!(store.scan(0, &[]).map(|it| it.unwrap()[0]).eq(0..count));
    count
}

fn list_files(directory: &Path, suffix: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let mut paths = Vec::from_iter(paths.filter(|it| it.to_str().unwrap().ends_with(suffix)));
    paths.sort();
    paths
}

#[test]
fn kill_loses_no_write() {
    let directory = tempfile::tempdir().unwrap();
    for round in 0..6 {
        let store = open_with_log(directory.path());
        assert_eq!(count_writes(&store), 4 * round);
        write_numbers(&store, 4 * round..4 * round + 2);
        if round % 2 == 0 {
            store.flush().unwrap();
        }
        write_numbers(&store, 4 * round + 2..4 * round + 4);
        assert_eq!(list_files(directory.path(), ".log.tmp").len(), 1);
    }
}

/// Returns the directory of a store that was killed within a flush, with 3 writes in each of two logs.
fn interrupt_flush() -> tempfile::TempDir {
    let (directory, other) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let store = open_with_log(directory.path());
    write_numbers(&store, 0..3);
    let (first_log, link) =
        (list_files(directory.path(), ".log.tmp").remove(0), other.path().join("log"));
    fs::hard_link(&first_log, &link).unwrap();
    store.flush().unwrap();
    write_numbers(&store, 3..6);
    fs::rename(link, first_log).unwrap();
    fs::remove_file(list_files(directory.path(), ".run").pop().unwrap()).unwrap();
    directory
}

#[test]
fn torn_or_corrupt_log_leaves_a_prefix_of_the_writes() {
    let directory = interrupt_flush();
    let length = fs::read(&list_files(directory.path(), ".log.tmp")[0]).unwrap().len();
    assert_eq!(count_writes(&open_with_log(directory.path())), 6);
    for offset in (0..length).step_by(7) {
        for is_torn in [false, true] {
            let directory = interrupt_flush();
            let path = list_files(directory.path(), ".log.tmp").remove(0);
            let mut content = fs::read(&path).unwrap();
            content[offset] ^= 1;
            content.truncate(if is_torn { offset } else { length });
            fs::write(path, content).unwrap();
            let count = count_writes(&open_with_log(directory.path()));
            assert!(count <= 3, "{count} writes remain after a fault at offset {offset}");
        }
    }
}

#[test]
fn log_of_another_store_is_ignored() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [source, target] = directories.each_ref().map(|directory| {
        write_numbers(&open_with_log(directory.path()), 0..3);
        list_files(directory.path(), ".log.tmp").remove(0)
    });
    fs::copy(source, target).unwrap();
    assert_eq!(count_writes(&open_with_log(directories[1].path())), 0);
}
