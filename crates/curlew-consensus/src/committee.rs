//! The ledger nodes of an epoch, their keys and their leader schedule.

use commonware_consensus::simplex::elector::RoundRobin;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_utils::ordered::Set;
use curlew_crypto::Digest;
use curlew_ordering::LeaderSchedule;

use crate::handover::Handover;
use crate::peer::{PeerKey, derive_private_key, find_own_index, list_peer_keys};
use crate::{Config, Peer};

/// The nodes that order the blocks of one epoch. A node's index is its index in `peers`.
pub struct ValidatorSet {
    pub epoch: u64,
    /// What started the epoch, or `None` in epoch 0.
    pub handover: Option<Handover>,
    pub peers: Vec<Peer>,
    pub keys: Vec<PeerKey>,
    /// `None` if this node only follows the epoch.
    pub own_index: Option<usize>,
    pub scheme: Scheme,
    leaders: LeaderSchedule,
}

impl AsRef<LeaderSchedule> for ValidatorSet {
    fn as_ref(&self) -> &LeaderSchedule {
        &self.leaders
    }
}

impl ValidatorSet {
    /// Creates the committee that `handover` names, or that of the genesis.
    pub fn new(config: &Config, handover: Option<Handover>) -> Self {
        let (epoch, peers) = match &handover {
            Some(Handover { start, .. }) => (start.epoch, start.peers.clone()),
            None => (0, config.peers.clone()),
        };
        let keys = list_peer_keys(&peers);
        let sorted_keys = Set::from_iter_dedup(keys.iter().cloned());
        let namespace = Digest::compute("consensus/votes", config.network_id);
        let private_key = derive_private_key(&*config.keystore);
        let scheme = Scheme::signer(&namespace.0, sorted_keys.clone(), private_key)
            .unwrap_or_else(|| Scheme::verifier(&namespace.0, sorted_keys.clone()));
        let own_index = find_own_index(&peers, &*config.keystore);
        // Simplex numbers the nodes in the order of their keys.
        let mut node_indices = Vec::from_iter(0..keys.len());
        node_indices.sort_by_key(|&index| &keys[index]);
        let leaders = LeaderSchedule { epoch, node_indices, own_index };
        Self { epoch, handover, peers, keys, own_index, scheme, leaders }
    }

    /// Returns Simplex's equivalent of [`LeaderSchedule`].
    pub fn get_elector_config() -> RoundRobin {
        RoundRobin::default()
    }

    pub fn node_count(&self) -> usize {
        self.keys.len()
    }

    pub fn fault_tolerance(&self) -> usize {
        curlew_beacon::get_fault_tolerance(self.node_count())
    }

    pub fn quorum(&self) -> usize {
        self.leaders.quorum()
    }

    pub fn iter_other_keys(&self) -> impl Iterator<Item = &PeerKey> {
        let keys = self.keys.iter().enumerate();
        keys.filter(|(index, _)| Some(*index) != self.own_index).map(|(_, key)| key)
    }

    pub fn find_index(&self, key: &PeerKey) -> Option<usize> {
        self.keys.iter().position(|candidate| candidate == key)
    }

    /// Returns the index of the node that Simplex calls `participant`.
    pub fn find_participant_index(&self, participant: usize) -> Option<usize> {
        self.leaders.node_indices.get(participant).copied()
    }

    pub fn get_leader_index(&self, view: u64) -> usize {
        self.leaders.get_leader_index(view)
    }
}

#[cfg(test)]
mod tests {
    use commonware_consensus::simplex::elector::{Config as _, Elector as _, RoundRobinElector};
    use commonware_consensus::types::{Epoch, Round, View};

    use super::*;
    use crate::config::create_test_configs;

    #[test]
    fn leader_schedule_agrees_with_the_elector_of_simplex() {
        let mut committee = ValidatorSet::new(&create_test_configs(0..7)[0], None);
        let participants = Set::from_iter_dedup(committee.keys.iter().cloned());
        let elector: RoundRobinElector<Scheme> =
            ValidatorSet::get_elector_config().build(&participants);
        for (epoch, view) in (0..9).flat_map(|epoch| (1..30).map(move |view| (epoch, view))) {
            committee.leaders.epoch = epoch;
            let expected = elector.elect(Round::new(Epoch::new(epoch), View::new(view)), ());
            let actual = &committee.keys[committee.get_leader_index(view)];
            assert_eq!(
                Some(actual),
                participants.get(expected.into()),
                "epoch {epoch}, view {view}"
            );
        }
    }
}
