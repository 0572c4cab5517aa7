//! The stream of certified blocks to one subscriber.

use std::sync::Arc;

use curlew_messages::NodeId;
use curlew_messages::block::{BlockResult, extract_member_records};
use curlew_messages::codec::Stored;
use curlew_messages::message::{FeedItem, Message, Subscription};

use super::Host;
use super::segments::create_pruned_reply;
use crate::Audiences;

/// Ends when `peer` disconnects or this node lacks a block; the peer then tries another node.
pub(super) async fn stream_blocks(
    host: Arc<impl Host>,
    audiences: Audiences,
    peer: NodeId,
    subscription: Subscription,
) -> Option<()> {
    let latest_height = host.wait_for_height(1).await?;
    host.send_with_backpressure(peer, Message::BeaconKey(host.get_beacon_key()?).to_frame())
        .await?;
    for height in subscription.get_start_height(latest_height)..u64::MAX {
        let latest_height = host.wait_for_height(height).await?;
        if height < host.segments().get_floor().height {
            host.send_frame(peer, create_pruned_reply(&*host).await?);
            return None;
        }
        let omitted_count = match (peer, audiences.get_audience(height)) {
            (NodeId::Auditor(auditor), Some(audience)) => audience.count_omitted_blocks(auditor),
            _ => Some(0),
        };
        if omitted_count.is_none() && subscription.is_sparse {
            continue;
        }
        let omitted_count = omitted_count.unwrap_or(0);
        let signed = host.read_signed_result(height).await?;
        let records = match peer.to_identity() {
            NodeId::Gateway(member) if subscription.include_records => {
                let result = BlockResult::from_stored(&signed.result).ok()?;
                extract_member_records(member, &result, &host.read_entries(height).await?)
            }
            _ => Vec::new(),
        };
        let (result, signature) = (&signed.result[..], signed.signature);
        let item = FeedItem { height, omitted_count, latest_height, result, signature, records };
        host.send_with_backpressure(peer, Message::Block(item).to_frame()).await?;
    }
    None
}
