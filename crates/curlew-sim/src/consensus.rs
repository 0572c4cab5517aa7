//! Executes and certifies each finalized block once, on behalf of all ledger nodes.

use std::sync::Arc;

use bytes::Bytes;
use curlew_beacon::BeaconSignature;
use curlew_ledger::witness::LedgerView;
use curlew_ledger::{BlockInput, Execution, Ledger, Replica};
use curlew_messages::NodeId;
use curlew_messages::block::{CertifiedBlock, SignedResult};
use parking_lot::RwLock;
use rand::Rng;

use crate::ledger_host::Chain;
use crate::scheduler::Input;
use crate::{Fixture, Invariant, Simulation};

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
    /// What the witnesses see, by height from 0.
    pub ledger_views: Vec<Arc<LedgerView>>,
    /// The first height of each epoch after the genesis.
    epoch_heights: Vec<u64>,
}

impl Consensus {
    pub fn new(fixture: &Fixture, interval_growth_ms: u32) -> Self {
        let network = &fixture.network;
        let replica = Replica::new(network.clone(), interval_growth_ms);
        Self {
            chain: Arc::new(Chain::new(&replica.ledger, fixture.beacon.certificate()).into()),
            replica,
            restarting_replica: Replica::new(network.clone(), interval_growth_ms),
            blocks: Vec::new(),
            stall_count: 0,
            ledger_views: vec![Arc::new(Ledger::new(network.clone()).create_view())],
            epoch_heights: Vec::new(),
        }
    }
}

impl Simulation {
    /// Executes the oldest proposed block, and tells each ledger node at the time that it would have.
    pub(crate) fn finalize_block(&mut self) {
        let proposed =
            self.ordering.unexecuted_blocks.pop_front().expect("each block has one event");
        let (proposer, elapsed_ms, entries) =
            (proposed.proposer, proposed.elapsed_ms, proposed.entries.clone());
        let previous_network = self.network().clone();
        let Consensus {
            replica,
            restarting_replica,
            blocks,
            chain,
            epoch_heights,
            ledger_views,
            ..
        } = &mut self.consensus;
        let height = blocks.len() as u64 + 1;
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
            let times = proposed.node_times[usize::from(firm.0)];
            self.announce_latest_block(firm, times.executed_ms);
            self.schedule_certification(firm, times);
            let time_ms = times.certified_ms
                + self.scheduler.random.random_range(0..=self.config.max_link_delay_ms);
            self.schedule_input(NodeId::Ledger(firm), time_ms, Input::BlockCertified(height));
        }
    }
}
