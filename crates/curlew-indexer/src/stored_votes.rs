//! The gateway's own copy of the [votes](curlew_messages::verdict_votes) on verdicts that it serves before
//! the ledger records them.

use std::collections::BTreeMap;
use std::io;

use curlew_messages::IndexSet;
use curlew_messages::block::Event;
use curlew_messages::codec::Stored;
use curlew_messages::report::SignedVote;
use curlew_messages::verdict_votes::{VerdictVotes, select_votes};
use serde::{Deserialize, Serialize};

use crate::index::{Index, Table};

pub(crate) const KEY: &[u8] = b"stored-votes";

/// One row of the index. It has the batches from their first served verdict until their settlement.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredVotes {
    /// By first position.
    batches: BTreeMap<u64, VerdictVotes>,
    #[serde(skip)]
    has_changes: bool,
    #[serde(skip)]
    is_flush_requested: bool,
}

impl Stored<'_> for StoredVotes {
    const FORMAT_VERSION: u8 = 1;
}

impl StoredVotes {
    /// Reads what earlier processes have stored in `index`.
    pub fn load(index: &Index) -> io::Result<Self> {
        Ok(index.get_row(Table::Progress, KEY)?.unwrap_or_default())
    }

    /// Adds the `votes` of `batch`, which make a verdict for each of its unrecorded `indices`.
    pub fn add_votes(&mut self, batch: u64, indices: IndexSet, votes: &[SignedVote]) {
        let stored = self.batches.entry(batch).or_default();
        let new_indices = indices - stored.indices;
        for signed in select_votes(votes, new_indices) {
            if !stored.votes.contains(signed) {
                stored.votes.push(signed.clone());
            }
        }
        stored.indices |= indices;
        self.has_changes |= !new_indices.is_empty();
    }

    /// Makes the next [`Self::write_changes`] start a flush.
    pub fn request_flush(&mut self) {
        self.is_flush_requested = true;
    }

    /// Returns the votes on the transaction at `position`, unless the ledger has recorded its verdict.
    pub fn find_votes(&self, position: u64) -> Option<impl Iterator<Item = &SignedVote>> {
        let (batch, stored) = self.batches.range(..=position).next_back()?;
        let index = stored.indices.iter().find(|&index| batch + index as u64 == position)?;
        Some(select_votes(&stored.votes, IndexSet::from_iter([index])))
    }

    /// Returns the votes that the ledger lacks.
    pub fn list_votes(&self) -> impl Iterator<Item = &SignedVote> {
        self.batches.values().flat_map(|stored| select_votes(&stored.votes, stored.indices))
    }

    /// Removes the votes whose verdicts `event` records.
    pub fn apply_event(&mut self, event: &Event) {
        match event {
            Event::Settled { batch } => self.has_changes |= self.batches.remove(batch).is_some(),
            Event::Voted { batch, verdicts, .. } => {
                if let Some(stored) = self.batches.get_mut(batch) {
                    stored.indices = stored.indices - verdicts.indices();
                    self.has_changes = true;
                }
            }
            _ => {}
        }
    }

    /// Writes the changes to `index`.
    pub fn write_changes(&mut self, index: &Index) -> io::Result<()> {
        if !self.batches.is_empty() {
            // A start from a segment skips the events of the batches below its floor.
            let floor_position = index.get_coverage()?.get_floor().position;
            self.has_changes |= self.batches.extract_if(..floor_position, |_, _| true).count() > 0;
        }
        if std::mem::take(&mut self.has_changes) {
            index.write(vec![(Table::Progress, KEY.to_vec(), self.to_stored())])?;
        }
        if std::mem::take(&mut self.is_flush_requested) {
            index.request_flush();
        }
        Ok(())
    }
}
