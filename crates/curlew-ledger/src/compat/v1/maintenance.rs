//! The work on stored shares in a version 1 snapshot.

use curlew_messages::codec::DecodeError;
use curlew_messages::compat::schedule_v1::Schedule;
use serde::{Deserialize, Deserializer};

use super::checkpoint::version_1::{Checkpoints, StuckCheckpoint};
use super::day::version_1::Days;
use super::disk::Disks;
use super::jobs::Jobs;
use super::membership::Membership;
use super::motion::version_1::Motions;
use super::reaudit::version_1::Reaudits;
use super::reshare::version_1::Resharing;
use super::retention::Retention;

const DEFAULT_CHECKPOINT_INTERVAL_MS: u64 = 30_000;

#[derive(Deserialize)]
pub(crate) struct Maintenance {
    schedule: Schedule,
    jobs: Jobs,
    #[serde(deserialize_with = "convert_services")]
    services: super::Services,
    event_height: u64,
}

impl From<Maintenance> for super::Maintenance {
    fn from(old: Maintenance) -> Self {
        Self {
            schedule: old.schedule.into(),
            jobs: old.jobs,
            fault_table: Default::default(),
            failure_detector: Default::default(),
            services: old.services,
            event_height: old.event_height,
            inventory: Default::default(),
            history_queries: Default::default(),
        }
    }
}

impl super::Maintenance {
    pub(crate) fn get_stuck_checkpoint(&self) -> Option<&StuckCheckpoint> {
        self.services.stuck_checkpoint.as_ref()
    }

    /// Whether a campaign waits for the end of the stuck checkpoint's rules.
    pub(crate) fn has_waiting_campaign(&self) -> bool {
        self.get_stuck_checkpoint()
            .is_some_and(|it| it.repair.lacks_campaign(&self.services.resharing))
    }

    /// Replaces the default checkpoint interval of release 0.1.0, with which a daily breach can take over
    /// 60 s to show. Any other interval stays.
    pub(crate) fn upgrade_checkpoint_interval(&mut self) {
        if self.schedule.checkpoint_interval_ms == DEFAULT_CHECKPOINT_INTERVAL_MS {
            self.schedule.checkpoint_interval_ms =
                super::Schedule::default().checkpoint_interval_ms;
        }
    }
}

#[derive(Deserialize)]
struct Services {
    membership: Membership,
    motions: Motions,
    resharing: Resharing,
    retention: Retention,
    disks: Disks,
    days: Days,
    checkpoints: Checkpoints,
    reaudits: Reaudits,
}

/// Fails if a resharing job runs without a stuck checkpoint.
fn convert_services<'de, D: Deserializer<'de>>(source: D) -> Result<super::Services, D::Error> {
    let mut old = Services::deserialize(source)?;
    let days = super::Days::from(old.days);
    let has_closing_date = days.list_closing_dates().next().is_some();
    let stuck_checkpoint =
        old.checkpoints.take_stuck_checkpoint(&mut old.resharing, has_closing_date);
    if old.resharing.has_running_job() {
        return Err(serde::de::Error::custom(DecodeError::NotIdle));
    }
    Ok(super::Services {
        membership: old.membership,
        motions: old.motions.into(),
        resharing: old.resharing.into(),
        retention: old.retention,
        disks: old.disks,
        days,
        checkpoints: old.checkpoints.into(),
        reaudits: old.reaudits.into(),
        write_offs: Default::default(),
        block_retention: Default::default(),
        reaudit_window: Default::default(),
        void_window: Default::default(),
        stuck_checkpoint,
    })
}
