//! Certifies the next block from the ledger nodes' [announcements](curlew_messages::announcement).
//!
//! No pairing checks the outcome. A single honest share that is counted under another index, epoch,
//! height or result would let the Byzantine nodes choose the beacon, so in any doubt the follower
//! waits for the feed.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_beacon::{BeaconSignature, ShareCombiner, SharePoint};
use curlew_crypto::Digest;
use curlew_messages::Network;
use curlew_messages::announcement::{Announcement, MAX_ANNOUNCED_RESULT_BYTES, hash_stored_result};
use curlew_messages::block::{BlockResult, CertifiedBlock};
use curlew_messages::codec::Stored;
use curlew_messages::genesis::FirmId;
use curlew_messages::message::Outbox;
use curlew_messages::roster::RosterId;

use crate::{FollowedBlock, Follower};

/// The number of heights, from the next block's on, whose announcements are kept.
const MAX_HEIGHT_COUNT: u64 = 4;

struct ReceivedShare {
    sender: FirmId,
    point: Option<SharePoint>,
    result_hash: Digest,
    /// It matches `result_hash`.
    result: Option<Bytes>,
}

#[derive(Default)]
struct AnnouncedBlock {
    /// Each node's first announcement, by its index in the epoch.
    shares: BTreeMap<usize, ReceivedShare>,
    has_new_share: bool,
}

/// The announcements that arrived under one roster.
#[derive(Default)]
pub(crate) struct Announcements {
    roster: Option<RosterId>,
    node_count: usize,
    /// By height.
    blocks: BTreeMap<u64, AnnouncedBlock>,
    combiner: ShareCombiner,
}

impl Announcements {
    /// Keeps an `announcement` that arrived on the authenticated link of `sender`.
    pub(crate) fn record(
        &mut self,
        network: &Network,
        next_height: u64,
        sender: FirmId,
        &Announcement { share, result_hash, result }: &Announcement<'_>,
    ) {
        if !(next_height..next_height + MAX_HEIGHT_COUNT).contains(&share.height)
            || network.find_share_signer(sender) != Some(share.signer)
        {
            return;
        }
        let (roster, node_count) = (Some(network.roster_id()), share.signer.node_count);
        if self.roster != roster {
            *self = Self { roster, node_count, ..Self::default() };
        }
        let block = self.blocks.entry(share.height).or_default();
        block.shares.entry(share.signer.index).or_insert_with(|| {
            block.has_new_share = true;
            let has_result = (1..=MAX_ANNOUNCED_RESULT_BYTES).contains(&result.len())
                && hash_stored_result(result) == result_hash;
            let result = has_result.then(|| Bytes::copy_from_slice(result));
            let point = SharePoint::from_divided(&share.point);
            ReceivedShare { sender, point, result_hash, result }
        });
    }

    /// Returns the result at `height` with its sender and its signature, and drops earlier heights.
    fn recover_block(&mut self, height: u64) -> Option<(&Bytes, FirmId, BeaconSignature)> {
        self.blocks.retain(|&announced_height, _| announced_height >= height);
        let block = self.blocks.get_mut(&height).filter(|block| block.has_new_share)?;
        block.has_new_share = false;
        let results: BTreeMap<_, _> = (block.shares.values())
            .filter_map(|share| Some((share.result_hash, (share.result.as_ref()?, share.sender))))
            .collect();
        results.into_iter().find_map(|(result_hash, (result, sender))| {
            let shares = block.shares.iter().filter(|(_, share)| share.result_hash == result_hash);
            let points = shares.filter_map(|(&index, share)| Some((index, share.point?))).collect();
            Some((result, sender, self.combiner.combine_divided_shares(self.node_count, &points)?))
        })
    }
}

impl Follower {
    /// Queues the blocks that announcements certify. The feed's copy of such a block is then a
    /// duplicate, so the owner sees one beacon for each height.
    pub(crate) fn apply_announcements(&mut self, now_ms: u64, outbox: &mut Outbox) {
        while !self.is_queue_full()
            && let Some((sender, followed)) = self.recover_next_block()
        {
            self.queue_block(now_ms, followed);
            self.sources.record_delivery(sender);
            self.update_backlog(now_ms, self.next_height - 1);
            self.request_policy(now_ms, outbox);
        }
    }

    fn recover_next_block(&mut self) -> Option<(FirmId, FollowedBlock)> {
        let (result, sender, signature) = self.announcements.recover_block(self.next_height)?;
        let result = BlockResult::from_stored(result).ok()?;
        // An announcement has no records, and another roster may have other ledger nodes.
        let is_usable = self.records_member.is_none()
            && result.header.height == self.next_height
            && Some(result.header.roster) == self.announcements.roster;
        let followed = FollowedBlock {
            block: CertifiedBlock::new(result, signature).into(),
            network: self.network().clone(),
            follows_gap: false,
            records: Vec::new(),
        };
        is_usable.then_some((sender, followed))
    }
}
