//! Each structure under random sequences of failed operations, restarts and power losses.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::{ApplicationLog, Disk, Register, SimulatedDisk, ignore_missing, replace_file};

const DIRECTORY: &str = "/data";
/// Spans several sectors.
const VALUE_BYTES: usize = 2000;

/// Calls `run_process` with ascending values on a disk that may fail during each call and may lose power
/// after it. A call checks what it reads against the greatest value whose write has completed, and writes
/// its own.
fn run_processes(
    run_process: impl Fn(&SimulatedDisk, &dyn Fn(Option<Vec<u8>>), &[u8]) -> io::Result<()>,
) {
    for seed in 0..1000 {
        let (random, disk) = (&mut StdRng::seed_from_u64(seed), SimulatedDisk::default());
        let mut completed = None;
        for value in 1..30 {
            let check_content = move |content: Option<Vec<u8>>| {
                let actual = content.as_ref().map(|content| content[0]);
                assert!(actual >= completed, "seed {seed}: read {actual:?} after {completed:?}");
                assert!(
                    content == actual.map(|it| vec![it; VALUE_BYTES]),
                    "seed {seed}: torn value"
                );
            };
            disk.set_remaining_operations(Some(random.random_range(0..16 + u32::from(value) / 2)));
            if run_process(&disk, &check_content, &[value; VALUE_BYTES]).is_ok() {
                completed = Some(value);
            }
            if random.random_ratio(1, 3) {
                disk.lose_power(random);
            }
        }
        assert!(completed.is_some(), "seed {seed}");
    }
}

#[test]
fn replaced_file_is_whole_and_never_older_than_a_completed_write() {
    run_processes(|disk, check_content, value| {
        let path = Path::new(DIRECTORY).join("file");
        let content = disk.open_for_reading(&path).and_then(|file| file.read_range(0, usize::MAX));
        check_content(ignore_missing(content)?);
        replace_file(disk, &path, "incomplete", &[&value[..700], &value[700..]])
    });
}

#[test]
fn register_is_never_older_than_a_completed_write() {
    run_processes(|disk, check_content, value| {
        let (mut register, content) = Register::open(disk, Path::new(DIRECTORY))?;
        check_content(content);
        register.write(value)
    });
}

#[test]
fn log_keeps_its_last_synced_record_across_replacements() {
    run_processes(|disk, check_content, value| {
        let (mut log, mut records) =
            ApplicationLog::open(Arc::new(disk.clone()), DIRECTORY.into())?;
        check_content(records.pop());
        log.write_record(value, value[0] % 3 == 0)
    });
}
