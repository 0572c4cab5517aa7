//! Keeps served verdicts final while the ledger does not record them, also across restarts and replicas.

pub(crate) mod acceptance_relay;
pub(crate) mod peer_votes;
pub(crate) mod unrecorded_verdicts;
pub(crate) mod verdict_queries;
pub(crate) mod vote_recovery;

use std::io;

use curlew_follower::VoteRelay;
use curlew_indexer::StoredVotes;
use curlew_indexer::index::Index;

use self::acceptance_relay::AcceptanceRelay;
use self::peer_votes::PeerVotes;
use self::verdict_queries::VerdictQueries;

/// The votes and acceptances that the ledger is late with.
pub(crate) struct VerdictDurability {
    pub(crate) verdict_queries: VerdictQueries,
    pub(crate) acceptance_relay: AcceptanceRelay,
    peer_votes: PeerVotes,
    vote_relay: VoteRelay,
    pub(crate) stored_votes: StoredVotes,
}

impl VerdictDurability {
    pub(crate) fn load(index: &Index) -> io::Result<Self> {
        Ok(Self {
            verdict_queries: VerdictQueries::default(),
            acceptance_relay: AcceptanceRelay::load(index)?,
            peer_votes: PeerVotes::default(),
            vote_relay: VoteRelay::default(),
            stored_votes: StoredVotes::load(index)?,
        })
    }
}
