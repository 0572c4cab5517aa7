//! Verdicts and their listing in ledger order.

use curlew_rules::{Currency, Finality, SanctionsMatch, SettlementDate};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::LatestReaudits;
use crate::rule_verdicts::Verdicts;

/// An accepted transaction of any member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Transaction {
    /// The ledger position. Refused attempts leave gaps between positions.
    pub position: u64,
    /// The sending member.
    pub member: String,
    /// The policy version that the transaction is audited against.
    pub policy_version: u64,
    /// The results of the rules under `policy_version`.
    pub verdicts: Verdicts,
    /// `unclassified` if `sanctions` fails, since a listing has no parties. The failure may rest on a guess.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sanctions_match: Option<SanctionsMatch>,
    /// Whether the payment counts toward the daily totals, at the time of the read.
    #[serde(default)]
    #[schema(required)]
    pub finality: Finality,
    /// The latest re-audit verdicts, which can differ from `verdicts`. Absent if there is none.
    #[serde(default, skip_serializing_if = "LatestReaudits::is_empty")]
    pub reaudits: LatestReaudits,
    /// The settlement date. Absent in an overview, and for a payment of release 0.1.0 that is in no
    /// segment yet.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = Date)]
    pub settlement_date: Option<SettlementDate>,
    /// The currency. Absent exactly if the date is.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, example = "EUR")]
    pub currency: Option<Currency>,
    /// When the ledger ordered the transaction, to within seconds. Absent for a payment of release 0.1.0.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, format = DateTime)]
    pub time: Option<Timestamp>,
}

impl Transaction {
    /// Whether the verdicts are still to come.
    pub fn is_pending(&self) -> bool {
        self.verdicts.to_outcome().is_none() && self.verdicts != Verdicts::WRITTEN_OFF
    }
}

/// The parameters of a page of verdicts.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VerdictQuery {
    /// The lowest position to list: 0, or `next` of the previous page.
    #[serde(default)]
    pub from: u64,
    /// The most transactions to return.
    #[param(default = 1000, minimum = 1, maximum = 10_000)]
    pub limit: Option<usize>,
    /// Lists only the transactions that this member sent.
    pub member: Option<String>,
    /// Lists only the transactions of this settlement date.
    #[param(value_type = Option<String>, format = Date)]
    pub date: Option<SettlementDate>,
    /// Omits the transactions that pass every rule, in the first audit and in the latest re-audits.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub failed: bool,
    /// The highest position to list.
    pub to: Option<u64>,
}

/// Accepted transactions in ledger order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerdictPage {
    /// The transactions, by ascending position.
    pub transactions: Vec<Transaction>,
    /// The `from` of the next page. It equals this page's `from` at the end of the listing.
    pub next: u64,
}

/// The parameters of a verdict stream.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VerdictStreamQuery {
    /// The lowest position to send: 0, or the last `cursor` that was processed.
    #[serde(default)]
    pub from: u64,
    /// Sends only the transactions that this member sent.
    pub member: Option<String>,
}

/// One line of a verdict stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VerdictEvent {
    /// The position from which to resume after this line. Every transaction below it has been
    /// sent with its final verdicts.
    pub cursor: u64,
    /// A new transaction, or the verdicts of one that was sent as pending. A keep-alive has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub transaction: Option<Transaction>,
    /// The number of verdicts of all re-audits. A line without a transaction has it when it has
    /// changed, from 0 at the start of the stream. Transactions that were sent before may then have
    /// other `reaudits`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reaudit_verdict_count: Option<u64>,
}
