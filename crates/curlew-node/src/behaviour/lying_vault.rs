//! A vault that returns changed shares while its auditor has the behaviour `wrong-shares`.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use curlew_crypto::Extension;
use curlew_messages::maintenance::JobId;
use curlew_store::vault::{Change, Columns, Row, RowInfo, Vault};

pub(super) struct LyingVault<F> {
    /// Keeps the true shares.
    pub(super) vault: Arc<dyn Vault>,
    /// Is called for each row that is read.
    pub(super) is_lying: F,
}

impl<F: Fn() -> bool + Send + Sync> Vault for LyingVault<F> {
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
        self.vault.scan(range, columns, select, &mut |mut row| {
            if (self.is_lying)() {
                // The amount and the first screening key, and the flows to the first two members.
                let shares = row.record.iter_mut().take(2).chain(row.flow.iter_mut().take(2));
                shares.for_each(|share| *share += Extension::ONE);
            }
            visit(row);
        })
    }

    fn stage(&self, job: JobId, rows: Vec<Row>) -> io::Result<()> {
        self.vault.stage(job, rows)
    }

    fn apply(&self, height: u64, changes: &[Change]) -> io::Result<()> {
        self.vault.apply(height, changes)
    }

    fn get_height(&self) -> u64 {
        self.vault.get_height()
    }

    fn take_replay_height(&self) -> Option<u64> {
        self.vault.take_replay_height()
    }
}
