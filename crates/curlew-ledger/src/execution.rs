//! The steps of a block's execution, in their order.

use curlew_messages::block::{BlockResult, Event, Header, PolicyAdoption};
use curlew_messages::roster::RosterChange;

use crate::dispatch::DispatchedEntries;
use crate::maintenance::MaintenanceEntries;
use crate::{BlockInput, Ledger, State};

impl Ledger {
    /// Applies `block` and returns what changed.
    pub fn execute(&mut self, block: BlockInput<'_>) -> BlockResult {
        let state_digest = self.is_state_digest_due().then(|| self.compute_state_digest());
        self.start_block(block);
        let entries = self.dispatch_entries(block.entries);
        let mut result = self.advance_state(entries);
        result.events.extend(state_digest);
        result
    }

    /// Advances the time, and what must be current before the first entry.
    fn start_block(&mut self, block: BlockInput<'_>) {
        let State { now, clock, proposals, governance, .. } = &mut self.state;
        *now = clock.advance(&self.network, *now, block.height, block.elapsed_ms);
        proposals.insert(block.proposer, *now);
        governance.update_members(&self.network, *now);
        if self.network.protocol().has_approval_requests {
            governance.advance(&self.network, *now);
        }
    }

    fn advance_state(&mut self, entries: DispatchedEntries) -> BlockResult {
        let mut events = entries.events;
        for (policy, approvers) in self.state.governance.adoptions.drain(..) {
            let time = self.state.maintenance.estimate_time(&self.network, self.state.now.time_ms);
            events.push(Event::PolicyAdopted(Box::new(PolicyAdoption { policy, time, approvers })));
        }
        self.state.suspensions.advance(&self.network, entries.liveness_reports, self.state.now);
        self.advance_batches(entries.reported.batches, &mut events);
        // Submissions come last, so the header's policy and suspensions hold for all of them.
        let has_new_batch = self.order_submissions(entries.submissions, &mut events);
        if has_new_batch {
            self.state.suspensions.prepare_draw(&self.network, self.state.now);
        }
        if has_new_batch && !self.network.has_lanes() {
            // The blocks of release 0.1.0 that this release executes again order no batch.
            let _ = self.apply_roster_changes(&[RosterChange::StartLanes]);
        }
        #[cfg(feature = "next-protocol")]
        if has_new_batch && self.network.protocol().counts_batches {
            self.state.batch_count += self.state.list_new_batches().count() as u64;
            events.push(
                curlew_messages::block::SkippableEvent::BatchCount(self.state.batch_count).into(),
            );
        }
        self.state.advance_timers(&self.network, entries.timer_reports);
        let previous_maintenance_height = self.state.maintenance.event_height;
        self.advance_maintenance(entries.maintenance, &mut events);
        // No later event of the block names a batch, so an index can release its record at once.
        self.state.end_void_windows(&self.network, &mut events);
        let State { segments, maintenance, suspensions, now, .. } = &mut self.state;
        suspensions.advance_slowness(&self.network, entries.lateness_reports, *now);
        events.extend(suspensions.announce_slow_auditors(&self.network));
        events.extend(segments.advance(&self.network, *now, maintenance.block_retention()));
        for (version, activation) in entries.activations {
            self.apply_activation(version, activation, &mut events);
        }
        BlockResult { header: self.create_header(previous_maintenance_height), events }
    }

    fn advance_maintenance(&mut self, mut entries: MaintenanceEntries, events: &mut Vec<Event>) {
        entries.receipts = self.state.governance.take_receipts();
        let mut maintenance_events = self.execute_maintenance(entries, events);
        let is_report_due = !maintenance_events.is_empty();
        self.state.suspensions.advance_version_1(&self.network, self.state.now, is_report_due);
        self.state.archive_decided_shares(&maintenance_events);
        let settlements = self.state.apply_write_offs(&self.network, &maintenance_events);
        maintenance_events.extend(self.state.update_holdings(&self.network, &maintenance_events));
        events.extend(
            maintenance_events.into_iter().map(|event| Event::Maintenance(Box::new(event))),
        );
        events.extend(settlements);
    }

    pub(crate) fn create_header(&self, previous_maintenance_height: u64) -> Header {
        Header {
            beacon_key_index: 0,
            height: self.state.now.height,
            policy: self.policy().map(|(policy, _)| policy),
            roster: self.network.roster_id(),
            suspended: self.state.suspensions.list_suspended(&self.network),
            previous_maintenance_height,
            next_position: self.state.next_position,
        }
    }
}
