//! The search for a relay to one peer, and the frames that wait for its tunnel.

use std::collections::VecDeque;

use bytes::Bytes;
use curlew_messages::message::Outbox;
use curlew_messages::relay::Packet;
use curlew_messages::{AuditorId, NodeId, codec};

use crate::Path;
use crate::outbound::OutboundTunnel;

const MIN_PROBE_INTERVAL_MS: u64 = 100;
const MAX_PROBE_INTERVAL_MS: u64 = 1000;
/// The number of probes at the shorter interval, and of those whose replies are awaited.
const FAST_PROBE_COUNT: usize = 8;
/// One in so many probes goes through a ledger node, which has less spare capacity than the auditors.
const LEDGER_PROBE_PERIOD: usize = 3;
/// The limits of the transport's queues: for one peer, for all, and what any peer may have.
const MAX_QUEUE_BYTES: usize = 64 << 20;
const MAX_TOTAL_QUEUE_BYTES: usize = 512 << 20;
const RESERVED_QUEUE_BYTES: usize = 1 << 20;
/// What a queued frame is charged beyond its length.
pub(crate) const FRAME_OVERHEAD_BYTES: usize = 128;

/// Whether a queue of `queued_bytes` takes a frame while all queues of its kind hold `get_total_bytes()`.
pub(crate) fn has_queue_space(
    queued_bytes: usize,
    get_total_bytes: impl FnOnce() -> usize,
) -> bool {
    queued_bytes < RESERVED_QUEUE_BYTES
        || queued_bytes < MAX_QUEUE_BYTES && get_total_bytes() < MAX_TOTAL_QUEUE_BYTES
}

pub(crate) struct Route {
    pub(crate) tunnel: Option<OutboundTunnel>,
    /// Whether the tunnel may have frames that one on the connection must not overtake.
    pub(crate) is_relaying: bool,
    /// Until then, the tunnel carries copies of the job fragments on the connection.
    pub(crate) duplication_end_ms: u64,
    queue: VecDeque<Bytes>,
    pub(crate) queued_bytes: usize,
    probe_due_ms: u64,
    probe_count: usize,
    probed_relays: VecDeque<NodeId>,
    /// The relay of the last tunnel that failed.
    failed_relay: Option<NodeId>,
}

impl Route {
    pub(crate) fn new(now_ms: u64) -> Self {
        Self {
            tunnel: None,
            is_relaying: false,
            duplication_end_ms: 0,
            queue: VecDeque::new(),
            queued_bytes: 0,
            probe_due_ms: now_ms + MIN_PROBE_INTERVAL_MS,
            probe_count: 0,
            probed_relays: VecDeque::new(),
            failed_relay: None,
        }
    }

    pub(crate) fn is_established(&self) -> bool {
        self.tunnel.as_ref().is_some_and(OutboundTunnel::is_established)
    }

    /// Drops the tunnel and starts a new search. The queue goes to the connection, which may exist.
    pub(crate) fn restart_search(&mut self, now_ms: u64, outbox: &mut Outbox) {
        let Some(OutboundTunnel { path: Path { peer, relay }, .. }) = self.tunnel else { return };
        self.queue.drain(..).for_each(|frame| outbox.send_frame(peer, frame));
        let duplication_end_ms = self.duplication_end_ms;
        *self = Self { failed_relay: Some(relay), duplication_end_ms, ..Self::new(now_ms) };
    }

    /// Whether a reply through `relay` opens a tunnel. No relay can attract one without a probe.
    pub(crate) fn awaits_probe_reply(&self, relay: NodeId) -> bool {
        self.tunnel.is_none() && self.probed_relays.contains(&relay)
    }

    /// Sends a probe from `sender` to `peer` through a pseudorandom one of `relays`.
    pub(crate) fn send_probe(
        &mut self,
        now_ms: u64,
        (sender, peer): (NodeId, AuditorId),
        relays: impl Iterator<Item = NodeId>,
        outbox: &mut Outbox,
    ) {
        self.probe_count += 1;
        let is_fast = self.probe_count < FAST_PROBE_COUNT;
        // The probes for all peers share their wake-ups.
        let interval_ms = if is_fast { MIN_PROBE_INTERVAL_MS } else { MAX_PROBE_INTERVAL_MS };
        self.probe_due_ms = (now_ms + 1).next_multiple_of(interval_ms);
        let uses_ledger =
            sender.as_replica().is_none() && self.probe_count.is_multiple_of(LEDGER_PROBE_PERIOD);
        // Duplicates spread over all relays, so that few of them stall together.
        let is_duplicating = now_ms < self.duplication_end_ms;
        let mut candidates = Vec::from_iter(relays.filter(|&relay| {
            (is_duplicating || matches!(relay, NodeId::Ledger(_)) == uses_ledger)
                && relay != NodeId::Auditor(peer)
                && !(is_fast && self.failed_relay == Some(relay))
        }));
        if candidates.iter().any(|relay| !self.probed_relays.contains(relay)) {
            candidates.retain(|relay| !self.probed_relays.contains(relay));
        }
        let [low, high, ..] = codec::hash("relay/probe", &(sender, peer, now_ms)).0;
        let index = usize::from(u16::from_le_bytes([low, high])).checked_rem(candidates.len());
        if let Some(relay) = index.map(|index| candidates[index]) {
            self.probed_relays.truncate(FAST_PROBE_COUNT - 1);
            self.probed_relays.push_front(relay);
            Path { peer: NodeId::Auditor(peer), relay }.send_packet(Packet::Probe, outbox);
        }
    }

    pub(crate) fn poll_timeout(&self) -> u64 {
        self.tunnel.as_ref().map_or(self.probe_due_ms, OutboundTunnel::poll_timeout)
    }

    pub(crate) fn queue_frame(&mut self, frame: Bytes) {
        self.is_relaying = true;
        self.queued_bytes += frame.len() + FRAME_OVERHEAD_BYTES;
        self.queue.push_back(frame);
    }

    /// Moves queued frames into the tunnel. If the peer `is_connected`, they instead wait until the
    /// tunnel is drained and then take the connection, so that none is lost or overtaken.
    pub(crate) fn flush_queue(&mut self, now_ms: u64, is_connected: bool, outbox: &mut Outbox) {
        let Some(tunnel) = &mut self.tunnel else { return };
        if is_connected && tunnel.is_drained() {
            let peer = tunnel.path.peer;
            self.queue.drain(..).for_each(|frame| outbox.send_frame(peer, frame));
            (self.queued_bytes, self.is_relaying) = (0, false);
        }
        while let Some(frame) =
            self.queue.pop_front_if(|_| !is_connected && tunnel.can_send_frame())
        {
            self.queued_bytes -= frame.len() + FRAME_OVERHEAD_BYTES;
            tunnel.send_frame(now_ms, frame, outbox);
        }
    }
}
