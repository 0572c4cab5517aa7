//! The request, events and posts of a re-audit.

use std::ops::Range;

use curlew_crypto::{Signature, THRESHOLD};
use serde::{Deserialize, Serialize};

use super::rule_version::RuleVersion;
use super::{Summary, Verdicts, Vote};
use crate::AuditorId;
use crate::ids::PolicyId;
use crate::maintenance::{Losses, PositionSet};

/// What a quorum of firms approves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The rule. Its policy must be in force when the quorum is reached.
    pub rule_version: RuleVersion,
    /// The positions. The ledger leaves out those that it has not yet ordered or no longer stores.
    pub range: Range<u64>,
}

/// The start of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Start {
    /// What is evaluated.
    pub rule_version: RuleVersion,
    /// The policy that all transactions in `range` were first audited under.
    pub original_policy: PolicyId,
    /// The positions, all of them settled.
    pub range: Range<u64>,
    /// If present, only these positions are evaluated.
    pub positions: Option<PositionSet>,
    /// The shares that are gone.
    pub losses: Losses,
    /// About how many multiplications one auditor should perform.
    pub multiplication_budget: u64,
}

/// An earlier re-audit of a job's range. Its verdicts take the place of the first ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Baseline {
    /// The version that the job's rule was evaluated under.
    pub policy_version: u64,
    /// The blocks that recorded the verdicts, in ascending order.
    pub heights: Vec<u64>,
}

/// How a job works. The default is an itemized job that starts from the first verdicts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobOptions {
    /// The verdicts to start from.
    pub baseline: Option<Baseline>,
    /// Whether the auditors sign one [`Summary`], and list no position in their posts.
    pub is_summarized: bool,
}

/// What a summarized job evaluates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SummaryPlan {
    /// The first part of [`Start::range`], which fits the budget.
    pub range: Range<u64>,
    /// The auditors that take part, in ascending order.
    pub participants: Vec<AuditorId>,
    /// The participants that compute the summary, of distinct firms. The first posts it.
    pub talliers: [AuditorId; THRESHOLD],
}

/// What an itemized job evaluates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// The positions that participants of 7 firms claimed.
    pub positions: PositionSet,
    /// The auditors that take part, in ascending order.
    pub participants: Vec<AuditorId>,
}

/// A step of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
pub enum ReauditEvent {
    /// Auditors answer with [`ReauditPost::Claim`].
    Started(Box<Start>),
    /// The participants evaluate the rule and answer with [`ReauditPost::Vote`].
    Planned(Box<Plan>),
    /// Like [`Self::Started`].
    StartedWith(Box<Start>, JobOptions),
    /// The participants evaluate the rule and answer with [`ReauditPost::Endorsement`].
    SummaryPlanned(Box<SummaryPlan>),
}

/// Verdicts that the auditors of 7 firms signed. They are final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recorded {
    /// What was evaluated.
    pub rule_version: RuleVersion,
    /// The verdicts.
    pub verdicts: Verdicts,
    /// The blocks whose entries hold the votes, in ascending order.
    pub vote_heights: Vec<u64>,
}

/// The payments of a job's range that an auditor holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// Their positions, or none in a summarized job.
    pub positions: PositionSet,
    /// The position at which they exhaust the multiplication budget, or the end of the range.
    pub budget_end: u64,
}

/// An auditor's signature on the [`Summary`] of its job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// The signature.
    pub signature: Signature,
    /// The summary, from the first tallier only.
    pub summary: Option<Box<Summary>>,
}

/// An auditor's answer to a [`ReauditEvent`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReauditPost {
    /// The rows that the auditor can evaluate.
    Claim(Claim),
    /// The verdicts of the lanes that did not abort.
    Vote {
        /// The signed verdicts.
        vote: Vote,
        /// The peers whose message was missing or malformed, in the first round with such a failure.
        unresponsive: Vec<AuditorId>,
    },
    /// `None` if the talliers' summaries are missing or differ, or contradict the auditor's verdicts.
    Endorsement(Option<Endorsement>),
}

/// The progress of all requests for one [`RuleVersion`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReauditStatus {
    /// What is evaluated.
    pub rule_version: RuleVersion,
    /// The requested positions, as ascending and disjoint ranges.
    pub requested: Vec<Range<u64>>,
    /// The ranges among them that may still get verdicts.
    pub pending: Vec<Range<u64>>,
    /// The block of the first request. All verdicts are in later blocks.
    pub start_height: u64,
    /// The number of verdicts so far.
    pub verdict_count: u64,
    /// Those that are `fail`.
    pub failure_count: u64,
    /// The transactions that await a resharing and another attempt. If nothing is pending, it is
    /// [`Self::count_cancelled`].
    pub retry_count: u64,
    /// The accepted payments that get no verdict, because they have expired or fewer than 4 firms hold them.
    pub stranded_count: u64,
}

impl ReauditStatus {
    /// Returns the number of positions that a cancellation has left without an evaluation.
    pub fn count_cancelled(&self) -> u64 {
        if self.pending.is_empty() { self.retry_count } else { 0 }
    }
}
