//! The phases of a settlement date, and the transactions that they do not admit.

use serde::{Deserialize, Serialize};

/// The progress of a settlement date, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[cfg_attr(feature = "utoipa", derive(utoipa::ToSchema))]
#[serde(rename_all = "snake_case")]
pub enum DayStatus {
    /// The date is too far from today to take payments, and is not cut off.
    OutsideWindow,
    /// It takes payments.
    Open,
    /// It takes no more payments, and its totals are being computed.
    CutOff,
    /// Its totals are fixed, and it takes statements.
    TotalsFixed,
    /// It takes no more statements, and its final verdicts are being computed.
    Closing,
    /// Its verdicts are final.
    Closed,
}

/// Why the ledger never accepts a transaction that it has ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BarReason {
    /// The payment's date is cut off.
    DayCutOff,
    /// The date is closing or closed.
    DayClosed,
    /// The date is outside the window of settlement dates.
    DateOutsideWindow,
    /// The totals of the statement's date are not fixed yet.
    TotalsNotFixed,
    /// The member has too many groups on dates that are not closed.
    GroupLimit,
    /// The group has too many payments.
    PaymentLimit,
    /// ISO 4217 gives the currency no minor units.
    UnknownCurrency,
    /// The sender has been removed, or the date precedes its first one.
    MemberNotEligible,
}
