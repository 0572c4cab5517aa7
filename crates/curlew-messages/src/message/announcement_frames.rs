//! The frames in which a ledger node sends an [announcement](crate::announcement).

use std::collections::BTreeSet;

use bytes::Bytes;
use curlew_beacon::{BeaconShare, DividedShare};

use super::Message;
use crate::NodeId;
use crate::announcement::{Announcement, MAX_ANNOUNCED_RESULT_BYTES};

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
