//! Auditors receive only the blocks that concern them.

use std::collections::BTreeSet;

use curlew_follower::{FIRST_HEIGHT, Follower};
use curlew_messages::confirmation::{Confirmation, hash_block};
use curlew_messages::genesis::FirmId;
use curlew_messages::message::{FeedItem, Message, Outbox};
use curlew_messages::{NodeId, codec};
use curlew_sim::{Config, Fault, FeedBehaviour, Simulation};

use crate::support::*;

fn create_config() -> Config {
    Config { auditor_counts: vec![12; 7], ..Config::new(0, 7) }
}

fn run_payments(simulation: &mut Simulation, count: usize, interval_ms: u64) {
    for _ in 0..count {
        submit_payment(simulation, MEMBER);
        simulation.run_for(interval_ms);
    }
}

#[test]
fn undrawn_auditor_receives_one_block_a_second() {
    let mut simulation = start_simulation(create_config());
    run_payments(&mut simulation, 1, 2000);
    let first_index = simulation.blocks().len();
    let frames = capture_frames(&mut simulation, true, |_| true);
    run_payments(&mut simulation, 20, 200);
    assert!(simulation.blocks().len() - first_index >= 40, "each payment takes 2 blocks or more");
    let (mut drawn, mut deliveries) = (BTreeSet::new(), BTreeSet::new());
    for (_, recipient, frame) in frames.take() {
        match codec::decode(&frame).unwrap() {
            Message::Deal(_) => drawn.insert(recipient),
            Message::Block(FeedItem { height, .. })
            | Message::Confirmation(Confirmation { height, .. }) => {
                deliveries.insert((recipient, height))
            }
            _ => false,
        };
    }
    let auditors = simulation.fixture().network.auditors().map(NodeId::Auditor);
    let undrawn = Vec::from_iter(auditors.filter(|auditor| !drawn.contains(auditor)));
    assert!(!undrawn.is_empty());
    for auditor in undrawn {
        let block_count = deliveries.range((auditor, 0)..(auditor, u64::MAX)).count();
        assert!((3..=5).contains(&block_count), "{auditor:?} received {block_count} blocks");
    }
    assert_clean(simulation);
}

#[test]
fn block_is_skipped_only_when_an_honest_node_has_omitted_it() {
    let mut simulation = Simulation::new(Config::new(0, 7));
    simulation.run_for(3000);
    let mut follower =
        Follower::new(simulation.fixture().network.clone(), 0, FIRST_HEIGHT).with_sparse_feed();
    let policy = simulation.policies()[0].encode();
    let mut send = |firm, message| {
        for message in [message, Message::Policy { version: 1, content: &policy }] {
            follower.handle_message(0, FirmId(firm), message, &mut Outbox::default());
        }
        follower.poll_block().map(|followed| followed.block.result.header.height)
    };
    send(0, Message::BeaconKey(simulation.fixture().beacon.certificate()));
    let (block, height, omitted_count) = (&simulation.blocks()[2], 3, 2);
    let (result, signature) = (&block.stored_result[..], block.signature);
    let item =
        FeedItem { height, omitted_count, latest_height: 3, result, signature, records: vec![] };
    assert_eq!(send(0, Message::Block(item)), None);
    let digest = hash_block(result, &signature);
    let confirm =
        |omitted_count| Message::Confirmation(Confirmation { height, omitted_count, digest });
    // Two of the 7 nodes may lie, and a third has omitted only block 2.
    for (firm, omitted_count, expected) in
        [(1, 2, None), (1, 2, None), (2, 1, None), (3, 2, Some(3))]
    {
        assert_eq!(send(firm, confirm(omitted_count)), expected);
    }
}

/// Checks that each of 30 payments reaches all 7 of its holders.
fn assert_no_lane_is_missed(mut simulation: Simulation) {
    simulation.run_for(2000);
    run_payments(&mut simulation, 30, 200);
    simulation.run_for(1000);
    // Silent leaders can delay a block until two payments share a batch.
    assert_eq!(simulation.batches().values().map(|it| it.batch.size()).sum::<usize>(), 30);
    for (&batch, truth) in simulation.batches() {
        for index in 0..truth.batch.size() {
            assert_eq!(simulation.list_storing_auditors(batch, index).len(), 7, "batch {batch}");
        }
    }
    assert_clean(simulation);
}

#[test]
fn byzantine_ledger_nodes_hide_no_lane_from_its_auditors() {
    for behaviour in [FeedBehaviour::Silent, FeedBehaviour::Skipping] {
        let faulty_ledger_nodes = [3, 4].map(|index| (FirmId(index), behaviour)).into();
        assert_no_lane_is_missed(start_simulation(Config {
            faulty_ledger_nodes,
            ..create_config()
        }));
    }
}

#[test]
fn auditor_that_hears_too_few_nodes_follows_every_block() {
    let mut simulation = start_simulation(create_config());
    simulation.run_for(2000);
    let auditors = Vec::from_iter(simulation.fixture().network.auditors().take(12));
    let unheard = list_ledger_nodes(&simulation)[2..].to_vec();
    let nodes = auditors.iter().copied().map(NodeId::Auditor).collect();
    simulation.begin_fault(Fault::OneWayPartition(unheard, nodes));
    run_payments(&mut simulation, 70, 500);
    let expected = simulation.blocks().len() as u64;
    simulation.run_for(200);
    for auditor in auditors {
        assert!(simulation.get_auditor(auditor).unwrap().height() >= expected);
    }
}
