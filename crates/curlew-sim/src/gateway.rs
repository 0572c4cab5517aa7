//! A gateway's process, its index, and the requests that it answers.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use curlew_api::{ListedTransaction, PaymentState, RefusalReason, VerdictPage};
use curlew_gateway::Gateway;
use curlew_gateway::byzantine::FaultyMember;
use curlew_indexer::index::{Index, KeyValueStore, Row, Table};
use curlew_indexer::listing::read_page;
use curlew_indexer::memory_store::MemoryStore;
use curlew_ledger::server::collect_evidence;
use curlew_messages::certificate::Certificate;
use curlew_messages::entry::Tag;
use curlew_messages::evidence::Evidence;
use curlew_messages::message::EvidenceRequest;
use curlew_messages::{NodeId, codec};
use curlew_rules::{MemberId, Outcome};
use futures::FutureExt;
use rand::Rng;

use crate::ledger_host::SimulatedHost;
use crate::scheduler::Input;
use crate::{DiskState, PlantedBug, Simulation};

/// The most writes that a crash loses while the disk survives.
const MAX_UNSYNCED_WRITE_COUNT: usize = 20;

/// An index in memory that records its writes.
#[derive(Default)]
pub(crate) struct RecordingStore {
    rows: MemoryStore,
    writes: Mutex<Vec<Vec<Row>>>,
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

    fn scan(
        &self,
        table: Table,
        first_key: &[u8],
    ) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        self.rows.scan(table, first_key)
    }

    fn write(&self, rows: Vec<Row>) -> io::Result<()> {
        self.lock_writes().push(rows.clone());
        self.rows.write(rows)
    }
}

#[derive(Default)]
pub(crate) struct GatewayNode {
    /// `None` while the process is down.
    pub machine: Option<Gateway>,
    pub store: Arc<RecordingStore>,
    /// It outlives the process, so that a member keeps its old policy across restarts.
    cheater: Option<FaultyMember>,
}

impl GatewayNode {
    /// Ends the process and loses a suffix of the index's writes.
    pub fn crash(&mut self, disk_state: DiskState, random: &mut impl Rng) {
        self.machine = None;
        let mut writes = std::mem::take(&mut *self.store.lock_writes());
        self.store.rows.lock_rows().clear();
        let lost_count = match disk_state {
            DiskState::Current => random.random_range(0..=MAX_UNSYNCED_WRITE_COUNT),
            DiskState::Old => random.random_range(0..=writes.len()),
            DiskState::Empty => writes.len(),
        };
        writes.truncate(writes.len().saturating_sub(lost_count));
        writes.into_iter().for_each(|rows| self.store.write(rows).expect("it is in memory"));
    }

    fn get_index(&self) -> Index {
        Index::new(self.store.clone())
    }
}

impl Simulation {
    pub(crate) fn start_gateway(&mut self, member: MemberId) {
        let node = &mut self.gateways[usize::from(member.0)];
        if node.cheater.is_none() {
            node.cheater = self.config.faulty_members.get(&member).copied().map(FaultyMember::new);
        }
        let keys = self.fixture.get_member_keys(member);
        let (network, nonce) = (self.fixture.network.clone(), Tag(self.scheduler.random.random()));
        let machine = Gateway::new(network, member, keys, node.get_index(), nonce);
        node.machine = Some(machine.expect("a prefix of the writes is a valid index"));
    }

    pub(crate) fn handle_gateway_input(&mut self, member: MemberId, input: Input) {
        let sender = NodeId::Gateway(member);
        let now_ms = self.get_local_time(sender);
        let node = &mut self.gateways[usize::from(member.0)];
        let machine = node.machine.as_mut().expect("only a running process gets input");
        match input {
            Input::Connection(peer, is_connected) => machine.handle_connection(peer, is_connected),
            Input::Frame(peer, frame) => {
                if let Ok(message) = codec::decode(&frame) {
                    machine.handle_message(now_ms, peer, message).expect("the gateway stopped");
                }
            }
            Input::JobFinished(output) => machine.handle_job_output(now_ms, output),
            _ => {}
        }
        machine.handle_timeout(now_ms).expect("the gateway stopped");
        let (network, keystore) = (&self.fixture.network, self.fixture.get_keystore(sender));
        let outputs = machine.poll_jobs().into_iter().map(|job| match &node.cheater {
            Some(cheater) => cheater.run_job(job, network, &*keystore),
            None => job.run(network, &*keystore),
        });
        let outputs: Vec<_> = outputs.collect();
        let (frames, updates) = (machine.poll_frames(), machine.poll_updates());
        let timeout_ms = machine.poll_timeout();
        for output in outputs {
            self.schedule_work(sender, Input::JobFinished(output));
        }
        for (id_tag, state) in updates {
            self.handle_update(id_tag, state);
        }
        self.finish_round(sender, frames, timeout_ms);
    }

    /// Returns the state machine of `member`'s gateway, unless it is down or paused.
    pub fn get_gateway(&self, member: MemberId) -> Option<&Gateway> {
        let is_running = self.processes[&NodeId::Gateway(member)].is_running();
        self.gateways[usize::from(member.0)].machine.as_ref().filter(|_| is_running)
    }

    /// Returns the index of `member`'s gateway.
    pub fn get_index(&self, member: MemberId) -> Index {
        self.gateways[usize::from(member.0)].get_index()
    }

    /// Whether `member`'s gateway admits payments.
    pub fn is_gateway_ready(&self, member: MemberId) -> bool {
        let now_ms = self.get_local_time(NodeId::Gateway(member));
        self.get_gateway(member).is_some_and(|gateway| gateway.check_readiness(now_ms).is_ok())
    }

    /// Answers a lookup. The outer `None` means that the gateway cannot answer.
    pub fn look_up_payment(&self, member: MemberId, id_tag: Tag) -> Option<Option<PaymentState>> {
        let gateway = self.get_gateway(member)?;
        let state =
            gateway.find_payment(id_tag).expect("the index is valid").map(|(_, state)| state);
        match state {
            Some(PaymentState::Pending) if self.config.has_bug(PlantedBug::EarlyRefusal) => {
                Some(Some(PaymentState::Refused(RefusalReason::TooFewAuditors)))
            }
            _ if self.config.has_bug(PlantedBug::EarlyLookup) => Some(state),
            _ => gateway.get_recovery().filter_lookup(state).ok(),
        }
    }

    /// Answers a request for a listing, which ends before the first undecided position.
    pub(crate) fn read_page(&self, member: MemberId, from: u64) -> Option<VerdictPage> {
        let recovery = self.get_gateway(member)?.get_recovery();
        let page =
            read_page(&self.get_index(member), from, usize::MAX).expect("the index is valid");
        let page = recovery.truncate_page(page, from).ok()?;
        let omits_pending = self.config.has_bug(PlantedBug::OmittedPending);
        let lists_passes = member.0 == 0 && self.config.has_bug(PlantedBug::FalseListing);
        let listed = page.transactions.into_iter().filter(|it| !it.is_pending() || !omits_pending);
        let transactions = listed.map(|listed @ ListedTransaction { member, outcome, .. }| {
            let outcome = if lists_passes { outcome.and(Some(Outcome::PASS)) } else { outcome };
            let name = self.fixture.network.get_name(NodeId::Gateway(member));
            ListedTransaction { outcome, ..listed }.to_transaction(name)
        });
        Some(VerdictPage { transactions: transactions.collect(), next: page.next })
    }

    /// Assembles a certificate from the gateway's memory or, failing that, from the blocks that its
    /// index names. It reads those from an honest ledger node without delay.
    pub(crate) fn assemble_certificate(
        &self,
        member: MemberId,
        position: u64,
    ) -> Option<Certificate> {
        let gateway = self.get_gateway(member)?;
        let network = gateway.network();
        let (local, beacon_key) = (gateway.collect_evidence(position), gateway.beacon_key()?);
        let mut certificate = local.assemble(network, beacon_key, position).or_else(|| {
            let index = self.gateways[usize::from(member.0)].get_index();
            let batch = index.get_batch(position).expect("the index is valid")?;
            let transaction_index = (position - batch.first_position) as usize;
            batch.verdicts.get(transaction_index)?;
            let mut evidence = Evidence::default();
            let archive =
                SimulatedHost::new(self.consensus.chain.clone(), self.blocks().len() as u64);
            for request in
                EvidenceRequest::split(batch.first_position, transaction_index, &batch.heights)
            {
                evidence.merge(collect_evidence(&archive, &request).now_or_never()?);
            }
            evidence.merge(local);
            evidence.assemble(network, beacon_key, position)
        })?;
        if self.config.has_bug(PlantedBug::ThreeSignatures) {
            certificate.proof.votes.pop();
        }
        Some(certificate)
    }
}
