//! Keeps each fragment of a job until its recipient has acknowledged it, and repeats it on other paths.
//!
//! A broken link loses frames for seconds before its connection times out, and one lost fragment fails a
//! job. The main path repeats its own messages. The recipient's mailbox drops duplicates and restores the order.

use std::collections::VecDeque;
use std::sync::LazyLock;

use bytes::Bytes;
use curlew_messages::maintenance::JobId;
use curlew_messages::message::{JobFragment, Message, Outbox};
use curlew_messages::relay::{Envelope, Packet};
use curlew_messages::{AuditorId, NodeId, codec};
use curlew_timers::compute_backoff_ms;

use crate::outbound::OutboundTunnel;
use crate::route::FRAME_OVERHEAD_BYTES;
use crate::{ACKNOWLEDGEMENT_DELAY_MS, REPLY_TIMEOUT_MS};

/// A connection has stalled if it leaves the oldest fragment unacknowledged for this long.
const CONNECTION_TIMEOUT_MS: u64 = 1000;
/// The same for a tunnel, besides two round trips. It doubles with each tunnel that delivers nothing.
const MIN_TUNNEL_TIMEOUT_MS: u64 = 1000;
/// How long a fragment is kept for a peer that no path reaches.
const RETENTION_MS: u64 = 30_000;
/// An acknowledgement of this many fragments fits in an envelope.
const MAX_ACKNOWLEDGED_COUNT: usize = 1024;

/// The job, the round and the offset of a fragment.
pub(crate) type FragmentId = (JobId, u32, u64);

/// Returns the id of the fragment in `frame`, without copying its content.
pub(crate) fn decode_fragment_id(frame: &[u8]) -> Option<FragmentId> {
    static VARIANT_TAG: LazyLock<u8> = LazyLock::new(|| {
        let (job, bytes) = (JobId(0), Bytes::new());
        Message::JobFragment(JobFragment { job, round: 0, offset: 0, is_last: true, bytes })
            .to_frame()[0]
    });
    Some(codec::decode_prefix(frame.strip_prefix(&[*VARIANT_TAG])?).ok()?.0)
}

struct SentFragment {
    id: FragmentId,
    frame: Bytes,
    sent_ms: u64,
    /// The latest tunnel with a copy, and the index of that copy among the tunnel's frames.
    copy: Option<(u64, u64)>,
}

/// The fragments to and from one peer.
#[derive(Default)]
pub(crate) struct Retransmitter {
    /// Oldest first.
    unacknowledged: VecDeque<SentFragment>,
    pub(crate) byte_count: usize,
    /// The start of the wait for the connection.
    wait_start_ms: u64,
    stalled_tunnel_count: u32,
    /// The fragments from the connection that are still to be acknowledged.
    received: Vec<FragmentId>,
    acknowledgement_due_ms: Option<u64>,
}

impl Retransmitter {
    pub(crate) fn is_idle(&self) -> bool {
        self.unacknowledged.is_empty() && self.received.is_empty()
    }

    pub(crate) fn record_sent(&mut self, now_ms: u64, id: FragmentId, frame: Bytes) {
        if self.unacknowledged.is_empty() {
            self.wait_start_ms = now_ms;
        }
        self.byte_count += frame.len() + FRAME_OVERHEAD_BYTES;
        self.unacknowledged.push_back(SentFragment { id, frame, sent_ms: now_ms, copy: None });
    }

    pub(crate) fn record_received(&mut self, now_ms: u64, id: FragmentId) {
        self.received.push(id);
        let due_ms = self.acknowledgement_due_ms.get_or_insert(now_ms + ACKNOWLEDGEMENT_DELAY_MS);
        if self.received.len() >= MAX_ACKNOWLEDGED_COUNT {
            *due_ms = now_ms;
        }
    }

    /// Sends the due acknowledgements of `sender` on its connection to `peer`.
    pub(crate) fn send_acknowledgements(
        &mut self,
        now_ms: u64,
        (sender, peer): (NodeId, AuditorId),
        outbox: &mut Outbox,
    ) {
        if self.acknowledgement_due_ms.take_if(|due_ms| now_ms >= *due_ms).is_some() {
            for ids in std::mem::take(&mut self.received).chunks(MAX_ACKNOWLEDGED_COUNT) {
                let ids = codec::encode(ids);
                let packet = Packet::Acknowledgement(&ids);
                let envelope = Envelope { is_forwarded: true, peer: sender, packet };
                outbox.send_frame(NodeId::Auditor(peer), Message::Relay(envelope).to_frame());
            }
        }
    }

    pub(crate) fn handle_acknowledgement(&mut self, now_ms: u64, encoded_ids: &[u8]) {
        let mut ids: Vec<FragmentId> = codec::decode(encoded_ids).unwrap_or_default();
        ids.sort_unstable();
        let is_acknowledged = |fragment: &SentFragment| ids.binary_search(&fragment.id).is_ok();
        if self.unacknowledged.front().is_some_and(is_acknowledged) {
            self.wait_start_ms = now_ms;
        }
        self.remove_fragments(is_acknowledged);
    }

    /// Removes the fragments whose copies `tunnel` has delivered.
    pub(crate) fn remove_delivered(&mut self, tunnel: &OutboundTunnel) {
        let (delivered, byte_count) =
            ((tunnel.id, 0)..(tunnel.id, tunnel.delivered_frame_count), self.byte_count);
        self.remove_fragments(|fragment| fragment.copy.is_some_and(|it| delivered.contains(&it)));
        if self.byte_count < byte_count {
            self.stalled_tunnel_count = 0;
        }
    }

    /// The frames to repeat on a new connection.
    pub(crate) fn list_frames(&self) -> impl Iterator<Item = Bytes> {
        self.unacknowledged.iter().map(|fragment| fragment.frame.clone())
    }

    /// Sends the fragments that `tunnel` has not carried, as far as its window allows.
    pub(crate) fn send_copies(
        &mut self,
        now_ms: u64,
        tunnel: &mut OutboundTunnel,
        outbox: &mut Outbox,
    ) {
        for fragment in &mut self.unacknowledged {
            if !tunnel.can_send_frame() {
                return;
            }
            if fragment.copy.is_none_or(|(id, _)| id != tunnel.id) {
                fragment.copy =
                    Some((tunnel.id, tunnel.send_frame(now_ms, fragment.frame.clone(), outbox)));
            }
        }
    }

    /// Drops the expired fragments, and returns whether the connection has stalled.
    pub(crate) fn poll_connection_stall(&mut self, now_ms: u64) -> bool {
        let has_stalled =
            !self.unacknowledged.is_empty() && now_ms >= self.wait_start_ms + CONNECTION_TIMEOUT_MS;
        if has_stalled {
            self.wait_start_ms = now_ms;
            self.remove_fragments(|fragment| now_ms >= fragment.sent_ms + RETENTION_MS);
        }
        has_stalled
    }

    /// Returns whether another relay should replace that of `tunnel`.
    pub(crate) fn poll_tunnel_stall(&mut self, now_ms: u64, tunnel: &OutboundTunnel) -> bool {
        let has_stalled = self.get_tunnel_deadline(tunnel).is_some_and(|it| now_ms >= it);
        self.stalled_tunnel_count += u32::from(has_stalled);
        has_stalled
    }

    pub(crate) fn poll_timeout(&self, tunnel: Option<&OutboundTunnel>) -> u64 {
        let times_ms = [
            self.acknowledgement_due_ms,
            self.unacknowledged.front().map(|_| self.wait_start_ms + CONNECTION_TIMEOUT_MS),
            tunnel.and_then(|tunnel| self.get_tunnel_deadline(tunnel)),
        ];
        times_ms.into_iter().flatten().fold(u64::MAX, u64::min)
    }

    fn get_tunnel_deadline(&self, tunnel: &OutboundTunnel) -> Option<u64> {
        let start_ms = tunnel.get_wait_start()?.max(self.unacknowledged.front()?.sent_ms);
        let timeout_ms =
            compute_backoff_ms(MIN_TUNNEL_TIMEOUT_MS, REPLY_TIMEOUT_MS, self.stalled_tunnel_count);
        Some(start_ms + timeout_ms + 2 * tunnel.round_trip_ms)
    }

    fn remove_fragments(&mut self, is_removed: impl Fn(&SentFragment) -> bool) {
        self.unacknowledged.retain(|fragment| !is_removed(fragment));
        self.byte_count =
            self.unacknowledged.iter().map(|it| it.frame.len() + FRAME_OVERHEAD_BYTES).sum();
    }
}
