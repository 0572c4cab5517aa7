//! The environment of a ledger node's server: an archive in memory, and an executor without threads.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use bytes::Bytes;
use curlew_archiver::{MemoryFiles, SegmentStore};
use curlew_beacon::BeaconKeyCertificate;
use curlew_ledger::Ledger;
use curlew_ledger::server::{Archive, EntrySource, Host};
use curlew_ledger::witness::WitnessInput;
use curlew_messages::block::SignedResult;
use curlew_messages::entry::Entry;
use curlew_messages::maintenance::Status;
use curlew_messages::segment::CertifiedSegment;
use curlew_messages::{FirmId, Network, NodeId, codec};
use futures::future::BoxFuture;
use parking_lot::{Mutex, RwLock};

use crate::ordering::OrderingNode;

/// What the ledger nodes have stored. They share one copy, and each sees a prefix of the blocks.
pub(crate) struct Chain {
    /// The result and the entries, by height from 1.
    blocks: Vec<(SignedResult, Vec<Bytes>)>,
    /// The latest segment after each block that certified one, by height.
    segments: BTreeMap<u64, CertifiedSegment>,
    pub policies: BTreeMap<u64, Bytes>,
    network: Arc<Network>,
    status: Status,
    beacon_key: BeaconKeyCertificate,
}

impl Chain {
    pub fn new(ledger: &Ledger, beacon_key: BeaconKeyCertificate) -> Self {
        let (network, status) = (ledger.network().clone(), ledger.get_status());
        Self {
            blocks: Vec::new(),
            segments: BTreeMap::new(),
            policies: BTreeMap::new(),
            network,
            status,
            beacon_key,
        }
    }

    /// Appends the block that `ledger` has just executed.
    pub fn append_block(&mut self, ledger: &Ledger, result: SignedResult, entries: Vec<Bytes>) {
        self.blocks.push((result, entries));
        self.segments.extend(ledger.get_latest_segment());
        (self.network, self.status) = (ledger.network().clone(), ledger.get_status());
        if let Some((policy, content)) = ledger.policy() {
            self.policies.entry(policy.version).or_insert_with(|| content.clone());
        }
    }
}

/// What a server has asked of its host.
#[derive(Default)]
pub(crate) struct HostOutput {
    pub frames: Vec<(NodeId, Bytes)>,
    pub witness_entries: Vec<WitnessInput>,
    tasks: Vec<BoxFuture<'static, ()>>,
}

/// A node's scheduler, which its host owns while the server handles one input.
pub(crate) struct MempoolAccess {
    pub node: Box<OrderingNode>,
    pub now: Instant,
    /// Whether [`Fault::EvidenceLoss`](crate::Fault::EvidenceLoss) drops evidence after its admission.
    pub drops_evidence: bool,
    /// Whether [`Fault::VoteLoss`](crate::Fault::VoteLoss) does that with votes.
    pub drops_votes: bool,
    /// Whether an admitted entry requires a poll of the scheduler.
    pub needs_poll: bool,
}

pub(crate) struct SimulatedHost {
    pub mempool: Mutex<Option<MempoolAccess>>,
    chain: Arc<RwLock<Chain>>,
    height: AtomicU64,
    segments: Arc<SegmentStore>,
    output: Mutex<HostOutput>,
}

/// The tasks that wait for a block. Each holds its host, so the host cannot own them.
#[derive(Default)]
pub(crate) struct Executor {
    waiting_tasks: Vec<BoxFuture<'static, ()>>,
    polled_height: u64,
}

impl Executor {
    /// Polls each task of `host` that can make progress, and returns the output since the last call.
    pub fn run_tasks(&mut self, host: &SimulatedHost) -> HostOutput {
        let mut context = Context::from_waker(Waker::noop());
        let mut is_pending =
            |task: &mut BoxFuture<'static, ()>| task.as_mut().poll(&mut context).is_pending();
        if std::mem::replace(&mut self.polled_height, host.get_height()) != host.get_height() {
            self.waiting_tasks.retain_mut(&mut is_pending);
        }
        let mut new_tasks = std::mem::take(&mut host.output.lock().tasks);
        new_tasks.retain_mut(is_pending);
        self.waiting_tasks.extend(new_tasks);
        std::mem::take(&mut host.output.lock())
    }
}

impl SimulatedHost {
    pub fn new(chain: Arc<RwLock<Chain>>, height: u64) -> Self {
        Self {
            mempool: Mutex::default(),
            chain,
            height: height.into(),
            segments: SegmentStore::new(Arc::<MemoryFiles>::default()),
            output: Mutex::default(),
        }
    }

    /// Raises the certified height to `height`, and returns whether it was lower.
    pub fn raise_height(&self, height: u64) -> bool {
        let is_higher = self.height.fetch_max(height, Ordering::Relaxed) < height;
        self.publish_latest_segment();
        is_higher
    }

    /// Gives the host a node's `segments`. Until then, it serves the blocks below the floor too.
    pub fn with_segments(self, segments: Arc<SegmentStore>) -> Self {
        let host = Self { segments, ..self };
        host.publish_latest_segment();
        host
    }

    fn publish_latest_segment(&self) {
        let chain = self.chain.read();
        let latest = chain.segments.range(..=self.get_height()).next_back();
        self.segments.set_latest_segment(latest.map(|(&height, &segment)| (height, segment)));
    }

    fn find_index(&self, height: u64) -> Option<usize> {
        (1..=self.get_height())
            .contains(&self.segments.check_floor(height)?)
            .then(|| height as usize - 1)
    }
}

impl Archive for SimulatedHost {
    fn get_height(&self) -> u64 {
        self.height.load(Ordering::Relaxed)
    }

    fn wait_for_height(&self, height: u64) -> impl Future<Output = Option<u64>> {
        std::future::poll_fn(move |_| match self.get_height() {
            latest if latest >= height => Poll::Ready(Some(latest)),
            _ => Poll::Pending,
        })
    }

    fn get_network(&self) -> Arc<Network> {
        self.chain.read().network.clone()
    }

    fn get_status(&self) -> Status {
        self.chain.read().status.clone()
    }

    fn get_beacon_key(&self) -> Option<BeaconKeyCertificate> {
        Some(self.chain.read().beacon_key.clone())
    }

    async fn read_signed_result(&self, height: u64) -> Option<SignedResult> {
        Some(self.chain.read().blocks[self.find_index(height)?].0.clone())
    }

    async fn read_entries(&self, height: u64) -> Option<Vec<Bytes>> {
        Some(self.chain.read().blocks[self.find_index(height)?].1.clone())
    }

    fn segments(&self) -> &Arc<SegmentStore> {
        &self.segments
    }

    fn read_policy(&self, version: u64) -> Option<Bytes> {
        self.chain.read().policies.get(&version).cloned()
    }
}

impl Host for SimulatedHost {
    fn get_stored_height(&self) -> Option<u64> {
        Some(self.get_height())
    }

    fn list_slow_leaders(&self) -> BTreeSet<FirmId> {
        let access = self.mempool.lock();
        let indices = access.iter().flat_map(|it| it.node.scheduler.list_slow_leaders());
        indices.map(|index| FirmId(index as u8)).collect()
    }

    fn send_frame(&self, peer: NodeId, frame: Bytes) {
        self.output.lock().frames.push((peer, frame));
    }

    async fn send_with_backpressure(&self, peer: NodeId, frame: Bytes) -> Option<()> {
        self.send_frame(peer, frame);
        Some(())
    }

    fn submit_entry(&self, entry: Bytes, source: EntrySource) -> bool {
        let mut access = self.mempool.lock();
        let MempoolAccess { node, now, drops_evidence, drops_votes, needs_poll } =
            access.as_mut().expect("a server submits entries only while it handles input");
        if *drops_evidence && codec::decode::<Entry>(&entry).is_ok_and(|it| it.body.is_evidence())
            || *drops_votes && crate::vote_faults::is_vote_entry(&entry)
        {
            return true;
        }
        let entry = curlew_ordering::Entry::new(entry);
        let result = node.scheduler.submit_entry(entry, Some(source), *now);
        *needs_poll |= result == Ok(true);
        result.is_ok()
    }

    fn send_to_witness(&self, input: WitnessInput) {
        self.output.lock().witness_entries.push(input);
    }

    fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.output.lock().tasks.push(Box::pin(task));
    }

    async fn run_blocking<T: Send + 'static>(
        function: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        Some(function())
    }
}
