//! The vault as a job runner sees it: it can hold a planted bug.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use curlew_crypto::Extension;
use curlew_messages::maintenance::JobId;
use curlew_store::vault::{Change, Columns, MemoryVault, Row, RowInfo, Vault};

use crate::PlantedBug;

pub(crate) struct ObservedVault {
    pub vault: Arc<MemoryVault>,
    pub planted_bug: Option<PlantedBug>,
}

impl Vault for ObservedVault {
    fn insert_batch(&self, batch: u64, record: &[u8]) -> io::Result<()> {
        self.vault.insert_batch(batch, record)
    }

    fn scan(
        &self,
        range: Range<u64>,
        columns: Columns,
        select: &mut dyn FnMut(&RowInfo) -> bool,
        visit: &mut dyn FnMut(Row),
    ) -> io::Result<()> {
        self.vault.scan(range, columns, select, visit)
    }

    fn stage(&self, job: JobId, mut rows: Vec<Row>) -> io::Result<()> {
        match self.planted_bug {
            Some(PlantedBug::UnstoredRows) => drop(rows.pop()),
            Some(PlantedBug::ChangedRecords) => {
                let words = rows.iter_mut().filter_map(|row| row.record.first_mut());
                words.for_each(|word| *word += Extension::ONE);
            }
            _ => {}
        }
        self.vault.stage(job, rows)
    }

    fn apply(&self, height: u64, changes: &[Change]) -> io::Result<()> {
        let mut changes = changes.to_vec();
        for change in &mut changes {
            if let Change::Commit { positions, unverified, .. } = change
                && self.planted_bug == Some(PlantedBug::KeptGenerations)
            {
                unverified.clone_from(positions);
            }
        }
        self.vault.apply(height, &changes)
    }

    fn get_height(&self) -> u64 {
        self.vault.get_height()
    }
}
