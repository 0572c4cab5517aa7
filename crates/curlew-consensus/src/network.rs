//! Authenticated, encrypted connections between ledger nodes.

mod activity;
mod budget;
mod channel;
mod context;
mod delay;
mod dialing;
mod inactivity;
mod ingress;
#[cfg(test)]
mod tests;

use std::marker::PhantomData;
use std::time::Duration;

use bytes::Bytes;
use commonware_cryptography::{ChaCha20Poly1305, Signer as _, ed25519};
use commonware_p2p::authenticated::lookup;
use commonware_p2p::utils::mux::{MuxHandle, Muxer, SubReceiver, SubSender};
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use commonware_runtime::telemetry::metrics::MetricsExt as _;
use commonware_runtime::tokio::Context;
use commonware_runtime::{Quota, Supervisor as _};
use commonware_stream::Upgrader;
use commonware_stream::cups::{self, Cups};
use commonware_stream::sake::{self, Sake};
use commonware_utils::{NZU32, NZUsize};
use curlew_crypto::Digest;
use curlew_ordering::Forward;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

pub use self::activity::PeerActivity;
use self::budget::Budgets;
use self::channel::{Channel, MAX_CONTROL_MESSAGE_BYTES, MAX_MESSAGE_BYTES};
use self::context::NetworkContext;
pub use self::dialing::Dials;
use self::ingress::{ChargingUpgrader, CopyingReceiver};
use crate::connections::{Connections, MAX_TRACKED_NODE_COUNT};
use crate::context::PacedClock;
use crate::messages::{Approval, Envelope, Proposal, Request, Response, SignatureShare};
use crate::peer::{PeerKey, derive_private_key};
use crate::{Config, ConsensusError, MAX_NODE_COUNT, codec};

/// Admits any two clocks, such as one that was reset to 1970.
const MAX_CLOCK_SKEW: Duration = Duration::from_hours(1000 * 365 * 24);

pub type EpochSender = SubSender<RawSender>;
type EpochChannel = (EpochSender, CopyingReceiver<SubReceiver<PeerKey>>);
type RawSender = lookup::Sender<PeerKey, NetworkContext>;
type RawReceiver = lookup::Receiver<PeerKey>;

/// Sends messages of one type. Delivery is best effort and never blocks.
pub struct Sender<M> {
    inner: RawSender,
    channel: Channel,
    budgets: Budgets,
    message_type: PhantomData<fn(M)>,
}

impl<M: Serialize> Sender<M> {
    pub fn send(&self, peer: &PeerKey, message: &M) {
        self.send_to_each(std::slice::from_ref(peer), message);
    }

    /// Skips each of `peers` that has left its budget of earlier messages unread.
    pub fn send_to_each(&self, peers: &[PeerKey], message: &M) {
        let encoding = Bytes::from(codec::encode(message));
        for peer in peers {
            if let Some(buffer) = self.budgets.charge_buffer(peer, self.channel, encoding.clone()) {
                self.transmit(Recipients::One(peer.clone()), buffer);
            }
        }
    }

    /// Sends a control message to every other connected node. For one so small, the library's
    /// limit on the number of queued messages is budget enough.
    pub fn broadcast(&self, message: &M) {
        let encoding = codec::encode(message);
        assert!(encoding.len() <= MAX_CONTROL_MESSAGE_BYTES, "use send_to_each for this message");
        self.transmit(Recipients::All, encoding.into());
    }

    fn transmit(&self, recipients: Recipients<PeerKey>, buffer: Bytes) {
        let is_priority = self.channel.get_limits().message_bytes == MAX_CONTROL_MESSAGE_BYTES;
        self.inner.clone().send(recipients, buffer, is_priority);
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
    pub blocks: Sender<Proposal>,
    pub forwards: Sender<Forward>,
    pub shares: Sender<SignatureShare>,
    pub approvals: Sender<Approval>,
    pub requests: Sender<Envelope<Request>>,
    pub responses: Sender<Envelope<Response>>,
}

pub struct Receivers {
    pub blocks: Receiver<Proposal>,
    pub forwards: Receiver<Forward>,
    pub shares: Receiver<SignatureShare>,
    pub approvals: Receiver<Approval>,
    pub requests: Receiver<Envelope<Request>>,
    pub responses: Receiver<Envelope<Response>>,
    pub simplex: SimplexChannels,
    /// The peers whose connections have ended. A full queue drops further ones.
    pub disconnections: mpsc::Receiver<PeerKey>,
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
        let open = async |muxer: &mut MuxHandle<RawSender>| match muxer.register(epoch).await {
            Ok((sender, receiver)) => Ok((sender, CopyingReceiver(receiver))),
            Err(_) => Err(ConsensusError::TaskStopped("network")),
        };
        Ok(EpochChannels {
            epoch,
            votes: open(&mut self.votes).await?,
            certificates: open(&mut self.certificates).await?,
            resolver: open(&mut self.resolver).await?,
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
    let [inbound_budgets, outbound_budgets] = [
        context.counter("dropped_inbound", "Messages from a peer that exceeded its budget"),
        context.counter("dropped_outbound", "Messages for a peer that exceeded its budget"),
    ]
    .map(Budgets::new);
    let inner = create_upgrader(private_key.clone());
    let (sender, disconnections) = mpsc::channel(MAX_TRACKED_NODE_COUNT);
    let (dials, activity) = (Dials::default(), PeerActivity::default());
    let network_config = configure_network(
        config,
        ChargingUpgrader {
            inner,
            budgets: inbound_budgets,
            dials: dials.clone(),
            activity: activity.clone(),
            disconnections: sender,
            added_delay: config.added_delay,
        },
    );
    let mux_context = context.child("mux");
    let extension = dials.clone();
    let context = NetworkContext { inner: context, clock: PacedClock::new(), extension };
    let (mut network, oracle) = lookup::Network::new(context, network_config);

    let mut register = |channel: Channel| {
        let burst_size = channel.get_limits().queued_message_count;
        let quota = Quota::per_second(NZU32!(1000)).allow_burst(burst_size);
        (channel, network.register(channel as u64, quota))
    };
    let start_muxer = |label, (_, (sender, receiver))| {
        let (muxer, handle) = Muxer::new(mux_context.child(label), sender, receiver);
        muxer.start();
        handle
    };
    let simplex = SimplexChannels {
        votes: start_muxer("votes", register(Channel::Votes)),
        certificates: start_muxer("certificates", register(Channel::Certificates)),
        resolver: start_muxer("resolver", register(Channel::Resolver)),
        blocker: oracle.clone(),
    };
    let blocks = wrap_channel(register(Channel::Blocks), &outbound_budgets);
    let forwards = wrap_channel(register(Channel::Forwards), &outbound_budgets);
    let shares = wrap_channel(register(Channel::Shares), &outbound_budgets);
    let requests = wrap_channel(register(Channel::Requests), &outbound_budgets);
    let responses = wrap_channel(register(Channel::Responses), &outbound_budgets);
    let approvals = wrap_channel(register(Channel::Approvals), &outbound_budgets);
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
        disconnections,
    };
    Ok((
        senders,
        receivers,
        Connections::new(oracle, private_key.public_key(), config.peers.clone(), dials, activity),
    ))
}

fn create_upgrader(signer: ed25519::PrivateKey) -> impl Upgrader<PublicKey = PeerKey> {
    let handshake = Sake {
        signer,
        // Both sides confirm fresh session keys, so wall-clock skew need not break connections.
        synchrony_bound: MAX_CLOCK_SKEW,
        max_handshake_age: MAX_CLOCK_SKEW,
        version: sake::Version::V1,
    };
    Cups::<_, ChaCha20Poly1305>::new(handshake, cups::Version::V1)
}

/// The library's recommended settings are for an open network of many nodes. Each departure from
/// them follows from a closed one in which every node's vote is needed within a second.
fn configure_network<U: Upgrader>(config: &Config, upgrader: U) -> lookup::Config<U> {
    let recommended = lookup::Config::recommended(
        upgrader,
        &Digest::compute("consensus/network/4", config.network_id).0,
        config.listen_address,
        NZUsize!(MAX_TRACKED_NODE_COUNT),
        MAX_MESSAGE_BYTES as u32,
        NZUsize!(256),
    );
    lookup::Config {
        allow_private_ips: true,
        // Peers are admitted by key. Behind NAT or a DNS name, their source address is unknown.
        bypass_ip_check: true,
        // All nodes may share one address. Within the handshake timeout, one address then occupies
        // at most 112 of the 512 handshake slots, and one subnet 384.
        allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(16))
            .allow_burst(NZU32!(MAX_NODE_COUNT as u32)),
        max_concurrent_handshakes: NZU32!(curlew_transport::get_handshake_limit() as u32),
        // `Connections` merges the epochs into one set, and a node outside it is disconnected.
        tracked_peer_sets: NZUsize!(1),
        dial_frequency: Duration::from_millis(5),
        // A dial lasts until its peer is reachable. The handshake has its own timeout.
        dial_timeout: Duration::from_hours(1),
        peer_connection_cooldown: dialing::CONNECTION_COOLDOWN,
        ping_frequency: inactivity::PING_INTERVAL,
        // A blocked node counts as one of the f faults, also after its operator has repaired it.
        block_duration: Duration::from_secs(10),
        ..recommended
    }
}

fn wrap_channel<M>(
    (channel, (sender, receiver)): (Channel, (RawSender, RawReceiver)),
    budgets: &Budgets,
) -> (Sender<M>, Receiver<M>) {
    (
        Sender { inner: sender, channel, budgets: budgets.clone(), message_type: PhantomData },
        Receiver { inner: receiver, message_type: PhantomData },
    )
}
