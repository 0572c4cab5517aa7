//! The losses and corruption that are recorded, and whose campaigns have yet to start.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_crypto::THRESHOLD;
use curlew_messages::Network;
use curlew_messages::genesis::AuditorId;
use curlew_messages::maintenance::reshare::{CampaignId, RepairMode};
use serde::{Deserialize, Serialize};

use super::{Campaign, Losses, Purpose, Resharing, Scope, restrict_ranges};
use crate::maintenance::Context;
use crate::maintenance::round::count_firms;

/// One auditor's findings since the start of its latest repair.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct DeferredRepair {
    loss_height: Option<u64>,
    /// The intervals between findings and between repairs bound its length.
    pub(super) corrupt_ranges: Vec<Range<u64>>,
}

/// The corruption campaigns to repeat after the next withdrawal of a loss. An auditor claims nothing in its own
/// campaign, so a row of which it is the fourth holder moves only in that of another auditor.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StrandedCorruption {
    /// By auditor, the ranges of its finished campaigns that have stranded rows.
    ranges: BTreeMap<AuditorId, Vec<Range<u64>>>,
    /// The block of the latest withdrawal.
    withdrawal_height: u64,
}

pub(super) fn repairs_loss(campaign: &Campaign) -> bool {
    matches!(campaign.status.purpose, Purpose::Loss(_))
}

impl Resharing {
    /// Records that `auditor` has no share from before this block.
    pub(crate) fn record_disk_loss(&mut self, context: &mut Context<'_>, auditor: AuditorId) {
        let height = context.now.height;
        self.announce_loss(context, auditor, height);
        self.deferred_repairs.entry(auditor).or_default().loss_height = Some(height);
    }

    /// Records that some rows of `auditor` in `range` are corrupt.
    pub(crate) fn record_corruption(&mut self, auditor: AuditorId, range: Range<u64>) {
        self.deferred_repairs.entry(auditor).or_default().corrupt_ranges.push(range);
    }

    /// Requests the part in `ranges` of the repair of the corruption of `auditor`, with a checkpoint's
    /// `deadline`. The rows of `avoided` there move too. Returns `None` if no corruption is recorded there.
    pub(crate) fn prioritize_corruption_repair(
        &mut self,
        context: &Context<'_>,
        auditor: AuditorId,
        ranges: &[Range<u64>],
        avoided: &[AuditorId],
        deadline: (u64, RepairMode),
    ) -> Option<CampaignId> {
        let running =
            self.campaigns.values().find(|it| it.status.purpose == Purpose::Corruption(auditor));
        let deferred = self.deferred_repairs.get(&auditor).map_or(&[][..], |it| &it.corrupt_ranges);
        let corrupt_ranges = [running.map_or(&[][..], |it| &it.scope.ranges), deferred].concat();
        let ranges = restrict_ranges(
            ranges,
            &corrupt_ranges,
            context.network.protocol().max_repair_range_count,
        );
        if ranges.iter().all(Range::is_empty) {
            return None;
        }
        // The rows that the running campaign has moved are intact, unless a later finding covers them.
        let losses = match running.filter(|_| deferred.is_empty()) {
            Some(campaign) => campaign.losses.clone(),
            None => Losses::from_iter([(auditor, context.now.height)]),
        };
        let scope = Scope {
            ranges,
            deadline: Some(deadline),
            ..self.create_full_scope(context, avoided.to_vec())
        };
        Some(self.start_campaign(context, Purpose::Request, scope, losses))
    }

    /// Whether a loss of `auditor` is on record that no quorum has declared.
    pub(crate) fn has_undeclared_loss(&self, auditor: AuditorId) -> bool {
        self.losses.contains(auditor, 0) && !self.losses.is_permanent(auditor)
    }

    /// Whether the loss of `auditor` has left the record after a repair that can have missed a row.
    pub(crate) fn has_unconfirmed_repair(&self, auditor: AuditorId) -> bool {
        self.unconfirmed_repairs.contains(&auditor) && !self.has_undeclared_loss(auditor)
    }

    /// Records that no row needs a disk that `auditor` has lost.
    pub(crate) fn confirm_repair(&mut self, auditor: AuditorId) {
        self.unconfirmed_repairs.remove(&auditor);
    }

    /// Call it before a loss leaves the record. A row that has lost 4 holders can have so few claims
    /// that its repair takes them for those of liars, or none at all.
    pub(super) fn record_unconfirmed_repairs(&mut self, context: &Context<'_>) {
        if context.network.protocol().retires_on_vault_report
            && self.count_unrepaired_firms(context.network, None) >= THRESHOLD
        {
            self.unconfirmed_repairs.extend(self.losses.iter().map(|(auditor, _)| auditor));
        }
    }

    /// Counts the firms whose shares a row can lack because of a loss or corruption, with that of `further`.
    pub(crate) fn count_unrepaired_firms(
        &self,
        network: &Network,
        further: Option<AuditorId>,
    ) -> usize {
        let lost = self.losses.iter().map(|(auditor, _)| auditor);
        let stranded = self.stranded_corruption.ranges.keys().copied();
        count_firms(network, lost.chain(self.list_corrupt()).chain(stranded).chain(further))
    }

    /// Replaces the undeclared loss of `auditor` with corruption at all positions, so that the shares that it
    /// claims take part in repairs. The corruption that has stranded rows is repaired once more.
    pub(crate) fn withdraw_loss(&mut self, context: &Context<'_>, auditor: AuditorId) {
        let height = self.losses.get_first_generation(auditor);
        let loss = Losses::from_iter([(auditor, height)]);
        self.losses.remove_repaired(&loss);
        for campaign in self.campaigns.values_mut().filter(|it| repairs_loss(it)) {
            campaign.losses.remove_repaired(&loss);
        }
        self.deferred_repairs.remove(&auditor);
        self.unconfirmed_repairs.remove(&auditor);
        self.record_corruption(auditor, 0..u64::MAX);
        self.has_withdrawn_loss = true;
        self.stranded_corruption.withdrawal_height = context.now.height;
        self.repeat_stranded_corruption();
    }

    pub(super) fn repeat_stranded_corruption(&mut self) {
        for (auditor, ranges) in std::mem::take(&mut self.stranded_corruption.ranges) {
            ranges.into_iter().for_each(|range| self.record_corruption(auditor, range));
        }
    }

    /// If the finished `campaign` is a repair of corruption that has stranded rows, repeats it after the next
    /// withdrawal of a loss, or now if one was withdrawn while it ran.
    pub(super) fn record_stranded_corruption(
        &mut self,
        context: &Context<'_>,
        campaign: &Campaign,
    ) {
        let Purpose::Corruption(auditor) = campaign.status.purpose else { return };
        if campaign.status.stranded_count == 0 || !context.network.protocol().tracks_stranded_rows {
            return;
        }
        let start_height = campaign.losses.get_first_generation(auditor);
        let ranges = campaign.scope.ranges.iter().cloned();
        if start_height < self.stranded_corruption.withdrawal_height {
            return ranges.for_each(|range| self.record_corruption(auditor, range));
        }
        let all_ranges = self.create_full_scope(context, Vec::new()).ranges;
        let known = self.stranded_corruption.ranges.entry(auditor).or_default();
        known.extend(ranges);
        *known =
            restrict_ranges(&all_ranges, known, context.network.protocol().max_repair_range_count);
    }

    /// Repairs the remaining losses once more, since their campaigns may have stranded rows that have 4
    /// holders after [`Self::withdraw_loss`].
    pub(crate) fn repeat_stranded_repairs(&mut self, context: &Context<'_>) {
        let is_repairing = |it: &Campaign| repairs_loss(it) && !it.awaits_only_verdicts();
        if !self.has_withdrawn_loss || self.campaigns.values().any(is_repairing) {
            return;
        }
        self.has_withdrawn_loss = false;
        let auditors = Vec::from_iter(self.losses.iter().map(|(auditor, _)| auditor));
        if !auditors.is_empty() {
            let scope = self.create_full_scope(context, Vec::new());
            let purpose = Purpose::Loss(auditors);
            // The first one can be that of a declared loss.
            self.list_running(&purpose).into_iter().skip(1).for_each(|id| self.cancel_campaign(id));
            self.start_campaign(context, purpose, scope, self.losses.clone());
        }
    }

    /// Returns the purposes of the campaigns that [`Self::start_deferred_repair`] has yet to start.
    pub(crate) fn list_deferred_repairs(&self) -> Vec<Purpose> {
        let repairs =
            self.deferred_repairs.iter().filter(|&(&id, _)| !self.losses.is_permanent(id));
        let purposes = repairs.flat_map(|(&auditor, repair)| {
            let loss = repair.loss_height.map(|_| Purpose::Loss(vec![auditor]));
            let is_corrupt = !repair.corrupt_ranges.is_empty();
            loss.into_iter().chain(is_corrupt.then_some(Purpose::Corruption(auditor)))
        });
        purposes.collect()
    }

    /// Starts the campaigns for the recorded findings of `auditor`, and returns whether it had any.
    pub(crate) fn start_deferred_repair(
        &mut self,
        context: &Context<'_>,
        auditor: AuditorId,
    ) -> bool {
        let repair = self.deferred_repairs.remove(&auditor);
        // The campaign of a declared loss covers every row, and must not be replaced.
        let Some(repair) = repair.filter(|_| !self.losses.is_permanent(auditor)) else {
            return false;
        };
        if let Some(height) = repair.loss_height {
            self.start_loss_campaign(context, vec![auditor], height);
        }
        if !repair.corrupt_ranges.is_empty() {
            self.start_corruption_campaign(context, auditor, repair.corrupt_ranges);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::maintenance::Services;
    use crate::maintenance::version_tests::run_under_each_version;

    const AUDITOR: AuditorId = AuditorId(0);
    const DISTANT_RANGES: [Range<u64>; 2] = [10..20, 1 << 25..(1 << 25) + 10];

    fn count_ranges(ranges: &[Range<u64>]) -> usize {
        ranges.iter().filter(|range| !range.is_empty()).count()
    }

    #[test]
    fn distant_repairs_keep_separate_ranges_from_version_4_on() {
        let counts = run_under_each_version(|Services { resharing, .. }, context| {
            let repair =
                resharing.start_corruption_campaign(context, AUDITOR, DISTANT_RANGES.into());
            let (all, deadline) = (1..context.next_position, (0, RepairMode::Normal));
            let request =
                resharing.prioritize_corruption_repair(context, AUDITOR, &[all], &[], deadline);
            DISTANT_RANGES
                .into_iter()
                .for_each(|it| resharing.record_missing_seats(context.network, it));
            let get_ranges = |id| resharing.campaigns[&id].scope.ranges.clone();
            [
                get_ranges(repair),
                get_ranges(request.unwrap()),
                resharing.missing_seats.take_ranges(),
            ]
            .map(|ranges| count_ranges(&ranges))
        });
        assert_eq!(counts, [[1; 3], [1; 3], [2; 3]]);
    }

    #[test]
    fn deferred_and_stranded_corruption_keep_separate_ranges_from_version_4_on() {
        let counts = run_under_each_version(|Services { resharing, .. }, context| {
            DISTANT_RANGES.into_iter().for_each(|it| resharing.record_corruption(AUDITOR, it));
            let (all, deadline) = (1..context.next_position, (0, RepairMode::Normal));
            let request =
                resharing.prioritize_corruption_repair(context, AUDITOR, &[all], &[], deadline);
            let mut campaign = resharing.campaigns.remove(&request.unwrap()).unwrap();
            let request_count = count_ranges(&campaign.scope.ranges);
            (campaign.status.purpose, campaign.status.stranded_count) =
                (Purpose::Corruption(AUDITOR), 1);
            campaign.scope.ranges = DISTANT_RANGES.into();
            resharing.record_stranded_corruption(context, &campaign);
            let stranded = resharing.stranded_corruption.ranges.get(&AUDITOR);
            (request_count, stranded.map(|ranges| count_ranges(ranges)))
        });
        assert_eq!(counts, [(1, None), (1, Some(1)), (2, Some(2))]);
    }

    #[test]
    fn repair_of_four_lost_firms_is_unconfirmed_from_version_4_on() {
        let counts = run_under_each_version(|Services { resharing, .. }, context| {
            (0..4).for_each(|id| resharing.losses.insert(AuditorId(id), 1));
            resharing.record_unconfirmed_repairs(context);
            resharing.unconfirmed_repairs.len()
        });
        assert_eq!(counts, [0, 0, 4]);
    }

    #[test]
    fn repair_of_corruption_gets_an_early_pass_during_a_loss_from_version_4_on() {
        let pass_counts = run_under_each_version(|Services { resharing, .. }, context| {
            resharing.record_loss(context, vec![AuditorId(1)], 1);
            let id = resharing.start_corruption_campaign(context, AUDITOR, DISTANT_RANGES.into());
            let pass_length = resharing.campaigns[&id].status.position_count;
            resharing.start_due_campaigns(context);
            resharing.campaigns[&id].status.position_count / pass_length
        });
        assert_eq!(pass_counts, [1, 1, 2]);
    }
}
