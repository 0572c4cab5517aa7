//! Distributed generation of the beacon key, with the chain as the broadcast channel. No I/O.
//!
//! Each proposer puts its dealing in its block, and lists the dealers whose share it has verified.
//! The key combines the first f + 1 dealings that one quorum has approved in full. One of those
//! dealers is honest, so the key is secret. No step has a timeout or publishes a share. Then f + 1
//! nodes attest the key.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_beacon::{BeaconKey, BeaconKeyCertificate, KeyAttestation, get_fault_tolerance};
use serde::{Deserialize, Serialize};

use super::threshold::{Dealing, Sharing, ThresholdKey};
use super::transcript::Transcript;
use crate::node::BeaconSetup;
use crate::peer::find_own_index;
use crate::{Config, Peer, codec};

/// The content of a block's key message.
#[derive(Default, Serialize, Deserialize)]
pub struct Contribution {
    dealing: Option<Dealing>,
    /// Bit `i` is set if dealer `i` sent the proposer a valid share.
    approved_dealers: u32,
    attestation: Option<KeyAttestation>,
}

pub struct KeyGeneration {
    config: Config,
    /// `None` for a node that joins in a later epoch.
    own_index: Option<usize>,
    own: Contribution,
    transcript: Transcript,
    selection: Option<(Sharing, BeaconKey)>,
    attestations: BTreeMap<usize, KeyAttestation>,
}

impl KeyGeneration {
    pub fn new(config: Config) -> Self {
        let own_index = find_own_index(&config.peers, &*config.keystore);
        // Nodes may reach a genesis peer at different addresses, but their snapshots must be equal.
        let receivers = config.peers.iter().map(|p| Peer { address: String::new(), ..p.clone() });
        let transcript = Transcript::new(0, receivers.collect());
        let dealing = own_index.map(|index| transcript.sharing.deal_random_secret(&config, index));
        let own = Contribution { dealing, ..Default::default() };
        Self { config, own_index, own, transcript, selection: None, attestations: BTreeMap::new() }
    }

    /// Returns the key message for this node's next block.
    pub fn get_message(&self) -> Bytes {
        codec::encode(&self.own).into()
    }

    /// Applies the key message of the finalized block at `height`.
    pub fn handle_message(
        &mut self,
        height: u64,
        proposer_id: u16,
        message: &[u8],
    ) -> Option<(BeaconSetup, Sharing)> {
        let proposer = self.config.peers.iter().position(|peer| peer.id == proposer_id)?;
        let contribution: Contribution = codec::decode(message)?;
        let Some((sharing, key)) = &self.selection else {
            self.handle_dealing(proposer, contribution);
            return None;
        };
        let attestation = contribution.attestation.filter(|attestation| {
            attestation.signer == self.config.peers[proposer].identity
                && attestation.is_valid(self.config.network_id, key)
        })?;
        self.attestations.insert(proposer, attestation);
        (self.attestations.len() > get_fault_tolerance(self.config.peers.len())).then(|| {
            let attestations = self.attestations.values().cloned().collect();
            let certificate = BeaconKeyCertificate { key: *key, attestations };
            (BeaconSetup { height_offset: height, certificate }, sharing.clone())
        })
    }

    fn handle_dealing(&mut self, proposer: usize, contribution: Contribution) {
        // An approval refers to the one dealing of that dealer in an earlier block.
        self.transcript.add_approval(proposer, contribution.approved_dealers);
        if let Some(dealing) = contribution.dealing
            && !self.transcript.has_dealing(proposer)
        {
            self.own.approved_dealers |=
                self.transcript.add_dealing(&self.config, proposer, dealing);
            self.own.dealing.take_if(|_| Some(proposer) == self.own_index);
        }
        let dealer_count = get_fault_tolerance(self.config.peers.len()) + 1;
        if let Some(sharing) = self.transcript.select(dealer_count) {
            let key = ThresholdKey::combine(&self.config, &sharing).get_group_key();
            let attestation =
                KeyAttestation::sign(&*self.config.keystore, self.config.network_id, &key);
            self.own = Contribution { attestation: Some(attestation), ..Default::default() };
            self.selection = Some((sharing, key));
        }
    }
}

#[cfg(test)]
mod tests {
    use curlew_beacon::{compute_signed_message, interpolate_signature};
    use curlew_crypto::Digest;

    use super::*;
    use crate::config::create_test_configs;

    const NETWORK_ID: Digest = Digest([1; 32]);

    fn create_nodes() -> Vec<KeyGeneration> {
        create_test_configs(0..7).into_iter().map(KeyGeneration::new).collect()
    }

    /// Lets `proposers` take turns, and returns the setup with each node's key.
    fn generate_key(
        nodes: &mut [KeyGeneration],
        proposers: &[usize],
    ) -> (BeaconSetup, Vec<ThresholdKey>) {
        for (height, &proposer) in (1..50).zip(proposers.iter().cycle()) {
            let message = nodes[proposer].get_message();
            let setups: Vec<_> = nodes
                .iter_mut()
                .filter_map(|n| n.handle_message(height, proposer as u16, &message))
                .collect();
            if let Some((setup, sharing)) = setups.first() {
                assert_eq!(
                    setups.iter().filter(|s| s.0.certificate == setup.certificate).count(),
                    7
                );
                let combine = |n: &KeyGeneration| ThresholdKey::combine(&n.config, sharing);
                return (setup.clone(), nodes.iter().map(combine).collect());
            }
        }
        panic!("key generation did not finish");
    }

    fn can_sign(
        nodes: &[KeyGeneration],
        setup: &BeaconSetup,
        keys: &[ThresholdKey],
        signers: &[usize],
    ) -> bool {
        let identities: Vec<_> = nodes[0].config.peers.iter().map(|peer| peer.identity).collect();
        let verifier = setup.certificate.verify(NETWORK_ID, &identities).unwrap();
        let message = compute_signed_message(&NETWORK_ID, 1, &Digest([2; 32]));
        let shares: Vec<_> = signers.iter().filter_map(|&i| keys[i].sign(&message)).collect();
        assert!(shares.iter().all(|(index, share)| keys[0].verify_share(*index, &message, share)));
        verifier.verify(1, &Digest([2; 32]), &interpolate_signature(&shares).unwrap()).is_ok()
    }

    #[test]
    fn absent_nodes_recover_their_shares_and_f_shares_do_not_sign() {
        let mut nodes = create_nodes();
        let (setup, keys) = generate_key(&mut nodes, &[0, 1, 2, 3, 4]);
        assert!(can_sign(&nodes, &setup, &keys, &[0, 1, 2]));
        assert!(can_sign(&nodes, &setup, &keys, &[4, 5, 6]));
        assert!(!can_sign(&nodes, &setup, &keys, &[5, 6]));
    }

    #[test]
    fn dealers_that_cheat_different_nodes_leave_enough_honest_signers() {
        let mut nodes = create_nodes();
        // Each dealing alone gets a quorum's approval, but only node 6 of the honest ones has both.
        for (dealer, victims) in [(0, [2, 3]), (1, [4, 5])] {
            let dealing = nodes[dealer].own.dealing.as_mut().unwrap();
            victims.into_iter().for_each(|victim| dealing.corrupt_share(victim));
        }
        let (setup, keys) = generate_key(&mut nodes, &[0, 1, 2, 3, 4, 5, 6]);
        assert!(can_sign(&nodes, &setup, &keys, &[2, 3, 4, 5, 6]));
    }

    /// A dealer that could reuse honest shares could cancel them without knowing its own secret.
    #[test]
    fn dealing_copied_from_another_dealer_gets_no_approval() {
        let mut nodes = create_nodes();
        let message = nodes[0].get_message();
        for node in &mut nodes {
            for (height, proposer) in [(1, 1), (2, 0)] {
                assert!(node.handle_message(height, proposer, &message).is_none());
            }
            assert_eq!(node.own.approved_dealers, 1 << 0);
        }
    }

    #[test]
    fn approvals_by_byzantine_nodes_alone_select_nothing() {
        let mut nodes = create_nodes();
        for proposer in [0, 1, 2, 3, 4, 5, 6, 0, 1] {
            let dealing = nodes[proposer].own.dealing.clone();
            let approved_dealers = if proposer < 2 { u32::MAX } else { 0 };
            let message =
                codec::encode(&Contribution { dealing, approved_dealers, attestation: None });
            assert!(nodes[6].handle_message(1, proposer as u16, &message).is_none());
            assert!(nodes[6].handle_message(1, proposer as u16, b"malformed").is_none());
        }
        assert!(nodes[6].selection.is_none());
    }
}
