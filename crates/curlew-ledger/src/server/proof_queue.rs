//! Schedules the requests for proofs from segments, round-robin by peer.
//!
//! A proof hashes a whole segment, so one is built at a time, and the others wait without occupying a
//! thread. A peer's first request waits for at most one of each other peer.

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_messages::NodeId;
use futures::channel::oneshot;
use parking_lot::Mutex;

/// Releases its lock when it is dropped.
type LockGuard = oneshot::Sender<()>;

/// A lock that is granted in the order of arrival, which the mutex of `futures` is not.
#[derive(Default)]
struct FifoLock {
    last_release: Mutex<Option<oneshot::Receiver<()>>>,
}

impl FifoLock {
    /// Dropping the future admits the next waiter early. The server cancels no reply.
    async fn acquire_guard(&self) -> LockGuard {
        let (guard, release) = oneshot::channel();
        let previous_release = self.last_release.lock().replace(release);
        if let Some(release) = previous_release {
            _ = release.await;
        }
        guard
    }
}

#[derive(Default)]
pub(super) struct ProofQueue {
    shared_lock: FifoLock,
    /// By identity, so that a member gains nothing by running more processes.
    peer_locks: Mutex<BTreeMap<NodeId, Arc<FifoLock>>>,
}

impl ProofQueue {
    /// Waits until a proof for `peer` may be built. The next one waits until the result is dropped.
    pub(super) async fn acquire_permit(&self, peer: NodeId) -> [LockGuard; 2] {
        let peer_lock = self.peer_locks.lock().entry(peer.to_identity()).or_default().clone();
        let peer_guard = peer_lock.acquire_guard().await;
        [self.shared_lock.acquire_guard().await, peer_guard]
    }
}

#[cfg(test)]
mod tests {
    use curlew_rules::MemberId;
    use futures::FutureExt;

    use super::*;

    #[test]
    fn request_waits_for_at_most_one_request_of_each_other_peer() {
        let queue = ProofQueue::default();
        let create_request = |id| (id, queue.acquire_permit(NodeId::Gateway(MemberId(id))).boxed());
        let mut requests = Vec::from([0, 0, 0, 1, 1, 1, 2].map(create_request));
        let mut served_ids = Vec::new();
        while !requests.is_empty() {
            let mut permits = Vec::new();
            requests.retain_mut(|(id, request)| {
                let Some(permit) = request.now_or_never() else { return true };
                permits.push(permit);
                served_ids.push(*id);
                false
            });
            assert_eq!(permits.len(), 1);
        }
        assert_eq!(served_ids, [0, 1, 2, 0, 1, 0, 1]);
    }
}
