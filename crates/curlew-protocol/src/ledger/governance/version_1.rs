//! The policy and its approvals in a version 1 snapshot.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use curlew_crypto::Digest;
use serde::Deserialize;

use super::Approval;
use crate::FirmId;
use crate::block::PolicyId;

#[derive(Deserialize)]
pub(crate) struct Governance {
    in_force: Option<(PolicyId, Bytes)>,
    approvals: BTreeMap<FirmId, Approval>,
    daily_limits: Option<Digest>,
    change_times_ms: VecDeque<u64>,
}

impl From<Governance> for super::Governance {
    fn from(old: Governance) -> Self {
        Self {
            in_force: old.in_force,
            approvals: old.approvals,
            daily_limits: old.daily_limits,
            change_times_ms: old.change_times_ms,
        }
    }
}
