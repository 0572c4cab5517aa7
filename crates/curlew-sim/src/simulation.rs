//! The event loop, and the start of a simulation.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use curlew_auditor::Auditor;
use curlew_crypto::Digest;
use curlew_history::Event as HistoryEvent;
use curlew_messages::NodeId;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::JobId;
use curlew_rules::{MemberId, Policy};

use crate::auditor::AuditorNode;
use crate::client::Client;
use crate::consensus::Consensus;
use crate::faults::ActiveFault;
use crate::gateway::GatewayNode;
use crate::generations::Generations;
use crate::invariants::Monitor;
use crate::ledger_node::ServerNode;
use crate::links::Links;
use crate::maintenance::{FragmentFilter, PostFilter};
use crate::ordering::Ordering;
use crate::paths::{LinkConditions, Paths};
use crate::scheduler::{Event, Input, Process, Scheduler};
use crate::truth::Truth;
use crate::witness::WitnessNode;
use crate::{BatchTruth, Block, Config, Fixture, create_policy};

/// Sees each frame with its sender and recipient, and returns whether to send it.
type FrameFilter = Box<dyn FnMut(NodeId, NodeId, &Bytes) -> bool>;
/// Sees each frame with its sender and recipient, and returns its extra delay in ms.
type FrameDelay = Box<dyn FnMut(NodeId, NodeId, &Bytes) -> u64>;

/// A network in virtual time.
pub struct Simulation {
    pub(crate) config: Config,
    pub(crate) fixture: Fixture,
    pub(crate) scheduler: Scheduler,
    pub(crate) links: Links,
    pub(crate) processes: BTreeMap<NodeId, Process>,
    pub(crate) paths: Paths,
    pub(crate) ordering: Ordering,
    pub(crate) consensus: Consensus,
    /// The servers of the ledger nodes that are not down.
    pub(crate) servers: BTreeMap<FirmId, ServerNode>,
    pub(crate) segment_files: BTreeMap<FirmId, std::sync::Arc<curlew_archiver::MemoryFiles>>,
    /// The last honest copies that each ledger node has lost beyond the fault bound.
    pub(crate) segment_backups: BTreeMap<FirmId, std::sync::Arc<curlew_archiver::MemoryFiles>>,
    pub(crate) witnesses: Vec<WitnessNode>,
    /// Set by [`Self::enforce_log_loss_bound`].
    pub(crate) has_log_loss_bound: bool,
    /// The batches and proof roots that the double signers have signed.
    pub(crate) double_signed_roots: BTreeSet<(u64, Digest)>,
    pub(crate) auditors: Vec<AuditorNode>,
    pub(crate) gateways: BTreeMap<NodeId, GatewayNode>,
    pub(crate) client: Client,
    pub(crate) faults: Vec<Option<ActiveFault>>,
    /// The auditors that were declared lost, with the times.
    pub(crate) declared_losses: Vec<(AuditorId, u64)>,
    /// By version, from 1.
    pub(crate) policies: Vec<Policy>,
    /// Those that were uploaded, and voided by a change of members.
    pub(crate) discarded_policies: Vec<Policy>,
    pub(crate) truth: Truth,
    pub(crate) monitor: Monitor,
    pub(crate) generations: Generations,
    pub(crate) frame_filter: Option<FrameFilter>,
    frame_delay: Option<FrameDelay>,
    pub(crate) fragment_filter: Option<FragmentFilter>,
    pub(crate) post_filter: Option<PostFilter>,
    /// Each liar with each job in which it has withheld a fragment.
    pub(crate) withholding_senders: BTreeSet<(AuditorId, JobId)>,
}

impl Simulation {
    /// Starts every node, with a first policy on its way to the ledger.
    pub fn new(config: Config) -> Self {
        let fixture = Fixture::new(&config);
        let network = fixture.network.clone();
        let extended = &fixture.extended_network;
        let nodes = Vec::from_iter(extended.nodes().flat_map(|node| match node {
            NodeId::Gateway(member) => config.list_replicas(member),
            NodeId::Operator(_) => Vec::new(),
            _ => vec![node],
        }));
        let gateways = nodes.iter().filter(|node| node.as_replica().is_some());
        let mut simulation = Self {
            scheduler: Scheduler::new(config.seed),
            links: Links::new(&nodes, config.max_link_delay_ms),
            processes: nodes.iter().map(|&node| (node, Process::default())).collect(),
            paths: Paths::new(extended, config.link_conditions),
            ordering: Ordering::new(config.auditor_counts.len()),
            consensus: Consensus::new(&fixture, config.block_interval_growth_ms),
            servers: BTreeMap::new(),
            segment_files: BTreeMap::new(),
            segment_backups: BTreeMap::new(),
            witnesses: network.firms().map(|_| WitnessNode::default()).collect(),
            has_log_loss_bound: false,
            double_signed_roots: BTreeSet::new(),
            auditors: extended.auditors().map(AuditorNode::new).collect(),
            gateways: gateways.map(|&node| (node, GatewayNode::default())).collect(),
            client: Client::default(),
            faults: Vec::new(),
            declared_losses: Vec::new(),
            policies: Vec::new(),
            discarded_policies: Vec::new(),
            truth: Truth::default(),
            monitor: Monitor::default(),
            generations: Generations::default(),
            frame_filter: None,
            frame_delay: None,
            fragment_filter: None,
            post_filter: None,
            withholding_senders: BTreeSet::new(),
            config,
            fixture,
        };
        simulation.record_event(HistoryEvent::Genesis(Box::new(network.genesis().clone())));
        for node in simulation.list_nodes() {
            match network.is_current(node) {
                true => simulation.start_node(node),
                false => simulation.get_process(node).crash_count = 1,
            }
        }
        simulation.update_connections();
        simulation.change_policy();
        simulation.scheduler.schedule_event(0, Event::ClientTick);
        simulation
    }

    /// The virtual time.
    pub fn now_ms(&self) -> u64 {
        self.scheduler.now_ms
    }

    /// The network's identities.
    pub fn fixture(&self) -> &Fixture {
        &self.fixture
    }

    /// The finalized blocks, from height 1.
    pub fn blocks(&self) -> &[Block] {
        &self.consensus.blocks
    }

    /// The ordered batches, by first position.
    pub fn batches(&self) -> &BTreeMap<u64, BatchTruth> {
        &self.truth.batches
    }

    /// The policies that were proposed, from version 1.
    pub fn policies(&self) -> &[Policy] {
        &self.policies
    }

    /// Returns the state machine of `auditor`, unless it is down.
    pub fn get_auditor(&self, auditor: AuditorId) -> Option<&Auditor> {
        self.auditors[usize::from(auditor.0)].machine.as_ref()
    }

    /// Every ledger node, auditor and gateway.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        self.processes.keys().copied().collect::<Vec<_>>().into_iter()
    }

    /// Has a quorum of firms approve a new random policy, unless the last is not yet in force.
    pub fn change_policy(&mut self) {
        let version = self.consensus.chain.read().policies.len() as u64 + 1;
        if self.policies.len() as u64 == version {
            return;
        }
        let eligibilities = self.network().list_eligibilities();
        let policy = create_policy(eligibilities.len(), &mut self.scheduler.random);
        self.set_policy(policy.replace_members(&eligibilities).expect("the member count is equal"));
    }

    /// Has a quorum of firms approve `policy`. The previous one must be in force.
    pub fn set_policy(&mut self, policy: Policy) {
        let version = self.policies.len() as u64 + 1;
        let firms = self.fixture.network.firms().take(self.fixture.network.firm_quorum());
        let height = self.blocks().len() as u64;
        let entries = match self.network().protocol().has_approval_requests {
            true => self.fixture.approve_policy(firms, version, height, &policy),
            // Under the earlier rules an upload is an approval.
            false => firms
                .flat_map(|it| self.fixture.upload_policy(it, version, height, &policy))
                .collect(),
        };
        for entry in entries {
            self.add_entry(entry);
        }
        self.record_event(HistoryEvent::Policy { version, content: policy.encode() });
        self.policies.push(policy);
    }

    /// Sends `frame` over the link from `sender` to `recipient`.
    pub fn send_frame(&mut self, sender: NodeId, recipient: NodeId, frame: Bytes) {
        self.transmit_frame(sender, recipient, frame);
    }

    /// Like [`Self::send_frame`], and returns whether the test has neither dropped nor delayed `frame`.
    pub(crate) fn transmit_frame(
        &mut self,
        sender: NodeId,
        recipient: NodeId,
        frame: Bytes,
    ) -> bool {
        if self.config.unreported_auditor.map(NodeId::Auditor) == Some(sender)
            && matches!(
                curlew_messages::codec::decode(&frame),
                Ok(curlew_messages::message::Message::Heartbeat { .. })
            )
        {
            return false;
        }
        if self.frame_filter.as_mut().is_none_or(|filter| filter(sender, recipient, &frame)) {
            let delay_ms = self.frame_delay.as_mut().map_or(0, |it| it(sender, recipient, &frame));
            let (pair, Scheduler { now_ms, random, .. }) =
                ((sender, recipient), &mut self.scheduler);
            let path_delay_ms = self.paths.transmit_bytes(pair, *now_ms, frame.len(), random);
            self.links.send_frame(&mut self.scheduler, pair, frame, delay_ms + path_delay_ms);
            return delay_ms == 0;
        }
        false
    }

    /// Limits all that `sender` sends to other nodes. The processes of a gateway share that limit.
    pub fn limit_uplink(&mut self, sender: NodeId, megabits_per_second: f64) {
        self.paths.limit_uplink(sender, megabits_per_second);
    }

    /// Sets the `conditions` of the link from `sender` to `recipient`.
    pub fn set_link_conditions(
        &mut self,
        sender: NodeId,
        recipient: NodeId,
        conditions: LinkConditions,
    ) {
        self.paths.set_conditions((sender, recipient), conditions);
    }

    /// Shows every later frame to `filter`, and drops those for which it returns `false`.
    pub fn set_frame_filter(
        &mut self,
        filter: impl FnMut(NodeId, NodeId, &Bytes) -> bool + 'static,
    ) {
        self.frame_filter = Some(Box::new(filter));
    }

    /// Delays every later frame by the ms that `get_delay_ms` returns. A link keeps its order.
    pub fn set_frame_delay(
        &mut self,
        get_delay_ms: impl FnMut(NodeId, NodeId, &Bytes) -> u64 + 'static,
    ) {
        self.frame_delay = Some(Box::new(get_delay_ms));
    }

    /// Advances virtual time by `duration_ms`.
    pub fn run_for(&mut self, duration_ms: u64) {
        self.run_until(duration_ms, |_| false);
    }

    /// Handles events until `condition` holds or `timeout_ms` has passed, and returns whether it
    /// holds.
    pub fn run_until(&mut self, timeout_ms: u64, condition: impl Fn(&Self) -> bool) -> bool {
        let end_ms = self.scheduler.now_ms + timeout_ms;
        while !condition(self) {
            match self.scheduler.pop_event(end_ms) {
                Some(event) => self.handle_event(event),
                None => return false,
            }
        }
        true
    }

    pub(crate) fn list_members(&self) -> impl Iterator<Item = MemberId> + use<> {
        let members = self.network().member_records().map(|(member, _)| member);
        Vec::from_iter(members.filter(|&it| self.network().is_current(NodeId::Gateway(it))))
            .into_iter()
    }

    pub(crate) fn list_honest_members(&self) -> Vec<MemberId> {
        self.list_members().filter(|&id| !self.config.is_byzantine(NodeId::Gateway(id))).collect()
    }

    pub(crate) fn get_process(&mut self, node: NodeId) -> &mut Process {
        self.processes.get_mut(&node).expect("operators have no process")
    }

    /// Returns the time on the clock of `node`.
    pub fn get_local_time(&self, node: NodeId) -> u64 {
        self.processes[&node].to_local_time(self.scheduler.now_ms)
    }

    pub(crate) fn start_node(&mut self, node: NodeId) {
        let process = self.processes.get_mut(&node).expect("operators have no process");
        process.start_clock(&mut self.scheduler);
        match node {
            NodeId::Auditor(auditor) => self.start_auditor(auditor),
            NodeId::Gateway(member) | NodeId::Replica(member, _) => {
                self.start_gateway(node);
                // Clients reconnect before the gateway has caught up.
                self.request_states(member);
            }
            NodeId::Ledger(firm) => self.start_ledger_node(firm),
            NodeId::Operator(_) | NodeId::OperatorConnection(..) => {}
        }
        self.set_timer(node, self.scheduler.now_ms);
    }

    pub(crate) fn update_connections(&mut self) {
        let is_up = |node| self.processes[&node].crash_count == 0;
        self.links.update_connections(&mut self.scheduler, is_up);
    }

    /// Wakes `node` at `time_ms` or earlier.
    pub(crate) fn set_timer(&mut self, node: NodeId, time_ms: u64) {
        let process = self.get_process(node);
        if process.crash_count == 0 && process.timer_ms.is_none_or(|timer_ms| time_ms < timer_ms) {
            process.timer_ms = Some(time_ms);
            let event =
                Event::Local { node, incarnation: process.incarnation, input: Input::Timer };
            self.scheduler.schedule_event(time_ms, event);
        }
    }

    /// Gives `input` to `node` after the duration of a disk sync or a job.
    pub(crate) fn schedule_work(&mut self, node: NodeId, input: Input) {
        let time_ms = self.scheduler.draw_time_with_outliers(self.config.max_work_delay_ms);
        self.schedule_input(node, time_ms, input);
    }

    /// Gives `input` to `node` at `time_ms`, unless it crashes before that.
    pub(crate) fn schedule_input(&mut self, node: NodeId, time_ms: u64, input: Input) {
        let event = Event::Local { node, incarnation: self.processes[&node].incarnation, input };
        self.scheduler.schedule_event(time_ms, event);
    }

    /// Sends a state machine's `frames` and sets its timer to `timeout_ms` on its own clock.
    pub(crate) fn finish_round(
        &mut self,
        node: NodeId,
        frames: Vec<(NodeId, Bytes)>,
        timeout_ms: u64,
    ) {
        for (recipient, frame) in frames {
            self.check_dealt_seats(node, recipient, &frame);
            self.send_frame(node, recipient, frame);
        }
        let time_ms = self.processes[&node].to_virtual_time(timeout_ms);
        self.set_timer(node, time_ms.max(self.scheduler.now_ms + 1));
    }

    pub(crate) fn deliver_input(&mut self, node: NodeId, input: Input) {
        let (now_ms, process) = (self.now_ms(), self.get_process(node));
        match node {
            _ if process.crash_count > 0 => {}
            _ if process.pause_count > 0
                || process.get_resumption_ms(now_ms) > now_ms
                || !process.backlog.is_empty() =>
            {
                process.backlog.push(input)
            }
            NodeId::Auditor(auditor) => self.handle_auditor_input(auditor, input),
            NodeId::Gateway(_) | NodeId::Replica(..) => self.handle_gateway_input(node, input),
            NodeId::Ledger(firm) | NodeId::Operator(firm) | NodeId::OperatorConnection(firm, _) => {
                self.handle_ledger_input(firm, input)
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Local { node, incarnation, input } => {
                let now_ms = self.scheduler.now_ms;
                let process = self.get_process(node);
                // A timer that an earlier one has replaced is void.
                if process.incarnation == incarnation
                    && (!matches!(input, Input::Timer)
                        || process.timer_ms.take_if(|timer_ms| *timer_ms == now_ms).is_some())
                {
                    self.deliver_input(node, input);
                }
            }
            Event::Remote { sender, recipient, epoch, input } => {
                if self.links.get_epoch(sender, recipient) == epoch {
                    self.deliver_input(recipient, input);
                }
            }
            Event::Finalization => self.finalize_block(),
            Event::Resumption(node) => self.deliver_backlog(node),
            Event::ClientTick => self.handle_client_tick(),
        }
    }
}
