//! Whether a payment counts toward the daily totals.

use serde::{Deserialize, Serialize};

/// Whether a payment counts toward the daily totals. Only `voidable` can change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum Finality {
    /// It can no longer be voided.
    #[default]
    Final,
    /// Its sender or its verdict may still void it.
    Voidable,
    /// It is in no total. Its verdicts stay.
    Voided,
}
