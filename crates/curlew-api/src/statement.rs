//! The result of submitting a balance statement.

use curlew_rules::{Currency, SettlementDate};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{PaymentState, PaymentStatus, RefusalReason, StatementCheck};

/// The parameters of a submission of statements.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct StatementQuery {
    /// The time after which the response ends with the states reached so far.
    #[param(default = 60_000, maximum = 600_000)]
    pub timeout_ms: Option<u64>,
    /// The `next_position` of the gateway's status, read just before the request's first transmission.
    /// The statements replace exactly the revisions from before that time.
    #[param(value_type = u64, required = true)]
    pub as_of: Option<u64>,
}

/// The revision that a gateway selects for a statement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// [`StatementResult::revision`].
    pub number: u16,
    /// [`StatementResult::replaced_by`].
    pub replaced_by: Option<u16>,
}

/// The state of one balance statement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementResult {
    /// The currency of the balances.
    #[schema(value_type = String, example = "EUR")]
    pub currency: Currency,
    /// The day of the balances.
    #[schema(value_type = String, format = Date)]
    pub settlement_date: SettlementDate,
    /// 0 for the first statement of this currency and day, and one more for each correction.
    pub revision: u16,
    /// The later revision with other balances, if there is one that is not refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replaced_by: Option<u16>,
    /// An accepted statement replaces the lower revisions.
    pub status: PaymentStatus,
    /// Why the statement is refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reason: Option<RefusalReason>,
    /// The comparison with the member's audited totals, if the gateway has them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub check: Option<StatementCheck>,
}

impl StatementResult {
    /// Combines the states of the statement's transactions. It is accepted when all of them are.
    pub fn new(
        currency: Currency,
        settlement_date: SettlementDate,
        Revision { number: revision, replaced_by }: Revision,
        parts: &[PaymentState],
    ) -> Self {
        let status = [PaymentStatus::Refused, PaymentStatus::Pending]
            .into_iter()
            .find(|&status| parts.iter().any(|part| part.get_status() == status))
            .unwrap_or(PaymentStatus::Accepted);
        let reasons = parts.iter().filter_map(|part| part.get_refusal_reason());
        let reason = reasons.min_by_key(|reason| reason.is_transient());
        Self { currency, settlement_date, revision, replaced_by, status, reason, check: None }
    }
}
