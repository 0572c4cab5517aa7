//! Keeps the ledger supplied with the policy that a pending change leads to.

use curlew_crypto::Digest;
use curlew_messages::block::PolicyId;
use curlew_messages::codec;
use curlew_rules::{Policy, PolicyDifference, PolicyPart, SizeClass};

use super::PolicyUpdate;
use crate::session::{RESUBMISSION_INTERVAL_MS, Session};

/// The upload for one run of `policy set`. The ledger drops it with each new version.
pub(crate) struct PolicyUpload {
    update: PolicyUpdate,
    /// The hash of the parts as `update` gives them, without the rows that are kept for removed members.
    pub(crate) input_digest: Digest,
    /// Its parts that have not been in force since the run started.
    remainder: PolicyDifference,
    /// The latest upload, and when to check that the ledger has it.
    latest: Option<(PolicyId, Vec<u8>, u64)>,
}

impl PolicyUpload {
    /// `policy` is the result of `update` at the latest block of `session`.
    pub(crate) fn new(
        session: &Session,
        update: &PolicyUpdate,
        policy: &Policy,
    ) -> anyhow::Result<Self> {
        let current = session.ledger.policy().map(|loaded| &**loaded.compiled.policy());
        let remainder = PolicyDifference::compute(current, policy);
        let mut digests = policy.compute_part_digests();
        if let Some(rows) = &update.limit_rows {
            let limits = Policy::new(policy.member_count(), rows.clone(), [], SizeClass::Two)?;
            digests.insert(PolicyPart::Limits, limits.compute_part_digests()[&PolicyPart::Limits]);
        }
        digests.retain(|&part, _| update.has_part(part));
        let input_digest = codec::hash("approval/policy-input", &digests);
        Ok(Self { update: update.clone(), input_digest, remainder, latest: None })
    }

    /// Returns the policy in force with the remaining parts.
    fn create_policy(&mut self, session: &Session) -> anyhow::Result<Policy> {
        let policy = self.update.apply_to_session(session)?;
        let Some(loaded) = session.ledger.policy() else { return Ok(policy) };
        let current = &**loaded.compiled.policy();
        let difference = PolicyDifference::compute(Some(current), &policy);
        let parts = self.remainder.iter_parts();
        self.remainder =
            parts.filter_map(|(part, _)| Some((part, *difference.get_part(part)?))).collect();
        Ok(self.remainder.merge_policies(&policy, current)?)
    }

    /// Uploads the policy if the ledger lacks it: once for each version, and again only if the ledger needs it.
    pub(crate) async fn poll_upload(&mut self, session: &mut Session) -> anyhow::Result<()> {
        let version = session.ledger.policy().map_or(1, |loaded| loaded.id.version + 1);
        match &mut self.latest {
            Some((id, content, due_ms)) if id.version == version => {
                if session.ledger.now_ms() >= *due_ms {
                    let status = session.ledger.get_status().await;
                    // A firm has one upload, so two of its commands would replace each other's.
                    let lacks_quorum =
                        status.pending_policy_changes.iter().any(|(difference, firms)| {
                            let list_digests = |it: &PolicyDifference| {
                                Vec::from_iter(it.iter_parts().map(|(part, it)| (part, it.digest)))
                            };
                            list_digests(difference) == list_digests(&self.remainder)
                                && firms.len() < session.ledger.network().firm_quorum()
                        });
                    if !lacks_quorum && !status.policy_uploads.contains(&id.digest) {
                        session.upload_policy(*id, content);
                    }
                    *due_ms = session.ledger.now_ms() + RESUBMISSION_INTERVAL_MS;
                }
            }
            _ => {
                let policy = self.create_policy(session)?;
                let (id, content) =
                    (PolicyId { version, digest: policy.digest() }, policy.encode());
                if !session.ledger.get_status().await.policy_uploads.contains(&id.digest) {
                    session.upload_policy(id, &content);
                }
                self.latest =
                    Some((id, content, session.ledger.now_ms() + RESUBMISSION_INTERVAL_MS));
            }
        }
        Ok(())
    }
}
