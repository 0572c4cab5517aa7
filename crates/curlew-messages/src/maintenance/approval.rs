//! A firm's approval of a motion or of a policy change, and the ledger's receipts for it.

use curlew_crypto::Digest;
use curlew_crypto::bounded::deserialize_bounded;
use curlew_rules::PolicyPart;
use serde::{Deserialize, Serialize};

use super::{Approval, Motion};
use crate::FirmId;

/// What a firm asks for, including the values that are in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proposal {
    /// A motion.
    Motion(Motion),
    /// Parts of the policy, with the digests of their content. The content is uploaded separately.
    Policy(
        #[serde(deserialize_with = "deserialize_bounded::<{ PolicyPart::ALL.len() }, _, _>")]
        Vec<(PolicyPart, Digest)>,
    ),
}

/// What the ledger does with a proposal that is not in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Intent {
    /// Counts the approval, unless it repeats a command from after `superseded_height`.
    Approve {
        /// The decisions and commands up to this block are known to the firm, and are not what it means.
        superseded_height: u64,
    },
    /// Answers [`ApprovalOutcome::NotInForce`]. For a refresh, it also records that the firm has seen
    /// the latest one, so that its next approval is for a new one.
    Confirm,
}

/// One run of a firm's command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovalRequest {
    /// The firm.
    pub firm: FirmId,
    /// The latest block when the run started. It names the version of each subject that the proposal
    /// replaces, and orders the firm's runs.
    pub height: u64,
    /// A random identifier. Without one, the ledger emits no receipt.
    pub run_id: Option<u64>,
    /// What the request is for.
    pub intent: Intent,
    /// The change.
    pub proposal: Proposal,
    /// The hash of the command's input, if `proposal` also depends on the state in force. It is equal
    /// in all runs of the command.
    pub input_digest: Option<Digest>,
}

impl ApprovalRequest {
    /// Returns an approval without receipts by a `firm` that knows every block up to `height`.
    pub fn new(firm: FirmId, height: u64, proposal: Proposal) -> Self {
        let intent = Intent::Approve { superseded_height: height };
        Self { firm, height, run_id: None, intent, proposal, input_digest: None }
    }

    /// Returns the height up to which no decision or command is the one that this run repeats.
    pub fn get_superseded_height(&self) -> u64 {
        match self.intent {
            Intent::Approve { superseded_height } => superseded_height.min(self.height),
            Intent::Confirm => 0,
        }
    }
}

impl From<Approval> for ApprovalRequest {
    fn from(Approval { firm, height, motion }: Approval) -> Self {
        Self::new(firm, height, Proposal::Motion(motion))
    }
}

/// The state of a run. All but [`Self::Pending`] are final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ApprovalOutcome {
    /// The approval counts. Its final receipt has this `run_id`, which is that of the firm's first
    /// run for the same change.
    Pending(u64),
    /// A quorum put the change in force. The value identifies its campaign or policy version.
    Passed(Option<u64>),
    /// All of the proposal was already in force.
    Unchanged {
        /// As in [`Self::Passed`].
        result: Option<u64>,
        /// For a refresh or a re-audit, the block of the decision that the run belongs to.
        decision_height: Option<u64>,
    },
    /// A quorum approved the motion, and the ledger refused it for this reason.
    Refused(String),
    /// The run repeats an earlier command, whose subject has changed by this height. It has no effect.
    Superseded(u64),
    /// The decision at this height gave one of the subjects another value.
    Voided(u64),
    /// A later run of the firm names one of the subjects.
    Replaced,
    /// The approval reached its lifetime, or its key left the roster.
    Expired,
    /// The answer to [`Intent::Confirm`].
    NotInForce,
    /// The firm has reached the limit of pending approvals. The run has no effect.
    LimitReached,
}

/// The ledger's answer to a run, or a later change of its state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovalReceipt {
    /// [`ApprovalRequest::firm`].
    pub firm: FirmId,
    /// [`ApprovalRequest::run_id`].
    pub run_id: u64,
    /// The state.
    pub outcome: ApprovalOutcome,
}
