//! Counts the shares that each auditor has received, so that it can compare its disk with the ledger.
//!
//! The ledger does not know the old holders of a moved row, so it never subtracts a share. The store
//! counts in the same way. See `docs/storage.md`.

use std::ops::Range;

use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{Commit, Placement, ReshareEvent};
use curlew_messages::maintenance::{DiskFinding, DiskReport, Holdings, MaintenanceEvent};
use serde::{Deserialize, Serialize};

use crate::State;
use crate::parallel::map_items;

/// The most unsettled batches that an event lists for one auditor. The loss of a later one shows in
/// the count when it settles.
const MAX_OPEN_BATCH_COUNT: usize = 256;
/// The positions whose committees one thread computes at a time.
const PLACEMENT_CHUNK_LENGTH: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ShareCounts {
    /// By auditor. An auditor beyond its end has received no share.
    counts: Vec<u64>,
    /// Whether a count has increased since the last event.
    has_increased: bool,
    /// Whether a block was executed under the revised rules.
    has_started: bool,
}

impl ShareCounts {
    pub(crate) fn add_shares(&mut self, auditor: AuditorId, share_count: u64) {
        *self.get_count(auditor) += share_count;
        self.has_increased |= share_count > 0;
    }

    fn get_count(&mut self, auditor: AuditorId) -> &mut u64 {
        let index = usize::from(auditor.0);
        self.counts.resize(self.counts.len().max(index + 1), 0);
        &mut self.counts[index]
    }

    fn apply_event(&mut self, network: &Network, event: &MaintenanceEvent) {
        match event {
            // Whatever the disk still has, it is then not behind.
            MaintenanceEvent::Lost(auditor, _) => *self.get_count(*auditor) = 0,
            MaintenanceEvent::Reshare(_, ReshareEvent::Committed(commit)) => {
                self.add_commit(network, commit);
            }
            MaintenanceEvent::Checkpointed(completion) => {
                let row_count = completion.totals.end - completion.totals.start;
                completion.votes.iter().for_each(|vote| self.add_shares(vote.auditor, row_count));
            }
            _ => {}
        }
    }

    fn add_commit(&mut self, network: &Network, commit: &Commit) {
        let placement = Placement::new(network, commit.seed, &commit.excluded);
        let positions = Vec::from_iter(commit.positions.iter());
        let chunks = Vec::from_iter(positions.chunks(PLACEMENT_CHUNK_LENGTH));
        let committees = map_items(&chunks, positions.len(), |chunk| {
            Vec::from_iter(chunk.iter().map(|&position| placement.get_committee(position)))
        });
        for auditor in committees.iter().flatten().flat_map(|committee| committee.auditors()) {
            self.add_shares(auditor, 1);
        }
        for (auditor, positions) in &commit.missing {
            *self.get_count(*auditor) -= positions.len() as u64;
        }
    }
}

impl State {
    /// Applies the losses and commits among the `events` of a block, after its last settlement.
    /// Returns the event that lists the holdings, if one is due: after a start, a loss or a job.
    pub(crate) fn update_holdings(
        &mut self,
        network: &Network,
        events: &[MaintenanceEvent],
    ) -> Option<MaintenanceEvent> {
        if !network.has_revised_rules() {
            return None;
        }
        // In an upgraded network, the first event tells the stores where the count starts.
        let mut is_due = !std::mem::replace(&mut self.share_counts.has_started, true)
            && self.maintenance.event_height > 0;
        let mut started = Vec::new();
        for event in events {
            self.share_counts.apply_event(network, event);
            if let Some((auditor, positions)) = event.get_loss() {
                self.record_lost_holder(auditor, positions);
            }
            match *event {
                MaintenanceEvent::DiskRecorded(DiskReport {
                    auditor,
                    finding: DiskFinding::Start(_),
                    ..
                }) => started.push(auditor),
                MaintenanceEvent::Lost(..) => is_due = true,
                MaintenanceEvent::JobEnded(_) => is_due |= self.share_counts.has_increased,
                _ => {}
            }
        }
        (is_due || !started.is_empty()).then(|| {
            self.share_counts.has_increased = false;
            self.maintenance.event_height = self.now.height;
            MaintenanceEvent::HoldingsListed(Box::new(self.list_holdings(started)))
        })
    }

    fn record_lost_holder(&mut self, auditor: AuditorId, positions: Range<u64>) {
        for (&first_position, batch) in self.batches.range_mut(..positions.end) {
            if positions.start < first_position + batch.size as u64
                && batch.ordered_at.height < self.now.height
            {
                batch.verifications.record_loss(auditor);
            }
        }
    }

    fn list_holdings(&self, started: Vec<AuditorId>) -> Holdings {
        let list_open_batches = |auditor| {
            let held = self.batches.iter().filter(|(_, batch)| !batch.get_held(auditor).is_empty());
            let positions = held.map(|(&first, batch)| first..first + batch.size as u64);
            (auditor, positions.take(MAX_OPEN_BATCH_COUNT).collect())
        };
        let settled_end = self.batches.keys().next().copied().unwrap_or(self.next_position);
        Holdings {
            share_counts: self.share_counts.counts.clone(),
            unsettled: settled_end..self.next_position,
            open_batches: started.into_iter().map(list_open_batches).collect(),
        }
    }
}
