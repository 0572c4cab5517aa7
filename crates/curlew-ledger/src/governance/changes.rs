//! Policy changes under protocol version 3 or later, in which approvals name parts and uploads approve nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_crypto::Digest;
use curlew_messages::ProtocolConfig;
use curlew_messages::entry::PolicyProposal;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::{
    ApprovalOutcome, ApprovalReceipt, ApprovalRequest, UnrecordedPart,
};
use curlew_messages::{Network, NodeId};
use curlew_rules::{PartDifference, Policy, PolicyDifference, PolicyPart, ReauditRule, SizeClass};
use serde::{Deserialize, Serialize};

use super::{Governance, Proposal, Upload};
use crate::Instant;
use crate::approval_book::{ApprovalBook, Change, REPETITION_PERIOD_MS, Record, Subject, Values};

/// The policy version in which the parts that each rule reads last changed.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct RuleVersions {
    limits: u64,
    sanctions: u64,
}

impl RuleVersions {
    pub(crate) fn get_version(&self, rule: ReauditRule) -> u64 {
        match rule {
            ReauditRule::CounterpartyLimit => self.limits,
            ReauditRule::Sanctions => self.sanctions,
        }
    }
}

/// What is kept of an uploaded part while it is pending. An upload itself ends with the next version.
#[derive(Serialize, Deserialize)]
struct PendingPart {
    difference: PartDifference,
    /// For the limits, an encoded policy that has only their rows.
    limits: Option<Bytes>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Changes {
    book: ApprovalBook<()>,
    /// The parts in force. It is empty until the first block under protocol version 3 or later.
    part_digests: BTreeMap<PolicyPart, Digest>,
    has_current_encoding: bool,
    rule_versions: RuleVersions,
    pending_parts: BTreeMap<(PolicyPart, Digest), PendingPart>,
    /// The last version and the time of each [`UnrecordedPart`].
    pub(super) unrecorded_parts: BTreeMap<PolicyPart, (u64, Instant)>,
}

impl Changes {
    /// Returns those of `parts` that are not in force.
    fn list_changed(&self, parts: impl Iterator<Item = (PolicyPart, Digest)>) -> Values {
        let changed = parts.filter(|(part, digest)| self.part_digests.get(part) != Some(digest));
        let mut values =
            Values::from_iter(changed.map(|(part, it)| (Subject::PolicyPart(part), it)));
        if values.is_empty() && !self.has_current_encoding {
            values.insert(Subject::PolicyEncoding, Digest([0; 32]));
        }
        values
    }

    fn list_uploaded(&self, difference: &PolicyDifference) -> Values {
        self.list_changed(difference.iter_parts().map(|(part, it)| (part, it.digest)))
    }

    /// Returns the pending changes that have been uploaded, with their approvers.
    pub(super) fn list_pending(&self) -> impl Iterator<Item = (PolicyDifference, Vec<FirmId>)> {
        self.book.group_pending().into_iter().filter_map(|(values, approvers)| {
            let parts = PolicyPart::ALL.into_iter().filter_map(|part| {
                let pending =
                    self.pending_parts.get(&(part, *values.get(&Subject::PolicyPart(part))?));
                Some(pending.map(|it| (part, it.difference)))
            });
            Some((parts.collect::<Option<_>>()?, approvers.iter().map(|&(firm, _)| firm).collect()))
        })
    }

    /// Adds the rows of removed members in `policy`, which is in force as `version`, to pending limits.
    /// The commands of the remaining firms add them too.
    pub(super) fn keep_leavers_rows(
        &mut self,
        policy: &Policy,
        version: u64,
        protocol: &ProtocolConfig,
    ) {
        let list_rows = match protocol.replaces_leavers_pair_rows {
            true => Policy::list_leavers_rows,
            false => Policy::list_leavers_rows_of_other_scopes,
        };
        let mut digests = BTreeMap::new();
        for ((part, digest), pending) in std::mem::take(&mut self.pending_parts) {
            let extended = pending.limits.as_ref().and_then(|content| {
                let limits = Policy::decode(content).ok()?;
                let rows = [limits.limit_rows(), &list_rows(policy, limits.limit_rows())];
                Policy::new(policy.member_count(), rows.concat(), [], SizeClass::Two).ok()
            });
            let Some(extended) = extended else {
                self.pending_parts.insert((part, digest), pending);
                continue;
            };
            let difference =
                PolicyDifference::compute(Some(policy), &extended).get_part(part).copied();
            digests.insert(digest, difference.map(|it| it.digest));
            self.pending_parts.extend(difference.map(|difference| {
                let limits = Some(extended.encode().into());
                ((part, difference.digest), PendingPart { difference, limits })
            }));
        }
        let subject = Subject::PolicyPart(PolicyPart::Limits);
        self.book.update_pending(Some(version), |values, ()| {
            if let Some(digest) = values.remove(&subject) {
                let next = digests.get(&digest).copied().unwrap_or(Some(digest));
                values.extend(next.map(|digest| (subject, digest)));
            }
        });
    }
}

impl Governance {
    pub(crate) fn rule_versions(&self) -> RuleVersions {
        self.changes.rule_versions
    }

    pub(crate) fn take_receipts(&mut self) -> Vec<ApprovalReceipt> {
        self.changes.book.take_receipts()
    }

    /// Applies the effects of time and of the roster, before the entries of a block.
    pub(crate) fn advance(&mut self, network: &Network, now: Instant) {
        if self.changes.part_digests.is_empty() {
            self.start_revised_rules(network, now);
        }
        self.changes.book.remove_expired(network, now);
        self.proposals.retain(|&firm, _| network.is_current(NodeId::Operator(firm)));
        self.adopt_policy(network, now);
    }

    /// The approvals of the earlier rules are void, since those rules kept the ones that a firm had
    /// corrected, and those of rotated keys.
    fn start_revised_rules(&mut self, network: &Network, now: Instant) {
        (self.approvals, self.proposals) = Default::default();
        let version = self.policy().map_or(0, |(id, _)| id.version);
        let policy = match self.policy() {
            Some((_, content)) => Policy::decode(content),
            None => Policy::new(network.member_count(), [], [], SizeClass::Two),
        };
        let policy = policy.expect("the policy in force and the empty one are valid");
        self.changes.part_digests = policy.compute_part_digests();
        self.changes.has_current_encoding = version > 0 && policy.has_current_encoding();
        self.changes.rule_versions = RuleVersions { limits: version, sanctions: version };
        if version > 0 {
            self.changes.unrecorded_parts = PolicyPart::ALL.map(|it| (it, (version, now))).into();
        }
    }

    pub(crate) fn list_unrecorded_parts(&self, now: Instant) -> Vec<UnrecordedPart> {
        let parts = self.changes.unrecorded_parts.iter();
        parts
            .filter(|(_, (_, at))| now.confirmed_ms - at.confirmed_ms <= REPETITION_PERIOD_MS)
            .map(|(&part, &(last_version, at))| UnrecordedPart {
                part,
                last_version,
                height: at.height,
            })
            .collect()
    }

    /// Applies a `request` whose proposal is `parts`.
    pub(crate) fn apply_request(
        &mut self,
        network: &Network,
        now: Instant,
        request: &ApprovalRequest,
        parts: &[(PolicyPart, Digest)],
    ) {
        let Some(key) = network.get_public_key(NodeId::Operator(request.firm)) else { return };
        let changed = self.changes.list_changed(parts.iter().copied());
        let named = parts.iter().map(|&(part, digest)| (Subject::PolicyPart(part), digest));
        let result = self.policy().map(|(id, _)| id.version);
        let change = Change {
            named: named.chain(changed.clone()).collect(),
            changed,
            content: (),
            unchanged_outcome: ApprovalOutcome::Unchanged { result, decision_height: None },
        };
        self.changes.book.add_request(now, key, request, change);
        self.adopt_policy(network, now);
    }

    /// Adds a chunk to the firm's upload. Its `revision` is a block height, so no clock orders uploads.
    pub(super) fn apply_upload(&mut self, network: &Network, now: Instant, upload: PolicyProposal) {
        let PolicyProposal { firm, revision, policy, chunk: Some(chunk) } = upload else { return };
        if revision >= now.height || self.find_upload(policy).is_some() {
            return;
        }
        let create_proposal = || Proposal { revision, policy, upload: Upload::Partial([].into()) };
        let proposal = self.proposals.entry(firm).or_insert_with(create_proposal);
        if proposal.policy != policy {
            if revision < proposal.revision {
                return;
            }
            *proposal = create_proposal();
        }
        proposal.revision = proposal.revision.max(revision);
        proposal.add_chunk(network, self.in_force.as_ref(), chunk);
        self.adopt_policy(network, now);
    }

    /// Puts an upload in force if a quorum has approved exactly its changed parts.
    fn adopt_policy(&mut self, network: &Network, now: Instant) {
        self.record_pending_parts(network);
        let groups = self.changes.book.group_pending();
        let candidates = Vec::from_iter(self.proposals.values().filter_map(|proposal| {
            let Upload::Valid { content, daily_limits, difference } = &proposal.upload else {
                return None;
            };
            let changed = self.changes.list_uploaded(difference);
            let approvers = groups.get(&changed).filter(|it| it.len() >= network.firm_quorum())?;
            let firms = Vec::from_iter(approvers.iter().map(|&(firm, _)| firm));
            Some((proposal.policy, content.clone(), *daily_limits, changed, firms))
        }));
        let mut candidates = candidates.into_iter();
        let admitted = candidates.find(|&(_, _, limits, ..)| self.admit_daily_limits(now, limits));
        let Some((policy, content, _, changed, firms)) = admitted else { return };
        self.adoptions.push((policy, firms));
        self.in_force = Some((policy, content));
        self.proposals.clear();
        let Changes { book, part_digests, has_current_encoding, rule_versions, .. } =
            &mut self.changes;
        for part in PolicyPart::ALL {
            let digest = changed.get(&Subject::PolicyPart(part));
            part_digests.extend(digest.map(|&digest| (part, digest)));
            match part {
                _ if digest.is_none() && *has_current_encoding => {}
                PolicyPart::Limits => rule_versions.limits = policy.version,
                PolicyPart::SanctionsList | PolicyPart::Exemptions => {
                    rule_versions.sanctions = policy.version;
                }
                PolicyPart::MinimumSizeClass => {}
            }
        }
        *has_current_encoding = true;
        book.record_decision(Record { changed, decided_at: now, result: Ok(Some(policy.version)) });
    }

    /// Makes `pending_parts` those parts of pending approvals that are or were in a valid upload.
    fn record_pending_parts(&mut self, network: &Network) {
        let Changes { book, pending_parts, .. } = &mut self.changes;
        let groups = book.group_pending();
        let is_pending = |&(part, digest): &(PolicyPart, Digest)| {
            groups.keys().any(|values| values.get(&Subject::PolicyPart(part)) == Some(&digest))
        };
        pending_parts.retain(|key, _| is_pending(key));
        for proposal in self.proposals.values() {
            let Upload::Valid { content, difference, .. } = &proposal.upload else { continue };
            let encode_limits = || {
                let rows = Policy::decode(content).ok()?.limit_rows().to_vec();
                let limits = Policy::new(network.member_count(), rows, [], SizeClass::Two);
                Some(limits.ok()?.encode().into())
            };
            for (part, &difference) in difference.iter_parts() {
                if is_pending(&(part, difference.digest)) {
                    pending_parts.entry((part, difference.digest)).or_insert_with(|| {
                        let limits = (part == PolicyPart::Limits).then(encode_limits).flatten();
                        PendingPart { difference, limits }
                    });
                }
            }
        }
    }

    /// Returns the digests of the complete uploads for the next version.
    pub(crate) fn list_uploads(&self) -> Vec<Digest> {
        let is_valid = |proposal: &&Proposal| matches!(proposal.upload, Upload::Valid { .. });
        self.proposals.values().filter(is_valid).map(|it| it.policy.digest).collect()
    }
}
