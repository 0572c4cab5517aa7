//! Witnessed acceptance: holders learn that a transaction will be accepted without waiting for a block.
//!
//! Holders and substitutes send their signed reports to every ledger node. A node that has a
//! transaction's evidence stores it durably and sends the holders a *receipt*. The ledger refuses a
//! transaction only after n - f nodes have *sealed* its batch, and a node seals only when the ledger
//! has accepted all that it receipted. A holder acts on n - f receipts. The two quorums share n - 2f
//! nodes, so a refused transaction never had enough receipts, even if f nodes lie and, of 12, 2 more
//! lose their disks. See journal/witnessed-acceptance.md.
//!
//! The acknowledgements of a disk that is recorded as lost count only for earlier receipts, which a
//! node then reports in place of its seal. A node counts an acknowledgement only once it has the
//! holder's latest block, so a lagging node misses no loss that preceded the acknowledgement.

mod escrow;
mod log;
mod report_buffer;
mod stored_votes;
mod timing;
mod view;
mod vote_receipts;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use curlew_crypto::Keystore;
use curlew_messages::answer_key::{KeyDeposit, KeyShare};
use curlew_messages::block::Acceptance;
use curlew_messages::codec::DecodeError;
use curlew_messages::entry::{Entry, EntryBody};
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::message::{MAX_REQUESTED_BATCH_COUNT, Message, Outbox};
use curlew_messages::report::SignedVote;
use curlew_messages::witness::{ReceiptReport, Seal};
use curlew_messages::{IndexSet, Network, NodeId, codec};

pub use self::log::LogWrite;
use self::log::Obligations;
use self::report_buffer::{ReceivedEntry, ReportBuffer};
use self::stored_votes::SignedReport;
pub use self::timing::BatchTiming;
use self::timing::{ReportTimes, SeatWait};
pub use self::view::LedgerView;
use crate::MAX_EXPIRED_BATCH_COUNT;
use crate::verifications::Verifications;

/// A receipt waits for the other batches of its block for at most its batch's age divided by this.
/// See journal/lane-cost.md.
const RECEIPT_WAIT_DIVISOR: u64 = 4;
/// How often the seal of an expiring batch is submitted.
const SUBMISSION_INTERVAL_MS: u64 = 500;
/// The most entries of one auditor that wait for a block.
const MAX_EARLY_ENTRY_COUNT: usize = 16;

/// A witness's count for a batch that has an undecided transaction.
struct WitnessedBatch {
    verifications: Verifications,
    /// When the witness learned of the batch.
    start_ms: u64,
    /// Whether a seat has been late, so that complete transactions no longer wait for the others.
    has_late_seat: bool,
    times: ReportTimes,
    submission_due_ms: u64,
}

/// What an auditor or a gateway sends a witness.
pub enum WitnessInput {
    /// A report, with its encoding.
    Entry(Box<Entry>, Bytes),
    /// A gateway process's share of the key of a submission.
    Deposit(NodeId, KeyDeposit),
    /// The votes that a gateway process has counted for a batch.
    Votes(NodeId, u64, Vec<SignedVote>),
    /// The batches whose stored votes a gateway process asks for.
    VoteQuery(NodeId, Vec<u64>),
}

/// Batches with equal keys are of one block and wait for the same kind of report: the holders' or,
/// after a late seat, the substitutes'.
type GroupKey = (u64, bool);

impl WitnessedBatch {
    fn get_group_key(&self) -> GroupKey {
        (self.start_ms, self.has_late_seat)
    }
}

/// Output that rests on a log write.
#[derive(Default)]
struct UnsyncedOutput {
    receipts: BTreeMap<AuditorId, Vec<(u64, Acceptance)>>,
    /// By the auditors of a lane.
    releases: BTreeMap<Vec<AuditorId>, Vec<(u64, KeyShare)>>,
    sealed_batches: Vec<u64>,
    vote_sealed_batches: Vec<u64>,
    /// The vote receipts, by gateway process and batch.
    confirmations: BTreeMap<(NodeId, u64), IndexSet>,
    /// When `confirmations` stop waiting for further batches.
    confirmation_due_ms: Option<u64>,
    receipt_reports: BTreeMap<u64, Acceptance>,
    /// For each group in `receipts`, when its wait for further batches ends.
    due_times: BTreeMap<GroupKey, u64>,
    is_due: bool,
}

/// One ledger node's state machine.
pub struct Witness {
    firm: FirmId,
    keystore: Arc<dyn Keystore>,
    view: Arc<LedgerView>,
    /// The batches of `view`.
    batches: BTreeMap<u64, WitnessedBatch>,
    /// For each of those with a stored transaction that has no receipt, when its unverified seats become late,
    /// and its group. Every input scans this, and `batches` would be much slower.
    late_times: BTreeMap<u64, (u64, GroupKey)>,
    reports: ReportBuffer,
    early_entries: BTreeMap<NodeId, VecDeque<(Entry, Bytes)>>,
    deposits: escrow::Deposits,
    obligations: Obligations,
    vote_receipts: vote_receipts::VoteReceipts,
    unwritten: UnsyncedOutput,
    /// The output of the log write in progress.
    writing: Option<UnsyncedOutput>,
    outbox: Outbox,
    entries: Vec<Bytes>,
    seat_wait: SeatWait,
    timings: Vec<BatchTiming>,
}

impl Witness {
    /// Creates the witness of `firm` from the `records` of its log, in order.
    pub fn new<'a>(
        firm: FirmId,
        keystore: Arc<dyn Keystore>,
        network: Arc<Network>,
        records: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<Self, DecodeError> {
        Ok(Self {
            firm,
            keystore,
            view: Arc::new(LedgerView {
                network,
                height: 0,
                next_position: 0,
                batches: BTreeMap::new(),
                unsettled: BTreeMap::new(),
            }),
            batches: BTreeMap::new(),
            late_times: BTreeMap::new(),
            reports: ReportBuffer::default(),
            early_entries: BTreeMap::new(),
            deposits: BTreeMap::new(),
            obligations: Obligations::load(records)?,
            vote_receipts: Default::default(),
            unwritten: UnsyncedOutput::default(),
            writing: None,
            outbox: Outbox::default(),
            entries: Vec::new(),
            seat_wait: SeatWait::default(),
            timings: Vec::new(),
        })
    }

    /// Handles the ledger's state after a block. Views may be skipped.
    pub fn handle_view(&mut self, now_ms: u64, view: Arc<LedgerView>) {
        self.remove_decided_batches(now_ms, &view);
        self.late_times.retain(|batch, _| view.batches.contains_key(batch));
        for (&batch, undecided) in &view.batches {
            let witnessed = self.batches.entry(batch).or_insert_with(|| WitnessedBatch {
                verifications: Verifications::new(undecided.assignment.clone(), undecided.admitted),
                start_ms: now_ms,
                has_late_seat: false,
                times: ReportTimes::default(),
                submission_due_ms: 0,
            });
            witnessed.verifications.lost_holders.clone_from(&undecided.lost_holders);
            witnessed.verifications.irrevocable = undecided.accepted;
        }
        self.obligations.retain_batches(|batch| !view.is_decided(batch));
        self.obligations.retain_verdict_votes(view.height, |batch| !view.is_settled(batch));
        self.reports.set_batches(&view.unsettled);
        self.view = view;
        self.advance_vote_receipts(now_ms);
        let mut entries = Vec::new();
        for (entry, bytes) in std::mem::take(&mut self.early_entries).into_values().flatten() {
            self.reports.add_entry((entry, bytes, now_ms), &mut entries);
        }
        self.handle_entries(now_ms, entries);
        self.seal_expiring_batches(now_ms);
        self.release_receipts(now_ms);
    }

    /// Handles the `inputs` that the server passed on, and verifies their signatures in one batch.
    pub fn handle_inputs(&mut self, now_ms: u64, inputs: impl IntoIterator<Item = WitnessInput>) {
        let mut entries = Vec::new();
        for input in inputs {
            match input {
                WitnessInput::Entry(entry, bytes) => {
                    self.reports.add_entry((*entry, bytes, now_ms), &mut entries)
                }
                WitnessInput::Votes(gateway, batch, votes) => {
                    self.store_votes(gateway, batch, votes)
                }
                WitnessInput::VoteQuery(gateway, batches) => {
                    self.send_stored_votes(gateway, batches)
                }
                WitnessInput::Deposit(gateway, deposit) => self.handle_deposit(gateway, deposit),
            }
        }
        self.handle_entries(now_ms, entries);
    }

    /// Handles an `entry` that its author sent, without a wait for others. `bytes` is its encoding.
    pub fn handle_entry(&mut self, now_ms: u64, entry: Entry, bytes: Bytes) {
        self.handle_entries(now_ms, vec![(entry, bytes, now_ms)]);
    }

    fn handle_entries(&mut self, now_ms: u64, entries: Vec<ReceivedEntry>) {
        if entries.is_empty() {
            return;
        }
        let mut unverified = Vec::new();
        for (entry, bytes, received_ms) in entries {
            let author = entry.body.author();
            let is_needed =
                entry.body.list_verified_batches().any(|it| self.batches.contains_key(&it));
            let is_author_ahead =
                matches!(&entry.body, EntryBody::Report(it) if it.height > self.view.height);
            if entry.body.list_verified_batches().any(|batch| batch >= self.view.next_position)
                || is_needed && is_author_ahead
            {
                let queue = self.early_entries.entry(author).or_default();
                queue.truncate(MAX_EARLY_ENTRY_COUNT - 1);
                queue.push_back((entry, bytes));
            } else if is_needed && self.obligations.has_capacity(author, bytes.len())
                || matches!(&entry.body, EntryBody::Report(report)
                    if report.votes.iter().any(|vote| self.is_vote_needed(report.auditor, vote)))
            {
                unverified.push((entry, bytes, received_ms));
            }
        }
        let pairs = unverified.iter().map(|(entry, bytes, _)| (entry, bytes));
        let validities = Entry::verify_all(&self.view.network, pairs);
        let valid = unverified.into_iter().zip(validities).filter(|(_, is_valid)| *is_valid);
        for ((entry, bytes, received_ms), _) in valid {
            // An earlier one of `entries` may have used up the author's capacity.
            if self.obligations.has_capacity(entry.body.author(), bytes.len()) {
                self.count_entry(received_ms, &entry, bytes.clone());
            }
            if let EntryBody::Report(report) = entry.body {
                self.count_votes(received_ms, SignedReport::new(report, entry.signature, bytes));
            }
        }
        self.release_receipts(now_ms);
    }

    /// Counts the seats of a verified `entry`, and keeps its encoding `bytes` as evidence.
    fn count_entry(&mut self, now_ms: u64, entry: &Entry, bytes: Bytes) {
        let mut changed = Vec::new();
        let NodeId::Auditor(author) = entry.body.author() else { return };
        let mut count = |batch: u64, add: &dyn Fn(&mut Verifications) -> bool| {
            let Some(witnessed) = self.batches.get_mut(&batch) else { return };
            changed.extend(add(&mut witnessed.verifications).then_some(batch));
            witnessed.record_report_time(
                now_ms,
                author,
                matches!(entry.body, EntryBody::Report(_)),
            );
        };
        match &entry.body {
            EntryBody::Report(report) => report.acknowledgements.iter().for_each(|item| {
                count(item.batch, &|counted| counted.add_acknowledgement(report.auditor, item));
            }),
            EntryBody::SubstituteReport(report) => report.attestations.iter().for_each(|item| {
                count(item.batch, &|counted| counted.add_attestation(report.auditor, item));
            }),
            _ => {}
        }
        self.obligations.add_evidence(entry.body.author(), bytes, changed.clone());
        changed.into_iter().for_each(|batch| self.advance_batch(now_ms, batch));
    }

    /// Receipts `batch` once all of it is complete, which gives the holders few messages. If a seat
    /// is late, it receipts the other transactions and tells the gateway.
    fn advance_batch(&mut self, now_ms: u64, batch: u64) {
        let Some((witnessed, undecided)) =
            self.batches.get_mut(&batch).zip(self.view.batches.get(&batch))
        else {
            return;
        };
        let group_key = witnessed.get_group_key();
        let WitnessedBatch { verifications, start_ms, has_late_seat, times, .. } = witnessed;
        let mut late_ms = self.late_times.remove(&batch).map(|(due_ms, _)| due_ms);
        let incomplete = undecided.admitted - verifications.get_accepted();
        let waiting = (verifications.get_stored() & incomplete) - undecided.accepted;
        let is_late = late_ms.take_if(|due_ms| now_ms >= *due_ms).is_some();
        *has_late_seat |= is_late;
        if is_late && !waiting.is_empty() {
            let notice = Message::LateSeats(batch, verifications.list_unverified_seats(waiting));
            self.outbox.send(undecided.gateway, &notice);
            times.has_notice = true;
        }
        let is_at_rest = incomplete.is_empty() || *has_late_seat && waiting.is_empty();
        if is_at_rest {
            late_ms = None;
        } else if !verifications.get_stored().is_empty() {
            late_ms.get_or_insert(now_ms + self.seat_wait.get_duration_ms(now_ms - *start_ms));
        }
        self.late_times.extend(late_ms.map(|it| (batch, (it, (*start_ms, *has_late_seat)))));
        if (is_at_rest || is_late)
            && undecided.witnesses.contains(&self.firm)
            && undecided.seals.is_none()
            && verifications.is_root_exclusive()
            && let Some(receipt) = verifications.get_acceptance()
            && self.obligations.add_receipt(batch, receipt)
        {
            let due_ms = now_ms + (now_ms - *start_ms) / RECEIPT_WAIT_DIVISOR;
            self.unwritten.due_times.entry(group_key).or_insert(due_ms);
            for &holder in &undecided.assignment.lane_auditors {
                self.unwritten.receipts.entry(holder).or_default().push((batch, receipt));
            }
        }
    }

    /// Makes the receipts due, unless other batches of their blocks lack only their last reports. Each
    /// write costs a sync, and causes a round of answers and votes.
    fn release_receipts(&mut self, now_ms: u64) {
        let is_complete = |key| self.late_times.values().all(|&(_, other)| other != key);
        let UnsyncedOutput { due_times, is_due, .. } = &mut self.unwritten;
        if due_times.iter().any(|(&key, &due_ms)| now_ms >= due_ms || is_complete(key)) {
            due_times.clear();
            *is_due = true;
        }
    }

    /// Submits the evidence of the receipts that the ledger has yet to accept, and seals the expiring
    /// batches that have none.
    fn seal_expiring_batches(&mut self, now_ms: u64) {
        let mut unaccepted_batches = Vec::new();
        for ((&batch, undecided), witnessed) in
            self.view.batches.iter().zip(self.batches.values_mut())
        {
            if !undecided.awaits_seal(self.firm) || now_ms < witnessed.submission_due_ms {
                continue;
            }
            if let Some(receipt) = self.obligations.get_receipt(batch)
                && undecided.awaits_evidence(receipt)
            {
                unaccepted_batches.push(batch);
                if (receipt.indices & undecided.revoked).is_empty()
                    && undecided.proof_root.is_some()
                {
                    continue;
                }
                self.unwritten.receipt_reports.insert(batch, receipt);
            } else {
                witnessed.submission_due_ms = now_ms + SUBMISSION_INTERVAL_MS;
                self.unwritten.sealed_batches.push(batch);
            }
            self.obligations.add_seal(batch);
            self.unwritten.is_due = true;
        }
        // The mempool drops an entry that is already waiting.
        self.entries.extend(self.obligations.list_evidence(&unaccepted_batches));
    }

    /// Handles late seats and due receipts. Call it at [`Self::poll_timeout`].
    pub fn handle_timeout(&mut self, now_ms: u64) {
        let entries = self.reports.take_due_entries(now_ms);
        self.handle_entries(now_ms, entries);
        let due = self.late_times.iter().filter(|(_, (due_ms, _))| now_ms >= *due_ms);
        let due = Vec::from_iter(due.map(|(&batch, _)| batch));
        due.into_iter().for_each(|batch| self.advance_batch(now_ms, batch));
        let UnsyncedOutput { confirmation_due_ms, is_due, .. } = &mut self.unwritten;
        *is_due |= confirmation_due_ms.take_if(|due_ms| now_ms >= *due_ms).is_some();
        self.release_receipts(now_ms);
    }

    /// Returns when to call [`Self::handle_timeout`].
    pub fn poll_timeout(&self) -> Option<u64> {
        let late_times = self.late_times.values().map(|&(due_ms, _)| due_ms);
        let UnsyncedOutput { due_times, confirmation_due_ms, .. } = &self.unwritten;
        let linger_times = due_times.values().copied().chain(*confirmation_due_ms);
        late_times.chain(linger_times).chain(self.reports.get_due_time()).min()
    }

    /// Returns the next write to the log, unless one is in progress. Call [`Self::handle_synced`]
    /// once it is durable.
    pub fn poll_write(&mut self) -> Option<LogWrite> {
        if self.writing.is_some() || !self.unwritten.is_due {
            return None;
        }
        self.release_deposits();
        self.writing = Some(std::mem::take(&mut self.unwritten));
        Some(self.obligations.take_write())
    }

    /// Handles the completion of the last [`Self::poll_write`].
    pub fn handle_synced(&mut self) {
        let UnsyncedOutput {
            confirmations,
            receipts,
            releases,
            sealed_batches,
            vote_sealed_batches,
            receipt_reports,
            ..
        } = self.writing.take().unwrap_or_default();
        for ((gateway, batch), indices) in confirmations {
            self.outbox.send(gateway, &Message::VotesStored(batch, indices));
        }
        for (lane_auditors, releases) in releases {
            for releases in releases.chunks(MAX_REQUESTED_BATCH_COUNT) {
                let frame = Message::KeyReleases(releases.to_vec()).to_frame();
                for &holder in &lane_auditors {
                    self.outbox.send_frame(NodeId::Auditor(holder), frame.clone());
                }
            }
        }
        for (holder, receipts) in receipts {
            for receipts in receipts.chunks(MAX_REQUESTED_BATCH_COUNT) {
                self.outbox.send(NodeId::Auditor(holder), &Message::Receipts(receipts.to_vec()));
            }
        }
        let firm = self.firm;
        let seals = (sealed_batches.chunks(MAX_EXPIRED_BATCH_COUNT))
            .map(|batches| EntryBody::Seal(Seal { firm, batches: batches.to_vec() }));
        let reports =
            receipt_reports.into_iter().map(|(batch, Acceptance { proof_root, indices })| {
                EntryBody::ReceiptReport(ReceiptReport { firm, batch, indices, proof_root })
            });
        for body in seals.chain(reports).chain(self.create_vote_seals(&vote_sealed_batches)) {
            self.entries
                .push(codec::encode(&body.sign(&self.view.network, &*self.keystore)).into());
        }
    }

    /// Removes and returns the frames to send.
    pub fn poll_frames(&mut self) -> Vec<(NodeId, Bytes)> {
        self.outbox.take()
    }

    /// Removes and returns the entries to submit to consensus.
    pub fn poll_entries(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.entries)
    }
}
