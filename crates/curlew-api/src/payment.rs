//! Submission parameters and payment states.

use curlew_rules::{Finality, Outcome, PaymentRecord, SanctionsMatch};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{LatestReaudits, Problem, Verdicts};

/// An item of a lookup or a void: a `payment_id`, or a whole payment. The latter matches only a payment with the
/// same content, and gets a conflict otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, ToSchema)]
#[serde(untagged)]
pub enum PaymentSelector {
    /// Any payment with this id.
    Id(String),
    /// This payment.
    Content(Box<PaymentRecord>),
}

impl PaymentSelector {
    /// Returns the id that it selects.
    pub fn get_payment_id(&self) -> &str {
        match self {
            Self::Id(payment_id) => payment_id,
            Self::Content(record) => &record.payment_id,
        }
    }
}

/// The progress of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "StateDocument", try_from = "StateDocument")]
pub enum PaymentState {
    /// The ledger has not decided yet.
    Pending,
    /// No attempt was accepted, and the gateway makes no further one.
    Refused(RefusalReason),
    /// The commitment is ordered and at least 6 auditors have stored their shares.
    Accepted {
        /// The ledger position of the transaction.
        position: u64,
        /// The policy version that the transaction is audited against.
        policy_version: u64,
        /// The verdicts, or `None` while they are pending.
        outcome: Option<Outcome>,
        /// Whether the payment counts toward the daily totals.
        finality: Finality,
    },
    /// The payment is accepted, but lost its holders before it had verdicts, and never gets any.
    WrittenOff {
        /// The ledger position of the transaction.
        position: u64,
        /// The policy version that the transaction was ordered under.
        policy_version: u64,
        /// Whether the payment counts toward the daily totals.
        finality: Finality,
    },
    /// The payment is accepted, and its verdicts are [`Verdicts::UNKNOWN`].
    VerdictUnknown {
        /// The ledger position of the transaction.
        position: u64,
        /// The policy version that the transaction is audited against.
        policy_version: u64,
        /// Whether the payment counts toward the daily totals.
        finality: Finality,
    },
}

impl PaymentState {
    /// Returns the state without its details.
    pub fn get_status(self) -> PaymentStatus {
        match self {
            Self::Pending => PaymentStatus::Pending,
            Self::Refused(_) => PaymentStatus::Refused,
            Self::Accepted { .. } | Self::WrittenOff { .. } | Self::VerdictUnknown { .. } => {
                PaymentStatus::Accepted
            }
        }
    }

    /// Returns why a payment is refused.
    pub fn get_refusal_reason(self) -> Option<RefusalReason> {
        if let Self::Refused(reason) = self { Some(reason) } else { None }
    }

    /// Whether the payment is refused with a [rejection](RefusalReason::is_rejection).
    pub fn is_rejection(self) -> bool {
        self.get_refusal_reason().is_some_and(RefusalReason::is_rejection)
    }

    /// Whether the payment is refused, and a new attempt with the same content can succeed.
    pub fn is_transient_refusal(self) -> bool {
        self.get_refusal_reason().is_some_and(RefusalReason::is_transient)
    }

    /// Returns the ledger position of an accepted payment.
    pub fn get_position(self) -> Option<u64> {
        match self {
            Self::Accepted { position, .. }
            | Self::WrittenOff { position, .. }
            | Self::VerdictUnknown { position, .. } => Some(position),
            _ => None,
        }
    }

    /// Returns the policy version of an accepted payment.
    pub fn get_policy_version(self) -> Option<u64> {
        match self {
            Self::Accepted { policy_version, .. }
            | Self::WrittenOff { policy_version, .. }
            | Self::VerdictUnknown { policy_version, .. } => Some(policy_version),
            _ => None,
        }
    }

    /// Returns the verdicts, which are pending for a payment that is not accepted.
    pub fn get_verdicts(self) -> Verdicts {
        match self {
            Self::WrittenOff { .. } => Verdicts::WRITTEN_OFF,
            Self::VerdictUnknown { .. } => Verdicts::UNKNOWN,
            _ => self.get_outcome().into(),
        }
    }

    /// Returns the finality of an accepted payment, or of an id that a void has ended.
    pub fn get_finality(self) -> Option<Finality> {
        match self {
            Self::Accepted { finality, .. }
            | Self::WrittenOff { finality, .. }
            | Self::VerdictUnknown { finality, .. } => Some(finality),
            Self::Refused(RefusalReason::Voided) => Some(Finality::Voided),
            _ => None,
        }
    }

    /// Whether a later block can void the payment or make it final. Such a state is no final fact, even with
    /// verdicts, so a gateway serves it without a mark only after a proof of recency.
    pub fn is_voidable(self) -> bool {
        self.get_finality() == Some(Finality::Voidable)
    }

    /// Returns the outcome of a payment that has its verdicts.
    pub fn get_outcome(self) -> Option<Outcome> {
        match self {
            Self::Accepted { outcome, .. } => outcome,
            _ => None,
        }
    }

    /// Whether the state ends `wait`. A refusal or a write-off ends every wait.
    pub fn satisfies(self, wait: Wait) -> bool {
        match wait {
            Wait::None => true,
            Wait::Accepted => self != Self::Pending,
            Wait::Verdict => !matches!(
                self,
                Self::Pending | Self::Accepted { outcome: None, .. } | Self::VerdictUnknown { .. }
            ),
        }
    }
}

/// Whether the network has accepted a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PaymentStatus {
    /// The ledger has not decided yet.
    Pending,
    /// The gateway stopped retrying, or has rejected this item of an array.
    Refused,
    /// The payment is durably stored, and gets verdicts unless it is written off.
    Accepted,
}

/// Why a payment or a statement is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RefusalReason {
    /// Too few auditors acknowledged their shares in time.
    TooFewAuditors,
    /// The policy changed after the submission and no longer covers the payment.
    PolicyChanged,
    /// The settlement date is closed or closing.
    DayClosed,
    /// The payment's settlement date is cut off.
    DayCutOff,
    /// The settlement date is too far from today.
    DateOutsideWindow,
    /// The statement is early: its date is not cut off, or the totals are not fixed yet.
    TotalsNotFixed,
    /// The member uses too many combinations of a currency and a date that is not closed.
    GroupLimit,
    /// The member has too many payments in this currency on this date.
    PaymentLimit,
    /// ISO 4217 gives the currency no minor units.
    UnknownCurrency,
    /// The sender or the receiver has been removed, or joins the network after the settlement date.
    MemberNotEligible,
    /// The `payment_id` has other content, from an earlier request or an earlier item of this array.
    PaymentConflict,
    /// This item of an array is malformed or invalid.
    InvalidPayment,
    /// The member has voided the `payment_id`, and no attempt was accepted. It gets no further one.
    Voided,
}

impl RefusalReason {
    /// Whether the gateway has rejected one item of a request without an attempt. Such a refusal is not
    /// recorded, and says nothing about another payment with the item's id.
    pub fn is_rejection(self) -> bool {
        matches!(self, Self::PaymentConflict | Self::InvalidPayment)
    }

    /// Whether a new attempt with the same content can succeed. Any other refusal of an attempt but
    /// [`Self::Voided`] frees the payment id.
    pub fn is_transient(self) -> bool {
        self == Self::TooFewAuditors
    }

    /// Whether a statement with this reason may precede the fixing of its totals.
    pub fn is_early(self) -> bool {
        matches!(self, Self::TotalsNotFixed | Self::DateOutsideWindow)
    }

    /// Returns a clause that completes "payments refused because".
    pub fn get_explanation(self) -> &'static str {
        match self {
            Self::TooFewAuditors => "too few auditors were reached",
            Self::PolicyChanged => "the policy changed and no longer covers them",
            Self::DayClosed => "their settlement date is closed",
            Self::DayCutOff => "their settlement date is cut off",
            Self::DateOutsideWindow => "their settlement date is outside the date window",
            Self::TotalsNotFixed => "the totals of their date are not fixed by a cut-off yet",
            Self::GroupLimit => "their member has too many open currencies and dates",
            Self::PaymentLimit => "their member has too many payments in that currency and day",
            Self::UnknownCurrency => "their currency has no minor units in ISO 4217",
            Self::MemberNotEligible => {
                "their member has been removed, or their date is outside the membership of their member or counterparty"
            }
            Self::PaymentConflict => "their payment_id has other content",
            Self::InvalidPayment => "they are invalid",
            Self::Voided => "their payment_id is voided",
        }
    }
}

/// Writes the name that the reason has in JSON.
impl std::fmt::Display for RefusalReason {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The progress of a payment. A refused payment has a `reason`, and an accepted one has the fields
/// after it.
#[derive(Serialize, Deserialize, ToSchema)]
#[schema(as = PaymentState)]
struct StateDocument {
    status: PaymentStatus,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<RefusalReason>,
    /// The ledger position of the transaction.
    #[serde(skip_serializing_if = "Option::is_none")]
    position: Option<u64>,
    /// The policy version that the transaction is audited against.
    #[serde(skip_serializing_if = "Option::is_none")]
    policy_version: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    verdicts: Option<Verdicts>,
    /// Whether the payment counts toward the daily totals. A payment that is refused as `voided` has it too.
    #[serde(skip_serializing_if = "Option::is_none")]
    finality: Option<Finality>,
}

impl From<PaymentState> for StateDocument {
    fn from(state: PaymentState) -> Self {
        Self {
            status: state.get_status(),
            reason: state.get_refusal_reason(),
            position: state.get_position(),
            policy_version: state.get_policy_version(),
            verdicts: state.get_position().map(|_| state.get_verdicts()),
            finality: state.get_finality(),
        }
    }
}

impl TryFrom<StateDocument> for PaymentState {
    type Error = &'static str;

    fn try_from(document: StateDocument) -> Result<Self, Self::Error> {
        Ok(match document.status {
            PaymentStatus::Pending => Self::Pending,
            PaymentStatus::Refused => {
                Self::Refused(document.reason.ok_or("missing field `reason`")?)
            }
            PaymentStatus::Accepted => {
                let position = document.position.ok_or("missing field `position`")?;
                let policy_version =
                    document.policy_version.ok_or("missing field `policy_version`")?;
                let finality = document.finality.unwrap_or_default();
                match document.verdicts.ok_or("missing field `verdicts`")? {
                    Verdicts::WRITTEN_OFF => {
                        Self::WrittenOff { position, policy_version, finality }
                    }
                    Verdicts::UNKNOWN => {
                        Self::VerdictUnknown { position, policy_version, finality }
                    }
                    verdicts => Self::Accepted {
                        position,
                        policy_version,
                        outcome: verdicts.to_outcome(),
                        finality,
                    },
                }
            }
        })
    }
}

/// The state of a payment, by identifier.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentResult {
    /// The identifier that the member gave the payment; empty for a malformed item without one.
    pub payment_id: String,
    /// The progress of the payment.
    #[serde(flatten)]
    #[schema(value_type = StateDocument)]
    pub state: PaymentState,
    /// Present exactly if `sanctions` fails: whether that rests on a guess. A lookup has no parties, so it gives
    /// `unclassified`, as does a submission whose payment has another policy than the latest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sanctions_match: Option<SanctionsMatch>,
    /// Present if the payments of an earlier release allow no full comparison. The submitted payment repeats one
    /// in all that was stored then, or it has a UETR and may repeat one under another `payment_id`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub earlier_release: bool,
    /// Present if this item of a submission is rejected: the error that a request with only it would get.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<Box<Problem>>,
}

/// The state of a payment, and what re-audits have found since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentLookup {
    /// What a submission of the payment returns.
    #[serde(flatten)]
    pub result: PaymentResult,
    /// The latest re-audit verdicts, which can differ from `verdicts`. Absent if there is none.
    #[serde(default, skip_serializing_if = "LatestReaudits::is_empty")]
    pub reaudits: LatestReaudits,
}

/// A new state of one payment of a submission.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PaymentUpdate {
    /// The index of the payment in the submission, from 0.
    pub index: usize,
    /// The progress of the payment.
    #[schema(value_type = StateDocument)]
    pub state: PaymentState,
    /// As in the result of a submission.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sanctions_match: Option<SanctionsMatch>,
    /// As in the result of a submission.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub earlier_release: bool,
    /// Present if this item of a submission is rejected: the error that a request with only it would get.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub problem: Option<Box<Problem>>,
}

/// The progress that a submission waits for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    /// The gateway has queued the payments in memory; it loses them if it crashes.
    None,
    /// Every payment is accepted or refused.
    #[default]
    Accepted,
    /// Every payment has its verdicts, or is refused or written off.
    Verdict,
}

/// The parameters of a submission.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SubmitQuery {
    /// The progress to wait for; the default is `accepted`.
    #[serde(default)]
    #[param(inline)]
    pub wait: Wait,
    /// The time after which the response ends with the states reached so far.
    #[param(default = 60_000, maximum = 600_000)]
    pub timeout_ms: Option<u64>,
    /// The `next_position` of the gateway's status, read just before the request's first transmission.
    /// Payments that were refused before that time get a new attempt. Without it they stay refused.
    pub as_of: Option<u64>,
    /// Sets this field on every payment of the request, which an ISO 20022 message cannot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_larger_size_class: bool,
}

/// The parameters of a payment lookup.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PaymentQuery {
    /// The identifier that the member gave the payment.
    pub payment_id: String,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_state_survives_json() {
        let well_formed = [(false, false), (false, true), (true, false), (true, true)].map(
            |(counterparty_limit, sanctions)| {
                Some(Outcome::WellFormed { counterparty_limit, sanctions })
            },
        );
        let accepted =
            (well_formed.into_iter().chain([None, Some(Outcome::IllFormed)])).map(|outcome| {
                PaymentState::Accepted {
                    position: u64::MAX,
                    policy_version: 2,
                    outcome,
                    finality: Finality::Voided,
                }
            });
        let refused =
            [RefusalReason::TooFewAuditors, RefusalReason::PolicyChanged, RefusalReason::DayClosed];
        let written_off = PaymentState::WrittenOff {
            position: 1,
            policy_version: 2,
            finality: Finality::Voidable,
        };
        let unknown = PaymentState::VerdictUnknown {
            position: 1,
            policy_version: 2,
            finality: Finality::Voidable,
        };
        for state in accepted
            .chain([PaymentState::Pending, written_off, unknown])
            .chain(refused.map(PaymentState::Refused))
        {
            let expected = PaymentResult {
                payment_id: "a".into(),
                state,
                problem: None,
                earlier_release: true,
                sanctions_match: Some(SanctionsMatch::Ambiguous),
            };
            let text = serde_json::to_string(&expected).unwrap();
            assert_eq!(serde_json::from_str::<PaymentResult>(&text).unwrap(), expected);
        }
    }

    #[test]
    fn accepted_state_requires_position() {
        let error = serde_json::from_str::<PaymentState>(r#"{"status":"accepted"}"#).unwrap_err();
        assert!(error.to_string().contains("position"), "{error}");
    }
}
