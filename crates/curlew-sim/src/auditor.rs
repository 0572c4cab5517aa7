//! An auditor's process and its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use curlew_auditor::byzantine::FaultyAuditor;
use curlew_auditor::{Auditor, MaintenanceInput, StoreCommand, StoredShares};
use curlew_jobs::JobRunner;
use curlew_jobs::vault::{Change, MemoryVault, Vault};
use curlew_messages::byzantine::AuditorBehaviour;
use curlew_messages::codec::Stored;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{DiskCounter, DiskFinding, JobId};
use curlew_messages::{NodeId, codec};
use rand::Rng;

use crate::scheduler::Input;
use crate::vault::ObservedVault;
use crate::{DiskState, PlantedBug, Simulation};

/// The durable records, by batch.
#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub open: BTreeMap<u64, Bytes>,
    pub archive: BTreeMap<u64, Bytes>,
    counter: DiskCounter,
    /// Covers the corrupt rows, until the ledger has recorded them.
    corruption: Option<Range<u64>>,
}

impl Disk {
    pub fn get_shares(&self, batch: u64) -> Option<StoredShares<'_>> {
        let record = self.open.get(&batch).or(self.archive.get(&batch))?;
        Some(StoredShares::from_stored(record).expect("the auditor encoded the record"))
    }

    fn apply_command(&mut self, batch: u64, command: StoreCommand) {
        self.open.remove(&batch);
        match command {
            StoreCommand::Put(record) => self.open.insert(batch, record.into()),
            StoreCommand::Archive(record) => self.archive.insert(batch, record.into()),
            StoreCommand::Remove => None,
        };
    }
}

pub(crate) struct AuditorNode {
    id: AuditorId,
    /// `None` while the process is down.
    pub machine: Option<Auditor>,
    pub job_runner: Option<JobRunner>,
    pub disk: Disk,
    /// Every write to it is durable at once.
    pub vault: Arc<MemoryVault>,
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
    /// The jobs that have staged rows, and wait for the next sync.
    staged_jobs: Vec<JobId>,
    pub unsynced_commands: Vec<(u64, StoreCommand)>,
    /// Whether the ledger has checked the counter that the process started with.
    is_counter_confirmed: bool,
    backup: (Disk, MemoryVault),
    is_backup_fixed: bool,
    filter: Option<FaultyAuditor>,
}

impl AuditorNode {
    pub fn new(id: AuditorId) -> Self {
        Self {
            id,
            machine: None,
            job_runner: None,
            disk: Disk::default(),
            vault: Arc::new(MemoryVault::new(id)),
            disk_loss_ms: None,
            loss_height: None,
            distrusted_height: 0,
            was_disturbed: false,
            seen_rows: BTreeSet::new(),
            staged_jobs: Vec::new(),
            unsynced_commands: Vec::new(),
            is_counter_confirmed: false,
            backup: (Disk::default(), MemoryVault::new(id)),
            is_backup_fixed: false,
            filter: None,
        }
    }

    fn is_syncing(&self) -> bool {
        !self.unsynced_commands.is_empty() || !self.staged_jobs.is_empty()
    }

    fn back_up_disk(&mut self) {
        self.backup = (self.disk.clone(), (*self.vault).clone());
    }

    /// Ends the process. A prefix of the unsynced commands reaches the disk.
    pub fn crash(&mut self, disk_state: DiskState, now_ms: u64, random: &mut impl Rng) {
        (self.machine, self.job_runner) = (None, None);
        self.staged_jobs.clear();
        let kept_count = random.random_range(0..=self.unsynced_commands.len());
        for (batch, command) in self.unsynced_commands.drain(..).take(kept_count) {
            self.disk.apply_command(batch, command);
        }
        let (disk, vault) = match disk_state {
            DiskState::Current => return,
            DiskState::Old => self.backup.clone(),
            DiskState::Empty => (Disk::default(), MemoryVault::new(self.id)),
        };
        (self.disk, self.vault) = (disk, Arc::new(vault));
        self.disk_loss_ms = Some(now_ms);
    }
}

impl Simulation {
    /// Makes the present disk of `id` the one that [`DiskState::Old`] restores, from now on.
    pub fn back_up_disk(&mut self, id: AuditorId) {
        let node = &mut self.auditors[usize::from(id.0)];
        node.back_up_disk();
        node.is_backup_fixed = true;
    }

    /// Makes the rows of `id` at `positions` unreadable. Its scrub finds that at once.
    pub(crate) fn corrupt_rows(&mut self, id: AuditorId, positions: Range<u64>) {
        let height = self.blocks().len() as u64;
        let node = &mut self.auditors[usize::from(id.0)];
        if node.disk.corruption.is_none() {
            node.vault.apply(0, &[Change::Erase(positions.clone())]).expect("it is in memory");
            (node.disk.corruption, node.loss_height) = (Some(positions), Some(height));
            node.was_disturbed = true;
        }
    }

    /// Makes the next sync of `id` advance its counter, and pass that to `job`.
    pub(crate) fn request_disk_counter(&mut self, id: AuditorId, job: JobId) {
        if !self.auditors[usize::from(id.0)].is_syncing() {
            self.schedule_work(NodeId::Auditor(id), Input::DiskSynced);
        }
        self.auditors[usize::from(id.0)].staged_jobs.push(job);
    }

    pub(crate) fn start_auditor(&mut self, id: AuditorId) {
        let (network, keystore) =
            (self.get_initial_network(id), self.fixture.get_keystore(NodeId::Auditor(id)));
        let behaviour = match self.config.planted_bug {
            Some(PlantedBug::CorruptedAnswers) => Some(AuditorBehaviour::WrongAnswers),
            Some(PlantedBug::FalseVotes) => Some(AuditorBehaviour::WrongVotes),
            Some(PlantedBug::DoubleVotes) => Some(AuditorBehaviour::EquivocatingVotes),
            _ => self.config.faulty_auditors.get(&id).copied(),
        };
        let node = &mut self.auditors[usize::from(id.0)];
        node.filter = behaviour.map(|it| FaultyAuditor::new(network.clone(), keystore.clone(), it));
        let records = node.disk.open.iter().map(|(&batch, record)| (batch, record.to_vec()));
        let incarnation = self.processes[&NodeId::Auditor(id)].incarnation;
        let seed =
            codec::hash("simulation/custodian", &(self.config.seed, id, incarnation)).0.into();
        let vault = Arc::new(ObservedVault {
            vault: node.vault.clone(),
            planted_bug: self.config.planted_bug,
        });
        node.job_runner = Some(JobRunner::new(network.clone(), id, keystore.clone(), vault, seed));
        let machine = Auditor::new(network.clone(), id, keystore, records);
        let machine = node.machine.insert(machine.expect("the auditor encoded its records"));
        if !self.config.has_bug(PlantedBug::UncheckedDisks) {
            machine.start_disk_check(node.disk.counter, u64::from(incarnation) << 32);
        }
        node.is_counter_confirmed = false;
    }

    pub(crate) fn handle_auditor_input(&mut self, id: AuditorId, input: Input) {
        let now_ms = self.get_local_time(NodeId::Auditor(id));
        let node = &mut self.auditors[usize::from(id.0)];
        let machine = node.machine.as_mut().expect("only a running process gets input");
        match input {
            Input::Connection(peer, is_connected) => machine.handle_connection(peer, is_connected),
            Input::Frame(peer, frame) => {
                node.filter.iter().for_each(|filter| filter.observe_frame(&frame));
                machine.handle_frame(now_ms, peer, &frame);
            }
            Input::DiskSynced => {
                for (batch, command) in node.unsynced_commands.drain(..) {
                    if matches!(command, StoreCommand::Put(_)) {
                        machine.handle_stored(batch);
                        node.disk.counter.count += u64::from(node.is_counter_confirmed);
                        machine.handle_disk_counter(node.disk.counter);
                    }
                    node.disk.apply_command(batch, command);
                }
                let job_runner = node.job_runner.as_mut().expect("the process runs");
                for job in node.staged_jobs.drain(..) {
                    node.disk.counter.count += 1;
                    machine.handle_disk_counter(node.disk.counter);
                    let input = MaintenanceInput::DiskCounter(job, node.disk.counter);
                    job_runner.handle_input(now_ms, input).expect("it is in memory");
                }
                if self.scheduler.random.random_ratio(1, 6) && !node.is_backup_fixed {
                    node.back_up_disk();
                }
            }
            Input::Timer | Input::JobFinished(_) => return self.finish_auditor_round(id, now_ms),
        }
        // Input that arrives before the timer joins this round.
        let round_end_ms = self.scheduler.draw_time(1);
        self.set_timer(NodeId::Auditor(id), round_end_ms);
    }

    fn finish_auditor_round(&mut self, id: AuditorId, now_ms: u64) {
        let node = &mut self.auditors[usize::from(id.0)];
        let is_syncing = node.is_syncing();
        let machine = node.machine.as_mut().expect("only a running process gets input");
        match machine.poll_recorded_finding() {
            Some(DiskFinding::Start(counter)) => {
                node.disk.counter = DiskCounter { count: counter.count + 1, ..counter };
                node.is_counter_confirmed = true;
                machine.handle_disk_counter(node.disk.counter);
            }
            Some(DiskFinding::Corruption(_)) => node.disk.corruption = None,
            None => {}
        }
        if let Some(positions) = node.disk.corruption.clone() {
            machine.handle_corruption(positions);
        }
        machine.handle_timeout(now_ms);
        let (mut frames, mut commands) = (machine.poll_frames(), machine.poll_store_commands());
        if let Some(filter) = &node.filter {
            (frames, commands) =
                (filter.filter_frames(frames), filter.filter_store_commands(commands));
        }
        if self.config.has_bug(PlantedBug::EarlyAcknowledgement) {
            commands.iter().for_each(|&(batch, _)| machine.handle_stored(batch));
        }
        if self.config.has_bug(PlantedBug::SkippedErasure) {
            commands.retain(|(_, command)| !matches!(command, StoreCommand::Remove));
        }
        let archived = commands.iter().filter_map(|(batch, command)| match command {
            StoreCommand::Archive(record) => Some((*batch, record.clone())),
            _ => None,
        });
        let archived: Vec<_> = archived.collect();
        let needs_sync = !is_syncing && !commands.is_empty();
        node.unsynced_commands.extend(commands);
        let (sender, timeout_ms) = (NodeId::Auditor(id), machine.poll_timeout());
        for (batch, record) in archived {
            self.get_vault(id)
                .insert_batch(batch, &record)
                .expect("the auditor encoded the record");
            self.record_first_shares(id, batch, &record);
        }
        self.corrupt_new_rows(id);
        if needs_sync {
            self.schedule_work(sender, Input::DiskSynced);
        }
        for (_, frame) in &frames {
            self.check_sent_votes(id, frame);
        }
        let (maintenance_frames, maintenance_timeout_ms) = self.run_job_runner(id, now_ms);
        frames.extend(maintenance_frames);
        self.finish_round(sender, frames, timeout_ms.min(maintenance_timeout_ms));
    }
}
