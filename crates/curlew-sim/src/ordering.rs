//! Drives each ledger node's [`Scheduler`], with its mempool, pacer and leader schedule, in virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_messages::NodeId;
use curlew_messages::genesis::FirmId;
use curlew_ordering::{
    Entry, Forward, LeaderSchedule, PROBE_INTERVAL_MS, Recipient, Scheduler, ViewTimeouts,
};

use crate::Simulation;
use crate::ledger_host::MempoolAccess;
use crate::scheduler::Input;
use crate::voting::{NodeTimes, ProposedBlock};

/// What Simplex, the executor or a peer tells a scheduler.
pub(crate) enum OrderingInput {
    Timer,
    Forward(FirmId, Forward),
    Disconnection(FirmId),
    Proposal(Rc<ProposedBlock>),
    Notarization {
        view: u64,
    },
    Nullification {
        view: u64,
    },
    /// The block is finalized, and its execution starts.
    Execution(Rc<ProposedBlock>),
    Certification {
        execution_time: Duration,
        requested_interval: Duration,
        has_pending_deadline: bool,
        skipped_leaders: BTreeSet<usize>,
    },
}

pub(crate) struct OrderingNode {
    pub scheduler: Scheduler<LeaderSchedule>,
    /// The view and the arrival time of the latest proposal.
    pub last_proposal: (u64, u64),
    clock: ViewClock,
    timer_ms: Option<u64>,
    probe_due_ms: u64,
}

/// The time in the current view, on the clock whose rate the pacer sets.
#[derive(Default)]
struct ViewClock {
    view: u64,
    elapsed_ms: f64,
    updated_ms: u64,
    /// `None` while paused.
    slowdown: Option<u32>,
}

impl ViewClock {
    /// Advances to `now_ms`, restarts if `view` is new, and continues with `slowdown`.
    fn update(&mut self, now_ms: u64, view: u64, slowdown: Option<u32>) {
        let passed_ms =
            self.slowdown.map_or(0.0, |it| (now_ms - self.updated_ms) as f64 / f64::from(it));
        let elapsed_ms = if view == self.view { self.elapsed_ms + passed_ms } else { 0.0 };
        *self = Self { view, elapsed_ms, updated_ms: now_ms, slowdown };
    }

    /// Returns when the clock reaches `timeout`, unless it is paused before that.
    fn get_expiry_ms(&self, timeout: Duration) -> Option<u64> {
        let remaining_ms = (timeout.as_millis() as f64 - self.elapsed_ms).max(0.0);
        let slowdown = self.slowdown.or((remaining_ms == 0.0).then_some(1))?;
        Some(self.updated_ms + (remaining_ms * f64::from(slowdown)).ceil() as u64)
    }
}

pub(crate) struct Ordering {
    /// The nodes that are not down.
    pub nodes: BTreeMap<FirmId, Box<OrderingNode>>,
    /// The first view that has neither a proposal nor a nullification.
    pub view: u64,
    /// When each node voted to nullify that view.
    pub nullify_votes: BTreeMap<FirmId, u64>,
    /// The view and the time of the latest proposal.
    pub last_proposal: (u64, u64),
    pub unexecuted_blocks: VecDeque<Rc<ProposedBlock>>,
    /// By node index, when the latest proposal is certified.
    pub certified_times_ms: Vec<u64>,
    /// By node index, when the node last handled input.
    active_times_ms: Vec<u64>,
    /// The entries of operators, who submit them to every node until a block holds them.
    pub operator_entries: Vec<Bytes>,
    /// Virtual time 0. Schedulers use only differences, so its value affects no run.
    origin: Instant,
}

impl Ordering {
    pub fn new(node_count: usize) -> Self {
        Self {
            nodes: BTreeMap::new(),
            view: 1,
            nullify_votes: BTreeMap::new(),
            last_proposal: (0, 0),
            unexecuted_blocks: VecDeque::new(),
            certified_times_ms: vec![0; node_count],
            active_times_ms: vec![0; node_count],
            operator_entries: Vec::new(),
            origin: Instant::now(),
        }
    }

    pub fn get_node(&mut self, firm: FirmId) -> &mut OrderingNode {
        self.nodes.get_mut(&firm).expect("only a running process gets input")
    }

    pub fn to_instant(&self, time_ms: u64) -> Instant {
        self.origin + Duration::from_millis(time_ms)
    }

    fn to_time_ms(&self, instant: Instant) -> u64 {
        (instant - self.origin).as_nanos().div_ceil(1_000_000) as u64
    }
}

impl Simulation {
    /// Has the next honest leader propose an encoded `entry`, whichever nodes crash meanwhile.
    pub fn add_entry(&mut self, entry: Bytes) {
        if !self.ordering.operator_entries.contains(&entry) {
            self.ordering.operator_entries.push(entry);
            self.wake_schedulers();
        }
    }

    /// Drops the entries that wait for a block, as a power loss of every ledger node does.
    pub fn clear_mempool(&mut self) {
        self.ordering.operator_entries.clear();
        self.ordering.nodes.values_mut().for_each(|it| it.scheduler.mempool = Default::default());
    }

    /// Returns the leaders that the ledger skips after the latest block.
    pub fn list_skipped_leaders(&self) -> BTreeSet<FirmId> {
        self.consensus.replica.ledger.list_skipped_leaders()
    }

    /// Starts the scheduler of `firm` in the current view.
    pub(crate) fn start_scheduler(&mut self, firm: FirmId) {
        let now = self.ordering.to_instant(self.now_ms());
        let node_indices = (0..self.config.auditor_counts.len()).collect();
        let leaders = LeaderSchedule { epoch: 0, node_indices, own_index: Some(firm.0.into()) };
        let min_interval = Duration::from_millis(self.config.block_interval_ms);
        let mut scheduler = Scheduler::new(Arc::new(leaders), min_interval, now);
        scheduler.handle_finalization(self.ordering.view - 1, now);
        (scheduler.is_voting, scheduler.pacer.is_starting) = (true, false);
        let (last_proposal, clock) = (self.ordering.last_proposal, ViewClock::default());
        let node =
            OrderingNode { scheduler, last_proposal, clock, timer_ms: None, probe_due_ms: 0 };
        self.ordering.nodes.insert(firm, node.into());
        self.set_scheduler_timer(firm, self.now_ms());
    }

    /// Ends the scheduler of `firm`, and its connections to the other nodes.
    pub(crate) fn stop_scheduler(&mut self, firm: FirmId) {
        self.ordering.nodes.remove(&firm);
        for peer in Vec::from_iter(self.ordering.nodes.keys().copied()) {
            let time_ms = self.transmit_to_peer(firm, peer, 0);
            self.schedule_ordering_input(peer, time_ms, OrderingInput::Disconnection(firm));
        }
    }

    /// Submits an `entry` that the running node of `firm` has created.
    pub(crate) fn submit_entry(&mut self, firm: FirmId, entry: Bytes) {
        let now = self.ordering.to_instant(self.now_ms());
        let scheduler = &mut self.ordering.get_node(firm).scheduler;
        if scheduler.submit_entry(Entry::new(entry), None, now) == Ok(true) {
            self.set_scheduler_timer(firm, self.now_ms());
        }
    }

    /// Calls `function` while the host of `firm` can submit entries to the node's mempool.
    pub(crate) fn run_with_mempool<T>(
        &mut self,
        firm: FirmId,
        function: impl FnOnce(&mut Self) -> T,
    ) -> T {
        *self.servers[&firm].server.host().mempool.lock() = Some(MempoolAccess {
            node: self.ordering.nodes.remove(&firm).expect("only a running process gets input"),
            now: self.ordering.to_instant(self.now_ms()),
            drops_evidence: self.is_evidence_dropped(),
            drops_votes: self.are_votes_dropped(),
            needs_poll: false,
        });
        let output = function(self);
        let access = self.servers[&firm].server.host().mempool.lock().take();
        let access = access.expect("only this function removes it");
        self.ordering.nodes.insert(firm, access.node);
        if access.needs_poll {
            self.set_scheduler_timer(firm, self.now_ms());
        }
        output
    }

    /// Has every node poll its scheduler.
    pub(crate) fn wake_schedulers(&mut self) {
        for firm in Vec::from_iter(self.ordering.nodes.keys().copied()) {
            self.set_scheduler_timer(firm, self.now_ms());
        }
    }

    fn set_scheduler_timer(&mut self, firm: FirmId, time_ms: u64) {
        let timer_ms = &mut self.ordering.get_node(firm).timer_ms;
        if timer_ms.is_none_or(|earliest_ms| time_ms < earliest_ms) {
            *timer_ms = Some(time_ms);
            self.schedule_ordering_input(firm, time_ms, OrderingInput::Timer);
        }
    }

    pub(crate) fn schedule_ordering_input(
        &mut self,
        firm: FirmId,
        time_ms: u64,
        input: OrderingInput,
    ) {
        self.schedule_input(NodeId::Ledger(firm), time_ms, Input::Ordering(input));
    }

    /// Passes the ledger's state after the latest block to the pacer of `firm`, at its `times`.
    pub(crate) fn schedule_certification(&mut self, firm: FirmId, times: NodeTimes) {
        let replica = &self.consensus.replica;
        let input = OrderingInput::Certification {
            execution_time: Duration::from_millis(times.certified_ms - times.execution_start_ms),
            requested_interval: replica.get_block_interval(),
            has_pending_deadline: replica.ledger.has_pending_deadline(),
            skipped_leaders: replica
                .ledger
                .list_skipped_leaders()
                .iter()
                .map(|it| it.0.into())
                .collect(),
        };
        self.schedule_ordering_input(firm, times.certified_ms, input);
    }

    pub(crate) fn handle_ordering_input(&mut self, firm: FirmId, input: OrderingInput) {
        let (now_ms, now) = (self.now_ms(), self.ordering.to_instant(self.now_ms()));
        let OrderingNode { scheduler, last_proposal, timer_ms, .. } = self.ordering.get_node(firm);
        match input {
            // A timer that an earlier one has replaced is void.
            OrderingInput::Timer if timer_ms.is_none_or(|due_ms| due_ms > now_ms) => return,
            OrderingInput::Timer => *timer_ms = None,
            OrderingInput::Forward(origin, Forward { view, entries, .. }) => {
                let entries = entries.into_iter().map(Entry::new).collect();
                scheduler.handle_forward(origin.0.into(), view, entries);
            }
            OrderingInput::Disconnection(peer) => {
                scheduler.handle_disconnection(peer.0.into(), now)
            }
            OrderingInput::Proposal(block) => {
                let byte_count = block.entries.iter().map(Bytes::len).sum();
                scheduler.handle_proposal(block.view, &block.entry_digests, byte_count, now);
                *last_proposal = (block.view, now_ms).max(*last_proposal);
            }
            OrderingInput::Notarization { view } => scheduler.pacer.enter_view(view + 1, now),
            OrderingInput::Nullification { view } => scheduler.handle_nullification(view, now),
            OrderingInput::Execution(block) => {
                scheduler.handle_finalization(block.view, now);
                scheduler.handle_execution(0, block.view, &block.entry_digests, now);
            }
            OrderingInput::Certification {
                execution_time,
                requested_interval,
                has_pending_deadline,
                skipped_leaders,
            } => {
                scheduler.set_skipped_leaders(skipped_leaders);
                scheduler.record_execution_time(execution_time);
                scheduler.pacer.requested_interval = requested_interval;
                scheduler.pacer.has_pending_deadline = has_pending_deadline;
            }
        }
        self.ordering.active_times_ms[usize::from(firm.0)] = now_ms;
        self.probe_peers(firm);
        self.poll_scheduler(firm);
    }

    fn probe_peers(&mut self, firm: FirmId) {
        let (now_ms, node) = (self.scheduler.now_ms, self.ordering.get_node(firm));
        if now_ms < node.probe_due_ms {
            return;
        }
        // A real node has a timer for its probes, so their phase is not that of its other input.
        let sent_ms = now_ms - (now_ms - node.probe_due_ms) % PROBE_INTERVAL_MS;
        node.probe_due_ms = sent_ms + PROBE_INTERVAL_MS;
        let is_running = |peer: &FirmId| self.processes[&NodeId::Ledger(*peer)].is_running();
        for peer in self.fixture.network.firms().filter(is_running) {
            let [own, other] = [firm, peer].map(NodeId::Ledger);
            let delays_ms =
                [(own, other), (other, own)].map(|it| self.paths.get_conditions(it).delay_ms);
            let reply_ms = self.processes[&other].get_resumption_ms(sent_ms + delays_ms[0]);
            let round_trip = Duration::from_millis(reply_ms + delays_ms[1] - sent_ms);
            node.scheduler.record_round_trip(peer.0.into(), round_trip);
        }
    }

    fn poll_scheduler(&mut self, firm: FirmId) {
        let (now_ms, now) = (self.now_ms(), self.ordering.to_instant(self.now_ms()));
        let has_operator_entry = !self.ordering.operator_entries.is_empty();
        let is_stalled = self.consensus.stall_count > 0;
        let OrderingNode { scheduler, clock, .. } = self.ordering.get_node(firm);
        if has_operator_entry {
            scheduler.pacer.handle_demand(scheduler.pacer.get_next_view());
        }
        let (actions, view) = (scheduler.poll_actions(now), scheduler.pacer.get_view());
        clock.update(now_ms, view, actions.clock_slowdown.filter(|_| !is_stalled));
        if actions.skips_leader {
            clock.elapsed_ms = f64::INFINITY;
        }
        for (recipient, forward) in actions.forwards {
            self.send_forward(firm, recipient, &forward);
        }
        let is_current = view == self.ordering.view && !is_stalled;
        let view_wake_ms = if is_current { self.advance_view(firm) } else { None };
        let wake_ms = actions.wake_time.map(|time| self.ordering.to_time_ms(time));
        if let Some(time_ms) = wake_ms.into_iter().chain(view_wake_ms).min() {
            self.set_scheduler_timer(firm, time_ms);
        }
    }

    /// Has `firm` propose in the current view or vote to nullify it, or returns when it will.
    fn advance_view(&mut self, firm: FirmId) -> Option<u64> {
        let (view, scheduler) = (self.ordering.view, &self.ordering.nodes[&firm].scheduler);
        let is_leader =
            scheduler.is_leader(view) && !scheduler.is_skipped(view) && !self.is_view_spoiled();
        let (now_ms, ordering) = (self.now_ms(), &self.ordering);
        let OrderingNode { scheduler, clock, .. } = &*ordering.nodes[&firm];
        let leader_index = scheduler.committee.get_leader_index(ordering.view);
        let timeouts = ViewTimeouts::new(Duration::from_millis(self.config.block_interval_ms));
        let inactive_time = Duration::from_millis(now_ms - ordering.active_times_ms[leader_index]);
        let due_ms = if is_leader {
            ordering.to_time_ms(scheduler.get_due_time())
        } else if inactive_time >= timeouts.inactivity && !self.is_voter(FirmId(leader_index as u8))
        {
            now_ms
        } else {
            clock.get_expiry_ms(timeouts.leader)?
        };
        match is_leader {
            _ if now_ms < due_ms => return Some(due_ms),
            true => self.propose_block(firm),
            false => self.vote_to_nullify(firm),
        }
        None
    }

    /// Whether so many nodes have voted to nullify the current view that the others cannot notarize it.
    fn is_view_spoiled(&self) -> bool {
        let (firms, votes) = (self.fixture.network.firms(), &self.ordering.nullify_votes);
        let remaining = firms.filter(|&it| self.is_voter(it) && !votes.contains_key(&it));
        !votes.is_empty() && remaining.count() < self.fixture.network.firm_quorum()
    }

    fn send_forward(&mut self, firm: FirmId, recipient: Recipient, forward: &Forward) {
        let peers = match recipient {
            Recipient::Node(index) => vec![FirmId(index as u8)],
            Recipient::All => self.fixture.network.firms().filter(|&it| it != firm).collect(),
        };
        for peer in peers {
            let arrival_ms =
                self.transmit_to_peer(firm, peer, forward.entries.iter().map(Bytes::len).sum());
            self.schedule_ordering_input(
                peer,
                arrival_ms,
                OrderingInput::Forward(firm, forward.clone()),
            );
        }
    }
}
