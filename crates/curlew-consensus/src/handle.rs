//! The application's access to a running ledger node.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use commonware_runtime::Metrics as _;
use curlew_beacon::{BeaconKeyCertificate, BeaconSignature};
use futures::stream::{FuturesUnordered, Stream, StreamExt};
use tokio::sync::watch;

use crate::messages::{Request, Response};
use crate::node::{Dispute, Node};
use crate::peer::PeerKey;
use crate::storage::{Certification, Commit, run_blocking};
use crate::{EntrySource, OrderedBlock, SubmitError};

/// A block's result with the ledger's signature over its digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CertifiedResult {
    /// The block's height.
    pub height: u64,
    /// What [`StateMachine::execute`](crate::StateMachine::execute) returned.
    pub result: Bytes,
    /// The certificate, and the source of the block's beacon.
    pub signature: BeaconSignature,
}

impl CertifiedResult {
    fn from_commit(height: u64, commit: Commit) -> Option<Self> {
        let Certification { result, signature, .. } = commit.certification?;
        Some(Self { height, result, signature })
    }
}

/// The condition of one node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// False from the start of the process or the epoch until the node knows that it cannot
    /// contradict an earlier vote.
    pub is_voting: bool,
    /// Whether the ledger [has blocks](crate::Config::has_history), and the node has seen none.
    pub lacks_history: bool,
    /// True unless f + 1 peers have confirmed within 3 s that they are at most a few blocks ahead.
    pub is_behind: bool,
    /// The latest epoch that the node knows of.
    pub epoch: u64,
    /// Whether the node is one of the peers of `epoch`.
    pub is_member: bool,
    /// The highest certified height, or 0.
    pub height: u64,
    /// The consensus view.
    pub view: u64,
    /// Whether every height from the floor to `height` is in this node's archive, and
    /// [`Config::has_derived_data`](crate::Config::has_derived_data) holds.
    pub is_archive_complete: bool,
    /// Entries submitted to this node that have not been executed.
    pub mempool_entry_count: usize,
}

/// The application's access to a running ledger node.
#[derive(Clone)]
pub struct Handle {
    node: Arc<Node>,
}

impl Handle {
    pub(crate) fn new(node: Arc<Node>) -> Self {
        Self { node }
    }

    /// Queues `entry` until a block holds it or this process ends. A duplicate of an entry that is
    /// queued or was just executed is accepted and dropped. Never blocks.
    pub fn submit(&self, entry: Bytes) -> Result<(), SubmitError> {
        self.node.scheduler.submit(entry, None)
    }

    /// Like [`Self::submit`], for an `entry` that a client of this node has sent.
    pub fn submit_from(&self, entry: Bytes, source: EntrySource) -> Result<(), SubmitError> {
        self.node.scheduler.submit(entry, Some(source))
    }

    /// Watches the highest certified height, which is 0 before the first block. It jumps when the
    /// node installs a snapshot, and starts from 0 again in a new process.
    pub fn watch_height(&self) -> watch::Receiver<u64> {
        self.node.height.subscribe()
    }

    /// Returns the highest height that is certified or whose block this node has stored, or `None` until
    /// it has the beacon key. A node stores a block durably before it votes to finalize it, so this covers
    /// its votes also after a power loss, which can lower the certified height.
    pub fn get_stored_height(&self) -> Option<u64> {
        let stored_height = self.node.stored_height.load(Ordering::SeqCst);
        let chain_height = stored_height.max(self.node.chain.get_executed_height());
        Some(chain_height.saturating_sub(self.node.beacon.get()?.height_offset))
    }

    /// Returns `None` for a height that is not certified, or that this node has yet to backfill.
    pub async fn get_result(&self, height: u64) -> Option<CertifiedResult> {
        let (chain_height, node) = (self.to_chain_height(height)?, self.node.clone());
        let commit = match node.get_cached_commit(chain_height) {
            Some(commit) => commit,
            None => self
                .node
                .check_storage(run_blocking(move || node.read_commit(chain_height)).await)??,
        };
        CertifiedResult::from_commit(height, commit)
    }

    /// Like [`Self::get_result`], and blocks instead of using the runtime.
    pub fn read_result(&self, height: u64) -> Option<CertifiedResult> {
        let commit = self.node.read_commit(self.to_chain_height(height)?);
        CertifiedResult::from_commit(height, self.node.check_storage(commit)??)
    }

    /// Like [`Self::get_block`], and blocks instead of using the runtime.
    pub fn read_block(&self, height: u64) -> Option<OrderedBlock> {
        let block = self.node.read_block(self.to_chain_height(height)?);
        Some(self.node.check_storage(block)??.to_ordered(height))
    }

    /// Returns `None` for a height that is not certified, or that this node has yet to backfill.
    pub async fn get_block(&self, height: u64) -> Option<OrderedBlock> {
        let (chain_height, node) = (self.to_chain_height(height)?, self.node.clone());
        let block = self
            .node
            .check_storage(run_blocking(move || node.read_block(chain_height)).await)??;
        Some(block.to_ordered(height))
    }

    /// Deletes blocks below `height`, and below [the floor](crate::StateMachine::get_floor_height). It
    /// frees whole files, and each call starts a new one, so space is freed by the following calls.
    pub async fn prune(&self, height: u64) {
        if let (Some(chain_height), node) = (self.to_chain_height(height), self.node.clone()) {
            self.node.check_storage(run_blocking(move || node.prune_archive(chain_height)).await);
        }
    }

    /// Returns the unverified answer of [`Config::serve_peer`](crate::Config::serve_peer) on the peer
    /// with `peer_index`, modulo the number of peers, or `None` after a timeout.
    pub async fn request_peer(&self, peer_index: usize, request: Bytes) -> Option<Bytes> {
        let peers = self.node.connections.list_keys();
        let peer = peers[peer_index.checked_rem(peers.len())?].clone();
        self.send_application_request(peer, request).await
    }

    /// Like [`Self::request_peer`] for all peers at once. Yields the answers as they arrive.
    pub fn request_all_peers(&self, request: Bytes) -> impl Stream<Item = Bytes> {
        let peers = self.node.connections.list_keys().into_iter();
        let requests = peers.map(|peer| self.send_application_request(peer, request.clone()));
        FuturesUnordered::from_iter(requests).filter_map(std::future::ready)
    }

    async fn send_application_request(&self, peer: PeerKey, request: Bytes) -> Option<Bytes> {
        match self.node.send_request(peer, Request::Application(request)).await? {
            Response::Application(response) => Some(response),
            _ => None,
        }
    }

    /// Returns `None` until key generation has finished, which precedes height 1.
    pub fn get_beacon_key(&self) -> Option<BeaconKeyCertificate> {
        self.node.beacon.get().map(|setup| setup.certificate.clone())
    }

    /// Returns the dispute over the next block, if there is one.
    pub fn get_dispute(&self) -> Option<Dispute> {
        self.node.dispute.lock().clone().filter(|it| it.height > *self.node.height.borrow())
    }

    /// Returns the node's condition.
    pub fn get_status(&self) -> Status {
        let (height, is_behind) = (*self.node.height.borrow(), self.node.is_behind());
        let lacks_history = self.node.lacks_history();
        let state = self.node.scheduler.lock();
        Status {
            is_voting: state.is_voting,
            lacks_history,
            is_behind,
            epoch: state.committee.epoch,
            is_member: state.committee.own_index.is_some(),
            height,
            view: state.pacer.get_view(),
            is_archive_complete: self.node.has_complete_history(),
            mempool_entry_count: state.mempool.count_local_entries(),
        }
    }

    /// Returns the [`Peer::id`](crate::Peer::id)s of the nodes whose proposals or probes are late.
    pub fn list_slow_leaders(&self) -> Vec<u16> {
        let state = self.node.scheduler.lock();
        state.list_slow_leaders().map(|index| state.committee.peers[index].id).collect()
    }

    /// Returns the node's metrics in the OpenMetrics text format, which ends with `# EOF`.
    /// `runtime_outbound_bandwidth_total` counts the bytes sent to other ledger nodes.
    pub fn encode_metrics(&self) -> String {
        let (status, metrics) = (self.get_status(), &self.node.metrics);
        metrics.height.set(status.height as i64);
        metrics.is_voting.set(status.is_voting.into());
        metrics.is_behind.set(status.is_behind.into());
        metrics.is_archive_complete.set(status.is_archive_complete.into());
        metrics
            .diverging_peers
            .set(self.get_dispute().map_or(0, |it| it.dissenter_ids.len()) as i64);
        metrics.epoch.set(status.epoch as i64);
        metrics.mempool_entries.set(status.mempool_entry_count as i64);
        let client_count = self.node.scheduler.lock().references.count_unreferenced_clients();
        metrics.unreferenced_clients.set(client_count as i64);
        let now = std::time::Instant::now();
        let account_count = self.node.scheduler.lock().mempool.quotas.count_depleted_accounts(now);
        metrics.depleted_quotas.set(account_count as i64);
        self.node.context.encode()
    }

    fn to_chain_height(&self, height: u64) -> Option<u64> {
        self.node.beacon.get()?.height_offset.checked_add(height).filter(|_| height > 0)
    }
}
