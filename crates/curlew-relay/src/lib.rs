//! Tunnels between auditors through a third node, the *relay*.
//!
//! A tunnel is a TLS 1.3 session between the two auditors, with the keys and the ephemeral key exchange
//! of a connection. The relay, an auditor or a ledger node, [forwards](forward_frame) its records and
//! has no state. It can drop or delay them, which closes the tunnel; the next one uses another relay.
//!
//! A tunnel carries the frames of its opener only. The [`Router`] sits between an auditor's state machine
//! and its transport, performs no I/O and reads no clock.
//!
//! A gateway has a router too. Its tunnels carry only deals, and its relays are auditors.

mod inbound;
mod outbound;
mod retransmission;
mod route;
mod router;

use std::sync::LazyLock;

use bytes::Bytes;
use curlew_messages::message::{Message, Outbox};
use curlew_messages::relay::{Envelope, Packet};
use curlew_messages::shards::MAX_REPLICA_COUNT;
use curlew_messages::{AuditorId, NodeId, codec};
pub use router::Router;
use serde::{Deserialize, Serialize};

/// The most bytes of a frame in one packet.
const MAX_CHUNK_BYTES: usize = 32 << 10;
/// The limit on an encoded envelope, and so on a chunk's encoding.
const MAX_ENVELOPE_BYTES: usize = MAX_CHUNK_BYTES + 1024;
/// How long the opener waits for the handshake, or for any acknowledgement.
const REPLY_TIMEOUT_MS: u64 = 5000;
/// An acknowledgement waits this long for further chunks or fragments.
const ACKNOWLEDGEMENT_DELAY_MS: u64 = 600;

/// A message of the opener inside TLS. The peer's messages are the number of chunks that it has received.
#[derive(Default, Serialize, Deserialize)]
struct Chunk {
    /// Whether `bytes` end a frame.
    is_last: bool,
    bytes: Bytes,
}

/// Returns the recipient and the frame to send it, if `frame` asks this node to relay a packet. The
/// result must not displace the node's own frames from a queue.
pub fn forward_frame(sender: NodeId, frame: &[u8]) -> Option<(NodeId, Bytes)> {
    let envelope = decode_envelope(frame).filter(|it| !it.is_forwarded)?;
    let forwarded = Message::Relay(Envelope { is_forwarded: true, peer: sender, ..envelope });
    may_share_tunnel(sender, envelope.peer).then(|| (envelope.peer, forwarded.to_frame()))
}

/// Whether one of the two nodes is an auditor, and the other an auditor or a gateway process.
fn may_share_tunnel(first: NodeId, second: NodeId) -> bool {
    let ((NodeId::Auditor(_), other) | (other, NodeId::Auditor(_))) = (first, second) else {
        return false;
    };
    matches!(other, NodeId::Auditor(_))
        || other.as_replica().is_some_and(|(_, replica)| usize::from(replica.0) < MAX_REPLICA_COUNT)
}

/// Whether a tunnel from `sender` carries `frame`. A relay can name another process of the same member, so
/// a gateway's tunnel carries nothing that has a reply.
fn may_carry_frame(sender: NodeId, frame: &[u8]) -> bool {
    sender.as_replica().is_none() || matches!(codec::decode(frame), Ok(Message::Deal(_)))
}

/// Returns the envelope in `frame`. It reads only the first byte of any other message.
fn decode_envelope(frame: &[u8]) -> Option<Envelope<'_>> {
    static VARIANT_TAG: LazyLock<u8> =
        LazyLock::new(|| encode_packet(NodeId::Auditor(AuditorId(0)), Packet::Probe)[0]);
    if frame.first() != Some(&VARIANT_TAG) || frame.len() > MAX_ENVELOPE_BYTES {
        return None;
    }
    let Ok(Message::Relay(envelope)) = codec::decode(frame) else { return None };
    Some(envelope)
}

fn encode_packet(peer: NodeId, packet: Packet<'_>) -> Bytes {
    Message::Relay(Envelope { is_forwarded: false, peer, packet }).to_frame()
}

/// The other end of a tunnel, and its relay.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Path {
    peer: NodeId,
    relay: NodeId,
}

impl Path {
    fn send_packet(self, packet: Packet<'_>, outbox: &mut Outbox) {
        outbox.send_frame(self.relay, encode_packet(self.peer, packet));
    }
}
