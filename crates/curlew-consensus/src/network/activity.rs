//! Which peers have just connected, and when each was last heard.

use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::broadcast;

use crate::connections::MAX_TRACKED_NODE_COUNT;
use crate::peer::PeerKey;

#[derive(Clone)]
pub struct PeerActivity {
    /// When the last frame of each connected peer arrived.
    frame_times: Arc<Mutex<HashMap<PeerKey, Instant>>>,
    connections: broadcast::Sender<PeerKey>,
}

impl Default for PeerActivity {
    fn default() -> Self {
        let connections = broadcast::Sender::new(MAX_TRACKED_NODE_COUNT);
        Self { frame_times: Arc::default(), connections }
    }
}

impl PeerActivity {
    pub(super) fn record_connection(&self, peer: &PeerKey) {
        self.frame_times.lock().insert(peer.clone(), Instant::now());
        let _ = self.connections.send(peer.clone());
    }

    pub(super) fn record_frame(&self, peer: &PeerKey) {
        self.frame_times.lock().get_mut(peer).into_iter().for_each(|it| *it = Instant::now());
    }

    pub(super) fn record_disconnection(&self, peer: &PeerKey) {
        self.frame_times.lock().remove(peer);
    }

    /// Returns when the last frame of `peer` arrived, unless it is disconnected.
    pub fn get_frame_time(&self, peer: &PeerKey) -> Option<Instant> {
        self.frame_times.lock().get(peer).copied()
    }

    /// Yields the peer of each later connection, once that takes messages.
    pub fn subscribe_to_connections(&self) -> broadcast::Receiver<PeerKey> {
        self.connections.subscribe()
    }
}
