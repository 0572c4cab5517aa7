//! Networks on loopback, in which one node sends more than another reads.

use commonware_consensus::simplex::max_payload_size;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_cryptography::sha256;
use commonware_p2p::authenticated::MAX_PAYLOAD_OVERHEAD;
use commonware_p2p::utils::mux::prefixed;
use commonware_runtime::Runner as _;
use commonware_runtime::tokio::{Config as RuntimeConfig, Runner};
use futures::FutureExt;
use tokio::task::unconstrained;

use super::*;
use crate::block::{Block, MAX_SENT_BYTES};
use crate::config::create_test_configs;
use crate::peer::list_peer_keys;
use crate::{MAX_BLOCK_ENTRIES, MAX_NODE_COUNT};

/// Keeps a sender within the rate limit.
const SEND_INTERVAL: Duration = Duration::from_millis(2);

struct TestNode {
    key: PeerKey,
    senders: Senders,
    receivers: Receivers,
    /// Epoch 0 carries only the markers of [`flush_messages`].
    epochs: [EpochChannels; 2],
    connections: Connections,
}

fn run_with_nodes(test: impl AsyncFnOnce([TestNode; 3])) {
    let directory = tempfile::tempdir().unwrap();
    let runner = Runner::new(RuntimeConfig::new().with_storage_directory(directory.path()));
    runner.start(|context| async move {
        let mut configs = create_test_configs(0..3);
        let mut peers = configs[0].peers.clone();
        let ip = std::net::Ipv4Addr::from(0x7f40_0000 | std::process::id());
        for (config, peer) in configs.iter_mut().zip(&mut peers) {
            config.listen_address =
                std::net::TcpListener::bind((ip, 0)).unwrap().local_addr().unwrap();
            peer.address = config.listen_address.to_string();
        }
        let mut nodes = Vec::new();
        for (config, key) in configs.iter().zip(list_peer_keys(&peers)) {
            let context = context.child("node").with_attribute("index", nodes.len());
            let (senders, mut receivers, connections) = start_network(context, config).unwrap();
            connections.update(|sets| sets.ordering = peers.clone());
            let simplex = &mut receivers.simplex;
            let epochs =
                [simplex.open_epoch(0).await.unwrap(), simplex.open_epoch(1).await.unwrap()];
            nodes.push(TestNode { key, senders, receivers, epochs, connections });
        }
        let Ok([mut first, mut second, mut third]) = <[_; 3]>::try_from(nodes) else {
            unreachable!()
        };
        flush_messages(&mut second, &mut first).await;
        flush_messages(&mut third, &mut first).await;
        tokio::time::timeout(Duration::from_mins(3), test([first, second, third])).await.unwrap();
    });
}

/// Returns once `receiver` has read from the connection all that `sender` has sent so far.
async fn flush_messages(sender: &mut TestNode, receiver: &mut TestNode) {
    let marker = rand_core::Rng::next_u64(&mut commonware_utils::sys_rng()).to_le_bytes();
    loop {
        sender.epochs[0].resolver.0.send(
            Recipients::One(receiver.key.clone()),
            marker.to_vec(),
            false,
        );
        while let Ok(message) =
            tokio::time::timeout(10 * SEND_INTERVAL, receiver.epochs[0].resolver.1.recv()).await
        {
            if message.unwrap().1.as_ref() == marker {
                return;
            }
        }
    }
}

async fn send_votes(sender: &mut TestNode, receiver: &mut TestNode, count: usize, length: usize) {
    for _ in 0..count {
        sender.epochs[1].votes.0.send(
            Recipients::One(receiver.key.clone()),
            vec![7; length],
            false,
        );
        tokio::time::sleep(SEND_INTERVAL).await;
    }
    flush_messages(sender, receiver).await;
}

fn create_largest_block() -> Proposal {
    let entries = vec![vec![7; MAX_SENT_BYTES / MAX_BLOCK_ENTRIES].into(); MAX_BLOCK_ENTRIES];
    Block { entries, key_message: vec![7; 8192].into(), ..Block::create_genesis(Digest([0; 32])) }
        .into()
}

#[test]
fn unread_epoch_holds_one_budget_of_a_peer_and_the_votes_of_others() {
    run_with_nodes(async |[mut receiver, mut flooder, mut honest]| {
        let max_count = Channel::Votes.get_limits().queued_message_count.get() as usize;
        // Later rounds show that reading, although the votes are kept, frees the budget.
        let mut kept_votes = Vec::new();
        for length in [200, 100, 0] {
            send_votes(&mut flooder, &mut receiver, 8, 1 << 20).await;
            send_votes(&mut flooder, &mut receiver, max_count + 50, length).await;
            send_votes(&mut honest, &mut receiver, 1, 100).await;
            let mut lengths = Vec::new();
            while let (peer, vote) = receiver.epochs[1].votes.1.recv().await.unwrap()
                && peer != honest.key
            {
                lengths.push(vote.len());
                kept_votes.push(vote);
            }
            assert_eq!(lengths, vec![length; max_count]);
        }
    });
}

#[test]
fn end_of_a_connection_is_reported_with_its_peer() {
    run_with_nodes(async |[mut observer, peer, _other]| {
        peer.connections.update(|sets| sets.ordering.clear());
        assert_eq!(observer.receivers.disconnections.recv().await, Some(peer.key));
    });
}

#[test]
fn unread_blocks_of_a_peer_are_bounded_by_their_bytes() {
    run_with_nodes(async |[mut receiver, mut flooder, _]| {
        for _ in 0..6 {
            flooder.senders.blocks.send(&receiver.key, &create_largest_block());
            flush_messages(&mut flooder, &mut receiver).await;
        }
        let blocks = &mut receiver.receivers.blocks;
        assert_eq!(
            std::iter::from_fn(|| unconstrained(blocks.receive()).now_or_never()).count(),
            3
        );
    });
}

#[test]
fn messages_for_a_peer_wait_only_within_its_budget() {
    run_with_nodes(async |[mut receiver, mut sender, _]| {
        // These buffers stand for blocks that a slow peer has yet to read.
        let buffer = Bytes::from(vec![0; Channel::Blocks.get_limits().message_bytes]);
        let budgets = &sender.senders.blocks.budgets;
        let charge = || budgets.charge_buffer(&receiver.key, Channel::Blocks, buffer.clone());
        let mut unsent: Vec<_> = std::iter::from_fn(charge).take(100).collect();
        for is_delivered in [false, true] {
            sender.senders.blocks.send(&receiver.key, &create_largest_block());
            flush_messages(&mut sender, &mut receiver).await;
            let received = unconstrained(receiver.receivers.blocks.receive()).now_or_never();
            assert_eq!(received.is_some(), is_delivered);
            unsent.pop();
        }
    });
}

#[test]
fn largest_simplex_message_is_a_control_message() {
    let payload_bytes = max_payload_size::<Scheme, sha256::Digest>(MAX_NODE_COUNT as u32);
    assert!(prefixed(payload_bytes) + MAX_PAYLOAD_OVERHEAD as usize <= MAX_CONTROL_MESSAGE_BYTES);
}

#[test]
fn one_address_or_subnet_cannot_occupy_every_handshake_slot() {
    let config = &create_test_configs(0..1)[0];
    let config = configure_network(config, create_upgrader(derive_private_key(&*config.keystore)));
    let count_slots = |quota: Quota| {
        let refill_count = config.handshake_timeout.div_duration_f64(quota.replenish_interval());
        quota.burst_size().get() + refill_count as u32
    };
    let slot_count = config.max_concurrent_handshakes.get();
    assert!(count_slots(config.allowed_handshake_rate_per_ip) <= slot_count / 4);
    assert!(count_slots(config.allowed_handshake_rate_per_subnet) < slot_count);
}
