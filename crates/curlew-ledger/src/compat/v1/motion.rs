//! The motions in a version 1 snapshot, which has only their digests.

use std::collections::{BTreeMap, VecDeque};

use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::Decision;
use serde::Deserialize;

use super::PendingApproval;

#[derive(Deserialize)]
pub(crate) struct Motions {
    approvals: BTreeMap<FirmId, VecDeque<PendingApproval>>,
    void_heights: BTreeMap<FirmId, u64>,
    decisions: VecDeque<Decision>,
    forgotten_height: u64,
}

impl From<Motions> for super::Motions {
    fn from(Motions { approvals, void_heights, decisions, forgotten_height }: Motions) -> Self {
        Self { approvals, void_heights, decisions, forgotten_height, ..Self::default() }
    }
}
