//! Authenticated, encrypted connections between ledger nodes.

use std::marker::PhantomData;
use std::num::NonZeroU32;
use std::time::Duration;

use commonware_cryptography::{ChaCha20Poly1305, Signer as _, ed25519};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::utils::mux::{MuxHandle, Muxer, SubReceiver, SubSender};
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use commonware_runtime::tokio::Context;
use commonware_runtime::{Quota, Supervisor as _};
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::{NZU32, NZUsize};
use curlew_crypto::Digest;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::block::Block;
use crate::committee::derive_private_key;
use crate::connections::{Connections, MAX_TRACKED_NODE_COUNT};
use crate::context::{NetworkContext, PacedClock};
use crate::execution::{Approval, SignatureShare};
use crate::ordering::Forward;
use crate::sync::{Envelope, Request, Response};
use crate::{Config, ConsensusError, codec};

/// Holds the largest block together with the largest result.
const MAX_MESSAGE_BYTES: u32 = 17 << 20;

/// Admits any two clocks, such as one that was reset to 1970.
const MAX_CLOCK_SKEW: Duration = Duration::from_hours(1000 * 365 * 24);

/// A consensus key, which identifies the other end of a connection.
pub type PeerKey = ed25519::PublicKey;
pub type EpochSender = SubSender<RawSender>;
type EpochChannel = (EpochSender, SubReceiver<PeerKey>);
type RawSender = lookup::Sender<PeerKey, NetworkContext>;
type RawReceiver = lookup::Receiver<PeerKey>;

/// Sends messages of one type. Delivery is best effort and never blocks.
pub struct Sender<M> {
    inner: RawSender,
    is_priority: bool,
    message_type: PhantomData<fn(M)>,
}

impl<M: Serialize> Sender<M> {
    pub fn send(&self, peer: &PeerKey, message: &M) {
        self.transmit(Recipients::One(peer.clone()), message);
    }

    /// Sends `message` to every other connected node.
    pub fn broadcast(&self, message: &M) {
        self.transmit(Recipients::All, message);
    }

    fn transmit(&self, recipients: Recipients<PeerKey>, message: &M) {
        let encoding = codec::encode(message);
        if encoding.len() > MAX_MESSAGE_BYTES as usize {
            tracing::error!(byte_count = encoding.len(), "dropped an oversized ledger message");
            return;
        }
        self.inner.clone().send(recipients, encoding, self.is_priority);
    }
}

/// Receives messages of one type.
pub struct Receiver<M> {
    inner: RawReceiver,
    message_type: PhantomData<fn() -> M>,
}

impl<M: DeserializeOwned> Receiver<M> {
    /// Returns the next well-formed message and its sender. Cancel safe.
    pub async fn receive(&mut self) -> Result<(PeerKey, M), ConsensusError> {
        loop {
            let (peer, encoding) =
                self.inner.recv().await.map_err(|_| ConsensusError::TaskStopped("network"))?;
            match codec::decode(encoding.as_ref()) {
                Some(message) => return Ok((peer, message)),
                None => tracing::debug!(%peer, "dropped a malformed message"),
            }
        }
    }
}

pub struct Senders {
    pub blocks: Sender<Block>,
    pub forwards: Sender<Forward>,
    pub shares: Sender<SignatureShare>,
    pub approvals: Sender<Approval>,
    pub requests: Sender<Envelope<Request>>,
    pub responses: Sender<Envelope<Response>>,
}

pub struct Receivers {
    pub blocks: Receiver<Block>,
    pub forwards: Receiver<Forward>,
    pub shares: Receiver<SignatureShare>,
    pub approvals: Receiver<Approval>,
    pub requests: Receiver<Envelope<Request>>,
    pub responses: Receiver<Envelope<Response>>,
    pub simplex: SimplexChannels,
}

/// Simplex blocks a peer for a message of another epoch, so each epoch has its own subchannels.
pub struct SimplexChannels {
    votes: MuxHandle<RawSender>,
    certificates: MuxHandle<RawSender>,
    resolver: MuxHandle<RawSender>,
    blocker: lookup::Oracle<PeerKey>,
}

pub struct EpochChannels {
    pub epoch: u64,
    pub votes: EpochChannel,
    pub certificates: EpochChannel,
    pub resolver: EpochChannel,
    pub blocker: lookup::Oracle<PeerKey>,
}

impl SimplexChannels {
    /// Starts to queue the messages of `epoch`.
    pub async fn open_epoch(&mut self, epoch: u64) -> Result<EpochChannels, ConsensusError> {
        let to_error = |_| ConsensusError::TaskStopped("network");
        Ok(EpochChannels {
            epoch,
            votes: self.votes.register(epoch).await.map_err(to_error)?,
            certificates: self.certificates.register(epoch).await.map_err(to_error)?,
            resolver: self.resolver.register(epoch).await.map_err(to_error)?,
            blocker: self.blocker.clone(),
        })
    }
}

/// Starts to listen. The returned [`Connections`] have no peers yet.
pub fn start_network(
    context: Context,
    config: &Config,
) -> Result<(Senders, Receivers, Connections), ConsensusError> {
    // The library panics if it cannot bind, so a probe reports the usual causes as an error.
    std::net::TcpListener::bind(config.listen_address)
        .map_err(|source| ConsensusError::Listen { address: config.listen_address, source })?;
    let private_key = derive_private_key(&*config.keystore);
    let handshake = Sake {
        signer: private_key.clone(),
        // Both sides confirm fresh session keys, so wall-clock skew need not break connections.
        synchrony_bound: MAX_CLOCK_SKEW,
        max_handshake_age: MAX_CLOCK_SKEW,
        version: sake::Version::V1,
    };
    let mut network_config = lookup::Config::local(
        Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1),
        &Digest::compute("consensus/network/1", config.network_id).0,
        config.listen_address,
        NZUsize!(MAX_TRACKED_NODE_COUNT),
        MAX_MESSAGE_BYTES,
        NZUsize!(256),
    );
    network_config.bypass_ip_check = true;
    network_config.tracked_peer_sets = NZUsize!(1);
    network_config.dial_frequency = Duration::from_millis(40);
    network_config.dial_timeout = Duration::from_secs(5);
    network_config.peer_connection_cooldown = Duration::from_millis(250);
    network_config.allowed_handshake_rate_per_ip = Quota::per_second(NZU32!(128));
    network_config.ping_frequency = Duration::from_secs(2);
    network_config.block_duration = Duration::from_secs(10);
    let mux_context = context.child("mux");
    let context = NetworkContext { inner: context, clock: PacedClock::new(), storage: () };
    let (mut network, oracle) = lookup::Network::new(context, network_config);

    // The burst size also bounds each channel's receive queue.
    let mut register = |channel, burst_size: u32| {
        let burst_size = NonZeroU32::new(burst_size).expect("burst_size is positive");
        network.register(channel, Quota::per_second(NZU32!(1000)).allow_burst(burst_size))
    };
    let start_muxer = |label, (sender, receiver)| {
        let (muxer, handle) = Muxer::new(mux_context.child(label), sender, receiver);
        muxer.start();
        handle
    };
    let simplex = SimplexChannels {
        votes: start_muxer("votes", register(0, 128)),
        certificates: start_muxer("certificates", register(1, 128)),
        resolver: start_muxer("resolver", register(2, 64)),
        blocker: oracle.clone(),
    };
    let blocks = wrap_channel(register(3, 8), false);
    let forwards = wrap_channel(register(4, 32), false);
    let shares = wrap_channel(register(5, 128), true);
    let requests = wrap_channel(register(6, 32), true);
    let responses = wrap_channel(register(7, 8), false);
    let approvals = wrap_channel(register(8, 8), true);
    network.start();
    let senders = Senders {
        blocks: blocks.0,
        forwards: forwards.0,
        shares: shares.0,
        approvals: approvals.0,
        requests: requests.0,
        responses: responses.0,
    };
    let receivers = Receivers {
        blocks: blocks.1,
        forwards: forwards.1,
        shares: shares.1,
        approvals: approvals.1,
        requests: requests.1,
        responses: responses.1,
        simplex,
    };
    Ok((
        senders,
        receivers,
        Connections::new(oracle, private_key.public_key(), config.peers.clone()),
    ))
}

fn wrap_channel<M>(
    (sender, receiver): (RawSender, RawReceiver),
    is_priority: bool,
) -> (Sender<M>, Receiver<M>) {
    (
        Sender { inner: sender, is_priority, message_type: PhantomData },
        Receiver { inner: receiver, message_type: PhantomData },
    )
}
