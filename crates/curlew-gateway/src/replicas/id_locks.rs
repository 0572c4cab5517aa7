//! Keeps the payment ids of an array for its content across a takeover or a link failure.
//!
//! An owner's reservations and pending payments end with its process, while the array's other payments
//! continue. The coordinator therefore sends the array's tags to every process, and one that then gains a
//! shard, or drops a reservation, admits no other content under those ids.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::entry::Tag;
use curlew_messages::shards::{ReplicaId, Shard, ShardSet};
use serde::{Deserialize, Serialize};

use super::message::ReplicaMessage;
use super::{ReplicaContext, Replicas};
use crate::requests::RequestId;
use crate::tags::TaggedPayment;

/// How long a lock outlasts its request or the link to its coordinator, so that the client can retry.
const LOCK_TIMEOUT_MS: u64 = 30_000;

/// The nonce of a coordinator and the number of one of its requests.
pub(super) type LockId = ([u8; 16], u64);
/// The id tag and the content tag of each payment.
pub(super) type LockedTags = Vec<(Tag, Tag)>;

pub(super) fn list_locked_tags(payments: &[TaggedPayment]) -> LockedTags {
    payments.iter().map(|it| (it.id_tag, it.content_tag)).collect()
}

struct Lock {
    coordinator: ReplicaId,
    /// Ascending by id tag.
    tags: LockedTags,
    /// Whether the coordinator may have ended its work on the array.
    is_abandoned: bool,
    /// [`LOCK_TIMEOUT_MS`] after the latest tick at which the lock was needed; `None` before its first.
    expiry_ms: Option<u64>,
}

impl Lock {
    fn find_content_tag(&self, id_tag: Tag) -> Option<Tag> {
        let index = self.tags.binary_search_by_key(&id_tag.0, |(tag, _)| tag.0).ok()?;
        Some(self.tags[index].1)
    }
}

/// A lock that the sender holds, for a process that may have restarted and may not reach its coordinator.
#[derive(Serialize, Deserialize)]
pub(super) struct RelayedLock {
    pub id: LockId,
    coordinator: ReplicaId,
    tags: LockedTags,
    remaining_ms: u64,
}

#[derive(Default)]
pub(super) struct IdLocks {
    locks: BTreeMap<LockId, Lock>,
    /// Each id tag whose shard this process has gained, or whose reservation it has dropped, while it was locked, with that lock.
    inherited: BTreeSet<([u8; 16], LockId)>,
    last_tick_ms: u64,
}

impl IdLocks {
    /// Adds a lock, or renews it with a subset of its tags.
    pub(super) fn add_lock(&mut self, coordinator: ReplicaId, id: LockId, mut tags: LockedTags) {
        tags.sort_unstable_by_key(|(id_tag, _)| id_tag.0);
        self.locks.insert(id, Lock { coordinator, tags, is_abandoned: false, expiry_ms: None });
    }

    /// Adds an unknown lock as abandoned, with the sender's remaining time, so that relaying does not extend it.
    pub(super) fn add_relayed_lock(&mut self, now_ms: u64, relayed: RelayedLock) {
        let RelayedLock { id, coordinator, tags, remaining_ms } = relayed;
        let expiry_ms = Some(now_ms + remaining_ms.min(LOCK_TIMEOUT_MS));
        self.locks.entry(id).or_insert(Lock { coordinator, tags, is_abandoned: true, expiry_ms });
    }

    fn iter_relayed_locks(&self) -> impl Iterator<Item = RelayedLock> {
        self.locks.iter().map(|(&id, lock)| RelayedLock {
            id,
            coordinator: lock.coordinator,
            tags: lock.tags.clone(),
            remaining_ms: (lock.expiry_ms)
                .map_or(LOCK_TIMEOUT_MS, |it| it.saturating_sub(self.last_tick_ms)),
        })
    }

    pub(super) fn remove_lock(&mut self, id: LockId) {
        // The request's next round uses the same `id`.
        if let Some(lock) = self.locks.remove(&id) {
            for (id_tag, _) in lock.tags {
                self.inherited.remove(&(id_tag.0, id));
            }
        }
    }

    pub(super) fn abandon_lock(&mut self, id: LockId) {
        self.locks.entry(id).and_modify(|lock| lock.is_abandoned = true);
    }

    /// Abandons the locks of `coordinator`, which renews those that it still needs.
    pub(super) fn handle_link_reset(&mut self, coordinator: ReplicaId) {
        for lock in self.locks.values_mut() {
            lock.is_abandoned |= lock.coordinator == coordinator;
        }
    }

    /// Removes the expired locks. None expires while `is_takeover_pending`, because no retry can succeed then.
    pub(super) fn handle_tick(&mut self, now_ms: u64, is_takeover_pending: bool) {
        self.last_tick_ms = now_ms;
        self.locks.retain(|_, lock| {
            lock.expiry_ms.take_if(|_| is_takeover_pending || !lock.is_abandoned);
            now_ms < *lock.expiry_ms.get_or_insert(now_ms + LOCK_TIMEOUT_MS)
        });
        self.inherited.retain(|(_, id)| self.locks.contains_key(id));
    }

    pub(super) fn handle_gained_shards(&mut self, shards: ShardSet) {
        for (&id, lock) in &self.locks {
            let gained = lock.tags.iter().filter(|it| shards.contains(Shard::from_id_tag(it.0)));
            self.inherited.extend(gained.map(|(id_tag, _)| (id_tag.0, id)));
        }
    }

    /// Enforces the locks on the `tags` of a reservation that was not admitted, since other owners may have admitted theirs.
    pub(super) fn handle_dropped_reservation(&mut self, coordinator: ReplicaId, tags: &LockedTags) {
        for (&id, lock) in self.locks.iter().filter(|(_, it)| it.coordinator == coordinator) {
            let reserved = tags.iter().filter(|it| lock.find_content_tag(it.0) == Some(it.1));
            self.inherited.extend(reserved.map(|(id_tag, _)| (id_tag.0, id)));
        }
    }

    /// Whether an array that may be partly admitted has other content under the id of `payment`.
    pub(super) fn has_other_content(&self, payment: &TaggedPayment) -> bool {
        let id_tag = payment.id_tag.0;
        let entries = self.inherited.range((id_tag, LockId::default())..);
        let mut locks =
            entries.take_while(|it| it.0 == id_tag).filter_map(|(_, id)| self.locks.get(id));
        locks.any(|lock| {
            lock.find_content_tag(payment.id_tag).is_some_and(|it| !payment.matches_content_tag(it))
        })
    }
}

/// The locks of the arrays that this process coordinates.
#[derive(Default)]
pub(super) struct OwnLocks {
    /// The arrays that are not admitted yet.
    open: BTreeMap<RequestId, LockedTags>,
    /// The others. Trailing tags are removed once their payments are decided.
    admitted: BTreeMap<RequestId, LockedTags>,
}

impl ReplicaContext<'_> {
    /// Has every process lock the ids of `payments`, unless `request` holds that lock.
    pub(super) fn lock_ids(&mut self, request: RequestId, payments: &[TaggedPayment]) {
        if !self.replicas.own_locks.open.contains_key(&request) {
            let tags = list_locked_tags(payments);
            self.broadcast_lock_message(request, |id| ReplicaMessage::Lock(id, tags.clone()));
            self.replicas.own_locks.open.insert(request, tags);
        }
    }

    /// Ends the lock of a `request` that is not admitted. If it `is_partly_queued`, the lock expires later.
    pub(super) fn unlock_ids(&mut self, request: RequestId, is_partly_queued: bool) {
        if self.replicas.own_locks.open.remove(&request).is_some() {
            let create_message =
                if is_partly_queued { ReplicaMessage::AbandonLock } else { ReplicaMessage::Unlock };
            self.broadcast_lock_message(request, create_message);
        }
    }

    /// Keeps the lock of an admitted `request` for its pending payments, until all are decided.
    pub(super) fn retain_pending_ids(&mut self, request: RequestId) {
        let Some(mut tags) = self.replicas.own_locks.open.remove(&request) else { return };
        let locked_count = tags.len();
        tags.retain(|&(id_tag, _)| self.replicas.forwarded.is_pending(id_tag));
        if tags.len() < locked_count {
            self.broadcast_lock_message(request, |id| ReplicaMessage::Lock(id, tags.clone()));
        }
        self.replicas.own_locks.admitted.insert(request, tags);
    }

    pub(super) fn unlock_decided_arrays(&mut self) {
        let Replicas { own_locks, forwarded, .. } = &mut self.replicas;
        let decided = own_locks.admitted.extract_if(.., |_, tags| {
            while tags.pop_if(|(id_tag, _)| !forwarded.is_pending(*id_tag)).is_some() {}
            tags.is_empty()
        });
        for (request, _) in Vec::from_iter(decided) {
            self.broadcast_lock_message(request, ReplicaMessage::Unlock);
        }
    }

    /// Sends this process's locks again and relays all that it holds, since `replica` may have lost or abandoned them.
    pub(super) fn renew_locks(&mut self, replica: ReplicaId) {
        let OwnLocks { open, admitted } = &self.replicas.own_locks;
        let messages = (open.iter().chain(admitted)).map(|(request, tags)| {
            ReplicaMessage::Lock((self.ledger.nonce.0, request.0), tags.clone())
        });
        let relayed = self.replicas.id_locks.iter_relayed_locks().map(ReplicaMessage::RelayLock);
        for message in Vec::from_iter(messages.chain(relayed)) {
            self.send_to_replica(replica, message);
        }
    }

    fn broadcast_lock_message(
        &mut self,
        request: RequestId,
        create_message: impl Fn(LockId) -> ReplicaMessage,
    ) {
        for replica in ReplicaId::list(self.replicas.config.count) {
            self.send_to_replica(replica, create_message((self.ledger.nonce.0, request.0)));
        }
    }
}
