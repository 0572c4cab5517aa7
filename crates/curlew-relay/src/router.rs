//! Keeps a tunnel to each auditor without a connection, and selects the path of each frame.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::{Keystore, PublicKey};
use curlew_messages::message::{MAX_CONTROL_FRAME_BYTES, Outbox};
use curlew_messages::relay::{Envelope, Packet, TunnelEvent};
use curlew_messages::{AuditorId, Network, NodeId};
use curlew_transport::{MAX_FRAME_BYTES, TunnelFactory};
use tracing::debug;

use crate::inbound::InboundTunnel;
use crate::outbound::OutboundTunnel;
use crate::retransmission::{Retransmitter, decode_fragment_id};
use crate::route::{Route, has_queue_space};
use crate::{MAX_ENVELOPE_BYTES, Path, decode_envelope, may_carry_frame, may_share_tunnel};

/// How long a call of [`Router::start_duplication`] lasts.
const DUPLICATION_PERIOD_MS: u64 = 10_000;

/// The tunnels of one auditor or gateway process.
pub struct Router {
    network: Arc<Network>,
    own_node: NodeId,
    factory: TunnelFactory,
    /// The auditors and ledger nodes that have a connection.
    connected: BTreeSet<NodeId>,
    /// The peers that need a tunnel.
    routes: BTreeMap<AuditorId, Route>,
    inbound: BTreeMap<Path, InboundTunnel>,
    retransmitters: BTreeMap<AuditorId, Retransmitter>,
    opened_count: u64,
    events: Vec<TunnelEvent>,
    outbox: Outbox,
}

fn get_current_key(network: &Network, node: NodeId) -> Option<PublicKey> {
    network.get_public_key(node).filter(|_| network.is_current(node))
}

impl Router {
    /// Creates the router of `node`, without connections, at time 0.
    pub fn new(network: Arc<Network>, node: NodeId, keystore: Arc<dyn Keystore>) -> Self {
        let mut router = Self {
            factory: TunnelFactory::new(keystore, network.id(), MAX_ENVELOPE_BYTES),
            network,
            own_node: node,
            connected: BTreeSet::new(),
            routes: BTreeMap::new(),
            inbound: BTreeMap::new(),
            retransmitters: BTreeMap::new(),
            opened_count: 0,
            events: Vec::new(),
            outbox: Outbox::default(),
        };
        router.network.auditors().for_each(|peer| router.add_route(0, peer));
        router
    }

    /// Follows the roster of `network`. The tunnels of a retired or replaced key end.
    pub fn update_roster(&mut self, now_ms: u64, network: &Arc<Network>) {
        if network.roster_id().version <= self.network.roster_id().version {
            return;
        }
        let previous = std::mem::replace(&mut self.network, network.clone());
        let is_changed = |peer| get_current_key(&previous, peer) != get_current_key(network, peer);
        self.inbound.retain(|path, _| !is_changed(path.peer));
        for peer in previous.auditors().filter(|&peer| is_changed(NodeId::Auditor(peer))) {
            self.close_tunnel(
                now_ms,
                peer,
                &io::Error::other("the peer's key has left the roster"),
            );
            self.routes.remove(&peer);
            self.retransmitters.remove(&peer);
        }
        network.auditors().for_each(|peer| self.add_route(now_ms, peer));
    }

    /// Handles the start or the end of a connection.
    pub fn handle_connection(&mut self, now_ms: u64, node: NodeId, is_connected: bool) {
        if is_connected && matches!(node, NodeId::Auditor(_) | NodeId::Ledger(_)) {
            self.connected.insert(node);
            if let NodeId::Auditor(peer) = node
                && let Some(retransmitter) = self.retransmitters.get(&peer)
            {
                retransmitter.list_frames().for_each(|frame| self.outbox.send_frame(node, frame));
            }
            // The next frames wait for the acknowledgement.
            if let NodeId::Auditor(peer) = node
                && let Some(Route { tunnel: Some(tunnel), .. }) = self.routes.get_mut(&peer)
            {
                tunnel.send_heartbeat(now_ms, &mut self.outbox);
            }
        } else if self.connected.remove(&node) {
            self.inbound.retain(|path, _| path.relay != node);
            let relays = self
                .routes
                .iter()
                .filter_map(|(&peer, route)| Some((peer, route.tunnel.as_ref()?.path.relay)));
            for (peer, _) in Vec::from_iter(relays.filter(|&(_, relay)| relay == node)) {
                self.close_tunnel(now_ms, peer, &io::ErrorKind::NotConnected.into());
            }
            if let NodeId::Auditor(peer) = node {
                self.add_route(now_ms, peer);
            }
        }
    }

    /// Handles `frame` from a connection if it is a relayed packet, and returns whether it is one. The
    /// fragment of a job is only acknowledged.
    pub fn handle_frame(&mut self, now_ms: u64, relay: NodeId, frame: &[u8]) -> bool {
        if let (NodeId::Auditor(peer), Some(id)) = (relay, decode_fragment_id(frame)) {
            self.retransmitters.entry(peer).or_default().record_received(now_ms, id);
        }
        let Some(Envelope { is_forwarded: true, peer, packet }) = decode_envelope(frame) else {
            return false;
        };
        let is_valid = self.connected.contains(&relay)
            && peer != self.own_node
            && may_share_tunnel(peer, self.own_node);
        if let Some(peer_key) = get_current_key(&self.network, peer).filter(|_| is_valid) {
            self.handle_packet(now_ms, Path { peer, relay }, peer_key, packet);
        }
        true
    }

    /// Removes and returns the events, in order.
    pub fn poll_events(&mut self) -> Vec<TunnelEvent> {
        std::mem::take(&mut self.events)
    }

    /// Whether a frame for `recipient` takes its connection at once.
    pub fn is_direct(&self, recipient: NodeId) -> bool {
        let NodeId::Auditor(peer) = recipient else { return true };
        self.routes.get(&peer).is_none_or(|route| {
            !route.is_established() || !route.is_relaying && self.connected.contains(&recipient)
        })
    }

    /// Sends `frame` on the connection to `recipient`, or else through its tunnel. It can be lost, unless
    /// it is the fragment of a job and some path returns in time.
    pub fn send_frame(&mut self, now_ms: u64, recipient: NodeId, frame: Bytes) {
        let is_retained = self.retain_fragment(now_ms, recipient, &frame);
        let is_direct = self.is_direct(recipient) || !may_carry_frame(self.own_node, &frame);
        let (NodeId::Auditor(peer), false) = (recipient, is_direct) else {
            return self.outbox.send_frame(recipient, frame);
        };
        let get_total_bytes = || self.routes.values().map(|route| route.queued_bytes).sum();
        if is_retained && self.connected.contains(&recipient) {
            self.outbox.send_frame(recipient, frame);
        } else if !is_retained && has_queue_space(self.routes[&peer].queued_bytes, get_total_bytes)
        {
            self.routes.entry(peer).and_modify(|route| route.queue_frame(frame));
        }
    }

    /// The part of [`Self::send_frame`] that keeps the fragment of a job for retransmission. Returns whether
    /// `frame` is kept.
    pub fn retain_fragment(&mut self, now_ms: u64, recipient: NodeId, frame: &Bytes) -> bool {
        let (NodeId::Auditor(peer), Some(id)) = (recipient, decode_fragment_id(frame)) else {
            return false;
        };
        let byte_count = self.retransmitters.get(&peer).map_or(0, |it| it.byte_count);
        let has_space = has_queue_space(byte_count, || {
            self.retransmitters.values().map(|it| it.byte_count).sum()
        });
        if has_space {
            self.retransmitters.entry(peer).or_default().record_sent(now_ms, id, frame.clone());
        }
        has_space
    }

    /// Opens a tunnel to `peer` beside its connection, which then gets a copy of each unacknowledged fragment.
    pub fn start_duplication(&mut self, now_ms: u64, peer: AuditorId) {
        self.add_route(now_ms, peer);
        let end_ms = now_ms + DUPLICATION_PERIOD_MS;
        self.routes.entry(peer).and_modify(|route| route.duplication_end_ms = end_ms);
    }

    /// Runs the timers, and returns the frames for the connections. Call it after each round of input,
    /// and at [`Self::poll_timeout`].
    pub fn poll_frames(&mut self, now_ms: u64) -> Vec<(NodeId, Bytes)> {
        self.retransmit_fragments(now_ms);
        let Self { connected, outbox, .. } = self;
        self.inbound.retain(|&path, tunnel| {
            tunnel.send_reply(now_ms, path, outbox);
            now_ms < tunnel.expiry_ms
        });
        // A duplicate must not share a connection with the messages to the other peers.
        let duplicating = self.routes.iter().filter(|(_, route)| now_ms < route.duplication_end_ms);
        let avoided = Vec::from_iter(duplicating.map(|(&peer, _)| NodeId::Auditor(peer)));
        let mut failures = Vec::new();
        self.routes.retain(|&peer, route| {
            let is_connected = connected.contains(&NodeId::Auditor(peer));
            route.flush_queue(now_ms, is_connected, outbox);
            if is_connected && !route.is_relaying && now_ms >= route.duplication_end_ms {
                self.events.extend(route.is_established().then_some(TunnelEvent::Closed(peer)));
                return false;
            }
            if let Some(tunnel) = &mut route.tunnel {
                failures.extend(tunnel.handle_timeout(now_ms, outbox).err().map(|it| (peer, it)));
            } else if now_ms >= route.poll_timeout() {
                let relays = connected.iter().filter(|it| !(is_connected && avoided.contains(it)));
                route.send_probe(now_ms, (self.own_node, peer), relays.copied(), outbox);
            }
            true
        });
        failures.iter().for_each(|(peer, error)| self.close_tunnel(now_ms, *peer, error));
        self.outbox.take()
    }

    /// Returns when to poll the frames and the events if no input arrives.
    pub fn poll_timeout(&self) -> u64 {
        let inbound_times_ms = self.inbound.values().map(InboundTunnel::poll_timeout);
        let times_ms = self.routes.values().map(Route::poll_timeout).chain(inbound_times_ms);
        let times_ms = times_ms.chain(self.retransmitters.iter().map(|(peer, retransmitter)| {
            retransmitter.poll_timeout(self.routes.get(peer).and_then(|it| it.tunnel.as_ref()))
        }));
        times_ms.fold(if self.events.is_empty() { u64::MAX } else { 0 }, u64::min)
    }

    /// The number of auditors that frames reach only through a tunnel.
    pub fn count_relayed_peers(&self) -> usize {
        self.routes.keys().filter(|&&peer| !self.is_direct(NodeId::Auditor(peer))).count()
    }

    /// Sends the acknowledgements and the copies of fragments, and replaces the paths that have stalled.
    fn retransmit_fragments(&mut self, now_ms: u64) {
        let mut retransmitters = std::mem::take(&mut self.retransmitters);
        retransmitters.retain(|&peer, retransmitter| {
            let is_connected = self.connected.contains(&NodeId::Auditor(peer));
            retransmitter.send_acknowledgements(now_ms, (self.own_node, peer), &mut self.outbox);
            if retransmitter.poll_connection_stall(now_ms) && is_connected {
                self.start_duplication(now_ms, peer);
            }
            if let Some(Route { tunnel: Some(tunnel), duplication_end_ms, .. }) =
                self.routes.get_mut(&peer)
                && (!is_connected || now_ms < *duplication_end_ms)
            {
                retransmitter.send_copies(now_ms, tunnel, &mut self.outbox);
                if retransmitter.poll_tunnel_stall(now_ms, tunnel) {
                    self.close_tunnel(now_ms, peer, &io::ErrorKind::TimedOut.into());
                }
            }
            !retransmitter.is_idle()
        });
        self.retransmitters = retransmitters;
    }

    /// Starts the search for a relay. [`Self::poll_frames`] ends it if `peer` needs none.
    fn add_route(&mut self, now_ms: u64, peer: AuditorId) {
        if NodeId::Auditor(peer) != self.own_node && self.network.is_current(NodeId::Auditor(peer))
        {
            self.routes.entry(peer).or_insert_with(|| Route::new(now_ms));
        }
    }

    fn handle_packet(&mut self, now_ms: u64, path: Path, peer_key: PublicKey, packet: Packet<'_>) {
        match (packet, path.peer) {
            // No tunnel leads to a gateway.
            (Packet::Open(..), _) if self.own_node.as_replica().is_some() => {}
            (Packet::Probe, _) => path.send_packet(Packet::ProbeReply, &mut self.outbox),
            (Packet::ProbeReply, NodeId::Auditor(peer))
                if self.routes.get(&peer).is_some_and(|it| it.awaits_probe_reply(path.relay)) =>
            {
                self.open_tunnel(now_ms, peer, path, peer_key);
            }
            (Packet::Open(id, ciphertext), _) => {
                let session = self.factory.accept(peer_key);
                self.inbound.insert(path, InboundTunnel::new(now_ms, id, session));
                self.handle_data(now_ms, path, peer_key, id, ciphertext);
            }
            (Packet::Data(id, ciphertext), _) => {
                self.handle_data(now_ms, path, peer_key, id, ciphertext)
            }
            (Packet::Reply(id, ciphertext), NodeId::Auditor(peer)) => {
                self.handle_reply(now_ms, peer, path, id, Ok(ciphertext))
            }
            (Packet::Acknowledgement(ids), NodeId::Auditor(peer)) => {
                if path.relay == path.peer
                    && let Some(retransmitter) = self.retransmitters.get_mut(&peer)
                {
                    retransmitter.handle_acknowledgement(now_ms, ids);
                }
            }
            (Packet::Reset(id), NodeId::Auditor(peer)) => {
                self.handle_reply(
                    now_ms,
                    peer,
                    path,
                    id,
                    Err(io::ErrorKind::ConnectionReset.into()),
                );
            }
            _ => {}
        }
    }

    /// Opens a tunnel on `path` if its `peer` needs one and has none.
    fn open_tunnel(&mut self, now_ms: u64, peer: AuditorId, path: Path, peer_key: PublicKey) {
        if let Some(route) = self.routes.get_mut(&peer).filter(|it| it.tunnel.is_none()) {
            self.opened_count += 1;
            let (id, session) = (self.opened_count, self.factory.connect(peer_key));
            route.tunnel = Some(OutboundTunnel::open(now_ms, id, path, session, &mut self.outbox));
        }
    }

    fn close_tunnel(&mut self, now_ms: u64, peer: AuditorId, error: &io::Error) {
        if let Some(route) = self.routes.get_mut(&peer).filter(|it| it.tunnel.is_some()) {
            debug!(peer = self.network.get_name(NodeId::Auditor(peer)), %error, "tunnel closed");
            self.events.extend(route.is_established().then_some(TunnelEvent::Closed(peer)));
            route.restart_search(now_ms, &mut self.outbox);
        }
    }

    /// Returns the limit on the next frame on `path`. All tunnels of a member share theirs.
    fn get_max_frame_bytes(&self, path: Path) -> usize {
        let member @ NodeId::Gateway(_) = path.peer.to_identity() else {
            return MAX_CONTROL_FRAME_BYTES;
        };
        let others = self
            .inbound
            .iter()
            .filter(|&(&other, _)| other != path && other.peer.to_identity() == member);
        MAX_FRAME_BYTES
            .saturating_sub(others.map(|(_, tunnel)| tunnel.count_buffered_bytes()).sum())
    }

    fn handle_data(
        &mut self,
        now_ms: u64,
        path: Path,
        peer_key: PublicKey,
        id: u64,
        ciphertext: &[u8],
    ) {
        let max_frame_bytes = self.get_max_frame_bytes(path);
        let Some(tunnel) = self.inbound.get_mut(&path).filter(|tunnel| tunnel.id == id) else {
            return path.send_packet(Packet::Reset(id), &mut self.outbox);
        };
        let was_established = tunnel.is_established();
        let Ok(frames) = tunnel.decrypt_frames(now_ms, ciphertext, max_frame_bytes) else {
            self.inbound.remove(&path);
            return path.send_packet(Packet::Reset(id), &mut self.outbox);
        };
        let frames = frames.into_iter().filter(|frame| may_carry_frame(path.peer, frame));
        self.events.extend(frames.map(|frame| TunnelEvent::Frame(path.peer, frame)));
        // Only an authenticated tunnel displaces the peer's earlier ones, and selects the way back.
        if !was_established && tunnel.is_established() {
            let start_ms = tunnel.start_ms;
            self.inbound.retain(|&other, tunnel| {
                other.peer != path.peer || other == path || tunnel.start_ms > start_ms
            });
            let NodeId::Auditor(peer) = path.peer else { return };
            match self.routes.get_mut(&peer).and_then(|route| route.tunnel.as_mut()) {
                // A peer that has restarted answers with a reset.
                Some(tunnel) => tunnel.send_heartbeat(now_ms, &mut self.outbox),
                None => self.open_tunnel(now_ms, peer, path, peer_key),
            }
        }
    }

    fn handle_reply(
        &mut self,
        now_ms: u64,
        peer: AuditorId,
        path: Path,
        id: u64,
        ciphertext: io::Result<&[u8]>,
    ) {
        let tunnel = self.routes.get_mut(&peer).and_then(|route| route.tunnel.as_mut());
        let Some(tunnel) = tunnel.filter(|it| it.path == path && it.id == id) else { return };
        let was_established = tunnel.is_established();
        match ciphertext.and_then(|it| tunnel.handle_reply(now_ms, it, &mut self.outbox)) {
            Ok(()) if !was_established && tunnel.is_established() => {
                self.events.push(TunnelEvent::Opened(peer));
            }
            Ok(()) => {
                self.retransmitters.entry(peer).and_modify(|it| it.remove_delivered(tunnel));
            }
            Err(error) => self.close_tunnel(now_ms, peer, &error),
        }
    }
}
