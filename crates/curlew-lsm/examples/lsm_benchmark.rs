//! Measures a gateway's use of the store: each payment is looked up, found absent, and written.
//!
//! `cargo run --release --example lsm_benchmark -- DIRECTORY MILLIONS_OF_ROWS`

use std::error::Error;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use curlew_crypto::Digest;
use curlew_lsm::Store;

const BATCH_SIZE: usize = 1000;
const ROW_BYTES: usize = 48;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [directory, millions] = &arguments[..] else { Err("expected DIRECTORY MILLIONS_OF_ROWS")? };
    let (directory, millions) = (PathBuf::from(directory), millions.parse::<u32>()?);
    let start = Instant::now();
    let (store, _) = Store::open(vec![directory.clone()], Digest([0; 32]))?;
    println!("opened in {:?}", start.elapsed());
    println!("million_rows,file_count,prefetch_ns,get_and_write_ns,rows_per_second");
    std::thread::scope(|scope| {
        let maintenance = scope.spawn(|| store.run_maintenance(Duration::from_secs(2)));
        let result = (1..=millions).try_for_each(|million| {
            let start = Instant::now();
            let [prefetch_ns, write_ns] = insert_million_rows(&store)?.map(|time| time.as_millis());
            let rate = 1e6 / start.elapsed().as_secs_f64();
            let file_count = directory.read_dir()?.count();
            println!("{million},{file_count},{prefetch_ns},{write_ns},{rate:.0}");
            Ok(())
        });
        store.stop_maintenance();
        Ok(maintenance.join().expect("the maintenance does not panic").and(result)?)
    })
}

/// Returns the time of the prefetches, and that of the lookups and writes.
fn insert_million_rows(store: &Store) -> std::io::Result<[Duration; 2]> {
    let mut times = [Duration::ZERO; 2];
    for _ in 0..1_000_000 / BATCH_SIZE {
        let keys: Vec<[u8; 16]> = rand::random_iter().take(BATCH_SIZE).collect();
        let start = Instant::now();
        keys.iter().try_for_each(|key| store.prefetch(0, key))?;
        let middle = Instant::now();
        for key in &keys {
            assert_eq!(store.get(0, key)?, None);
        }
        store.write(keys.iter().map(|key| (0, key.to_vec(), vec![0; ROW_BYTES])));
        times = [times[0] + (middle - start), times[1] + middle.elapsed()];
        if store.is_buffer_full() {
            store.flush()?;
        }
    }
    Ok(times)
}
