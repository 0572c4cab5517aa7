//! Recent blocks, finalized or not, by digest.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use curlew_crypto::Digest;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, watch};

use crate::block::{Block, HashedBlock, Header};
use crate::committee::ValidatorSet;
use crate::peer::PeerKey;
use crate::storage::{Archive, Location};

/// Blocks kept from each peer before consensus has asked for them.
const MAX_UNREQUESTED_BLOCKS: usize = 3;
/// Executed blocks that stay available to peers that know only their digest.
const RETAINED_EXECUTED_BLOCKS: u64 = 64;
/// A stored block further ahead of execution than this is read from disk when it is needed.
const CACHED_PENDING_BLOCKS: u64 = 32;
/// The latest executed blocks stay in memory, for the application's readers.
const CACHED_EXECUTED_BLOCKS: u64 = 4;
/// Bounds memory while execution is stalled. An evicted block is fetched again.
const MAX_CANDIDATES: usize = 1 << 16;

/// A block that is or may become part of the chain.
pub struct Candidate {
    pub digest: Digest,
    pub header: Header,
    pub entry_bytes: usize,
    pub received_at: Instant,
    /// At least one of `body` and `location` is set.
    body: Mutex<Option<Arc<HashedBlock>>>,
    location: Mutex<Option<Location>>,
    /// Set once the block is synced.
    pub durability: OnceCell<()>,
}

impl Candidate {
    pub fn new(block: HashedBlock) -> Arc<Self> {
        Arc::new(Self {
            digest: block.digest,
            header: block.block.header,
            entry_bytes: block.block.count_entry_bytes(),
            received_at: Instant::now(),
            body: Mutex::new(Some(Arc::new(block))),
            location: Mutex::new(None),
            durability: OnceCell::new(),
        })
    }

    pub fn from_stored(location: Location, block: Block) -> Arc<Self> {
        let candidate = Self::new(HashedBlock::new(block));
        *candidate.location.lock() = Some(location);
        *candidate.body.lock() = None;
        candidate
    }

    pub fn get_cached_body(&self) -> Option<Arc<HashedBlock>> {
        self.body.lock().clone()
    }

    /// Returns the block from memory or disk. Blocking.
    pub fn load(&self, archive: &Archive) -> io::Result<Arc<HashedBlock>> {
        if let Some(body) = self.get_cached_body() {
            return Ok(body);
        }
        let location = self.location.lock().expect("a block without a cached body is stored");
        let block = archive.read_block_at(location)?.ok_or_else(|| {
            io::Error::other(format!("stored block {} is corrupt", self.header.height))
        })?;
        Ok(Arc::new(HashedBlock::new(block)))
    }

    /// Appends the block to the archive unless it is there already. Blocking.
    fn store(&self, archive: &Archive) -> io::Result<Location> {
        let mut location = self.location.lock();
        if let Some(location) = *location {
            return Ok(location);
        }
        let body = self.get_cached_body().expect("a block that is not stored is cached");
        Ok(*location.insert(archive.append_block(&body.block)?))
    }
}

/// The latest block that consensus has finalized. In view 0, it is the parent of the epoch.
#[derive(Clone, Copy, Debug)]
pub struct Tip {
    pub epoch: u64,
    pub view: u64,
    pub digest: Digest,
    /// Known only from a handover.
    pub height: Option<u64>,
}

#[derive(Default)]
struct State {
    candidates: HashMap<Digest, Arc<Candidate>>,
    by_height: BTreeSet<(u64, Digest)>,
    /// By sender, so that no peer evicts another's proposal.
    unrequested: HashMap<PeerKey, VecDeque<Arc<Candidate>>>,
    executed_height: u64,
}

impl State {
    fn insert(&mut self, candidate: Arc<Candidate>) -> Arc<Candidate> {
        self.by_height.insert((candidate.header.height, candidate.digest));
        let candidate = self.candidates.entry(candidate.digest).or_insert(candidate).clone();
        self.evict();
        candidate
    }

    fn evict(&mut self) {
        while let Some(&(height, digest)) = self.by_height.first()
            && (height.saturating_add(RETAINED_EXECUTED_BLOCKS) < self.executed_height
                || self.by_height.len() > MAX_CANDIDATES)
        {
            self.by_height.pop_first();
            self.candidates.remove(&digest);
        }
    }
}

pub struct Chain {
    state: Mutex<State>,
    arrivals: watch::Sender<()>,
    pub tip: watch::Sender<Tip>,
    pub genesis_digest: Digest,
}

impl Chain {
    pub fn new(network_id: Digest) -> Self {
        let genesis = Candidate::new(HashedBlock::new(Block::create_genesis(network_id)));
        let chain = Self {
            state: Mutex::default(),
            arrivals: watch::Sender::new(()),
            tip: watch::Sender::new(Tip {
                epoch: 0,
                view: 0,
                digest: genesis.digest,
                height: None,
            }),
            genesis_digest: genesis.digest,
        };
        chain.insert(genesis);
        chain
    }

    /// Replaces the tip if `tip` is of a later epoch or view.
    pub fn advance_tip(&self, tip: Tip) {
        self.tip.send_if_modified(|current| {
            let is_later = (tip.epoch, tip.view) > (current.epoch, current.view);
            if is_later {
                *current = tip;
            }
            is_later
        });
    }

    /// Cuts the chain at the parent of `committee`'s epoch. The previous epoch may have finalized
    /// further blocks, which nobody executes.
    pub fn enter_epoch(&self, committee: &ValidatorSet) {
        let Some(start) = committee.handover.as_ref().map(|handover| &handover.start) else {
            return;
        };
        let (digest, height) = (start.parent_digest, Some(start.parent_height));
        self.advance_tip(Tip { epoch: start.epoch, view: 0, digest, height });
        self.state.lock().unrequested.retain(|peer, _| committee.keys.contains(peer));
    }

    /// Retains a valid, notarized or finalized block, and returns the one copy of it.
    pub fn insert(&self, candidate: Arc<Candidate>) -> Arc<Candidate> {
        let candidate = self.state.lock().insert(candidate);
        self.arrivals.send_replace(());
        candidate
    }

    /// Buffers a block that `peer` has broadcast.
    pub fn insert_unrequested(&self, peer: PeerKey, candidate: Arc<Candidate>) {
        let mut state = self.state.lock();
        let queue = state.unrequested.entry(peer).or_default();
        queue.truncate(MAX_UNREQUESTED_BLOCKS - 1);
        queue.push_front(candidate);
        drop(state);
        self.arrivals.send_replace(());
    }

    pub fn get(&self, digest: &Digest) -> Option<Arc<Candidate>> {
        let state = self.state.lock();
        let mut unrequested = state.unrequested.values().flatten();
        state.candidates.get(digest).or_else(|| unrequested.find(|c| c.digest == *digest)).cloned()
    }

    /// Returns the unexecuted heights directly below `height` at which no block is retained.
    pub fn find_missing_heights(&self, height: u64) -> Range<u64> {
        let state = self.state.lock();
        let retained = state.by_height.range(..(height, Digest([0; 32]))).next_back();
        let last_height = retained.map_or(0, |(height, _)| *height).max(state.executed_height);
        height.min(last_height + 1)..height
    }

    /// Waits for a block to arrive, without requesting it.
    pub async fn wait_for(&self, digest: Digest) -> Arc<Candidate> {
        let mut arrivals = self.arrivals.subscribe();
        loop {
            if let Some(candidate) = self.get(&digest) {
                return candidate;
            }
            arrivals.changed().await.expect("the sender outlives this borrow");
        }
    }

    /// Appends `candidate` to the archive, without a sync. Blocking.
    pub fn store(&self, candidate: &Candidate, archive: &Archive) -> io::Result<Location> {
        let location = candidate.store(archive)?;
        let executed_height = self.get_executed_height();
        let first_height = executed_height.saturating_sub(CACHED_EXECUTED_BLOCKS);
        if !(first_height..executed_height + CACHED_PENDING_BLOCKS)
            .contains(&candidate.header.height)
        {
            *candidate.body.lock() = None;
        }
        Ok(location)
    }

    pub fn get_executed_height(&self) -> u64 {
        self.state.lock().executed_height
    }

    pub fn set_executed_height(&self, height: u64) {
        let mut state = self.state.lock();
        let previous_height = std::mem::replace(&mut state.executed_height, height);
        state.evict();
        let [start, end] =
            [previous_height, height].map(|it| it.saturating_sub(CACHED_EXECUTED_BLOCKS));
        let passed = state.by_height.range((start, Digest([0; 32]))..);
        for (_, digest) in passed.take_while(|(other_height, _)| *other_height < end) {
            let candidate = &state.candidates[digest];
            if candidate.location.try_lock().is_some_and(|location| location.is_some()) {
                *candidate.body.lock() = None;
            }
        }
    }

    /// Returns the location from which a restart must scan to recover every retained block.
    pub fn get_scan_start(&self, archive: &Archive) -> Location {
        let end = archive.get_end();
        let candidates: Vec<_> = self.state.lock().candidates.values().cloned().collect();
        candidates
            .iter()
            .filter_map(|candidate| *candidate.location.lock())
            .fold(end, Location::min)
    }
}
