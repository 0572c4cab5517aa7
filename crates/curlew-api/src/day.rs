//! The verdicts of the daily rules.

use curlew_rules::{BarReason, Currency, DayStatus, SettlementDate};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{PaymentState, RefusalReason, Verdict};

impl From<BarReason> for RefusalReason {
    fn from(reason: BarReason) -> Self {
        match reason {
            BarReason::DayCutOff => Self::DayCutOff,
            BarReason::DayClosed => Self::DayClosed,
            BarReason::DateOutsideWindow => Self::DateOutsideWindow,
            BarReason::TotalsNotFixed => Self::TotalsNotFixed,
            BarReason::GroupLimit => Self::GroupLimit,
            BarReason::PaymentLimit => Self::PaymentLimit,
            BarReason::UnknownCurrency => Self::UnknownCurrency,
            BarReason::MemberNotEligible => Self::MemberNotEligible,
        }
    }
}

impl PaymentState {
    /// Replaces a transient refusal with the reason why `check_admission` rejects a new attempt, if it does.
    pub fn explain_refusal(self, check_admission: impl FnOnce() -> Result<(), BarReason>) -> Self {
        match self.is_transient_refusal().then(check_admission) {
            Some(Err(reason)) => Self::Refused(reason.into()),
            _ => self,
        }
    }
}

/// A remark on how a daily verdict came about. It never replaces the verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DailyMark {
    /// The verdict rests on an input that the auditors could not check.
    Unverified,
    /// An input does not match its authenticator. Its member has cheated, or auditors have changed it.
    Unauthenticated,
    /// The rule was not evaluated, and so does not pass, because a transaction is written off.
    WrittenOff,
    /// The rule fails because the member filed no complete statement before the close.
    MissingStatement,
    /// Only for a pass from before release 0.4.0, which is signed without `unverified`: the previous statement
    /// was missing, so the opening balance was not compared.
    OpeningNotCompared,
}

/// Writes the name that the mark has in JSON.
impl std::fmt::Display for DailyMark {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The verdicts that one checkpoint gave one member in one currency.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DailyVerdicts {
    /// The name of the member.
    pub member: String,
    /// The currency.
    #[schema(value_type = String, example = "EUR")]
    pub currency: Currency,
    /// Whether the total sent to every counterparty is at most the daily limit. In the report of a day it is
    /// `stale` in place of `pass` while the group has a payment of over 60 s after `last_position`,
    /// or a policy of over 60 s follows `policy_version`.
    pub daily_exposure: Verdict,
    /// Whether the balance statement agrees with the payments and with the previous closing
    /// balance. It is pending until the day is closed.
    pub daily_conservation: Verdict,
    /// The marks of `daily_exposure`.
    pub daily_exposure_marks: Vec<DailyMark>,
    /// The marks of `daily_conservation`.
    pub daily_conservation_marks: Vec<DailyMark>,
    /// Whether either verdict has the mark `unverified`.
    pub unverified: bool,
    /// Whether either verdict has the mark `unauthenticated`.
    pub unauthenticated: bool,
    /// The checkpoint, counted from 1. It and the next two fields are 0 if a `stale` group has no verdict yet.
    pub checkpoint: u64,
    /// The verdicts cover the ledger from its start to this position.
    pub last_position: u64,
    /// The source of the daily limits.
    pub policy_version: u64,
}

/// The parameters of a day's report.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DayQuery {
    /// Lists only this member.
    pub member: Option<String>,
}

/// The latest verdicts of a settlement date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DayReport {
    /// The date.
    #[schema(value_type = String, format = Date)]
    pub settlement_date: SettlementDate,
    /// What the date takes, and whether the verdicts are final.
    pub status: DayStatus,
    /// While the date takes statements, the currencies in which every member owes one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub statement_currencies: Option<Vec<Currency>>,
    /// By member and currency. Until the day is closed, only senders have verdicts.
    pub verdicts: Vec<DailyVerdicts>,
}

/// A settlement date whose report has a `fail`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FailedDay {
    /// The date.
    #[schema(value_type = String, format = Date)]
    pub settlement_date: SettlementDate,
    /// The number of groups, of all members, that fail `daily_exposure`.
    pub exposure_failure_count: u64,
    /// The number of groups that fail `daily_conservation`.
    pub conservation_failure_count: u64,
}

/// A settlement date with groups whose `daily_exposure` reads `stale`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StaleDay {
    /// The date.
    #[schema(value_type = String, format = Date)]
    pub settlement_date: SettlementDate,
    /// The number of those groups, of all members.
    pub group_count: u64,
}

/// The parameters of a page of intraday verdicts.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ExposureQuery {
    /// The lowest checkpoint to list: 0, or `next` of the previous page.
    #[serde(default)]
    pub from: u64,
    /// Lists only this member.
    pub member: Option<String>,
}

/// The intraday exposure verdicts of a settlement date.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ExposurePage {
    /// By checkpoint, member and currency. A checkpoint judges the totals that have changed.
    pub verdicts: Vec<DailyVerdicts>,
    /// The `from` of the next page. It equals this page's `from` at the end of the listing.
    pub next: u64,
    /// Present if the gateway cannot confirm that it has the ledger's latest block. The verdicts are final.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
}

/// The subject of a daily certificate.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DailyCertificateQuery {
    /// The name of the member.
    pub member: String,
    /// An ISO 4217 alphabetic code.
    #[param(value_type = String)]
    pub currency: Currency,
    /// The checkpoint of the verdicts; the default is that of the day's report.
    pub checkpoint: Option<u64>,
}
