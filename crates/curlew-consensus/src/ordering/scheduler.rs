//! Drives [`curlew_ordering::Scheduler`] with real time and the network.

use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_ordering::{Entry, Forward, Recipient, ViewTimeouts};
use tokio::sync::mpsc;

use crate::ConsensusError;
use crate::network::Receiver;
use crate::node::Node;
use crate::node::scheduler::{State, wait_for_change};
use crate::peer::PeerKey;

/// A leader is skipped if its last message precedes those of a quorum by this much, and a round trip.
const MAX_SILENCE: Duration = Duration::from_millis(200);

/// Performs the actions of the state after each change and at each of its deadlines.
pub async fn run_scheduler(node: Arc<Node>) -> Result<(), ConsensusError> {
    let scheduler = &node.scheduler;
    let (mut changes, mut checked_view) = (scheduler.changes.subscribe(), (0, 0));
    loop {
        let (actions, committee) = {
            let mut state = scheduler.lock();
            let view = (state.committee.epoch, state.pacer.get_view());
            if std::mem::replace(&mut checked_view, view) != view {
                skip_silent_leader(&node, &mut state);
            }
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

/// Simplex skips an inactive leader by its own clock, which large blocks slow down, and those follow every stall.
fn skip_silent_leader(node: &Node, state: &mut State) {
    let (committee, now) = (state.committee.clone(), Instant::now());
    let get_frame_time = |(index, key)| match Some(index) == committee.own_index {
        true => Some(now),
        false => node.connections.activity.get_frame_time(key),
    };
    let frame_times = Vec::from_iter(committee.keys.iter().enumerate().map(get_frame_time));
    let index = committee.get_leader_index(state.pacer.get_view());
    if is_silent(frame_times, index, committee.quorum(), MAX_SILENCE + state.pacer.round_trip) {
        state.handle_disconnection(index, now);
    }
}

/// Whether a `quorum` of `frame_times` follow that at `index` by more than `tolerance`. A disconnected node has none.
fn is_silent(
    mut frame_times: Vec<Option<Instant>>,
    index: usize,
    quorum: usize,
    tolerance: Duration,
) -> bool {
    let limit = frame_times[index].map(|time| time + tolerance);
    frame_times.retain(|time| *time > limit);
    frame_times.len() >= quorum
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn leader_is_silent_only_if_a_quorum_was_heard_much_later() {
        let start = Instant::now();
        for (offsets_ms, expected) in [
            ([Some(0), Some(201), Some(300), Some(300)], true),
            ([Some(0), Some(200), Some(300), Some(300)], false),
            ([None, Some(0), Some(0), Some(0)], true),
            ([None, None, Some(0), Some(0)], false),
        ] {
            let times = offsets_ms.map(|it| it.map(|it| start + Duration::from_millis(it)));
            assert_eq!(is_silent(times.to_vec(), 0, 3, MAX_SILENCE), expected, "{offsets_ms:?}");
        }
    }
}
