//! Ends the batches whose accepted transactions all have a verdict or are written off.

use curlew_messages::block::Event;
use curlew_messages::maintenance::{MAX_WRITE_OFF_COUNT, MaintenanceEvent};
use curlew_messages::{IndexSet, Network};

use crate::State;
use crate::maintenance::{MainPath, UnsettledBatch};

impl State {
    pub(crate) fn describe_main_path<'a>(&self, network: &'a Network) -> MainPath<'a> {
        let unsettled =
            Vec::from_iter(self.batches.iter().map(|(&first_position, batch)| UnsettledBatch {
                positions: first_position..first_position + batch.size as u64,
                ordered_at: batch.ordered_at,
                has_missing_seat: batch.has_missing_seat(),
                undecided_count: batch.count_undecided(),
            }));
        let undecided = (unsettled.iter().zip(self.batches.values()))
            .take_while(|(unsettled, _)| unsettled.is_stuck(self.now))
            .flat_map(|(unsettled, batch)| batch.list_undecided(unsettled.positions.start));
        let (silent, slow) = self.suspensions.list_silent_and_slow(self.now);
        MainPath {
            network,
            now: self.now,
            proposer: self.get_latest_proposer(),
            policy: self.governance.policy().map(|(policy, _)| policy),
            daily_limits: self.governance.daily_limits(),
            rule_versions: self.governance.rule_versions(),
            next_position: self.next_position,
            first_voidable_position: self.voids.get_first_voidable_position(),
            void_window_ms: self.maintenance.void_window().0,
            undecided: undecided.take(MAX_WRITE_OFF_COUNT).collect(),
            unsettled,
            suspended: self.suspensions.list_suspended(network),
            silent,
            slow,
            result_bytes: 0,
        }
    }

    pub(crate) fn get_latest_proposer(&self) -> u16 {
        let latest_proposal = self.proposals.iter().max_by_key(|(_, instant)| instant.height);
        latest_proposal.map_or(0, |(&proposer, _)| proposer)
    }

    /// Removes the batch at `first_position` if it is settled, and returns the event that says so.
    pub(crate) fn settle_batch(&mut self, network: &Network, first_position: u64) -> Option<Event> {
        let batch = self.batches.get(&first_position).filter(|batch| batch.is_settled())?;
        if network.protocol().tracks_holdings {
            self.share_counts.add_decided_shares(first_position, batch);
        }
        let (size, verdicts) = (batch.size, batch.verdicts);
        self.batches.remove(&first_position);
        self.count_batch(first_position, size, verdicts);
        Some(Event::Settled { batch: first_position })
    }

    /// Counts the shares that holders archive because a job among `maintenance_events` starts on their batch.
    pub(crate) fn archive_decided_shares(&mut self, maintenance_events: &[MaintenanceEvent]) {
        for range in maintenance_events.iter().filter_map(MaintenanceEvent::get_reshared_range) {
            for (&first_position, batch) in self.batches.range_mut(..range.end) {
                if range.start < first_position + batch.size as u64 {
                    self.share_counts.add_decided_shares(first_position, batch);
                    batch.archived = batch.verdicts.indices();
                }
            }
        }
    }

    /// Applies the write-offs among `maintenance_events` to the unsettled batches, and returns the events.
    pub(crate) fn apply_write_offs(
        &mut self,
        network: &Network,
        maintenance_events: &[MaintenanceEvent],
    ) -> Vec<Event> {
        let mut events = Vec::new();
        for event in maintenance_events {
            let MaintenanceEvent::WrittenOff(positions) = event else { continue };
            for position in positions.iter() {
                if let Some((&first_position, batch)) =
                    self.batches.range_mut(..=position).next_back()
                    && position - first_position < batch.size as u64
                {
                    let indices = IndexSet::from_iter([(position - first_position) as usize]);
                    batch.written_off |= indices;
                    events.push(Event::WrittenOff { batch: first_position, indices });
                    events.extend(self.settle_batch(network, first_position));
                }
            }
        }
        events
    }
}
