//! The versions of the roster that a follower holds.

use std::sync::Arc;

use curlew_messages::Network;
use curlew_messages::message::Message;
use curlew_messages::roster::{RosterChange, RosterId};

pub(crate) struct RosterTracker {
    /// It is ahead of the blocks while a node that started with a stored roster replays them.
    latest: Arc<Network>,
    /// The version that was requested last.
    cached: Arc<Network>,
}

impl RosterTracker {
    pub(crate) fn new(network: Arc<Network>) -> Self {
        Self { latest: network.clone(), cached: network }
    }

    pub(crate) fn latest(&self) -> &Arc<Network> {
        &self.latest
    }

    /// Returns the request for the changes that lead to `needed`, unless they are here.
    pub(crate) fn create_request(&self, needed: RosterId) -> Option<Message<'static>> {
        let known_version = self.latest.roster_id().version;
        (known_version < needed.version)
            .then_some(Message::GetRoster { known_version, version: needed.version })
    }

    /// Applies a reply if it answers the request for `needed`. Returns `false` if it is forged.
    pub(crate) fn apply_reply(
        &mut self,
        needed: RosterId,
        known_version: u32,
        changes: &[RosterChange],
    ) -> bool {
        let version = u64::from(known_version) + changes.len() as u64;
        if (known_version, version) != (self.latest.roster_id().version, needed.version.into()) {
            return true;
        }
        let network = self.latest.verify_changes(changes, needed);
        network.map(|network| self.latest = Arc::new(network)).is_some()
    }

    /// Returns the network at exactly the roster `id`, unless changes are missing.
    pub(crate) fn get_network(&mut self, id: RosterId) -> Option<Arc<Network>> {
        if self.latest.roster_id() == id {
            self.cached = self.latest.clone();
        } else if self.cached.roster_id() != id {
            self.cached = Arc::new(self.latest.to_version(id.version)?);
        }
        (self.cached.roster_id() == id).then(|| self.cached.clone())
    }
}
