//! Writes and restores the [`CountedVerdicts`].

use curlew_indexer::verdict_journal::CountedVerdicts;

use crate::{Gateway, GatewayError};

impl Gateway {
    /// Passes a new gateway the last write of an earlier process.
    pub fn restore_journal(&mut self, verdicts: CountedVerdicts) {
        let journal = &mut self.index_writer.journal;
        (journal.written, journal.restored) = (verdicts.clone(), verdicts);
    }

    /// Returns the verdicts with which to replace the stored ones, unless a write is in progress.
    pub fn poll_journal_write(&mut self) -> Option<CountedVerdicts> {
        let journal = &mut self.index_writer.journal;
        (journal.has_changes && !journal.is_writing).then(|| {
            (journal.has_changes, journal.is_writing) = (false, true);
            journal.counted.clone()
        })
    }

    /// Serves `verdicts`, which came from [`Self::poll_journal_write`] and are now stored.
    pub fn handle_journal_write(&mut self, now_ms: u64, verdicts: CountedVerdicts) {
        let batches: Vec<_> = verdicts.0.keys().copied().collect();
        let journal = &mut self.index_writer.journal;
        (journal.written, journal.is_writing) = (verdicts, false);
        let now = self.follower.get_now(now_ms);
        batches.into_iter().for_each(|batch| self.apply_counted_verdicts(now, batch));
    }

    /// Adds the restored verdicts to the index, which is complete.
    pub(crate) fn apply_restored_verdicts(&mut self) -> Result<(), GatewayError> {
        for (batch, (beacon, verdicts)) in std::mem::take(&mut self.index_writer.journal.restored).0
        {
            if let Some(record) = self.index_writer.index().get_batch(batch)?
                && (record.first_position, record.beacon) == (batch, beacon)
                && !((verdicts.indices() & record.accepted) - record.verdicts.indices()).is_empty()
            {
                self.index_writer.modify_batch(batch)?;
                self.index_writer.add_verdicts(batch, &verdicts);
                self.index_writer.write_changes()?;
            }
        }
        Ok(())
    }
}
