//! Gateways combine the ledger nodes' signature shares without a pairing.

use std::ops::Range;

use curlew_beacon::{BeaconShare, BeaconSignature, ShareSigner, SimulatedBeacon};
use curlew_crypto::Digest;
use curlew_follower::Follower;
use curlew_messages::announcement::Announcement;
use curlew_messages::block::{BlockResult, Header};
use curlew_messages::codec::Stored;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::{FeedItem, Message, Outbox};
use curlew_messages::roster::RosterChange;
use curlew_messages::{Network, codec};
use curlew_sim::{Config, FeedBehaviour, Fixture};

use crate::support::*;

/// A follower of 12 or 11 ledger nodes, 7 of which are a quorum.
struct TestFollower {
    beacon: SimulatedBeacon,
    follower: Follower,
}

#[derive(Clone)]
struct TestBlock {
    height: u64,
    result: Vec<u8>,
    signature: BeaconSignature,
}

/// The changes by which the first firm leaves, so that every other node's index shifts.
fn list_departure_changes() -> Vec<RosterChange> {
    use RosterChange::{DrainFirm, RetireAuditor, StartEpoch};
    vec![DrainFirm(FirmId(0)), RetireAuditor(AuditorId(0)), StartEpoch(1)]
}

impl TestFollower {
    fn new(changes: &[RosterChange]) -> Self {
        let Fixture { network, beacon, .. } = Fixture::new(&Config::new(0, 12));
        let follower = Follower::new(network.apply_changes(changes).unwrap().into(), 0, 1);
        let mut test = Self { beacon, follower };
        test.send_message(1, Message::BeaconKey(test.beacon.certificate()));
        test
    }

    fn create_block(&self, height: u64) -> TestBlock {
        self.create_block_with(height, self.follower.network(), 1)
    }

    fn create_block_with(&self, height: u64, network: &Network, next_position: u64) -> TestBlock {
        let header = Header {
            beacon_key_index: 0,
            height,
            policy: None,
            roster: network.roster_id(),
            suspended: Vec::new(),
            previous_maintenance_height: 0,
            next_position,
        };
        let result = BlockResult { header, events: Vec::new() };
        let signature = self.beacon.sign(height, &result.compute_digest());
        TestBlock { height, result: result.to_stored(), signature }
    }

    fn send_message(&mut self, firm: u8, message: Message<'_>) {
        self.follower.handle_message(0, FirmId(firm), message, &mut Outbox::default());
    }

    fn send_share(&mut self, firm: u8, signer: ShareSigner, block: &TestBlock) {
        let point = SimulatedBeacon::derive_share(&block.signature, signer);
        let share = BeaconShare { height: block.height, signer, point };
        self.send_message(
            firm,
            Message::Announcement(Announcement::new(share.divide(), &block.result)),
        );
    }

    /// Sends the shares of `firms` in the epoch of the genesis.
    fn send_shares(&mut self, firms: Range<u8>, block: &TestBlock) {
        firms.for_each(|firm| self.send_share(firm, get_genesis_signer(firm), block));
    }

    fn send_feed_item(&mut self, &TestBlock { height, ref result, signature }: &TestBlock) {
        let item = FeedItem {
            height,
            omitted_count: 0,
            latest_height: height,
            result,
            signature,
            records: vec![],
        };
        self.send_message(11, Message::Block(item));
    }

    fn poll_beacons(&mut self) -> Vec<Digest> {
        std::iter::from_fn(|| Some(self.follower.poll_block()?.block.beacon())).collect()
    }
}

fn get_genesis_signer(firm: u8) -> ShareSigner {
    ShareSigner { epoch: 0, node_count: 12, index: firm.into() }
}

#[test]
fn seventh_share_yields_the_block_and_nothing_yields_a_second_beacon() {
    let mut test = TestFollower::new(&[]);
    let block = test.create_block(1);
    test.send_shares(0..6, &block);
    assert_eq!(test.poll_beacons(), []);
    test.send_shares(6..7, &block);
    assert_eq!(test.poll_beacons(), [block.signature.to_beacon()]);
    test.send_feed_item(&block);
    test.send_shares(0..12, &TestBlock { signature: test.create_block(2).signature, ..block });
    assert_eq!(test.poll_beacons(), []);
}

#[test]
fn one_node_cannot_send_the_shares_of_others() {
    let mut test = TestFollower::new(&[]);
    let block = test.create_block(1);
    (0..12).for_each(|index| test.send_share(0, get_genesis_signer(index), &block));
    assert_eq!(test.poll_beacons(), []);
}

#[test]
fn share_that_names_another_height_result_or_epoch_completes_no_quorum() {
    for case in 0..4 {
        let mut test = TestFollower::new(&[]);
        let (mut block, mut signer) = (test.create_block(1), get_genesis_signer(6));
        test.send_shares(0..6, &block);
        // The seventh point stays on the polynomial of the other 6.
        match case {
            0 => block.height = 2,
            1 => block.result = test.create_block_with(1, test.follower.network(), 2).result,
            2 => signer.epoch = 1,
            _ => signer.node_count = 11,
        }
        test.send_share(6, signer, &block);
        assert_eq!(test.poll_beacons(), [], "case {case}");
    }
}

#[test]
fn result_that_the_quorum_did_not_name_is_ignored() {
    let mut test = TestFollower::new(&[]);
    let (block, signer) = (test.create_block(1), get_genesis_signer(11));
    let point = SimulatedBeacon::derive_share(&block.signature, signer);
    let honest =
        Announcement::new(BeaconShare { height: 1, signer, point }.divide(), &block.result);
    let result = &test.create_block_with(1, test.follower.network(), 2).result;
    test.send_message(11, Message::Announcement(Announcement { result, ..honest }));
    test.send_shares(0..7, &block);
    assert_eq!(test.follower.poll_block().unwrap().block.result.to_stored(), block.result);
}

#[test]
fn indices_come_from_the_recorded_epoch() {
    let mut test = TestFollower::new(&list_departure_changes());
    let block = test.create_block(1);
    test.send_shares(0..12, &block);
    assert_eq!(test.poll_beacons(), []);
    for index in 0..7 {
        test.send_share(index as u8 + 1, ShareSigner { epoch: 1, node_count: 11, index }, &block);
    }
    assert_eq!(test.poll_beacons(), [block.signature.to_beacon()]);
}

#[test]
fn block_waits_for_the_feed_while_the_roster_or_the_epoch_changes() {
    let changes = &list_departure_changes()[..2];
    for known_count in [0, 2] {
        let mut test = TestFollower::new(&changes[..known_count]);
        let network = test.follower.network().apply_changes(&changes[known_count..]).unwrap();
        let block = test.create_block_with(1, &network, 1);
        test.send_shares(0..12, &block);
        assert!(!test.follower.is_synchronized(0), "{known_count} known changes");
        test.send_feed_item(&block);
        assert!(test.follower.is_synchronized(0), "{known_count} known changes");
    }
}

#[test]
fn shares_that_overtake_the_previous_block_wait_for_it() {
    let mut test = TestFollower::new(&[]);
    let blocks = [1, 2].map(|height| test.create_block(height));
    test.send_shares(5..12, &blocks[1]);
    assert_eq!(test.poll_beacons(), []);
    test.send_feed_item(&blocks[0]);
    assert_eq!(test.poll_beacons(), blocks.map(|block| block.signature.to_beacon()));
}

#[test]
fn shares_that_follow_the_feed_in_time_save_the_next_pairing() {
    let mut test = TestFollower::new(&[]);
    let blocks = [1, 2].map(|height| test.create_block(height));
    test.send_feed_item(&blocks[0]);
    test.send_shares(0..7, &blocks[0]);
    test.send_feed_item(&blocks[1]);
    assert_eq!(test.poll_beacons().len(), 1);
    test.send_shares(0..7, &blocks[1]);
    assert_eq!(test.poll_beacons().len(), 1);
}

#[test]
fn gateway_deals_without_the_feed_although_three_ledger_nodes_are_faulty() {
    for behaviour in FeedBehaviour::ALL {
        let faulty_ledger_nodes = [3, 7, 11].map(|index| (FirmId(index), behaviour)).into();
        let mut simulation = start_simulation(Config { faulty_ledger_nodes, ..Config::new(0, 12) });
        // The gateway identifies the senders of wrong shares.
        (0..5).for_each(|_| _ = complete_payment(&mut simulation, MEMBER));
        simulation.set_frame_filter(|_, recipient, frame| match codec::decode(frame) {
            Ok(Message::Block(item)) => {
                let result = BlockResult::from_stored(item.result).unwrap();
                !curlew_messages::announcement::list_recipients(&result).contains(&recipient)
            }
            _ => true,
        });
        let state = complete_payment(&mut simulation, MEMBER);
        assert!(state.get_position().is_some(), "{behaviour:?}: {state:?}");
        deliver_all_frames(&mut simulation);
        assert_clean(simulation);
    }
}
