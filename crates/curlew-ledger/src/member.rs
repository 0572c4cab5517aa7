//! Which submissions of a member the ledger admits: its sessions, their shards and sequence numbers,
//! and its throttle.

#[path = "compat/v1/member.rs"]
pub(crate) mod version_1;

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::Network;
use curlew_messages::block::Event;
use curlew_messages::entry::{MAX_SUBMISSION_SIZE, Submission, TransactionRecord};
use curlew_messages::shards::{
    MAX_REPLICA_COUNT, SessionTable, Shard, ShardClaim, ShardSet, parse_session_nonce,
};
use serde::{Deserialize, Serialize};

use crate::State;

/// The bounds of a member's window of undecided transactions. The maximum allows 170,000 payments a
/// second even if each takes the default acceptance timeout.
const MIN_WINDOW: usize = 256;
const INITIAL_WINDOW: usize = 1 << 16;
const MAX_WINDOW: usize = 1 << 19;
/// An abandoned draw shrinks the window by as much as this many acceptances grow it.
const ABANDONMENT_COST: usize = 16;
/// The most ordered sequence numbers remembered above a session's floor.
const MAX_SEQUENCE_COUNT: usize = 4096;

/// The sequence numbers that a session can no longer use.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sequences {
    floor: u64,
    ordered: BTreeSet<u64>,
}

/// The throttle covers all of a member's sessions, or each replica would multiply the draws that the
/// member can discard.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MemberState {
    sessions: SessionTable<Sequences>,
    undecided_count: usize,
    /// The refused transactions of orphaned batches, by the time of their regular deadline. They stay
    /// in `undecided_count` until then, so a takeover discards draws no faster than a timeout.
    early_refusal_counts: BTreeMap<u64, usize>,
    /// A refusal takes the whole acceptance timeout, so a small window limits how many committees a
    /// member can discard per second.
    window: usize,
    /// The draws that the member has discarded.
    pub(crate) abandoned_count: u64,
    /// The number of gateway processes that the latest claim states.
    #[serde(with = "curlew_messages::codec::since_v4")]
    pub(crate) replica_count: u8,
}

impl Default for MemberState {
    fn default() -> Self {
        Self {
            sessions: SessionTable::default(),
            undecided_count: 0,
            early_refusal_counts: BTreeMap::new(),
            window: INITIAL_WINDOW,
            abandoned_count: 0,
            replica_count: 0,
        }
    }
}

impl MemberState {
    /// Begins `session` with every shard if it is newer than all others, and returns whether it did.
    pub(crate) fn open_session(&mut self, session: u64) -> bool {
        let is_newer = session > self.sessions.iter().map(|it| it.number).max().unwrap_or(0);
        if is_newer {
            self.sessions.open_session(session, ShardSet::ALL, Sequences::default());
        }
        is_newer
    }

    /// Returns whether to order `submission` at the ledger time `now_ms`. A throttled one can be sent
    /// again unchanged.
    pub(crate) fn admit(&mut self, now_ms: u64, submission: &Submission) -> bool {
        let expired = self.early_refusal_counts.extract_if(..=now_ms, |_, _| true);
        self.undecided_count -= expired.map(|(_, count)| count).sum::<usize>();
        let Some(session) = self.sessions.find_session_mut(submission.session) else {
            return false;
        };
        let (shards, sequences) = (session.shards, &mut session.state);
        if submission.sequence_floor > sequences.floor {
            sequences.floor = submission.sequence_floor;
            sequences.ordered = sequences.ordered.split_off(&sequences.floor);
        }
        // The floor's own submission always fits, so a full set cannot block the floor's advance.
        let has_sequence_capacity =
            sequences.ordered.len() < MAX_SEQUENCE_COUNT || submission.sequence == sequences.floor;
        let is_owned = |record: &TransactionRecord| {
            shards.contains(Shard::from_transaction(record.terms.kind, record.id_tag))
        };
        let is_admitted = (1..=MAX_SUBMISSION_SIZE).contains(&submission.records.len())
            && submission.sequence >= sequences.floor
            && self.undecided_count < self.window
            && has_sequence_capacity
            && submission.records.iter().all(is_owned)
            && sequences.ordered.insert(submission.sequence);
        if is_admitted {
            self.undecided_count += submission.records.len();
        }
        is_admitted
    }

    pub(crate) fn record_acceptances(&mut self, accepted_count: usize) {
        self.undecided_count -= accepted_count;
        self.window = (self.window + accepted_count).min(MAX_WINDOW);
    }

    /// `deadline_ms` is the regular deadline of a batch that was orphaned.
    pub(crate) fn record_refusals(&mut self, refused_count: usize, deadline_ms: Option<u64>) {
        match deadline_ms.filter(|_| refused_count > 0) {
            Some(time_ms) => {
                *self.early_refusal_counts.entry(time_ms).or_default() += refused_count
            }
            None => self.undecided_count -= refused_count,
        }
    }

    /// An ill-formed transaction counts too: it discards a draw as well as withheld shares do.
    pub(crate) fn record_abandonments(&mut self, abandoned_count: usize) {
        self.abandoned_count += abandoned_count as u64;
        self.window =
            self.window.saturating_sub(ABANDONMENT_COST * abandoned_count).max(MIN_WINDOW);
    }
}

impl State {
    /// Opens the session of `claim` and returns its event, unless the claim is outdated.
    pub(crate) fn apply_claim(&mut self, network: &Network, claim: ShardClaim) -> Option<Event> {
        let member = claim.opening.member;
        let MemberState { sessions, replica_count, .. } = &mut self.members[usize::from(member.0)];
        if !sessions.admits_claim(&claim) {
            return None;
        }
        sessions.open_session(claim.opening.session, claim.shards, Sequences::default());
        if network.protocol().counts_replicas {
            *replica_count =
                parse_session_nonce(claim.opening.nonce).1.min(MAX_REPLICA_COUNT) as u8;
        }
        if !claim.failed_replicas.is_empty() {
            for batch in self.batches.values_mut().filter(|batch| batch.member == member) {
                batch.is_orphaned |= claim.orphans_session(batch.session);
            }
        }
        Some(Event::ShardsClaimed(Box::new(claim)))
    }
}

#[cfg(test)]
mod tests {
    use curlew_messages::Genesis;
    use curlew_messages::entry::Tag;
    use curlew_messages::shards::{SessionOpening, create_session_nonce};
    use curlew_rules::MemberId;

    use super::*;
    use crate::Ledger;

    #[test]
    fn claim_records_the_replica_count_from_version_4_on() {
        let text = include_str!("../../../fixtures/0.3.0/genesis.json");
        for (version, expected) in [(2, false), (3, false), (4, true)] {
            let network =
                Network::new(Genesis { version, ..serde_json::from_str(text).unwrap() }).unwrap();
            let mut state = Ledger::new(network.clone().into()).state;
            let nonce = create_session_nonce(0, 3, Tag([0; 16]));
            let opening = SessionOpening { member: MemberId(0), session: 1, nonce };
            assert!(state.apply_claim(&network, opening.into()).is_some());
            assert_eq!(state.members[0].replica_count == 3, expected, "version {version}");
        }
    }
}
