//! A follower that is far behind, on a slow link or with slow sources.

use std::collections::VecDeque;

use curlew_follower::{FIRST_HEIGHT, Follower};
use curlew_messages::message::{FeedItem, Message, Outbox};
use curlew_messages::{FirmId, NodeId, codec};
use curlew_sim::{Config, Simulation};

use crate::support::*;

const BACKLOG_COUNT: u64 = 1500;

/// Lets a follower download [`BACKLOG_COUNT`] blocks from 7 ledger nodes, each of which queues all at once. The link
/// delivers a block every `link_interval_ms`, and a node one every `get_interval_ms(firm)`. The policy takes
/// `policy_delay_ms`. Returns the duration in milliseconds and the number of delivered blocks.
fn download_backlog(
    simulation: &Simulation,
    link_interval_ms: u64,
    get_interval_ms: fn(u8) -> u64,
    policy_delay_ms: u64,
) -> (u64, u64) {
    let mut follower = Follower::new(simulation.fixture().network.clone(), 6, FIRST_HEIGHT);
    let (outbox, policy) = (&mut Outbox::default(), simulation.policies()[0].encode());
    follower.load_beacon_key(simulation.fixture().beacon.certificate());
    (0..7).for_each(|firm| follower.handle_connection(FirmId(firm), true, outbox));
    let mut queues: [(u64, VecDeque<u64>); 7] = Default::default();
    let (mut height, mut delivered_count, mut last_firm) = (0, 0, 0);
    for now_ms in 0..600_000 {
        for (peer, frame) in outbox.take() {
            if let (NodeId::Ledger(firm), Ok(Message::Subscribe(Some(it)))) =
                (peer, codec::decode(&frame))
            {
                queues[usize::from(firm.0)].1.extend(it.next_height..=BACKLOG_COUNT);
            }
        }
        let mut firms = (1..=7).map(|offset| (last_firm + offset) % 7);
        let is_due = |&firm: &u8| {
            let (due_ms, queue) = &queues[usize::from(firm)];
            now_ms % link_interval_ms == 0 && now_ms >= *due_ms && !queue.is_empty()
        };
        if let Some(firm) = firms.find(is_due) {
            let (due_ms, queue) = &mut queues[usize::from(firm)];
            let height = queue.pop_front().unwrap();
            let stored = &simulation.blocks()[height as usize - 1];
            let block = Message::Block(FeedItem {
                height,
                omitted_count: 0,
                latest_height: BACKLOG_COUNT,
                result: &stored.stored_result,
                signature: stored.signature,
                records: Vec::new(),
            });
            follower.handle_message(now_ms, FirmId(firm), block, outbox);
            (*due_ms, last_firm) = (now_ms + get_interval_ms(firm), firm);
            delivered_count += 1;
        }
        if now_ms % 100 == 0 {
            let reply = Message::Policy { version: 1, content: &policy };
            if now_ms >= policy_delay_ms {
                follower.handle_message(now_ms, FirmId(6), reply, outbox);
            }
            follower.handle_timeout(now_ms, outbox);
        }
        for peer in follower.poll_aborted_connections() {
            let NodeId::Ledger(firm) = peer else { unreachable!() };
            queues[usize::from(firm.0)].1.clear();
            for is_connected in [false, true] {
                follower.handle_connection(firm, is_connected, outbox);
            }
        }
        while let Some(followed) = follower.poll_block() {
            height = followed.block.result.header.height;
        }
        if height == BACKLOG_COUNT {
            return (now_ms, delivered_count);
        }
    }
    panic!("the follower has reached only height {height}");
}

#[test]
fn backlog_crosses_a_slow_link_once_and_slow_sources_delay_it_by_seconds() {
    let mut simulation = start_simulation(Config::new(0, 7));
    while (simulation.blocks().len() as u64) < BACKLOG_COUNT {
        simulation.run_for(60_000);
    }
    // The second policy arrives when the follower's queue has long been full.
    for policy_delay_ms in [0, 60_000] {
        let (_, delivered_count) = download_backlog(&simulation, 20, |_| 0, policy_delay_ms);
        assert!(10 * delivered_count <= 12 * BACKLOG_COUNT, "{delivered_count} blocks");
    }
    let (duration_ms, _) =
        download_backlog(&simulation, 1, |firm| if firm < 3 { 100 } else { 0 }, 0);
    assert!(duration_ms < 5000, "{duration_ms} ms");
}
