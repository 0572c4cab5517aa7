//! An auditor's two parts in advice counters: it collects them, and stores them while the ledger nodes do not.

use bytes::Bytes;
use curlew_counters::{Collector, StoreRequest};
use curlew_messages::message::{Message, Outbox};
use curlew_messages::{Network, NodeId, codec};

use crate::advice_counters::CounterStore;

pub(super) struct AdviceCounters {
    store: CounterStore,
    collector: Collector,
}

impl AdviceCounters {
    pub(super) fn new(store: CounterStore) -> Self {
        Self { store, collector: Collector::default() }
    }

    /// Returns whether `frame` is about advice counters.
    pub(super) fn handle_frame(
        &mut self,
        now_ms: u64,
        network: &Network,
        peer: NodeId,
        frame: &[u8],
    ) -> bool {
        if !Message::is_counter_frame(frame) {
            return false;
        }
        match (peer, codec::decode_frame(frame)) {
            (_, Some(Message::SwapAdviceCounter(swap))) => {
                let _ = self.store.try_send((peer, StoreRequest::Swap(swap)));
            }
            (_, Some(Message::CollectCounter(request))) => {
                self.collector.handle_request(now_ms, peer, request);
            }
            (NodeId::Ledger(firm), Some(Message::CounterWriteResults(results))) => {
                self.collector.handle_results(now_ms, network, firm, results);
            }
            _ => {}
        }
        true
    }

    pub(super) fn poll_timeout(&self) -> u64 {
        self.collector.poll_timeout()
    }

    pub(super) fn poll_frames(&mut self, now_ms: u64, network: &Network) -> Vec<(NodeId, Bytes)> {
        let mut outbox = Outbox::default();
        self.collector.send_due_messages(now_ms, network, &mut outbox);
        outbox.take()
    }
}
