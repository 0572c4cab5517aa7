//! The ledger's status. No signature certifies it, but it is a function of the state at one height, so
//! f + 1 equal replies include an honest node's.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::maintenance::Status;
use curlew_messages::message::Message;
use curlew_messages::{NodeId, codec};
use futures::{Stream, StreamExt, stream};

use crate::LedgerClient;
use crate::queries::REPLY_TIMEOUT;

/// The nodes are at different heights at any moment, so each is asked several times.
const MAX_REQUEST_COUNT: usize = 8;
/// Less than the block interval, so that a node's replies omit few heights.
const REQUEST_INTERVAL: Duration = Duration::from_millis(20);

impl LedgerClient {
    /// Returns a status of at least `min_height` that f + 1 ledger nodes have sent, and the last of them.
    pub async fn fetch_status(&self, min_height: u64) -> Option<(NodeId, Box<Status>)> {
        let network = self.get_network();
        let mut replies = stream::SelectAll::new();
        for node in network.firms().map(NodeId::Ledger).enumerate() {
            let fetch = move |request_index| async move {
                if request_index > 0 {
                    tokio::time::sleep(REQUEST_INTERVAL).await;
                }
                let mut query =
                    self.create_query(&[Message::GetStatus], REPLY_TIMEOUT, [node].into());
                query.receive_replies().await.map(|(node, mut frames)| (node, frames.remove(0)))
            };
            replies.push(stream::iter(0..MAX_REQUEST_COUNT).filter_map(fetch).boxed());
        }
        select_status(replies, min_height, network.max_faulty_firm_count()).await
    }
}

/// Returns the first status of at least `min_height` that more than `faulty_count` nodes have sent.
async fn select_status(
    mut replies: impl Stream<Item = (NodeId, Bytes)> + Unpin,
    min_height: u64,
    faulty_count: usize,
) -> Option<(NodeId, Box<Status>)> {
    let mut senders_by_digest = HashMap::<_, HashSet<_>>::new();
    loop {
        let (node, frame) = replies.next().await?;
        let senders =
            senders_by_digest.entry(Digest::compute("ledger/status", &frame)).or_default();
        senders.insert(node);
        if senders.len() > faulty_count
            && let Ok(Message::Status(mut status)) = codec::decode(&frame)
            && status.height >= min_height
        {
            status.unpack_stranded_positions();
            return Some((node, status));
        }
    }
}
