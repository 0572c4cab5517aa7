//! Random operations on the disk vault, with failures and power loss, checked against `MemoryVault`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{JobId, PositionSet, ShareDigest, TOTALS_START};
use curlew_rules::SizeClass;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::{SimulatedDisk, inspect_disk, open_vault};
use crate::DiskVault;
use crate::testing::{
    OWNER, PlainRow, generate_archive_record, generate_successor, scan_rows, to_plain_row,
};
use crate::vault::{
    Change, Columns, HoldingsCheck, MemoryVault, Provenance, Row, RowInfo, Vault, read_settled_rows,
};

const BATCH_SIZE: u64 = 40;

enum Operation {
    Insert(Vec<(u64, Vec<u8>)>),
    /// Syncs the vault, after which the intake log may erase its batches.
    Sync {
        releases_batches: bool,
    },
    Stage(JobId, Vec<Row>),
    Apply(u64, Vec<Change>),
}

struct Driver {
    seed: u64,
    rng: StdRng,
    disk: SimulatedDisk,
    vault: DiskVault,
    model: MemoryVault,
    /// What the intake log would hold.
    open_batches: BTreeMap<u64, Vec<u8>>,
    /// Every batch below this position was inserted.
    settled_end: u64,
    flow_start: u64,
    /// The staged positions by job. A job's identifier is also its generation.
    jobs: BTreeMap<u64, Vec<u64>>,
    past_changes: Vec<Change>,
    height: u64,
    /// The shares that this process of the disk vault has inserted.
    inserted_shares: ShareDigest,
}

impl Driver {
    fn new(seed: u64) -> Self {
        let disk = SimulatedDisk::default();
        Self {
            seed,
            rng: StdRng::seed_from_u64(seed),
            vault: open_vault(&disk, BTreeSet::new()).unwrap(),
            disk,
            model: MemoryVault::new(OWNER),
            open_batches: BTreeMap::new(),
            settled_end: 0,
            flow_start: 0,
            jobs: BTreeMap::new(),
            past_changes: Vec::new(),
            height: 1,
            inserted_shares: ShareDigest::default(),
        }
    }

    fn generate_range(&mut self) -> std::ops::Range<u64> {
        let start = self.rng.random_range(0..=self.settled_end);
        start..self.rng.random_range(start..=self.settled_end)
    }

    fn sample_positions(&mut self, positions: impl IntoIterator<Item = u64>) -> PositionSet {
        let probability = [0.0, 0.1, 0.5, 0.9, 1.0, 1.0][self.rng.random_range(0..6)];
        positions.into_iter().filter(|_| self.rng.random_bool(probability)).collect()
    }

    fn generate_batches(&mut self) -> Vec<(u64, Vec<u8>)> {
        let rng = &mut self.rng;
        let mut batches = Vec::new();
        for _ in 0..rng.random_range(1..4) {
            let probability = [0.05, 0.3, 1.0][rng.random_range(0..3)];
            let indices =
                (0..BATCH_SIZE as usize).filter(|_| rng.random_bool(probability)).collect();
            let record = generate_archive_record(rng, self.height, indices, 3, &SizeClass::ALL);
            batches.push((self.settled_end, record));
            self.settled_end += BATCH_SIZE;
        }
        batches.shuffle(rng);
        batches
    }

    fn generate_stage(&mut self) -> Operation {
        let (range, job) = (self.generate_range(), self.height);
        let positions = self.sample_positions(range);
        let mut rows = Vec::new();
        let mut templates = self.model.list_all_rows().into_iter().cycle();
        let totals = self.rng.random_ratio(1, 4).then_some(TOTALS_START + job % 3);
        for (position, mut row) in positions.iter().chain(totals).zip(&mut templates) {
            (row.info.position, row.info.is_unverified) = (position, false);
            row.info.provenance =
                [Provenance::Reshared, Provenance::FewHolders, Provenance::Uncorroborated]
                    [position as usize % 3];
            if position >= TOTALS_START {
                row.record.truncate(job as usize % 2);
            }
            rows.push(generate_successor(&mut self.rng, &row, job));
        }
        self.jobs.insert(job, rows.iter().map(|row| row.info.position).collect());
        Operation::Stage(JobId(job), rows)
    }

    fn generate_change(&mut self) -> Change {
        let range = self.generate_range();
        match self.rng.random_range(0..12) {
            0..6 => {
                let (job, staged) = self.jobs.pop_last().unwrap_or((self.height, Vec::new()));
                let [kept, moved] = [staged, range.collect()].map(|set| self.sample_positions(set));
                let positions: PositionSet = kept.iter().chain(moved.iter()).collect();
                let missing = [OWNER, AuditorId(7), AuditorId(12)].map(|auditor| {
                    (auditor, positions.iter().filter(|_| self.rng.random_ratio(1, 8)).collect())
                });
                let unverified =
                    positions.iter().filter(|_| self.rng.random_ratio(1, 20)).collect();
                let missing = missing.into();
                let corroborated = positions.iter().step_by(2).collect();
                Change::Commit {
                    job: JobId(job),
                    generation: job,
                    positions,
                    missing,
                    unverified,
                    corroborated,
                }
            }
            6 | 7 => Change::Discard(JobId(self.jobs.pop_first().map_or(0, |job| job.0))),
            8..11 => {
                self.flow_start = self.flow_start.max(range.end + 10);
                Change::DropFlows(range.end + 10)
            }
            _ if self.rng.random() => Change::Erase(range),
            _ => Change::Erase(TOTALS_START..TOTALS_START + 2),
        }
    }

    fn generate_operation(&mut self) -> Operation {
        self.height += 1;
        match self.rng.random_range(0..12) {
            0..3 => Operation::Insert(self.generate_batches()),
            3..6 => Operation::Sync { releases_batches: self.rng.random() },
            6..8 => self.generate_stage(),
            8 if !self.past_changes.is_empty() => {
                let index = self.rng.random_range(0..self.past_changes.len());
                Operation::Apply(0, vec![self.past_changes[index].clone()])
            }
            _ => {
                let change = self.generate_change();
                self.past_changes.push(change.clone());
                Operation::Apply(self.height, vec![change])
            }
        }
    }

    fn run_on_disk(&mut self, operation: &Operation) -> io::Result<()> {
        match operation {
            Operation::Insert(batches) => {
                batches.iter().for_each(|batch| self.vault.register_open_batch(batch.0));
                self.open_batches.extend(batches.iter().cloned());
                for (batch, record) in batches {
                    for (info, _) in read_settled_rows(*batch, record)?.rows {
                        self.inserted_shares +=
                            ShareDigest::from_share(info.position, info.generation);
                    }
                }
            }
            &Operation::Sync { releases_batches } => {
                self.vault.sync_rows().map_err(io::Error::other)?;
                if releases_batches {
                    let batches = std::mem::take(&mut self.open_batches);
                    self.vault.release_batches(&Vec::from_iter(batches.into_keys()));
                }
            }
            Operation::Stage(..) | Operation::Apply(..) => {}
        }
        run_operation(&self.vault, operation)
    }

    /// Restarts, possibly through further failures, and inserts the open batches again.
    fn restart(&mut self) {
        self.vault = loop {
            if self.rng.random_ratio(2, 3) {
                self.disk.lose_power(&mut self.rng);
            }
            self.disk.set_remaining_operations(Some(self.rng.random_range(0..20)));
            if let Ok(vault) = open_vault(&self.disk, self.open_batches.keys().copied().collect()) {
                break vault;
            }
        };
        self.disk.set_remaining_operations(None);
        let batches = self.open_batches.clone().into_iter().collect();
        let insertion = Operation::Insert(batches);
        self.inserted_shares = ShareDigest::default();
        self.run_on_disk(&insertion).unwrap();
        run_operation(&self.model, &insertion).unwrap();
    }

    /// Runs one operation. If the disk fails, it restarts and recovers as the job runner would.
    fn run_step(&mut self, failure_probability: f64) -> bool {
        let mut operation = self.generate_operation();
        let mut has_failed = false;
        loop {
            let fails = self.rng.random_bool(failure_probability);
            self.disk.set_remaining_operations(fails.then(|| self.rng.random_range(0..30)));
            if self.run_on_disk(&operation).is_ok() {
                break;
            }
            has_failed = true;
            self.restart();
            match operation {
                Operation::Stage(job, _) => {
                    self.jobs.remove(&job.0);
                    operation = Operation::Apply(self.height, vec![Change::Discard(job)]);
                }
                // The job runner does not repeat the changes at or below the stored height.
                Operation::Apply(height @ 1.., _) if self.vault.get_height() == height => break,
                _ => {}
            }
        }
        self.disk.set_remaining_operations(None);
        run_operation(&self.model, &operation).unwrap();
        has_failed
    }

    fn check_scan(&mut self) {
        let (range, seed) = (self.generate_range(), self.seed);
        let columns = [Columns::Record, Columns::Flow, Columns::All][self.rng.random_range(0..3)];
        let modulus = self.rng.random_range(1..5);
        let [actual, expected] = [&self.vault as &dyn Vault, &self.model].map(|vault| {
            let (mut offered, mut rows) = (Vec::new(), Vec::new());
            let mut select = |info: &RowInfo| {
                offered.push(*info);
                info.position.is_multiple_of(modulus)
            };
            let mut visit = |row| rows.push(to_plain_row(&row));
            vault.scan(range.clone(), columns, &mut select, &mut visit).unwrap();
            let positions: Vec<_> = range.clone().step_by(modulus as usize).collect();
            vault.read_rows(&positions, columns, &mut visit).unwrap();
            (offered, rows, vault.get_height())
        });
        assert!(actual == expected, "seed {seed}: {columns:?} of {range:?} differ");
    }

    /// Checks that exactly the model's rows and flows can be decrypted, also after a power loss.
    fn check_disk(&mut self) {
        let seed = self.seed;
        assert!(
            scan_rows(&self.vault, 0..u64::MAX) == scan_rows(&self.model, 0..u64::MAX),
            "seed {seed}"
        );
        let (expected_shares, inserted_shares) =
            (self.model.get_share_digest(), self.inserted_shares);
        let check = HoldingsCheck { expected_shares, inserted_shares, ..Default::default() };
        self.vault.apply(0, &[Change::CheckHoldings(check)]).unwrap();
        assert_eq!(self.vault.take_corruption(), [], "seed {seed}");
        self.vault.sync_rows().unwrap();
        let disk = self.disk.copy_disk();
        disk.lose_power(&mut self.rng);
        let (rows, corruption) = inspect_disk(&disk);
        assert_eq!(corruption, [], "seed {seed}");
        let mut actual: Vec<_> = rows.into_iter().map(|(_, row)| row).collect();
        let mut expected: Vec<_> = self.model.list_all_rows().iter().map(to_plain_row).collect();
        // The disk vault also drops the flows of staged rows at once.
        for (_, _, flow) in expected.iter_mut().filter(|row| row.0.position < self.flow_start) {
            flow.clear();
        }
        for rows in [&mut actual, &mut expected] {
            rows.sort_by_key(|row: &PlainRow| (row.0.position, row.0.generation));
        }
        assert!(
            actual == expected,
            "seed {seed}: {} rows, expected {}",
            actual.len(),
            expected.len()
        );
    }
}

fn run_operation(vault: &dyn Vault, operation: &Operation) -> io::Result<()> {
    match operation {
        Operation::Insert(batches) => {
            batches.iter().try_for_each(|(batch, record)| vault.insert_batch(*batch, record))
        }
        Operation::Sync { .. } => Ok(()),
        Operation::Stage(job, rows) => vault.stage(*job, rows.clone()),
        Operation::Apply(height, changes) => vault.apply(*height, changes),
    }
}

fn run_seed(seed: u64, failure_probability: f64) -> usize {
    let mut driver = Driver::new(seed);
    // Only the first comparison allows a surplus.
    driver.vault.apply(0, &[Change::CheckHoldings(HoldingsCheck::default())]).unwrap();
    let mut failure_count = 0;
    for _ in 0..70 {
        failure_count += usize::from(driver.run_step(failure_probability));
        match driver.rng.random_range(0..12) {
            0..2 => driver.check_scan(),
            2 => driver.check_disk(),
            3 => driver.restart(),
            _ => {}
        }
    }
    driver.check_disk();
    failure_count
}

#[test]
fn disk_vault_equals_the_memory_vault_and_keeps_no_other_key() {
    (0..40).for_each(|seed| _ = run_seed(seed, 0.0));
}

#[test]
fn failure_at_any_step_is_recovered_by_repeating_the_operation() {
    let failure_count: usize = (100..180).map(|seed| run_seed(seed, 0.6)).sum();
    assert!(failure_count > 500, "only {failure_count} operations failed");
}
