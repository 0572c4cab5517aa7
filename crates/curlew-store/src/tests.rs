//! Seeded tests on a simulated disk, with rounds run step by step in place of a thread.

mod attachments;
mod corruption;
mod crash;
mod holdings;
mod vault;
mod vault_model;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use curlew_crypto::SoftwareKeystore;
pub(crate) use curlew_disk::SimulatedDisk;
use rand::Rng;
use rand::rngs::StdRng;

use crate::directory::Directory;
use crate::error::Result;
use crate::intake::Intake;
use crate::maintenance::Maintainer;
use crate::recovery::recover_store;
use crate::testing::{OWNER, PlainRow, to_plain_row};
use crate::vault::{Layout, inspect_rows};
use crate::{Corruption, DiskVault, Recovery, RowStatus};

/// Small, so that a few hundred rows span partitions, and are merged and compacted.
const TEST_LAYOUT: Layout = Layout {
    partition_bits: 7,
    chunk_rows: 6..20,
    merged_chunk_count: 2,
    file_bytes: [12_000, 20_000],
    min_garbage_bytes: 8192,
    max_recent_version_count: 2,
};

type Items = BTreeMap<u64, Vec<u8>>;

struct TestStore {
    intake: Intake,
    maintainer: Maintainer,
}

impl TestStore {
    fn open(disk: &SimulatedDisk) -> Result<(Self, Recovery)> {
        let directory = create_directory(disk);
        directory.initialize()?;
        let (intake, maintainer, recovery) = recover_store(&directory)?;
        Ok((Self { intake, maintainer }, recovery))
    }

    fn run_round(&mut self) -> Result<Vec<Corruption>> {
        let Some(plan) = self.intake.begin_round(false)? else { return Ok(Vec::new()) };
        Ok(self.intake.finish_round(self.maintainer.run_round(plan, || Ok(()))?))
    }
}

pub(crate) fn create_directory(disk: &SimulatedDisk) -> Arc<Directory> {
    let keystore = SoftwareKeystore::from_seed(&[1; 32].into());
    Directory::new(Arc::new(disk.clone()), Path::new("/store"), &keystore)
}

fn open_vault(disk: &SimulatedDisk, open_batches: BTreeSet<u64>) -> Result<DiskVault> {
    DiskVault::open(create_directory(disk), TEST_LAYOUT, OWNER, open_batches)
}

/// Returns every row that can be decrypted, and the corruption.
fn inspect_disk(disk: &SimulatedDisk) -> (Vec<(RowStatus, PlainRow)>, Vec<Corruption>) {
    let mut rows = Vec::new();
    let mut visit = |status, row| rows.push((status, to_plain_row(&row)));
    let corruption = inspect_rows(&create_directory(disk), &TEST_LAYOUT, 0..u64::MAX, &mut visit);
    (rows, corruption.unwrap())
}

/// Returns bytes that no other call returns, mostly short and sometimes longer than one write.
fn generate_item(rng: &mut StdRng) -> Vec<u8> {
    let max_length = if rng.random_ratio(1, 60) { 300_000 } else { 6_000 };
    let mut item = vec![0; rng.random_range(16..max_length)];
    rng.fill(&mut item[..]);
    item
}
