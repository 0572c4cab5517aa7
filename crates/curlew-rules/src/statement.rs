//! Balance statements, and their encoding as four transactions.
//!
//! A statement takes the path of a payment, so it is committed, shared, range-checked and stored
//! like one. Each balance is split into two amounts in `1..=MAX_AMOUNT`:
//!
//! ```text
//! balance + 2^95 = low + (2^48 - 1) * high
//! ```
//!
//! The radix is 2^48 - 1 because an amount is never 0, which leaves 2^48 - 1 values for `low`. Any
//! two well-formed amounts encode an integer of magnitude below 2^95, and no other two encode the
//! same one. With the 24-bit limbs of the flow, `low = l0 + 2^24 l1` and `high = h0 + 2^24 h1`:
//!
//! ```text
//! balance = (l0 - h0) + (l1 - h1) 2^24 + h0 2^48 + (h1 - 2^23) 2^72
//! ```
//!
//! [`BALANCE_DIGIT_WEIGHTS`] and [`BALANCE_DIGIT_OFFSETS`] hold these coefficients.

use serde::{Deserialize, Serialize};

use crate::{
    Currency, MAX_AMOUNT, MemberId, Payment, PaymentKeys, SettlementDate, TransactionKind,
};

/// The largest magnitude of a balance, in minor units.
pub const MAX_BALANCE: i128 = (1 << 94) - 1;

const BALANCE_OFFSET: i128 = 1 << 95;
const RADIX: i128 = MAX_AMOUNT as i128;

/// Row `i` weighs the limbs `[l0, l1, h0, h1]` in the digit of 2^(24 i) of a balance.
pub const BALANCE_DIGIT_WEIGHTS: [[i64; 4]; 4] =
    [[1, 0, -1, 0], [0, 1, 0, -1], [0, 0, 1, 0], [0, 0, 0, 1]];

/// The constant term of each digit of a balance. It cancels in a difference of two balances.
pub const BALANCE_DIGIT_OFFSETS: [i64; 4] = [0, 0, 0, -(1 << 23)];

/// The half of a balance that one transaction of a statement carries as its amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StatementPart {
    /// `low` of the opening balance.
    OpeningLow,
    /// `high` of the opening balance.
    OpeningHigh,
    /// `low` of the closing balance.
    ClosingLow,
    /// `high` of the closing balance.
    ClosingHigh,
}

impl StatementPart {
    /// Every part, in the order of the discriminants.
    pub const ALL: [Self; 4] =
        [Self::OpeningLow, Self::OpeningHigh, Self::ClosingLow, Self::ClosingHigh];
}

/// How a [`BalanceStatement`] relates to those that its member has filed.
#[derive(Clone, Copy, Debug, Default)]
pub struct FiledComparison {
    /// Whether it opens with the closing balance of the latest earlier one, if there is one.
    pub matches_previous_closing: Option<bool>,
    /// Whether other balances are filed for its currency and day.
    pub replaces_statement: bool,
}

/// A member's balances in one currency on one day. Like a [`Payment`], it is neither printable nor
/// serializable.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct BalanceStatement {
    /// The member whose balances these are.
    pub member: MemberId,
    /// The currency of the balances.
    pub currency: Currency,
    /// The day that the balances open and close.
    pub settlement_date: SettlementDate,
    /// In minor units, of magnitude at most [`MAX_BALANCE`].
    pub opening_balance: i128,
    /// In minor units, of magnitude at most [`MAX_BALANCE`].
    pub closing_balance: i128,
}

impl BalanceStatement {
    /// Returns the transactions of `revision`, in the order of [`StatementPart::ALL`]. The highest
    /// revision whose four transactions are accepted and well-formed is the statement that counts.
    ///
    /// # Panics
    ///
    /// If the magnitude of a balance exceeds [`MAX_BALANCE`].
    pub fn to_transactions(&self, revision: u16) -> [Payment; 4] {
        let amounts = [self.opening_balance, self.closing_balance].map(split_balance);
        StatementPart::ALL.map(|part| Payment {
            kind: TransactionKind::Statement { revision, part },
            member: self.member,
            counterparty: self.member,
            amount: amounts.as_flattened()[part as usize],
            currency: self.currency,
            settlement_date: self.settlement_date,
            screening_keys: PaymentKeys::default(),
            id_digest: None,
            size_class: crate::SizeClass::Two,
        })
    }
}

fn split_balance(balance: i128) -> [u64; 2] {
    assert!((-MAX_BALANCE..=MAX_BALANCE).contains(&balance), "a balance exceeds MAX_BALANCE");
    let shifted = balance + BALANCE_OFFSET - 1;
    [shifted % RADIX + 1, shifted / RADIX].map(|amount| amount as u64)
}

/// Returns the balance that the amounts of its two parts encode.
pub fn combine_balance(low: u64, high: u64) -> i128 {
    i128::from(low) + RADIX * i128::from(high) - BALANCE_OFFSET
}
