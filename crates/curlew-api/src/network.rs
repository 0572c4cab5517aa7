//! Documents that describe the gateway and its network.

use std::collections::BTreeMap;

use curlew_rules::Policy;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The gateway's view of the network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// The name of the member that runs the gateway.
    pub member: String,
    /// The height of the last ledger block that the gateway has applied.
    pub ledger_height: u64,
    /// The first position that this block has not ordered.
    pub next_position: u64,
    /// The highest ordered position whose acceptance this gateway does not know yet. Its sender may
    /// know it already. A listing has all ordered transactions once its `next` is above this.
    pub last_undecided_position: Option<u64>,
    /// The version of the policy in force.
    pub policy_version: u64,
    /// The auditors that are excluded from new committees.
    pub suspended_auditors: Vec<String>,
    /// The number of this member's payments that are neither accepted nor refused.
    pub pending_payment_count: u64,
    /// The protocol version that the gateways follow. A gateway of release 0.4.0 omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member_version: Option<u8>,
    /// The payments before this position may be those of release 0.2.0 or earlier. It is 0 in a new
    /// network, and null for a few blocks after an upgrade.
    pub first_revised_position: Option<u64>,
    /// The same for release 0.3.0, which derived no payment id from a UETR.
    pub first_uetr_position: Option<u64>,
    /// Present if the gateway cannot confirm that it has the ledger's latest block.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
}

/// The members of the network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberList {
    /// The member names, in the order of their indices on the ledger.
    pub members: Vec<String>,
    /// Present if the gateway cannot confirm that no further member has joined.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub incomplete: bool,
}

/// The parameters of the member list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct MemberQuery {
    /// Whether to return an `incomplete` list instead of status 503.
    #[serde(default)]
    pub allow_incomplete: bool,
}

/// A summary of the policy in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicySummary {
    /// The policy version.
    pub version: u64,
    /// The hash of the encoded policy, in hexadecimal.
    pub digest: String,
    /// The currencies that have limits. A payment in another currency is invalid.
    pub currencies: Vec<String>,
    /// The number of rows in the limit table.
    pub limit_row_count: usize,
    /// The number of screening keys on the sanctions list.
    pub sanctions_key_count: usize,
    /// The fewest screening keys that a transaction carries: 2, 6, 8, 12, 24 or 48.
    pub minimum_size_class: usize,
    /// The number of screening keys that are cleared as false positives.
    pub exempt_key_count: usize,
}

impl PolicySummary {
    /// Summarizes `policy`, which has `version`.
    pub fn new(version: u64, policy: &Policy) -> Self {
        Self {
            version,
            digest: policy.digest().to_string(),
            currencies: policy.currencies().iter().map(ToString::to_string).collect(),
            limit_row_count: policy.limit_rows().len(),
            sanctions_key_count: policy.sanctions_keys().len(),
            minimum_size_class: policy.minimum_size_class().key_count(),
            exempt_key_count: policy.exemptions().len(),
        }
    }
}

/// A version of the policy that is or was in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PolicyVersion {
    /// Counts from 1.
    pub version: u64,
    /// The hash of the encoded policy, in hexadecimal.
    pub digest: String,
    /// When it came into force. Null for a version of release 0.1.0.
    #[schema(value_type = Option<String>, format = DateTime)]
    pub time: Option<jiff::Timestamp>,
    /// The firms whose approvals put it in force. Empty if the ledger derived it from a change of
    /// members, and null for a version of release 0.1.0.
    pub approvers: Option<Vec<String>>,
}

/// The parameters of a holder count.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct HolderQuery {
    /// The comma-separated names of auditors to count as lost.
    pub unavailable_auditors: Option<String>,
}

/// The distribution of accepted transactions over holder counts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HolderCounts {
    /// The number of transactions for each number of live holders.
    #[schema(value_type = BTreeMap<String, u64>)]
    pub transactions_by_live_holder_count: BTreeMap<u8, u64>,
}

/// The auditors that hold the shares of one transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransactionHolders {
    /// The ledger position.
    pub position: u64,
    /// The height of the block that drew the holders. Resharing raises it.
    pub generation: u64,
    /// The holders that acknowledged their shares and, as far as the ledger knows, still have them.
    pub live_holders: Vec<String>,
    /// Whether the transaction was ever reshared from 4 or 5 holders without a check, so that liars
    /// among them could have changed its record.
    pub unverified: bool,
}
