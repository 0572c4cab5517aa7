//! What a checkpoint computes. The ledger fixes it once, so no retry can give another verdict.

use std::ops::Range;

use curlew_rules::{MemberId, SettlementDate};
use serde::{Deserialize, Serialize};

use super::{
    DailyOutcomes, DailyReport, DailyVerdict, FixedTotals, RuleMarks, RuleOutcome, SubjectOutcome,
};
use crate::ids::PolicyId;
use crate::maintenance::day::{Group, PartPositions};

/// One revision of a balance statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StatementId {
    /// The member, currency and date.
    pub group: Group,
    /// The revision.
    pub revision: u16,
}

/// What an opening balance is compared with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Predecessor {
    /// Nothing: no earlier date has final verdicts for the account, or the rule is not evaluated. Before
    /// `marks_uncompared_openings`, it also follows a missing statement.
    None,
    /// The closing balance of this statement.
    Statement(StatementId),
    /// A balance that was not filed, or that the totals no longer hold. The verdict leaves the
    /// comparison out and is marked as unverified.
    Forgotten,
    /// The closing balance of this statement, plus the net inflow of the dates since, which had none. The
    /// plan copies their member vectors. It requires `bridges_missing_statements`.
    Bridged(StatementId),
    /// Nothing, since the group itself has no statement. Its verdict then states that. It requires
    /// `bridges_missing_statements`.
    Unused,
}

impl Predecessor {
    /// Returns the statement whose closing balance is read.
    pub fn get_statement(self) -> Option<StatementId> {
        match self {
            Self::Statement(statement) | Self::Bridged(statement) => Some(statement),
            Self::None | Self::Forgotten | Self::Unused => None,
        }
    }
}

/// The inputs of one group's final verdicts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FinalCheck {
    /// The group.
    pub group: Group,
    /// The revision of the statement that counts, if the group has a complete one.
    pub revision: Option<u16>,
    /// The previous closing balance.
    pub predecessor: Predecessor,
    /// Whether `daily_conservation` is not evaluated, because the statement or any member's payment in
    /// the currency is written off. Only that payment's receiver would fail.
    pub is_written_off: bool,
}

/// The number of a group's payments whose flows have one width.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowCount {
    /// The entries of each flow: the number of members when it was ordered.
    pub width: usize,
    /// The number of flows, which is not zero.
    pub count: u64,
}

/// The totals and verdicts of one checkpoint. Every list of groups ascends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    /// Counts from 1.
    pub checkpoint: u64,
    /// The transactions since the previous checkpoint. All are settled.
    pub positions: Range<u64>,
    /// The source of the daily limits.
    pub policy: PolicyId,
    /// The date that gets its final verdicts.
    pub closed_date: Option<SettlementDate>,
    /// The date whose totals are fixed. All its payments are below the end of `positions`.
    pub fixed_date: Option<SettlementDate>,
    /// The groups with payments. Each has a total for every entry of its widest flow.
    pub payments: Vec<Group>,
    /// For each of those groups, the numbers of payments in its totals, by ascending width.
    pub payment_counts: Vec<Vec<FlowCount>>,
    /// Those among them with a written-off payment. No rule reads their totals.
    pub written_off: Vec<Group>,
    /// The statements to hold, with the position of each part that has arrived.
    pub statements: Vec<(StatementId, PartPositions)>,
    /// The groups that get an intraday `daily_exposure` verdict.
    pub intraday: Vec<Group>,
    /// The groups that get final verdicts.
    pub finals: Vec<FinalCheck>,
    /// The member vectors to take over from the input totals.
    pub copied_totals: Vec<FixedTotals>,
    /// The member vectors to compute: those of `fixed_date`, unless the input totals have them.
    pub tagged_totals: Option<FixedTotals>,
}

impl Plan {
    /// Whether a payment of `group` is written off.
    pub fn is_written_off(&self, group: Group) -> bool {
        self.written_off.binary_search(&group).is_ok()
    }

    /// The subjects of the verdicts: the intraday ones, then the final ones.
    pub fn list_subjects(&self) -> impl Iterator<Item = Group> {
        self.intraday.iter().copied().chain(self.finals.iter().map(|check| check.group))
    }

    /// The number of rows that the checkpoint stores: one for each group with payments that stays
    /// open, then one for each statement and for each member vector.
    pub fn count_stored_rows(&self) -> u64 {
        let open = self.payments.iter().filter(|group| Some(group.date) != self.closed_date);
        (open.count() + self.statements.len() + self.list_member_vectors().count()) as u64
    }

    /// The dates and owners of the member vectors: the copied ones, then the tagged ones.
    pub fn list_member_vectors(&self) -> impl Iterator<Item = (&FixedTotals, MemberId)> {
        let dates = self.copied_totals.iter().chain(&self.tagged_totals);
        dates.flat_map(|fixed| fixed.list_members().map(move |member| (fixed, member)))
    }

    /// Pairs the subjects with `outcomes`, or returns `None` if their numbers differ. If the checkpoint
    /// `is_partial`, the withheld subjects are left out.
    pub fn create_report(&self, outcomes: &DailyOutcomes, is_partial: bool) -> Option<DailyReport> {
        let subjects = self.list_subjects().zip(outcomes.iter());
        let judged = subjects.filter(|(_, outcome)| !(is_partial && outcome.is_withheld));
        let verdicts = judged.map(|(group, outcome)| {
            let index = self.finals.binary_search_by_key(&group, |check| check.group);
            let check = index.ok().map(|index| self.finals[index]);
            let SubjectOutcome { exposure, conservation, .. } = outcome;
            let conservation = check.map(|_| conservation);
            let get_marks = |is_marked: fn(RuleOutcome) -> bool| {
                RuleMarks::new(is_marked(exposure), conservation.map(is_marked))
            };
            DailyVerdict {
                group,
                exposure: exposure.is_pass,
                conservation: conservation.map(|rule| rule.is_pass),
                unverified: get_marks(|rule| rule.is_unverified),
                unauthenticated: get_marks(|rule| rule.is_unauthenticated),
                written_off: RuleMarks::new(
                    self.is_written_off(group),
                    check.map(|check| check.is_written_off),
                ),
                is_statement_missing: check.is_some_and(|it| it.predecessor == Predecessor::Unused),
            }
        });
        (outcomes.iter().len() == self.intraday.len() + self.finals.len()).then(|| DailyReport {
            checkpoint: self.checkpoint,
            positions: self.positions.clone(),
            policy_version: self.policy.version,
            closed_date: self.closed_date,
            verdicts: verdicts.collect(),
        })
    }
}
