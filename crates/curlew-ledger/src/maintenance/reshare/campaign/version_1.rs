//! A campaign in a version 1 snapshot. It is idle only if all its remaining ranges lie in batches that
//! lack a verdict; any other starts a job, and the replay then refuses the upgrade.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::Losses;
use curlew_messages::maintenance::reshare::CampaignStatus;
use serde::Deserialize;

use super::{ReshareDetails, ReshareTask, Scope, Window};

#[derive(Deserialize)]
enum Strategy {
    Normal,
    Omitting { _firm: FirmId },
    Lenient,
}

#[derive(Deserialize)]
struct Piece {
    range: Range<u64>,
    max_holder_count: u8,
    _attempt_count: u32,
    _failure_count: u32,
    _strategy: Strategy,
    _due_ms: u64,
    _scores: BTreeMap<FirmId, [u32; 2]>,
    _has_suspect: bool,
    _exception_count: u64,
}

#[derive(Deserialize)]
pub(in crate::maintenance::reshare) struct Campaign {
    status: CampaignStatus,
    scope: Scope,
    losses: Losses,
    start_height: u64,
    spacing: u64,
    untried: Vec<Piece>,
    retries: Vec<Piece>,
    _was_last_piece_stalled: bool,
    _window_unit_count: usize,
    has_full_jobs: bool,
    running_job_count: usize,
    last_start_height: u64,
}

impl From<Campaign> for super::Campaign {
    fn from(old: Campaign) -> Self {
        let create_task = |Piece { range, max_holder_count, .. }| {
            ReshareTask::new(range, ReshareDetails::new(max_holder_count))
        };
        Self {
            status: CampaignStatus { exception_count: 0, ..old.status },
            scope: old.scope,
            losses: old.losses,
            start_height: old.start_height,
            spacing: old.spacing,
            untried: old.untried.into_iter().map(create_task).collect(),
            retries: old.retries.into_iter().map(create_task).collect(),
            failed_tag_counts: BTreeMap::new(),
            was_last_task_stalled: false,
            window: Window::default(),
            has_full_jobs: old.has_full_jobs,
            running_job_count: old.running_job_count,
            last_start_ms: 0,
            failed_job_count: 0,
            last_start_height: old.last_start_height,
        }
    }
}
