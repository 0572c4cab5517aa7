//! Notices that an auditor has come back with an empty or an old disk, or has found corruption.
//!
//! A store counts the commits that it acknowledges, and every report, and every post that
//! acknowledges staged rows, carries the durable count. A restarted auditor stops counting, and
//! acknowledges nothing, until the ledger has compared its count with the greatest one reported. An
//! honest restart therefore never shows a regression, and an old copy always does, however often it
//! is restarted.
//!
//! The disk with the missing shares may still exist, behind a snapshot or a wrong mount. Running on the
//! old one gives it up. Without the operator's acceptance, the ledger therefore allows that only if the auditor
//! finds that disk overwritten, and while every row has enough other holders.

use std::collections::BTreeMap;

use curlew_crypto::THRESHOLD;
use curlew_messages::ACCEPTANCE_QUORUM;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::{DiskCounter, DiskFinding, DiskReport, MaintenanceEvent};
use curlew_timers::Backoff;
use serde::{Deserialize, Serialize};

use super::Context;
use super::reshare::Resharing;
use super::round::count_firms;

/// The least time between two recorded findings of one auditor. The time between two of its repairs
/// doubles from this to [`MAX_INTERVAL_MS`], which bounds the scans that a liar can cause.
const MIN_INTERVAL_MS: u64 = 500;
const MAX_INTERVAL_MS: u64 = 120_000;
/// The firms whose shares an accepted transaction can lose.
const MAX_LOST_FIRM_COUNT: usize = ACCEPTANCE_QUORUM - THRESHOLD;

#[derive(Default, Serialize, Deserialize)]
struct DiskState {
    counter: DiskCounter,
    /// The block that recorded the latest finding.
    height: u64,
    /// The block that recorded the latest start, and the count that it was checked with.
    start: Option<(u64, u64)>,
    /// Whether a report of the previous process, ordered after that start, had a higher count.
    has_unrecorded_loss: bool,
    /// The earliest time of the next finding.
    due_ms: u64,
    /// The interval after the start of the latest repair, and its end.
    repair_interval_ms: u64,
    repair_due_ms: u64,
    /// Whether the latest recorded loss is of an empty disk. Any other can be of an old copy with some shares.
    #[serde(with = "curlew_messages::codec::since_v3")]
    was_empty: bool,
}

impl DiskState {
    /// Whether the ledger records a loss or corruption now. The earlier rules waited until its repair was due.
    fn may_record_loss(&self, context: &Context<'_>) -> bool {
        context.network.protocol().records_losses_at_once
            || context.now.time_ms >= self.repair_due_ms
    }

    /// An incarnation without a count has no acknowledgement, and no disk need have stored it.
    fn has_acknowledged_after(&self, counter: DiskCounter) -> bool {
        self.counter.count > 0 && self.counter > counter
    }

    fn start_due_repair(
        &mut self,
        context: &Context<'_>,
        resharing: &mut Resharing,
        auditor: AuditorId,
    ) {
        let now_ms = context.now.time_ms;
        if now_ms >= self.repair_due_ms && resharing.start_deferred_repair(context, auditor) {
            self.delay_after_repair(now_ms);
        }
    }

    fn delay_after_repair(&mut self, now_ms: u64) {
        let is_repeated = now_ms < self.repair_due_ms + MAX_INTERVAL_MS;
        let previous_ms = if is_repeated { self.repair_interval_ms } else { 0 };
        self.repair_interval_ms =
            Backoff::<MIN_INTERVAL_MS, MAX_INTERVAL_MS>::from_delay_ms(previous_ms).next_delay_ms();
        self.repair_due_ms = now_ms + self.repair_interval_ms;
    }
}

/// Whether the unrepaired losses and corruption can leave a row with fewer than 4 holders.
fn may_strand_rows(context: &Context<'_>, resharing: &Resharing) -> bool {
    let lost = resharing.losses.iter().map(|(auditor, _)| auditor);
    count_firms(context.network, lost.chain(resharing.list_corrupt())) > MAX_LOST_FIRM_COUNT
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Disks(BTreeMap<AuditorId, DiskState>);

impl Disks {
    /// Whether the ledger has any start, report or acknowledgement of `auditor`. Without one it has no share.
    pub(super) fn has_record(&self, auditor: AuditorId) -> bool {
        self.0.contains_key(&auditor)
    }

    /// Records the counter in a report or a post. A replayed one is lower, or of an earlier
    /// incarnation.
    pub(super) fn record_counter(&mut self, auditor: AuditorId, counter: DiskCounter) {
        let known = &mut self.0.entry(auditor).or_default().counter;
        if counter.incarnation == known.incarnation {
            known.count = known.count.max(counter.count);
        }
    }

    /// Records the counter in a report of the block at `height`. A process counts only after it has
    /// seen its start recorded, so a higher count from before that block shows an old disk.
    pub(super) fn record_report(&mut self, auditor: AuditorId, height: u64, counter: DiskCounter) {
        let state = self.0.entry(auditor).or_default();
        let incarnation = state.counter.incarnation;
        let is_ahead = |&mut (start_height, count): &mut (u64, u64)| {
            height < start_height && counter.incarnation == incarnation && counter.count > count
        };
        state.has_unrecorded_loss |= state.start.take_if(is_ahead).is_some();
        self.record_counter(auditor, counter);
    }

    /// Records the losses that late reports have shown, withdraws those of old copies whose shares may be
    /// needed, and starts the repairs that are due. Returns whether it has withdrawn one.
    pub(super) fn record_late_losses(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
        has_lost_rows: bool,
    ) -> bool {
        let mut has_withdrawal = false;
        for (&auditor, state) in &mut self.0 {
            if state.has_unrecorded_loss && state.may_record_loss(context) {
                state.has_unrecorded_loss = false;
                if !resharing.losses.is_permanent(auditor) {
                    resharing.record_disk_loss(context, auditor);
                    state.was_empty = false;
                }
            }
            if context.network.protocol().records_losses_at_once
                && !state.was_empty
                && resharing.has_undeclared_loss(auditor)
                && (has_lost_rows
                    || !resharing.has_pending_repair(auditor)
                    || may_strand_rows(context, resharing))
            {
                resharing.withdraw_loss(context, auditor);
                has_withdrawal = true;
            }
            state.start_due_repair(context, resharing, auditor);
        }
        resharing.repeat_stranded_repairs(context);
        has_withdrawal
    }

    pub(super) fn apply_report(
        &mut self,
        context: &mut Context<'_>,
        resharing: &mut Resharing,
        mut report: DiskReport,
    ) {
        let (auditor, now) = (report.auditor, context.now);
        let state = self.0.entry(auditor).or_default();
        let needs_repair = report.finding.get_start_counter().is_none_or(|counter| {
            counter.incarnation != state.counter.incarnation || counter < state.counter
        });
        // An auditor that was declared lost has no share that could be repaired.
        if !(state.height..now.height).contains(&report.height)
            || now.time_ms < state.due_ms
            || needs_repair && !state.may_record_loss(context)
            || resharing.losses.contains(auditor, now.height)
        {
            return;
        }
        (state.height, state.due_ms) = (now.height, now.time_ms + MIN_INTERVAL_MS);
        let may_have_later_disk = matches!(report.finding,
            DiskFinding::StartAfter { predecessor, .. } if state.has_acknowledged_after(predecessor));
        match report.finding {
            DiskFinding::Start(counter) | DiskFinding::StartAfter { counter, .. }
                if needs_repair
                    && context.network.protocol().refuses_old_disks
                    && (may_have_later_disk
                        || resharing.count_unrepaired_firms(context.network, Some(auditor))
                            > MAX_LOST_FIRM_COUNT) =>
            {
                report.finding = DiskFinding::Start(counter);
                return context.emit(MaintenanceEvent::DiskRefused(report));
            }
            DiskFinding::Start(mut counter)
            | DiskFinding::AcceptedStart(mut counter)
            | DiskFinding::StartAfter { mut counter, .. } => {
                context.jobs.record_restart(auditor);
                if context.network.protocol().forgets_links_at_restart {
                    context.fault_table.links.record_restart(auditor);
                }
                if needs_repair {
                    resharing.record_disk_loss(context, auditor);
                    state.was_empty =
                        counter.count == 0 && context.network.protocol().records_losses_at_once;
                    counter = DiskCounter { incarnation: now.height, count: 0 };
                }
                (state.counter, state.start) = (counter, Some((now.height, counter.count)));
                report.finding = DiskFinding::Start(counter);
            }
            DiskFinding::Corruption(ref positions) => {
                resharing.record_corruption(auditor, positions.clone());
            }
        }
        state.start_due_repair(context, resharing, auditor);
        context.emit(MaintenanceEvent::DiskRecorded(report));
    }
}
