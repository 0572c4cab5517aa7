//! Changes that take effect when a quorum of firms has approved them.
//!
//! `decisions` counts the approvals. The counting in this file is that of the blocks before protocol version 3.

mod decisions;
mod subjects;
#[path = "../compat/v1/motion.rs"]
pub(super) mod version_1;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use curlew_crypto::Digest;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::{Approval, Decision, Motion};
use curlew_messages::{Network, codec};
use serde::{Deserialize, Serialize};

use super::Context;
use crate::approval_book::ApprovalBook;

/// The most undecided approvals of one firm. A further one replaces its oldest.
const MAX_APPROVAL_COUNT: usize = 16;
/// How long an approval counts, in ledger time.
const APPROVAL_LIFETIME_MS: u64 = 7 * 24 * 3_600_000;
/// The most decisions that the ledger remembers.
const MAX_DECISION_COUNT: usize = 64;

#[derive(Serialize, Deserialize)]
struct PendingApproval {
    motion: Digest,
    height: u64,
    time_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Motions {
    approvals: BTreeMap<FirmId, VecDeque<PendingApproval>>,
    /// For each firm, the greatest height among its expired and replaced approvals.
    void_heights: BTreeMap<FirmId, u64>,
    /// Oldest first.
    pub(super) decisions: VecDeque<Decision>,
    /// The height of the latest decision that is no longer remembered.
    forgotten_height: u64,
    /// The motions of `approvals` and `decisions`, except those that version 1 recorded.
    contents: BTreeMap<Digest, Motion>,
    #[serde(with = "curlew_messages::codec::since_v3")]
    book: ApprovalBook<Motion>,
    /// The roster that `book` was last compared with, or `None` before protocol version 3.
    #[serde(with = "curlew_messages::codec::since_v3")]
    roster_version: Option<u32>,
    /// For each firm, the block up to which its commands have reported every refresh.
    #[serde(with = "curlew_messages::codec::since_v3")]
    confirmation_heights: BTreeMap<FirmId, u64>,
}

impl Motions {
    /// Counts `approval`, and returns whether it completes a quorum.
    pub(super) fn add_approval(&mut self, context: &Context<'_>, approval: &Approval) -> bool {
        let (now, motion) = (context.now, approval.motion.compute_digest());
        self.expire_approvals(now.time_ms);
        let decided = self.decisions.iter().rfind(|decision| decision.motion == motion);
        let min_height = decided.map_or(self.forgotten_height, |decision| decision.height);
        let void_height = self.void_heights.get(&approval.firm);
        let pending = self.approvals.entry(approval.firm).or_default();
        if !(min_height..now.height).contains(&approval.height)
            || void_height.is_some_and(|&height| approval.height <= height)
            || pending.iter().any(|known| known.motion == motion)
        {
            return false;
        }
        pending.push_back(PendingApproval {
            motion,
            height: approval.height,
            time_ms: now.time_ms,
        });
        let approved = self.approvals.values().flatten().map(|approval| approval.motion);
        let known: BTreeSet<_> =
            approved.chain(self.decisions.iter().map(|it| it.motion)).collect();
        self.contents.retain(|digest, _| known.contains(digest));
        self.contents.insert(motion, approval.motion.clone());
        self.list_approvers(context, motion).len() >= context.network.firm_quorum()
    }

    pub(super) fn record_decision(&mut self, decision: Decision) {
        for pending in self.approvals.values_mut() {
            pending.retain(|approval| approval.motion != decision.motion);
        }
        if self.decisions.len() == MAX_DECISION_COUNT {
            self.forgotten_height = self.decisions.pop_front().map_or(0, |oldest| oldest.height);
        }
        self.decisions.push_back(decision);
    }

    /// Returns the approving firms of each undecided motion.
    pub(super) fn list_pending(&self) -> Vec<(Digest, Vec<FirmId>)> {
        let mut firms = BTreeMap::<_, Vec<_>>::new();
        for (&firm, pending) in &self.approvals {
            pending
                .iter()
                .for_each(|approval| firms.entry(approval.motion).or_default().push(firm));
        }
        let revised = self.iter_pending().map(|(motion, firms)| (motion.compute_digest(), firms));
        firms.into_iter().chain(revised).collect()
    }

    /// Returns the shortest wording of each pending change of `book`, with its approvers.
    fn iter_pending(&self) -> impl Iterator<Item = (&Motion, Vec<FirmId>)> {
        self.book.group_pending().into_values().filter_map(|approvers| {
            let (firms, motions): (Vec<_>, Vec<_>) = approvers.into_iter().unzip();
            Some((motions.into_iter().min_by_key(codec::compute_length)?, firms))
        })
    }

    pub(super) fn describe_motions(&self, network: &Network) -> BTreeMap<Digest, String> {
        let pending = self.iter_pending().map(|(motion, _)| (motion.compute_digest(), motion));
        let motions = self.contents.iter().map(|(&digest, motion)| (digest, motion)).chain(pending);
        motions.map(|(digest, motion)| (digest, motion.format_description(network))).collect()
    }

    pub(super) fn list_approvers(&self, context: &Context<'_>, motion: Digest) -> Vec<FirmId> {
        let has_approved = |firm: &FirmId| {
            self.approvals.get(firm).into_iter().flatten().any(|it| it.motion == motion)
        };
        context.network.firms().filter(has_approved).collect()
    }

    fn expire_approvals(&mut self, now_ms: u64) {
        for (&firm, pending) in &mut self.approvals {
            while let Some(oldest) = pending.front()
                && (pending.len() > MAX_APPROVAL_COUNT
                    || now_ms - oldest.time_ms > APPROVAL_LIFETIME_MS)
            {
                let void_height = self.void_heights.entry(firm).or_default();
                *void_height = oldest.height.max(*void_height);
                pending.pop_front();
            }
        }
    }
}
