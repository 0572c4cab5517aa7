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
    /// The statements then replace exactly the revisions from before that time, also with balances that
    /// an earlier revision had. Without it, such balances are a repetition of that revision.
    pub as_of: Option<u64>,
}

/// A time by which a gateway orders requests for statements.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestTime {
    /// The ledger's next position.
    pub position: u64,
    /// The clock of a gateway process, which orders times with equal positions; 0 if it is unknown.
    pub clock_us: u64,
}

/// The time at which a request for statements was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestPosition {
    /// A lower bound.
    pub min: RequestTime,
    /// An upper bound.
    pub max: RequestTime,
    /// Whether both positions are [`StatementQuery::as_of`]. Otherwise they differ between the request's copies.
    pub is_explicit: bool,
}

impl RequestPosition {
    /// Returns the bounds of a request with `as_of` that was sent between `earliest` and its `arrival`.
    pub fn new(as_of: Option<u64>, earliest: RequestTime, arrival: RequestTime) -> Self {
        let Some(position) = as_of.map(|it| it.max(1)) else {
            return Self { min: earliest, max: arrival, is_explicit: false };
        };
        let (min, max) =
            (RequestTime { position, clock_us: 0 }, RequestTime { position, ..arrival });
        Self { min, max, is_explicit: true }
    }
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
    /// `false` if an early statement without `as_of` is refused: the same request, or a delayed copy of it,
    /// is admitted once the totals are fixed. Absent otherwise.
    #[serde(rename = "final", skip_serializing_if = "Option::is_none")]
    pub is_final: Option<bool>,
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
        request: RequestPosition,
    ) -> Self {
        let status = [PaymentStatus::Refused, PaymentStatus::Pending]
            .into_iter()
            .find(|&status| parts.iter().any(|part| part.get_status() == status))
            .unwrap_or(PaymentStatus::Accepted);
        let reasons = parts.iter().filter_map(|part| part.get_refusal_reason());
        let reason = reasons.min_by_key(|reason| reason.is_transient());
        let is_early = reason.is_some_and(RefusalReason::is_early);
        let is_final = (is_early && !request.is_explicit).then_some(false);
        Self {
            currency,
            settlement_date,
            revision,
            replaced_by,
            status,
            reason,
            is_final,
            check: None,
        }
    }
}
