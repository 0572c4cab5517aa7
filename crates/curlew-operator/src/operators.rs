//! The ledger as the operators of one or more firms see it: they approve motions and read its state.

use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use curlew_ledger_client::wait_for_response;
use curlew_messages::firm_counts::check_removal;
use curlew_messages::genesis::{AuditorId, FirmId};
use curlew_messages::maintenance::{ApprovalOutcome, Intent, Motion, Proposal, Status};
use curlew_messages::protocol::ProtocolVersion;
use curlew_messages::roster::RosterError;
use curlew_messages::roster::{self, RosterChange, RosterChanges};
use curlew_messages::{Network, NodeId};
use curlew_node::config::OperatorConfig;

use crate::policy::PolicyUpload;
use crate::session::{ApprovalRun, Session};
use crate::{Cluster, progress};

/// The reason that the ledger refused a motion which a quorum had approved.
#[derive(Debug, thiserror::Error)]
#[error("the ledger refused the motion: {0}")]
pub struct Refusal(String);

/// A late or repeated run of a command whose subject has changed by this height.
#[derive(Debug, thiserror::Error)]
#[error(
    "nothing was approved: this repeats an earlier command, and its subject has changed since; `curlew \
     status` shows the decisions. To propose the change anew, each firm adds `--supersede {0}`"
)]
pub struct SupersededCommand(pub u64);

/// Another decision has changed one of a command's values while it waited for a quorum.
#[derive(Debug, thiserror::Error)]
#[error(
    "the change has passed, but another decision has meanwhile replaced a value that the command names; \
     `curlew status` shows the decisions"
)]
pub struct ConcurrentChange;

/// The ledger's word that all of a proposal is in force.
#[derive(Clone, Copy, Debug)]
pub struct Confirmation {
    /// The identifier of its campaign or its policy version, if any.
    pub result: Option<u64>,
    /// Whether it was in force before this run.
    pub is_unchanged: bool,
    /// The earlier decision on a refresh or a re-audit that the ledger took this run to mean.
    pub decision_height: Option<u64>,
}

impl TryFrom<ApprovalOutcome> for Confirmation {
    type Error = anyhow::Error;

    fn try_from(outcome: ApprovalOutcome) -> anyhow::Result<Self> {
        match outcome {
            ApprovalOutcome::Passed(result) => {
                Ok(Self { result, is_unchanged: false, decision_height: None })
            }
            ApprovalOutcome::Unchanged { result, decision_height } => {
                Ok(Self { result, is_unchanged: true, decision_height })
            }
            ApprovalOutcome::Refused(reason) => Err(Refusal(reason).into()),
            ApprovalOutcome::Superseded(height) => Err(SupersededCommand(height).into()),
            ApprovalOutcome::Voided(height) => bail!(
                "the approval is void: the decision at height {height} changed the same subject meanwhile"
            ),
            ApprovalOutcome::Replaced => {
                bail!(
                    "the approval is void: a later command of the same firm names the same subject"
                )
            }
            ApprovalOutcome::Expired => {
                bail!("the approval is void: it is 7 days old, or its key has left the roster")
            }
            ApprovalOutcome::LimitReached => bail!(
                "nothing was approved: the firm has reached its limit of pending approvals. Repeat the \
                 command when some of those in `curlew status` are decided"
            ),
            ApprovalOutcome::NotInForce | ApprovalOutcome::Pending(_) => {
                bail!("the change is not in force")
            }
        }
    }
}

/// A connection to the ledger with the keys of some firms' operators.
pub struct Operators<C> {
    /// The connection.
    pub session: Session,
    /// The local cluster that the keys came from.
    pub cluster: Option<C>,
    /// The longest wait for the approvals of other firms.
    pub timeout: Duration,
    /// The `superseded_height` of [`Intent::Approve`]. By default it is 0, or the latest block on a local
    /// cluster, where no firm can be late.
    pub superseded_height: Option<u64>,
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
        Ok(Self { session, cluster: None, timeout, superseded_height: None })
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

    /// Approves `motion`, and waits until all of it is in force. Whether it was before is for the ledger
    /// to say. A refusal by the ledger is an error.
    pub async fn approve_motion(&mut self, motion: Motion) -> anyhow::Result<Confirmation> {
        self.approve_proposal(&Proposal::Motion(motion), None).await
    }

    /// Like [`Self::approve_motion`], if the command's `validation` of `motion` passed. Otherwise that
    /// error is the result, unless the ledger finds that it is due to the motion being in force.
    pub async fn approve_validated_motion(
        &mut self,
        motion: Motion,
        validation: anyhow::Result<()>,
    ) -> anyhow::Result<Confirmation> {
        match validation {
            Ok(()) => self.approve_motion(motion).await,
            Err(error) => self.confirm_motion(motion).await?.ok_or(error),
        }
    }

    /// Asks the ledger whether `motion` is in force, without approving it.
    pub async fn confirm_motion(&mut self, motion: Motion) -> anyhow::Result<Option<Confirmation>> {
        let outcome = self.run_proposal(&Proposal::Motion(motion), Intent::Confirm, None).await?;
        Ok(outcome.try_into().ok())
    }

    pub(crate) fn get_superseded_height(&self) -> u64 {
        self.superseded_height.unwrap_or(if self.cluster.is_some() { u64::MAX } else { 0 })
    }

    pub(crate) async fn approve_proposal(
        &mut self,
        proposal: &Proposal,
        upload: Option<PolicyUpload>,
    ) -> anyhow::Result<Confirmation> {
        let superseded_height = self.get_superseded_height();
        self.run_proposal(proposal, Intent::Approve { superseded_height }, upload).await?.try_into()
    }

    /// Submits `proposal` for each firm, and `upload` while it is pending. Returns its final outcome.
    async fn run_proposal(
        &mut self,
        proposal: &Proposal,
        intent: Intent,
        mut upload: Option<PolicyUpload>,
    ) -> anyhow::Result<ApprovalOutcome> {
        let _spinner = progress::create_spinner("waiting for the approvals of a quorum of firms");
        let (Self { session, timeout, .. }, mut run) = (&mut *self, None);
        let input_digest = upload.as_ref().map(|upload| upload.input_digest);
        let wait_for_outcome = async {
            // The first blocks after an upgrade have the previous rules.
            while session.ledger.network().protocol_version() < ProtocolVersion::FIRST_ROLLING
                || session.ledger.network().roster_id() != session.ledger.header().roster
            {
                session.ledger.poll().await;
            }
            let run = run.insert(session.start_run(proposal, intent, input_digest));
            loop {
                match session.poll_run(run).await {
                    // Only some of the firms had seen the last refresh. The others now join the next.
                    Some(ApprovalOutcome::Unchanged { .. }) if run.has_pending_approval() => {
                        *run = session.start_run(proposal, intent, input_digest);
                    }
                    Some(outcome) => return anyhow::Ok(outcome),
                    None => {}
                }
                if let Some(upload) = upload.as_mut().filter(|_| run.is_recorded()) {
                    upload.poll_upload(session).await?;
                }
            }
        };
        let outcome = tokio::time::timeout(*timeout, wait_for_outcome).await;
        let outcome = outcome.map_err(|_| self.describe_timeout(proposal, run))??;
        if let Some(cluster) = &mut self.cluster {
            cluster.wait_for_roster(self.session.ledger.network().roster_id().version).await?;
        }
        Ok(outcome)
    }

    fn describe_timeout(&self, proposal: &Proposal, run: Option<ApprovalRun>) -> anyhow::Error {
        let (timeout, quorum) = (self.timeout, self.network().firm_quorum());
        match proposal {
            _ if !run.is_some_and(|run| run.is_recorded()) => anyhow!(
                "the ledger has not confirmed the approval after {timeout:?}: it needs a quorum of \
                 running ledger nodes. The approval may not count, so repeat the command"
            ),
            Proposal::Motion(motion) => anyhow!(
                "motion {} is undecided after {timeout:?}: it needs the approval of {quorum} firms. The \
                 approvals so far stay on the ledger",
                motion.compute_digest()
            ),
            Proposal::Policy(_) => anyhow!(
                "the policy is not in force after {timeout:?}: it needs the approval of {quorum} firms, \
                 and one complete upload. `curlew status` shows the approvals so far"
            ),
        }
    }

    /// Fails if the roster refuses those of `changes` that it lacks, which the ledger reports only once a
    /// quorum has approved them. On a local cluster that takes no time, so the check is left to the ledger.
    pub fn check_changes(
        &self,
        changes: &[RosterChange],
        check_firm_counts: impl Fn(&Network, &Network) -> Result<(), RosterError>,
    ) -> anyhow::Result<()> {
        if self.cluster.is_none() {
            let mut changes = changes.to_vec();
            changes.retain(|change| !change.is_in_force(self.network()));
            (self.network().apply_changes(&changes))
                .and_then(|next| check_firm_counts(self.network(), &next))
                .context("the ledger would refuse the change")?;
        }
        Ok(())
    }

    /// Fails if `joiner`, whom the command admits, has been admitted and removed already. On a local
    /// cluster, the second run of an interrupted command has to finish regardless.
    pub fn check_joiner(&self, joiner: Option<NodeId>, name: &str) -> anyhow::Result<()> {
        let status = joiner.and_then(|node| self.network().get_status(node));
        match status.filter(|&it| it != roster::Status::Active && self.cluster.is_none()) {
            Some(status) => {
                bail!("{name} is {status}, and the ledger would refuse to admit it again")
            }
            None => Ok(()),
        }
    }

    /// Approves `changes` as one motion.
    pub async fn change_roster(&mut self, changes: Vec<RosterChange>) -> anyhow::Result<()> {
        let validation = self.check_changes(&changes, check_removal);
        let unchanged =
            Vec::from_iter(changes.iter().filter(|it| it.is_in_force(self.network())).cloned());
        let motion = Motion::ChangeRoster(RosterChanges(changes));
        self.approve_validated_motion(motion, validation).await?;
        ensure!(unchanged.iter().all(|it| it.is_in_force(self.network())), ConcurrentChange);
        Ok(())
    }

    /// Waits until the policy in force, if there is one, has the members of the roster. It follows a change
    /// in the next block.
    pub async fn wait_for_member_policy(&mut self) -> anyhow::Result<()> {
        let (timeout, ledger) = (self.timeout, &mut self.session.ledger);
        let wait_for_policy = async {
            while (ledger.policy()).is_some_and(|loaded| {
                loaded.compiled.policy().eligibilities() != ledger.network().list_eligibilities()
            }) {
                ledger.poll().await;
            }
        };
        tokio::time::timeout(timeout, wait_for_policy).await.ok().with_context(|| {
            format!(
                "a change of members has passed, but no policy has it after {timeout:?}: the ledger is \
                 stalled or unreachable"
            )
        })?;
        if let Some(cluster) = &mut self.cluster {
            cluster.wait_for_roster(self.session.ledger.network().roster_id().version).await?;
        }
        Ok(())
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
