//! Reads, writes, flushes and merges of intact files.

use std::time::Duration;

use curlew_crypto::Digest;
use curlew_lsm::{Store, is_corruption};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::model::{Model, ORIGIN, list_files, open_store, read_content, write_rows};

fn create_store() -> (Store, tempfile::TempDir) {
    let directory = tempfile::tempdir().unwrap();
    (open_store(&[directory.path().into()]), directory)
}

#[test]
fn content_equals_the_model_through_flushes_merges_and_crashes() {
    const KEY_COUNT: u32 = 4000;
    for seed in 0..4 {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut store, directory) = create_store();
        let (mut model, mut durable) = (Model::new(), Model::new());
        for step in 0..40 {
            let row_count = 1 << random.random_range(0..11);
            write_rows(&store, &mut model, random, row_count, KEY_COUNT);
            match random.random_range(0..8) {
                0 => {
                    drop(store);
                    (store, model) = (open_store(&[directory.path().into()]), durable.clone());
                }
                1 | 2 => store.compact().unwrap(),
                _ => {
                    store.flush().unwrap();
                    durable = model.clone();
                }
            }
            assert!(read_content(&store, KEY_COUNT).unwrap() == model, "seed {seed}, step {step}");
        }
    }
}

#[test]
fn scan_merges_the_buffer_with_the_runs_and_ignores_later_writes() {
    let (store, _directory) = create_store();
    let write = |table, keys: &[u8], version: u8| {
        store.write(keys.iter().map(|&key| (table, vec![key], vec![key, version])));
    };
    write(0, &[1, 2, 4, 6], 0);
    store.flush().unwrap();
    write(0, &[0, 3, 4, 7], 1);
    write(1, &[5], 1);
    let scan = store.scan(0, &[2]);
    write(0, &[5, 6], 2);
    store.flush().unwrap();
    assert!(scan.map(|value| value.unwrap().to_vec()).eq([[2, 0], [3, 1], [4, 1], [6, 0], [7, 1]]));
    assert_eq!(store.get(0, &[6]).unwrap().unwrap(), vec![6, 2]);
}

#[test]
fn prefetched_absence_or_value_hides_no_later_write() {
    let (mut store, _directory) = create_store();
    for version in 0..10 {
        if version % 3 == 0 {
            store.prefetch(0, b"key").unwrap();
        }
        store.write([(0, b"key".to_vec(), vec![version])]);
        assert_eq!(store.get(0, b"key").unwrap().unwrap(), vec![version]);
        store.flush().and_then(|()| store.compact()).unwrap();
        assert_eq!(store.get(0, b"key").unwrap().unwrap(), vec![version]);
    }
}

#[test]
fn absence_is_prefetched_only_from_cached_pages_and_hides_no_later_write() {
    let (store, _directory) = create_store();
    store.write([(0, b"first".to_vec(), vec![1]), (0, b"third".to_vec(), vec![3])]);
    let prefetch_keys = || ["first", "second"].map(|key| store.prefetch_absence(0, key.as_bytes()));
    assert_eq!(prefetch_keys(), [false, true]);
    store.flush().unwrap();
    assert_eq!(prefetch_keys(), [false, false], "the run's page is not cached");
    store.prefetch(0, b"first").unwrap();
    assert_eq!(prefetch_keys(), [false, true]);
    store.write([(0, b"second".to_vec(), vec![2])]);
    store.flush().unwrap();
    assert_eq!(store.get(0, b"second").unwrap().unwrap(), vec![2]);
}

#[test]
fn write_during_flushes_and_merges_is_neither_hidden_nor_lost() {
    const WRITE_COUNT: u32 = 20_000;
    let (store, directory) = create_store();
    let encode = |number: u32| number.to_be_bytes().to_vec();
    std::thread::scope(|scope| {
        scope.spawn(|| store.run_maintenance(Duration::from_micros(100)).unwrap());
        let writer = scope.spawn(|| {
            for value in (0..WRITE_COUNT).map(encode) {
                store.write([(0, vec![1], value.clone()), (1, value.clone(), value.clone())]);
                assert_eq!(store.get(0, &[1]).unwrap().unwrap(), value);
                assert!(store.scan(0, &[]).map(Result::unwrap).eq([value.clone()]));
                if value.ends_with(&[0]) {
                    store.flush().unwrap();
                }
            }
        });
        let result = writer.join();
        store.stop_maintenance();
        result.unwrap();
    });
    drop(store);
    let store = open_store(&[directory.path().into()]);
    assert_eq!(store.get(0, &[1]).unwrap().unwrap(), encode(WRITE_COUNT - 1));
    assert!(store.scan(1, &[]).map(Result::unwrap).eq((0..WRITE_COUNT).map(encode)));
}

#[test]
fn stop_during_a_merge_is_no_failure_and_flushes() {
    let directory = tempfile::tempdir().unwrap();
    for round in 0..50_u8 {
        let store = open_store(&[directory.path().into()]);
        assert_eq!(store.scan(0, &[]).count(), 200 * usize::from(round));
        store.write((0..200).map(|key| (0, vec![round, key], vec![0; 40])));
        std::thread::scope(|scope| {
            scope.spawn(|| store.run_maintenance(Duration::from_secs(60)).unwrap());
            std::thread::sleep(Duration::from_micros(20 * u64::from(round)));
            store.stop_maintenance();
        });
    }
}

#[test]
fn requested_flush_does_not_wait_for_the_interval() {
    let (store, directory) = create_store();
    std::thread::scope(|scope| {
        scope.spawn(|| store.run_maintenance(Duration::from_hours(1)).unwrap());
        store.write([(0, vec![1], vec![2])]);
        store.request_flush();
        let deadline = std::time::Instant::now() + Duration::from_secs(60);
        while list_files(directory.path()).is_empty() && std::time::Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
        store.stop_maintenance();
        assert!(std::time::Instant::now() < deadline, "the store wrote no file");
    });
}

#[test]
fn requested_flush_count_is_reached_only_with_the_earlier_writes() {
    let (store, _directory) = create_store();
    for key in 0..3 {
        assert_eq!(store.request_flush(), store.get_flush_count());
        store.write([(0, vec![key], vec![2])]);
        let expected = store.request_flush();
        assert!(store.get_flush_count() < expected);
        store.flush().unwrap();
        assert_eq!(store.get_flush_count(), expected);
    }
}

#[test]
fn write_performs_no_io_and_reports_a_full_buffer() {
    let (store, directory) = create_store();
    let write_count = (0..64).take_while(|&key| {
        store.write([(0, vec![key], vec![0; 1 << 20])]);
        !store.is_buffer_full()
    });
    assert_eq!((write_count.count(), list_files(directory.path()).len()), (31, 0));
    store.flush().unwrap();
    assert!(!store.is_buffer_full());
}

#[test]
fn failed_flush_fails_every_later_one_and_hides_no_write() {
    let (store, directory) = create_store();
    let temporary_path = directory.path().join("0.tmp");
    std::fs::create_dir(&temporary_path).unwrap();
    store.write([(0, vec![1], vec![2])]);
    assert!(!is_corruption(&store.flush().unwrap_err()));
    std::fs::remove_dir(temporary_path).unwrap();
    assert!(store.flush().is_err());
    assert_eq!(store.get(0, &[1]).unwrap().unwrap(), vec![2]);
}

#[test]
fn open_fails_on_an_io_error_or_a_lock_and_changes_no_file() {
    let (store, directory) = create_store();
    store.write([(0, vec![1], vec![2])]);
    store.flush().unwrap();
    let open = || Store::open(vec![directory.path().into()], ORIGIN).err().unwrap();
    assert!(open().to_string().contains("another process"));
    drop(store);
    // Opening a link to itself fails with ELOOP.
    std::os::unix::fs::symlink("loop.run", directory.path().join("loop.run")).unwrap();
    let expected = list_files(directory.path());
    assert!(open().to_string().contains("loop.run") && !is_corruption(&open()));
    assert_eq!(list_files(directory.path()), expected);
}

#[test]
fn runs_of_another_origin_are_unusable() {
    let (store, directory) = create_store();
    store.write([(0, vec![1], vec![2])]);
    store.flush().unwrap();
    drop(store);
    let (store, paths) = Store::open(vec![directory.path().into()], Digest([2; 32])).unwrap();
    assert_eq!((store.get(0, &[1]).unwrap(), paths), (None, list_files(directory.path())));
}

/// Returns the bytes that `function` reads on this thread, and its result.
#[cfg(target_os = "linux")]
fn count_read_bytes<T>(function: impl FnOnce() -> T) -> (u64, T) {
    let read_counter = || {
        let counters = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        let read_bytes: u64 = counters.split_whitespace().nth(1).unwrap().parse().unwrap();
        (read_bytes, counters.len() as u64)
    };
    let ((previous_bytes, own_bytes), result) = (read_counter(), function());
    (read_counter().0 - previous_bytes - own_bytes, result)
}

#[cfg(target_os = "linux")]
#[test]
fn opening_and_lookups_read_little_of_a_large_store_and_prefetched_lookups_nothing() {
    let create_key = |index: u32| Digest::compute("test", index.to_le_bytes()).0[..16].to_vec();
    let (mut store, directory) = create_store();
    for first_index in (0..1_000_000).step_by(100_000) {
        store
            .write((first_index..first_index + 100_000).map(|it| (0, create_key(it), vec![0; 40])));
        store.flush().and_then(|()| store.compact()).unwrap();
    }
    drop(store);
    let (read_bytes, store) = count_read_bytes(|| open_store(&[directory.path().into()]));
    assert!(read_bytes < 4 << 10, "{read_bytes} bytes to open");
    let keys: Vec<_> = (999_900..1_001_900).map(create_key).collect();
    let (read_bytes, ()) =
        count_read_bytes(|| keys.iter().for_each(|key| store.prefetch(0, key).unwrap()));
    assert!(read_bytes / 2000 < 4 << 10, "{read_bytes} bytes for 2000 lookups");
    let count_present = || keys.iter().filter_map(|key| store.get(0, key).unwrap()).count();
    assert_eq!(count_read_bytes(count_present), (0, 100));
}
