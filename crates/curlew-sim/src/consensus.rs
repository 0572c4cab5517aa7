//! Consensus, modelled as a correct ordering service whose proposers take turns.

use std::sync::Arc;

use bytes::Bytes;
use curlew_beacon::BeaconSignature;
use curlew_ledger::witness::LedgerView;
use curlew_ledger::{BlockInput, Execution, Ledger, Replica};
use curlew_messages::NodeId;
use curlew_messages::block::{CertifiedBlock, SignedResult};
use curlew_messages::genesis::FirmId;
use parking_lot::RwLock;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::ledger_host::Chain;
use crate::mempool::Mempool;
use crate::scheduler::{Event, Input};
use crate::{Fixture, Invariant, Simulation};

/// The longest time between blocks, and the most that one block can advance ledger time.
const HEARTBEAT_INTERVAL_MS: u64 = 1000;
/// How much more time than has passed the validators let a proposer claim.
const ELAPSED_TOLERANCE_MS: u64 = 250;
/// How long the turn of an absent proposer takes.
const PROPOSER_TIMEOUT_MS: u64 = 300;
/// The blocks between the request for an epoch and its start.
const EPOCH_CHANGE_BLOCK_COUNT: u64 = 6;

/// A finalized block.
pub struct Block {
    /// The result and its signature.
    pub certified: CertifiedBlock,
    /// The entries, valid or not.
    pub entries: Vec<Bytes>,
    /// The result as ledger nodes store and send it.
    pub stored_result: Vec<u8>,
    /// The beacon signature.
    pub signature: BeaconSignature,
}

pub(crate) struct Consensus {
    pub replica: Replica,
    /// A second instance, which is replaced by a snapshot of itself at random.
    restarting_replica: Replica,
    /// By height, from 1.
    pub blocks: Vec<Block>,
    pub chain: Arc<RwLock<Chain>>,
    /// The number of stall faults in effect.
    pub stall_count: usize,
    pub mempool: Mempool,
    /// What the witnesses see, by height from 0.
    pub ledger_views: Vec<Arc<LedgerView>>,
    /// The first height of each epoch after the genesis.
    epoch_heights: Vec<u64>,
    view: usize,
    last_block_ms: u64,
}

impl Consensus {
    pub fn new(fixture: &Fixture) -> Self {
        let network = &fixture.network;
        let replica = Replica::new(network.clone(), 0);
        Self {
            chain: Arc::new(Chain::new(&replica.ledger, fixture.beacon.certificate()).into()),
            replica,
            restarting_replica: Replica::new(network.clone(), 0),
            blocks: Vec::new(),
            stall_count: 0,
            mempool: Mempool::default(),
            ledger_views: vec![Arc::new(Ledger::new(network.clone()).create_view())],
            epoch_heights: Vec::new(),
            view: 0,
            last_block_ms: 0,
        }
    }

    /// Returns what a Byzantine proposer orders. It censors some or all entries, which stay in the
    /// mempool, replays and corrupts old ones, and shuffles the result.
    fn take_hostile_entries(&mut self, random: &mut impl Rng) -> Vec<Bytes> {
        let inclusion_probability = *[0.0, 0.5, 1.0].choose(random).expect("3 choices");
        let mut entries = self.mempool.take_entries(|_| random.random_bool(inclusion_probability));
        for _ in 0..3 {
            let old = self.blocks.choose(random).and_then(|block| block.entries.choose(random));
            let Some(mut entry) = old.map(|entry| entry.to_vec()) else { continue };
            if random.random() {
                let index = random.random_range(0..entry.len());
                entry[index] ^= random.random_range(1..=u8::MAX);
            }
            entries.push(entry.into());
        }
        entries.shuffle(random);
        entries
    }
}

impl Simulation {
    /// Drops the entries that wait for a block, as a power loss of every ledger node does.
    pub fn clear_mempool(&mut self) {
        self.consensus.mempool = Mempool::default();
    }

    /// Gives the next proposer its turn if there is work, and schedules the following turn.
    pub(crate) fn handle_proposal(&mut self) {
        let (consensus, now_ms) = (&mut self.consensus, self.scheduler.now_ms);
        let elapsed_ms = now_ms - consensus.last_block_ms;
        let has_work = !consensus.mempool.is_empty()
            || consensus.replica.ledger.has_pending_deadline()
            || elapsed_ms >= HEARTBEAT_INTERVAL_MS;
        let mut delay_ms = self.config.block_interval_ms;
        if has_work && consensus.stall_count == 0 {
            consensus.view += 1;
            let proposer = FirmId((consensus.view % self.config.auditor_counts.len()) as u8);
            if !self.processes[&NodeId::Ledger(proposer)].is_running() {
                delay_ms = PROPOSER_TIMEOUT_MS;
            } else if self.config.is_byzantine(NodeId::Ledger(proposer)) {
                let entries = consensus.take_hostile_entries(&mut self.scheduler.random);
                self.finalize_block(proposer, elapsed_ms + ELAPSED_TOLERANCE_MS, entries);
            } else {
                let height = consensus.blocks.len();
                let entries = consensus.mempool.take_entries(|it| it.is_known_to(proposer, height));
                self.finalize_block(proposer, elapsed_ms, entries);
            }
        }
        self.scheduler.schedule_event(now_ms + delay_ms, Event::Proposal);
    }

    fn finalize_block(&mut self, proposer: FirmId, elapsed_ms: u64, entries: Vec<Bytes>) {
        let previous_network = self.network().clone();
        let Consensus {
            replica,
            restarting_replica,
            blocks,
            chain,
            last_block_ms,
            epoch_heights,
            ledger_views,
            ..
        } = &mut self.consensus;
        *last_block_ms = self.scheduler.now_ms;
        let height = blocks.len() as u64 + 1;
        let elapsed_ms = elapsed_ms.min(HEARTBEAT_INTERVAL_MS) as u32;
        let input =
            BlockInput { height, proposer: proposer.0.into(), elapsed_ms, entries: &entries };
        let epoch = epoch_heights.iter().filter(|&&first| first <= height).count() as u64;
        let execution = replica.execute_block(epoch, input);
        let mut is_equal = restarting_replica.execute_block(epoch, input) == execution;
        let Execution { result, stored_result, next_nodes } = execution;
        epoch_heights.extend(next_nodes.map(|_| height + EPOCH_CHANGE_BLOCK_COUNT));
        let signature = self.fixture.beacon.sign_and_memoize(height, &result.compute_digest());
        replica.publish_audience(signature.to_beacon());
        let (ledger, restarting_ledger) = (&mut replica.ledger, &mut restarting_replica.ledger);
        ledger.apply_beacon(signature.to_beacon());
        restarting_ledger.apply_beacon(signature.to_beacon());
        ledger_views.push(Arc::new(ledger.create_view()));
        if self.scheduler.random.random_ratio(1, 8) {
            let snapshot = restarting_ledger.to_snapshot();
            *restarting_ledger = Ledger::new(self.fixture.network.clone());
            is_equal &= restarting_ledger.restore_snapshot(&snapshot).is_ok()
                && snapshot == ledger.to_snapshot();
        }
        let signed = SignedResult { result: stored_result.clone(), signature };
        chain.write().append_block(ledger, signed, entries.clone());
        let stored_result = stored_result.to_vec();
        let certified = CertifiedBlock::new(result, signature);
        blocks.push(Block { certified, entries, stored_result, signature });
        if !is_equal {
            self.report_violation(
                Invariant::ReplicasAgree,
                format!("replicas differ at height {height}"),
            );
        }
        self.check_last_block();
        self.check_maintenance_events();
        self.apply_roster(&previous_network);
        for firm in self.fixture.network.firms() {
            self.announce_latest_block(firm);
            let time_ms = self.scheduler.draw_time(self.config.max_link_delay_ms);
            self.schedule_input(NodeId::Ledger(firm), time_ms, Input::BlockCertified(height));
        }
    }
}
