//! Resharing in a version 1 snapshot.

mod repair;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use curlew_messages::codec::Unfinished;
use curlew_messages::maintenance::reshare::{CampaignId, CampaignStatus};
use curlew_messages::maintenance::{JobId, Losses};
use serde::Deserialize;

use self::repair::Attempt;
pub(crate) use self::repair::Repair;
use super::campaign::version_1::Campaign;
use super::suspects::Suspects;

#[derive(Deserialize)]
pub(crate) struct Resharing {
    retained_start: u64,
    flow_start: u64,
    totals: Range<u64>,
    losses: Losses,
    last_campaign_id: u64,
    campaigns: BTreeMap<CampaignId, Campaign>,
    finished: VecDeque<CampaignStatus>,
    attempts: BTreeMap<JobId, Attempt>,
    suspects: Suspects,
    _missing_seats: [Option<Unfinished>; 2],
    missing_seats_due_ms: Option<u64>,
    last_refresh_ms: u64,
}

impl Resharing {
    /// Removes the jobs, and copies the campaigns.
    pub(crate) fn take_repair(&mut self) -> Repair {
        Repair { campaigns: self.campaigns.clone(), attempts: std::mem::take(&mut self.attempts) }
    }

    pub(crate) fn has_running_job(&self) -> bool {
        !self.attempts.is_empty()
    }
}

impl From<Resharing> for super::Resharing {
    fn from(old: Resharing) -> Self {
        Self {
            retained_start: old.retained_start,
            flow_start: old.flow_start,
            totals: old.totals,
            losses: old.losses,
            latest_non_receivers: Vec::new(),
            last_campaign_id: old.last_campaign_id,
            campaigns: old
                .campaigns
                .into_iter()
                .map(|(id, campaign)| (id, campaign.into()))
                .collect(),
            finished: old.finished,
            attempts: Default::default(),
            suspects: old.suspects,
            missing_seats: Default::default(),
            missing_seats_due_ms: old.missing_seats_due_ms,
            last_refresh_ms: old.last_refresh_ms,
            deferred_repairs: Default::default(),
            unconfirmed_repairs: Default::default(),
            stranded_positions: Default::default(),
            pacer: Default::default(),
            has_withdrawn_loss: false,
            disputes: Default::default(),
            stranded_rows: Default::default(),
            stranded_corruption: Default::default(),
            last_move_height: 0,
        }
    }
}
