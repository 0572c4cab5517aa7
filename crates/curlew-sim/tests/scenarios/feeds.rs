//! Followers of Byzantine ledger nodes.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use curlew_auditor::Auditor;
use curlew_follower::{FIRST_HEIGHT, Follower};
use curlew_messages::confirmation::{Confirmation, hash_block};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::{MaintenanceEvent, Motion};
use curlew_messages::message::{FeedItem, Message, Outbox};
use curlew_messages::{NodeId, codec};
use curlew_sim::{Config, Fault, FaultId, FeedBehaviour, Simulation};

use crate::support::*;

fn start_with_three_faulty_nodes(behaviour: FeedBehaviour) -> Simulation {
    let faulty_ledger_nodes = [4, 5, 6].map(|index| (FirmId(index), behaviour)).into();
    start_simulation(Config { faulty_ledger_nodes, ..Config::new(0, 12) })
}

/// Returns the frames with which a ledger node sends the beacon key and block 1.
fn capture_first_frames() -> (Simulation, [Bytes; 2]) {
    let mut simulation = Simulation::new(Config::new(0, 7));
    let frames = capture_frames(&mut simulation, true, |_| true);
    simulation.run_for(3000);
    let find_frame = |predicate: fn(&Message<'_>) -> bool| {
        let frames = frames.borrow();
        let mut matching =
            frames.iter().filter(|(.., frame)| predicate(&codec::decode(frame).unwrap()));
        matching.next().unwrap().2.clone()
    };
    let key = find_frame(|message| matches!(message, Message::BeaconKey(_)));
    let block = find_frame(|message| matches!(message, Message::Block(item) if item.height == 1));
    (simulation, [key, block])
}

#[test]
fn ledger_node_that_forges_a_block_is_ignored_for_a_time() {
    let (simulation, [key, block]) = capture_first_frames();
    let Ok(Message::Block(mut item)) = codec::decode(&block) else { unreachable!() };
    item.signature.0[47] ^= 1;
    let forged = Message::Block(item).to_frame();
    let policy =
        Message::Policy { version: 1, content: &simulation.policies()[0].encode() }.to_frame();
    let [forger, honest] = [0, 1].map(|index| NodeId::Ledger(FirmId(index)));
    for (now_ms, sender, expected_height) in
        [(1000, forger, 0), (1000, honest, 1), (TIMEOUT_MS, forger, 1)]
    {
        let (fixture, id) = (simulation.fixture(), AuditorId(0));
        let keystore = fixture.get_keystore(NodeId::Auditor(id));
        let mut auditor = Auditor::new(fixture.network.clone(), id, keystore, []).unwrap();
        auditor.handle_frame(0, forger, &key);
        auditor.handle_frame(0, forger, &forged);
        auditor.handle_frame(now_ms, sender, &block);
        auditor.handle_frame(now_ms, honest, &policy);
        assert_eq!(auditor.height(), expected_height, "{sender:?} at {now_ms} ms");
    }
}

#[test]
fn readiness_names_a_policy_that_no_ledger_node_sends() {
    let (simulation, frames) = capture_first_frames();
    let (fixture, id, ledger) = (simulation.fixture(), AuditorId(0), NodeId::Ledger(FirmId(0)));
    let keystore = fixture.get_keystore(NodeId::Auditor(id));
    let mut auditor = Auditor::new(fixture.network.clone(), id, keystore, []).unwrap();
    frames.iter().for_each(|frame| auditor.handle_frame(0, ledger, frame));
    let names_policy = |auditor: &mut Auditor, now_ms| {
        auditor.handle_timeout(now_ms);
        auditor.check_readiness(now_ms).is_err_and(|reason| reason.contains("policy"))
    };
    assert!(!names_policy(&mut auditor, 1000));
    assert!(names_policy(&mut auditor, 7000));
    let content = &simulation.policies()[0].encode();
    auditor.handle_frame(7000, ledger, &Message::Policy { version: 1, content }.to_frame());
    assert!(!names_policy(&mut auditor, 7000));
}

#[test]
fn new_policy_reaches_the_followers_as_a_delta_despite_forging_ledger_nodes() {
    let mut simulation = start_with_three_faulty_nodes(FeedBehaviour::Forged);
    let replies = capture_frames(&mut simulation, true, |message| {
        matches!(message, Message::Policy { .. } | Message::PolicyDelta { .. })
    });
    simulation.change_policy();
    simulation.run_for(3000);
    assert!(complete_payment(&mut simulation, MEMBER).get_outcome().is_some());
    let (replies, content_length) = (replies.borrow(), simulation.policies()[1].encode().len());
    assert!(replies.len() >= simulation.network().auditors().count());
    assert!(replies.iter().all(|(.., frame)| frame.len() < content_length / 10));
}

/// A follower of 7 ledger nodes, 2 of which may be Byzantine, and the blocks that it can be sent.
struct ConfirmationFixture {
    simulation: Simulation,
    follower: Follower,
}

impl ConfirmationFixture {
    /// Returns a follower that expects block 2, and whose block 1 was confirmed in time.
    fn new() -> Self {
        let (simulation, [key, _]) = capture_first_frames();
        let follower = Follower::new(simulation.fixture().network.clone(), 0, FIRST_HEIGHT);
        let mut fixture = Self { simulation, follower };
        fixture.send_frame(0, 0, &key);
        let (block, confirmation) = fixture.encode_block(1, false);
        fixture.send_frame(0, 0, &block);
        let content = &fixture.simulation.policies()[0].encode();
        fixture.send_frame(0, 0, &Message::Policy { version: 1, content }.to_frame());
        assert!(fixture.send_frame(0, 1, &confirmation));
        fixture.send_frame(0, 2, &confirmation);
        fixture
    }

    /// Returns the frames of a block and of its confirmation.
    fn encode_block(&self, height: u64, is_forged: bool) -> (Bytes, Bytes) {
        let block = &self.simulation.blocks()[height as usize - 1];
        let (result, mut signature) = (&block.stored_result[..], block.signature);
        signature.0[47] ^= u8::from(is_forged);
        let item = FeedItem {
            height,
            omitted_count: 0,
            latest_height: height,
            result,
            signature,
            records: vec![],
        };
        let digest = hash_block(result, &signature);
        let confirmation = Message::Confirmation(Confirmation { height, omitted_count: 0, digest });
        (Message::Block(item).to_frame(), confirmation.to_frame())
    }

    /// Returns whether the follower yields a block after a confirmation or a later block.
    fn send_frame(&mut self, now_ms: u64, firm: u8, frame: &Bytes) -> bool {
        let message = codec::decode(frame).unwrap();
        let is_policy = matches!(message, Message::Policy { .. });
        self.follower.handle_message(now_ms, FirmId(firm), message, &mut Outbox::default());
        !is_policy && self.follower.poll_block().is_some()
    }

    /// Returns whether the follower yields a block when its timeout ends.
    fn end_timeout(&mut self) -> bool {
        let due_ms = self.follower.poll_block_timeout().expect("a block waits");
        self.follower.handle_block_timeout(due_ms, &mut Outbox::default());
        self.follower.poll_block().is_some()
    }
}

#[test]
fn block_is_applied_at_the_first_confirmation_that_must_be_honest() {
    let mut fixture = ConfirmationFixture::new();
    let (block, confirmation) = fixture.encode_block(2, false);
    assert!(!fixture.send_frame(100, 0, &block));
    assert!(!fixture.send_frame(100, 1, &confirmation));
    assert!(fixture.send_frame(100, 2, &confirmation));
}

#[test]
fn byzantine_ledger_nodes_cannot_confirm_a_forgery() {
    let mut fixture = ConfirmationFixture::new();
    let (forged, confirmation) = fixture.encode_block(2, true);
    assert!(!fixture.send_frame(100, 0, &forged));
    let honest_confirmation = fixture.encode_block(2, false).1;
    for (firm, frame) in [0, 1, 1].map(|firm| (firm, &confirmation)) {
        assert!(!fixture.send_frame(100, firm, frame));
    }
    assert!(!(2..7).any(|firm| fixture.send_frame(100, firm, &honest_confirmation)));
    assert!(!fixture.end_timeout());
    assert!(fixture.send_frame(200, 2, &fixture.encode_block(2, false).0));
}

#[test]
fn missing_confirmations_delay_one_block_only() {
    let mut fixture = ConfirmationFixture::new();
    assert!(!fixture.send_frame(100, 0, &fixture.encode_block(2, false).0));
    assert!(fixture.end_timeout());
    assert!(fixture.send_frame(200, 0, &fixture.encode_block(3, false).0));
}

#[test]
fn idle_follower_waits_for_late_confirmations_until_a_payment_needs_the_block() {
    let mut fixture = ConfirmationFixture::new();
    fixture.follower.set_idle(true);
    assert!(!fixture.send_frame(100, 0, &fixture.encode_block(2, false).0));
    assert_eq!(fixture.follower.poll_block_timeout(), Some(200));
    assert!(fixture.end_timeout());
    assert!(!fixture.send_frame(300, 0, &fixture.encode_block(3, false).0));
    fixture.follower.set_idle(false);
    fixture.follower.handle_block_timeout(300, &mut Outbox::default());
    assert!(fixture.follower.poll_block().is_some());
}

#[test]
fn holder_that_expects_receipts_waits_a_bounded_time_for_confirmations() {
    // The acknowledgements then reach the next block. The timeout of an earlier one would end the wait.
    let mut simulation = start_simulation(Config { max_link_delay_ms: 1, ..Config::new(0, 12) });
    simulation.set_frame_filter(|_, recipient, frame| {
        let is_dropped = matches!(
            codec::decode(frame),
            Ok(Message::Confirmation(_) | Message::Receipts(_) | Message::Acceptance(_))
        );
        !(is_dropped && matches!(recipient, NodeId::Auditor(_)))
    });
    submit_payment(&mut simulation, MEMBER);
    let find_acceptance = |it: &Simulation| {
        let mut results = it.blocks().iter().map(|block| &block.certified.result);
        let result = results.find(|it| it.events.iter().any(|it| it.get_acceptance().is_some()));
        result.map(|it| it.header.height)
    };
    assert!(simulation.run_until(1000, |it| find_acceptance(it).is_some()));
    let height = find_acceptance(&simulation).unwrap();
    let batch = *simulation.batches().keys().next().unwrap();
    let holders = simulation.list_storing_auditors(batch, 0);
    for (duration_ms, expected_count) in [(50, 0), (100, 7)] {
        simulation.run_for(duration_ms);
        let heights = holders.iter().map(|&id| simulation.get_auditor(id).unwrap().height());
        assert_eq!(heights.filter(|&it| it >= height).count(), expected_count);
    }
    assert_clean(simulation);
}

#[test]
fn false_backlog_does_not_stop_a_gateway() {
    assert_always_available(FeedBehaviour::InflatedHeight);
}

#[test]
fn idle_followers_leave_silent_ledger_nodes_in_time() {
    assert_always_available(FeedBehaviour::Silent);
}

/// Checks, over two rotations through all ledger nodes, that the gateway stays ready and that no
/// transaction is refused.
fn assert_always_available(behaviour: FeedBehaviour) {
    let mut simulation = start_with_three_faulty_nodes(behaviour);
    let mut unready_count = 0;
    for tick in 0..1200 {
        if tick % 60 == 0 {
            submit_payment(&mut simulation, MEMBER);
        }
        simulation.run_for(100);
        unready_count += usize::from(!simulation.is_gateway_ready(MEMBER));
    }
    let refused_count = simulation.get_gateway(MEMBER).unwrap().statistics().refused_count;
    assert_eq!((unready_count, refused_count), (0, 0));
    assert_clean(simulation);
}

const BACKLOG_LIAR: NodeId = NodeId::Ledger(FirmId(1));

fn is_block(frame: &Bytes) -> bool {
    matches!(codec::decode(frame), Ok(Message::Block(_)))
}

/// Returns a simulation whose ledger has stalled for 15 s. Every follower has once subscribed to
/// [`BACKLOG_LIAR`], which ignores the end of a subscription.
fn stall_with_backlog_liar() -> (Simulation, FaultId) {
    let faulty_ledger_nodes = [(FirmId(1), FeedBehaviour::InflatedHeight)].into();
    let mut simulation = start_simulation(Config { faulty_ledger_nodes, ..Config::new(0, 12) });
    complete_payment(&mut simulation, MEMBER);
    simulation.run_for(70_000);
    let stall = simulation.begin_fault(Fault::LedgerStall);
    simulation.run_for(15_000);
    (simulation, stall)
}

#[test]
fn false_backlog_after_a_stall_keeps_no_auditor_out_of_a_job() {
    let (mut simulation, stall) = stall_with_backlog_liar();
    simulation.set_frame_delay(|sender, _, frame| {
        match sender != BACKLOG_LIAR && is_block(frame) {
            true => 500,
            false => 0,
        }
    });
    let authors = Rc::new(RefCell::new(BTreeMap::<_, BTreeSet<_>>::new()));
    let recorded = authors.clone();
    simulation.set_post_filter(move |post| {
        recorded.borrow_mut().entry(post.job).or_default().insert(post.auditor);
        true
    });
    let event_count = simulation.list_maintenance_events().count();
    let find_job = |it: &Simulation| {
        it.list_maintenance_events().skip(event_count).find_map(|event| match event {
            MaintenanceEvent::Reshare(job, _) => Some(*job),
            _ => None,
        })
    };
    simulation.approve_motion(&Motion::Refresh);
    simulation.end_fault(stall);
    assert!(simulation.run_until(400, |it| find_job(it).is_some()));
    let job = find_job(&simulation).unwrap();
    simulation.run_for(5000);
    assert_eq!(authors.take().remove(&job), Some(simulation.network().auditors().collect()));
    assert_clean(simulation);
}

#[test]
fn follower_with_two_silent_sources_replaces_one_soon_after_a_false_backlog() {
    let (mut simulation, stall) = stall_with_backlog_liar();
    // Each follower's two current sources send it no further block.
    let mut subscriptions = BTreeSet::new();
    simulation.set_frame_filter(move |sender, recipient, frame| {
        if let Ok(Message::Subscribe(Some(_))) = codec::decode(frame) {
            subscriptions.insert((recipient, sender));
        }
        sender == BACKLOG_LIAR || !is_block(frame) || subscriptions.contains(&(sender, recipient))
    });
    simulation.end_fault(stall);
    simulation.run_for(2000);
    for auditor in simulation.network().auditors() {
        assert!(simulation.is_auditor_ready(auditor), "{auditor:?} is not ready");
    }
    assert!(simulation.is_gateway_ready(MEMBER));
    assert_clean(simulation);
}
