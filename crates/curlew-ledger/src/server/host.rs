//! The environment of a [`Server`](super::Server), which a process or the simulator provides.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use curlew_archiver::SegmentStore;
use curlew_beacon::BeaconKeyCertificate;
use curlew_messages::advice_counter::{CounterSwap, CounterWrites};
use curlew_messages::block::{BlockResult, SignedResult};
use curlew_messages::codec::Stored;
use curlew_messages::maintenance::Status;
use curlew_messages::upgrade::VersionReport;
use curlew_messages::{FirmId, Network, NodeId};

use super::EntrySource;
use crate::witness::WitnessInput;

/// Read access to what a ledger node has executed and stored.
pub trait Archive: Send + Sync {
    /// Returns the highest certified height, or 0.
    fn get_height(&self) -> u64;

    /// Waits until `height` is certified, and returns the highest certified height. Returns `None`
    /// if the node is stopping.
    fn wait_for_height(&self, height: u64) -> impl Future<Output = Option<u64>> + Send;

    /// Returns the network at the roster of the last executed block.
    fn get_network(&self) -> Arc<Network>;

    /// Returns the status after the last certified block.
    fn get_status(&self) -> Status;

    /// Returns `None` until key generation has finished, which precedes height 1.
    fn get_beacon_key(&self) -> Option<BeaconKeyCertificate>;

    /// Returns `None` for a `height` that is not certified, is below the floor, or that this node lacks.
    fn read_signed_result(&self, height: u64) -> impl Future<Output = Option<SignedResult>> + Send;

    /// Like [`Self::read_signed_result`], and decodes the result.
    fn read_result(&self, height: u64) -> impl Future<Output = Option<BlockResult>> + Send {
        async move { BlockResult::from_stored(&self.read_signed_result(height).await?.result).ok() }
    }

    /// Returns `None` for a `height` that is not certified, is below the floor, or that this node lacks.
    fn read_entries(&self, height: u64) -> impl Future<Output = Option<Vec<Bytes>>> + Send;

    /// The node's segments.
    fn segments(&self) -> &Arc<SegmentStore>;

    /// Returns the verified content of the policy `version`, if this node has it. Blocking.
    fn read_policy(&self, version: u64) -> Option<Bytes>;
}

/// The links, the mempool and the executor of a ledger node.
pub trait Host: Archive + 'static {
    /// Returns at least the height of every block that this node has voted to finalize, or `None` while
    /// it cannot tell.
    fn get_stored_height(&self) -> Option<u64>;

    /// Returns the firms whose ledger nodes this one finds slow.
    fn list_slow_leaders(&self) -> BTreeSet<FirmId>;

    /// Queues `frame`, or drops it if `peer` is disconnected or its queue is full.
    fn send_frame(&self, peer: NodeId, frame: Bytes);

    /// Waits until the queue of `peer` is short, and queues `frame`. Returns `None` if the connection
    /// has ended.
    fn send_with_backpressure(
        &self,
        peer: NodeId,
        frame: Bytes,
    ) -> impl Future<Output = Option<()>> + Send;

    /// Submits `entry` to consensus, and returns whether the mempool has admitted it.
    fn submit_entry(&self, entry: Bytes, source: EntrySource) -> bool;

    /// Queues `input` for the node's witness, or drops it if the queue is full.
    fn send_to_witness(&self, input: WitnessInput);

    /// Answers a [`SwapAdviceCounter`](curlew_messages::message::Message::SwapAdviceCounter) of `peer`. A
    /// host that stores no counters drops it.
    fn swap_advice_counter(&self, _peer: NodeId, _swap: CounterSwap) {}

    /// Likewise answers the `writes` of a collector.
    fn write_advice_counters(&self, _collector: NodeId, _writes: CounterWrites) {}

    /// Describes the releases of this node and its peers. A host without links to other releases has none.
    fn get_version_report(&self) -> Option<VersionReport> {
        None
    }

    /// Polls `task` until it ends, concurrently with the server.
    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static);

    /// Calls `function` where it may block. Returns `None` if the node is stopping.
    fn run_blocking<T: Send + 'static>(
        function: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> + Send;
}
