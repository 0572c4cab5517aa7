//! Rules out a served verdict without the holders, from the heartbeats of the member's other processes.
//!
//! A process serves an unrecorded verdict more than [`QUERY_LEASE_MS`](crate::verdict_durability::leases::QUERY_LEASE_MS)
//! after it has counted the votes, or within the window of the [receipts](crate::verdict_durability::vote_receipts). So none is
//! served if every process has run since the batch's ordering, and had no such votes recently and after that window.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_messages::entry::Tag;
use curlew_messages::shards::ReplicaId;
use serde::{Deserialize, Serialize};

use super::VerdictDurability;
use super::leases::MAX_QUERY_AGE_MS;
use crate::ledger::LedgerView;
use crate::ledger::sessions::Session;
use crate::submission::Submissions;

/// The nonce of a process, and a value of its clock.
type Timestamp = (Tag, u64);

/// The part of a heartbeat that describes its sender's votes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct VoteStatus {
    timestamp: Timestamp,
    /// The `timestamp` of the recipient's latest status, which bounds the age of this one.
    echo: Option<Timestamp>,
    replica_count: usize,
    height: u64,
    /// The start and the end of a range of positions. The process has run since their ordering, and has counted
    /// no verdict of them that is unrecorded at `height`.
    unvoted_positions: [u64; 2],
}

#[derive(Default)]
pub(crate) struct PeerVotes {
    latest: BTreeMap<ReplicaId, VoteStatus>,
    /// The latest statuses whose blocks this process has applied.
    applicable: BTreeMap<ReplicaId, VoteStatus>,
}

impl VerdictDurability {
    /// Returns the status for the next heartbeat to `peer`.
    pub(crate) fn create_vote_status(
        &self,
        now_ms: u64,
        peer: ReplicaId,
        ledger: &LedgerView,
        submissions: &Submissions,
    ) -> VoteStatus {
        let Range { start, end } = self.get_own_unvoted_positions(ledger, submissions);
        VoteStatus {
            timestamp: (ledger.nonce, now_ms),
            echo: self.peer_votes.latest.get(&peer).map(|status| status.timestamp),
            replica_count: ledger.replica_config.count,
            height: ledger.height(),
            unvoted_positions: [start, end],
        }
    }

    pub(crate) fn handle_vote_status(
        &mut self,
        peer: ReplicaId,
        status: VoteStatus,
        ledger: &LedgerView,
    ) {
        let previous = self.peer_votes.latest.insert(peer, status);
        let applicable =
            previous.into_iter().chain([status]).rfind(|it| it.height <= ledger.height());
        self.peer_votes.applicable.extend(applicable.map(|status| (peer, status)));
    }

    /// Returns a time, and positions at which no process of the member had counted an unrecorded verdict then.
    pub(super) fn get_unvoted_positions(
        &self,
        now_ms: u64,
        ledger: &LedgerView,
        submissions: &Submissions,
    ) -> (u64, Range<u64>) {
        let config = ledger.replica_config;
        let is_recent =
            |(nonce, time_ms)| nonce == ledger.nonce && now_ms <= time_ms + MAX_QUERY_AGE_MS;
        let intersect = |(time_ms, positions): (u64, Range<u64>), peer| {
            let status = self.peer_votes.applicable.get(&peer)?;
            let [start, end] = status.unvoted_positions;
            let (_, echo_ms) = status.echo.filter(|&echo| is_recent(echo))?;
            (status.replica_count == config.count)
                .then(|| (time_ms.min(echo_ms), positions.start.max(start)..positions.end.min(end)))
        };
        config
            .list_peers()
            .try_fold((now_ms, self.get_own_unvoted_positions(ledger, submissions)), intersect)
            .unwrap_or_default()
    }

    fn get_own_unvoted_positions(
        &self,
        ledger: &LedgerView,
        submissions: &Submissions,
    ) -> Range<u64> {
        if ledger.session == Session::Opening || ledger.ownership.has_outdated_count {
            return 0..0;
        }
        let own =
            submissions.own_batches.iter().filter(|(_, batch)| !batch.get_unrecorded().is_empty());
        let others =
            self.stored_votes.list_votes().chain(self.verdict_queries.list_unrecorded_votes());
        let voted_batches = own.map(|(&batch, _)| batch).chain(others.map(|it| it.vote.batch));
        ledger.ownership.first_position..voted_batches.min().unwrap_or(u64::MAX)
    }
}
