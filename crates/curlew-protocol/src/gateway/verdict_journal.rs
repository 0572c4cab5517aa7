//! The verdicts that the gateway counted from the holders' votes, in batches that the ledger has not
//! settled. Each is written before it is served, so that the next process serves it too.

use std::collections::BTreeMap;

use curlew_crypto::Digest;
use serde::{Deserialize, Serialize};

use super::{Gateway, GatewayError};
use crate::Outcomes;

/// The beacon and the counted verdicts of each batch, by first position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountedVerdicts(pub BTreeMap<u64, (Digest, Outcomes)>);

#[derive(Default)]
pub(super) struct VerdictJournal {
    /// The content of the next write.
    counted: CountedVerdicts,
    /// The content of the last completed write.
    written: CountedVerdicts,
    /// What an earlier process wrote, until the index is complete.
    restored: CountedVerdicts,
    has_changes: bool,
    is_writing: bool,
}

impl VerdictJournal {
    /// Adds `verdicts` to the next write, and returns the written verdicts of `batch`.
    pub(super) fn add_verdicts(
        &mut self,
        batch: u64,
        beacon: Digest,
        verdicts: &Outcomes,
    ) -> Outcomes {
        if !verdicts.indices().is_empty() {
            let (_, counted) = self.counted.0.entry(batch).or_insert((beacon, Outcomes::default()));
            self.has_changes |= !counted.merge(verdicts).is_empty();
        }
        self.written.0.get(&batch).map(|written| written.1).unwrap_or_default()
    }

    /// Leaves `batch`, whose verdicts the ledger has, out of later writes.
    pub(super) fn remove_batch(&mut self, batch: u64) {
        self.counted.0.remove(&batch);
    }
}

impl Gateway {
    /// Passes a new gateway the last write of an earlier process.
    pub fn restore_journal(&mut self, verdicts: CountedVerdicts) {
        let journal = &mut self.register.journal;
        (journal.written, journal.restored) = (verdicts.clone(), verdicts);
    }

    /// Returns the verdicts with which to replace the stored ones, unless a write is in progress.
    pub fn poll_journal_write(&mut self) -> Option<CountedVerdicts> {
        let journal = &mut self.register.journal;
        (journal.has_changes && !journal.is_writing).then(|| {
            (journal.has_changes, journal.is_writing) = (false, true);
            journal.counted.clone()
        })
    }

    /// Serves `verdicts`, which came from [`Self::poll_journal_write`] and are now stored.
    pub fn handle_journal_write(&mut self, now_ms: u64, verdicts: CountedVerdicts) {
        let batches: Vec<_> = verdicts.0.keys().copied().collect();
        let journal = &mut self.register.journal;
        (journal.written, journal.is_writing) = (verdicts, false);
        let now = self.follower.get_now(now_ms);
        batches.into_iter().for_each(|batch| self.apply_counted_verdicts(now, batch));
    }

    /// Adds the restored verdicts to the index, which is complete.
    pub(super) fn apply_restored_verdicts(&mut self) -> Result<(), GatewayError> {
        for (batch, (beacon, verdicts)) in std::mem::take(&mut self.register.journal.restored).0 {
            if let Some(record) = self.register.index().get_batch(batch)?
                && (record.first_position, record.beacon) == (batch, beacon)
                && !((verdicts.indices() & record.accepted) - record.verdicts.indices()).is_empty()
            {
                self.register.modify_batch(batch)?;
                self.register.add_verdicts(batch, &verdicts);
                self.register.write_changes()?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use curlew_rules::Outcome;

    use super::*;

    #[test]
    fn verdict_is_returned_only_after_its_write() {
        let (mut journal, mut verdicts) = (VerdictJournal::default(), Outcomes::default());
        verdicts.insert(0, Outcome::PASS);
        assert_eq!(journal.add_verdicts(1, Digest([0; 32]), &verdicts), Outcomes::default());
        assert!(std::mem::take(&mut journal.has_changes));
        journal.written = journal.counted.clone();
        assert_eq!(journal.add_verdicts(1, Digest([0; 32]), &verdicts), verdicts);
        assert!(!journal.has_changes);
    }
}
