//! Detects failed replicas, and decides which shards this process claims.
//!
//! Each shard has a fixed order of candidates, and belongs to the first one with the best
//! [`Availability`]. Safety does not depend on any of this: the ledger arbitrates between claims.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};

use curlew_messages::shards::{ReplicaId, SessionTable, Shard, ShardClaim, ShardSet};
use curlew_rules::SizeClass;
use curlew_timers::Backoff;
use serde::{Deserialize, Serialize};

use crate::ledger::sessions::{ReplicaConfig, Takeover};
use crate::verdict_durability::VoteStatus;

/// A replica has failed after this many ticks without progress. Ticks are counted, not elapsed time,
/// so a process that was itself paused blames no other.
const FAILURE_TICK_COUNT: u32 = 10;
/// After a closed connection, which a killed process causes at once, it has this long to reconnect.
const RECONNECTION_TICK_COUNT: u32 = 3;
/// After this process's start it has this long, which covers the transport's longest redial interval.
const STARTUP_TICK_COUNT: u32 = 25;
/// A replica that has just started or reconnected finds this process failed until a heartbeat arrives. It
/// is in a one-way partition if it still does so after this many ticks.
const PARTITION_TICK_COUNT: u32 = 5;
/// A replica lags if it lacks a block that another had this many ticks ago.
const LAG_TICK_COUNT: usize = 15;
/// A process that has lagged counts as lagging for this many further ticks.
const LAG_RECOVERY_TICK_COUNT: u32 = 20;
/// The standbys of a failed replica have this many ticks to take its shards. They may still reach it.
const TAKEOVER_TICK_COUNT: u32 = 10;
/// A fenced process probes an unreachable owner that has had no entry on the ledger for this long. A *probe* is a
/// claim without shards, and the owner answers it with a claim of its own shards.
const PROBE_INTERVAL_MS: u64 = 700;
/// An owner that has had no entry for this long after a probe has failed.
const PROBE_TIMEOUT_MS: u64 = 1000;
/// The bounds of the wait of a fenced process. Two processes that reach the ledger but not each other
/// would otherwise fence each other without end, and abandon batches each time.
const MIN_BACKOFF_MS: u64 = 4000;
const MAX_BACKOFF_MS: u64 = 32_000;

/// How fit a replica is to own shards, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Availability {
    /// It is starting or stopping.
    Unavailable,
    /// It was fenced recently, lags behind the ledger, or reaches few auditors.
    Degraded,
    Available,
}

/// What each replica sends the others at every tick.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Heartbeat {
    pub replica_count: usize,
    pub size_class: SizeClass,
    pub height: u64,
    pub availability: Availability,
    pub has_ledger_quorum: bool,
    /// Whether the sender finds the recipient failed, which tells that of a one-way partition.
    pub is_recipient_failed: bool,
    pub vote_status: VoteStatus,
}

#[derive(Default)]
struct PeerHealth {
    heartbeat: Option<Heartbeat>,
    /// The replica has failed at 0.
    remaining_tick_count: u32,
    /// The ticks with progress since this process was last fenced.
    progress_tick_count: u32,
    /// The ticks with progress for which it has found this process failed without interruption.
    partition_tick_count: u32,
    /// The ticks for which it has been failed and has owned shards without interruption.
    failed_owner_tick_count: u32,
    probe_due_ms: u64,
    /// When the ledger ordered this process's probe, until the replica's next entry or heartbeat.
    probe_start_ms: Option<u64>,
}

pub(super) struct Failover {
    config: ReplicaConfig,
    peers: BTreeMap<ReplicaId, PeerHealth>,
    /// This process's height at the last tick.
    height: u64,
    /// For how many ticks that height has been unchanged and below another replica's.
    stalled_tick_count: u32,
    /// The greatest height of any replica at each of the last [`LAG_TICK_COUNT`] ticks.
    leading_heights: VecDeque<u64>,
    /// This process counts as lagging above 0.
    remaining_lag_tick_count: u32,
    /// Whether an unreachable replica has sent a probe since this process's last claim.
    is_probed: bool,
    backoff: Backoff<MIN_BACKOFF_MS, MAX_BACKOFF_MS>,
    backoff_end_ms: u64,
}

impl Failover {
    pub(super) fn new(config: ReplicaConfig) -> Self {
        let create_health =
            || PeerHealth { remaining_tick_count: STARTUP_TICK_COUNT, ..PeerHealth::default() };
        let peers = config.list_peers().map(|peer| (peer, create_health())).collect();
        Self {
            config,
            peers,
            height: 0,
            stalled_tick_count: 0,
            leading_heights: VecDeque::new(),
            remaining_lag_tick_count: 0,
            is_probed: false,
            backoff: Backoff::default(),
            backoff_end_ms: 0,
        }
    }

    /// A heartbeat shows progress only if its sender follows the ledger.
    pub(super) fn handle_heartbeat(&mut self, sender: ReplicaId, heartbeat: Heartbeat) {
        let Some(peer) = self.peers.get_mut(&sender) else { return };
        let previous_height = peer.heartbeat.replace(heartbeat).map(|it| it.height);
        if heartbeat.height >= self.height || previous_height != Some(heartbeat.height) {
            (peer.remaining_tick_count, peer.probe_start_ms) = (FAILURE_TICK_COUNT, None);
        }
    }

    pub(super) fn handle_disconnection(&mut self, replica: ReplicaId) {
        if let Some(peer) = self.peers.get_mut(&replica).filter(|it| it.heartbeat.is_some()) {
            peer.remaining_tick_count = peer.remaining_tick_count.min(RECONNECTION_TICK_COUNT);
        }
    }

    /// Returns the replicas that have failed with this tick. `height` is this process's.
    pub(super) fn handle_tick<T>(
        &mut self,
        height: u64,
        sessions: &SessionTable<T>,
    ) -> Vec<ReplicaId> {
        self.measure_lag(height);
        let is_behind = self.list_heartbeats().any(|heartbeat| heartbeat.height > height);
        let is_stalled = std::mem::replace(&mut self.height, height) == height && is_behind;
        self.stalled_tick_count = if is_stalled { self.stalled_tick_count + 1 } else { 0 };
        let mut failed = Vec::new();
        for (&replica, peer) in &mut self.peers {
            let has_progressed = peer.remaining_tick_count == FAILURE_TICK_COUNT;
            peer.progress_tick_count =
                peer.progress_tick_count.saturating_add(has_progressed.into());
            peer.partition_tick_count =
                match peer.heartbeat.is_some_and(|it| it.is_recipient_failed) {
                    true => peer.partition_tick_count.saturating_add(has_progressed.into()),
                    false => 0,
                };
            let is_owner = sessions.get_session(replica).is_some_and(|it| !it.shards.is_empty());
            peer.failed_owner_tick_count = match is_owner && peer.remaining_tick_count == 0 {
                true => peer.failed_owner_tick_count.saturating_add(1),
                false => 0,
            };
            failed.extend((peer.remaining_tick_count == 1).then_some(replica));
            peer.remaining_tick_count = peer.remaining_tick_count.saturating_sub(1);
        }
        failed
    }

    fn measure_lag(&mut self, height: u64) {
        self.remaining_lag_tick_count = match self.is_lagging_height(height) {
            true => LAG_RECOVERY_TICK_COUNT,
            false => self.remaining_lag_tick_count.saturating_sub(1),
        };
        if self.leading_heights.len() == LAG_TICK_COUNT {
            self.leading_heights.pop_front();
        }
        let leading_height = self.list_heartbeats().map(|it| it.height).fold(height, u64::max);
        self.leading_heights.push_back(leading_height);
    }

    /// Whether a replica lags if it is at `height` now.
    pub(super) fn is_lagging_height(&self, height: u64) -> bool {
        self.leading_heights.len() == LAG_TICK_COUNT && height < self.leading_heights[0]
    }

    /// Whether this process lags, or has done so recently.
    pub(super) fn is_lagging(&self) -> bool {
        self.remaining_lag_tick_count > 0
    }

    /// Records that the ledger has ordered a batch or a claim of `replica`.
    pub(super) fn record_entry(&mut self, now_ms: u64, replica: ReplicaId) {
        if let Some(peer) = self.peers.get_mut(&replica) {
            (peer.probe_due_ms, peer.probe_start_ms) = (now_ms + PROBE_INTERVAL_MS, None);
        }
    }

    /// Handles a granted `claim` of any of the member's processes.
    pub(super) fn handle_claim(&mut self, now_ms: u64, claim: &ShardClaim) {
        let (own, claimant) = (self.config.own, claim.get_replica());
        let is_probe = claim.shards.is_empty() && claim.failed_replicas.is_empty();
        self.record_entry(now_ms, claimant);
        if claimant != own {
            self.is_probed |= is_probe && !self.is_reachable(claimant);
            if claim.failed_replicas.contains(&own) {
                self.handle_fencing(now_ms);
            }
            return;
        }
        self.is_probed = false;
        match is_probe {
            true => {
                self.peers.values_mut().for_each(|it| _ = it.probe_start_ms.get_or_insert(now_ms))
            }
            // The catch-up of a starting process is no lag.
            false if claim.shards.is_empty() => self.remaining_lag_tick_count = 0,
            false => {}
        }
    }

    /// Handles a claim that names this process as failed. The claims of one takeover count once.
    fn handle_fencing(&mut self, now_ms: u64) {
        for peer in self.peers.values_mut() {
            (peer.progress_tick_count, peer.probe_due_ms, peer.probe_start_ms) = (0, now_ms, None);
        }
        if !self.is_backing_off(now_ms) {
            if now_ms >= self.backoff_end_ms + 2 * MAX_BACKOFF_MS {
                self.backoff.reset();
            }
            self.backoff_end_ms = now_ms + self.backoff.next_delay_ms();
        }
    }

    pub(super) fn is_backing_off(&self, now_ms: u64) -> bool {
        now_ms < self.backoff_end_ms
    }

    /// Whether the other replicas find this process failed, because it does not follow the ledger.
    pub(super) fn is_stalled(&self) -> bool {
        self.stalled_tick_count >= FAILURE_TICK_COUNT
    }

    /// Whether a replica has neither sent a heartbeat nor failed since this process started.
    pub(super) fn is_starting(&self) -> bool {
        self.peers.values().any(|peer| peer.heartbeat.is_none() && peer.remaining_tick_count > 0)
    }

    /// Returns the latest heartbeat of another `replica`, unless that has failed.
    pub(super) fn get_heartbeat(&self, replica: ReplicaId) -> Option<Heartbeat> {
        self.peers.get(&replica).filter(|peer| peer.remaining_tick_count > 0)?.heartbeat
    }

    /// The latest heartbeats of the other replicas that have not failed.
    pub(super) fn list_heartbeats(&self) -> impl Iterator<Item = Heartbeat> {
        self.config.list_peers().filter_map(|peer| self.get_heartbeat(peer))
    }

    /// The largest size class in the latest heartbeats, also of the replicas that have failed.
    pub(super) fn find_largest_size_class(&self) -> Option<SizeClass> {
        self.peers.values().filter_map(|peer| Some(peer.heartbeat?.size_class)).max()
    }

    pub(super) fn is_reachable(&self, replica: ReplicaId) -> bool {
        replica == self.config.own || self.get_heartbeat(replica).is_some()
    }

    /// Whether the heartbeats of `replica` arrive, but it keeps finding this process failed.
    pub(super) fn has_one_way_partition(&self, replica: ReplicaId) -> bool {
        self.get_heartbeat(replica).is_some_and(|it| it.is_recipient_failed)
            && self.peers[&replica].partition_tick_count >= PARTITION_TICK_COUNT
    }

    /// Whether the backoff keeps this process from the shards of `owner`, which it cannot reach. An
    /// owner that it has reached since the fencing, or that has not answered a probe, has failed anew.
    pub(super) fn is_takeover_deferred(&self, now_ms: u64, owner: ReplicaId) -> bool {
        let has_failed = |peer: &PeerHealth| {
            peer.progress_tick_count >= FAILURE_TICK_COUNT
                || peer.probe_start_ms.is_some_and(|it| now_ms >= it + PROBE_TIMEOUT_MS)
        };
        self.is_backing_off(now_ms)
            && !self.is_reachable(owner)
            && !self.peers.get(&owner).is_some_and(has_failed)
    }

    /// Whether the standbys of `owner`, which this process cannot reach, are late with their takeover.
    pub(super) fn is_takeover_overdue(&self, owner: ReplicaId) -> bool {
        !self.is_reachable(owner)
            && (self.peers.get(&owner))
                .is_some_and(|it| it.failed_owner_tick_count >= TAKEOVER_TICK_COUNT)
    }

    /// Whether this process must send a probe, or answer one.
    fn needs_session_renewal<T>(&self, now_ms: u64, sessions: &SessionTable<T>) -> bool {
        let is_owner = |it| sessions.get_session(it).is_some_and(|it| !it.shards.is_empty());
        if is_owner(self.config.own) {
            return self.is_probed;
        }
        self.peers.iter().any(|(&replica, peer)| {
            is_owner(replica)
                && self.is_takeover_deferred(now_ms, replica)
                && peer.probe_start_ms.is_none()
                && now_ms >= peer.probe_due_ms
        })
    }

    /// Returns the shards that this process should own with its `availability`, and does not.
    pub(super) fn plan_takeover<T>(
        &self,
        now_ms: u64,
        availability: Availability,
        sessions: &SessionTable<T>,
    ) -> Takeover {
        let own = self.config.own;
        let get_availability = |replica| match self.get_heartbeat(replica) {
            _ if replica == own => availability,
            heartbeat => heartbeat.map_or(Availability::Unavailable, |it| it.availability),
        };
        let may_replace = |owner| match self.get_heartbeat(owner) {
            _ if owner == own => false,
            None => !self.is_takeover_deferred(now_ms, owner),
            Some(Heartbeat { availability: Availability::Unavailable, .. }) => true,
            // A replica with another configuration would take the shard back.
            Some(it) => it.replica_count == self.config.count && !self.is_backing_off(now_ms),
        };
        let is_claimed = |&shard: &Shard| {
            let candidates = list_candidates(shard, self.config.count);
            availability > Availability::Unavailable
                && sessions.find_owner(shard).is_none_or(may_replace)
                && candidates.min_by_key(|&it| Reverse(get_availability(it))) == Some(own)
        };
        let mut shards: ShardSet = ShardSet::ALL.iter().filter(is_claimed).collect();
        // From 12 replicas on, this one can be the first standby for no shard of an owner that only it cannot reach.
        for session in sessions.iter() {
            if availability == Availability::Available
                && self.is_takeover_overdue(ReplicaId::from_session(session.number))
                && (session.shards & shards).is_empty()
            {
                shards = shards | session.shards;
            }
        }
        let owners = sessions.list_owning_sessions(shards).map(ReplicaId::from_session);
        Takeover {
            shards,
            failed_replicas: owners.filter(|&it| !self.is_reachable(it)).collect(),
            renews_session: self.needs_session_renewal(now_ms, sessions),
        }
    }
}

/// Returns every replica in the order of its right to `shard`. The shards of one replica have
/// different standbys, so its failure spreads its load over all others.
fn list_candidates(shard: Shard, replica_count: usize) -> impl Iterator<Item = ReplicaId> {
    let (primary, rotation) = (shard.index() % replica_count, shard.index() / replica_count);
    let offsets =
        (0..replica_count - 1).map(move |rank| 1 + (rotation + rank) % (replica_count - 1));
    [0].into_iter().chain(offsets).map(move |it| ReplicaId(((primary + it) % replica_count) as u8))
}

#[cfg(test)]
mod tests {
    use curlew_messages::shards::MAX_REPLICA_COUNT;
    use itertools::Itertools;

    use super::*;

    #[test]
    fn shards_stay_balanced_when_any_replica_fails() {
        for replica_count in 2..=MAX_REPLICA_COUNT {
            for shard in ShardSet::ALL.iter() {
                let candidates = list_candidates(shard, replica_count).sorted();
                assert!(candidates.eq(ReplicaId::list(replica_count)));
            }
            for failed in ReplicaId::list(replica_count) {
                let find_owner = |it| list_candidates(it, replica_count).find(|&it| it != failed);
                let counts = ShardSet::ALL.iter().counts_by(find_owner);
                let (minimum, maximum) = counts.values().minmax().into_option().unwrap();
                assert_eq!(counts.len(), replica_count - 1);
                assert!(maximum - minimum <= 2, "{replica_count} replicas: {counts:?}");
            }
        }
    }
}
