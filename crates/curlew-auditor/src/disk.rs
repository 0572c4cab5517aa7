//! Tells the ledger about the state of the auditor's disk, until it has recorded that, and has the
//! store compared with what the ledger attributes to the auditor.

use std::ops::Range;

use curlew_messages::block::BlockResult;
use curlew_messages::codec;
use curlew_messages::entry::EntryBody;
use curlew_messages::maintenance::{
    DiskCounter, DiskFinding, DiskReport, Holdings, MaintenanceEvent, ShareDigest,
};
use curlew_messages::protocol::ProtocolConfig;
use curlew_store::vault::HoldingsCheck;

use crate::Auditor;

const RETRY_INTERVAL_MS: u64 = 1000;
/// How long a start waits for its connections to the other auditors. A peer dials again within 1 s.
const CONNECTION_TIMEOUT_MS: u64 = 1500;

/// The ledger's answer to the counter that the store was opened with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskCheck {
    /// The auditor acknowledges nothing yet.
    Pending,
    /// The store has durably continued from the ledger's answer.
    Passed,
    /// The disk is old, and its missing shares may be needed. The process must end.
    Refused,
}

/// How the disk of a start relates to the one that the auditor last ran on. Each counter is the last one that
/// the machine has recorded outside that disk. The record can be absent, or as old as the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskOrigin {
    /// The operator has stated that no later disk will return.
    Accepted,
    /// It is that disk, or has overwritten it, so the shares that it lacks exist nowhere else.
    InPlace(DiskCounter),
    /// That disk may still exist.
    Separate(DiskCounter),
}

impl Default for DiskOrigin {
    fn default() -> Self {
        Self::Separate(DiskCounter::default())
    }
}

impl DiskOrigin {
    /// Returns the report of a start with `counter`, or `None` if the rules of `protocol` cannot refuse a disk
    /// that they may have to.
    fn create_finding(
        self,
        counter: DiskCounter,
        protocol: &ProtocolConfig,
    ) -> Option<DiskFinding> {
        let predecessor = match self {
            Self::Accepted if protocol.refuses_old_disks => {
                return Some(DiskFinding::AcceptedStart(counter));
            }
            Self::Accepted => return Some(DiskFinding::Start(counter)),
            Self::InPlace(predecessor) => predecessor,
            Self::Separate(_) => DiskCounter::default(),
        };
        match protocol.refuses_disk_copies {
            true => Some(DiskFinding::StartAfter { counter, predecessor }),
            false => protocol.refuses_old_disks.then_some(DiskFinding::Start(counter)),
        }
    }
}

#[derive(Default)]
pub(crate) struct DiskReporter {
    /// The store's durable counter, or the default until the ledger has checked it. The ledger takes
    /// any other counter from before its check for that of an earlier process.
    pub(crate) counter: DiskCounter,
    /// The counter of the start, until the ledger has checked it and the store has passed it. An
    /// acknowledgement before that would not tell this disk from a copy without the shares.
    start_counter: Option<DiskCounter>,
    origin: DiskOrigin,
    is_refused: bool,
    /// The finding that the ledger has yet to record.
    pending: Option<DiskFinding>,
    nonce: u64,
    /// When to repeat the pending finding; `None` before it is first sent.
    retry_due_ms: Option<u64>,
    /// The end of [`CONNECTION_TIMEOUT_MS`], from the first round of the process on.
    connection_deadline_ms: Option<u64>,
    /// The finding that the ledger has recorded, until the store writer is told.
    pub(crate) recorded: Option<DiskFinding>,
    /// Whether the auditor has seen the block that records its start. The store can be ahead of any
    /// earlier block.
    has_recorded_start: bool,
    /// The latest batch that a segment has settled. The store is ahead of any block that leaves it unsettled.
    pub(crate) last_segment_batch: Option<u64>,
    /// The shares that this process has archived, and that the ledger counts.
    pub(crate) archived_shares: ShareDigest,
}

impl DiskReporter {
    /// Whether the ledger has checked the counter that the store was opened with.
    pub(crate) fn is_checked(&self) -> bool {
        !matches!(self.pending, Some(DiskFinding::Start(_)))
    }

    /// Whether the store is empty, and the ledger has yet to check it.
    pub(crate) fn is_new(&self) -> bool {
        self.pending == Some(DiskFinding::Start(DiskCounter::default()))
    }

    pub(crate) fn may_acknowledge(&self) -> bool {
        self.start_counter.is_none()
    }

    pub(crate) fn handle_event(&mut self, report: &DiskReport) {
        if report.nonce == self.nonce && self.pending.take().is_some() {
            (self.nonce, self.retry_due_ms) = (self.nonce.wrapping_add(1), None);
            (self.recorded, self.has_recorded_start) = (Some(report.finding.clone()), true);
        }
    }

    /// An acceptance is missing from a report that was made under an earlier protocol version, and is in the next.
    pub(crate) fn handle_refusal(&mut self, report: &DiskReport) {
        self.is_refused |=
            report.nonce == self.nonce && !self.is_checked() && self.origin != DiskOrigin::Accepted;
    }
}

impl Auditor {
    /// Makes the auditor download only the policies that `store` lacks, and add them to it.
    pub fn set_policy_store(&mut self, store: Box<dyn curlew_follower::PolicyStore>) {
        self.follower.set_policy_store(store);
    }

    /// Has the ledger check the `counter` that the store was opened with. The store does not advance
    /// it until then. `nonce` is random.
    pub fn start_disk_check(&mut self, counter: DiskCounter, origin: DiskOrigin, nonce: u64) {
        let pending = Some(DiskFinding::Start(counter));
        self.disk = DiskReporter {
            start_counter: Some(counter),
            origin,
            // The ledger may have yet to order the acknowledgements that the other disk has covered.
            is_refused: matches!(origin, DiskOrigin::Separate(latest) if counter < latest),
            pending,
            nonce,
            ..DiskReporter::default()
        };
    }

    /// Returns the result of [`Self::start_disk_check`].
    pub fn get_disk_check(&self) -> DiskCheck {
        match self.disk.start_counter {
            None => DiskCheck::Passed,
            Some(_) if self.disk.is_refused => DiskCheck::Refused,
            Some(_) => DiskCheck::Pending,
        }
    }

    /// Returns what the store must have after the block with `holdings`, which was just applied.
    pub(crate) fn create_holdings_check(&self, holdings: &Holdings) -> Option<HoldingsCheck> {
        let Holdings { share_digests, unsettled, open_batches } = holdings;
        let own_batches = open_batches.iter().filter(|(id, _)| *id == self.id).flat_map(|it| &it.1);
        let is_missing = |positions: &&Range<u64>| {
            self.batches.get(&positions.start).is_none_or(|tracked| tracked.shares.is_none())
        };
        let is_store_ahead = self.disk.last_segment_batch >= Some(unsettled.start);
        (self.disk.has_recorded_start && !is_store_ahead).then(|| HoldingsCheck {
            expected_shares: share_digests.get(usize::from(self.id.0)).copied().unwrap_or_default(),
            inserted_shares: self.disk.archived_shares,
            unsettled: unsettled.clone(),
            missing_batches: own_batches.filter(is_missing).cloned().collect(),
        })
    }

    /// Marks the earlier, unsettled batches whose shares the block of `result` records as lost. Only the
    /// rules from protocol version 3 on do that, and they list the holdings in the same block.
    pub(crate) fn mark_lost_batches(&mut self, result: &BlockResult) {
        let list_events = || result.list_maintenance_events();
        if !list_events().any(|event| matches!(event, MaintenanceEvent::HoldingsListed(_))) {
            return;
        }
        let losses = list_events().filter_map(MaintenanceEvent::get_loss);
        for (_, positions) in losses.filter(|(auditor, _)| *auditor == self.id) {
            for (_, tracked) in self.batches.range_mut(..positions.end) {
                tracked.is_recorded_as_lost |= tracked.ordered_at.is_some_and(|(height, end)| {
                    height < result.header.height && positions.start < end
                });
            }
        }
    }

    /// Handles a new durable value of the store's counter.
    pub(crate) fn handle_disk_counter(&mut self, counter: DiskCounter) {
        if !self.disk.is_checked() {
            return;
        }
        if self.disk.start_counter.take_if(|start| counter != *start).is_some() {
            self.schedule.acknowledged.extend(self.batches.keys());
        }
        self.disk.counter = counter;
    }

    /// Reports corrupt rows at `positions`. The call has no effect until the ledger has recorded the
    /// previous finding.
    pub(crate) fn handle_corruption(&mut self, positions: Range<u64>) {
        self.disk.pending.get_or_insert(DiskFinding::Corruption(positions));
    }

    /// Whether the report of the start must wait. Its record makes the auditor join jobs, at whose start both
    /// ends report a missing connection as a broken link. A network without a transaction has no job.
    fn is_starting(&mut self, now_ms: u64) -> bool {
        let deadline_ms =
            *self.disk.connection_deadline_ms.get_or_insert(now_ms + CONNECTION_TIMEOUT_MS);
        if self.height == 0 {
            // Without a block, the ledger ignores the report of a restart, and would record that of a joiner.
            return !self.disk.is_new() || self.network.roster_id().version > 0;
        }
        let mut peers = self.network.auditors().filter(|&id| id != self.id);
        self.next_position > 1
            && now_ms < deadline_ms
            && !peers.all(|id| self.maintenance.connected.contains(&id))
    }

    pub(crate) fn send_disk_report(&mut self, now_ms: u64) {
        if !self.disk.is_checked() && self.is_starting(now_ms) {
            return;
        }
        let DiskReporter {
            pending: Some(finding),
            nonce,
            retry_due_ms,
            origin,
            is_refused: false,
            ..
        } = &mut self.disk
        else {
            return;
        };
        if retry_due_ms.is_some_and(|due_ms| now_ms < due_ms)
            || !self.follower.is_synchronized(now_ms)
        {
            return;
        }
        let finding = match *finding {
            DiskFinding::Start(counter) => origin.create_finding(counter, self.network.protocol()),
            _ => Some(finding.clone()),
        };
        let Some(finding) = finding else { return };
        *retry_due_ms = Some(now_ms + RETRY_INTERVAL_MS);
        let (auditor, height) = (self.id, self.height);
        let body = EntryBody::DiskReport(DiskReport { auditor, height, nonce: *nonce, finding });
        let entry = codec::encode(&body.sign(&self.network, &*self.keystore));
        self.submit_entry(now_ms, &entry);
    }
}
