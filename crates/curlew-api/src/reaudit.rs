//! The verdicts of re-audits.

use curlew_rules::ReauditRule;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{SanctionsMatch, Verdict};

/// The progress of the re-audit of one rule under one policy version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReauditSummary {
    /// The rule.
    pub rule: ReauditRule,
    /// The policy that it is evaluated under.
    pub policy_version: u64,
    /// The requested positions, as pairs of a first and a last position.
    pub requested: Vec<[u64; 2]>,
    /// Those among them that may still get verdicts.
    pub pending: Vec<[u64; 2]>,
    /// The number of requested positions.
    pub position_count: u64,
    /// The number of pending positions.
    pub pending_count: u64,
    /// The number of verdicts so far.
    pub verdict_count: u64,
    /// Those that are `fail`.
    pub failure_count: u64,
    /// The transactions that await a resharing and another attempt.
    pub retry_count: u64,
    /// The positions that were pending when the re-audit was cancelled, and so have no verdict.
    pub cancelled_count: u64,
    /// The payments that have expired or have fewer than 4 holders, and so get no verdict.
    pub stranded_count: u64,
}

/// The parameters of a page of re-audit verdicts.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReauditQuery {
    /// The rule.
    #[param(inline)]
    pub rule: ReauditRule,
    /// The policy that it was evaluated under.
    pub policy_version: u64,
    /// The lowest position to list: 0, or `next` of the previous page.
    #[serde(default)]
    pub from: u64,
    /// Lists only the transactions that this member sent.
    pub member: Option<String>,
}

/// The result of a re-audit for one transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReauditVerdict {
    /// The ledger position.
    pub position: u64,
    /// The name of the sending member.
    pub member: String,
    /// `pass` or `fail`.
    pub verdict: Verdict,
    /// Whether the record was reshared from 4 or 5 holders without a check.
    pub unverified: bool,
    /// Whether the reshared record does not match its authenticator, so that the rule fails without an
    /// evaluation. The member has cheated, or auditors have changed the record.
    pub unauthenticated: bool,
    /// Whether the payment has the screening keys of an earlier release, so that `sanctions` can differ from
    /// the verdict of the same payment submitted today.
    pub earlier_key_encoding: bool,
    /// Whether this is a pass of `sanctions`, which covers the keys that fitted in the payment's size class.
    /// The sender can screen every reading of the parties with `curlew screen`.
    pub stored_keys_only: bool,
    /// `unclassified` if this is a failure of `sanctions`, which may rest on a guess. `curlew check` classifies it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sanctions_match: Option<SanctionsMatch>,
}

/// The verdict of one rule under the highest policy version that a transaction was re-audited under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LatestReaudit {
    /// The policy that the rule was evaluated under.
    pub policy_version: u64,
    /// `pass` or `fail`.
    pub verdict: Verdict,
    /// Whether the record was reshared from 4 or 5 holders without a check.
    pub unverified: bool,
    /// Whether the rule fails because the reshared record does not match its authenticator.
    pub unauthenticated: bool,
    /// Whether the payment has the screening keys of an earlier release, so that `sanctions` can differ from
    /// the verdict of the same payment submitted today.
    #[serde(default)]
    #[schema(required)]
    pub earlier_key_encoding: bool,
    /// Whether this is a pass of `sanctions`, which covers the keys that fitted in the payment's size class.
    /// The sender can screen every reading of the parties with `curlew screen`.
    #[serde(default)]
    #[schema(required)]
    pub stored_keys_only: bool,
    /// `unclassified` if this is a failure of `sanctions`, which may rest on a guess. `curlew check` classifies it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sanctions_match: Option<SanctionsMatch>,
}

/// The latest re-audit verdicts of a transaction. A rule without one is absent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LatestReaudits {
    /// Whether the amount is at most the transaction limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counterparty_limit: Option<LatestReaudit>,
    /// Whether no named party is listed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sanctions: Option<LatestReaudit>,
    /// Present if the gateway cannot confirm that it has the ledger's latest block, and so may
    /// lack a re-audit verdict.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
}

impl LatestReaudits {
    /// Whether the transaction is known to have no re-audit verdict.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns the field of `rule`.
    pub fn get_mut(&mut self, rule: ReauditRule) -> &mut Option<LatestReaudit> {
        match rule {
            ReauditRule::CounterpartyLimit => &mut self.counterparty_limit,
            ReauditRule::Sanctions => &mut self.sanctions,
        }
    }
}

/// Consecutive verdicts of a re-audit. A page ends before the first pending position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReauditPage {
    /// By ascending position.
    pub verdicts: Vec<ReauditVerdict>,
    /// The `from` of the next page. It equals this page's `from` if no more is known yet.
    pub next: u64,
    /// Present if the gateway cannot confirm that it has the ledger's latest block. The verdicts are final.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
}

/// The subject of a re-audit certificate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReauditCertificateQuery {
    /// The rule.
    #[param(inline)]
    pub rule: ReauditRule,
    /// The policy that it was evaluated under.
    pub policy_version: u64,
    /// The ledger position.
    pub position: u64,
}
