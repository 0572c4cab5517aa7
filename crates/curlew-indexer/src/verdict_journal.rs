//! The verdicts that the gateway counted from the holders' votes, in batches that the ledger has not
//! settled. Each is written before it is served, so that the next process serves it too.

use std::collections::BTreeMap;

use curlew_crypto::Digest;
use curlew_messages::Outcomes;
use serde::{Deserialize, Serialize};

/// The beacon and the counted verdicts of each batch, by first position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CountedVerdicts(pub BTreeMap<u64, (Digest, Outcomes)>);

/// The counted verdicts, and the progress of their writes.
#[derive(Default)]
pub struct VerdictJournal {
    /// The content of the next write.
    pub counted: CountedVerdicts,
    /// The content of the last completed write.
    pub written: CountedVerdicts,
    /// What an earlier process wrote, until the index is complete.
    pub restored: CountedVerdicts,
    /// Whether `counted` has changed since the last write began.
    pub has_changes: bool,
    /// Whether a write is in progress.
    pub is_writing: bool,
}

impl VerdictJournal {
    /// Adds `verdicts` to the next write, and returns the written verdicts of `batch`.
    pub(crate) fn add_verdicts(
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
    pub(crate) fn remove_batch(&mut self, batch: u64) {
        self.counted.0.remove(&batch);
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
