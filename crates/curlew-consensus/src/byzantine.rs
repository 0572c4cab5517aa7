//! Deliberate deviations from the protocol, for fault tests.

use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Context, Notarize, Proposal, Vote};
use commonware_cryptography::{ed25519, sha256};
use commonware_p2p::{Recipients, Sender as _};
use curlew_beacon::DividedShare;

use crate::MAX_ELAPSED_MS;
use crate::block::{Block, HashedBlock, Header};
use crate::committee::ValidatorSet;
use crate::config::Misbehavior;
use crate::node::Node;

/// Returns the header to propose, and whether the block may hold entries.
pub fn alter_proposal(node: &Node, header: Header, accepts_entries: bool) -> (Header, bool) {
    match node.config.misbehavior {
        Some(Misbehavior::Censor) => (header, false),
        Some(Misbehavior::InflateTime) => {
            (Header { elapsed_ms: MAX_ELAPSED_MS, ..header }, accepts_entries)
        }
        _ => (header, accepts_entries),
    }
}

pub fn equivocate(
    node: &Node,
    committee: &ValidatorSet,
    context: &Context<sha256::Digest, ed25519::PublicKey>,
    block: &Block,
) {
    if node.config.misbehavior != Some(Misbehavior::Equivocate) {
        return;
    }
    let mut header = block.header;
    header.elapsed_ms = header.elapsed_ms.abs_diff(1);
    let twin = HashedBlock::new(Block { header, entries: Vec::new(), ..block.clone() });
    let proposal = Proposal::new(context.round, context.parent.0, sha256::Digest(twin.digest.0));
    let vote = Notarize::sign(&committee.scheme, proposal).expect("this node is a signer");
    let vote = Vote::Notarize(vote).encode();
    let mut vote_sender = node.vote_sender.lock().clone().expect("the engine has started");
    // Over successive turns, either block or neither reaches a quorum.
    let turn = header.view as usize / committee.node_count();
    for peer in committee.iter_other_keys().take(1 + turn % (committee.node_count() - 1)) {
        node.senders.blocks.send(peer, &twin.block.clone().into());
        vote_sender.send(Recipients::One(peer.clone()), vote.clone(), true);
    }
}

pub fn alter_share(node: &Node, share: Option<DividedShare>) -> Option<DividedShare> {
    match node.config.misbehavior {
        Some(Misbehavior::WithholdShares) => None,
        Some(Misbehavior::CorruptShares) => share.map(|share| {
            // A multiple of the share is a valid point.
            DividedShare::decompress(&share.undivide(1))
        }),
        _ => share,
    }
}
