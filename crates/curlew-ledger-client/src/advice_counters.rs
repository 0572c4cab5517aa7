//! The counter that ledger nodes store for a gateway's advice log. Auditors store it while they do not.

use std::time::Duration;

use curlew_counters::CollectedRound;
use curlew_messages::advice_counter::{CounterSwap, SealedCounter};
use curlew_messages::message::Message;
use curlew_messages::{FirmId, NodeId, codec};
use curlew_rules::MemberId;
use futures::StreamExt;
use futures::future::{Either, join_all};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout};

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
    /// They get each counter that the ledger nodes do not store, and a few others.
    Auditors,
}

impl LedgerClient {
    /// Returns the round for [`Self::collect_advice_counter`], or `None` if `counter` must take
    /// [`Self::swap_advice_counter`]. Call it once for each counter, in order.
    pub fn route_advice_counter(
        &self,
        unix_ms: u64,
        member: MemberId,
        counter: SealedCounter,
    ) -> Option<CollectedRound> {
        let (network, request_id) = (self.get_network(), self.allocate_request_id());
        let is_connected = |node| self.endpoint.is_connected(node);
        self.counter_route.lock().start_round(
            unix_ms,
            &network,
            member,
            request_id,
            counter,
            is_connected,
        )
    }

    /// Stores a counter at a quorum of ledger nodes through a collector, and returns their stored heights.
    pub async fn collect_advice_counter(
        &self,
        round: CollectedRound,
    ) -> Option<Vec<(FirmId, u64)>> {
        let (requests, timeout) = (
            [Message::CollectCounter(round.request.clone())],
            Duration::from_millis(round.timeout_ms),
        );
        let nodes = [(0, NodeId::Auditor(round.collector))].into();
        let replies = self.create_query(&requests, timeout, nodes).receive_replies().await;
        let receipts = match replies.as_ref().map(|(_, frames)| codec::decode(&frames[0])) {
            Some(Ok(Message::CounterReceipts(reply))) => reply.receipts,
            _ => Vec::new(),
        };
        self.counter_route.lock().finish_collected_round(&self.get_network(), &round, &receipts)
    }

    /// Stores `counter` at a quorum of ledger nodes, and returns their unverified previous values. If that
    /// takes [`FALLBACK_DELAY`], it also runs `fallback`, and returns the first success.
    pub async fn swap_advice_counter<T>(
        &self,
        counter: SealedCounter,
        fallback: impl Future<Output = Option<T>>,
    ) -> Option<Either<Vec<SealedCounter>, T>> {
        let fall_back = async {
            sleep(FALLBACK_DELAY).await;
            fallback.await
        };
        let start = Instant::now();
        let result = tokio::select! {
            biased;
            Some(previous) = self.swap_group_counter(CounterGroup::LedgerNodes, counter) => {
                Some(Either::Left(previous))
            }
            Some(output) = fall_back => Some(Either::Right(output)),
            else => None,
        };
        let is_at_ledger = matches!(result, Some(Either::Left(_)));
        let duration_ms = is_at_ledger.then(|| start.elapsed().as_millis() as u64);
        self.counter_route.lock().finish_direct_round(duration_ms);
        result
    }

    /// Stores `counter` at a quorum of `group`, and returns their unverified previous values.
    pub async fn swap_group_counter(
        &self,
        group: CounterGroup,
        counter: SealedCounter,
    ) -> Option<Vec<SealedCounter>> {
        let (nodes, quorum) = self.list_group(group);
        let swaps = FuturesUnordered::new();
        nodes.into_iter().for_each(|node| swaps.push(self.request_swap(node, Some(counter))));
        let previous: Vec<_> = swaps.filter_map(std::future::ready).take(quorum).collect().await;
        (previous.len() == quorum).then_some(previous)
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
        let request_id = self.allocate_request_id();
        let request = Message::SwapAdviceCounter(CounterSwap { request_id, counter });
        let mut query = self.create_query(&[request], SWAP_TIMEOUT, [node].into());
        match codec::decode(&query.receive_replies().await?.1[0]) {
            Ok(Message::AdviceCounter { previous, .. }) => Some(previous),
            _ => None,
        }
    }
}
