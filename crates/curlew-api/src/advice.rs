//! The document with which a receiving member checks a payment against the ledger.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::PaymentRecord;

/// The current format version of [`Advice`].
pub const ADVICE_VERSION: u32 = 1;

/// A payment and the opening of its commitment. It reveals the payment, so only the sending and
/// the receiving member may hold it.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Advice {
    /// The format version, 1.
    pub version: u32,
    /// The ledger position of the accepted transaction.
    pub position: u64,
    /// The payment as it was submitted.
    pub payment: PaymentRecord,
    /// The opening of the commitment, as 896 hexadecimal digits.
    #[serde(with = "hex")]
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{896}$")]
    pub opening: Vec<u8>,
}

/// The confirmation that an advice opens an accepted commitment and was not presented before.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AdviceReceipt {
    /// The ledger position of the transaction.
    pub position: u64,
    /// The sending member.
    pub member: String,
}
