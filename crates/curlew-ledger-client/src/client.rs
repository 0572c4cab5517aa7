//! Sends a request to one ledger node after another, and routes their replies.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use curlew_counters::Route;
use curlew_messages::advice_counter::{CollectionRequest, CounterReceipts, CounterSwap};
use curlew_messages::certificate::VoteRequest;
use curlew_messages::message::{EvidenceRequest, Message};
use curlew_messages::segment_requests::SegmentRequest;
use curlew_messages::{Network, NodeId, codec};
use curlew_transport::{Endpoint, SendError};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};
use tracing::trace;

use crate::queries::REPLY_TIMEOUT;

/// Equal for a request and its reply.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum ReplyKey {
    RequestId(u64),
    Policy { version: u64 },
    Status,
    Blocks,
    MaintenanceBlocks,
}

impl ReplyKey {
    fn from_message(message: &Message<'_>) -> Option<Self> {
        Some(match *message {
            Message::GetEvidence(EvidenceRequest { request_id, .. })
            | Message::Evidence { request_id, .. }
            | Message::SegmentRequest { request_id, .. }
            | Message::SegmentReply { request_id, .. }
            | Message::SwapAdviceCounter(CounterSwap { request_id, .. })
            | Message::CollectCounter(CollectionRequest { request_id, .. })
            | Message::CounterReceipts(CounterReceipts { request_id, .. })
            | Message::AdviceCounter { request_id, .. }
            | Message::GetBatchEvidence { request_id, .. }
            | Message::BatchEvidence { request_id, .. }
            | Message::GetSilentAuditors { request_id }
            | Message::SilentAuditors { request_id, .. }
            | Message::GetVersions { request_id }
            | Message::Versions { request_id, .. }
            | Message::GetDiagnosis { request_id }
            | Message::Diagnosis { request_id, .. }
            | Message::GetLeaves { request_id, .. }
            | Message::Leaves { request_id, .. }
            | Message::GetReauditVotes(VoteRequest { request_id, .. })
            | Message::ReauditVotes { request_id, .. } => Self::RequestId(request_id),
            Message::GetPolicy { version } | Message::Policy { version, .. } => {
                Self::Policy { version }
            }
            Message::GetStatus | Message::Status(_) => Self::Status,
            Message::GetBlocks { .. } | Message::Blocks(_) => Self::Blocks,
            Message::GetMaintenanceBlocks { .. } | Message::MaintenanceBlocks(_) => {
                Self::MaintenanceBlocks
            }
            _ => return None,
        })
    }
}

/// Which ledger node a query asks first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum NodeSelection {
    /// The next one for each query, so that no node serves all replies of a long-lived process.
    RoundRobin,
    /// The one that replied last, so that an unresponsive node delays a series of queries only once.
    Sticky,
}

/// Bounded by one reply for each request sent.
type ReplySender = mpsc::UnboundedSender<(NodeId, Bytes)>;

/// Queries the ledger nodes, and trusts none of them.
pub struct LedgerClient {
    pub(crate) endpoint: Endpoint<NodeId>,
    network: watch::Receiver<Arc<Network>>,
    selection: NodeSelection,
    /// The index, among the roster's ledger nodes, of the one to ask first, by [`NodeSelection`].
    first_node_indices: [AtomicUsize; 2],
    next_request_id: AtomicU64,
    waiters: Mutex<HashMap<(NodeId, ReplyKey), Vec<ReplySender>>>,
    /// How a gateway sends its advice counters.
    pub(crate) counter_route: Mutex<Route>,
}

impl LedgerClient {
    /// Creates a client of the ledger nodes in the latest `network`. The owner of `endpoint` must
    /// pass the messages that it receives to [`Self::handle_message`].
    pub fn new(
        endpoint: Endpoint<NodeId>,
        network: watch::Receiver<Arc<Network>>,
        selection: NodeSelection,
    ) -> Self {
        let (first_node_indices, next_request_id, waiters, counter_route) = Default::default();
        Self {
            endpoint,
            network,
            selection,
            first_node_indices,
            next_request_id,
            waiters,
            counter_route,
        }
    }

    /// Passes `frame`, which decodes to `message`, to the queries that await it from `sender`.
    pub fn handle_message(&self, sender: NodeId, message: &Message<'_>, frame: &Bytes) {
        // A reply that no query awaits any more has a key too.
        if let (NodeId::Ledger(firm), &Message::AdviceCounter { key: Some(key), .. }) =
            (sender, message)
        {
            self.counter_route.lock().handle_key(firm, key);
        }
        let Some(key) = ReplyKey::from_message(message) else { return };
        for waiter in self.waiters.lock().remove(&(sender, key)).unwrap_or_default() {
            let _ = waiter.send((sender, frame.clone()));
        }
    }

    /// Returns a `request_id` that no other request of this client has.
    pub fn allocate_request_id(&self) -> u64 {
        self.next_request_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Prepares to send all `requests` to each node in turn. The next node is asked when no reply has
    /// arrived for `timeout`, unless a long one is arriving.
    pub fn start_query(&self, requests: &[Message<'_>], timeout: Duration) -> Query<'_> {
        let mut nodes: VecDeque<_> =
            self.network.borrow().firms().map(NodeId::Ledger).enumerate().collect();
        // One read of the segments is a series of queries.
        let selection = match requests {
            [Message::SegmentRequest { request: SegmentRequest::Blobs(_), .. }] => {
                NodeSelection::Sticky
            }
            _ => self.selection,
        };
        let first_node_index = &self.first_node_indices[selection as usize];
        let step = usize::from(selection == NodeSelection::RoundRobin);
        nodes.rotate_left(first_node_index.fetch_add(step, Ordering::Relaxed) % nodes.len());
        self.create_query(requests, timeout, nodes)
    }

    /// Returns the network at the latest roster.
    pub fn get_network(&self) -> Arc<Network> {
        self.network.borrow().clone()
    }

    /// Like [`Self::start_query`], for `nodes` with their indices among the ledger nodes.
    pub(crate) fn create_query(
        &self,
        requests: &[Message<'_>],
        timeout: Duration,
        nodes: VecDeque<(usize, NodeId)>,
    ) -> Query<'_> {
        let encode = |request: &Message<'_>| {
            (ReplyKey::from_message(request).expect("the message is a request"), request.to_frame())
        };
        let (sender, receiver) = mpsc::unbounded_channel();
        Query {
            client: self,
            requests: requests.iter().map(encode).collect(),
            timeout,
            unasked_nodes: nodes,
            replies: HashMap::new(),
            sender,
            receiver,
        }
    }

    /// Sends `request` to one node after another, until `verify` accepts a reply. Returns `None`
    /// after the last node.
    pub async fn fetch_reply<T>(
        &self,
        request: Message<'_>,
        timeout: Duration,
        verify: impl Fn(NodeId, Message<'_>) -> Option<T>,
    ) -> Option<T> {
        let mut query = self.start_query(&[request], timeout);
        loop {
            let (node, frames) = query.receive_replies().await?;
            if let Some(verified) = codec::decode(&frames[0]).ok().and_then(|it| verify(node, it)) {
                return Some(verified);
            }
        }
    }
}

/// One pass over the ledger nodes. A reply that arrives after its timeout still counts.
pub struct Query<'a> {
    client: &'a LedgerClient,
    requests: Vec<(ReplyKey, Bytes)>,
    timeout: Duration,
    /// With their indices among the ledger nodes.
    unasked_nodes: VecDeque<(usize, NodeId)>,
    /// The index and the replies so far of each node that has a request outstanding.
    replies: HashMap<NodeId, (usize, Vec<Bytes>)>,
    sender: ReplySender,
    receiver: mpsc::UnboundedReceiver<(NodeId, Bytes)>,
}

impl Query<'_> {
    /// Returns a further node with its unverified reply to each request, or `None` if no node is left.
    pub async fn receive_replies(&mut self) -> Option<(NodeId, Vec<Bytes>)> {
        loop {
            let (is_deferred, timeout) = match self.ask_next_node() {
                Err(SendError::ReplyInProgress) => (true, self.timeout.min(REPLY_TIMEOUT)),
                _ => (false, self.timeout),
            };
            while (is_deferred || !self.replies.is_empty())
                && let Ok(Some((node, frame))) =
                    tokio::time::timeout(timeout, self.receiver.recv()).await
            {
                let Some((index, mut frames)) = self.replies.remove(&node) else { continue };
                frames.push(frame);
                if frames.len() == self.requests.len() {
                    if matches!(node, NodeId::Ledger(_)) {
                        self.client.first_node_indices[NodeSelection::Sticky as usize]
                            .store(index, Ordering::Relaxed);
                    }
                    return Some((node, frames));
                }
                let _ = self.send_next_request(node, index, frames);
            }
            if self.unasked_nodes.is_empty() && !self.is_reply_in_progress() {
                return None;
            }
        }
    }

    fn is_reply_in_progress(&self) -> bool {
        let mut requests = self.replies.values().map(|(_, it)| &self.requests[it.len()].1);
        requests.any(|request| self.client.endpoint.is_reply_in_progress(request))
    }

    /// Sends the first request to the next connected node.
    fn ask_next_node(&mut self) -> Result<(), SendError> {
        while let Some((index, node)) = self.unasked_nodes.pop_front() {
            match self.send_next_request(node, index, Vec::new()) {
                Ok(()) => return Ok(()),
                Err(error @ SendError::ReplyInProgress) => {
                    self.unasked_nodes.push_back((index, node));
                    return Err(error);
                }
                Err(_) => {}
            }
        }
        Err(SendError::Disconnected)
    }

    /// Sends `node` the request that follows its `replies`.
    fn send_next_request(
        &mut self,
        node: NodeId,
        index: usize,
        replies: Vec<Bytes>,
    ) -> Result<(), SendError> {
        let (key, frame) =
            self.requests.get(replies.len()).cloned().ok_or(SendError::UnknownPeer)?;
        trace!(target: "ledger_requests", "{frame:x}");
        // The lock keeps the reply from being routed before the waiter is registered.
        let mut waiters = self.client.waiters.lock();
        self.client.endpoint.send(node, frame)?;
        waiters.entry((node, key)).or_default().push(self.sender.clone());
        self.replies.insert(node, (index, replies));
        Ok(())
    }
}

impl Drop for Query<'_> {
    fn drop(&mut self) {
        let mut waiters = self.client.waiters.lock();
        for (&node, (_, replies)) in &self.replies {
            let key = (node, self.requests[replies.len()].0);
            let mut senders = waiters.remove(&key).unwrap_or_default();
            senders.retain(|sender| !sender.same_channel(&self.sender));
            waiters.extend((!senders.is_empty()).then_some((key, senders)));
        }
    }
}
