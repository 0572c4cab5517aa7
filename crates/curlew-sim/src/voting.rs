//! A model of Simplex that computes when each node has each certificate, without exchanging votes.
//!
//! Every proposal is finalized. If fewer nodes run than a quorum needs, those that run suffice, and
//! partitions do not separate ledger nodes, so the ledger stalls only with
//! [`Fault::LedgerStall`](crate::Fault::LedgerStall). See journal/simulated-consensus.md.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use curlew_beacon::get_fault_tolerance;
use curlew_crypto::Digest;
use curlew_messages::NodeId;
use curlew_messages::genesis::FirmId;
use curlew_ordering::{ELAPSED_TOLERANCE, SelectedEntry, hash_entry};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::Simulation;
use crate::ordering::OrderingInput;
use crate::scheduler::Event;

pub(crate) struct ProposedBlock {
    pub view: u64,
    pub proposer: FirmId,
    pub elapsed_ms: u32,
    pub entries: Vec<Bytes>,
    pub entry_digests: Vec<Digest>,
    /// By node index.
    pub node_times: Vec<NodeTimes>,
}

/// When one node reaches each step of one block.
#[derive(Clone, Copy)]
pub(crate) struct NodeTimes {
    received_ms: u64,
    notarized_ms: u64,
    /// The block is finalized, and its parent is certified.
    pub execution_start_ms: u64,
    /// The node sends its share of the beacon signature.
    pub executed_ms: u64,
    pub certified_ms: u64,
}

impl Simulation {
    pub(crate) fn is_voter(&self, firm: FirmId) -> bool {
        self.processes[&NodeId::Ledger(firm)].is_running()
    }

    /// Sends `byte_count` bytes between two ledger nodes, and returns their arrival time.
    pub(crate) fn transmit_to_peer(
        &mut self,
        sender: FirmId,
        recipient: FirmId,
        byte_count: usize,
    ) -> u64 {
        let (pair, now_ms) = ((NodeId::Ledger(sender), NodeId::Ledger(recipient)), self.now_ms());
        now_ms + self.paths.transmit_bytes(pair, now_ms, byte_count, &mut self.scheduler.random)
    }

    /// Ends the current view with a block of its leader, `proposer`.
    pub(crate) fn propose_block(&mut self, proposer: FirmId) {
        let (view, now_ms) = (self.ordering.view, self.now_ms());
        let is_byzantine = self.config.is_byzantine(NodeId::Ledger(proposer));
        let (now, node) = (self.ordering.to_instant(now_ms), self.ordering.get_node(proposer));
        let (parent_view, parent_ms) = node.last_proposal;
        let claimed_excess = if is_byzantine { ELAPSED_TOLERANCE } else { Duration::ZERO };
        let parent_age = Duration::from_millis(now_ms - parent_ms) + claimed_excess;
        let elapsed_ms = node.scheduler.compute_elapsed_ms(parent_view, parent_age);
        let (selected, quorum) =
            (node.scheduler.select_entries(view, now), node.scheduler.committee.quorum());
        let sent_bytes = selected.iter().map(SelectedEntry::count_sent_bytes).sum();
        let entries: Vec<_> = if is_byzantine {
            self.select_hostile_entries()
        } else {
            let selected = selected.into_iter().map(|it| it.entry.bytes);
            self.ordering.operator_entries.drain(..).chain(selected).collect()
        };
        let entry_digests = entries.iter().map(|entry| hash_entry(entry)).collect();
        let node_times = self.compute_node_times(proposer, sent_bytes, quorum);
        let block = Rc::new(ProposedBlock {
            view,
            proposer,
            elapsed_ms,
            entries,
            entry_digests,
            node_times,
        });
        for (firm, times) in (0..).map(FirmId).zip(&block.node_times) {
            for (time_ms, input) in [
                (times.received_ms, OrderingInput::Proposal(block.clone())),
                (times.notarized_ms, OrderingInput::Notarization { view }),
                (times.execution_start_ms, OrderingInput::Execution(block.clone())),
            ] {
                self.schedule_ordering_input(firm, time_ms, input);
            }
        }
        let first_executed_ms = block.node_times.iter().map(|times| times.executed_ms).min();
        self.scheduler
            .schedule_event(first_executed_ms.expect("there are nodes"), Event::Finalization);
        self.ordering.unexecuted_blocks.push_back(block);
        self.ordering.nullify_votes.clear();
        (self.ordering.view, self.ordering.last_proposal) = (view + 1, (view, now_ms));
    }

    /// Returns what a Byzantine leader orders. It sees every mempool, censors some or all entries,
    /// replays and corrupts old ones, and shuffles the result.
    fn select_hostile_entries(&mut self) -> Vec<Bytes> {
        let (ordering, random) = (&mut self.ordering, &mut self.scheduler.random);
        let inclusion_probability = *[0.0, 0.5, 1.0].choose(random).expect("3 choices");
        let mempools = ordering.nodes.values().map(|node| &node.scheduler.mempool);
        let mut waiting =
            Vec::from_iter(mempools.flat_map(|mempool| mempool.list_waiting_entries()));
        waiting.sort_by_key(|entry| entry.digest);
        waiting.dedup_by_key(|entry| entry.digest);
        waiting.retain(|_| random.random_bool(inclusion_probability));
        let mut entries = Vec::from_iter(waiting.into_iter().map(|entry| entry.bytes.clone()));
        entries.extend(
            ordering.operator_entries.extract_if(.., |_| random.random_bool(inclusion_probability)),
        );
        for _ in 0..3 {
            let old = self.consensus.blocks.choose(random).and_then(|it| it.entries.choose(random));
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

    /// A block takes four one-way delays: the proposal, the votes to notarize, the votes to finalize,
    /// and the shares of the beacon signature. Each vote waits for a sync, which a real vote to notarize
    /// usually skips.
    fn compute_node_times(
        &mut self,
        proposer: FirmId,
        sent_bytes: usize,
        quorum: usize,
    ) -> Vec<NodeTimes> {
        let work_ms = self.config.ledger_work_delay_ms;
        let firms = Vec::from_iter(self.fixture.network.firms());
        let received = Vec::from_iter(firms.iter().map(|&firm| {
            let arrival_ms = self.transmit_to_peer(proposer, firm, sent_bytes);
            self.get_resumption_ms(NodeId::Ledger(firm), arrival_ms)
        }));
        let notarized = self.exchange_votes(&received, work_ms, quorum);
        let notarized = select_later_times(&notarized, &received);
        let finalized = self.exchange_votes(&notarized, work_ms, quorum);
        let finalized = select_later_times(&finalized, &notarized);
        let started = select_later_times(&finalized, &self.ordering.certified_times_ms);
        let signed = self.exchange_votes(&started, work_ms, get_fault_tolerance(firms.len()) + 1);
        let node_times = Vec::from_iter((0..firms.len()).map(|index| NodeTimes {
            received_ms: received[index],
            notarized_ms: notarized[index],
            execution_start_ms: started[index],
            executed_ms: started[index] + work_ms,
            certified_ms: signed[index].max(started[index] + work_ms),
        }));
        self.ordering.certified_times_ms = node_times.iter().map(|it| it.certified_ms).collect();
        node_times
    }

    /// Has each running node vote `work_ms` after its time in `start_times_ms`, and returns when each node
    /// has `threshold` votes.
    fn exchange_votes(
        &mut self,
        start_times_ms: &[u64],
        work_ms: u64,
        threshold: usize,
    ) -> Vec<u64> {
        let votes = (0..).map(FirmId).zip(start_times_ms).map(|(firm, start_ms)| {
            (firm, self.get_resumption_ms(NodeId::Ledger(firm), start_ms + work_ms))
        });
        let votes = Vec::from_iter(votes.filter(|&(firm, _)| self.is_voter(firm)));
        self.compute_quorum_times(&votes, threshold)
    }

    /// Returns when each node has `threshold` of the `votes`, or all if there are fewer. A vote is its
    /// sender and the time of sending.
    fn compute_quorum_times(&mut self, votes: &[(FirmId, u64)], threshold: usize) -> Vec<u64> {
        let compute_time = |recipient| {
            let mut arrival_times_ms = Vec::from_iter(votes.iter().map(|&(sender, sent_ms)| {
                let pair = (NodeId::Ledger(sender), NodeId::Ledger(recipient));
                sent_ms + self.paths.draw_packet_delay_ms(pair, &mut self.scheduler.random)
            }));
            let time_ms = *arrival_times_ms.select_nth_unstable(threshold.min(votes.len()) - 1).1;
            self.processes[&NodeId::Ledger(recipient)].get_resumption_ms(time_ms)
        };
        self.fixture.network.firms().map(compute_time).collect()
    }

    /// Records that the leader timeout of `firm` has expired, and ends the view at a quorum of those.
    pub(crate) fn vote_to_nullify(&mut self, firm: FirmId) {
        let (view, now_ms) = (self.ordering.view, self.now_ms());
        let voter_count = self.fixture.network.firms().filter(|&it| self.is_voter(it)).count();
        let quorum = self.ordering.get_node(firm).scheduler.committee.quorum().min(voter_count);
        self.ordering.nullify_votes.entry(firm).or_insert(now_ms);
        if self.ordering.nullify_votes.len() < quorum {
            return;
        }
        let votes = Vec::from_iter(std::mem::take(&mut self.ordering.nullify_votes));
        for (firm, time_ms) in (0..).map(FirmId).zip(self.compute_quorum_times(&votes, quorum)) {
            self.schedule_ordering_input(
                firm,
                time_ms.max(now_ms),
                OrderingInput::Nullification { view },
            );
        }
        self.ordering.view += 1;
    }
}

fn select_later_times(first: &[u64], second: &[u64]) -> Vec<u64> {
    first.iter().zip(second).map(|(first_ms, second_ms)| *first_ms.max(second_ms)).collect()
}
