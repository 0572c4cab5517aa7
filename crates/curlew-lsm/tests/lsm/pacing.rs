//! Merges are spread over time, and bound the number of runs.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use curlew_lsm::Store;

use crate::model::{list_files, open_store};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns whether `condition` held within `timeout`.
fn wait_until(timeout: Duration, condition: impl Fn() -> bool) -> bool {
    let start = Instant::now();
    while !condition() && start.elapsed() < timeout {
        std::thread::sleep(Duration::from_millis(2));
    }
    condition()
}

fn write_runs(store: &Store, run_count: u8, kib_per_run: u8) {
    for run in 0..run_count {
        store.write((0..kib_per_run).map(|key| (0, vec![key, run], vec![run; 1 << 10])));
        store.flush().unwrap();
    }
}

#[test]
fn merge_in_an_idle_store_takes_a_second_for_each_mib_and_loses_no_row() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(&[directory.path().into()]);
    write_runs(&store, 16, 128);
    let start = Instant::now();
    let is_merged = std::thread::scope(|scope| {
        scope.spawn(|| store.run_maintenance(TIMEOUT).unwrap());
        let is_merged = wait_until(TIMEOUT, || list_files(directory.path()).len() == 1);
        store.stop_maintenance();
        is_merged
    });
    assert!(is_merged && start.elapsed() >= Duration::from_secs(2), "{:?}", start.elapsed());
    assert_eq!(store.scan(0, &[]).map(Result::unwrap).count(), 16 * 128);
}

#[test]
fn store_with_64_runs_flushes_only_on_request_until_a_merge_ends() {
    static MAY_MERGE: AtomicBool = AtomicBool::new(false);
    let directory = tempfile::tempdir().unwrap();
    let mut store = open_store(&[directory.path().into()]);
    store.set_merge_thread_initializer(|| {
        wait_until(TIMEOUT, || MAY_MERGE.load(Ordering::Relaxed));
    });
    write_runs(&store, 64, 1);
    let has_flushed = |count, timeout| wait_until(timeout, || store.get_flush_count() == count);
    let actual = std::thread::scope(|scope| {
        scope.spawn(|| store.run_maintenance(Duration::from_millis(1)).unwrap());
        store.write([(1, vec![1], vec![])]);
        let without_request = has_flushed(65, Duration::from_millis(200));
        let with_request = has_flushed(store.request_flush(), TIMEOUT);
        store.write([(1, vec![2], vec![])]);
        MAY_MERGE.store(true, Ordering::Relaxed);
        let after_merge = has_flushed(66, TIMEOUT);
        store.stop_maintenance();
        [without_request, with_request, after_merge]
    });
    assert_eq!(actual, [false, true, true]);
}
