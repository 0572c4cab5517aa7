//! Serves a counted verdict once n - f witnesses have stored its votes, and lets the member's other processes
//! rule that out.
//!
//! The dealing process uses receipts only for [`RECEIPT_WINDOW_MS`] from its submission. Another process asks
//! the witnesses no sooner than that after it has seen the ordering. Every receipt that was used precedes its
//! query, so n - f replies without votes show for good that none was.

use std::collections::BTreeMap;

use curlew_messages::message::{MAX_REQUESTED_BATCH_COUNT, Message};
use curlew_messages::report::SignedVote;
use curlew_messages::witness::get_witness_quorum;
use curlew_messages::{FirmId, IndexSet, Network, NodeId};

use super::DurabilityContext;
use crate::error::GatewayError;
use crate::submission::Submissions;
use crate::submission::own_batch::OwnBatch;

/// How long after the start of a batch's submission its verdicts may be served on vote receipts.
const RECEIPT_WINDOW_MS: u64 = 1600;
/// How long after it has seen the ordering another process knows that window to have ended.
pub(super) const WINDOW_WAIT_MS: u64 = 2000;
// That holds even if the dealer's clock is 10% slow, and the other's 10% fast.
const _: () = assert!(RECEIPT_WINDOW_MS * 110 <= WINDOW_WAIT_MS * 90);

/// The receipts for a batch of this process.
#[derive(Default)]
pub(super) struct VoteReceipts {
    by_witness: BTreeMap<FirmId, IndexSet>,
    /// The transactions with a quorum of receipts.
    confirmed: IndexSet,
    /// Those of `confirmed` whose verdicts were served.
    pub(super) served: IndexSet,
}

/// What is known about the receipts for a batch that another process has dealt.
pub(super) struct ReceiptQuery {
    /// From this time on, the dealing process uses no receipt.
    pub(super) window_end_ms: u64,
    /// By witness, the transactions whose votes it lacked after that time.
    denials: BTreeMap<FirmId, IndexSet>,
    /// The transactions whose verdicts were not served on receipts, and never will be.
    pub(super) unreceipted: IndexSet,
}

impl ReceiptQuery {
    pub(super) fn new(now_ms: u64) -> Self {
        let (denials, unreceipted) = Default::default();
        Self { window_end_ms: now_ms + WINDOW_WAIT_MS, denials, unreceipted }
    }

    /// The present ledger nodes can answer for a batch of earlier ones, since the ledger has recorded all
    /// that was served on the receipts of those.
    fn add_denial(&mut self, network: &Network, witness: FirmId, indices: IndexSet) {
        *self.denials.entry(witness).or_default() |= indices;
        let denials = network.voting_firms().filter_map(|it| self.denials.get(&it).copied());
        self.unreceipted |= IndexSet::find_common(denials, network.voting_quorum());
    }
}

/// Returns the own batches whose verdicts may still be served on receipts, with their first positions.
fn list_open_windows(
    submissions: &Submissions,
    now_ms: u64,
) -> impl Iterator<Item = (u64, &OwnBatch)> {
    let is_open = move |start_ms| now_ms < start_ms + RECEIPT_WINDOW_MS;
    (submissions.own_batches.iter().rev().map(|(&batch, own_batch)| (batch, own_batch)))
        .take_while(move |(_, it)| is_open(it.ordered_at.time_ms))
        .filter(move |(_, it)| is_open(it.submitted_ms) && !it.witnesses.is_empty())
}

impl DurabilityContext<'_> {
    /// Handles the receipt of `witness` for the votes on `indices` of `batch`.
    pub(super) fn add_vote_receipt(&mut self, witness: FirmId, batch: u64, indices: IndexSet) {
        let own_batch = self.submissions.own_batches.get(&batch);
        let Some(own_batch) = own_batch.filter(|it| it.witnesses.contains(&witness)) else {
            return;
        };
        let receipts = self.durability.vote_receipts.entry(batch).or_default();
        *receipts.by_witness.entry(witness).or_default() |= indices;
        let quorum = get_witness_quorum(own_batch.witnesses.len());
        if receipts.by_witness.len() >= quorum {
            receipts.confirmed =
                IndexSet::find_common(receipts.by_witness.values().copied(), quorum);
        }
    }

    /// Serves the verdicts that this process has counted, and that have a quorum of receipts.
    pub(crate) fn serve_receipted_verdicts(&mut self, now_ms: u64) -> Result<(), GatewayError> {
        let mut released_batches = Vec::new();
        for (batch, own_batch) in list_open_windows(self.submissions, now_ms) {
            let Some(receipts) = self.durability.vote_receipts.get_mut(&batch) else { continue };
            let released = (receipts.confirmed & own_batch.get_unrecorded()) - receipts.served;
            if !released.is_empty() {
                receipts.served |= released;
                self.durability.stored_votes.add_votes(batch, released, &own_batch.votes);
                released_batches.push((batch, released));
            }
        }
        if !released_batches.is_empty() {
            // An index that has a verdict after a restart then also has the votes for its certificate.
            self.durability.stored_votes.write_changes(self.ledger.index_writer.index())?;
        }
        for (batch, released) in released_batches {
            self.submissions.serve_counted_verdicts(now_ms, batch, released, self.ledger);
        }
        Ok(())
    }

    /// Asks the witnesses about the queried batches whose verdicts may have been served on receipts.
    pub(super) fn send_receipt_queries(&mut self, now_ms: u64) {
        let batches = self.durability.verdict_queries.batches.iter().filter(|(_, queried)| {
            let unknown = queried.unfinished - queried.receipts.unreceipted - queried.votes.indices;
            now_ms >= queried.receipts.window_end_ms && !unknown.is_empty()
        });
        let batches =
            Vec::from_iter(batches.map(|(&batch, _)| batch).take(MAX_REQUESTED_BATCH_COUNT));
        if !batches.is_empty() {
            let frame = Message::GetStoredVotes(batches).to_frame();
            for firm in self.ledger.network.voting_firms() {
                self.outbox.send_frame(NodeId::Ledger(firm), frame.clone());
            }
        }
    }

    /// Handles the reply of `witness` to [`Self::send_receipt_queries`].
    pub(crate) fn handle_stored_votes(
        &mut self,
        now_ms: u64,
        witness: FirmId,
        batches: Vec<(u64, Vec<SignedVote>)>,
    ) {
        let (queries, network) = (&mut self.durability.verdict_queries, &self.ledger.network);
        for (batch, votes) in batches {
            let queried = queries.batches.get_mut(&batch);
            let Some(queried) = queried.filter(|it| now_ms >= it.receipts.window_end_ms) else {
                continue;
            };
            if queries.forgers.contains(&NodeId::Ledger(witness))
                || queried.add_stored_votes(network, batch, votes).is_err()
            {
                queries.forgers.insert(NodeId::Ledger(witness));
                return;
            }
            queried.receipts.add_denial(
                network,
                witness,
                queried.unfinished - queried.votes.indices,
            );
        }
    }
}
