//! The process's sessions on the ledger, and the shards in which it may admit payments.

use curlew_crypto::Keystore;
use curlew_messages::block::Header;
use curlew_messages::codec;
use curlew_messages::entry::EntryBody;
use curlew_messages::message::Outbox;
use curlew_messages::shards::{
    ReplicaId, SessionOpening, Shard, ShardClaim, ShardSet, parse_session_nonce,
};
use tracing::{error, info};

use super::LedgerView;
use crate::error::GatewayError;
use crate::ledger::RESUBMISSION_INTERVAL_MS;

/// Which of its member's processes a gateway is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplicaConfig {
    /// This process; below `count`.
    pub own: ReplicaId,
    /// From 1 to [`MAX_REPLICA_COUNT`](curlew_messages::shards::MAX_REPLICA_COUNT).
    pub count: usize,
}

impl Default for ReplicaConfig {
    fn default() -> Self {
        Self { own: ReplicaId(0), count: 1 }
    }
}

impl ReplicaConfig {
    /// The member's other processes.
    pub fn list_peers(self) -> impl Iterator<Item = ReplicaId> {
        ReplicaId::list(self.count).filter(move |&replica| replica != self.own)
    }
}

/// What this process's next claim changes.
#[derive(Default)]
pub(crate) struct Takeover {
    pub shards: ShardSet,
    pub failed_replicas: Vec<ReplicaId>,
    /// Whether the claim is needed even if it gains no shard.
    pub renews_session: bool,
}

/// What a claim has changed for a process with a session.
pub(crate) struct ShardChange {
    /// Whether the claim has opened a session of this process.
    pub is_new_session: bool,
    pub owned_shards: ShardSet,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Session {
    /// The ledger has ordered no claim of this process.
    Opening,
    /// The number of its latest session.
    Open(u64),
}

impl Session {
    /// Returns 0 while it is opening.
    pub(crate) fn get_number(self) -> u64 {
        match self {
            Self::Open(number) => number,
            Self::Opening => 0,
        }
    }
}

#[derive(Default)]
pub(crate) struct Ownership {
    /// The first position after the block that opened this process's first session.
    pub first_position: u64,
    /// The first position after the block that last gave this process the shard of the statements.
    pub first_statement_position: u64,
    /// Whether another process has started since, with a replica count that excludes this one or with an index
    /// that this one's count excludes. Their majorities need not overlap.
    pub has_outdated_count: bool,
    /// The block that opened its latest session.
    opening_height: u64,
    /// The shards that were writable just before that block.
    retained_shards: ShardSet,
    claim_due_ms: u64,
    /// Since when the process has needed a claim.
    pub claim_start_ms: Option<u64>,
}

impl LedgerView {
    /// The shards that the ledger has given this process.
    pub(crate) fn get_owned_shards(&self) -> ShardSet {
        let session = self.index_writer.cursor.sessions.get_session(self.replica_config.own);
        let session = session.filter(|it| self.session == Session::Open(it.number));
        session.map(|session| session.shards).unwrap_or_default()
    }

    /// Whether every attempt from before this process's first session is decided and in the index.
    pub(crate) fn has_complete_index(&self) -> bool {
        let oldest_batch = self.index_writer.cursor.unclosed_batches.keys().next();
        self.session != Session::Opening
            && oldest_batch.is_none_or(|&batch| batch >= self.ownership.first_position)
    }

    /// Returns the owned shards of which the index has every attempt. Those of a new shard are all in
    /// the blocks before the claim, whichever sessions ordered them.
    pub(crate) fn get_writable_shards(&self) -> ShardSet {
        let Ownership { opening_height, retained_shards, .. } = self.ownership;
        match self.index_writer.cursor.unindexed_batches.front() {
            Some(oldest) if oldest.height < opening_height => {
                self.get_owned_shards() & retained_shards
            }
            _ => self.get_owned_shards(),
        }
    }

    /// Sends a claim if the process has no session or lacks shards, and the last one is overdue.
    pub(crate) fn send_claim(
        &mut self,
        now_ms: u64,
        keystore: &dyn Keystore,
        plan_takeover: impl FnOnce(&Self) -> Takeover,
        outbox: &mut Outbox,
    ) {
        if now_ms < self.ownership.claim_due_ms
            || !self.follower.is_synchronized(now_ms)
            || self.catch_up.is_importing()
            || self.catch_up.awaits_skipped_log()
        {
            return;
        }
        let own = self.replica_config.own;
        let opening = Takeover { failed_replicas: vec![own], ..Takeover::default() };
        let Takeover { shards, failed_replicas, renews_session } = match self.session {
            Session::Open(_) if !self.is_replicated() => return,
            Session::Open(_) => plan_takeover(self),
            // The others keep serving the shards until this process has caught up.
            Session::Opening if self.is_replicated() => opening,
            // Nobody can deal the earlier process's batches, so they need not wait for their deadline.
            Session::Opening => Takeover { shards: ShardSet::ALL, ..opening },
        };
        if shards.is_empty() && !renews_session && self.session != Session::Opening {
            return self.ownership.claim_start_ms = None;
        }
        let (sessions, shards) =
            (&self.index_writer.cursor.sessions, shards | self.get_owned_shards());
        let session = sessions.get_session(own).map_or(own.get_first_session(), |it| it.number + 1);
        let claim = ShardClaim {
            opening: SessionOpening { member: self.member, session, nonce: self.nonce },
            shards,
            replaced_sessions: sessions.list_owning_sessions(shards).collect(),
            failed_replicas,
        };
        let entry = EntryBody::ShardClaim(claim).sign(&self.network, keystore);
        self.follower.broadcast_entry(now_ms, &codec::encode(&entry), outbox);
        self.ownership.claim_due_ms = now_ms + RESUBMISSION_INTERVAL_MS;
        self.ownership.claim_start_ms.get_or_insert(now_ms);
    }

    /// Sets [`Ownership::has_outdated_count`] from a `claim` that the index does not have yet.
    fn compare_replica_counts(&mut self, claim: &ShardClaim) {
        let (ReplicaConfig { own, count }, claimant) = (self.replica_config, claim.get_replica());
        let previous = self.index_writer.cursor.sessions.get_session(claimant);
        let claimant_count = parse_session_nonce(claim.opening.nonce).1;
        if self.session != Session::Opening
            && previous.is_none_or(|it| it.state != claim.opening.nonce)
            && (claimant_count <= usize::from(own.0) || count <= usize::from(claimant.0))
        {
            error!(
                count,
                claimant_count,
                "a gateway process has started with another number of replicas; this one grants no advice until it is restarted"
            );
            self.ownership.has_outdated_count = true;
        }
    }

    /// Applies a `claim` of the member that the block with `header` has granted.
    pub(crate) fn apply_claim(
        &mut self,
        header: &Header,
        claim: &ShardClaim,
        outbox: &mut Outbox,
    ) -> Result<Option<ShardChange>, GatewayError> {
        let (previous_shards, writable_shards) =
            (self.get_owned_shards(), self.get_writable_shards());
        self.compare_replica_counts(claim);
        self.index_writer.apply_own_claim(claim)?;
        // A claim in progress may name a session that has ended.
        (self.ownership.claim_due_ms, self.ownership.claim_start_ms) = (0, None);
        let is_own_replica = claim.get_replica() == self.replica_config.own;
        let is_own = is_own_replica && claim.opening.nonce == self.nonce;
        match self.session {
            Session::Opening if is_own => {
                self.follower.set_records_member(None, outbox);
                self.ownership.first_position = header.next_position;
            }
            Session::Opening => return Ok(None),
            Session::Open(_) if !is_own && (is_own_replica || !self.is_replicated()) => {
                return Err(GatewayError::Superseded);
            }
            Session::Open(_) => {}
        }
        if is_own {
            self.session = Session::Open(claim.opening.session);
            self.ownership.opening_height = header.height;
            self.ownership.retained_shards = writable_shards;
        }
        let shards = self.get_owned_shards();
        if shards.contains(Shard::STATEMENTS) && !previous_shards.contains(Shard::STATEMENTS) {
            self.ownership.first_statement_position = header.next_position;
        }
        if shards != previous_shards && self.is_replicated() {
            let (claimant, failed) = (claim.get_replica().0, &claim.failed_replicas);
            info!(shard_count = shards.len(), claimant, ?failed, "the owned shards changed");
        }
        Ok(Some(ShardChange { is_new_session: is_own, owned_shards: shards }))
    }
}
