//! Detects failed replicas, and decides which shards this process claims.
//!
//! Each shard has a fixed order of candidates, and belongs to the first one with the best
//! [`Availability`]. Safety does not depend on any of this: the ledger arbitrates between claims.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use curlew_messages::shards::{ReplicaId, SessionTable, Shard, ShardSet};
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
/// The bounds of the wait of a fenced process. Two processes that reach the ledger but not each other
/// would otherwise fence each other without end, and abandon batches each time.
const MIN_BACKOFF_MS: u64 = 4000;
const MAX_BACKOFF_MS: u64 = 32_000;

/// How fit a replica is to own shards, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Availability {
    /// It is starting or stopping.
    Unavailable,
    /// It was fenced recently, or reaches few auditors.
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

struct PeerHealth {
    heartbeat: Option<Heartbeat>,
    /// The replica has failed at 0.
    remaining_tick_count: u32,
    /// The ticks with progress since this process was last fenced.
    progress_tick_count: u32,
    /// The ticks with progress for which it has found this process failed without interruption.
    partition_tick_count: u32,
}

pub(super) struct Failover {
    config: ReplicaConfig,
    peers: BTreeMap<ReplicaId, PeerHealth>,
    /// This process's height at the last tick.
    height: u64,
    /// For how many ticks that height has been unchanged and below another replica's.
    stalled_tick_count: u32,
    backoff: Backoff<MIN_BACKOFF_MS, MAX_BACKOFF_MS>,
    backoff_end_ms: u64,
}

impl Failover {
    pub(super) fn new(config: ReplicaConfig) -> Self {
        let create_health = || PeerHealth {
            heartbeat: None,
            remaining_tick_count: STARTUP_TICK_COUNT,
            progress_tick_count: 0,
            partition_tick_count: 0,
        };
        let peers = config.list_peers().map(|peer| (peer, create_health())).collect();
        Self {
            config,
            peers,
            height: 0,
            stalled_tick_count: 0,
            backoff: Backoff::default(),
            backoff_end_ms: 0,
        }
    }

    /// A heartbeat shows progress only if its sender follows the ledger.
    pub(super) fn handle_heartbeat(&mut self, sender: ReplicaId, heartbeat: Heartbeat) {
        let Some(peer) = self.peers.get_mut(&sender) else { return };
        let previous_height = peer.heartbeat.replace(heartbeat).map(|it| it.height);
        if heartbeat.height >= self.height || previous_height != Some(heartbeat.height) {
            peer.remaining_tick_count = FAILURE_TICK_COUNT;
        }
    }

    pub(super) fn handle_disconnection(&mut self, replica: ReplicaId) {
        if let Some(peer) = self.peers.get_mut(&replica).filter(|it| it.heartbeat.is_some()) {
            peer.remaining_tick_count = peer.remaining_tick_count.min(RECONNECTION_TICK_COUNT);
        }
    }

    /// Returns the replicas that have failed with this tick. `height` is this process's.
    pub(super) fn handle_tick(&mut self, height: u64) -> Vec<ReplicaId> {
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
            failed.extend((peer.remaining_tick_count == 1).then_some(replica));
            peer.remaining_tick_count = peer.remaining_tick_count.saturating_sub(1);
        }
        failed
    }

    /// Handles a claim that names this process as failed. The claims of one takeover count once.
    pub(super) fn handle_fencing(&mut self, now_ms: u64) {
        self.peers.values_mut().for_each(|peer| peer.progress_tick_count = 0);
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
    /// owner that it has reached since the fencing has failed anew.
    pub(super) fn is_takeover_deferred(&self, now_ms: u64, owner: ReplicaId) -> bool {
        self.is_backing_off(now_ms)
            && !self.is_reachable(owner)
            && self.peers.get(&owner).is_none_or(|it| it.progress_tick_count < FAILURE_TICK_COUNT)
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
        let shards: ShardSet = ShardSet::ALL.iter().filter(is_claimed).collect();
        let owners = sessions.list_owning_sessions(shards).map(ReplicaId::from_session);
        Takeover { shards, failed_replicas: owners.filter(|&it| !self.is_reachable(it)).collect() }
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
