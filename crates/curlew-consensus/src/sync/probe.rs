//! Asks the peers for their progress, to learn of a later epoch and of being behind.

use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::ConsensusError;
use crate::messages::{Request, Response};
use crate::node::{Node, PROBE_INTERVAL};
use crate::peer::PeerKey;
use crate::storage::run_blocking;

const BEHIND_PROBE_INTERVAL: Duration = Duration::from_millis(100);

pub async fn run_probe(node: Arc<Node>) -> Result<(), ConsensusError> {
    let mut requests = FuturesUnordered::new();
    loop {
        let (bootstrap_peers, interval) = match node.is_behind() {
            true => (node.config.bootstrap_peers.clone(), BEHIND_PROBE_INTERVAL),
            false => (Vec::new(), PROBE_INTERVAL),
        };
        node.connections.update(|sets| sets.bootstrap = bootstrap_peers);
        let (epoch, requested_at) = (node.get_committee().epoch, Instant::now());
        for peer in node.connections.list_keys() {
            let node = &node;
            requests.push(async move {
                let response = node.send_request(peer.clone(), Request::Progress { epoch }).await;
                (peer, requested_at, response)
            });
        }
        // With the wall clock's phase, the probes of all peers share one wake-up.
        let phase_us = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() % interval.as_micros();
        let mut timer =
            std::pin::pin!(tokio::time::sleep(interval - Duration::from_micros(phase_us as u64)));
        loop {
            tokio::select! {
                () = &mut timer => break,
                Some((peer, requested_at, response)) = requests.next() => {
                    handle_response(&node, peer, requested_at, response).await?;
                }
            }
        }
    }
}

async fn handle_response(
    node: &Arc<Node>,
    peer: PeerKey,
    requested_at: Instant,
    response: Option<Response>,
) -> std::io::Result<()> {
    let Some(Response::Progress { height, handover }) = response else { return Ok(()) };
    node.scheduler.record_round_trip(&peer, requested_at.elapsed());
    node.reports.lock().insert(peer, requested_at, height);
    let Some(handover) = handover.filter(|h| h.start.epoch > node.get_committee().epoch) else {
        return Ok(());
    };
    let node = node.clone();
    run_blocking(move || match handover.is_valid(&node.config) {
        true => node.adopt_handover(*handover),
        false => Ok(()),
    })
    .await
}
