//! Asks the peers for their progress, to learn of a later epoch and of being behind.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;

use super::{Request, Response};
use crate::ConsensusError;
use crate::network::PeerKey;
use crate::node::Node;
use crate::storage::run_blocking;

const PROBE_INTERVAL: Duration = Duration::from_millis(curlew_ordering::PROBE_INTERVAL_MS);
const BEHIND_PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Counted from the request, so that an answer buffered during a pause has expired.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);
/// A node may execute this many blocks after its peers without being behind.
const MAX_LAG_BLOCKS: u64 = 8;

/// The executed height that each peer has last reported, and when it was requested.
#[derive(Default)]
pub struct Reports(HashMap<PeerKey, (Instant, u64)>);

impl Reports {
    fn insert(&mut self, peer: PeerKey, requested_at: Instant, height: u64) {
        self.0.retain(|_, (other_time, _)| *other_time + REPORT_LIFETIME > requested_at);
        let report = self.0.entry(peer).or_insert((requested_at, height));
        *report = (requested_at, height).max(*report);
    }

    /// Returns whether `peer` has recently been about as far as `own_height`, or less far.
    fn is_confirmed_by(&self, peer: &PeerKey, own_height: u64, now: Instant) -> bool {
        self.0.get(peer).is_some_and(|&(requested_at, height)| {
            now < requested_at + REPORT_LIFETIME && height <= own_height + MAX_LAG_BLOCKS
        })
    }
}

impl Node {
    /// Returns the number of other nodes of the committee that have not answered a recent probe.
    pub fn count_absent_peers(&self) -> usize {
        let (committee, reports) = (self.get_committee(), self.reports.lock());
        committee.iter_other_keys().filter(|peer| !reports.0.contains_key(peer)).count()
    }

    /// Returns true unless f + 1 nodes of the committee confirm that this node is current.
    pub fn is_behind(&self) -> bool {
        let (committee, height) = (self.get_committee(), self.chain.get_executed_height());
        let (reports, now) = (self.reports.lock(), Instant::now());
        let confirmations =
            committee.iter_other_keys().filter(|peer| reports.is_confirmed_by(peer, height, now));
        let required_count =
            (committee.fault_tolerance() + 1).min(committee.iter_other_keys().count());
        confirmations.count() < required_count
    }
}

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
        let mut timer = std::pin::pin!(tokio::time::sleep(interval));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::committee::list_peer_keys;
    use crate::config::create_test_configs;

    #[test]
    fn report_confirms_only_a_near_height_and_only_until_it_expires() {
        let peer = list_peer_keys(&create_test_configs(0..1)[0].peers).remove(0);
        let (mut reports, start) = (Reports::default(), Instant::now());
        assert!(!reports.is_confirmed_by(&peer, 100, start));
        reports.insert(peer.clone(), start + PROBE_INTERVAL, 100);
        // The answer to an earlier request arrives late.
        reports.insert(peer.clone(), start, 0);
        let now = start + PROBE_INTERVAL;
        assert!(reports.is_confirmed_by(&peer, 100 - MAX_LAG_BLOCKS, now));
        assert!(!reports.is_confirmed_by(&peer, 99 - MAX_LAG_BLOCKS, now));
        assert!(!reports.is_confirmed_by(&peer, 100, now + REPORT_LIFETIME));
    }
}
