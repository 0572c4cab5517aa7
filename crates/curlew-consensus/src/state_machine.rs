//! The interface to the replicated application.

use std::time::Duration;

use bytes::Bytes;
use curlew_beacon::{BeaconShare, DividedShare};
use curlew_crypto::Digest;

use crate::Peer;

/// The largest [`Execution::result`] that a node can send to a peer that lacks it. A larger one
/// stops the node before it signs.
pub const MAX_RESULT_BYTES: usize = 12 << 20;

/// The reason why a snapshot cannot be restored.
pub type RestoreError = Box<dyn std::error::Error + Send + Sync>;

/// A finalized block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderedBlock {
    /// Consecutive, starting at 1.
    pub height: u64,
    /// 0 for the genesis peers. It rises by 1 in the first block of the peers that the latest
    /// [`Execution::next_peers`] has requested.
    pub epoch: u64,
    /// The authenticated proposer's [`Peer::id`].
    pub proposer: u16,
    /// The proposer's monotonic time since the parent block, at most
    /// [`MAX_ELAPSED_MS`](crate::MAX_ELAPSED_MS).
    pub elapsed_ms: u32,
    /// Unauthenticated entries. An entry can repeat an entry of this or an earlier block.
    pub entries: Vec<Bytes>,
}

/// The outcome of one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Execution {
    /// What the ledger signs. It must bind `result`.
    pub digest: Digest,
    /// What followers download, at most [`MAX_RESULT_BYTES`].
    pub result: Bytes,
    /// Requests the peers of the next epoch, in place of any request that has not taken effect.
    /// They take over once a quorum of them holds shares of the beacon key. A list that fails
    /// [`validate_peers`](crate::validate_peers) is ignored.
    pub next_peers: Option<Vec<Peer>>,
}

/// When a node sends its signature share for a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SigningRule {
    /// As soon as it has executed the block. Every honest node that signs runs the same release.
    AtOnce,
    /// Once a quorum has announced the same result, which takes one more message delay.
    AfterQuorum,
    /// Not at all, since the release lacks the rules in force. The node writes no snapshot either.
    Never,
}

/// A deterministic application. One dedicated thread calls `execute(h)`, `apply_beacon(h)`,
/// `execute(h + 1)` and so on; `snapshot` occurs only between two blocks.
pub trait StateMachine: Send + 'static {
    /// Announces the entries of a proposal that may become the next block, so that work on them can
    /// overlap with the votes. It must not affect any result or snapshot.
    fn prepare(&mut self, _entries: &[Bytes]) {}

    /// Like [`Self::prepare`], for the next block of a backlog. Its time matters more than its CPU cost.
    fn prepare_in_parallel(&mut self, _entries: &[Bytes]) {}

    /// Returns the rule for the next block. It must follow from the certified results and the release.
    fn get_signing_rule(&self) -> SigningRule {
        SigningRule::AtOnce
    }

    /// Returns whether the next block's digest binds the present state. Under
    /// [`SigningRule::AfterQuorum`], only such a state is written as a snapshot, once that block is certified.
    fn is_state_digest_due(&self) -> bool {
        false
    }

    /// Applies a finalized block.
    fn execute(&mut self, block: &OrderedBlock) -> Execution;

    /// Receives this node's signature share for the finalized block that was just executed, as the
    /// other nodes do. A node that is catching up skips the call. It must not affect the state.
    fn publish_share(&mut self, _share: BeaconShare<DividedShare>) {}

    /// Receives the beacon of the block that was just executed, before its height is published. It must
    /// be quick, and must not affect the state.
    fn publish_beacon(&mut self, _beacon: Digest) {}

    /// Applies the beacon of the block that was just executed.
    fn apply_beacon(&mut self, beacon: Digest);

    /// Returns whether the state changes as time passes, even without entries.
    fn has_pending_deadline(&self) -> bool;

    /// Returns a lower bound on the time between blocks, beside the configured one. Nodes should
    /// agree on it to well within the leader timeout.
    fn get_min_block_interval(&self) -> Duration {
        Duration::ZERO
    }

    /// Returns the [`Peer::id`]s of at most f leaders whose views are nullified at once. It must follow from
    /// the replicated state.
    fn list_skipped_leaders(&self) -> Vec<u16> {
        Vec::new()
    }

    /// Returns the first height that every node must hold. No node repairs or backfills an earlier
    /// block, and [`Handle::prune`](crate::Handle::prune) may delete it.
    fn get_floor_height(&self) -> u64 {
        0
    }

    /// Serializes the state. Equal states must give equal bytes, because a node installs only a
    /// snapshot whose hash several peers report.
    fn snapshot(&self) -> Vec<u8>;

    /// Replaces the state with `snapshot`. It can follow any block, or replace its `apply_beacon`.
    fn restore(&mut self, snapshot: &[u8]) -> Result<(), RestoreError>;

    /// Returns whether `snapshot` is of a release whose blocks get the same results only from its last
    /// snapshot on. A node then signs no result until a quorum has no snapshot beyond its height.
    fn has_earlier_rules(&self, _snapshot: &[u8]) -> bool {
        false
    }
}
