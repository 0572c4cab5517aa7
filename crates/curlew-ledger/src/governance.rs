//! Policy versions: uploads, approvals and activation by a quorum of firms.
//!
//! A firm approves the parts that differ from the policy in force. A
//! version comes into force when a quorum has approved its difference and one firm has uploaded it
//! whole, so the archive holds its content. After a change of members, the ledger derives the next
//! version from the one in force and the roster.

mod approvals;
mod changes;
#[path = "compat/v1/governance.rs"]
pub(crate) mod version_1;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use curlew_crypto::{Digest, Keystore};
use curlew_messages::block::PolicyId;
use curlew_messages::entry::{EntryBody, POLICY_CHUNK_BYTES, PolicyChunk, PolicyProposal};
use curlew_messages::genesis::FirmId;
use curlew_messages::{Network, NodeId, codec};
use curlew_rules::{Policy, PolicyDifference, PolicyPart};
use serde::{Deserialize, Serialize};

use self::approvals::Approvals;
use self::changes::Changes;
pub(crate) use self::changes::RuleVersions;
use crate::Instant;

/// Other daily limits give new verdicts on the same totals, and so one more bit about each. They
/// therefore change at most this often within [`DAILY_LIMIT_WINDOW_MS`].
pub const MAX_DAILY_LIMIT_CHANGE_COUNT: usize = 8;
const DAILY_LIMIT_WINDOW_MS: u64 = curlew_timers::DAY_MS;

/// Returns the signed entries by which `firm` uploads the `content` of `policy` after the block at `height`.
pub fn create_upload_entries(
    network: &Network,
    firm: FirmId,
    keystore: &dyn Keystore,
    policy: PolicyId,
    height: u64,
    content: &[u8],
) -> Vec<Vec<u8>> {
    let parts = content.chunks(POLICY_CHUNK_BYTES);
    let chunk_count = parts.len() as u16;
    let chunks = (0..).zip(parts).map(|(index, bytes)| {
        Some(PolicyChunk { index, chunk_count, bytes: Bytes::copy_from_slice(bytes) })
    });
    let sign = |chunk| {
        let proposal = PolicyProposal { firm, revision: height, policy, chunk };
        codec::encode(&EntryBody::PolicyProposal(proposal).sign(network, keystore))
    };
    chunks.map(sign).collect()
}

#[derive(Serialize, Deserialize)]
enum Upload {
    Partial(BTreeMap<u16, Bytes>),
    Valid { content: Bytes, daily_limits: Digest, difference: PolicyDifference },
    Invalid,
}

/// A firm's latest proposal for the next version.
#[derive(Serialize, Deserialize)]
struct Proposal {
    revision: u64,
    policy: PolicyId,
    upload: Upload,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Governance {
    in_force: Option<(PolicyId, Bytes)>,
    proposals: BTreeMap<FirmId, Proposal>,
    /// Only before protocol version 3.
    approvals: Approvals,
    /// The digest of the daily limits in force.
    daily_limits: Option<Digest>,
    /// The confirmed times of their latest changes, oldest first.
    change_times_ms: VecDeque<u64>,
    /// Whether the last block added or removed a member.
    pub(crate) has_outdated_members: bool,
    #[serde(with = "curlew_messages::codec::since_v3")]
    changes: Changes,
    /// The versions that the block in execution has put in force, with their approvers.
    #[serde(skip)]
    pub(crate) adoptions: Vec<(PolicyId, Vec<FirmId>)>,
}

impl Governance {
    pub(crate) fn policy(&self) -> Option<(PolicyId, &Bytes)> {
        self.in_force.as_ref().map(|(policy, content)| (*policy, content))
    }

    pub(crate) fn daily_limits(&self) -> Option<Digest> {
        self.daily_limits
    }

    /// Gives the policy the members of `network`. It runs at the start of a block, so every transaction
    /// is ordered under a policy that agrees with the roster.
    pub(crate) fn update_members(&mut self, network: &Network, now: Instant) {
        if !std::mem::take(&mut self.has_outdated_members) {
            return;
        }
        // Their uploads have the previous members. The approvals cover only the changed parts, and stay.
        self.proposals.clear();
        let Some((id, content)) = &self.in_force else { return };
        let previous = Policy::decode(content).expect("the policy in force is valid");
        let policy = (previous.replace_members(&network.list_eligibilities()))
            .expect("the roster has every member that a limit row names");
        let id = PolicyId { version: id.version + 1, digest: policy.digest() };
        self.in_force = Some((id, policy.encode().into()));
        self.adoptions.push((id, Vec::new()));
        // No limit between two earlier members changes, so this reveals nothing about a total.
        self.daily_limits = Some(policy.compute_daily_limits_digest());
        self.approvals.carry_over(&PolicyDifference::default(), now.confirmed_ms);
        self.changes.keep_leavers_rows(&policy, id.version, network.protocol());
        let count_leavers =
            |it: &Policy| it.eligibilities().iter().filter(|it| it.is_removed).count();
        if network.protocol().has_approval_requests
            && count_leavers(&policy) > count_leavers(&previous)
        {
            // The same file now gives limits with the leaver's rows, and so another digest.
            self.changes.unrecorded_parts.insert(PolicyPart::Limits, (id.version - 1, now));
        }
    }

    /// Returns the time from `now` until the daily limits can change again.
    pub(crate) fn get_daily_limit_delay_ms(&self, now: Instant) -> u64 {
        let oldest = self.change_times_ms.iter().nth_back(MAX_DAILY_LIMIT_CHANGE_COUNT - 1);
        oldest
            .map_or(0, |time_ms| (time_ms + DAILY_LIMIT_WINDOW_MS).saturating_sub(now.confirmed_ms))
    }

    /// Returns the approving firms of each change that is not in force.
    pub(crate) fn list_pending(
        &self,
        network: &Network,
        now: Instant,
    ) -> Vec<(PolicyDifference, Vec<FirmId>)> {
        let groups = self.approvals.group_by_change(network, now.confirmed_ms);
        let earlier = groups.into_iter().map(|(difference, firms)| (difference.clone(), firms));
        earlier.chain(self.changes.list_pending()).collect()
    }

    pub(crate) fn apply_proposal(
        &mut self,
        network: &Network,
        now: Instant,
        proposal: PolicyProposal,
    ) {
        if proposal.policy.version != self.policy().map_or(1, |(current, _)| current.version + 1) {
            return;
        }
        if network.protocol().has_approval_requests {
            return self.apply_upload(network, now, proposal);
        }
        let PolicyProposal { firm, revision, policy, chunk } = proposal;
        let create_proposal = || Proposal { revision, policy, upload: Upload::Partial([].into()) };
        let is_uploaded = self.find_upload(policy).is_some();
        let proposal = self.proposals.entry(firm).or_insert_with(create_proposal);
        if proposal.policy == policy {
            proposal.revision = proposal.revision.max(revision);
        } else if revision > proposal.revision {
            *proposal = create_proposal();
        } else {
            return;
        }
        if let Some(chunk) = chunk.filter(|_| !is_uploaded) {
            proposal.add_chunk(network, self.in_force.as_ref(), chunk);
        }
        self.proposals.retain(|&firm, _| network.is_current(NodeId::Operator(firm)));
        let Some((content, daily_limits, difference)) = self.find_upload(policy) else { return };
        for (&firm, proposal) in self.proposals.iter().filter(|(_, it)| it.policy == policy) {
            self.approvals.add_approval(firm, proposal.revision, &difference);
        }
        let quorum = self.list_pending(network, now).into_iter().find(|(approved, firms)| {
            *approved == difference && firms.len() >= network.firm_quorum()
        });
        if let Some((_, approvers)) = quorum
            && self.admit_daily_limits(now, daily_limits)
        {
            self.adoptions.push((policy, approvers));
            self.in_force = Some((policy, content));
            self.proposals.clear();
            self.approvals.carry_over(&difference, now.confirmed_ms);
        }
    }

    /// Returns the fields of any firm's valid upload of `policy`.
    fn find_upload(&self, policy: PolicyId) -> Option<(Bytes, Digest, PolicyDifference)> {
        self.proposals.values().find_map(|proposal| match &proposal.upload {
            Upload::Valid { content, daily_limits, difference } if proposal.policy == policy => {
                Some((content.clone(), *daily_limits, difference.clone()))
            }
            _ => None,
        })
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

fn compute_difference(in_force: Option<&(PolicyId, Bytes)>, next: &Policy) -> PolicyDifference {
    let previous = in_force.and_then(|(_, content)| Policy::decode(content).ok());
    PolicyDifference::compute(previous.as_ref(), next)
}

impl Proposal {
    fn add_chunk(
        &mut self,
        network: &Network,
        in_force: Option<&(PolicyId, Bytes)>,
        chunk: PolicyChunk,
    ) {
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
            // No approval covers the encoding version, and an old one would disable variant keys.
            .filter(Policy::has_current_encoding)
            .filter(|policy| policy.eligibilities() == network.list_eligibilities());
        self.upload = policy.map_or(Upload::Invalid, |policy| Upload::Valid {
            content: content.into(),
            daily_limits: policy.compute_daily_limits_digest(),
            difference: compute_difference(in_force, &policy),
        });
    }
}
