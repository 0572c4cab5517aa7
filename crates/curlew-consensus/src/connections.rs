//! Which nodes this node dials and accepts.

use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Address, AddressableManager as _};
use commonware_utils::ordered::Map;
use parking_lot::Mutex;

use crate::network::{Dials, PeerActivity};
use crate::peer::{PeerKey, decode_peer_key, validate_address};
use crate::{MAX_NODE_COUNT, Peer};

/// Two disjoint epochs and this node.
pub const MAX_TRACKED_NODE_COUNT: usize = 2 * MAX_NODE_COUNT + 1;

/// The reasons to be connected to a node, in descending order of priority.
#[derive(Clone, Default, PartialEq)]
pub struct PeerSets {
    /// The committee of the latest known epoch.
    pub ordering: Vec<Peer>,
    /// The configured nodes, while this node is behind.
    pub bootstrap: Vec<Peer>,
    /// The nodes of the last executed block's epoch, and those that are about to take over.
    pub execution: Vec<Peer>,
}

struct State {
    oracle: lookup::Oracle<PeerKey>,
    sets: PeerSets,
    /// The network accepts only ascending numbers for its peer sets.
    revision: u64,
    keys: Vec<PeerKey>,
}

pub struct Connections {
    own_key: PeerKey,
    genesis_peers: Vec<Peer>,
    dials: Dials,
    pub activity: PeerActivity,
    state: Mutex<State>,
}

impl Connections {
    pub fn new(
        oracle: lookup::Oracle<PeerKey>,
        own_key: PeerKey,
        genesis_peers: Vec<Peer>,
        dials: Dials,
        activity: PeerActivity,
    ) -> Self {
        let state = State { oracle, sets: PeerSets::default(), revision: 0, keys: Vec::new() };
        Self { own_key, genesis_peers, dials, activity, state: Mutex::new(state) }
    }

    /// Applies `change`, and disconnects every node that is then in no set.
    pub fn update(&self, change: impl FnOnce(&mut PeerSets)) {
        let state = &mut *self.state.lock();
        let previous_sets = state.sets.clone();
        change(&mut state.sets);
        if state.sets == previous_sets {
            return;
        }
        let PeerSets { ordering, bootstrap, execution } = &state.sets;
        let mut addresses: Vec<(PeerKey, &str)> = Vec::new();
        for peer in ordering.iter().chain(bootstrap).chain(execution) {
            if let Some(key) = decode_peer_key(&peer.consensus_key)
                && let Some(address) = self.resolve_address(peer)
                && key != self.own_key
                && addresses.iter().all(|(other_key, _)| *other_key != key)
            {
                addresses.push((key, address));
            }
        }
        addresses.truncate(MAX_TRACKED_NODE_COUNT - 1);
        state.keys = addresses.iter().map(|(key, _)| key.clone()).collect();
        let aliases = self.dials.set_peers(&self.own_key, addresses).into_iter();
        let aliases = aliases.map(|(key, alias)| (key, Address::Symmetric(alias)));
        state.oracle.track(state.revision, Map::from_iter_dedup(aliases));
        state.revision += 1;
    }

    fn resolve_address<'a>(&'a self, peer: &'a Peer) -> Option<&'a str> {
        let mut genesis_peers = self.genesis_peers.iter();
        let source = genesis_peers.find(|other| other.id == peer.id && peer.address.is_empty());
        let address = &source.unwrap_or(peer).address;
        validate_address(address)
            .map(|()| address.as_str())
            .inspect_err(|error| {
                tracing::warn!(peer_id = peer.id, error, "cannot connect to a node")
            })
            .ok()
    }

    /// Returns the keys of all other nodes in the sets, whether or not they are reachable.
    pub fn list_keys(&self) -> Vec<PeerKey> {
        self.state.lock().keys.clone()
    }
}
