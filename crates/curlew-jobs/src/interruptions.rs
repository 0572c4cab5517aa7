//! Shortens the wait for a peer that has crashed or restarted, but not for one whose link has broken.
//!
//! A restarted auditor does not rejoin a job. A disconnected peer therefore counts as absent from each running
//! job until it sends a further fragment of that job, and a ping asks it for one.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::JobId;
use curlew_messages::message::JobFragment;

/// How long a task waits for an absent peer.
const ABSENT_TIMEOUT_MS: u64 = 1000;
/// How long a disconnected peer has to open a tunnel and to answer the ping.
const RECONNECTION_TIMEOUT_MS: u64 = 2500;
pub(crate) const PING_ROUND: u32 = 1 << 28;
pub(crate) const PONG_ROUND: u32 = PING_ROUND + 1;

pub(crate) fn create_empty_fragment(job: JobId, round: u32) -> JobFragment {
    JobFragment { job, round, offset: 0, is_last: true, bytes: Bytes::new() }
}

#[derive(Default)]
pub(crate) struct Interruptions {
    /// The peers with neither a connection nor a tunnel.
    pub(crate) unreachable: BTreeSet<AuditorId>,
    /// The time of each peer's latest disconnection.
    disconnection_times_ms: BTreeMap<AuditorId, u64>,
    /// The peers that have sent no fragment of a job since a disconnection during it.
    unconfirmed: BTreeSet<(JobId, AuditorId)>,
}

impl Interruptions {
    pub(crate) fn record_disconnection(
        &mut self,
        now_ms: u64,
        peer: AuditorId,
        jobs: impl Iterator<Item = JobId>,
    ) {
        self.disconnection_times_ms.insert(peer, now_ms);
        self.unconfirmed.extend(jobs.map(|job| (job, peer)));
    }

    pub(crate) fn record_fragment(&mut self, job: JobId, peer: AuditorId) {
        self.unconfirmed.remove(&(job, peer));
    }

    pub(crate) fn remove_job(&mut self, job: JobId) {
        self.unconfirmed.retain(|key| key.0 != job);
    }

    /// Returns the end of a wait for `peer` in `job` from `start_ms` on. A present peer has `timeout_ms`.
    pub(crate) fn get_deadline(
        &self,
        job: JobId,
        peer: AuditorId,
        start_ms: u64,
        timeout_ms: u64,
    ) -> u64 {
        if !self.unreachable.contains(&peer) && !self.unconfirmed.contains(&(job, peer)) {
            return start_ms + timeout_ms;
        }
        let reconnection_end_ms =
            self.disconnection_times_ms.get(&peer).map_or(0, |it| it + RECONNECTION_TIMEOUT_MS);
        reconnection_end_ms.min(start_ms + timeout_ms).max(start_ms + ABSENT_TIMEOUT_MS)
    }
}
