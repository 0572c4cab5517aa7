//! What one member has sent and received on one settlement date.

use std::collections::BTreeMap;

use crate::{Account, BalanceStatement, Currency};

/// What a member has sent on one date, as of a checkpoint.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct SentTotals {
    /// The totals have the final payments below this position.
    pub end_position: u64,
    /// The totals in minor units by counterparty, or `None` if a payment is written off. Absent ones are zero.
    pub currencies: BTreeMap<Currency, Option<Vec<i128>>>,
}

/// A member's totals with one counterparty, in minor units. Only 3 lying firms can make one negative.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct CounterpartyTotal {
    /// The sum of the payments to the counterparty.
    pub sent: i128,
    /// The sum of the payments from it.
    pub received: i128,
}

/// One member's audited totals of a date. Only that member may see them.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct MemberTotals {
    /// For each currency of the date's payments, the totals by the counterparty's index.
    pub currencies: BTreeMap<Currency, Vec<CounterpartyTotal>>,
    /// The senders whose totals in a currency did not match their authenticators. This list is public.
    pub unauthenticated: Vec<Account>,
    /// The senders with a written-off payment, whose payments in that currency count as zero.
    pub written_off: Vec<Account>,
}

impl MemberTotals {
    /// Returns what the member has received in `currency` minus what it has sent.
    pub fn compute_net_inflow(&self, currency: Currency) -> i128 {
        let totals = self.currencies.get(&currency).into_iter().flatten();
        totals.map(|total| total.received - total.sent).sum()
    }

    /// Whether a payment in `currency` is written off, so that no statement in it is evaluated.
    pub fn has_write_off(&self, currency: Currency) -> bool {
        self.written_off.iter().any(|account| account.1 == currency)
    }

    /// Returns by how much the closing balance of `statement` exceeds its opening balance plus the net
    /// inflow. `daily_conservation` fails unless that is zero.
    pub fn compute_discrepancy(&self, statement: &BalanceStatement) -> i128 {
        statement.closing_balance
            - statement.opening_balance
            - self.compute_net_inflow(statement.currency)
    }
}
