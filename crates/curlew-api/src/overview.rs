//! The documents behind the gateway's web page.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{CustodySnapshot, FailedDay, ReauditRule, StaleDay, Status, Transaction};

/// The [`Overview::not_ready_reason`] of a network before its first policy.
pub const NO_POLICY_REASON: &str = "the firms have not approved a policy";

/// The longest validity of a viewer token, in seconds.
pub const MAX_VIEWER_TOKEN_SECONDS: u64 = 366 * 86_400;

/// The time that a series of activity covers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub enum TimeRange {
    /// 5 minutes, in intervals of 1 second.
    #[default]
    #[serde(rename = "5m")]
    FiveMinutes,
    /// 1 hour, in intervals of 10 seconds.
    #[serde(rename = "1h")]
    Hour,
    /// 24 hours, in intervals of 5 minutes.
    #[serde(rename = "24h")]
    Day,
}

/// The parameters of an overview.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct OverviewQuery {
    /// The time that `activity` covers.
    #[serde(default)]
    #[param(inline)]
    pub range: TimeRange,
}

/// The state of the whole network, as one gateway sees it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The gateway's status.
    pub status: Status,
    /// Why the gateway admits no payment, or null if it does.
    pub not_ready_reason: Option<String>,
    /// The number of ledger nodes that the ledger needs to make progress.
    pub ledger_quorum: usize,
    /// Whether the gateway follows the ledger's end. If not, totals and violations may be incomplete.
    pub is_current: bool,
    /// The first position that is not ordered yet.
    #[serde(default)]
    pub next_position: u64,
    /// The transactions of all members since the genesis.
    pub totals: TransactionCounts,
    /// The recent transactions of all members. On a firm's own page, its `interval_ms` is 0.
    pub activity: ActivitySeries,
    /// The last 10 intervals of 1 second, oldest first, for every `range`.
    pub recent_intervals: Vec<ActivityInterval>,
    /// The latest 20 violations of each rule in the first audit, by descending position.
    pub violations: Vec<Transaction>,
    /// The violations that re-audits have found, for each rule that they can evaluate.
    pub reaudit_failures: Vec<ReauditFailures>,
    /// The dates with a `daily_exposure` that reads `stale`, in ascending order. After a minute without the
    /// ledger's latest block, every intraday pass does.
    #[serde(default)]
    pub stale_days: Vec<StaleDay>,
    /// The dates that fail a daily rule, among those that are not closed and the latest 31 closed ones, in
    /// descending order. It is null until they have been read.
    pub failed_days: Option<Vec<FailedDay>>,
    /// The audit firms and their nodes.
    pub firms: Vec<FirmHealth>,
    /// The latest holder count, or null until the first has finished.
    pub holders: Option<HolderSnapshot>,
    /// The latest report on resharing, checkpoints and re-audits, or null until a ledger node has answered.
    pub custody: Option<CustodySnapshot>,
}

/// The `fail` verdicts of all re-audits of one rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReauditFailures {
    /// The rule.
    pub rule: ReauditRule,
    /// The number of verdicts. A transaction counts once for each policy version that it fails under.
    pub failure_count: u64,
    /// The latest 20 transactions with such a verdict, by descending position.
    pub transactions: Vec<Transaction>,
    /// Whether there are further transactions.
    pub is_truncated: bool,
}

/// Numbers of transactions, without the parts of balance statements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionCounts {
    /// Those that the ledger accepted.
    pub accepted_count: u64,
    /// Those that the ledger refused, retried ones included.
    pub refused_count: u64,
    /// Those that got their verdicts.
    pub verdict_count: u64,
    /// Those that were written off before they had verdicts.
    #[serde(default)]
    pub written_off_count: u64,
    /// Those that fail at least one rule.
    pub violation_count: u64,
    /// Those that fail `well_formed`, and with it the other rules.
    pub well_formed_failure_count: u64,
    /// Those that fail `counterparty_limit`.
    pub counterparty_limit_failure_count: u64,
    /// Those that fail `sanctions`.
    pub sanctions_failure_count: u64,
}

/// Consecutive intervals of equal length. The last one ended less than one interval ago.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActivitySeries {
    /// The length of each interval.
    pub interval_ms: u64,
    /// The number of intervals in the range. A gateway that started within it has fewer.
    pub capacity: usize,
    /// The time since the end of the last interval.
    pub age_ms: u64,
    /// The intervals, oldest first.
    pub intervals: Vec<ActivityInterval>,
}

/// What happened in one interval. A latency runs from when the gateway saw a transaction ordered
/// until it had the verdicts, and is null in an interval without verdicts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ActivityInterval {
    /// The part of the interval that the counts cover. The gateway measures nothing while it is
    /// paused, has no blocks, or catches up with the ledger.
    pub measured_ms: u64,
    /// The transactions that got their verdicts.
    pub verdict_count: u64,
    /// Those among them that fail a rule.
    pub violation_count: u64,
    /// The transactions that the ledger refused.
    pub refused_count: u64,
    /// The median latency.
    pub p50_ms: Option<u64>,
    /// The 99th percentile of the latency.
    pub p99_ms: Option<u64>,
}

/// The nodes of one audit firm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FirmHealth {
    /// The firm's name.
    pub name: String,
    /// Its ledger node.
    pub ledger: NodeHealth,
    /// Its auditors.
    pub auditors: Vec<NodeHealth>,
}

/// One auditor or ledger node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeHealth {
    /// The node's name.
    pub name: String,
    /// Whether the gateway has a connection to it. On a firm's own page, an auditor is connected unless
    /// `f + 1` ledger nodes find it silent.
    pub is_connected: bool,
    /// Whether the ledger leaves it out of new committees.
    pub is_suspended: bool,
    /// Whether it is being removed, and only hands over its shares.
    pub is_leaving: bool,
    /// How often the ledger has recorded a vote of this node that contradicts a verdict.
    pub false_vote_count: u64,
}

/// A cached count of transactions by their number of live holders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HolderSnapshot {
    /// The number of transactions for each number of live holders.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub transactions_by_live_holder_count: BTreeMap<u8, u64>,
    /// The auditors that were counted as lost because they were unreachable or suspended.
    pub unavailable_auditors: Vec<String>,
    /// The time since the count started.
    pub age_ms: u64,
}

/// The parameters of a new viewer token.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ViewerTokenQuery {
    /// The time after which the token expires.
    #[param(minimum = 1, maximum = 31_622_400)]
    pub valid_seconds: u64,
}

/// A bearer token that can only read what the web page shows.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ViewerToken {
    /// The token.
    pub token: String,
    /// When it expires, in seconds since 1970.
    pub expiry_unix_seconds: u64,
    /// The `IP:port` at which the gateway's own machine reaches the page over plain HTTP, if any.
    pub loopback_address: Option<String>,
}
