//! Motions, their approvals and the ledger's decisions.

mod description;
mod in_force;

use curlew_crypto::Digest;
use curlew_crypto::bounded::deserialize_bounded;
use curlew_rules::{MemberId, SettlementDate};
use serde::{Deserialize, Serialize};

use super::{AuditorChange, LostTransaction, MAX_WRITE_OFF_COUNT, reaudit};
use crate::genesis::Member;
use crate::roster::RosterChanges;
use crate::schedule::{Schedule, Setting};
use crate::upgrade::ProtocolChange;
use crate::{FirmId, codec};

/// A change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Motion {
    /// Reshares every stored transaction, which makes all earlier shares useless.
    Refresh,
    /// Replaces the schedule.
    SetSchedule(Schedule),
    /// Cuts off a date, and requests its final verdicts after its statements. It has no effect on a
    /// date that is closed.
    CloseDay(SettlementDate),
    /// Applies all of the changes or none. The auditors that become leaving are drained and then
    /// retired; a change that retires an auditor is refused.
    ChangeRoster(RosterChanges),
    /// Adds, removes or replaces auditors, or declares them lost.
    ChangeAuditors(AuditorChange),
    /// Evaluates stored transactions against the policy in force.
    Reaudit(reaudit::Request),
    /// Bars a date's payments and requests its totals. It has no effect on a date that is cut off.
    CutOffDay(SettlementDate),
    /// Changes some values of the schedule and of the windows of days, and keeps the others.
    ChangeSchedule(
        #[serde(deserialize_with = "deserialize_bounded::<{ Setting::MAX_COUNT }, _, _>")]
        Vec<Setting>,
    ),
    /// Lets checkpoints continue without transactions that the ledger has found lost. Their positions
    /// ascend.
    WriteOff(
        #[serde(deserialize_with = "deserialize_bounded::<MAX_WRITE_OFF_COUNT, _, _>")]
        Vec<LostTransaction>,
    ),
    /// Stops a re-audit. Its verdicts stay, and a later request resumes it.
    CancelReaudit(reaudit::RuleVersion),
    /// Admits a member. The next block has a policy version that includes it.
    AddMember {
        /// The member.
        member: Member,
        /// The earliest settlement date of its payments, or `None` for the attested date. The ledger
        /// moves it past every date that is cut off.
        first_date: Option<SettlementDate>,
    },
    /// Ends a member's payments with the next block's policy version. It is retired once the dates that
    /// have transactions by then are closed.
    RemoveMember(MemberId),
    /// Like [`Self::ChangeAuditors`], where the leavers are all current auditors of the firm.
    DeclareFirmLost(FirmId, AuditorChange),
    /// Like [`Self::Reaudit`], for the payments from the first date to the second. Firms agree whatever
    /// the end of their ranges, which is open until the totals of those dates are fixed.
    ReauditDates(reaudit::Request, [SettlementDate; 2]),
    /// Like [`Self::WriteOff`] of any number of transactions, and also of the totals, of which the ledger
    /// has found both copies lost. The number counts such motions from 1.
    WriteOffTotals(
        u64,
        #[serde(deserialize_with = "deserialize_bounded::<MAX_WRITE_OFF_COUNT, _, _>")]
        Vec<LostTransaction>,
    ),
    /// States that today is this date, and so confirms a step of the attested time to it.
    ConfirmDate(#[serde(deserialize_with = "codec::since_v4::deserialize_variant")] SettlementDate),
    /// Advances a rolling upgrade.
    ChangeProtocol(
        #[serde(deserialize_with = "codec::since_v4::deserialize_variant")] ProtocolChange,
    ),
}

impl Motion {
    /// Returns the request, if the motion is for a re-audit.
    pub fn get_reaudit(&self) -> Option<&reaudit::Request> {
        match self {
            Self::Reaudit(request) | Self::ReauditDates(request, _) => Some(request),
            _ => None,
        }
    }

    /// Identifies the motion in its [`Decision`].
    pub fn compute_digest(&self) -> Digest {
        codec::hash("custody/motion", self)
    }
}

/// A firm's approval of a motion in the blocks of earlier releases. Version 3 takes it as an
/// [`ApprovalRequest`](super::ApprovalRequest) without receipts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// The firm.
    pub firm: FirmId,
    /// A recent block. The approval counts only toward the first decision after that block, so a
    /// replay cannot repeat a motion.
    pub height: u64,
    /// The motion.
    pub motion: Motion,
}

/// What a quorum of approvals led to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decision {
    /// [`Motion::compute_digest`].
    pub motion: Digest,
    /// The block that completed the quorum.
    pub height: u64,
    /// The firms of the quorum, in ascending order.
    pub firms: Vec<FirmId>,
    /// The identifier of the work that the motion started, if any, or why the ledger refused it.
    pub result: Result<Option<u64>, String>,
}
