//! Measures the write bursts of stores that start together and receive rows at the same rate, as the
//! gateways' indexes do. It reads `/proc`, so it needs Linux.
//!
//! `cargo run --example lsm_bursts -- DIRECTORY STORES ROWS_PER_SECOND SECONDS`

use std::error::Error;
use std::path::Path;
use std::time::{Duration, Instant};

use curlew_crypto::Digest;
use curlew_lsm::Store;

const STEPS_PER_SECOND: u32 = 20;
const VALUE_BYTES: usize = 232;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [directory, store_count, rate, seconds] = &arguments[..] else {
        Err("expected DIRECTORY STORES ROWS_PER_SECOND SECONDS")?
    };
    let directories = (0..store_count.parse::<u32>()?).map(|it| format!("{directory}/{it}"));
    let directories = Vec::from_iter(directories);
    let open = |path: &String| Store::open(vec![path.into()], Digest([0; 32])).map(|it| it.0);
    let stores = directories.iter().map(open).collect::<Result<Vec<_>, _>>()?;
    let (row_count, seconds) = (rate.parse::<u32>()? / STEPS_PER_SECOND, seconds.parse::<u32>()?);
    println!("second,written_bytes,mean_file_count,max_file_count");
    std::thread::scope(|scope| {
        for store in &stores {
            scope.spawn(|| store.run_maintenance(Duration::from_secs(2)).expect("maintenance"));
        }
        let start = Instant::now();
        let result = (0..seconds).try_for_each(|second| {
            let previous_bytes = count_written_bytes()?;
            for step in (1..=STEPS_PER_SECOND).map(|step| second * STEPS_PER_SECOND + step) {
                let create_row = |_| (0, rand::random::<[u8; 16]>().into(), vec![0; VALUE_BYTES]);
                stores.iter().for_each(|store| store.write((0..row_count).map(create_row)));
                let due = Duration::from_secs(step.into()) / STEPS_PER_SECOND;
                std::thread::sleep(due.saturating_sub(start.elapsed()));
            }
            let counts = directories.iter().map(|it| Path::new(it).read_dir().map(Iterator::count));
            let counts = counts.collect::<Result<Vec<_>, _>>()?;
            let mean = counts.iter().sum::<usize>() as f64 / counts.len() as f64;
            let max = counts.iter().max().unwrap_or(&0);
            println!("{second},{},{mean:.1},{max}", count_written_bytes()? - previous_bytes);
            Ok(())
        });
        stores.iter().for_each(Store::stop_maintenance);
        result
    })
}

fn count_written_bytes() -> Result<u64, Box<dyn Error>> {
    let counters = std::fs::read_to_string("/proc/self/io")?;
    let value = counters.lines().find_map(|line| line.strip_prefix("wchar: "));
    Ok(value.ok_or("/proc/self/io lacks wchar")?.parse()?)
}
