//! Counts the shares that each auditor has received, so that it can compare its disk with the ledger.
//!
//! The ledger does not know the old holders of a moved row, so it never subtracts a share. The store
//! counts in the same way. See `docs/internals/storage.md`.

use std::ops::Range;

use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{Commit, Placement, ReshareEvent};
use curlew_messages::maintenance::{
    DiskFinding, DiskReport, Holdings, MaintenanceEvent, ShareDigest,
};
use serde::{Deserialize, Serialize};

use crate::State;
use crate::batch::OpenBatch;
use crate::parallel::map_items;

/// The most unsettled batches that an event lists for one auditor. The loss of a later one shows in
/// the count when it settles.
const MAX_OPEN_BATCH_COUNT: usize = 256;
/// The positions whose committees one thread computes at a time.
const PLACEMENT_CHUNK_LENGTH: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ShareCounts {
    /// By auditor. An auditor beyond its end has received no share.
    digests: Vec<ShareDigest>,
    /// Whether a count has increased since the last event.
    has_increased: bool,
    /// Whether a block was executed under protocol version 3 or later.
    has_started: bool,
}

impl ShareCounts {
    /// Counts the shares of the `batch` at `first_position` that have a verdict and are not archived yet.
    pub(crate) fn add_decided_shares(&mut self, first_position: u64, batch: &OpenBatch) {
        let positions = first_position..first_position + batch.size as u64;
        let generation = batch.ordered_at.height;
        let shares = Vec::from_iter(positions.map(|it| ShareDigest::from_share(it, generation)));
        for &(holder, _) in &batch.verifications.assignment.holders {
            let decided = batch.get_held(holder) & batch.verdicts.indices();
            self.add_shares(holder, decided.iter().map(|it| shares[it]).sum());
        }
    }

    fn add_shares(&mut self, auditor: AuditorId, shares: ShareDigest) {
        *self.get_digest(auditor) += shares;
        self.has_increased |= shares.share_count > 0;
    }

    fn get_digest(&mut self, auditor: AuditorId) -> &mut ShareDigest {
        let index = usize::from(auditor.0);
        if index >= self.digests.len() {
            self.digests.resize(index + 1, ShareDigest::default());
        }
        &mut self.digests[index]
    }

    fn apply_event(&mut self, network: &Network, event: &MaintenanceEvent) {
        match event {
            // Whatever the disk still has, it is then not behind.
            MaintenanceEvent::Lost(auditor, _) => *self.get_digest(*auditor) = Default::default(),
            MaintenanceEvent::Reshare(_, ReshareEvent::Committed(commit)) => {
                self.add_commit(network, commit);
            }
            MaintenanceEvent::Checkpointed(completion) => {
                let rows =
                    ShareDigest::from_shares(completion.totals.clone(), completion.draw_height);
                completion.votes.iter().for_each(|vote| self.add_shares(vote.auditor, rows));
            }
            _ => {}
        }
    }

    fn add_commit(&mut self, network: &Network, commit: &Commit) {
        let placement = Placement::new(network, commit.seed, &commit.excluded);
        let positions = Vec::from_iter(commit.positions.iter());
        let chunks = Vec::from_iter(positions.chunks(PLACEMENT_CHUNK_LENGTH));
        let rows = map_items(&chunks, positions.len(), |chunk| {
            let shares = chunk.iter().map(|&it| ShareDigest::from_share(it, commit.generation));
            Vec::from_iter(placement.list_committees(chunk).into_iter().zip(shares))
        });
        for &(committee, share) in rows.iter().flatten() {
            committee.auditors().into_iter().for_each(|auditor| self.add_shares(auditor, share));
        }
        for (auditor, positions) in &commit.missing {
            let digest = self.get_digest(*auditor);
            *digest = *digest - ShareDigest::from_shares(positions.iter(), commit.generation);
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
        if !network.protocol().tracks_holdings {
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
                is_due = true;
            }
            match *event {
                MaintenanceEvent::DiskRecorded(DiskReport {
                    auditor,
                    finding: DiskFinding::Start(_),
                    ..
                }) => started.push(auditor),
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
                batch.verifications.record_loss(auditor, self.now.height);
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
            share_digests: self.share_counts.digests.clone(),
            unsettled: settled_end..self.next_position,
            open_batches: started.into_iter().map(list_open_batches).collect(),
        }
    }
}
