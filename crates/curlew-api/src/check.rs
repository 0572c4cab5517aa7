//! The evaluation of a payment before its submission.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{SanctionsMatch, Verdict};

/// The parameters of a check.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct CheckQuery {
    /// Sets this field on every payment of the request, which an ISO 20022 message cannot.
    #[serde(default)]
    pub allow_larger_size_class: bool,
}

/// The verdicts that a payment gets if it is audited under `policy_version`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentCheck {
    /// The identifier that the member gave the payment.
    pub payment_id: String,
    /// The gateway's latest policy. A submission can be audited under a later one.
    pub policy_version: u64,
    /// Whether the amount is at most the transaction limit.
    pub counterparty_limit: Verdict,
    /// Whether no named party is listed.
    pub sanctions: Verdict,
    /// Present exactly if `sanctions` fails: whether that rests on a guess.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sanctions_match: Option<SanctionsMatch>,
    /// The fields that match the sanctions list. An element of an array has its index from 0, as in
    /// `other_names[1]`.
    pub matched_fields: Vec<String>,
    /// Those of `matched_fields` whose match is `ambiguous`, as that of `Castillo, Maria` with a listed
    /// `Castillo S.A.` is.
    pub ambiguous_fields: Vec<String>,
    /// The readings of the parties that do not fit in the payment's size class. The first verdict covers
    /// them, and a re-audit does not. From member version 5 on, all of them are unlikely ones.
    pub unstored_key_count: u64,
    /// Present if the payment fits in its size class only until member version 5: the keys that it then needs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgraded_key_count: Option<u64>,
}
