//! Framed messages between known peers over mutual TLS 1.3.
//!
//! A peer's identity is the Ed25519 key of its [`Keystore`], presented as a raw public key
//! (RFC 7250). Processes that share a key differ in their instance number. Each pair of peers has
//! one duplex connection, which exactly one of them dials.
//!
//! Between an [`Event::Connected`] and the next [`Event::Disconnected`] of a peer, its messages
//! arrive once and in order. Messages that are queued or in flight when a connection closes are
//! lost; the caller retransmits.
//!
//! A connection closes after about 5 seconds in which the peer's host is unreachable, its process
//! does not answer a message, or its full socket accepts no data. The dialer then redials every
//! [`REDIAL_INTERVAL`], or once a second while handshakes fail. With more than 128 peers, an idle or a full connection takes up to 33 seconds.
//!
//! Most of a small message's cost is its system calls and the receiver's wake-up. Messages that
//! are sent to one peer without an `await` in between, or in one [`Endpoint::send_all`], share them.

mod bulk_writer;
mod connection;
mod descriptors;
mod dialer;
mod downloads;
mod endpoint;
mod error;
mod events;
mod frame;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod link;
mod listener;
mod liveness;
mod moderation;
mod socket;
mod supervisor;
mod telemetry;
mod tls;
mod tunnel;
mod versions;

use std::fmt::Debug;
use std::hash::Hash;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_crypto::{Digest, Keystore, PublicKey};
pub use descriptors::{get_connection_limit, get_handshake_limit};
pub use dialer::{Dialer, REDIAL_INTERVAL};
pub use downloads::ReplyClassifier;
pub use endpoint::Endpoint;
pub use error::SendError;
pub use events::Events;
pub use moderation::moderate_wake_ups;
pub use tunnel::{TunnelFactory, TunnelSession};
pub use versions::PROTOCOL_VERSIONS;

/// The largest message that can be sent, and the ceiling of [`Peer::max_frame_bytes`].
pub const MAX_FRAME_BYTES: usize = 32 << 20;

/// The [`Config::instance`] of a dialer that takes any listed instance of its key. The listener prefers one
/// without a connection.
pub const ANY_INSTANCE: u8 = u8::MAX;

/// The caller's name for a peer.
pub trait PeerId: Copy + Ord + Hash + Debug + Send + Sync + 'static {}

impl<P: Copy + Ord + Hash + Debug + Send + Sync + 'static> PeerId for P {}

/// The parameters of an [`Endpoint`].
pub struct Config<P> {
    /// Holds this node's identity key.
    pub keystore: Arc<dyn Keystore>,
    /// Tells this process from others that hold the same key.
    pub instance: u8,
    /// Handshakes with a node of another network fail.
    pub network_id: Digest,
    /// Where to accept connections; `None` for a node that only dials.
    pub listen_address: Option<SocketAddr>,
    /// The initial peers, with distinct ids and distinct pairs of key and instance.
    pub peers: Vec<Peer<P>>,
}

/// A node that may exchange messages with this one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer<P> {
    /// Names the peer in calls and events.
    pub id: P,
    /// Names the peer in logs and errors.
    pub name: String,
    /// The key that the peer must prove in the handshake.
    pub public_key: PublicKey,
    /// The peer's [`Config::instance`].
    pub instance: u8,
    /// The `host:port` to dial, resolved on every attempt; `None` if the peer dials this node.
    pub dial_address: Option<String>,
    /// A longer frame from this peer closes its connection.
    pub max_frame_bytes: usize,
    /// How long this node holds back each of the peer's events, to simulate distance.
    pub added_delay: Duration,
    /// Whether the peer is a command, whose disconnection is routine and not logged.
    pub is_transient: bool,
}

/// What happened on a peer's connection. `Connected` and `Disconnected` alternate for each peer,
/// also when a new connection replaces an old one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event<P> {
    /// Both sides have authenticated each other.
    Connected(P),
    /// The connection is closed and its unsent messages are discarded.
    Disconnected(P),
    /// The peer sent a message.
    Message(P, Bytes),
}
