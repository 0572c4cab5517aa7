//! The document with which a receiving member checks a payment against the ledger.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{
    Finality, LatestReaudits, PaymentRecord, Problem, ProblemKind, SanctionsMatch, Verdicts,
};

/// The format version of an [`Advice`] with a certificate.
pub const ADVICE_VERSION: u32 = 2;

/// The format version of an [`Advice`] with an inclusion proof.
pub const COMPACT_ADVICE_VERSION: u32 = 3;

/// A payment, the opening of its commitment and its certificate. It reveals the payment, so only
/// the sending and the receiving member may hold it.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Advice {
    /// The format version: 2 with `certificate`, 3 with `inclusion`, and 1 with neither.
    pub version: u32,
    /// The ledger position of the accepted transaction.
    pub position: u64,
    /// The payment as it was submitted.
    pub payment: PaymentRecord,
    /// The opening of the commitment, as 898 hexadecimal digits, or 896 for a payment of release 0.1.0.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^([0-9a-fA-F]{2}){448,449}$")]
    pub opening: Vec<u8>,
    /// The transaction's certificate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub certificate: Option<serde_json::Value>,
    /// The transaction's leaf in the Merkle tree of its batch and the proof of that leaf, in hexadecimal.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = String, pattern = "^([0-9a-fA-F]{64}){1,10}$")]
    pub inclusion: Vec<u8>,
}

/// The parameters of the creation of advices.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AdviceQuery {
    /// Creates version 3 where it can. That is much faster to create and to verify, but verifies only
    /// within the block retention, or as a retry.
    #[serde(default)]
    pub compact: bool,
}

/// The parameters of the verification of advices.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct AdviceVerificationQuery {
    /// Identifies the request. A repetition with the same key gets the receipts again, so choose a new
    /// key for every delivery of advices.
    #[param(min_length = 1)]
    pub idempotency_key: Option<String>,
    /// Also accepts an advice whose opening does not bind the `payment_id`, as for a payment of release
    /// 0.2.0 or earlier. Its receipt has `unbound_id`.
    #[serde(default)]
    pub allow_unbound_id: bool,
}

/// The confirmation that an advice opens an accepted commitment and was not presented before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AdviceReceipt {
    /// The ledger position of the transaction.
    pub position: u64,
    /// The sending member.
    pub member: String,
    /// The policy that the rules were evaluated under.
    pub policy_version: u64,
    /// The verdicts of the first audit, which equal the gateway's own evaluation of the payment. A valid
    /// advice can have a `fail`.
    #[serde(flatten)]
    pub verdicts: Verdicts,
    /// Present exactly if `sanctions` fails: whether that rests on a guess.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sanctions_match: Option<SanctionsMatch>,
    /// Credit the payment only if this is `final`. After `voidable`, repeat the request with the same
    /// `idempotency_key`. The advice of a voided payment gets a problem in place of a receipt.
    #[serde(default)]
    #[schema(required)]
    pub finality: Finality,
    /// The latest re-audit verdicts at the time of this request, which can differ from those of the first
    /// audit. Absent if there is none.
    #[serde(default, skip_serializing_if = "LatestReaudits::is_empty")]
    pub reaudits: LatestReaudits,
    /// Present if the advice vouches neither for the `payment_id` nor for the field of a party.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unbound_id: bool,
}

impl Problem {
    /// Returns the problem of a valid advice for a `position` that is already accepted.
    pub fn from_replayed_advice(position: u64) -> Self {
        let detail =
            format!("the advice for position {position} is valid but was presented before");
        Self::new(ProblemKind::AdviceReplayed, detail)
    }
}
