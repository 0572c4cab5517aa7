//! The votes that this node cast before its start.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use commonware_consensus::Viewable;

use super::journal::{Artifact, JournalStorage};
use super::{Activity, progress};
use crate::committee::ValidatorSet;
use crate::messages::Vote;
use crate::node::Node;

/// The names sort in the order of their epochs.
pub(super) fn get_partition(epoch: u64) -> String {
    format!("epoch-{epoch:020}")
}

/// What Simplex's journal held for an epoch when this process entered it.
pub struct VoteJournal {
    pub(super) committee: Arc<ValidatorSet>,
    pub(super) storage: JournalStorage,
    /// This node's votes.
    pub(super) votes: Vec<Vote>,
    pub(super) finalized_view: u64,
    pub(super) highest_view: u64,
}

impl VoteJournal {
    /// Reads the journal of the current epoch and applies its progress to `node`. A corrupt journal
    /// reads as an older or empty one, which the guard handles.
    pub async fn recover(node: &Node, storage: JournalStorage) -> io::Result<Self> {
        let committee = node.get_committee();
        let partition = get_partition(committee.epoch);
        let artifacts = storage.recover_votes(&partition, &committee.scheme).await;
        let mut journal = Self {
            committee: committee.clone(),
            storage,
            votes: Vec::new(),
            finalized_view: 0,
            highest_view: 0,
        };
        for artifact in artifacts.map_err(io::Error::other)? {
            journal.highest_view = journal.highest_view.max(artifact.view().get());
            match artifact {
                Artifact::Notarize(vote) => journal.votes.push(Vote::Notarize(vote)),
                Artifact::Nullify(vote) => journal.votes.push(Vote::Nullify(vote)),
                Artifact::Finalize(vote) => journal.votes.push(Vote::Finalize(vote)),
                Artifact::Finalization(finalization) => {
                    journal.finalized_view = journal.finalized_view.max(finalization.view().get());
                    progress::handle_activity(
                        node,
                        &committee,
                        Activity::Finalization(finalization),
                    );
                }
                _ => {}
            }
        }
        node.scheduler.update_in_epoch(committee.epoch, |state| {
            state.pacer.enter_view(journal.highest_view, Instant::now())
        });
        Ok(journal)
    }
}
