//! The counter that ledger nodes store for a gateway's advice log. Auditors store it while they do not.

use std::time::Duration;

use curlew_messages::message::{Message, SealedCounter};
use curlew_messages::{NodeId, codec};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{sleep, timeout};

use crate::LedgerClient;

const SWAP_TIMEOUT: Duration = Duration::from_secs(2);
/// The auditors get a counter that no quorum of ledger nodes has stored after this long.
const FALLBACK_DELAY: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// Nodes of which any two quorums overlap.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CounterGroup {
    /// They get every counter.
    LedgerNodes,
    /// They get a counter only if the ledger nodes do not store it.
    Auditors,
}

impl LedgerClient {
    /// Stores `counter` at a quorum of either group, and returns the group with its unverified previous values.
    pub async fn swap_advice_counter(
        &self,
        counter: SealedCounter,
    ) -> Option<(CounterGroup, Vec<SealedCounter>)> {
        let swap = async |group| {
            let (nodes, quorum) = self.list_group(group);
            let swaps = FuturesUnordered::new();
            nodes.into_iter().for_each(|node| swaps.push(self.request_swap(node, Some(counter))));
            let previous: Vec<_> =
                swaps.filter_map(std::future::ready).take(quorum).collect().await;
            (previous.len() == quorum).then_some((group, previous))
        };
        let fall_back = async {
            sleep(FALLBACK_DELAY).await;
            swap(CounterGroup::Auditors).await
        };
        tokio::select! {
            biased;
            Some(previous) = swap(CounterGroup::LedgerNodes) => Some(previous),
            Some(previous) = fall_back => Some(previous),
            else => None,
        }
    }

    /// Returns the unverified counters of `group`, unless no quorum replies in time. It waits for the others too,
    /// because a node of the quorum may lie, or have lost its counter.
    pub async fn read_advice_counters(&self, group: CounterGroup) -> Option<Vec<SealedCounter>> {
        let read = |node| async move {
            loop {
                match self.request_swap(node, None).await {
                    Some(counter) => return counter,
                    None => sleep(RETRY_DELAY).await,
                }
            }
        };
        let (nodes, quorum) = self.list_group(group);
        let reads = Vec::from_iter(nodes.into_iter().map(|node| timeout(SWAP_TIMEOUT, read(node))));
        let counters = Vec::from_iter(join_all(reads).await.into_iter().flatten());
        (counters.len() >= quorum).then_some(counters)
    }

    /// Returns the nodes of `group`, each with an index among the ledger nodes, and the size of a quorum.
    fn list_group(&self, group: CounterGroup) -> (Vec<(usize, NodeId)>, usize) {
        let network = self.get_network();
        match group {
            CounterGroup::LedgerNodes => {
                (network.firms().map(NodeId::Ledger).enumerate().collect(), network.firm_quorum())
            }
            CounterGroup::Auditors => {
                let nodes = network.auditors().map(|auditor| (0, NodeId::Auditor(auditor)));
                (nodes.collect(), network.auditors().count() / 2 + 1)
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
