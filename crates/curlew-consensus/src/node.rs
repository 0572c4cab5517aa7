//! The state that a node's tasks share.

mod client;
mod completeness;
mod progress;
mod reports;
mod response_size;
pub mod scheduler;

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use commonware_runtime::Supervisor;
use commonware_runtime::telemetry::metrics::{Counter, Gauge, MetricsExt};
use commonware_runtime::tokio::Context;
use curlew_beacon::BeaconKeyCertificate;
use curlew_crypto::Digest;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, watch};

use self::client::Client;
pub use self::client::receive_responses;
use self::completeness::Completeness;
use self::progress::Progress;
pub use self::reports::PROBE_INTERVAL;
use self::reports::Reports;
use self::scheduler::Scheduler;
use crate::block::{Block, HashedBlock};
use crate::chain::{Candidate, Chain};
use crate::committee::ValidatorSet;
use crate::connections::Connections;
use crate::handover::{Handover, HandoverStore};
use crate::messages::Approval;
use crate::network::Senders;
use crate::peer::PeerKey;
use crate::storage::{Archive, Commit, SnapshotStore, StoredSnapshot};
use crate::{Config, ConsensusError, codec};

const CACHED_COMMIT_COUNT: usize = 64;

pub struct Metrics {
    pub height: Gauge,
    pub epoch: Gauge,
    pub is_voting: Gauge,
    pub is_behind: Gauge,
    pub is_archive_complete: Gauge,
    pub diverging_peers: Gauge,
    pub mempool_entries: Gauge,
    pub unreferenced_clients: Gauge,
    pub depleted_quotas: Gauge,
    pub delayed_proposals: Counter,
    pub nullified_views: Counter,
    pub sent_certificates: Counter,
    pub equivocations: Counter,
    pub invalid_shares: Counter,
    pub installed_snapshots: Counter,
}

impl Metrics {
    fn register(context: &Context) -> Self {
        Self {
            height: context.gauge("height", "Highest certified application height"),
            is_voting: context.gauge("voting", "1 if this node votes"),
            epoch: context.gauge("epoch", "Latest known epoch of the ledger nodes"),
            is_behind: context.gauge("behind", "1 unless peers confirm that this node is current"),
            is_archive_complete: context.gauge("archive_complete", "1 if no history is missing"),
            diverging_peers: context.gauge("diverging_peers", "Peers with another next result"),
            mempool_entries: context.gauge("mempool_entries", "Submitted entries not yet executed"),
            unreferenced_clients: context
                .gauge("unreferenced_clients", "Clients whose entries are proposed whole"),
            depleted_quotas: context
                .gauge("depleted_quotas", "Storage quotas of which over half is used"),
            delayed_proposals: context
                .counter("delayed_proposals", "Proposals whose entries had to be fetched"),
            nullified_views: context.counter("nullified_views", "Views that a quorum skipped"),
            sent_certificates: context.counter("sent_certificates", "Certificates sent to a peer"),
            equivocations: context.counter("equivocations", "Conflicting votes received"),
            invalid_shares: context.counter("invalid_shares", "Invalid signature shares received"),
            installed_snapshots: context.counter("installed_snapshots", "Snapshots downloaded"),
        }
    }
}

pub struct Node {
    pub config: Config,
    /// The committee of the latest known epoch, which execution may not have reached.
    pub committee: watch::Sender<Arc<ValidatorSet>>,
    pub handovers: HandoverStore,
    pub connections: Connections,
    pub context: Context,
    pub metrics: Metrics,
    pub senders: Senders,
    pub client: Client,
    pub archive: Archive,
    pub snapshots: SnapshotStore,
    /// Locked during a download of a snapshot.
    pub snapshot_download: tokio::sync::Mutex<()>,
    pub chain: Chain,
    pub scheduler: Scheduler,
    pub progress: Progress,
    pub reports: Mutex<Reports>,
    /// The latest unverified approval from each node that is about to take over.
    pub approvals: Mutex<HashMap<PeerKey, Approval>>,
    /// What this node's next block contributes to key generation or resharing.
    pub key_message: Mutex<Bytes>,
    pub beacon: OnceLock<BeaconSetup>,
    /// The latest one, whose block may have been certified since.
    pub dispute: Mutex<Option<Dispute>>,
    /// The highest certified application height.
    pub height: watch::Sender<u64>,
    /// The highest chain height of a block that this node has stored, in this process or an earlier one.
    pub stored_height: AtomicU64,
    /// The latest proposal that this node voted for.
    pub proposal: watch::Sender<Option<Arc<HashedBlock>>>,
    pub completeness: Completeness,
    /// [`StateMachine::get_floor_height`](crate::StateMachine::get_floor_height).
    floor_height: AtomicU64,
    recent_commits: Mutex<VecDeque<Commit>>,
    failures: mpsc::Sender<ConsensusError>,
    #[cfg(feature = "byzantine")]
    pub vote_sender: Mutex<Option<crate::network::EpochSender>>,
}

impl Node {
    /// Recovers what is on disk, and returns the latest snapshot for the executor.
    pub fn open(
        context: &Context,
        config: Config,
        senders: Senders,
        connections: Connections,
        failures: mpsc::Sender<ConsensusError>,
    ) -> io::Result<(Self, Option<StoredSnapshot>)> {
        let (handovers, handover) = HandoverStore::open(&config)?;
        let committee = Arc::new(ValidatorSet::new(&config, handover));
        connections.update(|sets| sets.ordering = committee.peers.clone());
        let (snapshots, snapshot) = SnapshotStore::open(config.data_directory.join("snapshots"))?;
        let chain = Chain::new(config.network_id);
        chain.enter_epoch(&committee);
        chain.set_executed_height(snapshot.as_ref().map_or(0, |snapshot| snapshot.height));
        let scan_start = snapshot.as_ref().map(|snapshot| snapshot.scan_start).unwrap_or_default();
        let stored_height = AtomicU64::default();
        let archive = Archive::open(
            &config.data_directory.join("archive"),
            scan_start,
            |location, block| {
                let candidate = chain.insert(Candidate::from_stored(location, block));
                stored_height.fetch_max(candidate.header.height, Ordering::SeqCst);
            },
        )?;
        let node = Self {
            client: Client::new(),
            committee: watch::Sender::new(committee.clone()),
            handovers,
            connections,
            context: context.child("handle"),
            metrics: Metrics::register(context),
            senders,
            archive,
            snapshots,
            snapshot_download: Default::default(),
            chain,
            scheduler: Scheduler::new(&config, committee),
            progress: Progress::open(&config)?,
            reports: Mutex::default(),
            approvals: Mutex::default(),
            key_message: Mutex::default(),
            beacon: OnceLock::new(),
            dispute: Mutex::default(),
            height: watch::Sender::new(0),
            stored_height,
            completeness: Completeness::new(),
            proposal: watch::Sender::new(None),
            floor_height: AtomicU64::default(),
            recent_commits: Mutex::default(),
            failures,
            #[cfg(feature = "byzantine")]
            vote_sender: Mutex::default(),
            config,
        };
        Ok((node, snapshot))
    }

    pub fn get_committee(&self) -> Arc<ValidatorSet> {
        self.committee.borrow().clone()
    }

    /// Waits until this node holds the handover of `epoch` or of a later one.
    pub async fn wait_for_epoch(&self, epoch: u64) {
        let mut committees = self.committee.subscribe();
        let outcome = committees.wait_for(|committee| committee.epoch >= epoch).await;
        outcome.map(drop).expect("the sender outlives this borrow");
    }

    /// Stops the node if `outcome` is an error.
    pub fn check_storage<T>(&self, outcome: io::Result<T>) -> Option<T> {
        outcome.map_err(|error| self.fail(error.into())).ok()
    }

    /// Stops the node.
    pub fn fail(&self, error: ConsensusError) {
        // Only the first failure is reported.
        let _ = self.failures.try_send(error);
    }

    /// Asks for blocks at full speed until this node has a beacon key and votes.
    pub fn update_startup_demand(&self) {
        self.scheduler.update(|state| {
            state.pacer.is_starting = self.beacon.get().is_none() || !state.is_voting;
        });
    }

    pub fn publish_height(&self, chain_height: u64) {
        self.chain.set_executed_height(chain_height);
        if let Some(setup) = self.beacon.get() {
            self.height.send_replace(chain_height - setup.height_offset);
        }
    }

    pub fn set_floor_height(&self, height: u64) {
        self.floor_height.store(height, Ordering::Relaxed);
    }

    /// Returns the first height of the chain that the archive must hold.
    pub fn get_first_height(&self) -> u64 {
        match (self.floor_height.load(Ordering::Relaxed), self.beacon.get()) {
            (height @ 1.., Some(setup)) => setup.height_offset + height,
            _ => 1,
        }
    }

    /// Deletes blocks below `chain_height`. It keeps what a start from any snapshot replays, and what a
    /// peer fetches that is too close to a snapshot to install it. Blocking.
    pub fn prune_archive(&self, chain_height: u64) -> io::Result<()> {
        let snapshot_height = self.snapshots.list().first().map_or(0, |oldest| oldest.height);
        let margin = self.config.snapshot_interval_blocks.div_ceil(4);
        let first_height =
            chain_height.min(self.get_first_height()).min(snapshot_height.saturating_sub(margin));
        self.archive.prune(first_height, self.chain.get_scan_start(&self.archive))
    }

    pub fn cache_commit(&self, commit: Commit) {
        let mut commits = self.recent_commits.lock();
        commits.truncate(CACHED_COMMIT_COUNT - 1);
        commits.push_front(commit);
    }

    pub fn get_cached_commit(&self, chain_height: u64) -> Option<Commit> {
        self.recent_commits.lock().iter().find(|commit| commit.height == chain_height).cloned()
    }

    /// Blocking.
    pub fn read_commit(&self, chain_height: u64) -> io::Result<Option<Commit>> {
        match self.get_cached_commit(chain_height) {
            Some(commit) => Ok(Some(commit)),
            None => self.read_executed(chain_height, Archive::read_commit),
        }
    }

    /// Blocking.
    pub fn read_block(&self, chain_height: u64) -> io::Result<Option<Block>> {
        let commit = self.get_cached_commit(chain_height);
        match commit.and_then(|it| self.chain.get(&it.block_digest)?.get_cached_body()) {
            Some(body) => Ok(Some(body.block.clone())),
            None => self.read_executed(chain_height, Archive::read_block),
        }
    }

    /// Blocking.
    pub fn read_record(&self, chain_height: u64) -> io::Result<Option<(Block, Commit)>> {
        self.read_executed(chain_height, Archive::read_record)
    }

    /// Returns whether this node holds every executed block, and all that is derived from them.
    pub fn has_complete_history(&self) -> bool {
        self.completeness.is_complete() && (self.config.has_derived_data)()
    }

    /// Returns whether the ledger [has blocks](Config::has_history), and this node has seen none.
    pub fn lacks_history(&self) -> bool {
        self.config.has_history
            && self.chain.tip.borrow().digest == self.chain.genesis_digest
            && self.stored_height.load(Ordering::SeqCst) == 0
    }

    /// Reads a record of an executed block, and has a corrupt one fetched again.
    fn read_executed<T>(
        &self,
        chain_height: u64,
        read: fn(&Archive, u64) -> io::Result<Option<T>>,
    ) -> io::Result<Option<T>> {
        if chain_height > self.chain.get_executed_height()
            || !self.archive.contains(chain_height)?
        {
            return Ok(None);
        }
        let record = read(&self.archive, chain_height)?;
        if record.is_none() && chain_height >= self.get_first_height() {
            tracing::warn!(chain_height, "an archived record is corrupt; fetching it from a peer");
            self.archive.remove(chain_height)?;
            self.completeness.request_repair();
        }
        Ok(record)
    }
}

impl Node {
    /// Moves ordering to the epoch of a verified handover, unless it is there already. Blocking.
    pub fn adopt_handover(&self, handover: Handover) -> io::Result<()> {
        let mut register = self.handovers.0.lock();
        if handover.start.epoch <= self.get_committee().epoch {
            return Ok(());
        }
        // The journal drops the votes of earlier epochs, so a restart must not return to one.
        // Two writes fill both files of the register, of which one may later be corrupted.
        let encoding = codec::encode(&handover);
        register.write(&encoding)?;
        register.write(&encoding)?;
        let committee = Arc::new(ValidatorSet::new(&self.config, Some(handover)));
        tracing::info!(
            epoch = committee.epoch,
            node_count = committee.node_count(),
            is_member = committee.own_index.is_some(),
            "entering an epoch"
        );
        self.scheduler.update(|state| state.enter_epoch(committee.clone(), Instant::now()));
        self.chain.enter_epoch(&committee);
        self.connections.update(|sets| sets.ordering = committee.peers.clone());
        self.committee.send_replace(committee);
        Ok(())
    }
}

/// The outcome of key generation that no epoch changes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeaconSetup {
    /// The chain height of the last key generation block, which is application height 0.
    pub height_offset: u64,
    pub certificate: BeaconKeyCertificate,
}

/// A block for which this node has no signature, and other nodes announce another result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Dispute {
    /// The block's height.
    pub height: u64,
    /// The digest of this node's result.
    pub digest: Digest,
    /// Whether this node has sent its share.
    pub is_signed: bool,
    /// Whether 2f + 1 nodes announce one other result.
    pub is_outvoted: bool,
    /// The ids of the peers with other results.
    pub dissenter_ids: Vec<u16>,
}
