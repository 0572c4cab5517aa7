//! An auditor's or a gateway's subscription to a ledger node's blocks.

use curlew_beacon::BeaconSignature;
use curlew_crypto::bounded::deserialize_bounded;
use serde::{Deserialize, Serialize};

use crate::block::MAX_RESULT_ITEM_COUNT;
use crate::entry::TransactionRecord;

/// A request for consecutive blocks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Subscription {
    /// The height that follows the subscriber's last block.
    pub next_height: u64,
    /// The subscriber does not need the blocks below this height.
    pub skip_limit: u64,
    /// Whether a gateway also needs the records of its member's batches.
    pub include_records: bool,
    /// Whether an auditor asks only for the blocks that concern it.
    pub is_sparse: bool,
}

impl Subscription {
    /// A subscriber replays a backlog of up to this many blocks even if it may skip them.
    pub const MAX_REPLAY_COUNT: u64 = 100;

    /// Returns the first height to send when the ledger is at `latest_height`.
    pub fn get_start_height(&self, latest_height: u64) -> u64 {
        let target_height = self.skip_limit.min(latest_height);
        let is_far = target_height.saturating_sub(self.next_height) > Self::MAX_REPLAY_COUNT;
        if is_far { target_height } else { self.next_height }
    }
}

/// One block of a subscription.
#[derive(Serialize, Deserialize)]
pub struct FeedItem<'a> {
    /// The block's height, so that a duplicate is dropped without decoding `result`.
    pub height: u64,
    /// [`Confirmation::omitted_count`](crate::confirmation::Confirmation::omitted_count).
    pub omitted_count: u64,
    /// The sender's latest height. It is a hint that nothing certifies.
    pub latest_height: u64,
    /// The stored form of the [`BlockResult`](crate::block::BlockResult).
    #[serde(with = "serde_bytes")]
    pub result: &'a [u8],
    /// The beacon signature.
    pub signature: BeaconSignature,
    /// If requested, the records of each of the subscriber's batches in the block.
    #[serde(deserialize_with = "deserialize_bounded::<MAX_RESULT_ITEM_COUNT, _, _>")]
    pub records: Vec<Vec<TransactionRecord>>,
}
