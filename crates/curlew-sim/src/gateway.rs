//! A gateway's process, its index, and the requests that it answers.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use curlew_api::{ListedTransaction, VerdictPage};
use curlew_gateway::byzantine::FaultyMember;
use curlew_gateway::{
    AdviceCommand, AdviceGap, AdviceMark, AdviceResult, Gateway, Presentation, ReplicaConfig,
    ReplicaFrame, SealedTransaction,
};
use curlew_indexer::index::{Index, KeyValueStore, Row, Scan, Table};
use curlew_indexer::listing::read_page;
use curlew_indexer::memory_store::MemoryStore;
use curlew_ledger::server::collect_evidence;
use curlew_messages::certificate::Certificate;
use curlew_messages::entry::Tag;
use curlew_messages::evidence::Evidence;
use curlew_messages::message::EvidenceRequest;
use curlew_messages::{NodeId, codec};
use curlew_relay::Router;
use curlew_rules::{MemberId, Outcome};
use futures::FutureExt;
use rand::Rng;

use crate::ledger_host::SimulatedHost;
use crate::relay::{PROCESS_RUNS, update_router};
use crate::scheduler::Input;
use crate::{DiskState, PlantedBug, Simulation};

/// The most writes that a crash loses while the disk survives.
const MAX_UNSYNCED_WRITE_COUNT: usize = 20;

/// An index in memory that records its writes.
#[derive(Default)]
pub(crate) struct RecordingStore {
    rows: MemoryStore,
    writes: Mutex<Vec<Vec<Row>>>,
    /// How many of `writes` a crash keeps while the disk survives.
    flushed_count: AtomicUsize,
    /// Whether no flush completes.
    is_stalled: AtomicBool,
}

impl RecordingStore {
    /// Returns every write that the store has kept.
    pub fn lock_writes(&self) -> MutexGuard<'_, Vec<Vec<Row>>> {
        self.writes.lock().expect("the simulation has one thread")
    }
}

impl KeyValueStore for RecordingStore {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.rows.get(table, key)
    }

    fn scan(&self, table: Table, first_key: &[u8]) -> Scan<'_> {
        self.rows.scan(table, first_key)
    }

    fn write(&self, rows: Vec<Row>) -> io::Result<()> {
        self.lock_writes().push(rows.clone());
        self.rows.write(rows)
    }

    fn request_flush(&self) -> u64 {
        let write_count = self.lock_writes().len();
        if !self.is_stalled.load(Ordering::Relaxed) {
            self.flushed_count.store(write_count, Ordering::Relaxed);
        }
        write_count as u64
    }

    fn get_durable_version(&self) -> u64 {
        self.flushed_count.load(Ordering::Relaxed) as u64
    }
}

/// The granted advice positions of one process.
#[derive(Default)]
struct AdviceLog {
    positions: BTreeMap<u64, (AdviceMark, Option<SealedTransaction>)>,
    aliases: BTreeMap<u64, SealedTransaction>,
    gap: Option<AdviceGap>,
    /// They wait for the disk.
    commands: Vec<AdviceCommand>,
}

impl AdviceLog {
    fn apply_commands(&mut self, gateway: &mut Gateway) {
        for command in std::mem::take(&mut self.commands) {
            match command {
                AdviceCommand::Revoke(position) => drop(self.positions.remove(&position)),
                AdviceCommand::Confirm(position) => {
                    if let Some((mark, _)) = self.positions.get_mut(&position)
                        && let AdviceMark::Unconfirmed(tag) = *mark
                    {
                        *mark = AdviceMark::Confirmed(tag);
                    }
                }
                AdviceCommand::Find(position) => {
                    gateway.handle_advice_result(self.read_position(position, None));
                }
                AdviceCommand::Grant(position, key_tag, advice) => {
                    self.aliases.extend(advice.and_then(|it| it.alias));
                    let result = self.read_position(position, key_tag);
                    if result.presentation == Presentation::First {
                        let mark = key_tag.map_or(AdviceMark::Restored, AdviceMark::Unconfirmed);
                        self.positions.insert(position, (mark, advice.map(|it| it.transaction)));
                    }
                    gateway.handle_advice_result(result);
                }
            }
        }
    }

    fn read_position(&self, position: u64, key_tag: Option<Tag>) -> AdviceResult {
        let (mark, transaction) = self.positions.get(&position).copied().unzip();
        let presentation = Presentation::from_log(mark, key_tag, self.gap);
        let transaction = transaction.flatten().or(self.aliases.get(&position).copied());
        AdviceResult { position, presentation, transaction }
    }
}

#[derive(Default)]
pub(crate) struct GatewayNode {
    /// `None` while the process is down.
    pub machine: Option<Gateway>,
    pub router: Option<Router>,
    pub store: Arc<RecordingStore>,
    advice_log: AdviceLog,
    /// When the background import takes the next chunk of a skipped log.
    pub import_due_ms: u64,
    /// Whether any process has completed its index, and so may have granted advices.
    has_started: bool,
    /// It outlives the process, so that a member keeps its old policy across restarts.
    cheater: Option<FaultyMember>,
}

impl GatewayNode {
    /// Ends the process and loses a suffix of the index's writes.
    pub fn crash(&mut self, disk_state: DiskState, random: &mut impl Rng) {
        self.machine = None;
        self.advice_log.commands.clear();
        if disk_state != DiskState::Current {
            let gap = if self.has_started { AdviceGap::Loss } else { AdviceGap::BeforeFirstStart };
            self.advice_log = AdviceLog { gap: Some(gap), ..AdviceLog::default() };
        }
        let write_count = self.store.lock_writes().len();
        let unflushed_count = write_count - self.store.flushed_count.load(Ordering::Relaxed);
        let lost_count = match disk_state {
            DiskState::Current => {
                random.random_range(0..=MAX_UNSYNCED_WRITE_COUNT).min(unflushed_count)
            }
            DiskState::Old => random.random_range(0..=write_count),
            DiskState::Empty => write_count,
        };
        self.truncate_index(write_count.saturating_sub(lost_count));
    }

    /// Keeps only the first `write_count` writes of the index.
    fn truncate_index(&self, write_count: usize) {
        let mut writes = std::mem::take(&mut *self.store.lock_writes());
        self.store.rows.lock_rows().clear();
        writes.truncate(write_count);
        self.store.flushed_count.fetch_min(writes.len(), Ordering::Relaxed);
        writes.into_iter().for_each(|rows| self.store.write(rows).expect("it is in memory"));
    }

    pub fn get_index(&self) -> Index {
        Index::new(self.store.clone())
    }
}

impl Simulation {
    pub(crate) fn get_gateway_node(&mut self, gateway: NodeId) -> &mut GatewayNode {
        self.gateways.get_mut(&gateway).expect("the node is a gateway")
    }

    /// Whether the member of `gateway` has further processes.
    pub(crate) fn is_replicated(&self, gateway: NodeId) -> bool {
        gateway.as_replica().is_some_and(|(member, _)| self.config.list_replicas(member).len() > 1)
    }

    /// Returns the durable mark of the advice at `position` in the log of `gateway`.
    pub fn get_advice_mark(&self, gateway: NodeId, position: u64) -> Option<AdviceMark> {
        self.gateways[&gateway].advice_log.positions.get(&position).map(|(mark, _)| *mark)
    }

    /// Lowers [`Config::replica_count`](crate::Config) for the processes that start from now on.
    pub fn reduce_replica_count(&mut self, replica_count: usize) {
        self.config.replica_count = self.config.replica_count.min(replica_count);
    }

    /// Undoes [`Self::reduce_replica_count`], up to the initial count.
    pub fn raise_replica_count(&mut self, replica_count: usize) {
        self.config.replica_count = self.config.replica_count.max(replica_count);
    }

    /// Does what `curlew gateway restore-advices` does with `advices`, which are positions and key tags.
    pub fn restore_advices(&mut self, gateway: NodeId, advices: &[(u64, Tag)]) {
        let log = &mut self.get_gateway_node(gateway).advice_log;
        log.gap = None;
        for &(position, key_tag) in advices {
            let transaction = log.positions.get(&position).and_then(|it| it.1);
            log.positions.insert(position, (AdviceMark::Confirmed(key_tag), transaction));
        }
    }

    pub(crate) fn start_gateway(&mut self, gateway: NodeId) {
        let (member, own) = gateway.as_replica().expect("the node is a gateway");
        let replicas = ReplicaConfig { own, count: self.config.list_replicas(member).len() };
        let network = self.get_initial_network(NodeId::Gateway(member));
        let node = self.gateways.get_mut(&gateway).expect("the node is a gateway");
        if node.cheater.is_none() {
            node.cheater = self.config.faulty_members.get(&member).copied().map(FaultyMember::new);
        }
        let keys = self.fixture.get_member_keys(member);
        let nonce = Tag(self.scheduler.random.random());
        node.router = Some(Router::new(network.clone(), gateway, keys.current.clone()));
        let machine = Gateway::new(network, member, replicas, keys, node.get_index(), nonce);
        let terms = self.config.void_terms.get(&member).copied().unwrap_or_default();
        let machine = machine.expect("a prefix of the writes is a valid index");
        let max_position_count = if self.config.skips_logs { 0 } else { u64::MAX };
        node.machine =
            Some(machine.with_void_terms(terms).with_max_imported_positions(max_position_count));
    }

    pub(crate) fn handle_gateway_input(&mut self, sender: NodeId, input: Input) {
        self.advance_log_import(sender);
        let now_ms = self.get_local_time(sender);
        let node = self.gateways.get_mut(&sender).expect("the node is a gateway");
        let (machine, router) =
            node.machine.as_mut().zip(node.router.as_mut()).expect(PROCESS_RUNS);
        update_router(router, now_ms, machine.network(), &input);
        router.poll_events().into_iter().for_each(|event| machine.handle_tunnel_event(event));
        match input {
            Input::Connection(peer, is_connected) => machine.handle_connection(peer, is_connected),
            Input::Frame(peer, frame) => {
                if let Some((_, replica)) = peer.as_replica() {
                    let frame = ReplicaFrame::decode(&frame).expect("a replica encoded the frame");
                    machine
                        .handle_replica_frame(now_ms, replica, frame)
                        .expect("the gateway stopped");
                } else if let Ok(message) = codec::decode(&frame) {
                    machine.handle_message(now_ms, peer, message).expect("the gateway stopped");
                }
            }
            Input::JobFinished(output) => machine.handle_job_output(now_ms, output),
            Input::DiskSynced => node.advice_log.apply_commands(machine),
            _ => {}
        }
        match machine.handle_timeout(now_ms) {
            // The process restarts its state machine.
            Err(curlew_gateway::GatewayError::Pruned { .. }) => {
                let crash = self.begin_fault(crate::Fault::Crash(vec![sender], DiskState::Current));
                return self.end_fault(crash);
            }
            result => result.expect("the gateway stopped"),
        }
        node.has_started |= machine.has_complete_index();
        let (network, keystore) =
            (&self.fixture.network, self.fixture.get_keystore(sender.to_identity()));
        let outputs = machine.poll_jobs().into_iter().map(|job| match &node.cheater {
            Some(cheater) => cheater.run_job(job, network, &*keystore),
            None => job.run(network, &*keystore),
        });
        let outputs: Vec<_> = outputs.collect();
        let (frames, client_outputs) = (machine.poll_frames(), machine.poll_client_outputs());
        let (aborted_peers, timeout_ms) =
            (machine.poll_aborted_connections(), machine.poll_timeout());
        let commands = machine.poll_advice_commands();
        if !commands.is_empty() {
            node.advice_log.commands.extend(commands);
            self.schedule_work(sender, Input::DiskSynced);
        }
        for output in outputs {
            self.schedule_work(sender, Input::JobFinished(output));
        }
        for output in client_outputs {
            self.handle_client_output(sender, output);
        }
        let router_timeout_ms = self.route_gateway_frames(sender, now_ms, frames);
        aborted_peers.into_iter().for_each(|peer| self.abort_connection(sender, peer));
        self.finish_round(sender, Vec::new(), timeout_ms.min(router_timeout_ms));
    }

    pub(crate) fn abort_connection(&mut self, node: NodeId, peer: NodeId) {
        for pair in [(node, peer), (peer, node)] {
            self.paths.discard_queue(pair, self.scheduler.now_ms);
        }
        self.links.abort_connection((node, peer));
        self.update_connections();
    }

    /// Returns the state machine of `member`'s first gateway, unless it is down or paused.
    pub fn get_gateway(&self, member: MemberId) -> Option<&Gateway> {
        self.get_replica(NodeId::Gateway(member))
    }

    /// Returns the state machine of the process `gateway`, unless it is down or paused.
    pub fn get_replica(&self, gateway: NodeId) -> Option<&Gateway> {
        self.gateways[&gateway].machine.as_ref().filter(|_| self.processes[&gateway].is_running())
    }

    /// Lets the running process `gateway` commit to thousands of payments at once, as it does under steady load.
    pub fn open_window(&mut self, gateway: NodeId) {
        self.set_uplink_rate(gateway, 10_000);
    }

    /// Gives the running process `gateway` the setting `uplink_megabits_per_second`.
    pub fn set_uplink_rate(&mut self, gateway: NodeId, megabits_per_second: u32) {
        self.get_gateway_node(gateway)
            .machine
            .as_mut()
            .expect(PROCESS_RUNS)
            .set_uplink_rate(megabits_per_second);
    }

    /// Does what SIGTERM does to `gateway`, unless it is down.
    pub fn drain_gateway(&mut self, gateway: NodeId) {
        self.get_gateway_node(gateway).machine.iter_mut().for_each(Gateway::start_draining);
        self.set_timer(gateway, self.now_ms());
    }

    /// Returns the index of `member`'s first gateway.
    pub fn get_index(&self, member: MemberId) -> Index {
        self.add_segments(&self.gateways[&NodeId::Gateway(member)].get_index())
    }

    /// Returns the number of writes that the index of `gateway` has had.
    pub fn count_index_writes(&self, gateway: NodeId) -> usize {
        self.gateways[&gateway].store.lock_writes().len()
    }

    /// Resets the index of `gateway`, which is down, to an earlier [`Self::count_index_writes`].
    pub fn restore_index(&mut self, gateway: NodeId, write_count: usize) {
        self.gateways[&gateway].truncate_index(write_count);
    }

    /// Stalls the flushes of the index of `gateway`, or completes them.
    pub fn set_flush_stall(&mut self, gateway: NodeId, is_stalled: bool) {
        let store = &self.gateways[&gateway].store;
        store.is_stalled.store(is_stalled, Ordering::Relaxed);
        store.request_flush();
    }

    /// Removes the payment row under `tag` from the index of `member`'s first gateway, until its next crash.
    pub fn remove_payment_row(&mut self, member: MemberId, tag: Tag) {
        let store = &self.gateways[&NodeId::Gateway(member)].store;
        store
            .rows
            .lock_rows()
            .remove(&(Table::Payments, tag.0.to_vec()))
            .expect("the index has a row under `tag`");
    }

    /// Whether every gateway process of `member` admits payments.
    pub fn is_gateway_ready(&self, member: MemberId) -> bool {
        self.config.list_replicas(member).into_iter().all(|gateway| self.is_replica_ready(gateway))
    }

    /// Tells the process `gateway` that its connection to `peer` has ended, and drops that link's frames.
    pub fn notify_disconnection(&mut self, gateway: NodeId, peer: NodeId) {
        for (sender, recipient) in [(gateway, peer), (peer, gateway)] {
            self.begin_fault(crate::Fault::OneWayPartition(vec![sender], vec![recipient]));
        }
        self.handle_gateway_input(gateway, Input::Connection(peer, false));
    }

    /// Whether the process `gateway` admits payments.
    pub fn is_replica_ready(&self, gateway: NodeId) -> bool {
        let now_ms = self.get_local_time(gateway);
        self.get_replica(gateway).is_some_and(|gateway| gateway.check_readiness(now_ms).is_ok())
    }

    pub(crate) fn has_every_block(&self, gateway: NodeId) -> bool {
        self.get_replica(gateway).is_some_and(|it| it.height() >= self.blocks().len() as u64)
    }

    /// Answers a request for a listing, which ends before the first undecided position.
    /// Without `is_current`, a replica lists no pending entry.
    pub(crate) fn read_page(
        &self,
        gateway: NodeId,
        from: u64,
        is_current: bool,
    ) -> Option<VerdictPage> {
        let (view, index) =
            (self.get_replica(gateway)?.get_read_view(), self.gateways[&gateway].get_index());
        let index = self.add_segments(&index);
        let read_from = |from| read_page(&index, from, usize::MAX).expect("the index is valid");
        let mut page = read_from(from);
        // A page ends after a bounded number of the segments' chunks.
        while let Some(further) = Some(read_from(page.next)).filter(|it| it.next > page.next) {
            page.transactions.extend(further.transactions);
            page.next = further.next;
        }
        let view = if is_current { view } else { view.to_unverified() };
        let page = view.truncate_page(page, from).ok()?;
        let omits_pending = self.config.has_bug(PlantedBug::OmittedPending);
        let lists_passes = gateway == NodeId::Gateway(MemberId(0))
            && self.config.has_bug(PlantedBug::FalseListing);
        let listed = page.transactions.into_iter().filter(|it| !it.is_pending() || !omits_pending);
        let transactions = listed.map(|listed @ ListedTransaction { member, outcome, .. }| {
            let outcome = if lists_passes { outcome.and(Some(Outcome::PASS)) } else { outcome };
            let name = self.network().get_name(NodeId::Gateway(member));
            ListedTransaction { outcome, ..listed }.to_transaction(name)
        });
        Some(VerdictPage { transactions: transactions.collect(), next: page.next })
    }

    /// Assembles a certificate from the gateway's memory or, failing that, from the blocks that its
    /// index names. It reads those from an honest ledger node without delay.
    pub(crate) fn assemble_certificate(
        &self,
        replica: NodeId,
        position: u64,
    ) -> Option<Certificate> {
        let assembler = self.get_replica(replica)?.create_assembler(position)?;
        let batch = self.gateways[&replica].get_index().get_batch(position);
        let batch = batch.expect("the index is valid")?;
        let fetch = async {
            let archive =
                SimulatedHost::new(self.consensus.chain.clone(), self.blocks().len() as u64);
            let index = (position - batch.first_position) as usize;
            let mut evidence = Evidence::default();
            for request in EvidenceRequest::split(batch.first_position, index, &batch.heights) {
                evidence.merge(collect_evidence(&archive, &request).await);
            }
            assembler.assemble_with(&batch, evidence)
        };
        let mut certificate = assembler.assemble_or_fetch(&batch, fetch).now_or_never()?.ok()?;
        if self.config.has_bug(PlantedBug::ThreeSignatures) {
            certificate.proof.votes.pop();
        }
        Some(certificate)
    }
}
