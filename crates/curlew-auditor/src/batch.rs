//! An auditor's progress on one batch, from its ordering until it is settled.

use std::collections::{BTreeMap, BTreeSet};

use curlew_follower::pacing::{Now, Timeout};
use curlew_messages::block::Acceptance;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::report::{Acknowledgement, SignedVote, Vote};
use curlew_messages::substitution::Attestation;
use curlew_messages::witness::get_witness_quorum;
use curlew_messages::{IndexSet, NodeId, Outcomes};
use curlew_timers::Backoff;

use crate::StoreCommand;
use crate::arrivals::{Arrivals, Origin};
use crate::encrypted_answers::EncryptedAnswers;
use crate::shares::{Ordering, ShareSet};
use crate::substitute::Substitution;

/// The delay before the first retransmission; it doubles up to [`MAX_RETRY_INTERVAL_MS`].
const MIN_RETRY_INTERVAL_MS: u64 = 600;
const MAX_RETRY_INTERVAL_MS: u64 = 4000;

#[derive(Default)]
pub(crate) struct TrackedBatch {
    /// What deals are verified with, from the ordering until the batch closes.
    pub(crate) ordering: Option<Ordering>,
    /// The height of the ordering and the end of the batch's positions, once this process has seen that block.
    pub(crate) ordered_at: Option<(u64, u64)>,
    /// Whether the ledger no longer counts the auditor's shares of the batch.
    pub(crate) is_recorded_as_lost: bool,
    /// Whether the one deal that the auditor considers as a holder has arrived.
    pub(crate) has_deal: bool,
    /// The processes that count or store the votes. After a restart, they are known from relayed acceptances.
    pub(crate) gateways: BTreeSet<NodeId>,
    /// The vote of the latest retry, which covers every outcome that the ledger lacked.
    pub(crate) repeated_vote: Option<Box<SignedVote>>,
    pub(crate) substitution: Substitution,
    pub(crate) shares: Option<ShareSet>,
    pub(crate) is_durable: bool,
    /// The writes of the open record that the store has yet to commit.
    pub(crate) pending_put_count: usize,
    /// Each witness's latest receipt.
    pub(crate) receipts: BTreeMap<FirmId, Acceptance>,
    pub(crate) encrypted_answers: EncryptedAnswers,
    /// What the ledger has accepted, or is certain to accept by a quorum of receipts.
    pub(crate) acceptance: Option<Acceptance>,
    pub(crate) is_closed: bool,
    /// The seats that were not acknowledged when the batch closed.
    pub(crate) missing: Vec<(AuditorId, IndexSet)>,
    /// The verdicts that the ledger recorded.
    pub(crate) verdicts: Outcomes,
    /// Whether the member relayed an acceptance, a beacon key or a vote that fails verification.
    pub(crate) has_forged_relay: bool,
    /// When the batch last finished a stage.
    pub(crate) stage_start_ms: u64,
    /// Whether any holder is known to lack an outcome, or a decrypted answer was invalid.
    pub(crate) needs_plain_answers: bool,
    /// Those of `answered` whose plain answers were not needed so far.
    pub(crate) unsent_answers: IndexSet,
    answered: IndexSet,
    voted: IndexSet,
    acknowledgement_retry: RetryTimer,
    vote_retry: RetryTimer,
}

impl TrackedBatch {
    pub(crate) fn recover(shares: ShareSet) -> Self {
        Self { shares: Some(shares), has_deal: true, is_durable: true, ..Self::default() }
    }

    /// Returns the command that writes the open record of `batch`, if the auditor has shares of it.
    pub(crate) fn start_put(&mut self, batch: u64) -> Option<(u64, StoreCommand)> {
        let record = self.shares.as_ref()?.to_open_record();
        self.pending_put_count += 1;
        Some((batch, StoreCommand::Put(record)))
    }

    /// The held transactions that were accepted under the proof root that this auditor verified.
    /// It answers and votes for no others, so a refused transaction's outcome is never computed and
    /// a second proof of one commitment never gets an honest signature.
    pub(crate) fn get_accepted(&self) -> IndexSet {
        match (&self.shares, self.acceptance) {
            (Some(ShareSet { header, .. }), Some(accepted))
                if header.proof_root == accepted.proof_root =>
            {
                header.indices & accepted.indices
            }
            _ => IndexSet::default(),
        }
    }

    /// Whether a held share can be accepted only by a block, because the batch has no known witnesses.
    pub(crate) fn awaits_accepting_block(&self) -> bool {
        self.ordering.as_ref().is_none_or(|it| it.context.witnesses.is_empty())
            && self.shares.as_ref().is_some_and(|it| it.header.indices != self.get_accepted())
    }

    pub(crate) fn create_acknowledgement(&self, batch: u64) -> Option<Acknowledgement> {
        let header = self.shares.as_ref().filter(|_| self.is_durable && !self.is_closed)?.header;
        Some(Acknowledgement { batch, proof_root: header.proof_root, indices: header.indices })
    }

    /// Whether an honest witness has receipted a transaction that is not yet accepted.
    pub(crate) fn is_acceptance_imminent(&self) -> bool {
        let Some(Ordering { context, .. }) = &self.ordering else { return false };
        let accepted = self.acceptance.map(|acceptance| acceptance.indices).unwrap_or_default();
        let newer = self.receipts.values().filter(|it| !(it.indices - accepted).is_empty());
        newer.count() > context.witnesses.len() - get_witness_quorum(context.witnesses.len())
    }

    pub(crate) fn get_unanswered(&self) -> IndexSet {
        self.get_undecided() - self.answered
    }

    /// Returns the transactions to answer for, and marks them as answered.
    pub(crate) fn take_unanswered(&mut self) -> IndexSet {
        let indices = self.get_unanswered();
        self.answered |= indices;
        indices
    }

    /// Adds the newly answered `indices`, and returns the transactions whose plain answers to send now.
    pub(crate) fn take_plain_answers(&mut self, indices: IndexSet) -> IndexSet {
        self.unsent_answers |= indices;
        self.needs_plain_answers |= !self.get_unevaluated().is_empty();
        match self.needs_plain_answers {
            true => std::mem::take(&mut self.unsent_answers) & self.get_undecided(),
            false => IndexSet::default(),
        }
    }

    /// The undecided transactions that still lack the answers of 3 other holders.
    pub(crate) fn get_unevaluated(&self) -> IndexSet {
        let evaluated = self.shares.as_ref().map(|shares| shares.outcomes.indices());
        self.get_undecided() - evaluated.unwrap_or_default()
    }

    /// Returns the vote on the outcomes that are new, and marks them as voted. The vote may be
    /// empty.
    pub(crate) fn take_vote(&mut self, batch: u64) -> Option<Vote> {
        let ShareSet { header, outcomes, .. } = self.shares.as_ref()?;
        let outcomes = outcomes.select(self.get_undecided() - self.voted);
        self.voted |= outcomes.indices();
        let (proof_root, policy_version) = (header.proof_root, header.policy_version);
        Some(Vote { batch, proof_root, policy_version, outcomes })
    }

    /// Starts the batch's next stage, and returns the duration of the previous one.
    pub(crate) fn finish_stage(&mut self, now_ms: u64) -> u64 {
        now_ms - std::mem::replace(&mut self.stage_start_ms, now_ms)
    }

    fn get_origin(&self) -> Option<Origin> {
        let header = &self.shares.as_ref()?.header;
        Some(Origin { member: header.member, height: header.height })
    }

    /// Returns the attestation of the shares verified as a substitute, while the ledger needs it.
    pub(crate) fn get_attestation(&self) -> Option<&Attestation> {
        let accepted = self.acceptance.map(|acceptance| acceptance.indices).unwrap_or_default();
        let attestation = self.substitution.attestation.as_ref();
        attestation.filter(|it| !self.is_closed && !(it.seats.indices() - accepted).is_empty())
    }

    /// Returns whether it is time to send the acknowledgement and the attestation again.
    pub(crate) fn start_acknowledgement_retry(&mut self, now: Now) -> bool {
        let has_verified = self.shares.is_some() || self.get_attestation().is_some();
        has_verified && !self.is_closed && self.acknowledgement_retry.poll_expiry(now)
    }

    /// Returns whether it is time to ask for missing answers and to vote again. This timer starts at
    /// the acceptance.
    pub(crate) fn start_vote_retry(&mut self, now: Now) -> bool {
        let is_waiting = self.is_closed || !self.get_undecided().is_empty();
        let is_due = is_waiting && self.vote_retry.poll_expiry(now);
        if is_due {
            self.voted = IndexSet::default();
        }
        is_due
    }

    /// The accepted transactions whose verdict the ledger has not recorded.
    pub(crate) fn get_undecided(&self) -> IndexSet {
        self.get_accepted() - self.verdicts.indices()
    }
}

/// Returns the origins of the batches of `group` that have shares.
pub(crate) fn list_origins(
    batches: &BTreeMap<u64, Box<TrackedBatch>>,
    group: &BTreeSet<u64>,
) -> impl Iterator<Item = Origin> {
    group.iter().filter_map(|batch| batches.get(batch)?.get_origin())
}

/// Returns whether `group` waits for none of the `batches` with shares for which `is_unfinished` holds.
pub(crate) fn is_group_complete(
    batches: &BTreeMap<u64, Box<TrackedBatch>>,
    arrivals: &Arrivals,
    group: &BTreeSet<u64>,
    is_unfinished: impl Fn(&TrackedBatch) -> bool,
) -> bool {
    let unfinished =
        batches.values().filter_map(|it| it.get_origin().filter(|_| is_unfinished(it)));
    !arrivals.delays_group(list_origins(batches, group), unfinished)
}

#[derive(Default)]
struct RetryTimer {
    timeout: Option<Timeout>,
    backoff: Backoff<MIN_RETRY_INTERVAL_MS, MAX_RETRY_INTERVAL_MS>,
}

impl RetryTimer {
    /// Starts the timer at the first call. Returns whether it has expired, and then restarts it.
    fn poll_expiry(&mut self, now: Now) -> bool {
        let has_expired = self.timeout.is_some_and(|timeout| timeout.has_expired(now));
        if has_expired || self.timeout.is_none() {
            self.timeout = Some(Timeout::start(now, self.backoff.next_delay_ms()));
        }
        has_expired
    }
}
