//! Proves that this process has every block that was final when a request arrived.
//!
//! A process that was paused or cut off cannot tell from its own state that another has taken its
//! shards and accepted payments in them. The block that orders an accepted payment is at n - f ledger
//! nodes, so an honest one of any n - f reports at least its height.

use std::collections::BTreeMap;

use curlew_messages::message::{Message, Outbox};
use curlew_messages::{FirmId, Network, NodeId};

/// How often the ledger nodes that have not replied are asked.
const REQUEST_INTERVAL_MS: u64 = 500;

/// Runs one query of the ledger nodes at a time, for all requests that arrived before its start.
#[derive(Default)]
pub(super) struct ReadBarrier {
    requested_id: u64,
    started_id: u64,
    pub completed_id: u64,
    /// This process's height when the last query completed.
    pub height: u64,
    reported_heights: BTreeMap<FirmId, u64>,
    request_due_ms: u64,
}

impl ReadBarrier {
    /// Returns the value that [`Self::completed_id`] must reach for a request that has just arrived.
    pub(super) fn request_query(&mut self) -> u64 {
        self.requested_id = self.started_id + 1;
        self.requested_id
    }

    pub(super) fn handle_reply(&mut self, firm: FirmId, request_id: u64, height: u64) {
        if request_id == self.started_id {
            self.reported_heights.entry(firm).or_insert(height);
        }
    }

    /// Sends what is due, and returns whether a query has completed. `height` is this process's.
    pub(super) fn advance(
        &mut self,
        now_ms: u64,
        height: u64,
        network: &Network,
        outbox: &mut Outbox,
    ) -> bool {
        let reached_count = self.reported_heights.values().filter(|&&it| it <= height).count();
        let has_completed =
            self.completed_id < self.started_id && reached_count >= network.firm_quorum();
        if has_completed {
            (self.completed_id, self.height) = (self.started_id, height);
        }
        if self.completed_id == self.started_id && self.started_id < self.requested_id {
            (self.started_id, self.request_due_ms) = (self.requested_id, 0);
            self.reported_heights.clear();
        }
        if self.completed_id < self.started_id && now_ms >= self.request_due_ms {
            self.request_due_ms = now_ms + REQUEST_INTERVAL_MS;
            let request = Message::GetHeight { request_id: self.started_id };
            for firm in network.firms().filter(|it| !self.reported_heights.contains_key(it)) {
                outbox.send(NodeId::Ledger(firm), &request);
            }
        }
        has_completed
    }
}
