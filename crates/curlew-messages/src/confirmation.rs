//! Confirmation of a block by several ledger nodes, which takes the place of a follower's pairing.
//!
//! A ledger node sends only blocks whose signature it has verified. If more ledger nodes than may be
//! Byzantine send the same block or its digest over their authenticated links, one of them is honest.
//! That many could also sign any block, so the bound is the signature's. See journal/block-cost.md.

use curlew_beacon::BeaconSignature;
use curlew_crypto::{Digest, Hasher};
use serde::{Deserialize, Serialize};

use crate::{FirmId, NodeId};

/// One ledger node's statement about a certified block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Confirmation {
    /// The block's height.
    pub height: u64,
    /// The number of directly preceding blocks that do not concern the recipient. Only an auditor's is
    /// ever positive.
    pub omitted_count: u64,
    /// The output of [`hash_block`].
    pub digest: Digest,
}

/// Returns the digest that confirms a block, given the stored form of its `result`.
pub fn hash_block(result: &[u8], signature: &BeaconSignature) -> Digest {
    Hasher::new("block/confirmation").chain(signature).chain(result).finish()
}

/// Whether the ledger node of `firm` confirms its blocks to `follower` without a subscription.
/// Half of the ledger nodes are enough for a follower to depend on none of them.
pub fn is_confirmer(firm: FirmId, follower: NodeId) -> bool {
    let follower_index = match follower {
        NodeId::Auditor(auditor) => auditor.0,
        NodeId::Gateway(member) => member.0.into(),
        NodeId::Replica(member, replica) => (member.0 ^ replica.0).into(),
        NodeId::Ledger(_) | NodeId::Operator(_) | NodeId::OperatorConnection(..) => return false,
    };
    u16::from(firm.0) % 2 == follower_index % 2
}
