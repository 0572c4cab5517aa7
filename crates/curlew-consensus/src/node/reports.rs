//! The peers' latest heights, which tell whether this node is behind.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use itertools::Itertools;

use super::Node;
use crate::peer::PeerKey;

/// How often a node that is not behind asks for reports.
pub const PROBE_INTERVAL: Duration = Duration::from_millis(curlew_ordering::PROBE_INTERVAL_MS);
/// Counted from the request, so that an answer buffered during a pause has expired.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);

/// A node may execute this many blocks after its peers without being behind.
const MAX_LAG_BLOCKS: u64 = 8;

/// The executed height that each peer has last reported, and when it was requested.
#[derive(Default)]
pub struct Reports(HashMap<PeerKey, (Instant, u64)>);

impl Reports {
    pub fn insert(&mut self, peer: PeerKey, requested_at: Instant, height: u64) {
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

    /// Returns the highest height that f + 1 other nodes of the committee have recently reported as executed.
    pub fn get_reported_height(&self) -> u64 {
        let (committee, reports) = (self.get_committee(), self.reports.lock());
        let heights = committee.iter_other_keys().filter_map(|peer| Some(reports.0.get(peer)?.1));
        heights.sorted().nth_back(committee.fault_tolerance()).unwrap_or(0)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::create_test_configs;
    use crate::peer::list_peer_keys;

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
