//! Keeps the `stranded_count` of a drain current, so that its leavers are retired once those rows are gone.
//!
//! The ledger tracks the positions of a bounded number of them. A drain is repeated only if it still counts
//! rows after the last tracked one is gone, so a row that stays stranded causes no job.

use std::collections::{BTreeMap, BTreeSet};

use curlew_messages::NodeId;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{CampaignId, CampaignStatus, Purpose};
use curlew_messages::maintenance::{Losses, PositionSet, TOTALS_START};
use serde::{Deserialize, Serialize};

use crate::maintenance::Context;
use crate::maintenance::reshare::planning::Assignment;
use crate::maintenance::reshare::task::ReshareTask;
use crate::maintenance::reshare::{Resharing, Scope};

/// The most tracked positions of one drain. The highest are kept, since they expire last.
const MAX_TRACKED_COUNT: usize = 1024;

/// By drain, positions that its `stranded_count` includes.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::maintenance::reshare) struct StrandedRows(BTreeMap<CampaignId, BTreeSet<u64>>);

impl StrandedRows {
    pub(in crate::maintenance::reshare) fn add_positions(
        &mut self,
        drain: CampaignId,
        positions: &[u64],
    ) {
        for &position in positions {
            let tracked = self.0.entry(drain).or_default();
            tracked.insert(position);
            if tracked.len() > MAX_TRACKED_COUNT {
                tracked.pop_first();
            }
        }
    }
}

/// How a job of a drain treats the stranded rows that its leavers do not claim.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct DrainRepetition {
    /// Whether an earlier drain of the leavers has found stranded rows.
    is_repeated: bool,
    /// Whether the drain counts those rows even if every leaver has claimed.
    pub(in crate::maintenance::reshare) counts_all_stranded_rows: bool,
}

impl DrainRepetition {
    /// Records the `stranded` positions of a drain's job, and makes it wait for an absent leaver that
    /// may hold a row that this job or an earlier drain has found stranded.
    pub(in crate::maintenance::reshare) fn track_rows(
        self,
        task: &ReshareTask,
        stranded: &[u64],
        has_absent_leaver: bool,
        assignment: &mut Assignment,
    ) {
        let awaits_census = assignment.needs_census && task.details.unconfirmed_attempt_count == 0;
        if has_absent_leaver && (!stranded.is_empty() && !awaits_census || self.is_repeated) {
            assignment.uncertain_count = assignment.uncertain_count.max(1);
        }
        let first_tracked = stranded.len().saturating_sub(MAX_TRACKED_COUNT);
        assignment.stranded_positions = stranded[first_tracked..].to_vec();
    }
}

/// Returns the auditors that `campaign` drains.
fn get_leavers(campaign: &CampaignStatus) -> &[AuditorId] {
    match &campaign.purpose {
        Purpose::Drain(leavers) => leavers,
        _ => &[],
    }
}

impl Resharing {
    /// Subtracts from each drain's `stranded_count` the tracked rows that are in `moved`, erased or written off.
    pub(in crate::maintenance::reshare) fn update_stranded_counts(
        &mut self,
        context: &Context<'_>,
        moved: &[PositionSet],
    ) {
        if !context.network.protocol().repeats_drains {
            return self.stranded_rows.0.clear();
        }
        let is_current = |&id: &AuditorId| context.network.is_current(NodeId::Auditor(id));
        self.stranded_rows.0.retain(|&id, tracked| {
            let running = self.campaigns.values_mut().map(|campaign| &mut campaign.status);
            let drain = running.chain(&mut self.finished).find(|it| it.id == id);
            let Some(drain) = drain.filter(|it| get_leavers(it).iter().any(is_current)) else {
                return false;
            };
            let mut cursors = Vec::from_iter(moved.iter().map(PositionSet::to_cursor));
            let is_gone = |&position: &u64| {
                context.inventory.is_empty_position(position)
                    || cursors.iter_mut().any(|contains| contains(position))
            };
            for position in tracked.extract_if(.., is_gone) {
                drain.stranded_count -= 1;
                drain.stranded_totals_count =
                    drain.stranded_totals_count.saturating_sub(u64::from(position >= TOTALS_START));
            }
            !tracked.is_empty()
        });
    }

    /// Returns whether the latest drain of `leaver` has ended and counts no stranded row.
    pub(crate) fn is_drained(&self, leaver: AuditorId) -> bool {
        self.find_drain(leaver).is_some_and(|it| it.end_time_ms.is_some() && it.stranded_count == 0)
    }

    /// Replaces the finished drain of `leaver` with a new one if no tracked row shows that its leavers must stay.
    /// Release 0.2.0 tracked none, and may have dropped the drain from `finished`.
    pub(crate) fn repeat_untracked_drain(&mut self, context: &Context<'_>, leaver: AuditorId) {
        let is_current = |&id: &AuditorId| context.network.is_current(NodeId::Auditor(id));
        let drain = self.find_drain(leaver);
        // The tracked rows may be those of a leaver that has since been declared lost.
        let is_tracked = |it: &CampaignStatus| {
            self.stranded_rows.0.contains_key(&it.id) && get_leavers(it).iter().all(is_current)
        };
        if drain.is_some_and(|it| it.end_time_ms.is_none() || is_tracked(it)) {
            return;
        }
        let mut leavers = drain.map_or(vec![leaver], |it| get_leavers(it).to_vec());
        leavers.retain(is_current);
        // A leaver that has started without its volume would claim none of the rows on it.
        if leavers.iter().any(|&id| context.is_unresponsive(id) || self.has_undeclared_loss(id)) {
            return;
        }
        // That loss can also be recorded later, or leave the record, so no claim refutes an untracked count.
        let counts_all_stranded_rows =
            drain.is_none_or(|it| !self.stranded_rows.0.contains_key(&it.id));
        self.finished.retain(|it| !get_leavers(it).contains(&leaver));
        let scope = Scope {
            repetition: DrainRepetition { is_repeated: true, counts_all_stranded_rows },
            ..self.create_full_scope(context, leavers.clone())
        };
        self.start_campaign(context, Purpose::Drain(leavers), scope, Losses::default());
    }

    fn find_drain(&self, leaver: AuditorId) -> Option<&CampaignStatus> {
        let running = self.campaigns.values().map(|campaign| &campaign.status);
        running.chain(&self.finished).find(|it| get_leavers(it).contains(&leaver))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::maintenance::Services;
    use crate::maintenance::version_tests::run_under_each_version;

    #[test]
    fn moved_row_lowers_the_stranded_count_only_under_version_3() {
        let counts = run_under_each_version(|Services { resharing, .. }, context| {
            let id = resharing.drain(context, vec![AuditorId(0)]);
            resharing.campaigns.get_mut(&id).unwrap().status.stranded_count = 2;
            resharing.stranded_rows.add_positions(id, &[1, 2]);
            resharing.update_stranded_counts(context, &[PositionSet::from_ascending(&[1])]);
            resharing.campaigns[&id].status.stranded_count
        });
        assert_eq!(counts, [2, 1, 2]);
    }
}
