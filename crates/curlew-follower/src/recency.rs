//! Proves that a process has every block that was final when a request arrived.
//!
//! Neither a process nor one ledger node can tell from its own state that it is behind. But n - f ledger
//! nodes store a block before it is final, so an honest one of any n - f reports at least its height.
//! A query carries only a counter.

use std::collections::BTreeMap;

use curlew_messages::message::{Message, Outbox};
use curlew_messages::{FirmId, Network, NodeId};

use crate::Follower;

/// How often the ledger nodes that have not replied are asked.
const REQUEST_INTERVAL_MS: u64 = 500;

/// Proof that a process has every block that was final at the start of a query. An answer about the
/// present, such as "not found" or the end of a listing, needs one. Only a [`ReadBarrier`] creates it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recency {
    query_id: u64,
    height: u64,
}

impl Recency {
    /// Whether the proof holds for a request that waits for the query `query_id`.
    pub fn covers_query(self, query_id: u64) -> bool {
        self.query_id >= query_id
    }

    /// The process's height when the query completed.
    pub fn height(self) -> u64 {
        self.height
    }
}

/// Runs one query of the ledger nodes at a time, for all requests that arrived before its start.
#[derive(Default)]
pub struct ReadBarrier {
    requested_id: u64,
    started_id: u64,
    recency: Option<Recency>,
    reported_heights: BTreeMap<FirmId, u64>,
    request_due_ms: u64,
    /// Whether the running query sends no request, and yields to one that does.
    is_passive: bool,
    /// Whether the owner starts queries at intervals, whatever requests arrive.
    is_periodic: bool,
}

impl ReadBarrier {
    /// Returns the query that a request which has just arrived must wait for, and does not start it.
    pub fn get_next_query_id(&self) -> u64 {
        self.started_id + 1
    }

    /// Like [`Self::get_next_query_id`], and starts that query as soon as the running one completes.
    pub fn request_query(&mut self) -> u64 {
        self.requested_id = self.get_next_query_id();
        self.requested_id
    }

    /// Like [`Self::request_query`], for the owner's timer. It must be called at intervals from now on.
    pub fn request_periodic_query(&mut self) {
        self.is_periodic = true;
        self.request_query();
    }

    /// Like [`Self::request_query`], but it starts none if a periodic one will follow.
    pub fn join_periodic_query(&mut self) -> u64 {
        if self.is_periodic { self.get_next_query_id() } else { self.request_query() }
    }

    /// Starts a query that sends nothing, and returns its id, unless a query runs or is requested. The caller
    /// passes [`Self::handle_reply`] only heights that the ledger nodes have read after this call.
    pub fn start_passive_query(&mut self) -> Option<u64> {
        if !self.is_completed(self.requested_id) {
            return None;
        }
        (self.started_id, self.is_passive) = (self.request_query(), true);
        self.reported_heights.clear();
        Some(self.started_id)
    }

    /// The result of the latest completed query.
    pub fn recency(&self) -> Option<Recency> {
        self.recency
    }

    /// Whether the query `query_id` has completed. The id 0 stands for no query.
    pub fn is_completed(&self, query_id: u64) -> bool {
        query_id == 0 || self.recency.is_some_and(|recency| recency.covers_query(query_id))
    }

    /// Repeats the running query's request to the ledger node of `firm`, which has just connected.
    pub fn handle_connection(&self, firm: FirmId, outbox: &mut Outbox) {
        if !self.is_completed(self.started_id) {
            outbox.send(NodeId::Ledger(firm), &Message::GetHeight { request_id: self.started_id });
        }
    }

    /// Handles a [`Message::Height`] from the ledger node of `firm`.
    pub fn handle_reply(&mut self, firm: FirmId, request_id: u64, height: u64) {
        if request_id == self.started_id {
            self.reported_heights.entry(firm).or_insert(height);
        }
    }

    /// Returns how many ledger nodes have reported at most `height` in the latest query.
    pub fn count_confirmations(&self, height: u64, network: &Network) -> usize {
        self.list_reports(network).filter(|&reported| reported <= height).count()
    }

    /// Sends what is due, and returns whether a query has completed. `height` is the last block that the
    /// owner of `follower` has applied.
    pub fn advance(
        &mut self,
        now_ms: u64,
        height: u64,
        follower: &mut Follower,
        outbox: &mut Outbox,
    ) -> bool {
        if self.is_completed(self.requested_id) {
            return false;
        }
        let network = follower.network().clone();
        let has_completed = !self.is_completed(self.started_id)
            && self.count_confirmations(height, &network) >= network.voting_quorum();
        if has_completed {
            self.recency = Some(Recency { query_id: self.started_id, height });
        }
        let is_replaceable = self.is_passive || self.is_completed(self.started_id);
        if is_replaceable && self.started_id < self.requested_id {
            (self.started_id, self.request_due_ms, self.is_passive) = (self.requested_id, 0, false);
            self.reported_heights.clear();
        }
        if !self.is_passive && !self.is_completed(self.started_id) && now_ms >= self.request_due_ms
        {
            self.request_due_ms = now_ms + REQUEST_INTERVAL_MS;
            let request_id = self.started_id;
            #[allow(clippy::match_single_binding)]
            let request = match network.member_version() {
                #[cfg(feature = "next-protocol")]
                curlew_messages::ProtocolVersion::V6 => {
                    Message::GetLaterHeight { request_id, known_height: height }
                }
                _ => Message::GetHeight { request_id },
            };
            for firm in network.voting_firms().filter(|it| !self.reported_heights.contains_key(it))
            {
                outbox.send(NodeId::Ledger(firm), &request);
            }
        }
        let later = self.list_reports(&network).filter(|&it| it >= follower.next_height);
        // An honest node has a block that the sources deny, so one is replaced unless it arrives soon.
        if later.count() > network.max_faulty_firm_count() && follower.is_at_latest_block() {
            follower.expect_block(now_ms);
        }
        has_completed
    }

    fn list_reports(&self, network: &Network) -> impl Iterator<Item = u64> {
        network.voting_firms().filter_map(|firm| self.reported_heights.get(&firm).copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether `barrier` completes a query, and how many requests it sends.
    fn advance_barrier(barrier: &mut ReadBarrier, follower: &mut Follower) -> (bool, usize) {
        let mut outbox = Outbox::default();
        (barrier.advance(1000, 7, follower, &mut outbox), outbox.take().len())
    }

    #[test]
    fn request_that_joins_the_periodic_query_sends_nothing() {
        let genesis = serde_json::from_str(include_str!("../../../fixtures/0.1.0/genesis.json"));
        let network = std::sync::Arc::new(Network::new(genesis.unwrap()).unwrap());
        let (mut barrier, follower) =
            (ReadBarrier::default(), &mut Follower::new(network.clone(), 0, 8));
        for query_id in 1..3 {
            barrier.request_periodic_query();
            assert_eq!(advance_barrier(&mut barrier, follower), (false, network.firms().count()));
            assert_eq!(barrier.join_periodic_query(), query_id + 1);
            network.firms().for_each(|it| barrier.handle_reply(it, query_id, 7));
            assert_eq!(advance_barrier(&mut barrier, follower), (true, 0));
        }
    }

    #[test]
    fn passive_query_sends_nothing_and_yields_to_a_requested_one() {
        let genesis = serde_json::from_str(include_str!("../../../fixtures/0.1.0/genesis.json"));
        let network = std::sync::Arc::new(Network::new(genesis.unwrap()).unwrap());
        let (mut barrier, follower) =
            (ReadBarrier::default(), &mut Follower::new(network.clone(), 0, 8));
        let reply_to = |barrier: &mut ReadBarrier, id| {
            network.firms().for_each(|it| barrier.handle_reply(it, id, 7))
        };
        let first_id = barrier.start_passive_query().unwrap();
        assert_eq!(advance_barrier(&mut barrier, follower), (false, 0));
        reply_to(&mut barrier, first_id);
        assert_eq!(advance_barrier(&mut barrier, follower), (true, 0));
        assert!(barrier.is_completed(first_id));

        let passive_id = barrier.start_passive_query().unwrap();
        let requested_id = barrier.request_query();
        assert_eq!(advance_barrier(&mut barrier, follower), (false, network.firms().count()));
        assert_eq!(barrier.start_passive_query(), None);
        reply_to(&mut barrier, passive_id);
        assert_eq!(advance_barrier(&mut barrier, follower), (false, 0));
        reply_to(&mut barrier, requested_id);
        assert!(advance_barrier(&mut barrier, follower).0 && barrier.is_completed(passive_id));
    }
}
