//! The counter that each ledger node stores for a gateway's advice log.

use std::time::Duration;

use curlew_messages::message::{Message, SealedCounter};
use curlew_messages::{NodeId, codec};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::LedgerClient;

const SWAP_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(50);

impl LedgerClient {
    /// Stores `counter` at every ledger node. Returns the unverified previous values of a quorum of them,
    /// or of the fewer that reply in time.
    pub async fn swap_advice_counter(&self, counter: SealedCounter) -> Vec<SealedCounter> {
        let network = self.get_network();
        let nodes = network.firms().map(NodeId::Ledger).enumerate();
        let swaps =
            FuturesUnordered::from_iter(nodes.map(|it| self.request_swap(it, Some(counter))));
        swaps.filter_map(std::future::ready).take(network.firm_quorum()).collect().await
    }

    /// Returns the unverified counters of at least a quorum of ledger nodes. It waits for the others too,
    /// up to a timeout, because only a minority may have the latest counter.
    pub async fn read_advice_counters(&self) -> Vec<SealedCounter> {
        let read = |node| async move {
            loop {
                match self.request_swap(node, None).await {
                    Some(counter) => return counter,
                    None => sleep(RETRY_DELAY).await,
                }
            }
        };
        loop {
            let network = self.get_network();
            let nodes = network.firms().map(NodeId::Ledger).enumerate();
            let reads = Vec::from_iter(nodes.map(|node| timeout(SWAP_TIMEOUT, read(node))));
            let counters =
                Vec::from_iter(futures::future::join_all(reads).await.into_iter().flatten());
            if counters.len() >= network.firm_quorum() {
                return counters;
            }
        }
    }

    async fn request_swap(
        &self,
        node: (usize, NodeId),
        counter: Option<SealedCounter>,
    ) -> Option<SealedCounter> {
        let request =
            Message::SwapAdviceCounter { request_id: self.allocate_request_id(), counter };
        let mut query = self.create_query(&[request], SWAP_TIMEOUT, [node].into());
        match codec::decode(&query.receive_replies().await?.1[0]) {
            Ok(Message::AdviceCounter { previous, .. }) => Some(previous),
            _ => None,
        }
    }
}
