//! A member's own audited totals of a day, and their comparison with its statements.

use curlew_rules::{
    Account, BalanceStatement, Currency, MemberDirectory, MemberId, MemberTotals, SettlementDate,
    format_amount,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What the gateway's member has sent and received on one day.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DayTotals {
    /// The day.
    #[schema(value_type = String, format = Date)]
    pub settlement_date: SettlementDate,
    /// Every other member in every currency of the day's payments, by member and then currency. The
    /// member itself is listed where it has paid itself.
    pub totals: Vec<AuditedTotal>,
    /// The senders whose totals did not match their authenticators. Those totals count as they are listed,
    /// and are right unless 3 firms have lied.
    pub unauthenticated: Vec<MarkedSender>,
    /// The senders with a written-off payment. All their payments in that currency count as zero.
    pub written_off: Vec<MarkedSender>,
}

/// The sums of the accepted, well-formed payments with one counterparty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditedTotal {
    /// The name of the other member.
    pub counterparty: String,
    /// The currency.
    #[schema(value_type = String, example = "EUR")]
    pub currency: Currency,
    /// The sum of the payments to the counterparty, as a decimal in major units.
    #[schema(example = "18250.40")]
    pub sent: String,
    /// The sum of the payments from it.
    #[schema(example = "0.01")]
    pub received: String,
}

/// A member whose totals in one currency have a mark.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MarkedSender {
    /// The name of the member.
    pub member: String,
    /// The currency.
    #[schema(value_type = String, example = "EUR")]
    pub currency: Currency,
}

impl DayTotals {
    /// Describes the `totals` of `member`.
    pub fn new(
        directory: &MemberDirectory,
        member: MemberId,
        settlement_date: SettlementDate,
        totals: &MemberTotals,
    ) -> Self {
        let rows = directory.names().iter().enumerate().flat_map(|(index, name)| {
            totals.currencies.iter().filter_map(move |(&currency, counterparties)| {
                let total = counterparties.get(index)?;
                let [sent, received] =
                    [total.sent, total.received].map(|sum| format_amount(sum, currency));
                (index != usize::from(member.0) || total.sent != 0).then(|| AuditedTotal {
                    counterparty: name.clone(),
                    currency,
                    sent,
                    received,
                })
            })
        });
        let describe_sender = |&(sender, currency): &Account| {
            Some(MarkedSender { member: directory.get_name(sender)?.to_owned(), currency })
        };
        let [unauthenticated, written_off] = [&totals.unauthenticated, &totals.written_off]
            .map(|senders| senders.iter().filter_map(describe_sender).collect());
        Self { settlement_date, totals: rows.collect(), unauthenticated, written_off }
    }
}

/// The comparison of a balance statement with the member's audited totals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementCheck {
    /// The currency of the balances.
    #[schema(value_type = String, example = "EUR")]
    pub currency: Currency,
    /// The day of the balances.
    #[schema(value_type = String, format = Date)]
    pub settlement_date: SettlementDate,
    /// The opening balance plus what the member has received minus what it has sent.
    #[schema(example = "1000.01")]
    pub expected_closing_balance: String,
    /// The stated closing balance minus the expected one.
    #[schema(example = "-0.01")]
    pub discrepancy: String,
    /// Whether the discrepancy is zero. Otherwise the statement fails `daily_conservation`.
    pub matches_totals: bool,
    /// Present if a payment in the currency is written off. No statement is then compared, and every
    /// discrepancy is zero.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub written_off: bool,
    /// Present if the opening balance is the closing balance of the latest statement in the currency that
    /// the member has filed for the preceding year. A submission's result omits it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub matches_previous_closing: bool,
    /// Present if there is such a statement, and it has another closing balance. A submission's result omits it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub differs_from_previous_closing: bool,
    /// Present if the member has filed other balances for the currency and day. A submission's result omits it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replaces_statement: bool,
}

impl StatementCheck {
    /// Compares `statement` with the `totals` of its member and date.
    pub fn new(statement: &BalanceStatement, totals: &MemberTotals) -> Self {
        let &BalanceStatement { currency, settlement_date, closing_balance, .. } = statement;
        // Only the sender's receivers would have a discrepancy, and their corrections are public.
        let written_off = totals.has_write_off(currency);
        let discrepancy = if written_off { 0 } else { totals.compute_discrepancy(statement) };
        Self {
            currency,
            settlement_date,
            expected_closing_balance: format_amount(closing_balance - discrepancy, currency),
            discrepancy: format_amount(discrepancy, currency),
            matches_totals: discrepancy == 0,
            written_off,
            matches_previous_closing: false,
            differs_from_previous_closing: false,
            replaces_statement: false,
        }
    }
}
