//! Voids of a member's payments.

use curlew_rules::Finality;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{PaymentState, PaymentStatus};

/// The parameters of a void.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct VoidQuery {
    /// The time after which the response ends, with `voidable` for the undecided ids.
    #[param(default = 60_000, maximum = 600_000)]
    pub timeout_ms: Option<u64>,
}

/// The result of a void.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct VoidResult {
    /// The identifier that the member gave the payment.
    pub payment_id: String,
    /// `refused` if no attempt was accepted, also for an id that was never submitted.
    pub status: PaymentStatus,
    /// `voided`; or `final` if the payment was not voidable or the void came too late. After the timeout it is
    /// `voidable`, and the request must be repeated.
    pub finality: Finality,
    /// The ledger position of an accepted payment.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub position: Option<u64>,
}

impl VoidResult {
    /// Returns the result of `payment_id`, which the void has left in `state`.
    pub fn new(payment_id: String, state: PaymentState) -> Self {
        let finality = state.get_finality().unwrap_or(Finality::Voidable);
        Self { payment_id, status: state.get_status(), finality, position: state.get_position() }
    }
}
