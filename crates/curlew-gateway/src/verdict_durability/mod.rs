//! Keeps served verdicts final while the ledger does not record them, also across restarts and replicas.
//!
//! The other parts use only the methods in this file, the `pub(crate)` methods of [`DurabilityContext`], and
//! the two that exchange a [`VoteStatus`] with the member's other processes.

mod acceptance_relay;
mod leases;
mod peer_votes;
mod unrecorded_verdicts;
mod verdict_queries;
mod vote_receipts;
mod vote_recovery;

use std::collections::BTreeMap;
use std::io;

use curlew_api::PaymentState;
use curlew_follower::VoteRelay;
use curlew_indexer::StoredVotes;
use curlew_indexer::index::{BatchRecord, Index};
use curlew_messages::block::Event;
use curlew_messages::entry::Tag;
use curlew_messages::message::Outbox;
use curlew_messages::report::SignedVote;

pub(crate) use self::acceptance_relay::ACCEPTANCE_REQUEST_ID;
use self::acceptance_relay::AcceptanceRelay;
use self::peer_votes::PeerVotes;
pub(crate) use self::peer_votes::VoteStatus;
use self::unrecorded_verdicts::UnrecordedVerdicts;
use self::verdict_queries::VerdictQueries;
use self::vote_receipts::VoteReceipts;
use crate::ledger::LedgerView;
use crate::submission::Submissions;
use crate::submission::own_batch::EventReference;

/// The votes and acceptances that the ledger is late with.
pub(crate) struct VerdictDurability {
    verdict_queries: VerdictQueries,
    acceptance_relay: AcceptanceRelay,
    /// By first position, for the unsettled batches of this process.
    vote_receipts: BTreeMap<u64, VoteReceipts>,
    /// Likewise, the progress of the verdicts that the ledger is late with.
    own_progress: BTreeMap<u64, Option<UnrecordedVerdicts>>,
    peer_votes: PeerVotes,
    vote_relay: VoteRelay,
    stored_votes: StoredVotes,
}

/// [`VerdictDurability`] with the parts that it changes.
pub(crate) struct DurabilityContext<'a> {
    pub(crate) durability: &'a mut VerdictDurability,
    pub(crate) ledger: &'a mut LedgerView,
    pub(crate) submissions: &'a mut Submissions,
    pub(crate) outbox: &'a mut Outbox,
}

impl VerdictDurability {
    pub(crate) fn load(ledger: &LedgerView) -> io::Result<Self> {
        Ok(Self {
            verdict_queries: VerdictQueries::default(),
            acceptance_relay: AcceptanceRelay::load(ledger)?,
            vote_receipts: BTreeMap::new(),
            own_progress: BTreeMap::new(),
            peer_votes: PeerVotes::default(),
            vote_relay: VoteRelay::default(),
            stored_votes: StoredVotes::load(ledger.index_writer.index())?,
        })
    }

    /// Handles the end of an import, which has skipped blocks.
    pub(crate) fn handle_import(&mut self, ledger: &LedgerView) -> io::Result<()> {
        self.acceptance_relay = AcceptanceRelay::load(ledger)?;
        Ok(())
    }

    /// Whether the first session must wait for an acceptance that holders may need.
    pub(crate) fn is_fetching_acceptances(&self, now_ms: u64) -> bool {
        self.acceptance_relay.is_fetching(now_ms)
    }

    /// Forgets what `event` has recorded or settled.
    pub(crate) fn apply_event(&mut self, event: &Event) {
        if let Event::Settled { batch } = event {
            self.vote_receipts.remove(batch);
            self.own_progress.remove(batch);
        }
        self.stored_votes.apply_event(event);
        self.acceptance_relay.apply_event(event);
    }

    /// Handles the event at `reference`, which has changed the member's batch with `record`.
    pub(crate) fn apply_change(
        &mut self,
        now_ms: u64,
        reference: &EventReference,
        record: &BatchRecord,
    ) {
        if reference.event().get_acceptance().is_some() {
            self.acceptance_relay.add_acceptance(now_ms, record.first_position, reference.clone());
        }
        self.verdict_queries.update_batch(record);
    }

    pub(crate) fn write_changes(&mut self, index: &Index) -> io::Result<()> {
        self.stored_votes.write_changes(index)
    }

    /// No other process has served a verdict below this position that the ledger lacks.
    pub(crate) fn get_verified_position(&self) -> u64 {
        self.verdict_queries.verified_position
    }

    /// Below this position, a listing no longer waits for the holders.
    pub(crate) fn get_timeout_position(&self) -> u64 {
        self.verdict_queries.timeout_position
    }

    /// From this position on, another member's gateway may just have served a verdict on vote receipts.
    pub(crate) fn get_recent_position(&self) -> u64 {
        self.verdict_queries.earlier_positions[0]
    }

    /// Whether the member has a batch whose verdicts another process may serve.
    pub(crate) fn has_queried_batches(&self) -> bool {
        self.verdict_queries.has_batches()
    }

    /// Whether another process may have served the verdict of this one's payment with `content_tag`.
    pub(crate) fn is_unverified(&self, content_tag: Tag) -> bool {
        self.verdict_queries.unverified_own_tags.contains(&content_tag)
    }

    /// Returns what the holders' replies permit to report for an accepted payment in `state`.
    pub(crate) fn get_queried_state(&self, state: PaymentState) -> Option<PaymentState> {
        self.verdict_queries.get_state(state)
    }

    /// Returns the votes on `position` that this process has stored.
    pub(crate) fn find_stored_votes(&self, position: u64) -> impl Iterator<Item = &SignedVote> {
        self.stored_votes.find_votes(position).into_iter().flatten()
    }
}
