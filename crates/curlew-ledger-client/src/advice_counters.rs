//! The counter that each ledger node stores for a gateway's advice log.

use std::time::Duration;

use curlew_messages::message::{Message, SealedCounter};
use curlew_messages::{NodeId, codec};
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::LedgerClient;

const SWAP_TIMEOUT: Duration = Duration::from_secs(2);

impl LedgerClient {
    /// Stores `counter`, if given, at every ledger node. Returns the unverified previous values of a
    /// quorum of them or, as the error, those of the fewer that replied.
    pub async fn swap_advice_counter(
        &self,
        counter: Option<SealedCounter>,
    ) -> Result<Vec<SealedCounter>, Vec<SealedCounter>> {
        let (network, request_id) = (self.get_network(), self.allocate_request_id());
        let swap = |node| async move {
            let request = Message::SwapAdviceCounter { request_id, counter };
            let mut query = self.create_query(&[request], SWAP_TIMEOUT, [node].into());
            match codec::decode(&query.receive_replies().await?.1[0]) {
                Ok(Message::AdviceCounter { previous, .. }) => Some(previous),
                _ => None,
            }
        };
        let swaps =
            FuturesUnordered::from_iter(network.firms().map(NodeId::Ledger).enumerate().map(swap));
        let counters: Vec<_> =
            swaps.filter_map(std::future::ready).take(network.firm_quorum()).collect().await;
        if counters.len() == network.firm_quorum() { Ok(counters) } else { Err(counters) }
    }
}
