//! The checkpoints in a version 1 snapshot.

use std::collections::BTreeMap;

use curlew_messages::codec::Unfinished;
use curlew_messages::genesis::{AuditorId, FirmId};
use serde::Deserialize;

use super::Base;
use super::fixed_totals::HeldTotals;
use super::windows::Windows;

#[derive(Deserialize)]
pub(crate) struct Checkpoints {
    windows: Windows,
    checkpoint_count: u64,
    latest: Base,
    fallback: Base,
    policy_version: u64,
    sealed_ms: u64,
    stored_ms: Option<u64>,
    _task: Option<Unfinished>,
    _fault_scores: FaultScores,
}

#[derive(Deserialize)]
struct FaultScores {
    _scores: [BTreeMap<AuditorId, u32>; 3],
    _report_count: u64,
    _exclusion_candidate: Option<FirmId>,
    _rejected_candidates: Vec<FirmId>,
    _avoided_firms: BTreeMap<FirmId, u64>,
    _evicted: Vec<AuditorId>,
}

impl From<Checkpoints> for super::Checkpoints {
    fn from(old: Checkpoints) -> Self {
        Self {
            windows: old.windows,
            checkpoint_count: old.checkpoint_count,
            latest: old.latest,
            fallback: old.fallback,
            policy_version: old.policy_version,
            sealed_ms: old.sealed_ms,
            stored_ms: old.stored_ms,
            task: None,
            attempts: Default::default(),
            first_failure_index: 0,
            held_totals: HeldTotals::default(),
            // The refused positions are unknown, so the unfolded range is checked by its row count.
            skipped: Default::default(),
            totals_write_off_count: 0,
        }
    }
}
