//! A ledger node's witness and its log.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_crypto::Seat;
use curlew_ledger::witness::{LogWrite, Witness, WitnessInput};
use curlew_messages::block::Acceptance;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::FirmId;
use curlew_messages::message::Message;
use curlew_messages::witness::Seal;
use curlew_messages::{IndexSet, MAX_BATCH_SIZE, NodeId, codec};
use rand::Rng;

use crate::scheduler::Input;
use crate::vote_faults::is_vote_entry;
use crate::{DiskState, PlantedBug, Simulation};

/// The most blocks that a restarted ledger node executes again.
const MAX_REPLAYED_BLOCK_COUNT: usize = 128;

#[derive(Default)]
pub(crate) struct WitnessNode {
    /// `None` while the process is down.
    machine: Option<Witness>,
    /// The number of blocks that the machine has seen.
    height: usize,
    /// Whether the node is executing earlier blocks again.
    is_replaying: bool,
    log: Vec<Vec<u8>>,
    pub has_lost_log: bool,
    /// The ledger's next position when a crash last removed records of `log`.
    pub log_loss_position: u64,
    /// By batch, the transactions whose votes were synced to `log`.
    pub stored_verdicts: BTreeMap<u64, IndexSet>,
    unsynced_write: Option<LogWrite>,
}

impl WitnessNode {
    fn sync_log(&mut self) {
        if let Some(write) = self.unsynced_write.take() {
            if write.replaces_log {
                (self.log, self.stored_verdicts) = Default::default();
            }
            self.stored_verdicts
                .extend(write.list_verdicts().expect("the witness encoded its record"));
            self.log.push(write.record);
        }
    }

    /// Ends the process, and returns how many records of `log` a disk in `disk_state` has.
    fn crash(&mut self, disk_state: DiskState, random: &mut impl Rng) -> usize {
        self.machine = None;
        self.unsynced_write.take_if(|_| random.random());
        self.sync_log();
        self.has_lost_log |= disk_state != DiskState::Current;
        match disk_state {
            DiskState::Current => self.log.len(),
            DiskState::Old => random.random_range(0..=self.log.len()),
            DiskState::Empty => 0,
        }
    }
}

impl Simulation {
    /// Returns the number of synced records in the witness log of `firm`.
    pub fn count_witness_records(&self, firm: FirmId) -> usize {
        self.witnesses[usize::from(firm.0)].log.len()
    }

    pub(crate) fn crash_witness(&mut self, firm: FirmId, disk_state: DiskState) {
        let may_lose_log = self.may_lose_log(firm);
        let node = &mut self.witnesses[usize::from(firm.0)];
        let record_count = node.crash(disk_state, &mut self.scheduler.random);
        if may_lose_log && record_count < node.log.len() {
            node.log.truncate(record_count);
            node.log_loss_position = self.truth.get_next_position();
        }
    }

    pub(crate) fn start_witness(&mut self, firm: FirmId) {
        let node = &mut self.witnesses[usize::from(firm.0)];
        let (keystore, network) =
            (self.fixture.get_keystore(NodeId::Ledger(firm)), self.fixture.network.clone());
        let machine = Witness::new(firm, keystore, network, node.log.iter().map(Vec::as_slice));
        (node.machine, node.height) = (Some(machine.expect("the witness encoded its records")), 0);
        node.is_replaying = self.config.acceptance_faults.is_some();
        if node.is_replaying {
            let block_count = self.scheduler.random.random_range(1..=MAX_REPLAYED_BLOCK_COUNT);
            node.height = self.consensus.blocks.len().saturating_sub(block_count);
        }
    }

    /// Handles an `input` of the ledger node, and the `entries` that it made the server pass on.
    pub(crate) fn handle_witness_input(
        &mut self,
        firm: FirmId,
        input: &Input,
        mut entries: Vec<WitnessInput>,
    ) {
        let sender = NodeId::Ledger(firm);
        let has_adversary = self.config.has_double_signers() || self.config.is_byzantine(sender);
        let entry = match input {
            Input::Frame(_, frame) if has_adversary => decode_evidence(frame),
            _ => None,
        };
        if let Some((Entry { body: EntryBody::Report(report), .. }, _)) = &entry {
            self.run_double_signers(report);
        }
        if self.config.is_byzantine(sender) {
            self.deny_stored_votes(firm, entries);
            return self.run_faulty_witness(firm, entry.map(|(entry, _)| entry));
        }
        entries.retain(|_| !self.is_uninformed(firm));
        let (now_ms, height) =
            (self.get_local_time(sender), self.get_certified_height(firm) as usize);
        let node = &mut self.witnesses[usize::from(firm.0)];
        if matches!(input, Input::DiskSynced) {
            node.sync_log();
        }
        let machine = node.machine.as_mut().expect("only a running process gets input");
        match input {
            Input::DiskSynced => machine.handle_synced(),
            Input::Timer | Input::BlockCertified(_) if node.height < height => {
                node.height = if node.is_replaying { node.height + 1 } else { height };
                node.is_replaying = node.height < height;
                machine.handle_view(now_ms, self.consensus.ledger_views[node.height].clone());
            }
            _ => machine.handle_inputs(now_ms, entries),
        }
        machine.handle_timeout(now_ms);
        let (write, frames) = (machine.poll_write(), machine.poll_frames());
        let (entries, timeout_ms) = (machine.poll_entries(), machine.poll_timeout());
        let server = &mut self.servers.get_mut(&firm).expect("the process runs").server;
        server.handle_timings(now_ms, &machine.poll_timings());
        let is_replaying = node.is_replaying && node.height < height;
        if write.is_some() {
            node.unsynced_write =
                write.filter(|_| !self.config.has_bug(PlantedBug::UnloggedReceipts));
            self.schedule_work(sender, Input::DiskSynced);
        }
        if is_replaying {
            let time_ms = self.scheduler.draw_time(self.config.block_interval_ms / 2);
            self.set_timer(sender, time_ms);
        }
        for entry in entries {
            if !(self.are_votes_dropped() && is_vote_entry(&entry)) {
                self.submit_entry(firm, entry);
            }
        }
        frames.into_iter().for_each(|(recipient, frame)| self.send_frame(sender, recipient, frame));
        if let Some(timeout_ms) = timeout_ms {
            self.finish_round(sender, Vec::new(), timeout_ms);
        }
    }

    /// Denies all votes that the queries among `inputs` ask for.
    fn deny_stored_votes(&mut self, firm: FirmId, inputs: Vec<WitnessInput>) {
        for input in inputs {
            if let WitnessInput::VoteQuery(gateway, batches) = input {
                let denials = batches.into_iter().map(|batch| (batch, Vec::new())).collect();
                self.send_frame(
                    NodeId::Ledger(firm),
                    gateway,
                    Message::StoredVotes(denials).to_frame(),
                );
            }
        }
    }

    /// Receipts whole batches to each holder under whichever root it acknowledges, and confirms all their
    /// votes at once. It submits no evidence and no vote, and seals every batch at once or never. It may tell
    /// gateways that every first seat is late.
    fn run_faulty_witness(&mut self, firm: FirmId, entry: Option<Entry>) {
        if let Some(EntryBody::Report(report)) = entry.map(|entry| entry.body) {
            let indices = (0..MAX_BATCH_SIZE).collect();
            let receipts = (report.acknowledgements.iter())
                .map(|item| (item.batch, Acceptance { proof_root: item.proof_root, indices }));
            let frame = Message::Receipts(receipts.collect()).to_frame();
            self.send_frame(NodeId::Ledger(firm), NodeId::Auditor(report.auditor), frame);
            for item in &report.acknowledgements {
                let Some(truth) = self.batches().get(&item.batch) else { continue };
                let frame = Message::VotesStored(item.batch, indices).to_frame();
                self.send_frame(NodeId::Ledger(firm), truth.batch.get_gateway(), frame);
            }
        }
        let height = self.blocks().len();
        if std::mem::replace(&mut self.witnesses[usize::from(firm.0)].height, height) != height {
            let unclosed = self.batches().iter().filter(|(_, truth)| !truth.is_closed);
            let batches: Vec<_> = unclosed.map(|(&batch, _)| batch).collect();
            let faults = self.config.acceptance_faults;
            for &batch in batches.iter().filter(|_| faults.is_some()) {
                let seats = (0..MAX_BATCH_SIZE).map(|index| (index, Seat::ALL[0])).collect();
                let gateway = NodeId::Gateway(self.batches()[&batch].batch.member);
                let frame = Message::LateSeats(batch, seats).to_frame();
                self.send_frame(NodeId::Ledger(firm), gateway, frame);
            }
            if faults.is_some_and(|faults| faults.withholds_seals) {
                return;
            }
            if !batches.is_empty() {
                self.add_entry(self.fixture.sign_entry(EntryBody::Seal(Seal { firm, batches })));
            }
            if self.network().is_epoch_pending() {
                let unsettled = self.batches().iter().filter(|(_, truth)| !truth.is_settled);
                let seal = Seal { firm, batches: unsettled.map(|(&batch, _)| batch).collect() };
                self.add_entry(self.fixture.sign_entry(EntryBody::VoteSeal(seal)));
            }
        }
    }
}

fn decode_evidence(frame: &Bytes) -> Option<(Entry, Bytes)> {
    let Ok(Message::Entry(bytes)) = codec::decode(frame) else { return None };
    let entry = codec::decode::<Entry>(bytes).ok().filter(|entry| entry.body.is_evidence())?;
    Some((entry, frame.slice_ref(bytes)))
}
