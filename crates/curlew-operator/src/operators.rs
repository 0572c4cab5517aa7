//! The ledger as the operators of one or more firms see it: they approve motions and read its state.

use std::time::Duration;

use anyhow::{Context, ensure};
use curlew_ledger_client::wait_for_response;
use curlew_messages::Network;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::{Motion, Status};
use curlew_messages::roster::{RosterChange, RosterChanges};
use curlew_node::config::OperatorConfig;
use curlew_rules::Policy;

use crate::session::Session;
use crate::{Cluster, progress};

/// The reason that the ledger refused a motion which a quorum had approved.
#[derive(Debug, thiserror::Error)]
#[error("the ledger refused the motion: {0}")]
pub struct Refusal(String);

/// A connection to the ledger with the keys of some firms' operators.
pub struct Operators<C> {
    /// The connection.
    pub session: Session,
    /// The local cluster that the keys came from.
    pub cluster: Option<C>,
    /// The longest wait for the approvals of other firms.
    pub timeout: Duration,
}

impl<C: Cluster> Operators<C> {
    /// Connects with `configs`, and follows the ledger to its latest block.
    pub async fn connect(configs: &[OperatorConfig], timeout: Duration) -> anyhow::Result<Self> {
        let _spinner = progress::create_spinner("connecting to the ledger");
        let session = tokio::time::timeout(timeout, Session::connect(configs)).await;
        let session = session.ok().with_context(|| {
            format!(
                "no quorum of ledger nodes confirmed the latest block within {timeout:?}: the ledger \
                 is down, stalled or unreachable, or its roster lacks the operator's key"
            )
        })??;
        Ok(Self { session, cluster: None, timeout })
    }

    /// Connects with the key of every firm of `cluster`.
    pub async fn from_cluster(mut cluster: C, timeout: Duration) -> anyhow::Result<Self> {
        ensure!(
            cluster.has_ledger_quorum()?,
            "too few ledger nodes run; `curlew cluster up` starts them"
        );
        let operators = Self::connect(&cluster.load_operators()?, timeout).await?;
        cluster.wait_for_roster(operators.network().roster_id().version).await?;
        Ok(Self { cluster: Some(cluster), ..operators })
    }

    /// On a local cluster, moves the connection to another key than that of `firm`, which is about
    /// to leave the roster.
    pub async fn avoid_key_of(&mut self, firm: FirmId) -> anyhow::Result<()> {
        if let Some(cluster) = self.cluster.as_ref().filter(|_| self.session.firm() == firm) {
            let mut configs = cluster.load_operators()?;
            configs.rotate_left(1);
            self.session = Self::connect(&configs, self.timeout).await?.session;
        }
        Ok(())
    }

    /// The network at the roster of the latest block.
    pub fn network(&self) -> &Network {
        self.session.ledger.network()
    }

    /// Returns the firm called `name`.
    pub fn find_firm(&self, name: &str) -> anyhow::Result<FirmId> {
        self.network().find_firm(name).with_context(|| format!("the roster has no firm {name:?}"))
    }

    /// Returns the auditor called `name`, retired or not.
    pub fn find_auditor(&self, name: &str) -> anyhow::Result<AuditorId> {
        self.network().find_auditor(name).with_context(|| {
            format!("the roster has no auditor {name:?}; `curlew auditor list` lists them")
        })
    }

    /// Approves `motion` and waits for a quorum. Returns the identifier of the work that it
    /// started, if any. A refusal by the ledger is an error.
    pub async fn approve_motion(&mut self, motion: Motion) -> anyhow::Result<Option<u64>> {
        let (digest, timeout) = (motion.compute_digest(), self.timeout);
        let _spinner = progress::create_spinner("waiting for the approvals of a quorum of firms");
        let decision = tokio::time::timeout(timeout, self.session.approve(&motion)).await;
        let decision = decision.ok().with_context(|| {
            format!(
                "motion {digest} is undecided after {timeout:?}: it needs the approval of {} \
                 firms. The approvals so far stay on the ledger",
                self.network().firm_quorum()
            )
        })?;
        if let Some(cluster) = &mut self.cluster {
            cluster.wait_for_roster(self.session.ledger.network().roster_id().version).await?;
        }
        decision.result.map_err(|reason| Refusal(reason).into())
    }

    /// Approves `policy`, and returns its version when it is in force.
    pub async fn approve_policy(&mut self, policy: &Policy) -> anyhow::Result<u64> {
        let _spinner = progress::create_spinner("waiting for the policy to come into force");
        let timeout = self.timeout;
        let version = tokio::time::timeout(timeout, self.session.set_policy(policy)).await;
        version.ok().with_context(|| {
            format!(
                "policy {} is not in force after {timeout:?}: it needs a running ledger and the \
                 approval of over two thirds of the firms. `curlew status` shows the approvals so far",
                policy.digest()
            )
        })?
    }

    /// Fails if the roster refuses `changes`, which the ledger reports only once a quorum has
    /// approved them. On a local cluster that takes no time, so the check is left to the ledger.
    pub fn check_changes(&self, changes: &[RosterChange]) -> anyhow::Result<()> {
        if self.cluster.is_none() {
            self.network().apply_changes(changes).context("the ledger would refuse the change")?;
        }
        Ok(())
    }

    /// Approves `changes` as one motion.
    pub async fn change_roster(&mut self, changes: Vec<RosterChange>) -> anyhow::Result<()> {
        self.check_changes(&changes)?;
        let known_count = self.network().roster_changes().len();
        let outcome =
            self.approve_motion(Motion::ChangeRoster(RosterChanges(changes.clone()))).await;
        // The approvals of an interrupted run may have passed the motion just before these did.
        let applied = &self.network().roster_changes()[known_count..];
        match outcome {
            Err(_) if changes.iter().all(|change| applied.contains(change)) => Ok(()),
            outcome => outcome.map(drop),
        }
    }

    /// Whether `command` may have made its change before this run: through the approvals of other
    /// firms, or on a local cluster through an interrupted run.
    pub fn may_be_repeating(&self, command: &str) -> anyhow::Result<bool> {
        self.cluster.as_ref().map_or(Ok(true), |cluster| cluster.has_operation(command))
    }

    /// Returns a ledger node's summary of its state.
    pub async fn get_status(&mut self) -> anyhow::Result<Status> {
        wait_for_response(self.session.ledger.get_status()).await
    }
}
