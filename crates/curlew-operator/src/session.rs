//! The changes that firms approve with their operator keys.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, bail};
use curlew_crypto::{Digest, Keystore, SoftwareKeystore};
use curlew_ledger::create_policy_entries;
use curlew_ledger_client::LedgerSession;
use curlew_messages::block::{BlockResult, PolicyId};
use curlew_messages::entry::EntryBody;
use curlew_messages::genesis::FirmId;
use curlew_messages::maintenance::{Approval, Decision, MaintenanceEvent, Motion};
use curlew_messages::{NodeId, codec};
use curlew_node::config::OperatorConfig;
use curlew_node::membership::{load_network, store_ledger_nodes};
use curlew_rules::{Policy, PolicyDifference};

/// How often approvals and uploads are repeated until they take effect.
const RESUBMISSION_INTERVAL_MS: u64 = 5000;
/// How long after its end a refresh is the one that a firm outside its quorum means.
const LATE_REFRESH_PERIOD_MS: u64 = 24 * 3_600_000;

/// A session with the operator keys of one or more firms.
///
/// A change waits until a quorum of firms has approved the same one, here or elsewhere, so callers
/// set a timeout. The approvals stay on the ledger if the future is dropped.
pub struct Session {
    /// The connection, for queries.
    pub ledger: LedgerSession,
    approvers: Vec<(FirmId, Arc<dyn Keystore>)>,
}

impl Session {
    /// Loads the keys of `operators`, connects with the first, and follows the ledger to its latest
    /// block. The keys are looked up in that block's roster, so they may have been rotated.
    pub async fn connect(operators: &[OperatorConfig]) -> anyhow::Result<Self> {
        Self::connect_with_timeout(operators, Duration::MAX).await
    }

    /// Like [`Self::connect`], with the `timeout` of [`LedgerSession::try_synchronize`].
    pub(crate) async fn connect_with_timeout(
        operators: &[OperatorConfig],
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let first = operators.first().context("no operator configuration was given")?;
        let network = Arc::new(load_network(&first.genesis_file)?);
        let open_keystore = |config: &OperatorConfig| {
            let keystore = SoftwareKeystore::open(&config.key_file)?;
            match network.find_node(keystore.public_key()) {
                None | Some(NodeId::Operator(_)) => Ok(Arc::new(keystore) as Arc<dyn Keystore>),
                Some(node) => bail!(
                    "key_file holds the key of {}, expected a firm's operator",
                    network.get_name(node)
                ),
            }
        };
        let keystores = operators.iter().map(open_keystore).collect::<Result<Vec<_>, _>>()?;
        let mut ledger = LedgerSession::connect(network.clone(), keystores[0].clone(), 0).await?;
        ledger.try_synchronize(timeout).await;
        store_ledger_nodes(ledger.network(), &network, &first.genesis_file);
        let mut approvers = Vec::new();
        for (keystore, config) in keystores.into_iter().zip(operators) {
            let Some(NodeId::Operator(firm)) = ledger.network().find_node(keystore.public_key())
            else {
                bail!("the key in {} is no firm's operator key", config.key_file.display());
            };
            approvers.push((firm, keystore));
        }
        Ok(Self { ledger, approvers })
    }

    /// The firm whose key the connection uses.
    pub fn firm(&self) -> FirmId {
        self.approvers[0].0
    }

    /// Approves `motion` for each firm, and returns the ledger's decision once the session has
    /// reached its block.
    pub async fn approve(&mut self, motion: &Motion) -> Decision {
        let (height, digest) = (self.ledger.synchronize().await, motion.compute_digest());
        let sign = |(firm, keystore): &(FirmId, Arc<dyn Keystore>)| {
            let approval =
                EntryBody::Approval(Approval { firm: *firm, height, motion: motion.clone() });
            codec::encode(&approval.sign(self.ledger.network(), &**keystore))
        };
        let entries: Vec<_> = self.approvers.iter().map(sign).collect();
        let (mut searched_height, mut due_ms) = (height, 0);
        loop {
            if self.ledger.now_ms() >= due_ms {
                due_ms = self.ledger.now_ms() + RESUBMISSION_INTERVAL_MS;
                entries.iter().for_each(|entry| self.ledger.resubmit_entry(entry));
            }
            self.ledger.poll().await;
            for block in self.ledger.get_maintenance_blocks(searched_height).await {
                searched_height = block.result.header.height;
                if let Some(decision) = find_decision(&block.result, digest) {
                    while self.ledger.header().height < decision.height {
                        self.ledger.poll().await;
                    }
                    return decision.clone();
                }
            }
        }
    }

    /// Returns the latest of the ledger's recent decisions on `motion`, if it passed. A ledger node's
    /// status only locates the decision, which is then read from its certified block.
    pub async fn find_passed(&mut self, motion: &Motion) -> Option<Decision> {
        let (status, digest) = (self.ledger.get_status().await, motion.compute_digest());
        let hint = status.decisions.iter().rfind(|decision| decision.motion == digest)?;
        let blocks = self.ledger.get_maintenance_blocks(hint.height.saturating_sub(1)).await;
        let mut decisions = blocks.iter().filter_map(|block| find_decision(&block.result, digest));
        decisions.rfind(|decision| decision.result.is_ok()).cloned()
    }

    /// Returns the campaign of a recent refresh that passed without this session's firms, unless a
    /// firm has since proposed the next one. A late approval would count toward that next one.
    pub async fn find_missed_refresh(&mut self) -> Option<u64> {
        let decision = self.find_passed(&Motion::Refresh).await?;
        let (status, id) = (self.ledger.get_status().await, decision.result.ok()??);
        let campaign = status.campaigns.iter().find(|campaign| campaign.id.0 == id)?;
        let is_recent = (campaign.end_time_ms)
            .is_none_or(|end_ms| status.time_ms.saturating_sub(end_ms) < LATE_REFRESH_PERIOD_MS);
        let has_approved = self.approvers.iter().any(|(firm, _)| decision.firms.contains(firm));
        let is_proposed = status.pending_motions.iter().any(|(it, _)| *it == decision.motion);
        (is_recent && !has_approved && !is_proposed).then_some(id)
    }

    /// Uploads `policy`, approves it as the next version for each firm, and returns its version once
    /// it is in force. A policy that is in force already keeps its version. It gets the roster's members.
    ///
    /// If another version comes into force meanwhile, only the parts that `policy` changed are proposed
    /// on top of it. It is an error if that version gave one of them another content.
    pub async fn set_policy(&mut self, policy: &Policy) -> anyhow::Result<u64> {
        let revision = SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64;
        // The version that was proposed last, and when to repeat the proposal.
        let mut proposal = (0, 0);
        let mut base = self.ledger.policy().map(|loaded| loaded.compiled.policy().clone());
        let mut policy = Cow::Borrowed(policy);
        loop {
            self.ledger.poll().await;
            self.ledger.synchronize().await;
            if let Some(loaded) = self.ledger.policy()
                && loaded.id.digest != policy.digest()
                && base.as_ref().is_none_or(|base| base.digest() != loaded.id.digest)
            {
                let current = loaded.compiled.policy();
                let [own, applied] = [&*policy, current]
                    .map(|next| PolicyDifference::compute(base.as_deref(), next));
                let remainder = own.subtract_applied(&applied).with_context(|| {
                    format!(
                        "the approval is void: policy version {} changed the same part meanwhile ({applied})",
                        loaded.id.version
                    )
                })?;
                policy = Cow::Owned(remainder.merge_policies(&policy, current)?);
                base = Some(current.clone());
            }
            let eligibilities = self.ledger.network().list_eligibilities();
            if policy.eligibilities() != eligibilities {
                policy = Cow::Owned(policy.replace_members(&eligibilities)?);
            }
            let (in_force, now_ms) =
                (self.ledger.policy().map(|loaded| loaded.id), self.ledger.now_ms());
            if let Some(in_force) = in_force.filter(|id| id.digest == policy.digest()) {
                return Ok(in_force.version);
            }
            let version = in_force.map_or(1, |id| id.version + 1);
            if proposal.0 != version || now_ms >= proposal.1 {
                proposal = (version, now_ms + RESUBMISSION_INTERVAL_MS);
                let id = PolicyId { version, digest: policy.digest() };
                let (network, mut content) = (self.ledger.network().clone(), Some(policy.encode()));
                for (firm, keystore) in &self.approvers {
                    let upload = content.take();
                    for entry in create_policy_entries(
                        &network,
                        *firm,
                        &**keystore,
                        id,
                        revision,
                        upload.as_deref(),
                    ) {
                        self.ledger.submit_entry(&entry);
                    }
                }
            }
        }
    }
}

fn find_decision(result: &BlockResult, motion: Digest) -> Option<&Decision> {
    result.list_maintenance_events().find_map(|event| match event {
        MaintenanceEvent::Decided(decision) if decision.motion == motion => Some(decision),
        _ => None,
    })
}
