//! Merges the counters of many gateways into one message for each ledger node, and splits the replies.

use std::collections::BTreeMap;

use curlew_messages::advice_counter::{
    CollectionRequest, CounterReceipt, CounterReceipts, CounterWrite, CounterWriteResults,
    CounterWrites, MAX_WRITE_COUNT,
};
use curlew_messages::message::{Message, Outbox};
use curlew_messages::shards::MAX_REPLICA_COUNT;
use curlew_messages::{FirmId, Network, NodeId};

use crate::route::MAX_TIMEOUT_MS;

/// Gateways send their counters at the same times, so those that follow the first so closely share its round.
const REQUEST_LINGER_MS: u64 = 20;
/// How long the replies wait for the other ledger nodes after a quorum, some of which may have lied.
const REPLY_LINGER_MS: u64 = 20;
/// Keeps one member from using up the collector's quota at the ledger nodes.
const MAX_MEMBER_REQUEST_COUNT: usize = 2 * MAX_REPLICA_COUNT;

/// The requests that were sent to the ledger nodes together.
struct Round {
    /// The sender and the `request_id` of each.
    requests: Vec<(NodeId, u64)>,
    results: BTreeMap<FirmId, CounterWriteResults>,
    due_ms: u64,
}

/// An auditor's part in collected rounds. It has at most 50 open rounds.
#[derive(Default)]
pub struct Collector {
    requests: Vec<(NodeId, CollectionRequest)>,
    /// When `requests` are sent, if there are any.
    send_due_ms: Option<u64>,
    rounds: BTreeMap<u64, Round>,
    round_count: u64,
}

impl Collector {
    /// Queues the `request` of a gateway process.
    pub fn handle_request(&mut self, now_ms: u64, process: NodeId, request: CollectionRequest) {
        let earlier = self.requests.iter().filter(|it| it.0.to_identity() == process.to_identity());
        if process.as_replica().is_some()
            && self.requests.len() < MAX_WRITE_COUNT
            && earlier.count() < MAX_MEMBER_REQUEST_COUNT
        {
            self.send_due_ms.get_or_insert(now_ms + REQUEST_LINGER_MS);
            self.requests.push((process, request));
        }
    }

    /// Records the reply of the ledger node of `firm`.
    pub fn handle_results(
        &mut self,
        now_ms: u64,
        network: &Network,
        firm: FirmId,
        results: CounterWriteResults,
    ) {
        let Some(round) = self.rounds.get_mut(&results.round) else { return };
        round.results.insert(firm, results);
        if round.results.len() >= network.firms().count() {
            round.due_ms = now_ms;
        } else if round.results.len() >= network.firm_quorum() {
            round.due_ms = round.due_ms.min(now_ms + REPLY_LINGER_MS);
        }
    }

    /// Returns when to call [`Self::send_due_messages`].
    pub fn poll_timeout(&self) -> u64 {
        self.rounds.values().map(|it| it.due_ms).chain(self.send_due_ms).min().unwrap_or(u64::MAX)
    }

    /// Sends the requests and the replies whose wait has ended.
    pub fn send_due_messages(&mut self, now_ms: u64, network: &Network, outbox: &mut Outbox) {
        if self.send_due_ms.take_if(|due_ms| now_ms >= *due_ms).is_some() {
            self.start_round(now_ms, network, outbox);
        }
        for (_, round) in self.rounds.extract_if(.., |_, round| now_ms >= round.due_ms) {
            for (index, (process, request_id)) in round.requests.into_iter().enumerate() {
                let receipts = round.results.iter().filter_map(|(&firm, results)| {
                    Some(CounterReceipt {
                        firm,
                        height: results.height,
                        mac: (*results.macs.get(index)?)?,
                    })
                });
                let reply = CounterReceipts { request_id, receipts: receipts.collect() };
                outbox.send(process, &Message::CounterReceipts(reply));
            }
        }
    }

    fn start_round(&mut self, now_ms: u64, network: &Network, outbox: &mut Outbox) {
        self.round_count += 1;
        for firm in network.firms() {
            let create_write = |(process, request): &(NodeId, CollectionRequest)| {
                let mac = request.macs.iter().find(|it| it.0 == firm).map(|it| it.1);
                CounterWrite {
                    process: *process,
                    counter: request.counter,
                    mac: mac.unwrap_or_default(),
                }
            };
            let writes = self.requests.iter().map(create_write).collect();
            let message = Message::CounterWrites(CounterWrites { round: self.round_count, writes });
            outbox.send(NodeId::Ledger(firm), &message);
        }
        let requests =
            self.requests.drain(..).map(|(process, it)| (process, it.request_id)).collect();
        let round = Round { requests, results: BTreeMap::new(), due_ms: now_ms + MAX_TIMEOUT_MS };
        self.rounds.insert(self.round_count, round);
    }
}
