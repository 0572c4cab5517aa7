//! The policy and its approvals in a version 1 snapshot.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::block::PolicyId;
use curlew_messages::genesis::FirmId;
use curlew_rules::Policy;
use serde::Deserialize;

use super::{Approvals, compute_difference};

#[derive(Deserialize)]
#[expect(dead_code, reason = "the fields are part of the format")]
enum Upload {
    Partial(BTreeMap<u16, Bytes>),
    Valid { content: Bytes, daily_limits: Digest },
    Invalid,
}

#[derive(Deserialize)]
struct Approval {
    revision: u64,
    policy: PolicyId,
    upload: Upload,
}

#[derive(Deserialize)]
pub(crate) struct Governance {
    in_force: Option<(PolicyId, Bytes)>,
    approvals: BTreeMap<FirmId, Approval>,
    daily_limits: Option<Digest>,
    change_times_ms: VecDeque<u64>,
}

impl From<Governance> for super::Governance {
    /// Keeps the approvals. The uploads have encoding version 1, so the next approver's replaces them.
    fn from(old: Governance) -> Self {
        let mut approvals = Approvals::default();
        for uploader in old.approvals.values() {
            let Upload::Valid { content, .. } = &uploader.upload else { continue };
            let Ok(policy) = Policy::decode(content) else { continue };
            let difference = compute_difference(old.in_force.as_ref(), &policy);
            for (&firm, approval) in
                old.approvals.iter().filter(|(_, it)| it.policy == uploader.policy)
            {
                approvals.add_approval(firm, approval.revision, &difference);
            }
        }
        Self {
            in_force: old.in_force,
            proposals: BTreeMap::new(),
            approvals,
            daily_limits: old.daily_limits,
            change_times_ms: old.change_times_ms,
            has_outdated_members: false,
            changes: Default::default(),
            adoptions: Vec::new(),
        }
    }
}
