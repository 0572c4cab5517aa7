//! Drives [`curlew_ordering::Scheduler`] with real time and the network.

use std::sync::Arc;
use std::time::Instant;

use curlew_ordering::{Entry, Forward, Recipient, ViewTimeouts};
use tokio::sync::mpsc;

use crate::ConsensusError;
use crate::network::Receiver;
use crate::node::Node;
use crate::node::scheduler::wait_for_change;
use crate::peer::PeerKey;

/// Performs the actions of the state after each change and at each of its deadlines.
pub async fn run_scheduler(node: Arc<Node>) -> Result<(), ConsensusError> {
    let scheduler = &node.scheduler;
    let mut changes = scheduler.changes.subscribe();
    loop {
        let (actions, committee) = {
            let mut state = scheduler.lock();
            (state.poll_actions(Instant::now()), state.committee.clone())
        };
        scheduler.clock.set_slowdown(actions.clock_slowdown);
        if actions.skips_leader {
            scheduler.clock.skip_time(ViewTimeouts::new(node.config.min_block_interval).leader);
        }
        for (recipient, forward) in actions.forwards {
            match recipient {
                Recipient::Node(index) => {
                    node.senders.forwards.send(&committee.keys[index], &forward)
                }
                Recipient::All => node.senders.forwards.broadcast(&forward),
            }
        }
        wait_for_change(&mut changes, actions.wake_time).await;
    }
}

pub async fn receive_forwards(
    node: Arc<Node>,
    mut receiver: Receiver<Forward>,
) -> Result<(), ConsensusError> {
    loop {
        let (peer, Forward { epoch, view, entries }) = receiver.receive().await?;
        let entries: Vec<_> = entries.into_iter().map(Entry::new).collect();
        node.scheduler.update_in_epoch(epoch, |state| {
            if let Some(origin) = state.committee.find_index(&peer) {
                state.handle_forward(origin, view, entries);
            }
        });
    }
}

pub async fn receive_disconnections(
    node: Arc<Node>,
    mut peers: mpsc::Receiver<PeerKey>,
) -> Result<(), ConsensusError> {
    while let Some(peer) = peers.recv().await {
        node.scheduler.update(|state| {
            if let Some(index) = state.committee.find_index(&peer) {
                state.handle_disconnection(index, Instant::now());
            }
        });
    }
    Err(ConsensusError::TaskStopped("network"))
}
