use std::ops::Range;

use curlew_beacon::{BeaconVerifier, compute_signed_message, interpolate_signature};

use super::*;
use crate::block::Block;
use crate::config::create_test_configs;

const RESULT: Digest = Digest([2; 32]);

/// Nodes by id, each with the current key and its state of a resharing.
struct Fixture {
    configs: Vec<Config>,
    keys: Vec<ThresholdKey>,
    nodes: Vec<Resharing>,
}

impl Fixture {
    /// Shares a key among the nodes `0..dealer_count`, and starts to reshare it to `receiver_ids`.
    fn new(dealer_count: u16, receiver_ids: Range<u16>) -> Self {
        let configs = create_test_configs(0..dealer_count.max(receiver_ids.end));
        let peers = configs[0].peers[..dealer_count.into()].to_vec();
        let mut sharing = Transcript::new(0, peers).sharing;
        sharing.dealings.insert(0, sharing.deal_random_secret(&configs[0], 0));
        let keys: Vec<_> = configs.iter().map(|c| ThresholdKey::combine(c, &sharing)).collect();
        let transcript = Transcript::new(10, create_test_configs(receiver_ids).remove(0).peers);
        let start = |(c, key): (&Config, _)| Resharing::new(c.clone(), key, transcript.clone());
        Self { nodes: configs.iter().zip(&keys).map(start).collect(), configs, keys }
    }

    /// Finalizes `message`, and returns the new sharing if that completes it.
    fn finalize(&mut self, proposer: usize, message: &[u8]) -> Option<Sharing> {
        let nodes = self.nodes.iter_mut().zip(&self.keys);
        let outcomes: Vec<_> = nodes.map(|(n, k)| n.handle_message(k, proposer, message)).collect();
        assert!(outcomes.iter().all(|o| codec::encode(o) == codec::encode(&outcomes[0])));
        outcomes.into_iter().next().flatten()
    }

    /// Gives `proposers` three turns each, and returns each node's new key.
    fn run(&mut self, proposers: &[usize], approvers: &[usize]) -> Option<Vec<ThresholdKey>> {
        let sharing = proposers.repeat(3).into_iter().find_map(|proposer| {
            let approvals = approvers.iter().filter_map(|&id| self.nodes[id].create_approval());
            let message = self.nodes[proposer].create_message(approvals);
            self.finalize(proposer, &message)
        })?;
        Some(self.configs.iter().map(|config| ThresholdKey::combine(config, &sharing)).collect())
    }

    /// Returns whether the shares of `signers` give a signature under the original group key.
    fn can_sign<'a>(&self, signers: impl IntoIterator<Item = &'a ThresholdKey>) -> bool {
        let network_id = self.configs[0].network_id;
        let message = compute_signed_message(&network_id, 1, &RESULT);
        let shares: Vec<_> = signers.into_iter().filter_map(|key| key.sign(&message)).collect();
        let verifier = BeaconVerifier::new(network_id, &self.keys[0].get_group_key()).unwrap();
        verifier.verify(1, &RESULT, &interpolate_signature(&shares).unwrap()).is_ok()
    }
}

#[test]
fn group_key_stays_and_the_threshold_follows_the_new_nodes() {
    for (dealer_count, receiver_ids, threshold) in [(4, 2..9, 3), (7, 3..7, 2), (1, 1..5, 2)] {
        let mut fixture = Fixture::new(dealer_count, receiver_ids.clone());
        let receivers: Vec<_> = receiver_ids.map(usize::from).collect();
        let keys = fixture.run(&Vec::from_iter(0..dealer_count.into()), &receivers).unwrap();
        assert_eq!(keys[0].get_group_key(), fixture.keys[0].get_group_key());
        assert!(keys[0].sign(&RESULT).is_none(), "the leaver has no share");
        assert!(fixture.can_sign(keys.iter().rev().take(threshold)));
        assert!(!fixture.can_sign(keys.iter().rev().take(threshold - 1)));
    }
}

#[test]
fn old_shares_do_not_combine_with_new_shares() {
    let mut fixture = Fixture::new(7, 0..7);
    let keys = fixture.run(&[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4]).unwrap();
    assert!(fixture.can_sign(&keys[4..]), "absent receivers recover their shares");
    assert!(!fixture.can_sign([&fixture.keys[0], &keys[1], &keys[2]]));
    assert!(!fixture.can_sign([&fixture.keys[0], &fixture.keys[1], &keys[2]]));
}

#[test]
fn next_nodes_take_over_only_with_a_quorum_of_them() {
    let mut fixture = Fixture::new(4, 4..11);
    assert!(fixture.run(&[0, 1, 2, 3], &[4, 5, 6, 7]).is_none());
    assert!(fixture.run(&[0], &[8]).is_some());
}

#[test]
fn dealers_that_cheat_different_receivers_leave_enough_honest_signers() {
    let mut fixture = Fixture::new(7, 0..7);
    for (dealer, victims) in [(0, [2, 3]), (1, [4, 5])] {
        let (_, dealing) = fixture.nodes[dealer].own_dealing.as_mut().unwrap();
        victims.into_iter().for_each(|victim| dealing.corrupt_share(victim));
    }
    let ids = Vec::from_iter(0..7);
    let keys = fixture.run(&ids, &ids).unwrap();
    assert!(fixture.can_sign(&keys[2..]));
}

#[test]
fn dealing_of_another_secret_or_another_request_is_ignored() {
    let mut fixture = Fixture::new(4, 0..4);
    let sharing = fixture.nodes[0].transcript.sharing.clone();
    let get_dealing = |id: usize| fixture.nodes[id].own_dealing.clone().unwrap().1;
    let random_dealing = sharing.deal_random_secret(&fixture.configs[0], 0);
    for (start_height, dealing, is_accepted) in [
        (10, random_dealing, false),
        (10, get_dealing(1), false),
        (9, get_dealing(0), false),
        (10, get_dealing(0), true),
    ] {
        let message = ResharingMessage { start_height, dealing: Some(dealing), approvals: vec![] };
        fixture.finalize(0, &codec::encode(&message));
        assert_eq!(fixture.nodes[1].transcript.has_dealing(0), is_accepted);
    }
}

#[test]
fn proposer_cannot_forge_approvals() {
    let mut fixture = Fixture::new(4, 0..4);
    assert!(fixture.run(&[0, 1], &[]).is_none());
    let approval = fixture.nodes[0].create_approval().unwrap();
    let approvals = (0..5).map(|receiver| Approval { receiver, ..approval.clone() }).collect();
    let message = ResharingMessage { start_height: 10, dealing: None, approvals };
    assert!(fixture.finalize(0, &codec::encode(&message)).is_none());
    assert!(fixture.run(&[0], &[1]).is_none());
    assert!(fixture.run(&[0], &[2]).is_some());
}

#[test]
fn largest_message_fits_in_a_block() {
    let mut fixture = Fixture::new(MAX_NODE_COUNT as u16, 0..MAX_NODE_COUNT as u16);
    fixture.finalize(31, &fixture.nodes[31].create_message([]));
    let approvals = fixture.nodes.iter().map(|node| node.create_approval().unwrap());
    let key_message = fixture.nodes[0].create_message(approvals);
    assert_eq!(codec::decode::<ResharingMessage>(&key_message).unwrap().approvals.len(), 32);
    assert!(Block { key_message, ..Block::create_genesis(RESULT) }.is_within_limits());
}
