//! What a ledger node tells a gateway about a finalized block before the block has its signature.
//!
//! The gateway combines the nodes' signature shares while the nodes exchange them with each other,
//! and so deals its batch a one-way delay earlier. See journal/beacon-shares.md.

use std::collections::BTreeSet;

use bytes::Bytes;
use curlew_beacon::{BeaconShare, DividedShare};
use curlew_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::block::{BlockResult, Event};
use crate::message::Message;

/// A longer result reaches gateways by the feed only.
pub const MAX_ANNOUNCED_RESULT_BYTES: usize = 1 << 20;

/// One ledger node's statement that it has executed a finalized block.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Announcement<'a> {
    /// The sender's share of the block's signature.
    pub share: BeaconShare<DividedShare>,
    /// The hash of the stored form of the result that `share` signs.
    pub result_hash: Digest,
    /// That stored form if the recipient has a subscription at the sender, and otherwise empty.
    #[serde(with = "serde_bytes")]
    pub result: &'a [u8],
}

impl<'a> Announcement<'a> {
    /// Creates the announcement for a subscriber.
    pub fn new(share: BeaconShare<DividedShare>, result: &'a [u8]) -> Self {
        Self { share, result_hash: hash_stored_result(result), result }
    }
}

/// Hashes the stored form of a block result.
pub fn hash_stored_result(result: &[u8]) -> Digest {
    Digest::compute("block/announcement", result)
}

/// Returns the gateways that have a batch ordered in `result`.
pub fn list_recipients(result: &BlockResult) -> BTreeSet<NodeId> {
    let get_gateway = |event: &Event| match event {
        Event::Ordered(batch) => Some(batch.get_gateway()),
        _ => None,
    };
    result.events.iter().filter_map(get_gateway).collect()
}

/// One ledger node's encoded announcements of one block.
#[derive(Clone, Default)]
pub struct AnnouncementFrames {
    height: u64,
    recipients: BTreeSet<NodeId>,
    with_result: Bytes,
    without_result: Bytes,
}

impl AnnouncementFrames {
    /// Encodes `share` of the block with the stored `result`, unless no gateway can use it.
    pub fn encode(
        recipients: BTreeSet<NodeId>,
        share: BeaconShare<DividedShare>,
        result: &[u8],
    ) -> Option<Self> {
        (!recipients.is_empty() && result.len() <= MAX_ANNOUNCED_RESULT_BYTES).then(|| {
            let announcement = Announcement::new(share, result);
            let [with_result, without_result] = [result, &[]]
                .map(|result| Message::Announcement(Announcement { result, ..announcement }))
                .map(|message| message.to_frame());
            Self { height: share.height, recipients, with_result, without_result }
        })
    }

    /// Returns each recipient with its frame.
    pub fn list_frames(&self, is_subscriber: impl Fn(NodeId) -> bool) -> Vec<(NodeId, Bytes)> {
        let get_frame =
            |peer| if is_subscriber(peer) { &self.with_result } else { &self.without_result };
        self.recipients.iter().map(|&peer| (peer, get_frame(peer).clone())).collect()
    }

    /// Whether these frames replace the confirmation of the block at `height` to `peer`.
    pub fn replaces_confirmation(&self, height: u64, peer: NodeId) -> bool {
        self.height == height && self.recipients.contains(&peer)
    }
}
