//! Measures the storage work of replacing one of 60 auditors, on vaults that share one disk.
//!
//! Arguments: `VAULTS TRANSACTIONS POSITIONS_PER_JOB`. Each vault holds 7 in 60 of the transactions.
//! A job scans for the rows of the leaver, stages as many new rows, and commits. The data goes to a
//! temporary directory.

mod common;

use std::ops::Range;
use std::path::Path;
use std::time::Instant;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{JobId, PositionSet};
use curlew_rules::SizeClass;
use curlew_store::ShareStore;
use curlew_store::testing::generate_archive_record;
use curlew_store::vault::{Change, Columns, Row, RowInfo, Vault};
use parking_lot::Mutex;
use rand::Rng;

use self::common::{get_cpu_seconds, measure_directory, open_store, parse_arguments};

const LEAVER: AuditorId = AuditorId(23);
const BATCH_SIZE: usize = 50;
/// One second at the peak rate.
const POSITIONS_PER_ROUND: usize = 20_000;

/// A vault, and the rows that each job moves.
struct Auditor {
    store: ShareStore,
    moved_rows: Vec<Vec<Row>>,
    moved_positions: Vec<PositionSet>,
}

fn fill_vault(store: &mut ShareStore, transaction_count: usize) {
    let rng = &mut rand::rng();
    let records = (0..POSITIONS_PER_ROUND / BATCH_SIZE).map(|index| {
        let indices = (0..BATCH_SIZE).filter(|_| rng.random_ratio(7, 60)).collect();
        generate_archive_record(rng, index as u64 / 40, indices, 40, &SizeClass::ALL[..1])
    });
    let records: Vec<_> = records.collect();
    for start in (0..transaction_count).step_by(POSITIONS_PER_ROUND) {
        // Checkpoints would have dropped the flows, which would not fit the disk.
        store.vault().apply(0, &[Change::DropFlows(transaction_count as u64)]).unwrap();
        for (batch, record) in (start..transaction_count).step_by(BATCH_SIZE).zip(&records) {
            store.vault().insert_batch(batch as u64, record).unwrap();
        }
    }
    store.archive(0).unwrap();
    store.flush().unwrap();
}

fn get_written_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/self/io").unwrap();
    text.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse().ok()).unwrap()
}

/// Runs `step` on all auditors in parallel, and prints its costs for each row that they store.
fn measure_step(
    name: &str,
    auditors: &mut [Auditor],
    row_count: usize,
    step: impl Fn(&mut Auditor) + Sync,
) {
    let (start, cpu_seconds, written_bytes) =
        (Instant::now(), get_cpu_seconds(), get_written_bytes());
    std::thread::scope(|scope| {
        auditors.iter_mut().for_each(|auditor| _ = scope.spawn(|| step(auditor)))
    });
    let cpu_ns = (get_cpu_seconds() - cpu_seconds) * 1e9 / row_count as f64;
    let byte_count = (get_written_bytes() - written_bytes) as f64 / row_count as f64;
    println!(
        "{name}: {:.2?}; per stored row {cpu_ns:.0} ns of CPU, {byte_count:.1} bytes written",
        start.elapsed()
    );
}

fn print_size(directory: &Path, row_count: usize) {
    let (byte_count, file_count) = measure_directory(directory);
    println!("size: {:.1} bytes per row, {file_count} files", byte_count as f64 / row_count as f64);
}

fn main() {
    let [vault_count, transaction_count, job_size] =
        parse_arguments("VAULTS TRANSACTIONS POSITIONS_PER_JOB");
    let root = tempfile::tempdir().unwrap();
    let open_auditor = |index: usize| {
        let store = open_store(&root.path().join(index.to_string()));
        Auditor { store, moved_rows: Vec::new(), moved_positions: Vec::new() }
    };
    let auditors = &mut Vec::from_iter((0..vault_count).map(open_auditor));
    let starts = (0..transaction_count as u64).step_by(job_size);
    let jobs: Vec<Range<u64>> = starts.map(|start| start..start + job_size as u64).collect();

    let estimated_row_count = vault_count * transaction_count * 7 / 60;
    measure_step("insert", auditors, estimated_row_count, |auditor| {
        fill_vault(&mut auditor.store, transaction_count);
    });
    let row_count = Mutex::new(0);
    measure_step("scan, none selected", auditors, estimated_row_count, |auditor| {
        let mut count = 0;
        let mut select = |info: &RowInfo| {
            count += 1;
            info.committee.find_seat(AuditorId(1)).is_some()
        };
        auditor.store.vault().scan(0..u64::MAX, Columns::All, &mut select, &mut |_| {}).unwrap();
        *row_count.lock() += count;
    });
    let row_count = row_count.into_inner();
    print_size(root.path(), row_count);
    measure_step("scan, all selected", auditors, row_count, |auditor| {
        auditor.store.vault().scan(0..u64::MAX, Columns::All, &mut |_| true, &mut drop).unwrap();
    });
    measure_step("scan for the leaver", auditors, row_count, |auditor| {
        for range in &jobs {
            let mut rows = Vec::new();
            let mut select = |info: &RowInfo| info.committee.find_seat(LEAVER).is_some();
            let mut visit = |row| rows.push(row);
            auditor
                .store
                .vault()
                .scan(range.clone(), Columns::All, &mut select, &mut visit)
                .unwrap();
            auditor.moved_positions.push(rows.iter().map(|row| row.info.position).collect());
            auditor.moved_rows.push(rows);
        }
    });
    measure_step("stage", auditors, row_count, |auditor| {
        for (job, mut rows) in (0..).zip(auditor.moved_rows.drain(..)) {
            rows.iter_mut().for_each(|row| row.info.generation = 100);
            auditor.store.vault().stage(JobId(job), rows).unwrap();
        }
    });
    measure_step("commit", auditors, row_count, |auditor| {
        for (job, positions) in (0..).map(JobId).zip(auditor.moved_positions.drain(..)) {
            let (missing, unverified) = Default::default();
            let change = Change::Commit {
                job,
                generation: 100,
                positions,
                missing,
                unverified,
                corroborated: Default::default(),
            };
            auditor.store.vault().apply(job.0, &[change]).unwrap();
        }
    });
    print_size(root.path(), row_count);
    auditors.clear();
    let start = Instant::now();
    open_auditor(0);
    println!("restart: {:.0?}", start.elapsed());
}
