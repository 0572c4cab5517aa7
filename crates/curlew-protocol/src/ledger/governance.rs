//! Policy versions: uploads, approvals and activation by a quorum of firms.

pub(super) mod version_1;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use curlew_crypto::{Digest, Keystore};
use curlew_rules::{MAX_POLICY_BYTES, Policy};
use serde::{Deserialize, Serialize};

use super::Instant;
use crate::block::PolicyId;
use crate::entry::{EntryBody, POLICY_CHUNK_BYTES, PolicyChunk, PolicyProposal};
use crate::{FirmId, Network, NodeId, codec};

/// Other daily limits give new verdicts on the same totals, and so one more bit about each. They
/// therefore change at most this often within [`DAILY_LIMIT_WINDOW_MS`].
pub const MAX_DAILY_LIMIT_CHANGE_COUNT: usize = 8;
const DAILY_LIMIT_WINDOW_MS: u64 = 24 * 3_600_000;

/// Returns the signed entries by which `firm` approves `policy`, and uploads `content` if given.
pub fn create_policy_entries(
    network: &Network,
    firm: FirmId,
    keystore: &dyn Keystore,
    policy: PolicyId,
    revision: u64,
    content: Option<&[u8]>,
) -> Vec<Vec<u8>> {
    let parts = content.unwrap_or_default().chunks(POLICY_CHUNK_BYTES);
    let chunk_count = parts.len() as u16;
    let chunks = (0..).zip(parts).map(|(index, bytes)| {
        Some(PolicyChunk { index, chunk_count, bytes: Bytes::copy_from_slice(bytes) })
    });
    let sign = |chunk| {
        let proposal = PolicyProposal { firm, revision, policy, chunk };
        codec::encode(&EntryBody::PolicyProposal(proposal).sign(network, keystore))
    };
    [None].into_iter().chain(chunks).map(sign).collect()
}

#[derive(Serialize, Deserialize)]
enum Upload {
    Partial(BTreeMap<u16, Bytes>),
    Valid { content: Bytes, daily_limits: Digest },
    Invalid,
}

/// A firm's latest proposal for the next version.
#[derive(Serialize, Deserialize)]
struct Approval {
    revision: u64,
    policy: PolicyId,
    upload: Upload,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Governance {
    in_force: Option<(PolicyId, Bytes)>,
    approvals: BTreeMap<FirmId, Approval>,
    /// The digest of the daily limits in force.
    daily_limits: Option<Digest>,
    /// The confirmed times of their latest changes, oldest first.
    change_times_ms: VecDeque<u64>,
}

impl Governance {
    pub(super) fn policy(&self) -> Option<(PolicyId, &Bytes)> {
        self.in_force.as_ref().map(|(policy, content)| (*policy, content))
    }

    /// Returns the time from `now` until the daily limits can change again.
    pub(super) fn get_daily_limit_delay_ms(&self, now: Instant) -> u64 {
        let oldest = self.change_times_ms.iter().nth_back(MAX_DAILY_LIMIT_CHANGE_COUNT - 1);
        oldest
            .map_or(0, |time_ms| (time_ms + DAILY_LIMIT_WINDOW_MS).saturating_sub(now.confirmed_ms))
    }

    pub(super) fn apply_proposal(
        &mut self,
        network: &Network,
        now: Instant,
        proposal: PolicyProposal,
    ) {
        let PolicyProposal { firm, revision, policy, chunk } = proposal;
        if policy.version != self.policy().map_or(1, |(current, _)| current.version + 1) {
            return;
        }
        let create_approval = || Approval { revision, policy, upload: Upload::Partial([].into()) };
        let approval = self.approvals.entry(firm).or_insert_with(create_approval);
        if approval.policy == policy {
            approval.revision = approval.revision.max(revision);
        } else if revision > approval.revision {
            *approval = create_approval();
        } else {
            return;
        }
        if let Some(chunk) = chunk {
            approval.add_chunk(network, chunk);
        }
        self.approvals.retain(|&firm, _| network.is_current(NodeId::Operator(firm)));
        let matching = || self.approvals.values().filter(|approval| approval.policy == policy);
        let upload = matching().find_map(|approval| match &approval.upload {
            Upload::Valid { content, daily_limits } => Some((content.clone(), *daily_limits)),
            _ => None,
        });
        if let Some((content, daily_limits)) = upload
            && matching().count() >= network.firm_quorum()
            && self.admit_daily_limits(now, daily_limits)
        {
            self.in_force = Some((policy, content));
            self.approvals.clear();
        }
    }

    /// Puts `daily_limits` in force unless they have changed too often, and returns whether they are.
    fn admit_daily_limits(&mut self, now: Instant, daily_limits: Digest) -> bool {
        if self.daily_limits.is_some_and(|current| current != daily_limits) {
            if self.get_daily_limit_delay_ms(now) > 0 {
                return false;
            }
            if self.change_times_ms.len() == MAX_DAILY_LIMIT_CHANGE_COUNT {
                self.change_times_ms.pop_front();
            }
            self.change_times_ms.push_back(now.confirmed_ms);
        }
        self.daily_limits = Some(daily_limits);
        true
    }
}

impl PolicyChunk {
    pub(crate) fn is_within_limits(&self) -> bool {
        self.index < self.chunk_count
            && usize::from(self.chunk_count) <= MAX_POLICY_BYTES.div_ceil(POLICY_CHUNK_BYTES)
            && self.bytes.len() <= POLICY_CHUNK_BYTES
    }
}

impl Approval {
    fn add_chunk(&mut self, network: &Network, chunk: PolicyChunk) {
        let Upload::Partial(chunks) = &mut self.upload else { return };
        let chunk_count = usize::from(chunk.chunk_count);
        if !chunk.is_within_limits() {
            return;
        }
        chunks.insert(chunk.index, chunk.bytes);
        if chunks.len() < chunk_count {
            return;
        }
        let content = chunks.values().map(Bytes::as_ref).collect::<Vec<_>>().concat();
        let policy = (Policy::compute_digest(&content) == self.policy.digest)
            .then(|| Policy::decode(&content).ok())
            .flatten()
            .filter(|policy| policy.member_count() == network.genesis().members.len());
        self.upload = policy.map_or(Upload::Invalid, |policy| Upload::Valid {
            content: content.into(),
            daily_limits: policy.compute_daily_limits_digest(),
        });
    }
}
