//! Distinguishes a ledger stall from this process's isolation, in which another one can take over.

use std::collections::BTreeMap;

use curlew_messages::message::{Message, Outbox};
use curlew_messages::{FirmId, Network, NodeId};
use itertools::Itertools;

/// No query of the read barrier has this id.
const PROBE_REQUEST_ID: u64 = 0;

#[derive(Default)]
pub(super) struct StallProbe {
    /// When each ledger node last reported no block beyond this process's height.
    confirmation_times_ms: BTreeMap<FirmId, u64>,
}

impl StallProbe {
    pub(super) fn send_requests(network: &Network, outbox: &mut Outbox) {
        for firm in network.voting_firms() {
            outbox.send(NodeId::Ledger(firm), &Message::GetHeight { request_id: PROBE_REQUEST_ID });
        }
    }

    pub(super) fn add_confirmation(&mut self, now_ms: u64, firm: FirmId) {
        self.confirmation_times_ms.insert(firm, now_ms);
    }

    /// Returns the latest time since which a node of every quorum has confirmed, or 0.
    pub(super) fn get_confirmation_time(&self, network: &Network) -> u64 {
        let times_ms = network.voting_firms().filter_map(|it| self.confirmation_times_ms.get(&it));
        let max_absent_count = network.voting_firms().len() - network.voting_quorum();
        times_ms.sorted().nth_back(max_absent_count).copied().unwrap_or(0)
    }
}
