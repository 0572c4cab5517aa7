//! The signed votes on verdicts that the ledger has not recorded.
//!
//! A gateway serves such a verdict only after n - f witnesses or 4 of its holders have stored its votes.
//! As many replies of the same kind of node therefore include one that has them.

use curlew_crypto::{InvalidSignature, Seat};
use serde::{Deserialize, Serialize};

use crate::report::{SignedVote, Tally};
use crate::{AuditorId, IndexSet, MAX_BATCH_SIZE, Network, Outcomes};

/// Verified votes on one batch, with 4 matching ones for each of some transactions.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VerdictVotes {
    /// The transactions that have 4 matching votes.
    pub indices: IndexSet,
    /// The votes.
    pub votes: Vec<SignedVote>,
}

impl VerdictVotes {
    /// Adds those of `votes` that make a verdict for a further transaction, and returns whether there is
    /// one. Only votes on the batch, proof root and policy of the first count. `find_seat` takes the index
    /// of a transaction and a voter. An error changes nothing.
    pub fn add_votes(
        &mut self,
        network: &Network,
        mut votes: Vec<SignedVote>,
        find_seat: impl Fn(usize, AuditorId) -> Option<Seat>,
    ) -> Result<bool, InvalidSignature> {
        let get_subject = |it: &SignedVote| (it.vote.batch, it.vote.get_subject());
        let Some(subject) = votes.first().map(get_subject) else { return Ok(false) };
        let (mut tallies, mut verdicts) = ([Tally::default(); MAX_BATCH_SIZE], Outcomes::default());
        votes.retain(|signed| get_subject(signed) == subject);
        votes.retain(|SignedVote { auditor, vote, .. }| {
            let mut is_counted = false;
            let undecided = vote.outcomes.indices() - self.indices - verdicts.indices();
            for (index, outcome) in vote.outcomes.select(undecided).iter() {
                let Some(seat) = find_seat(index, *auditor) else { continue };
                is_counted |= tallies[index].insert(seat, outcome);
                if tallies[index].is_verdict(outcome) {
                    verdicts.insert(index, outcome);
                }
            }
            is_counted
        });
        votes.retain(|signed| {
            signed.vote.outcomes.iter().any(|(index, outcome)| verdicts.get(index) == Some(outcome))
                && !self.votes.contains(signed)
        });
        votes.iter().try_for_each(|signed| signed.verify(network))?;
        self.votes.extend(votes);
        self.indices |= verdicts.indices();
        Ok(!verdicts.indices().is_empty())
    }
}

/// Returns those of `votes` that cover one of `indices`.
pub fn select_votes(votes: &[SignedVote], indices: IndexSet) -> impl Iterator<Item = &SignedVote> {
    votes.iter().filter(move |signed| !(signed.vote.outcomes.indices() & indices).is_empty())
}

/// Paces the submission of votes that the ledger lacks, to a quarter of an auditor's entry quota.
#[derive(Default)]
pub struct RelaySchedule {
    due_ms: u64,
    /// The number of votes sent so far, which selects the next ones if not all fit in one round.
    sent_count: usize,
}

impl RelaySchedule {
    const INTERVAL_MS: u64 = 500;
    const MAX_ROUND_VOTE_COUNT: usize = 128;

    /// Returns the next of `votes` to submit, or none unless a round is due.
    pub fn poll_votes<'a>(
        &mut self,
        now_ms: u64,
        votes: impl Iterator<Item = &'a SignedVote>,
    ) -> Vec<&'a SignedVote> {
        if now_ms < self.due_ms {
            return Vec::new();
        }
        let mut votes = Vec::from_iter(votes);
        if let Some(offset) = self.sent_count.checked_rem(votes.len()) {
            votes.rotate_left(offset);
            votes.truncate(Self::MAX_ROUND_VOTE_COUNT);
            self.sent_count += votes.len();
            self.due_ms = now_ms + Self::INTERVAL_MS;
        }
        votes
    }
}

/// What an auditor stores of one unsettled batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldBatch {
    /// The first position of the batch.
    pub batch: u64,
    /// The transactions that it holds a share of.
    pub indices: IndexSet,
    /// Its [`VerdictVotes::votes`].
    pub votes: Vec<SignedVote>,
    /// The latest vote that it has had to repeat.
    pub own_vote: Option<SignedVote>,
}
