//! What a ledger node tells a gateway about a finalized block before the block has its signature.
//!
//! The gateway combines the nodes' signature shares while the nodes exchange them with each other,
//! and so deals its batch a one-way delay earlier. See journal/beacon-shares.md.

use std::collections::BTreeSet;

use curlew_beacon::{BeaconShare, DividedShare};
use curlew_crypto::Digest;
use serde::{Deserialize, Serialize};

use crate::NodeId;
use crate::block::{BlockResult, Event};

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
