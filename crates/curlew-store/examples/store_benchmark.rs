//! Measures commit latency, CPU and restart time of many stores on one disk.
//!
//! Arguments: `STORES ROWS_PER_ITEM SECONDS`. Each store puts 800 items a second in 40 commits, and
//! archives each item after half a second. The data goes to a temporary directory.

mod common;

use std::path::Path;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use curlew_rules::SizeClass;
use curlew_store::testing::{generate_archive_record, generate_open_record};
use curlew_store::vault::{Columns, Vault};

use self::common::{get_cpu_seconds, measure_directory, open_store, parse_arguments};

const COMMITS_PER_SECOND: u64 = 40;
const ITEMS_PER_COMMIT: u64 = 20;
/// The positions of an item, for each of its rows.
const POSITIONS_PER_ROW: usize = 8;
const OPEN_ITEM_COUNT: u64 = 400;

struct Workload {
    item: Vec<u8>,
    retained: Vec<u8>,
    batch_size: u64,
    commit_count: u64,
    barrier: Barrier,
}

/// Returns, for each commit, the time from when it was due until it was durable.
fn run_store(directory: &Path, workload: &Workload) -> Vec<Duration> {
    let mut store = open_store(directory);
    workload.barrier.wait();
    // Separate processes do not start their rounds in phase.
    std::thread::sleep(Duration::from_secs(1).mul_f64(rand::random()));
    let start = Instant::now();
    let run_commit = |index: u64| {
        let due_time = start + Duration::from_micros(index * 1_000_000 / COMMITS_PER_SECOND);
        std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
        for key in index * ITEMS_PER_COMMIT..(index + 1) * ITEMS_PER_COMMIT {
            store.put(key * workload.batch_size, &workload.item).unwrap();
            if let Some(old_key) = key.checked_sub(OPEN_ITEM_COUNT) {
                let batch = old_key * workload.batch_size;
                store.vault().insert_batch(batch, &workload.retained).unwrap();
                store.archive(batch).unwrap();
            }
        }
        store.commit().unwrap();
        let latency = due_time.elapsed();
        assert_eq!(store.maintain().unwrap(), []);
        latency
    };
    (0..workload.commit_count).map(run_commit).collect()
}

fn main() {
    let [store_count, row_count, seconds] = parse_arguments("STORES ROWS_PER_ITEM SECONDS");
    let root = tempfile::tempdir().unwrap();
    let directories: Vec<_> =
        (0..store_count).map(|index| root.path().join(index.to_string())).collect();
    let indices = (0..row_count.min(64)).map(|row| row * POSITIONS_PER_ROW).collect();
    let retained = generate_archive_record(&mut rand::rng(), 1, indices, 40, &SizeClass::ALL[..1]);
    let workload = &Workload {
        item: generate_open_record(&retained),
        retained,
        batch_size: (row_count * POSITIONS_PER_ROW) as u64,
        commit_count: seconds as u64 * COMMITS_PER_SECOND,
        barrier: Barrier::new(store_count),
    };
    let mut latencies: Vec<Duration> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            directories.iter().map(|path| scope.spawn(|| run_store(path, workload))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    latencies.sort_unstable();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    let core_count = get_cpu_seconds() / seconds as f64;
    print!("commit p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}, {core_count:.2} cores; ");

    let start = Instant::now();
    let store = open_store(&directories[0]);
    print!("restart {:.0?}; ", start.elapsed());
    let mut row_count = 0;
    let mut count_row = |_: &_| {
        row_count += 1;
        false
    };
    store.vault().scan(0..u64::MAX, Columns::Record, &mut count_row, &mut |_| {}).unwrap();
    let (byte_count, file_count) = measure_directory(&directories[0].join("vault"));
    println!("{row_count} rows in {byte_count} bytes and {file_count} files");
}
