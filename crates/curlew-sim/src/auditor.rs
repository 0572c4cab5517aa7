//! Drives an auditor's three state machines in virtual time.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use curlew_auditor::byzantine::FaultyAuditor;
use curlew_auditor::{
    Auditor, DiskCheck, DiskOrigin, JobQueue, StoreCommand, StoreRequest, StoreWriter,
};
use curlew_jobs::JobRunner;
use curlew_messages::byzantine::AuditorBehaviour;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::DiskCounter;
use curlew_messages::{NodeId, codec};
use curlew_relay::Router;
use curlew_store::Store;
use curlew_store::vault::{Change, Vault};
use rand::Rng;

use crate::maintenance::MEMORY_CANNOT_FAIL;
use crate::scheduler::Input;
use crate::store::{Disk, SimulatedStore};
use crate::vault::ObservedVault;
use crate::{DiskState, Fault, FaultId, Invariant, PlantedBug, Simulation};

pub(crate) struct AuditorNode {
    id: AuditorId,
    /// `None` while the process is down.
    pub machine: Option<Auditor>,
    pub job_runner: Option<JobRunner>,
    pub job_queue: JobQueue,
    pub router: Option<Router>,
    /// While the process is down, the writer that it will start with.
    pub writer: StoreWriter<SimulatedStore>,
    /// The requests that wait for the commit in progress.
    store_requests: Vec<StoreRequest>,
    is_committing: bool,
    /// The last time at which it had no unsynced write.
    pub synced_ms: u64,
    /// No commit finishes before this time.
    stall_end_ms: u64,
    /// When the disk was last replaced by an old or empty one.
    pub disk_loss_ms: Option<u64>,
    /// The latest block at the last loss of any row.
    pub loss_height: Option<u64>,
    /// The ledger counts the rows of the generations below this height as lost.
    pub distrusted_height: u64,
    /// Whether a fault may have cost it a message or a row.
    pub was_disturbed: bool,
    /// The positions and generations of the rows that a liar has had the chance to corrupt.
    pub seen_rows: BTreeSet<(u64, u64)>,
    backup: SimulatedStore,
    is_backup_fixed: bool,
    /// Whether the operator has accepted the disk, until the ledger has checked it.
    is_disk_accepted: bool,
    /// Whether the operator accepts the disk after its refusal, and restarts the process.
    accepts_refused_disk: bool,
    /// The machine's record of the counter, outside the disk.
    recorded_counter: DiskCounter,
    /// The counter of a later disk that still exists and that the record knows of, until the next admission.
    hidden_counter: Option<DiskCounter>,
    /// The outage that began when the ledger refused the disk.
    refusal: Option<FaultId>,
    filter: Option<FaultyAuditor>,
}

impl AuditorNode {
    pub fn new(id: AuditorId) -> Self {
        Self {
            id,
            machine: None,
            job_runner: None,
            router: None,
            job_queue: JobQueue::default(),
            writer: StoreWriter::new(SimulatedStore::create_empty(id)),
            store_requests: Vec::new(),
            is_committing: false,
            synced_ms: 0,
            stall_end_ms: 0,
            disk_loss_ms: None,
            loss_height: None,
            distrusted_height: 0,
            was_disturbed: false,
            seen_rows: BTreeSet::new(),
            backup: SimulatedStore::create_empty(id),
            is_backup_fixed: false,
            is_disk_accepted: false,
            accepts_refused_disk: true,
            recorded_counter: DiskCounter::default(),
            hidden_counter: None,
            refusal: None,
            filter: None,
        }
    }

    pub fn disk(&self) -> &Disk {
        &self.writer.store().disk
    }

    pub fn has_unsynced_write(&self) -> bool {
        self.is_committing || !self.writer.store().is_synced()
    }

    /// Ends the process. A prefix of the unsynced writes reaches the disk.
    pub fn crash(&mut self, disk_state: DiskState, now_ms: u64, random: &mut impl Rng) {
        (self.machine, self.job_runner, self.job_queue, self.router) = Default::default();
        (self.store_requests, self.is_committing) = Default::default();
        self.writer.store_mut().lose_power(random);
        self.writer = StoreWriter::new(match disk_state {
            DiskState::Current => self.writer.store().open_copy(),
            DiskState::Old => self.backup.open_copy(),
            DiskState::Empty => SimulatedStore::create_empty(self.id),
        });
        if disk_state != DiskState::Current {
            (self.disk_loss_ms, self.accepts_refused_disk) = (Some(now_ms), true);
            // A process exits on an empty directory until its operator has accepted that.
            self.is_disk_accepted = disk_state == DiskState::Empty;
        }
    }

    fn get_disk_origin(&self) -> DiskOrigin {
        match self.hidden_counter {
            _ if self.is_disk_accepted => DiskOrigin::Accepted,
            Some(counter) => DiskOrigin::Separate(counter),
            None => DiskOrigin::InPlace(self.recorded_counter),
        }
    }

    fn finish_store_group(&mut self, now_ms: u64) {
        self.is_committing = false;
        self.writer.finish_group().expect(MEMORY_CANNOT_FAIL);
        // The counter of an earlier copy is lower until the ledger has admitted it.
        self.recorded_counter = self.recorded_counter.max(self.writer.store().get_counter());
        self.writer.handle_timeout(now_ms).expect(MEMORY_CANNOT_FAIL);
        let machine = self.machine.as_mut().expect("only a running process gets input");
        for completion in self.writer.poll_completions() {
            machine.handle_store_completion(completion);
        }
    }
}

impl Simulation {
    /// Makes the present disk of `id` the one that [`DiskState::Old`] restores, from now on.
    pub fn back_up_disk(&mut self, id: AuditorId) {
        let node = &mut self.auditors[usize::from(id.0)];
        (node.backup, node.is_backup_fixed) = (node.writer.store().open_copy(), true);
    }

    /// Exchanges the disk of `id`, which is down, with that of [`Self::back_up_disk`]. Unless
    /// [`Self::reveal_disk_swap`] follows, the machine finds the previous disk overwritten.
    pub fn swap_disks(&mut self, id: AuditorId) {
        let node = self.record_file_loss(id);
        let unmounted = node.writer.store().open_copy();
        node.writer = StoreWriter::new(std::mem::replace(&mut node.backup, unmounted));
    }

    /// Like [`Self::swap_disks`] for the vault alone.
    pub fn swap_vaults(&mut self, id: AuditorId) {
        let node = self.record_file_loss(id);
        std::mem::swap(&mut node.writer.store_mut().vault, &mut node.backup.vault);
        node.writer = StoreWriter::new(node.writer.store().open_copy());
    }

    /// Lets the machine of `id`, which is down, find that the disk that it last ran on may still exist.
    pub fn reveal_disk_swap(&mut self, id: AuditorId) {
        let node = &mut self.auditors[usize::from(id.0)];
        node.hidden_counter = Some(node.recorded_counter);
    }

    /// Makes the record of `id`, which is down, as old as its disk, as a snapshot of the whole machine does.
    pub fn revert_disk_record(&mut self, id: AuditorId) {
        let node = &mut self.auditors[usize::from(id.0)];
        node.recorded_counter = node.writer.store().get_counter();
    }

    /// Lets `id` stay down if its disk is refused. Otherwise its operator accepts that disk at once.
    pub fn withdraw_disk_acceptance(&mut self, id: AuditorId) {
        let node = &mut self.auditors[usize::from(id.0)];
        (node.is_disk_accepted, node.accepts_refused_disk) = (false, false);
    }

    /// If `id` has exited because the ledger refused its disk, returns that outage once.
    pub fn take_disk_refusal(&mut self, id: AuditorId) -> Option<FaultId> {
        self.auditors[usize::from(id.0)].refusal.take()
    }

    /// Whether `id` runs and reports that it is ready.
    pub fn is_auditor_ready(&self, id: AuditorId) -> bool {
        self.check_auditor_readiness(id).is_ok()
    }

    /// Returns why `id` is not ready, if it is not.
    pub fn check_auditor_readiness(&self, id: AuditorId) -> Result<(), &'static str> {
        let now_ms = self.get_local_time(NodeId::Auditor(id));
        self.get_auditor(id).ok_or("the auditor is stopped")?.check_readiness(now_ms)
    }

    /// Lets no commit of `id` finish in the next `duration_ms`.
    pub fn stall_disk(&mut self, id: AuditorId, duration_ms: u64) {
        let node = &mut self.auditors[usize::from(id.0)];
        (node.stall_end_ms, node.was_disturbed) = (self.scheduler.now_ms + duration_ms, true);
    }

    /// Removes the open batches from the disk of `id`, which is down. Its counter stays.
    pub fn erase_open_batches(&mut self, id: AuditorId) {
        self.record_file_loss(id).writer.store_mut().disk.open.clear();
    }

    /// Replaces only the vault of `id`, which is down, with that of [`Self::back_up_disk`].
    pub fn restore_vault(&mut self, id: AuditorId) {
        let node = self.record_file_loss(id);
        node.writer.store_mut().vault = node.backup.vault.clone();
        node.writer = StoreWriter::new(node.writer.store().open_copy());
    }

    fn record_file_loss(&mut self, id: AuditorId) -> &mut AuditorNode {
        let (now_ms, height) = (self.now_ms(), self.blocks().len() as u64);
        let node = &mut self.auditors[usize::from(id.0)];
        (node.disk_loss_ms, node.loss_height) = (Some(now_ms), Some(height));
        node.accepts_refused_disk = true;
        node
    }

    /// Requires that the comparison with the ledger finds nothing missing on an intact disk.
    fn check_missing_shares(&mut self, id: AuditorId) {
        if self.auditors[usize::from(id.0)].loss_height.is_none()
            && let Some(positions) = self.get_vault(id).get_corrupt_positions()
            && self.is_honest(id)
            && self.is_honest_in_jobs(id)
        {
            let description = format!("{id:?} lacks shares at {positions:?} without a disk fault");
            self.report_violation(Invariant::JustifiedBlame, description);
        }
    }

    /// Makes the rows of `id` at `positions` unreadable. Its scrub finds that at once.
    pub fn corrupt_rows(&mut self, id: AuditorId, positions: Range<u64>) {
        let height = self.blocks().len() as u64;
        let node = &mut self.auditors[usize::from(id.0)];
        let store = node.writer.store_mut();
        if store.disk.corruption.is_none() {
            store.vault.apply(0, &[Change::Erase(positions.clone())]).expect(MEMORY_CANNOT_FAIL);
            (store.disk.corruption, node.loss_height) = (Some(positions), Some(height));
            node.was_disturbed = true;
        }
    }

    pub(crate) fn start_auditor(&mut self, id: AuditorId) {
        let (network, keystore) = (
            self.get_initial_network(NodeId::Auditor(id)),
            self.fixture.get_keystore(NodeId::Auditor(id)),
        );
        let behaviour = match self.config.planted_bug {
            Some(PlantedBug::CorruptedAnswers) => Some(AuditorBehaviour::WrongAnswers),
            Some(PlantedBug::FalseVotes) => Some(AuditorBehaviour::WrongVotes),
            Some(PlantedBug::DoubleVotes) => Some(AuditorBehaviour::EquivocatingVotes),
            _ => self.config.faulty_auditors.get(&id).copied(),
        };
        let is_earlier_release = !self.network().protocol().refuses_old_disks;
        let node = &mut self.auditors[usize::from(id.0)];
        // This release waits for the upgrade of such a network, unless its disk is accepted.
        node.is_disk_accepted |= is_earlier_release && node.accepts_refused_disk;
        let origin = node.get_disk_origin();
        node.filter = behaviour.map(|it| FaultyAuditor::new(network.clone(), keystore.clone(), it));
        let store = node.writer.store();
        let records = store.disk.open.iter().map(|(&batch, record)| (batch, record.to_vec()));
        let incarnation = self.processes[&NodeId::Auditor(id)].incarnation;
        let seed =
            codec::hash("simulation/custodian", &(self.config.seed, id, incarnation)).0.into();
        let vault = Arc::new(ObservedVault {
            vault: store.vault.clone(),
            planted_bug: self.config.planted_bug,
        });
        node.job_runner = Some(JobRunner::new(network.clone(), id, keystore.clone(), vault, seed));
        node.router = Some(Router::new(network.clone(), NodeId::Auditor(id), keystore.clone()));
        let machine = Auditor::new(network.clone(), id, keystore, records);
        let machine = node.machine.insert(machine.expect("the auditor encoded its records"));
        if !self.config.has_bug(PlantedBug::UncheckedDisks) {
            let nonce = u64::from(incarnation) << 32;
            machine.start_disk_check(store.get_counter(), origin, nonce);
        }
    }

    pub(crate) fn handle_auditor_input(&mut self, id: AuditorId, input: Input) {
        let now_ms = self.get_local_time(NodeId::Auditor(id));
        if self.relay_input(NodeId::Auditor(id), &input) {
            return;
        }
        self.handle_router_input(id, now_ms, &input);
        let node = &mut self.auditors[usize::from(id.0)];
        let machine = node.machine.as_mut().expect("only a running process gets input");
        match input {
            Input::Connection(peer, is_connected) => machine.handle_connection(peer, is_connected),
            Input::Frame(peer, frame) => {
                node.filter.iter().for_each(|filter| filter.observe_frame(&frame));
                machine.handle_frame(now_ms, peer, &frame);
            }
            Input::DiskSynced if self.scheduler.now_ms < node.stall_end_ms => {
                let end_ms = node.stall_end_ms;
                return self.schedule_input(NodeId::Auditor(id), end_ms, input);
            }
            Input::DiskSynced => {
                node.finish_store_group(now_ms);
                if self.scheduler.random.random_ratio(1, 6) && !node.is_backup_fixed {
                    node.backup = node.writer.store().open_copy();
                }
            }
            _ => return self.finish_auditor_round(id, now_ms),
        }
        // Input that arrives before the timer joins this round.
        let round_end_ms = self.scheduler.draw_time(1);
        self.set_timer(NodeId::Auditor(id), round_end_ms);
    }

    fn finish_auditor_round(&mut self, id: AuditorId, now_ms: u64) {
        let node = &mut self.auditors[usize::from(id.0)];
        let machine = node.machine.as_mut().expect("only a running process gets input");
        machine.handle_timeout(now_ms);
        match machine.get_disk_check() {
            DiskCheck::Pending => {}
            DiskCheck::Passed => (node.is_disk_accepted, node.hidden_counter) = (false, None),
            DiskCheck::Refused => return self.stop_refused_auditor(id),
        }
        let (mut frames, mut timeout_ms) = (machine.poll_frames(), machine.poll_timeout());
        let aborted_peers = machine.poll_aborted_connections();
        if let Some(filter) = &node.filter {
            frames = filter.filter_frames(frames);
        }
        self.run_store_writer(id, now_ms);
        self.corrupt_new_rows(id);
        for (_, frame) in &frames {
            self.check_sent_votes(id, frame);
        }
        let (mut job_frames, job_timeout_ms) = self.run_job_runner(id, now_ms);
        // Only this behaviour extends to jobs: a census finds no share.
        if let Some(filter) = &self.auditors[usize::from(id.0)].filter
            && self.config.faulty_auditors.get(&id) == Some(&AuditorBehaviour::DiscardedShares)
        {
            job_frames = filter.filter_frames(job_frames);
        }
        frames.extend(job_frames);
        self.check_missing_shares(id);
        // A job may have asked for the disk counter.
        self.run_store_writer(id, now_ms);
        if !self.auditors[usize::from(id.0)].job_queue.is_empty() {
            timeout_ms = now_ms;
        }
        // The writer needs no timer, because the auditor's own is more frequent.
        timeout_ms = timeout_ms.min(job_timeout_ms).min(self.route_frames(id, now_ms, frames));
        aborted_peers.for_each(|peer| self.abort_connection(NodeId::Auditor(id), peer));
        self.finish_round(NodeId::Auditor(id), Vec::new(), timeout_ms);
    }

    fn stop_refused_auditor(&mut self, id: AuditorId) {
        if self.auditors[usize::from(id.0)].disk_loss_ms.is_none() {
            let description = format!("the ledger refuses the intact disk of {id:?}");
            self.report_violation(Invariant::JustifiedBlame, description);
        }
        let outage = self.begin_fault(Fault::Crash(vec![NodeId::Auditor(id)], DiskState::Current));
        let node = &mut self.auditors[usize::from(id.0)];
        if node.accepts_refused_disk {
            node.is_disk_accepted = true;
            self.end_fault(outage);
        } else {
            node.refusal = Some(outage);
        }
    }

    /// Queues the auditor's request, and applies the queue unless a commit is in progress.
    fn run_store_writer(&mut self, id: AuditorId, now_ms: u64) {
        let node = &mut self.auditors[usize::from(id.0)];
        let machine = node.machine.as_mut().expect("only a running process gets input");
        if let Some(mut request) = machine.poll_store_request() {
            if let Some(filter) = &node.filter {
                request.commands = filter.filter_store_commands(request.commands);
            }
            if self.config.has_bug(PlantedBug::EarlyAcknowledgement) {
                request.commands.iter().for_each(|&(batch, _)| machine.handle_stored(batch));
            }
            if self.config.has_bug(PlantedBug::SkippedErasure) {
                request.commands.retain(|(_, command)| !matches!(command, StoreCommand::Remove));
            }
            node.store_requests.push(request);
        }
        node.job_queue.push_inputs(machine.poll_job_inputs());
        if node.is_committing {
            return;
        }
        if !node.has_unsynced_write() {
            node.synced_ms = self.scheduler.now_ms;
        }
        for request in node.store_requests.drain(..) {
            node.writer.handle_request(request).expect(MEMORY_CANNOT_FAIL);
        }
        match node.writer.is_commit_due() {
            true => node.is_committing = true,
            false => node.finish_store_group(now_ms),
        }
        node.job_queue.push_inputs(node.writer.poll_job_inputs());
        let archives = std::mem::take(&mut node.writer.store_mut().unchecked_archives);
        if node.is_committing {
            self.schedule_work(NodeId::Auditor(id), Input::DiskSynced);
        }
        for (batch, record) in archives {
            self.record_first_shares(id, batch, &record);
        }
    }
}
