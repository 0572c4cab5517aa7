//! Checks each member's audited totals against the plaintext sums of the payments.

use std::collections::BTreeMap;

use curlew_api::DayTotals;
use curlew_rules::{Currency, MemberId, SettlementDate, parse_balance};

use crate::facts::{AcceptedPayments, Facts};
use crate::{Event, Promise, Report};

/// By date, member, currency and counterparty: the amounts that were sent and received.
type Sums = BTreeMap<(SettlementDate, MemberId), BTreeMap<(Currency, MemberId), [i128; 2]>>;

pub(crate) fn check_totals(facts: &Facts<'_>, payments: &AcceptedPayments, report: &mut Report) {
    let mut sums = Sums::new();
    for payment in payments.values().flatten() {
        let (sender, receiver) = (payment.member, payment.counterparty);
        for (direction, (member, other)) in
            [(sender, receiver), (receiver, sender)].into_iter().enumerate()
        {
            let rows = sums.entry((payment.settlement_date, member)).or_default();
            rows.entry((payment.currency, other)).or_default()[direction] +=
                i128::from(payment.amount);
        }
    }
    for &(_, event) in &facts.maintenance_events {
        let Event::DayTotals { member, totals } = event else { continue };
        report.total_count += totals.totals.len();
        if let Some(error) = find_error(facts, &sums, member, totals) {
            let description = format!("totals of {member} on {} {error}", totals.settlement_date);
            report.add_violation(Promise::CorrectTotals, description);
        }
    }
}

fn find_error(facts: &Facts<'_>, sums: &Sums, member: &str, totals: &DayTotals) -> Option<String> {
    let key = facts.members.get_id(member).map(|id| (totals.settlement_date, id));
    let mut remaining = key.and_then(|key| sums.get(&key)).cloned().unwrap_or_default();
    for row in &totals.totals {
        let (currency, counterparty) = (row.currency, row.counterparty.as_str());
        let key = facts.members.get_id(counterparty).map(|id| (currency, id));
        let mut expected = key.and_then(|key| remaining.remove(&key)).unwrap_or_default();
        // The payments of a sender with a write-off count as zero.
        for (amount, sender) in expected.iter_mut().zip([member, counterparty]) {
            if totals.written_off.iter().any(|it| it.member == sender && it.currency == currency) {
                *amount = 0;
            }
        }
        let actual = [&row.sent, &row.received].map(|text| parse_balance(text, currency).ok());
        if actual != expected.map(Some) {
            return Some(format!("have {row:?}, expected the minor units {expected:?}"));
        }
    }
    remaining.keys().next().map(|key| format!("have no row for {key:?}"))
}
