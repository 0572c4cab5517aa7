//! What an auditor exchanges with another auditor or a gateway through a third node, the *relay*.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{AuditorId, NodeId};

/// A packet on one of its two hops.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Envelope<'a> {
    /// Whether the relay sends it.
    pub is_forwarded: bool,
    /// The recipient on the first hop, and the unverified sender on the second.
    pub peer: NodeId,
    /// The content.
    #[serde(borrow)]
    pub packet: Packet<'a>,
}

/// A packet. The `u64` is the number that the tunnel's opener has given it, and the bytes are TLS records.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Packet<'a> {
    /// Asks whether the relay reaches the recipient.
    Probe,
    /// The reply to [`Self::Probe`].
    ProbeReply,
    /// The opener's first packet.
    Open(u64, #[serde(with = "serde_bytes")] &'a [u8]),
    /// A later packet of the opener.
    Data(u64, #[serde(with = "serde_bytes")] &'a [u8]),
    /// A packet to the opener.
    Reply(u64, #[serde(with = "serde_bytes")] &'a [u8]),
    /// To the opener: the tunnel is unknown or has failed.
    Reset(u64),
    /// The encoded ids of the job fragments that arrived on a connection. It counts only on that connection,
    /// where the sender is its own relay.
    Acknowledgement(#[serde(with = "serde_bytes")] &'a [u8]),
}

/// What happened on a tunnel.
#[derive(Debug, PartialEq, Eq)]
pub enum TunnelEvent {
    /// Frames to this auditor need no connection from now on.
    Opened(AuditorId),
    /// The tunnel to this auditor has ended, and its unacknowledged frames may be lost, except those of jobs.
    Closed(AuditorId),
    /// This auditor sent a frame, or this gateway a deal.
    Frame(NodeId, Bytes),
}
