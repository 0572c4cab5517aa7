//! The start of the campaigns that nobody requests: scheduled refreshes and repairs of missing seats.

use curlew_crypto::THRESHOLD;
use curlew_messages::maintenance::Losses;
use curlew_messages::maintenance::reshare::{CampaignId, Purpose};

use super::deferral::repairs_loss;
use super::{INCOMPLETE_HOLDER_COUNT, Resharing, Scope};
use crate::maintenance::Context;
use crate::maintenance::round::count_firms;

/// With this many running repairs of missing seats, the latest one takes on further ranges.
const MAX_MISSING_SEAT_CAMPAIGN_COUNT: usize = 4;

impl Resharing {
    pub(super) fn start_due_campaigns(&mut self, context: &Context<'_>) {
        self.start_due_refresh(context);
        self.start_due_repair(context);
        self.add_early_passes(context);
    }

    /// The repair of a loss counts only lost holders in its passes. While one runs, the repairs of corruption
    /// and of missing seats therefore begin with their rows that have a lost holder too.
    fn add_early_passes(&mut self, context: &Context<'_>) {
        if !context.network.protocol().has_early_repair_passes
            || !self.campaigns.values().any(repairs_loss)
        {
            return;
        }
        let lost = self.losses.iter().map(|(auditor, _)| auditor);
        let pass_count =
            count_firms(context.network, lost).min(INCOMPLETE_HOLDER_COUNT as usize - THRESHOLD);
        for campaign in self.campaigns.values_mut() {
            if matches!(campaign.status.purpose, Purpose::Corruption(_) | Purpose::MissingSeats) {
                campaign.add_early_passes(pass_count as u8);
            }
        }
    }

    /// Returns the running campaigns with `purpose`, oldest first.
    pub(super) fn list_running(&self, purpose: &Purpose) -> Vec<CampaignId> {
        let statuses = self.campaigns.values().map(|campaign| &campaign.status);
        statuses.filter(|status| status.purpose == *purpose).map(|status| status.id).collect()
    }

    /// A refresh that has only retries left does not delay the next one. The oldest then keeps running,
    /// because a row can need more attempts than fit in one interval.
    fn start_due_refresh(&mut self, context: &Context<'_>) {
        let elapsed_ms = context.now.time_ms - self.last_refresh_ms;
        if context.schedule.refresh_interval_ms.is_none_or(|interval_ms| elapsed_ms < interval_ms) {
            return;
        }
        let running = self.list_running(&Purpose::Refresh);
        let has_only_retries = |id| {
            context.network.protocol().schedules_campaigns_fairly
                && self.campaigns[id].has_only_retries()
        };
        if running.last().is_none_or(has_only_retries) {
            running.into_iter().skip(1).for_each(|id| self.cancel_campaign(id));
            self.start_refresh(context);
        }
    }

    /// Several repairs may run, so that a row that cannot move does not stop the repair of later ones.
    fn start_due_repair(&mut self, context: &Context<'_>) {
        if self.missing_seats.is_empty() {
            return;
        }
        let (now_ms, is_fair) =
            (context.now.time_ms, context.network.protocol().schedules_campaigns_fairly);
        let running = self.list_running(&Purpose::MissingSeats);
        let due_ms = match is_fair {
            true => self
                .missing_seats_due_ms
                .unwrap_or(u64::MAX)
                .min(now_ms + context.network.protocol().missing_seat_delay_ms),
            false => (self.missing_seats_due_ms).unwrap_or(
                now_ms + (context.network.protocol().missing_seat_delay_ms << running.len()),
            ),
        };
        self.missing_seats_due_ms = (now_ms < due_ms).then_some(due_ms);
        if now_ms < due_ms {
            return;
        }
        let ranges = self.missing_seats.take_ranges();
        let is_at_limit = is_fair && running.len() >= MAX_MISSING_SEAT_CAMPAIGN_COUNT;
        match running.last().filter(|_| is_at_limit).and_then(|id| self.campaigns.get_mut(id)) {
            Some(campaign) => campaign.add_ranges(context, ranges),
            None => {
                let scope =
                    Scope { ranges, max_holder_count: INCOMPLETE_HOLDER_COUNT, ..Scope::default() };
                self.start_campaign(context, Purpose::MissingSeats, scope, Losses::default());
            }
        }
    }
}
